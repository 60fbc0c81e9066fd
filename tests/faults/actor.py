"""What the workloads share: recordings, commands that a crash follows or interrupts, and backups."""

import os
import random
import threading
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cluster import PASSPHRASE_PATH, ROOT, Node, record_event, run_program, wait_until
from history import Event, generate_content

# The probabilities that a node crashes during a command, and directly after its reply.
INTERRUPTION_PROBABILITY = 0.1
CRASH_PROBABILITY = 0.15


@dataclass
class Recording:
    owner: str
    word: str
    path: Path
    size: int
    hash: str


# What the probers look for: recordings, the most recently changed last, and programmes' links.
probe_targets: list[Recording] = []
programme_links: list[str] = []


class Actor:
    """One user, who runs one step at a time on `node`."""

    def __init__(self, seed: int, node: Node) -> None:
        self.node = node
        self.random = random.Random(f"{seed} {node.name} {type(self).__name__}")
        self.has_faults = False
        self.durations_s: dict[str, float] = {}

    def set_up(self) -> None:
        """Runs before the first fault."""

    def list_steps(self) -> dict[Callable[[], object], float]:
        """Returns the steps with their weights."""
        raise NotImplementedError

    def observe(self) -> None:
        """Records the node's state after a step."""

    def finish(self) -> None:
        """Runs after the last fault."""

    def run_step(self) -> None:
        steps = self.list_steps()
        self.random.choices(list(steps), list(steps.values()))[0]()
        self.observe()
        time.sleep(self.random.uniform(0, 1))

    def generate_word(self) -> str:
        return "".join(
            self.random.choice("bdfglmnprst") + self.random.choice("aou") for _ in "123456"
        )

    def create_recording(
        self, directory: Path, size: int = 0, path: Path | None = None
    ) -> Recording:
        word, size = self.generate_word(), size or self.random.randint(1000, 60_000)
        content = generate_content(word, size)
        content_hash = run_program("b3sum", "--no-names", stdin=content).strip()
        path = path or directory / f"{word} {self.node.name}.mp3"
        request = {"word": word, "size": size, "path": str(path)}

        def save() -> None:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)

        with (
            self.node.lock,
            record_event(self.node.name, "create", [content_hash], request) as event,
        ):
            self.change_files(save)
            event.is_ok = True
        return Recording(self.node.name, word, path, size, content_hash)

    def change_files(self, change: Callable[[], object]) -> None:
        with self.node.lock:
            self.node.free_disks()
            change()
            for disk in self.node.disks:
                disk.flush()

    def damage_file(self, path: Path) -> None:
        """Inverts one byte as a bad disk would, without changing the size or the times."""
        with record_event(self.node.name, "damage", request=str(path)), path.open("r+b") as file:
            status, content = path.stat(), file.read()
            if content:
                offset = self.random.randrange(len(content))
                os.pwrite(file.fileno(), bytes([content[offset] ^ 0xFF]), offset)
                os.utime(file.fileno(), ns=(status.st_atime_ns, status.st_mtime_ns))

    def run_with_faults(self, node: Node, name: str, request: Callable[[], Event]) -> Event:
        """Runs `request`, and may crash `node` during it or directly after its reply."""
        draw = self.random.random() if self.has_faults else 1
        is_power_loss = self.random.random() < 0.8
        delay_s = self.random.uniform(0.2, 1.1) * self.durations_s.get(name, 0.03)
        if draw < INTERRUPTION_PROBABILITY:
            timer = threading.Timer(delay_s, node.crash, [is_power_loss])
            timer.start()
            event = request()
            timer.join()
            return event
        event = request()
        self.durations_s[name] = min(event.end - event.start, 10)
        if event.is_ok and draw < INTERRUPTION_PROBABILITY + CRASH_PROBABILITY:
            node.crash(is_power_loss)
        return event

    def try_command(
        self,
        operation: str,
        subjects: Iterable[str],
        *arguments: str | Path,
        node: Node | None = None,
    ) -> Event:
        target = node or self.node
        return self.run_with_faults(
            target,
            " ".join(map(str, arguments[:2])) if not operation else operation,
            lambda: target.run_command(*arguments, operation=operation, subjects=subjects),
        )

    def confirm_command(
        self, operation: str, subjects: list[str], *arguments: str | Path, node: Node | None = None
    ) -> list[Any]:
        """Repeats a command until it succeeds, and returns its output."""
        target = node or self.node
        return repeat_request(
            target,
            lambda: self.try_command(operation, subjects, *arguments, node=target),
            arguments,
        )

    def record_list(self, kind: str, read: Callable[[], Iterable[str]]) -> None:
        """Records the subjects that `read` finds on the node."""
        with record_event(self.node.name, f"list {kind}") as event:
            event.reply, event.is_ok = sorted(set(read())), True

    def export_backup(self, node: Node) -> Path:
        path = ROOT / f"{node.name}-{self.generate_word()}.backup"

        def export() -> Event:
            path.unlink(missing_ok=True)
            options = ["--backup-passphrase-file", PASSPHRASE_PATH, *node.passphrase_options]
            return node.run_command("backup", "export", path, *options)

        repeat_request(node, export, "backup export")
        return path

    def import_backup(self, node: Node, path: Path, operation: str = "empty disk") -> None:
        """Replaces the disk of `node` by an empty one, and restores the backup at `path`."""
        with record_event(node.name, operation, ["*"]) as event:
            with node.lock:
                node.replace_data_directory(None)
            node.passphrase_options = ["--passphrase-file", PASSPHRASE_PATH]
            arguments = ["backup", "import", path, *node.passphrase_options]
            # A repeated import is refused if the killed one had finished.
            while error := self.try_command("", [], *arguments, node=node).error:
                if not error.startswith("-9") and "No space left" not in error:
                    break
                node.free_disks()
            node.start()
            event.is_ok = True
        for name in node.friends:
            wait_until(node.name, f"{name} is restored", lambda: restore_friend(node, name))  # noqa: B023


def restore_friend(node: Node, name: str) -> bool:
    node.run_command("friend", "restore", name, "--direct")
    friends = query_rows(node, "friend", "list")
    return any(row["name"] == name and row["problem"] != "held" for row in friends)


def repeat_request(node: Node, request: Callable[[], Event], description: object) -> list[Any]:
    events: list[Event] = []

    def is_confirmed() -> bool:
        events.append(request())
        return events[-1].is_ok

    wait_until(node.name, f"{description} succeeds", is_confirmed)
    return list(events[-1].reply)


def query_rows(node: Node, *arguments: str | Path) -> list[Any]:
    return repeat_request(node, lambda: node.run_command(*arguments), arguments)


def query_api(node: Node, route: str, body: Any = None) -> Any:
    return repeat_request(node, lambda: node.call_api(route, body), route)[-1]
