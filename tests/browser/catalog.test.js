// A maintainer with a mirror imports a disk, and checks the health of its catalog.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, before, test } from "node:test";
import { checkLayout, clickButton, findRow, openView, useBrowser } from "./support/browser.js";
import { createLine } from "./support/network.js";

const openPage = useBrowser();
let nodes, node, directory;

before(async () => {
  [node] = nodes = await createLine(2);
  const contents = { "<b>1.mp3": "first", "2.mp3": "second", "3.mp3": "third" };
  const files = Object.entries(contents).map(([name, input]) => {
    const hash = execFileSync("b3sum", ["--no-names"], { input }).toString().trim();
    return { hash, name, size: input.length };
  });
  directory = await node.writeFiles({ "<b>1.mp3": "FIRST", "2.mp3": "second" });
  const link = await node.runCommand("catalog", "create", "Архив", "--planned-gb", "0.1");
  await node.sendRequest("POST", "catalogs/add", { files });
  await node.runCommand("mirror", "quota", "1");
  await node.runCommand("mirror", "follow", link);
});
after(() => Promise.all(nodes.map((node) => node.destroy())));

test("an import names a damaged file, and the check then finds one copy", async () => {
  const page = await openPage(node);
  await openView(page, "settings");
  await clickButton(page, "Import from a disk");
  await page.getByRole("dialog").getByRole("textbox").fill(directory);
  await clickButton(page.getByRole("dialog"), "Import");
  await page.getByText("The import has finished. Imported files: 1").waitFor({ timeout: 90_000 });
  await page.getByText(/Damaged, or another file.*<b>1\.mp3/).scrollIntoViewIfNeeded();
  await page.getByText(/1 copy in/).waitFor();
  await checkLayout(page, "mirror-import");

  await clickButton(page, "Count the copies");
  await page.getByText("Sampled files of “Архив”: 3 of 3.").waitFor({ timeout: 120_000 });
  await page.getByText("No copy: <b>1.mp3").waitFor();
  await page.getByText("One copy: 2.mp3").scrollIntoViewIfNeeded();
  assert.match(await page.getByRole("table").innerText(), /^0\s+1\s/m);
  await checkLayout(page, "catalog-health");

  const narrowPage = await openPage(node, { locale: "ru", viewport: { width: 360, height: 1400 } });
  await openView(narrowPage, "settings");
  await narrowPage.getByText("Импорт завершён.").waitFor();
  await narrowPage.getByText("Одна копия: 2.mp3").waitFor();
  await narrowPage.getByText("Состояние вашего каталога").scrollIntoViewIfNeeded();
  await checkLayout(narrowPage, "catalog-health-ru");
});

test("an import names a quota that is too small for the catalog", async () => {
  await node.runCommand("mirror", "quota", "0.00001");
  await assert.rejects(node.runCommand("mirror", "import", directory));
  const page = await openPage(node);
  await openView(page, "settings");
  await page.getByText("that fit into the mirror’s space: 2.").waitFor();
  const narrowPage = await openPage(node, { locale: "ru", viewport: { width: 360, height: 1400 } });
  await openView(narrowPage, "settings");
  await narrowPage.getByText("помещаются в место для зеркала: 2.").scrollIntoViewIfNeeded();
  await checkLayout(narrowPage, "mirror-import-quota-ru");
});

test("stopping to share a listed file asks what becomes of its entry", async (context) => {
  const [holder] = await createLine(1);
  context.after(() => holder.destroy());
  const share = await holder.writeFiles({ "<i>a.mp3": "a", "b.mp3": "b" });
  await holder.runCommand("share", "add", share);
  await holder.runCommand("catalog", "create", "Архив", "--planned-gb", "0.1");
  const { files } = await holder.sendRequest("GET", "library");
  await holder.sendRequest("POST", "catalogs/add", { links: files.map(({ hash }) => hash) });
  const countListedFiles = async () =>
    (await holder.sendRequest("GET", "catalogs")).catalogs[0].file_count;

  const page = await openPage(holder);
  const dialog = page.getByRole("dialog");
  await openView(page, "library");
  await clickButton(findRow(page, "<i>a.mp3"), "Stop offering");
  await clickButton(dialog, "Stop sharing");
  await dialog.getByText("In “Архив”, unlist <i>a.mp3").waitFor();
  await checkLayout(page, "catalog-review");
  assert.equal(await countListedFiles(), 2);
  await dialog.getByLabel("Your decision").selectOption("apply");
  await clickButton(dialog, "Confirm");
  await dialog.getByText("The catalog is changed.").waitFor();
  assert.equal(await countListedFiles(), 1);

  await holder.sendRequest("POST", "shares/remove", { path: share });
  const narrowPage = await openPage(holder, {
    locale: "ru",
    viewport: { width: 360, height: 900 },
  });
  const alert = narrowPage.getByText("В вашем каталоге остались файлы");
  await alert.waitFor();
  await checkLayout(narrowPage, "catalog-alert-ru");
  await clickButton(narrowPage, "Решить");
  await narrowPage.getByLabel("Ваше решение").selectOption("keep");
  await checkLayout(narrowPage, "catalog-review-ru");
  await clickButton(narrowPage, "Подтвердить");
  await alert.waitFor({ state: "hidden" });
  assert.equal(await countListedFiles(), 1);
});
