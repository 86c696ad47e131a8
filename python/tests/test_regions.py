import ctypes
import gc
import time
import weakref
from typing import Any

import numpy as np
import pytest
from support import BLOCK_BYTES, create_prompt, is_restored, store_prompt

import kvfence


def test_pages_are_gathered_and_scattered_in_region_order(
    client: kvfence.Client, identity: kvfence.Identity
) -> None:
    keys, state = create_prompt(identity, 3)
    layer_count, page_bytes = 16, BLOCK_BYTES // 16
    expected = np.frombuffer(state, np.uint8).reshape(3, layer_count, page_bytes).swapaxes(0, 1)
    layers = np.zeros((layer_count, 10, page_bytes), np.uint8)
    layers[:, [7, 2, 9]] = expected
    regions = kvfence.Regions(list(layers))
    assert client.store(keys, regions.select_pages([7, 2, 9], page_bytes)).statuses == ["committed"] * 3
    assert is_restored(client, keys, state)

    layers[:] = 0
    assert client.restore(keys, regions.select_pages(np.array([0, 5, 1]), page_bytes)).prefix_blocks == 3
    assert np.array_equal(layers[:, [0, 5, 1]], expected)
    assert not layers[:, [2, 3, 4, 6, 7, 8, 9]].any()


def test_repeated_ranges_advance_by_their_lengths(client: kvfence.Client, identity: kvfence.Identity) -> None:
    keys, state = store_prompt(client, identity, 3)
    lengths = [100, BLOCK_BYTES - 100]
    buffers = [np.zeros((3, length), np.uint8) for length in lengths]
    segments = kvfence.Regions(buffers).select_ranges([0, 0], lengths, [0, 1], repeat_count=3)
    assert client.restore(keys, segments).prefix_blocks == 3
    assert np.hstack(buffers).tobytes() == state


def test_thousands_of_unaligned_segments(client: kvfence.Client, identity: kvfence.Identity) -> None:
    keys, state = store_prompt(client, identity, 8)
    boundaries = np.sort(np.random.default_rng(1).integers(0, len(state), 5000))
    starts = np.concatenate([[0], boundaries])
    lengths = np.diff(starts, append=len(state))
    # One byte that must stay untouched precedes each segment.
    offsets = starts + np.arange(1, len(starts) + 1)
    memory = np.full(len(state) + len(starts) + 1, 0xA5, np.uint8)
    regions = kvfence.Regions([memory])
    for segments in (
        regions.select_ranges(offsets, lengths),
        regions.select_addresses(offsets + memory.ctypes.data, lengths),
    ):
        memory[:] = 0xA5
        assert (len(segments), segments.byte_count) == (5001, len(state))
        assert client.restore(keys, segments).prefix_blocks == 8
        assert np.delete(memory[:-1], offsets - 1).tobytes() == state
        assert (memory[offsets - 1] == 0xA5).all()


def test_selection_outside_the_regions_raises() -> None:
    memory = np.zeros(300, np.uint8)
    regions = kvfence.Regions([memory[100:200]])
    address = memory.ctypes.data + 100
    selections: list[Any] = [
        lambda: regions.select_ranges([99], [2]),
        lambda: regions.select_ranges([-1], [1]),
        lambda: regions.select_ranges(np.array([2**64 - 1], np.uint64), [2]),
        lambda: regions.select_ranges([0], [1], [1]),
        lambda: regions.select_ranges([0, 1], [1]),
        lambda: regions.select_ranges([0], [34], repeat_count=3),
        lambda: regions.select_pages([2], 50),
        lambda: regions.select_pages([2**62], 4),
        lambda: regions.select_addresses([address - 1], [2]),
        lambda: regions.select_addresses([address + 99], [2]),
    ]
    for select in selections:
        with pytest.raises(ValueError, match=r"region|offsets|lengths"):
            select()
    assert regions.select_addresses([address], [100]).byte_count == 100


def test_segments_keep_their_buffer_alive() -> None:
    memory = np.zeros(100, np.uint8)
    reference = weakref.ref(memory)
    segments = kvfence.Regions([memory]).select_ranges([0], [100])
    del memory
    gc.collect()
    assert reference() is not None
    del segments
    assert reference() is None


def test_restore_into_a_long_list_of_buffers_meets_its_deadline(
    client: kvfence.Client, identity: kvfence.Identity
) -> None:
    keys, state = create_prompt(identity, -(-500_000 // BLOCK_BYTES))
    buffers, timeout = list(np.zeros((len(state), 1), np.uint8)), 0.01
    start_time = time.thread_time()
    client.restore(keys, buffers, timeout)
    assert time.thread_time() - start_time < timeout + 0.05


def test_long_list_of_ctypes_arrays_starts_no_garbage_collection(
    client: kvfence.Client, identity: kvfence.Identity
) -> None:
    keys, state = create_prompt(identity, -(-20_000 // BLOCK_BYTES))
    assert client.store(keys, state, 30).prefix_blocks == len(keys)
    memory = bytearray(len(state))
    buffers = [(ctypes.c_char * 1).from_buffer(memory, offset) for offset in range(len(memory))]
    gc.collect()
    initial_statistics = gc.get_stats()
    client.restore(keys, buffers, 30)
    assert gc.get_stats() == initial_statistics
    assert memory == state


@pytest.mark.parametrize("item", [1, b"a", np.zeros(4, np.uint8)[::2], np.zeros(1, object), ctypes.c_char()])
def test_long_list_with_an_invalid_item_is_rejected_and_released(client: kvfence.Client, item: Any) -> None:
    byte_count = 5000 + (1 if isinstance(item, int) else memoryview(item).nbytes)
    keys = kvfence.Identity("acme", "invalid-item", "layout", 1, byte_count).derive_keys([0])
    buffers = [bytearray(1) for _ in range(5000)]
    with pytest.raises((TypeError, ValueError)):
        client.restore(keys, [*buffers, item], 30)
    for buffer in buffers:
        buffer.clear()  # Raises BufferError while `buffer` is exported.
