// Recordings whose times the browser gets wrong.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { ENGLISH } from "../../crates/vesna/web/locales/en.js";
import { clickButton, useBrowser } from "./support/browser.js";
import { createLine, waitUntil } from "./support/network.js";
import { seekTo } from "./support/streams.js";

const openPage = useBrowser();

/** Returns what ffmpeg writes to a pipe for the space-separated `options`. */
async function encodeRecording(options) {
  const args = ["-v", "error", ...options.split(" "), "-"];
  const limits = { encoding: "buffer", maxBuffer: 1 << 26 };
  return (await promisify(execFile)("ffmpeg", args, limits)).stdout;
}

/** Downloads `content` as `name`, and continues it in a page from `position_s`. */
async function continueRecording(context, name, content, position_s) {
  const [node, holder] = await createLine(2);
  context.after(() => Promise.all([node.destroy(), holder.destroy()]));
  await holder.runCommand(
    "share",
    "add",
    "--flagged",
    await holder.writeFiles({ [name]: content }),
  );
  const hash = await holder.getHash(name);
  await node.runCommand("get", hash, "--wait");
  await node.sendRequest("PUT", `playback/${hash}`, { position_s });
  const page = await openPage(node);
  await clickButton(page, ENGLISH["playback.continue"]);
  const slider = page.locator(".player input[type=range]");
  return {
    page,
    getSliderRange: async () => Number(await slider.getAttribute("max")),
    getPlayback: async () => (await node.sendRequest("GET", "downloads")).downloads[0].playback,
    waitForPosition: (seconds) =>
      waitUntil(`the slider follows ${seconds} s`, async () => {
        const value = Number(await slider.inputValue());
        return value > seconds && value < seconds + 30;
      }),
  };
}

/** Asserts that the player shows `durationSeconds`, seeks in them, and stores where it is paused. */
async function assertTrueTimes(player, startSeconds, durationSeconds) {
  await player.waitForPosition(startSeconds);
  assert.ok(Math.abs((await player.getSliderRange()) - durationSeconds) <= 2);
  const targetSeconds = durationSeconds / 2;
  await seekTo(player.page, targetSeconds);
  await player.waitForPosition(targetSeconds);
  await clickButton(player.page.locator(".player"), ENGLISH["player.pause"]);
  const playback = await waitUntil("the position is stored", async () => {
    const stored = await player.getPlayback();
    return stored.position_s > targetSeconds && stored.position_s < targetSeconds + 30 && stored;
  });
  assert.ok(!playback.is_played && Math.abs(playback.duration_s - durationSeconds) <= 2);
}

test("an MP3 file of variable rate without a header continues beyond its estimate", async (context) => {
  const sources = "-f lavfi -i anoisesrc=d=30:r=44100:seed=1 -f lavfi -i sine=d=570";
  const options = "-filter_complex concat=n=2:v=0:a=1 -q:a 0 -write_xing 0 -f mp3";
  const content = await encodeRecording(`${sources} ${options}`);
  const player = await continueRecording(context, "Interview.mp3", content, 450);
  await assertTrueTimes(player, 450, 600);
  assert.ok((await player.page.locator("video").evaluate((media) => media.duration)) < 450);
});

test("a capture of an Ogg broadcast counts from its own start", async (context) => {
  const options = "-f lavfi -i sine=d=120 -c:a libvorbis -output_ts_offset 7200 -f ogg";
  const content = await encodeRecording(options);
  await assertTrueTimes(await continueRecording(context, "Broadcast.ogg", content, 20), 20, 120);
});

test("a FLAC file from a pipe has a duration", async (context) => {
  const content = await encodeRecording("-f lavfi -i sine=d=120 -f flac");
  await assertTrueTimes(await continueRecording(context, "Broadcast.flac", content, 20), 20, 120);
});

test("a chain of Ogg streams is not marked when the browser ends it early", async (context) => {
  const options = "-f lavfi -i sine=d=40 -c:a libopus -fflags +bitexact -f ogg -serial_offset";
  const streams = await Promise.all(
    [0, 1, 2].map((index) => encodeRecording(`${options} ${index}`)),
  );
  const player = await continueRecording(context, "Broadcast.opus", Buffer.concat(streams), 36);
  await player.page.getByText(ENGLISH["player.chained"]).waitFor();
  const playback = await waitUntil("the position is stored", async () => {
    const stored = await player.getPlayback();
    return stored.position_s > 36 && stored;
  });
  assert.equal(playback.is_played, false);
});
