// Locking, settings in two tabs, the passphrase, a backup and the wipe, on real nodes.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { readFile, rename, rm, stat, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { pathToFileURL } from "node:url";
import {
  checkLayout,
  clickButton,
  findRow,
  openView,
  setHidden,
  useBrowser,
} from "./support/browser.js";
import { createLine, createWave, waitUntil } from "./support/network.js";

const PASSPHRASE = "пять случайных слов для теста";

const openPage = useBrowser();
let node, friend;

before(async () => ([node, friend] = await createLine(2)));
after(() => Promise.all([node.destroy(), friend.destroy()]));

async function openSettings() {
  const page = await openPage(node);
  await openView(page, "settings");
  await page.getByLabel("Upload limit").waitFor();
  return page;
}

function waitForSettings(expected) {
  return waitUntil("the settings are saved", async () => {
    const settings = await node.sendRequest("GET", "settings");
    return Object.entries(expected).every(([name, value]) => settings[name] === value);
  });
}

test("each setting is saved when it is changed, and keeps those of another tab", async () => {
  const [older, newer] = [await openSettings(), await openSettings()];
  await newer.getByLabel("Pass on other people").uncheck();
  await waitForSettings({ relay: false });
  await newer.getByLabel("Monthly traffic quota").fill("7,5");
  await newer.keyboard.press("Enter");
  await older.getByLabel("Upload limit").fill("50");
  await openView(older, "search");
  await waitForSettings({ relay: false, monthly_quota_gb: 7.5, upload_limit_kbit: 50_000 });

  await newer.getByLabel("Pass on other people").check();
  await waitForSettings({ relay: true });
  await Promise.all([older.close(), newer.close()]);
});

test("a refused number changes nothing, and is reported also after the view is left", async () => {
  const expected = await node.sendRequest("GET", "settings");
  for (const [text, message] of [
    ["1,000", "can be read in two ways"],
    ["10 TB", "must be a number"],
    ["1".repeat(20), "must be a number"],
  ]) {
    const page = await openSettings();
    await page.getByLabel("Monthly traffic quota").fill(text);
    await openView(page, "search");
    await page.locator(".toast").getByText(message).waitFor();
    await page.close();
  }
  const page = await openSettings();
  await clickButton(page, "Set up a mirror");
  await page.getByLabel("Disk space, GB").fill("1,500 GB");
  await clickButton(page, "I agree");
  await page.getByRole("dialog").getByText("can be read in two ways").waitFor();
  assert.deepEqual(await node.sendRequest("GET", "settings"), expected);
  await page.close();
});

test("locking one tab locks another browser, a hidden tab and an unused address", async () => {
  const [page, otherBrowser] = [await openSettings(), await openSettings()];
  const unusedUrl = await node.runCommand("web", "--no-open");
  const hiddenUrl = await node.runCommand("web", "--no-open");
  const [hiddenTab] = await Promise.all([
    page.waitForEvent("popup"),
    page.evaluate((url) => void open(url), hiddenUrl),
  ]);
  await hiddenTab.getByRole("searchbox").waitFor();
  await setHidden(hiddenTab, true);

  await clickButton(page, "Lock this page");
  for (const tab of [page, otherBrowser, hiddenTab]) {
    await tab.getByText("This page is locked").waitFor();
  }
  const response = page.waitForResponse("**/login");
  await page.goto(unusedUrl);
  assert.equal((await response).status(), 401);
});

test("the file that `vesna web` opens is private, is not hidden, and goes after the login", async () => {
  const page = await (await openPage(node)).context().browser().newPage();
  // With this search path, the command finds no opener.
  await node.runCommandWithPath(node.homeDirectory, "web", "--open");
  const path = join(node.homeDirectory, "vesna-login.html");
  assert.equal((await stat(path)).mode & 0o077, 0);
  await page.goto(pathToFileURL(path).href);
  await page.getByRole("searchbox").waitFor();
  assert.ok(!existsSync(path));
  await page.close();
});

test("a backup of the publishing key counts once the user confirms its file", async (context) => {
  const [publisher] = await createLine(1);
  context.after(() => publisher.destroy());
  await publisher.shareFiles({ "news.wav": createWave(1) });
  const [{ path }] = (await publisher.sendRequest("GET", "shares")).shares;
  await publisher.runCommand("collection", "create", path, "--sign");
  const isUnsaved = async () =>
    (await publisher.sendRequest("GET", "status")).has_unsaved_publishing_key;
  const page = await openPage(publisher);
  await openView(page, "settings");
  await clickButton(page, "Save a backup");
  await page.getByLabel("Passphrase for the backup").fill(PASSPHRASE);
  await page.getByLabel("Repeat it").fill(PASSPHRASE);
  await page.keyboard.press("Enter");
  await page.getByText("is among your browser’s downloads").waitFor();
  assert.equal(await isUnsaved(), true);
  await clickButton(page, "The file is saved");
  await waitUntil("the backup is confirmed", async () => !(await isUnsaved()));
  await page.close();
});

test("a passphrase is set, and a backup restores the friends only when confirmed", async () => {
  let page = await openSettings();
  await clickButton(page, "Set a passphrase");
  await page.getByLabel("New passphrase").fill(PASSPHRASE);
  await page.getByLabel("Repeat it").fill("другая");
  await page.keyboard.press("Enter");
  await page.getByText("The two passphrases differ").waitFor();
  await checkLayout(page, "passphrase");
  await page.getByLabel("Repeat it").fill(PASSPHRASE);
  await page.keyboard.press("Enter");
  await page.getByText("Your friends and unfinished downloads are encrypted").waitFor();
  assert.ok(!(await readFile(join(node.dataDirectory, "friends.vesna"))).includes("Boris"));

  await clickButton(page, "Save a backup");
  await page.getByLabel("Passphrase for the backup").fill(PASSPHRASE);
  await page.getByLabel("Repeat it").fill(PASSPHRASE);
  await page.getByLabel("Current passphrase").fill("wrong");
  await page.keyboard.press("Enter");
  await page.getByText("The passphrase is wrong").waitFor();
  await page.getByLabel("Current passphrase").fill(PASSPHRASE);
  const download = page.waitForEvent("download");
  await page.keyboard.press("Enter");
  const [backupPath, passphrasePath] = ["backup", "passphrase"].map((name) =>
    join(node.homeDirectory, name),
  );
  await (await download).saveAs(backupPath);
  await page.close();

  await node.stop();
  await rm(node.dataDirectory, { recursive: true });
  await writeFile(passphrasePath, PASSPHRASE);
  const options = ["--passphrase-file", passphrasePath];
  await node.runCommand("backup", "import", backupPath, "--listen", "127.0.0.1", ...options);
  await node.start(...options);
  page = await openPage(node);
  await page.getByRole("link", { name: "See your friends" }).click();
  await findRow(page, "Boris").getByText("From your backup").waitFor();
  await checkLayout(page, "restored");
  await clickButton(findRow(page, "Boris"), "Connect again");
  const dialog = page.getByRole("dialog");
  await clickButton(dialog, "Connect again");
  await dialog.getByText("Enter a proxy for “Boris”, or choose to connect directly.").waitFor();
  await checkLayout(page, "restore-friend");
  await dialog.getByLabel("Connect directly").check();
  await clickButton(dialog, "Connect again");
  await findRow(page, "Boris").getByText("Entry, in use").waitFor();
  await page.close();
});

test("the page destroys the node's data and its downloads", async () => {
  await friend.shareFiles({ "news.wav": createWave(5) });
  const path = await node.runCommand("get", await friend.getHash("news.wav"));
  assert.ok(existsSync(path));
  await friend.shareFiles({ "moved.wav": createWave(6) });
  const movedPath = await node.runCommand("get", await friend.getHash("moved.wav"));
  await rename(movedPath, join(node.homeDirectory, "moved.wav"));
  const page = await openSettings();
  await page.getByRole("button", { name: "Destroy my data" }).scrollIntoViewIfNeeded();
  await checkLayout(page, "secrets");
  await clickButton(page, "Destroy my data");
  await page.getByLabel("Also delete the recordings").check();
  await checkLayout(page, "wipe");
  await clickButton(page, "Destroy");
  await page.getByText("Vesna’s data is destroyed").waitFor();
  await page.getByText("were not found: 1.").waitFor();
  await checkLayout(page, "wiped");
  assert.deepEqual([existsSync(path), existsSync(node.dataDirectory)], [false, false]);
});
