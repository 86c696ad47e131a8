"""Changes of SGLang's files during the start that no ctime reveals, as with a mount or a lagging clock."""

import sys
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
from test_sglang import LoRARef, Scheduler, start_scheduler_process, weights

# isort: split
from sglang.srt import plugins
from sglang_driver import Server, create_server, provide_server, start_controller  # noqa: F401

from kvfence.adapters import sglang_plugin

CHANGED_MESSAGE = "changed after the engine started"


@contextmanager
def start_with_lagging_ctimes(server: Server) -> Iterator[Scheduler]:
    with (
        start_scheduler_process(server),
        mock.patch.object(weights, "get_process_start_time_ns", return_value=sys.maxsize),
    ):
        yield Scheduler(is_initializing=True)


def swap_directories(first: Path, second: Path) -> None:
    temporary_path = first.rename(first.with_name("temporary"))
    second.rename(first)
    temporary_path.rename(second)


@pytest.fixture
def directories(tmp_path: Path) -> tuple[Path, Path]:
    for name in ("current", "next"):
        create_server(tmp_path / name, {})
        (tmp_path / name / "model.safetensors").write_text(name)
    return tmp_path / "current", tmp_path / "next"


@pytest.mark.parametrize("argument", ["model_path", "quantization_param_path", "lora_paths"])
def test_directory_replaced_during_the_load_is_refused(server, directories, argument):
    path = str(directories[0])
    values = {
        "model_path": path,
        "quantization_param_path": f"{path}/config.json",
        "lora_paths": [LoRARef(lora_name="name", lora_path=path)],
    }
    with start_with_lagging_ctimes(replace(server, arguments={argument: values[argument]})) as process:
        process.compute_digest()
        swap_directories(*directories)
        with pytest.raises(ValueError, match=CHANGED_MESSAGE):
            process.compute_digest()


def test_directory_replaced_and_restored_during_the_load_is_refused(server, directories):
    with start_with_lagging_ctimes(replace(server, model_directory=directories[0])) as process:
        swap_directories(*directories)
        assert (directories[0] / "model.safetensors").read_text() == "next"
        swap_directories(*directories)
        with pytest.raises(ValueError, match=CHANGED_MESSAGE):
            process.compute_digest()


@pytest.mark.parametrize("argument", ["model_path", "quantization_param_path", "lora_paths"])
def test_undone_rename_that_a_new_entry_hides_is_refused(server, tmp_path, monkeypatch, argument):
    live, other = tmp_path / "sticky/live", tmp_path / "sticky/next"
    for directory in (live, other):
        directory.mkdir(parents=True)
        create_server(directory / "model", {})
    live.parent.chmod(0o1777)
    path = live / "model/model.safetensors"
    values = {
        "model_path": str(path.parent),
        "quantization_param_path": str(path),
        "lora_paths": [LoRARef(lora_name="name", lora_path=str(path.parent))],
    }

    def load_other_files(_):
        (server.model_directory / "model.safetensors").read_bytes()
        swap_directories(live, other)
        path.read_bytes()
        swap_directories(live, other)
        (live / "READY").touch()

    scheduler = SimpleNamespace(Scheduler=type("Scheduler", (), {"__init__": load_other_files}))
    monkeypatch.setitem(sys.modules, "sglang.srt.managers.scheduler", scheduler)
    with start_with_lagging_ctimes(replace(server, arguments={argument: values[argument]})) as process:
        sglang_plugin.register_hooks()
        plugins.HookRegistry.apply_hooks()
        plugins.HookRegistry.reset()
        scheduler.Scheduler()
        with pytest.raises(ValueError, match=CHANGED_MESSAGE):
            process.compute_digest()


def test_hub_download_is_accepted_and_a_changed_commit_is_refused(server, tmp_path):
    repository = tmp_path / "models--owner--model"
    for name in ("refs", "snapshots"):
        (repository / name).mkdir(parents=True)

    def download_commit(commit: str) -> None:
        create_server(repository / "snapshots" / commit, {})
        (repository / "refs/main").write_text(commit)

    server = replace(server, arguments={"model_path": "owner/model", "download_dir": str(tmp_path)})
    with start_with_lagging_ctimes(server) as process:
        download_commit("a" * 40)
        expected_digest = process.compute_digest()
    with start_with_lagging_ctimes(server) as process:
        assert process.compute_digest() == expected_digest
        download_commit("b" * 40)
        with pytest.raises(ValueError, match=CHANGED_MESSAGE):
            process.compute_digest()


def test_launch_requires_the_entry_point_of_the_package(server, directories, tmp_path, monkeypatch):
    project = tomllib.loads((Path(__file__).parents[3] / "pyproject.toml").read_text())["project"]
    group = plugins.GENERAL_PLUGINS_GROUP
    metadata_directory = tmp_path / "site/kvfence-1.0.dist-info"
    metadata_directory.mkdir(parents=True)
    (metadata_directory / "METADATA").write_text("Name: kvfence\nVersion: 1.0\n")
    entry_point = project["entry-points"][group]["kvfence"]
    (metadata_directory / "entry_points.txt").write_text(f"[{group}]\nkvfence = {entry_point}\n")
    monkeypatch.syspath_prepend(metadata_directory.parent)
    monkeypatch.setattr(plugins, "_plugins_loaded", False)
    # The real module imports the dependencies of the HTTP server.
    load_model = mock.Mock(return_value=None)
    load_model.side_effect = lambda: (server.model_directory / "model.safetensors").open().close()
    scheduler = SimpleNamespace(Scheduler=type("Scheduler", (), {"__init__": lambda *_: load_model()}))
    monkeypatch.setitem(sys.modules, "sglang.srt.managers.scheduler", scheduler)
    with start_scheduler_process(server):
        sglang_plugin._initial_states.clear()
        with pytest.raises(ValueError, match="did not run before the load"):
            Scheduler(is_initializing=True).compute_digest()
        plugins.load_plugins()
        plugins.HookRegistry.reset()
        scheduler.Scheduler(None, None)
        Scheduler(is_initializing=True).compute_digest()
    load_model.side_effect = lambda: swap_directories(*directories)
    with start_with_lagging_ctimes(replace(server, model_directory=directories[0])) as process:
        sglang_plugin._initial_states.clear()
        scheduler.Scheduler(None, None)
        with pytest.raises(ValueError, match=CHANGED_MESSAGE):
            process.compute_digest()
    # The back end refuses all other plugins.
    with start_controller(server):
        pass
