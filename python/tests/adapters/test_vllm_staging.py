"""The staged path on each available device: its bytes, and its order relative to the engine's stream."""

import os
import sys
import threading
import time
from contextlib import closing
from dataclasses import replace
from unittest.mock import Mock, call

import numpy as np
import pytest
from devices import DEVICES

import kvfence
from kvfence.adapters.vllm.messages import Transfer
from kvfence.adapters.vllm.pages import PageLayout

torch = pytest.importorskip("torch")

from kvfence.adapters.vllm import staging  # noqa: E402

PAGE_COUNT, LAYER_COUNT, LAYER_BYTES, PAGES_PER_BLOCK = 256, 4, 16 << 10, 4
LAYOUT = PageLayout(0, PAGE_COUNT, LAYER_BYTES, LAYER_COUNT, PAGE_COUNT * LAYER_BYTES, LAYER_BYTES)
BLOCK_BYTES = PAGES_PER_BLOCK * LAYOUT.page_bytes


@pytest.fixture(params=DEVICES)
def memory(request):
    data = torch.randint(0, 255, (PAGE_COUNT * LAYOUT.page_bytes,), dtype=torch.uint8, device=request.param)
    # Without 0x7F and 0xFF, each bfloat16 is finite.
    return data.masked_fill_(data == 0x7F, 0)


@pytest.fixture(params=[False, True], ids=["default", "device_slot"])
def pages(request, client, memory, monkeypatch):
    monkeypatch.setattr(staging, "_SLOT_BYTES", 3 * BLOCK_BYTES)
    if request.param:
        monkeypatch.setattr(staging, "_needs_device_slot", lambda _: True)
    pages = staging.StagedPages(client, memory, LAYOUT, BLOCK_BYTES, 12 * BLOCK_BYTES, "bfloat16")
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
def test_concurrent_transfers_keep_their_bytes(tenant, memory, pages, count):
    transfers, expected = create_transfers(tenant, count), memory.clone()
    assert run_transfers(pages.start_store, transfers) == {"committed"}
    memory.zero_()
    assert run_transfers(pages.start_load, transfers) == {"hit"}
    assert torch.equal(memory, expected)


def test_load_writes_only_the_pages_between_the_skipped_ones_and_the_miss(tenant, memory, pages):
    ((keys, transfer, timeout),) = create_transfers(tenant)
    stored_ids = transfer.page_ids[: 20 * PAGES_PER_BLOCK]
    run_transfers(pages.start_store, [(keys[:20], replace(transfer, page_ids=stored_ids), timeout)])
    view = memory.as_strided(LAYOUT.shape, LAYOUT.strides)
    expected = torch.zeros_like(view)
    expected[stored_ids[3:]] = view[stored_ids[3:]]
    memory.zero_()
    load = replace(transfer, page_ids=transfer.page_ids[3:], skipped_page_count=3)
    assert pages.start_load(keys, load, timeout).wait_for_statuses()[:21] == ["hit"] * 20 + ["miss"]
    assert torch.equal(view, expected)


@pytest.mark.filterwarnings("ignore:.*Warning only once for all operators")
@pytest.mark.parametrize("memory", ["cpu"], indirect=True)
def test_load_passes_the_pool_to_no_indexed_write(tenant, memory, pages):
    """With deterministic algorithms, those of CUDA copy a strided target and write all of it back."""
    loaded, other = create_transfers(tenant, 2)
    view, other_ids = memory.as_strided(LAYOUT.shape, LAYOUT.strides), other[1].page_ids
    run_transfers(pages.start_store, [loaded])
    expected = view.clone()
    expected[other_ids] = 0
    memory.zero_()
    calls = []
    with torch.library._scoped_library("aten", "IMPL") as library:
        for name in ("index_copy_", "index_put_", "scatter_.src"):
            library.impl(name, lambda target, *_: calls.append(target.shape) or target, "CPU")
        assert run_transfers(pages.start_load, [loaded]) == {"hit"}
    assert not calls
    assert torch.equal(view, expected)


def test_load_of_consecutive_and_descending_pages_keeps_their_order(tenant, memory, pages):
    ((keys, transfer, timeout),) = create_transfers(tenant)
    run_transfers(pages.start_store, [(keys, transfer, timeout)])
    view = memory.as_strided(LAYOUT.shape, LAYOUT.strides)
    expected, page_ids = view[transfer.page_ids], [*range(101, PAGE_COUNT), *range(100, -1, -1)]
    assert run_transfers(pages.start_load, [(keys, replace(transfer, page_ids=page_ids), timeout)]) == {"hit"}
    assert torch.equal(view[page_ids], expected)


def test_layers_with_separate_storages_and_gaps_keep_their_bytes(client, tenant, memory):
    """As in vLLM's extensible cache, each layer uses only the start of its range of addresses."""
    ranges = torch.cat([memory.view(LAYER_COUNT, -1)] * 2, dim=1)
    layers = [torch.from_dlpack(each[: len(each) // 2]).view(PAGE_COUNT, LAYER_BYTES) for each in ranges]
    layout = PageLayout.from_tensors(layers, PAGE_COUNT, LAYER_BYTES)
    pages = staging.StagedPages(
        client, staging.view_layer_span(layers, layout), layout, BLOCK_BYTES, 1, "bfloat16"
    )
    with closing(pages):
        transfers = create_transfers(tenant)
        assert run_transfers(pages.start_store, transfers) == {"committed"}
        ranges.zero_()
        assert run_transfers(pages.start_load, transfers) == {"hit"}
    assert torch.equal(torch.cat(layers).view(-1), memory)
    assert not ranges[:, ranges.shape[1] // 2 :].any()


def test_store_of_an_incomplete_block_is_refused(tenant, pages):
    ((keys, transfer, timeout),) = create_transfers(tenant)
    for skipped_count in (0, 1):
        store = replace(transfer, page_ids=transfer.page_ids[1:], skipped_page_count=skipped_count)
        with pytest.raises(ValueError, match="255 page_ids"):
            pages.start_store(keys, store, timeout)


def test_transfers_end_while_another_thread_holds_the_gil(tenant, pages):
    (arguments,), switch_interval = create_transfers(tenant), sys.getswitchinterval()
    # Both threads need the GIL to start.
    for start in (pages.start_store, pages.start_load):
        run_transfers(start, create_transfers(tenant))
    sys.setswitchinterval(100)
    try:
        for start, status in [(pages.start_store, "committed"), (pages.start_load, "hit")]:
            pending, deadline = start(*arguments), time.monotonic() + 30
            while not pending.done():
                assert time.monotonic() < deadline
            assert set(pending.wait_for_statuses()) == {status}
    finally:
        sys.setswitchinterval(switch_interval)


# On a GPU, an index that is out of bounds makes all later operations fail.
@pytest.mark.parametrize("memory", ["cpu"], indirect=True)
def test_failed_copy_stores_nothing_and_loads_no_hit(client, tenant, pages):
    stored, failed = create_transfers(tenant), create_transfers(tenant)
    run_transfers(pages.start_store, stored)
    for start, ((keys, transfer, timeout),) in [(pages.start_store, failed), (pages.start_load, stored)]:
        invalid = replace(transfer, page_ids=[PAGE_COUNT, *transfer.page_ids[1:]])
        assert run_transfers(start, [(keys, invalid, timeout)]) == {"error"}
    assert set(client.lookup_blocks(failed[0][0]).statuses) == {"miss"}
    assert run_transfers(pages.start_load, stored) == {"hit"}


class SimulatedEvent:
    """Stands for the forward pass that the engine had queued when a transfer started."""

    def __init__(self):
        self.has_completed, self.has_failed = threading.Event(), False

    def synchronize(self):
        if not self.has_completed.wait(30) or self.has_failed:
            raise RuntimeError("the forward pass failed")


@pytest.fixture
def simulate_events(monkeypatch):
    def install_events(count):
        events = [SimulatedEvent() for _ in range(count)]
        monkeypatch.setattr(staging, "_record_event", Mock(side_effect=events))
        return events

    return install_events


@pytest.mark.parametrize("memory", ["cpu"], indirect=True)
@pytest.mark.parametrize(("direction", "status"), [("load", "hit"), ("store", "committed")])
def test_transfer_waits_for_its_own_forward_pass_and_no_later_one(
    client, tenant, memory, pages, simulate_events, direction, status
):
    transfers, view = create_transfers(tenant, 4), memory.as_strided(LAYOUT.shape, LAYOUT.strides)
    if direction == "load":
        run_transfers(pages.start_store, transfers)
    expected, events = view.clone(), simulate_events(len(transfers))
    memory.zero_()
    pending = [getattr(pages, f"start_{direction}")(*each) for each in transfers]
    for index, (_, transfer, _) in enumerate(transfers):
        assert not any(each.done() for each in pending[index:])
        # The last write of the forward pass: the state to store, or that of the pages' previous owner.
        view[transfer.page_ids] = expected[transfer.page_ids] if direction == "store" else 1
        events[index].has_completed.set()
        assert set(pending[index].wait_for_statuses()) == {status}
        assert pending[index].done()
    if direction == "store":
        memory.zero_()
        for event in simulate_events(len(transfers)):
            event.has_completed.set()
        assert run_transfers(pages.start_load, transfers) == {"hit"}
    assert torch.equal(view, expected)


def test_store_behind_a_failed_forward_pass_stores_nothing(client, tenant, pages, simulate_events):
    transfers, (event,) = create_transfers(tenant), simulate_events(1)
    event.has_failed = True
    event.has_completed.set()
    assert run_transfers(pages.start_store, transfers) == {"error"}
    assert set(client.lookup_blocks(transfers[0][0]).statuses) == {"miss"}


def test_event_is_recorded_on_the_engines_stream(monkeypatch):
    module, device = Mock(), torch.device("cuda", 1)
    monkeypatch.setattr(torch, "get_device_module", lambda _: module)
    assert staging._record_event(device) is module.Event.return_value
    assert module.mock_calls == [
        call.Event(blocking=True),
        call.current_stream(device),
        call.Event().record(module.current_stream.return_value),
    ]
