// A repeated click or key press activates no other control than the first one did.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { clickButton, openView, useBrowser } from "./support/browser.js";
import { TestNode, createWave } from "./support/network.js";

const openPage = useBrowser();
let node;

before(async () => {
  node = await TestNode.create();
  await node.shareFiles({ "episode.wav": createWave(600) });
});
after(() => node.destroy());

/** Sends only the click number `clickCount` of a sequence to the center of `locator`. */
async function sendClick(locator, clickCount) {
  await locator.hover();
  await locator.page().mouse.down({ clickCount });
  await locator.page().mouse.up({ clickCount });
}

/** Opens `view`. The page's `eventCount` counts the events of `eventType` that pass the filter. */
async function openCountingPage(view, eventType) {
  const page = await openPage(node);
  await openView(page, view);
  await page.evaluate((type) => {
    window.eventCount = 0;
    document.addEventListener(type, () => window.eventCount++, true);
  }, eventType);
  return page;
}

function getEventCount(page) {
  return page.evaluate(() => window.eventCount);
}

test("the second click of a double click does not cancel the next download", async () => {
  for (const digit of "123") {
    await node.sendRequest("POST", "downloads", { hash: digit.repeat(64), name: `${digit}.mp3` });
  }
  const page = await openCountingPage("downloads", "click");
  const buttons = page.getByRole("button", { name: "Cancel download" });
  await sendClick(buttons.first(), 1);
  await buttons.nth(2).waitFor({ state: "detached" });
  for (const clickCount of [2, 3]) await sendClick(buttons.first(), clickCount);
  assert.equal(await getEventCount(page), 1);
  await sendClick(buttons.first(), 1);
  await buttons.nth(1).waitFor({ state: "detached" });
});

test("the second click of a double click does not confirm the dialog", async () => {
  const page = await openCountingPage("library", "submit");
  await clickButton(page, "Make a collection");
  await sendClick(page.locator("dialog .actions button").last(), 2);
  assert.equal(await getEventCount(page), 0);
});

for (const [description, autoRepeat, intervalSeconds, expectedCount] of [
  ["a held Enter does not confirm the dialog", true, 1, 0],
  ["a second Enter after 200 ms does not confirm the dialog", false, 0.2, 0],
  ["a second Enter after 1 s confirms the dialog", false, 1, 1],
]) {
  test(description, async () => {
    const page = await openCountingPage("library", "submit");
    await page.route("**/api/collections/create", () => {});
    const session = await page.context().newCDPSession(page);
    // Explicit timestamps make the interval independent of the machine's load.
    const timestamp = Date.now() / 1000;
    const key = { key: "Enter", text: "\r", windowsVirtualKeyCode: 13, timestamp };
    const sendKey = (fields) => session.send("Input.dispatchKeyEvent", { ...key, ...fields });
    await page.getByRole("button", { name: "Make a collection" }).focus();
    await sendKey({ type: "keyDown" });
    await page.locator("dialog .actions button").last().focus();
    if (!autoRepeat) await sendKey({ type: "keyUp" });
    await sendKey({ type: "keyDown", autoRepeat, timestamp: timestamp + intervalSeconds });
    assert.equal(await getEventCount(page), expectedCount);
  });
}

test("every repeated click and key press on one control counts", async () => {
  const page = await openPage(node);
  await openView(page, "library");
  await clickButton(page, "Play");
  await page.waitForFunction(() => document.querySelector("video").currentTime > 0);
  await clickButton(page, "Pause");
  const getPosition = () => page.locator("video").evaluate((media) => media.currentTime);
  const startSeconds = await getPosition();
  await page.getByRole("button", { name: /forward/i }).click({ clickCount: 3 });
  for (const key of ["Enter", "Enter", "Space", "Space"]) await page.keyboard.press(key);
  assert.equal(Math.round((await getPosition()) - startSeconds), 7 * 15);
});
