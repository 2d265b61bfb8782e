// Cases in which the page could seem to say more than it knows. The reports are made up here.

import assert from "node:assert/strict";
import { test } from "node:test";
import { page, select, session, shows, url } from "./session.js";

const IDLE = { records_per_second: [0, 0, 0], bytes_per_second: [0, 0, 0], active_series: 0 };

/** @type {(name: string, report: object, rest?: object) => Promise<unknown>} */
const answer = (name, report, rest = {}) =>
  page.route(`**/admin/${name}*`, (route) =>
    route.fulfill({
      json: { [name]: report, texts: [], counted_seconds: 900, unanswered: [], ...rest },
    }),
  );

/** @type {Record<string, () => Promise<void>>} */
const CASES = {
  async "a selection holds a pane only briefly"() {
    await answer("tenants", { before: { ...IDLE, refusals: [] } });
    await page.goto(url);
    await shows("#tenants td", "before");
    await select("#tenants td");
    await answer("tenants", { after: { ...IDLE, refusals: [] } });
    await shows("#tenants td", "after");
  },

  async "growth from before the page was opened is marked"() {
    const rates = { bytes_per_second: [1400, 0, 0], earlier_bytes_per_second: 100 };
    await answer("tenants", { grown: { ...IDLE, ...rates, refusals: [] } });
    await page.goto(url);
    await shows("#tenants .warning", /\+1\.\d/);
  },

  async "a few more series are no growth"() {
    await answer("tenants", { steady: { ...IDLE, active_series: 100, refusals: [] } });
    await page.goto(url);
    await shows("#tenants td", /^100$/);
    await answer("tenants", { steady: { ...IDLE, active_series: 103, refusals: [] } });
    await shows("#tenants td", /^103$/);
  },

  async "growth is not marked while a gateway is silent"() {
    const rates = { bytes_per_second: [1400, 0, 0], earlier_bytes_per_second: 100 };
    await answer("tenants", { moved: { ...IDLE, ...rates, refusals: [] } }, { unanswered: ["a"] });
    await page.goto(url);
    await shows("#tenants", "growth is unknown");
    assert.doesNotMatch(await page.locator("#tenants table").innerText(), /\+/);
  },

  async "refusals that are left out are counted"() {
    const refusal = { signal: "logs", reason: "too_old", sender: "", example: "" };
    const tenants = Array.from({ length: 25 }, (_, at) => [
      `t${at}`,
      { ...IDLE, refusals: [{ ...refusal, count: at === 0 ? 500 : 1, last_time: at }] },
    ]);
    await answer("tenants", Object.fromEntries(tenants));
    await page.goto(url);
    await shows("#refused", "Only the newest 20 of 25. The others refused 504");
  },

  async "the newest failed queries are shown, and the rest counted"() {
    const query = { tenant: "t", sender: "", status: 503, cpu_seconds: 0, bytes_fetched: 0 };
    const ages = [90, 80, 70, 60, 50, 40, 1];
    await answer(
      "queries",
      ages.map((age) => ({ ...query, text: `aged_${age}`, seconds: age, seconds_ago: age })),
    );
    await page.goto(url);
    await shows("#queries code", "aged_1");
    await shows("#queries", "Only the newest 5 of 7 failed");
  },

  async "a month is not reckoned from a few seconds"() {
    await page.goto(url);
    await shows("#bill td", /\d cores/);
    assert.equal(await page.locator("#bill .big").textContent(), "Measuring");
  },
};

await session(async () => {
  for (const [name, steps] of Object.entries(CASES)) await test(name, steps);
});
