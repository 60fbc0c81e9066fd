#!/usr/bin/env python3
"""Measures the targets of docs/internals/performance.md with vesna-testnet.

`run` starts the named scenarios side by side, once for each seed. `report` prints the figures of
each scenario, pooled over its seeds. Two builds are compared by giving both runs the same
--generator, so that they get identical scenarios.
"""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

# The arguments of `vesna-testnet generate`, by scenario name.
SCENARIOS = {
    "evening": "evening --nodes 1000 --mirrors placed",
    "peak": "peak --nodes 500",
    "placed": "peak --nodes 500 --mirrors placed",
    "replicated": "peak --nodes 500 --mirrors replicated",
    "arbitrary-entries": "peak --nodes 500 --mirrors placed --arbitrary-entries",
    "slow-lines": "slow-lines --nodes 500",
    "slow-lines-placed": "slow-lines --nodes 500 --mirrors placed",
    "searches-only": "searches-only --nodes 500",
    "churn": "churn --nodes 500",
    "churn-placed": "churn --nodes 500 --mirrors placed",
    "entry-failure": "entry-failure --nodes 500",
    "busiest-lost": "busiest-lost --nodes 500 --mirrors placed",
    "series": "series --nodes 500",
    "bottleneck": "bottleneck --nodes 500",
    "broad": "peak --nodes 500 --broad-share 0.3",
    "twice-peak": "peak --nodes 500 --load 2",
    "broad-overload": "searches-only --nodes 500 --load 4 --broad-share 0.3",
    "overload": "overload --nodes 500",
    "flooder": "flooder --nodes 500",
    "flash-crowd": "flash-crowd --nodes 500",
    "idle-hops": "idle-hops",
    "slow-hop": "slow-hop",
    "busy-relay": "busy-relay",
    "unshaped-relay": "unshaped-relay",
}

Record = dict[str, Any]


def read_cpu_ticks() -> tuple[int, int]:
    """Returns the machine's idle and total CPU time since boot."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[3] + ticks[4], sum(ticks)


def read_records(path: Path, key: str, value: str) -> list[Record]:
    """Returns the records of a JSON Lines file whose field `key` is `value`."""
    with path.open() as lines:
        records = [json.loads(line) for line in lines if value in line]
    return [record for record in records if record[key] == value]


def load_report(testnet: Path, directories: list[Path]) -> Record:
    """Returns the pooled report of the runs in `directories`."""
    report: Record = json.loads(
        subprocess.check_output([testnet, "report", "--json", *directories])
    )
    return report


def format_ratio(ratio: Record) -> str:
    return f"{100 * ratio['share']:.2f}%/{ratio['total']}" if ratio["total"] else "-"


def format_values(distribution: Record, *keys: str) -> str:
    return "/".join(f"{distribution[key]:.2f}" for key in keys) if distribution["count"] else "-"


def summarize_network(report: Record) -> str:
    """Returns the figures of a scenario that is based on the peak."""
    fetch, search, nodes = report["fetch"], report["search"], report["nodes"]["all"]
    parts = []
    if fetch["rate_mbit"]["count"]:
        parts += [
            f"Mbit/s {format_values(fetch['rate_mbit'], 'median', 'p5')}",
            f"n={fetch['rate_mbit']['count']}",
            f"of bound {format_values(fetch['share_of_bound'], 'median', 'p5')}",
            f"completed {format_ratio(fetch['reachable_completion'])}",
            f"stalled {fetch['stalled_count']}",
            f"active {fetch['active_per_node']:.3f}",
        ]
    if report["entry_failover_s"]["count"]:
        parts.append(f"failover {format_values(report['entry_failover_s'], 'median', 'max')}")
    adsl_share = report["nodes"]["by_class"]["adsl"]["uplink_percent"]
    parts += [
        f"recall {format_ratio(search['reachable_recall'])}",
        *(f"{group} {format_ratio(ratio)}" for group, ratio in search["recall_by_group"].items()),
        f"latency {format_values(search['latency_s'], 'median', 'p95')}",
        f"CPU% {format_values(nodes['cpu_percent'], 'mean', 'max')}",
        f"RSS {format_values(nodes['peak_rss_mb'], 'mean', 'max')}",
        f"upload {format_values(nodes['upload_mbit'], 'mean')}",
        f"uplink% {format_values(nodes['uplink_percent'], 'max')}",
        f"ADSL uplink% {format_values(adsl_share, 'median')}",
    ]
    return " ".join(parts)


def summarize_timeline(report: Record) -> str:
    """Returns the recall and the median download rate of each 10 s."""
    intervals = [interval for interval in report["timeline"] if interval["recall"]["total"]]
    recalls = " ".join(f"{100 * interval['recall']['share']:.0f}" for interval in intervals)
    rates = " ".join(f"{interval['download_mbit']['median']:.1f}" for interval in intervals)
    return f"each 10 s: recall {recalls} Mbit/s {rates}"


def summarize_idle_hops(report: Record) -> str:
    """Returns each fetch's rate and duration, timed from the hit."""
    parts = []
    for sample in sorted(report["fetch"]["slowest"], key=lambda sample: sample["size"]):
        megabytes, rate = sample["size"] / 1e6, sample["rate_from_result_mbit"]
        figures = f"{rate:.1f} Mbit/s {8 * megabytes / rate:.1f} s" if rate else "no data"
        parts.append(f"{megabytes:.0f} MB {sample['outcome']} {figures}")
    return ", ".join(parts)


def summarize_slow_hop(directory: Path) -> str:
    """Returns the mean time from hit to file of the fast fetches, without and with the load."""
    scenario, history = directory / "scenario.jsonl", directory / "history.jsonl"
    fetches = read_records(scenario, "type", "fetch")
    hit_times = {hit["op"]: hit["t_s"] for hit in read_records(history, "event", "result")[::-1]}
    end_times = {end["op"]: end["t_s"] for end in read_records(history, "event", "completed")}
    mean_durations = []
    for fetch_round in fetches[:4], fetches[-4:]:
        ids = [fetch["id"] for fetch in fetch_round]
        if not all(op in end_times for op in ids):
            return "a fast fetch did not complete"
        mean_durations.append(sum(end_times[op] - hit_times[op] for op in ids) / len(ids))
    idle_s, loaded_s = mean_durations
    return f"idle {idle_s:.1f} s, loaded {loaded_s:.1f} s, kept {100 * idle_s / loaded_s:.0f}%"


def summarize_relay(directory: Path) -> str:
    """Returns what node 0, the relay, used."""
    all_stats = read_records(directory / "history.jsonl", "event", "node_stats")
    relay = next(stats for stats in all_stats if stats["node"] == 0)
    gigabits = relay["sent_bytes"] * 8e-9
    return (
        f"relay {gigabits / relay['cpu_s']:.2f} Gbit/CPU-s, {relay['cpu_s']:.1f} CPU-s, "
        f"RSS {relay['peak_rss_bytes'] / 1e6:.1f}"
    )


def summarize_faults(report: Record) -> str:
    faults = [
        f"{fault['fault']['action']}: {fault['break_count']} breaks, "
        f"moving {format_ratio(fault['resumed'])}"
        for fault in report["faults"]
    ]
    return ", ".join([*faults, f"failures {report['fetch']['failures']}"])


def summarize_runs(testnet: Path, name: str, directories: list[Path]) -> str:
    """Returns one line with the figures of the scenario `name`, pooled over `directories`."""
    report = load_report(testnet, directories)
    match name:
        case "idle-hops":
            parts = [summarize_idle_hops(report)]
        case "slow-hop":
            parts = [*map(summarize_slow_hop, directories), *map(summarize_relay, directories)]
        case "busy-relay":
            parts = [summarize_faults(report), *map(summarize_relay, directories)]
        case "unshaped-relay":
            parts = [*map(summarize_relay, directories)]
        case "overload" | "flooder" | "busiest-lost":
            parts = [summarize_network(report), summarize_timeline(report)]
        case _:
            parts = [summarize_network(report)]
    return "; ".join(parts)


def run_side_by_side(args: argparse.Namespace, seed: int) -> bool:
    """Runs `args.scenarios` at the same time, and returns whether all of them succeeded."""
    directories = {name: args.output_directory / name / str(seed) for name in args.scenarios}
    processes = {}
    for name, directory in directories.items():
        directory.mkdir(parents=True)
        scenario = directory / "scenario.jsonl"
        options = [*SCENARIOS[name].split(), f"--seed={seed}", f"--duration-s={args.duration_s}"]
        subprocess.run([args.generator, "generate", *options, "--output", scenario], check=True)
        command = [args.testnet, "run", scenario, "--output-directory", directory]
        with (directory / "log.txt").open("w") as log:
            processes[name] = subprocess.Popen(
                [*command, "--work-directory", args.work_directory], stdout=log, stderr=log
            )
    max_busy_share = 0.0
    while any(process.poll() is None for process in processes.values()):
        idle_before, total_before = read_cpu_ticks()
        time.sleep(2)
        idle, total = read_cpu_ticks()
        max_busy_share = max(max_busy_share, 1 - (idle - idle_before) / (total - total_before))
    print(f"seed {seed}: machine CPU at most {100 * max_busy_share:.0f}%")
    for name, directory in directories.items():
        if processes[name].returncode == 0:
            print(f"{name}: {summarize_runs(args.generator, name, [directory])}", flush=True)
        else:
            print(f"{name} failed: {(directory / 'log.txt').read_text()[-300:]}", flush=True)
    return all(process.returncode == 0 for process in processes.values())


def print_pooled_reports(args: argparse.Namespace) -> None:
    for name in args.scenarios or SCENARIOS:
        paths = sorted(args.output_directory.glob(f"{name}/*/report.json"))
        if directories := [path.parent for path in paths]:
            summary = summarize_runs(args.generator, name, directories)
            print(f"{name} x{len(directories)}: {summary}")


def parse_arguments() -> argparse.Namespace:
    default_testnet = Path(__file__).resolve().parent.parent / "target/release/vesna-testnet"
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["run", "report"])
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("scenarios", nargs="*", metavar="scenario", help=", ".join(SCENARIOS))
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--duration-s", type=int, default=120)
    parser.add_argument("--testnet", type=Path, default=default_testnet, help="the build to time")
    parser.add_argument(
        "--generator", type=Path, default=default_testnet, help="writes scenarios and reports"
    )
    parser.add_argument("--work-directory", type=Path, default=Path("/dev/shm"))
    args = parser.parse_args()
    if unknown_names := set(args.scenarios) - SCENARIOS.keys():
        parser.error(f"unknown scenario: {', '.join(sorted(unknown_names))}")
    if args.command == "run" and not args.scenarios:
        parser.error("run needs at least one scenario")
    return args


def main() -> int:
    args = parse_arguments()
    if args.command == "report":
        print_pooled_reports(args)
        return 0
    outcomes = [run_side_by_side(args, seed) for seed in args.seeds]
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
