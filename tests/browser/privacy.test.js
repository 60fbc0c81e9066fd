// What the page leaves in the browser's profile, who can open it, and what it sends while hidden.

import assert from "node:assert/strict";
import { readFile, readdir } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";
import {
  LAUNCH_OPTIONS,
  checkLayout,
  clickButton,
  findRow,
  openView,
  setHidden,
  submitSearch,
  useBrowser,
} from "./support/browser.js";
import { TIMEOUT_MS, createLine, createWave, waitUntil } from "./support/network.js";

const QUERY = "zabastovka";
const FILE_NAME = `${QUERY} shakhterov.wav`;

const openPage = useBrowser();
let nodes;

before(async () => {
  nodes = await createLine(2);
  await nodes[1].shareFiles({ [FILE_NAME]: createWave(30) });
});
after(() => Promise.all(nodes.map((node) => node.destroy())));

/** Returns the files below `directory` that contain `text` in UTF-8 or UTF-16. */
async function findFilesContaining(directory, text) {
  const matches = [];
  for (const entry of await readdir(directory, { recursive: true, withFileTypes: true })) {
    if (!entry.isFile()) continue;
    const path = join(entry.parentPath, entry.name);
    const content = await readFile(path);
    if (content.includes(text) || content.includes(text, "utf16le")) matches.push(path);
  }
  return matches;
}

test("the browser's profile holds no query, name, hash, invite or token", async (testContext) => {
  const profile = join(nodes[0].homeDirectory, ".profile");
  await nodes[0].sendRequest("PATCH", "settings", { share_downloads: true });
  const hash = await nodes[1].getHash(FILE_NAME);
  const url = await nodes[0].runCommand("web", "--no-open", `vesna:${hash}`);
  const context = await chromium.launchPersistentContext(profile, LAUNCH_OPTIONS);
  testContext.after(() => context.close());
  context.setDefaultTimeout(TIMEOUT_MS);
  const [page] = context.pages();
  await page.goto(url);
  await submitSearch(page, QUERY);
  await clickButton(findRow(page, FILE_NAME), "Download");
  await openView(page, "library");
  await page.getByRole("searchbox").fill(QUERY);
  await clickButton(findRow(page, FILE_NAME), "Play");
  await page.waitForFunction(() => document.querySelector("video").currentTime > 0.5);
  const contentUrl = new URL(await page.locator("video").evaluate(({ src }) => src));
  await openView(page, "friends");
  await clickButton(page, "Invite a friend");
  await page.getByLabel("Friend’s name").fill("Gennady");
  await page.keyboard.press("Enter");
  const invite = await page.locator("dialog code").textContent();
  await page.reload();
  await openView(page, "settings");
  const storedControlCount = await page
    .locator(":is(input, select):not([autocomplete=off])")
    .count();
  assert.equal(storedControlCount, 0);
  await openView(page, "search");
  await submitSearch(page, QUERY);
  await findRow(page, FILE_NAME).waitFor();
  // Chromium writes web storage to disk after a delay, so the scan alone could miss it.
  const storage = await page.evaluate(() => JSON.stringify([localStorage, sessionStorage]));
  await context.close();

  // The used login code is in the history, which shows that the scan reads what Chromium wrote.
  assert.notDeepEqual(await findFilesContaining(profile, new URL(url).hash), []);
  const contentToken = contentUrl.searchParams.get("token");
  const secrets = { QUERY, hash, invite, name: "Gennady", token: nodes[0].token, contentToken };
  for (const [label, secret] of Object.entries(secrets)) {
    assert.deepEqual(await findFilesContaining(profile, secret), [], label);
    assert.ok(!storage.includes(secret), label);
  }
});

test("a login URL works once, a reload stays logged in, and locking logs out", async () => {
  const page = await openPage(nodes[0]);
  for (let reloadCount = 0; reloadCount < 2; reloadCount++) {
    await page.reload();
    await page.getByRole("searchbox").waitFor();
  }
  await openView(page, "settings");
  await clickButton(page, "Lock this page");
  await page.getByText("This page is locked").waitFor();
  await checkLayout(page, "locked");

  const url = await nodes[0].runCommand("web", "--no-open");
  await page.goto(url);
  await openView(page, "settings");
  await clickButton(page, "Lock this page");
  await page.getByText("This page is locked").waitFor();
  const response = page.waitForResponse("**/login");
  await page.goto(url);
  assert.equal((await response).status(), 401);
  await page.getByText("This page is locked").waitFor();
});

test("a hidden page sends no request, and an idle one about 40 a minute", async () => {
  const page = await openPage(nodes[1], { prepare: (page) => page.clock.install() });
  await page.clock.pauseAt(Date.now() + 10_000);
  await page.evaluate(() => {
    const { fetch } = window;
    Object.assign(window, { requestCount: 0, pendingCount: 0 });
    window.fetch = async (...args) => {
      window.requestCount++;
      window.pendingCount++;
      const response = await fetch(...args);
      const body = await response.json();
      window.pendingCount--;
      return { ok: response.ok, json: async () => body };
    };
  });
  async function countRequestsInOneMinute() {
    await page.evaluate(() => (window.requestCount = 0));
    for (let second = 0; second < 60; second++) {
      await page.clock.runFor(1000);
      await waitUntil("no request is pending", () => page.evaluate(() => !window.pendingCount));
    }
    return page.evaluate(() => window.requestCount);
  }

  await setHidden(page, true);
  assert.equal(await countRequestsInOneMinute(), 0);
  await setHidden(page, false);
  const requestCount = await countRequestsInOneMinute();
  assert.ok(requestCount >= 30 && requestCount <= 45, `${requestCount} requests`);
});
