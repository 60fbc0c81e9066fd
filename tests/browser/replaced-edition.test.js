// The page's commands on a collection whose edition or files have changed since it was shown.

import assert from "node:assert/strict";
import { readdir, rename } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { clickButton, findRow, openView, useBrowser } from "./support/browser.js";
import { createLine, createWave } from "./support/network.js";

const openPage = useBrowser();
let listener, publisher;

before(async () => {
  [listener, publisher] = await createLine(2);
});
after(() => Promise.all([listener, publisher].map((node) => node.destroy())));

/** Adds the episode `number`, signs the next edition, and returns its stable link. */
async function publishEpisode(number) {
  const path = await publisher.writeFiles({ [`${number}.wav`]: createWave(1, 300 + number) });
  await publisher.runCommand("share", "add", path);
  const body = { path, title: "News", sign: true };
  return (await publisher.sendRequest("POST", "collections/create", body)).stable_link;
}

async function openLink(link) {
  const page = await openPage(listener, { link });
  await page.getByText("Press Search to open this link.").waitFor();
  await clickButton(page, "Search");
  return page;
}

test("an episode of a list that was replaced while it was shown is fetched", async () => {
  const page = await openLink(await publishEpisode(1));
  await findRow(page, "1.wav").waitFor();
  await publishEpisode(2);
  await clickButton(findRow(page, "1.wav"), "Download");
  await findRow(page, "1.wav").getByText("downloaded").waitFor();
  await findRow(page, "2.wav").waitFor();
  const { downloads } = await listener.sendRequest("GET", "downloads");
  assert.deepEqual(downloads.map(({ name }) => name).sort(), ["1.wav", "News"]);
  await page.close();
});

test("Delete counts the files that were taken off the list, and names each once", async () => {
  const directory = await listener.runCommand("get", await publishEpisode(3), "--all");
  const { downloads } = await listener.sendRequest("GET", "downloads");
  const { id } = downloads.find(({ name }) => name === "2.wav");
  await listener.runCommand("download", "cancel", String(id));
  assert.equal((await readdir(directory)).length, 3);
  const page = await openPage(listener);
  await openView(page, "downloads");
  await clickButton(findRow(page, "News"), "Delete");
  const dialog = page.getByRole("dialog");
  await dialog.getByText("will be deleted from this computer").waitFor();
  assert.match(await dialog.innerText(), /3 files will be deleted/);
  assert.equal(await dialog.getByText(/\d\.wav$/).count(), 3);
  assert.doesNotMatch(await dialog.innerText(), /also here/);
  await page.close();
});

test("the clicked episode is fetched although the next edition reuses its name", async () => {
  const page = await openLink(await publishEpisode(4));
  await findRow(page, "4.wav").waitFor();
  const path = await publisher.writeFiles({});
  await rename(join(path, "4.wav"), join(path, "5.wav"));
  await publisher.writeFiles({ "4.wav": createWave(1, 500) });
  await publishEpisode(6);
  await clickButton(findRow(page, "4.wav"), "Download");
  await findRow(page, "5.wav").getByText("downloaded").waitFor();
  const { downloads } = await listener.sendRequest("GET", "downloads");
  assert.ok(downloads.every(({ name }) => name !== "4.wav"));
  await page.close();
});

test("two episodes of a replaced list are fetched after the tab is closed", async () => {
  await publishEpisode(7);
  const page = await openLink(await publishEpisode(8));
  await findRow(page, "8.wav").waitFor();
  const link = await publishEpisode(9);
  for (const name of ["7.wav", "8.wav"]) await clickButton(findRow(page, name), "Download");
  // The successor is known only after 11 s.
  await page.waitForTimeout(6000);
  await page.close();
  const otherPage = await openLink(link);
  for (const name of ["7.wav", "8.wav"]) {
    await findRow(otherPage, name).getByText("downloaded").waitFor();
  }
  await otherPage.close();
});
