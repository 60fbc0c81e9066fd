"""Real nodes for the scripts.

Importing this module executes the script again in private network and mount namespaces, which
needs root. Everything that a script creates is below ROOT, and is removed when it exits.
"""

import atexit
import contextlib
import http.client
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

VESNA = os.environ["VESNA"]
IS_CONTROL = os.environ.get("CONTROL") == "1"

if not os.environ.get("IN_TEST_NAMESPACE"):
    os.environ["IN_TEST_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-uB", *sys.argv])

ROOT = tempfile.mkdtemp(prefix=os.path.basename(sys.argv[0])[:12] + "-")
NODES, MOUNTS, START_TIME = [], [], time.time()


def run_shell(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


@atexit.register
def clean_up():
    for node in NODES:
        node.kill()
    for path in MOUNTS:
        subprocess.run(["umount", "-l", path], check=False)
    if not os.environ.get("KEEP"):
        shutil.rmtree(ROOT, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
run_shell("ip link set lo up")


def log(*values):
    print(f"[{time.time() - START_TIME:6.1f}]", *values, flush=True)


def wait_until(predicate, timeout_s, interval_s=0.1):
    """Returns the first true value of `predicate`, or its last value after `timeout_s`."""
    deadline = time.time() + timeout_s
    while not (value := predicate()) and time.time() < deadline:
        time.sleep(interval_s)
    return value


def mount_tmpfs(path, size):
    os.makedirs(path, exist_ok=True)
    run_shell(f"mount -t tmpfs -o size={size} tmpfs {path}")
    MOUNTS.append(path)


def write_file(path, size):
    """Writes `size` random bytes to `path`, and returns `path`."""
    os.makedirs(os.path.dirname(path), exist_ok=True)
    Path(path).write_bytes(os.urandom(size))
    return path


def write_sparse_file(path, size):
    os.truncate(write_file(path, 1000), size)


def list_files(directory):
    return sorted(
        os.path.join(parent, name) for parent, _, names in os.walk(directory) for name in names
    )


class ApiError(Exception):
    pass


class Node:
    """One `vesna run` process. Its group ID equals its port, so nftables can match its packets."""

    lock = threading.Lock()

    def __init__(self, name, passphrase=False, tmpfs=None, **settings):
        self.process, self.name, self.events = None, name, []
        with Node.lock:
            self.port = 20000 + len(NODES)
            NODES.append(self)
        self.base = f"{ROOT}/{name}"
        self.data = f"{self.base}/disk/data"
        self.share = f"{self.base}/share"
        self.output = f"{self.base}/output"
        for path in (self.share, self.output, f"{self.base}/disk"):
            os.makedirs(path)
        if tmpfs:
            mount_tmpfs(f"{self.base}/disk", tmpfs)
        self.environment = dict(os.environ, VESNA_DATA_DIR=self.data, HOME=f"{ROOT}/home")
        if passphrase:
            Path(f"{self.base}/passphrase").write_text("correct horse battery staple\n")
            self.environment["VESNA_PASSPHRASE_FILE"] = f"{self.base}/passphrase"
        self.settings = {
            "listen": f"127.0.0.1:{self.port}",
            "advertised_addresses": [f"127.0.0.1:{self.port}"],
            "download_directory": self.output,
        } | settings
        self.initialize()

    def initialize(self):
        run_checked(self, "init")
        Path(f"{self.data}/config.toml").write_text(
            "".join(f"{key} = {json.dumps(value)}\n" for key, value in self.settings.items())
        )

    def run_cli(self, *arguments, timeout_s=120, **options):
        return subprocess.run(
            [VESNA, *map(str, arguments)],
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=timeout_s,
            check=False,
            **(options or {"stdin": subprocess.DEVNULL}),
        )

    def read_api_file(self):
        try:
            return json.loads(Path(f"{self.data}/api.json").read_text())
        except (OSError, ValueError):
            return None

    def start(self, timeout_s=120):
        stale_file = self.read_api_file()
        with open(f"{self.base}/log", "a") as log_file:
            self.process = subprocess.Popen(
                [VESNA, "run"],
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=log_file,
                group=self.port,
            )
        wait_until(
            lambda: (
                self.read_api_file() not in (None, stale_file) or self.process.poll() is not None
            ),
            timeout_s,
            0.01,
        )
        try:
            self.api_file = self.read_api_file()
            self.call("GET", "status")
            events = self.open_request("GET", "events", timeout_s=None)
        except Exception as error:
            time.sleep(0.2)
            log_tail = Path(f"{self.base}/log").read_text()[-300:]
            raise ApiError(f"{self.name} did not start: {error!r}: {log_tail}") from error
        threading.Thread(target=self.read_events, args=(events,), daemon=True).start()
        return self

    def read_events(self, response):
        with contextlib.suppress(OSError, ValueError, http.client.HTTPException):
            for line in response:
                self.events.append(dict(json.loads(line), time=time.time()))

    def kill(self, number=signal.SIGKILL):
        if self.process and self.process.poll() is None:
            self.process.send_signal(number)
            self.process.wait()

    def open_request(self, method, path, body=None, timeout_s=600):
        connection = http.client.HTTPConnection(self.api_file["address"], timeout=timeout_s)
        connection.request(
            method,
            "/api/" + path,
            None if body is None else json.dumps(body),
            {
                "Authorization": "Bearer " + self.api_file["token"],
                "Content-Type": "application/json",
                "Connection": "close",
            },
        )
        response = connection.getresponse()
        if response.status >= 400:
            raise ApiError(f"{response.status} {response.read().decode()}")
        return response

    def call(self, method, path, body=None, **options):
        return json.loads(self.open_request(method, path, body, **options).read())

    def read_stream(self, path, body, **options):
        return [json.loads(line) for line in self.open_request("POST", path, body, **options)]

    def add_share(self, path=None, **options):
        return self.read_stream("shares/add", {"path": path or self.share} | options)[-1]

    def get_library(self):
        return self.call("GET", "library?limit=10000")["files"]

    def get_downloads(self):
        return self.call("GET", "downloads")["downloads"]

    def get_download(self, identifier):
        return self.call("GET", f"downloads/{identifier}")

    def search(self, query, **options):
        """Returns the results by their hashes, and the last line of progress."""
        lines = self.read_stream("search", dict(query=query, progress=True, **options))
        return {line["hash"]: line for line in lines if "hash" in line}, lines[-1]


def start_node_at(name, ip, **settings):
    """Adds `ip` to the loopback interface, and starts a node that listens on it."""
    run_shell(f"ip addr add {ip}/32 dev lo")
    return Node(name, listen=f"{ip}:20000", advertised_addresses=[], **settings).start()


def get_friend(node, name=None):
    """Returns the friend called `name`, or else the first one."""
    return next(
        friend
        for friend in node.call("GET", "friends")["friends"]
        if name in (None, friend["name"])
    )


def count_beacons(node):
    return node.call("GET", "status")["counters"]["sent_beacon_count"]


def connect_pair(inviter, acceptor):
    def is_online(node, other):
        return any(
            friend["name"] == other.name and friend["online"]
            for friend in node.call("GET", "friends")["friends"]
        )

    code = inviter.call("POST", "friends/invite", {"name": acceptor.name})["code"]
    acceptor.call("POST", "friends/accept", {"name": inviter.name, "code": code})
    assert wait_until(
        lambda: is_online(inviter, acceptor) and is_online(acceptor, inviter), 30, 0.02
    ), f"{inviter.name} and {acceptor.name} have no link after 30 s"


def connect_nodes(*pairs):
    for pair in pairs:
        connect_pair(*pair)


def connect_line(*nodes):
    connect_nodes(*itertools.pairwise(nodes))


def run_checked(node, *arguments):
    """Runs a command that must succeed, and returns its CompletedProcess."""
    result = node.run_cli(*arguments)
    assert result.returncode == 0, (arguments, result.stderr)
    return result


def read_stdout(node, *arguments):
    return run_checked(node, *arguments).stdout.strip()


def read_output(node, *arguments):
    result = run_checked(node, *arguments)
    return result.stdout + result.stderr


def find_stable_link(text):
    return next(word for word in text.split() if word.startswith("vesna:vesna-key-"))


def set_clock_offset(offset):
    """Sets the offset, such as "-3h", of each node whose FAKETIME_TIMESTAMP_FILE is ROOT/clock."""
    Path(f"{ROOT}/clock.new").write_text(offset + "\n")
    os.replace(f"{ROOT}/clock.new", f"{ROOT}/clock")


def create_programme(publisher, *names):
    """Shares files of these `names` as the signed collection "Evening", and returns its link."""
    for name in names:
        write_file(f"{publisher.share}/Evening/{name}", 30_000)
    assert publisher.add_share(accepts_flagged=True)["is_done"]
    return publisher.call(
        "POST", "collections/create", {"path": f"{publisher.share}/Evening", "sign": True}
    )["stable_link"]


def start_deposit(publisher, custodian):
    run_checked(publisher, "deposit", "request", custodian.name)
    assert wait_until(lambda: custodian.call("GET", "deposits")["requests"], 20)
    run_checked(custodian, "deposit", "accept", publisher.name, "--quota-gb", 1)


def save_backup(node):
    """`node` must have a passphrase, which the backup gets too."""
    run_checked(
        node,
        "backup",
        "export",
        f"{node.base}/backup",
        "--backup-passphrase-file",
        f"{node.base}/passphrase",
    )


def restore_on_empty_disk(node, friend):
    """Deletes the data directory of `node`, imports its backup, and reconnects to `friend`."""
    node.kill(signal.SIGTERM)
    shutil.rmtree(node.data)
    run_checked(node, "backup", "import", f"{node.base}/backup")
    run_checked(node.start(), "friend", "restore", friend.name, "--direct")
    assert wait_until(lambda: get_friend(node, friend.name)["online"], 60), (
        f"{node.name} has no link 60 s after its restore"
    )


def publish_edition(publisher, *numbers):
    """Adds episodes of these `numbers` to the signed collection "News", and returns its link."""
    for number in numbers:
        write_file(f"{publisher.share}/News/{number:02}.mp3", 100_000)
    assert publisher.add_share()["is_done"]
    return publisher.call(
        "POST", "collections/create", {"path": f"{publisher.share}/News", "sign": True}
    )["stable_link"]
