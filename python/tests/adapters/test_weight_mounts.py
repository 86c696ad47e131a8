"""Mounts during a model's load. Each scenario runs in a process with a mount namespace of its own."""

import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from support import wait_until

pytest.importorskip("torch")

from kvfence.adapters import mounts
from kvfence.adapters.weight_files import compute_files_digest, read_file_states


def mount_and_unmount(path: Path, watcher: mounts.MountWatcher | None = None) -> None:
    """With `watcher`, wait until its thread has recorded each change."""
    for command in (["mount", "-t", "tmpfs", "tmpfs"], ["umount"]):
        start_time_ns = time.time_ns()
        subprocess.run([*command, path], check=True)
        if watcher:
            wait_until(lambda since=start_time_ns: watcher._change_times_ns.get(path, 0) >= since)


def start_load(directory: Path) -> tuple[Path, Callable[[], str]]:
    model_directory = directory / "all models/model"
    model_directory.mkdir(parents=True)
    (model_directory / "model.safetensors").write_text("weights")
    (directory / "other").mkdir()
    (link := directory / "link").symlink_to(model_directory)
    start_time_ns, states = time.time_ns(), read_file_states(str(link))
    mounts.start_mount_watcher()
    return model_directory, lambda: compute_files_digest(str(link), start_time_ns, initial_states=states)


def check_mount_on_the_path(directory: Path) -> None:
    for index, name in enumerate(("all models/model", "all models")):
        _, compute_digest = start_load(directory / str(index))
        compute_digest()
        mount_and_unmount(directory / str(index) / name, mounts._watcher)
        with pytest.raises(ValueError, match="changed after the engine started"):
            compute_digest()


def check_mount_at_another_path(directory: Path) -> None:
    _, compute_digest = start_load(directory)
    expected_digest = compute_digest()
    mount_and_unmount(directory / "other", mounts._watcher)
    assert compute_digest() == expected_digest


def check_remount(directory: Path) -> None:
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", directory], check=True)
    watcher = mounts.MountWatcher()
    for options in ("remount,size=2m", "remount,bind,ro"):
        subprocess.run(["mount", "--options-mode=ignore", "-o", options, directory], check=True)
        assert [watcher.get_change_time_ns(path) for path in (directory, directory.parent)] == [0, 0]
    mount_and_unmount(directory)
    assert watcher.get_change_time_ns(directory) > 0


def check_remount_without_a_change(directory: Path) -> None:
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", directory], check=True)
    watcher = mounts.MountWatcher()
    subprocess.run(["mount", "--options-mode=ignore", "-o", "remount", directory], check=True)
    assert watcher.get_change_time_ns(directory.parent) == 0


def check_mount_after_a_fork(directory: Path) -> None:
    mounts.start_mount_watcher()
    if child_id := os.fork():
        assert os.waitpid(child_id, 0)[1] == 0
    else:
        check_mount_on_the_path(directory)


def check_mount_between_two_reads(directory: Path) -> None:
    watcher = mounts.MountWatcher()
    mount_and_unmount(directory)
    assert watcher.get_change_time_ns(directory) > 0


def check_two_mounts_between_two_reads(directory: Path) -> None:
    model_directory, _ = start_load(directory)
    watcher = mounts.MountWatcher()
    mount_and_unmount(model_directory)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", directory / "other"], check=True)
    assert watcher.get_change_time_ns(model_directory) > 0


def run_in_mount_namespace(scenario: Callable[[Path], None], directory: Path) -> None:
    command = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*command, "true"]).returncode:
        pytest.skip("this process cannot create a mount namespace")
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    command += [sys.executable, __file__, scenario.__name__, str(directory.resolve())]
    assert subprocess.run(command, env=environment, timeout=120).returncode == 0


@pytest.mark.parametrize(
    "scenario", [check_mount_on_the_path, check_mount_after_a_fork, check_mount_between_two_reads]
)
def test_mount_that_is_undone_during_the_load_is_detected(
    scenario: Callable[[Path], None], tmp_path: Path
) -> None:
    run_in_mount_namespace(scenario, tmp_path)


def test_mount_at_another_path_is_accepted(tmp_path: Path) -> None:
    run_in_mount_namespace(check_mount_at_another_path, tmp_path)


def test_remount_is_accepted(tmp_path: Path) -> None:
    run_in_mount_namespace(check_remount, tmp_path)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="open bug: journal/bug-files-replaced-during-start.md"
)
def test_undone_mount_is_detected_if_another_mount_shares_its_signal(tmp_path: Path) -> None:
    run_in_mount_namespace(check_two_mounts_between_two_reads, tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="open bug: journal/bug-remount-stops-start.md")
def test_remount_that_changes_no_option_is_accepted(tmp_path: Path) -> None:
    run_in_mount_namespace(check_remount_without_a_change, tmp_path)


if __name__ == "__main__":
    globals()[sys.argv[1]](Path(sys.argv[2]))
