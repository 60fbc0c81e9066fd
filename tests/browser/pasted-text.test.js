// Links and invites as messengers deliver them, and refusals in the user's language.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { clickButton, findRow, openView, submitSearch, useBrowser } from "./support/browser.js";
import { TestNode, createLine, createWave } from "./support/network.js";

const RECORDING = createWave(2);
const LINK_NAME = "Вечерний эфир (часть 1).wav";

const openPage = useBrowser();
let anna, boris, vera;

before(async () => {
  [[anna, boris], vera] = await Promise.all([createLine(2), TestNode.create()]);
  await boris.shareFiles({ "false name.wav": RECORDING });
});
after(() => Promise.all([anna, boris, vera].map((node) => node.destroy())));

function createMessage(code) {
  return `[08.01.2027 12:40] Борис: вот, держи?\n> ${code}.\n-- \nSent from mail.example.org`;
}

function createLink(hash) {
  return `vesna:${hash}?name=${encodeURIComponent(LINK_NAME)}`;
}

test("a link in a message is downloaded under the link's name", async () => {
  const page = await openPage(anna);
  await submitSearch(page, createMessage(createLink(await boris.getHash("false name.wav"))));
  await clickButton(findRow(page, LINK_NAME), "Download");
  await findRow(page, LINK_NAME).getByText("downloaded").waitFor();
  assert.ok(RECORDING.equals(await readFile(join(anna.dataDirectory, "downloads", LINK_NAME))));
});

test("a year of pasted links is listed, and a text beyond the limit names that cause", async () => {
  const page = await openPage(vera);
  const links = Array.from({ length: 365 }, (_, index) => createLink(`${index}`.padStart(64, "a")));
  const text = links.map(createMessage).join(" ");
  await submitSearch(page, text);
  await findRow(page, LINK_NAME).first().waitFor();
  await submitSearch(page, text.repeat(12));
  await page.getByText("That is too much for one step.").waitFor();
});

test("a link's name survives a reload while no holder has answered", async () => {
  const page = await openPage(vera, { link: createMessage(createLink("ab".repeat(32))) });
  await clickButton(findRow(page, LINK_NAME), "Download");
  await clickButton(page, "Show");
  await page.reload();
  await openView(page, "downloads");
  await findRow(page, LINK_NAME).waitFor();
});

test("a damaged link and an invite are not searched for, and Russian names the cause", async () => {
  const page = await openPage(vera, { locale: "ru-RU" });
  const paths = [];
  page.on("request", (request) => paths.push(new URL(request.url()).pathname));
  await submitSearch(page, createMessage(`vesna:${"ab".repeat(31)}`));
  await page.getByText("Ссылка неполная").waitFor();
  const invite = createMessage(await anna.runCommand("friend", "invite", "Vera"));
  await submitSearch(page, invite);
  await page.getByText("Похоже, это приглашение").waitFor();
  assert.ok(!paths.includes("/api/search"));

  await openView(page, "friends");
  await clickButton(page, "Ввести приглашение");
  await page.getByLabel("Код приглашения").fill(invite);
  await page.getByLabel("Имя друга").fill(" ");
  await clickButton(page, "Соединиться");
  const alert = page.getByRole("dialog").getByRole("alert").filter({ hasText: "Имя должно быть" });
  assert.doesNotMatch(await alert.innerText(), /[a-z]/i);
  await page.getByLabel("Имя друга").fill("Анна");
  await clickButton(page, "Соединиться");
  await page.getByText("Анна в сети").waitFor();
});

test("the chosen language is remembered after a restart", async () => {
  const page = await openPage(vera);
  await openView(page, "settings");
  await page.getByRole("combobox", { name: "Language" }).selectOption("ru");
  await page.getByRole("heading", { name: "Настройки", exact: true }).waitFor();
  await page.close();
  await vera.stop();
  await vera.start();
  assert.equal(await (await openPage(vera)).locator(".shell h1").innerText(), "Поиск");
});

test("a signature below a stable link does not join its title", async () => {
  const { path } = (await boris.sendRequest("GET", "shares")).shares[0];
  const request = { path, title: "Svoboda", sign: true };
  const { stable_link: link } = await boris.sendRequest("POST", "collections/create", request);
  const page = await openPage(anna);
  await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  const input = page.getByRole("searchbox");
  await input.focus();
  const message = `${link}\n\nSent from my iPhone`;
  await page.evaluate((text) => navigator.clipboard.writeText(text), message);
  await input.press("Control+V");
  const response = page.waitForResponse("**/api/collections/show");
  await input.press("Enter");
  assert.equal((await (await response).json()).title, "Svoboda");
});
