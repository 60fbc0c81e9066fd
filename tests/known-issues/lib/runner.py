"""Runs the scripts of the parent directory in parallel, and checks their exit statuses.

A script exits with 3 if its bug shows, with 0 if it does not, and otherwise if its set-up fails.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent.parent
LOG_DIRECTORY = Path("target/known-issues")
IS_CONTROL = os.environ.get("CONTROL") == "1"
EXPECTED_STATUS = 0 if IS_CONTROL else 3
# Some bugs depend on chance. A control has no such excuse.
MAX_ATTEMPT_COUNT = 1 if IS_CONTROL else 4
ATTEMPT_TIMEOUT_S = 900
START_INTERVAL_S = 0.5
# The scripts mostly wait for the timers of their nodes.
JOB_COUNT = 3 * len(os.sched_getaffinity(0))


def run_attempt(name: str, log_path: Path) -> int:
    """Returns the exit status of script `name`, and leaves none of its processes running."""
    with log_path.open("w") as log_file:
        process = subprocess.Popen(
            [sys.executable, "-B", SCRIPT_DIRECTORY / f"{name}.py"],
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            process_group=0,
        )
    try:
        return process.wait(ATTEMPT_TIMEOUT_S)
    except subprocess.TimeoutExpired:
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(30)
        return -signal.SIGTERM
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)


def check_script(name: str) -> bool:
    """Prints the result of script `name`, and returns whether it exited with EXPECTED_STATUS."""
    start_time = time.monotonic()
    statuses: list[int] = []
    while EXPECTED_STATUS not in statuses and len(statuses) < MAX_ATTEMPT_COUNT:
        log_path = LOG_DIRECTORY / f"{name}.{len(statuses) + 1}.log"
        statuses.append(run_attempt(name, log_path))
    summary = f"{name}: exit statuses {statuses} in {time.monotonic() - start_time:.0f} s"
    if EXPECTED_STATUS in statuses:
        print(f"ok     {summary}", flush=True)
        return True
    if IS_CONTROL:
        advice = "The script must exit with 0 without its trigger."
    elif 0 in statuses:
        advice = "If the bug is fixed, remove the script and its row in docs/known-issues.md."
    else:
        advice = "The set-up failed, so the script did not test its bug."
    print(f"FAILED {summary}\n{log_path.read_text(errors='replace')}{advice}", flush=True)
    return False


def main() -> int:
    all_names = sorted(path.stem for path in SCRIPT_DIRECTORY.glob("*.py"))
    names = [Path(argument).stem for argument in sys.argv[1:]] or all_names
    if unknown_names := sorted(set(names) - set(all_names)):
        sys.exit(f"{SCRIPT_DIRECTORY} has no script named {', '.join(unknown_names)}")
    LOG_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(JOB_COUNT) as pool:
        futures = []
        for name in names:
            futures.append(pool.submit(check_script, name))
            time.sleep(START_INTERVAL_S)
    failure_count = sum(not future.result() for future in futures)
    print(f"{failure_count} of {len(names)} scripts failed; the logs are in {LOG_DIRECTORY}")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
