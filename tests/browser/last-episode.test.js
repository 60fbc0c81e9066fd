// Deleting the only downloaded episode of a programme leaves no name, and brings nothing back.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { ENGLISH } from "../../crates/vesna/web/locales/en.js";
import { clickButton, findRow, openView, useBrowser } from "./support/browser.js";
import { createLine, createWave } from "./support/network.js";

const openPage = useBrowser();

test("a programme without files has no names and no retry, and can be deleted", async (context) => {
  const [node, publisher] = await createLine(2);
  context.after(() => Promise.all([node.destroy(), publisher.destroy()]));
  const files = { "Interview.wav": createWave(1, 301), "Other.wav": createWave(1, 302) };
  await publisher.shareFiles(files);
  const request = { path: await publisher.writeFiles({}), title: "Evening", sign: true };
  const { stable_link } = await publisher.sendRequest("POST", "collections/create", request);
  await node.runCommand("get", stable_link, "--only", "Interview.wav");
  const hasText = async (text) =>
    (await readFile(join(node.dataDirectory, "state.vesna"))).includes(text);
  assert.ok(await hasText("Interview"));

  const page = await openPage(node);
  const dialog = page.getByRole("dialog");
  await openView(page, "downloads");
  await clickButton(page, ENGLISH["downloads.showFiles"]);
  await clickButton(page.locator(".row.member"), ENGLISH["downloads.delete"]);
  await clickButton(dialog, ENGLISH["downloads.delete"]);
  await dialog.waitFor({ state: "hidden" });
  const row = findRow(page, ENGLISH["downloads.emptied"]);
  await row.waitFor();
  assert.ok(!(await hasText("Interview")));
  assert.equal(await row.locator(".error").count(), 0);
  assert.equal(await row.getByRole("button", { name: ENGLISH["downloads.retry"] }).count(), 0);

  await clickButton(row, ENGLISH["downloads.delete"]);
  await clickButton(dialog, ENGLISH["downloads.delete"]);
  await page.getByText(ENGLISH["downloads.none"]).waitFor();
});
