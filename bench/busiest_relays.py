#!/usr/bin/env python3
"""Kills the busiest relays of a scenario at once, and reports the fetches around that outage.

    bench/busiest_relays.py select EARLIER_HISTORY > relays.txt
    bench/busiest_relays.py kill relays.txt --at-s 100 --for-s 40 < scenario.jsonl > killed.jsonl
    bench/busiest_relays.py report killed.jsonl HISTORY

EARLIER_HISTORY is from a run on the same network: the same --nodes and --seed.
"""

import argparse
import bisect
import itertools
import json
import math
import sys
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

KILLED_SHARE = 0.03
# As at the end of a benchmark, a fetch is rated this long after the last one of its period began.
MIN_FETCH_TIME_S = 20.0
INTERVAL_S = 10


@dataclass
class Fetch:
    issued_s: float
    size: int
    # The downloader, all of its entries or all holders are among the killed nodes.
    loses_an_end: bool
    outcome: str = "unfinished"
    ended_s: float = math.inf
    progress: list[tuple[float, int]] = field(default_factory=list)

    def get_verified_bytes(self, time_s: float) -> int:
        index = bisect.bisect_right(self.progress, (time_s, self.size))
        return self.progress[index - 1][1] if index else 0

    def compute_rate_mbit(self, cutoff_s: float) -> float:
        if self.outcome == "failed":
            return 0.0
        end_s = min(self.ended_s, cutoff_s)
        return self.get_verified_bytes(end_s) * 8e-6 / (end_s - self.issued_s)

    def compute_longest_gap_s(self, start_s: float, end_s: float) -> float:
        """Returns the longest time without a verified chunk between `start_s` and `end_s`."""
        end_s = min(end_s, self.ended_s)
        pairs = itertools.pairwise([(0.0, 0), *self.progress])
        times_s = [new[0] for old, new in pairs if new[1] > old[1] and start_s < new[0] < end_s]
        return max(b - a for a, b in itertools.pairwise([start_s, *times_s, end_s]))


def read_records(path: Path) -> Iterator[dict[str, Any]]:
    with path.open(encoding="utf-8") as lines:
        yield from map(json.loads, lines)


def get_percentile(values: list[float], percent: float) -> float:
    return sorted(values)[min(int(len(values) * percent / 100), len(values) - 1)]


def format_percentiles(values: list[float], *percents: float) -> str:
    return " / ".join(f"{get_percentile(values, percent):.2f}" for percent in percents if values)


def select_relays(history: Path) -> None:
    """Prints the nodes that relayed the most. A relayed byte is both received and sent."""
    relayed_bytes = Counter(
        {
            event["node"]: min(event["sent_bytes"], event["received_bytes"])
            for event in read_records(history)
            if event["event"] == "node_stats"
        }
    )
    busiest = relayed_bytes.most_common(math.ceil(KILLED_SHARE * len(relayed_bytes)))
    print(*sorted(node for node, _ in busiest), sep="\n")
    share = sum(byte_count for _, byte_count in busiest) / relayed_bytes.total()
    print(f"{len(busiest)} nodes relayed {share:.1%} of the bytes", file=sys.stderr)


def insert_faults(relays: Path, at_s: float, for_s: float) -> None:
    """Copies a scenario from standard input, with the faults in the order of `at_s`."""
    for line in sys.stdin:
        if '"at_s"' in line and json.loads(line)["at_s"] >= at_s:
            for node in map(int, relays.read_text().split()):
                fault = {"type": "fault", "at_s": at_s, "action": "kill", "node": node}
                print(json.dumps(fault | {"for_s": for_s}))
            sys.stdout.writelines(itertools.chain([line], sys.stdin))
            return
        sys.stdout.write(line)
    sys.exit(f"the scenario has no operation at or after --at-s {at_s}")


def print_report(scenario: Path, history: Path) -> None:
    records: dict[str, list[dict[str, Any]]] = {}
    for record in read_records(scenario):
        if record["type"] != "file" or record["size"] > 32:
            records.setdefault(record["type"], []).append(record)
    header, faults = records["scenario"][0], records["fault"]
    killed_s, returned_s = faults[0]["at_s"], faults[0]["at_s"] + faults[0]["for_s"]
    killed_nodes = {fault["node"] for fault in faults}
    cut_off_nodes = killed_nodes | {
        node["id"] for node in records["node"] if killed_nodes.issuperset(node["entries"])
    }
    files = {file["id"]: file for file in records["file"]}
    fetches = {
        fetch["id"]: Fetch(
            issued_s=fetch["at_s"],
            size=files[fetch["file"]]["size"],
            loses_an_end=fetch["node"] in cut_off_nodes
            or cut_off_nodes.issuperset(files[fetch["file"]]["holders"]),
        )
        for fetch in records["fetch"]
    }
    for event in read_records(history):
        if (fetch := fetches.get(event.get("op"))) is None:
            continue
        if event["event"] in ("completed", "failed"):
            fetch.outcome, fetch.ended_s = event["event"], event["t_s"]
        if event["event"] in ("progress", "completed", "unfinished"):
            fetch.progress.append((event["t_s"], event.get("verified_bytes", fetch.size)))

    duration_s = header["duration_s"]
    periods = {
        "before": (header["measure_from_s"], killed_s - MIN_FETCH_TIME_S),
        "across the kill": (killed_s - MIN_FETCH_TIME_S, killed_s),
        "during": (killed_s, returned_s),
        "after": (returned_s, duration_s - MIN_FETCH_TIME_S),
    }
    print("issued, s | fetches | completed | failed | rate: median / 5% / 1% / slowest, Mbit/s")
    for name, (start_s, end_s) in periods.items():
        issued = [fetch for fetch in fetches.values() if start_s <= fetch.issued_s < end_s]
        intact = [fetch for fetch in issued if not fetch.loses_an_end]
        for label, group in (("all", issued), ("with both ends", intact)):
            outcomes = Counter(fetch.outcome for fetch in group)
            rates = [fetch.compute_rate_mbit(end_s + MIN_FETCH_TIME_S) for fetch in group]
            print(
                f"{name}, {start_s:.0f}-{end_s:.0f}, {label} | {len(group)} | "
                f"{outcomes['completed']} | {outcomes['failed']} | "
                f"{format_percentiles(rates, 50, 5, 1, 0)}"
            )

    print("downloads with both ends | count | failed | longest gap: median / 95% / 99% / max, s")
    control_s = killed_s - (returned_s - killed_s)
    for name, start_s in (("before", control_s), ("at the kill", killed_s)):
        running = [
            fetch
            for fetch in fetches.values()
            if fetch.get_verified_bytes(start_s) and start_s < fetch.ended_s
            if not fetch.loses_an_end
        ]
        end_s = start_s + returned_s - killed_s
        gaps_s = [fetch.compute_longest_gap_s(start_s, end_s) for fetch in running]
        failed_count = sum(fetch.outcome == "failed" for fetch in running)
        print(
            f"{name} | {len(running)} | {failed_count} | "
            f"{format_percentiles(gaps_s, 50, 95, 99, 100)}"
        )

    print("time, s | running | verified in the last 10 s, Gbit/s")
    for time_s in range(INTERVAL_S, int(duration_s) + 1, INTERVAL_S):
        running_count = sum(fetch.issued_s < time_s <= fetch.ended_s for fetch in fetches.values())
        byte_count = sum(
            fetch.get_verified_bytes(time_s) - fetch.get_verified_bytes(time_s - INTERVAL_S)
            for fetch in fetches.values()
        )
        print(f"{time_s} | {running_count} | {byte_count * 8e-9 / INTERVAL_S:.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("select").add_argument("history", type=Path)
    kill = commands.add_parser("kill")
    kill.add_argument("relays", type=Path)
    kill.add_argument("--at-s", type=float, required=True)
    kill.add_argument("--for-s", type=float, required=True)
    report = commands.add_parser("report")
    report.add_argument("scenario", type=Path)
    report.add_argument("history", type=Path)
    arguments = parser.parse_args()
    match arguments.command:
        case "select":
            select_relays(arguments.history)
        case "kill":
            insert_faults(arguments.relays, arguments.at_s, arguments.for_s)
        case "report":
            print_report(arguments.scenario, arguments.history)


if __name__ == "__main__":
    main()
