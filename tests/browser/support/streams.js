// Long recordings, and a network on which each takes minutes to download.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { rm } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { promisify } from "node:util";
import { TestNode, createLine, waitUntil } from "./network.js";

export const DURATION_SECONDS = 2400;
const DOWNLOAD_LIMIT_KBIT = 1500;

/** The encoder of each extension. ffmpeg writes the index of an M4A file at its end. */
export const ENCODERS = { mp3: "libmp3lame", opus: "libopus", flac: "flac", m4a: "aac" };

/** Writes about 40 MB of noise to `path`. A lossy format repeats 20 s of it, which is much faster. */
async function createRecording(path, encoder) {
  const runFfmpeg = (...args) => promisify(execFile)("ffmpeg", ["-v", "error", ...args]);
  const createNoise = (seconds, rate) => ["-f", "lavfi", "-i", `anoisesrc=d=${seconds}:r=${rate}`];
  if (encoder === "flac") {
    return runFfmpeg(...createNoise(DURATION_SECONDS, 8000), "-sample_fmt", "s16", path);
  }
  const samplePath = path.replace(/\.\w+$/, "-sample$&");
  await runFfmpeg(...createNoise(20, 48_000), "-c:a", encoder, "-b:a", "128k", samplePath);
  const length = ["-t", String(DURATION_SECONDS)];
  await runFfmpeg("-stream_loop", "-1", "-i", samplePath, ...length, "-c", "copy", path);
  await rm(samplePath);
}

/**
 * Registers the hooks for a holder of `Concert.EXTENSION` for each of `extensions`, a listener on a
 * slow line for each, and the relay that is the only friend of them all.
 */
export function useSlowNetwork(extensions) {
  const network = { holder: undefined, relay: undefined, listeners: {} };
  before(async () => {
    [network.holder, network.relay] = await createLine(2);
    const { holder, relay } = network;
    const directory = await holder.writeFiles({});
    for (const extension of extensions) {
      await createRecording(join(directory, `Concert.${extension}`), ENCODERS[extension]);
      const listener = (network.listeners[extension] = await TestNode.create());
      await listener.sendRequest("PATCH", "settings", { download_limit_kbit: DOWNLOAD_LIMIT_KBIT });
      const code = await relay.runCommand("friend", "invite", extension);
      await listener.runCommand("friend", "accept", "Boris", code);
    }
    await holder.shareFiles({});
    await waitUntil("every friend is online", async () =>
      (await relay.sendRequest("GET", "friends")).friends.every(({ online }) => online),
    );
  });
  after(() => {
    const nodes = [network.holder, network.relay, ...Object.values(network.listeners)];
    return Promise.all(nodes.map((node) => node.destroy()));
  });
  return network;
}

/** Waits until the player has played a part of the minute that follows `startSeconds`. */
export async function waitForAudio(page, startSeconds) {
  await waitUntil(`audio follows ${startSeconds} s`, () =>
    page.evaluate((start) => {
      const { currentTime, seeking, error } = document.querySelector("video");
      if (error) throw new Error(error.message);
      return !seeking && currentTime > start + 0.5 && currentTime < start + 60;
    }, startSeconds),
  );
}

/** Asserts that `listener` has one download, of which less than `share` has arrived. */
export async function assertArrivedShareBelow(listener, share) {
  const { downloads } = await listener.sendRequest("GET", "downloads");
  assert.equal(downloads.length, 1);
  const [{ state, verified_bytes, size }] = downloads;
  assert.equal(state, "running");
  assert.ok(verified_bytes < share * size, `${verified_bytes} of ${size} bytes`);
}

export function seekTo(page, seconds) {
  return page.evaluate((value) => {
    const slider = document.querySelector(".player input[type=range]");
    Object.assign(slider, { value }).dispatchEvent(new Event("input"));
  }, seconds);
}

/** Asserts that the browser takes a stream that cannot go on for a failure, and not for its end. */
async function assertPauseIsReported(page, listener) {
  const [{ id }] = (await listener.sendRequest("GET", "downloads")).downloads;
  await listener.sendRequest("POST", `downloads/${id}/pause`);
  await seekTo(page, 0.82 * DURATION_SECONDS);
  await waitUntil("the player says that the download is paused", () =>
    page.evaluate(() => document.querySelector(".player").textContent.includes("is paused")),
  );
  assert.ok(!(await listener.sendRequest("GET", `downloads/${id}`)).playback?.is_played);
}

/** Registers a test of each format. `openPage` gives a page of Playwright or of Puppeteer. */
export function testFormats(openPage) {
  const { listeners } = useSlowNetwork(Object.keys(ENCODERS));
  describe("a result plays and seeks while it arrives", () => {
    for (const extension of Object.keys(ENCODERS)) {
      test(extension, async (testContext) => {
        const page = await openPage(listeners[extension]);
        await page.type("input[type=search]", "concert");
        await page.keyboard.press("Enter");
        // The page ignores an Enter that follows the last one closely, on another control.
        await waitUntil("the result's Play button is clicked", () =>
          page.evaluate((name) => {
            const row = [...document.querySelectorAll(".row")].find((row) =>
              row.textContent.includes(name),
            );
            row?.querySelector('button[aria-label="Play"]').click();
            return !document.querySelector(".player").hidden;
          }, `Concert.${extension}`),
        );
        const playedAt = Date.now();
        await waitForAudio(page, 0);
        const seekedAt = Date.now();
        const targetSeconds = 0.9 * DURATION_SECONDS;
        await seekTo(page, targetSeconds);
        await waitForAudio(page, targetSeconds);
        testContext.diagnostic(`start ${seekedAt - playedAt} ms, seek ${Date.now() - seekedAt} ms`);
        await assertArrivedShareBelow(listeners[extension], 0.8);
        await assertPauseIsReported(page, listeners[extension]);
        await page.close();
        await listeners[extension].stop();
      });
    }
  });
}
