"""A server with quantized activations uses the cache only where the bound excludes an overflow."""

from dataclasses import replace
from unittest import mock

import pytest
from engine_releases import get_metric

pytest.importorskip("sglang")

import torch
from models import create_model, create_overflowing_model
from sglang.srt.distributed import communication_op
from sglang_driver import PAGE_COUNT, provide_server, start_controller, write_pages  # noqa: F401
from test_sglang import Scheduler, start_scheduler_process
from test_sglang_requests import list_storage_calls

from kvfence.adapters.sglang import overflow, storage

INT8 = {"dtype": "bfloat16", "quantization": "w8a8_int8"}


class LoadedScheduler(Scheduler):
    def __init__(self, model, kv_dtype=torch.bfloat16, is_initializing=True):
        super().__init__(is_initializing)
        self.tp_worker.model_runner.configure_mock(model=model, kv_cache_dtype=kv_dtype)

    def count_stored_pages(self, server):
        with (
            start_scheduler_process(server),
            mock.patch.object(storage, "compute_server_weights_digest", str),
            start_controller(server) as controller,
        ):
            return len(write_pages(controller)), get_metric("sglang", "hidden_overflow")

    def may_hide_overflow(self, server):
        with start_scheduler_process(server):
            return overflow.may_hide_overflow()


def test_quantized_model_is_cached_only_within_the_bound(server):
    quantized = replace(server, arguments=INT8)
    assert LoadedScheduler(create_overflowing_model()).count_stored_pages(quantized) == (0, 1)
    assert LoadedScheduler(create_model()).count_stored_pages(quantized) == (PAGE_COUNT, 0)
    assert LoadedScheduler(create_overflowing_model()).count_stored_pages(server) == (PAGE_COUNT, 0)


@pytest.mark.parametrize(
    ("variables", "arguments"),
    [
        ({"SGLANG_ENABLE_DP_GATHER_FP8": "1"}, {}),
        ({"SGLANG_HUMMING_INPUT_QUANT_CONFIG": '{"dtype": "int8"}'}, {}),
        ({"SGLANG_MORI_DISPATCH_DTYPE": "fp8"}, {}),
        ({}, {"deepep_dispatcher_output_dtype": "int8"}),
        ({}, {"json_model_override_args": '{"index_topk": 2048}'}),
    ],
)
def test_quantizer_outside_the_checkpoint_needs_the_bound(server, monkeypatch, variables, arguments):
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    scheduler = LoadedScheduler(create_overflowing_model())
    assert scheduler.may_hide_overflow(replace(server, arguments=arguments | {"dtype": "bfloat16"}))
    with (
        pytest.raises(ValueError, match="set dtype to bfloat16"),
        start_controller(replace(server, arguments=arguments | {"dtype": "float16"})),
    ):
        pass


def test_kv_dtype_that_does_not_saturate_is_not_covered(server):
    assert LoadedScheduler(create_model(), torch.float8_e5m2).may_hide_overflow(
        replace(server, arguments=INT8)
    )


@pytest.mark.parametrize("is_other_rank_bounded", [False, True])
def test_each_rank_gets_the_result_of_all(server, is_other_rank_bounded):
    scheduler = LoadedScheduler(create_model(), is_initializing=False)
    with mock.patch.object(
        communication_op, "control_request_all_gather_object", lambda own: [own, is_other_rank_bounded]
    ):
        assert scheduler.may_hide_overflow(replace(server, arguments=INT8)) != is_other_rank_bounded


def test_lora_request_bypasses_the_cache_with_a_quantizer(server):
    assert list_storage_calls(server, lora_id="a" * 32)[:2] == (True, True)
    assert list_storage_calls(replace(server, arguments=INT8), lora_id="a" * 32)[:2] == (False, False)
