// A publisher asks in English, and its custodian agrees in Russian.

import assert from "node:assert/strict";
import { mkdir, readFile, rename, rm } from "node:fs/promises";
import { after, before, test } from "node:test";
import { ENGLISH } from "../../crates/vesna/web/locales/en.js";
import { RUSSIAN } from "../../crates/vesna/web/locales/ru.js";
import {
  PHONE,
  checkLayout,
  clickButton,
  findRow,
  openView,
  useBrowser,
} from "./support/browser.js";
import { createHit } from "./support/mock-api.js";
import { createLine, createWave, waitUntil } from "./support/network.js";

const openPage = useBrowser();
let publisher, custodian, page, custodianPage;

before(async () => {
  [publisher, custodian] = await createLine(2);
  await custodian.runCommand("mirror", "quota", "1");
});
after(() => Promise.all([publisher, custodian].map((node) => node.destroy())));

function confirmDialog(page, label) {
  return clickButton(page.getByRole("dialog"), label);
}

test("sharing proposes a custodian, who agrees to the risk and sees no name", async () => {
  page = await openPage(publisher, { timezoneId: "Europe/Moscow" });
  custodianPage = await openPage(custodian, { locale: "ru-RU", viewport: PHONE });
  await publisher.writeFiles({ "<b>Эфир 1.wav": createWave(1) });
  await openView(page, "library");
  await clickButton(page, ENGLISH["shares.add"]);
  await clickButton(page, "Recordings");
  await clickButton(page, ENGLISH["shares.next"]);
  await page.getByRole("dialog").getByText("can confirm that in minutes").waitFor();
  await checkLayout(page, "deposit-proposal");
  await confirmDialog(page, ENGLISH["deposit.request"]);
  await clickButton(page, ENGLISH["deposit.ask"]);
  await page.getByText(ENGLISH["deposit.servedByCustodian"]).waitFor();
  await confirmDialog(page, ENGLISH["shares.submit"]);
  await page.getByText(`Boris. ${ENGLISH["deposit.state.not_accepted"]}`).waitFor();
  await page.getByText("Not with the custodian yet: 1").waitFor();

  await custodianPage.getByRole("link", { name: RUSSIAN["deposit.details"] }).click();
  await clickButton(custodianPage, RUSSIAN["custody.accept"]);
  await custodianPage.getByText(RUSSIAN["custody.risk"]).waitFor();
  await custodianPage.getByLabel(RUSSIAN["mirror.quota"]).fill("2");
  await confirmDialog(custodianPage, RUSSIAN["mirror.agree"]);
  await custodianPage.getByText("не больше объёма зеркала: 1 ГБ").waitFor();
  await custodianPage.getByLabel(RUSSIAN["mirror.quota"]).fill("0,5");
  await confirmDialog(custodianPage, RUSSIAN["mirror.agree"]);
  await findRow(custodianPage, "Anna").getByText("Файлов: 1").waitFor();
  assert.doesNotMatch(await custodianPage.locator("body").innerText(), /Эфир/);
  await checkLayout(custodianPage, "deposit-custodian");
  await page.getByText("Released: 1").waitFor();
});

test("a later recording waits, and releasing it now needs confirmation", async () => {
  await clickButton(page, ENGLISH["deposit.schedule"]);
  await page.getByLabel(ENGLISH["deposit.daily"]).check();
  await page.getByLabel(ENGLISH["deposit.time"]).fill("01:30");
  await confirmDialog(page, ENGLISH["deposit.saveSchedule"]);
  await page.getByText(/Next release: .* 1:30\sAM/).waitFor();
  await publisher.runCommand("deposit", "schedule");

  await publisher.shareFiles({ "Эфир 2.wav": createWave(2) });
  await page.getByText("not released yet: 1").waitFor();
  await checkLayout(page, "deposit-publisher");
  await clickButton(page, ENGLISH["deposit.files"]);
  const dialog = page.getByRole("dialog");
  await dialog.getByText("<b>Эфир 1.wav").waitFor();
  assert.match(await dialog.innerText(), /Эфир 2.wav\s+.* waits for its release/);
  await confirmDialog(page, ENGLISH["common.close"]);
  await clickButton(page, ENGLISH["deposit.release"]);
  await dialog.getByText("you are online now").waitFor();
  await confirmDialog(page, ENGLISH["deposit.release"]);
  await page.getByText("Released: 2").waitFor();
});

test("the old version of an edited recording is shown, saved and withdrawn", async () => {
  await publisher.shareFiles({ "Эфир 2.wav": createWave(3) });
  await page.getByText("Kept by the custodian and sent to nobody: 1").waitFor();
  await clickButton(page, ENGLISH["deposit.files"]);
  const download = page.waitForEvent("download");
  await confirmDialog(page, ENGLISH["deposit.file.recover"]);
  assert.equal((await download).suggestedFilename(), "recording.wav");
  assert.deepEqual(await readFile(await (await download).path()), Buffer.from(createWave(2)));
  await confirmDialog(page, ENGLISH["deposit.file.withdraw"]);
  const confirmation = page.getByRole("dialog").filter({ hasText: "may be its only copy" });
  await clickButton(confirmation, ENGLISH["deposit.file.withdraw"]);
  await page.getByText(ENGLISH["deposit.file.missing"]).first().waitFor({ state: "hidden" });
  await confirmDialog(page, ENGLISH["common.close"]);
});

test("a deleted recording is served again once it is pinned", async () => {
  await publisher.shareFiles({ "Эфир 3.wav": createWave(6) });
  await page.getByText("not released yet: 2").waitFor();
  await publisher.runCommand("deposit", "release");
  await page.getByText("Released: 3").waitFor();
  const files = (await publisher.sendRequest("GET", "library")).files;
  await rm(files.find((file) => file.name === "Эфир 3.wav").path);
  await page.getByText("Released: 2").waitFor();
  await clickButton(page, ENGLISH["deposit.files"]);
  const row = findRow(page.getByRole("dialog"), "Эфир 3.wav");
  await clickButton(row, ENGLISH["deposit.file.pin"]);
  await clickButton(page.locator("dialog form"), ENGLISH["deposit.file.pin"]);
  await row.getByText(/released · gone from your library · pinned/).waitFor();
  await checkLayout(page, "deposit-files");
  await clickButton(row, ENGLISH["deposit.file.unpin"]);
  await row.getByText(ENGLISH["deposit.file.withheld"]).waitFor();
  await confirmDialog(page, ENGLISH["common.close"]);
  await publisher.runCommand("deposit", "withdraw", "--missing");
});

test("a file that goes missing while the dialog is open is not withdrawn", async () => {
  const getMissingCount = async () =>
    (await publisher.sendRequest("GET", "deposits")).own.missing.file_count;
  const replaceRecording = async (name, durationSeconds, expectedCount) => {
    await waitUntil(
      "the deposit is complete",
      async () => (await publisher.sendRequest("GET", "deposits")).own.state === "complete",
    );
    await publisher.shareFiles({ [name]: createWave(durationSeconds) });
    await waitUntil("the file is missing", async () => (await getMissingCount()) === expectedCount);
  };
  const confirmWithdrawal = async () => {
    const response = page.waitForResponse("**/api/deposits/own/missing");
    await confirmDialog(page, ENGLISH["deposit.withdraw"]);
    await response;
  };
  await replaceRecording("Эфир 2.wav", 4, 1);
  await clickButton(page, ENGLISH["deposit.withdraw"]);
  await page.getByRole("dialog").waitFor();
  await replaceRecording("<b>Эфир 1.wav", 5, 2);
  await confirmWithdrawal();
  assert.equal(await getMissingCount(), 2);
  await page.getByText(ENGLISH["error.missing_files_changed"]).waitFor();
  await confirmDialog(page, ENGLISH["common.back"]);
  await clickButton(page, ENGLISH["deposit.withdraw"]);
  await confirmWithdrawal();
  assert.equal(await getMissingCount(), 0);
});

test("a missing share says that the custodian still serves it", async () => {
  const [{ path }] = (await publisher.sendRequest("GET", "shares")).shares;
  // An absent disk leaves an empty mount point.
  await rename(path, `${path} absent`);
  await mkdir(path);
  const page = await openPage(publisher, { locale: "ru-RU", viewport: PHONE });
  await openView(page, "library");
  const warning = page.getByText(RUSSIAN["shares.missingStaysDeposited"]);
  await warning.waitFor();
  await checkLayout(page, "deposit-missing-share");
  await rename(`${path} absent`, path);
  await warning.waitFor({ state: "hidden" });
});

test("the list shows the previous page after the last page's only file is withdrawn", async () => {
  const files = Array.from({ length: 51 }, (_, index) =>
    createHit(index, `${index}.mp3`, { state: "released", is_missing: true }),
  );
  const page = await openPage(publisher);
  await page.route("**/api/deposits/own/files?*", (route) => {
    const offset = Number(new URL(route.request().url()).searchParams.get("offset"));
    return route.fulfill({
      json: { total_count: files.length, files: files.slice(offset, offset + 50) },
    });
  });
  await page.route("**/api/deposits/own/missing/*", (route) => {
    files.pop();
    return route.fulfill({ json: {} });
  });
  await openView(page, "library");
  await clickButton(page, ENGLISH["deposit.files"]);
  await confirmDialog(page, ENGLISH["pager.next"]);
  await clickButton(findRow(page, "50.mp3"), ENGLISH["deposit.file.withdraw"]);
  await clickButton(page.locator("dialog form"), ENGLISH["deposit.file.withdraw"]);
  await page.locator("dialog .pager").waitFor({ state: "hidden" });
  await findRow(page, "50.mp3").waitFor({ state: "detached" });
  assert.equal(await page.locator("dialog .row").count(), 50);
});

test("a deleted deposit starts again in both pages, and a request can be declined", async () => {
  await clickButton(custodianPage, RUSSIAN["custody.delete"]);
  await confirmDialog(custodianPage, RUSSIAN["custody.delete"]);
  await clickButton(page, ENGLISH["deposit.askAgain"]);
  await clickButton(custodianPage, RUSSIAN["custody.decline"]);
  await page.locator(".alerts").getByText(ENGLISH["deposit.state.declined"]).waitFor();
  await checkLayout(custodianPage, "deposit-declined");
  await clickButton(custodianPage, RUSSIAN["custody.restart"]);
  await custodianPage.getByLabel(RUSSIAN["mirror.quota"]).fill("0,5");
  await confirmDialog(custodianPage, RUSSIAN["mirror.agree"]);
  await page.getByText(ENGLISH["deposit.state.complete"]).waitFor();
  await findRow(custodianPage, "Anna").getByText("Файлов: 2").waitFor();
});

test("a deleted deposit is reported, and only the user makes the node serve", async () => {
  await clickButton(custodianPage, RUSSIAN["custody.delete"]);
  await confirmDialog(custodianPage, RUSSIAN["custody.delete"]);
  await page.locator(".alerts").getByText(ENGLISH["deposit.state.deleted"]).waitFor();
  await clickButton(page, ENGLISH["deposit.stop"]);
  await confirmDialog(page, ENGLISH["deposit.stop"]);
  await page.locator("main").getByText(ENGLISH["deposit.risk"]).waitFor();
  await custodianPage.getByText(RUSSIAN["custody.title"]).waitFor({ state: "hidden" });
});
