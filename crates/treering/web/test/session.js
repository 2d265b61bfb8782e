// A page in headless Chromium, for the scripts that tests/e2e/page.rs runs: node SCRIPT CHROMIUM URL

import assert from "node:assert/strict";
import { chromium } from "playwright-core";

export const [executablePath, url, ...more] = process.argv.slice(2);

const browser = await chromium.launch({ executablePath });
// A zone whose clocks change, since every time on the page is in UTC.
export const page = await browser.newPage({ timezoneId: "America/New_York" });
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
export const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

/**
 * Selects the text of the first match. `selectText` takes two turns, and a redraw can come between.
 * @param {string} selector
 */
export const select = (selector) =>
  page.waitForFunction((selector) => {
    const found = document.querySelector(selector);
    if (found) getSelection()?.selectAllChildren(found);
    return found;
  }, selector);

/** @type {(tenant: string, user: string, token: string) => Promise<void>} */
export async function signIn(tenant, user, token) {
  await page.getByLabel("User").fill(user);
  await page.getByLabel("Tenant").fill(tenant);
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Use" }).click();
}

/** @type {(language: string, query: string) => Promise<void>} */
export async function run(language, query) {
  await page.getByLabel("Language").selectOption(language);
  await page.getByLabel("Query").fill(query);
  await page.getByRole("button", { name: "Run" }).click();
  await page.locator('#result[aria-busy="false"]').waitFor({ state: "attached" });
}

/** @param {() => Promise<void>} steps */
export async function session(steps) {
  try {
    await steps();
    assert.deepEqual(faults, []);
  } catch (error) {
    console.error(faults, await page.locator("body").innerText());
    throw error;
  } finally {
    await browser.close();
  }
}
