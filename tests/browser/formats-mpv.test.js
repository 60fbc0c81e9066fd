// The formats of recordings, through `vesna listen` and mpv.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { describe, test } from "node:test";
import {
  DURATION_SECONDS,
  ENCODERS,
  assertArrivedShareBelow,
  useSlowNetwork,
} from "./support/streams.js";

const network = useSlowNetwork(Object.keys(ENCODERS));

/** Runs `pipeline`, which ends in mpv's options, and resolves to 2 s of the decoded samples. */
async function decodeAudio(node, pipeline, argument) {
  const path = join(node.homeDirectory, `${crypto.randomUUID()}.pcm`);
  const options =
    '--no-config --really-quiet --length=2 --ao=pcm --ao-pcm-waveheader=no --ao-pcm-file="$2"';
  await node.runScript(`set -o pipefail; ${pipeline} ${options}`, argument, path);
  const samples = await readFile(path);
  assert.ok(samples.length >= 30_000, `${samples.length} bytes of samples`);
  return samples;
}

describe("mpv decodes the same audio as from the holder's file", { concurrency: true }, () => {
  for (const extension of Object.keys(ENCODERS)) {
    test(extension, async () => {
      const { holder, listeners } = network;
      const hash = await holder.getHash(`Concert.${extension}`);
      const path = join(holder.homeDirectory, "Recordings", `Concert.${extension}`);
      const piped = await decodeAudio(listeners[extension], '"$0" listen "$1" | mpv -', hash);
      assert.ok(piped.equals(await decodeAudio(holder, 'mpv "$1"', path)));

      // By default, mpv reads all of an MP3 file up to the target.
      const start = `--start=${0.9 * DURATION_SECONDS} --demuxer-lavf-o=fflags=+fastseek`;
      const pipeline = `"$0" listen --url "$1" | mpv --playlist=- --ytdl=no ${start}`;
      const sought = await decodeAudio(listeners[extension], pipeline, hash);
      assert.ok(sought.equals(await decodeAudio(holder, `mpv "$1" ${start}`, path)));
      await assertArrivedShareBelow(listeners[extension], 0.8);
    });
  }
});
