"""Mounts and renames during a model's load. A scenario with mounts runs in a mount namespace of its own."""

import builtins
import io
import json
import os
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

pytest.importorskip("transformers")

import safetensors
import torch
from safetensors import safe_open
from safetensors.torch import load, load_file, save_file

from kvfence.adapters import weight_files
from kvfence.adapters.opened_files import record_opened_files
from kvfence.adapters.weight_files import compute_files_digest, read_file_states

CHANGED_MESSAGE = "changed after the engine started"
Replacement = Callable[[Path, Path], AbstractContextManager[None]]


def write_models(directory: Path) -> tuple[Path, Path]:
    """Return two directories, each with a model in `model`. Their only weights are 0 and 1."""
    for value, name in enumerate(("live", "next")):
        (model_directory := directory / name / "model").mkdir(parents=True)
        (model_directory / "config.json").write_text(str(value))
        save_file({"weight": torch.tensor(value)}, model_directory / "model.safetensors")
        torch.save(torch.tensor(value), model_directory / "model.bin")
    return directory / "live", directory / "next"


def runai_safetensors_weights_iterator(hf_weights_files: list[str]) -> Iterator[tuple[str, Any]]:
    """Has the name of the engines' function, and does not call `open` either."""
    for path in hf_weights_files:
        with io.FileIO(path) as file:
            yield from load(file.readall()).items()


def load_with_safe_open(directory: Path) -> Any:
    with safe_open(directory / "model.safetensors", framework="pt") as file:
        return file.get_tensor("weight")


def load_with_native_iterator(directory: Path) -> Any:
    return dict(runai_safetensors_weights_iterator([f"{directory}/model.safetensors"]))["weight"]


LOADERS: dict[str, Callable[[Path], Any]] = {
    "safe_open": load_with_safe_open,
    "load_file": lambda directory: load_file(directory / "model.safetensors")["weight"],
    "native": load_with_native_iterator,
    "torch": lambda directory: torch.load(directory / "model.bin"),
    "json": lambda directory: json.loads((directory / "config.json").read_text()),
}


def load_and_hash(directory: Path, load_model: Callable[[Path], object], may_be_unused: bool = False) -> str:
    """Disable the checks of directory ctimes, which miss a mount and some renames."""
    states = read_file_states(str(directory))._replace(path_ctimes_ns={})
    with record_opened_files() as opened_files:
        load_model(directory)
    return compute_files_digest(
        str(directory),
        sys.maxsize,
        initial_states=states,
        opened_files=[opened_files],
        may_be_unused=may_be_unused,
    )


@contextmanager
def replace_by_mount(path: Path, source: Path) -> Iterator[None]:
    subprocess.run(["mount", "--bind", source, path], check=True)
    yield
    subprocess.run(["umount", "--lazy", path], check=True)


@contextmanager
def replace_by_rename(path: Path, source: Path) -> Iterator[None]:
    previous_path = path.rename(path.with_name("previous"))
    source.rename(path)
    yield
    path.rename(source)
    previous_path.rename(path)


def check_replacement(
    directory: Path, replace: Replacement, loader_name: str, relative_path: str = ""
) -> None:
    live, other = write_models(directory)

    def load_other_model(model_directory: Path) -> None:
        with replace(live / relative_path, other / relative_path):
            assert LOADERS[loader_name](model_directory) == 1

    load_and_hash(live / "model", LOADERS[loader_name], may_be_unused=loader_name == "json")
    with pytest.raises(ValueError, match=CHANGED_MESSAGE):
        load_and_hash(live / "model", load_other_model)


def check_mounts_on_the_path(directory: Path) -> None:
    for name in LOADERS:
        check_replacement(directory / name, replace_by_mount, name)
    for index, relative_path in enumerate(("model", "model/model.safetensors")):
        check_replacement(directory / str(index), replace_by_mount, "safe_open", relative_path)
    print("check_mounts_on_the_path completed")


def check_mounts_without_effect(directory: Path) -> None:
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", directory], check=True)
    live, other = write_models(directory)

    def load_beside_mounts(model_directory: Path) -> None:
        with replace_by_mount(other, live):
            load_with_safe_open(model_directory)
        for options in ("remount", "remount,size=2m", "remount,bind,ro"):
            subprocess.run(["mount", "--options-mode=ignore", "-o", options, directory], check=True)

    expected_digest = load_and_hash(live / "model", load_with_safe_open)
    assert load_and_hash(live / "model", load_beside_mounts) == expected_digest
    print("check_mounts_without_effect completed")


def run_in_mount_namespace(scenario: Callable[[Path], None], directory: Path) -> None:
    command = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*command, "true"]).returncode:
        pytest.skip("this process cannot create a mount namespace")
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    command += [sys.executable, __file__, scenario.__name__, str(directory.resolve())]
    output = subprocess.check_output(command, env=environment, timeout=120, text=True)
    # The last statement of each scenario prints this, so exit status 0 alone does not pass.
    assert f"{scenario.__name__} completed" in output.splitlines()


def test_mount_that_is_undone_during_the_load_is_detected(tmp_path: Path) -> None:
    run_in_mount_namespace(check_mounts_on_the_path, tmp_path)


def test_remount_and_mount_at_another_path_are_accepted(tmp_path: Path) -> None:
    run_in_mount_namespace(check_mounts_without_effect, tmp_path)


@pytest.mark.parametrize("loader_name", LOADERS)
def test_rename_that_is_undone_during_the_load_is_detected(tmp_path: Path, loader_name: str) -> None:
    check_replacement(tmp_path, replace_by_rename, loader_name)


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


def hash_after_volume_replacement(directory: Path, monkeypatch: pytest.MonkeyPatch, **fields: int) -> None:
    """Load from a second volume, whose files have the same sizes and `fields`, and hash the first."""
    live, other = write_models(directory)
    live_file, other_file = (each / "model/model.safetensors" for each in (live, other))
    # Both files can have been written in one tick of the kernel's clock.
    while other_file.stat().st_ctime_ns == live_file.stat().st_ctime_ns:
        other_file.touch()

    def load_other_model(model_directory: Path) -> None:
        with replace_by_rename(live, other):
            assert load_with_safe_open(model_directory) == 1

    with monkeypatch.context() as patch:
        set_stat_fields(patch, **fields)
        load_and_hash(live / "model", load_other_model)


def test_volume_that_reuses_the_device_and_inode_numbers_is_detected(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The numbers are mocked, because a real mount's device number depends on the host's other mounts."""
    with pytest.raises(ValueError, match=CHANGED_MESSAGE):
        hash_after_volume_replacement(tmp_path, monkeypatch, st_dev=1, st_ino=1)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a file's id has only its metadata")
def test_volume_that_also_has_equal_ctimes_is_detected(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with pytest.raises(ValueError, match=CHANGED_MESSAGE):
        hash_after_volume_replacement(tmp_path, monkeypatch, st_dev=1, st_ino=1, st_ctime_ns=0, st_mtime_ns=0)


@pytest.mark.parametrize("install_blob", [os.rename, shutil.copy2])
def test_hub_download_while_files_are_recorded_is_accepted(
    tmp_path: Path, install_blob: Callable[[Path, Path], object]
) -> None:
    repository, commit = tmp_path / "models--acme--model", "a" * 40
    snapshot, blob = repository / "snapshots" / commit, repository / "blobs/digest"
    source = write_models(tmp_path)[0] / "model/model.safetensors"
    location: dict[str, Any] = {"revision": commit, "hub_directory": str(tmp_path)}
    states = read_file_states("acme/model", **location)
    with record_opened_files() as opened_files:
        snapshot.mkdir(parents=True)
        blob.parent.mkdir()
        install_blob(shutil.copyfile(source, blob.with_suffix(".incomplete")), blob)
        (snapshot / "model.safetensors").symlink_to(blob)
        load_with_safe_open(snapshot)
    digest = compute_files_digest(
        "acme/model", 0, initial_states=states, opened_files=[opened_files], **location
    )
    assert digest == compute_files_digest("acme/model", sys.maxsize, **location)


@pytest.mark.xfail(strict=True, raises=ValueError, reason="the id of an opened file includes its ctime")
@pytest.mark.parametrize("is_replaced", [False, True])
def test_hub_blob_with_new_metadata_during_the_load_is_accepted(tmp_path: Path, is_replaced: bool) -> None:
    commit, blob = "a" * 40, write_models(tmp_path)[0] / "model/model.safetensors"
    snapshot = tmp_path / "models--acme--model/snapshots" / commit
    snapshot.mkdir(parents=True)
    (snapshot / "model.safetensors").symlink_to(blob)
    location: dict[str, Any] = {"revision": commit, "hub_directory": str(tmp_path)}
    states = read_file_states("acme/model", **location)
    with record_opened_files() as opened_files:
        load_with_safe_open(snapshot)
    ctime_ns = blob.stat().st_ctime_ns
    if is_replaced:
        shutil.copyfile(blob, tmp_path / "copy").replace(blob)
    while blob.stat().st_ctime_ns == ctime_ns:
        blob.chmod(0o644)
    digest = compute_files_digest(
        "acme/model", 0, initial_states=states, opened_files=[opened_files], **location
    )
    assert digest == compute_files_digest("acme/model", sys.maxsize, **location)


def test_hub_blob_that_is_repaired_during_the_load_is_refused(tmp_path: Path) -> None:
    """`force_download` replaces a damaged blob, so equal names and sizes do not imply equal bytes."""
    intact_file, blob = (each / "model/model.safetensors" for each in write_models(tmp_path))
    snapshot = tmp_path / "models--acme--model/snapshots" / ("a" * 40)
    snapshot.mkdir(parents=True)
    (snapshot / "model.safetensors").symlink_to(blob)
    with record_opened_files() as opened_files:
        load_with_safe_open(snapshot)
    intact_file.replace(blob)
    with pytest.raises(ValueError, match=CHANGED_MESSAGE):
        compute_files_digest(
            "acme/model", 0, revision=snapshot.name, hub_directory=str(tmp_path), opened_files=[opened_files]
        )


def test_rename_that_is_undone_during_the_hash_is_detected(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (live, other), read_chunk = write_models(tmp_path), weight_files._read_chunk

    def read_replaced_chunk(chunk: Any) -> bytes:
        with replace_by_rename(live, other):
            return read_chunk(chunk)

    monkeypatch.setattr(weight_files, "_read_chunk", read_replaced_chunk)
    with pytest.raises(ValueError, match=CHANGED_MESSAGE):
        load_and_hash(live / "model/model.bin", torch.load)


def test_loaded_file_with_another_name_is_detected(tmp_path: Path) -> None:
    live, other = write_models(tmp_path)
    (other / "model/model.bin").rename(other / "model/other.bin")

    def load_both_models(directory: Path) -> None:
        load_with_safe_open(directory)
        with replace_by_rename(live, other):
            torch.load(directory / "other.bin")

    with pytest.raises(ValueError, match=CHANGED_MESSAGE):
        load_and_hash(live / "model", load_both_models)


def test_load_that_opens_no_weight_file_is_refused(tmp_path: Path) -> None:
    live, other = write_models(tmp_path)
    with pytest.raises(ValueError, match="opened no weight file"):
        load_and_hash(live / "model", lambda _: load_with_safe_open(other / "model"))


def test_digest_depends_on_the_selected_weight_files_but_not_on_their_path(tmp_path: Path) -> None:
    (link := tmp_path / "link").symlink_to(write_models(tmp_path)[0] / "model")
    expected_digest = load_and_hash(link, load_with_safe_open)
    assert load_and_hash(link, lambda path: load_with_native_iterator(path.resolve())) == expected_digest
    assert load_and_hash(link, LOADERS["torch"]) != expected_digest
    complete_digest = load_and_hash(link, lambda path: [each(path) for each in LOADERS.values()])
    assert complete_digest == compute_files_digest(str(link), sys.maxsize)


def test_failed_load_restores_the_wrapped_functions(tmp_path: Path) -> None:
    def list_functions() -> list[object]:
        return [builtins.open, io.open, safe_open, safetensors.safe_open, runai_safetensors_weights_iterator]

    expected = list_functions()
    with pytest.raises(FileNotFoundError, match=r"model\.safetensors"), record_opened_files():
        load_with_safe_open(tmp_path)
    assert list_functions() == expected


if __name__ == "__main__":
    globals()[sys.argv[1]](Path(sys.argv[2]))
