// Measures the CPU time that an open page costs a node. Linux only.
// Run it with `tests/browser/run tests/browser/idle-cost.bench.js`.

import { randomBytes } from "node:crypto";
import { readFileSync, readdirSync } from "node:fs";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { openView, setHidden, useBrowser } from "./support/browser.js";
import { TestNode } from "./support/network.js";

const DURATION_MS = 60_000;
const SETTLING_MS = 5000;

const openPage = useBrowser();

function getCpuMilliseconds(pid) {
  return readdirSync(`/proc/${pid}/task`)
    .map((thread) => parseInt(readFileSync(`/proc/${pid}/task/${thread}/schedstat`, "utf8")))
    .reduce((sum, nanoseconds) => sum + nanoseconds / 1e6, 0);
}

describe("CPU time of a node without friends", { concurrency: true }, () => {
  for (const downloadCount of [0, 500]) {
    for (const pageState of ["closed", "hidden", "visible"]) {
      test(`page ${pageState}, ${downloadCount} downloads`, async (context) => {
        const node = await TestNode.create();
        context.after(() => node.destroy());
        for (let index = 0; index < downloadCount; index++) {
          await node.sendRequest("POST", "downloads", { hash: randomBytes(32).toString("hex") });
        }
        if (pageState !== "closed") {
          const page = await openPage(node);
          await openView(page, "downloads");
          await setHidden(page, pageState === "hidden");
        }
        await sleep(SETTLING_MS);
        const start = getCpuMilliseconds(node.pid);
        await sleep(DURATION_MS);
        const percent = (100 * (getCpuMilliseconds(node.pid) - start)) / DURATION_MS;
        context.diagnostic(`${percent.toFixed(3)}% of a core`);
      });
    }
  }
});
