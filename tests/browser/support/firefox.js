// Firefox, through Puppeteer. Playwright drives only its own build of it.

import { after, before } from "node:test";
import puppeteer from "puppeteer-core";
import { TIMEOUT_MS } from "./network.js";

/** Registers the hooks that start and stop a browser, and returns `openPage`. */
export function useFirefox() {
  let browser;
  before(async () => {
    browser = await puppeteer.launch({
      browser: "firefox",
      executablePath: process.env.FIREFOX,
      timeout: TIMEOUT_MS,
      // It resolves no name, and so contacts no other host.
      extraPrefsFirefox: { "network.dns.disabled": true },
    });
  });
  after(() => browser.close());

  return async function openPage(node) {
    const page = await browser.newPage();
    page.setDefaultTimeout(TIMEOUT_MS);
    await page.goto(await node.runCommand("web", "--no-open"));
    await page.waitForSelector("input[type=search]");
    // Without an audio device, Firefox plays only what is muted.
    await page.evaluate(() => (document.querySelector("video").muted = true));
    return page;
  };
}
