// What the player remembers, and what it does when its download is interrupted.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  PHONE,
  checkLayout,
  clickButton,
  findRow,
  openView,
  setHidden,
  submitSearch,
  useBrowser,
} from "./support/browser.js";
import { createWave, waitUntil } from "./support/network.js";
import { DURATION_SECONDS, seekTo, useSlowNetwork, waitForAudio } from "./support/streams.js";

const NAME = "Concert.mp3";

const openPage = useBrowser();
const network = useSlowNetwork(["mp3"]);
let page;

/** Makes the handlers of the media keys callable, since a headless browser gets no such key. */
function exposeMediaKeys(page) {
  return page.addInitScript(() => {
    const { mediaSession } = navigator;
    const setActionHandler = mediaSession.setActionHandler.bind(mediaSession);
    window.mediaKeys = {};
    mediaSession.setActionHandler = (action, handler) => {
      setActionHandler(action, (window.mediaKeys[action] = handler));
    };
  });
}

function findPlayer() {
  return page.getByRole("region", { name: "Player" });
}

function getMediaProperty(name) {
  return page.locator("video").evaluate((media, name) => media[name], name);
}

async function getDownload() {
  return (await network.listeners.mp3.sendRequest("GET", "downloads")).downloads[0];
}

function waitForPosition(seconds) {
  return waitUntil(`the stored position follows ${seconds} s`, async () => {
    const position = (await getDownload()).playback?.position_s;
    return position >= seconds && position < seconds + 60;
  });
}

test("the speed and the media keys control a recording that is arriving", async () => {
  page = await openPage(network.listeners.mp3, { prepare: exposeMediaKeys });
  await submitSearch(page, "concert");
  await clickButton(findRow(page, NAME), "Play");
  await waitForAudio(page, 0);
  await checkLayout(page, "player-stream");
  await page.getByRole("combobox", { name: "Speed" }).selectOption("1.5");
  assert.equal(await getMediaProperty("playbackRate"), 1.5);
  await page.getByRole("combobox", { name: "Speed" }).selectOption("1");

  const pressKey = (action) => page.evaluate((action) => window.mediaKeys[action]({}), action);
  await pressKey("pause");
  const startSeconds = await getMediaProperty("currentTime");
  for (const action of ["seekforward", "nexttrack", "seekbackward"]) await pressKey(action);
  assert.equal(Math.round((await getMediaProperty("currentTime")) - startSeconds), 15);
  await pressKey("play");
  assert.equal(await getMediaProperty("paused"), false);
  assert.equal(await page.evaluate(() => navigator.mediaSession.metadata), null);
});

test("a seek waits out a restart of the relay, and says why", async () => {
  await network.relay.stop();
  await seekTo(page, 2100);
  await findPlayer().getByText("No entry friend is online").waitFor();
  await network.relay.start();
  await waitForAudio(page, 2100);
});

test("a paused download ends the stream with its cause, and Play resumes both", async () => {
  await network.listeners.mp3.sendRequest("POST", `downloads/${(await getDownload()).id}/pause`);
  await seekTo(page, 1800);
  await findPlayer().getByText("The download is paused").waitFor();
  assert.equal((await getDownload()).playback.is_played, false);
  await clickButton(findPlayer(), "Play");
  await findPlayer().getByText("The download is paused").waitFor({ state: "hidden" });
  await waitForAudio(page, 1800);
});

test("the first page continues a recording after a reload and after a restart", async () => {
  await clickButton(findPlayer(), "Forward 15 seconds");
  await page.reload();
  await waitForPosition(1815);
  await page.close();
  const listener = network.listeners.mp3;
  await listener.stop();
  await listener.start();

  const phone = await openPage(listener, { locale: "ru-RU", viewport: PHONE });
  await clickButton(findRow(phone, "остановились на"), "Продолжить");
  await waitForAudio(phone, 1815);
  await checkLayout(phone, "player-continue-phone");
  await phone.close();
  page = await openPage(listener);
  await findRow(page, NAME)
    .getByText(/stopped at 3\d:\d\d of (39|40):\d\d/)
    .waitFor();
  await checkLayout(page, "player-continue");
  await clickButton(findRow(page, NAME), "Continue");
  await waitForAudio(page, (await getDownload()).playback.position_s);
  const storage = await page.evaluate(async () => [
    ...Object.keys(localStorage).filter((key) => !key.includes("language")),
    ...Object.keys(sessionStorage),
    ...(await indexedDB.databases()),
  ]);
  assert.deepEqual(storage, ["login-code"]);
});

test("a paused player goes on from where another one has stopped", async () => {
  await clickButton(findPlayer(), "Pause");
  const pausedAt = Math.floor(await getMediaProperty("currentTime"));
  await waitUntil("the pause is stored", async () => {
    return (await getDownload()).playback.position_s === pausedAt;
  });
  const { hash } = await getDownload();
  await network.listeners.mp3.sendRequest("PUT", `playback/${hash}`, { position_s: 2100 });
  await clickButton(findPlayer(), "Play");
  await waitForAudio(page, 2100);
});

test("playback goes on by itself when its source returns after a minute", async () => {
  await network.holder.stop();
  await seekTo(page, 1500);
  await findPlayer().getByText("This part has not arrived").waitFor({ timeout: 150_000 });
  await network.holder.start();
  await waitUntil("the download receives data", async () => !(await getDownload()).stall);
  await findPlayer().getByText("This part has not arrived").waitFor({ state: "hidden" });
  await waitForAudio(page, 1500);
});

test("the speed outlasts a reload", async () => {
  await page.getByRole("combobox", { name: "Speed" }).selectOption("1.5");
  await page.reload();
  await clickButton(findRow(page, NAME), "Continue");
  await waitUntil("audio plays", async () => !(await getMediaProperty("paused")));
  assert.equal(await getMediaProperty("playbackRate"), 1.5);
  await page.getByRole("combobox", { name: "Speed" }).selectOption("1");
});

test("the end marks a recording, and Delete erases the mark", async () => {
  await seekTo(page, DURATION_SECONDS - 2);
  await waitUntil("the recording ends", () => getMediaProperty("ended"));
  await page.getByText("Continue listening").waitFor({ state: "detached" });
  await openView(page, "downloads");
  const row = findRow(page, NAME);
  await row.getByText(/· listened/).waitFor();
  await network.listeners.mp3.sendRequest("PATCH", "settings", { download_limit_kbit: null });
  await clickButton(row, "Mark as not listened");
  await clickButton(row, "Mark as listened");
  await row.getByText(/intact.+listened/).waitFor();
  await checkLayout(page, "player-downloads");

  const { hash } = await getDownload();
  await clickButton(row, "Delete");
  await clickButton(page.getByRole("dialog"), "Delete");
  await row.waitFor({ state: "detached" });
  await network.listeners.mp3.sendRequest("PATCH", "settings", { download_limit_kbit: 500 });
  const { download } = await network.listeners.mp3.sendRequest("POST", "playback", {
    hash,
    name: NAME,
  });
  assert.equal(download.playback, null);
});

test("cancelling a download closes its player", async () => {
  await page.reload();
  const row = findRow(page, NAME);
  await clickButton(row, "Play");
  await waitForAudio(page, 0);
  await row.getByText(/left/).waitFor();
  await clickButton(row, "Cancel download");
  await clickButton(page.getByRole("dialog"), "Cancel download");
  await page.getByText(NAME).first().waitFor({ state: "detached" });
  assert.ok(await findPlayer().isHidden());
});

test("a deletion in a terminal closes the player", async () => {
  await submitSearch(page, "concert");
  await clickButton(findRow(page, NAME), "Play");
  await waitForAudio(page, 0);
  await clickButton(findPlayer(), "Pause");
  await network.listeners.mp3.runCommand("download", "delete", String((await getDownload()).id));
  await findPlayer().waitFor({ state: "hidden" });
  assert.equal(await getMediaProperty("src"), "");
});

test("a hidden tab drops what it has buffered when the node stops, as in a wipe", async () => {
  const listener = network.listeners.mp3;
  await listener.shareFiles({ "Tone.wav": createWave(300) });
  await openView(page, "library");
  await clickButton(findRow(page, "Tone.wav"), "Play");
  await waitForAudio(page, 0);
  await clickButton(findPlayer(), "Pause");
  await setHidden(page, true);
  await listener.stop();
  await waitUntil("the media has no source", async () => (await getMediaProperty("src")) === "");
});
