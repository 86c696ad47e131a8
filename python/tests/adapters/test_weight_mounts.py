"""Mounts and renames during a model's load. A scenario with mounts runs in a mount namespace of its own."""

import os
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

import pytest
from test_weight_files import (
    LOADERS,
    change_mode,
    load_and_hash,
    load_with_safe_open,
    set_stat_fields,
    write_models,
)

Replacement = Callable[[Path, Path], AbstractContextManager[None]]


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

    live_digest, other_digest = (
        load_and_hash(each / "model", LOADERS[loader_name]) for each in (live, other)
    )
    assert load_and_hash(live / "model", load_other_model) == other_digest != live_digest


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


def check_copy_up(directory: Path) -> None:
    """A chmod copies a file from a container's image into its writable layer."""
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", directory], check=True)
    live, _ = write_models(directory)
    for name in ("upper", "work", "merged"):
        (directory / name).mkdir()
    options = f"lowerdir={live},upperdir={directory}/upper,workdir={directory}/work"
    subprocess.run(["mount", "-t", "overlay", "overlay", "-o", options, directory / "merged"], check=True)
    model = directory / "merged/model"
    digest = load_and_hash(model, change_files=lambda: change_mode(model / "model.safetensors"))
    assert digest == load_and_hash(live / "model")
    print("check_copy_up completed")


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


def test_chmod_in_an_overlay_is_accepted(tmp_path: Path) -> None:
    run_in_mount_namespace(check_copy_up, tmp_path)


def test_remount_and_mount_at_another_path_are_accepted(tmp_path: Path) -> None:
    run_in_mount_namespace(check_mounts_without_effect, tmp_path)


@pytest.mark.parametrize("loader_name", LOADERS)
def test_rename_that_is_undone_during_the_load_is_detected(tmp_path: Path, loader_name: str) -> None:
    check_replacement(tmp_path, replace_by_rename, loader_name)


def test_volume_that_also_has_equal_ctimes_is_detected(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The numbers are mocked, because a real mount's device number depends on the host's other mounts."""
    set_stat_fields(monkeypatch, st_dev=1, st_ino=1, st_ctime_ns=0, st_mtime_ns=0)
    check_replacement(tmp_path, replace_by_rename, "safe_open")


def test_loaded_file_that_the_directory_no_longer_lists_is_in_the_digest(tmp_path: Path) -> None:
    live, other = write_models(tmp_path)
    (other / "model/model.bin").rename(other / "model/other.bin")

    def load_both_models(directory: Path) -> None:
        load_with_safe_open(directory)
        with replace_by_rename(live, other):
            (directory / "other.bin").read_bytes()

    assert load_and_hash(live / "model", load_both_models) != load_and_hash(live / "model")


if __name__ == "__main__":
    globals()[sys.argv[1]](Path(sys.argv[2]))
