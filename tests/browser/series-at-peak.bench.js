// Fetches a series of 300 episodes from nine holders, in the page and from the command line at the
// same time, while 200 real nodes run the peak on emulated lines. Linux only.
//
// Usage: VESNA=$PWD/target/release/vesna CHROMIUM=/usr/bin/chromium node THIS_FILE
// `vesna-testnet` must be beside `VESNA`. SEED, EPISODE_BYTES and DURATION_S are optional.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, readdirSync, writeFileSync } from "node:fs";
import { readdir } from "node:fs/promises";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { clickButton, submitSearch, useBrowser } from "./support/browser.js";
import { TestNode } from "./support/network.js";

const { VESNA, SEED = "1", EPISODE_BYTES = "400000", DURATION_S = "540" } = process.env;
const TESTNET = `${VESNA}-testnet`;
const TITLE = "Письма издалека";
const EPISODE_COUNT = 300;
const WARM_UP_MS = 30_000;
const MIN_DOWN_KBIT = 20_000;

const openPage = useBrowser();

/** Returns the IDs of two nodes that hold no episode and fetch nothing else. */
function writeScenario(path) {
  const options = ["--nodes", "200", "--seed", SEED, "--duration-s", DURATION_S];
  execFileSync(TESTNET, ["generate", "series", ...options, "--output", path]);
  const records = readFileSync(path, "utf8").trim().split("\n").map(JSON.parse);
  const episodes = records.filter(({ type, name }) => type === "file" && name.startsWith(TITLE));
  for (const episode of episodes) episode.size = Number(EPISODE_BYTES);
  writeFileSync(path, records.map((record) => `${JSON.stringify(record)}\n`).join(""));
  const busyIds = new Set([
    ...episodes.flatMap(({ holders }) => holders),
    ...records.filter(({ type }) => type === "fetch").map(({ node }) => node),
  ]);
  return records
    .filter(({ id, down_kbit }) => down_kbit >= MIN_DOWN_KBIT && !busyIds.has(id))
    .slice(0, 2)
    .map(({ id }) => id);
}

async function listEpisodes(directory) {
  const paths = await readdir(directory, { recursive: true }).catch(() => []);
  return paths.filter((path) => basename(path).startsWith(TITLE) && path.endsWith(".mp3"));
}

/** Returns the name and the SHA-256 of each episode below `directory`, sorted. */
async function hashEpisodes(directory) {
  const hashFile = (path) => createHash("sha256").update(readFileSync(path)).digest("hex");
  const paths = await listEpisodes(directory);
  return paths.map((path) => `${basename(path)} ${hashFile(join(directory, path))}`).sort();
}

test("one search and one action fetch a whole series at peak", async (context) => {
  const root = mkdtempSync(join(tmpdir(), "vesna-series-"));
  console.log(`The scenario, the history and the report are in ${root}`);
  const scenarioPath = join(root, "series.jsonl");
  const userIds = writeScenario(scenarioPath);
  const options = ["--output-directory", root, "--work-directory", root];
  const testnet = spawn(TESTNET, ["run", scenarioPath, ...options], {
    stdio: ["ignore", "inherit", "pipe"],
  });
  context.after(() => testnet.kill());
  const exit = once(testnet, "exit");
  for await (const line of createInterface(testnet.stderr)) {
    console.log(line);
    if (line.includes("nodes ready")) break;
  }
  testnet.stderr.pipe(process.stderr);

  const networkName = readdirSync(root).find((name) => name.startsWith("vesna-testnet-"));
  const expectedHashes = await hashEpisodes(join(root, networkName));
  assert.equal(expectedHashes.length, EPISODE_COUNT);
  const [pageNode, scriptNode] = userIds.map((id) => {
    const homeDirectory = join(root, networkName, String(id));
    const dataDirectory = join(homeDirectory, "data");
    const downloadDirectory = join(homeDirectory, "downloads");
    return Object.assign(new TestNode(), { id, homeDirectory, dataDirectory, downloadDirectory });
  });
  const page = await openPage(pageNode);
  await sleep(WARM_UP_MS);

  const start = performance.now();
  const logTime = (event) =>
    console.log(`${((performance.now() - start) / 1000).toFixed(1)} s: ${event}`);
  const checkEpisodes = async (node) => {
    logTime(`node ${node.id} has finished`);
    assert.deepEqual(await hashEpisodes(node.downloadDirectory), expectedHashes);
  };
  const fetchInPage = async () => {
    await submitSearch(page, TITLE);
    await page.getByText(`${EPISODE_COUNT} recordings found`, { exact: true }).waitFor();
    logTime(`the page of node ${pageNode.id} has the complete list`);
    await clickButton(page, "Download all");
    while ((await listEpisodes(pageNode.downloadDirectory)).length < EPISODE_COUNT) {
      assert.equal(testnet.exitCode, null, "DURATION_S has passed");
      await sleep(500);
    }
    await checkEpisodes(pageNode);
  };
  const fetchInScript = async () => {
    await scriptNode.runCommand("get", "--search", TITLE);
    await checkEpisodes(scriptNode);
  };
  const results = await Promise.allSettled([fetchInPage(), fetchInScript(), exit]);
  assert.deepEqual(
    results.flatMap(({ reason }) => reason?.message ?? []),
    [],
  );
});
