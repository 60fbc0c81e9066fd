// A device gets content only from the network and from downloads. Each test compares the answer for
// what the node holds otherwise with that for what only a disconnected node has.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fetchUrl, openUrl, pairOnLoopback } from "./support/devices.js";
import { TestNode, createLine, createWave, waitUntil } from "./support/network.js";

const [SECRET, COMMON, LISTED] = [401, 402, 403].map((frequencyHz) => createWave(2, frequencyHz));
let relay, owner, stranger, absentNode, origin, token, callApi;

before(async () => {
  [[relay, owner, stranger], absentNode] = await Promise.all([createLine(3), TestNode.create()]);
  await owner.shareFiles({ "Secret.wav": SECRET, "Common.wav": COMMON, "Listed.wav": LISTED });
  await absentNode.shareFiles({ "Secret.wav": createWave(2, 404) });
  await stranger.shareFiles({
    "Common.wav": COMMON,
    "Held.wav": LISTED,
    "Absent.wav": createWave(2, 405),
  });
  ({ origin, token, callApi } = await pairOnLoopback(owner));
});
after(() => Promise.all([relay, owner, stranger, absentNode].map((node) => node.destroy())));

/** Resolves to the download of `hash` once it is completed, or has found no holder. */
function waitForOutcome(hash) {
  return waitUntil("the download has an outcome", async () =>
    (await callApi("GET", "downloads")).downloads.find(
      (own) => own.hash === hash && (own.state === "completed" || own.stall === "not_found"),
    ),
  );
}

/** Returns what a device sees of the download of `hash`. It pauses that, so that no stream waits. */
async function describeDownload(hash) {
  const { id, state, name, size, verified_bytes } = await waitForOutcome(hash);
  await owner.sendRequest("POST", `downloads/${id}/pause`);
  const content = await callApi("GET", `content/${hash}`);
  const stream = await callApi("GET", `content/stream/${hash}`);
  return { state, name, size, verified_bytes, content, stream: [stream.status, stream.reason] };
}

test("a shared file is answered like an absent one, also after a restart", async () => {
  const hashes = await Promise.all([owner, absentNode].map((node) => node.getHash("Secret.wav")));
  await owner.runCommand("search", "secret", "--timeout", "1");
  for (const hash of hashes) {
    assert.equal((await callApi("POST", "downloads", { hash })).status, 200);
    assert.equal((await callApi("POST", "playback", { hash })).download.state, "running");
  }
  await owner.stop();
  await owner.start();
  await waitUntil("the port is open", async () => (await fetchUrl(origin)).status === 200);
  const [own, absent] = await Promise.all(hashes.map(describeDownload));
  assert.deepEqual(own, absent);

  await owner.sendRequest("POST", "downloads", { hash: hashes[0] });
  assert.equal((await waitForOutcome(hashes[0])).state, "completed");
});

test("a shared file that another node has too is fetched, and has the request's type", async () => {
  const hash = await owner.getHash("Common.wav");
  assert.equal((await callApi("POST", "playback", { hash, name: "a.flac" })).status, 200);
  assert.equal((await waitForOutcome(hash)).state, "completed");
  for (const path of ["content", "content/stream"]) {
    const response = await openUrl(`${origin}/api/${path}/${hash}`, { token });
    assert.equal(response.headers["content-type"], "audio/flac");
    assert.deepEqual(Buffer.concat(await response.toArray()), COMMON);
  }
});

test("a friend's deposited file is answered like an absent one", async () => {
  await relay.shareFiles({ "Deposited.wav": createWave(2, 406) });
  const hashes = [await relay.getHash("Deposited.wav"), "1".repeat(64)];
  await owner.runCommand("mirror", "quota", "2");
  await relay.runCommand("deposit", "request", "Boris");
  await waitUntil("the deposit is accepted", () =>
    owner.runCommand("deposit", "accept", "Anna", "--quota-gb", "1", "--yes").then(
      () => true,
      () => false,
    ),
  );
  await waitUntil("the custodian serves the file", async () => {
    await relay.runCommand("deposit", "release", "--yes").catch(() => {});
    return owner.runCommand("search", "deposited", "--timeout", "1").catch(() => false);
  });
  for (const hash of hashes) await callApi("POST", "downloads", { hash });
  const [own, absent] = await Promise.all(hashes.map(describeDownload));
  assert.deepEqual(own, absent);
});

test("an own file in the download directory is answered like an absent one", async () => {
  const content = createWave(2, 407);
  await absentNode.shareFiles({ "Draft.wav": content });
  const directory = await owner.writeFiles({ "Draft.wav": content });
  const { download_directory } = await owner.sendRequest("GET", "settings");
  await owner.sendRequest("PATCH", "settings", { download_directory: directory });
  const hashes = [await absentNode.getHash("Draft.wav"), "2".repeat(64)];
  for (const hash of hashes) await callApi("POST", "downloads", { hash, name: "Draft.wav" });
  const [own, absent] = await Promise.all(hashes.map(describeDownload));
  await owner.sendRequest("PATCH", "settings", { download_directory });
  assert.deepEqual(own, absent);
});

test("a shared file that a stranger's collection lists is answered like an absent one", async () => {
  const directory = join(stranger.homeDirectory, "Recordings");
  const { hash } = JSON.parse(
    await stranger.runCommand("collection", "create", directory, "--json"),
  );
  const members = ["Held.wav", "Absent.wav"];
  const hashes = await Promise.all(members.map((name) => stranger.getHash(name)));
  const { id } = await callApi("POST", "downloads", { hash, members: ["Common.wav"] });
  await waitUntil(
    "the collection is saved",
    async () => (await callApi("GET", `downloads/${id}`)).state === "completed",
  );
  await stranger.stop();
  await callApi("POST", "downloads", { hash, members });
  const [own, absent] = await Promise.all(hashes.map(describeDownload));
  assert.deepEqual({ ...own, name: absent.name }, absent);
});
