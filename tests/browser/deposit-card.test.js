// What the page says about a custodian right after a change of the library.

import { after, before, test } from "node:test";
import { ENGLISH } from "../../crates/vesna/web/locales/en.js";
import { clickButton, openView, useBrowser } from "./support/browser.js";
import { createLine, createWave, waitUntil } from "./support/network.js";

const openPage = useBrowser();
let publisher, custodian;

before(async () => {
  [publisher, custodian] = await createLine(2);
  await custodian.runCommand("mirror", "quota", "1");
  await publisher.runCommand("deposit", "request", "Boris");
  await waitUntil(
    "the request arrives",
    async () => (await custodian.sendRequest("GET", "deposits")).requests.length > 0,
  );
  await custodian.runCommand("deposit", "accept", "Anna", "--quota-gb", "1");
});
after(() => Promise.all([publisher, custodian].map((node) => node.destroy())));

async function getDeposit() {
  return (await publisher.sendRequest("GET", "deposits")).own;
}

test("a cancelled episode that the offline custodian still has is reported without a poll", async () => {
  await publisher.shareFiles({ "Эфир 1.wav": createWave(1) });
  await waitUntil(
    "the backlog is released",
    async () => (await getDeposit()).released.file_count === 1,
  );
  const directory = await publisher.writeFiles({ "Эфир 2.wav": createWave(2) });
  await publisher.runCommand(
    "publish",
    `${directory}/Эфир 2.wav`,
    "--at",
    "in 72h",
    "--title",
    "Эфир",
  );
  await waitUntil(
    "the episode is stored",
    async () => (await getDeposit()).waiting.file_count === 2,
  );
  await custodian.stop();
  await waitUntil("the custodian is offline", async () => (await getDeposit()).state === "offline");

  // The deposit's poll, every 5 s, never fires.
  const prepare = (page) =>
    page.addInitScript(() => {
      const setTimer = globalThis.setTimeout;
      globalThis.setTimeout = (callback, delayMs) =>
        delayMs === 5000 ? 0 : setTimer(callback, delayMs);
    });
  const page = await openPage(publisher, { prepare });
  await openView(page, "library");
  await page.getByText("not released yet: 2").waitFor();
  await clickButton(page, ENGLISH["publish.title"]);
  const dialog = page.getByRole("dialog");
  await clickButton(dialog, ENGLISH["publish.cancel"]);
  await dialog.getByText(ENGLISH["deposit.notArrived"]).waitFor();
  await page.keyboard.press("Escape");
  await dialog.waitFor({ state: "detached" });
  await page.getByText(ENGLISH["deposit.notArrived"]).waitFor();
});
