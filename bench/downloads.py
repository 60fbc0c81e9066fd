#!/usr/bin/env python3
"""Times many download requests on three real nodes in a line, on loopback. Linux only."""

import argparse
import json
import os
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from itertools import pairwise
from pathlib import Path
from typing import Any

WAITING_DURATION_S = 10

# The newest completed downloads that stay in the list.
MAX_COMPLETED_COUNT = 10_000

# The node clears the older ones once a second, so the list may be longer right after a completion.
CLEARING_DURATION_S = 5


class Node:
    """A `vesna run` process with its data directory."""

    def __init__(self, binary: Path, directory: Path) -> None:
        self.directory = directory
        self.command = [str(binary), "--data-dir", str(directory)]
        self.run_command("init", "--listen", "127.0.0.1")
        self.start()

    def start(self) -> None:
        self.process = subprocess.Popen([*self.command, "run", "--log-level", "error"])
        self.run_command("status")
        self.endpoint = json.loads((self.directory / "api.json").read_text())

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()

    def run_command(self, *arguments: str) -> str:
        command = [*self.command, *arguments]
        result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, check=True)
        return result.stdout.decode()

    def open_request(self, path: str, body: object = None) -> Any:
        request = urllib.request.Request(
            f"http://{self.endpoint['address']}/api/{path}",
            data=None if body is None else json.dumps(body).encode(),
            headers={"Authorization": f"Bearer {self.endpoint['token']}"},
        )
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)

    def send_request(self, path: str, body: object = None) -> Any:
        with self.open_request(path, body) as response:
            return json.load(response)

    def read_cpu_time_s(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def read_written_mb(self) -> float:
        counters = Path(f"/proc/{self.process.pid}/io").read_text().split()
        return int(counters[counters.index("wchar:") + 1]) / 1e6

    def read_memory_mb(self) -> float:
        page_count = int(Path(f"/proc/{self.process.pid}/statm").read_text().split()[1])
        return page_count * os.sysconf("SC_PAGE_SIZE") / 1e6


@contextmanager
def measure_step(node: Node, label: str) -> Iterator[None]:
    start_time = time.monotonic()
    start_cpu_s, start_written_mb = node.read_cpu_time_s(), node.read_written_mb()
    yield
    print(
        f"{label:10} {time.monotonic() - start_time:8.3f} s,",
        f"CPU {node.read_cpu_time_s() - start_cpu_s:6.2f} s,",
        f"wrote {node.read_written_mb() - start_written_mb:6.1f} MB,",
        f"memory {node.read_memory_mb():.0f} MB",
    )


def wait_until(is_done: Callable[[], bool]) -> None:
    while not is_done():
        time.sleep(0.05)


def connect_nodes(nodes: list[Node]) -> None:
    for inviter, invitee in pairwise(nodes):
        code = inviter.run_command("friend", "invite", "next")
        invitee.run_command("friend", "accept", "previous", code)


def fetch_collection(downloader: Node, source: Node, share: Path) -> None:
    link = source.run_command("collection", "create", str(share), "--title", "Series")
    with measure_step(downloader, "fetch"):
        directory = Path(downloader.run_command("get", "--wait", link.strip()).strip())
    assert all((directory / it.name).read_bytes() == it.read_bytes() for it in share.iterdir())
    with measure_step(downloader, "verify"):
        downloader.run_command("get", link.strip())
    with measure_step(downloader, "delete"):
        downloader.run_command("download", "delete", "1")
    assert not directory.exists()


def fetch_files(downloader: Node, source: Node, share: Path, is_batched: bool) -> None:
    files = map(json.loads, source.run_command("share", "files", "--json").splitlines())
    items = [{"hash": file["hash"], "name": file["name"]} for file in files]
    source.stop()

    with measure_step(downloader, "request"):
        if is_batched:
            downloader.send_request("downloads/batch", {"items": items})
        else:
            for item in items:
                downloader.send_request("downloads", item)
    with measure_step(downloader, "list"):
        ids = [download["id"] for download in downloader.send_request("downloads")["downloads"]]
    with measure_step(downloader, "no holder"):
        time.sleep(WAITING_DURATION_S)
    downloader.stop()
    source.start()
    wait_until(lambda: source.send_request("status")["online_friend_count"] == 1)

    start_time = time.monotonic()
    downloader.start()
    print(f"{'restart':10} {time.monotonic() - start_time:8.3f} s")
    with measure_step(downloader, "fetch"):
        wait_until(lambda: downloader.send_request("status")["active_download_count"] == 0)
    if len(items) > MAX_COMPLETED_COUNT:
        time.sleep(CLEARING_DURATION_S)
    with measure_step(downloader, "list"):
        downloads = downloader.send_request("downloads")["downloads"]
    assert len(downloads) == min(len(items), MAX_COMPLETED_COUNT)
    for download in downloads:
        assert Path(download["path"]).read_bytes() == (share / download["name"]).read_bytes()
    if is_batched and len(items) <= MAX_COMPLETED_COUNT:
        with measure_step(downloader, "delete"):
            downloader.send_request("downloads/delete", {"ids": ids})
        assert not any((downloader.directory / "downloads").iterdir())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the vesna program")
    parser.add_argument("--count", type=int, default=500, help="the number of files")
    parser.add_argument("--size", type=int, default=100_000, help="the size of each, in bytes")
    parser.add_argument("--one-at-a-time", action="store_true", help="use no batch request")
    parser.add_argument("--collection", action="store_true", help="request one collection")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        share = root / "share"
        share.mkdir()
        for number in range(arguments.count):
            (share / f"Episode {number}.mp3").write_bytes(os.urandom(arguments.size))
        nodes = []
        for index in range(3):
            nodes.append(Node(arguments.binary.resolve(), root / str(index)))
            stack.callback(nodes[-1].stop)
        connect_nodes(nodes)
        downloader, _, source = nodes
        source.run_command("share", "add", str(share))
        if arguments.collection:
            fetch_collection(downloader, source, share)
        else:
            fetch_files(downloader, source, share, not arguments.one_at_a_time)


if __name__ == "__main__":
    main()
