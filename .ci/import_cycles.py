#!/usr/bin/env python3
"""Lists the import cycles between sibling modules, and exits with 1 if there is one.

Module A imports its sibling B if a `use` or a path in A or its descendants names an item that is
defined in B or its descendants. Re-exports are followed. Comments and `#[cfg(test)]` items are
ignored, and so are imports between a module and its own descendants.

Usage: import_cycles.py [CRATE_DIRECTORY ...]; the default is every crate under crates/.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

ItemPath = tuple[str, ...]
# For each importing module, each imported sibling and the names of the imported items.
Graph = dict[ItemPath, dict[ItemPath, set[str]]]

COMMENT_OR_LITERAL = re.compile(
    r"""//[^\n]*|/\*.*?\*/|\bb?r(#*)".*?"\1|"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])'""", re.DOTALL
)
# Relies on rustfmt: an item ends on its first line, or at the next line with the same indentation.
TEST_ITEM = re.compile(
    r"^( *)#\[cfg\((?:all\()?test\b.*\n(?:\1#.*\n)*(?:.*[;,]\n|(?:.*\n)+?\1\};?\n)", re.MULTILINE
)
USE = re.compile(r"\buse\s+([^;]+);")


@dataclass
class Module:
    """The names that one source file imports, and the paths that it mentions."""

    aliases: dict[str, ItemPath] = field(default_factory=dict)
    paths: set[ItemPath] = field(default_factory=set)


def parse_use_tree(tree: str) -> Iterator[tuple[str, ItemPath]]:
    """Yields the local name and the path of each leaf of a `use` declaration."""
    prefixes: list[ItemPath] = [()]
    path: ItemPath = ()
    alias = None
    for token in re.findall(r"\bas \w+|\w+|[{},*]", tree + ","):
        if token.startswith("as "):
            alias = token.removeprefix("as ")
        elif token == "{":
            prefixes.append(prefixes[-1] + path)
            path = ()
        elif token in ",}":
            if path:
                leaf = prefixes[-1] + (() if path == ("self",) else path)
                yield alias or leaf[-1], leaf
            if token == "}":
                prefixes.pop()
            path, alias = (), None
        else:
            path += (token,)


def read_modules(source_directory: Path, name: ItemPath = ()) -> dict[ItemPath, Module]:
    """Reads the module `name` and its descendants."""
    base = source_directory.joinpath(*name)
    candidates = [base.with_suffix(".rs"), base / "mod.rs", base / "lib.rs", base / "main.rs"]
    text = next(file for file in candidates if file.exists()).read_text()
    code = TEST_ITEM.sub("", COMMENT_OR_LITERAL.sub("", text))
    leaves = [leaf for tree in USE.findall(code) for leaf in parse_use_tree(tree)]
    module = Module(dict(leaves), {path for _, path in leaves})
    for path in re.findall(r"(?<![\w:])\w+(?:::\w+)+", USE.sub("", code)):
        module.paths.add(tuple(path.split("::")))
    modules = {name: module}
    for child in re.findall(r"^(?:pub\S* )?mod (\w+);", code, re.MULTILINE):
        modules |= read_modules(source_directory, (*name, child))
    return modules


def resolve_path(modules: dict[ItemPath, Module], scope: ItemPath, path: ItemPath) -> ItemPath:
    """Returns the module that defines `path`, as seen from the module `scope`."""
    if not path:
        return scope
    first, rest = path[0], path[1:]
    keywords = {"crate": (), "self": scope, "super": scope[:-1]}
    if first in keywords:
        return resolve_path(modules, keywords[first], rest)
    if (*scope, first) in modules:
        return resolve_path(modules, (*scope, first), rest)
    target = modules[scope].aliases.get(first)
    if target and target[0] != first:
        return resolve_path(modules, scope, target + rest)
    return scope


def build_graph(modules: dict[ItemPath, Module]) -> Graph:
    """Attributes each import to the two siblings below the nearest common ancestor."""
    graph: Graph = defaultdict(lambda: defaultdict(set))
    for name, module in modules.items():
        for path in module.paths:
            target = resolve_path(modules, name, path)
            for depth, (left, right) in enumerate(zip(name, target, strict=False), start=1):
                if left != right:
                    graph[name[:depth]][target[:depth]].add(path[-1])
                    break
    return graph


def find_cycles(graph: Graph) -> set[frozenset[ItemPath]]:
    """Returns the strongly connected components that have more than one module."""
    reachable: dict[ItemPath, set[ItemPath]] = {}
    for start in graph:
        reachable[start] = set()
        pending = [start]
        while pending:
            imported = graph.get(pending.pop(), {}).keys() - reachable[start]
            reachable[start] |= imported
            pending += imported
    return {
        frozenset(other for other in targets if start in reachable.get(other, ()))
        for start, targets in reachable.items()
        if start in targets
    }


def main() -> int:
    """Prints the imports inside each cycle."""
    status = 0
    for crate in [Path(argument) for argument in sys.argv[1:]] or sorted(Path("crates").iterdir()):
        graph = build_graph(read_modules(crate / "src"))
        for cycle in sorted(map(sorted, find_cycles(graph))):
            status = 1
            print(f"{crate}: import cycle among {len(cycle)} modules")
            for name in cycle:
                for target in sorted(graph[name].keys() & cycle):
                    items = ", ".join(sorted(graph[name][target]))
                    print(f"  {'::'.join(name)} -> {target[-1]}: {items}")
    return status


if __name__ == "__main__":
    sys.exit(main())
