// The formats of recordings, as streams in Firefox. Playwright drives only its own build of that.

import { after, before } from "node:test";
import puppeteer from "puppeteer-core";
import { TIMEOUT_MS } from "./support/network.js";
import { testFormats } from "./support/streams.js";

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

testFormats(async (node) => {
  const page = await browser.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.goto(await node.runCommand("web", "--no-open"));
  await page.waitForSelector("input[type=search]");
  // Without an audio device, Firefox plays only what is muted.
  await page.evaluate(() => (document.querySelector("video").muted = true));
  return page;
});
