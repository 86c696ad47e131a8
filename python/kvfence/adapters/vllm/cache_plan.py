"""Derives a model's KV cache groups as vLLM 0.36 does at its start, but without weights and for one rank.

`config` is a `VllmConfig`.
"""

import tempfile
from typing import Any

import torch
from vllm.config import set_current_vllm_config
from vllm.distributed import init_distributed_environment, initialize_model_parallel
from vllm.distributed.kv_transfer.kv_connector.utils import get_current_attn_backends
from vllm.model_executor.model_loader.utils import initialize_model
from vllm.platforms import current_platform
from vllm.utils.torch_utils import set_default_torch_dtype
from vllm.v1.attention.backends.utils import get_supported_kv_cache_layouts, resolve_kv_cache_layout
from vllm.v1.core import kv_cache_planning, kv_cache_utils
from vllm.v1.worker.gpu.attn_utils import get_kv_cache_layer_configs
from vllm.v1.worker.workspace import init_workspace_manager, reset_workspace_manager

# More than any model needs for one request. Nothing is allocated.
_AVAILABLE_BYTES = 1 << 40


def create_empty_model(config: Any, device: str = "meta") -> Any:
    """Return the model with uninitialized weights. Its cache layers register themselves in `config`."""
    with set_current_vllm_config(config):
        if not torch.distributed.is_initialized():
            with tempfile.TemporaryDirectory() as directory:
                init_distributed_environment(1, 0, f"file://{directory}/store", 0, "gloo")
                initialize_model_parallel()
        reset_workspace_manager()
        init_workspace_manager(torch.device(device))
        with set_default_torch_dtype(config.model_config.dtype), torch.device(device):
            return initialize_model(config)


def plan_caches(config: Any) -> tuple[Any, Any]:
    """Return the `KVCacheConfig` of the scheduler and of the worker. Call `create_empty_model` first."""
    with set_current_vllm_config(config):
        current_platform.update_block_size_for_backend(config)
        layers = get_kv_cache_layer_configs(config)
        if page_tokens := kv_cache_planning.resolve_mamba_block_size(config, [layers]):
            config.cache_config.mamba_block_size = page_tokens
            layers = get_kv_cache_layer_configs(config)
        layouts = [each.name for each in get_supported_kv_cache_layouts(get_current_attn_backends(config))]
        resolve_kv_cache_layout(config, [layouts], list(layers.values()))
        groups = kv_cache_planning.get_global_kv_cache_groups(config, [layers])
        scheduler, (worker,) = kv_cache_planning.plan_kv_cache(config, [layers], [_AVAILABLE_BYTES], groups)
    config.cache_config.num_gpu_blocks = scheduler.num_blocks
    config.cache_config.block_size = min(each.block_size for each in groups if each.prefix_cacheable)
    sizes = kv_cache_utils.resolve_kv_cache_block_sizes(scheduler, config)
    alignment = kv_cache_utils.resolve_cache_hit_alignment_tokens(scheduler, config, *sizes)
    for each in (scheduler, worker):
        each.hash_block_size, each.cache_hit_alignment_tokens = sizes[1], alignment
    return scheduler, worker
