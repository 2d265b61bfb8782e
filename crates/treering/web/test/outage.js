// Watches the page while the store fails under a steady sender. The store's URL is the last argument.

import { inject, pushLine, steadily } from "./cluster.js";
import { page, session, shows, url } from "./session.js";

const sender = steadily(pushLine);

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
