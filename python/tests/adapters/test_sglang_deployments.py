"""Deployments that differ in their directories, packages or session settings."""

import importlib.metadata
import json
import shutil
from dataclasses import replace
from types import SimpleNamespace
from unittest import mock

import pytest

pytest.importorskip("sglang")

import torch
from sglang.srt.mem_cache.hicache_storage import PoolTransfer
from sglang_driver import PAGE_TOKENS, provide_server, start_controller  # noqa: F401
from test_sglang import assert_shared_pages
from test_sglang_pools import HASHES, allocate_pages, start_hybrid_controller


def test_copies_of_a_model_share_pages(server, tmp_path):
    directory = shutil.copytree(server.model_directory, tmp_path / "copy")
    assert_shared_pages(server, replace(server, model_directory=directory))


def test_other_kernel_release_misses(server, monkeypatch):
    assert_shared_pages(server, server)
    version = property(lambda each: "99" if each.name == "torch" else each.metadata["Version"])
    monkeypatch.setattr(importlib.metadata.Distribution, "version", version)
    assert_shared_pages(server, server)


def test_streaming_sessions_are_refused(server):
    server = replace(server, arguments={"enable_streaming_session": True})
    with pytest.raises(ValueError, match="enable_streaming_session"), start_controller(server):
        pass


@pytest.mark.parametrize("is_mla", [False, True])
@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float8_e4m3fn, torch.float8_e5m2])
def test_page_with_nan_is_not_stored(server, dtype, is_mla):
    with start_controller(replace(server, kv_dtype=dtype, is_mla=is_mla)) as controller:
        pool, backend = controller.mem_pool_host, controller.storage_backend
        indices = pool.alloc(2 * PAGE_TOKENS)
        pool.kv_buffer.zero_()
        page = pool.get_data_page(int(indices[PAGE_TOKENS]), flat=False)
        page[(-1,) * page.dim()] = torch.tensor([torch.nan]).to(dtype).view(page.dtype)[0]
        assert backend.batch_set_v1(HASHES[:1], indices[PAGE_TOKENS:]) == [False]
        assert not backend.exists(HASHES[0])
        assert backend.batch_set_v1(HASHES[:1], indices[:PAGE_TOKENS]) == [True]


def test_mamba_state_with_nan_is_not_stored(server):
    with start_hybrid_controller(server, ["mamba"]) as controller:
        pool, indices = controller.mem_pool_host.get_pool("mamba"), allocate_pages(controller, "mamba", 1)
        transfers = [PoolTransfer("mamba", indices, keys=HASHES[:1])]
        for value, is_stored in ((torch.nan, False), (0.0, True)):
            pool.temporal_buffer.zero_()
            pool.conv_buffer[0].fill_(value)
            assert controller.storage_backend.batch_set_v2(transfers) == {"mamba": [is_stored]}


def test_one_activation_scale_for_a_batch_is_refused(server):
    def start_server(quantization, **fields):
        overrides = json.dumps({"quantization_config": quantization, **fields})
        with start_controller(replace(server, arguments={"json_model_override_args": overrides})):
            pass

    fp8 = {"quant_method": "fp8", "activation_scheme": "dynamic"}
    group = {"input_activations": {"dynamic": True, "strategy": "tensor"}}
    start_server(fp8 | {"weight_block_size": [128, 128]}, num_experts=4)
    start_server(fp8 | {"activation_scheme": "static"}, num_experts=4)
    for quantization in (fp8, {"quant_method": "compressed-tensors", "config_groups": {"0": group}}):
        with pytest.raises(ValueError, match="one activation scale"):
            start_server(quantization, num_experts=4)


def test_quantization_that_hides_a_float16_overflow_is_refused(server, monkeypatch):
    def start_server(**arguments):
        with start_controller(replace(server, arguments={"dtype": "float16"} | arguments)):
            pass

    start_server(kv_cache_dtype="fp8_e4m3")
    for quantization in ("fp8", "w8a8_int8"):
        with pytest.raises(ValueError, match="may quantize activations"):
            start_server(quantization=quantization)
    monkeypatch.setattr("sglang.srt.configs.hybrid_arch.mamba2_config", lambda model: model.hf_config)
    with pytest.raises(ValueError, match="NaN of a Mamba layer"):
        start_server(kv_cache_dtype="fp8_e4m3")


def test_client_metrics_reach_the_multiprocess_directory(server, monkeypatch):
    readers = []
    monkeypatch.setattr("kvfence._multiprocess.start_export", readers.append)
    with start_controller(server):
        (read_families,) = readers
        assert "kvfence_client_call_duration_seconds" in {family.name for family in read_families()}


def test_lookup_also_refreshes_the_local_prefix(server):
    with start_controller(server) as controller:
        backend = controller.storage_backend
        indices = controller.mem_pool_host.alloc(PAGE_TOKENS)
        controller.mem_pool_host.kv_buffer.zero_()
        for index in (1, 2):
            backend.batch_set_v1([HASHES[index]], indices, SimpleNamespace(prefix_keys=HASHES[:index]))
        calls, modes, submit_lookup = [], [], backend._client.submit_lookup

        def record_lookup(*arguments, **keywords):
            calls.append(submit_lookup(*arguments, **keywords))
            modes.append(keywords.get("mode", "reported"))
            return calls[-1]

        with mock.patch.object(backend, "_client", mock.Mock(submit_lookup=record_lookup)):
            assert backend.batch_exists(HASHES[2:3], SimpleNamespace(prefix_keys=HASHES[:2])) == 1
    assert [list(each.result().statuses) for each in calls] == [["hit"], ["miss", "hit"]]
    assert modes == ["reported", "unreported"]
