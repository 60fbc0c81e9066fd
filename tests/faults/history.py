"""The record that the driver writes and the checker reads."""

import json
import random
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any


@dataclass
class Event:
    """A request and its reply, a change of a user's files, or a fault.

    Times are Unix seconds. Without `is_ok`, the operation may or may not have taken effect.
    `subjects` are the hashes or names that it concerns.
    """

    node: str
    operation: str
    start: float
    end: float = 0
    subjects: list[str] = field(default_factory=list)
    request: Any = None
    is_ok: bool = False
    reply: Any = None
    error: str = ""


def read_history(path: Path) -> list[Event]:
    with path.open() as file:
        return sorted((Event(**json.loads(line)) for line in file), key=lambda event: event.start)


def generate_content(word: str, size: int) -> bytes:
    """Returns the content of the recording `word`, which starts with that word."""
    return (word.encode() + random.Random(word).randbytes(size))[:size]
