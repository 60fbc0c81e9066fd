"""A small internet in network namespaces, with no interface in the caller's namespace.

host (192.168.N.2) -- router (203.0.113.N) -- bridge -- public host (203.0.113.N)
"""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PORT = 20000

# Bounds a hung case. A paced beacon takes up to 52 s, and a loaded machine takes longer.
WAIT_TIMEOUT_S = 150

# The `faketime` command forks, so a signal to it would not reach the node.
FAKETIME_PREFIX = [
    "env",
    "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
    "FAKETIME_DONT_FAKE_MONOTONIC=1",
]

# A home router: it forwards replies only, and answers nothing from outside.
ROUTER_RULES = """
table inet router {{
    chain input {{
        type filter hook input priority filter
        iifname "wan" meta l4proto {{ udp, tcp }} counter drop
    }}
    chain forward {{
        type filter hook forward priority filter; policy drop
        iifname "lan" accept
        ct state established accept
        ct status dnat accept
    }}
    chain port_mappings {{
        type nat hook prerouting priority dstnat
    }}
    chain source_nat {{
        type nat hook postrouting priority srcnat
        meta nfproto ipv4 oifname "wan" masquerade {flags}
    }}
}}
"""

CENSOR_RULES = """
table inet censor {
    chain inbound {
        type filter hook prerouting priority raw
        iifname "wan" meta l4proto udp drop
    }
    chain outbound {
        type filter hook postrouting priority filter
        oifname "wan" meta l4proto udp drop
    }
}
"""


def run_command(*arguments, stdin_text=""):
    result = subprocess.run(
        arguments, input=stdin_text, capture_output=True, text=True, check=False
    )
    assert result.returncode == 0, f"{' '.join(map(str, arguments))}: {result.stderr}"
    return result.stdout


def wait_until(is_done, description):
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    while not is_done():
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.2)


class Namespace:
    def __init__(self, network, name):
        self.network = network
        self.name = f"{network.prefix}-{name}"
        run_command("ip", "netns", "add", self.name)
        network.namespaces.append(self)
        self.run("sysctl", "-qw", "net.ipv6.conf.default.accept_dad=0")
        self.configure("link set lo up")

    def run(self, *arguments, stdin_text=""):
        return run_command("ip", "netns", "exec", self.name, *arguments, stdin_text=stdin_text)

    def spawn(self, *arguments, stderr=None):
        process = subprocess.Popen(
            ["ip", "netns", "exec", self.name, *arguments], stdin=subprocess.DEVNULL, stderr=stderr
        )
        self.network.processes.append(process)
        return process

    def configure(self, *commands):
        run_command("ip", "-n", self.name, "-batch", "-", stdin_text="\n".join(commands))

    def drop_udp(self):
        """Drops UDP in both directions, as a censor on the line does."""
        self.run("nft", "-f", "-", stdin_text=CENSOR_RULES)

    def throttle_udp(self, kilobytes_per_s):
        """Drops the UDP above a rate in each direction."""
        rules = CENSOR_RULES.replace(
            "drop", f"limit rate over {kilobytes_per_s} kbytes/second drop"
        )
        self.run("nft", "-f", "-", stdin_text=rules)

    def start_counter(self, match):
        """Counts the incoming packets for which the nftables expression `match` holds."""
        chain = f"chain input {{ type filter hook input priority raw; {match} counter; }}"
        self.run("nft", f"table inet observer {{ {chain}; }}")

    def read_counter(self):
        table = self.run("nft", "list", "table", "inet", "observer")
        return int(re.search(r"packets (\d+)", table)[1])

    def pass_udp(self):
        self.run("nft", "delete", "table", "inet", "censor")

    def connect(self, interface, peer, peer_interface):
        self.configure(
            f"link add {interface} up type veth peer name {peer_interface} netns {peer.name}"
        )
        peer.configure(f"link set {peer_interface} up")


class Router(Namespace):
    def __init__(self, network, index, is_symmetric):
        super().__init__(network, f"router{index}")
        self.lan_ip = f"192.168.{index}.1"
        self.public_ip = f"203.0.113.{index}"
        self.run("sysctl", "-qw", "net.ipv4.ip_forward=1", "net.ipv6.conf.all.forwarding=1")
        rules = ROUTER_RULES.format(flags="fully-random" if is_symmetric else "")
        self.run("nft", "-f", "-", stdin_text=rules)

    def change_public_ip(self, public_ip):
        """Takes a new address and forgets all mappings, as a router that reconnects does."""
        self.configure(
            f"address del {self.public_ip}/24 dev wan", f"address add {public_ip}/24 dev wan"
        )
        self.run("conntrack", "--flush")
        self.public_ip = public_ip

    def count_dropped_packets(self):
        chain = self.run("nft", "list", "chain", "inet", "router", "input")
        return sum(map(int, re.findall(r"packets (\d+)", chain)))

    def start_upnp_mock(
        self, removal_delay_s: float = 0, refused_protocol: str = "", unused_count: int = 0
    ) -> None:
        self.spawn(
            sys.executable,
            "-B",
            Path(__file__).with_name("upnp_mock.py"),
            self.lan_ip,
            self.public_ip,
            str(removal_delay_s),
            refused_protocol,
            str(unused_count),
        )
        wait_until(lambda: ":1900" in self.run("ss", "-uln"), "the UPnP mock listens")

    def list_port_mappings(self):
        chain = self.run("nft", "list", "chain", "inet", "router", "port_mappings")
        return [line.strip() for line in chain.splitlines() if "dnat ip" in line]


class Host(Namespace):
    """A machine that runs one node."""

    def __init__(self, network, name):
        super().__init__(network, name)
        self.friend_name = name
        self.directory = network.directory / name
        self.router = None
        self.process = None
        self.passphrase_options = []
        self.environment: list[str] = []
        self.set_host_names({})
        self.run_vesna("init", "--listen", str(PORT))

    def build_command(self, *arguments):
        return [os.environ["VESNA"], "--data-dir", self.directory, *arguments]

    def run_vesna(self, *arguments):
        return self.run(*self.build_command(*arguments))

    def query_json(self, *arguments):
        return [json.loads(line) for line in self.run_vesna(*arguments, "--json").splitlines()]

    def set_host_names(self, ips_by_name):
        """Writes the file that `ip netns exec` mounts as /etc/hosts."""
        directory = Path("/etc/netns", self.name)
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "hosts").write_text(
            "".join(f"{ip} {name}\n" for name, ip in ips_by_name.items())
        )

    def set_name_server(self, ip: str) -> None:
        """Writes the file that `ip netns exec` mounts as /etc/resolv.conf."""
        text = f"nameserver {ip}\noptions timeout:1 attempts:1\n"
        Path("/etc/netns", self.name, "resolv.conf").write_text(text)

    def has_stored_text(self, text: str) -> bool:
        """Returns whether the list of friends, which has no passphrase, contains `text`."""
        return text.encode() in (self.directory / "friends.vesna").read_bytes()

    def start(self, clock_offset_days=0, **settings):
        settings = {"listen": f"[::]:{PORT}"} | settings
        lines = [f"{name} = {json.dumps(value)}\n" for name, value in settings.items()]
        (self.directory / "config.toml").write_text("".join(lines))
        prefix = [*FAKETIME_PREFIX, f"FAKETIME={clock_offset_days:+}d"] if clock_offset_days else []
        command = self.build_command("run", "--log-level", "warn", *self.passphrase_options)
        self.process = self.spawn("env", *self.environment, *prefix, *command)
        wait_until((self.directory / "api.json").exists, f"{self.friend_name} has started")
        # The file precedes the node's start, during which SIGTERM still has its default action.
        self.get_status()

    def stop(self):
        self.process.terminate()
        assert self.process.wait() == 0

    def restore_backup(self, original):
        """Replaces this host's identity with that of the host `original`."""
        backup_path = self.network.directory / "backup"
        passphrase_path = self.network.directory / "passphrase"
        passphrase_path.write_text("five words for the backup")
        original.run_vesna(
            "backup", "export", backup_path, "--backup-passphrase-file", passphrase_path
        )
        shutil.rmtree(self.directory)
        self.passphrase_options = ["--passphrase-file", passphrase_path]
        self.run_vesna("backup", "import", backup_path, *self.passphrase_options)

    def create_invite(self, other):
        return self.run_vesna("friend", "invite", other.friend_name).strip()

    def accept_invite(self, other, code, *options):
        self.run_vesna("friend", "accept", other.friend_name, code, *options)

    def get_friend(self, other):
        [friend] = [
            row for row in self.query_json("friend", "list") if row["name"] == other.friend_name
        ]
        return friend

    def update_settings(self, **settings: object) -> None:
        endpoint = json.loads((self.directory / "api.json").read_text())
        options = ["--fail", "--noproxy", "*", "-X", "PATCH", "--oauth2-bearer", endpoint["token"]]
        url = f"http://{endpoint['address']}/api/settings"
        self.run("curl", *options, "--json", json.dumps(settings), url)

    def get_status(self):
        return self.query_json("status")[0]


class Network:
    def __init__(self, index):
        self.prefix = f"vesna{os.getpid()}-{index}"
        self.namespaces = []
        self.processes = []
        self.host_count = 0

    def __enter__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="vesna-nat-"))
        self.internet = Namespace(self, "internet")
        self.internet.configure("link add bridge0 up type bridge")
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            process.wait()
        for namespace in self.namespaces:
            run_command("ip", "netns", "del", namespace.name)
            shutil.rmtree(Path("/etc/netns", namespace.name), ignore_errors=True)
        shutil.rmtree(self.directory)

    def add_public_host(self, name, ip_version=4):
        host = Host(self, name)
        host.public_ip = self.attach(host, self.allocate_index(), ip_version)
        return host

    def add_home_host(self, name, ip_version=4, is_symmetric=False):
        """Adds a host behind a NAT (IPv4) or behind a stateful firewall (IPv6)."""
        index = self.allocate_index()
        host, router = Host(self, name), Router(self, index, is_symmetric)
        host.router = router
        self.attach(router, index, ip_version)
        router.connect("lan", host, "eth0")
        prefix, prefix_len = (
            (f"192.168.{index}.", 24) if ip_version == 4 else (f"2001:db8:{index}::", 64)
        )
        router.configure(f"address add {prefix}1/{prefix_len} dev lan")
        host.configure(
            f"address add {prefix}2/{prefix_len} dev eth0", f"route add default via {prefix}1"
        )
        return host

    def allocate_index(self):
        self.host_count += 1
        return self.host_count

    def attach(self, namespace, index, ip_version):
        namespace.connect("wan", self.internet, f"port{index}")
        self.internet.configure(f"link set port{index} master bridge0")
        if ip_version == 4:
            namespace.configure(f"address add 203.0.113.{index}/24 dev wan")
            return f"203.0.113.{index}"
        routes = [
            f"route add 2001:db8:{other}::/64 via 2001:db8::{other}"
            for other in (1, 2, 3)
            if other != index
        ]
        namespace.configure(f"address add 2001:db8::{index}/64 dev wan", *routes)
        return f"2001:db8::{index}"
