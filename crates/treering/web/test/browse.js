// Uses the page, on a cluster with the records that tests/e2e/page.rs writes.

import assert from "node:assert/strict";
import { page, run, session, shows, signIn, url } from "./session.js";

const MARKUP = '<img src="x" onerror="document.title=1">';
const TRACE_ID = `${"0".repeat(30)}2a`;

await session(async () => {
  await page.context().addCookies([{ name: "login", value: "ann", url }]);
  await page.goto(url);
  await shows("#trouble", "Sign in above");
  const answered = page.waitForResponse((reply) => reply.url().includes("/admin/") && reply.ok());
  await signIn("red", "", "page-token");
  assert.equal(await (await answered).request().headerValue("cookie"), "login=ann");

  // Both nodes' figures come through the one that serves the page.
  await shows("#bill", "Measured on 2 of 2 nodes");
  await shows("#bill .big", /^\$\d/);
  await shows("#nodes", "coordinator");
  await shows("#refusals", "logs, too old");
  await shows("#refused", "red: 1 records of logs, too old");
  await shows("#tenants td", "red");
  await page.locator(".database.serving").nth(1).waitFor();

  await run("promql", "page_probe");
  await shows("#result .u-legend", "onerror");
  await run("promql", "sum(");
  await shows("#result .error", "parse error");

  // A search looks in every database, and a constant in none.
  await run("traceql", "{}");
  await shows("#result", MARKUP);
  assert.equal(
    await page.locator(".database.touched").count(),
    await page.locator(".database").count(),
  );
  await run("traceql", "{} | count_over_time() by (name)");
  await shows("#result .u-legend", 'name="work"');
  await run("promql", "1");
  assert.equal(await page.locator(".database.touched").count(), 0);

  await run("promql", "1 # and not 2\n / 6000");
  await shows("#result .u-legend", "0.000166666");
  await run("promql", "quantile(2, page_probe)");
  await shows("#result .warning", "quantile value should be between");
  await shows("#result .warning", "Infinity, and are not drawn");
  await run("logql", '{app="many"}');
  await shows("#result .warning", "Only the newest 200 lines");
  await page.getByLabel("Language").selectOption("promql");
  assert.equal(await page.getByLabel("Query").inputValue(), '{app="many"}');

  // A drag over the axis shows what time it covers: seven days, though the data has one point.
  await page.getByLabel("Time range").selectOption("604800");
  await run("promql", "page_probe");
  const whole = page.url();
  await run("promql", "vector(time()) > end() - 1");
  const plot = await page.locator("#result .u-over").boundingBox();
  assert.ok(plot);
  await page.mouse.move(plot.x + plot.width / 4, plot.y + 20);
  await page.mouse.down();
  await page.mouse.move(plot.x + plot.width / 2, plot.y + 20, { steps: 4 });
  await page.mouse.up();
  await page.waitForURL(/range=\d+-\d+/);
  const shared = page.url();
  const days = shared
    .match(/range=(\d+)-(\d+)/)
    ?.slice(1)
    .map((seconds) => (Date.now() / 1000 - Number(seconds)) / 86_400);
  assert.deepEqual(
    days?.map((ago) => Math.round(ago * 4) / 4),
    [5.25, 3.5],
  );
  await page.goBack();
  await page.goBack();
  assert.equal(page.url(), whole);
  await shows("#result .u-legend", "onerror");
  const other = await (await page.context().browser()?.newContext())?.newPage();
  await other?.goto(shared);
  assert.equal(await other?.getByLabel("Tenant").inputValue(), "red");
  assert.match((await other?.getByLabel("Time range").inputValue()) ?? "", /^\d+-\d+$/);
  await other?.close();
  await page.getByLabel("Time range").selectOption("300");

  await run("logql", '{app="page"} |= "in capitals"');
  await page.locator("#result").getByRole("button", { name: "000000000000002A" }).click();
  await shows("#trace summary", MARKUP);
  await run("logql", '{app="page"} |= "in the text"');
  await shows("#result .line", MARKUP);
  await page.locator("#result").getByRole("button", { name: TRACE_ID }).click();
  await shows("#trace summary", MARKUP);
  await shows("#trace .line", "in the metadata");
  assert.equal(await page.locator("#trace .line").count(), 4);
  await page.locator("#trace summary").click();
  await shows("#trace .attributes", "event at +2 ms: event = retried");

  assert.doesNotMatch(page.url(), /page-token/);
  await page.reload();
  await shows("#trace summary", "work");
  assert.equal(await page.locator('img[src="x"]').count(), 0);

  await signIn("blue", "ann", "pässword");
  await shows("#result", "Nothing matches");
  await shows("#trace .error", "not found");

  // A reader who follows an alert's link sees its graph, and nothing of the rights that it lacks.
  await page.goto(`${url}/#language=promql&query=vector(7)&range=3600&tenant=blue`);
  await shows("#result .u-legend", "7");
  await page.locator("aside").waitFor({ state: "hidden" });
  assert.equal(await page.locator("#trouble").textContent(), "");
  assert.equal(await page.locator("section:visible").count(), 1);
});
