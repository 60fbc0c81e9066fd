// Chromium, and the checks that apply to every page.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, afterEach, before } from "node:test";
import axe from "axe-core";
import decodeQrCode from "jsqr";
import { chromium } from "playwright-core";
import { TIMEOUT_MS } from "./network.js";

export const LAUNCH_OPTIONS = { executablePath: process.env.CHROMIUM, args: ["--disable-quic"] };
export const DESKTOP = { width: 1180, height: 740 };
export const PHONE = { width: 360, height: 720 };

/**
 * Registers the hooks that start and stop a browser, and returns `openPage`. A test fails if a page
 * throws, violates its content security policy, or requests anything from another origin.
 */
export function useBrowser(launchOptions = {}) {
  let browser;
  const problems = [];
  // Other `before` hooks may open a page while the browser is starting.
  before(() => (browser = chromium.launch({ ...LAUNCH_OPTIONS, ...launchOptions })));
  afterEach(() => assert.deepEqual(problems.splice(0), []));
  after(async () => (await browser).close());

  /** `prepare` runs before the page loads. `link` is the argument of `vesna web`, and `address` replaces its URL. */
  return async function openPage(node, { link, address, prepare, ...contextOptions } = {}) {
    const url = address ?? (await node.runCommand("web", "--no-open", ...(link ? [link] : [])));
    const page = await (
      await browser
    ).newPage({
      viewport: DESKTOP,
      locale: "en-US",
      permissions: ["clipboard-read", "clipboard-write"],
      ...contextOptions,
    });
    page.setDefaultTimeout(TIMEOUT_MS);
    page.on("pageerror", (error) => problems.push(error.stack));
    page.on("console", (message) => {
      if (/Content Security Policy|Trusted/.test(message.text())) problems.push(message.text());
    });
    page.on("request", (request) => {
      const isForeign = !request.url().startsWith(`${new URL(url).origin}/`);
      if (isForeign && !request.url().startsWith("data:")) problems.push(request.url());
    });
    await prepare?.(page);
    await page.goto(url);
    await page.locator("h1").first().waitFor();
    return page;
  };
}

export async function openView(page, name) {
  await page.locator(`nav a[href="#${name}"]`).click();
  await page.locator(`nav a[href="#${name}"][aria-current]`).waitFor();
}

export async function submitSearch(page, text) {
  await openView(page, "search");
  await page.getByRole("searchbox").fill(text);
  await page.keyboard.press("Enter");
}

export function findRow(page, text) {
  return page.locator(".row", { hasText: text });
}

export function clickButton(parent, name) {
  return parent.getByRole("button", { name, exact: true }).click();
}

/** Emulates the Page Visibility API, because a headless page is always visible. */
export function setHidden(page, isHidden) {
  return page.evaluate((value) => {
    Object.defineProperty(document, "hidden", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
  }, isHidden);
}

export function readClipboard(page) {
  return page.evaluate(() => navigator.clipboard.readText());
}

/** Decodes the pixels that the browser has rendered. */
export async function scanQrCode(page) {
  const png = await page.locator(".qr-code").screenshot();
  const { pixels, width, height } = await page.evaluate(async (bytes) => {
    const bitmap = await createImageBitmap(new Blob([Uint8Array.from(bytes)]));
    const { width, height } = bitmap;
    const context = new OffscreenCanvas(width, height).getContext("2d");
    context.drawImage(bitmap, 0, 0);
    return { pixels: context.getImageData(0, 0, width, height).data, width, height };
  }, Array.from(png));
  return decodeQrCode(pixels, width, height)?.data;
}

/** Asserts that axe finds no violation, nothing overflows and no button is blank. Saves a screenshot. */
export async function checkLayout(page, name) {
  if (process.env.SCREENSHOT_DIRECTORY) {
    const path = join(process.env.SCREENSHOT_DIRECTORY, `${name}.png`);
    await page.screenshot({ path, caret: "initial" });
  }
  if (!(await page.evaluate(() => "axe" in window))) await page.evaluate(axe.source);
  const { violations } = await page.evaluate(() => window.axe.run({ preload: false }));
  const summaries = violations.map(({ id, nodes }) => `${name}: ${id}: ${nodes[0].html}`);
  assert.deepEqual(summaries, []);
  const overflowing = await page.evaluate(() =>
    [...document.querySelectorAll("html, dialog, .row, .player, nav > a")]
      .filter((element) => element.scrollWidth > element.clientWidth)
      .map((element) => element.textContent.slice(0, 80)),
  );
  assert.deepEqual(overflowing, [], `${name}: horizontal overflow`);
  const blankButtons = await page.evaluate(() =>
    [...document.querySelectorAll(".row-actions > .button > span:only-child")]
      .filter((label) => label.parentElement.checkVisibility() && !label.checkVisibility())
      .map((label) => label.textContent),
  );
  assert.deepEqual(blankButtons, [], `${name}: buttons without an icon or a label`);
}
