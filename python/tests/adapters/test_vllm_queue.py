"""Waiting requests whose cached prompts together exceed the tier's host buffer."""

import pytest
import vllm_setup as setup
from test_vllm_scheduler import create_config, model_directory  # noqa: F401
from vllm_simulation import Engine, create_prompt

# isort: split
from vllm.v1.request import RequestStatus

from kvfence.adapters.vllm.row_reservations import RowReservations

# ruff: noqa: F811

BLOCK_COUNT, BLOCK_BYTES = 8, setup.BLOCK_TOKENS * 128
PROMPTS = [create_prompt(seed, BLOCK_COUNT * setup.BLOCK_TOKENS + 1) for seed in range(16)]


@setup.requires_offloading
@pytest.mark.parametrize("aborted_count", [0, 6])
def test_each_waiting_request_loads_its_prompt(create_config, aborted_count):
    config = create_config(setup.OFFLOADING, {"host_buffer_bytes": 4 * BLOCK_COUNT * BLOCK_BYTES})
    with Engine(config) as writer:
        for prompt in PROMPTS:
            writer.run_prompt(prompt)
    with Engine(config) as engine:
        runs = [engine.add_request(prompt, 10) for prompt in PROMPTS]
        engine.run_step()
        aborted_ids = [run.request.request_id for run in runs[:aborted_count]]
        engine.scheduler.finish_requests(aborted_ids, RequestStatus.FINISHED_ABORTED)
        engine.run_until_idle()
        assert not engine.wrong_reads
    assert {run.hit_tokens for run in runs[aborted_count:]} == {BLOCK_COUNT * setup.BLOCK_TOKENS}


def test_only_a_request_that_needs_further_rows_waits_behind_a_deferred_one():
    reservations = RowReservations(lambda: 3)
    requests = {
        "first": [b"a", b"b"],
        "long": [b"c", b"d", b"e", b"f"],
        "short": [b"g"],
        "same": [b"a"],
        "cold": [],
    }

    def list_admitted_ids():
        reservations.finish_step()
        return [name for name, rows in requests.items() if reservations.reserve_rows(name, rows)]

    assert list_admitted_ids() == ["first", "same", "cold"]
    for name in ("first", "same", "cold"):
        reservations.release_rows(name)
        del requests[name]
    assert list_admitted_ids() == ["long"]
