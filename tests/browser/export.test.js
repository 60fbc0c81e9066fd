// A signed collection that travels on a disk between two nodes without friends.

import assert from "node:assert/strict";
import { mkdir, readFile, readdir, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { after, before, test } from "node:test";
import { checkLayout, clickButton, findRow, openView, useBrowser } from "./support/browser.js";
import { createLine, createWave } from "./support/network.js";

const TITLE = "<b>Эфир";

const openPage = useBrowser();
let publisher, listener, stick;

before(async () => {
  [[publisher], [listener]] = await Promise.all([createLine(1), createLine(1)]);
  const directory = await publisher.writeFiles({ "Гость.wav": createWave(1, 301) });
  await publisher.runCommand("share", "add", directory);
  await publisher.runCommand("collection", "create", directory, "--sign", "--title", TITLE);
  stick = join(dirname(directory), "stick");
  await mkdir(stick);
});
after(() => Promise.all([publisher, listener].map((node) => node.destroy())));

async function submitDirectory(page, label) {
  const dialog = page.getByRole("dialog");
  await dialog.getByRole("textbox").fill(stick);
  await clickButton(dialog, label);
  return dialog;
}

test("a collection is exported, refused while damaged, imported and followed", async () => {
  const publisherPage = await openPage(publisher);
  await openView(publisherPage, "library");
  await clickButton(findRow(publisherPage, TITLE), "Export to a disk");
  await (await submitDirectory(publisherPage, "Export")).getByText("Files exported: 1").waitFor();

  const path = join(stick, (await readdir(stick))[0], "Гость.wav");
  const content = await readFile(path);
  await writeFile(path, content.subarray(1));
  const page = await openPage(listener);
  await openView(page, "downloads");
  await clickButton(page, "Import from a disk");
  const dialog = await submitDirectory(page, "Import");
  await dialog.getByText("Гость.wav” is damaged or forged").waitFor();

  await writeFile(path, content);
  await clickButton(dialog, "Import");
  await dialog.getByText("Signed by an unknown key").waitFor();
  assert.equal(await dialog.locator(".row-title").innerText(), TITLE);
  await checkLayout(page, "imported");
  await clickButton(dialog, "Follow");
  await dialog.waitFor({ state: "detached" });
  assert.equal((await listener.sendRequest("GET", "follows")).follows[0].file_count, 1);

  await clickButton(findRow(page, TITLE), "Export to a disk");
  await (await submitDirectory(page, "Export")).getByText("Files exported: 1").waitFor();
});
