"""Fetches between architectures on loopback: cases.py [--large] NATIVE_PROGRAM STATIC_PROGRAM..."""

import argparse
import filecmp
import json
import os
import shutil
import subprocess
import tempfile
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

EMULATORS = {"x86_64": [], "arm64": ["qemu-aarch64"], "armv7": ["qemu-arm"]}
ELF_MACHINES = {"qemu-aarch64": 183, "qemu-arm": 40}
TIMEOUT_S = 600
LARGE_TIMEOUT_S = 3600
# A download requests chunks ahead, by other code, only once a file has several megabytes.
SMALL_FILE_SIZE = 20_000_000
# Offsets beyond 2**31 and 2**32 overflow a 32-bit integer.
LARGE_FILE_SIZE = 2**32 + 100_000
MARKED_OFFSETS = [2**31 - 500, 2**32 - 500, LARGE_FILE_SIZE - 1000]
MARK_SIZE = 1000


def wait_until(is_done, description):
    deadline = time.monotonic() + TIMEOUT_S
    while not is_done():
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.5)


class Node:
    """A node whose process is `program`. Commands use the native binary, unless they say so."""

    def __init__(self, name, program, native_program, root):
        self.name, self.program, self.native_program = name, program, native_program
        self.home = root / name
        self.home.mkdir()
        self.environment = {**os.environ, "HOME": str(self.home)}
        self.environment["VESNA_DATA_DIR"] = str(self.home / "data")
        self.process = None

    def run(self, *arguments, program=None, timeout_s=TIMEOUT_S):
        output = subprocess.check_output(
            [*(program or self.native_program), "--json", *arguments],
            env=self.environment,
            stdin=subprocess.DEVNULL,
            timeout=timeout_s,
        )
        return [json.loads(line) for line in output.splitlines()]

    def start(self, program=None):
        command = [*(program or self.program), "run", "--log-level", "warn"]
        self.process = subprocess.Popen(command, env=self.environment, stdin=subprocess.DEVNULL)
        wait_until((self.home / "data/api.json").exists, f"{self.name} has an endpoint")

    def stop(self):
        self.run("stop")
        assert self.process.wait(TIMEOUT_S) == 0

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def share_file(self, path):
        self.run("share", "add", "--all-files", path, timeout_s=LARGE_TIMEOUT_S)
        return next(file for file in self.run("share", "files") if file["name"] == path.name)

    def wait_for_friends(self):
        wait_until(
            lambda: all(friend["online"] for friend in self.run("friend", "list")),
            f"the friends of {self.name} are online",
        )

    def read_range(self, content_hash, offset, size):
        endpoint = json.loads((self.home / "data/api.json").read_text())
        request = urllib.request.Request(
            f"http://{endpoint['address']}/api/content/{content_hash}",
            headers={
                "Authorization": f"Bearer {endpoint['token']}",
                "Range": f"bytes={offset}-{offset + size - 1}",
            },
        )
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(request, timeout=TIMEOUT_S) as response:
            return response.read()


def register_emulators():
    """Lets an emulated node start its own program, which reads its tags.

    The mount belongs to this user namespace, so the system's table stays as it is.
    """
    directory = Path("/proc/sys/fs/binfmt_misc")
    subprocess.run(["mount", "-t", "binfmt_misc", "none", directory], check=True)
    for name, machine in ELF_MACHINES.items():
        # The rule matches the type and the machine of an ELF executable, at offset 16.
        magic, mask = f"\\x02\\x00\\x{machine:02x}\\x00", "\\xfe\\xff\\xff\\xff"
        (directory / "register").write_text(f":{name}:M:16:{magic}:{mask}:{shutil.which(name)}:")


def check_static(path):
    headers = subprocess.check_output(["readelf", "--program-headers", "--dynamic", path])
    assert b"INTERP" not in headers and b"NEEDED" not in headers, f"{path} is not static"


def check_fetch(source, destination, path, file, timeout_s=TIMEOUT_S):
    output_path = destination.home / f"from-{source.name}"
    arguments = ["get", "--wait", file["hash"], "--output", output_path]
    destination.run(*arguments, program=destination.program, timeout_s=timeout_s)
    assert filecmp.cmp(path, output_path, shallow=False)
    output_path.unlink()
    print(f"ok {file['size']} bytes from {source.name} to {destination.name}", flush=True)


def write_large_file(path):
    """Writes a sparse file, and returns its random bytes by offset."""
    marks = {offset: os.urandom(MARK_SIZE) for offset in MARKED_OFFSETS}
    with path.open("wb") as file:
        for offset, content in marks.items():
            file.seek(offset)
            file.write(content)
    return marks


def run_cases(nodes, is_large):
    x86_64, arm64, armv7 = nodes
    for node in nodes:
        node.run("init", "--listen", "127.0.0.1", program=node.program)

    # An emulator would hash this for many minutes. The index also has to move between architectures.
    large_path = armv7.home / "archive.bin"
    marks = write_large_file(large_path)
    armv7.start(armv7.program if is_large else armv7.native_program)
    large_file = armv7.share_file(large_path)
    armv7.stop()

    for node in nodes:
        node.start()
    for node in arm64, armv7:
        [invite] = x86_64.run("friend", "invite", node.name)
        node.run("friend", "accept", x86_64.name, invite["code"])
    for node in nodes:
        node.wait_for_friends()

    for source, destination in (arm64, armv7), (armv7, arm64), (armv7, x86_64), (x86_64, armv7):
        path = source.home / f"для {destination.name}.bin"
        path.write_bytes(os.urandom(SMALL_FILE_SIZE))
        check_fetch(source, destination, path, source.share_file(path))

    def has_large_result():
        results = arm64.run("search", "archive")
        assert all(result["size"] == LARGE_FILE_SIZE for result in results), results
        return [result["hash"] for result in results] == [large_file["hash"]]

    wait_until(has_large_result, "arm64 finds the large file")
    for offset, expected in marks.items():
        assert armv7.read_range(large_file["hash"], offset, MARK_SIZE) == expected, offset
    print(f"ok {armv7.name} offers and reads a file of {LARGE_FILE_SIZE} bytes", flush=True)

    if is_large:
        check_fetch(armv7, x86_64, large_path, large_file, LARGE_TIMEOUT_S)
        other_path = x86_64.home / "other.bin"
        write_large_file(other_path)
        check_fetch(x86_64, armv7, other_path, x86_64.share_file(other_path), LARGE_TIMEOUT_S)
    for node in nodes:
        node.stop()


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--large", action="store_true")
    parser.add_argument("native_path")
    parser.add_argument("static_paths", nargs="+")
    arguments = parser.parse_args()
    native_program = [arguments.native_path]
    register_emulators()
    programs = {}
    for path in arguments.static_paths:
        check_static(path)
        architecture = path.rsplit("-", 1)[1]
        programs[architecture] = [*EMULATORS[architecture], path]
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        nodes = []
        for architecture in EMULATORS:
            name = architecture if architecture in programs else f"native-for-{architecture}"
            nodes.append(Node(name, programs.get(name, native_program), native_program, root))
            stack.callback(nodes[-1].kill)
        run_cases(nodes, arguments.large)


if __name__ == "__main__":
    main()
