// The page of an always-on box, through an SSH forward whose port differs from `api_port`.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { PHONE, checkLayout, clickButton, openView, useBrowser } from "./support/browser.js";
import { TestNode } from "./support/network.js";
import { findFreePort, startForward } from "./support/ssh.js";

const PASSPHRASE = "пять случайных слов через пробел";

const openPage = useBrowser();
let node, apiPort, forward, passphrasePath;

before(async () => {
  node = await TestNode.createEmpty();
  passphrasePath = join(node.homeDirectory, "passphrase");
  await writeFile(passphrasePath, PASSPHRASE);
  const options = ["--passphrase-file", passphrasePath, "--mirror-quota-gb", "0.1"];
  await node.runCommand("init", "--listen", "127.0.0.1", ...options);
  apiPort = await findFreePort();
  const path = join(node.dataDirectory, "config.toml");
  const settings = await readFile(path, "utf8");
  await writeFile(path, settings.replace("api_port = 0", `api_port = ${apiPort}`));
  forward = await startForward(apiPort);
});
after(async () => {
  await forward?.stop();
  await node.destroy();
});

function openForwardedPage(options) {
  const runCommand = (...args) => node.runCommand(...args, "--port", String(forward.port));
  return openPage({ runCommand }, options);
}

test("the forwarded page unlocks the node, and says what its mirror gives others", async (t) => {
  await node.start("--wait-for-unlock");
  t.after(() => node.stop());
  const page = await openForwardedPage();
  assert.equal(new URL(page.url()).port, String(forward.port));
  await page.getByLabel("Passphrase").fill(PASSPHRASE);
  await clickButton(page, "Start");
  await openView(page, "settings");
  await page.getByText("others can get your copies at any hour").scrollIntoViewIfNeeded();
  await checkLayout(page, "box-mirror");
  await page.reload();
  await page.getByText("others can get your copies at any hour").waitFor();
  await page.close();
});

test("the same forward works after a restart", async (t) => {
  await node.start("--wait-for-unlock");
  t.after(() => node.stop());
  await node.runCommand("unlock", "--passphrase-file", passphrasePath);
  await node.sendRequest("PATCH", "settings", { language: "ru" });
  const page = await openForwardedPage({ viewport: PHONE });
  await openView(page, "settings");
  await page.getByText("другие могут скачать ваши копии").scrollIntoViewIfNeeded();
  await checkLayout(page, "box-mirror-ru");
  await page.close();
  await node.sendRequest("PATCH", "settings", { language: "en" });
});

test("an open tab sends no passphrase to a program that has taken the port", async (t) => {
  await node.start("--wait-for-unlock");
  const page = await openForwardedPage();
  await page.getByLabel("Passphrase").fill(PASSPHRASE);
  await node.stop();
  const paths = [];
  const server = createServer(async (request, response) => {
    if (await text(request)) paths.push(request.url);
    response.end(JSON.stringify({ proof: "00".repeat(32) }));
  });
  await once(server.listen(apiPort, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  await clickButton(page, "Start");
  await page.getByText("Nothing was sent").waitFor();
  assert.deepEqual(paths, ["/proof"]);
  await page.close();
});
