"""Describes everything in a vLLM engine that determines the state of given tokens.

`config` is a `VllmConfig` and `kv_cache_config` a `KVCacheConfig`.
"""

import dataclasses
import functools
import importlib.metadata
import logging
import os
import uuid
from collections.abc import Mapping
from contextlib import closing
from typing import Any

import torch
import transformers
from vllm.distributed import get_dp_group, get_tp_group
from vllm.distributed.kv_transfer.kv_connector.utils import get_current_attn_backends
from vllm.model_executor.layers.quantization.base_config import QuantizationConfig
from vllm.model_executor.model_loader.utils import get_model_cls
from vllm.tokenizers import cached_tokenizer_from_config

from kvfence.adapters.allowlist import list_plugins
from kvfence.adapters.common import REQUEST_RULES_VERSION, compute_digest, find_caller_variable, hash_settings
from kvfence.adapters.held_files import UnverifiedWeightsError
from kvfence.adapters.processor import describe_precision, describe_processor, list_kernel_packages
from kvfence.adapters.status import UNVERIFIED_WEIGHTS
from kvfence.adapters.vllm.acceptance import get_setting
from kvfence.adapters.vllm.groups import FULL_ATTENTION, SLIDING_WINDOW, list_groups
from kvfence.adapters.vllm.load_record import (
    create_model_files,
    find_hub_commit,
    get_load_record,
    list_model_configs,
)
from kvfence.adapters.vllm.options import Options
from kvfence.adapters.vllm.variables import read_identity_variables
from kvfence.adapters.weight_files import ModelFiles, gather_from_group

# vLLM configures handlers only for loggers below its own.
_logger = logging.getLogger("vllm.kvfence")

# By path in `VllmConfig`: the fields without effect on the state. All other fields are in the identity.
_IGNORED_FIELDS = {
    "model_config": {
        # The digest of the files replaces their location.
        *("model", "revision", "hf_config_path", "hf_token", "served_model_name"),
        # The digest also covers the code that these admit.
        *("trust_remote_code", "code_revision"),
        # These only permit a method, or place memory. `acceptance` refuses sleep mode itself.
        *("allow_deprecated_quantization", "enable_cumem_allocator", "enable_nccl_comm_suspend"),
        *("sleep_preserve_parameter_names", "sleep_mode_backend", "sleep_mode_offload_cudagraph"),
        # Described separately, in their effective form.
        *("hf_config", "hf_text_config", "hf_overrides", "multimodal_config"),
        # `compilation_config`, `_list_module_configs` and `_list_media_tokens` cover their effect.
        *("enforce_eager", "generation_config", "override_generation_config"),
        *("tokenizer", "tokenizer_mode", "tokenizer_revision", "skip_tokenizer_init"),
        # These act before the tokens or after the logits.
        *("allowed_local_media_path", "allowed_media_domains", "io_processor_plugin", "logits_processors"),
        *("seed", "max_logprobs", "logprobs_mode", "use_fp64_gumbel", "return_sampling_mask"),
        *("renderer_num_workers", "masked_token_ids"),
    },
    "model_config.multimodal_config": {
        *("mm_processor_cache_gb", "mm_shm_cache_buffer_name", "mm_shm_cache_max_object_size_mb"),
        *("skip_mm_profiling", "mm_tensor_ipc", "mm_ipc_gpu_memory_gb"),
    },
    "attention_config": set(),
    "compilation_config": {
        # Locations, and what vLLM records while it builds and compiles the model.
        *("debug_dump_path", "cache_dir", "local_cache_dir", "compile_cache_save_format", "traced_files"),
        *("enabled_custom_ops", "disabled_custom_ops", "compilation_time", "encoder_compilation_time"),
        *("static_forward_context", "static_all_moe_layers", "fast_moe_cold_start"),
        # Batch sizes. These, and a CUDA graph's padding, affect the state only as batching does.
        *("compile_sizes", "compile_ranges_endpoints", "decoder_replay_trim_threshold"),
        *("cudagraph_mode", "use_breakable_cudagraph", "cudagraph_num_of_warmups", "cudagraph_copy_inputs"),
        *("cudagraph_specialize_lora", "cudagraph_mm_encoder", "cudagraph_decoder_replay"),
        *("cudagraph_capture_sizes", "max_cudagraph_capture_size", "decoder_replay_cudagraph_capture_sizes"),
        *("prefill_cudagraph_capture_token_sizes", "max_prefill_cudagraph_capture_tokens"),
        *("decode_cudagraph_capture_request_sizes", "max_decode_cudagraph_capture_requests"),
        *("max_decode_cudagraph_capture_tokens", "encoder_cudagraph_token_budgets"),
        *("encoder_cudagraph_max_token_budget", "encoder_cudagraph_max_vision_items_per_batch"),
        "encoder_cudagraph_max_frames_per_batch",
        # Described separately, in a form that is equal in all processes.
        *("inductor_compile_config", "custom_ops"),
    },
    "kernel_config": {"enable_jit_warmup", "enable_cutedsl_warmup"},
    "mamba_config": set(),
    "lora_config": {"max_loras", "max_cpu_loras"},
    "speculative_config": {
        *("model", "revision", "target_model_config", "target_parallel_config"),
        *("draft_model_config", "draft_parallel_config", "draft_load_config"),
        *("code_revision", "enforce_eager", "prompt_lookup_max", "prompt_lookup_min"),
    },
}
# The other fields of these sections concern capacity, addresses and scheduling, or `acceptance` fixes them.
_INCLUDED_SETTINGS = (
    *(f"cache_config.{name}" for name in ("cache_dtype", "kv_cache_dtype_skip_layers", "sliding_window")),
    *(f"cache_config.{name}" for name in ("sliding_window_cache_dtype", "prefix_caching_hash_algo")),
    *(f"cache_config.{name}" for name in ("mamba_cache_dtype", "mamba_ssm_cache_dtype")),
    *(f"parallel_config.{name}" for name in ("tensor_parallel_size", "pipeline_parallel_size")),
    *(f"parallel_config.{name}" for name in ("enable_expert_parallel", "all2all_backend", "mori_ep_v2")),
    *(f"parallel_config.{name}" for name in ("expert_placement_strategy", "disable_custom_all_reduce")),
    "parallel_config.enable_hc_sp",
    *(f"load_config.{name}" for name in ("load_format", "ignore_patterns", "model_loader_extra_config")),
    "num_hash_lookahead_tokens",
    "additional_config",
)
# These can read a separate file although `config.json` has a `quantization_config`.
_SPLIT_QUANTIZATION_METHODS = ("modelopt_mixed", "inkling2")
# The load fills these fields of a `QuantizationConfig`. The second includes the duration of the load.
_LOAD_TIME_FIELDS = ("packed_modules_mapping", "online_quantization_config")


def get_model_version(config: Any, options: Options) -> str:
    """Return the name by which `kvfence purge` selects this model's blocks."""
    model = config.model_config
    commit = find_hub_commit(model)
    return options.model_version or (f"{model.model}@{commit}" if commit else model.model)


def describe_worker(config: Any, kv_cache_config: Any, kv_caches: Mapping[str, Any]) -> dict[str, str]:
    """Return the identity fields of this worker. All tensor- and data-parallel ranks must call this.

    A rank's state depends on the results of the other ranks, so the fields describe them all. Only a model
    with experts has several data-parallel ranks here, and they share the experts.
    """
    tensors = [each for each in kv_caches.values() if isinstance(each, torch.Tensor)]
    variables = read_identity_variables()
    _log_separating_names(config, variables)
    fields = {
        "software": " ".join(importlib.metadata.version(name) for name in ("vllm", "torch", "transformers")),
        "packages": compute_digest(list_kernel_packages()),
        "rules": REQUEST_RULES_VERSION,
        "plugins": compute_digest(list_plugins("vllm.general_plugins", "vllm.platform_plugins")),
        "processor": _describe_kernels(config, kv_cache_config, tensors[0].device),
        "precision": describe_precision(tensors[0].device),
        "modules": compute_digest(
            _list_module_configs(), _list_image_normalizations(), _list_media_tokens(config.model_config)
        ),
        "backends": ",".join(sorted(backend.get_name() for backend in get_current_attn_backends(config))),
        "weights": _hash_weights(config),
        "settings": _hash_settings(config),
        "environment": compute_digest(variables),
        "kv_cache": compute_digest(
            kv_cache_config.kv_cache_layout,
            repr(kv_cache_config.kv_cache_groups),
            # The first dimension counts pages.
            [(each.dtype, each.shape[1:], _order_dimensions(each)) for each in tensors],
        ),
    }
    replicas = gather_from_group(gather_from_group(fields, get_tp_group()), get_dp_group())
    ranks = [rank for replica in replicas for rank in replica]
    if any(rank["weights"].startswith(UNVERIFIED_WEIGHTS) for rank in ranks):
        get_load_record(config).disabled_reasons.add(UNVERIFIED_WEIGHTS)
    return {name: merge_values([rank[name] for rank in ranks]) for name in fields}


def list_settings(config: Any) -> dict[str, dict[str, str]]:
    """Return the settings behind the fields `settings` and `environment`, for `describe_extras`."""
    settings = hash_settings({path: get_setting(config, path) for path in _INCLUDED_SETTINGS})
    for path in _IGNORED_FIELDS:
        settings |= hash_settings(_describe_section(get_setting(config, path), path), f"{path}.")
    settings |= hash_settings(config.model_config.hf_config.to_dict() | {"_name_or_path": None}, "hf_config.")
    settings |= hash_settings(_describe_compiler_options(config.compilation_config), "compilation_config.")
    settings |= hash_settings({"initial_max_model_len": _get_initial_max_model_len(config)})
    variables = {name: value for name, value in read_identity_variables().items() if name in os.environ}
    return {"settings": settings, "environment": hash_settings(variables)}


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


def _list_loaded_modules() -> list[Any]:
    """Return the modules of the model and the drafter. A bare connector has none."""
    if (worker := find_caller_variable("self", "WorkerBase")) is None:
        return []
    models = [each for each in (worker.get_model(), worker.get_draft_model()) if each is not None]
    return [module for model in models for module in model.modules()]


def _list_module_configs() -> list[object]:
    """Return the configurations that the loaded modules read, which can be changed copies of `hf_config`.

    Llama 4 adds `attn_temperature_tuning` from the generation configuration to such a copy.
    """
    values = [getattr(module, "config", None) for module in _list_loaded_modules()]
    configs = {id(each): each for each in values if isinstance(each, transformers.PreTrainedConfig)}
    # The private fields include the model's location.
    return [
        _describe_plain_value({name: value for name, value in sorted(vars(each).items()) if name[0] != "_"})
        for each in configs.values()
    ]


def _list_image_normalizations() -> list[list[float]]:
    """Return the scales and offsets that the model applies to the raw pixels, which the keys cover.

    They come from one of three processor files, or from an attribute of `ModelConfig` that is not a field.
    """
    # An import would fail before the refusal of a release that lacks the class.
    modules = [each for each in _list_loaded_modules() if type(each).__name__ == "FusedMMInputNorm"]
    return [each.tolist() for module in modules for each in module.buffers() if not each.is_meta]


def _list_media_tokens(model_config: Any) -> list[tuple[str, int]]:
    """Some models find the positions of media by ids that they read from the tokenizer."""
    tokenizer = (
        cached_tokenizer_from_config(model_config) if model_config.supports_multimodal_inputs else None
    )
    return [] if tokenizer is None else sorted(tokenizer.get_added_vocab().items())


def _order_dimensions(tensor: Any) -> list[int]:
    return sorted((index for index in range(tensor.dim()) if tensor.shape[index] > 1), key=tensor.stride)


def _hash_weights(config: Any) -> str:
    """Hash the files, because vLLM moves repacked weights out of `parameters()`.

    Unverified weights get a value that no other engine has, so they could not be shared even without a guard.
    """
    record = get_load_record(config)
    if record.files is None and find_caller_variable("self", "WorkerBase") is None:
        # vLLM loads a model only in a worker. A bare connector has no load to race with.
        with closing(create_model_files(config)) as files:
            files.open_present_files()
            return _hash_files(files)
    if record.files is None:
        record.files = ModelFiles([])
        record.files.close(
            "vLLM loaded the model before it imported the connector, as it does with an explicit "
            "disable_hybrid_kv_cache_manager"
        )
    with closing(record.files):
        record.weights_digest = record.weights_digest or _hash_files(record.files)
    return record.weights_digest


def _hash_files(files: ModelFiles) -> str:
    group = get_tp_group()
    try:
        return files.compute_digest(functools.partial(gather_from_group, group=group), group.rank_in_group)
    except UnverifiedWeightsError as error:
        _logger.error(error.describe_outcome())
        return f"{UNVERIFIED_WEIGHTS} {uuid.uuid4().hex}"


def _list_identity_fields(section: Any, path: str) -> list[dataclasses.Field[Any]]:
    fields = dataclasses.fields(section) if section else ()
    return [each for each in fields if each.name not in _IGNORED_FIELDS[path]]


def _log_separating_names(config: Any, variables: Mapping[str, object]) -> None:
    """Name what is set, or differs from a fixed default. The values may be secret."""
    names = [name for name in variables if name in os.environ]
    for path in _IGNORED_FIELDS:
        section = get_setting(config, path)
        for each in _list_identity_fields(section, path):
            default = getattr(each.default, "default", each.default)
            if isinstance(default, str | int | float | None) and getattr(section, each.name, None) != default:
                names.append(f"{path}.{each.name}")
    if get_tp_group().rank_in_group == 0:
        _logger.info("kvfence shares blocks only with engines that have the same values of %s", names)


def _describe_section(section: Any, path: str) -> dict[str, Any]:
    return {each.name: getattr(section, each.name, None) for each in _list_identity_fields(section, path)}


def _hash_settings(config: Any) -> str:
    models = [
        (_describe_section(each, "model_config"), each.hf_config.to_dict() | {"_name_or_path": None})
        for each in list_model_configs(config)
    ]
    model_class = get_model_cls(config.model_config)
    return compute_digest(
        f"{model_class.__module__}.{model_class.__qualname__}",
        models,
        _get_initial_max_model_len(config),
        # The package shows whether the class is the model's own code.
        type(config.model_config.hf_config).__module__.partition(".")[0],
        [_describe_section(get_setting(config, path), path) for path in _IGNORED_FIELDS],
        [get_setting(config, path) for path in _INCLUDED_SETTINGS],
        # The replicas split the experts, and their number selects the kernels that combine the results.
        config.model_config.is_moe and config.parallel_config.data_parallel_size,
        _describe_compiler_options(config.compilation_config),
        _describe_quantization_file(config),
        [_list_explicit_overlay_keys(each) for each in list_model_configs(config)],
    )


def _get_initial_max_model_len(config: Any) -> int:
    """With `max_model_len` -1, vLLM lowers that field after the model has selected RoPE factors by it."""
    length: int = get_load_record(config).max_model_len or config.model_config.max_model_len
    return length


def _describe_compiler_options(compilation_config: Any) -> dict[str, object]:
    """A custom pass in Inductor's options has a digest of its source."""
    options = sorted(compilation_config.inductor_compile_config.items())
    return {
        "custom_ops": sorted(set(compilation_config.custom_ops)),
        "inductor_compile_config": [
            (name, value.uuid() if hasattr(value, "uuid") else _describe_plain_value(value))
            for name, value in options
        ],
    }


def _describe_quantization_file(config: Any) -> object:
    """The front end reads a separate quantization file before kvfence can record its inode."""
    model_config = config.model_config
    if config.quant_config is None or not config.quant_config.get_config_filenames():
        return None
    has_embedded_fields = getattr(model_config.hf_config, "quantization_config", None)
    if has_embedded_fields and model_config.quantization not in _SPLIT_QUANTIZATION_METHODS:
        return None
    return _describe_plain_value(config.quant_config)


def _describe_plain_value(value: object) -> object:
    """Return the JSON-like content of `value`. vLLM derives a configuration's other objects from that."""
    if isinstance(value, QuantizationConfig):
        value = {name: each for name, each in sorted(vars(value).items()) if name not in _LOAD_TIME_FIELDS}
    if isinstance(value, Mapping):
        return [(key, _describe_plain_value(each)) for key, each in value.items()]
    if isinstance(value, list | tuple | set):
        # vLLM builds lists of module names from sets, whose order differs between processes.
        if all(isinstance(each, str) for each in value):
            return sorted(value)
        return [_describe_plain_value(each) for each in value]
    return value if isinstance(value, str | int | float) else None


def _list_explicit_overlay_keys(model_config: Any) -> list[list[str]]:
    """`activation: null` and an absent `activation` select different kernels, but have the same `repr`."""
    overlay = model_config.quantization_config
    specs = [getattr(overlay, name, None) for name in ("linear", "moe")]
    specs += (getattr(overlay, "targets", None) or {}).values()
    return [sorted(getattr(spec, "fields_set", ())) for spec in specs]
