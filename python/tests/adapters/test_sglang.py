"""The identity and the refusals of the SGLang back end."""

import json
from array import array
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest import mock

import pytest
from engine_releases import get_metric

pytest.importorskip("sglang")

import sglang
import torch
from sglang.srt import runtime_context
from sglang.srt.distributed import communication_op, parallel_state
from sglang.srt.lora.lora_registry import LoRARef
from sglang.srt.managers.io_struct import BeginWeightUpdateReqInput
from sglang.srt.managers.req import Req
from sglang.srt.managers.scheduler_components import weight_updater
from sglang.srt.managers.scheduler_components.weight_updater import SchedulerWeightUpdaterManager
from sglang.srt.runtime_context import get_context
from sglang.srt.sampling.sampling_params import SamplingParams
from sglang.srt.server_args import prepare_server_args
from sglang_driver import (
    PAGE_COUNT,
    Server,
    configure_server,
    provide_server,  # noqa: F401
    read_pages,
    start_controller,
    write_pages,
)

from kvfence.adapters.sglang import weights
from kvfence.adapters.sglang.server import _NEUTRAL_NAMESPACES, _get_namespaces, check_server, describe_server
from kvfence.adapters.sglang_plugin import record_launch

DRAFT_WORKER_FIELD = "draft_worker" if sglang.__version__ == "1.0.1" else "spec_worker"


@pytest.mark.parametrize("is_mla", [False, True])
@pytest.mark.parametrize("layout", ["layer_first", "page_first", "page_first_direct"])
def test_second_server_loads_the_prefix(server: Server, layout: str, is_mla: bool) -> None:
    server = replace(server, arguments={"hicache_mem_layout": layout}, is_mla=is_mla)
    with start_controller(server) as controller:
        expected = write_pages(controller, 3)
    # All ranks of an MLA model share the pages that rank 0 writes.
    with start_controller(replace(server, tp_rank=int(is_mla))) as controller:
        assert read_pages(controller, cache_salt="salt") == []
        assert len(expected) == 3
        assert torch.equal(torch.stack(read_pages(controller)), torch.stack(expected))


def test_any_difference_between_servers_misses(server: Server) -> None:
    with start_controller(server) as controller:
        assert len(write_pages(controller)) == len(read_pages(controller)) == PAGE_COUNT
    for other in (
        replace(server, settings=server.settings | {"tenant": "other"}),
        replace(server, settings=server.settings | {"model_version": "v2"}),
        replace(server, arguments={"hicache_mem_layout": "layer_first"}),
        replace(server, arguments={"json_model_override_args": '{"rope_theta": 5000.0}'}),
        replace(server, arguments={"attention_backend": "torch_native"}),
        replace(server, arguments={"fp8_gemm_runner_backend": "triton"}),
        replace(server, arguments={"model_loader_extra_config": '{"pattern": "other-{rank}-{part}"}'}),
        replace(server, arguments={"enable_torch_compile": True}),
        replace(server, arguments={"moe_dense_tp_size": 1}),
        replace(server, arguments={"disable_shared_experts_fusion": True}),
        replace(server, arguments={"enable_nccl_nvls": True}),
        replace(server, kv_dtype=torch.float16),
        replace(server, tp_rank=1),
    ):
        with start_controller(other) as controller:
            assert read_pages(controller) == [], other
    with mock.patch.object(torch, "get_num_threads", return_value=77), start_controller(server) as controller:
        assert read_pages(controller) == []


def test_scale_of_a_merged_adapter_is_in_the_identity(
    server: Server, monkeypatch: pytest.MonkeyPatch
) -> None:
    from sglang.srt.configs.model_config import ModelConfig

    def set_pointer_head(**fields: float) -> None:
        pointer_head = property(lambda _: fields, lambda *_: None)
        monkeypatch.setattr(ModelConfig, "pointer_head", pointer_head, raising=False)

    set_pointer_head(lora_scale=2.0)
    with start_controller(server) as controller:
        write_pages(controller)
    for lora_scale, expected_count in [(4.0, 0), (2.0, PAGE_COUNT)]:
        set_pointer_head(lora_scale=lora_scale, temperature=0.5)
        with start_controller(server) as controller:
            assert len(read_pages(controller)) == expected_count


def assert_shared_pages(writer: Server, reader: Server) -> None:
    """Also assert that the cluster had no page for `writer`."""
    with start_controller(writer) as controller:
        assert read_pages(controller) == [], writer
        expected = write_pages(controller)
    with start_controller(reader) as controller:
        assert len(expected) == PAGE_COUNT
        assert torch.equal(torch.stack(read_pages(controller)), torch.stack(expected)), reader


def test_each_number_format_hits_only_its_own_pages(server: Server) -> None:
    checkpoints = [{"quant_method": "fp8", "activation_scheme": each} for each in ("dynamic", "static")]
    overrides = [json.dumps({"quantization_config": each}) for each in checkpoints]
    for each in (
        *(replace(server, arguments={"quantization": name}) for name in (None, "fp8", "w8a8_int8")),
        *(replace(server, arguments={"json_model_override_args": each}) for each in overrides),
        replace(server, arguments={"kv_cache_dtype": "fp8_e4m3"}, kv_dtype=torch.float8_e4m3fn),
        replace(server, arguments={"kv_cache_dtype": "fp8_e5m2"}, kv_dtype=torch.float8_e5m2),
    ):
        assert_shared_pages(each, each)


def test_each_pipeline_stage_hits_only_its_own_pages(server: Server) -> None:
    for rank, size in [(0, 1), (0, 2), (1, 2), (1, 3)]:
        stage = replace(server, arguments={"pp_size": size}, ranks={"pp_rank": rank, "pp_size": size})
        assert_shared_pages(stage, stage)


def test_data_parallel_replicas_share_pages(server: Server, monkeypatch: pytest.MonkeyPatch) -> None:
    assert_shared_pages(replace(server, arguments={"dp_size": 2}), server)
    # Each rank then has all heads, so it must miss the shards above.
    monkeypatch.setattr("sglang.srt.managers.cache_controller.is_dp_attention_enabled", lambda: True)
    ranks = {"attn_tp_rank": 0, "attn_tp_size": 1, "attn_dp_size": 2}
    replica = replace(server, arguments={"attn_dp_size": 2})
    assert_shared_pages(
        *(replace(replica, tp_rank=each, ranks=ranks | {"attn_dp_rank": each}) for each in (0, 1))
    )


def test_prefill_server_shares_pages_with_a_complete_server(server: Server) -> None:
    assert_shared_pages(replace(server, arguments={"disaggregation_mode": "prefill"}), server)


@pytest.mark.parametrize(
    ("name", "value", "expected_count"),
    [
        ("SGLANG_SIMULATE_UNIFORM_EXPERTS", "1", 0),
        ("SGLANG_PP_LAYER_PARTITION", "1,2", 0),
        ("NCCL_ALGO", "Tree", 0),
        ("NCCL_SOCKET_IFNAME", "eth7", PAGE_COUNT),
        ("USE_TRITON_W8A8_FP8_KERNEL", "1", 0),
        ("ROCM_QUICK_REDUCE_QUANTIZATION", "INT4", 0),
        ("SGLANG_RUN_ID", "other", PAGE_COUNT),
        ("SGLANG_IS_FIRST_RANK_ON_NODE", "0", PAGE_COUNT),
        ("SGLANG_HOST_IP", "127.0.0.1", PAGE_COUNT),
    ],
)
def test_variable_that_affects_the_state_misses(
    server: Server, monkeypatch: pytest.MonkeyPatch, name: str, value: str, expected_count: int
) -> None:
    with start_controller(server) as controller:
        write_pages(controller)
    monkeypatch.setenv(name, value)
    with start_controller(server) as controller:
        assert len(read_pages(controller)) == expected_count


def test_installed_plugin_is_refused(server: Server, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (directory := tmp_path / "patch-1.0.dist-info").mkdir()
    (directory / "METADATA").write_text("Name: patch\nVersion: 1.0\n")
    (directory / "entry_points.txt").write_text("[sglang.srt.plugins]\npatch = patch:register\n")
    monkeypatch.syspath_prepend(tmp_path)
    with pytest.raises(ValueError, match=r"plugins \['patch 1\.0'\]"), start_controller(server):
        pass


def test_extra_key_cannot_name_the_pages_of_an_adapter(server: Server) -> None:
    adapter_id = LoRARef.deterministic_id("adapter", "/adapter")
    extra_keys = [None, "key", adapter_id, f"key{adapter_id}", f"{adapter_id}|", f"{adapter_id}||"]
    with start_controller(server):
        requests = [
            Req("request", "", array("q", [1]), SamplingParams(), extra_key=extra_key, lora_id=lora_id)
            for extra_key in extra_keys
            for lora_id in (None, adapter_id)
        ]
    assert len({request.extra_key for request in requests}) == len(requests)


def test_weight_update_disables_the_back_end(server: Server) -> None:
    with start_controller(server) as controller:
        assert len(write_pages(controller, 2)) == 2
        get_context().override("scheduler.weight_version", weight_version="updated")
        assert read_pages(controller) == write_pages(controller) == []
        assert get_metric("sglang", "weights_changed") == 1
    assert get_metric("sglang", "weights_changed") == 0


@pytest.mark.parametrize("is_successful", [True, False])
def test_weight_update_without_a_version_disables_the_back_end(server: Server, is_successful: bool) -> None:
    with start_controller(server) as controller:
        assert len(write_pages(controller, 2)) == 2
        worker = mock.Mock()
        runner = worker.model_runner
        worker.weight_update_runners.return_value = [("target", runner)]
        runner.weight_updater.load_rejection.return_value = None
        # A failed update may have replaced some of the weights.
        runner.weight_updater.update_weights_from_ipc.return_value = (is_successful, "")
        updater = object.__new__(SchedulerWeightUpdaterManager)
        updater.tp_worker, updater.metrics_collector = worker, None
        setattr(updater, DRAFT_WORKER_FIELD, None)
        updater.scheduler = mock.Mock()
        with mock.patch("sglang.srt.managers.scheduler_components.weight_updater.control_request_barrier"):
            updater.update_weights_from_ipc(mock.Mock(weight_version=None, flush_cache=False))
        runner.weight_updater.update_weights_from_ipc.assert_called_once()
        assert read_pages(controller) == write_pages(controller) == []


@pytest.mark.parametrize("name", ["tenant", "model_version", "interface_v1"])
def test_start_is_refused_without_a_required_setting(server: Server, name: str) -> None:
    del server.settings[name]
    with pytest.raises(ValueError, match=name), start_controller(server):
        pass


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("speculative_algorithm", "STANDALONE"),
        ("speculative_algorithm", "DFLASH"),
        ("load_format", "dummy"),
        ("load_format", "remote_instance"),
        ("disaggregation_mode", "decode"),
        ("enable_pd_role_switch", True),
        ("forward_hooks", [{}]),
    ],
)
def test_unsafe_server_is_refused(server: Server, name: str, value: str) -> None:
    with pytest.raises(ValueError, match=name), start_controller(replace(server, arguments={name: value})):
        pass


def test_every_argument_of_a_neutral_namespace_has_been_reviewed(server: Server) -> None:
    """Read what a new one does. If it affects the state, also add it to the identity or restrict it."""
    reviewed_names = Path(__file__).with_name("sglang_reviewed_arguments.txt").read_text().split()
    with configure_server(server):
        names = {name for name, namespace in _get_namespaces().items() if namespace in _NEUTRAL_NAMESPACES}
    assert names.difference(reviewed_names) == set()


def test_indexer_with_float16_is_refused(server: Server) -> None:
    arguments = {"json_model_override_args": '{"index_topk": 2048}', "dtype": "float16"}
    with (
        pytest.raises(ValueError, match="the indexer"),
        start_controller(replace(server, arguments=arguments)),
    ):
        pass


def test_length_dependent_rope_is_refused(server: Server) -> None:
    rope = {"rope_parameters": {"rope_type": "dynamic", "factor": 2.0, "rope_theta": 1e4}}
    server = replace(server, arguments={"json_model_override_args": json.dumps(rope)})
    with pytest.raises(ValueError, match="rope_type is 'dynamic'"), start_controller(server):
        pass


@pytest.mark.parametrize(
    ("command_line", "message"),
    [
        ("--page-size 256 --max-running-requests 8 --kv-cache-dtype bfloat16", None),
        ("--cpu-offload-gb 1", "cpu_offload_gb is 1"),
        ("--enable-return-hidden-states", "enable_return_hidden_states"),
    ],
)
def test_only_known_command_line_arguments_are_accepted(
    server: Server, command_line: str, message: str | None
) -> None:
    config = mock.Mock(attn_cp_size=1, dcp_size=1, kv_sharded_store=False, should_split_heads=False)
    config.extra_config = {"interface_v1": 1}
    arguments = ["--model-path", str(server.model_directory), "--device", "cpu", *command_line.split()]
    arguments += ["--enable-hierarchical-cache", "--hicache-storage-backend", "dynamic"]
    state = runtime_context.snapshot_context()
    try:
        runtime_context.publish(prepare_server_args(arguments), role="scheduler")
        if message is None:
            check_server(config, None)
            assert describe_server(config)["processor"].startswith("cpu")
        else:
            with pytest.raises(ValueError, match=message):
                check_server(config, None)
    finally:
        runtime_context.restore_context(state)


@pytest.mark.parametrize("name", ["model/model.safetensors", "lora/adapter.safetensors", "scales.json"])
def test_other_weights_under_the_same_path_miss(server: Server, name: str) -> None:
    root = server.model_directory.parent
    (root / "lora").mkdir()
    for path in (root / "lora/adapter.safetensors", root / "scales.json"):
        path.write_bytes(b"old")
    adapters = [LoRARef(lora_name="adapter", lora_path=str(root / "lora"))]
    arguments = {"lora_paths": adapters, "quantization_param_path": str(root / "scales.json")}
    server = replace(server, arguments=arguments)
    with start_controller(server) as controller:
        assert len(write_pages(controller)) == len(read_pages(controller)) == PAGE_COUNT
    (root / name).write_bytes(b"new")
    with start_controller(server) as controller:
        assert read_pages(controller) == []


def create_updater() -> Any:
    runner = mock.Mock()
    runner.weight_updater.load_rejection.return_value = None
    runner.model = torch.nn.Linear(2, 2)
    worker = mock.Mock(model_runner=runner, weight_update_runners=lambda: [("target", runner)])
    with mock.patch.object(weight_updater, "get_parallel"):
        return SchedulerWeightUpdaterManager(
            tp_worker=worker,
            memory_saver_adapter=mock.Mock(),
            flush_cache=mock.Mock(),
            is_fully_idle=mock.Mock(),
            scheduler=mock.Mock(),
            **{DRAFT_WORKER_FIELD: None},
        )


@pytest.mark.parametrize(
    "start_update",
    [
        lambda updater: updater.begin_weight_update(BeginWeightUpdateReqInput()),
        lambda updater: updater.release_memory_occupation(mock.Mock(tags=["weights"])),
    ],
    ids=["direct write", "released memory"],
)
def test_update_without_a_load_call_disables_the_back_end(
    server: Server, start_update: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(communication_op, "_control_request_groups", list)
    with start_controller(server) as controller:
        assert len(write_pages(controller, 2)) == len(read_pages(controller)) == 2
        assert start_update(create_updater()).success
        assert read_pages(controller) == write_pages(controller, 2) == []


def test_update_of_another_attention_replica_disables_the_back_end(
    server: Server, monkeypatch: pytest.MonkeyPatch
) -> None:
    """With local control broadcasts, the replicas receive an update in different steps."""
    store = torch.distributed.HashStore()
    group = SimpleNamespace(cpu_group=SimpleNamespace(get_group_store=lambda: store))
    monkeypatch.setattr(parallel_state, "get_world_group", lambda: group)
    monkeypatch.setattr(runtime_context, "is_control_broadcast_local", lambda: True)
    monkeypatch.setattr(communication_op, "_control_request_groups", list)
    with start_controller(server) as controller:
        assert len(write_pages(controller, 2)) == 2
        # The other replica's process has its own counter.
        with mock.patch.dict(vars(weights._updates)):
            weights.share_weight_updates()
            assert create_updater().begin_weight_update(BeginWeightUpdateReqInput()).success
        assert read_pages(controller) == write_pages(controller, 2) == []


class Scheduler:
    """The attributes of SGLang's scheduler that the back end reads. The real one needs a GPU."""

    def __init__(self, is_initializing: bool) -> None:
        self.is_initializing = is_initializing
        self.weight_updater = create_updater()
        self.tp_worker = self.weight_updater.tp_worker
        self.tree_cache = mock.Mock(total_size=lambda: (0, 0))
        self.tree_cache.cache_controller.mem_pool_host = SimpleNamespace(size=8, available_size=lambda: 8)

    def compute_digest(self) -> str:
        return weights.compute_server_weights_digest()


@contextmanager
def start_scheduler_process(server: Server) -> Iterator[None]:
    group = mock.Mock(world_size=1, rank_in_group=0)
    with (
        configure_server(server),
        mock.patch.object(runtime_context, "publish_role", return_value="scheduler"),
        mock.patch.object(communication_op, "_control_request_groups", list),
        mock.patch.object(parallel_state, "get_world_group", return_value=group),
    ):
        yield


def test_launch_digest_covers_the_files_of_other_hosts(server: Server) -> None:
    def compute_digest(other_digest: str) -> str:
        def gather_values(values: list[Any], value: Any, group: Any) -> None:
            values[:] = value, other_digest if isinstance(value, str) else {}

        with mock.patch.object(torch.distributed, "all_gather_object", gather_values):
            return Scheduler(is_initializing=True).compute_digest()

    with start_scheduler_process(server), record_launch():
        (server.model_directory / "model.safetensors").read_bytes()
        with pytest.raises(ValueError, match="through SGLang's scheduler"):
            weights.compute_server_weights_digest()
        parallel_state.get_world_group().world_size = 2
        assert compute_digest("old") == compute_digest("old") != compute_digest("new")


def test_attach_to_a_running_server_hashes_the_parameters_of_all_ranks(server: Server) -> None:
    scheduler = Scheduler(is_initializing=False)
    with start_scheduler_process(server):
        digests = [scheduler.compute_digest(), scheduler.compute_digest()]
        scheduler.tp_worker.model_runner.model.weight.data[0, 0] += 1
        digests.append(scheduler.compute_digest())
        for other_rank in ("old", "new"):
            with mock.patch.object(
                communication_op,
                "control_request_all_gather_object",
                lambda own, other=other_rank: [own, other],
            ):
                digests.append(scheduler.compute_digest())
    assert digests[0] == digests[1]
    assert len(set(digests)) == 4


@pytest.mark.parametrize(
    ("change_scheduler", "message"),
    [
        (lambda each: each.weight_updater.begin_weight_update(BeginWeightUpdateReqInput()), "in progress"),
        (lambda each: setattr(each.tree_cache, "total_size", lambda: (256, 0)), "flush_cache"),
        (lambda each: setattr(each.tree_cache.cache_controller.mem_pool_host, "size", 9), "flush_cache"),
    ],
)
def test_attach_to_a_server_with_unknown_state_is_refused(
    server: Server, change_scheduler: Any, message: str
) -> None:
    scheduler = Scheduler(is_initializing=False)
    with start_scheduler_process(server):
        change_scheduler(scheduler)
        with pytest.raises(ValueError, match=message):
            scheduler.compute_digest()
