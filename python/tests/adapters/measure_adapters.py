"""Measures the LMCache, SGLang and transformers adapters. Run it with `scripts/test-adapters --measure`.

transfers: times each adapter against the plain client, alternately. Each round uses a new prompt.
identity: times the digests at start and the checks in each call.
node-loss: reports the part of each prompt that is still usable after one node is killed.
"""

import argparse
import itertools
import os
import signal
import statistics
import tempfile
import time
import timeit
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import torch
from adapter_subjects import BLOCK_TOKENS, Geometry, create_subjects
from models import create_model

import kvfence
from kvfence import standin
from kvfence.adapters.sglang.weights import count_weight_updates
from kvfence.adapters.transformers import PrefixCache
from kvfence.adapters.weight_files import compute_files_digest
from kvfence.adapters.weights import compute_weights_digest
from kvfence.testing import LocalCluster

SEGMENT_IDS = itertools.count()
WARMUP_ROUND_COUNT = 2


def generate_prompt(block_count: int) -> list[int]:
    return standin.generate_tokens(next(SEGMENT_IDS), block_count * BLOCK_TOKENS).tolist()


def format_milliseconds(seconds: list[float]) -> str:
    return f"{statistics.median(seconds) * 1e3:.2f} ms ({min(seconds) * 1e3:.2f}-{max(seconds) * 1e3:.2f})"


def measure_transfers(arguments: argparse.Namespace) -> None:
    for block_count in arguments.blocks:
        # SmolLM2-135M: 5.6 MiB a block.
        geometry = Geometry(block_count, head_count=3, head_width=64, layer_count=30)
        samples = defaultdict(list)
        with (
            LocalCluster(4, arguments.node_memory) as cluster,
            create_subjects(cluster.seeds, geometry) as subjects,
        ):
            for round_index, name in itertools.product(
                range(-WARMUP_ROUND_COUNT, arguments.rounds), subjects
            ):
                for operation, call in subjects[name](generate_prompt(block_count))._asdict().items():
                    start_time = time.perf_counter()
                    assert call() == block_count, f"{operation} through {name} failed"
                    if round_index >= 0:
                        samples[operation, name].append(time.perf_counter() - start_time)
        for (operation, name), seconds in sorted(samples.items()):
            ratio = statistics.median(samples[operation, "plain"]) / statistics.median(seconds)
            print(
                f"{block_count} blocks {operation} {name}: {format_milliseconds(seconds)}, speed {ratio:.2f}"
            )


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
            "files in the page cache": lambda: compute_files_digest(directory, time.time_ns()),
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
    parser.add_argument("--blocks", type=int, nargs="+", default=[4, 128])
    parser.add_argument("--rounds", type=int, default=11)
    parser.add_argument("--prompts", type=int, default=400)
    parser.add_argument("--node-memory", default="2GiB")
    arguments = parser.parse_args()
    # Every restore is to reach the nodes.
    os.environ["KVFENCE_HOST_CACHE"] = "0"
    for name in arguments.measurements:
        measurements[name](arguments)


if __name__ == "__main__":
    main()
