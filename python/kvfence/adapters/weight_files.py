"""The digest of a model's files, with evidence that they did not change between the load and the hash.

The evidence is the status change time (ctime), which every write, rename and link sets and which no
program can set back. It must precede the start of the load, for each file and along its path. A mount
sets no ctime and a new entry can hide a rename, so the hashed inodes must also be those of `opened_files`.
"""

import json
import os
import re
import stat
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from kvfence.adapters.common import compute_digest
from kvfence.adapters.opened_files import FileId, OpenedFile, get_file_id
from kvfence.adapters.weights import CHUNK_BYTES, hash_chunks

_WEIGHT_SUFFIXES = (".safetensors", ".bin", ".pt", ".pth", ".gguf")
# Engines read quantization parameters and model code from these.
_DESCRIPTION_SUFFIXES = (".json", ".py")
# These do not affect the state, and hosts differ in which of them they have downloaded.
_IGNORED_NAME_PATTERN = re.compile(r"\..*|.*(token|vocab|tekken|chat_template|generation_config).*\.json")
_HUB_SNAPSHOT_PATTERN = re.compile(r".*/models--[^/]+/snapshots/[0-9a-f]{40}")
_GGUF_SHARD_PATTERN = re.compile(r"(.*)-(\d+)-of-(\d+)\.gguf")


def get_process_start_time_ns() -> int:
    """Return the Unix time of this process's start, for engines that load the model after it."""
    start_ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    age_ns = time.clock_gettime_ns(time.CLOCK_BOOTTIME) - start_ticks * 10**9 // os.sysconf("SC_CLK_TCK")
    return time.time_ns() - age_ns


class FileStates(NamedTuple):
    """The result of `read_file_states`. Both fields are empty if the model does not exist."""

    # The `get_file_id` of each file of a local model, or the path of a Hub snapshot.
    files: object
    # The ctime of each directory and symbolic link on the path of a local model.
    path_ctimes_ns: dict[Path, int]


def read_file_states(model: str, revision: str | None = None, hub_directory: str | None = None) -> FileStates:
    """Return the present states. The parameters are those of `compute_files_digest`."""
    try:
        if not (root := Path(model).absolute()).exists():
            return FileStates(_find_hub_snapshot(model, revision, hub_directory, start_ns=sys.maxsize), {})
        statuses = {name: path.stat() for name, path in _list_model_files(root).items()}
        path_ctimes_ns = {
            path: path.lstat().st_ctime_ns for path in (*_iterate_path_entries(root), Path("/"))
        }
    except (ImportError, OSError, ValueError):
        return FileStates({}, {})
    return FileStates(_describe_statuses(statuses), path_ctimes_ns)


def compute_files_digest(
    model: str,
    load_start_time_ns: int,
    *,
    revision: str | None = None,
    hub_directory: str | None = None,
    initial_states: FileStates | None = None,
    opened_files: Sequence[set[OpenedFile]] = (),
    may_be_unused: bool = False,
) -> str:
    """Return a digest of the names and all bytes of the files that an engine loaded for `model`.

    `model` is a directory, a file, or a Hub repository that is in the local cache (`hub_directory`) at
    `revision`. `load_start_time_ns` is a Unix time before the engine's first access to the weights. Raises
    `ValueError` if a file or its path has changed since then. The digest does not depend on the location.

    `initial_states` is a result of `read_file_states` from before the load. It needs no clock, and also
    reveals a mount over the path and each renamed directory.

    `opened_files` has a result of `record_opened_files` for each process that loaded this copy of the model.
    Each must include one of its weight files, unless `may_be_unused`.
    """
    root = Path(model).absolute()
    if not root.exists():
        root = _find_hub_snapshot(model, revision, hub_directory, load_start_time_ns)
        # The engine downloads a snapshot that is not in the cache.
        if initial_states and not initial_states.files:
            initial_states = None
    initial_ctimes_ns = initial_states.path_ctimes_ns if initial_states else {}
    files = _list_model_files(root)
    statuses = {name: path.stat() for name, path in files.items()}
    sizes = {name: status.st_size for name, status in statuses.items()}
    hashed_files = {name: OpenedFile(str(path), get_file_id(statuses[name])) for name, path in files.items()}
    chunks = [
        (hashed_files[name], offset) for name, size in sizes.items() for offset in range(0, size, CHUNK_BYTES)
    ]
    content_digest = hash_chunks(chunks, _read_chunk)
    # Checked last, so that the evidence also covers the time of hashing.
    if _HUB_SNAPSHOT_PATTERN.fullmatch(str(root)):
        # The engine may itself have downloaded a commit's files. The Hub client links each to an immutable
        # blob, so only files that another program put there can have changed.
        changeable_paths = [path for path in files.values() if not path.is_symlink()]
    else:
        changeable_paths = list(files.values())
        # This also detects a file that was loaded and then removed.
        _require_unchanged(root, not _has_new_ctime(root.resolve(), load_start_time_ns, initial_ctimes_ns))
    for path in changeable_paths:
        _check_path(path, load_start_time_ns, initial_ctimes_ns)
    if initial_states is not None:
        _require_unchanged(root, initial_states.files in (root, _describe_statuses(statuses)))
        _require_unchanged(
            root, initial_states.files == read_file_states(model, revision, hub_directory).files
        )
    selections = {_check_opened_files(root, hashed_files, each.copy()) for each in opened_files}
    if () in selections and not may_be_unused:
        raise ValueError(
            f"the engine opened no weight file of {root}, so kvfence cannot tell which weights were loaded: "
            "restart the engine with the default load format"
        )
    # An engine selects files from a listing of the directory, which a mount can also change.
    selections -= {(), tuple(filter(_is_weight_name, files))}
    return compute_digest(sizes, content_digest, *sorted(selections))


def _check_opened_files(
    root: Path, hashed_files: dict[str, OpenedFile], opened_files: set[OpenedFile]
) -> tuple[str, ...]:
    """Return the names of the opened weight files. Raise `ValueError` if a model file was not hashed."""
    # An engine may resolve symbolic links first.
    aliases = {name: _list_aliases(each.path) for name, each in hashed_files.items()}
    expected_ids = {path: hashed_files[name].file_id for name, paths in aliases.items() for path in paths}
    directories = _list_aliases(str(root))
    for path, file_id in opened_files:
        directory, name = os.path.split(path)
        if path in expected_ids or (directory in directories and _is_model_file_name(name)):
            _require_unchanged(Path(path), file_id == expected_ids.get(path))
    opened_paths = {each.path for each in opened_files}
    return tuple(name for name, paths in aliases.items() if _is_weight_name(name) and paths & opened_paths)


def _list_aliases(path: str) -> set[str]:
    directory, name = os.path.split(path)
    return {os.path.abspath(path), os.path.join(os.path.realpath(directory), name), os.path.realpath(path)}


def _is_weight_name(name: str) -> bool:
    """`name` is a key of `_list_model_files`, which has no suffix unless the model is a directory."""
    return not name.endswith(_DESCRIPTION_SUFFIXES)


def _is_model_file_name(name: str) -> bool:
    has_suffix = name.endswith(_WEIGHT_SUFFIXES + _DESCRIPTION_SUFFIXES)
    return has_suffix and not _IGNORED_NAME_PATTERN.fullmatch(name)


def _describe_statuses(statuses: dict[str, os.stat_result]) -> dict[str, FileId]:
    return {name: get_file_id(each) for name, each in statuses.items()}


def _find_hub_snapshot(name: str, revision: str | None, hub_directory: str | None, start_ns: int) -> Path:
    from huggingface_hub import constants

    if os.environ.get("VLLM_USE_MODELSCOPE", "").strip().lower() in ("1", "true"):
        raise ValueError(
            f"kvfence cannot hash the weights of {name!r}: with VLLM_USE_MODELSCOPE they do not come from "
            "the Hub cache; load the model from a local directory"
        )
    repository = Path(hub_directory or constants.HF_HUB_CACHE, f"models--{name.replace('/', '--')}")
    commit = revision or "main"
    if (reference := repository.absolute() / "refs" / commit).is_file():
        commit = reference.read_text().strip()
        # With only one commit in the cache, the engine cannot have loaded another.
        if len(list(repository.glob("snapshots/*"))) > 1:
            _check_path(reference, start_ns, {})
    if not (snapshot := repository.absolute() / "snapshots" / commit).is_dir():
        raise ValueError(
            f"kvfence cannot hash the weights of {name!r}: neither that path nor {snapshot} exists; "
            "load the model from a local directory or from the Hub"
        )
    return snapshot


def _list_model_files(root: Path) -> dict[str, Path]:
    return _list_files(root) if root.is_dir() else _list_shards(root)


def _list_files(directory: Path) -> dict[str, Path]:
    names = {path.name for path in directory.iterdir() if _is_model_file_name(path.name) and path.is_file()}
    # An index may name files in subdirectories.
    for index_path in directory.glob("*.index.json"):
        indexed_names = set(json.loads(index_path.read_bytes()).get("weight_map", {}).values())
        names.update(name for name in indexed_names if (directory / name).is_file())
    if not any(name.endswith(_WEIGHT_SUFFIXES) for name in names):
        raise ValueError(
            f"kvfence cannot hash the weights: {directory} has no file that ends in one of "
            f"{_WEIGHT_SUFFIXES}; load the model from such files"
        )
    return {name: directory / name for name in sorted(names)}


def _list_shards(path: Path) -> dict[str, Path]:
    """An engine that is given one file of a split GGUF model loads all of them."""
    if not (match := _GGUF_SHARD_PATTERN.fullmatch(path.name)):
        return {"": path}
    stem, own_number, count = match.groups()
    numbers = [str(index + 1).zfill(len(own_number)) for index in range(int(count))]
    return {number: path.with_name(f"{stem}-{number}-of-{count}.gguf") for number in numbers}


def _read_chunk(chunk: tuple[OpenedFile, int]) -> bytes:
    (path, file_id), offset = chunk
    # `record_opened_files` ignores a descriptor, so this does not count as a read by the engine.
    with open(os.open(path, os.O_RDONLY), "rb") as file:
        _require_unchanged(Path(path), get_file_id(os.fstat(file.fileno())) == file_id)
        file.seek(offset)
        return file.read(CHUNK_BYTES)


def _has_new_ctime(path: Path, start_ns: int, initial_ctimes_ns: dict[Path, int]) -> bool:
    """The comparison with `initial_ctimes_ns` also holds if a file server's clock lags."""
    ctime_ns = path.lstat().st_ctime_ns
    return ctime_ns >= start_ns or ctime_ns != initial_ctimes_ns.get(path, ctime_ns)


def _check_path(path: Path, start_ns: int, initial_ctimes_ns: dict[Path, int]) -> None:
    def has_new_ctime(entry: Path) -> bool:
        return _has_new_ctime(entry, start_ns, initial_ctimes_ns)

    # On overlayfs, a file can have another device than its directory.
    device = path.resolve().parent.stat().st_dev
    for entry in _iterate_path_entries(path):
        status = entry.lstat()
        if has_new_ctime(entry):
            _require_unchanged(
                entry, stat.S_ISDIR(status.st_mode) and not _may_be_renamed(entry, device, has_new_ctime)
            )


def _may_be_renamed(directory: Path, device: int, has_new_ctime: Callable[[Path], bool]) -> bool:
    """Tell a rename from a new entry: both set the ctime of `directory`. The model is on `device`."""
    status, parent_status = directory.stat(), directory.parent.stat()
    # A rename also sets the ctime of the new parent. A mount point cannot be renamed.
    if not has_new_ctime(directory.parent) or parent_status.st_dev != status.st_dev:
        return False
    # A new entry sets both times, and hides an earlier rename. That is accepted only where parents change at
    # every start: in a shared temporary directory, and in a container's home above the model's volume.
    if parent_status.st_mode & stat.S_ISVTX or status.st_dev != device:
        return status.st_ctime_ns != status.st_mtime_ns
    return True


def _iterate_path_entries(path: Path) -> Iterator[Path]:
    """Yield each directory, symbolic link and file that the resolution of the absolute `path` visits."""
    for entry in (path, *path.parents[:-1]):
        yield entry.parent.resolve() / entry.name
        if entry.is_symlink():
            yield from _iterate_path_entries(entry.parent.resolve() / entry.readlink())


def _require_unchanged(path: Path, is_unchanged: bool) -> None:
    if not is_unchanged:
        raise ValueError(
            f"{path} changed after the engine started to load the model, so kvfence cannot tell which "
            "weights were loaded: restart the engine, and let nothing write to that path during its start"
        )
