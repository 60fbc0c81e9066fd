// Search, download and playback across 7 hops of real nodes.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import {
  checkLayout,
  clickButton,
  findRow,
  openView,
  readClipboard,
  submitSearch,
  useBrowser,
} from "./support/browser.js";
import { createLine, createWave, waitUntil } from "./support/network.js";

const INTERVIEW_NAME = "Интервью с Ивановым, часть 1.wav";
const INTERVIEW = createWave(180);
const MARKUP_NAME = `unsafe <img src=x onerror=alert(1)> "'&amp;.html`;
const MARKUP = "<script>document.title = 'executed'</script>";
const LARGE_NAME = "Evening concert.flac";
const LARGE_FILE = randomBytes(12_000_000);

const openPage = useBrowser();
let nodes, page;

before(async () => {
  nodes = await createLine(8);
  await nodes[7].shareFiles({
    [INTERVIEW_NAME]: INTERVIEW,
    "Иванов читает стихи.wav": createWave(20, 330),
    [MARKUP_NAME]: MARKUP,
    "unsafe \u202e3pm.exe": "executable",
    [LARGE_NAME]: LARGE_FILE,
  });
  await nodes[5].shareFiles({ [INTERVIEW_NAME]: INTERVIEW });
});
after(() => Promise.all(nodes.map((node) => node.destroy())));

function readDownload(name) {
  return readFile(join(nodes[0].dataDirectory, "downloads", name));
}

function getMediaState() {
  return page.locator("video").evaluate(({ currentTime, paused, seeking }) => {
    return { currentTime, paused, seeking };
  });
}

test("a recording is found, grouped by hash, and downloaded", async () => {
  page = await openPage(nodes[0]);
  await submitSearch(page, "ivanov");
  const row = findRow(page, INTERVIEW_NAME);
  await row.getByText("2 sources").waitFor();
  await findRow(page, "читает стихи").waitFor();
  assert.equal(await page.locator(".row").count(), 2);
  assert.match(await row.innerText(), /1\.4 MB · 3:00/);

  await clickButton(row, "Download");
  await row.getByText("downloaded").waitFor();
  assert.ok(INTERVIEW.equals(await readDownload(INTERVIEW_NAME)));
});

test("the player plays, seeks, and continues in another view", async () => {
  await clickButton(findRow(page, INTERVIEW_NAME), "Play");
  await waitUntil("playback starts", async () => (await getMediaState()).currentTime > 0.2);
  await page.getByRole("slider", { name: "Position" }).fill("150");
  await openView(page, "library");
  await waitUntil("playback passes the seek position", async () => {
    const { currentTime, seeking } = await getMediaState();
    return !seeking && currentTime > 150.2;
  });
  const player = page.getByRole("region", { name: "Player" });
  await clickButton(player, "Pause");
  const { currentTime, paused } = await getMediaState();
  assert.ok(paused);
  await clickButton(player, "Back 15 seconds");
  assert.equal(Math.round(currentTime - (await getMediaState()).currentTime), 15);
  await openView(page, "search");
  await checkLayout(page, "real-player");
  await clickButton(player, "Close the player");
  assert.ok(await player.isHidden());
});

test("markup in a name stays text, and downloaded HTML never runs", async () => {
  await submitSearch(page, "unsafe");
  await findRow(page, "unsafe \ufffd3pm.exe").waitFor();
  await clickButton(findRow(page, MARKUP_NAME), "Download");
  await openView(page, "downloads");
  await findRow(page, "onerror").getByText("intact").waitFor();
  assert.equal(await page.locator(".shell main img").count(), 0);

  const hash = await nodes[7].getHash(MARKUP_NAME);
  const download = page.waitForEvent("download");
  await page.evaluate(async (hash) => {
    location.href = (await import("/assets/lib/api.js")).getContentUrl(hash);
  }, hash);
  assert.equal(await readFile(await (await download).path(), "utf8"), MARKUP);
  assert.equal(await page.title(), "Vesna");
});

test("a link from `vesna web` starts nothing by itself, and is downloaded on request", async () => {
  const sourcePage = await openPage(nodes[7]);
  await openView(sourcePage, "library");
  await clickButton(findRow(sourcePage, LARGE_NAME), "Copy link");
  await sourcePage.getByText("Link copied").waitFor();
  const link = await readClipboard(sourcePage);
  await sourcePage.close();

  await nodes[0].sendRequest("PATCH", "settings", { download_limit_kbit: 1000 });
  await page.close();
  page = await openPage(nodes[0], { link });
  await findRow(page, LARGE_NAME).getByText("From a link").waitFor();
  const { downloads } = await nodes[0].sendRequest("GET", "downloads");
  assert.ok(downloads.every(({ state }) => state === "completed"));
  await clickButton(page, "Download");
  await clickButton(page, "Show");
  await findRow(page, LARGE_NAME)
    .getByText(/of 12 MB · .+bit\/s · .+ left/)
    .waitFor();
  await checkLayout(page, "real-downloads");
});

test("a download pauses, explains a break, and completes", async () => {
  const row = findRow(page, LARGE_NAME);
  await clickButton(row, "Pause");
  await row.getByText("Paused").waitFor();
  await clickButton(row, "Resume");
  await row.getByText(/left/).waitFor();

  await nodes[1].stop();
  await row.getByText("No entry friend is online").waitFor();
  await nodes[0].sendRequest("PATCH", "settings", { download_limit_kbit: null });
  await nodes[1].start();
  await row.getByText("intact").waitFor();
  assert.ok(LARGE_FILE.equals(await readDownload(LARGE_NAME)));
});

test("an unplayable file gives an error, and clearing the list keeps the files", async () => {
  await clickButton(findRow(page, LARGE_NAME), "Play");
  await page.getByText("The browser cannot play this file").waitFor();
  // Show has set the filter, and only the listed downloads are cleared.
  await page.getByRole("searchbox", { name: "Filter by name" }).fill("");
  await clickButton(page, "Clear list");
  await page.getByText("No downloads yet").waitFor();
  assert.ok(INTERVIEW.equals(await readDownload(INTERVIEW_NAME)));
});
