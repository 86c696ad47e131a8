"""Times the LMCache, SGLang and transformers adapters against the plain client, alternately.

Run it in the environment of scripts/test-adapters, with python and python/tests in PYTHONPATH and
KVFENCE_EXECUTABLE set to a release build. Each round stores and restores a new prompt.
"""

import argparse
import itertools
import select
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np
import test_lmcache
import test_sglang
import test_transformers
import torch

import kvfence
from kvfence import standin
from kvfence.adapters.transformers import Prefill, PrefixCache
from kvfence.testing import LocalCluster

# The geometry of SmolLM2-135M in bfloat16.
LAYER_COUNT, HEAD_COUNT, HEAD_WIDTH, BLOCK_TOKENS = 30, 3, 64, 256
BLOCK_BYTES = 2 * LAYER_COUNT * HEAD_COUNT * HEAD_WIDTH * BLOCK_TOKENS * 2
SEGMENT_IDS = itertools.count()

# A store and a restore of the given tokens. Each returns whether every block succeeded.
Calls = tuple[Callable[[], bool], Callable[[], bool]]
Subject = Callable[[list[int]], Calls]


def create_plain_subject(client: kvfence.Client, block_count: int, allocates: bool) -> Subject:
    identity = kvfence.Identity("measure", "v1", "plain", BLOCK_TOKENS, BLOCK_BYTES)
    buffer = torch.ones(block_count * BLOCK_BYTES, dtype=torch.uint8)

    def restore(keys: kvfence.KeyChain) -> bool:
        destination = torch.empty_like(buffer) if allocates else buffer
        return client.restore(keys, destination.numpy()).prefix_blocks == block_count

    def prepare_calls(tokens: list[int]) -> Calls:
        keys = identity.derive_keys(tokens)
        return lambda: client.store(keys, buffer.numpy()).prefix_blocks == block_count, lambda: restore(keys)

    return prepare_calls


def create_transformers_subject(client: kvfence.Client, block_count: int, allocates: bool) -> Subject:
    model = test_transformers.create_model(
        num_hidden_layers=LAYER_COUNT,
        num_attention_heads=HEAD_COUNT,
        num_key_value_heads=HEAD_COUNT,
        hidden_size=HEAD_COUNT * HEAD_WIDTH,
    )
    cache = PrefixCache(client, model.bfloat16(), tenant="measure", model_version="v1")
    state = test_transformers.transformers.DynamicCache(config=model.config)
    tensor = torch.ones(1, HEAD_COUNT, block_count * BLOCK_TOKENS, HEAD_WIDTH, dtype=torch.bfloat16)
    for layer_index in range(LAYER_COUNT):
        state.update(tensor, tensor, layer_index)
    # `prefill` reuses its memory in the same way.
    memory = None if allocates else np.ones(block_count * BLOCK_BYTES, np.uint8)

    def prepare_calls(tokens: list[int]) -> Calls:
        keys = cache.identity.derive_keys(tokens)
        prefill = Prefill(torch.empty(0), state, keys, 0)
        return (
            lambda: cache.store(prefill) == block_count,
            lambda: cache.restore(keys, memory=memory)[1] == block_count,
        )

    return prepare_calls


def create_lmcache_subject(settings: dict[str, Any], block_count: int) -> Subject:
    connector = test_lmcache.KvfenceConnector(
        **settings,
        model_name="model",
        layout="bf16",
        chunk_bytes=BLOCK_BYTES,
        lora_and_prompt_embeddings="unused",
    )
    buffers = [memoryview(row) for row in torch.ones(block_count, BLOCK_BYTES, dtype=torch.uint8).numpy()]
    hasher = test_lmcache.TokenHasher(BLOCK_TOKENS)

    def run_batch(submit: Callable[..., int], keys: list[str]) -> bool:
        submit(keys, buffers)
        select.select([connector.event_fd()], [], [])
        return all(connector.drain_completions()[0].key_results)

    def prepare_calls(tokens: list[int]) -> Calls:
        keys = [f"model@0@0@{chunk_hash.hex()}" for chunk_hash in hasher.compute_chunk_hashes(tokens)]
        return lambda: run_batch(connector.submit_batch_set, keys), lambda: run_batch(
            connector.submit_batch_get, keys
        )

    return prepare_calls


def create_sglang_subject(stack: ExitStack, settings: dict[str, Any], block_count: int) -> Subject:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    stack.enter_context(test_sglang.start_process_group(directory))
    server = test_sglang.create_server(directory, settings)
    geometry = (HEAD_COUNT, HEAD_WIDTH, LAYER_COUNT)
    controller = stack.enter_context(test_sglang.start_controller(server, block_count, geometry))
    controller.mem_pool_host.kv_buffer.fill_(1)
    backend, indices = controller.storage_backend, torch.arange(block_count * BLOCK_TOKENS)

    def prepare_calls(tokens: list[int]) -> Calls:
        prompt = test_sglang.RadixKey(test_sglang.array("q", tokens))
        keys = test_sglang.get_storage_hash_str(prompt, page_size=BLOCK_TOKENS)
        return lambda: all(backend.batch_set_v1(keys, indices)), lambda: all(
            backend.batch_get_v1(keys, indices)
        )

    return prepare_calls


def measure_rounds(
    subjects: dict[str, Subject], block_count: int, round_count: int
) -> Iterator[tuple[str, str, float]]:
    """Yield the subject, the operation and its milliseconds. The first two rounds are a warm-up."""
    for round_index, name in itertools.product(range(-2, round_count), subjects):
        calls = subjects[name](
            standin.generate_tokens(next(SEGMENT_IDS), block_count * BLOCK_TOKENS).tolist()
        )
        for operation, call in zip(("store", "restore"), calls, strict=True):
            start_time = time.perf_counter()
            assert call(), f"{operation} through {name} failed"
            if round_index >= 0:
                yield name, operation, (time.perf_counter() - start_time) * 1000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--blocks", type=int, nargs="+", default=[4, 32])
    parser.add_argument("--rounds", type=int, default=21)
    arguments = parser.parse_args()
    with LocalCluster(4, "1GiB") as cluster, kvfence.Client(cluster.seeds, default_timeout=10) as client:
        settings = {"seeds": cluster.seeds, "timeout": 10, "tenant": "measure"}
        for block_count in arguments.blocks:
            settings["model_version"] = f"blocks-{block_count}"
            with ExitStack() as stack:
                subjects = {
                    "plain": create_plain_subject(client, block_count, allocates=False),
                    "lmcache": create_lmcache_subject(settings, block_count),
                    "sglang": create_sglang_subject(stack, settings, block_count),
                    "transformers": create_transformers_subject(client, block_count, allocates=False),
                    "transformers, new buffer": create_transformers_subject(
                        client, block_count, allocates=True
                    ),
                    "plain, new buffer": create_plain_subject(client, block_count, allocates=True),
                }
                samples = defaultdict(list)
                for name, operation, milliseconds in measure_rounds(subjects, block_count, arguments.rounds):
                    samples[operation, name].append(milliseconds)
            for (operation, name), values in sorted(samples.items()):
                median = statistics.median(values)
                print(
                    f"{block_count:3} blocks {operation:8}{name:25} median {median:6.2f} ms "
                    f"({min(values):.2f} to {max(values):.2f}), "
                    f"{median / statistics.median(samples[operation, 'plain']):.2f}x plain"
                )


if __name__ == "__main__":
    main()
