#!/usr/bin/env python3
"""Measures a real mirror that lists a large catalog and imports a part of it. Linux only."""

import argparse
import json
import os
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

from downloads import Node, connect_nodes, measure_step, wait_until

FILE_SIZE = 100


def write_catalog(root: Path, listed_count: int, stored_count: int, listed_size: int) -> None:
    """Writes `files.jsonl`, and the first `stored_count` of its files into `disk`."""
    (root / "disk").mkdir()
    for number in range(stored_count):
        (root / "disk" / str(number)).write_bytes(os.urandom(FILE_SIZE))
    names = "\n".join(map(str, range(stored_count)))
    command = ["xargs", "-r", "b3sum", "--no-names"]
    output = subprocess.check_output(command, cwd=root / "disk", input=names, text=True)
    hashes = output.split()
    with (root / "files.jsonl").open("w") as lines:
        for number in range(listed_count):
            programme = f"Вечерняя программа {number % 5000}"
            file = {
                "hash": hashes[number] if number < stored_count else os.urandom(32).hex(),
                "name": f"Выпуск {number}.mp3",
                "directory": f"Радио/{programme}",
                "size": FILE_SIZE if number < stored_count else listed_size,
                "title": f"Тема выпуска {number}",
                "artist": "Редакция радио",
                "album": programme,
                "date": "1991-08-19",
            }
            print(json.dumps(file, ensure_ascii=False), file=lines)


def print_peak_memory(node: Node) -> None:
    fields = Path(f"/proc/{node.process.pid}/status").read_text().split()
    print(f"{'peak':10} {int(fields[fields.index('VmHWM:') + 1]) / 1000:.0f} MB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--listed", type=int, default=30_000, dest="listed_count")
    parser.add_argument("--stored", type=int, default=30_000, dest="stored_count")
    parser.add_argument(
        "--listed-size",
        type=int,
        default=FILE_SIZE,
        help="bytes of each file that is not stored; 43000000 gives the archive's 46 in a shard",
    )
    arguments = parser.parse_args()
    planned_gb = 1000 + arguments.listed_count * arguments.listed_size // 10**9
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        root = Path(directory)
        write_catalog(root, arguments.listed_count, arguments.stored_count, arguments.listed_size)
        maintainer, mirror = (Node(arguments.binary, root / name) for name in ("first", "second"))
        stack.callback(maintainer.stop)
        stack.callback(mirror.stop)
        connect_nodes([maintainer, mirror])
        wait_until(lambda: maintainer.send_request("status")["active_entry"] is not None)

        link = maintainer.run_command(
            "catalog", "create", "Archive", "--planned-gb", str(planned_gb)
        )
        with measure_step(maintainer, "publish"):
            maintainer.run_command("catalog", "add", "--files", str(root / "files.jsonl"))
        print_peak_memory(maintainer)
        (root / "files.jsonl").unlink()
        mirror.run_command("mirror", "quota", str(2 * planned_gb))
        with measure_step(mirror, "list"):
            mirror.run_command("mirror", "follow", link.strip())
            wait_until(
                lambda: mirror.send_request("mirror")["missing_count"] == arguments.listed_count
            )
        with measure_step(mirror, "import"):
            mirror.run_command("mirror", "import", str(root / "disk"))
        assert mirror.send_request("mirror")["copy_count"] == arguments.stored_count
        print_peak_memory(mirror)
        with measure_step(maintainer, "health"):
            print(maintainer.run_command("catalog", "health", "--sample", "40").split("At risk")[0])
        mirror.stop()
        mirror.start()
        with measure_step(mirror, "restart"):
            wait_until(lambda: not mirror.send_request("mirror")["is_loading"])
            mirror.run_command("mirror", "import", str(root / "disk"))
        print_peak_memory(mirror)


if __name__ == "__main__":
    main()
