// From an invite to hearing a recording that was found by browsing, 7 hops away.

import assert from "node:assert/strict";
import { mkdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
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
import { TestNode, createLine, createWave, waitUntil } from "./support/network.js";
import { waitForAudio } from "./support/streams.js";

const TITLE = "Архив радио";
const EPISODE_NAME = "Интервью 09.05.1974.wav";
const MARKUP_NAME = `<img src=x onerror=alert(1)> ${"очень".repeat(18)}`;

const openPage = useBrowser();
let nodes, newcomer, link, page;

before(async () => {
  [nodes, newcomer] = await Promise.all([createLine(7), TestNode.create()]);
  const maintainer = nodes[6];
  const directory = await maintainer.writeFiles({});
  await mkdir(join(directory, "Маяк/Вечерний выпуск"), { recursive: true });
  await writeFile(join(directory, "Маяк/Вечерний выпуск", EPISODE_NAME), createWave(180));
  await maintainer.shareFiles({});
  link = await maintainer.runCommand("catalog", "create", TITLE, "--planned-gb", "1000");
  const files = Array.from({ length: 3000 }, (_, number) => ({
    hash: (number + 1).toString(16).padStart(64, "0"),
    directory: number < 2999 ? "Свобода/Новости" : MARKUP_NAME,
    ...{ name: `Выпуск ${number + 1}.mp3`, size: 3e7, date: "1991", duration_s: 1800 },
  }));
  const links = [await maintainer.getHash(EPISODE_NAME)];
  await maintainer.sendRequest("POST", "catalogs/add", { links, files });
  await nodes[0].runCommand("browse", link, "--save");
});
after(() => Promise.all([...nodes, newcomer].map((node) => node.destroy())));

function openRow(target, text) {
  return findRow(target, text).getByRole("button").first().click();
}

test("an invite suggests a catalog, which the first page offers", async () => {
  const inviter = await openPage(nodes[0]);
  await inviter.getByRole("heading", { name: TITLE }).waitFor();
  await openView(inviter, "friends");
  await clickButton(inviter, "Invite a friend");
  await inviter.getByLabel("Suggest a catalog").selectOption({ label: TITLE });
  await inviter.getByRole("dialog").getByRole("textbox").fill("Newcomer");
  await checkLayout(inviter, "browse-invite");
  await inviter.keyboard.press("Enter");
  const code = await inviter.locator("dialog code").innerText();
  await inviter.close();

  page = await openPage(newcomer, { viewport: PHONE });
  await clickButton(page, "Enter an invite");
  await page.locator("dialog textarea").fill(code);
  await page.locator("dialog input").first().fill("Anna");
  await clickButton(page, "Connect");
  await waitUntil("the newcomer has an entry", async () => {
    return (await newcomer.sendRequest("GET", "status")).active_entry;
  });
  await page.keyboard.press("Escape");
  await page.getByRole("heading", { name: "An invite suggests a catalog" }).waitFor();
  await checkLayout(page, "browse-suggestion");
  const { catalogs } = await newcomer.sendRequest("GET", "browse/catalogs");
  assert.deepEqual(catalogs, [{ link, title: TITLE, is_confirmed: false }]);
});

test("a recording is found by station, programme and year, and plays", async (testContext) => {
  const confirmedAt = Date.now();
  await clickButton(page, "Save and browse");
  await findRow(page, "Свобода")
    .getByText(/2,999\srecordings · 1,500\shr · 90\sGB/)
    .waitFor();
  const openedAt = Date.now();
  await findRow(page, MARKUP_NAME).waitFor();
  await checkLayout(page, "browse-root");
  for (const name of ["Маяк", "Вечерний выпуск", "1974"]) await openRow(page, name);
  await findRow(page, EPISODE_NAME).getByText("3:00").waitFor();
  await clickButton(findRow(page, EPISODE_NAME), "Play");
  await waitForAudio(page, 0);
  testContext.diagnostic(`root ${openedAt - confirmedAt} ms, audio ${Date.now() - openedAt} ms`);
  await findRow(page, EPISODE_NAME).getByText("downloaded").waitFor();
  await checkLayout(page, "browse-playing");
});

test("a large year has parts and pages, and Back returns without a name in the history", async () => {
  await clickButton(page, TITLE);
  for (const name of ["Свобода", "Новости", "1991"]) await openRow(page, name);
  await findRow(page, "Выпуск 2999.mp3").waitFor();
  await checkLayout(page, "browse-parts");
  await openRow(page, "Выпуск 1.mp3 …");
  await findRow(page, "Выпуск 50.mp3").waitFor();
  await clickButton(page, "Next page");
  await findRow(page, "Выпуск 51.mp3").waitFor();
  const stored = await page.evaluate(() =>
    JSON.stringify([location.href, history.state, { ...localStorage }, { ...sessionStorage }]),
  );
  assert.doesNotMatch(stored, /vesna:|[а-я]|%D0/);
  await page.goBack();
  await findRow(page, "Выпуск 2999.mp3").waitFor();
  await page.goBack();
  await page.getByRole("heading", { name: "Новости" }).waitFor();
});

test("a link in the search box opens the catalog in Russian, and a revoked one does not open", async () => {
  const russian = await openPage(nodes[1], { viewport: PHONE, locale: "ru-RU" });
  await openView(russian, "browse");
  await russian.getByText("Каталога пока нет").waitFor();
  await checkLayout(russian, "browse-empty-ru");
  await submitSearch(russian, `Смотри: ${link}`);
  await findRow(russian, "Маяк")
    .getByText(/1\sзапись/)
    .waitFor();
  await checkLayout(russian, "browse-root-ru");
  await clickButton(russian, "Сохранить");
  await clickButton(russian, "Каталоги");
  await findRow(russian, TITLE).waitFor();
  await checkLayout(russian, "browse-catalogs-ru");

  await nodes[6].runCommand("publisher", "revoke", "--yes");
  await openRow(russian, TITLE);
  await clickButton(russian, "Проверить, нет ли новой версии");
  await russian.getByRole("alert").getByText(/отозв/).waitFor();
  assert.equal(await findRow(russian, "Маяк").count(), 0);
  await clickButton(russian, "Каталоги");
  await clickButton(russian, "Убрать из списка");
  await russian.getByText("Каталога пока нет").waitFor();
});
