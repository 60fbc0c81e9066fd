#!/usr/bin/env python3
"""Plots runs of vesna-testnet against their network size. Needs matplotlib."""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure  # type: ignore[import-not-found, unused-ignore]

# For each panel, its title and the label and the key of each series.
PANELS = {
    "Fetch rate, Mbit/s": {"median": "fetch.rate_mbit.median", "slowest 5%": "fetch.rate_mbit.p5"},
    "Expected files not found, %": {"": "missed_percent"},
    "Search latency, s": {"median": "search.latency_s.median", "p95": "search.latency_s.p95"},
    "Route length": {
        "bytes relayed per byte fetched": "relayed_ratio",
        "hops to a search's nearest holder": "mean_distance",
    },
    "CPU per node, % of a core": {"mean": "nodes.all.cpu_percent.mean"},
    "Peak memory per node, MB": {
        "mean": "nodes.all.peak_rss_mb.mean",
        "max": "nodes.all.peak_rss_mb.max",
    },
    "Upload per node, Mbit/s": {"mean": "nodes.all.upload_mbit.mean"},
    "Running fetches per node": {"": "fetch.active_per_node"},
}


def count_verified_bytes(directory: Path) -> int:
    """Returns the bytes that all fetches of the run verified, warm-up included."""
    with (directory / "scenario.jsonl").open() as lines:
        records = [json.loads(line) for line in lines if '"size":32,' not in line]
    sizes = {record["id"]: record["size"] for record in records if record["type"] == "file"}
    files = {record["id"]: record["file"] for record in records if record["type"] == "fetch"}
    with (directory / "history.jsonl").open() as lines:
        events = [json.loads(line) for line in lines if "completed" in line or "unfinished" in line]
    return sum(event.get("verified_bytes", sizes[files[event["op"]]]) for event in events)


def load_figures(directory: Path) -> dict[str, float]:
    """Returns the value of each key in PANELS, and `node_count`."""
    report = json.loads((directory / "report.json").read_text())
    recall = report["search"]["recall_by_hops"]
    pair_counts = {int(hops): ratio["total"] for hops, ratio in recall.items()}
    report["mean_distance"] = sum(hops * count for hops, count in pair_counts.items())
    report["mean_distance"] /= sum(pair_counts.values())
    report["missed_percent"] = 100 * (1 - report["search"]["recall"]["share"])
    report["relayed_ratio"] = report["counters"]["relayed_bytes"] / count_verified_bytes(directory)
    figures = {}
    for key in ["node_count", *(key for series in PANELS.values() for key in series.values())]:
        value = report
        for name in key.split("."):
            value = value[name]
        figures[key] = value
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", help="the runs, smallest first")
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    runs = [load_figures(directory) for directory in arguments.directories]
    for run in runs:
        print(json.dumps(run))

    figure = Figure(figsize=(14, 6.5), layout="constrained")
    for axes, (title, series) in zip(figure.subplots(2, 4).flat, PANELS.items(), strict=True):
        for label, key in series.items():
            sizes, values = [run["node_count"] for run in runs], [run[key] for run in runs]
            axes.plot(sizes, values, marker="o", label=label)
        axes.set(title=title, xscale="log", xlabel="nodes", ylim=(0, 1.1 * axes.get_ylim()[1]))
        axes.grid(alpha=0.3)
        if any(series):
            axes.legend()
    figure.savefig(arguments.output, dpi=90)


if __name__ == "__main__":
    main()
