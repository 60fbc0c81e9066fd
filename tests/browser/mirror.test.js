// A user agrees to a mirror in the first-run steps, and chooses its catalog in the settings.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { checkLayout, clickButton, openView, useBrowser } from "./support/browser.js";
import { TestNode } from "./support/network.js";

const openPage = useBrowser();
let node;

before(async () => (node = await TestNode.create()));
after(() => node.destroy());

test("the mirror needs a quota and consent, and turning it off needs confirmation", async () => {
  const page = await openPage(node);
  await clickButton(page, "Set up a mirror");
  await page.getByText("may be illegal where you live").waitFor();
  await page.getByLabel("Disk space, GB").fill("a lot");
  await clickButton(page, "I agree");
  await page.getByText("must be a number of gigabytes").waitFor();
  await checkLayout(page, "mirror-consent");
  await page.getByLabel("Disk space, GB").fill("0,5 GB");
  assert.ok(!(await page.getByLabel("Also pass on my own downloads").isChecked()));
  await page.getByLabel("Also pass on my own downloads").check();
  await clickButton(page, "I agree");
  await page.getByRole("dialog").waitFor({ state: "detached" });

  await openView(page, "settings");
  await page.getByText(/0 copies in .* of 500\sMB/).waitFor();
  await page.getByText("It copies nothing until you choose a catalog.").waitFor();
  await clickButton(page, "Change the space or the catalog");
  await page.getByLabel("Link of the catalog").fill("the archive");
  await clickButton(page, "I agree");
  await page.getByRole("dialog").getByRole("alert").getByText(/link/).waitFor();
  const link = await node.runCommand("catalog", "create", "<b>Архив</b>", "--planned-gb", "1");
  await page.getByLabel("Link of the catalog").fill(`Follow this: ${link}`);
  await clickButton(page, "I agree");
  await page.getByText("It follows the catalog “<b>Архив<-b>”").waitFor({ timeout: 60_000 });
  await checkLayout(page, "mirror-settings");
  const findShareCheckbox = (checked) =>
    page.getByRole("checkbox", { name: "Share what I download", checked });
  await findShareCheckbox(true).waitFor();
  await clickButton(page, "Turn off");
  assert.match(
    await page.getByRole("dialog").innerText(),
    /“Share what I download” is turned off too. Your own files stay/,
  );
  await clickButton(page.getByRole("dialog"), "Turn off");
  await page.getByText("The mirror is off.").waitFor();
  await findShareCheckbox(false).waitFor();
});

test("deleting unlisted copies is not proposed while the catalog is revoked", async () => {
  const status = await node.sendRequest("GET", "mirror");
  for (const is_revoked of [false, true]) {
    const file_count = is_revoked ? null : 1;
    const catalog = { link: "", title: "Archive", updated_at_unix_s: 0, file_count, is_revoked };
    const json = { ...status, quota_bytes: 1e9, copy_count: 9, unlisted_count: 9, catalog };
    const prepare = (page) => page.route("**/api/mirror", (route) => route.fulfill({ json }));
    const page = await openPage(node, { prepare });
    await openView(page, "settings");
    await page.getByText("“Archive”").waitFor();
    const button = page.getByRole("button", { name: "Delete unlisted copies" });
    assert.equal(await button.isVisible(), !is_revoked);
  }
});

test("the card follows an eviction, and an emptied link is refused", async () => {
  const status = await node.sendRequest("GET", "mirror");
  const catalog = { link: "vesna:a/b", title: "Archive", updated_at_unix_s: 0, file_count: 7 };
  const sizes = { quota_bytes: 1e7, capacity_bytes: 1e7, used_bytes: 2e7 };
  const json = { ...status, ...sizes, copy_count: 7, is_idle: true, catalog };
  const prepare = (page) => page.route("**/api/mirror", (route) => route.fulfill({ json }));
  const page = await openPage(node, { prepare });
  await openView(page, "settings");
  await page.getByText(/7 copies in/).waitFor();
  await clickButton(page, "Change the space or the catalog");
  await page.getByLabel("Link of the catalog").fill("");
  await clickButton(page, "I agree");
  await page.getByText("To follow none, turn the mirror off").waitFor();
  Object.assign(json, { used_bytes: 9e6, copy_count: 3 });
  // An idle mirror is polled every 60 s.
  await page.getByText(/3 copies in/).waitFor({ timeout: 45_000 });
});

test("a refused link lowers no quota, and a refused quota follows no link", async () => {
  await node.runCommand("mirror", "quota", "2");
  const link = await node.runCommand("catalog", "create", "Second", "--planned-gb", "1");
  const page = await openPage(node);
  const quotasAtLookup = [];
  await page.route("**/api/mirror/follow", async (route) => {
    quotasAtLookup.push((await node.sendRequest("GET", "mirror")).quota_bytes);
    await route.fulfill({ status: 400, json: { code: "invalid_input", message: "refused link" } });
  });
  await openView(page, "settings");
  await clickButton(page, "Change the space or the catalog");
  await page.getByLabel("Link of the catalog").fill(link);
  await page.getByLabel("Disk space, GB").fill("5000000");
  await clickButton(page, "I agree");
  await page.locator("dialog .error p").first().waitFor();
  await page.getByLabel("Disk space, GB").fill("0.5");
  await clickButton(page, "I agree");
  await page.getByText("refused link").waitFor();
  assert.deepEqual(quotasAtLookup, [2e9]);
  assert.equal((await node.sendRequest("GET", "mirror")).quota_bytes, 2e9);
});

test("a new catalog and its quota are one request", async () => {
  await node.runCommand("mirror", "quota", "2");
  const link = await node.runCommand("catalog", "create", "Third", "--planned-gb", "1");
  const page = await openPage(node);
  const writes = [];
  page.on("request", (request) => {
    const { pathname } = new URL(request.url());
    if (request.method() !== "GET" && /mirror|settings/.test(pathname)) writes.push(pathname);
  });
  await openView(page, "settings");
  await clickButton(page, "Change the space or the catalog");
  await page.getByLabel("Link of the catalog").fill(link);
  await page.getByLabel("Disk space, GB").fill("0.5");
  await clickButton(page, "I agree");
  await page.getByRole("dialog").waitFor({ state: "detached" });
  assert.equal((await node.sendRequest("GET", "mirror")).quota_bytes, 5e8);
  assert.deepEqual(writes, ["/api/mirror/follow"]);
});

test("a mirror that waits for its catalog is shown as starting, and so is its failure", async () => {
  await node.runCommand("mirror", "quota", "0");
  let endLookup;
  const lookup = new Promise((resolve) => (endLookup = resolve));
  const holdRequest = (route) => lookup.then(() => route.continue());
  const prepare = (page) => page.route("**/api/mirror/follow", holdRequest);
  const page = await openPage(node, { prepare });
  await openView(page, "settings");
  await clickButton(page, "Set up a mirror");
  await page.getByLabel("Disk space, GB").fill("1");
  await page.getByLabel("Link of the catalog").fill("no link");
  await clickButton(page, "I agree");
  await page.getByRole("dialog").getByText("looking for the catalog").waitFor();
  await page.keyboard.press("Escape");
  await page.getByRole("dialog").waitFor({ state: "detached" });
  await page.getByText("looking for the catalog").waitFor();
  endLookup();
  await page.locator(".toast").getByText(/link/).first().waitFor();
  await page.getByText("The mirror is off.").waitFor();
});
