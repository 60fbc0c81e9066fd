// A device's searches and lookups do not depend on what its node publishes or shares.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fetchUrl, pairOnLoopback } from "./support/devices.js";
import { TestNode, createLine, createWave } from "./support/network.js";

let relay, owner, absentNode, publications, origin, token, callApi;

before(async () => {
  [[relay, owner], absentNode] = await Promise.all([createLine(2), TestNode.create()]);
  publications = await Promise.all([owner, absentNode].map(publishRecordings));
  ({ origin, token, callApi } = await pairOnLoopback(owner));
});
after(() => Promise.all([relay, owner, absentNode].map((node) => node.destroy())));

/** Publishes a collection and a catalog, and browses that, which fills the owner's cache. */
async function publishRecordings(node, index) {
  await node.shareFiles({ "Secret.wav": createWave(2, 401 + index) });
  const args = ["collection", "create", join(node.homeDirectory, "Recordings"), "--sign", "--json"];
  const collection = JSON.parse(await node.runCommand(...args));
  const catalogLink = await node.runCommand("catalog", "create", "Own", "--planned-gb", "1");
  await node.runCommand("catalog", "add", await node.getHash("Secret.wav"));
  await node.sendRequest("POST", "browse", { link: catalogLink });
  return { ...collection, catalogLink };
}

test("an own collection or catalog is answered like an unreachable one", async () => {
  const probeLinks = ({ hash, stable_link, catalogLink }) =>
    Promise.all([
      callApi("POST", "collections/show", { link: stable_link }),
      callApi("POST", "collections/show", { link: hash }),
      callApi("POST", "downloads", { hash: stable_link }),
      callApi("POST", "browse", { link: catalogLink }),
    ]);
  const [own, absent] = await Promise.all(publications.map(probeLinks));
  assert.deepEqual(own, absent);
  assert.deepEqual(
    own.map(({ reason }) => reason),
    ["edition_not_found", "collection_not_found", "edition_not_found", "edition_not_found"],
  );
});

test("a search for many shared files ends like one for none", async () => {
  const names = Array.from({ length: 1100 }, (_, index) => `Plentiful ${index}.txt`);
  await owner.shareFiles(Object.fromEntries(names.map((name) => [name, name])));
  const searchStates = ["plentiful", "nonexistent"].map(async (query) => {
    const body = { query, progress: true };
    const { text } = await fetchUrl(`${origin}/api/search`, { method: "POST", token, body });
    return { ...JSON.parse(text.trim().split("\n").pop()), search_id: 0 };
  });
  const [own, absent] = await Promise.all(searchStates);
  assert.deepEqual(own, absent);
  assert.equal(own.is_final, true);
});
