"""`PrefixCache` on each device: a second process gets the writer's state and logits, bit for bit."""

import hashlib
import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import pytest
from devices import DEVICES

import kvfence

pytest.importorskip("transformers")

import numpy as np
import torch
from models import create_model

from kvfence.adapters.transformers import PrefixCache

BLOCK_COUNT = 8
BLOCK_TOKENS = {"cpu": 16, "cuda": 256}
# On a GPU, the attention of Llama-3-8B in 4 layers.
MODEL_FIELDS = {
    "cpu": {},
    "cuda": {"hidden_size": 4096, "intermediate_size": 4096, "num_hidden_layers": 4}
    | {"num_attention_heads": 32, "num_key_value_heads": 8, "max_position_embeddings": 4096},
}


def hash_tensors(tensors):
    return hashlib.sha256(torch.stack(tensors).view(torch.uint8).cpu().numpy()).hexdigest()


def open_cache(seeds, tenant, device):
    """Initialize this process's `process_cache`."""
    global process_cache
    with torch.device(device):
        model = create_model(**MODEL_FIELDS[device]).bfloat16()
    client = kvfence.Client(seeds, default_timeout=30)
    assert client.wait_until_ready(30)
    process_cache = PrefixCache(
        client,
        model,
        tenant=tenant,
        model_version="v1",
        block_tokens=BLOCK_TOKENS[device],
        audit_fraction=0,
        fail_on_untested_release=True,
    )


def prefill_prompts(device, is_writer):
    """Return the restored blocks and the digests of two prompts with a common half. Store only the first."""
    token_count = BLOCK_COUNT * BLOCK_TOKENS[device]
    tokens = np.random.default_rng(1).integers(128, size=token_count + 5).tolist()
    prefills = [process_cache.prefill(each) for each in (tokens, 2 * tokens[: token_count // 2] + [1])]
    if is_writer:
        assert process_cache.store(prefills[0]) == BLOCK_COUNT
    digests = [
        hash_tensors(tensors)
        for each in prefills
        for layer in each.past_key_values.layers
        for tensors in ([layer.keys, layer.values], [each.logits])
    ]
    return [each.restored_blocks for each in prefills], digests


@pytest.mark.parametrize("device", DEVICES)
def test_second_process_restores_the_same_state_and_logits(cluster, tenant, device):
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(1, context) as writer, ProcessPoolExecutor(1, context) as reader:
        for future in [each.submit(open_cache, cluster.seeds, tenant, device) for each in (writer, reader)]:
            future.result()
        (cold_counts, expected), (warm_counts, actual) = (
            process.submit(prefill_prompts, device, process is writer).result()
            for process in (writer, reader)
        )
    assert (cold_counts, warm_counts) == ([0, 0], [BLOCK_COUNT, BLOCK_COUNT // 2])
    assert actual == expected
