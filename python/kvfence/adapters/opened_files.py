"""Passes the descriptor of each file that an engine opens during a load to an observer."""

import builtins
import functools
import os
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from types import ModuleType
from typing import Any, Self

from kvfence.adapters.held_files import get_descriptor_path

# These functions of vLLM and SGLang pass a list of paths to native code.
_NATIVE_ITERATOR_NAMES = ("fastsafetensors_weights_iterator", "runai_safetensors_weights_iterator")

Observer = Callable[[str, int, bool], None]
"""Takes the absolute path, the descriptor, and whether a reader of tensors gets it. It must not raise."""


@contextmanager
def observe_opened_files(observer: Observer) -> Iterator[None]:
    """Call `observer` for each file that `open` or a weight loader opens, before any read."""
    import safetensors

    original_open = builtins.open
    # A forked child must not call the observer, whose lock another thread may have held.
    recording_process_id: int | None = os.getpid()

    def open_tensor_file(path: Any) -> Any:
        stream = original_open(path, "rb")
        if recording_process_id == os.getpid():
            observer(os.path.abspath(path), stream.fileno(), True)
        return stream

    @functools.wraps(original_open)
    def open_and_record(file: Any, *arguments: Any, **keywords: Any) -> Any:
        stream = original_open(file, *arguments, **keywords)
        # A module that is imported during the load can keep a reference to this function.
        # A write-only stream, as in a Hub download, loads nothing.
        is_path = isinstance(file, str | bytes | os.PathLike)
        if recording_process_id == os.getpid() and is_path and stream.readable():
            observer(os.path.abspath(os.fsdecode(file)), stream.fileno(), False)
        return stream

    replacements: list[tuple[str, object, object]] = [
        ("open", original_open, open_and_record),
        ("safe_open", safetensors.safe_open, _wrap_safe_open(safetensors.safe_open, open_tensor_file)),
    ]
    for name in _NATIVE_ITERATOR_NAMES:
        functions = {namespace[name] for namespace in _list_namespaces() if name in namespace}
        replacements += [
            (name, function, _wrap_native_iterator(function, open_tensor_file)) for function in functions
        ]
    try:
        for name, original, wrapper in replacements:
            _replace_global(name, original, wrapper)
        yield
    finally:
        recording_process_id = None
        for name, original, wrapper in replacements:
            _replace_global(name, wrapper, original)


def _list_namespaces() -> list[dict[str, Any]]:
    # `vars` would import a lazy module.
    modules = [each for each in sys.modules.copy().values() if issubclass(type(each), ModuleType)]
    return [object.__getattribute__(module, "__dict__") for module in modules]


def _replace_global(name: str, old_value: object, new_value: object) -> None:
    """Cover each module that has imported `old_value` by name."""
    for namespace in _list_namespaces():
        if namespace.get(name) is old_value:
            namespace[name] = new_value


def _wrap_safe_open(safe_open: Callable[..., Any], open_file: Callable[[Any], Any]) -> type:
    class SafeOpen:
        """`safetensors.safe_open` on a file from `open_file`, because it opens its path in native code."""

        def __init__(self, filename: Any, *arguments: Any, **keywords: Any) -> None:
            with ExitStack() as stack:
                stream = stack.enter_context(open_file(filename))
                self._reader = safe_open(get_descriptor_path(stream.fileno()), *arguments, **keywords)
                self._stack = stack.pop_all()

        def __enter__(self) -> Self:
            self._stack.enter_context(self._reader)
            return self

        def __exit__(self, *exception: object) -> None:
            self._stack.close()

        def __getattr__(self, name: str) -> Any:
            return getattr(self._reader, name)

    return SafeOpen


def _wrap_native_iterator(
    iterate_weights: Callable[..., Iterator[Any]], open_file: Callable[[Any], Any]
) -> Callable[..., Iterator[Any]]:
    @functools.wraps(iterate_weights)
    def iterate_linked_weights(
        hf_weights_files: list[str], *arguments: Any, **keywords: Any
    ) -> Iterator[Any]:
        with tempfile.TemporaryDirectory(prefix="kvfence-") as link_directory, ExitStack() as stack:
            links = {}
            # The other entries are URLs of an object store.
            for path in {each for each in hf_weights_files if "://" not in each}:
                # The ranks sort the paths to divide the files, so each link keeps its file's name.
                link = Path(link_directory + os.path.abspath(path))
                link.parent.mkdir(parents=True, exist_ok=True)
                link.symlink_to(get_descriptor_path(stack.enter_context(open_file(path)).fileno()))
                links[path] = str(link)
            paths = [links.get(each, each) for each in hf_weights_files]
            yield from iterate_weights(paths, *arguments, **keywords)

    return iterate_linked_weights
