"""`SlotRing` with a real cluster."""

import os
import signal
import time

import pytest
from support import BLOCK_BYTES, LONG_TIMEOUT, create_prompt, is_restored, pause_process, store_prompt

import kvfence
from kvfence.testing import LocalCluster

SLOT_BYTES = 3 * BLOCK_BYTES


class Consumer:
    """Copies between a ring and a state for each stream."""

    def __init__(self, client, operation, slot_count=4):
        self.buffer = bytearray(slot_count * SLOT_BYTES)
        self.ring = kvfence.SlotRing(client, operation, self.buffer, SLOT_BYTES)
        self.is_store = operation == "store"
        self.states, self.outcomes = {}, {}

    def submit(self, keys, state=b"", timeout=LONG_TIMEOUT):
        stream = self.ring.submit(keys, timeout)
        self.states[stream] = bytearray(state)
        return stream

    def receive_slots(self):
        batches, ends = self.ring.receive(LONG_TIMEOUT)
        assert batches or ends
        self.outcomes.update(ends)
        for stream, slot_index, first_block, block_count in batches:
            state, start = self.states[stream], first_block * BLOCK_BYTES
            slot = memoryview(self.buffer)[slot_index * SLOT_BYTES :][: block_count * BLOCK_BYTES]
            if self.is_store:
                slot[:] = state[start : start + len(slot)]
            else:
                assert start == len(state), "the batches are out of order"
                state += slot
        return [slot_index for _, slot_index, _, _ in batches]

    def run_until_ended(self, *streams):
        while not self.outcomes.keys() >= set(streams):
            self.ring.release(self.receive_slots())


@pytest.mark.parametrize("slot_count", [1, 4, 64])
@pytest.mark.parametrize("block_count", [0, 1, 3, 40])
def test_store_and_restore_pass_through_the_ring(client, identity, slot_count, block_count):
    keys, state = create_prompt(identity, block_count)
    writer, reader = Consumer(client, "store", slot_count), Consumer(client, "restore", slot_count)
    writer.run_until_ended(stream := writer.submit(keys, state))
    assert writer.outcomes[stream].statuses == ["committed"] * block_count
    assert is_restored(client, keys, state)
    reader.run_until_ended(*(streams := [reader.submit(keys) for _ in range(3)]))
    for stream in streams:
        assert reader.outcomes[stream].prefix_blocks == block_count
        assert reader.states[stream] == state


@pytest.mark.parametrize("hole", [0, 4, 6, 29])
def test_restore_delivers_nothing_behind_the_first_miss(client, identity, hole):
    keys, state = create_prompt(identity, 30)
    client.store(keys[:hole], state[: hole * BLOCK_BYTES])
    client.store(keys[hole + 1 :], state[(hole + 1) * BLOCK_BYTES :])
    reader = Consumer(client, "restore", 8)
    reader.run_until_ended(stream := reader.submit(keys))
    assert reader.outcomes[stream].statuses == ["hit"] * hole + ["miss"] + ["skipped"] * (29 - hole)
    assert reader.states[stream] == state[: hole * BLOCK_BYTES]


def test_short_stream_passes_long_ones(client, identity):
    keys, _ = store_prompt(client, identity, 60)
    reader = Consumer(client, "restore")
    streams = [reader.submit(keys), reader.submit(keys), reader.submit(keys[:4])]
    reader.run_until_ended(*streams)
    assert next(iter(reader.outcomes)) == streams[-1]


def test_stream_that_holds_its_slots_leaves_some_to_others(client, identity):
    keys, state = store_prompt(client, identity, 30)
    reader = Consumer(client, "restore")
    reader.submit(keys)
    held_slots = []
    while len(held_slots) < 3:
        held_slots += reader.receive_slots()
    reader.run_until_ended(stream := reader.submit(keys))
    assert reader.states[stream] == state


def test_timeout_does_not_elapse_while_the_caller_holds_the_slots(client, identity):
    keys, state = store_prompt(client, identity, 6)
    reader = Consumer(client, "restore", 1)
    stream = reader.submit(keys, timeout=1.0)
    slots = reader.receive_slots()
    time.sleep(1.2)
    reader.ring.release(slots)
    reader.run_until_ended(stream)
    assert reader.states[stream] == state


def test_all_calls_of_a_stream_share_one_timeout(identity):
    keys, state = create_prompt(identity, 60)
    with LocalCluster(node_count=1) as cluster, kvfence.Client(cluster.seeds, stall_timeout=60) as client:
        assert client.store(keys[:1], state[:BLOCK_BYTES], LONG_TIMEOUT).prefix_blocks == 1
        writer = Consumer(client, "store", 1)
        pause_process(cluster.nodes[0].pid)
        try:
            start_time = time.monotonic()
            writer.run_until_ended(stream := writer.submit(keys, state, timeout=0.5))
            # Each of the 20 calls would otherwise take 0.5 s.
            assert time.monotonic() - start_time < 5
        finally:
            os.kill(cluster.nodes[0].pid, signal.SIGCONT)
    assert writer.outcomes[stream].prefix_blocks == 0


def test_cancelled_store_discards_its_released_slots(client, identity):
    keys, state = create_prompt(identity, 30)
    writer = Consumer(client, "store")
    stream = writer.submit(keys, state)
    slots = writer.receive_slots()
    writer.ring.cancel(stream)
    writer.ring.release(slots)
    writer.run_until_ended(stream)
    assert writer.outcomes[stream].statuses == ["aborted"] * 30
    assert client.lookup_blocks(keys).statuses == ["miss"] * 30


def test_cancelled_restore_reports_the_delivered_blocks_and_frees_its_slots(client, identity):
    keys, state = store_prompt(client, identity, 60)
    reader = Consumer(client, "restore")
    for _ in range(20):
        stream = reader.submit(keys)
        slots = reader.receive_slots()
        reader.ring.cancel(stream)
        reader.ring.release(slots)
        reader.run_until_ended(stream)
        hit_count = reader.outcomes[stream].prefix_blocks
        assert 0 < hit_count == reader.outcomes[stream].statuses.count("hit") <= 9
        assert reader.states[stream] == state[: hit_count * BLOCK_BYTES]


def test_dropped_ring_no_longer_writes_its_buffer(client, identity):
    keys, _ = store_prompt(client, identity, 60)
    for _ in range(20):
        reader = Consumer(client, "restore", 16)
        reader.submit(keys)
        del reader.ring
        snapshot = bytes(reader.buffer)
        time.sleep(0.005)
        assert reader.buffer == snapshot


def test_misuse_raises(client, identity):
    for operation, buffer, slot_bytes, message in [
        ("load", bytearray(8), 4, "operation"),
        ("store", bytes(8), 4, "read-only"),
        ("store", bytearray(8), 3, "multiple of slot_bytes"),
        ("store", bytearray(8), 0, "multiple of slot_bytes"),
        ("store", bytearray(), 4, "multiple of slot_bytes"),
    ]:
        with pytest.raises(ValueError, match=message):
            kvfence.SlotRing(client, operation, buffer, slot_bytes)
    ring = kvfence.SlotRing(client, "restore", bytearray(8), 4)
    with pytest.raises(ValueError, match="needs at least"):
        ring.submit(create_prompt(identity, 1)[0], 1.0)
    with pytest.raises(ValueError, match="holds no received batch"):
        ring.release([0])


def test_buffer_is_not_written_after_the_client_is_closed(cluster, client, tenant):
    block_bytes, block_count, stride = 1 << 20, 32, 4096
    keys = kvfence.Identity(tenant, "v1", "layout", 1, block_bytes).derive_keys(range(block_count))
    buffer = bytearray(b"\7" * (block_count * block_bytes))
    assert client.store(keys, buffer, LONG_TIMEOUT).prefix_blocks == block_count
    zeros = bytes(len(buffer) // stride)
    for trial_index in range(200):
        reader = kvfence.Client(cluster.seeds)
        assert reader.wait_until_ready(LONG_TIMEOUT)
        ring = kvfence.SlotRing(reader, "restore", buffer, 4 * block_bytes)
        ring.submit(keys, LONG_TIMEOUT)
        time.sleep(trial_index % 10 * 0.0005)
        reader.close()
        buffer[::stride] = zeros
        time.sleep(0.005)
        assert buffer[::stride] == zeros, trial_index


@pytest.mark.parametrize("operation", ["restore", "store"])
def test_stream_ends_after_the_client_is_closed(cluster, client, tenant, operation):
    keys = kvfence.Identity(tenant, "v1", "layout", 1, 64).derive_keys(range(8))
    if operation == "restore":
        assert client.store(keys, bytes(8 * 64), LONG_TIMEOUT).prefix_blocks == 8
    owner = kvfence.Client(cluster.seeds, thread_count=1)
    assert owner.wait_until_ready(LONG_TIMEOUT)
    ring = kvfence.SlotRing(owner, operation, bytearray(128), 64)
    ring.submit(keys, LONG_TIMEOUT)
    batches, ends = ring.receive(LONG_TIMEOUT)
    owner.close()
    while not ends:
        ring.release([each[1] for each in batches])
        batches, ends = ring.receive(LONG_TIMEOUT)
        assert batches or ends
    assert ends[0][1].prefix_blocks <= 2
    assert "cancelled" in [each.reason for each in ends[0][1].blocks]
