"""Fork and interpreter exit."""

import asyncio
import multiprocessing
import os
import select
import socket
import threading
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import pytest
from support import (
    LONG_TIMEOUT,
    ProxiedNode,
    create_prompt,
    is_restored,
    run_python,
    store_prompt,
    wait_until,
)

import kvfence
from kvfence.testing import LocalCluster

pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork.*:DeprecationWarning")


def start_child(function: Callable[[], None]) -> multiprocessing.process.BaseProcess:
    child = multiprocessing.get_context("fork").Process(target=function, daemon=True)
    child.start()
    return child


def run_child(function: Callable[[], None]) -> None:
    child = start_child(function)
    child.join(LONG_TIMEOUT)
    child.kill()
    assert child.exitcode == 0


def test_children_of_a_busy_parent_reconnect(client: kvfence.Client, identity: kvfence.Identity) -> None:
    parent_prompt = store_prompt(client, identity, 8, 1)
    child_prompt = store_prompt(client, identity, 8, 2)
    is_stopping = threading.Event()
    results = []

    def restore_until_stopped() -> None:
        while not is_stopping.is_set():
            results.append(is_restored(client, *parent_prompt))

    def restore_and_close() -> None:
        assert is_restored(client, *child_prompt)
        client.close()

    threads = [threading.Thread(target=restore_until_stopped) for _ in range(3)]
    for thread in threads:
        thread.start()
    try:
        for _ in range(20):
            run_child(restore_and_close)
            run_child(client.close)
    finally:
        is_stopping.set()
        for thread in threads:
            thread.join()
    assert results
    assert all(results)


@pytest.mark.parametrize(
    "statement",
    [
        "os.fork() or os._exit(0)",
        pytest.param(
            "subprocess.run(['true'], user=os.getuid())",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="waits with the GIL"),
        ),
    ],
)
def test_fork_during_a_name_lookup_does_not_delay_calls(tmp_path: Path, statement: str) -> None:
    # glibc reads `RESOLV_HOST_CONF` in the first lookup, which therefore lasts until the pipe is closed.
    os.mkfifo(pipe_path := tmp_path / "host.conf")
    source = f"""
import os, subprocess, threading, time, kvfence
keys = kvfence.Identity("acme", "v1", "layout").derive_keys(range(1024))
client, has_forked, times = kvfence.Client(["localhost:1"]), threading.Event(), []
def run_calls():
    while not has_forked.is_set():
        client.lookup(keys, 0.01)
        times.append(time.monotonic())
with open(os.environ["RESOLV_HOST_CONF"], "w"):
    times.append(time.monotonic())
    (thread := threading.Thread(target=run_calls)).start()
    {statement}
    has_forked.set()
    thread.join()
    times.append(time.monotonic())
print(max(end - start for start, end in zip(times, times[1:])))
"""
    result = run_python(source, RESOLV_HOST_CONF=str(pipe_path))
    result.check_returncode()
    assert float(result.stdout) < 0.5


def test_parent_and_descendants_resolve_names_after_forks(cluster: LocalCluster) -> None:
    source = """
import os, sys, kvfence
for _ in range(2):
    if process_id := os.fork():
        assert os.waitpid(process_id, 0)[1] == 0
        break
assert kvfence.Client([sys.argv[1]]).wait_until_ready(10)
"""
    result = run_python(source, cluster.seeds[0].replace("127.0.0.1", "localhost"))
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("is_in_flight", [False, True])
def test_child_awaits_a_call_on_an_inherited_event_loop(
    identity: kvfence.Identity, is_in_flight: bool
) -> None:
    keys, _ = create_prompt(identity, 1, 1)
    with (
        socket.create_server(("127.0.0.1", 0)) as silent_seed,
        kvfence.Client([f"127.0.0.1:{silent_seed.getsockname()[1]}"], stall_timeout=LONG_TIMEOUT) as client,
        closing(asyncio.new_event_loop()) as loop,
    ):
        task = loop.create_task(client.submit_lookup(keys, 0.2))
        loop.run_until_complete(asyncio.wait([task], timeout=0 if is_in_flight else None))
        has_parent_finished = multiprocessing.get_context("fork").Event()

        def await_calls() -> None:
            assert has_parent_finished.wait(LONG_TIMEOUT)
            loop.call_later(LONG_TIMEOUT / 2, loop.stop)
            assert loop.run_until_complete(task).prefix_blocks == 0
            assert loop.run_until_complete(client.submit_lookup(keys, 0.2)).prefix_blocks == 0

        child = start_child(await_calls)
        loop.run_until_complete(task)
        has_parent_finished.set()
        child.join(LONG_TIMEOUT)
        assert child.exitcode == 0


def test_killing_a_child_mid_call_leaves_the_parent_correct(
    proxied_node: ProxiedNode, identity: kvfence.Identity
) -> None:
    with proxied_node.create_client() as client:
        parent_prompt = store_prompt(client, identity, 32, 1)
        child_prompt = store_prompt(client, identity, 32, 2)
        proxied_node.responses.close_after(1 << 20)

        def restore_in_child() -> None:
            is_restored(client, *child_prompt)

        child = start_child(restore_in_child)
        wait_until(proxied_node.responses.is_holding)
        child.kill()
        child.join()
        proxied_node.responses.open()
        assert is_restored(client, *parent_prompt)


def test_inherited_handles_fail_in_the_child_and_finish_in_the_parent(
    proxied_node: ProxiedNode, identity: kvfence.Identity
) -> None:
    with proxied_node.create_client() as client:
        keys, state = store_prompt(client, identity, 4)
        new_prompt = create_prompt(identity, 1, 2)
        buffer = bytearray(len(state))
        queue = kvfence.CompletionQueue()
        proxied_node.responses.close_after(0)
        restore = client.submit_restore(keys, buffer, completion_queue=queue)
        store = client.submit_store(*new_prompt)
        lookups = [client.submit_lookup(keys), client.submit_lookup(keys)]

        def use_inherited_handles() -> None:
            assert select.select([queue], [], [], 0)[0]
            assert queue.drain() == [restore]
            assert {(block.status, block.reason) for block in restore.result().blocks} == {
                ("unavailable", "forked")
            }
            assert store.done()
            assert store.result().statuses == ["unknown"]
            lookups[0].cancel()
            lookups.clear()

        run_child(use_inherited_handles)
        assert queue.drain() == []
        proxied_node.responses.open()
        assert [handle.result().prefix_blocks for handle in (restore, *lookups)] == [4, 4, 4]
        assert (buffer, store.result().statuses) == (state, ["committed"])


@pytest.mark.parametrize("has_child", [False, True])
def test_interpreter_exits_cleanly_with_calls_in_flight(
    cluster: LocalCluster, tenant: str, has_child: bool
) -> None:
    source = f"""
import os, sys, threading, warnings, kvfence
warnings.simplefilter("ignore", DeprecationWarning)
client = kvfence.Client([sys.argv[1]], default_timeout=600)
keys = kvfence.Identity(sys.argv[2], "v1", "layout").derive_keys(range(1024))
client.store(keys, bytes(8 << 20))

def restore_forever():
    while True:
        client.restore(keys, bytearray(8 << 20))

for _ in range(3):
    threading.Thread(target=restore_forever, daemon=True).start()
queue = kvfence.CompletionQueue()
handles = [client.submit_restore(keys, bytearray(8 << 20), completion_queue=queue) for _ in range(8)]
client.submit_background_store(keys, bytes(8 << 20))
if {has_child} and os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""
    for _ in range(5):
        result = run_python(source, cluster.seeds[0], tenant)
        assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize(
    "statement",
    [
        "identity.derive_keys(Sequence([1]))",
        "identity.derive_keys([1], Mapping({0: b''}))",
        "identity.derive_keys_from_hashes(Sequence([1]), from_first_block=True)",
        "kvfence.Identity('acme', 'v1', 'layout', extras=Mapping(name='value'))",
        "kvfence.Client(Sequence([1]))",
        "client.lookup(Sequence([1]))",
        "client.lookup(keys, Number())",
        "keys[Number():]",
        "handles.pop().result()",
        "handles.clear()",
        "client.close()",
        "client.lookup(keys, 0); Garbage(); gc.set_threshold(1); client.__getnewargs_ex__()",
    ],
)
def test_exit_while_a_daemon_thread_runs_python_code_inside_a_call(statement: str) -> None:
    source = f"""
import collections, gc, threading, time, kvfence
is_blocked = threading.Event()
def block(*_):
    is_blocked.set()
    while True:
        time.sleep(0.001)
class Sequence(collections.UserList):
    __getitem__ = block
class Mapping(collections.UserDict):
    __getitem__ = block
class Number:
    __index__ = __float__ = block
class Buffer(bytearray):
    __del__ = block
class Garbage:
    __del__ = block
    def __init__(self):
        self.cycle = self
class SlowExit:
    def __del__(self, sleep=time.sleep):
        sleep(0.2)
time.slow_exit = SlowExit()
identity = kvfence.Identity("acme", "v1", "layout", 1, 64)
client, keys = kvfence.Client(["127.0.0.1:1"]), identity.derive_keys([1])
handles = [client.submit_restore(keys, Buffer(64), 0)]
def run_statement():
    {statement}
threading.Thread(target=run_statement, daemon=True).start()
is_blocked.wait()
"""
    result = run_python(source)
    assert result.returncode == 0, result.stderr
