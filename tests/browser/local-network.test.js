// An offline friend's address, and the discovery of friends, on loopback.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { checkLayout, clickButton, openView, useBrowser } from "./support/browser.js";
import { createLine } from "./support/network.js";

const openPage = useBrowser();
let node, friend;

before(async () => {
  [node, friend] = await createLine(2);
  await friend.runCommand("stop");
});
after(() => Promise.all([node, friend].map((own) => own.destroy())));

test("an address is refused with its cause, or stored", async () => {
  const page = await openPage(node);
  const dialog = page.getByRole("dialog");
  await openView(page, "friends");
  await clickButton(page, "Enter address");
  await dialog.getByLabel("Address", { exact: true }).fill("<b>");
  await clickButton(dialog, "Connect");
  await dialog.getByText("“<b>” is not an address").waitFor();
  await checkLayout(page, "friend-address");
  await dialog.getByLabel("Address", { exact: true }).fill(" 127.0.0.2:9 ");
  await clickButton(dialog, "Connect");
  await dialog.waitFor({ state: "detached" });
  const { friends } = await node.sendRequest("GET", "friends");
  assert.equal(friends[0].typed_address, "127.0.0.2:9");
});

test("discovery is turned on after its warning, and off", async () => {
  const page = await openPage(node);
  const isEnabled = async () => (await node.sendRequest("GET", "settings")).lan_discovery;
  await openView(page, "friends");
  await clickButton(page, "Look for friends here");
  await page.getByText("can then see that you run Vesna").waitFor();
  assert.equal(await isEnabled(), false);
  await clickButton(page, "Turn on");
  await page.getByText("Looking for 10 minutes").waitFor();
  await clickButton(page, "Turn off");
  await page.getByText("Without the internet").waitFor();
  assert.equal(await isEnabled(), false);
});
