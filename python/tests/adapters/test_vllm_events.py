"""What a router's index learns from the KV events of engines with the tier."""

import time

import pytest
import vllm_setup as setup
from test_vllm_guards import purge_tenant
from test_vllm_scheduler import create_config, model_directory  # noqa: F401
from vllm_simulation import Engine, create_prompt

# isort: split
from vllm.config import KVEventsConfig

# ruff: noqa: F811

pytestmark = setup.requires_offloading

BLOCK_COUNT, PAGES_PER_BLOCK = 8, setup.BLOCK_TOKENS // setup.PAGE_TOKENS
PROMPTS = [create_prompt(seed, BLOCK_COUNT * setup.BLOCK_TOKENS + 1) for seed in range(3)]


@pytest.fixture
def config(create_config):
    config = create_config(setup.OFFLOADING)
    config.kv_events_config = KVEventsConfig(enable_kv_cache_events=True, publisher="null")
    return config


def build_index(engine):
    """Return the page hashes that a router credits to `engine` in the medium STORAGE."""
    hashes = set()
    for event in (each for each in engine.events if getattr(each, "medium", None) == "STORAGE"):
        if type(event).__name__ == "BlockStored":
            # An index that counts references needs one removal for each addition.
            assert hashes.isdisjoint(event.block_hashes)
            hashes.update(event.block_hashes)
        else:
            assert hashes.issuperset(event.block_hashes)
            hashes.difference_update(event.block_hashes)
    return hashes


def run_short_prompts_until(engine, condition):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline
        engine.run_prompt(PROMPTS[2][:3])


def test_writer_and_reader_announce_the_same_chunks_once(config):
    with Engine(config) as writer, Engine(config) as reader:
        for engine in (writer, reader, writer, reader):
            engine.run_prompt(PROMPTS[0])
    for engine in (writer, reader):
        events = [event for event in engine.events if event.medium == "STORAGE"]
        assert [token for event in events for token in event.token_ids] == PROMPTS[0][:-1]
    assert build_index(writer) == build_index(reader)


def test_only_the_chunks_that_the_cluster_has_lost_are_withdrawn(cluster, tenant, config):
    with Engine(config) as engine:
        engine.run_prompt(PROMPTS[0])
        lost_hashes = build_index(engine)
        purge_tenant(cluster, tenant)
        engine.run_prompt(PROMPTS[1])
        run_short_prompts_until(engine, lambda: lost_hashes.isdisjoint(build_index(engine)))
    assert len(lost_hashes) == len(build_index(engine)) == BLOCK_COUNT * PAGES_PER_BLOCK


def test_oldest_announcements_are_withdrawn_at_the_limit(config, monkeypatch):
    monkeypatch.setattr("kvfence.adapters.vllm.announcements._MAX_ROW_COUNT", BLOCK_COUNT)
    with Engine(config) as engine:
        engine.run_prompt(PROMPTS[0])
        old_hashes = build_index(engine)
        engine.run_prompt(PROMPTS[1])
    assert len(old_hashes) == len(build_index(engine) - old_hashes) == len(build_index(engine))


def test_disabled_connector_withdraws_all_chunks(config):
    with Engine(config) as engine:
        engine.run_prompt(PROMPTS[0])
        assert build_index(engine)
        engine.get_connector()._scheduler_guard.handle_cache_reset()
        engine.run_prompt(PROMPTS[1])
    assert not build_index(engine)
