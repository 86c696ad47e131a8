"""Fail if modules of a crate, or of the Python package, import each other in a cycle.

A Rust module includes its submodules, so only siblings are compared. Re-exports are followed,
and tests are left out.
"""

import ast
import itertools
import re
import sys
from collections import defaultdict, deque
from collections.abc import Iterator
from pathlib import Path

ModulePath = tuple[str, ...]
# For each module, the modules that it imports, with one file that does so.
Graph = dict[ModulePath, dict[ModulePath, Path]]

_IGNORED_TEXT = re.compile(
    r"""//[^\n]*|r\#".*?"\#|'\\?"'|"(?:\\.|[^"\\])*"|^\#\[cfg\(test\)\]\n(?:pub\S*\ )?mod\ \w+\ \{.*?^\}""",
    re.DOTALL | re.MULTILINE,
)
_USE_DECLARATION = re.compile(r"\buse\s+([^;<]+);")
_INLINE_PATH = re.compile(r"\b(?:crate|super)(?:::\w+)+")


def expand_use_tree(tree: str) -> Iterator[ModulePath]:
    """Yield each path of a `use` declaration, such as `a::{b, c::{d, e}}`."""
    prefixes: list[ModulePath] = [()]
    path: ModulePath = ()
    for token in re.findall(r"\w+|[{},]", re.sub(r"\sas\s+\w+", "", tree) + ","):
        if token == "{":
            prefixes.append(prefixes[-1] + path)
        elif token not in ",}":
            path += (token,)
            continue
        elif path:
            yield tuple(name for name in prefixes[-1] + path if name != "self")
        if token == "}":
            prefixes.pop()
        path = ()


def resolve_path(module: ModulePath, path: ModulePath) -> ModulePath:
    """Return the absolute form of `path`, which is written in `module`."""
    if path[0] == "crate":
        return path[1:]
    parent_count = path.count("super")
    return module[: len(module) - parent_count] + path[parent_count:]


def build_rust_graph(source_directory: Path) -> Graph:
    files: dict[ModulePath, Path] = {}
    for file in sorted(source_directory.rglob("*.rs")):
        parts = file.relative_to(source_directory).with_suffix("").parts
        if not {"tests", "test_support"} & set(parts):
            files[parts[:-1] if parts[-1] in ("lib", "main", "mod") else parts] = file
    imports: dict[ModulePath, list[ModulePath]] = {}
    aliases: dict[ModulePath, ModulePath] = {}
    for module, file in files.items():
        text = _IGNORED_TEXT.sub("", file.read_text())
        used = [path for tree in _USE_DECLARATION.findall(text) for path in expand_use_tree(tree)]
        aliases |= {(*module, path[-1]): resolve_path(module, path) for path in used}
        inline = [tuple(path.split("::")) for path in _INLINE_PATH.findall(_USE_DECLARATION.sub("", text))]
        imports[module] = [resolve_path(module, path) for path in used + inline]

    def find_module(path: ModulePath) -> ModulePath:
        length = next(length for length in range(len(path), -1, -1) if path[:length] in files)
        alias = aliases.get(path[: length + 1], path)
        return path[:length] if alias == path else find_module(alias)

    graph: Graph = defaultdict(dict)
    for module, paths in imports.items():
        for target in map(find_module, paths):
            pairs = enumerate(zip(module, target, strict=False), start=1)
            if depth := next((depth for depth, (left, right) in pairs if left != right), None):
                graph[module[:depth]][target[:depth]] = files[module]
    return graph


def build_python_graph(package_directory: Path) -> Graph:
    files: dict[ModulePath, Path] = {}
    for file in sorted(package_directory.rglob("*.py")):
        parts = file.relative_to(package_directory.parent).with_suffix("").parts
        files[parts[:-1] if parts[-1] == "__init__" else parts] = file
    graph: Graph = defaultdict(dict)
    for module, file in files.items():
        for node in ast.walk(ast.parse(file.read_bytes())):
            if isinstance(node, ast.Import):
                targets = [tuple(alias.name.split(".")) for alias in node.names]
            elif isinstance(node, ast.ImportFrom):
                package = (
                    file.relative_to(package_directory.parent).parts[: -node.level] if node.level else ()
                )
                base = package + (tuple(node.module.split(".")) if node.module else ())
                targets = [path if (path := (*base, alias.name)) in files else base for alias in node.names]
            else:
                continue
            graph[module] |= {target: file for target in targets if target in files and target != module}
    return graph


def find_shortest_cycle(graph: Graph) -> list[ModulePath] | None:
    """Return the modules of a cycle, with the first one repeated at the end."""
    routes = deque([module] for module in sorted(graph))
    visited_pairs: set[tuple[ModulePath, ModulePath]] = set()
    while routes:
        route = routes.popleft()
        for target in graph.get(route[-1], {}):
            if target == route[0]:
                return [*route, target]
            if (route[0], target) not in visited_pairs:
                visited_pairs.add((route[0], target))
                routes.append([*route, target])
    return None


def take_cycles(graph: Graph) -> Iterator[str]:
    """Describe cycles, and remove their edges from `graph`, until it has none."""
    while cycle := find_shortest_cycle(graph):
        edges = itertools.pairwise(cycle)
        yield ", ".join(f"{graph[source].pop(target)} imports {target[-1]}" for source, target in edges)


def main() -> None:
    graphs = [build_rust_graph(path.parent / "src") for path in sorted(Path().glob("*/kvfence*/Cargo.toml"))]
    if not graphs:
        sys.exit("found no crate; run this script in the repository's root")
    graphs.append(build_python_graph(Path("python/kvfence")))
    cycles = [cycle for graph in graphs for cycle in take_cycles(graph)]
    if cycles:
        sys.exit("\n".join(f"import cycle: {cycle}" for cycle in cycles))


if __name__ == "__main__":
    main()
