// The download list on real nodes: offers, deletion, missing files, order and episodes.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { existsSync } from "node:fs";
import { appendFile, mkdir, readdir, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { ENGLISH } from "../../crates/vesna/web/locales/en.js";
import {
  PHONE,
  checkLayout,
  clickButton,
  findRow,
  openView,
  submitSearch,
  useBrowser,
} from "./support/browser.js";
import { createLine, createWave, waitUntil } from "./support/network.js";

const EPISODES = ["Выпуск 10.wav", "Выпуск 2.wav", "Выпуск 1.wav"];
const FILES = {
  ...Object.fromEntries(EPISODES.map((name, index) => [name, createWave(1, 300 + index)])),
  "Dangerous.wav": createWave(3),
  "Kept.wav": createWave(4),
  "Slow.flac": randomBytes(2_000_000),
};

const openPage = useBrowser();
let downloader, source, page;

before(async () => {
  [downloader, source] = await createLine(2);
  await source.shareFiles(FILES);
  await downloader.sendRequest("PATCH", "settings", { share_downloads: true });
  page = await openPage(downloader);
  await openView(page, "downloads");
});
after(() => Promise.all([downloader, source].map((node) => node.destroy())));

function getPath(name) {
  return join(downloader.dataDirectory, "downloads", name);
}

async function requestFiles(...names) {
  const toItem = async (name) => ({ hash: await source.getHash(name), name });
  await downloader.sendRequest("POST", "downloads/batch", {
    items: await Promise.all(names.map(toItem)),
  });
  await openView(page, "search");
  await openView(page, "downloads");
}

async function assertNotServed(name) {
  assert.ok(!existsSync(getPath(name)));
  const { files } = await downloader.sendRequest("GET", "library");
  assert.ok(files.every((file) => !file.path.endsWith(name)));
  await assert.rejects(downloader.sendRequest("GET", `content/${await source.getHash(name)}`));
}

function listTitles() {
  return page.locator("main .row-title").allInnerTexts();
}

test("a completed download tells of its offer, and joins the library on request", async () => {
  await requestFiles("Kept.wav");
  const row = findRow(page, "Kept.wav");
  await row.getByText(/Until .+, people who have its link can get it from you/).waitFor();
  await checkLayout(page, "downloads-offer");
  await clickButton(row, "Add to library");
  await page.getByRole("dialog").getByText("Kept.wav", { exact: true }).waitFor();
  await clickButton(page.getByRole("dialog"), ENGLISH["shares.submit"]);
  await row.getByText("In your library").waitFor();
});

test("Delete removes the file and its offer, and stops the player", async () => {
  await requestFiles("Dangerous.wav");
  const row = findRow(page, "Dangerous.wav");
  await clickButton(row, "Play");
  await clickButton(row, "Delete");
  await checkLayout(page, "downloads-delete");
  await clickButton(page.getByRole("dialog"), "Delete");
  await row.waitFor({ state: "detached" });
  await assertNotServed("Dangerous.wav");
  assert.ok(await page.getByRole("region", { name: "Player" }).isHidden());
});

test("Cancel, confirmed after the download has completed, leaves no file", async () => {
  await downloader.sendRequest("PATCH", "settings", { download_limit_kbit: 300 });
  await requestFiles("Slow.flac");
  const row = findRow(page, "Slow.flac");
  await row.getByText(/left/).waitFor();
  await clickButton(row, "Cancel download");
  await downloader.sendRequest("PATCH", "settings", { download_limit_kbit: null });
  await waitUntil("the file is saved", () => existsSync(getPath("Slow.flac")));
  await clickButton(page.getByRole("dialog"), "Cancel download");
  await row.waitFor({ state: "detached" });
  await assertNotServed("Slow.flac");
});

test("a file deleted by hand is shown as missing, and is fetched again", async () => {
  await requestFiles("Dangerous.wav");
  const row = findRow(page, "Dangerous.wav");
  await row.getByText("intact").waitFor();
  await rm(getPath("Dangerous.wav"));
  await openView(page, "search");
  await openView(page, "downloads");
  await row.getByText("deleted, moved or changed").waitFor();
  assert.equal(await row.getByText("intact").count(), 0);
  await clickButton(row, "Try again");
  await row.getByText("intact").waitFor();
  assert.ok(existsSync(getPath("Dangerous.wav")));
});

test("the list is filtered by part of a word, and sorted", async () => {
  await requestFiles(...EPISODES);
  await page.getByText("Completed: 5").waitFor();
  await page.getByRole("searchbox", { name: "Filter by name" }).fill("ВЫПУ");
  assert.deepEqual(await listTitles(), EPISODES.toReversed());
  await page.getByRole("searchbox", { name: "Filter by name" }).fill("");
  await page.getByRole("combobox", { name: "Order" }).selectOption("size");
  assert.deepEqual((await listTitles()).slice(0, 2), ["Kept.wav", "Dangerous.wav"]);
  await page.getByRole("combobox", { name: "Order" }).selectOption("name");
  assert.deepEqual(await listTitles(), ["Dangerous.wav", "Kept.wav", ...EPISODES.toReversed()]);
});

test("the player goes on to the next episode, in another view too", async () => {
  const player = page.getByRole("region", { name: "Player" });
  await page.evaluate(() => {
    window.playedTitles = [];
    document.querySelector("video").addEventListener("playing", () => {
      window.playedTitles.push(document.querySelector(".player .row-title").textContent);
    });
  });
  await clickButton(findRow(page, "Выпуск 1.wav"), "Play");
  await openView(page, "friends");
  await page.waitForFunction(() => window.playedTitles.length === 3);
  assert.deepEqual(await page.evaluate(() => window.playedTitles), EPISODES.toReversed());
  await clickButton(player, "Close the player");
});

test("one click on a signed collection fetches it whole, and one deletes it", async () => {
  const directory = join(source.homeDirectory, "Голоса города");
  await mkdir(directory);
  for (let number = 1; number <= 12; number++) {
    await writeFile(join(directory, `Часть ${number}.wav`), createWave(30, 500 + number));
  }
  await source.runCommand("share", "add", directory);
  await source.runCommand("collection", "create", directory, "--sign");
  const key = await source.runCommand("publisher", "key");
  await downloader.runCommand("publisher", "add", "Архив", key);

  await submitSearch(page, "голоса города");
  await clickButton(findRow(page, "Архив"), "Download");
  await openView(page, "downloads");
  const row = findRow(page, "Verified publisher: Архив");
  await row.getByText(/12 of 12 files · .+ · intact/).waitFor();
  assert.equal((await readdir(getPath("Голоса города"))).length, 12);
  await clickButton(row, "Show files");
  const titles = await page.locator(".row.member .row-title").allInnerTexts();
  assert.deepEqual(
    titles,
    Array.from({ length: 12 }, (_, index) => `Часть ${index + 1}.wav`),
  );

  await clickButton(row, "Play");
  const player = page.getByRole("region", { name: "Player" });
  await clickButton(player, "Next episode");
  await player.getByText("Часть 2.wav").waitFor();
  await checkLayout(page, "downloads-collection");
  const phonePage = await openPage(downloader, { locale: "ru-RU", viewport: PHONE });
  await openView(phonePage, "downloads");
  await findRow(phonePage, "Проверенный издатель: Архив").waitFor();
  await checkLayout(phonePage, "downloads-collection-phone");
  await phonePage.close();

  await clickButton(row, "Delete");
  await clickButton(page.getByRole("dialog"), "Delete");
  await row.waitFor({ state: "detached" });
  assert.ok(!existsSync(getPath("Голоса города")));
});

test("a download directory that is a file is refused with the cause, in Russian too", async () => {
  const path = join(downloader.homeDirectory, "file");
  await writeFile(path, "");
  const russianPage = await openPage(downloader, { locale: "ru-RU" });
  const text = await russianPage.evaluate(async (download_directory) => {
    const { sendRequest } = await import("/assets/lib/api.js");
    const { describeError } = await import("/assets/lib/widgets.js");
    const result = sendRequest("PATCH", "/api/settings", { download_directory });
    return result.catch((error) => describeError(error)[0].textContent);
  }, path);
  assert.match(text, /file.*папк/);
});

test("a retagged file keeps its path and Delete, which names its other copy", async () => {
  await downloader.runCommand(
    "get",
    await source.getHash("Dangerous.wav"),
    "-o",
    getPath("Copy.wav"),
  );
  await appendFile(getPath("Dangerous.wav"), "TAG");
  await openView(page, "search");
  await openView(page, "downloads");
  const row = findRow(page, `has changed since it was downloaded: ${getPath("Dangerous.wav")}`);
  await clickButton(row, "Delete");
  const dialog = page.getByRole("dialog");
  await dialog.getByText("Your changes will be deleted too").waitFor();
  await dialog.getByText(getPath("Copy.wav")).waitFor();
  assert.equal(await dialog.getByText("nobody will be able").count(), 0);
  await checkLayout(page, "downloads-delete-copies");
  await dialog.getByLabel("Remove these copies too").check();
  await clickButton(dialog, "Delete");
  await dialog.waitFor({ state: "detached" });
  await assertNotServed("Dangerous.wav");
  assert.ok(!existsSync(getPath("Copy.wav")));
});

test("the filter matches as a search does, and all that it shows are deleted at once", async () => {
  await page.getByRole("searchbox", { name: "Filter by name" }).fill("vypuski");
  await page.getByText("Completed: 3").waitFor();
  await findRow(page, "Выпуск 1.wav")
    .getByText(/intact · .*20\d\d/)
    .waitFor();
  await clickButton(page, "Delete all shown");
  await clickButton(page.getByRole("dialog", { name: "Delete 3 downloads?" }), "Delete");
  await page.getByText(ENGLISH["downloads.noMatch"]).waitFor();
  assert.deepEqual(await readdir(getPath("")), ["Kept.wav"]);
  await page.getByRole("searchbox", { name: "Filter by name" }).fill("");
});

test("a collection that is cancelled after 1 of 8 files says so, and goes on", async () => {
  const directory = join(source.homeDirectory, "Lectures");
  await mkdir(directory);
  for (let number = 1; number <= 8; number++) {
    await writeFile(
      join(directory, `${number}.wav`),
      createWave(number > 1 ? 200 : 1, 600 + number),
    );
  }
  await source.runCommand("share", "add", directory);
  const hash = await source.runCommand("collection", "create", directory, "--title", "Lectures");
  await downloader.sendRequest("PATCH", "settings", { download_limit_kbit: 600 });
  await downloader.sendRequest("POST", "downloads", { hash, members: ["1.wav"] });
  await openView(page, "search");
  await openView(page, "downloads");
  const row = findRow(page, "Lectures");
  await clickButton(row, "Download the rest");
  await row.getByText(/left/).waitFor();
  await clickButton(row, "Cancel download");
  await clickButton(page.getByRole("dialog"), "Cancel download");
  await row.getByText("Cancelled").waitFor();
  await row.getByText("1 of 8 files").waitFor();
  await checkLayout(page, "downloads-cancelled");
  await downloader.sendRequest("PATCH", "settings", { download_limit_kbit: null });
  await clickButton(row, "Resume");
  await row.getByText("8 of 8 files").waitFor();
});

test("the wipe names a recording that it has left, and warns of unrecorded ones", async () => {
  // A restore leaves this marker.
  await appendFile(join(downloader.dataDirectory, "downloads.unrecorded.vesna"), "");
  await appendFile(getPath("Kept.wav"), "TAG");
  await clickButton(page, "Clear list");
  await page.getByText("No downloads yet").waitFor();
  await openView(page, "settings");
  await clickButton(page, ENGLISH["wipe.open"]);
  await page.getByLabel(ENGLISH["wipe.downloads"]).check();
  await clickButton(page.getByRole("dialog"), ENGLISH["wipe.confirm"]);
  await page.getByRole("heading", { name: "files remain" }).waitFor();
  await page.getByText(getPath("Kept.wav")).waitFor();
  await page.getByText(ENGLISH["wipe.unrecordedFiles"]).waitFor();
  await checkLayout(page, "wipe-remainder");
  assert.deepEqual(await readdir(getPath("")), ["Kept.wav"]);
});
