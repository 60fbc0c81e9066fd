// The proxy of one friend and that of the node, on real nodes and a real proxy.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:net";
import { after, before, test } from "node:test";
import {
  PHONE,
  checkLayout,
  clickButton,
  findRow,
  openView,
  useBrowser,
} from "./support/browser.js";
import { TestNode, waitUntil } from "./support/network.js";

const openPage = useBrowser();
let node, friend, proxy, address;

before(async () => {
  [node, friend] = await Promise.all([TestNode.create(), TestNode.create()]);
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  address = `127.0.0.1:${port}`;
  const options = ["-i", "127.0.0.1", "-p", port, "-u", "anna", "-P", "secret word"];
  proxy = spawn("microsocks", options, { stdio: "ignore" });
});
after(() => {
  proxy.kill();
  return Promise.all([node.destroy(), friend.destroy()]);
});

async function fillProxy(dialog, proxyAddress, username, password) {
  await dialog.getByLabel("SOCKS5 proxy").fill(proxyAddress);
  await dialog.getByLabel("Proxy user").fill(username);
  await dialog.getByLabel("Proxy password").fill(password);
}

function waitForTransport(expected) {
  return waitUntil(`the link runs on ${expected}`, async () => {
    const { friends } = await node.sendRequest("GET", "friends");
    return friends[0].transport === expected;
  });
}

test("a friend is accepted with a proxy, whose password is corrected, and which is removed", async () => {
  const page = await openPage(node);
  await page.setViewportSize(PHONE);
  const dialog = page.getByRole("dialog");
  await openView(page, "friends");
  await clickButton(page, "Enter an invite");
  await dialog.getByLabel("Invite code").fill(await friend.runCommand("friend", "invite", "Anna"));
  await dialog.getByLabel("Friend’s name").fill("Boris");
  await dialog.getByText("Connect through a proxy").click();
  await fillProxy(dialog, address, "anna", "");
  await clickButton(dialog, "Connect");
  await dialog.getByText("Enter both the proxy’s user and its password").waitFor();
  await checkLayout(page, "proxy-accept");
  await fillProxy(dialog, address, "anna", "wrong");
  await clickButton(dialog, "Connect");
  await dialog.getByText("The proxy rejects the user name or the password.").waitFor();
  await clickButton(dialog, "Done");

  await clickButton(findRow(page, "Boris"), "Proxy for this friend");
  await dialog.getByText("A user and a password are stored.").waitFor();
  await fillProxy(dialog, address, "anna", "secret word");
  await clickButton(dialog, "Save");
  await waitForTransport("tcp");
  await page.getByText(`Through the proxy ${address}`).waitFor();
  await checkLayout(page, "proxy-friend");

  await clickButton(findRow(page, "Boris"), "Proxy for this friend");
  await fillProxy(dialog, "", "", "");
  await clickButton(dialog, "Save");
  await waitForTransport("udp");
  await page.close();
});

test("the node's proxy takes a password that the settings do not return", async () => {
  const page = await openPage(node);
  const dialog = page.getByRole("dialog");
  await openView(page, "settings");
  await clickButton(page, "Password…");
  await fillProxy(dialog, address, "anna", "secret word");
  await clickButton(dialog, "Save");
  await dialog.waitFor({ state: "hidden" });
  await waitForTransport("tcp");
  assert.equal(await page.getByLabel("SOCKS5 proxy").inputValue(), address);
  assert.doesNotMatch(JSON.stringify(await node.sendRequest("GET", "settings")), /secret word/);
  await page.close();
});

test("a link that keeps freezing is named in every view, also while it is up", async () => {
  const page = await openPage(node);
  await page.route("**/api/status", async (route) => {
    const status = await node.sendRequest("GET", "status");
    await route.fulfill({ json: { ...status, filtered_friends: ["Boris"] } });
  });
  await page.route("**/api/friends", async (route) => {
    const { friends } = await node.sendRequest("GET", "friends");
    await route.fulfill({
      json: { friends: [{ ...friends[0], online: true, is_filtered: true }] },
    });
  });
  await page.reload();
  await page.getByText("looks filtered: Boris.").waitFor();
  await openView(page, "friends");
  await findRow(page, "Boris").getByText("Try a proxy for this friend").waitFor();
  await page.close();
});
