import array
import contextlib
import ctypes
import json
import mmap
import os
import pickle
import select
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from support import (
    BLOCK_BYTES,
    DEADLINE_ALLOWANCE,
    LONG_TIMEOUT,
    create_prompt,
    is_restored,
    pause_process,
    run_python,
    start_proxied_node,
    store_prompt,
    wait_until,
)

import kvfence
from kvfence.testing import LocalCluster, find_executable

HIT_METRIC = 'kvfence_client_blocks_total{operation="restore",status="hit",reason="ok"}'


def test_restore_prefix_then_store_the_rest(
    cluster: LocalCluster, client: kvfence.Client, identity: kvfence.Identity
) -> None:
    keys, state = create_prompt(identity, 40)
    client.store(keys[:25], state[: 25 * BLOCK_BYTES])
    buffer = bytearray(len(state))
    restored = client.restore(keys, buffer)
    assert restored.prefix_blocks == client.lookup(keys) == 25
    assert restored.statuses == ["hit"] * 25 + ["miss"] + ["skipped"] * 14
    assert buffer[: 25 * BLOCK_BYTES] == state[: 25 * BLOCK_BYTES]

    stored = client.store(keys[24:], state[24 * BLOCK_BYTES :])
    assert [block.status for block in stored.blocks] == ["already_present"] + ["committed"] * 15
    assert is_restored(client, keys, state)

    status = subprocess.check_output([find_executable(), "status", "--json", "--seeds", cluster.seeds[0]])
    members = {(node["name"], node["epoch"]) for node in json.loads(status)["nodes"]}
    assert {(block.node, block.epoch) for block in restored.blocks[:25] + stored.blocks} <= members


def test_blocks_behind_a_hole(client: kvfence.Client, identity: kvfence.Identity) -> None:
    keys, state = create_prompt(identity, 4)
    client.store(keys[:1], state[:BLOCK_BYTES])
    client.store(keys[2:], state[2 * BLOCK_BYTES :])
    buffer = bytearray(len(state))
    for outcome in (client.restore(keys, buffer, allow_holes=True), client.lookup_blocks(keys)):
        assert (outcome.prefix_blocks, outcome.statuses) == (1, ["hit", "miss", "hit", "hit"])
    assert buffer[2 * BLOCK_BYTES :] == state[2 * BLOCK_BYTES :]


def test_lookup_of_several_shards_returns_the_shortest_prefix(client: kvfence.Client, tenant: str) -> None:
    shards = [kvfence.Identity(tenant, "v1", "tp2", 256, 64, {"rank": rank}) for rank in "01"]
    store_prompt(client, shards[0], 5)
    store_prompt(client, shards[1], 3)
    assert client.lookup([create_prompt(shard, 5)[0] for shard in shards]) == 3


def test_prompt_without_a_full_block(client: kvfence.Client, identity: kvfence.Identity) -> None:
    keys = identity.derive_keys([1, 2, 3])
    assert client.restore(keys, bytearray()).blocks == client.store(keys, b"").blocks == []
    assert client.lookup(keys) == 0


def test_other_tenant_misses_through_every_read_call(
    client: kvfence.Client, identity: kvfence.Identity
) -> None:
    _, state = store_prompt(client, identity, 2)
    other = kvfence.Identity(identity.tenant + "-b", "v1", identity.layout, block_bytes=BLOCK_BYTES)
    keys, _ = create_prompt(other, 2)
    buffer = bytearray(len(state))
    outcomes = [
        client.restore(keys, buffer),
        client.restore(keys, buffer, allow_holes=True),
        client.submit_restore(keys, buffer).result(),
        client.lookup_blocks(keys),
        client.submit_lookup(keys).result(),
    ]
    assert all(outcome.statuses[0] == "miss" and "hit" not in outcome.statuses for outcome in outcomes)
    assert client.lookup(keys) == 0
    assert not any(buffer)


def test_process_with_another_hash_seed_hits(
    cluster: LocalCluster, client: kvfence.Client, tenant: str
) -> None:
    extras = {name: name for name in "abcdef"}
    source = """
import sys, kvfence
from kvfence import standin
identity = kvfence.Identity(sys.argv[2], "v1", "layout", 256, 999, {name: name for name in set("abcdef")})
tokens = standin.generate_tokens(int(sys.argv[3]), 1024)
kvfence.Client([sys.argv[1]]).store(identity.derive_keys(tokens), standin.compute_state(identity, tokens), 10)
"""
    for seed in ("1", "2"):
        assert run_python(source, cluster.seeds[0], tenant, seed, PYTHONHASHSEED=seed).stderr == ""
        identity = kvfence.Identity(tenant, "v1", "layout", 256, 999, extras)
        assert is_restored(client, *create_prompt(identity, 4, int(seed)))


def test_blocks_that_the_rust_client_stored_hit(
    cluster: LocalCluster, client: kvfence.Client, identity: kvfence.Identity, tmp_path: Path
) -> None:
    request = {"time_ms": 0, "client": 0, "segments": [[7, 1024]], "deadline_ms": 10000}
    request |= {"tenant": identity.tenant, "model_version": "v1", "layout": identity.layout}
    (tmp_path / "trace.jsonl").write_text(json.dumps(request))
    command = [f"{find_executable()}-bench", "replay", "--seeds", cluster.seeds[0], "--json"]
    subprocess.run([*command, "--trace", tmp_path / "trace.jsonl", "--block-bytes", "64KiB"], check=True)
    assert is_restored(client, *create_prompt(identity, 4, 7))


def test_any_contiguous_buffer_is_accepted(client: kvfence.Client, identity: kvfence.Identity) -> None:
    keys, state = store_prompt(client, identity, 2)
    size = len(state)
    buffers: list[Any] = [
        np.zeros((2, size // 4), np.float16),
        array.array("I", bytes(size)),
        mmap.mmap(-1, size),
        (ctypes.c_ubyte * size)(),
        memoryview((ctypes.c_ubyte * size)()),
        memoryview(bytearray(size + 10))[3:],
    ]
    for buffer in buffers:
        assert client.restore(keys, buffer).prefix_blocks == 2
        assert bytes(buffer)[:size] == state


def test_invalid_buffer_raises(client: kvfence.Client, identity: kvfence.Identity) -> None:
    keys, state = create_prompt(identity, 2)
    size = len(state)
    half = bytearray(size // 2)
    invalid_buffers: list[tuple[Any, str]] = [
        (bytearray(size - 1), str(size)),
        (state, "read-only"),
        (np.zeros(2 * size, np.uint8)[::2], "contiguous"),
        (np.zeros((2, size // 2), np.uint8, order="F"), "contiguous"),
        (np.zeros(size, object), "Python objects"),
        ([half, half], "overlap"),
    ]
    for buffer, message in invalid_buffers:
        with pytest.raises(ValueError, match=message):
            client.restore(keys, buffer)
    with pytest.raises(TypeError):
        client.restore(keys, "text")  # type: ignore[arg-type]
    for store in (client.store, client.submit_store, client.submit_background_store):
        with pytest.raises(ValueError, match=str(BLOCK_BYTES)):
            store(keys[1:], state)
    assert client.lookup_blocks(keys).statuses == ["miss", "miss"]


@pytest.mark.parametrize("timeout", [-1.0, float("nan"), float("inf")])
def test_invalid_timeout_raises(client: kvfence.Client, identity: kvfence.Identity, timeout: float) -> None:
    with pytest.raises(ValueError, match="timeout"):
        client.lookup(identity.derive_keys([]), timeout)


@pytest.mark.parametrize("seeds", [[], ["localhost"], ["127.0.0.1:1,127.0.0.1:2"], ["127.0.0.1:70000"]])
def test_invalid_seeds_raise(seeds: list[str]) -> None:
    with pytest.raises(ValueError, match="HOST:PORT"):
        kvfence.Client(seeds)


def test_close_releases_the_buffers_of_live_handles(
    client: kvfence.Client, identity: kvfence.Identity
) -> None:
    keys = identity.derive_keys(range(identity.block_tokens))
    destination, source = bytearray(identity.block_bytes), bytearray(identity.block_bytes)
    handles = [client.submit_restore(keys, destination), client.submit_store(keys, source)]
    handles.append(client.submit_background_store(keys, source, copy=False))
    client.close()
    # Resizing an exported buffer raises `BufferError`.
    destination.clear()
    source.clear()
    assert [len(handle.result().statuses) for handle in handles] == [1, 1, 1]


def test_close_releases_the_buffer_of_a_live_ring(client: kvfence.Client) -> None:
    buffer = bytearray(4096)
    _ring = kvfence.SlotRing(client, "restore", buffer, len(buffer))
    client.close()
    buffer.clear()
    assert not buffer


@pytest.mark.parametrize("operation", ["restore", "store"])
def test_streams_end_after_close_without_accessing_the_unmapped_buffer(
    client: kvfence.Client, identity: kvfence.Identity, operation: Any
) -> None:
    keys, _ = store_prompt(client, identity, 8) if operation == "restore" else create_prompt(identity, 8)
    buffer = mmap.mmap(-1, 2 * identity.block_bytes)
    ring = kvfence.SlotRing(client, operation, buffer, identity.block_bytes)
    ring.submit(keys, LONG_TIMEOUT)
    batches, ends = ring.receive(LONG_TIMEOUT)
    client.close()
    buffer.close()
    while not ends:
        ring.release([slot_index for _, slot_index, _, _ in batches])
        batches, ends = ring.receive(LONG_TIMEOUT)
    assert ends[0][1].prefix_blocks <= (2 if operation == "restore" else 0)


def test_background_store_outlives_its_dropped_client(identity: kvfence.Identity) -> None:
    keys = identity.derive_keys(range(identity.block_tokens))
    with LocalCluster(node_count=1, memory="16MiB") as cluster:
        pause_process(cluster.nodes[0].pid)
        writer = kvfence.Client(cluster.seeds, stall_timeout=LONG_TIMEOUT)
        writer.submit_background_store(keys, bytes(identity.block_bytes), LONG_TIMEOUT)
        del writer
        os.kill(cluster.nodes[0].pid, signal.SIGCONT)
        with kvfence.Client(cluster.seeds) as reader:
            wait_until(lambda: reader.lookup(keys, LONG_TIMEOUT) == 1)


def test_closed_client_raises(client: kvfence.Client, identity: kvfence.Identity) -> None:
    ring = kvfence.SlotRing(client, "restore", bytearray(identity.block_bytes), identity.block_bytes)
    client.close()
    with pytest.raises(ValueError, match="closed"):
        client.lookup(identity.derive_keys([]))
    with pytest.raises(ValueError, match="closed"):
        ring.submit(identity.derive_keys([]), 1.0)


def test_second_of_two_concurrent_closes_also_waits_for_the_calls(identity: kvfence.Identity) -> None:
    keys = identity.derive_keys(range(256 * 64))
    with socket.create_server(("127.0.0.1", 0)) as silent_seed:
        client = kvfence.Client([f"127.0.0.1:{silent_seed.getsockname()[1]}"], default_timeout=30.0)
        handles = [client.submit_lookup(keys) for _ in range(8000)]
        first_close = threading.Thread(target=client.close)
        first_close.start()
        with contextlib.suppress(ValueError):
            while True:
                client.get_metrics()
        client.close()
        assert all(handle.done() for handle in reversed(handles))
        first_close.join()


@pytest.mark.parametrize("item_type", [ctypes.c_uint16, ctypes.c_int64, ctypes.c_uint32.__ctype_be__])
def test_memoryview_of_a_ctypes_array_gives_the_keys_of_its_tokens(item_type: Any) -> None:
    identity, tokens = kvfence.Identity("acme", "v1", "layout", block_tokens=2), [1, 2, 3, 300]
    assert identity.derive_keys(memoryview((item_type * 4)(*tokens))) == identity.derive_keys(tokens)
    with pytest.raises(TypeError):
        identity.derive_keys(memoryview((ctypes.c_float * 4)(*tokens)))


@pytest.mark.parametrize(
    "value", [1 << 200, -1 << 200, 1 << 20000], ids=["large", "negative", "beyond float"]
)
def test_integer_argument_beyond_128_bits_raises_value_error(
    client: kvfence.Client, identity: kvfence.Identity, value: int
) -> None:
    keys, _ = create_prompt(identity, 1)
    calls: dict[str, Callable[[], object]] = {
        "block_tokens": lambda: kvfence.Identity("acme", "v1", "layout", block_tokens=value),
        "thread_count": lambda: kvfence.Client(["127.0.0.1:1"], thread_count=value),
        "slot_bytes": lambda: kvfence.SlotRing(client, "restore", bytearray(8), value),
        "tokens": lambda: identity.derive_keys([value]),
        "block index": lambda: identity.derive_keys([1], {value: b"digest"}),
        "timeout": lambda: client.lookup(keys, value),
    }
    for name, call in calls.items():
        with pytest.raises(ValueError, match=name):
            call()


def test_negative_ring_arguments_raise_value_error(client: kvfence.Client) -> None:
    ring = kvfence.SlotRing(client, "restore", bytearray(8), 8)
    with pytest.raises(ValueError, match="slot_indices"):
        ring.release([-1])
    with pytest.raises(ValueError, match="stream"):
        ring.cancel(-1)


def test_cluster_that_is_down_gives_statuses(identity: kvfence.Identity) -> None:
    keys, state = create_prompt(identity, 2)
    with socket.socket() as bound_socket:
        bound_socket.bind(("127.0.0.1", 0))
        with kvfence.Client([f"127.0.0.1:{bound_socket.getsockname()[1]}"], default_timeout=0.1) as client:
            assert not client.wait_until_ready()
            assert client.restore(keys, bytearray(len(state))).statuses[0] in ("unavailable", "timeout")
            assert client.store(keys, state).statuses == ["aborted", "aborted"]
            assert client.lookup(keys) == 0


def test_calls_to_a_paused_node_end_at_the_default_timeout(identity: kvfence.Identity) -> None:
    with LocalCluster(1, "64MiB") as cluster, kvfence.Client(cluster.seeds, default_timeout=0.1) as client:
        keys, state = store_prompt(client, identity, 4)
        pause_process(cluster.nodes[0].pid)
        try:
            start_time = time.monotonic()
            outcome = client.restore(keys, bytearray(len(state)))
            assert time.monotonic() - start_time < 0.1 + DEADLINE_ALLOWANCE
        finally:
            os.kill(cluster.nodes[0].pid, signal.SIGCONT)
    assert outcome.statuses[0] in ("timeout", "unavailable")
    assert outcome.blocks[0].reason


def test_threads_share_a_client(client: kvfence.Client, identity: kvfence.Identity) -> None:
    def store_and_restore(segment_id: int) -> bool:
        return is_restored(client, *store_prompt(client, identity, 4, segment_id))

    with ThreadPoolExecutor(8) as executor:
        assert all(executor.map(store_and_restore, range(64)))


def test_pickled_client_connects_and_has_its_own_metrics(
    client: kvfence.Client, identity: kvfence.Identity
) -> None:
    keys, state = store_prompt(client, identity, 3)
    with pickle.loads(pickle.dumps(client)) as copy:
        assert is_restored(copy, keys, state)
        assert copy.get_metrics()[HIT_METRIC] == 3
    assert client.get_metrics().get(HIT_METRIC, 0) == 0


def test_completion_queue_is_readable_until_drained(
    client: kvfence.Client, identity: kvfence.Identity
) -> None:
    keys, state = store_prompt(client, identity, 4)
    queue = kvfence.CompletionQueue()
    assert select.select([queue], [], [], 0)[0] == queue.drain() == []
    buffers = [bytearray(len(state)) for _ in range(20)]
    for buffer in buffers:
        client.submit_restore(keys, buffer, completion_queue=queue)
    handles = []
    while len(queue):
        assert select.select([queue], [], [], 10)[0]
        handles += queue.drain()
    assert [handle.result().prefix_blocks for handle in handles] == [4] * 20
    assert buffers == [state] * 20
    assert not select.select([queue], [], [], 0)[0]


def read_scheduled_time() -> float:
    """Return `time.monotonic()` minus this thread's run queue delay, because deadlines assume CPU time."""
    with open("/proc/thread-self/schedstat") as file:
        return time.monotonic() - int(file.read().split()[1]) / 1e9


def test_longest_chain_meets_a_short_deadline(client: kvfence.Client, identity: kvfence.Identity) -> None:
    hashes = [index.to_bytes(32) for index in range(1 << 20)]
    keys = identity.derive_keys_from_hashes(hashes, from_first_block=False)
    assert client.wait_until_ready()
    start_time = read_scheduled_time()
    # The deallocation of the outcome is no part of the call.
    _outcome = client.lookup_blocks(keys, 0.001)
    assert read_scheduled_time() - start_time < 0.001 + DEADLINE_ALLOWANCE


@pytest.mark.parametrize("from_first_block", [False, True])
def test_chain_of_ten_thousand_blocks_is_restored(client: kvfence.Client, from_first_block: bool) -> None:
    identity = kvfence.Identity("acme", f"long-chain-{from_first_block}", "layout", 1, 16)
    hashes = [index.to_bytes(32) for index in range(10_000)]
    keys = identity.derive_keys_from_hashes(hashes, from_first_block=from_first_block)[3:]
    state = b"".join(index.to_bytes(16) for index in range(len(keys)))
    assert client.store(keys, state, 30).prefix_blocks == len(keys)
    buffer = bytearray(len(state))
    parts = [memoryview(buffer)[offset : offset + 16] for offset in range(0, len(buffer), 16)]
    assert client.restore(keys, parts, 30).prefix_blocks == len(keys)
    assert buffer == state


def test_lookup_of_many_long_shards_meets_its_deadline(client: kvfence.Client) -> None:
    keys = kvfence.Identity("acme", "long-shards", "layout", 1, 16).derive_keys(list(range(1 << 20)))
    assert client.wait_until_ready()
    start_time = read_scheduled_time()
    assert client.lookup([keys] * 16, 0.001) == 0
    assert read_scheduled_time() - start_time < 0.001 + DEADLINE_ALLOWANCE


def test_lookup_in_several_batches_returns_the_shortest_prefix() -> None:
    keys = kvfence.Identity("acme", "lookup-batches", "layout", 1, 16).derive_keys(list(range(4300)))
    # A batch has 512 requests. A node on a busy core would shed them if they arrived at once.
    with start_proxied_node(is_serial=True) as node, node.create_client() as client:
        for start in range(0, 4200, 40):
            assert client.store(keys[start : start + 40], bytes(16 * 40), 30).prefix_blocks == 40
        # With 64 shards, a batch has 4,096 blocks of each.
        for block_count, expected_prefix in [(4096, 4096), (4097, 4097), (4300, 4200)]:
            assert client.lookup([keys] * 63 + [keys[:block_count]], 30) == expected_prefix
