#!/usr/bin/env python3
"""Sends many users' downloads through one slow line, and shows what that line carries.

    cargo build --release -p vesna-sim -p vesna-testnet
    bench/full_hop.py target/release OUTPUT_DIRECTORY [--real] [--downloads 30 300 3000]

Each row is one run, from the end of its warm-up, in percent of the line's rate. `wasted` is the data
cells whose chunks no download verified. `headers` is what cells add to verified chunks. `requests`
and `statuses` include the keepalives and closes of downloaders and of sources. `rest` is the
headers of packets, acknowledgements, retransmissions and idle time.
"""

import argparse
import json
import os
import random
import subprocess
from collections import Counter
from pathlib import Path
from typing import Any

Record = dict[str, Any]

WARM_UP_S = 60
RESTART_DEADLINE_S = 10
ARRIVAL_TIME_S = 40
FAN_OUT = 10
FAST_KBIT = 300_000
MIN_FILE_COUNT = 100
FILE_SIZE = 10_000_000
# The length of a short data cell, divided by that of its chunk.
CELL_RATIO = 16_933 / 16_384
COLUMNS = ["verified", "headers", "wasted", "requests", "statuses", "opens", "errors", "search"]


class Network:
    def __init__(self) -> None:
        self.nodes: list[Record] = []
        self.links: list[Record] = []

    def add_node(
        self, friend: int | None, up_kbit: int = FAST_KBIT, down_kbit: int = FAST_KBIT
    ) -> int:
        node = len(self.nodes)
        rates = {"up_kbit": up_kbit, "down_kbit": down_kbit}
        line = {"delay_ms": 10, "jitter_ms": 1, "loss_percent": 0, "buffer_ms": 200}
        self.nodes.append({"type": "node", "id": node, **rates, **line})
        if friend is not None:
            self.links.append({"type": "link", "a": friend, "b": node})
        return node

    def add_tree(self, friend: int, node_count: int) -> list[int]:
        """Adds a root beside `friend`, and returns `node_count` nodes below that root."""
        tree = [self.add_node(friend)]
        for index in range(node_count):
            parent = tree[index // FAN_OUT]
            tree.append(self.add_node(parent))
            self.nodes[-1]["entries"] = [parent]
        return tree[1:]


def build_scenario(
    arguments: argparse.Namespace, hop: str, download_count: int, seed: int
) -> list[Record]:
    """Returns a scenario in which node 0 sends on the slow line."""
    network = Network()
    if hop == "downlink":
        sender = network.add_node(None)
        last_hop = network.add_node(sender, down_kbit=arguments.hop_kbit)
    else:
        sender = last_hop = network.add_node(None, arguments.hop_kbit, 8 * arguments.hop_kbit)
    holders = [sender] if hop == "holder" else network.add_tree(sender, arguments.holders)
    relay = len(network.nodes)
    users = network.add_tree(last_hop, min(arguments.users, download_count))
    file_count = max(MIN_FILE_COUNT, len(holders), -(-download_count // len(users)))
    files = [
        {"type": "file", "id": index, "name": f"Lecture {10_000 + index}.mp3", "size": FILE_SIZE}
        | {"holders": [holders[index % len(holders)]]}
        for index in range(file_count)
    ]
    rng = random.Random(seed)
    choices = [rng.sample(range(file_count), -(-download_count // len(users))) for _ in users]
    times_s = sorted(round(rng.uniform(1, ARRIVAL_TIME_S), 3) for _ in range(download_count))
    fetches = []
    for index, at_s in enumerate(times_s):
        round_index, user_index = divmod(index, len(users))
        file = choices[user_index][round_index]
        fetch = {"type": "fetch", "id": index, "at_s": at_s, "node": users[user_index]}
        fetches.append(fetch | {"query": f"lecture {10_000 + file}", "file": file})
    header = {
        "type": "scenario",
        "name": f"{hop}-{download_count}-seed-{seed}",
        "duration_s": WARM_UP_S + arguments.duration_s,
        "measure_from_s": WARM_UP_S,
        "sampled_node": sender,
        "sparse_stride": 4 * 4096,
    }
    fault = {"type": "fault", "at_s": WARM_UP_S, "action": "kill", "node": relay}
    faults = [fault | {"for_s": arguments.outage_s}] if arguments.outage_s else []
    return [header, *network.nodes, *network.links, *files, *fetches, *faults]


def find_advancing(events: list[Record], start_s: float) -> set[int]:
    """Returns the fetches that verified a chunk in the `RESTART_DEADLINE_S` after `start_s`."""
    verified_bytes: dict[int, int] = {}
    advancing = set()
    for event in events:
        if event["event"] in ("progress", "completed"):
            count = event.get("verified_bytes", FILE_SIZE)
            is_in_window = start_s <= event["t_s"] <= start_s + RESTART_DEADLINE_S
            if is_in_window and count > verified_bytes.get(event["op"], 0):
                advancing.add(event["op"])
            verified_bytes[event["op"]] = count
    return advancing


def summarize_restart(events: list[Record]) -> str:
    kill_s, return_s = (event["t_s"] for event in events if event["event"] == "fault")
    completed = {it["op"] for it in events if it["event"] == "completed" and it["t_s"] < return_s}
    running = find_advancing(events, kill_s - RESTART_DEADLINE_S) - completed
    resumed_count = len(running & find_advancing(events, return_s))
    return f"; {resumed_count} of {len(running)} resumed in {RESTART_DEADLINE_S} s"


def summarize_line(events: list[Record], hop: str, hop_kbit: int) -> str:
    first, last = (event for event in events if event["event"] == "counters")
    start_bytes: dict[int, int] = {}
    end_bytes: dict[int, int] = {}
    breaks: Counter[str] = Counter()
    for event in (event for event in events if event["t_s"] <= last["t_s"]):
        if event["event"] in ("progress", "unfinished", "completed"):
            end_bytes[event["op"]] = event.get("verified_bytes", FILE_SIZE)
            if event["t_s"] <= first["t_s"]:
                start_bytes[event["op"]] = end_bytes[event["op"]]
        elif event["event"] == "circuit_broken" and event["op"] is not None:
            breaks[event["reason"]] += event["t_s"] > first["t_s"]
        elif event["event"] == "failed":
            breaks["failed fetches"] += 1
    verified_bytes = sum(end_bytes.values()) - sum(start_bytes.values())
    sent_bytes = {
        kind: last["counters"][f"sent_{kind}_bytes"] - first["counters"][f"sent_{kind}_bytes"]
        for kind in ("data", "request", "status", "open", "error", "search")
    }
    if hop == "downlink":
        # The sender passes these toward the holders, and not to the slow line.
        sent_bytes["request"] = sent_bytes["open"] = 0
    wasted_bytes = max(sent_bytes.pop("data") - verified_bytes * CELL_RATIO, 0)
    parts = [verified_bytes, verified_bytes * (CELL_RATIO - 1), wasted_bytes, *sent_bytes.values()]
    line_bytes = hop_kbit * 125 * (last["t_s"] - first["t_s"])
    percents = [100 * part / line_bytes for part in [*parts, line_bytes - sum(parts)]]
    advanced_count = sum(count > start_bytes.get(op, 0) for op, count in end_bytes.items())
    reasons = ", ".join(f"{count} {reason}" for reason, count in breaks.most_common() if count)
    return "".join(f"{percent:9.1f}" for percent in percents) + f"{advanced_count:9}  {reasons}"


def run_scenario(arguments: argparse.Namespace, hop: str, download_count: int, seed: int) -> str:
    records = build_scenario(arguments, hop, download_count, seed)
    directory = arguments.output_directory / records[0]["name"]
    directory.mkdir(parents=True, exist_ok=True)
    scenario = directory / "input.jsonl"
    scenario.write_text("".join(json.dumps(record) + "\n" for record in records))
    program, *options = (
        ["vesna-testnet", f"--work-directory={arguments.work_directory}"]
        if arguments.real
        else ["vesna-sim", f"--seed={seed}", "--threads=1", "--set=filter_bucket_count=4096"]
    )
    command = [arguments.binary_directory / program, "run", scenario, *options]
    with (directory / "output.txt").open("w") as output:
        command += ["--output-directory", directory]
        subprocess.run(command, stdout=output, stderr=subprocess.STDOUT, check=True)
    events = list(map(json.loads, (directory / "history.jsonl").read_text().splitlines()))
    row = f"{records[0]['name']:22}{summarize_line(events, hop, arguments.hop_kbit)}"
    row += summarize_restart(events) if arguments.outage_s else ""
    return f"{row}; load {os.getloadavg()[0]:.0f}" if arguments.real else row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("binary_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--real", action="store_true", help="run processes, not the simulator")
    parser.add_argument("--work-directory", default="/dev/shm", help="for the processes' files")
    parser.add_argument(
        "--hops",
        nargs="+",
        choices=["uplink", "downlink", "holder"],
        default=["uplink", "downlink", "holder"],
        help="the slow line: a relay's uplink or downlink, or the only holder's uplink",
    )
    parser.add_argument("--downloads", nargs="+", type=int, default=[30, 300, 3000])
    parser.add_argument("--hop-kbit", type=int, default=2000, help="the rate of the slow line")
    parser.add_argument(
        "--outage-s",
        type=int,
        help="kill the relay after the slow line for this long, at the end of the warm-up",
    )
    parser.add_argument("--users", type=int, default=100, help="the most nodes that download")
    parser.add_argument("--holders", type=int, default=10, help="those behind a slow relay")
    parser.add_argument("--duration-s", type=int, default=120, help="the measured time")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    arguments = parser.parse_args()
    print(" " * 22 + "".join(f"{name:>9}" for name in [*COLUMNS, "rest", "advanced"]) + "  breaks")
    for seed in arguments.seeds:
        for hop in arguments.hops:
            for download_count in arguments.downloads:
                print(run_scenario(arguments, hop, download_count, seed), flush=True)


if __name__ == "__main__":
    main()
