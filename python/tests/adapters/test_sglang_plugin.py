"""Changes of SGLang's files during the start, and the servers that start without the cache."""

import logging
import sys
import tomllib
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import pytest
from test_sglang import LoRARef, Scheduler, start_scheduler_process

# isort: split
import safetensors.torch
import torch
from engine_releases import get_metric
from sglang.srt import plugins
from sglang.srt.lora.lora import LoRAAdapter
from sglang_driver import Server, create_server, provide_server, read_pages, start_controller, write_pages  # noqa: F401

from kvfence.adapters import sglang_plugin
from kvfence.adapters.held_files import UnverifiedWeightsError
from kvfence.adapters.sglang.variables import read_identity_variables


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


def read_weights(path: Path) -> None:
    (path / "model.safetensors" if path.is_dir() else path).read_bytes()


def launch_server(server: Server, load_files: Callable[[], object]) -> tuple[str, str]:
    """Return the digest for a back end at launch, and the part that a later attach takes from files."""
    with start_scheduler_process(server):
        with sglang_plugin.record_launch():
            load_files()
            digest = Scheduler(is_initializing=True).compute_digest()
        return digest, sglang_plugin.get_supplement_digest()


@pytest.mark.parametrize("argument", ["model_path", "quantization_param_path", "lora_paths"])
def test_digest_describes_the_files_that_were_in_place_during_the_load(server, directories, argument):
    path = directories[0] / "model.safetensors" if argument == "quantization_param_path" else directories[0]
    value = [LoRARef(lora_name="name", lora_path=str(path))] if argument == "lora_paths" else str(path)

    def launch_with_swaps(is_swapped_before: bool, is_swapped_after: bool) -> tuple[str, str]:
        def load_files() -> None:
            if argument != "model_path":
                read_weights(server.model_directory)
            if is_swapped_before:
                swap_directories(*directories)
            read_weights(path)
            if is_swapped_after:
                swap_directories(*directories)

        return launch_server(replace(server, arguments={argument: value}), load_files)

    current_digests = launch_with_swaps(False, False)
    next_digests = launch_with_swaps(True, True)
    assert launch_with_swaps(False, True) == current_digests
    assert launch_with_swaps(False, False) == next_digests
    assert next_digests[0] != current_digests[0]
    assert (next_digests[1] != current_digests[1]) == (argument != "model_path")


def test_digest_describes_the_loaded_commit(server, directories, tmp_path):
    (snapshots := tmp_path / "models--owner--model/snapshots").mkdir(parents=True)
    server = replace(server, arguments={"model_path": "owner/model", "download_dir": str(tmp_path)})
    old, new = (each.rename(snapshots / (name * 40)) for each, name in zip(directories, "ab", strict=True))
    digests = [launch_server(server, lambda each=each: read_weights(each)) for each in (old, old, new)]
    assert digests[0] == digests[1] != digests[2]


def test_server_with_overwritten_weights_serves_without_the_cache(server):
    # The back end looks for the scheduler among its callers.
    self = Scheduler(is_initializing=True)  # noqa: F841
    for is_overwritten in (False, True):
        with start_scheduler_process(server), sglang_plugin.record_launch():
            read_weights(server.model_directory)
            if is_overwritten:
                (server.model_directory / "model.safetensors").write_bytes(b"weights")
            with start_controller(server) as controller:
                assert get_metric("sglang", "unverified_weights") == is_overwritten
                assert bool(write_pages(controller)) == bool(read_pages(controller)) != is_overwritten


def test_loaded_adapter_does_not_follow_a_write_to_its_file(server, tmp_path):
    """SGLang copies the tensors to a slot long after the launch."""
    name, path = "model.layers.0.self_attn.o_proj.lora_A.weight", tmp_path / "adapter.safetensors"
    path.write_bytes(safetensors.torch.save({name: torch.ones(8, 8)}))
    adapter = SimpleNamespace(layers=[SimpleNamespace(weights={})])
    with (
        start_scheduler_process(replace(server, arguments={"enable_lora": True})),
        sglang_plugin.record_launch(),
    ):
        LoRAAdapter._process_weight(adapter, name, safetensors.torch.load_file(path)[name], {"o_proj"})
    with path.open("r+b") as stream:
        stream.write(safetensors.torch.save({name: torch.zeros(8, 8)}))
    assert adapter.layers[0].weights[name].all()


def test_refused_server_serves_without_the_cache_only_on_request(server):
    server = replace(server, arguments={"enable_mis": True})
    with (
        pytest.raises(ValueError, match=r"enable_mis is True.*set serve_if_refused"),
        start_controller(server),
    ):
        pass
    server.settings["serve_if_refused"] = True
    with start_controller(server) as controller:
        assert get_metric("sglang", "refused_configuration") == 1
        write_pages(controller)
        assert read_pages(controller) == []
    assert get_metric("sglang", "refused_configuration") == 0


def test_only_an_unknown_variable_separates_servers_and_is_logged(server, monkeypatch, caplog):
    with start_controller(server) as controller:
        write_pages(controller)
    caplog.set_level(logging.INFO, "kvfence")
    for name in ("SGLANG_IMAGE_TAG", "SGLANG_SET_CPU_AFFINITY", "SGLANG_TRACE_ASYNC", "SGLANG_NEW_KERNEL"):
        monkeypatch.setenv(name, "1")
        with start_controller(server) as controller:
            assert (read_pages(controller) == []) == (name in caplog.text) == (name == "SGLANG_NEW_KERNEL")


@pytest.mark.parametrize(
    ("name", "is_in_identity"),
    [
        ("SGLANG_MOONCAKE_EP_BF16_DISPATCH", True),
        ("SGLANG_OPT_USE_INKLING_FUSED_LOG_TAU", True),
        ("SGLANG_OPT_DEEPGEMM_MEGA_MOE_NUM_MAX_TOKENS_PER_RANK", True),
        ("FLA_USE_FAST_OPS", True),
        ("SGLANG_DP_RANK", False),
        ("SGLANG_IS_FIRST_RANK_ON_NODE", False),
        ("SGLANG_LOG_MS", False),
        ("SGLANG_PORT_30000_TCP_ADDR", False),
        ("MOONCAKE_LOCAL_HOSTNAME", False),
    ],
)
def test_word_of_a_deployment_variable_hides_no_kernel_variable(monkeypatch, name, is_in_identity):
    monkeypatch.setenv(name, "1")
    assert (name in read_identity_variables()) == is_in_identity


def test_launch_requires_the_entry_point_of_the_package(server, tmp_path, monkeypatch):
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
    digests = []

    def initialize_scheduler(*_: object) -> None:
        read_weights(server.model_directory)
        digests.append(Scheduler(is_initializing=True).compute_digest())

    scheduler = SimpleNamespace(Scheduler=type("Scheduler", (), {"__init__": initialize_scheduler}))
    monkeypatch.setitem(sys.modules, "sglang.srt.managers.scheduler", scheduler)
    monkeypatch.setattr(sglang_plugin._launch, "files", None)
    with start_scheduler_process(server):
        with pytest.raises(UnverifiedWeightsError, match="did not run before the load"):
            scheduler.Scheduler(None, None)
        plugins.load_plugins()
        plugins.HookRegistry.reset()
        scheduler.Scheduler(None, None)
    assert len(digests) == 1
    monkeypatch.delitem(sys.modules, "sglang.srt.managers.scheduler")
    # The back end refuses all other plugins.
    with start_controller(server):
        pass
