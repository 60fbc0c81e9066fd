#!/usr/bin/env python3
"""Sends one user's downloads through a slow line of real nodes on loopback. Linux only.

    bench/backlog.py target/release/vesna

All cases run at once, for about four minutes. Each prints the verified bytes in percent of the line,
the bytes received for each verified one, and the downloads that have completed.
"""

import argparse
import http.client
import json
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from enum import Enum
from pathlib import Path
from typing import Any

from downloads import Node, connect_nodes, wait_until

WARM_UP_S = 40
MEASURED_S = 150


class Variant(Enum):
    PLAIN = "unrelated"
    RESTART = "of a series, after a restart"
    PLAYBACK = "beside a played one, which alone is counted"


@dataclass
class Case:
    download_count: int
    file_size: int
    # The index of the slow node: 1 is the relay, and 2 the holder.
    slow_index: int
    slow_kbit: int
    variant: Variant = Variant.PLAIN


CASES = [
    *(Case(count, 3_000_000, 1, 2000) for count in (30, 300, 3000)),
    Case(300, 3_000_000, 2, 1000, Variant.RESTART),
    Case(200, 20_000_000, 2, 800, Variant.PLAYBACK),
]


def start_line(stack: ExitStack, binary: Path, root: Path, case: Case) -> list[Node]:
    """Returns the user, a relay and the holder."""
    nodes = []
    for index in range(3):
        node = Node(binary, root / str(index))
        stack.callback(node.stop)
        node.stop()
        limit_kbit = case.slow_kbit if index == case.slow_index else 12_000
        config = node.directory / "config.toml"
        lines = [it for it in config.read_text().splitlines() if "upload_limit_kbit" not in it]
        config.write_text("\n".join([f"upload_limit_kbit = {limit_kbit}", *lines]))
        node.start()
        nodes.append(node)
    connect_nodes(nodes)
    wait_until(lambda: nodes[1].send_request("status")["online_friend_count"] == 2)
    return nodes


def share_files(holder: Node, share: Path, case: Case) -> list[str]:
    """Shares one sparse file more than `case` downloads, and returns the hashes."""
    (share / "Programme").mkdir(parents=True)
    for index in range(case.download_count + 1):
        path = share / "Programme" / f"episode {index}.mp3"
        path.write_bytes(bytes(16) + os.urandom(16))
        os.truncate(path, case.file_size)
    holder.run_command("share", "add", str(share), "--all-files")
    lines = holder.run_command("share", "files", "--json").splitlines()
    return [json.loads(line)["hash"] for line in lines]


def read_stream(user: Node, file_hash: str) -> None:
    deadline = time.monotonic() + MEASURED_S
    user.send_request("playback", {"hash": file_hash})
    try:
        with user.open_request(f"content/stream/{file_hash}") as stream:
            while time.monotonic() < deadline and stream.read1(65536):
                pass
    except (OSError, http.client.HTTPException):
        # The stream has stalled, which its rate shows.
        time.sleep(max(deadline - time.monotonic(), 0))


def run_case(binary: Path, case: Case) -> str:
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        user, _, holder = start_line(stack, binary, root, case)
        played_hash, *hashes = share_files(holder, root / "share", case)
        if case.variant == Variant.RESTART:
            user.run_command("search", "episode")
        user.send_request("downloads/batch", {"items": [{"hash": it} for it in hashes]})
        if case.variant == Variant.RESTART:
            time.sleep(15)
            user.stop()
            user.start()
        time.sleep(WARM_UP_S)

        def read_totals() -> tuple[float, int, int, list[Any]]:
            downloads = user.send_request("downloads")["downloads"]
            is_played = case.variant == Variant.PLAYBACK
            counted = [it for it in downloads if (it["hash"] == played_hash) == is_played]
            verified_bytes = sum(it["verified_bytes"] for it in counted)
            received_bytes = user.send_request("status")["received_bytes"]
            return time.monotonic(), verified_bytes, received_bytes, downloads

        start_s, old_verified_bytes, old_received_bytes, _ = read_totals()
        if case.variant == Variant.PLAYBACK:
            read_stream(user, played_hash)
        else:
            time.sleep(MEASURED_S)
        end_s, verified_bytes, received_bytes, downloads = read_totals()
        verified_bytes -= old_verified_bytes
        share = verified_bytes / 125 / (end_s - start_s) / case.slow_kbit
        ratio = (received_bytes - old_received_bytes) / max(verified_bytes, 1)
        completed_count = sum(it["state"] == "completed" for it in downloads)
        locator_count = user.send_request("status")["counters"]["own_locator_count"]
        return (
            f"{case.download_count} {case.variant.value}, on {case.slow_kbit} kbit/s: {share:.0%}, "
            f"{ratio:.2f} times, {completed_count} complete, {locator_count} locators"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    binary = parser.parse_args().binary.resolve()
    with ThreadPoolExecutor(len(CASES)) as executor:
        print("\n".join(executor.map(lambda case: run_case(binary, case), CASES)))


if __name__ == "__main__":
    main()
