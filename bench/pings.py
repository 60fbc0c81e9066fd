#!/usr/bin/env python3
"""Repeats the anonymity benchmark's ping tests on real processes.

Each trial is a network of its own: an observer and its friend on ADSL, their common entry, and an
accomplice behind that entry. The observer only reads the round-trip time that its unmodified node
reports for the friend, while the accomplice downloads the recording in bursts. If the friend's role
is "downloader", the accomplice serves the friend's download in bursts instead.

Usage: bench/pings.py VESNA_TESTNET_BINARY [TRIALS_PER_ROLE [ROLE...]]
"""

import http.client
import json
import math
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Json = dict[str, Any]

ROLES = sys.argv[3:] or ["serving publisher", "depositing publisher", "listener", "downloader"]
OBSERVER, FRIEND, ENTRY, ACCOMPLICE = range(4)
NODES_PER_TRIAL = 4
SETTLE_S = 150
DURATION_S = 600
SEARCHES_PER_S = 10
RECORDING_SIZE = 3_000_000
QUEUED_SIZE = 20_000_000
# It outlasts the bursts on the friend's downlink.
BAIT_SIZE = 100_000_000
PAUSED_UPLOAD_KBIT = 500
WINDOW_S = 7.5
WINDOW_PAIR_COUNT = 8
SAMPLE_INTERVAL_S = 0.1
# 1% false positives for 8 pairs.
MIN_T_STATISTIC = 3.0

LINE_FIELDS = ["up_kbit", "down_kbit", "delay_ms", "jitter_ms", "loss_percent", "buffer_ms"]
FIBER = dict(zip(LINE_FIELDS, [50_000, 100_000, 5, 0.5, 0, 40], strict=True))
ADSL = dict(zip(LINE_FIELDS, [1500, 10_000, 22, 3, 0.4, 300], strict=True))


class Node:
    """The API of a node of the running test network."""

    def __init__(self, work_directory: Path, index: int) -> None:
        pattern = f"*/{index}/data/api.json"
        wait_until(lambda: any(work_directory.glob(pattern)))
        path = next(work_directory.glob(pattern))
        self.directory = path.parents[1]
        self.endpoint = json.loads(path.read_text())

    def send_request(self, method: str, route: str, body: Json | None = None) -> Json:
        """Returns the last line of the response."""
        connection = http.client.HTTPConnection(self.endpoint["address"])
        headers = {"Authorization": f"Bearer {self.endpoint['token']}"}
        connection.request(method, f"/api/{route}", json.dumps(body) if body else None, headers)
        response = connection.getresponse()
        content = response.read()
        connection.close()
        if response.status >= 300:
            raise RuntimeError(f"{method} {route}: {content.decode()}")
        return dict(json.loads((content or b"{}").splitlines()[-1]))

    def is_completed(self, download_route: str) -> bool:
        return bool(self.send_request("GET", download_route)["state"] == "completed")


class Trial:
    def __init__(self, work_directory: Path, index: int) -> None:
        self.role = ROLES[index % len(ROLES)]
        first_id = NODES_PER_TRIAL * index
        self.nodes = [Node(work_directory, first_id + offset) for offset in range(NODES_PER_TRIAL)]
        holder = self.nodes[get_holder(self.role)]
        wait_until(lambda: holder.send_request("GET", "library")["files"])
        self.item = {"hash": holder.send_request("GET", "library")["files"][0]["hash"]}

    def run_tests(self) -> dict[str, list[float]]:
        """Returns, for each test, the rise of the round-trip time in each pair of windows."""
        friend = self.nodes[FRIEND]
        if self.role == "listener":
            route = self.start_download(friend)
            wait_until(lambda: friend.is_completed(route))
        if self.role == "downloader":
            self.start_download(friend)
        if self.role != "depositing publisher":
            return {self.role: self.measure_pairs()}

        path = friend.directory / "queued.mp3"
        path.write_bytes(random.randbytes(QUEUED_SIZE))
        friend.send_request("POST", "shares/add", {"path": str(path), "all_files": True})
        rises = {self.role: self.measure_pairs()}
        during = [self.measure_window(False) for _ in range(WINDOW_PAIR_COUNT)]
        friend.send_request("POST", "shares/remove", {"path": str(path)})
        rises["end of a deposit's transfer"] = [
            mean - self.measure_window(False) for mean in during
        ]
        return rises

    def measure_pairs(self) -> list[float]:
        rises = []
        for _ in range(WINDOW_PAIR_COUNT):
            means = {state: self.measure_window(state) for state in random.sample([False, True], 2)}
            rises.append(means[True] - means[False])
        return rises

    def measure_window(self, is_burst: bool) -> float:
        """Returns the mean round-trip time, in milliseconds, in the second half of a window."""
        accomplice = self.nodes[ACCOMPLICE]
        samples: list[float] = []
        route = None
        if self.role == "downloader":
            settings = {"upload_limit_kbit": None if is_burst else PAUSED_UPLOAD_KBIT}
            accomplice.send_request("PATCH", "settings", settings)
        elif is_burst:
            route = self.start_download(accomplice)
        end = time.monotonic() + WINDOW_S
        while time.monotonic() < end:
            if route and accomplice.is_completed(route):
                accomplice.send_request("POST", f"{route}/delete")
                route = self.start_download(accomplice)
            friends = self.nodes[OBSERVER].send_request("GET", "friends")["friends"]
            samples += [
                friend["round_trip_ms"]
                for friend in friends
                if int(friend["name"]) % NODES_PER_TRIAL == FRIEND and friend["online"]
            ]
            time.sleep(SAMPLE_INTERVAL_S)
        if route:
            accomplice.send_request("POST", f"{route}/delete")
        return statistics.mean(samples[len(samples) // 2 :])

    def start_download(self, node: Node) -> str:
        """Returns the route of the new download."""
        return f"downloads/{node.send_request('POST', 'downloads', self.item)['id']}"


def wait_until(is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + DURATION_S
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after {DURATION_S} s")
        time.sleep(SAMPLE_INTERVAL_S)


def get_holder(role: str) -> int:
    return {"listener": ENTRY, "downloader": ACCOMPLICE}.get(role, FRIEND)


def build_scenario(trial_count: int) -> list[Json]:
    header = {
        "name": "pings",
        "duration_s": DURATION_S,
        "measure_from_s": 0,
        "settle_s": SETTLE_S,
    }
    nodes, links, files, searches = (list[Json]() for _ in range(4))
    for index in range(trial_count):
        role, first_id = ROLES[index % len(ROLES)], NODES_PER_TRIAL * index
        for offset in range(NODES_PER_TRIAL):
            entry = first_id + (ACCOMPLICE if offset == ENTRY else ENTRY)
            line = ADSL if offset == FRIEND else FIBER
            nodes.append({"id": first_id + offset, "entries": [entry], **line})
        if role == "depositing publisher":
            nodes[first_id + ENTRY]["mirror_bytes"] = 10 * QUEUED_SIZE
        pairs = [(OBSERVER, FRIEND), (OBSERVER, ENTRY), (FRIEND, ENTRY), (ENTRY, ACCOMPLICE)]
        links += [{"a": first_id + a, "b": first_id + b} for a, b in pairs]
        size = BAIT_SIZE if role == "downloader" else RECORDING_SIZE
        file = {"id": index, "name": "recording.mp3", "size": size, "is_listed": False}
        files.append({**file, "holders": [first_id + get_holder(role)]})
    # The floods of these searches are the observer's pings.
    for index in range(trial_count * SEARCHES_PER_S * DURATION_S):
        at_s, node = index / trial_count / SEARCHES_PER_S, NODES_PER_TRIAL * (index % trial_count)
        searches.append(
            {"id": index, "at_s": at_s, "node": node, "query": f"{index}", "expect": []}
        )
    groups = {"scenario": [header], "node": nodes, "link": links, "file": files, "search": searches}
    return [{"type": name, **record} for name, records in groups.items() for record in records]


def is_flagged(rises: list[float]) -> bool:
    standard_error = statistics.stdev(rises) / math.sqrt(len(rises))
    return statistics.mean(rises) > MIN_T_STATISTIC * standard_error


def main() -> None:
    trial_count = len(ROLES) * int(sys.argv[2] if len(sys.argv) > 2 else 5)
    with tempfile.TemporaryDirectory() as name, ThreadPoolExecutor(trial_count) as executor:
        directory = Path(name)
        scenario_path = directory / "pings.jsonl"
        scenario_path.write_text("\n".join(map(json.dumps, build_scenario(trial_count))))
        options = ["--output-directory", directory / "output", "--work-directory", directory]
        command = list(map(str, [sys.argv[1], "run", scenario_path, *options]))
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as network:
            try:
                trials = [Trial(directory, index) for index in range(trial_count)]
                observer = trials[0].nodes[OBSERVER]
                wait_until(
                    lambda: observer.send_request("GET", "status")["counters"]["own_query_count"]
                )
                outcomes = list(executor.map(Trial.run_tests, trials))
            finally:
                network.terminate()
    tests = defaultdict(list)
    for test, rises in (item for outcome in outcomes for item in outcome.items()):
        tests[test].append(rises)
    for test, results in tests.items():
        means = ", ".join(f"{statistics.mean(rises):+.1f}" for rises in results)
        print(f"{test}: {sum(map(is_flagged, results))} of {len(results)} flagged; {means} ms")


if __name__ == "__main__":
    main()
