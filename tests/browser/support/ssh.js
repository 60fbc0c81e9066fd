// An SSH forward on loopback, through a server of the test's own.

import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, readdir, rm, writeFile } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { tmpdir, userInfo } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { waitUntil } from "./network.js";

/** The server's only account. It exists only in that process, through nss_wrapper. */
const USERNAME = "forward-test";
/** As root, sshd would need a system account and a directory in /run. */
const UNPRIVILEGED_IDS = { uid: 60999, gid: 60999 };

/** Resolves to a free port above Linux's ephemeral ones, which any connection could take. */
export function findFreePort() {
  return waitUntil("a port is free", () => {
    const port = randomInt(61_000, 65_536);
    return new Promise((resolve) => {
      const server = createServer().on("error", () => resolve(undefined));
      server.listen(port, "127.0.0.1", () => server.close(() => resolve(port)));
    });
  });
}

function waitForPort(port) {
  const isOpen = () => {
    const socket = connect(port, "127.0.0.1");
    return once(socket, "connect").then(
      () => socket.destroy(),
      () => false,
    );
  };
  return waitUntil(`port ${port} is open`, isOpen);
}

/** Forwards a free port to `remotePort`. Resolves to that `port`, and a function that ends it. */
export async function startForward(remotePort) {
  const directory = await mkdtemp(join(tmpdir(), "vesna-ssh-"));
  const run = (program, ...args) => promisify(execFile)(program, args, { cwd: directory });
  // Installing the package would enable the machine's own SSH service.
  await run("apt-get", "download", "-qq", "openssh-server", "libwrap0", "libnss-wrapper");
  for (const name of await readdir(directory)) await run("dpkg-deb", "--extract", name, "root");
  const [hostKey, userKey] = ["host", "user"].map((name) => join(directory, name));
  for (const path of [hostKey, userKey]) {
    await run("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", path);
  }
  const { uid, gid } = userInfo().uid === 0 ? UNPRIVILEGED_IDS : userInfo();
  const [passwdPath, groupPath] = ["passwd", "group"].map((name) => join(directory, name));
  await writeFile(passwdPath, `${USERNAME}:x:${uid}:${gid}::${directory}:/bin/false\n`);
  await writeFile(groupPath, `${USERNAME}:x:${gid}:\n`);
  await run("chown", `${uid}:${gid}`, directory, hostKey, `${userKey}.pub`, passwdPath, groupPath);

  const processes = [];
  const startProgram = (program, args, settings, options) => {
    const words = Object.entries(settings).map(([name, value]) => `-o${name}=${value}`);
    const stdio = ["ignore", "ignore", "inherit"];
    const child = spawn(program, [...words, ...args], { stdio, ...options });
    process.once("exit", () => child.kill());
    processes.push(child);
  };
  const { stdout } = await run("find", join(directory, "root"), "-name", "libnss_wrapper.so");
  const env = {
    LD_LIBRARY_PATH: join(stdout.trim(), ".."),
    LD_PRELOAD: stdout.trim(),
    NSS_WRAPPER_PASSWD: passwdPath,
    NSS_WRAPPER_GROUP: groupPath,
  };
  const serverPort = await findFreePort();
  startProgram(
    join(directory, "root/usr/sbin/sshd"),
    ["-D", "-e", "-f", "/dev/null", "-h", hostKey],
    {
      ListenAddress: `127.0.0.1:${serverPort}`,
      AuthorizedKeysFile: `${userKey}.pub`,
      PasswordAuthentication: "no",
      PermitOpen: `127.0.0.1:${remotePort}`,
      StrictModes: "no",
      PidFile: "none",
      LogLevel: "FATAL",
    },
    { uid, gid, env },
  );
  await waitForPort(serverPort);
  const port = await findFreePort();
  const forward = `127.0.0.1:${port}:127.0.0.1:${remotePort}`;
  startProgram("ssh", ["-N", "-F", "none", "-L", forward, `${USERNAME}@127.0.0.1`], {
    Port: serverPort,
    IdentityFile: userKey,
    IdentityAgent: "none",
    BatchMode: "yes",
    StrictHostKeyChecking: "no",
    UserKnownHostsFile: "/dev/null",
    LogLevel: "ERROR",
  });
  await waitForPort(port);
  async function stop() {
    for (const child of processes.reverse()) if (child.kill()) await once(child, "exit");
    await rm(directory, { recursive: true });
  }
  return { port, stop };
}
