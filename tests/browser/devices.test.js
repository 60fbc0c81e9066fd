// A phone and podcast apps in another network namespace: pairing, the scope, and the end of access.

import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { readFileSync, readdirSync } from "node:fs";
import { rm, writeFile } from "node:fs/promises";
import https from "node:https";
import { join } from "node:path";
import { text as readText } from "node:stream/consumers";
import { after, before, test } from "node:test";
import {
  PHONE,
  checkLayout,
  clickButton,
  findRow,
  openView,
  scanQrCode,
  submitSearch,
  useBrowser,
} from "./support/browser.js";
import { fetchUrl, openUrl } from "./support/devices.js";
import { COMPUTER_IP, FOREIGN_IP, ROUTER_MAC, enterLan } from "./support/lan.js";
import { createLine, createWave, waitUntil } from "./support/network.js";
import { seekTo, waitForAudio } from "./support/streams.js";

const lan = await enterLan();

const TITLE = "<b>Evening & night";
const EPISODES = {
  "Episode 1 <img src=x> & ]]>.wav": createWave(300, 301),
  "Episode 2.wav": createWave(2, 302),
  "Episode 3.wav": createWave(2, 303),
  // Larger than the buffers of a socket.
  "Marathon.wav": createWave(4000, 304),
};
const [FIRST_NAME] = Object.keys(EPISODES);

/** Every route of the owner that a paired device has too. */
const SCOPE = [
  "POST /api/search",
  "POST /api/links",
  "POST /api/links/format",
  "POST /api/browse",
  "GET /api/browse/catalogs",
  "POST /api/collections/show",
  "GET /api/downloads",
  "POST /api/downloads",
  "POST /api/downloads/batch",
  "GET /api/downloads/{id}",
  "GET /api/downloads/{id}/next",
  "GET /api/playback",
  "POST /api/playback",
  "PUT /api/playback/{hash}",
  "GET /api/playback/{hash}/timeline",
  "GET /api/playback/{hash}/header",
  "GET /api/content/{hash}",
  "GET /api/content/stream/{hash}",
];

const openPage = useBrowser();
const openPhonePage = useBrowser({ executablePath: lan.chromiumPath });
let owner, publisher, link, catalogLink, origin, ownerPage, phone;

before(async () => {
  [owner, publisher] = await createLine(2);
  const directory = await publisher.writeFiles(EPISODES);
  await publisher.runCommand("share", "add", directory);
  const args = ["collection", "create", directory, "--sign", "--title", TITLE, "--json"];
  link = JSON.parse(await publisher.runCommand(...args)).stable_link;
  catalogLink = await publisher.runCommand("catalog", "create", "Archive", "--planned-gb", "1");
  await publisher.runCommand("catalog", "add", await publisher.getHash(FIRST_NAME));
  await owner.sendRequest("POST", "browse/save", { link: catalogLink });
  await owner.shareFiles({ "Episode confidential.wav": createWave(1, 305) });
  await owner.runCommand("publisher", "add", "Boris", link);
  await owner.runCommand("follow", "add", link);
});
after(() => Promise.all([owner, publisher].map((node) => node.destroy())));

function openPhone(address, options) {
  const defaults = { viewport: PHONE, isMobile: true, hasTouch: true, ignoreHTTPSErrors: true };
  return openPhonePage(owner, { address, ...defaults, ...options });
}

function callApi(token, method, path, body) {
  return fetchUrl(`${origin}/api/${path}`, { method, token, body });
}

async function getAccessStatus(token) {
  return (await callApi(token, "GET", "downloads")).status;
}

function redeemCode(url) {
  return fetchUrl(`${origin}/login`, { method: "POST", body: { code: url.split("=")[1] } });
}

async function pairDevice(name) {
  return JSON.parse((await redeemCode(await owner.runCommand("device", "add", name))).text).token;
}

function addFeed(name, ...options) {
  return owner.runCommand("device", "add", name, "--feed", link, ...options);
}

async function downloadEpisodes(...members) {
  const { hash } = await owner.sendRequest("POST", "follows/show", { link });
  await owner.sendRequest("POST", "downloads", { hash, members });
  await waitForEpisodes(...members);
}

async function waitForEpisodes(...members) {
  await waitUntil("the episodes are saved", async () => {
    const { downloads } = await owner.sendRequest("GET", "downloads");
    const isSaved = (name) =>
      downloads.some((own) => own.name === name && own.state === "completed");
    return members.every(isSaved);
  });
}

/** Returns the path of each route in the source of the API. */
function listApiPaths() {
  const directory = new URL("../../crates/vesna/src/api/", import.meta.url);
  const names = readdirSync(directory, { recursive: true }).filter((name) => name.endsWith(".rs"));
  const source = names.map((name) => readFileSync(new URL(name, directory), "utf8")).join("");
  return [...new Set(source.match(/(?<=\.route\(\s*")\/api\/[^"]+/g))];
}

/** Asserts that `endAccess` cuts a paired device's and a feed's open response, and refuses both. */
async function assertAccessEnds(name, endAccess) {
  const hash = await publisher.getHash("Marathon.wav");
  const token = await pairDevice(`${name} phone`);
  const feedUrl = await addFeed(`${name} feed`, "--plain-http");
  const urls = [`content/${hash}`, `content/stream/${hash}`]
    .map((path) => `${origin}/api/${path}?token=${token}`)
    .concat(`${feedUrl}/${hash}.wav`);
  const responses = await Promise.all(urls.map((url) => openUrl(url)));
  assert.deepEqual(
    responses.map(({ statusCode }) => statusCode),
    [200, 200, 200],
  );
  await endAccess();
  for (const response of responses)
    await assert.rejects(readText(response), { code: "ECONNRESET" });
  for (const url of [...urls, feedUrl]) {
    assert.ok([401, "ECONNREFUSED"].includes((await fetchUrl(url)).status), url);
  }
  return token;
}

test("no port is open until the owner turns access on in the page", async () => {
  const { stdout } = await owner.runScript(`ss -Hltn src ${COMPUTER_IP}`);
  assert.equal(stdout, "");
  ownerPage = await openPage(owner);
  await openView(ownerPage, "settings");
  await clickButton(ownerPage, "Turn on for this network");
  await ownerPage.getByText("can then tell that Vesna runs here").waitFor();
  await checkLayout(ownerPage, "devices-turn-on");
  await clickButton(ownerPage.getByRole("dialog"), "Turn on for this network");
  await ownerPage.getByText(`Devices on this network connect to ${COMPUTER_IP}:`).waitFor();
  origin = `https://${(await owner.sendRequest("GET", "devices")).device_listen}`;
});

test("a QR code pairs one phone, under the displayed certificate", async () => {
  await clickButton(ownerPage, "Pair a phone");
  const dialog = ownerPage.getByRole("dialog");
  await dialog.getByLabel("Name").fill("<i>Phone");
  await clickButton(dialog, "Pair a phone");
  const url = await scanQrCode(ownerPage);
  await checkLayout(ownerPage, "devices-pair");
  const response = await openUrl(origin);
  const { fingerprint256 } = new X509Certificate(response.socket.getPeerCertificate().raw);
  response.destroy();
  await dialog.getByText(fingerprint256.replaceAll(":", " ")).waitFor();

  phone = await openPhone(url);
  await phone.getByRole("searchbox").waitFor();
  assert.equal(phone.url(), `${origin}/`);
  await findRow(ownerPage, "<i>Phone").getByText("Paired", { exact: true }).waitFor();
  const second = await openPhone(url, { locale: "ru-RU" });
  await second.getByText("Это устройство не подключено").waitFor();
  await checkLayout(second, "devices-unpaired-ru");
  await second.close();
});

test("the phone plays a result and an episode, and continues after a reload", async () => {
  const refusedUrls = [];
  phone.on("response", (response) => response.status() >= 400 && refusedUrls.push(response.url()));
  await submitSearch(phone, "episode");
  await clickButton(findRow(phone, FIRST_NAME), "Play");
  await waitForAudio(phone, 0);
  await seekTo(phone, 200);
  await waitForAudio(phone, 200);
  assert.equal(await findRow(phone, "confidential").count(), 0);
  await checkLayout(phone, "devices-phone-search");
  await clickButton(phone, "Pause");
  await waitUntil("the position is stored", async () =>
    (await owner.sendRequest("GET", "playback")).downloads.some(
      (own) => own.playback.position_s >= 200,
    ),
  );
  await phone.reload();
  await clickButton(findRow(phone, FIRST_NAME), "Continue");
  await waitForAudio(phone, 200);

  await submitSearch(phone, link);
  await clickButton(findRow(phone, "Episode 2.wav"), "Play");
  await findRow(phone, "Episode 2.wav").getByText("listened").waitFor();
  await checkLayout(phone, "devices-phone-edition");
  await openView(phone, "downloads");
  await findRow(phone, FIRST_NAME).waitFor();
  await checkLayout(phone, "devices-phone-downloads");
  assert.deepEqual(refusedUrls, []);
});

test("the phone browses the catalog that the owner has saved", async () => {
  await clickButton(phone, "Close the player");
  await openView(phone, "browse");
  await findRow(phone, "Archive").waitFor();
  assert.equal(await findRow(phone, "Archive").getByRole("button").count(), 1);
  await findRow(phone, "Archive").getByRole("button").click();
  await clickButton(findRow(phone, FIRST_NAME), "Play");
  await waitForAudio(
    phone,
    (await owner.sendRequest("GET", "playback")).downloads[0].playback.position_s,
  );
  await checkLayout(phone, "devices-phone-browse");
  await clickButton(phone, "Close the player");
});

test("the phone goes on playing from its position when its network returns", async () => {
  await clickButton(findRow(phone, FIRST_NAME), "Play");
  await phone.waitForFunction(() => document.querySelector("video").readyState > 1);
  await seekTo(phone, 100);
  await waitForAudio(phone, 100);
  await phone.route("**/api/**", (route) => route.abort());
  await phone.waitForFunction(() => document.querySelector("video").src === "");
  await phone.unroute("**/api/**");
  await waitForAudio(phone, 100);
  await clickButton(phone, "Close the player");
});

test("the phone stays silent after a lock, until Play is pressed", async () => {
  await clickButton(findRow(phone, FIRST_NAME), "Play");
  await phone.waitForFunction(() => document.querySelector("video").readyState > 1);
  await seekTo(phone, 100);
  await waitForAudio(phone, 100);
  await owner.sendRequest("POST", "lock");
  await phone.waitForFunction(() => document.querySelector("video").src === "");
  // The lock has ended the session of the owner's page. Opening another ends the lock.
  await ownerPage.close();
  ownerPage = await openPage(owner);
  await openView(ownerPage, "settings");
  await phone.waitForFunction(() => document.querySelector("video").readyState > 1);
  assert.ok(await phone.evaluate(() => document.querySelector("video").paused));
  await clickButton(phone.locator(".player"), "Play");
  await phone.waitForFunction(() => !document.querySelector("video").paused);
  await waitForAudio(phone, 100);
  await clickButton(phone, "Close the player");
});

test("the phone says that the computer does not answer, even before its first response", async () => {
  await phone.route("**/api/*", (route) => route.abort());
  await phone.reload();
  await phone.getByText("The computer does not answer").waitFor();
  await phone.unroute("**/api/*");
  await phone.getByText("The computer does not answer").waitFor({ state: "hidden" });
});

test("a device reaches only the listed routes, and nobody else reaches any", async () => {
  const token = await pairDevice("scope");
  const pairingCode = (await owner.runCommand("device", "add", "unpaired")).split("=")[1];
  const feedToken = (await addFeed("scope feed")).split("/").pop();
  const hash = await publisher.getHash(FIRST_NAME);
  const { id } = (await owner.sendRequest("GET", "downloads")).downloads[0];
  // A connection that has shown a device's token gives no access to a request without it.
  const agent = new https.Agent({ keepAlive: true });
  const [paths, reached] = [listApiPaths(), []];
  assert.ok(paths.includes("/api/friends") && paths.includes("/api/wipe"));
  for (const path of paths) {
    const url = origin + path.replace("{id}", id).replace(/\{.*?\}/g, hash);
    for (const method of ["GET", "POST", "PUT", "PATCH", "DELETE"]) {
      const { status, text } = await fetchUrl(url, { method, token, agent });
      // A fixed path of the owner's may match a device's route that has a parameter.
      if (![404, 405].includes(status) && !text.includes("Invalid URL"))
        reached.push(`${method} ${path}`);
      for (const wrongToken of [undefined, pairingCode, feedToken, owner.token]) {
        const refusal = await fetchUrl(`${url}?token=${wrongToken}`, {
          method,
          token: wrongToken,
          agent,
        });
        assert.ok([401, 404].includes(refusal.status), `${method} ${path}: ${refusal.status}`);
      }
    }
  }
  agent.destroy();
  assert.deepEqual(reached.sort(), SCOPE.toSorted());
  const ownerUrl = new URL("/api/downloads", ownerPage.url()).href;
  assert.equal((await fetchUrl(ownerUrl, { token })).status, 401);
  assert.equal((await fetchUrl(`${origin}/feed/${token}`)).status, 401);
});

test("a device learns no path, friend or share, and names no path", async () => {
  const token = await pairDevice("privacy");
  const sharedHash = await owner.getHash("Episode confidential.wav");
  const search = (query) =>
    callApi(token, "POST", "search", { query, timeout_s: 3, progress: true });
  const responses = await Promise.all([
    callApi(token, "POST", "browse", { link: catalogLink }),
    ...["episode", "confidential", "confidental"].map(search),
    callApi(token, "POST", "collections/show", { link }),
    callApi(token, "GET", "playback"),
  ]);
  for (const path of [`content/${sharedHash}`, `content/stream/${sharedHash}`]) {
    const absent = await callApi(token, "GET", path.replace(sharedHash, "0".repeat(64)));
    assert.deepEqual(await callApi(token, "GET", path), absent);
  }

  const item = { hash: await publisher.getHash("Episode 3.wav") };
  const output = join(owner.homeDirectory, "chosen");
  assert.equal((await callApi(token, "POST", "downloads", { ...item, output })).status, 400);
  assert.equal(
    (await callApi(token, "POST", "downloads/batch", { items: [item], output })).status,
    400,
  );

  // A file in the way of the download directory makes a failure whose cause names a path.
  const { download_directory } = await owner.sendRequest("GET", "settings");
  const blockedPath = join(owner.homeDirectory, "blocked");
  await owner.sendRequest("PATCH", "settings", { download_directory: blockedPath });
  await rm(blockedPath, { recursive: true, force: true });
  await writeFile(blockedPath, "");
  await assert.rejects(owner.sendRequest("POST", "downloads", item), new RegExp(blockedPath));
  const failure = await callApi(token, "POST", "downloads", item);
  assert.equal(JSON.parse(failure.text).reason, "device_refused");
  await owner.sendRequest("PATCH", "settings", { download_directory });

  const text = JSON.stringify([...responses, failure, await callApi(token, "GET", "downloads")]);
  assert.ok(text.includes("Episode 2.wav"));
  for (const secret of [owner.homeDirectory, "Boris", "confidential", sharedHash, "is_followed"]) {
    assert.ok(!text.includes(secret), secret);
  }
});

test("gpodder and mpv get the downloaded episodes of a feed, and nothing else", async () => {
  await waitForEpisodes(FIRST_NAME, "Episode 2.wav");
  await clickButton(ownerPage, "Add a podcast feed");
  const dialog = ownerPage.getByRole("dialog");
  await dialog.getByLabel("Name").fill("gpodder");
  await dialog.getByLabel("Connection").selectOption("plain");
  await dialog.getByText("This feed is not encrypted").waitFor();
  await checkLayout(ownerPage, "devices-feed");
  await clickButton(dialog, "Add a podcast feed");
  const url = await dialog.locator("code").innerText();
  await clickButton(dialog, "Close");

  await lan.runOnPhone("gpo", "subscribe", url);
  await lan.runOnPhone("gpo", "download");
  const { stdout } = await lan.runOnPhone("gpo", "info", url);
  assert.match(stdout, /Title: ‹b›Evening & night/);
  assert.match(stdout, /Episode 1 ‹img src=x› & \]\]›/);
  const directory = join(lan.phoneDirectory, "gPodder", "Downloads");
  const paths = readdirSync(directory, { recursive: true }).filter((path) => path.endsWith(".wav"));
  assert.deepEqual(
    paths
      .map((path) => readFileSync(join(directory, path)))
      .sort((left, right) => right.length - left.length),
    [EPISODES[FIRST_NAME], EPISODES["Episode 2.wav"]],
  );

  const encryptedUrl = await addFeed("mpv");
  const hash = await publisher.getHash(FIRST_NAME);
  const mpvArgs = [
    "--ao=null",
    "--start=299",
    "--tls-verify=no",
    "--term-playing-msg=at ${=time-pos}",
  ];
  assert.match(
    (await lan.runOnPhone("mpv", ...mpvArgs, `${encryptedUrl}/${hash}.wav`)).stdout,
    /at 29[89]/,
  );

  const plainOrigin = new URL(url).origin;
  const token = await pairDevice("plain");
  for (const [refusedUrl, expected] of [
    [`${url}/${await publisher.getHash("Episode 3.wav")}.wav`, 404],
    [`${url}/${await owner.getHash("Episode confidential.wav")}.wav`, 404],
    [encryptedUrl.replace(origin, plainOrigin), 401],
    [`${plainOrigin}/api/content/${hash}?token=${token}`, 404],
    [plainOrigin, 404],
  ]) {
    assert.equal((await fetchUrl(refusedUrl)).status, expected, refusedUrl);
  }

  const withdrawnPath = join(publisher.homeDirectory, "Recordings", FIRST_NAME);
  await assert.rejects(publisher.runCommand("share", "remove", withdrawnPath), {
    code: 1,
    stderr: /run `vesna catalog review --apply` or `--keep`\n$/,
  });
  await owner.runCommand("follow", "refresh");
  assert.equal((await fetchUrl(url)).text.match(/<item>/g).length, 1);
  assert.equal((await fetchUrl(`${url}/${hash}.wav`)).status, 404);
});

test("removal ends a device's access, and no other's", async () => {
  await downloadEpisodes("Marathon.wav");
  const keptToken = await pairDevice("kept");
  await assertAccessEnds("removed", async () => {
    for (const name of ["removed phone", "removed feed"])
      await owner.runCommand("device", "remove", name);
  });
  assert.equal(await getAccessStatus(keptToken), 200);

  await clickButton(findRow(ownerPage, "<i>Phone"), "End access");
  await clickButton(ownerPage.getByRole("dialog"), "End access");
  await ownerPage.getByRole("dialog").waitFor({ state: "detached" });
  await phone.getByText("This device is not paired").waitFor();
  await Promise.all([phone.close(), ownerPage.close()]);
});

test("access ends on another network, and resumes at home, also after a restart", async () => {
  const token = await assertAccessEnds("moved", async () => {
    await lan.replaceRouter("02:00:00:00:00:02");
    await waitUntil("the port is closed", async () => (await getAccessStatus()) === "ECONNREFUSED");
  });
  await owner.stop();
  await owner.start();
  assert.match(await owner.runCommand("device", "list"), /on another network/);
  assert.equal(await getAccessStatus(token), "ECONNREFUSED");
  await lan.replaceRouter(ROUTER_MAC);
  await waitUntil("access resumes", async () => (await getAccessStatus(token)) === 200);

  const curlArgs = ["curl", "--silent", "--insecure", origin];
  assert.match((await lan.runOnPhone(...curlArgs)).stdout, /<html/);
  await assert.rejects(lan.runOnPhone(...curlArgs, "--interface", FOREIGN_IP), { stdout: "" });
});

test("turning access off ends it, and turning it on again keeps the devices", async () => {
  const token = await assertAccessEnds("off", () => owner.runCommand("device", "listen", "off"));
  await owner.runCommand("device", "listen", COMPUTER_IP);
  assert.equal(await getAccessStatus(token), 200);
});

test("the lock ends access and pairing codes, until the page is opened or unlocked", async () => {
  const unusedUrl = await owner.runCommand("device", "add", "unused");
  const lockPages = () => owner.sendRequest("POST", "lock");
  const token = await assertAccessEnds("locked", lockPages);
  await (await openPage(owner)).close();
  await waitUntil("access resumes", async () => (await getAccessStatus(token)) === 200);
  assert.equal((await redeemCode(unusedUrl)).status, 401);

  const passphrase = "correct horse battery staple";
  await owner.sendRequest("POST", "passphrase", { new: passphrase });
  await waitUntil("access resumes", async () => (await getAccessStatus(token)) === 200);
  await assertAccessEnds("encrypted", lockPages);
  await (await openPage(owner)).close();
  await owner.sendRequest("POST", "startup", { passphrase: "wrong" }).catch(() => {});
  assert.equal(await getAccessStatus(token), "ECONNREFUSED");
  await owner.sendRequest("POST", "startup", { passphrase });
  await waitUntil("access resumes", async () => (await getAccessStatus(token)) === 200);
});

test("the wipe ends access, and erases the records", async () => {
  assert.ok(readdirSync(owner.dataDirectory).includes("devices.vesna"));
  await assertAccessEnds("wiped", () => owner.runCommand("wipe", "--yes"));
  assert.throws(() => readFileSync(join(owner.dataDirectory, "devices.vesna")), { code: "ENOENT" });
});
