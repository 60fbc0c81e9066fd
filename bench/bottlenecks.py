#!/usr/bin/env python3
"""Shows where the time of simulated fetches goes, and which line limits them.

Each run is a scenario and the directory that `vesna-sim run --log-flows` wrote for it.
"""

import argparse
import json
import math
import statistics
from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from typing import Any

Record = dict[str, Any]

CHUNK_MBIT = 16384 * 8e-6
# What the pacer, the packets' headers and a cell's routes and proof leave of a line for content.
GOODPUT_SHARE = 0.86
# Cells that wait less than this on average have met no full line.
MIN_QUEUE_DELAY_S = 0.05
COHORTS = {"slowest 1%": (0, 0.01), "slowest 5%": (0, 0.05), "typical": (0.45, 0.55)}


def read_records(path: Path) -> Iterator[Record]:
    with path.open() as lines:
        yield from map(json.loads, lines)


@dataclass
class Circuit:
    """The nodes from the source to the downloader, and the record of the circuit at each."""

    nodes: list[int]
    flows: list[Record]

    def find_bottleneck(self) -> tuple[str, int | None]:
        """Returns the role and the ID of the node at which the delay marks rose most."""
        delays = [0.0] + [flow["delay_s"] / flow["cell_count"] for flow in self.flows[:-1]]
        rise, index = max((b - a, index) for index, (a, b) in enumerate(pairwise(delays)))
        if rise < MIN_QUEUE_DELAY_S:
            return "no queue", None
        roles = {1: "holder's entry", len(self.nodes) - 2: "user's entry", 0: "holder"}
        return roles.get(index, "relay"), self.nodes[index]


@dataclass
class Fetch:
    run: "Run"
    record: Record
    result_s: float = math.inf
    end_s: float = math.inf
    is_complete: bool = False
    break_count: int = 0
    # Times, with the Mbit that were verified by then.
    progress: list[tuple[float, float]] = field(default_factory=list)
    circuits: list[Circuit] = field(default_factory=list)

    @property
    def duration_s(self) -> float:
        return max(float(self.end_s - self.record["at_s"]), 1e-3)

    @property
    def mbit(self) -> float:
        return self.progress[-1][1] if self.progress else 0.0

    @property
    def rate(self) -> float:
        return self.mbit / self.duration_s

    @cached_property
    def limit(self) -> float:
        return self.run.compute_max_flow(self.record)

    def measure_phases(self) -> dict[str, float]:
        """Divides the duration. The steady rate is that of the middle half of the transfer."""
        result_s = min(self.result_s, self.end_s)
        first_s = self.progress[0][0] if self.progress else self.end_s
        phases = {"search": result_s - self.record["at_s"], "first byte": first_s - result_s}
        span_s = self.end_s - first_s
        early, late = (self.interpolate(first_s + share * span_s) for share in (0.25, 0.75))
        steady_rate = (late - early) / (span_s / 2) if late > early else math.inf
        phases["ramp-up"] = span_s / 4 - early / steady_rate
        phases["at the limit"] = self.mbit / self.limit
        phases["below the limit"] = span_s / 2 + (self.mbit - late + early) / steady_rate
        phases["below the limit"] -= phases["at the limit"]
        phases["last chunks"] = span_s / 4 - (self.mbit - late) / steady_rate
        return phases

    def interpolate(self, t_s: float) -> float:
        for (start_s, start), (end_s, end) in pairwise(self.progress):
            if start_s <= t_s < end_s:
                return start + (end - start) * (t_s - start_s) / (end_s - start_s)
        return self.mbit

    def count_competing_cells(self, node: int) -> dict[str, float]:
        """Returns the data cells that `node` sent during the transfer, by their fetch and route."""
        counts: defaultdict[str, float] = defaultdict(float)
        for fetch, circuit, index in self.run.hops[node]:
            flow = circuit.flows[index]
            overlap_s = min(self.end_s, flow["last_s"]) - max(self.progress[0][0], flow["first_s"])
            if index in (0, 1, len(circuit.nodes) - 2):
                key = "of an end or its entry"
            elif node in (circuit.nodes[0], circuit.nodes[-1]):
                key = "back through an end"
            else:
                key = "in transit"
            key = "twice as fast" if fetch.rate > 2 * self.rate else key
            share = max(overlap_s, 0) / max(flow["last_s"] - flow["first_s"], 1e-3)
            counts[key] += share * flow["cell_count"]
        return counts

    def count_cells_by_bottleneck(self) -> Counter[tuple[str, int | None]]:
        counts: Counter[tuple[str, int | None]] = Counter()
        for circuit in self.circuits:
            role, node = circuit.find_bottleneck()
            if role == "user's entry" and self.run.measure_load(self, node)["headers, idle"] > 0.25:
                role, node = "user's downlink", None
            counts[role, node] += circuit.flows[-1]["cell_count"]
        return counts


class Run:
    def __init__(self, scenario: Path, directory: Path) -> None:
        records: defaultdict[str, list[Record]] = defaultdict(list)
        for record in read_records(scenario):
            records[record["type"]].append(record)
        self.header, self.nodes = records["scenario"][0], records["node"]
        self.files = {file["id"]: file for file in records["file"]}
        self.friends: defaultdict[int, list[int]] = defaultdict(list)
        for link in records["link"]:
            if self.is_online(link["a"]) and self.is_online(link["b"]):
                self.friends[link["a"]].append(link["b"])
                self.friends[link["b"]].append(link["a"])
        self.fetches = {record["id"]: Fetch(self, record) for record in records["fetch"]}
        self.logs = list(read_records(directory / "flows.jsonl"))
        # For each node, the circuits that it has sent cells of, and its index in each.
        self.hops: defaultdict[int, list[tuple[Fetch, Circuit, int]]] = defaultdict(list)
        self.read_history(directory / "history.jsonl")
        self.assign_circuits()

    def is_online(self, node: int) -> bool:
        return not self.nodes[node].get("is_offline")

    def find_entry(self, node: int) -> int | None:
        """Returns the online entry with the fastest uplink."""
        entries = filter(self.is_online, self.nodes[node].get("entries", self.friends[node]))
        return max(entries, key=lambda entry: self.nodes[entry]["up_kbit"], default=None)

    def read_history(self, path: Path) -> None:
        for event in read_records(path):
            if (fetch := self.fetches.get(event.get("op"))) is None:
                continue
            kind, t_s = event["event"], event["t_s"]
            if kind == "result" and event["file"] == fetch.record["file"]:
                fetch.result_s = t_s
            fetch.break_count += kind == "circuit_broken"
            fetch.is_complete |= kind == "completed"
            size = self.files[fetch.record["file"]]["size"] if kind == "completed" else 0
            if verified_bytes := event.get("verified_bytes", size):
                fetch.progress.append((t_s, verified_bytes * 8e-6))
            if kind in ("completed", "failed", "unfinished"):
                fetch.end_s = t_s

    def assign_circuits(self) -> None:
        """Gives each circuit to the newest fetch that its downloader ran for a file of its source."""
        hops: defaultdict[int, list[tuple[int, int, Record]]] = defaultdict(list)
        for node, log in enumerate(self.logs):
            for label, flow in log["flows"]:
                hops[label].append((flow["hop_count"], node, flow))
        fetches: defaultdict[int, list[Fetch]] = defaultdict(list)
        for fetch in self.fetches.values():
            fetches[fetch.record["node"]].append(fetch)
        for route in hops.values():
            route.sort(key=lambda hop: hop[0])
            _, user, last = route[-1]
            for fetch in reversed(fetches[user]) if last["next"] is None else []:
                is_running = fetch.result_s < last["first_s"] <= fetch.end_s
                if is_running and last["source"] in self.files[fetch.record["file"]]["holders"]:
                    circuit = Circuit([it[1] for it in route], [it[2] for it in route])
                    fetch.circuits.append(circuit)
                    for index, node in enumerate(circuit.nodes[:-1]):
                        self.hops[node].append((fetch, circuit, index))
                    break

    def list_measured(self) -> list[Fetch]:
        """Returns the fetches after the warm-up that have a route to a copy."""
        start_s = self.header["measure_from_s"]
        end_s = self.header.get("measure_fetches_until_s", self.header["duration_s"])
        fetches = [it for it in self.fetches.values() if start_s <= it.record["at_s"] < end_s]
        return [fetch for fetch in fetches if fetch.progress or fetch.limit > 0]

    def measure_load(self, fetch: Fetch, node: int | None) -> dict[str, float]:
        """Returns the shares of the uplink of `node` during the transfer of `fetch`, by purpose."""
        assert node is not None
        start = int(fetch.progress[0][0]) if fetch.progress else int(fetch.record["at_s"])
        end = max(int(fetch.end_s), start + 1)
        capacity = self.nodes[node]["up_kbit"] * 125 * (end - start)
        sent_bytes = self.logs[node]["sent_bytes"]
        shares = {key: sum(series[start:end]) / capacity for key, series in sent_bytes.items()}
        return shares | {"headers, idle": 1 - sum(shares.values())}

    def compute_max_flow(self, record: Record) -> float:
        """Returns the most Mbit/s that the lines and the fastest entries allow one fetch alone."""
        user, source = record["node"], -1
        # Vertex 3n is the holder n, 3n + 1 the relay n, and 3n + 2 the far end of its uplink.
        residual: defaultdict[int, dict[int, float]] = defaultdict(dict)
        for holder in self.files[record["file"]]["holders"]:
            entry = self.find_entry(holder)
            if holder != user and self.is_online(holder) and entry is not None:
                residual[source][3 * holder] = self.nodes[holder]["up_kbit"]
                residual[3 * holder][3 * entry + 1] = math.inf
        if (entry := self.find_entry(user)) is None:
            return 0.0
        sink, total_kbit, max_kbit = 3 * entry + 2, 0.0, self.nodes[user]["down_kbit"]
        while total_kbit < max_kbit and (path := self.find_path(residual, source, sink)):
            kbit = min(residual[a][b] for a, b in pairwise(path))
            for a, b in pairwise(path):
                residual[a][b] -= kbit
                residual[b][a] = residual[b].get(a, 0.0) + kbit
            total_kbit += kbit
        return float(min(total_kbit, max_kbit)) * GOODPUT_SHARE / 1000

    def find_path(
        self, residual: defaultdict[int, dict[int, float]], source: int, sink: int
    ) -> list[int]:
        """Returns a shortest path with capacity, and adds the edges of the vertexes it visits."""
        previous, queue = {source: source}, deque([source])
        while queue and sink not in previous:
            vertex = queue.popleft()
            node, part = divmod(vertex, 3)
            edges = residual[vertex]
            if vertex != source and part == 1:
                edges.setdefault(vertex + 1, self.nodes[node]["up_kbit"])
            elif vertex != source and part == 2:
                edges.update((3 * friend + 1, math.inf) for friend in self.friends[node])
            for other, kbit in edges.items():
                if kbit > 0 and other not in previous:
                    previous[other] = vertex
                    queue.append(other)
        path = [sink] if sink in previous else []
        while path and path[-1] != source:
            path.append(previous[path[-1]])
        return path[::-1]


def format_shares(totals: dict[str, float]) -> str:
    total = sum(totals.values()) or 1.0
    return "; ".join(f"{key} {100 * value / total:.0f}" for key, value in sorted(totals.items()))


def print_cohort(name: str, fetches: list[Fetch]) -> None:
    """Prints means over `fetches`, in which each has the same weight."""
    phases: defaultdict[str, float] = defaultdict(float)
    roles: defaultdict[str, float] = defaultdict(float)
    loads: defaultdict[str, float] = defaultdict(float)
    competitors: defaultdict[str, float] = defaultdict(float)
    for fetch in fetches:
        for phase, duration_s in fetch.measure_phases().items():
            phases[phase] += duration_s / fetch.duration_s
        counts = fetch.count_cells_by_bottleneck()
        for (role, node), count in counts.items():
            roles[role] += count / counts.total()
            if node is None or not fetch.progress:
                continue
            for purpose, share in fetch.run.measure_load(fetch, node).items():
                loads[purpose] += share * count / counts.total()
            cells = fetch.count_competing_cells(node)
            for key, cell_count in cells.items():
                competitors[key] += cell_count / (sum(cells.values()) or 1) * count / counts.total()
    rate, limit, duration_s = (
        statistics.median(getattr(fetch, key) for fetch in fetches)
        for key in ("rate", "limit", "duration_s")
    )
    circuits = [circuit for fetch in fetches for circuit in fetch.circuits]
    sent_count = sum(circuit.flows[0]["cell_count"] for circuit in circuits)
    stored_share = sum(fetch.mbit for fetch in fetches) / CHUNK_MBIT / max(sent_count, 1)
    print(f"{name}, {len(fetches)} fetches: {rate:.2f} Mbit/s for {duration_s:.0f} s")
    print(f"  limit alone: {limit:.2f} Mbit/s; cells stored: {100 * stored_share:.0f}%")
    print(f"  time, %: {format_shares(phases)}")
    print(f"  longest queue, % of cells: {format_shares(roles)}")
    print(f"  that uplink, %: {format_shares(loads)}")
    print(f"  its data, %: {format_shares(competitors)}")


def print_fetch(fetch: Fetch) -> None:
    """Prints one fetch, with its main bottleneck."""
    phases = fetch.measure_phases()
    print(
        f"op {fetch.record['id']}: {fetch.rate:.2f} of {fetch.limit:.2f} Mbit/s,"
        f" {fetch.duration_s:.0f} s, start {phases['search']:.1f} + {phases['first byte']:.1f} s,"
        f" {len(fetch.circuits)} circuits, {fetch.break_count} breaks",
        end="",
    )
    for (role, node), _ in fetch.count_cells_by_bottleneck().most_common(1):
        print(f"; {role}", end="")
        if node is not None:
            load = format_shares(fetch.run.measure_load(fetch, node))
            print(f" {node} on {fetch.run.nodes[node]['up_kbit'] / 1000:.1f}: {load}", end="")
    print()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, metavar="SCENARIO DIRECTORY")
    parser.add_argument("--list", type=int, default=0, help="prints that many slowest fetches")
    arguments = parser.parse_args()
    if len(arguments.paths) % 2:
        parser.error("each scenario needs its output directory")
    runs = map(Run, arguments.paths[::2], arguments.paths[1::2])
    fetches = sorted((it for run in runs for it in run.list_measured()), key=lambda it: it.rate)
    for name, (start, end) in COHORTS.items():
        print_cohort(name, fetches[int(start * len(fetches)) : math.ceil(end * len(fetches))])
    for fetch in fetches[: arguments.list]:
        print_fetch(fetch)


if __name__ == "__main__":
    main()
