// Recordings whose times Chromium gets wrong.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ENGLISH } from "../../crates/vesna/web/locales/en.js";
import { LAUNCH_OPTIONS, useBrowser } from "./support/browser.js";
import { waitUntil } from "./support/network.js";
import { clickLabel, encodeRecording, shareRecording, testTimelines } from "./support/timelines.js";

const openPage = useBrowser({
  args: [...LAUNCH_OPTIONS.args, "--autoplay-policy=no-user-gesture-required"],
});

testTimelines({ openPage, hasAnalyser: true });

test("a chain of Ogg streams is not marked when the browser ends it early", async (context) => {
  const options = "-f lavfi -i sine=d=40 -c:a libopus -fflags +bitexact -f ogg -serial_offset";
  const streams = await Promise.all(
    [0, 1, 2].map((index) => encodeRecording(`${options} ${index}`)),
  );
  const content = Buffer.concat(streams);
  const { node, hash, getDownload } = await shareRecording(context, "Broadcast.opus", content);
  await node.runCommand("get", hash, "--wait");
  await node.sendRequest("PUT", `playback/${hash}`, { position_s: 36 });
  const page = await openPage(node);
  await clickLabel(page, "playback.continue");
  await page.getByText(ENGLISH["player.chained"]).waitFor();
  const playback = await waitUntil("the position is stored", async () => {
    const stored = (await getDownload()).playback;
    return stored.position_s > 36 && stored;
  });
  assert.equal(playback.is_played, false);
});
