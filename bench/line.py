#!/usr/bin/env python3
"""Measure downloads across a line of 8 `vesna` processes, over the kernel's network stack.

Each node has its own network namespace and is set up through the command line alone. Everything
runs inside private PID, mount and network namespaces, so nothing outlives this script and no packet
leaves it. Prints one JSON object for each download, then one summary for each size.

Requires root and the Debian packages iproute2, nftables, ethtool, b3sum, vde-switch and vde-wirefilter.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import asdict, dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

NODE_COUNT = 8
UDP_PORT = 20000

# One direction of one access line. A link between friends crosses two lines.
LINE_QDISC = "tbf rate 20mbit burst 16k latency 50ms"
LINE_DELAY_MS = 12
LINE_LOSS_PERCENT = 0.25

SETUP_TIMEOUT_S = 30
DOWNLOAD_TIMEOUT_S = 600


@dataclass(frozen=True)
class Measurement:
    """One download. The rate is timed from the hit; the relay figures are medians of 6 relays."""

    size_mb: int
    search_s: float
    download_s: float
    mbit_per_s: float
    relay_cpu_s_per_gb: float
    relay_rss_mb: float


def run_commands(script: str) -> None:
    """Run each line of `script` as a command. No argument contains a space."""
    for line in script.strip().splitlines():
        subprocess.run(line.split(), check=True)


def wait_until(is_done: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + SETUP_TIMEOUT_S
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {SETUP_TIMEOUT_S} s for {description}")
        time.sleep(0.02)


def compute_hash(path: Path) -> str:
    return subprocess.check_output(["b3sum", "--no-names", path], text=True).strip()


class Network:
    """Hosts on one bridge, each behind a plain veth pair or an emulated home line."""

    def __init__(self, directory: Path, has_home_lines: bool) -> None:
        self.directory = directory
        self.has_home_lines = has_home_lines
        # An emulator exits when its stdin closes, so the pipes are kept here.
        self.emulators: list[subprocess.Popen[bytes]] = []
        run_commands("""
            mkdir -p /run/netns
            mount -t tmpfs tmpfs /run/netns
            ip link add backbone up type bridge
        """)

    def add_host(self, index: int) -> tuple[str, str]:
        """Create a host, and return its namespace and its IP address."""
        namespace, address = f"node{index}", f"192.0.2.{index + 1}"
        host_device, backbone_device = f"home{index}", f"isp{index}"
        if self.has_home_lines:
            self.create_lossy_wire(host_device, backbone_device)
        else:
            run_commands(f"ip link add {host_device} type veth peer name {backbone_device}")
        run_commands(f"""
            ip netns add {namespace}
            ip link set {backbone_device} master backbone up
            ip link set {host_device} netns {namespace}
            ip -n {namespace} address add {address}/24 dev {host_device}
            ip -n {namespace} link set {host_device} up
            ip -n {namespace} link set lo up
        """)
        if self.has_home_lines:
            # Without segmentation offload, the queue holds packets as a modem's does.
            run_commands(f"""
                ip netns exec {namespace} ethtool --offload {host_device} gso off
                tc -n {namespace} qdisc add dev {host_device} root {LINE_QDISC}
                tc qdisc add dev {backbone_device} root {LINE_QDISC}
            """)
        return namespace, address

    def create_lossy_wire(self, first_device: str, second_device: str) -> None:
        """Create two tap devices that are joined with delay and loss in both directions."""
        # `wirefilter -v` splits its argument at the first colon, so only its second end is a tap.
        hub = self.directory / first_device
        self.start_emulator(f"vde_switch --hub --tap {first_device} --sock {hub}", first_device)
        wait_until((hub / "ctl").exists, f"the socket in {hub}")
        impairments = f"--delay {LINE_DELAY_MS} --loss {LINE_LOSS_PERCENT}"
        self.start_emulator(
            f"wirefilter {impairments} -v {hub}:tap://{second_device}", second_device
        )

    def start_emulator(self, command: str, device: str) -> None:
        """Start `command`, and wait until it has created `device`."""
        self.emulators.append(
            subprocess.Popen(
                command.split(),
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.STDOUT,
            )
        )
        wait_until(lambda: f"{device}:" in Path("/proc/net/dev").read_text(), device)


class Node:
    """A `vesna run` process with default settings."""

    def __init__(self, binary: Path, directory: Path, namespace: str, address: str) -> None:
        self.directory = directory / namespace
        self.prefix = ["ip", "netns", "exec", namespace, str(binary), "--json"]
        self.prefix += ["--data-dir", str(self.directory / "data")]
        self.run_command("init", "--listen", f"{address}:{UDP_PORT}")
        self.process = subprocess.Popen([*self.prefix, "run", "--log-level", "warn"])

    def run_command(self, *arguments: str) -> list[dict[str, Any]]:
        """Run a `vesna` command, and return the objects that it prints."""
        result = subprocess.run(
            [*self.prefix, *arguments],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=DOWNLOAD_TIMEOUT_S,
            check=False,
        )
        if result.returncode != 0:
            raise RuntimeError(f"vesna {' '.join(arguments)}: {result.stderr.strip()}")
        return [json.loads(line) for line in result.stdout.splitlines()]

    def is_connected(self) -> bool:
        return all(friend["online"] for friend in self.run_command("friend", "list"))

    def find_hash(self, word: str) -> str:
        """Search for `word`, and return the hash in the first hit."""
        command = [*self.prefix, "search", word, "--timeout", "30"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as search:
            line = search.stdout.readline() if search.stdout else b""
            search.terminate()
        if not line:
            raise RuntimeError(f"the search for {word} found nothing")
        return str(json.loads(line)["hash"])

    def read_usage(self) -> tuple[float, int]:
        """Return the process's user and system CPU time in seconds, and its RSS in bytes."""
        # The command name, vesna, has no space, so the fields are numbered as in proc(5).
        fields = ["", *Path(f"/proc/{self.process.pid}/stat").read_text().split()]
        cpu_s = (int(fields[14]) + int(fields[15])) / os.sysconf("SC_CLK_TCK")
        return cpu_s, int(fields[24]) * os.sysconf("SC_PAGE_SIZE")


def drop_udp(index: int, congestion_control: str) -> None:
    """Make a host drop all UDP, and select the congestion control of its TCP connections."""
    chain = "chain input { type filter hook input priority 0; meta l4proto udp drop; }"
    rules = f"table inet censor {{ {chain}; }}"
    subprocess.run(["ip", "netns", "exec", f"node{index}", "nft", rules], check=True)
    device = f"dev home{index} congctl {congestion_control}"
    run_commands(f"ip -n node{index} route change 192.0.2.0/24 {device}")


def connect_line(nodes: list[Node]) -> None:
    for inviter, invitee in pairwise(nodes):
        [invite] = inviter.run_command("friend", "invite", "next")
        invitee.run_command("friend", "accept", "previous", invite["code"])
    wait_until(lambda: all(node.is_connected() for node in nodes), "every link")


def measure_download(nodes: list[Node], size_mb: int) -> Measurement:
    """Share a new random file on the last node, and fetch it from the first."""
    downloader, *relays, source = nodes
    word = os.urandom(6).hex()
    original, copy = source.directory / word / f"{word}.mp3", downloader.directory / word
    original.parent.mkdir()
    with original.open("wb") as file:
        file.writelines(os.urandom(1_000_000) for _ in range(size_mb))
    source.run_command("share", "add", str(original.parent))

    search_time = time.monotonic()
    content_hash = downloader.find_hash(word)
    hit_time = time.monotonic()
    before = [relay.read_usage() for relay in relays]
    downloader.run_command("get", content_hash, "--output", str(copy))
    download_s = time.monotonic() - hit_time
    after = [relay.read_usage() for relay in relays]

    if not compute_hash(original) == compute_hash(copy) == content_hash:
        raise RuntimeError(f"the download of {size_mb} MB differs from the original")
    source.run_command("share", "remove", str(original.parent))
    original.unlink()
    copy.unlink()
    cpu_s = statistics.median(end[0] - start[0] for start, end in zip(before, after, strict=True))
    return Measurement(
        size_mb=size_mb,
        search_s=round(hit_time - search_time, 2),
        download_s=round(download_s, 2),
        mbit_per_s=round(size_mb * 8 / download_s, 2),
        relay_cpu_s_per_gb=round(cpu_s * 1000 / size_mb, 2),
        relay_rss_mb=round(statistics.median(rss for _, rss in after) / 1e6, 1),
    )


def print_summary(measurements: list[Measurement]) -> None:
    """Print the minimum, median and maximum of each figure."""
    summary = {}
    for name in asdict(measurements[0]):
        values = [getattr(measurement, name) for measurement in measurements]
        summary[name] = [min(values), round(statistics.median(values), 2), max(values)]
    print(json.dumps({"type": "summary", **summary, "size_mb": measurements[0].size_mb}))


def measure_sizes(nodes: list[Node], sizes_mb: list[int], run_count: int, idle_s: int) -> None:
    measurements: dict[int, list[Measurement]] = {size_mb: [] for size_mb in sizes_mb}
    for size_mb in sizes_mb * run_count:
        time.sleep(idle_s)
        measurement = measure_download(nodes, size_mb)
        measurements[size_mb].append(measurement)
        print(json.dumps({"type": "download", **asdict(measurement)}), flush=True)
    for measurements_of_size in measurements.values():
        print_summary(measurements_of_size)


def parse_arguments() -> argparse.Namespace:
    default_binary = Path(__file__).resolve().parents[1] / "target/release/vesna"
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=default_binary)
    parser.add_argument("--links", choices=["home", "unshaped"], default="home")
    parser.add_argument(
        "--tcp", choices=["cubic", "bbr"], help="drop UDP, and use this congestion control on TCP"
    )
    parser.add_argument("--sizes-mb", type=int, nargs="+", default=[5, 20, 200])
    parser.add_argument("--run-count", type=int, default=3, help="downloads of each size")
    parser.add_argument("--idle-s", type=int, default=0, help="the pause before each download")
    arguments = parser.parse_args()
    if not arguments.binary.is_file():
        parser.error(f"--binary {arguments.binary} does not exist; run `cargo build --release`")
    if min(arguments.run_count, *arguments.sizes_mb) < 1:
        parser.error("--sizes-mb and --run-count must be at least 1")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    # The variable passes the directory to the inner run, which is this script again.
    directory = os.environ.get("VESNA_BENCH_DIRECTORY")
    if directory is None:
        # The exception makes `subprocess.call` kill the namespaces, and deletes the directory.
        signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
        unshare = ["unshare", "--pid", "--net", "--mount", "--mount-proc", "--fork", "--kill-child"]
        with tempfile.TemporaryDirectory(prefix="vesna-bench-") as directory:
            environment = {**os.environ, "VESNA_BENCH_DIRECTORY": directory}
            sys.exit(subprocess.call([*unshare, sys.executable, *sys.argv], env=environment))

    network = Network(Path(directory), has_home_lines=arguments.links == "home")
    nodes = [
        Node(arguments.binary.resolve(), Path(directory), *network.add_host(index))
        for index in range(NODE_COUNT)
    ]
    for index in range(NODE_COUNT if arguments.tcp else 0):
        drop_udp(index, arguments.tcp)
    connect_line(nodes)
    measure_sizes(nodes, arguments.sizes_mb, arguments.run_count, arguments.idle_s)


if __name__ == "__main__":
    main()
