// Set-up, locking and recovery must apply what the user entered, or say that they did not.

import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdir, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { afterEach, before, beforeEach, test } from "node:test";
import { PHONE, checkLayout, clickButton, openView, useBrowser } from "./support/browser.js";
import { TestNode, createLine } from "./support/network.js";

const PASSPHRASE = "пять случайных слов через пробел";
const BACKUP_PASSPHRASE = "другие слова для копии";

const openPage = useBrowser();
let node, backup;

before(async () => {
  const nodes = await createLine(2);
  const { content } = await nodes[0].sendRequest("POST", "backup", { new: BACKUP_PASSPHRASE });
  backup = {
    name: "backup.bin",
    mimeType: "application/octet-stream",
    buffer: Buffer.from(content, "hex"),
  };
  await Promise.all(nodes.map((node) => node.destroy()));
});
beforeEach(async () => {
  node = await TestNode.createEmpty();
  await writeFile(join(node.homeDirectory, "xdg-open"), "#!/bin/sh\n", { mode: 0o755 });
  await mkdir(node.dataDirectory);
  await writeConfiguration(0);
  await clickIcon();
});
afterEach(async () => {
  await node.runCommand("stop").catch(() => {});
  await rm(node.homeDirectory, { recursive: true });
});

function writeConfiguration(port) {
  return writeFile(join(node.dataDirectory, "config.toml"), `listen = "127.0.0.1:${port}"\n`);
}

function clickIcon() {
  return node.runCommandWithPath(node.homeDirectory, "start");
}

async function restartApplication(options) {
  await node.runCommand("stop");
  await clickIcon();
  return openPage(node, options);
}

async function lockApplication(page) {
  await openView(page, "settings");
  await clickButton(page, "Lock this page");
  await page.getByText("This page is locked").waitFor();
  return openPage(node);
}

async function submitSetup(page, passphrase) {
  await page.getByLabel("New passphrase").fill(passphrase);
  await page.getByLabel("Repeat it").fill(passphrase);
  await clickButton(page, "Start");
}

async function completeSetup(passphrase) {
  const page = await openPage(node);
  await submitSetup(page, passphrase);
  await page.getByRole("searchbox").waitFor();
  return page;
}

async function submitPassphrase(page, passphrase) {
  await page.getByLabel("Passphrase", { exact: true }).fill(passphrase);
  await clickButton(page, "Start");
}

async function submitBackup(page, passphrase) {
  await clickButton(page, "Restore a backup");
  await page.getByLabel("Backup file").setInputFiles(backup);
  await page.getByLabel("Passphrase for the backup").fill(passphrase);
  await page.keyboard.press("Enter");
}

test("a second set-up tab says that its passphrase and its backup were not applied", async () => {
  const secondTab = await openPage(node);
  await completeSetup("");
  await submitSetup(secondTab, PASSPHRASE);
  await secondTab.getByText("was not applied").waitFor();
  await submitBackup(secondTab, BACKUP_PASSPHRASE);
  await secondTab.getByRole("dialog").getByText("was not applied").waitFor();
});

test("a restore keeps the passphrase that was typed for this computer", async () => {
  let page = await openPage(node);
  await page.getByLabel("New passphrase").fill(PASSPHRASE);
  await page.getByLabel("Repeat it").fill(PASSPHRASE);
  await submitBackup(page, BACKUP_PASSPHRASE);
  await page.getByRole("searchbox").waitFor();
  page = await restartApplication();
  await submitPassphrase(page, PASSPHRASE);
  await page.getByText("Friends from your backup").waitFor();
});

test("after Lock, a new address asks for the passphrase and opens nothing else", async () => {
  const page = await lockApplication(await completeSetup(PASSPHRASE));
  assert.equal(await page.locator("h1").first().textContent(), "Unlock Vesna");
  const request = page.waitForRequest("**/api/startup");
  await submitPassphrase(page, "wrong");
  await page.getByText("The passphrase is wrong").waitFor();
  const { authorization } = (await request).headers();
  const response = await fetch(new URL("/api/wipe", page.url()), { headers: { authorization } });
  assert.equal((await response.json()).reason, "page_locked");
  await submitPassphrase(page, PASSPHRASE);
  await page.getByRole("searchbox").waitFor();
});

for (const [state, openUnlockScreen] of [
  ["stopped", () => restartApplication()],
  ["running", lockApplication],
]) {
  test(`the unlock screen of a ${state} node restores a backup, but only one that opens`, async () => {
    const page = await openUnlockScreen(await completeSetup(PASSPHRASE));
    const readIdentity = () => readFile(join(node.dataDirectory, "identity.vesna"));
    const identity = await readIdentity();
    await submitBackup(page, "wrong");
    await page.getByText("The passphrase is wrong").waitFor();
    await checkLayout(page, "replace");
    assert.deepEqual(await readIdentity(), identity);
    await page.keyboard.press("Escape");
    await submitBackup(page, BACKUP_PASSPHRASE);
    await page.getByText("Friends from your backup").waitFor();
  });

  test(`the unlock screen of a ${state} node wipes it, and says where downloads remain`, async () => {
    const page = await openUnlockScreen(await completeSetup(PASSPHRASE));
    const directory = join(node.dataDirectory, "downloads");
    await mkdir(directory, { recursive: true });
    await writeFile(join(directory, "news.wav"), "");
    await checkLayout(page, "recovery");
    await clickButton(page, "Destroy my data");
    await clickButton(page, "Destroy");
    await page.getByText("were not deleted").waitFor();
    await page.getByText(directory).waitFor();
    await checkLayout(page, "wiped-locked");
    assert.ok(!existsSync(join(node.dataDirectory, "identity.vesna")));
  });
}

test("the language of set-up is kept", async () => {
  let page = await openPage(node);
  await page.getByLabel("Language").selectOption("ru");
  await clickButton(page, "Запустить");
  await page.getByRole("searchbox").waitFor();
  page = await restartApplication();
  assert.equal(await page.locator("html").getAttribute("lang"), "ru");
});

test("a busy port is explained in the user's language", async (context) => {
  const socket = createSocket("udp4").bind(0, "127.0.0.1");
  context.after(() => socket.close());
  await once(socket, "listening");
  await writeConfiguration(socket.address().port);
  const page = await openPage(node, { locale: "ru-RU", viewport: PHONE });
  await clickButton(page, "Запустить");
  await page.getByText(`Порт ${socket.address().port} занят другой программой`).waitFor();
  await checkLayout(page, "busy-port");
});
