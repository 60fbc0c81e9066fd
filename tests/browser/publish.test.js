// Publishing an episode at a given time.

import assert from "node:assert/strict";
import { copyFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { checkLayout, clickButton, openView, useBrowser } from "./support/browser.js";
import { createLine, createWave, waitUntil } from "./support/network.js";

const SAMPLE = "../../crates/vesna-store/tests/samples/disclosures/picture.mp3";

const openPage = useBrowser();
let node, friend;

before(async () => {
  [node, friend] = await createLine(2);
  const directory = await node.writeFiles({ "1.wav": createWave(1, 301) });
  await node.runCommand("share", "add", directory);
  await node.runCommand("collection", "create", directory, "--sign", "--title", "Эфир");
  await copyFile(new URL(SAMPLE, import.meta.url), join(directory, "<b>2.mp3"));
  await waitUntil("the file is read", async () => {
    const { omissions } = await node.sendRequest("GET", "shares/omissions");
    return omissions[0]?.reason === "unreviewed";
  });
});
after(() => Promise.all([node.destroy(), friend.destroy()]));

test("an episode gets a time after a review of its picture, and is withdrawn", async () => {
  const page = await openPage(node);
  const dialog = page.getByRole("dialog");
  const listPublications = async () => (await node.sendRequest("GET", "publications")).publications;
  await openView(page, "library");
  await clickButton(page, "Publish an episode");
  await dialog.getByLabel("Recording").selectOption({ index: 1 });
  await dialog.getByLabel("Time").fill("soon");
  await clickButton(dialog, "Publish");
  await dialog.getByText("“soon” is not a time").waitFor();
  await dialog.getByLabel("Time").fill("tomorrow 18:00 UTC");
  await clickButton(dialog, "Publish");
  await dialog.getByText("Embedded picture").waitFor();
  assert.deepEqual(await listPublications(), []);
  await clickButton(dialog, "Accept and publish");
  await dialog.getByText("Vesna must run on this computer then").waitFor();
  assert.equal((await listPublications())[0].release_unix_s % 86_400, 18 * 3600);

  await clickButton(dialog, "Close");
  await clickButton(page, "Publish an episode");
  assert.equal(await dialog.locator(".row-title").innerText(), "<b>2.mp3");
  await checkLayout(page, "publish");
  await clickButton(dialog, "Withdraw");
  await dialog.locator(".row-title").waitFor({ state: "detached" });
  assert.deepEqual(await listPublications(), []);
});

test("a recording that is being written is not reported as absent", async () => {
  const page = await openPage(node);
  const json = { omissions: [{ path: "/radio/3.mp3", reason: "being_written" }] };
  await openView(page, "library");
  await page.route("**/api/shares/omissions?*", (route) => route.fulfill({ json }));
  await clickButton(page, "Publish an episode");
  await page.getByRole("dialog").getByText("is being written").waitFor();
  assert.equal(await page.getByText("There is no new recording").count(), 0);
});

test("no recording is chosen beforehand, and a withdrawn one is labelled", async () => {
  const page = await openPage(node);
  const dialog = page.getByRole("dialog");
  const [{ path }] = (await node.sendRequest("GET", "shares/omissions")).omissions;
  await node.runCommand("share", "remove", path);
  await openView(page, "library");
  await clickButton(page, "Publish an episode");
  const list = dialog.getByLabel("Recording");
  assert.equal(await list.inputValue(), "");
  assert.equal(await list.evaluate((element) => element.form.checkValidity()), false);
  assert.match(await list.locator("option").last().innerText(), /^<b>2\.mp3 \(.+\)$/);
  await list.selectOption({ index: 1 });
  await clickButton(dialog, "Publish");
  await dialog.getByText("Listeners can get it now").waitFor();
  assert.equal(await dialog.locator(".row-title").innerText(), "<b>2.mp3");
});
