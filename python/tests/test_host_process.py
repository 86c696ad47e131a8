"""What the client leaves alone in the process that embeds it: descriptors, threads and signals."""

import signal
import time

import pytest
from support import DEADLINE_ALLOWANCE, LONG_TIMEOUT, run_python

import kvfence

PREAMBLE = """
import os, select, signal, sys, threading, time, kvfence
seed = sys.argv[1].replace("127.0.0.1", "localhost")
keys = kvfence.Identity(sys.argv[2], "v1", "layout", block_tokens=1, block_bytes=64).derive_keys([1])

def list_entries(name):
    return set(os.listdir(f"/proc/self/{name}"))

def use_client():
    client = kvfence.Client([seed], default_timeout=20)
    assert client.store(keys, bytes(64)).prefix_blocks == 1
    return client
"""


@pytest.fixture
def run_program(cluster, tenant, tmp_path):
    def run(source):
        environment = {"KVFENCE_HOST_CACHE": "16MiB", "KVFENCE_HOST_CACHE_DIRECTORY": str(tmp_path / "cache")}
        result = run_python(PREAMBLE + source, cluster.seeds[0], tenant, **environment)
        assert result.returncode == 0, result.stderr

    return run


def test_no_descriptor_outlives_the_last_client(run_program):
    run_program("""
descriptors, threads = list_entries("fd"), list_entries("task")
use_client().close()
# The thread that forwards the log stays.
while list_entries("fd") != descriptors or len(list_entries("task") - threads) > 1:
    time.sleep(0.01)
""")


def test_close_of_the_last_client_returns_after_its_descriptors_are_closed(run_program):
    run_program("""
descriptors = list_entries("fd")
for _ in range(20):
    client = use_client()
    handles = [client.submit_lookup(keys), client.submit_background_store(keys, bytes(64))]
    client.close()
    assert list_entries("fd") == descriptors
""")


def test_unpolled_handles_keep_no_descriptor_of_a_closed_client(run_program):
    run_program("""
descriptors, threads = list_entries("fd"), list_entries("task")
client = use_client()
handles = [client.submit_restore(keys, bytearray(64)), client.submit_lookup(keys)]
handles.append(client.submit_background_store(keys, bytes(64)))
client.close()
while list_entries("fd") != descriptors or len(list_entries("task") - threads) > 1:
    time.sleep(0.01)
assert [len(handle.result().statuses) for handle in handles] == [1, 1, 1]
""")


def test_live_ring_keeps_no_descriptor_of_a_closed_client(run_program):
    run_program("""
descriptors, client = list_entries("fd"), use_client()
ring = kvfence.SlotRing(client, "restore", bytearray(64), 64)
client.close()
deadline = time.monotonic() + 2
while list_entries("fd") != descriptors:
    assert time.monotonic() < deadline, "descriptors are still open 2 s after close()"
    time.sleep(0.01)
""")


def test_no_descriptor_outlives_the_background_store_of_a_dropped_client(run_program):
    run_program("""
descriptors, threads = list_entries("fd"), list_entries("task")
kvfence.Client([seed], stall_timeout=20).submit_background_store(keys, bytes(64), 20)
while list_entries("fd") != descriptors or len(list_entries("task") - threads) > 1:
    time.sleep(0.01)
assert kvfence.Client([seed], stall_timeout=20).lookup(keys, 20) == 1
""")


def test_copies_of_background_stores_do_not_stay_resident(run_program):
    run_program("""
def read_resident_bytes():
    with open("/proc/self/statm") as file:
        return int(file.read().split()[1]) * os.sysconf("SC_PAGE_SIZE")

client, state = kvfence.Client(["127.0.0.1:1"], thread_count=1), b"x" * (24 << 20)
keys = kvfence.Identity("acme", "v1", "layout", block_tokens=1).derive_keys(range(12))
client.lookup(keys)
limit_bytes = read_resident_bytes() + len(state) * 3 // 4

def wait_for_release():
    while read_resident_bytes() > limit_bytes:
        time.sleep(0.01)

for _ in range(3):
    client.submit_background_store(keys, state, 20).cancel()
    wait_for_release()
""")


def test_child_that_uses_no_client_gets_no_thread(run_program):
    run_program("""
client = use_client()
if os.fork() == 0:
    os._exit(len(list_entries("task")) - 1)
assert os.wait()[1] == 0
""")


@pytest.mark.parametrize("child_uses_client", [False, True])
def test_close_in_a_child_releases_the_inherited_buffers(run_program, child_uses_client):
    run_program(f"""
use_client().close()
client = kvfence.Client([seed], default_timeout=20, stall_timeout=20)
buffer, slots = bytearray(64), bytearray(64)
handle, ring = client.submit_restore(keys, buffer), kvfence.SlotRing(client, "restore", slots, 64)
if os.fork() == 0:
    assert not {child_uses_client} or client.lookup(keys) == 1
    client.close()
    # Resizing an exported buffer raises `BufferError`.
    buffer.clear()
    slots.clear()
    assert handle.result().blocks[0].reason == "forked"
    os._exit(0)
assert os.wait()[1] == 0
assert handle.result().prefix_blocks == 1
""")


@pytest.mark.parametrize("argument", ["'relative'", "None"])
def test_child_keeps_a_relative_host_cache_directory(run_program, tmp_path, argument):
    (tmp_path / "other").mkdir()
    run_program(f"""
os.chdir({str(tmp_path)!r})
os.environ["KVFENCE_HOST_CACHE_DIRECTORY"] = "relative"
client = kvfence.Client([seed], host_cache_directory={argument})
client.store(keys, bytes(64), 20)
os.chdir("other")
if os.fork() == 0:
    while not os.listdir() and client.restore(keys, bytearray(64)).blocks[0].source != "host_cache":
        client.store(keys, bytes(64))
        time.sleep(0.01)
    os._exit(0)
assert os.wait()[1] == 0
assert os.listdir() == []
""")


def test_threads_take_no_signal_that_the_program_waits_for(run_program):
    run_program("""
client = use_client()
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
os.kill(os.getpid(), signal.SIGTERM)
assert signal.sigwait([signal.SIGTERM]) == signal.SIGTERM
""")


def test_burst_of_completions_starts_few_threads(run_program):
    run_program("""
client, queue = kvfence.Client(["127.0.0.1:1"]), kvfence.CompletionQueue()
threads = list_entries("task")
for _ in range(2000):
    client.submit_lookup(keys, 0.1, completion_queue=queue)
while len(queue):
    select.select([queue], [], [])
    queue.drain()
assert len(list_entries("task") - threads) <= 8, len(list_entries("task") - threads)
""")


def receive_from_idle_ring(client, identity):
    kvfence.SlotRing(client, "restore", bytearray(1 << 20), 1 << 20).receive(LONG_TIMEOUT)


def wait_for_ring(client, identity):
    client.wait_until_ready(LONG_TIMEOUT)


def copy_background_store(client, identity):
    # Pages that were never written, so that the test needs little memory.
    state = bytes(2 << 30)
    keys = identity.derive_keys(range(len(state) // identity.block_bytes))
    client.submit_background_store(keys, state, LONG_TIMEOUT)


@pytest.mark.timeout(method="thread")
@pytest.mark.parametrize("block", [receive_from_idle_ring, wait_for_ring, copy_background_store])
def test_blocking_call_runs_signal_handlers(block):
    identity = kvfence.Identity("acme", "v1", "layout", block_tokens=1, block_bytes=64 << 20)
    previous_handler = signal.signal(signal.SIGALRM, signal.default_int_handler)
    try:
        with kvfence.Client(["127.0.0.1:1"], max_background_bytes=2 << 30) as client:
            signal.setitimer(signal.ITIMER_REAL, 0.1)
            signal_time = time.monotonic() + 0.1
            with pytest.raises(KeyboardInterrupt):
                block(client, identity)
            assert time.monotonic() - signal_time < DEADLINE_ALLOWANCE
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous_handler)
