// Real `vesna` processes on loopback, each with a temporary home directory.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdir, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

export const TIMEOUT_MS = 60_000;

/** Resolves to the first truthy result of `predicate`. */
export async function waitUntil(description, predicate) {
  const deadline = Date.now() + TIMEOUT_MS;
  for (;;) {
    const result = await predicate();
    if (result) return result;
    if (Date.now() > deadline) throw new Error(`timeout after ${TIMEOUT_MS} ms: ${description}`);
    await sleep(50);
  }
}

export class TestNode {
  #process;
  #endpoint;

  /** Creates a home directory without an identity. */
  static async createEmpty() {
    const node = new TestNode();
    node.homeDirectory = await mkdtemp(join(tmpdir(), "vesna-browser-"));
    node.dataDirectory = join(node.homeDirectory, ".vesna");
    return node;
  }

  static async create() {
    const node = await TestNode.createEmpty();
    await node.runCommand("init", "--listen", "127.0.0.1");
    await node.start();
    return node;
  }

  get #environment() {
    return { HOME: this.homeDirectory, XDG_CONFIG_HOME: "", VESNA_DATA_DIR: this.dataDirectory };
  }

  get pid() {
    return this.#process.pid;
  }

  get token() {
    return this.#endpoint.token;
  }

  async start(...args) {
    const endpointPath = join(this.dataDirectory, "api.json");
    await rm(endpointPath, { force: true });
    const options = { env: this.#environment, stdio: ["ignore", "ignore", "inherit"] };
    const child = spawn(process.env.VESNA, ["run", "--log-level", "error", ...args], options);
    process.once("exit", () => child.kill("SIGKILL"));
    this.#process = child;
    await waitUntil("api.json exists", () => existsSync(endpointPath));
    this.#endpoint = JSON.parse(await readFile(endpointPath, "utf8"));
  }

  async stop() {
    if (this.#process.kill()) await once(this.#process, "exit");
  }

  async destroy() {
    await this.stop();
    await rm(this.homeDirectory, { recursive: true });
  }

  /** Resolves to the command's stdout. */
  runCommand(...args) {
    return this.runCommandWithPath(undefined, ...args);
  }

  /** Like `runCommand`, with the environment variable `PATH` set to `searchPath`. */
  async runCommandWithPath(searchPath, ...args) {
    const options = { env: { ...this.#environment, PATH: searchPath } };
    return (await promisify(execFile)(process.env.VESNA, args, options)).stdout.trim();
  }

  /** Runs `script` with bash, in which `$0` is the binary and `$1` on are `args`. */
  runScript(script, ...args) {
    const options = { env: { ...this.#environment, PATH: process.env.PATH } };
    return promisify(execFile)("bash", ["-c", script, process.env.VESNA, ...args], options);
  }

  async sendRequest(method, path, body) {
    const response = await fetch(`http://${this.#endpoint.address}/api/${path}`, {
      method,
      headers: { Authorization: `Bearer ${this.token}` },
      body: JSON.stringify(body),
    });
    if (!response.ok) throw new Error(`${method} ${path}: ${await response.text()}`);
    return response.json();
  }

  /** Writes `files`, an object of contents by name, and resolves to their directory. */
  async writeFiles(files) {
    const directory = join(this.homeDirectory, "Recordings");
    await mkdir(directory, { recursive: true });
    for (const [name, content] of Object.entries(files)) {
      await writeFile(join(directory, name), content);
    }
    return directory;
  }

  async shareFiles(files) {
    await this.runCommand("share", "add", "--all-files", await this.writeFiles(files));
  }

  async getHash(name) {
    const { files } = await this.sendRequest("GET", "library");
    return files.find((file) => file.name === name).hash;
  }
}

/** Starts `nodeCount` nodes, each a friend of the next, and waits until every link is up. */
export async function createLine(nodeCount) {
  const nodes = await Promise.all(Array.from({ length: nodeCount }, TestNode.create));
  await Promise.all(
    nodes.slice(1).map(async (node, index) => {
      const code = await nodes[index].runCommand("friend", "invite", "Boris");
      await node.runCommand("friend", "accept", "Anna", code);
    }),
  );
  for (const node of nodes) {
    await waitUntil("every friend is online", async () =>
      (await node.sendRequest("GET", "friends")).friends.every(({ online }) => online),
    );
  }
  return nodes;
}

/** Returns a mono 8-bit WAV file of a sine tone at 8 kHz. */
export function createWave(durationSeconds, frequencyHz = 440) {
  const SAMPLE_RATE = 8000;
  const samples = Buffer.alloc(durationSeconds * SAMPLE_RATE).map(
    (_, index) => 128 + 20 * Math.sin((2 * Math.PI * frequencyHz * index) / SAMPLE_RATE),
  );
  const header = Buffer.from("RIFF....WAVEfmt ....................data....");
  header.writeUInt32LE(36 + samples.length, 4);
  [16, 0x10001, SAMPLE_RATE, SAMPLE_RATE, 0x80001].forEach((word, index) =>
    header.writeUInt32LE(word, 16 + 4 * index),
  );
  header.writeUInt32LE(samples.length, 40);
  return Buffer.concat([header, samples]);
}
