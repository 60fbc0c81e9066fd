// The wipe asks before it deletes a file that may be the user's own.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { rename, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { ENGLISH } from "../../crates/vesna/web/locales/en.js";
import { checkLayout, clickButton, openView, useBrowser } from "./support/browser.js";
import { createLine, createWave, waitUntil } from "./support/network.js";

const openPage = useBrowser();

for (const isConfirmed of [false, true]) {
  test(`an original in a download's place is ${isConfirmed ? "deleted" : "kept"}`, async (context) => {
    const [node, source] = await createLine(2);
    context.after(() => Promise.all([node.destroy(), source.destroy()]));
    const content = createWave(1);
    const originalPath = join(node.dataDirectory, "original.wav");
    await writeFile(originalPath, content);
    await source.shareFiles({ "Talk.wav": content });
    const { files } = await source.sendRequest("GET", "library");
    await node.sendRequest("POST", "downloads", { hash: files[0].hash });
    const getDownload = async () => (await node.sendRequest("GET", "downloads")).downloads[0];
    await waitUntil("the completion", async () => (await getDownload()).state === "completed");
    const { path } = await getDownload();
    await rename(originalPath, path);
    // A request for the list checks the files.
    await getDownload();

    const page = await openPage(node);
    await openView(page, "settings");
    await clickButton(page, ENGLISH["wipe.open"]);
    await page.getByLabel(ENGLISH["wipe.downloads"]).check();
    const dialog = page.getByRole("dialog");
    await dialog.getByText(path).waitFor();
    await checkLayout(page, "wipe-unproven");
    await page.getByLabel(ENGLISH["wipe.unproven"]).setChecked(isConfirmed);
    await clickButton(dialog, ENGLISH["wipe.confirm"]);
    const heading = ENGLISH[isConfirmed ? "gate.wiped" : "wipe.incomplete"];
    await page.getByRole("heading", { name: heading }).waitFor();
    assert.equal(existsSync(path), !isConfirmed);
  });
}
