"""Measures the LMCache, SGLang and transformers adapters. Run it with `scripts/test-adapters --measure`.

transfers: times each adapter against the plain client, alternately. Each round uses a new prompt.
identity: times the digests at start and the checks in each call.
node-loss: reports the part of each prompt that is still usable after one node is killed.
"""

import argparse
import itertools
import os
import random
import signal
import statistics
import tempfile
import time
import timeit
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch
from adapter_subjects import BLOCK_TOKENS, Geometry, create_subjects
from models import create_model
from timing import add_size_arguments, format_milliseconds, hold_gil_until, purge_before_large_store

import kvfence
from kvfence import standin
from kvfence.adapters.sglang.weights import count_weight_updates
from kvfence.adapters.transformers import PrefixCache
from kvfence.adapters.weight_files import ModelFiles, WeightSource
from kvfence.adapters.weights import compute_weights_digest
from kvfence.testing import LocalCluster

SEGMENT_IDS = itertools.count()
WARMUP_ROUND_COUNT = 2
# By MiB in a block: the head count, head width and layer count. The second is Llama-3-8B.
SHAPES = {2: (1, 64, 32), 32: (8, 128, 32)}


def hash_present_files(directory):
    files = ModelFiles([WeightSource(directory)])
    files.open_present_files()
    files.compute_digest()
    files.close()


def generate_prompt(block_count: int) -> list[int]:
    return standin.generate_tokens(next(SEGMENT_IDS), block_count * BLOCK_TOKENS).tolist()


def time_transfer(
    executor: ThreadPoolExecutor, call: Callable[[], int], block_count: int, is_busy: bool
) -> float:
    """Run `call` on a background thread, as the engines do."""

    def run_call() -> float:
        start_time = time.perf_counter()
        assert call() == block_count, "the transfer failed"
        return time.perf_counter() - start_time

    # PyTorch's threads spin for a while, which would slow this measurement.
    time.sleep(0.03)
    future = executor.submit(run_call)
    if is_busy:
        hold_gil_until(future.done)
    return future.result()


def measure_transfers(arguments: argparse.Namespace) -> None:
    with LocalCluster(3, arguments.node_memory) as cluster:
        for mebibytes, block_count in itertools.product(arguments.block_mebibytes, arguments.blocks):
            measure_geometry(cluster, Geometry(block_count, *SHAPES[mebibytes]), arguments.rounds)


def measure_geometry(cluster: LocalCluster, geometry: Geometry, round_count: int) -> None:
    samples, block_count = defaultdict(list), geometry.block_count
    with create_subjects(cluster.seeds, geometry) as subjects, ThreadPoolExecutor(1) as executor:
        cases = list(itertools.product((False, True), subjects))
        for round_index in range(-WARMUP_ROUND_COUNT, round_count):
            for is_busy, name in random.sample(cases, len(cases)):
                purge_before_large_store(cluster, "measure", block_count * geometry.block_bytes)
                for operation, call in subjects[name](generate_prompt(block_count))._asdict().items():
                    seconds = time_transfer(executor, call, block_count, is_busy)
                    if round_index >= 0:
                        samples[operation, is_busy, name].append(seconds)
    for operation, is_busy in itertools.product(("restore", "store"), (False, True)):
        medians = {name: statistics.median(samples[operation, is_busy, name]) for name in subjects}
        plain = medians.pop("plain")
        ratios = " ".join(f"{name} {plain / median:.2f}" for name, median in medians.items())
        case = f"{block_count}x{geometry.block_bytes >> 20}MiB {operation} {'busy' if is_busy else 'idle'}"
        print(f"{case}: plain {plain * 1e3:.3g} ms, {ratios}", flush=True)


def measure_identity(arguments: argparse.Namespace) -> None:
    def time_call(call: Callable[[], object]) -> list[float]:
        return timeit.repeat(call, number=1, repeat=arguments.rounds)

    # The layer and tensor counts of Llama-3-8B, with 0.8 GB of weights.
    model = create_model(num_hidden_layers=32, hidden_size=1024, intermediate_size=3072).bfloat16()
    byte_count = sum(each.nbytes for each in model.parameters())
    with tempfile.TemporaryDirectory() as directory:
        torch.save(model.state_dict(), Path(directory, "model.pt"))
        for name, call in {
            "parameters": lambda: compute_weights_digest(model),
            "files in the page cache": lambda: hash_present_files(directory),
        }.items():
            seconds = time_call(call)
            rate = byte_count / statistics.median(seconds) / 1e9
            print(f"digest of {name}: {format_milliseconds(seconds)}, {rate:.1f} GB/s")
    with LocalCluster(1, "64MiB") as cluster, kvfence.Client(cluster.seeds) as client:
        cache = PrefixCache(client, model, tenant="measure", model_version="v1")
        print(f"transformers check: {format_milliseconds(time_call(cache._check_unchanged))}")
    print(f"sglang check: {timeit.timeit(count_weight_updates, number=10_000) * 100:.2f} us")
    print(f"cores: {len(os.sched_getaffinity(0))}")


def measure_node_loss(arguments: argparse.Namespace) -> None:
    for block_count in arguments.blocks:
        geometry = Geometry(block_count, head_count=1, head_width=4, layer_count=1)
        with LocalCluster(48, "64MiB") as cluster, create_subjects(cluster.seeds, geometry) as subjects:
            calls = {
                name: [subject(generate_prompt(block_count)) for _ in range(arguments.prompts)]
                for name, subject in subjects.items()
            }
            for each in itertools.chain(*calls.values()):
                assert each.store() == each.restore() == block_count
            os.kill(cluster.nodes[-1].pid, signal.SIGKILL)
            for name, prompts in calls.items():
                parts = [each.restore() / block_count for each in prompts]
                mean, error = statistics.mean(parts), statistics.stdev(parts) / len(parts) ** 0.5
                print(f"{block_count} blocks {name}: {mean:.3f} usable, standard error {error:.3f}")


def main() -> None:
    measurements = {
        "transfers": measure_transfers,
        "identity": measure_identity,
        "node-loss": measure_node_loss,
    }
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("measurements", nargs="+", choices=measurements)
    add_size_arguments(parser)
    parser.add_argument("--rounds", type=int, default=11)
    parser.add_argument("--prompts", type=int, default=400)
    arguments = parser.parse_args()
    # Every restore is to reach the nodes.
    os.environ["KVFENCE_HOST_CACHE"] = "0"
    for name in arguments.measurements:
        measurements[name](arguments)


if __name__ == "__main__":
    main()
