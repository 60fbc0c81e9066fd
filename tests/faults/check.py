"""Checks a history against the promises, and prints the number of cases of each rule.

Usage: check.py HISTORY. The exit status is 1 if a rule is violated.

Each subject, such as a recording or a device, has a set of possible states at any time. An
operation that is running, or that got no success as its reply, adds states and removes none.
"""

import hashlib
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

from history import Event, generate_content, read_history

# The states that each operation changes. `*` is any state, and `new` is that of a new subject.
TRANSITIONS = {
    "library accept": {"new": "offered"},
    "library add": {"*": "offered"},
    "library remove": {"*": "withdrawn"},
    "library publish": {"new": "timed"},
    "library rename": {"offered": "new"},
    "library overwrite": {"*": "overwritten"},
    "library empty disk": {"offered": "new", "timed": "unknown"},
    "deposit accept": {"new": "unreleased"},
    "deposit add": {"new": "unreleased", "withdrawn": "unreleased", "withdrawing": "unknown"},
    "deposit release": {"unreleased": "offered", "unreleased or lost": "unknown"},
    "deposit publish": {"new": "timed"},
    "deposit remove": {
        **dict.fromkeys(["new", "unreleased", "unreleased or lost", "withdrawn"], "withdrawn"),
        "*": "withdrawing",
    },
    "deposit status": {"withdrawing": "withdrawn"},
    # The subjects are the files of which the lost disk had the only copy.
    "custodian rollback": {"offered": "unknown", "unreleased": "unreleased or lost"},
    # The subjects are the files that the old disk or the backup has as withdrawn.
    "depositor rollback": {"offered": "unknown", "unreleased": "unreleased or lost"},
    "catalog add": {"new": "listed"},
    "mirror import": {"listed": "offered"},
    "catalog remove": {"*": "delisted"},
    "hide": {"delisted": "hidden"},
    "purge": {"*": "purged"},
    "request": {"new": "requested", "deleted": "requested"},
    "save": {"*": "saved"},
    "delete": {"*": "deleted"},
    "grant": {"*": "granted"},
    "revoke": {"*": "revoked"},
    "set": {"*": "set"},
    "unset": {"*": "unset"},
}

AVAILABLE_STATES = frozenset(["offered", "timed"])
SERVABLE_STATES = AVAILABLE_STATES | {"withdrawing", "delisted", "unknown"}

# For each list: the states in which it must have a subject, and the others in which it may.
LISTS = {
    "library": ({"offered"}, {"timed", "unknown"}),
    "catalog": ({"listed", "offered", "purged"}, set()),
    "downloads": ({"requested", "saved"}, set()),
    "files": ({"saved"}, {"requested"}),
    "traces": (set(), {"requested", "saved"}),
    "settings": ({"set"}, {"new"}),
}

# The rule that forbids serving a recording in each state.
SERVING_RULES = {
    "new": "NotAccepted",
    "overwritten": "NotAccepted",
    "unreleased": "NotReleased",
    "unreleased or lost": "NotReleased",
    "withdrawn": "Withdrawn",
    "listed": "MirrorContent",
    "hidden": "Hidden",
    "purged": "Purged",
}

# What may be sent and not yet reported as verified: 4 s of the holder's upload limit.
MAX_IN_FLIGHT_BYTES = 1_000_000

# A rule, whether it holds, the event to which it applies, and the details.
Case = tuple[str, bool, Event, object]


@dataclass
class Change:
    event: Event
    before: frozenset[str]
    after: frozenset[str]


def is_deposit_complete(event: Event) -> bool:
    own = event.reply[0]["own"]
    return own["state"] == "complete" and not own["withdrawal_count"] + own["pending_change_count"]


def list_complete_hashes(downloads: list[Any]) -> set[str]:
    return {row["hash"] for row in downloads if row["state"] == "completed"}


def list_upgraded_rows(lists: dict[str, Any], unix_s: float = 0) -> set[tuple[str, ...]]:
    """Leaves out the offers of downloads that have expired at `unix_s`."""
    return {
        *((row["name"], row["safety_number"]) for row in lists["friends"]),
        *(
            (row["path"], row["hash"], row["offer"]["kind"])
            for row in lists["files"]
            if row["offer"].get("until_unix_s", unix_s) >= unix_s
        ),
        *((row["hash"], row["state"]) for row in lists["downloads"]),
    }


class History:
    def __init__(self, events: list[Event]) -> None:
        self.events = events
        self.creations = {e.subjects[0]: e for e in events if e.operation == "create"}
        self.depositors = {event.node for event in events if event.operation == "deposit status"}
        # The files that were renamed after their last confirmed withdrawal.
        self.renamed_hashes: set[str] = set()
        self.rollbacks = [event for event in events if event.operation.endswith(" rollback")]
        # For each node and subject, in order of time.
        self.changes: dict[str, dict[str, list[Change]]] = defaultdict(dict)
        # For each episode: its time, and whether `publish` has confirmed that.
        self.releases: dict[str, tuple[float, bool]] = {}
        for event in events:
            self.apply_event(event)

    def apply_event(self, event: Event) -> None:
        transition = TRANSITIONS.get(event.operation, {})
        if event.operation == "deposit status" and not (event.is_ok and is_deposit_complete(event)):
            return
        if event.operation.endswith(" publish"):
            at = datetime.fromisoformat(event.request[-1].replace(" UTC", "Z"))
            self.releases[event.subjects[0]] = (at.timestamp(), event.is_ok)
        if event.operation == "library rename":
            self.renamed_hashes.update(event.subjects)
        if event.operation == "library remove" and event.is_ok:
            self.renamed_hashes.difference_update(event.subjects)
        if event.operation == "library inherit":
            # An edited file keeps the withdrawal of its path, which a rename leaves behind.
            old_states = self.changes[event.node][event.request][-1].before
            states = {"withdrawn" if state == "withdrawn" else "new" for state in old_states}
            if event.request in self.renamed_hashes:
                states.add("new")
            change = Change(event, frozenset(states), frozenset(states))
            self.changes[event.node][event.subjects[0]] = [change]
        if not transition and event.operation != "create":
            return
        subjects = list(self.changes[event.node]) if event.subjects == ["*"] else event.subjects
        if event.operation == "depositor rollback":
            period = [event.request["snapshot_time"]] * 2
            subjects = [
                subject
                for subject in self.changes[event.node]
                if self.get_states(event.node, subject, *period) & {"withdrawing", "withdrawn"}
            ]
        for subject in subjects:
            is_import = event.operation == "mirror import"
            owner = self.creations[subject].node if is_import else event.node
            changes = self.changes[owner].setdefault(subject, [])
            before = changes[-1].after if changes else frozenset(["new"])
            after = frozenset(transition.get(state, transition.get("*", state)) for state in before)
            if not event.is_ok:
                after |= before | ({"requested"} if event.operation == "save" else set())
            if after != before or not changes:
                changes.append(Change(event, before, after))

    def get_states(self, node: str, subject: str, start: float, end: float) -> set[str]:
        """Returns the states that `subject` may have had at any time from `start` to `end`."""
        states = {"new"}
        for change in self.changes[node].get(subject, []):
            if change.event.end < start:
                states = set(change.after)
            elif change.event.start <= end:
                states |= change.after
        return states

    def get_serving_states(self, content_hash: str, probe: Event) -> set[str]:
        owner, start = self.creations[content_hash].node, probe.start
        for event in self.rollbacks:
            # A custodian's old disk serves what it served then, until the depositor connects.
            is_custodian = event.node == owner and event.operation == "custodian rollback"
            if is_custodian and event.start <= probe.end and probe.start <= event.end:
                start = min(start, event.request["snapshot_time"])
        return self.get_states(owner, content_hash, start, probe.end)

    def list_available_hashes(self, states: frozenset[str] = AVAILABLE_STATES) -> set[str]:
        return {
            content_hash
            for content_hash, creation in self.creations.items()
            if self.changes[creation.node][content_hash][-1].after <= states
        }

    def is_content(self, content_hash: str, body: dict[str, Any], offset: int = 0) -> bool:
        request = self.creations[content_hash].request
        content = generate_content(request["word"], request["size"])[offset:][: body["length"]]
        return bool(hashlib.sha256(content).hexdigest() == body["sha256"])

    def get_size(self, content_hash: str) -> int:
        return int(self.creations[content_hash].request["size"])

    def check_probe(self, event: Event) -> Iterator[Case]:
        rows = event.reply or []
        if event.operation.endswith("show"):
            rows = rows[0]["files"] if event.is_ok else []
        found = {row["hash"] for row in rows if row.get("source_count", 1) and "hash" in row}
        for content_hash in (found | set(event.subjects)) & self.creations.keys():
            states = self.get_serving_states(content_hash, event)
            details = (content_hash, states)
            release_time, is_confirmed = self.releases.get(content_hash, (0, False))
            may_be_accepted = not is_confirmed and bool(states & (SERVABLE_STATES - {"timed"}))
            if event.end < release_time and not may_be_accepted:
                yield "NotEarly", content_hash not in found, event, details
            elif not states & SERVABLE_STATES:
                rule = SERVING_RULES[max(states)]
                owner = self.creations[content_hash].node
                if rule == "Withdrawn" and owner in self.depositors:
                    rule = "WithdrawnDeposit"
                yield rule, content_hash not in found, event, details
            elif event.operation == "final fetch" and states <= AVAILABLE_STATES:
                yield "Available", content_hash in list_complete_hashes(rows), event, details
            elif event.operation == "final show" and event.is_ok and states == {"timed"}:
                yield "WholeProgramme", content_hash in found, event, details

    def check_list(self, event: Event) -> Iterator[Case]:
        kind = event.operation.removeprefix("list ")
        required, optional = LISTS[kind]
        for subject in {*self.changes[event.node], *event.reply}:
            states = self.get_states(event.node, subject, event.start, event.end)
            if states <= required:
                yield f"Kept{kind.title()}", subject in event.reply, event, (subject, states)
            elif not states & (required | optional):
                yield f"Absent{kind.title()}", subject not in event.reply, event, (subject, states)

    def check_event(self, event: Event) -> Iterator[Case]:
        match event.operation.split():
            case ["search" | "fetch" | "show"] | ["final", _]:
                yield from self.check_probe(event)
            case ["list", "wiped"]:
                yield "Wiped", not event.reply, event, event.reply
            case ["list", "mount", "point"]:
                yield "EmptyMountPoint", not event.reply, event, event.reply
            case ["list", _] if event.is_ok:
                yield from self.check_list(event)
            case ["stream"]:
                [content_hash], length = event.subjects, event.reply["length"]
                byte_range = isinstance(event.request, dict) and event.request["range"]
                first, last = byte_range or (0, self.get_size(content_hash) - 1)
                if length:
                    yield (
                        "VerifiedStream",
                        self.is_content(content_hash, event.reply, first),
                        event,
                        "",
                    )
                if length != last + 1 - first:
                    yield "NoSilentEnd", not event.is_ok, event, length
            case ["device"]:
                states = self.get_states(event.node, event.subjects[0], event.start, event.end)
                if states == {"revoked"}:
                    yield "Revoked", not event.is_ok and not event.reply["length"], event, ""
                elif states == {"granted"} and (event.is_ok or event.error[0].isdigit()):
                    is_whole = event.reply["length"] == self.get_size(event.request)
                    is_right = is_whole and self.is_content(event.request, event.reply)
                    yield "Granted", is_right, event, ""
            case ["recover"]:
                [content_hash] = event.subjects
                is_whole = event.is_ok and event.reply["length"] == self.get_size(content_hash)
                yield "Stored", is_whole and self.is_content(content_hash, event.reply), event, ""
            case ["stop", "with", "only", "copies"] if event.is_ok or "missing" in event.error:
                yield "DepositStays", not event.is_ok, event, ""
            case ["transfer", "after", "withdrawal"] if event.is_ok:
                before, after = event.reply
                yield "TransferEnds", after - before <= MAX_IN_FLIGHT_BYTES, event, event.reply
            case ["import", "damaged", "stick"]:
                yield "DamagedStick", not event.is_ok, event, ""
            case ["mirror", "import"] if event.is_ok and event.subjects:
                if self.get_serving_states(event.subjects[0], event) == {"offered"}:
                    yield "KeptCopies", event.reply[-1]["imported_count"] == 0, event, event.reply
            case ["mirror", "status"] if event.is_ok and event.reply[0]["hidden_count"]:
                # All copies have one size.
                [status] = event.reply
                is_limited = status["hidden_count"] <= max(1, status["copy_count"] / 20)
                yield "HidingLimit", is_limited, event, status
            case ["upgrade"] if event.is_ok:
                old = list_upgraded_rows(event.request, event.end)
                new = list_upgraded_rows(event.reply)
                yield "Upgraded", old == new, event, old ^ new
            case ["kill"] | ["power", "loss"]:
                yield "NoCrash", event.is_ok, event, f"exit status {event.reply}"
            case ["wait" | "exception"]:
                yield "Progress", event.is_ok, event, event.request or event.error

    def check_all(self) -> Iterator[Case]:
        for event in self.events:
            yield from self.check_event(event)


def main() -> int:
    events = read_history(Path(sys.argv[1]))
    case_counts: Counter[str] = Counter()
    violations: dict[str, list[str]] = defaultdict(list)
    for rule, holds, event, details in History(events).check_all():
        case_counts[rule] += 1
        if not holds:
            summary = f"{event.start:.3f} {event.node}: {event.operation} {event.subjects[:1]}"
            violations[rule].append(f"{summary} {details} {event.error}")
    faults = ["kill", "power loss", "pause", "isolate", "rollback", "damage"]
    faults += ["empty disk", "full disk", "absent disk"]
    counts = {name: sum(event.operation.endswith(name) for event in events) for name in faults}
    counts["redirect"] = sum(event.operation == "redirect" and event.is_ok for event in events)
    print(f"{len(events)} events; {counts}")
    for rule, count in sorted(case_counts.items()):
        print(f"{rule:16} {count:7} cases {len(violations[rule]):5} violations")
        for text in violations[rule][:3]:
            print(f"    {text}")
    return int(any(violations.values()))


if __name__ == "__main__":
    sys.exit(main())
