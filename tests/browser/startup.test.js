// A user without a terminal: `vesna start` is the click on the icon.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { mkdir, readFile, readdir, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { PHONE, checkLayout, clickButton, openView, useBrowser } from "./support/browser.js";
import { TestNode, waitUntil } from "./support/network.js";

const PASSPHRASE = "пять случайных слов через пробел";
const CONFIGURATION = 'listen = "127.0.0.1:0"\n';

const openPage = useBrowser();
let node, openedPath, configurationPath, autostartDirectory;

before(async () => {
  node = await TestNode.createEmpty();
  openedPath = join(node.homeDirectory, "opened");
  configurationPath = join(node.dataDirectory, "config.toml");
  autostartDirectory = join(node.homeDirectory, ".config/autostart");
  const script = `#!/bin/sh\necho "$1" > "${openedPath}"\n`;
  await writeFile(join(node.homeDirectory, "xdg-open"), script, { mode: 0o755 });
  await mkdir(node.dataDirectory);
  await writeFile(configurationPath, CONFIGURATION);
});
after(async () => {
  await node.runCommand("stop").catch(() => {});
  await rm(node.homeDirectory, { recursive: true });
});

/** Starts the application, and waits until it has asked for a browser. */
async function clickIcon(...args) {
  await rm(openedPath, { force: true });
  await node.runCommandWithPath(node.homeDirectory, "start", ...args);
  await waitUntil("a browser is opened", () => existsSync(openedPath));
}

test("the page sets up an encrypted identity, and stops the node", async () => {
  await clickIcon();
  await assert.rejects(node.runCommand("status"), /waits for its set-up or its passphrase/);
  const page = await openPage(node);
  await checkLayout(page, "set-up");
  await page.getByLabel("New passphrase").fill(PASSPHRASE);
  await clickButton(page, "Start");
  await page.getByText("The two passphrases differ.").waitFor();
  await page.getByLabel("Repeat it").fill(PASSPHRASE);
  await clickButton(page, "Start");
  await openView(page, "settings");
  await page.getByRole("button", { name: "Change the passphrase" }).waitFor();

  await page.getByLabel("Start Vesna when I log in").check();
  const name = await waitUntil("the entry exists", () =>
    readdir(autostartDirectory).then(
      (names) => names.find((name) => name.endsWith(".desktop")),
      () => undefined,
    ),
  );
  const command = `--data-dir ${node.dataDirectory} start --at-login`;
  await waitUntil("the entry is written", async () =>
    (await readFile(join(autostartDirectory, name), "utf8")).includes(command),
  );
  await clickIcon();
  await clickButton(page, "Stop Vesna");
  await page.getByText("Vesna has stopped").waitFor();
});

test("after a login the page asks for the passphrase, and names a failure to start", async () => {
  await waitUntil("the process has ended", () => !existsSync(join(node.dataDirectory, "api.json")));
  await writeFile(configurationPath, "listen = 7\n");
  await clickIcon("--at-login");
  const page = await openPage(node, { locale: "ru-RU", viewport: PHONE });
  await checkLayout(page, "unlock");
  await page.getByLabel("Парольная фраза").fill("неверная");
  await clickButton(page, "Запустить");
  await page.getByText(/В строке 1 .*\(listen = 7\) недопустимое значение/).waitFor();
  await writeFile(configurationPath, CONFIGURATION);
  await clickButton(page, "Запустить");
  await page.getByText("Парольная фраза неверна.").waitFor();
  await page.getByLabel("Парольная фраза").fill(PASSPHRASE);
  await clickButton(page, "Запустить");
  await page.locator(".shell h1").waitFor();
});

test("a wipe removes the login entry", async () => {
  await node.runCommand("wipe", "--yes");
  assert.deepEqual(await readdir(autostartDirectory), []);
});

test("set-up restores a backup, and refuses a wrong passphrase or another file", async () => {
  const original = await TestNode.create();
  const other = await TestNode.create();
  await original.runCommand(
    "friend",
    "accept",
    "Boris",
    await other.runCommand("friend", "invite", "Anna"),
  );
  // The record of withdrawn files makes the backup large.
  const names = Array.from({ length: 8000 }, (_, index) => `private/${index}.mp3`);
  const files = Object.fromEntries(names.map((name) => [name, name]));
  const directory = await original.writeFiles({});
  await mkdir(join(directory, "private"));
  await original.writeFiles(files);
  await original.runCommand("share", "add", "--all-files", directory);
  await original.runCommand("share", "remove", join(directory, "private"));
  const { content } = await original.sendRequest("POST", "backup", { new: PASSPHRASE });
  await Promise.all([original.destroy(), other.destroy()]);
  assert.ok(content.length / 2 > 500_000, `${content.length / 2} bytes`);

  await mkdir(node.dataDirectory, { recursive: true });
  await writeFile(configurationPath, CONFIGURATION);
  await clickIcon();
  const page = await openPage(node);
  await clickButton(page, "Restore a backup");
  const backup = Buffer.from(content, "hex");
  for (const [buffer, passphrase, expected] of [
    [Buffer.alloc(2_000_000), PASSPHRASE, "“backup.bin” is not a backup of Vesna."],
    [backup, "wrong", "The passphrase is wrong."],
    [backup, PASSPHRASE, "Friends from your backup are not contacted"],
  ]) {
    await page
      .getByLabel("Backup file")
      .setInputFiles({ name: "backup.bin", mimeType: "application/octet-stream", buffer });
    await page.getByLabel("Passphrase for the backup").fill(passphrase);
    await checkLayout(page, "restore");
    await clickButton(page.getByRole("dialog"), "Start");
    await page.getByText(expected).waitFor();
  }
});
