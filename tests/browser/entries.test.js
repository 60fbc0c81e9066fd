// Choosing entry friends, safety numbers, and two invites under one name, on real nodes.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  PHONE,
  checkLayout,
  clickButton,
  findRow,
  openView,
  useBrowser,
} from "./support/browser.js";
import { TestNode } from "./support/network.js";

const NAMES = ["Boris", "Vera", "Dina"];

const openPage = useBrowser();
let node, friends, stranger;

before(async () => {
  [node, stranger, ...friends] = await Promise.all(Array.from({ length: 5 }, TestNode.create));
  for (const [index, name] of NAMES.entries()) {
    const code = await friends[index].runCommand("friend", "invite", "Anna");
    await node.runCommand("friend", "accept", name, code);
  }
});
after(() => Promise.all([node, stranger, ...friends].map((node) => node.destroy())));

async function listEntries() {
  const { entries } = await node.sendRequest("GET", "entries");
  return entries.map(({ name, is_verified }) => [name, is_verified]);
}

test("the safety dialog calls only the active entry the carrier", async () => {
  const page = await openPage(node);
  await page.route("**/api/friends", async (route) => {
    const { friends } = await node.sendRequest("GET", "friends");
    const markBoris = (friend) => ({ ...friend, is_active_entry: friend.name === "Boris" });
    await route.fulfill({ json: { friends: friends.map(markBoris) } });
  });
  await page.reload();
  await openView(page, "friends");
  for (const [name, expected] of [
    ["Boris", /is your entry, and carries everything/],
    ["Vera", /They are not in use now/],
  ]) {
    await clickButton(findRow(page, name), "Compare the safety number");
    assert.match(await page.getByRole("dialog").textContent(), expected);
    await clickButton(page, "Later");
  }
  await page.close();
});

test("closing the question about the entry leaves a fallback entry one", async () => {
  const page = await openPage(node);
  await openView(page, "friends");
  await clickButton(findRow(page, "Vera"), "Compare the safety number");
  await clickButton(page, "The numbers match");
  await page.getByText("May Vera know what you listen to and share?").waitFor();
  await page.keyboard.press("Escape");
  const { entries } = await node.sendRequest("GET", "entries");
  assert.ok(entries.every((entry) => entry.is_fallback_entry));
  await page.close();
});

test("every view warns of an unverified entry until its number is confirmed", async () => {
  const page = await openPage(node);
  await page.getByText("with your entry: Boris, Vera.").waitFor();
  await page.getByRole("link", { name: "Compare it now" }).click();
  await page.getByText("with a modified program they could see all of it").waitFor();
  await findRow(page, "Dina")
    .getByText(/sends up to .*bit\/s/)
    .waitFor();
  await checkLayout(page, "entries");
  for (const name of ["Boris", "Vera"]) {
    await clickButton(findRow(page, name), "Compare the safety number");
    await checkLayout(page, "verify");
    await clickButton(page, "The numbers match");
    await page.getByText(`May ${name} know what you listen to and share?`).waitFor();
    await checkLayout(page, "entry-question");
    await clickButton(page, "Yes, use as entry");
    await findRow(page, name).getByText("Verified", { exact: true }).waitFor();
  }
  await page.getByText("with your entry").waitFor({ state: "hidden" });
  await page.close();
});

test("with no entry online the page says so, and adds one only with its number", async () => {
  const page = await openPage(node, { locale: "ru-RU", viewport: PHONE });
  await openView(page, "friends");
  await clickButton(findRow(page, "Vera"), "Убрать из входных");
  await clickButton(page.getByRole("dialog"), "Убрать из входных");
  await findRow(page, "Vera").getByRole("button", { name: "Сделать входным" }).waitFor();
  await friends[0].stop();
  await openView(page, "search");
  await page.getByText("нет в сети, поэтому поиск и загрузки ждут").waitFor();
  await checkLayout(page, "no-entry-phone");
  assert.deepEqual(await listEntries(), [["Boris", true]]);

  await page.getByRole("link", { name: "Добавить входного друга" }).click();
  await clickButton(findRow(page, "Dina"), "Сделать входным");
  const { safety_number } = (await friends[2].sendRequest("GET", "friends")).friends[0];
  assert.equal(
    await page.locator(".safety-number").textContent(),
    safety_number.replaceAll(" ", ""),
  );
  await checkLayout(page, "add-entry-phone");
  await clickButton(page, "Коды совпадают: сделать входным");
  await findRow(page, "Dina").getByText("Входной, используется").waitFor();
  await page.getByText("поэтому поиск и загрузки ждут").waitFor({ state: "hidden" });
  await checkLayout(page, "entries-phone");
  assert.deepEqual(await listEntries(), [
    ["Boris", true],
    ["Dina", true],
  ]);
  await page.close();
});

test("the name of an open invite is refused, unless it is the same person", async () => {
  await node.runCommand("friend", "invite", "Galya");
  const page = await openPage(node);
  await openView(page, "friends");
  await clickButton(page, "Invite a friend");
  await page.getByLabel("Friend’s name").fill("galya");
  await page.keyboard.press("Enter");
  await page.getByText("is still open. Use another name").waitFor();
  await page.keyboard.press("Escape");

  await clickButton(page, "Enter an invite");
  await page.getByLabel("Invite code").fill(await stranger.runCommand("friend", "invite", "Anna"));
  await page.getByLabel("Friend’s name").fill("Galya");
  await clickButton(page, "Connect");
  await page.getByText("confirm above that it is the same person").waitFor();
  await checkLayout(page, "same-person");
  await page.getByLabel("It is the same person").check();
  await clickButton(page, "Connect");
  await page.getByText("Galya is connected").waitFor();
});

test("a no removes only that entry", async () => {
  await node.runCommand("entry", "add", "Galya");
  const page = await openPage(node);
  await openView(page, "friends");
  await clickButton(findRow(page, "Galya"), "Compare the safety number");
  await clickButton(page, "The numbers match");
  await clickButton(page, "No, just a friend");
  await findRow(page, "Galya").getByRole("button", { name: "Use as entry" }).waitFor();
  assert.deepEqual(await listEntries(), [
    ["Boris", true],
    ["Dina", true],
  ]);
});

test("the page shows online shares, a partition, and advice for a fast mirror", async () => {
  // The node needs five minutes of history for these fields.
  const patchResponse = (page, path, patch) =>
    page.route(`**/api/${path}`, async (route) =>
      route.fulfill({ json: patch(await node.sendRequest("GET", path)) }),
    );
  await node.sendRequest("PATCH", "settings", { mirror_quota_gb: 0.1 });
  const page = await openPage(node, {
    async prepare(page) {
      const fields = { is_partitioned: true, needs_fast_friends: true, fast_friend_count: 1 };
      await patchResponse(page, "status", (status) => ({ ...status, ...fields }));
      await patchResponse(page, "friends", ({ friends }) => ({
        friends: friends.map((friend) => ({ ...friend, online_percent: 0 })),
      }));
    },
  });
  await page.getByText("you are cut off from most of the network").waitFor();
  await openView(page, "friends");
  await findRow(page, "Boris").getByText("Online 0% of the time that you are").waitFor();
  await page.getByText("have a fast one: 1. Invite two more").waitFor();
  await page.getByText("leave this computer on").waitFor();
  await checkLayout(page, "advice");
  await clickButton(page, "Start at login");
  await page.getByRole("button", { name: "Start at login" }).waitFor({ state: "hidden" });
  assert.equal((await node.sendRequest("GET", "autostart")).is_enabled, true);
  await page.close();
});
