// 100,000 shared files and 5,000 downloads on a real node. Timings are printed, never asserted.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { checkLayout, clickButton, findRow, openView, useBrowser } from "./support/browser.js";
import { TestNode } from "./support/network.js";

const FILE_COUNT = 100_000;
const FIRST_NUMBER = 500_000;
const DOWNLOAD_COUNT = 5000;
const PAGE_SIZE = 50;

const openPage = useBrowser();
let node;

before(async () => (node = await TestNode.create()));
after(() => node.destroy());

/** Prints the time from the start of `action` until `text` is displayed. */
async function measureAction(context, page, text, action) {
  const start = performance.now();
  await action();
  await page.waitForFunction((text) => document.body.innerText.includes(text), text);
  context.diagnostic(`"${text}" after ${Math.round(performance.now() - start)} ms`);
}

test("5,000 downloads are paged, sorted, filtered, paused and cancelled", async (context) => {
  const items = Array.from({ length: DOWNLOAD_COUNT }, (_, index) => ({
    hash: randomBytes(32).toString("hex"),
    name: `Episode ${index}.mp3`,
  }));
  await node.sendRequest("POST", "downloads/batch", { items });
  const page = await openPage(node);
  await measureAction(context, page, "1–50 of 5,000", () => openView(page, "downloads"));
  assert.equal(await page.locator(".row").count(), PAGE_SIZE);
  await page.locator("nav .count", { hasText: "99+" }).waitFor();
  await page.getByRole("combobox", { name: "Order" }).selectOption("name");
  const filter = page.getByRole("searchbox");
  await measureAction(context, page, "Episode 4321.mp3", () => filter.fill("episode 4321"));
  await filter.fill("");
  const start = performance.now();
  await clickButton(page, "Pause all");
  await page.getByRole("button", { name: "Pause all" }).waitFor({ state: "hidden" });
  context.diagnostic(`all paused after ${Math.round(performance.now() - start)} ms`);
  assert.equal((await node.sendRequest("GET", "status")).active_download_count, 0);
  await clickButton(page.locator(".row").first(), "Cancel download");
  await page.getByText("Unfinished: 4,999").waitFor();
  await clickButton(page, "Cancel all");
  await measureAction(context, page, "No downloads yet", () =>
    clickButton(page.getByRole("dialog"), "Cancel download"),
  );
  await page.close();
});

test("a library of 100,000 files is paged and filtered", async (context) => {
  const directory = await node.writeFiles({});
  for (let index = 0; index < FILE_COUNT; index++) {
    writeFileSync(
      join(directory, `Broadcast ${1925 + (index % 100)} ${FIRST_NUMBER + index}.mp3`),
      `${index}`,
    );
  }
  await node.runCommand("share", "add", directory);

  const page = await openPage(node);
  await measureAction(context, page, "1–50 of 100,000", () => openView(page, "library"));
  assert.equal(await findRow(page, "Broadcast").count(), PAGE_SIZE);
  await measureAction(context, page, "51–100 of 100,000", () => clickButton(page, "Next page"));
  const filter = page.getByRole("searchbox");
  await measureAction(context, page, "1–50 of 1,000", () => filter.fill("broadcast 1968"));
  await checkLayout(page, "real-library");
  await filter.fill("577777");
  await page.getByRole("heading", { name: "1 file", exact: true }).waitFor();
  assert.equal(await findRow(page, "577777").count(), 1);
});
