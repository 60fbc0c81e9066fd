"""Shows that each rule can fail: falsifies one reply for it, and checks that event again.

Usage: doctor.py HISTORY. The exit status is 1 if a rule accepts a false reply.
"""

import copy
import sys
from pathlib import Path
from typing import Any

from check import History
from history import Event, read_history


def falsify_reply(rule: str, event: Event, details: Any) -> None:
    if rule == "Available":
        event.reply = [row for row in event.reply if row["hash"] != details[0]]
    elif rule == "WholeProgramme":
        event.reply = [{"files": []}]
    elif event.operation.endswith("show"):
        event.reply, event.is_ok = [{"files": [{"hash": details[0]}]}], True
    elif event.operation in ("search", "fetch"):
        event.reply = [{"hash": details[0]}]
    elif rule in ("Wiped", "EmptyMountPoint"):
        event.reply = ["config.toml"]
    elif event.operation.startswith("list "):
        event.reply = list(set(event.reply) ^ {details[0]})
    elif rule in ("VerifiedStream", "Granted", "Stored"):
        event.reply["sha256"] = "0" * 64
    elif rule == "KeptCopies":
        event.reply[-1]["imported_count"] = 1
    elif rule == "HidingLimit":
        event.reply[0]["hidden_count"] = event.reply[0]["copy_count"] + 2
    elif rule == "TransferEnds":
        event.reply[1] += 2_000_000
    elif rule == "Upgraded":
        event.reply["friends"].pop()
    else:
        event.is_ok = not event.is_ok


def main() -> int:
    history = History(read_history(Path(sys.argv[1])))
    cases = {rule: (event, details) for rule, holds, event, details in history.check_all() if holds}
    blind_rules = []
    for rule, (event, details) in cases.items():
        falsify_reply(rule, false_event := copy.deepcopy(event), details)
        if all(holds for name, holds, _, _ in history.check_event(false_event) if name == rule):
            blind_rules.append(rule)
    print(
        f"{len(cases) - len(blind_rules)} rules refuse a false reply; these do not: {blind_rules}"
    )
    return int(bool(blind_rules))


if __name__ == "__main__":
    sys.exit(main())
