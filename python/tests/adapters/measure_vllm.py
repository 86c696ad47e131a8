"""Measures the vLLM connector on a local cluster.

`transfers` compares each path of the connectors with the plain client, and needs only PyTorch.
`node-loss` counts the usable prefix after the loss of one node.
`first-token` measures the time to first token of a real engine.
"""

import argparse
import itertools
import os
import signal
import statistics
import tempfile
import time
from collections import defaultdict
from functools import partial

import numpy as np
import torch
from timing import add_size_arguments, hold_gil_until, purge_before_large_store
from vllm_driver import Engine, create_prompt

import kvfence
from kvfence.adapters.vllm.messages import Transfer
from kvfence.adapters.vllm.pages import DirectPages, PageLayout
from kvfence.adapters.vllm.rows import RowClient, RowFormat
from kvfence.adapters.vllm.staging import StagedPages
from kvfence.testing import LocalCluster

# Llama-3-8B: 32 layers, and pages of 16 tokens and 2 MiB.
LAYER_COUNT, LAYER_BYTES = 32, 64 << 10
TIMEOUT = 60
RING_BYTES = 512 << 20


def print_summary(name: str, values: list[float], unit: str) -> None:
    print(
        f"  {name:14} median {statistics.median(values):7.3f} {unit} ({min(values):.3f} to {max(values):.3f})"
    )


def create_paths(client, identity, layout, memory, device):
    """Return, by name, functions that start a transfer and return `done` and a function for its statuses."""
    device_memory = torch.from_numpy(memory).to(device)
    direct = DirectPages(client, memory, layout, "bfloat16")
    staged = StagedPages(client, device_memory, layout, identity.block_bytes, RING_BYTES, "bfloat16")
    rows = RowClient(client, identity, RowFormat(identity.block_bytes, 1), memory.data)

    def start_plain(transfer, is_load):
        submit = client.submit_restore if is_load else client.submit_store
        handle = submit(transfer.derive_keys(identity), memory, TIMEOUT)
        return handle.done, lambda: handle.result().statuses

    def start_tier(transfer, is_load):
        chain = rows.derive_chain(transfer.hashes, None, is_ordered=True)
        row_ids = [each for each in transfer.page_ids if each < len(chain)]
        call = rows.start_transfer(chain, 0, transfer.hashes, row_ids, TIMEOUT, is_load=is_load)
        return call.handle.done, call.list_statuses

    def start_pages(pages, transfer, is_load):
        pending = (pages.start_load if is_load else pages.start_store)(
            transfer.derive_keys(identity), transfer, TIMEOUT
        )
        return pending.done, pending.wait_for_statuses

    paths = {"plain": start_plain, "tier": start_tier}
    paths |= {"direct": partial(start_pages, direct), "staged": partial(start_pages, staged)}
    return paths, staged, device_memory


def time_transfer(start_transfer, transfer, is_load, is_busy):
    # PyTorch's copy threads spin for a while, which would slow this measurement.
    time.sleep(0.03)
    start_time = time.perf_counter()
    is_done, wait_for_statuses = start_transfer(transfer, is_load)
    if is_busy:
        hold_gil_until(is_done)
    statuses = wait_for_statuses()
    seconds = time.perf_counter() - start_time
    assert set(statuses) == {"hit" if is_load else "committed"}, statuses
    return seconds


def time_device_copies(device_memory, layout, page_ids):
    """Return the seconds of a store's and a restore's copies alone, through a buffer of the ring's size."""
    pages = device_memory.as_strided(layout.shape, layout.strides).view(torch.int64)
    id_batches = torch.tensor(page_ids, device=pages.device).split(RING_BYTES // layout.page_bytes)
    rows = torch.zeros(len(id_batches[0]), *pages.shape[1:], dtype=pages.dtype, pin_memory=not pages.is_cpu)
    times = [time.perf_counter()]
    for is_load in (False, True):
        for ids in id_batches:
            if is_load:
                pages.index_copy_(0, ids, rows.to(pages.device, non_blocking=True))
            elif pages.is_cpu:
                torch.index_select(pages, 0, ids, out=rows)
            else:
                rows.copy_(pages.index_select(0, ids), non_blocking=True)
        torch.get_device_module(pages.device).synchronize()
        times.append(time.perf_counter())
    return np.diff(times)


def measure_transfers(cluster, client, block_mebibytes, block_count, arguments):
    page_count = block_count * block_mebibytes // 2
    layout = PageLayout(0, page_count, LAYER_BYTES, LAYER_COUNT, page_count * LAYER_BYTES, LAYER_BYTES)
    identity = kvfence.Identity("acme", "model", "layout", 256, block_mebibytes << 20)
    generator = np.random.default_rng(0)
    memory = generator.integers(0, 1 << 63, page_count * layout.page_bytes // 8).view(np.uint8)
    memory &= 0x3F  # Only finite state is stored.
    paths, staged, device_memory = create_paths(client, identity, layout, memory, arguments.device)
    seconds = defaultdict(list)
    busy_modes = (True,) if arguments.busy_only else (False, True)
    for repeat in range(arguments.repeats + 1):
        for is_busy, name in itertools.product(busy_modes, generator.permutation(list(paths))):
            purge_before_large_store(cluster, "acme", memory.size)
            hashes = [os.urandom(32) for _ in range(block_count)]
            transfer = Transfer(hashes, 0, generator.permutation(page_count).tolist())
            # One word of each 4 KiB shows that the restore wrote the right bytes to the right pages.
            words = (device_memory if name == "staged" else torch.from_numpy(memory)).view(torch.int64)[::512]
            expected = words.clone()
            store_seconds = time_transfer(paths[name], transfer, False, is_busy)
            words.zero_()
            load_seconds = time_transfer(paths[name], transfer, True, is_busy)
            assert torch.equal(words, expected)
            if repeat:
                seconds["store", is_busy, name].append(store_seconds)
                seconds["restore", is_busy, name].append(load_seconds)
    staged.close()
    copy_seconds = [time_device_copies(device_memory, layout, transfer.page_ids) for _ in range(5)]
    copy_medians = dict(zip(("store", "restore"), np.median(copy_seconds, axis=0), strict=True))
    for operation, is_busy in itertools.product(("restore", "store"), busy_modes):
        medians = {name: statistics.median(seconds[operation, is_busy, name]) for name in paths}
        medians["copy"] = copy_medians[operation]
        plain = medians.pop("plain")
        ratios = " ".join(f"{name} {plain / median:.2f}" for name, median in medians.items())
        load = "busy" if is_busy else "idle"
        print(f"{block_count}x{block_mebibytes}MiB {operation} {load}: plain {plain * 1e3:.3g} ms, {ratios}")


def measure_node_loss():
    """Both connectors and their simulated engine run as in the tests."""
    import vllm_setup as setup
    from vllm_simulation import Engine, create_prompt

    prompts = [create_prompt(seed, 32 * setup.BLOCK_TOKENS + 1) for seed in range(200)]
    for route in (setup.DIRECT, setup.OFFLOADING):
        with (
            tempfile.TemporaryDirectory() as directory,
            LocalCluster(node_count=12, memory="64MiB") as cluster,
        ):
            transfer = setup.create_transfer(cluster, "acme", route)
            config = setup.create_config(setup.save_model(directory), transfer, max_model_len=1100)
            with Engine(config) as writer:
                for prompt in prompts:
                    writer.run_prompt(prompt)
            os.kill(cluster.nodes[0].pid, signal.SIGKILL)
            with Engine(config) as reader:
                fraction = statistics.mean(reader.run_prompt(each) / (len(each) - 1) for each in prompts)
        print(f"{route['kv_connector']}: {fraction:.2f} of 32 blocks usable with 1 of 12 nodes lost")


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
    parser.add_argument("measurement", choices=["transfers", "node-loss", "first-token"])
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--tokens", type=int, default=8000)
    parser.add_argument("--device", default="cpu", help="where the staged path's pages are")
    parser.add_argument("--busy-only", action="store_true", help="skip the cases with an idle main thread")
    add_size_arguments(parser)
    arguments = parser.parse_args()
    if arguments.measurement == "node-loss":
        measure_node_loss()
        return
    with LocalCluster(node_count=3, memory=arguments.node_memory) as cluster:
        if arguments.measurement == "first-token":
            measure_first_token(cluster, arguments.tokens, arguments.repeats)
            return
        with kvfence.Client(cluster.seeds, host_cache_bytes=0) as client:
            for block_mebibytes, block_count in itertools.product(
                arguments.block_mebibytes, arguments.blocks
            ):
                measure_transfers(cluster, client, block_mebibytes, block_count, arguments)


if __name__ == "__main__":
    main()
