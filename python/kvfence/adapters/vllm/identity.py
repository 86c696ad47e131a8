"""Describes everything in a vLLM engine that determines the state of given tokens.

`config` is a `VllmConfig` and `kv_cache_config` a `KVCacheConfig`.
"""

import dataclasses
import importlib.metadata
import os
import re
import socket
from collections.abc import Mapping
from typing import Any

import torch
from vllm import envs
from vllm.distributed import get_dp_group, get_tp_group
from vllm.distributed.kv_transfer.kv_connector.utils import get_current_attn_backends
from vllm.model_executor.layers.quantization.base_config import QuantizationConfig
from vllm.model_executor.model_loader.utils import get_model_cls

from kvfence.adapters.allowlist import list_plugins
from kvfence.adapters.common import REQUEST_RULES_VERSION, compute_digest
from kvfence.adapters.processor import describe_processor
from kvfence.adapters.vllm.acceptance import get_setting
from kvfence.adapters.vllm.front_end import find_initial_file_states, get_opened_files
from kvfence.adapters.vllm.groups import FULL_ATTENTION, SLIDING_WINDOW, list_groups
from kvfence.adapters.vllm.options import Options
from kvfence.adapters.weight_files import compute_files_digest

# By path in `VllmConfig`: the fields without effect on the state. All other fields are in the identity.
_IGNORED_FIELDS = {
    "model_config": {
        # The digest of the files replaces their location.
        *("model", "revision", "hf_config_path", "hf_token", "served_model_name"),
        # Described separately, in their effective form.
        *("hf_config", "hf_text_config", "hf_overrides", "multimodal_config"),
        # These act before the tokens or after the logits.
        *("tokenizer", "tokenizer_mode", "tokenizer_revision", "skip_tokenizer_init", "renderer_num_workers"),
        *("allowed_local_media_path", "allowed_media_domains", "io_processor_plugin", "logits_processors"),
        *("seed", "max_logprobs", "logprobs_mode", "use_fp64_gumbel", "return_sampling_mask"),
        *("generation_config", "override_generation_config", "enforce_eager"),
    },
    "model_config.multimodal_config": {"mm_processor_cache_gb", "mm_shm_cache_buffer_name"},
    "attention_config": set(),
    "kernel_config": set(),
    "mamba_config": set(),
    "lora_config": {"max_loras", "max_cpu_loras"},
    "speculative_config": {
        *("model", "revision", "target_model_config", "target_parallel_config"),
        *("draft_model_config", "draft_parallel_config", "draft_load_config"),
    },
}
# The other fields of these sections concern capacity, addresses and scheduling, or `acceptance` fixes them.
_INCLUDED_SETTINGS = (
    *(f"cache_config.{name}" for name in ("cache_dtype", "kv_cache_dtype_skip_layers", "sliding_window")),
    *(f"cache_config.{name}" for name in ("sliding_window_cache_dtype", "prefix_caching_hash_algo")),
    *(f"cache_config.{name}" for name in ("mamba_cache_dtype", "mamba_ssm_cache_dtype")),
    *(f"parallel_config.{name}" for name in ("tensor_parallel_size", "pipeline_parallel_size")),
    *(f"parallel_config.{name}" for name in ("enable_expert_parallel", "all2all_backend")),
    *(f"load_config.{name}" for name in ("load_format", "ignore_patterns", "model_loader_extra_config")),
    "num_hash_lookahead_tokens",
    "additional_config",
)
# These can read a separate file although `config.json` has a `quantization_config`.
_SPLIT_QUANTIZATION_METHODS = ("modelopt_mixed", "inkling2")
# The load fills these fields of a `QuantizationConfig`. The second includes the duration of the load.
_LOAD_TIME_FIELDS = ("packed_modules_mapping", "online_quantization_config")
# Variables that vLLM's own compilation key includes, but in which replicas differ.
_DEPLOYMENT_VARIABLE_PATTERN = re.compile(
    r"(^|_)(PORT|HOST|RANK|DIR|PATH|HOME|TIMEOUT|LOG|THREADS|NIXL|MOONCAKE|RAY|DP|INSECURE|USAGE)(_|$)"
)


def get_model_version(config: Any, options: Options) -> str:
    """Return the name by which `kvfence purge` selects this model's blocks."""
    model = config.model_config
    commit = _find_hub_commit(model)
    return options.model_version or (f"{model.model}@{commit}" if commit else model.model)


def describe_worker(config: Any, kv_cache_config: Any, kv_caches: Mapping[str, Any]) -> dict[str, str]:
    """Return the identity fields of this worker. All tensor- and data-parallel ranks must call this.

    A rank's state depends on the results of the other ranks, so the fields describe them all. Only a model
    with experts has several data-parallel ranks here, and they share the experts.
    """
    tensors = [each for each in kv_caches.values() if isinstance(each, torch.Tensor)]
    fields = {
        "software": " ".join(importlib.metadata.version(name) for name in ("vllm", "torch", "transformers")),
        "rules": REQUEST_RULES_VERSION,
        "plugins": compute_digest(list_plugins("vllm.general_plugins", "vllm.platform_plugins")),
        "processor": _describe_kernels(config, kv_cache_config, tensors[0].device),
        "backends": ",".join(sorted(backend.get_name() for backend in get_current_attn_backends(config))),
        "weights": _hash_weights(config),
        "settings": _hash_settings(config),
        "environment": _hash_environment(),
        "kv_cache": compute_digest(
            kv_cache_config.kv_cache_layout,
            repr(kv_cache_config.kv_cache_groups),
            # The first dimension counts pages.
            [(each.dtype, each.shape[1:], _order_dimensions(each)) for each in tensors],
        ),
    }
    replicas = _gather_from_group(_gather_from_ranks(fields), get_dp_group())
    ranks = [rank for replica in replicas for rank in replica]
    return {name: merge_values([rank[name] for rank in ranks]) for name in fields}


def merge_values(values: list[str]) -> str:
    """Return one identity field for the `values` of several ranks. It stays readable if they are equal."""
    return values[0] if len(set(values)) == 1 else compute_digest(values)


def _describe_kernels(config: Any, kv_cache_config: Any, device: Any) -> str:
    if device.type != "cpu":
        return describe_processor(device)
    from vllm.v1.attention.backends.cpu_attn import _get_attn_isa

    # The instruction set selects the kernel that packs keys and values into a page.
    kernels = {
        _get_attn_isa(
            config.model_config.dtype, group.page_tokens, spec.head_size, config.cache_config.cache_dtype
        )
        for group in list_groups(kv_cache_config)
        if group.kind in (FULL_ATTENTION, SLIDING_WINDOW)
        for spec in group.specs
    }
    return " ".join([describe_processor(device), *sorted(kernels)])


def _order_dimensions(tensor: Any) -> list[int]:
    return sorted((index for index in range(tensor.dim()) if tensor.shape[index] > 1), key=tensor.stride)


def _gather_from_ranks(value: Any) -> list[Any]:
    return _gather_from_group(value, get_tp_group())


def _gather_from_group(value: Any, group: Any) -> list[Any]:
    values = [value] * group.world_size
    if group.world_size > 1:
        torch.distributed.all_gather_object(values, value, group=group.cpu_group)
    return values


def _list_model_configs(config: Any) -> list[Any]:
    draft = get_setting(config, "speculative_config.draft_model_config")
    return [config.model_config, *([draft] if draft and draft is not config.model_config else [])]


def _find_hub_commit(model_config: Any) -> str | None:
    # Only a revision that the Hub resolved has this attribute. A local directory ignores `revision`.
    return getattr(model_config.revision, "resolved", None)


def _hash_weights(config: Any) -> str:
    """Hash the files, because vLLM moves repacked weights out of `parameters()`. One rank reads each copy."""
    # vLLM sets `instance_id` to the time at which it created the configuration, which precedes the load.
    start_time = re.match(r"\d{19}(?!\d)", config.instance_id)
    if not start_time:
        raise ValueError(f"vLLM's instance_id is {config.instance_id!r}, expected a time in nanoseconds")
    sources = {
        (each.model, _find_hub_commit(each) or each.revision): None for each in _list_model_configs(config)
    }
    # Containers on one host can have different files under one path.
    locations = _gather_from_ranks((socket.gethostname(), os.readlink("/proc/self/ns/mnt")))
    rank = get_tp_group().rank_in_group
    opened_files = [
        each
        for location, loads in zip(locations, _gather_from_ranks(get_opened_files(config)), strict=True)
        if location == locations[rank]
        for each in loads
    ]
    result: str | Exception | None = None
    if locations.index(locations[rank]) == rank:
        try:
            directory = config.load_config.download_dir
            result = compute_digest(
                [
                    compute_files_digest(
                        name,
                        int(start_time[0]),
                        revision=revision,
                        hub_directory=directory,
                        initial_states=find_initial_file_states(config, name),
                        opened_files=opened_files,
                        # Only the last pipeline stage loads the drafter.
                        may_be_unused=index > 0,
                    )
                    for index, (name, revision) in enumerate(sources)
                ]
            )
        except (OSError, ValueError) as error:
            # The other ranks wait for this one's result.
            result = error
    digests = []
    for each in _gather_from_ranks(result):
        if isinstance(each, Exception):
            raise each
        if each:
            digests.append(each)
    return merge_values(digests)


def _hash_settings(config: Any) -> str:
    def describe_section(section: Any, path: str) -> dict[str, Any]:
        fields = dataclasses.fields(section) if section else ()
        return {
            each.name: getattr(section, each.name, None)
            for each in fields
            if each.name not in _IGNORED_FIELDS[path]
        }

    models = [
        (describe_section(each, "model_config"), each.hf_config.to_dict() | {"_name_or_path": None})
        for each in _list_model_configs(config)
    ]
    model_class = get_model_cls(config.model_config)
    return compute_digest(
        f"{model_class.__module__}.{model_class.__qualname__}",
        models,
        [describe_section(get_setting(config, path), path) for path in _IGNORED_FIELDS],
        [get_setting(config, path) for path in _INCLUDED_SETTINGS],
        # The replicas split the experts, and their number selects the kernels that combine the results.
        config.model_config.is_moe and config.parallel_config.data_parallel_size,
        _describe_quantization_file(config),
        [_list_explicit_overlay_keys(each) for each in _list_model_configs(config)],
    )


def _describe_quantization_file(config: Any) -> object:
    """The front end reads a separate quantization file before kvfence can record its inode."""
    model_config = config.model_config
    if config.quant_config is None or not config.quant_config.get_config_filenames():
        return None
    has_embedded_fields = getattr(model_config.hf_config, "quantization_config", None)
    if has_embedded_fields and model_config.quantization not in _SPLIT_QUANTIZATION_METHODS:
        return None
    return _describe_quantization_value(config.quant_config)


def _describe_quantization_value(value: object) -> object:
    """Return the JSON-like content of `value`. vLLM derives a configuration's other objects from that."""
    if isinstance(value, QuantizationConfig):
        value = {name: each for name, each in sorted(vars(value).items()) if name not in _LOAD_TIME_FIELDS}
    if isinstance(value, Mapping):
        return [(key, _describe_quantization_value(each)) for key, each in value.items()]
    if isinstance(value, list | tuple | set):
        # vLLM builds lists of module names from sets, whose order differs between processes.
        if all(isinstance(each, str) for each in value):
            return sorted(value)
        return [_describe_quantization_value(each) for each in value]
    return value if isinstance(value, str | int | float) else None


def _list_explicit_overlay_keys(model_config: Any) -> list[list[str]]:
    """`activation: null` and an absent `activation` select different kernels, but have the same `repr`."""
    overlay = model_config.quantization_config
    specs = [getattr(overlay, name, None) for name in ("linear", "moe")]
    specs += (getattr(overlay, "targets", None) or {}).values()
    return [sorted(getattr(spec, "fields_set", ())) for spec in specs]


def _hash_environment() -> str:
    """Hash the variables that select kernels, scales and the layers of each pipeline stage."""
    return compute_digest(
        {
            name: value
            for name, value in sorted(envs.compile_factors().items())
            if not _DEPLOYMENT_VARIABLE_PATTERN.search(name)
        }
    )
