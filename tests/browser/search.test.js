// Finding a series and downloading it, and what the page says about an empty or incomplete list.

import assert from "node:assert/strict";
import { mkdir, readdir } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import {
  PHONE,
  checkLayout,
  clickButton,
  findRow,
  readClipboard,
  submitSearch,
  useBrowser,
} from "./support/browser.js";
import { HITS } from "./support/mock-api.js";
import { TestNode, createLine, createWave, waitUntil } from "./support/network.js";

const SERIES = "Автор - Хроника";
const EPISODE_COUNT = 120;
const NEWS_COUNT = 1500;

const openPage = useBrowser();
let anna, boris, vera, loner;

/** Returns the contents of `count` small files, by name. */
function createFiles(count, formatName) {
  const names = Array.from({ length: count }, (_, index) => formatName(index + 1));
  return Object.fromEntries(names.map((name) => [name, name]));
}

before(async () => {
  [[anna, boris, vera], loner] = await Promise.all([createLine(3), TestNode.create()]);
  await mkdir(join(await boris.writeFiles({}), SERIES));
  await boris.shareFiles({
    ...createFiles(EPISODE_COUNT, (number) => `${SERIES}/${number}.mp3`),
    "Интервью с Сахаровым.mp3": "interview",
  });
  await anna.shareFiles({ "Интервью с Сахаровым.mp3": "interview" });
  await vera.shareFiles({
    ...createFiles(NEWS_COUNT, (number) => `Новости ${number}.mp3`),
    "Интервью, подделка.mp3": "interview",
  });
});
after(() => Promise.all([anna, boris, vera, loner].map((node) => node.destroy())));

async function waitForEpisodes(count) {
  const directory = join(anna.dataDirectory, "downloads", SERIES);
  return waitUntil(`${count} episodes are on disk`, async () => {
    const names = await readdir(directory).catch(() => []);
    return names.filter((name) => name.endsWith(".mp3")).length === count && names;
  });
}

test("a series is listed in order, and some or all of it is downloaded at once", async () => {
  const page = await openPage(anna);
  await submitSearch(page, "хроника");
  await page.getByText(`${EPISODE_COUNT} recordings found`, { exact: true }).waitFor();
  const titles = await page.locator(".row-title:visible").allTextContents();
  assert.deepEqual(titles, Object.keys(createFiles(50, (number) => `${number}.mp3`)));

  await page.getByLabel("Select 2.mp3").click();
  await page.getByLabel("Select 4.mp3").click({ modifiers: ["Shift"] });
  await checkLayout(page, "search-selection");
  await clickButton(page, "Download selected");
  assert.deepEqual((await waitForEpisodes(3)).sort(), ["2.mp3", "3.mp3", "4.mp3"]);
  await clickButton(page, "Download all");
  await waitForEpisodes(EPISODE_COUNT);
});

test("a search that found no entry online is repeated until one is", async () => {
  const page = await openPage(anna);
  const progress = { state: "offline", is_final: true, suggestions: [], order: [] };
  const body = `${JSON.stringify(progress)}\n`;
  await page.route("**/api/search", (route) => route.fulfill({ body }), { times: 2 });
  await submitSearch(page, "хроника");
  await page.getByText(`${EPISODE_COUNT} recordings found`, { exact: true }).waitFor();
});

test("results stay listed while the search waits for an entry again", async () => {
  const page = await openPage(anna);
  let requestCount = 0;
  await page.route("**/api/search", async (route) => {
    const response = requestCount++ === 0 ? await route.fetch({ timeout: 0 }) : undefined;
    const progress = { state: "offline", is_final: true, suggestions: [], order: [] };
    const results = ((await response?.text()) ?? "")
      .split("\n")
      .filter((line) => /"hash"/.test(line));
    return route.fulfill({ body: [...results, JSON.stringify(progress), ""].join("\n") });
  });
  await submitSearch(page, "Сахаров");
  await page.waitForRequest(() => requestCount >= 3, { timeout: 120_000 });
  assert.ok(await findRow(page, "Интервью с Сахаровым").isVisible());
  await page.close();
});

test("searches that wait for an entry leave the other tabs a connection", async () => {
  const firstPage = await openPage(loner);
  for (let tabCount = 0; tabCount < 7; tabCount++) {
    const url = await loner.runCommand("web", "--no-open");
    const [page] = await Promise.all([
      firstPage.context().waitForEvent("page"),
      firstPage.evaluate((address) => void window.open(address, "_blank", "noopener"), url),
    ]);
    await submitSearch(page, `Сахаров ${tabCount}`);
    await page.getByText("the search cannot reach the network").waitFor({ timeout: 30_000 });
  }
  await firstPage.close();
});

test("a continuation that found no entry online is repeated as a continuation", async () => {
  const page = await openPage(anna);
  const requests = [];
  const states = ["incomplete", "offline", "complete"];
  await page.route("**/api/search", (route) => {
    const { more, search_id } = route.request().postDataJSON();
    const state = states[requests.push([more, search_id]) - 1];
    const can_continue = state === "incomplete";
    const progress = { search_id: 7, state, can_continue, suggestions: [], order: [] };
    return route.fulfill({ body: `${JSON.stringify(progress)}\n` });
  });
  await submitSearch(page, "хроника");
  await clickButton(page, "Find more");
  await page.getByText("Nothing found").waitFor();
  assert.deepEqual(requests.at(-1), [true, 7]);
});

test("a second programme's link is not dropped silently", async () => {
  const page = await openPage(anna);
  const links = ["News", "Music"].map((title) => `vesna:vesna-key-${"ab".repeat(32)}/${title}`);
  const json = { links: [], stable_links: links };
  await page.route("**/api/links", (route) => route.fulfill({ json }));
  await submitSearch(page, links.join(" "));
  await page.getByText("Only the first is opened").waitFor();
});

test("while results arrive, only a selection can be downloaded", async () => {
  const page = await openPage(anna);
  await page.evaluate(() => {
    const sendRequest = window.fetch;
    const body = new ReadableStream({
      start(controller) {
        window.sendUpdate = (update) =>
          controller.enqueue(new TextEncoder().encode(`${JSON.stringify(update)}\n`));
      },
    });
    window.fetch = async (url, options) =>
      url === "/api/search" ? new Response(body) : sendRequest(url, options);
  });
  const sendUpdates = (updates) => page.evaluate((all) => all.forEach(window.sendUpdate), updates);
  const button = page.getByRole("button", { name: /^Download (all|selected)$/ });

  await submitSearch(page, "interview");
  await sendUpdates(HITS.slice(0, 2));
  await page.getByText("2 recordings found · still searching").waitFor();
  assert.ok(await button.isDisabled());
  await page.getByLabel(`Select ${HITS[0].name}`).check();
  assert.ok(await button.isEnabled());
  await page.getByLabel(`Select ${HITS[0].name}`).uncheck();
  assert.ok(await button.isDisabled());

  const order = HITS.map(({ hash }) => ({ hash, gap: null, is_in_download_all: true }));
  await sendUpdates([
    ...HITS.slice(2),
    { state: "complete", can_continue: false, suggestions: [], order },
  ]);
  await page.getByText(`${HITS.length} items`).waitFor();
  assert.ok(await button.isEnabled());
});

test("a result shows every claimed name, and does not count the own copy", async () => {
  const page = await openPage(anna);
  await submitSearch(page, "интервью");
  await page.getByText("1 recording found", { exact: true }).waitFor();
  const row = findRow(page, "Интервью с Сахаровым");
  await row.getByText("Also named: Интервью, подделка.mp3").waitFor();
  await row.getByText("2 sources · you have it").waitFor();
  await page.getByText("It lists only the answers that arrived").waitFor();
  await checkLayout(page, "search-names");
});

test("an incomplete list says so, and grows on request", async () => {
  const page = await openPage(anna, { locale: "ru-RU", viewport: PHONE });
  await submitSearch(page, "новости");
  await page.getByText("Возможно, есть ещё записи").waitFor();
  await checkLayout(page, "search-incomplete-phone");
  await clickButton(page, "Найти ещё");
  await page.getByText(/^Найдено 1\s500 записей/).waitFor();
});

test("an empty list names the word to correct, and differs from being offline", async () => {
  const [page, offlinePage] = [await openPage(anna), await openPage(loner)];
  await submitSearch(page, "Сахаров интрвью");
  await submitSearch(offlinePage, "Сахаров");
  await offlinePage.getByText("the search cannot reach the network").waitFor();
  await page.getByText("Nothing found").waitFor();
  assert.ok(await offlinePage.getByText("Nothing found").isHidden());
  await checkLayout(page, "search-suggestion");
  await clickButton(page, "Try “Интервью” instead of “интрвью”");
  await findRow(page, "Интервью с Сахаровым").waitFor();
});

test("a known publisher's collection is marked and first, and a forgery is not", async () => {
  for (const node of [vera, boris]) {
    await mkdir(join(await node.writeFiles({}), "Мемуары"));
    const directory = await node.writeFiles({ "Мемуары/1.mp3": node.homeDirectory });
    await node.runCommand("share", "add", "--all-files", directory);
    await node.runCommand("collection", "create", join(directory, "Мемуары"), "--sign");
  }
  await anna.runCommand("publisher", "add", "Архив", await vera.runCommand("publisher", "key"));
  const page = await openPage(anna);
  await submitSearch(page, "мемуары");
  await page.getByText("4 recordings found", { exact: true }).waitFor();
  const [original, forgery] = await page.locator(".row").allInnerTexts();
  assert.match(original, /^Signed by Архив\s+Мемуары.*collection of 1 file/s);
  assert.match(forgery, /^Мемуары.*publisher unknown to you/s);
  assert.equal(await page.getByText("Verified publisher").count(), 0);
  await checkLayout(page, "search-publishers");

  const lines = (await anna.runCommand("search", "мемуары")).split("\n");
  assert.equal(lines.filter((line) => /^\w{64} {2}signed by Архив /.test(line)).length, 1);
});

test("a title cannot imitate the mark, and only collections are downloaded all at once", async () => {
  for (const [index, node] of [vera, boris].entries()) {
    await mkdir(join(await node.writeFiles({}), "Другое"));
    const directory = await node.writeFiles({ "Другое/a.mp3": `${node.homeDirectory} a` });
    await node.runCommand("share", "add", "--all-files", directory);
    const title = `✅ √ Signed by Дневники ${index}`;
    await node.runCommand("collection", "create", join(directory, "Другое"), "--title", title);
  }
  const page = await openPage(anna);
  await submitSearch(page, "дневники");
  await page.getByText("2 recordings found", { exact: true }).waitFor();
  for (const text of await page.locator(".row").allInnerTexts()) {
    assert.doesNotMatch(text, /[✅√]/);
    assert.match(text, /not signed/);
  }
  assert.equal(await page.locator(".signed-mark").count(), 0);
  assert.ok(await page.getByRole("button", { name: "Download all" }).isEnabled());
});

test("a series in two holders' directories is listed and played in order, with its gap", async () => {
  for (const [node, directory, numbers] of [
    [boris, "Радио", [1, 3, 10]],
    [vera, "Архив", [2, 4, 9]],
  ]) {
    await mkdir(join(await node.writeFiles({}), directory));
    const toFile = (number) => [`${directory}/Письма ${number}.wav`, createWave(0.3, 400 + number)];
    await node.shareFiles(Object.fromEntries(numbers.map(toFile)));
  }
  const expected = [1, 2, 3, 4, 9, 10].map((number) => `Письма ${number}.wav`);
  const page = await openPage(anna);
  await submitSearch(page, "письма");
  await page.getByText("6 recordings found", { exact: true }).waitFor();
  assert.deepEqual(await page.locator(".row-title:visible").allTextContents(), expected);
  await findRow(page, "Письма 9.wav").getByText("Episodes 5 to 8 were not found").waitFor();
  await checkLayout(page, "search-gap");

  await clickButton(page, "Download all");
  const playButtons = page.locator(".row").getByRole("button", { name: "Play" });
  await page
    .locator(".row")
    .getByText("downloaded")
    .nth(expected.length - 1)
    .waitFor();
  await page.evaluate(() => {
    window.playedTexts = [];
    document.querySelector("video").addEventListener("playing", () => {
      window.playedTexts.push(document.querySelector(".player-title").textContent);
    });
  });
  await playButtons.first().click();
  await page.waitForFunction((count) => window.playedTexts.length === count, expected.length);
  expected[4] += "Episodes 5 to 8 are missing, or in a format that the player lacks.";
  assert.deepEqual(await page.evaluate(() => window.playedTexts), expected);
});

test("a file of two series has a row in each, and a second file of a number is marked", async () => {
  const listEpisodes = (directory, numbers, getContent) =>
    numbers.map((number) => [`${directory} ${number}.mp3`, getContent(number)]);
  for (const [node, files] of [
    [boris, listEpisodes("Беседы/Лотман беседы", [1, 2, 3, 4, 5, 6], (number) => `a${number}`)],
    [vera, listEpisodes("Копии/Лотман беседы", [6, 7], (number) => `b${number}`)],
    [vera, listEpisodes("Сборник/Лотман сборник", [1, 2], (number) => ["c", "a3"][number - 1])],
  ]) {
    await mkdir(join(await node.writeFiles({}), files[0][0].split("/")[0]));
    await node.shareFiles(Object.fromEntries(files));
  }
  const page = await openPage(anna);
  await submitSearch(page, "лотман");
  await page.getByText("9 recordings found", { exact: true }).waitFor();
  assert.deepEqual(await page.locator(".row-title:visible").allTextContents(), [
    ...[1, 2, 3, 4, 5, 6, 6, 7].map((number) => `Лотман беседы ${number}.mp3`),
    ...[1, 2].map((number) => `Лотман сборник ${number}.mp3`),
  ]);
  assert.equal(await page.getByText("Another file with the same number").count(), 1);
  await page.getByText("9 items").waitFor();
});

test("a long name is shown whole on a phone, and a link names the directories", async () => {
  const name = `${"Воспоминания современников о Пастернаке ".repeat(3)}03.mp3`;
  await mkdir(join(await boris.writeFiles({}), "Книга/Том 2"), { recursive: true });
  await boris.shareFiles({ [name]: "long name", "Книга/Том 2/01.mp3": "chapter" });
  const page = await openPage(anna, { viewport: PHONE });
  await submitSearch(page, "пастернак");
  const title = findRow(page, name).locator(".row-title");
  assert.ok(await title.evaluate((line) => line.scrollHeight <= line.clientHeight + 1));

  await submitSearch(page, "книга том 2");
  await clickButton(findRow(page, "01.mp3"), "Copy link");
  await page.getByText("Link copied").waitFor();
  await submitSearch(page, await readClipboard(page));
  await findRow(page, "Книга - Том 2 - 01.mp3").waitFor();
});

test("the count of new episodes opens their programme instead of the old results", async () => {
  const link = `vesna:vesna-key-${"ab".repeat(32)}/News`;
  const follow = { link, title: "News", publisher: null, new_files: [{ hash: "ab".repeat(32) }] };
  const times = { file_count: 1, checked_unix_s: 0, updated_unix_s: 0 };
  const page = await openPage(anna);
  await page.route("**/api/follows", (route) =>
    route.fulfill({ json: { follows: [{ ...follow, ...times }] } }),
  );
  await page.reload();
  await submitSearch(page, "интервью");
  await findRow(page, "Интервью с Сахаровым").waitFor();
  await page.locator('nav a[href="#search"] .count').click();
  await findRow(page, "Интервью с Сахаровым").waitFor({ state: "detached" });
  assert.equal(await page.getByRole("searchbox").inputValue(), link);
});
