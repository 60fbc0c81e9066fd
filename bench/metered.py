#!/usr/bin/env python3
"""Measures the traffic of two nodes that relay nothing, beside a ring of relays that search.

Usage: bench/metered.py VESNA_BINARY [SEARCHES_PER_SECOND]
"""

import http.client
import json
import random
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path

RELAY_COUNT = 9
WARM_UP_S = 40
MEASURED_S = 60
MONTH_S = 30 * 24 * 3600


class Node:
    """A node on loopback with a 10 Mbit/s uplink, which runs until `stack` is closed."""

    def __init__(self, stack: ExitStack, directory: Path, is_relay: bool) -> None:
        self.directory = directory
        self.command = [sys.argv[1], "--data-dir", str(directory)]
        self.search_count = 0
        self.run_command("init", "--listen", "127.0.0.1")
        config_path = directory / "config.toml"
        text = config_path.read_text().replace("upload_limit_kbit = 0", "upload_limit_kbit = 10000")
        config_path.write_text(text if is_relay else text.replace("relay = true", "relay = false"))
        process = subprocess.Popen([*self.command, "run", "--log-level", "off"])
        stack.enter_context(process)
        stack.callback(process.terminate)

    def run_command(self, *arguments: str) -> str:
        return subprocess.run(
            [*self.command, *arguments], input="", capture_output=True, text=True, check=True
        ).stdout

    def add_friend(self, other: "Node") -> None:
        code = other.run_command("friend", "invite", self.directory.name)
        self.run_command("friend", "accept", other.directory.name, code)

    def count_bytes(self) -> int:
        status = json.loads(self.run_command("status", "--json"))
        return int(status["sent_bytes"] + status["received_bytes"])

    def repeat_searches(self, stop: threading.Event) -> None:
        """Sends one search a second until `stop` is set."""
        endpoint = json.loads((self.directory / "api.json").read_text())
        headers = {"Authorization": f"Bearer {endpoint['token']}"}
        connection = http.client.HTTPConnection(endpoint["address"])
        while not stop.is_set():
            body = json.dumps({"query": f"word {random.getrandbits(24)}", "timeout_s": 1})
            connection.request("POST", "/api/search", body, headers)
            response = connection.getresponse()
            response.read()
            self.search_count += response.status == 200


def main() -> None:
    search_rate = int(sys.argv[2]) if len(sys.argv) > 2 else 400
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        relays = [Node(stack, root / f"relay{index}", True) for index in range(RELAY_COUNT)]
        idle, sharing = (Node(stack, root / name, False) for name in ("idle", "sharing"))
        for index, relay in enumerate(relays):
            relay.add_friend(relays[index - 1])
        for relay in relays:
            idle.add_friend(relay)
            sharing.add_friend(relay)
        (root / "interview.mp3").write_bytes(b"recording")
        sharing.run_command("share", "add", str(root / "interview.mp3"))

        stop = threading.Event()
        for index in range(search_rate):
            thread = threading.Thread(
                target=relays[index % RELAY_COUNT].repeat_searches, args=[stop]
            )
            thread.start()
            stack.callback(thread.join)
        stack.callback(stop.set)
        time.sleep(WARM_UP_S)
        nodes = [idle, sharing, relays[-1]]
        initial_bytes = [node.count_bytes() for node in nodes]
        initial_count = sum(relay.search_count for relay in relays)
        time.sleep(MEASURED_S)
        search_count = sum(relay.search_count for relay in relays) - initial_count
        print(f"{search_count / MEASURED_S:.0f} searches/s")
        for node, start_bytes in zip(nodes, initial_bytes, strict=True):
            rate = (node.count_bytes() - start_bytes) / MEASURED_S
            print(f"{node.directory.name}: {rate:.0f} B/s, {rate * MONTH_S / 1e9:.2f} GB a month")


if __name__ == "__main__":
    main()
