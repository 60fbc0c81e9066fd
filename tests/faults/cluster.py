"""Real nodes, each on a disk of its own, and the faults that can be done to them."""

import fcntl
import hashlib
import http.client
import json
import os
import shutil
import signal
import ssl
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from history import Event

# A tmpfs of the driver's mount namespace. The fixtures' absolute paths are below it too.
ROOT = Path("/tmp")
BINARY = ROOT / "vesna"
PASSPHRASE_PATH = ROOT / "passphrase"
FIXTURE_DIRECTORY = ROOT / "fixtures"

# Bounds a hung node. It is several times the longest fault.
TIMEOUT_S = 180

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2

FIREWALL = """table ip faults {
    set isolated { type ipv4_addr; }
    chain input {
        type filter hook input priority raw
        ip saddr @isolated drop
        ip daddr @isolated drop
    }
}"""

history_lock = threading.Lock()


def run_program(*command: str | Path, stdin: bytes = b"") -> str:
    return subprocess.run(command, input=stdin, stdout=subprocess.PIPE, check=True).stdout.decode()


@contextmanager
def record_event(
    node: str, operation: str, subjects: Iterable[str] = (), request: Any = None
) -> Iterator[Event]:
    """Appends the event to the history when the block ends."""
    event = Event(node, operation, time.time(), subjects=list(subjects), request=request)
    try:
        yield event
    finally:
        event.end = time.time()
        with history_lock, open("history.jsonl", "a") as file:
            print(json.dumps(vars(event)), file=file)


def wait_until(node: str, description: str, is_done: Callable[[], object]) -> None:
    """Polls `is_done`. A timeout violates the rule `Progress`, and ends the caller's workload."""
    with record_event(node, "wait", request=description) as event:
        while not is_done():
            if time.time() > event.start + TIMEOUT_S:
                raise TimeoutError(f"{node}: timeout while waiting until {description}")
            time.sleep(min(0.02 + (time.time() - event.start) / 10, 1))
        event.is_ok = True


def parse_lines(text: bytes) -> list[Any]:
    """Returns the JSON objects of `text`, without any line that a crash has cut."""
    rows = []
    for line in text.splitlines():
        with suppress(ValueError):
            rows.append(json.loads(line))
    return rows


def describe_body(body: bytes) -> dict[str, Any]:
    return {"length": len(body), "sha256": hashlib.sha256(body).hexdigest()}


def open_connection(url: str) -> http.client.HTTPConnection:
    parts = urlsplit(url)
    if parts.scheme == "http":
        return http.client.HTTPConnection(parts.netloc, timeout=TIMEOUT_S)
    # The certificate for devices is self-signed.
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return http.client.HTTPSConnection(parts.netloc, timeout=TIMEOUT_S, context=context)


def send_request(
    event: Event,
    connection: http.client.HTTPConnection,
    route: str,
    headers: dict[str, str],
    body: Any = None,
) -> bytes:
    """Sends `route`, such as `GET /api/status`, and returns the part of the body that arrives."""
    received = bytearray()
    try:
        headers = headers | {"Content-Type": "application/json"}
        method, path = route.split()
        connection.request(method, path, None if body is None else json.dumps(body), headers)
        response = connection.getresponse()
        if response.status >= 300:
            event.error = f"{response.status} {response.read().decode()}"
            return b""
        while part := response.read1():
            received += part
        if response.length:
            raise http.client.IncompleteRead(b"", response.length)
        response.close()
        event.is_ok = True
    except (OSError, http.client.HTTPException) as error:
        event.error = repr(error)
        connection.close()
    return bytes(received)


class Disk:
    """An ext4 file system that writes to its device only what a program has flushed."""

    def __init__(self, name: str) -> None:
        self.path, self.image = ROOT / name, ROOT / f"{name}.image"
        self.filler_path = self.path / "filler"
        self.path.mkdir()
        self.image.touch()
        run_program("mkfs.ext4", "-q", self.image, "8G")
        self.mount()

    def mount(self) -> None:
        run_program("mount", "-o", "loop,commit=600,noauto_da_alloc", self.image, self.path)

    def unmount(self) -> None:
        while subprocess.run(["umount", self.path], check=False, capture_output=True).returncode:
            time.sleep(0.05)

    def flush(self) -> None:
        run_program("sync", "--file-system", self.path)

    def fill(self) -> None:
        """Allocates every free block. Unwritten blocks take no memory in the image."""
        if self.path.is_mount():
            with suppress(OSError), self.filler_path.open("ab") as file:
                os.posix_fallocate(file.fileno(), 0, self.image.stat().st_size)

    def free(self) -> None:
        if self.filler_path.exists():
            self.filler_path.unlink()
            self.flush()

    def discard_unflushed_writes(self) -> None:
        if not self.path.is_mount():
            return
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        self.unmount()
        self.mount()


class Node:
    """A computer with one node. Hold `lock` to use its files, since a fault holds it too."""

    def __init__(self, name: str, disk: Disk, directory: Path, ip: str = "127.0.0.1") -> None:
        self.name, self.disks, self.directory, self.ip = name, [disk], directory, ip
        self.data_directory = directory / "data"
        self.lock = threading.RLock()
        self.server: subprocess.Popen[bytes] | None = None
        self.clients: set[subprocess.Popen[bytes]] = set()
        self.passphrase_options: list[str | Path] = []
        self.endpoint: dict[str, str] = {}
        self.friends: list[str] = []

    def build_command(self, *arguments: str | Path) -> list[str | Path]:
        return [BINARY, "--data-dir", self.data_directory, *arguments]

    def spawn_server(self) -> None:
        with open(f"{self.name}.log", "a") as log:
            command = self.build_command("run", *self.passphrase_options)
            self.server = subprocess.Popen(command, stdin=subprocess.DEVNULL, stderr=log)

    def start(self) -> None:
        def is_ready() -> bool:
            if not self.server or self.server.poll() is not None:
                raise RuntimeError(f"{self.name} does not start; see {self.name}.log")
            return self.run_command("status").is_ok

        with self.lock:
            self.spawn_server()
            wait_until(self.name, "the node has started", is_ready)
            self.endpoint = json.loads((self.data_directory / "api.json").read_text())

    def kill(self, is_power_loss: bool) -> None:
        """Kills the node and the commands that run. The caller holds `lock`."""
        with record_event(self.name, "power loss" if is_power_loss else "kill") as event:
            event.reply = self.server and self.server.poll()
            event.is_ok = event.reply is None
            for process in [*filter(None, [self.server]), *self.clients.copy()]:
                process.kill()
                process.wait()
            self.server = None
            for disk in self.disks if is_power_loss else []:
                disk.discard_unflushed_writes()

    def wait_for_exit(self) -> None:
        if self.server:
            self.server.wait(TIMEOUT_S)
        self.server = None

    def crash(self, is_power_loss: bool, downtime_s: float = 0) -> None:
        with self.lock:
            was_running = self.server is not None
            self.kill(is_power_loss)
            time.sleep(downtime_s)
            if was_running:
                self.start()

    def pause(self, duration_s: float) -> None:
        with record_event(self.name, "pause"):
            if server := self.server:
                server.send_signal(signal.SIGSTOP)
                time.sleep(duration_s)
                server.send_signal(signal.SIGCONT)

    def isolate(self, duration_s: float) -> None:
        with record_event(self.name, "isolate"):
            run_program("nft", f"add element ip faults isolated {{ {self.ip} }}")
            time.sleep(duration_s)
            run_program("nft", f"delete element ip faults isolated {{ {self.ip} }}")

    def fill_disk(self, disk: Disk, duration_s: float) -> None:
        with record_event(self.name, "full disk"):
            with self.lock:
                disk.fill()
            time.sleep(duration_s)
            self.free_disks()

    def free_disks(self) -> None:
        """Ends a full disk, as a user would who has to save a file on it."""
        with self.lock:
            for disk in self.disks:
                disk.free()

    @contextmanager
    def unplug_disk(self, disk: Disk) -> Iterator[None]:
        """Restarts the computer without `disk`, and mounts that when the block ends."""
        with record_event(self.name, "absent disk"):
            with self.lock:
                self.free_disks()
                self.kill(is_power_loss=True)
                disk.unmount()
                self.start()
            yield
            with self.lock:
                with record_event(self.name, "list mount point") as event:
                    event.reply, event.is_ok = [path.name for path in disk.path.iterdir()], True
                disk.mount()

    def save_data_directory(self, snapshot: Path) -> None:
        with self.lock:
            self.kill(is_power_loss=True)
            run_program("cp", "--archive", self.data_directory, snapshot)
            self.start()

    def replace_data_directory(self, snapshot: Path | None) -> None:
        """Stops the node, and leaves it with a copy of `snapshot` or with no data directory."""
        self.kill(is_power_loss=False)
        self.free_disks()
        shutil.rmtree(self.data_directory, ignore_errors=True)
        if snapshot:
            run_program("cp", "--archive", snapshot, self.data_directory)
        self.disks[0].flush()

    def run_command(
        self, *arguments: str | Path, operation: str = "", subjects: Iterable[str] = ()
    ) -> Event:
        """Runs the command line. The reply has the printed objects, or describes a stream."""
        command = self.build_command("--json", *arguments)
        with record_event(self.name, operation, subjects, list(map(str, arguments))) as event:
            with self.lock:
                event.start = time.time()
                pipe = subprocess.PIPE
                client = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe)
                self.clients.add(client)
            try:
                output, messages = client.communicate(timeout=TIMEOUT_S)
            except subprocess.TimeoutExpired:
                client.kill()
                output, messages = client.communicate()
            self.clients.remove(client)
            event.is_ok = client.returncode == 0
            event.reply = describe_body(output) if operation == "stream" else parse_lines(output)
            event.error = "" if event.is_ok else f"{client.returncode} {messages.decode()}"
        return event

    def call_api(
        self,
        route: str,
        body: Any = None,
        operation: str = "",
        subjects: Iterable[str] = (),
        byte_range: tuple[int, int] | None = None,
    ) -> Event:
        """Calls the API. The reply is as that of `run_command`."""
        with self.lock:
            endpoint = self.endpoint
        headers = {"Authorization": f"Bearer {endpoint['token']}"}
        if byte_range:
            headers["Range"] = "bytes={}-{}".format(*byte_range)
        request = {"route": route, "body": body, "range": byte_range}
        with record_event(self.name, operation, subjects, request) as event:
            connection = open_connection(f"http://{endpoint['address']}")
            output = send_request(event, connection, route, headers, body)
            connection.close()
            event.reply = describe_body(output) if operation == "stream" else parse_lines(output)
        return event
