#!/usr/bin/env python3
"""Runs the peak on four shards of one machine, with an outage of a quarter of the nodes.

Usage: bench/outages.py {power-loss,partition} BINARY_DIRECTORY OUTPUT_DIRECTORY
Needs Linux, root, a loop device and mkfs.ext4. The exit status is that of vesna-checker.
"""

import argparse
import fcntl
import json
import os
import struct
import subprocess
import sys
import time
from pathlib import Path

SHARD_COUNT = 4
SETUP_TIME_S = 40
OUTAGE_START_S = 32
OUTAGE_DURATIONS_S = {"power-loss": 16, "partition": 25}
SCENARIO_OPTIONS = (
    "peak --seed 2 --duration-s 100 --measure-from-s 20 --fetch-load 3 --steady-rate-mbit 6 "
    "--mirrors placed --sparse 4"
)

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def run_command(*command: str | Path) -> None:
    subprocess.run(command, check=True)


def sleep_until(unix_s: float) -> None:
    time.sleep(max(unix_s - time.time(), 0))


def mount_disk() -> None:
    """Mounts a file system that commits its journal only when it is told to."""
    run_command("mount", "-o", "loop,commit=600", "work/disk.image", "work/0")


def start_shard(
    testnet: Path, index: int, start_time: int, *options: str
) -> subprocess.Popen[bytes]:
    hosts = ",".join(f"127.0.0.{1 + host}" for host in range(SHARD_COUNT))
    arguments = (
        f"shard scenario.jsonl --hosts {hosts} --index {index} --start-time {start_time} "
        f"--output-directory . --work-directory work/{index} --share-directory work/shares"
    )
    return subprocess.Popen([testnet, *arguments.split(), *options])


def cut_power(shard: subprocess.Popen[bytes]) -> None:
    """Kills `shard` and its nodes, and discards every write that they have not flushed."""
    shard.kill()
    shard.wait()
    descriptor = os.open("work/0", os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)
    while subprocess.run(["umount", "work/0"], check=False, capture_output=True).returncode:
        time.sleep(0.1)
    mount_disk()


def add_partition(node_count: int) -> None:
    """Cuts the links between a connected quarter of the nodes and all others."""
    with open("scenario.jsonl") as file:
        records = [json.loads(line) for line in file]
    links = [(record["a"], record["b"]) for record in records if record["type"] == "link"]
    friends: list[set[int]] = [set() for _ in range(node_count)]
    for a, b in links:
        friends[a].add(b)
        friends[b].add(a)
    part = {0}
    while len(part) < node_count // SHARD_COUNT:
        others = (node for node in range(node_count) if node not in part)
        part.add(max(others, key=lambda node: len(friends[node] & part)))
    cut = {"type": "fault", "action": "cut", "at_s": OUTAGE_START_S}
    cut["for_s"] = OUTAGE_DURATIONS_S["partition"]
    records += [cut | {"node": a, "peer": b} for a, b in links if (a in part) != (b in part)]
    records.sort(key=lambda record: record.get("at_s", -1))
    Path("scenario.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("outage", choices=OUTAGE_DURATIONS_S)
    parser.add_argument("binary_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--nodes", type=int, default=300)
    arguments = parser.parse_args()
    if os.getpid() != 1:
        # Every mount and process ends with these namespaces.
        options = ["--mount", "--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", ["unshare", *options, sys.executable, *sys.argv])
    testnet = arguments.binary_directory.resolve() / "vesna-testnet"
    (arguments.output_directory / "work").mkdir(parents=True)
    os.chdir(arguments.output_directory)
    run_command("ip", "link", "set", "lo", "up")
    run_command("mount", "-t", "tmpfs", "tmpfs", "work")
    run_command("mkfs.ext4", "-q", "work/disk.image", "32G")
    os.mkdir("work/0")
    os.mkdir("work/shares")
    mount_disk()
    options = [*SCENARIO_OPTIONS.split(), "--nodes", str(arguments.nodes)]
    run_command(testnet, "generate", *options, "--output", "scenario.jsonl")
    if arguments.outage == "partition":
        add_partition(arguments.nodes)

    start_time = int(time.time()) + SETUP_TIME_S
    shards = [start_shard(testnet, index, start_time) for index in range(SHARD_COUNT)]
    if arguments.outage == "power-loss":
        # A shard writes its records each second, so this loses few reports of progress.
        sleep_until(start_time + OUTAGE_START_S + 0.2)
        cut_power(shards[0])
        sleep_until(start_time + OUTAGE_START_S + OUTAGE_DURATIONS_S["power-loss"])
        shards[0] = start_shard(testnet, 0, start_time, "--resume")
    if any(shard.wait() for shard in shards):
        sys.exit("a shard has failed")
    paths = [f"shard-{index}.jsonl" for index in range(SHARD_COUNT)]
    run_command(testnet, "merge", "scenario.jsonl", *paths, "--output-directory", ".")
    checker = testnet.with_name("vesna-checker")
    return subprocess.run([checker, "scenario.jsonl", "history.jsonl"], check=False).returncode


if __name__ == "__main__":
    sys.exit(main())
