"""Users who search, download, stream, delete, pair devices, change settings and upgrade."""

import http.client
import shutil
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from actor import Actor, Recording, probe_targets, programme_links, query_api, query_rows
from check import list_complete_hashes
from cluster import (
    FIXTURE_DIRECTORY,
    ROOT,
    Disk,
    Node,
    describe_body,
    open_connection,
    parse_lines,
    record_event,
    run_program,
    send_request,
    wait_until,
)
from history import Event


def list_downloads(node: Node) -> list[Any]:
    return list(query_api(node, "GET /api/downloads")["downloads"])


def delete_downloads(node: Node) -> None:
    def is_empty() -> bool:
        if ids := [download["id"] for download in list_downloads(node)]:
            node.call_api("POST /api/downloads/delete", {"ids": ids, "force": True})
        return not ids

    wait_until(node.name, "all downloads are deleted", is_empty)


class Archive(Actor):
    """Holds what the listeners fetch, on a line that is slow enough for faults to hit streams."""

    def set_up(self) -> None:
        share = self.node.directory / "radio"
        self.long_recordings = [self.create_recording(share, 1_500_000 + n) for n in range(12)]
        self.short_recordings = [self.create_recording(share) for _ in range(40)]
        directories = [share / self.generate_word() for _ in range(8)]
        members = [[self.create_recording(path) for _ in range(4)] for path in directories]
        self.confirm_command("library accept", ["*"], "share", "add", share)
        self.programmes: list[tuple[str, list[Recording]]] = []
        for path, episodes in zip(directories, members, strict=True):
            [collection] = self.confirm_command("", [], "collection", "create", path, "--sign")
            self.programmes.append((collection["stable_link"], episodes))
        query_api(self.node, "PATCH /api/settings", {"upload_limit_kbit": 8000})

    def list_steps(self) -> dict[Callable[[], object], float]:
        return {lambda: time.sleep(1): 1}


class Prober(Actor):
    """Fetches recordings that may or may not be offered, and keeps none."""

    def pick_targets(self, count: int) -> list[Recording]:
        """Returns files of one publisher, half of them among those that it has changed last."""
        owner = self.random.choice(sorted({file.owner for file in probe_targets}))
        files = [file for file in probe_targets if file.owner == owner]
        return [self.random.choice(self.random.choice([files[-6:], files])) for _ in range(count)]

    def list_steps(self) -> dict[Callable[[], object], float]:
        return {
            lambda: self.fetch_files(
                {file.hash for _ in range(4) for file in self.pick_targets(3)}, 3
            ): 1
        }

    def fetch_files(self, hashes: set[str], timeout_s: float, operation: str = "fetch") -> None:
        delete_downloads(self.node)
        with record_event(self.node.name, operation, sorted(hashes)) as event:
            items = [{"hash": content_hash} for content_hash in hashes]
            query_api(self.node, "POST /api/downloads/batch", {"items": items})
            event.reply = []
            deadline = event.start + timeout_s
            while time.time() < deadline and list_complete_hashes(event.reply) != hashes:
                time.sleep(1)
                event.reply = [row for row in list_downloads(self.node) if row["verified_bytes"]]
            event.is_ok = True


class Searcher(Prober):
    def list_steps(self) -> dict[Callable[[], object], float]:
        return {self.search_recording: 5, self.search_library: 1}

    def run_step(self) -> None:
        steps = self.list_steps()
        self.random.choices(list(steps), list(steps.values()))[0]()

    def search(self, query: str, targets: list[Recording]) -> None:
        body = {"query": query, "timeout_s": 2}
        hashes = {target.hash for target in targets}
        if not self.node.call_api("POST /api/search", body, "search", hashes).is_ok:
            time.sleep(0.5)

    def search_recording(self) -> None:
        [target] = self.pick_targets(1)
        self.search(target.word, [target])

    def search_library(self) -> None:
        owner = self.pick_targets(1)[0].owner
        self.search(owner, [file for file in probe_targets if file.owner == owner])


class ProgrammeReader(Actor):
    def list_steps(self) -> dict[Callable[[], object], float]:
        return {lambda: show_programme(self.node, self.random.choice(programme_links)): 1}


def list_episode_hashes(link: str) -> set[str]:
    owner = link.split(":")[-1].split("/")[0]
    files = [file for file in probe_targets if file.owner == owner]
    return {file.hash for file in files if file.path.parent.name == "programme"}


def show_programme(node: Node, link: str, operation: str = "show") -> Event:
    hashes = list_episode_hashes(link)
    return node.call_api("POST /api/collections/show", {"link": link}, operation, hashes)


def await_programme(node: Node, link: str, published_hashes: set[str]) -> None:
    """A custodian that has just started puts off its releases, so this allows the same time as the
    final fetch."""
    expected_hashes = published_hashes & list_episode_hashes(link)

    def is_whole() -> bool:
        event = show_programme(node, link)
        return event.is_ok and expected_hashes <= {file["hash"] for file in event.reply[0]["files"]}

    wait_until(node.name, f"{link} has every published episode", is_whole)
    show_programme(node, link, "final show")


class Listener(Actor):
    def __init__(self, seed: int, node: Node, archive: Archive) -> None:
        super().__init__(seed, node)
        self.archive = archive


class Streamer(Listener):
    """Plays recordings while their downloads are paused, cancelled, damaged or killed."""

    def list_steps(self) -> dict[Callable[[], object], float]:
        return {self.play_recording: 1}

    def play_recording(self) -> None:
        recording = self.random.choice(self.archive.long_recordings)
        delete_downloads(self.node)
        reply = query_api(self.node, "POST /api/playback", {"hash": recording.hash})
        route = f"POST /api/downloads/{reply['download']['id']}"
        disturbances: list[Callable[[], object]] = [
            lambda: None,
            lambda: self.node.call_api(f"{route}/pause"),
            lambda: self.node.call_api(f"{route}/delete", {}),
            lambda: self.node.crash(is_power_loss=True),
            self.damage_download,
            self.damage_download,
        ]
        for _ in range(3):
            timer = threading.Timer(self.random.uniform(0, 3), self.random.choice(disturbances))
            timer.start()
            first, last = sorted(self.random.sample(range(recording.size), 2))
            if self.random.random() < 0.4:
                self.node.run_command(
                    "listen", recording.hash, operation="stream", subjects=[recording.hash]
                )
            else:
                stream = f"GET /api/content/stream/{recording.hash}"
                byte_range = self.random.choice([None, (first, last)])
                self.node.call_api(stream, None, "stream", [recording.hash], byte_range)
            timer.join()

    def damage_download(self) -> None:
        with self.node.lock, suppress(FileNotFoundError):
            for pattern in ("partial/*.part", "partial/*.sealed", "downloads/**/*.mp3"):
                for path in self.node.data_directory.glob(pattern):
                    self.damage_file(path)


class Collector(Listener):
    """Downloads recordings, imports collections from sticks, and deletes both."""

    def set_up(self) -> None:
        # On one disk, any flush would also commit the other's deletions.
        self.node.disks.append(Disk("collector-downloads"))
        self.download_directory = self.node.disks[1].path
        body = {"download_directory": str(self.download_directory)}
        query_api(self.node, "PATCH /api/settings", body)
        self.snapshot = ROOT / "collector.snapshot"
        self.node.save_data_directory(self.snapshot)

    def list_steps(self) -> dict[Callable[[], object], float]:
        return {
            self.download_file: 4,
            self.import_stick: 1.5,
            self.delete_download: 5,
            self.wipe_node: 0.4,
            self.unplug_download_disk: 0.7,
        }

    def unplug_download_disk(self) -> None:
        hashes = [self.random.choice(self.archive.short_recordings).hash]
        with self.node.unplug_disk(self.node.disks[1]):
            self.node.call_api("POST /api/downloads", {"hash": hashes[0]}, "request", hashes)
            time.sleep(5)

    def download_file(self) -> None:
        is_long = self.random.random() < 0.4
        recordings = self.archive.long_recordings if is_long else self.archive.short_recordings
        hashes = [self.random.choice(recordings).hash]
        if is_long:
            body = {"hash": hashes[0]}
            request = lambda: self.node.call_api("POST /api/downloads", body, "request", hashes)
            self.run_with_faults(self.node, "request", request)
        else:
            self.confirm_command("save", hashes, "get", *hashes)

    def import_stick(self) -> None:
        link, episodes = self.random.choice(self.archive.programmes)
        stick = ROOT / f"stick-{self.generate_word()}"
        stick.mkdir()
        [export] = query_rows(self.archive.node, "collection", "export", link, stick)
        hashes = [episode.hash for episode in episodes]
        operation = "save"
        if self.random.random() < 0.3:
            operation = "import damaged stick"
            self.damage_file(self.random.choice(sorted(Path(export["path"]).iterdir())))
        self.try_command(operation, hashes, "collection", "import", export["path"])

    def delete_download(self) -> None:
        downloads = list_downloads(self.node)
        if requests := [row for row in downloads if not row["member_of"]]:
            request = self.random.choice(requests)
            hashes = [request["hash"]]
            for _, episodes in self.archive.programmes:
                if episodes[0].path.parent.name == request["name"]:
                    hashes = [episode.hash for episode in episodes]
            self.try_command("delete", hashes, "download", "delete", str(request["id"]))
            if self.random.random() < 0.4:
                with self.node.lock:
                    self.inspect_disks()
                    self.node.start()

    def wipe_node(self) -> None:
        with self.node.lock:
            self.node.run_command(
                "wipe", "--yes", "--downloads", "--unproven", operation="delete", subjects=["*"]
            )
            self.node.wait_for_exit()
            self.inspect_disks()
            self.record_list("wiped", lambda: [path.name for path in self.list_files()])
            self.node.replace_data_directory(self.snapshot)
            self.node.start()

    def inspect_disks(self) -> None:
        """Cuts the power, and reads the disks as whoever seizes them would, before any start."""
        self.node.kill(is_power_loss=True)
        self.record_list("traces", self.list_traces)

    def list_files(self) -> list[Path]:
        fillers = [disk.filler_path for disk in self.node.disks]
        paths = [path for disk in self.node.disks for path in disk.path.rglob("*")]
        return [path for path in paths if path.is_file() and path not in fillers]

    def list_saved_hashes(self) -> list[str]:
        with self.node.lock:
            paths = list(self.download_directory.rglob("*.mp3"))
            return run_program("b3sum", "--no-names", *paths).split() if paths else []

    def list_traces(self) -> list[str]:
        """Returns the recordings whose name, hash or first bytes are in any file or its name."""
        content = b""
        with self.node.lock:
            for path in self.list_files():
                with suppress(FileNotFoundError):
                    max_length = 500_000 if path.suffix in (".mp3", ".part") else None
                    content += path.name.encode() + path.read_bytes()[:max_length]
        recordings = self.archive.long_recordings + self.archive.short_recordings
        recordings += [episode for _, episodes in self.archive.programmes for episode in episodes]
        return [
            own.hash
            for own in recordings
            if own.word.encode() in content
            or own.hash.encode() in content
            or bytes.fromhex(own.hash) in content
        ]

    def observe(self) -> None:
        def list_hashes() -> list[str]:
            rows = query_rows(self.node, "download", "list", "--all")
            return [
                row["hash"] for row in rows if str(row["name"]).endswith(".mp3") or not row["name"]
            ]

        self.record_list("downloads", list_hashes)
        self.record_list("files", self.list_saved_hashes)
        self.record_list("traces", self.list_traces)


@dataclass
class Device:
    name: str
    connection: http.client.HTTPConnection
    route: str
    headers: dict[str, str]


class DeviceOwner(Listener):
    """Pairs phones and feeds and revokes them. Each keeps its connection and asks on."""

    def set_up(self) -> None:
        self.devices: list[Device] = []
        self.link, [self.episode, *_] = self.archive.programmes[0]
        self.open_access()

    def open_access(self) -> None:
        self.confirm_command("", [], "device", "listen", "127.0.0.1:30000")
        self.confirm_command("", [], "follow", "add", self.link)
        self.confirm_command("", [], "get", self.link)

    def list_steps(self) -> dict[Callable[[], object], float]:
        return {self.add_phone: 2, self.add_feed: 2, self.revoke_device: 4, self.lose_disk: 0.1}

    def add_phone(self) -> None:
        name = self.generate_word()
        url = self.confirm_command("", [], "device", "add", name)[0]["url"]
        connection, body = open_connection(url), {"code": url.split("=")[1]}
        with record_event(self.node.name, "grant", [name]) as event:
            event.reply = parse_lines(send_request(event, connection, "POST /login", {}, body))
        if event.is_ok:
            headers = {"Authorization": f"Bearer {event.reply[0]['token']}"}
            self.devices.append(
                Device(name, connection, f"GET /api/content/{self.episode.hash}", headers)
            )
            if self.random.random() < 0.3:
                self.node.crash(is_power_loss=True)

    def add_feed(self) -> None:
        name, options = self.generate_word(), self.random.choice([[], ["--plain-http"]])
        event = self.try_command(
            "grant", [name], "device", "add", name, "--feed", self.link, *options
        )
        if event.is_ok:
            url = event.reply[0]["url"]
            route = f"GET {urlsplit(url).path}/{self.episode.hash}.mp3"
            self.devices.append(Device(name, open_connection(url), route, {}))

    def revoke_device(self) -> None:
        if names := [row["name"] for row in query_api(self.node, "GET /api/devices")["devices"]]:
            name = self.random.choice(names)
            self.try_command("revoke", [name], "device", "remove", name)

    def lose_disk(self) -> None:
        self.import_backup(self.node, self.export_backup(self.node), "revoke")
        self.open_access()

    def observe(self) -> None:
        devices = self.devices[-6:] + self.random.sample(self.devices, min(len(self.devices), 3))
        for device in devices:
            # A reset connection is followed by a new one.
            for _ in range(2):
                with record_event(
                    self.node.name, "device", [device.name], self.episode.hash
                ) as event:
                    body = send_request(event, device.connection, device.route, device.headers)
                    event.reply = describe_body(body)


class Operator(Listener):
    """Changes settings, each of which a list shows."""

    def set_up(self) -> None:
        self.links = [link for link, _ in self.archive.programmes]

    def list_steps(self) -> dict[Callable[[], object], float]:
        return {self.toggle_row: 5, self.change_setting: 1}

    def toggle_row(self) -> None:
        name, link = self.random.choice(["anna", "boris"]), self.random.choice(self.links[:2])
        entry = self.node.friends[-1]
        subject, addition, removal = self.random.choice(
            [
                (f"friend {name}", ["friend", "invite", name], ["friend", "remove", name]),
                (f"entry {entry}", ["entry", "add", entry], ["entry", "remove", entry]),
                ("publisher x", ["publisher", "add", "x", link], ["publisher", "remove", "x"]),
                (f"follow {link}", ["follow", "add", link], ["follow", "remove", link]),
                (f"browse {link}", ["browse", link, "--save"], ["browse", link, "--remove"]),
            ]
        )
        if subject in self.list_rows():
            self.try_command("unset", [subject], *removal)
        else:
            self.try_command("set", [subject], *addition)

    def change_setting(self) -> None:
        name, value = self.random.choice(
            [("language", "ru"), ("monthly_quota_gb", 900), ("mirror_quota_gb", 1)]
        )
        is_set = name in self.list_rows()
        body = {name: type(value)() if is_set else value}
        operation = "unset" if is_set else "set"
        request = lambda: self.node.call_api("PATCH /api/settings", body, operation, [name])
        self.run_with_faults(self.node, "setting", request)

    def list_rows(self) -> list[str]:
        lists = [
            ("friend", "friends", "friends", "name"),
            ("entry", "entries", "entries", "name"),
            ("publisher", "publishers", "publishers", "name"),
            ("follow", "follows", "follows", "link"),
            ("browse", "browse/catalogs", "catalogs", "link"),
        ]
        return [
            name for name, value in query_api(self.node, "GET /api/settings").items() if value
        ] + [
            f"{kind} {row[key]}"
            for kind, route, field, key in lists
            for row in query_api(self.node, f"GET /api/{route}")[field]
        ]

    def observe(self) -> None:
        self.record_list("settings", self.list_rows)


class Upgrader(Actor):
    """Starts the data directories of earlier releases, and cuts the power during their import."""

    def set_up(self) -> None:
        releases = ("12702c6", "fb2d487", "4fc8f42")
        self.disks = {release: Disk(f"vesna-fixture-{release}") for release in releases}
        self.start_duration_s = 0.3

    def list_steps(self) -> dict[Callable[[], object], float]:
        return {self.upgrade_node: 1}

    def upgrade_node(self) -> None:
        release, disk = self.random.choice(list(self.disks.items()))
        for path in disk.path.glob("*/"):
            shutil.rmtree(path)
        run_program("tar", "-xzf", FIXTURE_DIRECTORY / f"{release}.tar.gz", "-C", disk.path)
        disk.flush()
        directory = self.random.choice(sorted(disk.path.glob("*/data"))).parent
        node = Node("upgraded", disk, directory)
        if (node.data_directory / "passphrase.vesna").exists():
            node.passphrase_options = ["--passphrase-file", disk.path / "passphrase.txt"]
        lists = {
            "friends": ["friend", "list"],
            "files": ["share", "files"],
            "downloads": ["download", "list"],
        }
        # The fixture has what the release printed for these commands.
        expected = {name: parse_lines((directory / f"{name}.jsonl").read_bytes()) for name in lists}
        with record_event(node.name, "upgrade", [f"{release}/{directory.name}"], expected) as event:
            for _ in range(self.random.randint(1, 3)):
                node.spawn_server()
                time.sleep(self.random.uniform(0, 0.5 if node.passphrase_options else 0.1))
                node.kill(is_power_loss=True)
            node.start()
            is_scanned = lambda: not query_api(node, "GET /api/status")["is_indexing"]
            wait_until(node.name, "the shares are scanned", is_scanned)
            event.reply = {name: query_rows(node, *arguments) for name, arguments in lists.items()}
            event.is_ok = True
        node.kill(is_power_loss=True)
        time.sleep(2)
