// Watches the page while the store's PUTs have a fault, under clients that give up before a 503.
// The last arguments are the store's URL, the fault, and what the page should say of it.

import assert from "node:assert/strict";
import { inject, pushLine, steadily } from "./cluster.js";
import { more, page, session, shows, url } from "./session.js";

const [, fault, symptom] = more;
const patience = () => AbortSignal.timeout(2000);

/** @param {string} series */
async function metric(series) {
  const lines = (await (await fetch(`${url}/metrics`)).text()).split("\n");
  return Number(lines.find((line) => line.startsWith(series))?.split(" ")[1]);
}

const sender = steadily(() => pushLine({}, patience()));

await session(async () => {
  await page.goto(url);
  for (const part of ["writes", "store", "databases"]) await shows(`#health-${part}`, "Well");

  await inject([{ fault: JSON.parse(fault), operations: ["put"] }]);
  await shows("#health-store.is-bad", symptom);
  await shows("#health-databases.is-bad", /0-\d+ is /);
  await shows("#health-writes.is-bad", "Failing");
  await shows("#refused", "the sender stopped waiting");
  assert.ok((await metric('treering_failed_writes_total{signal="logs",cause="unavailable"}')) > 0);

  if (fault === '"black_hole"') {
    // So that the page's own queries, which wait for their 503, are not the ones that count.
    await page.mouse.click(1, 1);
    await inject([{ fault: "black_hole" }]);
    const queries = steadily(() => fetch(`${url}/api/v1/query?query=up`, { signal: patience() }));
    const abandoned = 'treering_query_duration_seconds_count{api="prometheus",status="499"}';
    for (let tries = 0; !((await metric(abandoned)) > 0); tries++) {
      assert.ok(tries < 120, "no query was counted as abandoned");
      await page.waitForTimeout(500);
    }
    await shows("#health-queries.is-bad", "queries a second fail");
    clearInterval(queries);
  }

  await inject([]);
  for (const part of ["writes", "store", "databases"]) await shows(`#health-${part}`, "Well");
  clearInterval(sender);
});
