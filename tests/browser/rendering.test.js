// Every view in both languages, colour schemes and widths. A real node serves the page; its API
// responses are replaced, to reach the states and the hits that honest nodes do not produce.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  DESKTOP,
  PHONE,
  checkLayout,
  clickButton,
  findRow,
  openView,
  submitSearch,
  useBrowser,
} from "./support/browser.js";
import { TestNode } from "./support/network.js";
import { HITS, createHit, mockApi } from "./support/mock-api.js";

const openPage = useBrowser();
let node;

before(async () => (node = await TestNode.create()));
after(() => node.destroy());

for (const [locale, colorScheme, viewport] of [
  ["en", "light", DESKTOP],
  ["ru", "dark", DESKTOP],
  ["ru", "light", PHONE],
  ["en", "dark", PHONE],
]) {
  const variant = `${locale}-${colorScheme}-${viewport.width}`;
  test(`every view is accessible and fits: ${variant}`, async () => {
    const prepare = (page) => mockApi(page, HITS);
    const page = await openPage(node, { locale, colorScheme, viewport, prepare });
    await submitSearch(page, "interview");
    await page.locator(".row .primary").first().click();
    await page.waitForFunction(() => document.querySelector("video").currentTime > 0);
    for (const view of ["search", "downloads", "library", "friends", "settings"]) {
      await openView(page, view);
      await page.locator(".row, .columns").first().waitFor();
      await checkLayout(page, `${view}-${variant}`);
    }
    await page.close();
  });
}

test("forged names and tags stay text, and stay inside their rows", async () => {
  const texts = [
    `</p><script>alert(1)</script><img src="/x" onerror="alert(1)">`,
    "javascript:alert(1) {count} $& ../../etc/passwd",
    "W".repeat(255),
    `a${"\u0301\u0316".repeat(60)}`,
    "مقابلة 1989.mp3",
  ];
  const hits = [...texts, "a\u202e3pm.exe\n\u0000\u001b[2J", ""].map((name, index) =>
    createHit(100 + index, name, {
      title: name,
      artist: name,
      directory: name,
      other_names: [name],
      size: 2 ** 36,
      duration_s: 2 ** 32,
    }),
  );
  const page = await openPage(node, { viewport: PHONE, prepare: (page) => mockApi(page, hits) });
  await submitSearch(page, "forged");
  await page.getByText("7 recordings found").waitFor();
  const expected = [
    ...texts,
    "a\ufffd3pm.exe\ufffd\ufffd\ufffd[2J",
    `Recording ${hits[6].hash.slice(0, 8)}`,
  ];
  const titles = await page.locator(".row-title:visible").allTextContents();
  assert.deepEqual(titles.sort(), expected.sort());
  assert.equal(await page.locator(".shell main :is(img, script, a:not([href^='#']))").count(), 0);
  await checkLayout(page, "forged");
});

test("a flood of hits is capped, paged and sorted", async () => {
  const hits = Array.from({ length: 6000 }, (_, index) =>
    createHit(100 + index, `Part ${index}.mp3`, { size: index }),
  );
  const page = await openPage(node, { prepare: (page) => mockApi(page, hits) });
  await submitSearch(page, "part");
  await page.getByText("5,000 recordings found").waitFor();
  await page.getByLabel("Sort order").selectOption("Largest first");
  assert.equal(await page.locator(".row-title").first().textContent(), "Part 4999.mp3");
  assert.equal(await page.locator(".row").count(), 50);
});

test("cancelling a download with verified data asks first", async () => {
  const page = await openPage(node, { prepare: (page) => mockApi(page, []) });
  const methods = [];
  page.on("request", (request) => methods.push(request.method()));
  await openView(page, "downloads");
  await clickButton(findRow(page, HITS[1].name), "Cancel download");
  await page.getByText("already downloaded will be deleted").waitFor();
  await page.keyboard.press("Enter");
  await page.getByRole("dialog").waitFor({ state: "detached" });
  assert.ok(!methods.includes("DELETE"));

  await page.keyboard.press("/");
  await page.locator("input[type=search]:focus").waitFor();
  await submitSearch(page, "absent");
  await page.getByText("Nothing found").waitFor();
});
