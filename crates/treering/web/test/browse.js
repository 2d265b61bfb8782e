// Uses the page in headless Chromium. tests/e2e/page.rs starts the cluster, writes the records that
// this expects, and runs: node browse.js CHROMIUM URL

import assert from "node:assert/strict";
import { chromium } from "playwright-core";

const [executablePath, url] = process.argv.slice(2);
const MARKUP = '<img src="x" onerror="document.title=1">';
const TRACE_ID = `${"0".repeat(30)}2a`;

const browser = await chromium.launch({ executablePath });
const page = await browser.newPage();
page.setDefaultTimeout(60_000);
/** @type {string[]} */
const faults = [];
page.on("pageerror", (error) => faults.push(error.message));
page.on("console", (message) => {
  if (/Content Security|Trusted/.test(message.text())) faults.push(message.text());
});
page.on("request", (request) => {
  if (!request.url().startsWith(url)) faults.push(`left the node for ${request.url()}`);
});

/** @type {(selector: string, hasText: string | RegExp) => Promise<void>} */
const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

/** @type {(tenant: string, user: string, token: string) => Promise<void>} */
async function signIn(tenant, user, token) {
  await page.getByLabel("User").fill(user);
  await page.getByLabel("Tenant").fill(tenant);
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Use" }).click();
}

/** @type {(language: string, query: string) => Promise<void>} */
async function run(language, query) {
  await page.getByLabel("Language").selectOption(language);
  await page.getByLabel("Query").fill(query);
  await page.getByRole("button", { name: "Run" }).click();
  await page.locator('#result[aria-busy="false"]').waitFor({ state: "attached" });
}

try {
  await page.context().addCookies([{ name: "login", value: "ann", url }]);
  await page.goto(url);
  await shows("#trouble", "need the admin right");
  const answered = page.waitForResponse((reply) => reply.url().includes("/admin/") && reply.ok());
  await signIn("red", "", "page-token");
  assert.equal(await (await answered).request().headerValue("cookie"), "login=ann");

  // Both nodes' figures come through the one that serves the page.
  await shows("#bill", "Measured on 2 of 2 nodes");
  await shows("#bill .big", /^\$\d/);
  await shows("#nodes", "coordinator");
  await shows("#refusals", "logs, too old");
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

  await run("logql", '{app="page"} |= "in the text"');
  await shows("#result .line", MARKUP);
  await page.locator("#result").getByRole("button", { name: TRACE_ID }).click();
  await shows("#trace summary", MARKUP);
  await shows("#trace .line", "in the metadata");
  assert.equal(await page.locator("#trace .line").count(), 3);

  assert.doesNotMatch(page.url(), /page-token/);
  await page.reload();
  await shows("#trace summary", "work");
  assert.equal(await page.locator('img[src="x"]').count(), 0);

  await signIn("blue", "ann", "pässword");
  await shows("#result", "Nothing matches");
  await shows("#trace .error", "not found");
  assert.deepEqual(faults, []);
} catch (error) {
  console.error(faults, await page.locator("body").innerText());
  throw error;
} finally {
  await browser.close();
}
