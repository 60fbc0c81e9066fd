// Choosing what is shared, in the page of a real node.

import assert from "node:assert/strict";
import { mkdir, readFile, rename, symlink, utimes, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { after, before, test } from "node:test";
import {
  PHONE,
  checkLayout,
  clickButton,
  findRow,
  openView,
  readClipboard,
  useBrowser,
} from "./support/browser.js";
import { TestNode, createWave, waitUntil } from "./support/network.js";

const SAMPLES = new URL("../../crates/vesna-store/tests/samples/disclosures/", import.meta.url);

const openPage = useBrowser();
let node;
let page;
let dialog;

const resolvePath = (path) => join(node.homeDirectory, path);
const listShares = async () => (await node.sendRequest("GET", "shares")).shares;

async function listOfferedNames() {
  return (await node.sendRequest("GET", "library")).files.map(({ name }) => name);
}

async function writeHomeFile(path, content) {
  await mkdir(dirname(resolvePath(path)), { recursive: true });
  await writeFile(resolvePath(path), content);
}

before(async () => {
  node = await TestNode.create();
  const files = {
    "Radio/Интервью.m4a": await readFile(new URL("full.m4a", SAMPLES)),
    "Radio/Автор/Книга/01.wav": createWave(1, 300),
    "Radio/Автор/Книга/02.wav": createWave(1, 400),
    "Radio/Кухня.mp3": await readFile(new URL("full.mp3", SAMPLES)),
    "Radio/scan.jpg": "passport",
    "Radio/#recycle/deleted.wav": createWave(1, 500),
    "Radio /spaced.wav": createWave(1, 600),
  };
  for (const [path, content] of Object.entries(files)) await writeHomeFile(path, content);
  await utimes(resolvePath("Radio/Автор/Книга/02.wav"), 1e9, 1e9);
  await symlink(node.homeDirectory, resolvePath("link"));
});
after(() => node.destroy());

test("the picker only navigates, and refuses the home directory in any spelling", async () => {
  page = await openPage(node);
  dialog = page.getByRole("dialog");
  await openView(page, "library");
  await clickButton(page, "Share a folder");
  const input = dialog.getByLabel("Folder", { exact: true });
  for (const path of ["~/.", "~/link", "~/Radio/.."]) {
    await input.fill(path);
    await clickButton(dialog, "Show what will be shared");
    await dialog.getByText("your whole home folder").waitFor();
  }

  await dialog.getByRole("button", { name: "Radio", exact: true }).first().dblclick({ delay: 150 });
  await dialog.getByText("scan.jpg").waitFor();
  assert.equal(await input.inputValue(), resolvePath("Radio"));
  await input.fill("~/Radio ");
  await input.press("Enter");
  await dialog.getByText("spaced.wav").waitFor();

  await clickButton(dialog, "Show what will be shared");
  await dialog.getByText("Others will get 1 file").waitFor();
  await dialog.getByText("spaced.wav").waitFor();
  await page.keyboard.press("Enter");
  // The second click of a double click on the previous step's button.
  await dialog
    .getByRole("button", { name: "Share", exact: true })
    .dispatchEvent("click", { detail: 2 });
  await clickButton(dialog, "Go back");
  assert.deepEqual(await listShares(), []);
});

test("the preview shows names, directories and hidden metadata before anything is offered", async () => {
  await dialog.getByLabel("Folder", { exact: true }).fill("~/Radio");
  await clickButton(dialog, "Show what will be shared");
  await dialog.getByText("Others will get 2 files").waitFor();
  await dialog.getByText("2 files hold more than a name and tags, and are left out").waitFor();
  await dialog.getByLabel("Share Интервью.m4a").check();
  await dialog.getByText("Others will get 3 files").waitFor();
  for (const text of [
    "Location: +55.7558+037.6173",
    "Comment: Записал Иван",
    "Автор/Книга/01.wav",
    "Not a recording",
    "A recycle bin",
  ]) {
    await dialog.getByText(text, { exact: true }).first().waitFor();
  }
  await checkLayout(page, "share-preview");
  await dialog.getByLabel("Also share files that are not recordings").check();
  await dialog.getByText("Not a recording").waitFor({ state: "detached" });
  await dialog.getByLabel("Also share files that are not recordings").uncheck();
  await dialog.getByText("Others will get 3 files").waitFor();
  assert.deepEqual(await listShares(), []);

  await clickButton(dialog, "Share");
  await page.getByText("3 files are now shared").waitFor();
  assert.deepEqual(await listOfferedNames(), ["01.wav", "02.wav", "Интервью.m4a"]);
});

test("a renamed file waits for one click, and the filter matches a part of a word", async () => {
  await findRow(page, "01.wav").waitFor();
  await rename(
    resolvePath("Radio/Автор/Книга/01.wav"),
    resolvePath("Radio/Автор/Книга/01 Начало.wav"),
  );
  await page.getByText("1 new, edited or renamed file is not shared yet").waitFor();
  assert.deepEqual(await listOfferedNames(), ["02.wav", "Интервью.m4a"]);
  await checkLayout(page, "library-pending");
  await clickButton(page, "Review…");
  await dialog.getByText("Not shared yet").waitFor();
  await checkLayout(page, "review");
  await clickButton(dialog, "Share");
  await page.getByText("1 file is now shared").waitFor();
  await findRow(page, "01 Начало.wav").waitFor();
  assert.equal(await findRow(page, "01.wav").count(), 0);
  await page.getByRole("searchbox").fill("ачал");
  await page.getByRole("heading", { name: "1 file" }).waitFor();
  await page.getByRole("searchbox").fill("");
  await page.getByRole("heading", { name: "3 files" }).waitFor();
});

test("an edit of a file with a location is listed once it is accepted", async () => {
  const path = resolvePath("Radio/Интервью.m4a");
  const content = await readFile(path);
  content.write("Утро", content.indexOf("Эфир"));
  await writeFile(path, content);
  await page.getByText("2 files with hidden details wait").waitFor();
  await clickButton(page, "4 left out");
  await clickButton(findRow(dialog, "Интервью.m4a"), "Share…");
  await dialog.getByText("Location: +55.7558+037.6173").waitFor();
  await clickButton(dialog.last(), "Share");
  await findRow(dialog, "Интервью.m4a").waitFor({ state: "detached" });
  await clickButton(dialog.first(), "Close");
  await findRow(page, "Утро").waitFor();
  assert.equal(await findRow(page, "Эфир").count(), 0);
});

test("a signed collection is made, and its key is named as a publisher's", async () => {
  await clickButton(page, "Make a collection");
  await clickButton(dialog, "Автор");
  await clickButton(dialog, "Книга");
  await dialog.getByText("02.wav").waitFor();
  await dialog.getByLabel("Sign it").check();
  await checkLayout(page, "collection-dialog");
  await clickButton(dialog, "Make the collection");
  await clickButton(dialog, "Copy link");
  const [collection] = (await node.sendRequest("GET", "collections")).collections;
  assert.deepEqual([collection.stable_link, collection.file_count], [await readClipboard(page), 2]);
  await clickButton(dialog, "Close");
  await findRow(page, "Автор - Книга").getByText("signed").waitFor();

  await clickButton(page, "Publishers");
  await dialog.getByLabel("Publisher’s name").fill("Архив");
  await dialog.getByLabel("Publisher’s key").fill(collection.hash);
  await clickButton(dialog, "Add");
  await dialog.getByText("Paste exactly one key").waitFor();
  await dialog.getByLabel("Publisher’s key").fill(`Ключ: ${collection.publisher_key}.`);
  await clickButton(dialog, "Add");
  await findRow(dialog, "Архив").getByText(collection.publisher_key).waitFor();
  await checkLayout(page, "publishers");
  await clickButton(dialog, "Close");
});

test("a damaged file is reported, and offered only after it is accepted", async () => {
  await writeHomeFile("Radio/Автор/Книга/02.wav", createWave(1, 700));
  await utimes(resolvePath("Radio/Автор/Книга/02.wav"), 1e9, 1e9);
  await page.getByText("Changed or damaged: 1").waitFor();
  await page.getByText("It lists “02.wav”, which has changed").waitFor();
  await page.getByRole("heading", { name: "2 files" }).waitFor();
  await checkLayout(page, "library-faults");
  await clickButton(page, "4 left out");
  await findRow(dialog, "02.wav").waitFor();
  await checkLayout(page, "omissions");
  await clickButton(findRow(dialog, "02.wav"), "Share…");
  await dialog.getByText("Others will get 1 file").waitFor();
  await clickButton(dialog.last(), "Share");
  await findRow(dialog, "02.wav").waitFor({ state: "detached" });
  await clickButton(dialog.first(), "Close");
  await page.getByRole("heading", { name: "3 files" }).waitFor();
  await page.getByText("It lists “02.wav”, which has changed").waitFor();
});

test("a directory is withdrawn from one of its rows, and shared again from the omissions", async () => {
  await clickButton(findRow(page, "02.wav").last(), "Stop offering");
  await dialog.getByLabel("File or folder").selectOption(resolvePath("Radio/Автор"));
  await checkLayout(page, "withdraw");
  await clickButton(dialog, "Stop sharing");
  await page.getByRole("heading", { name: "1 file" }).waitFor();
  assert.deepEqual(await listOfferedNames(), ["Интервью.m4a"]);

  await clickButton(page, "4 left out");
  await clickButton(findRow(dialog, "Автор"), "Share…");
  await dialog.getByText("Others will get 2 files").waitFor();
  await clickButton(dialog.last(), "Share");
  await waitUntil("all files are offered", async () => (await listOfferedNames()).length === 3);
  assert.equal((await listShares()).length, 1);
});

test("the library and the preview fit a phone, in Russian", async () => {
  const phone = await openPage(node, { viewport: PHONE, locale: "ru-RU" });
  await openView(phone, "library");
  await findRow(phone, "02.wav").last().waitFor();
  await checkLayout(phone, "library-phone");
  const shareRow = findRow(phone, "Проверить…");
  const [row, path] = await Promise.all(
    [shareRow, shareRow.locator(".row-title")].map((locator) => locator.boundingBox()),
  );
  assert.ok(path.width > row.width / 3, "the review notice hides the path of the share");
  await clickButton(phone, "Что получат другие");
  await phone.getByText("Место записи").first().waitFor();
  await checkLayout(phone, "share-preview-phone");
  const name = await phone.getByRole("dialog").getByText("Кухня.mp3").boundingBox();
  assert.ok(name.width > name.height, "the name is squeezed into a column");
});

test("all other copies of a removed share can be withdrawn with it", async (context) => {
  const holder = await TestNode.create();
  context.after(() => holder.destroy());
  for (const name of ["Original", "Duplicate"]) {
    const directory = join(holder.homeDirectory, name);
    await mkdir(directory);
    for (let index = 0; index < 120; index++) {
      await writeFile(join(directory, `${index}.mp3`), `episode ${index % 118}`);
    }
    await holder.runCommand("share", "add", directory);
  }
  const holderPage = await openPage(holder);
  await openView(holderPage, "library");
  await clickButton(findRow(holderPage, "Original"), "Stop sharing");
  await clickButton(holderPage.getByRole("dialog"), "Stop sharing");
  await clickButton(holderPage, "Stop sharing these too");
  await holderPage.getByRole("dialog").waitFor({ state: "detached" });
  assert.equal((await holder.sendRequest("GET", "library")).total_count, 0);
});

test("removing a share reports the copies that the mirror still offers", async (context) => {
  const holder = await TestNode.create();
  context.after(() => holder.destroy());
  const directory = join(holder.homeDirectory, "Mirrored");
  await mkdir(directory);
  await writeFile(join(directory, "1.mp3"), "episode");
  await holder.runCommand("share", "add", directory);
  const holderPage = await openPage(holder);
  const hash = "ab".repeat(32);
  const json = { copy_count: 0, unread_count: 5, mirror_hashes: [hash], is_saved: true };
  await holderPage.route("**/api/shares/remove", (route) => route.fulfill({ json }));
  await openView(holderPage, "library");
  await clickButton(findRow(holderPage, "Mirrored"), "Stop sharing");
  await clickButton(holderPage.getByRole("dialog"), "Stop sharing");
  await holderPage.getByText(`vesna mirror purge ${hash}`).waitFor();
  await holderPage.getByText("could not read in time: 5").waitFor();
  await checkLayout(holderPage, "mirror-copies");
});
