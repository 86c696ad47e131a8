"""The plain client and three engine adapters behind one interface, for measurements."""

import select
import tempfile
import time
from array import array
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import sglang_driver
import torch
from lmcache.v1.multiprocess.token_hasher import TokenHasher
from models import create_model
from sglang.srt.mem_cache.radix_cache import RadixKey
from sglang.srt.mem_cache.utils import get_storage_hash_str

import kvfence
from kvfence.adapters.lmcache.plugin import KvfenceConnector, create_key_model_name
from kvfence.adapters.transformers import Prefill, PrefixCache

BLOCK_TOKENS = 256
TIMEOUT = 30.0


@dataclass(frozen=True)
class Geometry:
    """The shape of a prompt's state in bfloat16."""

    block_count: int
    head_count: int
    head_width: int
    layer_count: int

    @property
    def block_bytes(self) -> int:
        return 2 * self.layer_count * self.head_count * self.head_width * BLOCK_TOKENS * 2


class Calls(NamedTuple):
    """Each transfers one prompt, and returns the number of leading blocks for which it succeeded."""

    store: Callable[[], int]
    restore: Callable[[], int]


# Does what the engine has done before it calls the adapter with these tokens.
Subject = Callable[[list[int]], Calls]


def count_leading_successes(results: list[bool]) -> int:
    return [*results, False].index(False)


def create_plain_subject(client: kvfence.Client, geometry: Geometry) -> Subject:
    identity = kvfence.Identity("measure", "v1", "plain", BLOCK_TOKENS, geometry.block_bytes)
    buffer = np.ones(geometry.block_count * geometry.block_bytes, np.uint8)

    def prepare_calls(tokens: list[int]) -> Calls:
        keys = identity.derive_keys(tokens)
        return Calls(
            lambda: client.store(keys, buffer).prefix_blocks,
            lambda: client.restore(keys, buffer).prefix_blocks,
        )

    return prepare_calls


def create_transformers_subject(client: kvfence.Client, geometry: Geometry) -> Subject:
    model = create_model(
        num_hidden_layers=geometry.layer_count,
        num_attention_heads=geometry.head_count,
        num_key_value_heads=geometry.head_count,
        hidden_size=geometry.head_count * geometry.head_width,
    )
    cache = PrefixCache(client, model.bfloat16(), tenant="measure", model_version="v1")
    # `prefill` reuses its memory in the same way.
    memory = np.ones(geometry.block_count * geometry.block_bytes, np.uint8)
    tensors = [torch.from_numpy(memory)]

    def prepare_calls(tokens: list[int]) -> Calls:
        keys = cache.identity.derive_keys(tokens)
        prefill = Prefill(None, None, keys, 0, (keys, tensors))
        # The caller uses the state, so its deallocation is not part of the restore.
        results = []

        def restore_prompt() -> int:
            results.append(cache.restore(keys, memory=memory))
            return results[-1][1]

        return Calls(lambda: cache.store(prefill), restore_prompt)

    return prepare_calls


def create_lmcache_subject(stack: ExitStack, settings: dict[str, Any], geometry: Geometry) -> Subject:
    connector = KvfenceConnector(
        **settings,
        engine_connector="KvfenceLMCacheConnector",
        model_name="model",
        chunk_bytes=geometry.block_bytes,
        max_background_bytes=max(1 << 30, geometry.block_count * geometry.block_bytes),
    )
    stack.callback(connector.close)
    buffers = [memoryview(row) for row in np.ones((geometry.block_count, geometry.block_bytes), np.uint8)]
    hasher, model_name = TokenHasher(BLOCK_TOKENS), create_key_model_name("model", "0" * 64, "bfloat16")

    def run_batch(submit: Callable[..., int], keys: list[str]) -> int:
        submit(keys, buffers)
        select.select([connector.event_fd()], [], [])
        return count_leading_successes(connector.drain_completions()[0].key_results)

    def prepare_calls(tokens: list[int]) -> Calls:
        keys = [f"{model_name}@0@0@{chunk_hash.hex()}" for chunk_hash in hasher.compute_chunk_hashes(tokens)]
        # As in a server. The default is the plugin's start, for which a new cluster can refuse a store.
        connector._times.set_time(keys, time.monotonic())
        return Calls(
            lambda: run_batch(connector.submit_batch_set, keys),
            lambda: run_batch(connector.submit_batch_get, keys),
        )

    return prepare_calls


def create_sglang_subject(stack: ExitStack, settings: dict[str, Any], geometry: Geometry) -> Subject:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    stack.enter_context(sglang_driver.start_process_group(directory))
    server = sglang_driver.create_server(directory / "model", settings)
    shape = (geometry.head_count, geometry.head_width, geometry.layer_count)
    controller = stack.enter_context(sglang_driver.start_controller(server, geometry.block_count, shape))
    controller.mem_pool_host.kv_buffer.fill_(1)
    backend, indices = controller.storage_backend, torch.arange(geometry.block_count * BLOCK_TOKENS)

    def prepare_calls(tokens: list[int]) -> Calls:
        keys = get_storage_hash_str(RadixKey(array("q", tokens)), page_size=BLOCK_TOKENS)
        return Calls(
            lambda: count_leading_successes(backend.batch_set_v1(keys, indices)),
            lambda: count_leading_successes(backend.batch_get_v1(keys, indices)),
        )

    return prepare_calls


@contextmanager
def create_subjects(seeds: list[str], geometry: Geometry) -> Iterator[dict[str, Subject]]:
    settings = {"seeds": seeds, "timeout": TIMEOUT, "tenant": "measure", "model_version": "v1"}
    with ExitStack() as stack:
        client = stack.enter_context(kvfence.Client(seeds, default_timeout=TIMEOUT))
        yield {
            "plain": create_plain_subject(client, geometry),
            "lmcache": create_lmcache_subject(stack, settings, geometry),
            "sglang": create_sglang_subject(stack, settings, geometry),
            "transformers": create_transformers_subject(client, geometry),
        }
