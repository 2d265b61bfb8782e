// Cases in which the page could show something other than what was asked for. Each starts afresh.

import assert from "node:assert/strict";
import { test } from "node:test";
import { post, pushLine, steadily } from "./cluster.js";
import { page, run, session, shows, signIn, url } from "./session.js";

const RED = { authorization: "Bearer page-token", "x-scope-orgid": "red" };
const TRACE_ID = "ab".repeat(16);
const SECOND = Math.floor(Date.now() / 1000) - 5;

/** @type {(path: string, body: object, tenant?: string) => Promise<void>} */
async function deliver(path, body, tenant = "red") {
  const send = () => post(path, body, { ...RED, "x-scope-orgid": tenant });
  let reply = await send();
  for (let tries = 0; reply.status === 503 && tries < 20; tries++) reply = await send();
  assert.ok(reply.ok, await reply.text());
}

/** @type {(app: string, values: unknown[][], tenant?: string) => Promise<void>} */
const deliverLines = (app, values, tenant) =>
  deliver("loki/api/v1/push", { streams: [{ stream: { app }, values }] }, tenant);

/** @type {(traceId: string, seconds: number[]) => Promise<void>} */
function deliverSpans(traceId, seconds) {
  const spans = seconds.map((second, at) => ({
    traceId,
    spanId: `${at + 1}`.padStart(16, "0"),
    name: traceId === TRACE_ID ? "work" : "tick",
    startTimeUnixNano: `${second}000000000`,
    endTimeUnixNano: `${second}000999700`,
  }));
  return deliver("v1/traces", { resourceSpans: [{ scopeSpans: [{ spans }] }] });
}

/** @param {Record<string, string>} view */
async function visit(view) {
  await page.goto("about:blank");
  await page.goto(`${url}/#${new URLSearchParams({ query: "1", range: "3600", ...view })}`);
  await signIn("red", "", "page-token");
  await page.locator('#result[aria-busy="false"] > :not(.error)').waitFor();
}

const address = () => new URLSearchParams(new URL(page.url()).hash.slice(1));
/** The texts that the graph has drawn. */
const drawn = () => page.evaluate(() => /** @type {string[]} */ (Reflect.get(window, "drawn")));

/** @type {Record<string, () => Promise<void>>} */
const CASES = {
  async "denied writes among good ones"() {
    let sent = 0;
    const sender = steadily(() => pushLine(sent++ % 5 ? {} : RED));
    await shows("#health-writes.is-bad", "are denied").finally(() => clearInterval(sender));
  },

  async "writes of an unsupported type"() {
    assert.equal((await post("api/v1/write", {}, RED)).status, 415);
    await shows("#refusals", "metrics, malformed");
    await shows("#refused", "unsupported content-type");
  },

  async "deltas that name no sender"() {
    const dataPoints = [{ timeUnixNano: `${SECOND}000000000`, asInt: 1 }];
    const metrics = [{ name: "jobs", sum: { aggregationTemporality: 1, dataPoints } }];
    const resource = { attributes: [{ key: "service.name", value: { stringValue: "<b>cart" } }] };
    await deliver("v1/metrics", { resourceMetrics: [{ resource, scopeMetrics: [{ metrics }] }] });
    await shows("#refused", "red, service <b>cart: 1 records of metrics, no sender");
    await shows("#refused", "service.instance.id");
  },

  async "fixing the time keeps the window on screen"() {
    const asked = page.waitForRequest(/query_range\?query=2&/);
    await run("promql", "2");
    const { searchParams } = new URL((await asked).url());
    await page.waitForTimeout(2100);
    await page.getByRole("button", { name: "Fix time" }).click();
    assert.equal(address().get("range"), `${searchParams.get("start")}-${searchParams.get("end")}`);
  },

  async "a trace has the lines that link to it"() {
    const names = ["traceId", "traceID", "TraceId", "traceid", "TRACE_ID"];
    await deliverLines(
      "named",
      names.map((name) => [`${SECOND}000000000`, name, { [name]: TRACE_ID }]),
    );
    await run("logql", '{app="named"}');
    assert.equal(await page.locator("#result .link").count(), names.length);
    await page.locator("#result .link").first().click();
    await shows("#trace summary", "work");
    assert.equal(await page.locator("#trace .line").count(), names.length);
  },

  async "running uses the tenant that is typed"() {
    await deliverLines("whose", [[`${SECOND}000000000`, "of green"]], "green");
    await page.getByLabel("Language").selectOption("logql");
    await page.getByLabel("Query").fill('{app="whose"}');
    await page.getByLabel("Tenant").fill("green");
    await shows("#unapplied", "Not in use");
    await page.getByRole("button", { name: "Run" }).click();
    await shows("#result .line", "of green");
    assert.equal(address().get("tenant"), "green");
    assert.equal(await page.locator("#unapplied").textContent(), "");
  },

  async "a graph of spans ends with a finished step"() {
    // Six in every step of 6 s, up to now.
    const now = Math.floor(Date.now() / 1000);
    await deliverSpans(
      "cd".repeat(16),
      Array.from({ length: 40 }, (_, ago) => now - ago),
    );
    const end = now - (now % 6) - 3;
    const query = '{ name = "tick" } | count_over_time()';
    await visit({ language: "traceql", query, range: `${end - 1800}-${end}` });
    const last = new Date((end - 3) * 1000).toISOString().slice(0, 19).replace("T", " ");
    await shows("#result .u-legend .u-value", /\d/);
    assert.deepEqual(await page.locator("#result .u-value").allTextContents(), [last, "6"]);
  },

  async "values of any size and spread are drawn"() {
    const wave = "(time() % 60 < bool 10)";
    for (const query of [
      `1 - ${wave} * vector(1) / 20000000`,
      `1e15 + ${wave}`,
      `1e100 * (1 + ${wave})`,
      `1.7e308 * (2 * ${wave} - 1)`,
      `1e-300 * ${wave}`,
      `5e-324 * ${wave}`,
      "0",
      "-3",
    ]) {
      // A visit draws twice, so its time is fixed. From second 10, steps of 12 s miss the wave.
      for (const start of [1_500_000_000, 1_500_000_010]) {
        await visit({ query, range: `${start}-${start + 3600}` });
        await shows("#result .u-legend .u-value", /\d/);
        const ticks = new Set((await drawn()).filter((text) => !/:|^\d{4}-/.test(text)));
        assert.ok(ticks.size >= 2 && ticks.size <= 8, `${query} has the ticks ${[...ticks]}`);
      }
    }
  },

  async "lines have their own milliseconds"() {
    const millis = Array.from({ length: 64 }, (_, at) => `${163 - at}`);
    await deliverLines(
      "close",
      millis.map((milli) => [`${SECOND}${milli}000000`, milli]),
    );
    await run("logql", '{app="close"}');
    const times = await page.locator("#result .line > :first-child").allTextContents();
    assert.deepEqual(
      times.map((time) => time.slice(-3)),
      millis,
    );
  },

  async "the axis is in UTC while the browser's clocks change"() {
    const [start, end] = ["02", "14"].map((hour) => Date.parse(`2026-11-01T${hour}:00Z`) / 1000);
    await visit({ range: `${start}-${end}` });
    await shows("#result .u-legend", "2026-11-01 14:00:00");
    const hours = ["02:00", "04:00", "06:00", "08:00", "10:00", "12:00", "14:00"];
    assert.deepEqual([...new Set((await drawn()).filter((text) => text.includes(":")))], hours);
  },

  async "the address has the query that ran"() {
    await run("traceql", '{ name = "work" }');
    await page.getByLabel("Query").fill("{ name =");
    await page.locator("#result .link").click();
    await shows("#trace summary", "work");
    assert.deepEqual(
      [address().get("query"), address().get("trace")],
      ['{ name = "work" }', TRACE_ID],
    );
  },

  async "a duration's unit follows its rounding"() {
    const format = await import("../src/format.js");
    assert.deepEqual([0.9997, 0.0009997, 0.999, 1500].map(format.duration), [
      "1 s",
      "1 ms",
      "999 ms",
      "1500 s",
    ]);
  },

  async "a cordoned node is not called leaving"() {
    await page.route(/admin\/status/, async (route) => {
      const json = await (await route.fetch()).json();
      Object.assign(json.members[0], { leaving: true, cordon: "store" });
      await route.fulfill({ json });
    });
    await shows("#nodes", "cordoned").finally(() => page.unrouteAll({ behavior: "wait" }));
    assert.doesNotMatch(await page.locator("#nodes").innerText(), /leaving/);
  },

  async "a flag that is not in force is shown beside its node"() {
    await page.route(/admin\/status/, async (route) => {
      const json = await (await route.fetch()).json();
      json.members[0].ignored_flags.push("--retention 7d (the cluster has 30d)");
      await route.fulfill({ json });
    });
    await shows("#nodes", "ignored: --retention 7d (the cluster has 30d)").finally(() =>
      page.unrouteAll({ behavior: "wait" }),
    );
  },

  async "sixteen digits are a number"() {
    await run("promql", "1700000000000000");
    await shows("#result .u-legend", "1700000000000000");
  },

  async "a long query runs, or says why it cannot"() {
    const padding = "x".repeat(70_000);
    await run("promql", `vector(77) or up{job="${padding}"}`);
    await shows("#result .u-legend", "77");
    await run("logql", `{app="first"} != "${padding}"`);
    await shows("#result .line", "of red");
    await run("traceql", `{ name = "${padding}" }`);
    await shows("#result .error", "too long");
  },

  async "an invalid tenant fails only the explorer"() {
    for (const tenant of ["a/b", "日本"]) {
      await signIn(tenant, "", "page-token");
      await shows("#result .error", "X-Scope-OrgID");
      await page.reload();
      await shows("#health-databases", "Well");
    }
  },

  async "the figures go with the token"() {
    await shows("#tenants td", "red");
    await shows("#nodes", "coordinator");
    await signIn("red", "", "");
    await shows("#trouble", "Sign in above");
    assert.equal(await page.locator("table, .database, .verdict, #refused p").count(), 0);
    await signIn("red", "", "page-token");
    await shows("#tenants td", "red");
  },
};

await session(async () => {
  await page.addInitScript(() => {
    const { fillText } = CanvasRenderingContext2D.prototype;
    Reflect.set(window, "drawn", []);
    CanvasRenderingContext2D.prototype.fillText = function (text, x, y) {
      if (!this.canvas.closest("#result")) return;
      Reflect.get(window, "drawn").push(text);
      fillText.call(this, text, x, y);
    };
  });
  await deliverLines("first", [[`${SECOND}000000000`, "of red"]]);
  await deliverSpans(TRACE_ID, [SECOND]);
  for (const [name, steps] of Object.entries(CASES)) await test(name, () => visit({}).then(steps));
});
