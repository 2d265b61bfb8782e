// Looks at a cluster whose database has a gap.

import { page, session, shows, url } from "./session.js";

await session(async () => {
  await page.goto(url);
  await shows("#health-databases.is-bad", "0-0 is damaged");
  await page.locator(".database.damaged", { hasText: "damaged" }).hover();
  await shows("#database", /is damaged on .*writer\/.*\/log\//);
});
