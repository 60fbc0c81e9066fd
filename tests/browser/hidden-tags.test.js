// A name that FFmpeg stores anywhere in a file is shown to searchers, or the file is flagged.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { TestNode } from "./support/network.js";

const NAME = "Ivanov";
const EXTENSIONS = "aiff flac m4a mka mp3 mp4 oga ogg opus spx tta wav webm wma wv".split(" ");
const KEYS = "artist-sort performer publisher TOPE grouping show network keywords phone".split(" ");

/** Returns FFmpeg's options for each way to store the name, after those of the audio's input. */
function listCases(directory) {
  const [chapters, subtitles] = ["chapters.txt", "subtitles.srt"].map((own) =>
    join(directory, own),
  );
  writeFileSync(
    chapters,
    `;FFMETADATA1\n[CHAPTER]\nTIMEBASE=1/10\nSTART=0\nEND=1\ntitle=${NAME}\n`,
  );
  writeFileSync(subtitles, `1\n00:00:00,000 --> 00:00:00,100\n${NAME}\n`);
  return {
    clean: "genre=Speech track=3/12 disc=1 date=1987 language=rus"
      .split(" ")
      .flatMap((pair) => ["-metadata", pair]),
    chapter: ["-i", chapters, "-map_chapters", "1"],
    subtitle: ["-i", subtitles],
    trackTitle: ["-metadata:s:a:0", `title=${NAME}`],
    trackField: ["-metadata:s:a:0", `phone=${NAME}`],
    trackHandler: ["-metadata:s:a:0", `handler_name=${NAME}`],
    keyed: ["-metadata", `phone=${NAME}`, "-movflags", "use_metadata_tags", "-write_id3v2", "1"],
    ...Object.fromEntries(KEYS.map((key) => [key, ["-metadata", `${key}=${NAME}`]])),
  };
}

test("a stored name is shown or flagged in every format, and a clean file is offered", async (t) => {
  const node = await TestNode.create();
  t.after(() => node.destroy());
  const directory = join(node.homeDirectory, "Radio");
  mkdirSync(directory);
  const namedFiles = [];
  for (const [label, options] of Object.entries(listCases(node.homeDirectory))) {
    const encodeFile = async (extension) => {
      const path = join(directory, `${label}.${extension}`);
      const input = "-v error -f lavfi -i sine=d=0.2".split(" ");
      const tags = ["-metadata", "title=Interview", "-metadata", "artist=Anonymous"];
      await promisify(execFile)("ffmpeg", [...input, ...options, ...tags, path]);
      const content = readFileSync(path);
      if (["utf8", "utf16le"].some((encoding) => content.includes(NAME, 0, encoding))) {
        namedFiles.push(`${label}.${extension}`);
      }
    };
    await Promise.all(EXTENSIONS.map(encodeFile));
  }
  assert.ok(namedFiles.length > 100, `only ${namedFiles.length} files have the name`);

  await node.runCommand("share", "add", directory);
  const { files } = await node.sendRequest("GET", "library?limit=1000");
  const hidesName = (file) =>
    namedFiles.includes(file.name) && !JSON.stringify(file).includes(NAME);
  assert.deepEqual(
    files
      .filter(hidesName)
      .map(({ name }) => name)
      .sort(),
    [],
  );
  // The tags of TTA are not shown to searchers, so its title is flagged too.
  const isOffered = (extension) => files.some(({ name }) => name === `clean.${extension}`);
  assert.deepEqual(
    EXTENSIONS.filter((extension) => !isOffered(extension)),
    ["tta"],
  );
});
