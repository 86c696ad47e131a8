"""The staged path beside a busy engine and with failing nodes. On a GPU, blocks have their real size."""

import os
import signal
import time
from contextlib import ExitStack, closing
from itertools import takewhile

import pytest
from devices import DEVICES

# isort: split
import torch
from device_pool import (
    BLOCK_COUNT,
    TIMEOUT,
    UNWRITTEN,
    CudaStream,
    DevicePool,
    SimulatedStream,
    allocate_distant_layers,
    allocate_page_major,
)

import kvfence
from kvfence.adapters.common import NON_FINITE_STATUS
from kvfence.adapters.vllm import staging
from kvfence.testing import LocalCluster

NODE_MEMORY = {"cpu": "64MiB", "cuda": "1GiB"}


@pytest.fixture(scope="module", params=DEVICES)
def device(request):
    return request.param


@pytest.fixture(scope="module")
def device_cluster(device):
    with LocalCluster(memory=NODE_MEMORY[device]) as cluster:
        yield cluster


@pytest.fixture
def create_pool(device, device_cluster, tenant, monkeypatch):
    if device == "cpu":
        # As on a GPU, each block has its own slot and is copied through the device's.
        monkeypatch.setattr(staging, "_SLOT_BYTES", 1)
        monkeypatch.setattr(staging, "_needs_device_slot", lambda _: True)
    with ExitStack() as stack:

        def open_pool(cluster=device_cluster, **options):
            client = stack.enter_context(kvfence.Client(cluster.seeds, host_cache_bytes=0))
            assert client.wait_until_ready(TIMEOUT)
            return stack.enter_context(closing(DevicePool(client, tenant, device, **options)))

        yield open_pool


@pytest.fixture
def pool(create_pool):
    return create_pool()


@pytest.fixture
def stream(device, pool, monkeypatch):
    # CUDA loads a kernel at its first launch, which can wait for all streams.
    pool.store_blocks().start_load().wait_for_statuses()
    pool.clear_targets()
    if device == "cuda":
        yield CudaStream()
        torch.cuda.synchronize()
    else:
        with closing(SimulatedStream()) as stream:
            monkeypatch.setattr(staging, "_record_event", stream.record_event)
            yield stream


def count_leading_hits(statuses):
    return len(list(takewhile("hit".__eq__, statuses)))


def assert_hits_equal_sources(pool, blocks):
    """Read `blocks` without the staged path, and return the number of hits."""
    restored = torch.zeros(len(blocks.keys), pool.block_bytes, dtype=torch.uint8)
    statuses = pool.client.restore(blocks.keys, restored.numpy(), TIMEOUT, allow_holes=True).statuses
    is_hit = torch.tensor([status == "hit" for status in statuses])
    assert torch.equal(restored[is_hit], pool.read_source_blocks()[: len(is_hit)].cpu()[is_hit])
    return int(is_hit.sum())


def finish_load(pool, pending):
    """Check the targets as soon as the load ends, then reuse them. Return the number of loaded blocks."""
    hit_count = count_leading_hits(pending.wait_for_statuses())
    pool.assert_loaded_prefix(hit_count)
    pool.clear_targets()
    return hit_count


@pytest.mark.parametrize(
    "options",
    [
        pytest.param({}, id="layer_major"),
        pytest.param({"allocate_layers": allocate_page_major}, id="page_major"),
        pytest.param({"allocate_layers": allocate_distant_layers}, id="distant_layers"),
        pytest.param({"pages_per_block": 1}, id="one_page"),
        pytest.param({"dtype": "float8_e4m3fn"}, id="fp8"),
    ],
)
def test_blocks_hold_their_pages_in_order_and_a_load_writes_no_other_page(create_pool, options):
    pool = create_pool(**options)
    expected, blocks = pool.pages.clone(memory_format=torch.contiguous_format), pool.store_blocks()
    assert assert_hits_equal_sources(pool, blocks) == BLOCK_COUNT
    assert set(blocks.start_load().wait_for_statuses()) == {"hit"}
    expected[pool.target] = expected[pool.source]
    assert torch.equal(pool.pages, expected)


@pytest.mark.parametrize("dtype", ["bfloat16", "float8_e4m3fn"])
def test_no_block_is_stored_from_a_nan_onward(create_pool, dtype):
    pool, block_index = create_pool(dtype=dtype), BLOCK_COUNT // 2
    pool.pages[int(pool.source[block_index * pool.pages_per_block]), -1, -2:] = 0xFF
    blocks = pool.create_blocks()
    assert set(blocks.start_store().wait_for_statuses()) == {NON_FINITE_STATUS}
    assert "hit" not in pool.client.lookup_blocks(blocks.keys, TIMEOUT).statuses[block_index:]


def test_transfers_follow_queued_work_without_blocking_the_engine_or_using_their_timeout(pool, stream):
    block_count, timeout = 2, 2
    loaded, stored = pool.store_blocks(0, block_count), pool.create_blocks(0, block_count)
    expected = pool.pages[pool.source]
    expected[block_count * pool.pages_per_block :] = 7
    stream.queue_long_kernel()
    for rows in (pool.source, pool.target):
        stream.queue_work(lambda rows=rows: pool.pages.index_fill_(0, rows, 7))
    pending = [loaded.start_load(timeout), stored.start_store(timeout)]
    time.sleep(timeout + 0.1)
    assert not any(each.done() for each in pending)
    assert stream.is_busy()
    stream.synchronize()
    assert [set(each.wait_for_statuses()) for each in pending] == [{"hit"}, {"committed"}]
    assert torch.equal(pool.pages[pool.target], expected)
    assert assert_hits_equal_sources(pool, stored) == block_count


def test_later_kernel_and_the_transfer_behind_it_delay_no_earlier_transfer(pool, stream):
    loaded, later = pool.store_blocks(0, BLOCK_COUNT - 1), pool.store_blocks(BLOCK_COUNT - 1)
    pending = [loaded.start_load(), pool.create_blocks().start_store()]
    stream.queue_long_kernel()
    pending += [later.start_load(), pool.create_blocks().start_store()]
    assert [set(each.wait_for_statuses()) for each in pending[:2]] == [{"hit"}, {"committed"}]
    assert stream.is_busy()
    stream.synchronize()
    assert [set(each.wait_for_statuses()) for each in pending[2:]] == [{"hit"}, {"committed"}]
    pool.assert_loaded_prefix(BLOCK_COUNT)


@pytest.fixture(params=[False, True], ids=["default", "deterministic"])
def algorithm_mode(request):
    was_enabled = torch.are_deterministic_algorithms_enabled()
    torch.use_deterministic_algorithms(request.param, warn_only=True)
    yield
    torch.use_deterministic_algorithms(was_enabled)


@pytest.mark.usefixtures("algorithm_mode")
def test_transfers_and_concurrent_compute_keep_each_others_results(pool):
    matrix = torch.randn(2 * [4096 if pool.device == "cuda" else 64], device=pool.device)
    expected_product, counters = matrix @ matrix, pool.pages[int(pool.spare[0])].view(torch.int64).zero_()
    halves, step_count = [(0, BLOCK_COUNT // 2), (BLOCK_COUNT // 2, BLOCK_COUNT)], 0
    for round_index in range(8):
        # One half of the blocks is loaded while the other is stored.
        loaded = pool.store_blocks(*halves[round_index % 2])
        stored = pool.create_blocks(*halves[1 - round_index % 2])
        pool.clear_targets()
        pending, is_running = [loaded.start_load(), stored.start_store()], True
        while is_running:
            counters.add_(1)
            step_count += 1
            assert torch.equal(matrix @ matrix, expected_product)
            is_running = not all(each.done() for each in pending)
        assert [set(each.wait_for_statuses()) for each in pending] == [{"hit"}, {"committed"}]
        assert set(stored.start_load().wait_for_statuses()) == {"hit"}
        pool.assert_loaded_prefix(BLOCK_COUNT)
    assert bool((counters == step_count).all())


def test_load_writes_no_page_after_its_timeout(pool):
    blocks, hit_counts, timeout = pool.store_blocks(), [], 1e-5
    while BLOCK_COUNT not in hit_counts:
        assert timeout < TIMEOUT
        hit_counts.append(finish_load(pool, blocks.start_load(timeout)))
        time.sleep(0.02)
        pool.assert_loaded_prefix(0)
        timeout *= 1.5
    assert hit_counts[0] < BLOCK_COUNT


@pytest.mark.parametrize("cancel_index", [0, BLOCK_COUNT // 2])
def test_cancelled_slot_ring_restore_delivers_exactly_its_prefix(pool, cancel_index):
    keys, expected = pool.store_blocks().keys, pool.read_source_blocks()
    restored, outcomes = torch.full_like(expected, UNWRITTEN), []
    slots = torch.zeros(4, pool.block_bytes, dtype=torch.uint8, pin_memory=pool.device == "cuda")
    ring = kvfence.SlotRing(pool.client, "restore", slots.numpy(), pool.block_bytes)
    stream_id = ring.submit(keys, TIMEOUT)
    while not outcomes:
        batches, outcomes = ring.receive(1.0)
        for _, slot_index, block_index, _ in batches:
            restored[block_index].copy_(slots[slot_index], non_blocking=True)
            if block_index == cancel_index:
                ring.cancel(stream_id)
        torch.get_device_module(pool.device).synchronize()
        ring.release([slot_index for _, slot_index, _, _ in batches])
    hit_count = outcomes[0][1].prefix_blocks
    assert cancel_index < hit_count < BLOCK_COUNT
    expected[hit_count:] = UNWRITTEN
    assert torch.equal(restored, expected)


@pytest.fixture
def fault_cluster(device):
    with LocalCluster(memory=NODE_MEMORY[device]) as cluster:
        yield cluster


def find_last_owner(cluster, pool, blocks):
    """Return the pid of the node whose first block is the latest, and the index of that block."""
    names = [block.node for block in pool.client.lookup_blocks(blocks.keys, TIMEOUT).blocks]
    owner = max(
        (node for node in cluster.nodes if node.name in names), key=lambda node: names.index(node.name)
    )
    return owner.pid, names.index(owner.name)


def test_paused_node_writes_no_page_after_it_resumes(fault_cluster, create_pool):
    pool = create_pool(fault_cluster)
    blocks = pool.store_blocks()
    pid, block_index = find_last_owner(fault_cluster, pool, blocks)
    os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(0.1)
        assert finish_load(pool, blocks.start_load(0.5)) <= block_index
    finally:
        os.kill(pid, signal.SIGCONT)
    time.sleep(0.5)
    pool.assert_loaded_prefix(0)


def test_node_that_is_killed_during_transfers_causes_no_wrong_page(fault_cluster, create_pool):
    pool = create_pool(fault_cluster)
    loaded, stored = pool.store_blocks(), pool.create_blocks()
    pid, block_index = find_last_owner(fault_cluster, pool, loaded)
    load, store = loaded.start_load(1), stored.start_store(1)
    os.kill(pid, signal.SIGKILL)
    finish_load(pool, load)
    store.wait_for_statuses()
    assert finish_load(pool, loaded.start_load(1)) <= block_index
    finish_load(pool, stored.start_load(1))
    for blocks in (loaded, stored):
        assert_hits_equal_sources(pool, blocks)
