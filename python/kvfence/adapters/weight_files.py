"""The digest of the files from which an engine loaded a model, read through the engine's own descriptors.

A path only names a file in the digest. No byte is read through it, so a mount, a rename or a download cannot
make the digest describe other weights.
"""

import hashlib
import os
import re
import resource
import sys
import threading
from collections.abc import Callable, Collection, Sequence
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any, NamedTuple

import torch

from kvfence.adapters.common import compute_digest
from kvfence.adapters.held_files import HeldFile, UnverifiedWeightsError, WriteMonitor
from kvfence.adapters.opened_files import observe_opened_files
from kvfence.adapters.weights import hash_chunk_groups

# A file with one of these suffixes counts wherever it is.
_TENSOR_SUFFIXES = (".safetensors", ".gguf")
# The caches of compilers also use the others.
_WEIGHT_SUFFIXES = (*_TENSOR_SUFFIXES, ".bin", ".pt", ".pth")
# These count even if the load does not open them, because a front end reads them earlier.
_DESCRIPTION_PATTERN = re.compile(r"(config|params|[^.]*quant.*)\.json|[^.].*\.py")
# Any other JSON file counts if the load opens it, except for these, which do not affect the state.
_IGNORED_NAME_PATTERN = re.compile(r"\..*|.*(token|vocab|tekken|chat_template|generation_config).*\.json")
# The source index of a file outside all sources.
_NO_SOURCE = -1

Gather = Callable[[Any], list[Any]]
"""Takes this rank's value, and returns the values of all ranks."""


class WeightSource(NamedTuple):
    """`model` is a directory, a file, or a Hub repository at `revision` in the cache `hub_directory`."""

    model: str
    revision: str | None = None
    hub_directory: str | None = None
    # Whether the engine may leave it unread.
    is_optional: bool = False


class _FileKey(NamedTuple):
    source_index: int
    # Relative to the source. It is empty if the source is a file, and absolute with `_NO_SOURCE`.
    name: str
    # Counts the distinct files that the engine has opened under this name.
    version: int


class ModelFiles:
    """Holds the files of `sources` that one process reads. Call `close` after `compute_digest`."""

    def __init__(self, sources: Sequence[WeightSource]) -> None:
        self.sources = sources
        self._monitor = WriteMonitor()
        self._lock = threading.RLock()
        self._files: dict[_FileKey, HeldFile] = {}
        self._loaded_indices: set[int] = set()
        self._error: Exception | None = None
        # By path: the indices of the sources that it has stood for.
        self._roots: dict[str, set[int]] = {}
        self._add_roots("")

    def record_load(self) -> AbstractContextManager[None]:
        """Return the context in which the engine must load the model."""
        return observe_opened_files(self._observe_file)

    def open_present_files(self) -> None:
        """Hold all weight files of the sources. It replaces `record_load` where no engine loads them."""
        for source in self.sources:
            if not (root := Path(source.model)).exists():
                from huggingface_hub import snapshot_download

                options: dict[str, Any] = {"revision": source.revision, "cache_dir": source.hub_directory}
                root = Path(snapshot_download(source.model, local_files_only=True, **options))
            for path in root.iterdir() if root.is_dir() else [root]:
                if path == root or path.name.endswith(_WEIGHT_SUFFIXES):
                    with path.open("rb") as stream:
                        self._observe_file(os.path.abspath(path), stream.fileno(), True)

    def compute_digest(
        self, gather: Gather = lambda value: [value], rank: int = 0, indices: Collection[int] | None = None
    ) -> str:
        """Return a digest of the names and bytes of the files of all ranks, but not of their location.

        All ranks must call this. One of them reads each file, and all raise `UnverifiedWeightsError` if one
        cannot prove that it loaded those bytes. `indices` selects some of the sources.
        """
        selection = {_NO_SOURCE, *range(len(self.sources))} if indices is None else indices
        with self._lock:
            files = {key: file for key, file in self._files.items() if key.source_index in selection}
        ids_by_rank = _run_on_ranks(gather, lambda: self._list_file_ids(files, selection))
        own_ids = ids_by_rank[rank]
        earlier_ids = {each for ids in ids_by_rank[:rank] for each in ids.values()}
        own_files = {own_ids[key]: file for key, file in files.items() if own_ids[key] not in earlier_ids}
        results = _run_on_ranks(gather, lambda: _hash_files(own_files))
        digests_by_id = {file_id: digest for result in results for file_id, digest in result.items()}
        digests = {key: digests_by_id[own_ids[key]] for key in files}
        # Each rank's proof covers the time from its own `open` to the end of every rank's hash.
        return compute_digest(_run_on_ranks(gather, lambda: _combine_digests(files, digests)))

    def close(self, cause: str = "the model's files are no longer open") -> None:
        """Release the files. A later `compute_digest` raises with `cause`, on all ranks."""
        with self._lock:
            self._error = UnverifiedWeightsError(cause)
            for file in self._files.values():
                file.close()
            self._monitor.close()

    def _observe_file(self, path: str, descriptor: int, has_tensors: bool) -> None:
        with self._lock:
            try:
                if self._error is None:
                    self._add_file(path, descriptor, has_tensors or path.endswith(_TENSOR_SUFFIXES))
            except Exception as error:
                # The load must continue, and may need the descriptors.
                self.close(str(error))

    def _add_file(self, path: str, descriptor: int, has_tensors: bool) -> None:
        directory, name = os.path.split(path)
        if has_tensors or name.endswith(_WEIGHT_SUFFIXES) or path in self._roots:
            self._add_roots(path)
            roots = [each for each in (path, *map(str, Path(path).parents)) if each in self._roots]
            if roots:
                self._hold_weights(roots[0], path, descriptor)
            elif has_tensors:
                self._hold_file(_NO_SOURCE, path, path, descriptor)
        elif name.endswith(".json") and not _IGNORED_NAME_PATTERN.fullmatch(name):
            self._add_roots(path)
            for index in self._roots.get(directory, ()):
                self._hold_file(index, name, path, descriptor)

    def _add_roots(self, path: str) -> None:
        """An engine may resolve symbolic links first, and selects a Hub repository's snapshot by itself."""
        for index, source in enumerate(self.sources):
            repository = re.escape(f"models--{source.model.replace('/', '--')}")
            snapshots = re.findall(f"^.*/{repository}/snapshots/[^/]+", path)
            for root in (os.path.abspath(source.model), os.path.realpath(source.model), *snapshots):
                self._roots.setdefault(root, set()).add(index)

    def _hold_weights(self, root: str, path: str, descriptor: int) -> None:
        for index in list(self._roots[root]):
            self._hold_file(index, path.removeprefix(root).lstrip("/"), path, descriptor)
            is_first_file = index not in self._loaded_indices
            self._loaded_indices.add(index)
            if is_first_file and path != root:
                for each in Path(root).iterdir():
                    if _DESCRIPTION_PATTERN.fullmatch(each.name) and each.is_file():
                        with os.fdopen(os.open(each, os.O_RDONLY), "rb") as stream:
                            self._hold_file(index, each.name, str(each), stream.fileno())

    def _hold_file(self, source_index: int, name: str, path: str, descriptor: int) -> None:
        descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        if len(self._files) >= descriptor_limit // 2:
            raise UnverifiedWeightsError(
                f"the model's files need more than half of the {descriptor_limit} descriptors of `ulimit -n`"
            )
        key, file = _FileKey(source_index, name, 0), HeldFile(path, descriptor, self._monitor)
        while key in self._files and not self._files[key].is_same_file(file):
            key = key._replace(version=key.version + 1)
        if self._files.setdefault(key, file) is not file:
            file.close()

    def _list_file_ids(
        self, files: dict[_FileKey, HeldFile], indices: Collection[int]
    ) -> dict[_FileKey, Any]:
        if self._error:
            raise UnverifiedWeightsError(str(self._error))
        for index, source in enumerate(self.sources):
            if index in indices and index not in self._loaded_indices and not source.is_optional:
                raise UnverifiedWeightsError(
                    f"the engine opened no weight file of {source.model!r} in a directory or in the Hub cache"
                )
        return {key: (key, file.get_global_id()) for key, file in files.items()}


def gather_from_group(value: Any, group: Any) -> list[Any]:
    """Return the `value` of each rank in `group`, a `GroupCoordinator` of vLLM or SGLang."""
    values = [value] * group.world_size
    if group.world_size > 1:
        torch.distributed.all_gather_object(values, value, group=group.cpu_group)
    return values


def _run_on_ranks(gather: Gather, compute_value: Callable[[], Any]) -> list[Any]:
    """Return each rank's value. A rank that fails still reaches the collective, and then all raise."""
    try:
        result = compute_value()
    except Exception as error:
        result = UnverifiedWeightsError(str(error))
    results = gather(result)
    for each in results:
        if isinstance(each, UnverifiedWeightsError):
            raise each
    return results


def _hash_files(files: dict[Any, HeldFile]) -> dict[Any, str]:
    chunk_groups = [file.list_chunks() for file in files.values()]
    digests = hash_chunk_groups(chunk_groups, lambda chunk: HeldFile.read_chunk(*chunk))
    return dict(zip(files, digests, strict=True))


def _combine_digests(files: dict[_FileKey, HeldFile], digests: dict[_FileKey, str]) -> str:
    entries = []
    for key, file in files.items():
        file.require_unwritten()
        if digests[key] != digests[key._replace(version=0)]:
            raise UnverifiedWeightsError(f"the engine opened {file.path} twice, with different contents")
        if key.version == 0:
            name = os.path.basename(key.name) if key.source_index == _NO_SOURCE else key.name
            entries.append((key.source_index, name, digests[key]))
    return compute_digest(sorted(entries), _hash_imported_model_code())


def _hash_imported_model_code() -> list[str]:
    """transformers imports a model's code before the load, from a copy that is named by its content."""
    modules = [each for name, each in sys.modules.copy().items() if name.startswith("transformers_modules.")]
    paths = [Path(each.__file__) for each in modules if each.__file__]
    return sorted(
        {hashlib.sha256(each.read_bytes()).hexdigest() for each in paths if "token" not in each.name}
    )
