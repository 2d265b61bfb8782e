// The page in an incident, on a phone. The arguments after the URL are another node's URL and process id.

import assert from "node:assert/strict";
import { post, steadily } from "./cluster.js";
import { more, page, run, select, session, shows, url } from "./session.js";

const [otherUrl, otherPid, pictures] = more;
const now = () => `${Date.now()}000000`;

/** @type {(name: string, pods: number[]) => Promise<Response>} */
function pushPods(name, pods) {
  const dataPoints = pods.map((pod) => ({
    timeUnixNano: `${Date.now() - 5000}000000`,
    asDouble: pod,
    attributes: [{ key: "pod", value: { stringValue: `checkout-7d9f8b6c5d-${pod}` } }],
  }));
  const scopeMetrics = [{ metrics: [{ name, gauge: { dataPoints } }] }];
  return post("v1/metrics", { resourceMetrics: [{ scopeMetrics }] });
}

/** @type {(first: number, length: number) => number[]} */
const numbers = (first, length) => Array.from({ length }, (_, at) => first + at);

/** @param {string} name */
async function fitsPhone(name) {
  if (pictures) await page.screenshot({ path: `${pictures}/${name}.png`, fullPage: true });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
}

const line = "payment for order 1234 failed because the card was declined by its issuer";
const sender = steadily(() =>
  fetch(`${otherUrl}/loki/api/v1/push`, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify({ streams: [{ stream: { app: "shop" }, values: [[now(), line]] }] }),
  }),
);

await session(async () => {
  await page.setViewportSize({ width: 390, height: 800 });
  await pushPods("few", numbers(0, 8));
  await page.goto(url);
  await shows("#tenants td", /^8$/);
  await pushPods("many", numbers(100, 150));
  await shows("#tenants td", "+150");
  await page.locator("#tenants").getByRole("link", { name: "by metric" }).click();
  await shows("#result .u-legend", "many");
  await shows("#nodes td", /^[1-9][\d.]* \w+\/s$/);

  const headers = { "x-scope-orgid": "small" };
  const asker = steadily(() =>
    fetch(`${url}/api/v1/query_range?query=vector(41)&start=0&end=9000&step=1`, { headers }),
  );
  await shows("#health-queries", /failing/i);
  await shows("#refusals tr", /Queries.*422/);
  await shows("#queries tr", /vector\(41\).*422 small/);
  await shows("#queries table:first-child tr", /vector\(41\)\s*small/);
  clearInterval(asker);

  await run("promql", "many");
  await shows("#result .warning", "Only the largest 100 of 150");
  assert.match(await page.locator(".u-series").nth(1).innerText(), /-249"/);
  await run("promql", "few");
  const legend = page.locator(".u-legend");
  assert.ok(await legend.evaluate((box) => box.scrollHeight <= box.clientHeight));
  await page.getByRole("button", { name: "Fix time" }).click();
  await shows("#result .u-legend", "few");
  await fitsPhone("graph");
  for (const width of [1100, 390]) {
    await page.setViewportSize({ width, height: 800 });
    const [query, form] = await Promise.all(
      ["#query", "#explorer"].map((id) => page.locator(id).boundingBox()),
    );
    assert.ok(query && form && query.width >= Math.min(form.width, 400));
  }

  await page.getByLabel("Time range").selectOption("300");
  await run("logql", '{app="shop"}');
  const text = await page.locator(".line > :last-child").first().boundingBox();
  assert.ok(text && text.width > 280);

  await select("#nodes td");
  for (const _ of [1, 2, 3]) await page.waitForResponse(/admin\/usage/);
  assert.match(await page.evaluate(() => `${getSelection()}`), /127\.0\.0\.1/);
  await page.evaluate(() => getSelection()?.removeAllRanges());

  // Its lines of the last minute were stored, and go on counting.
  process.kill(Number(otherPid), "SIGKILL");
  clearInterval(sender);
  await shows("#nodes tr", new RegExp(`${new URL(otherUrl).host}.*gone at \\d\\d:`));
  await shows("#tenants", /A gateway left or the cluster started \d+ s ago/);
  assert.ok(Number(await page.locator("#tiles .big").nth(1).innerText()) > 1);
  await fitsPhone("lines");
  await page.setViewportSize({ width: 1400, height: 800 });
  if (pictures) await page.screenshot({ path: `${pictures}/wide.png`, fullPage: true });
});
