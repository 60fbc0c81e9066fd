// Two new users become friends and share a directory, using nothing but the page.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { KEY_REPEAT_INTERVAL_MS } from "../../crates/vesna/web/lib/repeated-input.js";
import {
  PHONE,
  checkLayout,
  clickButton,
  findRow,
  openView,
  readClipboard,
  scanQrCode,
  submitSearch,
  useBrowser,
} from "./support/browser.js";
import { TestNode, createWave } from "./support/network.js";

const openPage = useBrowser();
let inviter, invitee, inviterPage, inviteePage, code;

before(async () => {
  [inviter, invitee] = await Promise.all([TestNode.create(), TestNode.create()]);
});
after(() => Promise.all([inviter.destroy(), invitee.destroy()]));

/** Presses Tab until the control with the accessible name `name` has the focus, then Enter. */
async function activateByKeyboard(page, name) {
  for (let pressCount = 0; pressCount < 40; pressCount++) {
    const focusedName = await page.evaluate(
      () => document.activeElement.ariaLabel ?? document.activeElement.textContent,
    );
    if (focusedName === name) {
      // An earlier Enter would count as a repetition of the one that has opened the dialog.
      if (pressCount === 0) await page.waitForTimeout(2 * KEY_REPEAT_INTERVAL_MS);
      return page.keyboard.press("Enter");
    }
    await page.keyboard.press("Tab");
  }
  assert.fail(`Tab does not reach "${name}"`);
}

test("an invite is made by keyboard, and its QR code holds the code", async () => {
  const page = (inviterPage = await openPage(inviter, { colorScheme: "dark" }));
  await page.getByText("Getting started").waitFor();
  await checkLayout(page, "first-run");
  await activateByKeyboard(page, "Invite a friend");
  await page.keyboard.type("Boris");
  await page.keyboard.press("Enter");
  await page.getByText("Waiting for your friend").waitFor();
  await activateByKeyboard(page, "Copy the code");
  await page.getByText("Copied").waitFor();
  code = await readClipboard(page);
  assert.match(code, /^[0-9a-z]{112,}$/);
  assert.equal(await scanQrCode(page), code);
  await checkLayout(page, "invite");
});

test("a truncated code is refused, and a code with line breaks connects", async () => {
  const page = (inviteePage = await openPage(invitee, { locale: "ru-RU", viewport: PHONE }));
  await submitSearch(page, code);
  await page.getByText("Похоже, это приглашение").waitFor();
  await checkLayout(page, "first-run-phone");
  await clickButton(page, "Ввести приглашение");
  await page.getByLabel("Код приглашения").fill(code.slice(0, -5));
  await page.getByLabel("Имя друга").fill("Анна");
  await clickButton(page, "Соединиться");
  await page.getByText("Приглашение неполное или с опечаткой").waitFor();
  await checkLayout(page, "accept-phone");

  await page.getByLabel("Код приглашения").fill(code.replace(/.{30}/g, "$& \n"));
  await clickButton(page, "Соединиться");
  const safetyNumber = await page.locator(".safety-number").textContent();
  assert.match(safetyNumber, /^\d{40}$/);
  assert.equal(await inviterPage.locator(".safety-number").textContent(), safetyNumber);
  await checkLayout(page, "safety-phone");
  await clickButton(page, "Коды совпадают");
  await clickButton(page, "Да, сделать входным");
  await inviterPage.keyboard.press("Escape");
});

test("a directory is shared, but never the whole home directory", async () => {
  const page = inviterPage;
  await inviter.writeFiles({ "Утренние новости.wav": createWave(5) });
  await activateByKeyboard(page, "Share a folder");
  await activateByKeyboard(page, "Show what will be shared");
  await page.getByText("your whole home folder").waitFor();
  await activateByKeyboard(page, "Recordings");
  await page.getByText("Утренние новости.wav").waitFor();
  await checkLayout(page, "share");
  await activateByKeyboard(page, "Show what will be shared");
  await page.getByText("Others will get 1 file").waitFor();
  await activateByKeyboard(page, "Share");
  await page.getByText("1 file is now shared").waitFor();
  await page.getByText("Getting started").waitFor({ state: "hidden" });

  await submitSearch(inviteePage, "новости");
  await clickButton(findRow(inviteePage, "Утренние новости.wav"), "Скачать");
  await findRow(inviteePage, "Утренние новости.wav").getByText("скачано").waitFor();

  await openView(page, "library");
  await clickButton(page, "Stop sharing");
  await clickButton(page.getByRole("dialog"), "Stop sharing");
  await page.getByText("You share nothing yet").waitFor();
});

test("settings accept a decimal comma, refuse text, and are saved", async () => {
  const page = inviteePage;
  await openView(page, "settings");
  await page.getByLabel("Лимит отдачи").fill("много");
  await page.keyboard.press("Enter");
  await page.getByText("Укажите лимит числом").waitFor();
  await page.getByLabel("Лимит отдачи").fill(" 2,007 ");
  await page.getByLabel("Делиться скачанным").check();
  await clickButton(page, "Обзор");
  await clickButton(page, "На уровень выше");
  await page.getByRole("button", { name: "downloads" }).waitFor();
  await clickButton(page, "На уровень выше");
  await page.getByText("Папка пуста").waitFor();
  const response = page.waitForResponse((response) =>
    response.request().postData()?.includes("download_directory"),
  );
  await clickButton(page, "Выбрать эту папку");
  await response;
  await page.getByText("Настройки сохранены").waitFor();
  const config = await readFile(join(invitee.dataDirectory, "config.toml"), "utf8");
  assert.match(config, /^upload_limit_kbit = 2007$/m);
  assert.match(config, /^share_downloads = true$/m);
  const { download_directory } = await invitee.sendRequest("GET", "settings");
  assert.equal(download_directory, invitee.homeDirectory);

  await page.getByRole("combobox", { name: "Language" }).selectOption("en");
  assert.equal(await page.getByLabel("Upload limit").inputValue(), "2.007");
});

test("a stopped friend is explained, and can be removed", async () => {
  await inviter.stop();
  await inviterPage.getByText("Vesna has stopped").waitFor();
  await inviterPage.getByText("vesna start", { exact: true }).waitFor();
  await checkLayout(inviterPage, "stopped");

  await openView(inviteePage, "friends");
  const row = findRow(inviteePage, "Анна");
  await row.getByText("they have shut Vesna down, or they have removed you").waitFor();
  await clickButton(row, "Remove friend");
  await clickButton(inviteePage.getByRole("dialog"), "Remove friend");
  await inviteePage.getByRole("heading", { name: "No friends yet" }).waitFor();
});
