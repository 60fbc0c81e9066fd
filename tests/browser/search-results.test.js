// Search results follow their downloads, and the player names what it skips in a collection.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { mkdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import {
  clickButton,
  findRow,
  openView,
  readClipboard,
  submitSearch,
  useBrowser,
} from "./support/browser.js";
import { createLine, createWave, waitUntil } from "./support/network.js";

const openPage = useBrowser();
let downloader, source;

before(async () => {
  [downloader, source] = await createLine(2);
  await source.shareFiles({ "Secret one.wav": createWave(1), "Secret two.wav": createWave(2) });
});
after(() => Promise.all([downloader, source].map((node) => node.destroy())));

async function listDownloads() {
  return (await downloader.sendRequest("GET", "downloads")).downloads;
}

function waitForCompletion(name) {
  return waitUntil(`${name} is completed`, async () =>
    (await listDownloads()).find((file) => file.name === name && file.state === "completed"),
  );
}

/** Shares a collection of `count` files, and resolves to its hash. */
async function shareCollection(title, count, createContent) {
  const directory = join(source.homeDirectory, title);
  await mkdir(directory);
  for (let number = 1; number <= count; number++) {
    await writeFile(join(directory, `${title} ${number}.wav`), createContent(number));
  }
  await source.runCommand("share", "add", directory);
  return source.runCommand("collection", "create", directory, "--title", title);
}

test("a result is no longer held once its file is deleted", async () => {
  for (const name of ["Secret one.wav", "Secret two.wav"]) {
    await downloader.sendRequest("POST", "downloads", { hash: await source.getHash(name), name });
    await waitForCompletion(name);
  }
  const page = await openPage(downloader);
  await submitSearch(page, "secret");
  await page.getByText("2 recordings found", { exact: true }).waitFor();
  await findRow(page, "Secret one").getByText("downloaded").waitFor();
  await openView(page, "downloads");
  await clickButton(findRow(page, "Secret one"), "Delete");
  await clickButton(page.getByRole("dialog"), "Delete");
  await findRow(page, "Secret one").waitFor({ state: "detached" });
  await openView(page, "search");
  const findButton = (text, name) => findRow(page, text).getByRole("button", { name, exact: true });
  await findButton("Secret one", "Download").waitFor();
  assert.ok(await findButton("Secret two", "Play").isVisible());
  assert.equal(await page.getByText("you have it").count(), 0);
});

test("Download all fetches the rest of a cancelled collection", async () => {
  const hash = await shareCollection("Saga", 3, (number) =>
    createWave(number > 1 ? 200 : 1, 600 + number),
  );
  await downloader.sendRequest("PATCH", "settings", { download_limit_kbit: 300 });
  const page = await openPage(downloader);
  await downloader.sendRequest("POST", "downloads", { hash, members: ["Saga 1.wav"] });
  await openView(page, "downloads");
  const row = findRow(page, "Saga").first();
  await clickButton(row, "Download the rest");
  await row.getByText(/left/).waitFor();
  await clickButton(row, "Cancel download");
  await clickButton(page.getByRole("dialog"), "Cancel download");
  await row.getByText("Cancelled").waitFor();
  await downloader.sendRequest("PATCH", "settings", { download_limit_kbit: null });
  await submitSearch(page, "saga wav");
  await page.getByText("3 recordings found", { exact: true }).waitFor();
  await clickButton(page, "Download all");
  for (const number of [1, 2, 3]) {
    assert.ok(existsSync((await waitForCompletion(`Saga ${number}.wav`)).path));
  }
});

test("the next episode of a collection names the deleted one before it", async () => {
  const hash = await shareCollection("Tale", 3, (number) => createWave(1, 700 + number));
  await downloader.sendRequest("POST", "downloads", { hash, name: "Tale.vesna-collection" });
  const files = await Promise.all(
    [1, 2, 3].map((number) => waitForCompletion(`Tale ${number}.wav`)),
  );
  await downloader.runCommand("download", "delete", String(files[1].id));
  const next = await downloader.sendRequest("GET", `downloads/${files[0].id}/next`);
  assert.deepEqual([next.download.id, next.gap], [files[2].id, { first: 2, last: 2 }]);
});

test("the link of a downloaded member names its collection", async () => {
  const page = await openPage(downloader);
  const directory = join(source.homeDirectory, "Novel");
  await mkdir(directory);
  await writeFile(join(directory, "01.wav"), createWave(1, 801));
  await source.runCommand("share", "add", directory);
  await downloader.runCommand("get", await source.runCommand("collection", "create", directory));
  await openView(page, "downloads");
  await page.getByRole("searchbox").fill("01.wav");
  await clickButton(findRow(page, "01.wav").last(), "Copy link");
  await page.getByText("Link copied").waitFor();
  assert.match(await readClipboard(page), /:Novel%20-%2001\.wav\//);
});

test("an episode with the extension weba is the next one", async () => {
  const names = ["Epic 1.webm", "Epic 2.weba", "Epic 3.webm"];
  await source.shareFiles(Object.fromEntries(names.map((name) => [name, name])));
  for (const name of names) {
    await downloader.sendRequest("POST", "downloads", { hash: await source.getHash(name), name });
  }
  const files = await Promise.all(names.map((name) => waitForCompletion(name)));
  const next = await downloader.sendRequest("GET", `downloads/${files[0].id}/next`);
  assert.deepEqual([next.download.id, next.gap], [files[1].id, null]);
});

test("a second file with the name of an episode is not the next one", async () => {
  const names = ["Ode 1.ogg", "Ode 1.webm", "Ode 2.webm"];
  await source.shareFiles(Object.fromEntries(names.map((name) => [name, name])));
  for (const name of names) {
    await downloader.sendRequest("POST", "downloads", { hash: await source.getHash(name), name });
  }
  const files = await Promise.all(names.map((name) => waitForCompletion(name)));
  const next = await downloader.sendRequest("GET", `downloads/${files[0].id}/next`);
  assert.deepEqual([next.download.id, next.gap], [files[2].id, null]);
});
