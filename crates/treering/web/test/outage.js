// Watches the page while the store fails under a steady sender. The store's URL is the last argument.

import { more, page, session, shows, url } from "./session.js";

/** @param {object[]} rules */
const inject = (rules) =>
  fetch(`${more[0]}/_faults`, { method: "PUT", body: JSON.stringify({ rules }) });

const sender = setInterval(() => {
  const streams = [{ stream: { app: "steady" }, values: [[`${Date.now()}000000`, "a line"]] }];
  const headers = { "content-type": "application/json" };
  const body = JSON.stringify({ streams });
  fetch(`${url}/loki/api/v1/push`, { method: "POST", headers, body }).catch(() => {});
}, 200).unref();

await session(async () => {
  await page.goto(url);
  for (const part of ["writes", "store", "databases"]) await shows(`#health-${part}`, "Well");

  await inject([{ fault: "internal_error", operations: ["put"] }]);
  await shows("#health-writes.is-bad", "Failing");
  await shows("#health-store.is-bad", "PUTs fail");
  await shows("#health-databases.is-bad", /0-\d+ is /);

  await inject([{ fault: "internal_error" }]);
  await shows("#health-store.is-bad", "cannot read the map");
  await shows("#health-queries.is-bad", "Failing");

  await inject([]);
  for (const part of ["writes", "store", "databases"]) await shows(`#health-${part}`, "Well");
  clearInterval(sender);
});
