// Recordings whose times a browser gets wrong. Each is a tone that encodes its own position.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { ENGLISH } from "../../../crates/vesna/web/locales/en.js";
import { createLine, waitUntil } from "./network.js";
import { seekTo } from "./streams.js";

const DURATION_SECONDS = 300;
/** The table of an MP3 file has 256 steps, and a slow machine reads the tone late. */
const MAX_ERROR_SECONDS = 8;

/** 500 Hz and 10 Hz more for each second. Noise makes the first `noiseSeconds` no sample of the bit rate. */
function createToneInput(seconds, noiseSeconds) {
  const signal = `0.5*sin(2*PI*(500*t+5*t*t))+lt(t,${noiseSeconds})*0.3*(random(0)-0.5)`;
  return `-f lavfi -i aevalsrc='${signal}':d=${seconds}:s=24000`;
}

/** Returns what ffmpeg writes to a pipe for the space-separated `options`. */
export async function encodeRecording(options) {
  const args = ["-v", "error", ...options.split(" "), "-"];
  const limits = { encoding: "buffer", maxBuffer: 1 << 26 };
  return (await promisify(execFile)("ffmpeg", args, limits)).stdout;
}

function encodeTone(options, { seconds = DURATION_SECONDS, noiseSeconds = 15 } = {}) {
  return encodeRecording(`${createToneInput(seconds, noiseSeconds)} ${options}`);
}

/** Shares `content` as `name` with a friend, who has not downloaded it yet. */
export async function shareRecording(context, name, content) {
  const [node, holder] = await createLine(2);
  context.after(() => Promise.all([node.destroy(), holder.destroy()]));
  const directory = await holder.writeFiles({ [name]: content });
  await holder.runCommand("share", "add", "--flagged", directory);
  const getDownload = async () => (await node.sendRequest("GET", "downloads")).downloads[0];
  return { node, hash: await holder.getHash(name), getDownload };
}

export function clickLabel(page, key) {
  return waitUntil(`the button ${key} is clicked`, () =>
    page.evaluate((label) => {
      const button = [...document.querySelectorAll("button")].find(
        (own) => own.offsetParent && (own.ariaLabel || own.textContent).trim() === label,
      );
      button?.click();
      return button !== undefined;
    }, ENGLISH[key]),
  );
}

/** Routes the sound to an analyser. Without an audio device, only Chromium runs that. */
function connectAnalyser(page) {
  return page.evaluate(() => {
    const [media, context] = [document.querySelector("video"), new AudioContext()];
    window.analyser = new AnalyserNode(context, { fftSize: 16384, smoothingTimeConstant: 0 });
    context.createMediaElementSource(media).connect(window.analyser).connect(context.destination);
    media.muted = false;
  });
}

function readPlayer(page) {
  return page.evaluate(() => {
    const { value, max } = document.querySelector(".player input[type=range]");
    const alert = document.querySelector(".player [role=alert]").textContent;
    const [state, { analyser }] = [{ shown: Number(value), max: Number(max), alert }, window];
    if (!analyser) return state;
    const levels = new Float32Array(analyser.frequencyBinCount);
    analyser.getFloatFrequencyData(levels);
    const bin = levels.indexOf(Math.max(...levels));
    const frequency = (bin * analyser.context.sampleRate) / analyser.fftSize;
    return { ...state, audible: (frequency - 500) / 10 };
  });
}

/** Waits until the slider, and the sound if it has an analyser, follow `seconds`. */
async function waitForTone(page, seconds) {
  let state;
  await waitUntil(`the sound follows ${seconds} s`, async () => {
    const { shown, audible = shown } = (state = await readPlayer(page));
    return shown > seconds && shown < seconds + 30 && Math.abs(audible - shown) < MAX_ERROR_SECONDS;
  }).catch((error) => assert.fail(`${error.message}: ${JSON.stringify(state)}`));
}

/** Plays on, and resolves to the last position that the slider shows before the end. */
function playToEnd(page) {
  return page.evaluate(() => {
    const media = document.querySelector("video");
    let lastSeconds;
    media.addEventListener("timeupdate", () => {
      if (!media.ended) lastSeconds = document.querySelector(".player [type=range]").valueAsNumber;
    });
    return new Promise((resolve, reject) => {
      media.addEventListener("ended", () => resolve(lastSeconds));
      setTimeout(() => reject(new Error("the recording has not ended after 60 s")), 60_000);
      media.play().catch(reject);
    });
  });
}

const VARIABLE_RATE_OPTIONS = "-q:a 0 -f mp3 -write_xing 0";
const CAPTURE_OPTIONS = "-output_ts_offset 7200 -f ogg";
const ENCODERS = {
  "Variable rate without a header.mp3": () => encodeTone(VARIABLE_RATE_OPTIONS),
  "Trailing zeros.mp3": async () =>
    Buffer.concat([await encodeTone("-b:a 64k -f mp3 -write_xing 0"), Buffer.alloc(900_000)]),
  "Vorbis capture.ogg": () => encodeTone(`-c:a libvorbis ${CAPTURE_OPTIONS}`),
  "Opus capture.opus": () => encodeTone(`-c:a libopus ${CAPTURE_OPTIONS}`),
  "FLAC capture.oga": () => encodeTone(`-c:a flac ${CAPTURE_OPTIONS}`),
  // Firefox misses some seeks in any FLAC file whose rate is that uneven, even with a header.
  "From a pipe.flac": () => encodeTone("-sample_fmt s16 -f flac", { noiseSeconds: 0 }),
};

/**
 * `browser` has `openPage`, which gives a page of Playwright or of Puppeteer, and `hasAnalyser`.
 */
async function continueRecording(context, browser, { node, hash }, position_s) {
  await node.sendRequest("PUT", `playback/${hash}`, { position_s });
  const page = await browser.openPage(node);
  context.after(() => page.close());
  if (browser.hasAnalyser) await connectAnalyser(page);
  await clickLabel(page, "playback.continue");
  return page;
}

/** Registers a test of each kind of recording. */
export function testTimelines(browser) {
  for (const [name, encode] of Object.entries(ENCODERS)) {
    test(`${name} continues, seeks and pauses at its true times`, async (context) => {
      const recording = await shareRecording(context, name, await encode());
      await recording.node.runCommand("get", recording.hash, "--wait");
      const page = await continueRecording(context, browser, recording, 220);
      await waitForTone(page, 220);
      assert.ok(Math.abs((await readPlayer(page)).max - DURATION_SECONDS) <= 2);
      await seekTo(page, 100);
      await waitForTone(page, 100);
      await clickLabel(page, "player.pause");
      const playback = await waitUntil("the position is stored", async () => {
        const stored = (await recording.getDownload()).playback;
        return stored.position_s > 100 && stored.position_s < 130 && stored;
      });
      assert.ok(!playback.is_played && Math.abs(playback.duration_s - DURATION_SECONDS) <= 2);

      // The audio that remains after a seek shows where that has landed, even without an analyser.
      await seekTo(page, DURATION_SECONDS - 10);
      const lastSeconds = await playToEnd(page);
      assert.ok(DURATION_SECONDS - lastSeconds < MAX_ERROR_SECONDS, `ended at ${lastSeconds} s`);
      await waitUntil(
        "it is marked",
        async () => (await recording.getDownload()).playback?.is_played,
      );
    });
  }
}

/** Registers the tests of recordings whose duration the browser has to estimate. */
export function testEstimates(browser) {
  test("an unfinished MP3 file without a header continues at its true time", async (context) => {
    const tone = await encodeTone(VARIABLE_RATE_OPTIONS, { seconds: 600 });
    const recording = await shareRecording(context, "A.mp3", Buffer.concat(Array(4).fill(tone)));
    const { node, hash, getDownload } = recording;
    await node.sendRequest("PATCH", "settings", { download_limit_kbit: 2000 });
    const { download } = await node.sendRequest("POST", "playback", { hash, name: "A.mp3" });
    await waitUntil("the first tone has arrived", async () => {
      return (await getDownload()).verified_bytes > 1.3 * tone.length;
    });
    await node.sendRequest("POST", `downloads/${download.id}/pause`);
    await node.sendRequest("PATCH", "settings", { download_limit_kbit: 100 });
    const page = await continueRecording(context, browser, recording, 400);
    await waitForTone(page, 400);
    assert.equal((await getDownload()).state, "running");
  });

  for (const name of ["Variable rate without a header.mp3", "Vorbis capture.ogg"]) {
    test(`${name} has its true times once it has arrived`, async (context) => {
      const recording = await shareRecording(context, name, await ENCODERS[name]());
      const { node, hash } = recording;
      await node.sendRequest("PATCH", "settings", { download_limit_kbit: 200 });
      await node.sendRequest("POST", "playback", { hash, name });
      const page = await continueRecording(context, browser, recording, 5);
      await waitUntil("it has opened", () =>
        page.evaluate(() => document.querySelector("video").readyState > 0),
      );
      await node.sendRequest("PATCH", "settings", { download_limit_kbit: 0 });
      await waitUntil("the slider has the duration", async () => {
        return Math.abs((await readPlayer(page)).max - DURATION_SECONDS) <= 2;
      });
      await seekTo(page, 250);
      await waitForTone(page, 250);
      assert.ok(!(await recording.getDownload()).playback.is_played);
    });
  }

  test("a position that the browser misses is kept, and not marked", async (context) => {
    const content = await encodeTone("-c:a aac -q:a 2 -f adts");
    const recording = await shareRecording(context, "Broadcast.aac", content);
    await recording.node.runCommand("get", recording.hash, "--wait");
    const page = await continueRecording(context, browser, recording, 270);
    const playback = await waitUntil("the player stores its duration", async () => {
      const stored = (await recording.getDownload()).playback;
      const { shown, alert } = await readPlayer(page);
      if (shown > 0 && !alert) {
        await page.evaluate(() => document.querySelector("video").pause());
      }
      return stored.duration_s > 0 && stored;
    });
    assert.ok(!playback.is_played && playback.position_s >= 270, JSON.stringify(playback));
  });
}
