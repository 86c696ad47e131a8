"""The staged path on each available device: its bytes, and its order relative to the engine's stream."""

import os
from unittest import mock

import numpy as np
import pytest

import kvfence
from kvfence.adapters.vllm.messages import Transfer
from kvfence.adapters.vllm.pages import PageLayout

torch = pytest.importorskip("torch")

from kvfence.adapters.vllm import staging  # noqa: E402

PAGE_COUNT, LAYER_COUNT, LAYER_BYTES, PAGES_PER_BLOCK = 256, 4, 16 << 10, 4
LAYOUT = PageLayout(0, PAGE_COUNT, LAYER_BYTES, LAYER_COUNT, PAGE_COUNT * LAYER_BYTES, LAYER_BYTES)
BLOCK_BYTES = PAGES_PER_BLOCK * LAYOUT.page_bytes
requires_gpu = pytest.mark.skipif(not torch.cuda.is_available(), reason="there is no GPU")


@pytest.fixture(params=["cpu", pytest.param("cuda", marks=requires_gpu)])
def memory(request):
    return torch.randint(0, 256, (PAGE_COUNT * LAYOUT.page_bytes,), dtype=torch.uint8, device=request.param)


@pytest.fixture
def pages(client, memory, monkeypatch):
    monkeypatch.setattr(staging, "_SLOT_BYTES", 3 * BLOCK_BYTES)
    monkeypatch.setattr(staging, "_MAX_DEVICE_COPY_BYTES", 5 * LAYOUT.page_bytes)
    pages = staging.StagedPages(client, memory, LAYOUT, BLOCK_BYTES, 12 * BLOCK_BYTES)
    yield pages
    pages.close()


def create_transfers(tenant, count=1):
    """Return the arguments of `count` transfers that together cover all pages, in random order."""
    identity = kvfence.Identity(tenant, "model", "layout", 64, BLOCK_BYTES)
    page_id_lists = np.random.default_rng(1).permutation(PAGE_COUNT).reshape(count, -1).tolist()
    transfers = [Transfer([os.urandom(32) for _ in ids[::PAGES_PER_BLOCK]], 0, ids) for ids in page_id_lists]
    return [(transfer.derive_keys(identity), transfer, 30) for transfer in transfers]


def run_transfers(start, transfers):
    pending = [start(*arguments) for arguments in transfers]
    return {status for each in pending for status in each.wait_for_statuses()}


@pytest.mark.parametrize("count", [1, 8])
@pytest.mark.parametrize("uses_device_code", [False, True])
def test_concurrent_transfers_keep_their_bytes(tenant, memory, pages, count, uses_device_code):
    if uses_device_code and memory.is_cpu:
        for pipeline in (pages._loads, pages._stores):
            pipeline._stream, pipeline._device_module = mock.Mock(), mock.MagicMock()
            pipeline._max_copy_rows = 5
    transfers, expected = create_transfers(tenant, count), memory.clone()
    assert run_transfers(pages.start_store, transfers) == {"committed"}
    memory.zero_()
    assert run_transfers(pages.start_load, transfers) == {"hit"}
    assert torch.equal(memory, expected)


def test_failed_copy_stores_nothing_and_loads_no_hit(client, tenant, pages, monkeypatch):
    stored, failed = create_transfers(tenant), create_transfers(tenant)
    run_transfers(pages.start_store, stored)
    with monkeypatch.context() as patch:
        patch.setattr(staging._Pipeline, "_copy_batches", lambda *_: 1 / 0)
        assert (
            run_transfers(pages.start_store, failed) == run_transfers(pages.start_load, stored) == {"error"}
        )
    assert set(client.lookup_blocks(failed[0][0]).statuses) == {"miss"}
    assert run_transfers(pages.start_load, stored) == {"hit"}


@pytest.mark.parametrize("memory", [pytest.param("cuda", marks=requires_gpu)], indirect=True)
def test_copies_follow_the_work_that_the_engine_has_queued(tenant, memory, pages):
    transfers = create_transfers(tenant)
    for start, value, status in [(pages.start_store, 7, "committed"), (pages.start_load, 9, "hit")]:
        torch.cuda._sleep(1 << 30)
        memory.fill_(value)
        assert run_transfers(start, transfers) == {status}
    assert bool((memory == 7).all())
