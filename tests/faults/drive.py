"""Builds the network, runs the workloads and the faults, and writes `history.jsonl`.

Usage: drive.py BINARY SEED DURATION_S OUTPUT_DIRECTORY, in the namespaces that `run` creates.
"""

import os
import random
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path

from actor import Actor, probe_targets, programme_links, query_rows
from check import History
from cluster import (
    BINARY,
    FIREWALL,
    FIXTURE_DIRECTORY,
    PASSPHRASE_PATH,
    ROOT,
    TIMEOUT_S,
    Disk,
    Node,
    record_event,
    run_program,
)
from history import read_history
from listeners import (
    Archive,
    Collector,
    DeviceOwner,
    Operator,
    Prober,
    ProgrammeReader,
    Searcher,
    Streamer,
    Upgrader,
    await_programme,
)
from publishers import AutoSharer, Depositor, Maintainer, Sharer

RELAY_NAMES = ["relayone", "relaytwo", "relaythree", "relayfour"]
# The name of a publisher is a searched word, so no name has a digit.
USER_NAMES = [
    *("archive", "anna", "boris", "vera", "gleb", "dina", "egor", "fedor", "maintainer"),
    *("mirrorone", "mirrortwo", "proberone", "probertwo", "streamer", "collector"),
    *("phoneowner", "operator"),
]
CUSTODIANS = {"vera": "gleb", "dina": "egor"}


def run_in_parallel(tasks: Iterable[Callable[[], object]]) -> None:
    threads = [threading.Thread(target=task) for task in tasks]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def record_exception(arguments: threading.ExceptHookArgs) -> None:
    with record_event("driver", "exception") as event:
        event.error = "".join(traceback.format_exception(arguments.exc_value))
        print(event.error, file=sys.stderr)


def connect_nodes(user: Node, entry: Node) -> None:
    [invite] = query_rows(entry, "friend", "invite", user.name)
    query_rows(user, "friend", "accept", entry.name, invite["code"])
    query_rows(user, "entry", "add", entry.name)
    user.friends.append(entry.name)
    entry.friends.append(user.name)


def build_network(generator: random.Random) -> dict[str, Node]:
    """Returns a ring of relays, of which each user has two as entries."""
    nodes = {}
    for index, name in enumerate(RELAY_NAMES + USER_NAMES):
        disk = Disk(name)
        node = nodes[name] = Node(name, disk, disk.path, f"127.0.1.{index + 1}")
        if generator.random() < 0.3 and name != "collector":
            node.passphrase_options = ["--passphrase-file", PASSPHRASE_PATH]
        query_rows(node, "init", "--listen", f"{node.ip}:20000", *node.passphrase_options)
        node.start()
    relays = [nodes[name] for name in RELAY_NAMES]
    for index, relay in enumerate(relays):
        connect_nodes(relay, relays[index - 1])
    for name in USER_NAMES:
        for relay in generator.sample(relays, 2):
            connect_nodes(nodes[name], relay)
    for depositor, custodian in CUSTODIANS.items():
        connect_nodes(nodes[depositor], nodes[custodian])
    return nodes


def inject_faults(generator: random.Random, nodes: list[Node], deadline: float) -> None:
    while time.time() < deadline:
        node, duration_s = generator.choice(nodes), generator.choice([0.5, 2, 5, 20])
        match generator.randrange(5):
            case 0:
                node.pause(duration_s)
            case 1:
                node.isolate(duration_s)
            case 4:
                node.fill_disk(generator.choice(node.disks), duration_s)
            case kind:
                node.crash(kind == 2, min(duration_s, 5))
        time.sleep(generator.uniform(0, 4))


def run_actor(actor: Actor, deadline: float) -> None:
    actor.has_faults = True
    while time.time() < deadline:
        actor.run_step()
    actor.has_faults = False


def main() -> None:
    binary, seed, duration_s = Path(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])
    threading.excepthook = record_exception
    # The mount hides a checkout that is below ROOT.
    fixtures = (Path(__file__).resolve().parents[1] / "fixtures").glob("*.tar.gz")
    contents = {FIXTURE_DIRECTORY / path.name: path.read_bytes() for path in fixtures}
    contents[BINARY] = binary.read_bytes()
    os.chdir(sys.argv[4])
    run_program("mount", "-t", "tmpfs", "tmpfs", ROOT)
    FIXTURE_DIRECTORY.mkdir()
    for path, content in contents.items():
        path.write_bytes(content)
    BINARY.chmod(0o755)
    for path in [*Path().glob("*.log"), *Path().glob("history.jsonl")]:
        path.unlink()
    PASSPHRASE_PATH.write_text("five words for the test")
    run_program("ip", "link", "set", "lo", "up")
    run_program("nft", FIREWALL)

    nodes = build_network(random.Random(seed))
    archive = Archive(seed, nodes["archive"])
    archive.set_up()
    probers = [Prober(seed, nodes[name]) for name in ("proberone", "probertwo")]
    actors: list[Actor] = [
        *probers,
        *(Searcher(seed * 100 + index, prober.node) for prober in probers for index in range(6)),
        *(ProgrammeReader(seed, prober.node) for prober in probers),
        *(Sharer(seed, nodes[name]) for name in ("anna", "boris")),
        *(Depositor(seed, nodes[name], nodes[other]) for name, other in CUSTODIANS.items()),
        AutoSharer(seed, nodes["fedor"], nodes["operator"]),
        Maintainer(seed, nodes["maintainer"], [nodes["mirrorone"], nodes["mirrortwo"]]),
        Streamer(seed, nodes["streamer"], archive),
        Collector(seed, nodes["collector"], archive),
        DeviceOwner(seed, nodes["phoneowner"], archive),
        Operator(seed, nodes["operator"], archive),
        Upgrader(seed, nodes["operator"]),
    ]
    run_in_parallel(actor.set_up for actor in actors)

    deadline = time.time() + duration_s
    targets = list(nodes.values())
    run_in_parallel(
        [partial(run_actor, actor, deadline) for actor in actors]
        + [
            partial(inject_faults, random.Random(f"{seed} {index}"), targets[index::3], deadline)
            for index in range(3)
        ]
    )

    # Whatever was confirmed must outlast a last power loss of all nodes.
    run_in_parallel(actor.finish for actor in actors)
    run_in_parallel(partial(node.crash, is_power_loss=True) for node in targets)
    run_in_parallel(actor.observe for actor in actors)
    history = History(read_history(Path("history.jsonl")))
    expected_hashes = history.list_available_hashes()
    published_hashes = history.list_available_hashes(frozenset(["timed"]))
    other_hashes = {recording.hash for recording in probe_targets} - expected_hashes
    run_in_parallel(
        [
            partial(probers[0].fetch_files, expected_hashes, TIMEOUT_S, "final fetch"),
            partial(probers[1].fetch_files, other_hashes, 20),
            *(
                partial(await_programme, nodes["streamer"], link, published_hashes)
                for link in programme_links
            ),
        ]
    )


if __name__ == "__main__":
    main()
