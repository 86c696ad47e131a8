"""A transfer that its deadline cuts keeps the prefix that the link has carried."""

import pytest
import vllm_setup as setup
from test_vllm_scheduler import model_directory  # noqa: F401
from vllm_setup import BLOCK_TOKENS, DIRECT, OFFLOADING
from vllm_simulation import Engine, create_prompt

from kvfence.adapters.vllm.rows import RowClient

# ruff: noqa: F811

HEAD_SIZE, BLOCK_COUNT, CARRIED_BLOCK_COUNT = 2048, 16, 10
BLOCK_BYTES = BLOCK_TOKENS * HEAD_SIZE * 4
PROMPT = create_prompt(1, BLOCK_COUNT * BLOCK_TOKENS + 1)


@pytest.mark.parametrize("direction", ["load", "store"])
@pytest.mark.parametrize(
    ("route", "settings"),
    [
        pytest.param(DIRECT, {}, id="direct"),
        pytest.param(DIRECT, {"force_staging": True, "staging_bytes": 1}, id="staged"),
        pytest.param(OFFLOADING, {}, id="tier", marks=setup.requires_offloading),
    ],
)
def test_cut_transfer_keeps_its_prefix(
    proxied_node, tenant, model_directory, monkeypatch, route, settings, direction
):
    monkeypatch.setattr("kvfence.adapters.vllm.staging._SLOT_BYTES", BLOCK_BYTES)

    def create_engine(**timeouts):
        client_settings = {"connections_per_node": 1, "host_cache_bytes": 0, "stall_timeout": 20}
        transfer = setup.create_transfer(proxied_node, tenant, route, **settings | client_settings | timeouts)
        config = setup.create_config(model_directory, transfer, max_num_batched_tokens=576)
        return Engine(config, page_count=40, head_size=HEAD_SIZE)

    if direction == "load":
        with create_engine() as writer:
            writer.run_prompt(PROMPT)
    limiter = proxied_node.responses if direction == "load" else proxied_node.requests
    with create_engine(timeout=3) as engine:
        # Half a block is for the messages around the payloads.
        limiter.close_after(CARRIED_BLOCK_COUNT * BLOCK_BYTES + BLOCK_BYTES // 2)
        hit_tokens = engine.run_prompt(PROMPT)
        assert limiter.is_holding()
    if direction == "store":
        # Unlike `open`, this passes only new connections. The held bytes would complete the store.
        limiter.close_after(1 << 40)
        with create_engine() as reader:
            hit_tokens = reader.run_prompt(PROMPT)
    assert 0.85 * CARRIED_BLOCK_COUNT <= hit_tokens / BLOCK_TOKENS <= CARRIED_BLOCK_COUNT


@setup.requires_offloading
def test_runs_around_a_row_of_the_host_buffer_load_in_order(cluster, tenant, model_directory, monkeypatch):
    config = setup.create_config(model_directory, setup.create_transfer(cluster, tenant, OFFLOADING))
    start_transfer, loads = RowClient.start_transfer, []

    def record_load(rows, chain, first_index, *arguments, is_load):
        have_ended = all(call.handle.done() for _, call, _ in loads)
        call = start_transfer(rows, chain, first_index, *arguments, is_load=is_load)
        if is_load:
            loads.append((first_index, call, have_ended))
        return call

    with Engine(config) as engine:
        engine.run_prompt(PROMPT)
        manager, buffer = (
            engine.scheduler.kv_cache_manager,
            engine.get_connector().scheduler.manager.primary_tier,
        )
        manager.evict_blocks(set(range(1, len(manager.block_pool.blocks))))
        monkeypatch.setattr(RowClient, "start_transfer", record_load)
        run, tier = engine.add_request(PROMPT), engine.get_connector()._tier
        names = tier.list_loadable_names(run.request.request_id, 0)
        buffer._invalidate(names[:5] + names[6:12] + names[13:])
        engine.run_until_idle()
    assert [(first_index, have_ended) for first_index, _, have_ended in loads] == [
        (0, True),
        (6, True),
        (13, True),
    ]
    assert (run.hit_tokens, engine.wrong_reads) == (BLOCK_COUNT * BLOCK_TOKENS, [])
