"""A purge and a maximum age count from the start of a write."""

import copy
import pickle
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from support import LONG_TIMEOUT, create_prompt

import kvfence
from kvfence.testing import LocalCluster, find_executable


@pytest.fixture(scope="module")
def cluster():
    arguments = ["--", "--member-timeout", "3s", "--tenant-max-age", "limited=2s"]
    with LocalCluster(node_count=1, memory="1GiB", arguments=arguments) as cluster:
        yield cluster


def purge_tenant(cluster, tenant):
    command = [find_executable(), "purge", "--seeds", cluster.seeds[0], "--tenant", tenant]
    subprocess.run(command, check=True, timeout=LONG_TIMEOUT)


def test_purge_during_the_copy_covers_a_background_store(cluster, client, tenant):
    keys = kvfence.Identity(tenant, "v1", "layout").derive_keys(range(256 * 448))
    state = bytes(len(keys) * keys.identity.block_bytes)
    # The handler runs between two parts of the copy, which takes more CPU time than the timer.
    previous_handler = signal.signal(signal.SIGPROF, lambda *_: purge_tenant(cluster, tenant))
    try:
        signal.setitimer(signal.ITIMER_PROF, 0.01)
        handle = client.submit_background_store(keys, state, LONG_TIMEOUT)
    finally:
        signal.setitimer(signal.ITIMER_PROF, 0)
        signal.signal(signal.SIGPROF, previous_handler)
    assert {block.reason for block in handle.result().blocks} == {"reservation_expired"}
    assert set(client.lookup_blocks(keys).statuses) == {"miss"}


def test_purge_covers_a_later_store_of_earlier_state(cluster, client, identity, tenant):
    keys, state = create_prompt(identity, 2)
    earlier_keys = keys.with_state_time(time.monotonic())
    purge_tenant(cluster, tenant)
    copies = copy.copy(earlier_keys), copy.deepcopy(earlier_keys), pickle.loads(pickle.dumps(earlier_keys))
    for each in (earlier_keys, earlier_keys[:2], earlier_keys.with_state_time(time.monotonic()), *copies):
        assert [block.reason for block in client.store(each, state).blocks] == ["reservation_expired"] * 2
    assert client.store(keys.with_state_time(time.monotonic()), state).statuses == ["committed"] * 2


@pytest.mark.parametrize("clock_name", ["monotonic", "boottime"])
def test_state_time_is_exact_if_one_clock_is_ahead(cluster, tenant, clock_name):
    source = """
import pickle, subprocess, sys, time, kvfence
executable, seed, tenant = sys.argv[1:]
client = kvfence.Client([seed], default_timeout=20)
keys = kvfence.Identity(tenant, "v1", "layout", 1, 64).derive_keys([1])
assert client.wait_until_ready()
earlier_keys = keys.with_state_time(time.monotonic())
subprocess.run([executable, "purge", "--seeds", seed, "--tenant", tenant], check=True)
for each in (earlier_keys, pickle.loads(pickle.dumps(earlier_keys))):
    assert client.store(each, bytes(64)).blocks[0].reason == "reservation_expired"
assert client.store(keys.with_state_time(time.monotonic()), bytes(64)).statuses == ["committed"]
"""
    command = ["unshare", "--map-root-user", "--time", f"--{clock_name}=3600", "--fork", "--kill-child"]
    if subprocess.run([*command, "true"], check=False).returncode:
        pytest.skip("the machine allows no time namespace")
    command += [sys.executable, "-c", source, find_executable(), cluster.seeds[0], tenant]
    subprocess.run(command, check=True, timeout=LONG_TIMEOUT)


def test_state_time_of_another_machine_is_rejected(identity):
    pickled_keys = pickle.dumps(create_prompt(identity, 1)[0].with_state_time(time.monotonic()))
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_bytes()
    with pytest.raises(ValueError, match="another machine"):
        pickle.loads(pickled_keys.replace(boot_id, boot_id[::-1]))


@pytest.mark.parametrize("release_delay", [1.0, 2.1])
def test_age_of_a_streamed_block_starts_at_submit(client, release_delay):
    keys, state = create_prompt(
        kvfence.Identity("limited", str(release_delay), "layout", block_bytes=4096), 1
    )
    ring = kvfence.SlotRing(client, "store", bytearray(state), len(state))
    ring.submit(keys, LONG_TIMEOUT)
    [(_, slot_index, _, _)], _ = ring.receive(LONG_TIMEOUT)
    time.sleep(release_delay)
    ring.release([slot_index])
    _, [(_, outcome)] = ring.receive(LONG_TIMEOUT)
    assert release_delay < 2 or outcome.blocks[0].reason == "reservation_expired"
    time.sleep(2.1 - release_delay)
    assert client.lookup(keys) == 0


def test_earlier_state_is_refused_only_until_a_purge_is_complete(identity):
    with (
        LocalCluster(1, "64MiB", ["--", "--member-timeout=2s"]) as cluster,
        kvfence.Client(cluster.seeds) as client,
    ):
        keys, state = create_prompt(identity, 1)
        assert client.wait_until_ready(LONG_TIMEOUT)
        # A purge takes longer than a member timeout.
        purged_time = time.monotonic() + 2
        purge_tenant(cluster, identity.tenant)
        time.sleep(2)
        assert client.store(keys.with_state_time(purged_time), state, LONG_TIMEOUT).statuses != ["committed"]
        outcome = client.store(keys.with_state_time(time.monotonic()), state, LONG_TIMEOUT)
        assert outcome.statuses == ["committed"]
