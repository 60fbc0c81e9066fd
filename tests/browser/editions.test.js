// A programme under a stable link, on real nodes: making it, opening it and following it.

import assert from "node:assert/strict";
import { readdir, rm } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { ENGLISH } from "../../crates/vesna/web/locales/en.js";
import {
  PHONE,
  checkLayout,
  clickButton,
  findRow,
  openView,
  readClipboard,
  submitSearch,
  useBrowser,
} from "./support/browser.js";
import { createLine, createWave } from "./support/network.js";

const TITLE = "<b>Вечерний</b> эфир";

const openPage = useBrowser();
let listener, publisher, directory, link;

before(async () => {
  [listener, publisher] = await createLine(2);
  directory = await publisher.writeFiles({
    "Гость Б.wav": createWave(1, 301),
    "Гость В.wav": createWave(1, 302),
  });
  await publisher.runCommand("share", "add", directory);
});
after(() => Promise.all([listener, publisher].map((node) => node.destroy())));

function listEpisodes(page) {
  return page.locator(".edition .row-title").allInnerTexts();
}

test("the exact title is shown before it is published, and a blank one publishes nothing", async () => {
  const page = await openPage(publisher);
  const dialog = page.getByRole("dialog");
  await openView(page, "library");
  await findRow(page, "Гость Б.wav").waitFor();
  await clickButton(page, "Make a collection");
  assert.equal(await dialog.getByLabel("Title").inputValue(), "Recordings");
  await dialog.getByLabel("Title").fill(" ");
  await clickButton(dialog, "Make the collection");
  await dialog.getByText("The title is empty").waitFor();
  assert.deepEqual((await publisher.sendRequest("GET", "collections")).collections, []);

  await dialog.getByLabel("Title").fill(TITLE);
  await dialog.getByLabel("Sign it").check();
  await clickButton(dialog, "Make the collection");
  await clickButton(dialog, "Copy link");
  link = await readClipboard(page);
  assert.match(link, /^vesna:vesna-key-/);
});

test("a stable link lists the episodes, and one of them is fetched and followed", async () => {
  await listener.runCommand("publisher", "add", "Архив", link);
  const paths = [];
  const prepare = (page) => page.on("request", (request) => paths.push(request.url()));
  const page = await openPage(listener, { link, prepare });
  await page.getByText("Press Search to open this link.").waitFor();
  const hasLookup = () => paths.some((path) => path.includes("/api/collections/show"));
  assert.ok(!hasLookup());
  await clickButton(page, "Search");
  await page.getByRole("heading", { name: TITLE }).waitFor();
  assert.ok(hasLookup());
  await page.getByText("Verified publisher: Архив").waitFor();
  assert.deepEqual(await listEpisodes(page), ["Гость В.wav", "Гость Б.wav"]);
  assert.equal(await listener.runCommand("download", "list"), "");

  await clickButton(findRow(page, "Гость Б.wav"), "Play");
  await page.waitForFunction(() => document.querySelector("video").currentTime > 0);
  await findRow(page, "Гость Б.wav").getByText("downloaded").waitFor();
  const { downloads } = await listener.sendRequest("GET", "downloads");
  assert.deepEqual(await readdir(downloads.find(({ collection }) => collection).path), [
    "Гость Б.wav",
  ]);
  await clickButton(page, "Follow");
  await page.locator(".edition").getByRole("button", { name: "Stop following" }).waitFor();
  await checkLayout(page, "edition");
  await page.close();
});

test("a followed programme gets its mark when its publisher is added", async () => {
  await listener.runCommand("publisher", "remove", "Архив");
  const page = await openPage(listener);
  const row = findRow(page, TITLE).filter({ visible: true });
  await row.first().waitFor();
  assert.equal(await row.getByText("Архив").count(), 0);
  await openView(page, "library");
  await clickButton(page, ENGLISH["publishers.title"]);
  const dialog = page.getByRole("dialog");
  await dialog.getByLabel(ENGLISH["publishers.name"], { exact: true }).fill("Архив");
  await dialog.getByLabel(ENGLISH["publishers.key"], { exact: true }).fill(link);
  await clickButton(dialog, ENGLISH["publishers.add"]);
  await findRow(dialog, "Архив").waitFor();
  await page.keyboard.press("Escape");
  await openView(page, "search");
  await row.getByText("Архив").first().waitFor();
  await page.close();
});

test("a follower is told of a new episode, and sees the retracted one", async () => {
  await rm(join(directory, "Гость Б.wav"));
  await publisher.writeFiles({ "Гость А.wav": createWave(1, 303) });
  await publisher.runCommand("collection", "create", directory);
  const page = await openPage(listener);
  await clickButton(page, "Check now");
  await page.getByText("There is something new in").waitFor();
  const count = page.locator('nav a[href="#search"] .count');
  assert.equal(await count.innerText(), "1");
  await checkLayout(page, "follows");
  const phone = await openPage(listener, { locale: "ru-RU", viewport: PHONE });
  await findRow(phone, "1 новый выпуск").waitFor();
  await checkLayout(phone, "follows-phone");

  await clickButton(findRow(page, "1 new episode"), "Show the files");
  await findRow(page, "Гость Б.wav").getByText("Retracted by the publisher").waitFor();
  await clickButton(phone, "Показать файлы");
  await page.getByText("Looking for the newest edition").waitFor({ state: "hidden" });
  await findRow(page, "Гость А.wav").getByText("New", { exact: true }).waitFor();
  assert.deepEqual(await listEpisodes(page), ["Гость А.wav", "Гость В.wav", "Гость Б.wav"]);
  await count.waitFor({ state: "hidden" });
  await checkLayout(page, "edition-news");
  await checkLayout(phone, "edition-phone");

  for (const [label, name] of [
    ["Download the new ones", "Гость А.wav"],
    ["Download all", "Гость В.wav"],
  ]) {
    await findRow(page, name).getByRole("button", { name: "Download", exact: true }).waitFor();
    await clickButton(page, label);
    await findRow(page, name).getByText("downloaded").waitFor();
  }
});

test("the page asks for new episodes, and downloading ahead is chosen after a warning", async () => {
  const page = await openPage(listener);
  const response = page.waitForResponse("**/api/follows/expedite");
  await page.reload();
  assert.ok((await response).ok());
  const dialog = page.getByRole("dialog");
  await clickButton(page, "Download ahead");
  await dialog.getByText("Whoever seizes the publisher's key").waitFor();
  await dialog.getByLabel("Newest episodes to keep").selectOption("3");
  await checkLayout(page, "follows-keep");
  await clickButton(dialog, "Save");
  await findRow(page, "keeping the newest 3").waitFor();

  const phone = await openPage(listener, { locale: "ru-RU", viewport: PHONE });
  await findRow(phone, "хранить последних выпусков: 3").waitFor();
  await checkLayout(phone, "follows-keeping-phone");
  await clickButton(phone, "Скачивать заранее");
  assert.equal(await phone.getByLabel("Сколько последних выпусков хранить").inputValue(), "3");
  await checkLayout(phone, "follows-keep-phone");
});

test("a search result opens its list, and a revocation removes the mark", async () => {
  const page = await openPage(listener);
  await submitSearch(page, "вечерний эфир");
  await clickButton(findRow(page, "collection of 2 files"), "Show the files");
  await page.getByRole("heading", { name: TITLE }).waitFor();

  await publisher.runCommand("publisher", "revoke", "--yes");
  await submitSearch(page, link);
  await page.getByText("The publisher has revoked this key").waitFor();
  await page.getByRole("searchbox").fill("");
  await findRow(page, "anyone may have signed this").waitFor();
  await findRow(page, "Downloading ahead has stopped").waitFor();
  assert.equal(await page.getByText("Verified publisher").count(), 0);
});
