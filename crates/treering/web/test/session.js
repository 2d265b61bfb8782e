// A page in headless Chromium, for the scripts that tests/e2e/page.rs runs: node SCRIPT CHROMIUM URL

import assert from "node:assert/strict";
import { chromium } from "playwright-core";

export const [executablePath, url, ...more] = process.argv.slice(2);

const browser = await chromium.launch({ executablePath });
export const page = await browser.newPage();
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
