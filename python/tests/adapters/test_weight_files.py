"""The digest of the files that an engine loaded, beside writes, downloads and changes of metadata."""

import builtins
import io
import json
import mmap
import os
import resource
import shutil
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

pytest.importorskip("transformers")

import safetensors
import torch
from safetensors import safe_open
from safetensors.torch import load, load_file, save_file

from kvfence.adapters.held_files import HeldFile, UnverifiedWeightsError, WriteMonitor
from kvfence.adapters.weight_files import ModelFiles, WeightSource
from kvfence.adapters.weights import CHUNK_BYTES

WEIGHTS = "model.safetensors"


def write_models(directory: Path) -> tuple[Path, Path]:
    """Return two directories, each with a model in `model`. Their only weights are 0 and 1."""
    for value, name in enumerate(("live", "next")):
        (model_directory := directory / name / "model").mkdir(parents=True)
        (model_directory / "config.json").write_text("{}")
        save_file({"weight": torch.tensor(value)}, model_directory / WEIGHTS)
        torch.save(torch.tensor(value), model_directory / "model.bin")
    return directory / "live", directory / "next"


@pytest.fixture
def model(tmp_path: Path) -> Path:
    return write_models(tmp_path)[0] / "model"


@pytest.fixture
def other_model(model: Path, tmp_path: Path) -> Path:
    return tmp_path / "next/model"


def runai_safetensors_weights_iterator(hf_weights_files: list[str]) -> Iterator[tuple[str, Any]]:
    """Has the name of the engines' function, and does not call `open` either."""
    for path in hf_weights_files:
        with io.FileIO(path) as file:
            yield from load(file.readall()).items()


def load_with_safe_open(directory: Path) -> Any:
    with safe_open(directory / WEIGHTS, framework="pt") as file:
        return file.get_tensor("weight")


LOADERS: dict[str, Callable[[Path], Any]] = {
    "safe_open": load_with_safe_open,
    "load_file": lambda directory: load_file(directory / WEIGHTS)["weight"],
    "native": lambda directory: dict(runai_safetensors_weights_iterator([f"{directory}/{WEIGHTS}"]))[
        "weight"
    ],
    "torch": lambda directory: torch.load(directory / "model.bin"),
}


def load_and_hash(
    path: Path,
    load_model: Callable[[Path], object] = load_with_safe_open,
    change_files: Callable[[], object] = lambda: None,
    name: str | None = None,
) -> str:
    """`change_files` runs between the load and the hash. `name` is that of a Hub repository."""
    with closing(ModelFiles([WeightSource(name or str(path))])) as files:
        with files.record_load():
            load_model(path)
        change_files()
        return files.compute_digest()


def set_stat_fields(monkeypatch: pytest.MonkeyPatch, **fields: int) -> None:
    """Make `os.stat` and `os.fstat` return `fields` for every file."""

    def wrap_stat(read_status: Callable[..., os.stat_result]) -> Callable[..., object]:
        def read_modified_status(*arguments: Any, **keywords: Any) -> object:
            status = read_status(*arguments, **keywords)
            actual_fields = {name: getattr(status, name) for name in dir(status) if name.startswith("st_")}
            return SimpleNamespace(**actual_fields | fields)

        return read_modified_status

    for name in ("stat", "fstat"):
        monkeypatch.setattr(os, name, wrap_stat(getattr(os, name)))


def change_mode(path: Path) -> None:
    """Return once the ctime differs, which advances only with the kernel's tick."""
    ctime_ns = path.stat().st_ctime_ns
    while path.stat().st_ctime_ns == ctime_ns:
        path.chmod(0o664)


def overwrite_and_restore(path: Path) -> None:
    """Do what `cp -p` does twice: only the ctime differs afterwards."""
    status, content = path.stat(), path.read_bytes()
    for data in (content[:-1] + b"\7", content):
        with path.open("r+b") as file:
            file.write(data)
    change_mode(path)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def write_through_mapping(path: Path) -> None:
    status = path.stat()
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[-1] = 7
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def test_digest_depends_on_each_chunk_but_not_on_the_location(tmp_path: Path) -> None:
    content, digests = bytes(CHUNK_BYTES + 1), []
    for index, data in enumerate((content, content, content[:-1] + b"\1", b"\1" + content[1:])):
        (tmp_path / f"{index}/shards").mkdir(parents=True)
        (tmp_path / f"{index}/shards/1.bin").write_bytes(data)
        digests.append(
            load_and_hash(tmp_path / str(index), lambda path: (path / "shards/1.bin").read_bytes())
        )
    assert digests[0] == digests[1]
    assert len(set(digests)) == 3


def test_digest_depends_on_the_selected_weight_files_but_not_on_their_path(
    model: Path, tmp_path: Path
) -> None:
    (link := tmp_path / "link").symlink_to(model)
    assert load_and_hash(link, lambda path: LOADERS["native"](path.resolve())) == load_and_hash(model)
    assert load_and_hash(link, LOADERS["torch"]) != load_and_hash(model)


@pytest.mark.parametrize(
    ("name", "is_opened", "is_covered"),
    [
        ("config.json", False, True),
        ("hf_quant_config.json", False, True),
        ("modeling.py", False, True),
        ("scales.json", True, True),
        ("READY.json", False, False),
        ("tokenizer.json", True, False),
    ],
)
def test_digest_covers_the_descriptions(model: Path, name: str, is_opened: bool, is_covered: bool) -> None:
    def load_model(directory: Path) -> None:
        if is_opened:
            json.loads((directory / name).read_text())
        load_with_safe_open(directory)

    digests = set()
    for content in ("1", "2"):
        (model / name).write_text(content)
        digests.add(load_and_hash(model, load_model))
    assert len(digests) == 1 + is_covered


def test_digest_covers_code_that_was_imported_before_the_load(
    model: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    digests = []
    for index, content in enumerate(("old", "old", "new")):
        (path := tmp_path / f"modeling_{index}.py").write_text(content)
        monkeypatch.setitem(sys.modules, "transformers_modules.model", SimpleNamespace(__file__=str(path)))
        digests.append(load_and_hash(model))
    assert digests[0] == digests[1] != digests[2]


def test_digest_covers_each_file_of_a_split_gguf_model(tmp_path: Path) -> None:
    first, second = (tmp_path / f"model-0000{number}-of-00002.gguf" for number in (1, 2))
    first.write_bytes(b"first")
    digests = set()
    for content in (b"old", b"new"):
        second.write_bytes(content)
        digests.add(load_and_hash(first, lambda _: (first.read_bytes(), second.read_bytes())))
    assert len(digests) == 2


@pytest.mark.parametrize(
    "change_files",
    [
        pytest.param(lambda model, _: [change_mode(each) for each in (model, *model.iterdir())], id="chmod"),
        pytest.param(lambda model, _: os.chown(model / WEIGHTS, -1, os.getgid()), id="chown"),
        pytest.param(
            lambda model, _: [(model / name).touch() for name in ("READY", "done.json")], id="marker"
        ),
        pytest.param(lambda model, _: (model / "copy").hardlink_to(model / WEIGHTS), id="link"),
        pytest.param(lambda model, other: (other / WEIGHTS).replace(model / WEIGHTS), id="replaced"),
        pytest.param(lambda model, other: (shutil.rmtree(model), other.rename(model)), id="directory"),
        pytest.param(lambda model, _: shutil.rmtree(model.parent), id="removed"),
    ],
)
def test_digest_describes_the_loaded_bytes_after_a_change(
    model: Path, other_model: Path, change_files: Any
) -> None:
    expected_digest = load_and_hash(model)
    assert load_and_hash(other_model) != expected_digest
    assert load_and_hash(model, change_files=lambda: change_files(model, other_model)) == expected_digest


@pytest.mark.parametrize(
    "write_file", [overwrite_and_restore, write_through_mapping, lambda path: os.truncate(path, 1)]
)
def test_write_in_place_is_detected_even_with_constant_timestamps(
    model: Path, monkeypatch: pytest.MonkeyPatch, write_file: Callable[[Path], None]
) -> None:
    fstat = os.fstat
    monkeypatch.setattr(
        os, "fstat", lambda each: os.stat_result(fstat(each), {"st_mtime_ns": 0, "st_ctime_ns": 0})
    )
    with pytest.raises(UnverifiedWeightsError, match=f"{WEIGHTS} .* while the engine started"):
        load_and_hash(model, change_files=lambda: write_file(model / WEIGHTS))


@pytest.mark.parametrize("is_remote", [False, True], ids=["no inotify", "another host"])
def test_write_that_inotify_misses_is_detected(
    model: Path, monkeypatch: pytest.MonkeyPatch, is_remote: bool
) -> None:
    expected_digest = load_and_hash(model)
    if is_remote:
        monkeypatch.setattr(WriteMonitor, "has_write", lambda *_: False)
        monkeypatch.setattr(HeldFile, "_is_local", lambda _: False)
    else:
        monkeypatch.setattr(WriteMonitor, "add_watch", lambda *_: None)
    assert load_and_hash(model) == expected_digest
    with pytest.raises(UnverifiedWeightsError, match="cannot be told from a write"):
        load_and_hash(model, change_files=lambda: overwrite_and_restore(model / WEIGHTS))


def test_write_during_the_hash_is_detected(model: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    read_chunk = HeldFile.read_chunk

    def write_and_read_chunk(file: HeldFile, offset: int) -> bytes:
        if file.path.endswith(WEIGHTS):
            write_through_mapping(model / WEIGHTS)
        return read_chunk(file, offset)

    monkeypatch.setattr(HeldFile, "read_chunk", write_and_read_chunk)
    with pytest.raises(UnverifiedWeightsError, match=f"{WEIGHTS} was written"):
        load_and_hash(model)


def test_two_files_under_one_name_must_have_equal_bytes(
    model: Path, other_model: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def load_twice(source: Path) -> None:
        load_with_safe_open(model)
        shutil.copyfile(source / WEIGHTS, model / "download").replace(model / WEIGHTS)
        load_with_safe_open(model)

    assert load_and_hash(model, lambda _: load_twice(model)) == load_and_hash(model)
    set_stat_fields(monkeypatch, st_dev=1, st_ino=1, st_ctime_ns=0, st_mtime_ns=0)
    monkeypatch.setattr(shutil, "_samefile", lambda *_: False)
    with pytest.raises(UnverifiedWeightsError, match="twice, with different contents"):
        load_and_hash(model, lambda _: load_twice(other_model))


def hash_on_ranks(rank_files: list[ModelFiles]) -> list[object]:
    """Return the digest or the error of each rank."""
    barrier, values = threading.Barrier(len(rank_files), timeout=60), [None] * len(rank_files)

    def hash_rank(rank: int) -> object:
        def gather(value: Any) -> list[Any]:
            values[rank] = value
            barrier.wait()
            result = list(values)
            barrier.wait()
            return result

        try:
            return rank_files[rank].compute_digest(gather, rank)
        except UnverifiedWeightsError as error:
            return error

    with ThreadPoolExecutor(len(rank_files)) as executor:
        return list(executor.map(hash_rank, range(len(rank_files))))


def load_on_rank(directory: Path) -> ModelFiles:
    files = ModelFiles([WeightSource(str(directory))])
    with files.record_load():
        load_with_safe_open(directory)
    return files


def test_ranks_read_a_common_file_once_and_cover_each_other(
    model: Path, other_model: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    read_paths, read_chunk = [], HeldFile.read_chunk
    monkeypatch.setattr(
        HeldFile, "read_chunk", lambda file, offset: read_paths.append(file.path) or read_chunk(file, offset)
    )
    (common_digest,) = set(hash_on_ranks([load_on_rank(model), load_on_rank(model)]))
    assert read_paths.count(str(model / WEIGHTS)) == 1
    first_rank = load_on_rank(model)
    (other_model / WEIGHTS).replace(model / WEIGHTS)
    (mixed_digest,) = set(hash_on_ranks([first_rank, load_on_rank(model)]))
    assert isinstance(common_digest, str)
    assert isinstance(mixed_digest, str)
    assert mixed_digest != common_digest


def test_write_after_one_rank_has_loaded_fails_all_ranks(model: Path) -> None:
    second_rank = load_on_rank(model)
    write_through_mapping(model / WEIGHTS)
    assert [type(each) for each in hash_on_ranks([load_on_rank(model), second_rank])] == [
        UnverifiedWeightsError
    ] * 2


def create_snapshot(directory: Path, blob: Path, commit: str = "a" * 40) -> Path:
    (snapshot := directory / "models--acme--model/snapshots" / commit).mkdir(parents=True)
    (snapshot / WEIGHTS).symlink_to(blob)
    (snapshot / "config.json").write_text("{}")
    return snapshot


@pytest.mark.parametrize("install_blob", [os.rename, shutil.copy2])
def test_hub_download_while_files_are_recorded_is_accepted(
    model: Path, tmp_path: Path, install_blob: Callable[[Path, Path], object]
) -> None:
    source = shutil.copyfile(model / WEIGHTS, tmp_path / "source")

    def download_and_load(_: Path) -> None:
        install_blob(shutil.copyfile(source, tmp_path / "blob.incomplete"), tmp_path / "blob")
        load_with_safe_open(create_snapshot(tmp_path, tmp_path / "blob"))

    assert load_and_hash(tmp_path, download_and_load, name="acme/model") == load_and_hash(model)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_hub_blob_with_new_metadata_during_the_load_is_accepted(
    model: Path, tmp_path: Path, is_replaced: bool
) -> None:
    def change_blob() -> None:
        if is_replaced:
            shutil.copyfile(model / WEIGHTS, tmp_path / "copy").replace(model / WEIGHTS)
        change_mode(model / WEIGHTS)

    snapshot = create_snapshot(tmp_path, model / WEIGHTS)
    assert load_and_hash(snapshot, change_files=change_blob, name="acme/model") == load_and_hash(model)


def test_hub_blob_that_is_repaired_during_the_load_keeps_the_digest_of_the_damage(
    model: Path, other_model: Path, tmp_path: Path
) -> None:
    """`force_download` replaces a damaged blob, so equal names and sizes do not imply equal bytes."""
    snapshot, damaged_digest = create_snapshot(tmp_path, other_model / WEIGHTS), load_and_hash(other_model)
    digest = load_and_hash(
        snapshot, change_files=lambda: (model / WEIGHTS).replace(other_model / WEIGHTS), name="acme/model"
    )
    assert digest == damaged_digest != load_and_hash(snapshot, name="acme/model")


@pytest.mark.parametrize("name", [None, "acme/model"])
def test_load_that_opens_no_weight_file_of_the_model_is_unverified(
    model: Path, other_model: Path, name: str | None
) -> None:
    with pytest.raises(UnverifiedWeightsError, match="opened no weight file"):
        load_and_hash(model, lambda _: load_with_safe_open(other_model), name=name)


def test_error_of_the_observer_does_not_end_the_load(model: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def fail_at_the_limit(_: int) -> int:
        raise OSError("Too many open files")

    loaded_weights = []
    monkeypatch.setattr(os, "dup", fail_at_the_limit)
    with pytest.raises(UnverifiedWeightsError, match="Too many open files"):
        load_and_hash(model, lambda path: loaded_weights.append(load_with_safe_open(path)))
    assert loaded_weights == [0]


def test_close_releases_each_descriptor(model: Path) -> None:
    descriptors = set(os.listdir("/proc/self/fd"))
    files = load_on_rank(model)
    assert len(os.listdir("/proc/self/fd")) > len(descriptors)
    files.close()
    assert len(os.listdir("/proc/self/fd")) <= len(descriptors)


def test_failed_load_restores_the_wrapped_functions(tmp_path: Path) -> None:
    def list_functions() -> list[object]:
        return [builtins.open, io.open, safe_open, safetensors.safe_open, runai_safetensors_weights_iterator]

    expected = list_functions()
    with pytest.raises(FileNotFoundError, match=r"model\.safetensors"):
        load_and_hash(tmp_path)
    assert list_functions() == expected


def test_model_with_more_shards_than_descriptors_loads_and_is_unverified(model):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    descriptor_limit = 2 * max(map(int, os.listdir("/proc/self/fd"))) + 32
    paths = [model / f"model-{index}.safetensors" for index in range(descriptor_limit)]
    for path in paths:
        shutil.copy(model / WEIGHTS, path)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, limits[1]))
    try:
        with pytest.raises(UnverifiedWeightsError, match="ulimit -n"):
            load_and_hash(model, lambda _: list(map(load_file, paths)))
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
