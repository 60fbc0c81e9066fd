"""Users who offer recordings: by themselves, through a custodian, and through mirrors."""

import json
import shutil
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from actor import Actor, Recording, probe_targets, programme_links, query_api, query_rows
from cluster import PASSPHRASE_PATH, ROOT, Disk, Node, describe_body, record_event, wait_until
from history import Event

# Fewer than the redirects that a lookup follows.
MAX_REDIRECT_COUNT = 2


class Publisher(Actor):
    """The steps that are the same with and without a custodian."""

    # The prefix of the operations, which selects the checker's model.
    role = ""

    def __init__(self, seed: int, node: Node) -> None:
        super().__init__(seed, node)
        node.disks.append(Disk(f"{node.name}-share"))
        self.share = node.disks[1].path / "radio"
        self.redirect_count = 0
        self.recordings: list[Recording] = []
        self.episodes: list[Recording] = []
        self.unconfirmed_episodes: list[Recording] = []
        self.last_release_unix_s = 0

    def set_up(self) -> None:
        # Neither file is ever removed: an empty share would look like an absent disk.
        for directory in (self.share, self.share / "programme"):
            probe_targets.append(self.create_recording(directory))
        self.accept_share()
        programme_links.append(self.sign_programme().reply[0]["stable_link"])

    def sign_programme(self) -> Event:
        arguments = ["collection", "create", str(self.share / "programme"), "--sign"]
        return self.try_command(f"{self.role} accept", ["*"], *arguments, "--title", self.node.name)

    def list_steps(self) -> dict[Callable[[], object], float]:
        return {
            self.add_file: 5,
            self.accept_share: 2,
            self.name_file: 2,
            self.withdraw_file: 4,
            self.publish_episode: 1.5,
            self.withdraw_episode: 0.7,
            self.unplug_share_disk: 0.5,
            self.redirect_links: 0.5 if self.redirect_count < MAX_REDIRECT_COUNT else 0,
        }

    def unplug_share_disk(self) -> None:
        """Nothing that the node does without its share may withdraw or unlist a file."""
        with self.node.unplug_disk(self.node.disks[1]):
            self.sign_programme()
            time.sleep(5)
        self.accept_share()

    def redirect_links(self) -> None:
        self.redirect_count += 1
        path = ROOT / f"{self.node.name}-{self.generate_word()}.key"
        options = ["--key-passphrase-file", PASSPHRASE_PATH, *self.node.passphrase_options]
        self.node.run_command("publisher", "export", path, *options)
        self.try_command("redirect", [], "publisher", "redirect")

    def add_file(self) -> Recording:
        recording = self.create_recording(self.share / self.random.choice(["", "tapes", "news"]))
        self.recordings.append(recording)
        probe_targets.append(recording)
        return recording

    def pick_file(self) -> Recording:
        recording = self.random.choice(self.recordings[-8:] or [self.add_file()])
        probe_targets.append(recording)
        return recording

    def accept_share(self) -> None:
        self.confirm_command(f"{self.role} accept", ["*"], "share", "add", self.share)

    def name_file(self, recording: Recording | None = None) -> None:
        recording = recording or self.pick_file()
        self.confirm_command(f"{self.role} add", [recording.hash], "share", "add", recording.path)

    def withdraw_file(self, recording: Recording | None = None) -> None:
        recording = recording or self.pick_file()
        arguments = ["share", "remove", str(recording.path)]
        self.try_command(f"{self.role} remove", [recording.hash], *arguments)

    def publish_episode(self, max_delay_s: int = 50) -> None:
        episode = self.create_recording(self.share / "programme")
        probe_targets.append(episode)
        release_unix_s = int(time.time()) + self.random.randint(15, max_delay_s)
        at = time.strftime("%F %T UTC", time.gmtime(release_unix_s))
        arguments = ["publish", str(episode.path), "--at", at]
        if self.try_command(f"{self.role} publish", [episode.hash], *arguments).is_ok:
            self.episodes.append(episode)
        else:
            self.unconfirmed_episodes.append(episode)
        self.last_release_unix_s = max(self.last_release_unix_s, release_unix_s)

    def withdraw_episode(self) -> None:
        if self.episodes:
            episode = self.episodes.pop(self.random.randrange(len(self.episodes)))
            probe_targets.append(episode)
            self.withdraw_file(episode)

    def finish(self) -> None:
        time.sleep(max(self.last_release_unix_s - time.time(), 0))


class Sharer(Publisher):
    role = "library"

    def list_steps(self) -> dict[Callable[[], object], float]:
        return super().list_steps() | {
            self.edit_file: 1,
            self.rename_file: 1,
            self.copy_withdrawn_file: 0.7,
            self.withdraw_directory: 0.5,
            self.restore_backup: 0.15,
        }

    def list_offered_hashes(self) -> list[str]:
        wait_until(
            self.node.name,
            "the shares are scanned",
            lambda: not query_api(self.node, "GET /api/status")["is_indexing"],
        )
        library = query_api(self.node, "GET /api/library?limit=10000")
        if query_api(self.node, "GET /api/status")["is_indexing"]:
            return self.list_offered_hashes()
        return [file["hash"] for file in library["files"]]

    def observe(self) -> None:
        self.record_list("library", self.list_offered_hashes)

    def change_file(self, operation: str, old: Recording, change: Callable[[], object]) -> None:
        """The change counts from when the node has noticed it."""
        with record_event(self.node.name, operation, [old.hash]) as event:
            self.change_files(change)
            is_noticed = lambda: old.hash not in self.list_offered_hashes()
            wait_until(self.node.name, f"{old.path} is not offered", is_noticed)
            event.is_ok = True

    def edit_file(self) -> None:
        old = self.pick_file()
        self.recordings.remove(old)

        def overwrite() -> None:
            new = self.create_recording(self.share, path=old.path)
            new.word = old.word
            probe_targets.append(new)
            with record_event(self.node.name, "library inherit", [new.hash], old.hash) as event:
                event.is_ok = True

        self.change_file("library overwrite", old, overwrite)

    def rename_file(self) -> None:
        recording = self.pick_file()
        path = recording.path.with_stem(f"{self.generate_word()} {recording.path.stem}")
        self.change_file("library rename", recording, lambda: recording.path.rename(path))
        recording.path = path

    def copy_withdrawn_file(self) -> None:
        recording = self.pick_file()
        self.recordings.remove(recording)
        self.name_file(recording)
        arguments = ["share", "remove", str(recording.path)]
        if self.try_command("library remove", [recording.hash], *arguments).is_ok:
            path = self.share / f"copy {recording.path.name}"
            self.change_files(lambda: shutil.copy(recording.path, path))

    def withdraw_directory(self) -> None:
        directory = self.share / self.generate_word()
        recordings = [self.create_recording(directory) for _ in range(3)]
        probe_targets.extend(recordings)
        self.accept_share()
        hashes = [recording.hash for recording in recordings]
        if self.try_command("library remove", hashes, "share", "remove", directory).is_ok:
            probe_targets.append(later := self.create_recording(directory))
            with record_event(self.node.name, "library remove", [later.hash]) as event:
                event.is_ok = True

    def restore_backup(self) -> None:
        self.import_backup(self.node, self.export_backup(self.node), "library empty disk")
        self.observe()
        self.accept_share()
        self.sign_programme()


class AutoSharer(Sharer):
    """Changes the files of a share with `--auto`, and withdraws files that `fetcher` receives."""

    def __init__(self, seed: int, node: Node, fetcher: Node) -> None:
        super().__init__(seed, node)
        self.fetcher = fetcher

    def set_up(self) -> None:
        self.create_recording(self.share)
        self.confirm_command("library accept", ["*"], "share", "add", self.share, "--auto")
        query_api(self.node, "PATCH /api/settings", {"upload_limit_kbit": 2000})

    def list_steps(self) -> dict[Callable[[], object], float]:
        return {self.change_accepted_files: 1, self.withdraw_during_transfer: 1}

    def change_accepted_files(self) -> None:
        with record_event(self.node.name, "library add") as event:
            recordings = [self.create_recording(self.share) for _ in range(3)]
            event.start, event.subjects = time.time(), [file.hash for file in recordings]
            is_accepted = lambda: set(event.subjects) <= set(self.list_offered_hashes())
            wait_until(self.node.name, "the new files are accepted", is_accepted)
            event.is_ok = True
        steps = (self.edit_file, self.rename_file, self.copy_withdrawn_file)
        for recording, step in zip(recordings, steps, strict=True):
            self.recordings = [recording]
            step()
            if self.random.random() < 0.3:
                self.node.crash(is_power_loss=True)

    def withdraw_during_transfer(self) -> None:
        # Outside the share, so that only the command accepts it.
        recording = self.create_recording(self.node.directory / "long", 6_000_000)
        self.name_file(recording)
        request = query_api(self.fetcher, "POST /api/downloads", {"hash": recording.hash})
        route = f"/api/downloads/{request['id']}"

        def get_verified_bytes() -> int:
            return int(query_api(self.fetcher, f"GET {route}")["verified_bytes"])

        wait_until(self.fetcher.name, "the transfer runs", get_verified_bytes)
        arguments = ["share", "remove", str(recording.path)]
        if self.try_command("library remove", [recording.hash], *arguments).is_ok:
            with record_event(self.node.name, "transfer after withdrawal") as event:
                before = get_verified_bytes()
                time.sleep(8)
                event.reply, event.is_ok = [before, get_verified_bytes()], True
        self.fetcher.call_api(f"POST {route}/delete", {})


class Depositor(Publisher):
    """Also operates the custodian. Only one of the two has an old or empty disk at a time."""

    role = "deposit"

    def __init__(self, seed: int, node: Node, custodian: Node) -> None:
        super().__init__(seed, node)
        self.custodian = custodian
        self.only_copies: list[Recording] = []
        self.restored_hashes: set[str] = set()
        # For each node: when it was saved, the copy or backup, and its passphrase's options.
        self.snapshots: dict[Node, tuple[float, Path, list[str | Path]]] = {}

    def set_up(self) -> None:
        self.confirm_command("", [], "mirror", "quota", "0.5", node=self.custodian)
        self.request_deposit()
        # No scheduled release falls into the run.
        daily = time.strftime("%H:%M", time.gmtime(time.time() + 12 * 3600))
        self.confirm_command("", [], "deposit", "schedule", "--daily", daily)
        super().set_up()
        self.release_files()
        for node in (self.node, self.custodian):
            self.take_snapshot(node)

    def list_steps(self) -> dict[Callable[[], object], float]:
        return super().list_steps() | {
            self.release_files: 2,
            self.wait_for_custodian: 3,
            self.delete_own_copy: 1.5,
            self.recover_file: 1,
            lambda: self.take_snapshot(self.random.choice([self.node, self.custodian])): 0.5,
            self.lose_disk: 1,
            self.stop_deposit: 0.5,
            self.withdraw_only_copy: 0.4,
            self.publish_and_go_offline: 0.5,
        }

    def redirect_links(self) -> None:
        """The manual asks for a new backup, since no older one has the new key."""
        super().redirect_links()
        self.take_snapshot(self.node)

    def request_deposit(self) -> None:
        self.confirm_command("", [], "deposit", "request", self.custodian.name)
        arguments = ["deposit", "accept", self.node.name, "--quota-gb", "0.4"]
        self.confirm_command("", [], *arguments, node=self.custodian)

    def release_files(self) -> None:
        self.try_command("deposit release", ["*"], "deposit", "release")

    def wait_for_custodian(self) -> None:
        """Stays online until the status has no withdrawn, pending or queued line."""

        def is_complete() -> bool:
            route = "GET /api/deposits?refresh=true"
            event = self.node.call_api(route, operation="deposit status", subjects=["*"])
            own = event.reply[0]["own"] if event.is_ok else {"state": ""}
            counts = ("withdrawal_count", "pending_change_count")
            return own["state"] == "complete" and not any(own[name] for name in counts)

        wait_until(self.node.name, "the deposit is complete", is_complete)
        if self.has_faults and self.random.random() < 0.4:
            self.custodian.crash(is_power_loss=True)

    def store_new_file(self) -> Recording:
        recording = self.add_file()
        self.name_file(recording)

        def is_stored() -> bool:
            files = query_api(self.node, "GET /api/deposits/own/files?limit=10000")["files"]
            return any(row["hash"] == recording.hash and row["state"] == "waiting" for row in files)

        wait_until(self.node.name, f"{recording.hash} is stored", is_stored)
        return recording

    def delete_own_copy(self) -> None:
        recording = self.store_new_file()
        self.recordings.remove(recording)
        is_pinned = self.random.random() < 0.5
        # The depositor cannot send the file again between the power loss and the deletion.
        with self.custodian.lock:
            self.custodian.kill(is_power_loss=True)
            if is_pinned:
                self.confirm_command("", [], "deposit", "pin", recording.hash)
            operation = "" if is_pinned else "deposit remove"
            with record_event(self.node.name, operation, [recording.hash]) as event:
                self.change_files(recording.path.unlink)
                event.is_ok = True
            self.custodian.start()
        self.only_copies.append(recording)
        self.recover_file(recording)

    def recover_file(self, recording: Recording | None = None) -> None:
        for file in (
            [recording]
            if recording
            else self.random.sample(self.only_copies, len(self.only_copies))[:1]
        ):
            path = ROOT / f"recovered-{file.word}.mp3"

            def is_recovered(content_hash: str = file.hash, path: Path = path) -> bool:
                path.unlink(missing_ok=True)
                return self.node.run_command("deposit", "recover", content_hash, path).is_ok

            with record_event(self.node.name, "recover", [file.hash]) as event:
                wait_until(self.node.name, f"{file.hash} is recovered", is_recovered)
                event.reply, event.is_ok = describe_body(path.read_bytes()), True

    def publish_and_go_offline(self) -> None:
        """The other steps restart the custodian so often that it puts off each timed release."""
        self.publish_episode(max_delay_s=20)
        probe_targets.extend(self.episodes[-1:] * 4)
        self.wait_for_custodian()
        self.node.crash(is_power_loss=True, downtime_s=25)

    def withdraw_only_copy(self) -> None:
        if self.only_copies:
            probe_targets.append(recording := self.only_copies.pop(0))
            self.try_command(
                "deposit remove", [recording.hash], "deposit", "withdraw", recording.hash
            )

    def stop_deposit(self) -> None:
        if self.only_copies:
            self.try_command("stop with only copies", [], "deposit", "stop")

    def take_snapshot(self, node: Node) -> None:
        start = time.time()
        if self.random.random() < 0.5:
            path = self.export_backup(node)
        else:
            path = ROOT / f"{node.name}-{self.generate_word()}.snapshot"
            node.save_data_directory(path)
        self.snapshots[node] = (start, path, node.passphrase_options)

    def lose_disk(self) -> None:
        """Returns one side to its snapshot, and repairs the deposit as the manual says."""
        node = self.random.choice([self.node, self.custodian])
        snapshot_time, path, passphrase_options = self.snapshots[node]
        self.wait_for_custodian()
        side = "custodian" if node is self.custodian else "depositor"
        lost_copies = [file.hash for file in self.only_copies if node is self.custodian]
        request = {"snapshot_time": snapshot_time, "path": str(path)}
        with record_event(self.node.name, f"{side} rollback", lost_copies, request) as event:
            # The depositor's next commands then precede the custodian's manifest.
            pause = threading.Thread(target=self.custodian.pause, args=[6])
            is_paused = node is self.node and self.random.random() < 0.6
            if is_paused:
                pause.start()
            if path.is_dir():
                with node.lock:
                    node.replace_data_directory(path)
                    node.passphrase_options = passphrase_options
                    node.start()
            else:
                self.import_backup(node, path)
                self.record_restored_episodes()
            if node is self.custodian:
                self.only_copies = []
                if not path.is_dir():
                    self.request_deposit()
            else:
                self.withdraw_file()
                self.accept_share()
                self.withdraw_file()
                self.release_files()
            if is_paused:
                pause.join()
            # A new file arrives only after both sides have compared their manifests.
            self.store_new_file()
            self.wait_for_custodian()
            event.is_ok = True
        if node is self.node:
            # The custodian's manifest has brought those that were published after the snapshot.
            self.record_restored_episodes()
            self.sign_programme()

    def record_restored_episodes(self) -> None:
        rows = query_api(self.node, "GET /api/publications")["publications"]
        self.restored_hashes |= {row["hash"] for row in rows if row["stage"] == "restored"}

    def finish(self) -> None:
        super().finish()
        # The manual says to publish again what waited at the backup.
        for episode in self.episodes + self.unconfirmed_episodes:
            if episode.hash in self.restored_hashes:
                self.confirm_command("", [], "publish", episode.path, "--at", "now")
        self.wait_for_custodian()
        self.release_files()
        self.wait_for_custodian()
        for recording in self.only_copies:
            self.recover_file(recording)


def has_hidden_copy(mirror: Node) -> bool:
    return bool(query_api(mirror, "GET /api/mirror")["hidden_count"])


class Maintainer(Actor):
    """Lists recordings that only its two mirrors serve, and operates those."""

    def __init__(self, seed: int, node: Node, mirrors: list[Node]) -> None:
        super().__init__(seed, node)
        self.mirrors = mirrors
        self.link = ""
        self.file_count = self.removal_count = 0
        self.recordings: list[Recording] = []
        self.sticks: list[Path] = []

    def set_up(self) -> None:
        arguments = ["catalog", "create", "Archive", "--planned-gb", "0.05"]
        self.link = self.confirm_command("", [], *arguments)[0]["stable_link"]
        for mirror in self.mirrors:
            self.confirm_command("", [], "mirror", "quota", "0.1", node=mirror)
        self.add_files()

    def list_steps(self) -> dict[Callable[[], object], float]:
        if not self.removal_count:
            return {self.remove_file: 1}
        return {
            self.add_files: 2,
            self.remove_file: 1,
            self.purge_file: 3,
            self.replace_mirror_disk: 1,
            self.replace_own_disk: 1,
        }

    def observe(self) -> None:
        def browse(path: str = "") -> list[str]:
            body = {"link": self.link, "path": path, "refresh": not path}
            entries = query_api(self.node, "POST /api/browse", body)["entries"]
            paths = [f"{path}/{row['name']}".strip("/") for row in entries if "hash" not in row]
            own_hashes = [row["hash"] for row in entries if "hash" in row]
            return own_hashes + [found for child in paths for found in browse(child)]

        if self.random.random() < 0.5:
            self.record_list("catalog", browse)
        for mirror in self.mirrors:
            mirror.call_api("GET /api/mirror", operation="mirror status")

    def update_mirror(self, mirror: Node) -> None:
        def has_edition() -> bool:
            status = query_api(mirror, "GET /api/mirror")
            return bool(status["catalog"]) and status["catalog"]["file_count"] == self.file_count

        def follow() -> bool:
            return has_edition() or (
                self.try_command("", [], "mirror", "follow", self.link, node=mirror).is_ok
                and has_edition()
            )

        wait_until(mirror.name, f"the catalog has {self.file_count} files", follow)

    def import_stick(self, mirror: Node, stick: Path, hashes: list[str]) -> None:
        self.update_mirror(mirror)
        self.confirm_command("mirror import", hashes, "mirror", "import", stick, node=mirror)

    def add_files(self) -> None:
        stick = ROOT / f"stick-{self.generate_word()}"
        unlisted, damaged, *intact = [self.create_recording(stick, 40_000) for _ in range(9)]
        probe_targets.extend([unlisted, damaged, *intact])
        rows = [{"hash": f.hash, "name": f.path.name, "size": f.size} for f in [damaged, *intact]]
        list_path = stick.with_suffix(".jsonl")
        list_path.write_text("".join(json.dumps(row) + "\n" for row in rows))
        hashes = [str(row["hash"]) for row in rows]
        [*_, catalog] = self.confirm_command(
            "catalog add", hashes, "catalog", "add", "--files", list_path
        )
        self.file_count = catalog["file_count"]
        mirror = self.random.choice(self.mirrors)
        self.update_mirror(mirror)
        self.damage_file(damaged.path)
        self.try_command("mirror import", hashes[1:], "mirror", "import", stick, node=mirror)
        damaged.path.unlink()
        self.import_stick(mirror, stick, hashes[1:])
        if self.has_faults:
            mirror.crash(is_power_loss=True)
        self.import_stick(mirror, stick, hashes[1:])
        self.recordings += intact
        self.sticks.append(stick)

    def pop_file(self) -> Recording | None:
        if not self.recordings:
            return None
        probe_targets.append(self.recordings.pop(self.random.randrange(len(self.recordings))))
        return probe_targets[-1]

    def remove_file(self) -> None:
        if recording := self.pop_file():
            # A mirror hides the first withdrawn copy at once, and may put off any other.
            mirrors = [] if self.removal_count else self.mirrors
            for mirror in mirrors:
                self.import_stick(mirror, recording.path.parent, [])
            hashes = [recording.hash]
            self.confirm_command("catalog remove", hashes, "catalog", "remove", *hashes)
            self.file_count = query_rows(self.node, "catalog", "list")[0]["file_count"]
            self.removal_count += 1
            with record_event(self.node.name, "hide", hashes if mirrors else []) as event:
                for mirror in mirrors:
                    self.update_mirror(mirror)
                    wait_until(mirror.name, "a copy is hidden", partial(has_hidden_copy, mirror))
                event.is_ok = True

    def purge_file(self) -> None:
        if recording := self.pop_file():
            with record_event(self.node.name, "purge", [recording.hash]) as event:
                arguments = ["mirror", "purge", recording.hash]
                for mirror in self.mirrors:
                    self.update_mirror(mirror)
                replies = [self.try_command("", [], *arguments, node=node) for node in self.mirrors]
                # A mirror also records the purge of a file that it lacks.
                event.is_ok = all(own.is_ok or "has no copy" in own.error for own in replies)
            self.import_stick(self.random.choice(self.mirrors), recording.path.parent, [])

    def replace_mirror_disk(self) -> None:
        mirror = self.random.choice(self.mirrors)
        self.import_backup(mirror, self.export_backup(mirror))
        for stick in self.sticks:
            self.import_stick(mirror, stick, [])

    def replace_own_disk(self) -> None:
        for mirror in self.mirrors:
            self.import_stick(mirror, self.sticks[-1], [])
        self.import_backup(self.node, self.export_backup(self.node))
        self.confirm_command("", [], "catalog", "restore", self.link)
