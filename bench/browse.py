#!/usr/bin/env python3
"""Measures the index of a large catalog on three real nodes in a line, on loopback. Linux only."""

import argparse
import datetime
import json
import random
import statistics
import string
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from downloads import Node, connect_nodes, measure_step, wait_until
from mirror import print_peak_memory

STATION_COUNT = 60
MAX_EPISODE_COUNT = 40_000
LETTERS = "оеаинтсрвлкмдпуяыгзбчйхжшю"


def generate_files(rng: random.Random, file_count: int) -> Iterator[dict[str, Any]]:
    """Yields programmes of 1 to 40,000 episodes, whose lengths have a heavy tail."""
    words = ["".join(rng.choices(LETTERS, k=rng.randint(3, 11))) for _ in range(20_000)]
    stations = [f"Радио {word}" for word in words[:STATION_COUNT]]
    while file_count > 0:
        station = rng.choices(stations, [1 / rank for rank in range(1, STATION_COUNT + 1)])[0]
        programme = " ".join(rng.choices(words, k=2))
        episode_count = min(file_count, MAX_EPISODE_COUNT, int(3 * rng.paretovariate(0.6)) - 2)
        interval_days = min(7, 12_000 / episode_count)
        first_day = datetime.date(rng.randint(1950, 1990), 1, 1)
        file_count -= episode_count
        for number in range(episode_count):
            day = first_day + datetime.timedelta(number * interval_days)
            title = " ".join(rng.choices(words, k=3))
            yield {
                "hash": "".join(rng.choices(string.hexdigits[:16], k=64)),
                "name": f"{day} {title}.mp3",
                "directory": f"{station}/{programme}",
                "size": rng.randint(5_000_000, 80_000_000),
                "title": title,
                "artist": station,
                "album": programme,
                "date": str(day),
                "duration_s": rng.randint(300, 5000),
            }


def open_directory(node: Node, request: dict[str, Any]) -> tuple[Any, tuple[int, int, float]]:
    """Returns the listing, and its cost: floods, received bytes and seconds."""
    before, start_time = node.send_request("status"), time.monotonic()
    listing = node.send_request("browse", request)
    elapsed_s, after = time.monotonic() - start_time, node.send_request("status")
    flood_count = after["counters"]["own_query_count"] - before["counters"]["own_query_count"]
    return listing, (flood_count, after["received_bytes"] - before["received_bytes"], elapsed_s)


def walk_index(node: Node, link: str, rng: random.Random, walk_count: int) -> list[Any]:
    """Walks from the root to random files, and returns those."""
    root, cost = open_directory(node, {"link": link})
    print(f"root       {cost[0]} floods, {cost[1] / 1000:.0f} kB, {cost[2]:.1f} s")
    costs, files, depths = [], [], []
    for _ in range(walk_count):
        listing, depth = root, 0
        request: dict[str, Any] = {"link": link, "path": "", "part": []}
        while True:
            weights = [entry.get("file_count", 1) for entry in listing["entries"]]
            entry = rng.choices(listing["entries"], weights)[0]
            if entry["kind"] == "file":
                break
            if entry["kind"] == "part":
                request["part"].append(entry["number"])
            else:
                request |= {"path": f"{request['path']}/{entry['name']}", "part": []}
            listing, cost = open_directory(node, request)
            assert listing["file_count"] == entry["file_count"]
            costs.append(cost)
            depth += 1
        files.append(entry)
        depths.append(depth)
    flood_counts, byte_counts, times_s = zip(*(cost for cost in costs if cost[0]), strict=True)
    print(
        f"steps      {len(costs)}, at most {max(depths)} to a file; {len(flood_counts)} flooded,",
        f"at most {max(flood_counts)} times; median and maximum:",
        f"{statistics.median(byte_counts) / 1000:.0f} and {max(byte_counts) / 1000:.0f} kB,",
        f"{statistics.median(times_s):.2f} and {max(times_s):.2f} s",
    )
    return files


def list_parts(node: Node) -> dict[str, int]:
    """Returns the size on disk of each shard and each node of the index."""
    return {path.name: path.stat().st_size for path in (node.directory / "catalogs").iterdir()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--files", type=int, default=3_000_000, dest="file_count")
    parser.add_argument("--walks", type=int, default=40, dest="walk_count")
    parser.add_argument("--shuffle", action="store_true", help="list the files in random order")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    rng = random.Random(arguments.seed)
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        root = Path(directory)
        files = generate_files(rng, arguments.file_count)
        lines = [json.dumps(file, ensure_ascii=False) + "\n" for file in files]
        if arguments.shuffle:
            rng.shuffle(lines)
        with (root / "files.jsonl").open("w") as output:
            output.writelines(lines)
        del lines
        nodes = [Node(arguments.binary, root / name) for name in ("first", "second", "third")]
        for node in nodes:
            stack.callback(node.stop)
        connect_nodes(nodes)
        maintainer, _, listener = nodes
        wait_until(lambda: all(node.send_request("status")["active_entry"] for node in nodes))

        link = maintainer.run_command("catalog", "create", "Archive", "--planned-gb", "130000")
        with measure_step(maintainer, "publish"):
            maintainer.run_command("catalog", "add", "--files", str(root / "files.jsonl"))
        print_peak_memory(maintainer)
        parts = list_parts(maintainer)
        print(f"parts      {len(parts)} shards and nodes, {sum(parts.values()) / 1e6:.0f} MB")
        found_files = walk_index(listener, link.strip(), rng, arguments.walk_count)
        print_peak_memory(listener)

        # The first change after a pause searches for a newer edition.
        maintainer.send_request("catalogs/add", {})
        for file in found_files[:5]:
            added = file | {"hash": rng.randbytes(32).hex(), "name": f"2 {file['name']}"}
            del added["kind"]
            with measure_step(maintainer, "add one"):
                maintainer.send_request("catalogs/add", {"files": [added]})
            old_parts, parts = parts, list_parts(maintainer)
            print(f"{'':10} {len(parts.keys() - old_parts.keys())} new parts, one a shard")


if __name__ == "__main__":
    main()
