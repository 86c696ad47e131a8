"""The client neither crashes nor hangs a process with unusual threads, or many streams or segments."""

import random
import socket
import time

import pytest
from support import DEADLINE_ALLOWANCE, run_python

import kvfence

SILENT_SEED = """
import os, socket, sys, time
import kvfence
listener = socket.create_server(("127.0.0.1", 0))
client = kvfence.Client([f"127.0.0.1:{listener.getsockname()[1]}"], host_cache_bytes=0, stall_timeout=30)
keys = kvfence.Identity("acme", "v1", "layout", block_bytes=64).derive_keys(range(256))
"""


def check_program(source, **environment):
    result = run_python(source, **environment)
    assert result.returncode == 0, result.stderr


def test_completion_arrives_at_the_thread_limit():
    check_program(f"""{SILENT_SEED}
import resource, select
if os.getuid() == 0:
    os.setuid(65534)  # The limit does not apply to root.
resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))
queue = kvfence.CompletionQueue()
handle = client.submit_lookup(keys, 0.1, completion_queue=queue)
assert select.select([queue], [], [], 10)[0] and queue.drain() == [handle]
""")


def test_interpreter_exits_while_a_daemon_thread_suspends_a_task():
    check_program(f"""{SILENT_SEED}
import asyncio, threading
is_suspending = threading.Event()

class SlowLoop(asyncio.SelectorEventLoop):
    def create_future(self):
        is_suspending.set()
        while True:
            time.sleep(0.001)

class SlowFinalizer:
    def __del__(self, sleep=time.sleep):
        sleep(0.3)

async def await_lookup():
    while True:
        await client.submit_lookup(keys, 10)

threading.Thread(target=SlowLoop().run_until_complete, args=[await_lookup()], daemon=True).start()
is_suspending.wait()
sys.modules["slow_finalizer"] = SlowFinalizer()
""")


@pytest.mark.parametrize("module_name", ["kvfence._logging", "kvfence._asyncio"])
def test_interpreter_exits_while_a_daemon_thread_imports_a_module(module_name):
    check_program(f"""
import asyncio, sys, threading, time
import kvfence
is_importing = threading.Event()

def delay_import(event, arguments):
    while event == "import" and arguments[0] == {module_name!r}:
        is_importing.set()
        time.sleep(0.001)

class SlowFinalizer:
    def __del__(self, sleep=time.sleep):
        sleep(0.3)

async def await_lookup():
    exec({SILENT_SEED!r}, variables := {{}})
    await variables["client"].submit_lookup(variables["keys"], 60)

sys.addaudithook(delay_import)
loop = asyncio.SelectorEventLoop()
threading.Thread(target=loop.run_until_complete, args=[await_lookup()], daemon=True).start()
assert is_importing.wait(60)
sys.modules["slow_finalizer"] = SlowFinalizer()
""")


def test_client_starts_if_an_import_hook_requires_all_arguments():
    check_program(f"""
import builtins

def import_module(name, globals, locals, fromlist, level, original=builtins.__import__):
    return original(name, globals, locals, fromlist, level)

builtins.__import__ = import_module{SILENT_SEED}""")


def test_client_starts_if_threads_are_coroutines():
    check_program(f"import threading; threading.Thread.start = threading.Thread.run{SILENT_SEED}")


def test_waiting_streams_end_without_recursion():
    check_program(
        f"""{SILENT_SEED}
ring, stream_count = kvfence.SlotRing(client, "restore", bytearray(64), 64), 2000
for _ in range(stream_count):
    ring.submit(keys, 30)
client.close()
while stream_count:
    stream_count -= len(ring.receive(1)[1])
""",
        RUST_MIN_STACK="131072",
    )


def test_restore_into_millions_of_segments_meets_its_deadline():
    page_ids = random.Random(1).sample(range(32768), 32768)
    segments = kvfence.Regions([bytearray(8 * len(page_ids)) for _ in range(64)]).select_pages(page_ids, 8)
    keys = kvfence.Identity("acme", "v1", "layout").derive_keys(range(256 * 8))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = kvfence.Client([f"127.0.0.1:{listener.getsockname()[1]}"], stall_timeout=30)
        started_at = time.monotonic()
        client.restore(keys, segments, 0.5)
        assert 0.49 <= time.monotonic() - started_at <= 0.5 + DEADLINE_ALLOWANCE


def test_short_calls_with_millions_of_segments_meet_their_deadline(client, tenant):
    regions = kvfence.Regions([bytearray(65536) for _ in range(128)])
    segments = regions.select_pages(range(65536), 1)
    keys = kvfence.Identity(tenant, "v1", "layout").derive_keys(range(256 * 4))
    for submit in (client.submit_restore, client.submit_store):
        started_at = time.thread_time()
        submit(keys, segments, 0).result()
        assert time.thread_time() - started_at < DEADLINE_ALLOWANCE


def test_burst_of_long_calls_meets_its_deadline():
    keys = kvfence.Identity("acme", "v1", "layout", block_tokens=1).derive_keys(range(1 << 15))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = kvfence.Client([f"127.0.0.1:{listener.getsockname()[1]}"], stall_timeout=30)
        deadline = time.monotonic() + 1
        handles = [client.submit_lookup(keys, max(0, deadline - time.monotonic())) for _ in range(1000)]
        while not all(handle.done() for handle in handles):
            time.sleep(0.001)
        assert time.monotonic() <= deadline + DEADLINE_ALLOWANCE


def test_background_store_copies_millions_of_segments(client, tenant):
    page_ids = random.Random(1).sample(range(65536), 65536)
    regions = kvfence.Regions([random.Random(index).randbytes(len(page_ids)) for index in range(128)])
    keys = kvfence.Identity(tenant, "v1", "layout").derive_keys(range(256 * 4))
    segments = regions.select_pages(page_ids, 1)
    assert client.submit_background_store(keys, segments, 20).result().prefix_blocks == len(keys)


def test_log_thread_accepts_a_join_with_a_timeout():
    check_program(f"""{SILENT_SEED}
import threading
while not (threads := [each for each in threading.enumerate() if each.name == "kvfence-log"]):
    time.sleep(0.01)
time.sleep(0.2)
threads[0].join(timeout=0.01)
""")
