// What the preview shows is what the node does.

import assert from "node:assert/strict";
import { mkdirSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { afterEach, beforeEach, test } from "node:test";
import { checkLayout, clickButton, findRow, openView, useBrowser } from "./support/browser.js";
import { TestNode, createWave, waitUntil } from "./support/network.js";

const SAMPLES = new URL("../../crates/vesna-store/tests/samples/disclosures/", import.meta.url);
const TAGGED_MP3 = readFileSync(new URL("full.mp3", SAMPLES));

const openPage = useBrowser();
let node;
let page;
let dialog;

beforeEach(async () => (node = await TestNode.create()));
afterEach(async () => {
  await page.close();
  await node.destroy();
});

function writeRecording(path, content) {
  const fullPath = join(node.homeDirectory, "Radio", path);
  mkdirSync(dirname(fullPath), { recursive: true });
  writeFileSync(fullPath, content);
}

/** Returns a short WAV file that names its encoder. */
function createEncodedWave(number) {
  const info = Buffer.from("LIST\x14\0\0\0INFOISFT\x08\0\0\0Lavf61\0\0", "latin1");
  const content = Buffer.concat([createWave(0.01), info]);
  content.writeUInt32LE(content.length - 8, 4);
  content.writeUInt32LE(number, 44);
  return content;
}

async function openPreview() {
  writeRecording("episode.wav", createWave(1, 300));
  writeRecording("memo.wav", createWave(30, 400));
  page = await openPage(node);
  dialog = page.getByRole("dialog");
  await openView(page, "library");
  await clickButton(page, "Share a folder");
  await showPreview();
}

async function showPreview() {
  await dialog.getByLabel("Folder", { exact: true }).fill("~/Radio");
  await clickButton(dialog, "Show what will be shared");
  await dialog.getByText("Others will get").waitFor();
}

async function listOfferedNames() {
  await dialog.waitFor({ state: "detached" });
  return (await node.sendRequest("GET", "library")).files.map(({ name }) => name);
}

test("going back and stopping the share both keep the choices", async () => {
  await openPreview();
  const checkboxes = ["Share memo.wav", "Show the names of subfolders"].map((label) =>
    dialog.getByLabel(label),
  );
  const readCheckboxes = () => Promise.all(checkboxes.map((checkbox) => checkbox.isChecked()));
  for (const checkbox of checkboxes) await checkbox.uncheck();
  await clickButton(dialog, "Go back");
  await showPreview();
  assert.deepEqual(await readCheckboxes(), [false, false]);
  await clickButton(dialog, "Share");
  assert.deepEqual(await listOfferedNames(), ["episode.wav"]);

  await node.runCommand("share", "remove", "~/Radio");
  writeRecording("copy.wav", createWave(30, 400));
  await clickButton(page, "Share a folder");
  await showPreview();
  assert.deepEqual(await readCheckboxes(), [false, false]);
  await dialog.getByText("A copy of a file that you left out").waitFor();

  // The node offers and withdraws content, so the copy comes and goes with the memo.
  await checkboxes[0].check();
  await dialog.getByText("Others will get 3 files").waitFor();
  await dialog.getByLabel("Share copy.wav").uncheck();
  await dialog.getByText("Others will get 1 file").waitFor();
  await clickButton(dialog, "Share");
  assert.deepEqual(await listOfferedNames(), ["episode.wav"]);
});

test("a flagged file that is unchecked again stays out, whatever the option says", async () => {
  writeRecording("first.mp3", TAGGED_MP3);
  writeRecording("second.mp3", Buffer.concat([TAGGED_MP3, Buffer.alloc(1)]));
  writeRecording("third.mp3", Buffer.concat([TAGGED_MP3, Buffer.alloc(2)]));
  await openPreview();
  await dialog.getByLabel("Share first.mp3").check();
  await dialog.getByText("Others will get 3 files").waitFor();
  await dialog.getByLabel("Share all files that hold more").check();
  await dialog.getByText("Others will get 5 files").waitFor();
  await dialog.getByLabel("Share first.mp3").uncheck();
  await clickButton(dialog, "Share");
  const expected = ["episode.wav", "memo.wav", "second.mp3", "third.mp3"];
  assert.deepEqual(await listOfferedNames(), expected);
});

test("a scheduled episode that is checked and unchecked again keeps its time", async () => {
  const directory = join(node.homeDirectory, "Radio");
  writeRecording("first.wav", createWave(1, 500));
  await node.runCommand("share", "add", directory);
  writeRecording("later.wav", createWave(1, 600));
  const time = `${new Date(Date.now() + 72 * 3600 * 1000).toISOString().slice(0, 10)} 12:00`;
  await node.runCommand("publish", join(directory, "later.wav"), "--at", time, "--title", "News");
  await openPreview();
  await dialog.getByLabel("Share later.wav").click();
  await dialog.getByLabel("Share later.wav").uncheck();
  await clickButton(dialog, "Share");
  assert.deepEqual(await listOfferedNames(), ["episode.wav", "first.wav", "memo.wav"]);
  assert.equal((await node.sendRequest("GET", "publications")).publications.length, 1);
});

test("nothing can be unchecked while the node reads the share", async () => {
  await openPreview();
  const routes = [];
  await page.route("**/api/shares/add", (route) => routes.push(route));
  await clickButton(dialog, "Share");
  const route = await waitUntil("the request is sent", () => routes[0]);
  assert.equal(await dialog.getByLabel("Share memo.wav").isDisabled(), true);
  assert.equal(await dialog.getByRole("button", { name: "Go back" }).isVisible(), false);
  await route.continue();
  assert.deepEqual(await listOfferedNames(), ["episode.wav", "memo.wav"]);
});

test("files that the preview did not show are withheld", async () => {
  await openPreview();
  writeRecording("late.wav", createWave(1, 500));
  writeRecording("late.mp3", TAGGED_MP3);
  await clickButton(dialog, "Share");
  assert.deepEqual(await listOfferedNames(), ["episode.wav", "memo.wav"]);
  await page.getByText("1 new, edited or renamed file is not shared yet").waitFor();
  await page.getByText("1 file with hidden details waits").waitFor();
});

test("one memo among 30,000 files is found, played and left out, and so is a directory", async (context) => {
  for (let index = 0; index < 29_997; index++) {
    writeRecording(`Archive/${1960 + (index % 30)}/${index}.wav`, createEncodedWave(index));
  }
  writeRecording("Voice/Кухня.mp3", TAGGED_MP3);
  const start = performance.now();
  await openPreview();
  context.diagnostic(`page and preview after ${Math.round(performance.now() - start)} ms`);
  const rows = dialog.getByRole("list", { name: "Files" }).getByRole("listitem");
  assert.match(await dialog.getByText("holds more than a name").innerText(), /^1 file/);
  assert.match(await rows.first().innerText(), /Кухня/);
  await checkLayout(page, "large-preview");
  await rows.first().getByRole("checkbox").check();
  await dialog.getByLabel("Share Voice", { exact: true }).uncheck();
  assert.equal(await rows.first().getByRole("checkbox").isChecked(), false);

  const filterStart = performance.now();
  await dialog.getByRole("searchbox").fill("MEM");
  assert.equal(await rows.count(), 1);
  context.diagnostic(`filtered after ${Math.round(performance.now() - filterStart)} ms`);
  await clickButton(rows, "Play");
  await page.waitForFunction(() => document.querySelector("dialog audio").currentTime > 0);
  await rows.getByRole("checkbox").uncheck();
  await dialog.getByText("Others will get 29,998 files").waitFor();
  await checkLayout(page, "filtered-preview");
  await clickButton(dialog, "Share");
  await page.getByText("29,998 files are now shared").waitFor();
  const { omissions } = await node.sendRequest("GET", "shares/omissions");
  assert.deepEqual(
    omissions.map(({ path }) => path.split("/").pop()),
    ["Voice", "memo.wav"],
  );
});

test("an unchecked file unchecks its copy", async () => {
  writeRecording("copy.wav", createWave(30, 400));
  await openPreview();
  await dialog.getByLabel("Share memo.wav").uncheck();
  assert.match(await dialog.getByText("Others will get").innerText(), /get 1 file/);
  assert.equal(await dialog.getByLabel("Share copy.wav").isChecked(), false);
  await clickButton(dialog, "Share");
  assert.deepEqual(await listOfferedNames(), ["episode.wav"]);
});

test("a file that leaves an unchecked directory after the preview is left out", async () => {
  writeRecording("Private/diary.wav", createWave(2, 500));
  await openPreview();
  await dialog.getByLabel("Share Private", { exact: true }).uncheck();
  const directory = join(node.homeDirectory, "Radio");
  renameSync(join(directory, "Private/diary.wav"), join(directory, "diary.wav"));
  await clickButton(dialog, "Share");
  assert.deepEqual(await listOfferedNames(), ["episode.wav", "memo.wav"]);
});

test("an unchecked file that is renamed before the click stays unchecked", async () => {
  await openPreview();
  await dialog.getByLabel("Share memo.wav").uncheck();
  const directory = join(node.homeDirectory, "Radio");
  renameSync(join(directory, "memo.wav"), join(directory, "diary.wav"));
  await clickButton(dialog, "Share");
  await dialog.getByText("it is no longer in this folder").waitFor();
  assert.equal(await dialog.getByLabel("Share diary.wav").isChecked(), false);
  await clickButton(dialog, "Share");
  assert.deepEqual(await listOfferedNames(), ["episode.wav"]);
});

test("an unchecked file that is renamed after the dialog was closed stays unchecked", async () => {
  await openPreview();
  await dialog.getByLabel("Share memo.wav").uncheck();
  await page.keyboard.press("Escape");
  await dialog.waitFor({ state: "detached" });
  const directory = join(node.homeDirectory, "Radio");
  renameSync(join(directory, "memo.wav"), join(directory, "diary.wav"));
  await clickButton(page, "Share a folder");
  await showPreview();
  assert.equal(await dialog.getByLabel("Share diary.wav").isChecked(), false);
  await clickButton(dialog, "Share");
  assert.deepEqual(await listOfferedNames(), ["episode.wav"]);
});

test("stopping a share names the collections that it suspends", async () => {
  await openPreview();
  await clickButton(dialog, "Share");
  await listOfferedNames();
  await node.runCommand("collection", "create", "~/Radio", "--title", "Evening");
  await page.getByText("Evening").waitFor();
  await clickButton(page, "Stop sharing");
  assert.match(await dialog.innerText(), /“Evening” will not be offered/);
});

async function shareProgramme() {
  writeRecording("Evening/1.wav", createWave(1, 500));
  writeRecording("Evening/2.wav", createWave(1, 600));
  await openPreview();
  await clickButton(dialog, "Share");
  await listOfferedNames();
  await node.runCommand("collection", "create", "~/Radio/Evening", "--sign", "--title", "News");
  await findRow(page, "News").waitFor();
}

const readCollection = async () => (await node.sendRequest("GET", "collections")).collections[0];

test("an unchecked file is shown as shared until that is applied, and its collection stays online", async () => {
  await shareProgramme();
  const checkbox = dialog.getByLabel("Share Evening/2.wav");
  await clickButton(page, "What others get");
  await checkbox.uncheck();
  await page.keyboard.press("Escape");
  await dialog.waitFor({ state: "detached" });
  await clickButton(page, "What others get");
  assert.equal(await checkbox.isChecked(), true);

  await checkbox.uncheck();
  await dialog.getByText("1 unchecked file is still shared").waitFor();
  await dialog.getByText("“News” gets a new edition").waitFor();
  await checkLayout(page, "unchecked-offered-file");
  await clickButton(dialog, "Apply the changes");
  await page.getByText("1 file is no longer shared").waitFor();
  assert.deepEqual(await listOfferedNames(), ["1.wav", "episode.wav", "memo.wav"]);
  const { state, file_count } = await readCollection();
  assert.deepEqual([state, file_count], ["offered", 1]);
});

test("a collection whose directory is renamed says so, and is updated after a preview", async () => {
  await shareProgramme();
  const { stable_link } = await readCollection();
  const directory = join(node.homeDirectory, "Radio");
  renameSync(join(directory, "Evening"), join(directory, "Night"));
  await page.getByText("Not offered. Its folder was renamed").waitFor();
  await page.getByText("2 new, edited or renamed files").waitFor();
  await checkLayout(page, "renamed-collection");
  await clickButton(page, "Update the collection");
  await clickButton(dialog, "Night");
  await dialog.getByText("2.wav").waitFor();
  await checkLayout(page, "moved-collection-dialog");
  await clickButton(dialog, "Make the collection");
  await dialog.getByText("Others will get 2 files").waitFor();
  await clickButton(dialog.last(), "Share");
  await dialog.getByText("This link always opens").waitFor();
  const updated = await readCollection();
  assert.deepEqual([updated.state, updated.stable_link], ["offered", stable_link]);
});

test("a share accepts new recordings by itself only after that is chosen", async () => {
  await openPreview();
  await dialog.getByText("An edited copy or an excerpt").waitFor();
  await dialog.getByLabel("Share new recordings automatically").check();
  await clickButton(dialog, "Share");
  await page.getByText("new recordings are shared automatically").waitFor();
  writeRecording("later.wav", createWave(1, 500));
  await findRow(page, "later.wav").waitFor();
});
