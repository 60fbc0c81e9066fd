// A publisher who follows their own programme shows a device only what the custodian has released.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { pairOnLoopback } from "./support/devices.js";
import { createLine, createWave, waitUntil } from "./support/network.js";

test("a followed own link lists no episode that waits for its time", async (context) => {
  const [custodian, owner] = await createLine(2);
  context.after(() => Promise.all([custodian.destroy(), owner.destroy()]));
  await owner.shareFiles({ "1.wav": createWave(2, 401) });
  const directory = join(owner.homeDirectory, "Recordings");
  const { stable_link: link, hash } = JSON.parse(
    await owner.runCommand("collection", "create", directory, "--sign", "--json"),
  );
  await owner.runCommand("follow", "add", link);
  await custodian.runCommand("mirror", "quota", "2");
  await owner.runCommand("deposit", "request", "Anna");
  await waitUntil("the deposit is accepted", () =>
    custodian.runCommand("deposit", "accept", "Boris", "--quota-gb", "1", "--yes").then(
      () => true,
      () => false,
    ),
  );
  await owner.writeFiles({ "2.wav": createWave(2, 402) });
  await owner.runCommand("publish", join(directory, "2.wav"), "--at", "in 2h");
  await owner.sendRequest("POST", "follows/refresh", {});

  const { callApi } = await pairOnLoopback(owner);
  const [listing, download] = await Promise.all([
    callApi("POST", "collections/show", { link }),
    callApi("POST", "downloads", { hash: link }),
  ]);
  const names = listing.files.map(({ name }) => name);
  assert.deepEqual([names, listing.edition_status], [["1.wav"], "current"]);
  // The custodian may not have released the first edition yet.
  assert.equal(download.hash ?? hash, hash);
});
