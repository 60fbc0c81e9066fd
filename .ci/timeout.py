#!/usr/bin/env -S PYTHONCOERCECLOCALE=0 python3
"""Usage: .ci/timeout.py SECONDS COMMAND...

Runs COMMAND, and exits with its status. After SECONDS, prints its process tree with the kernel
function in which each thread waits, and exits with 124. In both cases, it kills the descendants
that remain. Unlike timeout(1), it also finds those that have left the process group or lost their
parent. Needs Linux. The first line keeps Python from adding LC_CTYPE to COMMAND's environment.
"""

import ctypes
import os
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
TIMEOUT_STATUS = 124
POLL_INTERVAL_S = 0.05
# A process that waits for a frozen file system outlasts SIGKILL.
KILL_TIMEOUT_S = 10


def read_text(path: Path) -> str:
    """Returns the content of `path`, or an empty string if its process has ended."""
    try:
        return path.read_text(errors="replace").replace("\0", " ").strip()
    except OSError:
        return ""


def read_stat_fields(directory: Path) -> list[str]:
    """Returns the fields of proc_pid_stat(5) that follow the name, starting with the state."""
    return read_text(directory / "stat").rpartition(")")[2].split()


def list_children_by_parent() -> defaultdict[int, list[int]]:
    children = defaultdict(list)
    for name in filter(str.isdigit, os.listdir("/proc")):
        if fields := read_stat_fields(Path("/proc", name)):
            children[int(fields[1])].append(int(name))
    return children


def describe_thread(directory: Path) -> str:
    state = "".join(read_stat_fields(directory)[:1])
    return f"{read_text(directory / 'comm')} state={state} wchan={read_text(directory / 'wchan')}"


def print_descendants(pid: int, children: defaultdict[int, list[int]], indent: str = "") -> None:
    for child_pid in children[pid]:
        directory = Path("/proc", str(child_pid))
        print(f"{indent}{child_pid} {read_text(directory / 'cmdline')[:300]}", file=sys.stderr)
        with suppress(OSError):
            threads = Counter(map(describe_thread, (directory / "task").iterdir()))
            for description, count in threads.items():
                print(f"{indent}  | {count} x {description}", file=sys.stderr)
        print_descendants(child_pid, children, indent + "    ")


def reap_children() -> dict[int, int]:
    """Returns the exit status of each child that has ended, in the shell's encoding."""
    statuses = {}
    with suppress(ChildProcessError):
        while (result := os.waitpid(-1, os.WNOHANG))[0]:
            code = os.waitstatus_to_exitcode(result[1])
            statuses[result[0]] = code if code >= 0 else 128 - code
    return statuses


def kill_descendants() -> None:
    """Signals only children, whose ids cannot be reused. Their children then become this process's."""
    deadline = time.monotonic() + KILL_TIMEOUT_S
    while (pids := list_children_by_parent()[os.getpid()]) and time.monotonic() < deadline:
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        time.sleep(POLL_INTERVAL_S)
        reap_children()


def run_command(timeout_s: int, command: list[str]) -> int:
    deadline = time.monotonic() + timeout_s
    os.environ.pop("PYTHONCOERCECLOCALE", None)
    process = subprocess.Popen(command)
    while (status := reap_children().get(process.pid)) is None:
        if time.monotonic() >= deadline:
            print(f"FAILED: timeout after {timeout_s} s: {' '.join(command)}", file=sys.stderr)
            print_descendants(os.getpid(), list_children_by_parent())
            return TIMEOUT_STATUS
        time.sleep(POLL_INTERVAL_S)
    return status


if __name__ == "__main__":
    if ctypes.CDLL(None, use_errno=True).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) != 0:
        sys.exit(f"prctl(PR_SET_CHILD_SUBREAPER) failed: {os.strerror(ctypes.get_errno())}")
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    try:
        sys.exit(run_command(int(sys.argv[1]), sys.argv[2:]))
    finally:
        kill_descendants()
