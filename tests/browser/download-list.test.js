// Finding downloads in the page: the filter, cleared files, counts and long names.

import assert from "node:assert/strict";
import { existsSync, readdirSync, renameSync } from "node:fs";
import { dirname, join } from "node:path";
import { after, before, test } from "node:test";
import {
  PHONE,
  checkLayout,
  clickButton,
  findRow,
  openView,
  submitSearch,
  useBrowser,
} from "./support/browser.js";
import { createLine, createWave } from "./support/network.js";

const LONG_NAME = "Воспоминания о блокаде Ленинграда, записанные в редакции, часть";
const FILES = {
  ...Object.fromEntries(
    [1, 2, 3, 4].map((number) => [`${number}.wav`, createWave(1, 300 + number)]),
  ),
  "Протокол.txt": "text",
};

const openPage = useBrowser();
let downloader, source, page, directory;

before(async () => {
  [downloader, source] = await createLine(2);
  await source.shareFiles(FILES);
  directory = await source.writeFiles({});
  page = await openPage(downloader);
});
after(() => Promise.all([downloader, source].map((node) => node.destroy())));

/** Downloads the source's files `1.wav`, `2.wav` and so on as `paths`, into a new directory. */
async function downloadAs(outputName, paths) {
  const output = join(downloader.homeDirectory, outputName);
  const toItem = async (path, index) => ({
    hash: await source.getHash(`${index + 1}.wav`),
    name: path.split("/").at(-1),
    directory: path.split("/").slice(0, -1).join("/"),
  });
  const items = await Promise.all(paths.map(toItem));
  await downloader.sendRequest("POST", "downloads/batch", { items, output: `${output}/` });
  await openView(page, "search");
  await openView(page, "downloads");
  await page.getByText(`Completed: ${paths.length}`).waitFor();
  return output;
}

function fillFilter(text) {
  return page.getByRole("searchbox", { name: "Filter by name" }).fill(text);
}

test("Delete all shown with the filter of one volume names and deletes only its files", async () => {
  const paths = ["Том 1/01.wav", "Том 1/02.wav", "Том 2/01.wav", "Том 11/02.wav"];
  const output = await downloadAs("book", paths);
  const found = page.waitForResponse(/downloads\/find/);
  await fillFilter("том 1");
  await (await found).finished();
  await clickButton(page, "Delete all shown");
  const dialog = page.getByRole("dialog");
  await dialog.getByText("will be deleted from this computer").waitFor();
  assert.deepEqual(
    await dialog.getByRole("listitem").allInnerTexts(),
    paths.slice(0, 2).map((path) => join(output, path)),
  );
  await clickButton(dialog, "Delete");
  await dialog.waitFor({ state: "detached" });
  assert.deepEqual(
    paths.filter((path) => existsSync(join(output, path))),
    paths.slice(2),
  );
});

test("a file is found and deleted after Clear list", async () => {
  await fillFilter("");
  await clickButton(page, "Clear list");
  await page.getByText("No downloads yet").waitFor();
  await fillFilter("том 2");
  await page.getByText("Taken off the list: 1").waitFor();
  await checkLayout(page, "downloads-cleared");
  await clickButton(findRow(page, "Том 2/01.wav"), "Delete");
  await clickButton(page.getByRole("dialog"), "Delete");
  await findRow(page, "Том 2/01.wav").waitFor({ state: "detached" });
  assert.ok(!existsSync(join(downloader.homeDirectory, "book/Том 2")));

  await fillFilter("");
  await clickButton(page, "Show files taken off the list");
  await findRow(page, "Том 11/02.wav").waitFor();
  await clickButton(page, "Hide files taken off the list");
});

test("long names that differ only at their end are shown whole on a phone", async () => {
  await downloadAs(
    "parts",
    [1, 2, 3].map((number) => `Блокада/${LONG_NAME} ${number}.wav`),
  );
  const phonePage = await openPage(downloader, { viewport: PHONE });
  await openView(phonePage, "downloads");
  await phonePage.getByText("Completed: 3").waitFor();
  const titles = await phonePage
    .locator("main .row-title")
    .evaluateAll((elements) =>
      elements.map((title) => [
        title.textContent.slice(-5),
        title.scrollHeight <= title.clientHeight + 1,
      ]),
    );
  assert.deepEqual(
    titles,
    [3, 2, 1].map((number) => [`${number}.wav`, true]),
  );
  await checkLayout(phonePage, "downloads-long-names-phone");
  await phonePage.close();
});

test("Show opens the list at its download, whatever filter the list had", async () => {
  await fillFilter("блокада");
  await submitSearch(page, "протокол");
  await clickButton(findRow(page, "Протокол.txt"), "Download");
  await clickButton(findRow(page, "Протокол.txt"), "Show");
  await page.getByText("Completed: 1").waitFor();
  assert.deepEqual(
    await page
      .locator("main .row-title:visible")
      .allInnerTexts()
      .then((titles) => titles.map((title) => title.split("/").at(-1))),
    ["Протокол.txt"],
  );
});

test("one chosen episode of five counts as one file", async () => {
  const hash = await source.runCommand("collection", "create", directory, "--title", "Серия");
  await downloader.sendRequest("POST", "downloads", { hash, members: ["1.wav"] });
  await openView(page, "search");
  await openView(page, "downloads");
  await findRow(page, "Серия").getByText("1 of 1 file · left out: 4").waitFor();
});

test("Delete says that a moved file stays, and does not claim that no copy remains", async () => {
  await source.shareFiles({ "Беседа.txt": "talk" });
  const path = await downloader.runCommand("get", await source.getHash("Беседа.txt"));
  await openView(page, "search");
  await openView(page, "downloads");
  await page.route("**/api/downloads/copies", (route) => {
    renameSync(path, join(downloader.homeDirectory, "Беседа.txt"));
    return route.continue();
  });
  await clickButton(findRow(page, "Беседа.txt"), "Delete");
  const dialog = page.getByRole("dialog");
  await dialog.getByText("will be deleted from this computer").waitFor();
  assert.deepEqual(await dialog.getByRole("listitem").allInnerTexts(), [path]);
  assert.match(await dialog.innerText(), /were not found/);
  assert.doesNotMatch(await dialog.innerText(), /no other copy|Remove these copies/);
  await clickButton(dialog, "Go back");
  await page.unroute("**/api/downloads/copies");
});

test("a missing collection is pointed at its renamed directory", async () => {
  const findCollections = async () =>
    (await downloader.sendRequest("GET", "downloads")).downloads.filter((row) => row.collection);
  const [{ path: oldPath }] = await findCollections();
  const path = join(dirname(oldPath), "Вечер");
  renameSync(oldPath, path);
  await openView(page, "search");
  await openView(page, "downloads");
  await clickButton(findRow(page, "Серия"), "Locate folder");
  const dialog = page.getByRole("dialog");
  await clickButton(dialog, "Вечер");
  await dialog.getByText("1.wav").waitFor();
  await checkLayout(page, "downloads-locate");
  await clickButton(dialog, "Use this folder");
  await findRow(page, "Серия").getByText(path).waitFor();
  await findRow(page, "Серия").getByText("1 of 1 file · left out: 4").waitFor();
  assert.deepEqual(
    (await findCollections()).map((row) => [row.path, row.state]),
    [[path, "completed"]],
  );
  assert.deepEqual(readdirSync(path), ["1.wav"]);
});
