#!/usr/bin/env python3
"""Compares versions of the node on the same scenario files, with the working tree's harness.

A VERSION is a commit, or `.` for the working tree. `run` builds vesna-testnet around the node of
each version, runs them alternately on each scenario and seed, and prints the figures of each run
and of the pooled seeds. It keeps the builds and finished runs that the output directory has.
`export` writes the source tree of one such build, and `report` prints the figures again.
"""

import argparse
import json
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
WORKING_TREE = "."
PRESETS = ["bench-slow-lines", "bench-evening", "bench-copies", "bench-news", "bench-shutdown"]

# The packages that the working tree contributes to each build.
HARNESS_PACKAGES = ["vesna-checker", "vesna-scenario", "vesna-testnet"]

# Fields that early nodes lack: the node's file that declares one, the field, and the harness's
# file that sets it.
OPTIONAL_FIELDS = [
    ("vesna-node/src/provision.rs", "entries", "setup.rs"),
    ("vesna-node/src/config.rs", "mirror_quota_bytes", "node_process.rs"),
    ("vesna-link/src", "local_ip", "line/socket.rs"),
]

# The modules that set up catalogs and deposits use the node's types, so a version keeps its own.
# These replace them for a version that has none, which then refuses a scenario with mirrors.
MIRROR_MODULES = {
    "catalog.rs": """
pub(crate) struct Catalog;
impl Catalog {
    pub(crate) fn provision<T>(scenario: &vesna_scenario::Scenario, _: T) -> anyhow::Result<Self> {
        anyhow::ensure!(scenario.mirror_bytes.is_empty(), "this node cannot run `mirror_bytes`");
        Ok(Self)
    }
    pub(crate) async fn publish<T>(&self, _: T) -> anyhow::Result<()> {
        Ok(())
    }
}
""",
    "deposits.rs": """
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct DepositCounts {
    pub(crate) requested_count: usize,
    pub(crate) completed_count: usize,
}
impl DepositCounts {
    pub(crate) fn merge(self, _: Self) -> Self {
        self
    }
}
pub(crate) async fn run_deposits<A, B, C, D>(
    _: A, _: B, _: C, _: D,
) -> anyhow::Result<DepositCounts> {
    Ok(DepositCounts::default())
}
""",
}

Record = dict[str, Any]


def resolve_label(version: str) -> str:
    """Returns the name of `version` in the output directory."""
    if version == WORKING_TREE:
        return "working-tree"
    command = ["git", "rev-parse", "--short=7", "--verify", "--quiet", f"{version}^{{commit}}"]
    result = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        sys.exit(f"error: version {version!r} is not a commit of this repository")
    return result.stdout.strip()


def read_sources(path: Path) -> str:
    """Returns the text of the module at `path`, with its submodules."""
    paths = [path.with_suffix(".rs"), *path.with_suffix("").rglob("*.rs")]
    return "".join(path.read_text() for path in paths if path.is_file())


def export_tree(commit: str, directory: Path) -> None:
    """Writes the node of `commit`, with the working tree's harness, to the new `directory`."""
    directory.mkdir(parents=True)
    archive = subprocess.check_output(["git", "archive", commit], cwd=REPOSITORY)
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    # Early versions keep their tools among the crates.
    tools = directory / ("tools" if (directory / "tools").is_dir() else "crates")
    sources = tools / "vesna-testnet/src"
    mirror_modules = {
        name: (sources / name).read_text() if (sources / name).exists() else stub
        for name, stub in MIRROR_MODULES.items()
    }
    shutil.rmtree(tools / "vesna-sim", ignore_errors=True)
    for package in HARNESS_PACKAGES:
        shutil.rmtree(tools / package, ignore_errors=True)
        shutil.copytree(REPOSITORY / "tools" / package, tools / package)
    for name, text in mirror_modules.items():
        (sources / name).write_text(text)
    for declaration_path, field, harness_path in OPTIONAL_FIELDS:
        if f"pub {field}:" not in read_sources(directory / "crates" / declaration_path):
            path = sources / harness_path
            path.write_text(re.sub(rf"(?m)^ +{field}: .*,\n", "", path.read_text()))


def build_testnet(tree: Path, target_directory: Path, output_path: Path) -> None:
    """Builds the harness in `tree`, with the profile of that version's packages."""
    profiles = tomllib.loads((tree / "Cargo.toml").read_text()).get("profile", {})
    profile = "dist" if "dist" in profiles else "release"
    options = ["--profile", profile, "--target-dir", str(target_directory)]
    subprocess.run(["cargo", "build", "-p", "vesna-testnet", *options], cwd=tree, check=True)
    shutil.copy(target_directory / profile / "vesna-testnet", output_path)


def build_version(version: str, output_directory: Path) -> Path:
    """Returns the harness of `version`, which is built unless `output_directory` has it."""
    label = resolve_label(version)
    path = output_directory / f"vesna-testnet-{label}"
    if path.exists():
        return path
    if version == WORKING_TREE:
        build_testnet(REPOSITORY, REPOSITORY / "target", path)
    else:
        with tempfile.TemporaryDirectory() as name:
            tree = Path(name) / "tree"
            export_tree(label, tree)
            build_testnet(tree, tree / "target", path)
    return path


def format_ratio(ratio: Record) -> str:
    return f"{100 * ratio['share']:.2f}%" if ratio["total"] else "-"


def format_rate(rate: Record) -> str:
    return f"{rate['median']:.2f}/{rate['p5']:.3f} n={rate['count']}"


def summarize_report(report: Record) -> str:
    """Returns one line. Rates are the median and the 5th percentile, in Mbit/s."""
    fetch, search, attempts, running = (
        report[key] for key in ("fetch", "search", "attempts", "running")
    )
    outcomes = ["advancing", "stalled", "failed", "without_entry", "without_copy"]
    nodes = report["nodes"]["all"]
    parts = [
        f"rate {format_rate(fetch['rate_mbit'])}",
        f"warm-up {format_rate(fetch['warm_up_rate_mbit'])}",
        *(f"{group} {format_rate(rate)}" for group, rate in fetch["rate_by_group"].items()),
        f"completed {attempts['completed']['count']} of {attempts['completed']['total']}",
        *(f"{name} {count}" for name in outcomes if (count := attempts[f"{name}_count"])),
        f"running {running['first_per_node']:.3f} {running['last_per_node']:.3f}",
        running["trend"],
        f"recall {format_ratio(search['recall'])}",
        *(f"{group} {format_ratio(ratio)}" for group, ratio in search["recall_by_group"].items()),
        f"CPU {nodes['cpu_percent']['mean']:.1f}%",
        f"upload {nodes['upload_mbit']['mean']:.2f}",
    ]
    if listening := report.get("listening"):
        delay = listening["first_audio_s"]
        parts.append(f"first audio {delay['median']:.2f}/{delay['p95']:.2f} s")
        parts.append(f"stalled time {100 * listening['stalled_share']:.2f}%")
    parts += [f"machine {machine['cpu_percent']:.0f}%" for machine in report.get("machines", [])]
    parts += [f"warning: {warning}" for warning in report.get("warnings", [])[:1]]
    return ", ".join(parts)


def print_reports(output_directory: Path) -> None:
    """Prints each run, and the pooled seeds of each scenario and version."""
    for directory in sorted(output_directory.glob("runs/*/*")):
        paths = sorted(directory.glob("*/report.json"))
        print(f"{directory.parent.name}, {directory.name}:")
        for path in paths:
            print(f"  seed {path.parent.name}: {summarize_report(json.loads(path.read_text()))}")
        if len(paths) > 1:
            testnet = output_directory / f"vesna-testnet-{directory.name}"
            command = [str(testnet), "report", "--json", *(str(path.parent) for path in paths)]
            print(f"  pooled: {summarize_report(json.loads(subprocess.check_output(command)))}")


def run_versions(args: argparse.Namespace) -> None:
    output_directory = args.output_directory.resolve()
    (output_directory / "scenarios").mkdir(parents=True, exist_ok=True)
    testnets = {
        resolve_label(version): build_version(version, output_directory)
        for version in args.versions
    }
    for options in args.scenarios:
        name = re.sub(r"[^\w.]+", "-", options)
        for seed in args.seeds:
            scenario = output_directory / "scenarios" / f"{name}-{seed}.jsonl"
            if not scenario.exists():
                # Every build has the same generator.
                generator = next(iter(testnets.values()))
                command = [str(generator), "generate", *options.split(), f"--seed={seed}"]
                subprocess.run([*command, "--output", scenario], check=True)
            for label, testnet in testnets.items():
                directory = output_directory / "runs" / name / label / str(seed)
                if not (directory / "report.json").exists():
                    print(f"running {name}, seed {seed}, on {label}", file=sys.stderr)
                    directory.mkdir(parents=True, exist_ok=True)
                    command = [str(testnet), "run", str(scenario)]
                    command += [f"--output-directory={directory}"]
                    command += [f"--work-directory={args.work_directory}"]
                    with (directory / "summary.txt").open("w") as summary:
                        subprocess.run(command, stdout=summary, check=True)
    print_reports(output_directory)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run")
    run.add_argument("output_directory", type=Path)
    run.add_argument("versions", nargs="+", metavar="VERSION")
    run.add_argument(
        "--scenarios",
        nargs="+",
        default=PRESETS,
        help="each is the arguments of `vesna-testnet generate`, such as 'bench-news --nodes 100'",
    )
    run.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3, 4, 5])
    run.add_argument("--work-directory", type=Path, default=Path("/dev/shm"))
    export = commands.add_parser("export")
    export.add_argument("commit")
    export.add_argument("output_directory", type=Path)
    commands.add_parser("report").add_argument("output_directory", type=Path)
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    if args.command == "run":
        run_versions(args)
    elif args.command == "export":
        export_tree(resolve_label(args.commit), args.output_directory)
    elif (args.output_directory / "runs").is_dir():
        print_reports(args.output_directory.resolve())
    else:
        sys.exit(f"error: {args.output_directory} has no runs")


if __name__ == "__main__":
    try:
        main()
    except (OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")
