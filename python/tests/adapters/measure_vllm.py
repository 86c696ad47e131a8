"""Measures the vLLM connector on a local cluster.

`transfers` compares the connector's worker with the plain client, and needs only PyTorch.
`first-token` measures the time to first token of a real engine.
"""

import argparse
import os
import statistics
import time
from collections import defaultdict
from types import SimpleNamespace

import numpy as np
import torch
from vllm_driver import Engine, create_prompt

import kvfence
from kvfence.adapters.vllm.messages import StepPlan, Transfer, WorkerStatus
from kvfence.adapters.vllm.options import Options
from kvfence.adapters.vllm.pages import DirectPages, PageLayout
from kvfence.adapters.vllm.staging import StagedPages
from kvfence.adapters.vllm.worker import Worker
from kvfence.testing import LocalCluster

# Name: layers, tokens per page, bytes per page and layer, blocks per transfer.
SHAPES = {
    "SmolLM2-135M, 128-token pages": (30, 128, 98304, 32),
    "Llama-3-8B, 16-token pages": (32, 16, 65536, 8),
    "Llama-3-70B on 8 ranks, 16-token pages": (80, 16, 8192, 24),
}
GUARD = SimpleNamespace(
    sample_weights=lambda: None, may_load=lambda _: True, may_store=lambda _: True, take_status=WorkerStatus
)


def print_summary(name: str, values: list[float], unit: str) -> None:
    print(
        f"  {name:14} median {statistics.median(values):7.3f} {unit} ({min(values):.3f} to {max(values):.3f})"
    )


def run_plan(worker: Worker, plan: StepPlan) -> list[str]:
    worker.start_plan(plan)
    block_counts = worker.finish_step().block_counts
    worker.wait_for_transfers()
    block_counts += worker.finish_step().block_counts
    return [name.split("_", 1)[1] for name in block_counts.elements()]


def measure_transfers(client: kvfence.Client, shape: tuple[int, int, int, int], repeat_count: int) -> None:
    layer_count, page_tokens, layer_bytes, block_count = shape
    page_count = block_count * 256 // page_tokens
    layout = PageLayout(0, page_count, layer_bytes, layer_count, page_count * layer_bytes, layer_bytes)
    identity = kvfence.Identity("acme", "model", "layout", 256, 256 // page_tokens * layout.page_bytes)
    generator = np.random.default_rng(0)
    expected = generator.integers(0, 256, page_count * layout.page_bytes, np.uint8)
    memory = expected.copy()
    options = Options.parse({"tenant": "acme", "timeout": 10})
    staged_pages = StagedPages(client, torch.from_numpy(memory), layout, identity.block_bytes)
    workers = {
        "plain": None,
        "direct": Worker(DirectPages(client, memory, layout), identity, options, GUARD),
        "staged": Worker(staged_pages, identity, options, GUARD),
    }
    rates = defaultdict(list)
    for _ in range(repeat_count + 1):
        for name in generator.permutation(list(workers)):
            worker = workers[name]
            hashes = [os.urandom(32) for _ in range(block_count)]
            transfer = Transfer(hashes, 0, generator.permutation(page_count).tolist())
            keys = transfer.derive_keys(identity)
            for operation, plan, status in [
                ("store", StepPlan(stores={0: transfer}), "committed"),
                ("restore", StepPlan(loads={"request": transfer}), "hit"),
            ]:
                # PyTorch's copy threads spin for a while, which would slow the next measurement.
                time.sleep(0.05)
                start = time.perf_counter()
                if worker:
                    statuses = run_plan(worker, plan)
                else:
                    statuses = getattr(client, operation)(keys, memory, 10).statuses
                rates[f"{operation} {name}"].append(memory.size / (time.perf_counter() - start) / 1e9)
                assert statuses == [status] * block_count, statuses
                if operation == "store":
                    memory.fill(0)
            assert np.array_equal(memory, expected)
    for name, values in sorted(rates.items()):
        print_summary(name, values[1:], "GB/s")


def measure_first_token(cluster: LocalCluster, token_count: int, repeat_count: int) -> None:
    settings = {"seeds": cluster.seeds, "tenant": "acme", "constant_weights": True}
    seconds = defaultdict(list)
    with Engine(settings, max_num_batched_tokens=4096) as engine:
        for seed in range(repeat_count + 1):
            prompt = create_prompt(seed, token_count)
            for name in ("miss", "local hit", "kvfence hit"):
                generation = engine.generate(prompt, max_tokens=1)
                expected_hits = (token_count - 1) // 256 if name == "kvfence hit" else 0
                assert generation.load_counts["load_hit"] == expected_hits, generation.load_counts
                seconds[name].append(generation.seconds)
                if name == "local hit":
                    engine.wait_for_stores()
    for name, values in seconds.items():
        print_summary(name, values[1:], "s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["transfers", "first-token"])
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--tokens", type=int, default=8000)
    arguments = parser.parse_args()
    with LocalCluster(node_count=3, memory="2GiB") as cluster, cluster.create_client() as client:
        if arguments.measurement == "first-token":
            measure_first_token(cluster, arguments.tokens, arguments.repeats)
            return
        for name, shape in SHAPES.items():
            print(name)
            measure_transfers(client, shape, arguments.repeats)


if __name__ == "__main__":
    main()
