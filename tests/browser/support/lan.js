// A local network of two namespaces: the computer, which runs the test, and a phone that is also its router.

import { execFile, execFileSync, spawn, spawnSync } from "node:child_process";
import { mkdtempSync, readlinkSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { waitUntil } from "./network.js";

export const COMPUTER_IP = "192.168.77.2";
/** An address of the phone's namespace outside the subnet, as a forwarded port would show. */
export const FOREIGN_IP = "10.9.9.9";
export const ROUTER_MAC = "02:00:00:00:00:01";
const PHONE_IP = "192.168.77.1";

function runIp(...commands) {
  for (const command of commands) execFileSync("ip", command.split(" "));
}

/** Runs this test file again in a network namespace of its own, and resolves to the network there. */
export async function enterLan() {
  if (!process.env.IS_IN_TEST_NAMESPACE) {
    const command = [process.execPath, ...process.execArgv, process.argv[1]];
    const options = { stdio: "inherit", env: { ...process.env, IS_IN_TEST_NAMESPACE: "1" } };
    process.exit(
      spawnSync("unshare", ["--net", "--map-root-user", ...command], options).status ?? 1,
    );
  }
  const holder = spawn("unshare", ["--net", "sleep", "infinity"], { stdio: "ignore" });
  holder.unref();
  const directory = mkdtempSync(join(tmpdir(), "vesna-phone-"));
  process.once("exit", () => {
    holder.kill();
    rmSync(directory, { recursive: true });
  });
  const getNamespace = (pid) => readlinkSync(`/proc/${pid}/ns/net`);
  await waitUntil(
    "the phone has a namespace",
    () => getNamespace(holder.pid) !== getNamespace("self"),
  );
  const nsenterArgs = ["--net", "--target", String(holder.pid)];
  const runOnPhone = (...args) =>
    promisify(execFile)("nsenter", [...nsenterArgs, ...args], {
      env: { PATH: process.env.PATH, HOME: directory, LANG: "C.UTF-8" },
    });

  runIp("link set lo up", `link add lan type veth peer wlan netns ${holder.pid}`);
  for (const command of [
    "link set lo up",
    `link set wlan address ${ROUTER_MAC} up`,
    `address add ${PHONE_IP}/24 dev wlan`,
    `address add ${FOREIGN_IP}/32 dev lo`,
  ]) {
    await runOnPhone("ip", ...command.split(" "));
  }
  runIp("link set lan up", `address add ${COMPUTER_IP}/24 dev lan`);
  runIp(`route add default via ${PHONE_IP}`);

  const chromiumPath = join(directory, "chromium");
  const script = `#!/bin/sh\nexec nsenter ${nsenterArgs.join(" ")} "${process.env.CHROMIUM}" "$@"\n`;
  writeFileSync(chromiumPath, script, { mode: 0o755 });
  return {
    phoneDirectory: directory,
    chromiumPath,
    runOnPhone,
    /** Emulates a move to a network that has the same addresses, and the router `mac`. */
    async replaceRouter(mac) {
      await runOnPhone("ip", "link", "set", "wlan", "address", mac);
      runIp("neighbour flush dev lan");
    },
  };
}
