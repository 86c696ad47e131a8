"""Without `exclusive_use`, state is stored only if no other thread ran during its computation.

Each check runs in a separate process, because tests of other engines leave running threads in this one.
"""

import _thread
import contextlib
import logging
import multiprocessing
import os
import socket
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from unittest import mock

import pytest
from engine_releases import get_metric
from test_transformers import TOKENS, create_cache, create_model, torch
from test_transformers_threads import (
    TIMEOUT_SECONDS,
    create_compiled_model,
    create_custom_model,
    patch_class,
    prefill_during_change,
    register_hook,
    select_math_attention,
    write_weight_data,
)

# isort: split
import kvfence
from kvfence.adapters import thread_activity
from kvfence.adapters import transformers as adapter
from kvfence.adapters.status import BYPASSES_METRIC


@pytest.fixture(scope="module")
def process():
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        yield executor


@pytest.fixture
def run_check(process, cluster, tenant):
    return lambda *arguments: process.submit(call_check, cluster.seeds, tenant, *arguments).result()


def call_check(seeds, tenant, check, *arguments):
    with kvfence.Client(seeds, default_timeout=10.0) as client:
        options = {"exclusive_use": False, "verified_model_type": "llama"}
        check(lambda model: create_cache(client, tenant, model, **options), *arguments)


def wait_until_other_threads_block():
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while any(map(is_runnable, set(threading.enumerate()) - {threading.current_thread()})):
        assert time.monotonic() < deadline


def is_runnable(thread):
    # The sleep releases the GIL, which wakes a thread that waits for it.
    time.sleep(0.02)
    with open(f"/proc/self/task/{thread.native_id}/stat") as file:
        return file.read().rpartition(")")[2].split()[0] != "S"


def check_changed_state_is_not_stored(writer, reader, compute_changed_prefill):
    expected = reader.prefill(TOKENS).logits
    bypass_count = get_metric("transformers", adapter.CONCURRENT_THREAD, BYPASSES_METRIC)
    changed = compute_changed_prefill()
    assert not torch.equal(changed.logits, expected)
    assert (writer.store(changed), reader.store(changed)) == (0, 0)
    assert get_metric("transformers", adapter.CONCURRENT_THREAD, BYPASSES_METRIC) == bypass_count + 1
    wait_until_other_threads_block()
    assert writer.store(writer.prefill(TOKENS)) == 4
    restored = reader.prefill(TOKENS)
    assert restored.restored_blocks == 4
    assert torch.equal(restored.logits, expected)


def check_change_by_new_thread(create, create_context, create_subject=create_model):
    model = create_subject()
    writer, reader = create(model), create(create_subject())
    check_changed_state_is_not_stored(
        writer, reader, lambda: prefill_during_change(writer, lambda: create_context(model))
    )


def check_change_by_existing_thread(create, create_context):
    model = create_model()
    writer, reader = create(model), create(create_model())
    run_model = writer._run_model

    def run_model_during_change(tokens, state):
        context = create_context(model)
        executor.submit(context.__enter__).result()
        logits = run_model(tokens, state)
        executor.submit(context.__exit__, None, None, None).result()
        return logits

    def compute_changed_prefill():
        with mock.patch.object(writer, "_run_model", run_model_during_change):
            return writer.prefill(TOKENS)

    with ThreadPoolExecutor(1, "tuner") as executor, mock.patch.object(adapter._logger, "warning") as warning:
        executor.submit(int).result()
        wait_until_other_threads_block()
        check_changed_state_is_not_stored(writer, reader, compute_changed_prefill)
        message, *arguments = warning.call_args.args
    assert warning.call_count == 1
    assert "(tuner_0)" in message % tuple(arguments)
    assert "exclusive_use=True" in message


def patch_function(_model):
    return mock.patch.object(torch.nn.functional, "silu", torch.tanh)


@pytest.mark.parametrize("check", [check_change_by_new_thread, check_change_by_existing_thread])
@pytest.mark.parametrize(
    "create_context", [write_weight_data, patch_class, patch_function, select_math_attention]
)
def test_reverted_change_of_shared_state_does_not_affect_the_state(run_check, check, create_context):
    run_check(check, create_context)


@pytest.mark.parametrize("create_subject", [create_compiled_model, create_custom_model])
def test_reverted_change_of_a_model_that_cannot_be_copied_is_not_stored(run_check, create_subject):
    run_check(check_change_by_new_thread, register_hook, create_subject)


def check_background_threads(create):
    import tqdm

    cache = create(create_model())
    run_model = cache._run_model
    monitor = tqdm.TMonitor(tqdm.tqdm, sleep_interval=0.001)
    has_logged = threading.Event()
    logger = logging.getLogger("kvfence")

    def run_model_during_activity(tokens, state):
        wake_time, deadline = monitor.woken, time.monotonic() + TIMEOUT_SECONDS
        while monitor.woken == wake_time:
            assert time.monotonic() < deadline
            time.sleep(0.001)
        # A client logs that it cannot connect.
        with socket.socket() as unused_socket:
            unused_socket.bind(("127.0.0.1", 0))
            with kvfence.Client([f"127.0.0.1:{unused_socket.getsockname()[1]}"]) as client:
                client.lookup(cache.identity.derive_keys(TOKENS), 0.01)
                assert has_logged.wait(TIMEOUT_SECONDS)
        return run_model(tokens, state)

    with contextlib.ExitStack() as stack:
        stack.callback(monitor.exit)
        stack.enter_context(mock.patch.object(logger, "log", side_effect=lambda *_: has_logged.set()))
        stack.enter_context(mock.patch.object(cache, "_run_model", run_model_during_activity))
        while not monitor.woken:
            time.sleep(0.001)
        assert cache.store(cache.prefill(TOKENS)) == 4


def test_threads_of_tqdm_and_kvfence_prevent_no_store(run_check):
    run_check(check_background_threads)


def check_prefill_in_pool(create):
    cache = create(create_model())

    def prefill_and_store():
        wait_until_other_threads_block()
        return cache.store(cache.prefill(TOKENS))

    with ThreadPoolExecutor(1) as executor:
        assert executor.submit(prefill_and_store).result() == 4


def test_pool_thread_stores_while_the_main_thread_waits(run_check):
    run_check(check_prefill_in_pool)


def check_change_during_digest(create, is_changed):
    model, changed_model = create_model(), create_model()
    if is_changed:
        changed_model.model.layers[0].mlp.up_proj.weight.data.mul_(2)
    other = create(changed_model)
    assert other.store(other.prefill(TOKENS[:40])) == 2
    compute_digest = adapter.compute_weights_digest

    def compute_digest_during_change(subject):
        context = write_weight_data(model) if is_changed else contextlib.nullcontext()
        executor.submit(context.__enter__).result()
        digest = compute_digest(subject)
        executor.submit(context.__exit__, None, None, None).result()
        return digest

    keys = other.identity.derive_keys(TOKENS)
    with (
        ThreadPoolExecutor(1) as executor,
        mock.patch.object(
            adapter, "compute_weights_digest", side_effect=compute_digest_during_change
        ) as digest,
    ):
        executor.submit(int).result()
        cache = create(model)
        assert cache.identity == other.identity
        assert [cache.restore(keys)[1] for _ in range(3)] == [0, 0, 0]
        assert digest.call_count == 2
    if is_changed:
        with pytest.raises(ValueError, match="changed during the creation"):
            cache.prefill(TOKENS)
    else:
        assert cache.store(cache.prefill(TOKENS)) == 4
        assert cache.restore(keys)[1] == 4


@pytest.mark.parametrize("is_changed", [False, True])
def test_identity_is_verified_again_if_another_thread_ran_during_the_creation(run_check, is_changed):
    run_check(check_change_during_digest, is_changed)


def check_coarse_clock(_create):
    with ThreadPoolExecutor(1, "idle") as executor:
        executor.submit(int).result()
        wait_until_other_threads_block()
        assert thread_activity.ThreadActivity().list_active_threads() == []
        with mock.patch.object(time, "thread_time_ns", return_value=10_000_000):
            assert thread_activity.ThreadActivity().list_active_threads() == ["idle_0"]


def test_blocked_thread_counts_as_active_if_the_cpu_clock_is_coarse(run_check):
    run_check(check_coarse_clock)


def test_thread_without_a_known_native_id_counts_as_active():
    has_started, may_end = threading.Lock(), threading.Lock()
    has_started.acquire()
    with may_end:
        ident = _thread.start_new_thread(lambda: (has_started.release(), may_end.acquire()), ())
        assert has_started.acquire(timeout=TIMEOUT_SECONDS)
        assert f"thread {ident:#x}" in thread_activity.ThreadActivity().list_active_threads()


def check_thread_without_a_frame():
    has_run = []
    # The new thread cannot take the GIL before the observation has begun.
    switch_interval = sys.getswitchinterval()
    sys.setswitchinterval(TIMEOUT_SECONDS)
    try:
        _thread.start_new_thread(lambda: has_run.append(_thread.get_native_id()), ())
        activity = thread_activity.ThreadActivity()
        assert not has_run
    finally:
        sys.setswitchinterval(switch_interval)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not has_run or os.path.exists(f"/proc/self/task/{has_run[0]}"):
        assert time.monotonic() < deadline
        time.sleep(0.001)
    assert activity.list_active_threads() == ["a short-lived thread"]


def test_thread_that_is_first_scheduled_during_the_observation_is_detected():
    # No other thread may request the GIL, so this process has no client.
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        executor.submit(check_thread_without_a_frame).result()
