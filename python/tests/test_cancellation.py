"""Each test holds a transfer mid-payload, ends the call in one way, and then lets the rest arrive."""

import asyncio
import os
import signal
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import pytest
from support import LONG_TIMEOUT, ProxiedNode, create_prompt, is_restored, store_prompt, wait_until

import kvfence

BLOCK_BYTES = 4 << 20
HELD_AFTER_BYTES = 1 << 20
SENTINEL = b"\xa5" * BLOCK_BYTES


@dataclass
class Transfer:
    node: ProxiedNode
    client: kvfence.Client
    keys: kvfence.KeyChain
    state: bytes
    buffer: bytearray

    def submit_restore(self) -> kvfence.Handle:
        return self.client.submit_restore(self.keys, self.buffer, LONG_TIMEOUT)

    def is_mid_payload(self) -> bool:
        return self.node.responses.is_holding() and self.buffer[:1024] == self.state[:1024]


@pytest.fixture
def transfer(proxied_node: ProxiedNode, tenant: str) -> Iterator[Transfer]:
    identity = kvfence.Identity(tenant, "v1", "layout", block_bytes=BLOCK_BYTES)
    with proxied_node.create_client() as client:
        yield Transfer(proxied_node, client, *store_prompt(client, identity, 1), bytearray(BLOCK_BYTES))


def end_by_timeout(transfer: Transfer) -> None:
    assert transfer.client.restore(transfer.keys, transfer.buffer, 0.5).statuses[0] in (
        "timeout",
        "unavailable",
    )


def end_by_cancel(transfer: Transfer) -> kvfence.Handle:
    handle = transfer.submit_restore()
    wait_until(transfer.is_mid_payload)
    handle.cancel()
    assert handle.done()
    assert handle.result().prefix_blocks == 0
    return handle


def end_by_drop(transfer: Transfer) -> None:
    handle = transfer.submit_restore()
    wait_until(transfer.is_mid_payload)
    del handle


def end_by_close(transfer: Transfer) -> kvfence.Handle:
    handle = transfer.submit_restore()
    wait_until(transfer.is_mid_payload)
    transfer.client.close()
    assert handle.done()
    transfer.client = kvfence.Client(transfer.node.seeds)
    return handle


def end_by_interrupt(transfer: Transfer) -> None:
    def send_interrupt() -> None:
        wait_until(transfer.is_mid_payload)
        os.kill(os.getpid(), signal.SIGINT)

    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    # The thread runs only if the blocking call has released the GIL.
    threading.Thread(target=send_interrupt).start()
    with pytest.raises(KeyboardInterrupt):
        transfer.client.restore(transfer.keys, transfer.buffer, LONG_TIMEOUT)
    signal.signal(signal.SIGINT, previous_handler)


def end_by_task_cancellation(transfer: Transfer) -> kvfence.Handle:
    handle = transfer.submit_restore()

    async def await_handle() -> None:
        await handle

    async def cancel_task() -> None:
        task = asyncio.create_task(await_handle())
        await asyncio.sleep(0)
        wait_until(transfer.is_mid_payload)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task

    asyncio.run(cancel_task())
    assert handle.done()
    return handle


def end_by_cancellation_before_the_first_step(transfer: Transfer) -> kvfence.Handle:
    handle = transfer.submit_restore()
    wait_until(transfer.is_mid_payload)
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(handle, 0))
    assert handle.done()
    return handle


@pytest.mark.parametrize(
    "end_call",
    [
        end_by_timeout,
        end_by_cancel,
        end_by_drop,
        end_by_close,
        end_by_interrupt,
        end_by_task_cancellation,
        end_by_cancellation_before_the_first_step,
    ],
)
def test_late_bytes_do_not_reach_the_buffer(
    transfer: Transfer, end_call: Callable[[Transfer], object]
) -> None:
    transfer.node.responses.close_after(HELD_AFTER_BYTES)
    # Kept, because dropping a handle would cancel the call as well.
    _handle = end_call(transfer)
    assert transfer.is_mid_payload()
    # Resizing raises BufferError unless the export has been released.
    transfer.buffer.append(0)
    transfer.buffer[:] = SENTINEL
    transfer.node.responses.open()
    wait_until(lambda: is_restored(transfer.client, transfer.keys, transfer.state))
    assert transfer.buffer == SENTINEL


def test_running_call_prevents_resizing_its_buffer(transfer: Transfer) -> None:
    transfer.node.responses.close_after(HELD_AFTER_BYTES)
    handle = transfer.submit_restore()
    with pytest.raises(BufferError):
        transfer.buffer.clear()
    assert not handle.done()


def test_cancelled_store_commits_nothing_from_the_reused_buffer(transfer: Transfer) -> None:
    keys, state = create_prompt(transfer.keys.identity, 1, segment_id=2)
    source = bytearray(state)
    transfer.node.requests.close_after(HELD_AFTER_BYTES)
    handle = transfer.client.submit_store(keys, source, LONG_TIMEOUT)
    wait_until(transfer.node.requests.is_holding)
    handle.cancel()
    source[:] = SENTINEL
    transfer.node.requests.open()
    wait_until(lambda: is_restored(transfer.client, transfer.keys, transfer.state))
    outcome = transfer.client.restore(keys, transfer.buffer, LONG_TIMEOUT)
    if handle.result().statuses == ["aborted"]:
        assert outcome.statuses == ["miss"]
    else:
        # The whole block and its commit were in the socket buffers before the cancellation.
        assert handle.result().statuses == ["unknown"]
        assert outcome.statuses == ["miss"] or transfer.buffer == state


def test_the_deadline_covers_the_copy_of_a_background_store(transfer: Transfer) -> None:
    client = transfer.node.create_client()
    assert client.wait_until_ready()
    identity = transfer.keys.identity
    keys = identity.derive_keys([7] * (identity.block_tokens * ((1 << 30) // BLOCK_BYTES)))
    source = bytes(1 << 30)
    started_at = time.monotonic()
    stored = client.submit_background_store(keys, source, timeout=0.005).result()
    assert time.monotonic() - started_at < 0.005 + 0.05
    assert set(stored.statuses) == {"aborted"}
    assert client.lookup(keys, timeout=5) == 0


def test_background_stores_over_the_limit_are_dropped(transfer: Transfer) -> None:
    client = transfer.node.create_client(max_background_bytes=BLOCK_BYTES)
    assert client.wait_until_ready()
    first_keys, first_state = create_prompt(transfer.keys.identity, 1, segment_id=2)
    second_keys, second_state = create_prompt(transfer.keys.identity, 1, segment_id=3)
    transfer.node.requests.close_after(0)
    source = bytearray(first_state)
    client.submit_background_store(first_keys, source)
    source[:] = SENTINEL

    dropped = client.submit_background_store(second_keys, second_state)
    assert dropped.done()
    assert [(block.status, block.reason) for block in dropped.result().blocks] == [
        ("refused", "background_limit")
    ]
    assert client.get_metrics()["kvfence_client_background_dropped_blocks_total"] == 1

    transfer.node.requests.open()
    wait_until(lambda: client.get_metrics()["kvfence_client_background_pending_bytes"] == 0)
    assert is_restored(client, first_keys, first_state)
    assert client.submit_background_store(second_keys, second_state, copy=False).result().statuses == [
        "committed"
    ]


def test_awaiting_does_not_block_the_event_loop(transfer: Transfer) -> None:
    async def release_transfer() -> None:
        while not transfer.is_mid_payload():
            await asyncio.sleep(0.001)
        transfer.node.responses.open()

    async def restore_concurrently() -> list[int]:
        transfer.node.responses.close_after(HELD_AFTER_BYTES)
        handle = transfer.submit_restore()
        first, _ = await asyncio.gather(handle, release_transfer())
        lookups = [transfer.client.submit_lookup(transfer.keys, LONG_TIMEOUT) for _ in range(200)]
        return [outcome.prefix_blocks for outcome in (first, await handle, *await asyncio.gather(*lookups))]

    assert asyncio.run(restore_concurrently()) == [1] * 202
    assert transfer.buffer == transfer.state
