"""Configurations and KV caches from vLLM's own code, for `vllm_simulation`. Needs none of its kernels."""

import atexit
import copy
import os
import tempfile
import uuid
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

import pytest
from vllm_driver import has_offloading

os.environ |= {"VLLM_TARGET_DEVICE": "cpu", "VLLM_NO_USAGE_STATS": "1", "DO_NOT_TRACK": "1"}
os.environ |= {"VLLM_HOST_IP": "127.0.0.1", "GLOO_SOCKET_IFNAME": "lo"}
os.environ.setdefault("VLLM_LOGGING_LEVEL", "ERROR")
pytest.importorskip("vllm")

import torch
import transformers
from models import create_model
from vllm.config import KVTransferConfig, VllmConfig, set_current_vllm_config
from vllm.distributed import init_distributed_environment, initialize_model_parallel, parallel_state
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.engine.arg_utils import EngineArgs
from vllm.v1 import kv_cache_interface as interface

PAGE_TOKENS = 16
BLOCK_TOKENS = 32
WINDOW_TOKENS = 40
CHUNK_TOKENS = 80
DIRECT = {"kv_connector": "KvfenceConnector", "kv_connector_module_path": "kvfence.adapters.vllm.connector"}
OFFLOADING = {
    "kv_connector": "KvfenceOffloadingConnector",
    "kv_connector_module_path": "kvfence.adapters.vllm.offloading",
}
NGRAM = {"method": "ngram", "num_speculative_tokens": 3}
_FP8 = {"quant_method": "fp8", "activation_scheme": "dynamic"}
# Engine arguments, each of which gives another state.
NUMBER_FORMATS = [
    {},
    {"kv_cache_dtype": "fp8"},
    {"quantization": "fp8_per_tensor"},
    {"quantization": "fp8_per_block"},
    {"hf_overrides": {"quantization_config": _FP8}},
    {"hf_overrides": {"quantization_config": _FP8 | {"activation_scheme": "static"}}},
]
HAS_OFFLOADING = has_offloading()
requires_offloading = pytest.mark.skipif(not HAS_OFFLOADING, reason="the tier needs vLLM 0.36")
ROUTES = [pytest.param(DIRECT, id="direct"), pytest.param(OFFLOADING, id="tier", marks=requires_offloading)]

if HAS_OFFLOADING:
    import vllm_cpu_runtime

    vllm_cpu_runtime.install_runtime()


@dataclass(frozen=True)
class Layer:
    """A kind of layer with its own sizes. vLLM gives a layer with smaller heads more tokens for each page."""

    page_tokens: int = PAGE_TOKENS
    # `None` for full attention.
    window_tokens: int | None = None

    def __str__(self):
        return f"{self.page_tokens}_{self.window_tokens}"


def save_model(directory, seed=1, model_type="llama", **fields):
    create_model(model_type, seed, **{"head_dim": 32} | fields).bfloat16().save_pretrained(directory)
    return Path(directory)


def save_media_model(directory):
    """A vision-language model with a processor."""
    import tokenizers

    vocabulary = tokenizers.models.WordLevel({"<unk>": 0, "<image>": 1}, "<unk>")
    tokenizer = transformers.PreTrainedTokenizerFast(tokenizer_object=tokenizers.Tokenizer(vocabulary))
    tokenizer.add_special_tokens({"additional_special_tokens": ["<image>"]})
    sizes = {"hidden_size": 64, "intermediate_size": 64, "num_hidden_layers": 2, "num_attention_heads": 2}
    config = transformers.LlavaConfig(
        vision_config=transformers.CLIPVisionConfig(**sizes, image_size=64, patch_size=8),
        text_config=transformers.LlamaConfig(**sizes, head_dim=32, vocab_size=128),
        image_token_index=1,
    )
    transformers.LlavaForConditionalGeneration(config).bfloat16().save_pretrained(directory)
    images = transformers.CLIPImageProcessor(size={"shortest_edge": 64}, crop_size=64)
    processor = transformers.LlavaProcessor(images, tokenizer, 8, "default", num_additional_image_tokens=1)
    processor.save_pretrained(directory)
    return Path(directory)


def save_rope_model(directory, rope_type):
    """The model's original context has 288 tokens."""
    rope = {"rope_type": rope_type, "factor": 8.0, "rope_theta": 1e4}
    if rope_type != "longrope":
        return save_model(directory, rope_parameters=rope, max_position_embeddings=288)
    rope |= {"short_factor": [1.0] * 16, "long_factor": [8.0] * 16, "original_max_position_embeddings": 288}
    return save_model(directory, rope_parameters=rope, max_position_embeddings=8 * 288)


def create_transfer(cluster, tenant, route, /, **settings):
    """Return the fields of a `KVTransferConfig`. Long timeouts keep a busy machine from causing a miss."""
    defaults = {"seeds": cluster.seeds, "tenant": tenant, "timeout": 20, "lookup_timeout": 20}
    defaults |= {"thread_count": 1, "block_tokens": BLOCK_TOKENS}
    if route in (DIRECT, OFFLOADING):
        # An audit at a random time would change the steps that a test expects.
        defaults["audit_fraction"] = 0
    if route is OFFLOADING:
        defaults["host_buffer_bytes"] = 8 << 20
    extra_config = {name: value for name, value in (defaults | settings).items() if value is not None}
    return {
        **route,
        "kv_role": "kv_both",
        "kv_load_failure_policy": "recompute",
        "kv_connector_extra_config": extra_config,
    }


def create_config(model_directory, transfer, **arguments):
    defaults = {"skip_tokenizer_init": True, "enforce_eager": True, "block_size": PAGE_TOKENS}
    defaults |= {"max_model_len": 576, "max_num_batched_tokens": 128, "max_num_seqs": 4}
    # The simulation replaces the model runner, which on this platform lacks speculative decoding.
    with mock.patch.object(VllmConfig, "_validate_model_runner", create=True):
        config = EngineArgs(
            model=str(model_directory),
            kv_transfer_config=KVTransferConfig(**transfer),
            **defaults | copy.deepcopy(arguments),
        ).create_engine_config()
    if not torch.distributed.is_initialized():
        directory = tempfile.TemporaryDirectory()
        atexit.register(directory.cleanup)
        single_rank = copy.copy(config)
        single_rank.parallel_config = type(config.parallel_config)()
        with set_current_vllm_config(single_rank):
            init_distributed_environment(1, 0, f"file://{directory.name}/gloo", 0, "gloo")
            initialize_model_parallel()
        atexit.register(parallel_state.destroy_distributed_environment)
    return config


def create_worker_connector(config, cache_config):
    return KVConnectorFactory.create_connector(config, KVConnectorRole.WORKER, cache_config)


def create_caches(config, stages, page_count, head_size):
    """Return the scheduler's `KVCacheConfig`, and that of each worker with its tensors.

    `stages` has the kinds of the layers of each worker, such as "full", "mamba" or a `Layer`.
    """
    config.kv_transfer_config.engine_id = uuid.uuid4().hex
    config.cache_config.num_gpu_blocks = config.cache_config.num_gpu_blocks_override = page_count
    shape = {"block_size": PAGE_TOKENS, "num_kv_heads": 1, "head_size": head_size, "dtype": torch.bfloat16}
    if not HAS_OFFLOADING:
        groups = [interface.KVCacheGroupSpec(["layers.0.full"], interface.FullAttentionSpec(**shape))]
        cache_config = interface.KVCacheConfig(page_count, [], groups, kv_cache_layout="LBHNC")
        pages = torch.zeros(page_count, 1, PAGE_TOKENS, 2 * head_size, dtype=torch.bfloat16)
        return cache_config, [(cache_config, {"layers.0.full": pages.clone()}) for _ in stages]

    from vllm.v1.core import single_type_kv_cache_manager as managers
    from vllm.v1.core.kv_cache_planning import get_global_kv_cache_groups, plan_kv_cache
    from vllm.v1.core.kv_cache_utils import resolve_cache_hit_alignment_tokens, resolve_kv_cache_block_sizes
    from vllm.v1.worker.utils import allocate_kv_cache

    attention = interface.AttentionSpec(**shape)
    mamba = interface.MambaSpec(
        block_size=PAGE_TOKENS, shapes=((PAGE_TOKENS * 2 * head_size,),), dtypes=(torch.bfloat16,)
    )
    layers = {
        "full": managers.FullAttentionManager.layer_config(attention),
        "fp8": managers.FullAttentionManager.layer_config(
            interface.AttentionSpec(**shape | {"dtype": torch.uint8})
        ),
        "mla": managers.FullAttentionManager.layer_config(interface.MLAAttentionSpec(**shape)),
        "indexer": managers.FullAttentionManager.layer_config(
            interface.MLAAttentionSpec(**shape, cache_role=interface.SparseCacheRole.INDEXER)
        ),
        "window": managers.SlidingWindowManager.layer_config(attention, sliding_window=WINDOW_TOKENS),
        "chunked": managers.ChunkedLocalAttentionManager.layer_config(
            attention, attention_chunk_size=CHUNK_TOKENS
        ),
        "packed": managers.FullAttentionManager.layer_config(
            interface.MLAAttentionSpec(
                **shape | {"dtype": torch.uint8}, cache_role=interface.SparseCacheRole.INDEXER
            )
        ),
        "ring": managers.CircularBufferManager.layer_config(attention),
        "sink": managers.SinkFullAttentionManager.layer_config(attention, sink_len=PAGE_TOKENS),
        "replay": managers.SlidingWindowManager.layer_config(
            attention, sliding_window=WINDOW_TOKENS, bounded_replay=True
        ),
        "mamba": managers.MambaManager.layer_config(
            mamba, enable_prefix_caching=True, num_speculative_blocks=config.num_speculative_tokens
        ),
    }
    for layer in {each for stage in stages for each in stage if isinstance(each, Layer)}:
        spec = interface.AttentionSpec(**shape | {"head_size": head_size * PAGE_TOKENS // layer.page_tokens})
        layers[layer] = (
            managers.SlidingWindowManager.layer_config(spec, sliding_window=layer.window_tokens)
            if layer.window_tokens
            else managers.FullAttentionManager.layer_config(spec)
        )
    indices = iter(range(100))
    layer_configs = [{f"layers.{next(indices)}.{kind}": layers[kind] for kind in stage} for stage in stages]
    config.cache_config.kv_cache_layout = "LBHNC"
    groups = get_global_kv_cache_groups(config, layer_configs)
    scheduler_config, worker_configs = plan_kv_cache(config, layer_configs, [1 << 40] * len(stages), groups)
    sizes = resolve_kv_cache_block_sizes(scheduler_config, config)
    alignment = resolve_cache_hit_alignment_tokens(scheduler_config, config, *sizes)
    for each in (scheduler_config, *worker_configs):
        each.hash_block_size, each.cache_hit_alignment_tokens = sizes[1], alignment
    layout = config.cache_config.get_resolved_kv_cache_layout()
    return scheduler_config, [
        (each, allocate_kv_cache(each, torch.device("cpu"), layout)) for each in worker_configs
    ]
