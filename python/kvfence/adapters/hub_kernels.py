"""Describes the layers that the package `kernels` has replaced in a transformers model.

Once it is installed, it wraps some `forward` methods. `use_kernels=True` then replaces the `forward` of
modules, and of function objects that the modules hold outside `modules()`.
"""

import importlib.metadata
import sys
from collections.abc import Iterable, Sequence
from pathlib import Path
from types import MethodType
from typing import Any

from kvfence.adapters.common import compute_digest
from kvfence.adapters.weights import hash_chunk_groups

PACKAGE_NAME = "kernels"


def list_kernel_functions(modules: Iterable[Any]) -> list[Any]:
    """Return the function objects of `modules`. Each is a `torch.nn.Module`."""
    return [each for module in modules for each in vars(module).get("_kernel_funcs", {}).values()]


def has_kernel(module: Any) -> bool:
    """Return whether `kernels` has replaced the `forward` of `module`."""
    return "_kernel_repo" in vars(module) and isinstance(vars(module).get("forward"), MethodType)


def find_forward_package(forward: Any) -> str:
    """Return the package whose code `forward` runs, apart from wrappers of `kernels`."""
    # `functools.wraps` hides the `__module__` of a patched method, but not its globals.
    package = str(getattr(forward, "__globals__", {}).get("__name__", "unknown")).partition(".")[0]
    if package == PACKAGE_NAME and hasattr(forward, "__wrapped__"):
        return find_forward_package(forward.__wrapped__)
    return package


def describe_kernels(modules: Sequence[Any]) -> str:
    """Return an identity field with the code of each kernel: a repository's version is a moving branch."""
    functions = {index: each.forward.__func__ for index, each in enumerate(modules) if has_kernel(each)}
    if not functions:
        return "none"
    digests = {function: _hash_source(function) for function in set(functions.values())}
    return compute_digest(
        importlib.metadata.version(PACKAGE_NAME),
        [(index, function.__qualname__, digests[function]) for index, function in functions.items()],
    )


def _hash_source(function: Any) -> str:
    """Hash the files of the package that defines `function`, which include its compiled operators."""
    package = sys.modules.get(function.__module__.partition(".")[0])
    paths = [
        path
        for directory in getattr(package, "__path__", ())
        for path in sorted(Path(directory).rglob("*"))
        if path.is_file() and "__pycache__" not in path.parts
    ]
    return hash_chunk_groups([paths or [Path(function.__code__.co_filename)]], Path.read_bytes)[0]
