"""Decides which SGLang servers may use the cache, and describes them for the identity."""

import logging
import os
from collections.abc import Mapping
from typing import Any

import sglang
import torch
from sglang.srt import runtime_context
from sglang.srt.arg_groups.arg_utils import namespace_of
from sglang.srt.configs.hybrid_arch import mambaish_config
from sglang.srt.plugins import GENERAL_PLUGINS_GROUP, PLATFORM_PLUGINS_GROUP

from kvfence.adapters.allowlist import Refusals, list_plugins
from kvfence.adapters.common import REQUEST_RULES_VERSION, compute_digest, hash_settings
from kvfence.adapters.processor import describe_processor, list_kernel_packages
from kvfence.adapters.quantization import refuse_hidden_overflow
from kvfence.adapters.sglang.releases import RELEASES
from kvfence.adapters.sglang.variables import read_identity_variables

_logger = logging.getLogger(__name__)

# A server argument may differ from its default only if one of the next four values has it or its namespace.
# These select kernels and number formats, and enter the identity.
_IDENTITY_NAMESPACES = ("exec.kernel", "exec.deterministic")
_IDENTITY_ARGUMENTS = frozenset(
    {
        *("load_format", "model_impl", "model_config_parser", "dtype", "quantization", "kv_cache_dtype"),
        *("enable_tf32_matmul", "disable_hybrid_swa_memory", "enable_lora", "lora_backend"),
        *("lora_target_modules", "mamba_backend", "mamba_ssm_dtype", "linear_attn_backend"),
        *("linear_attn_decode_backend", "linear_attn_prefill_backend", "moe_runner_backend"),
        *("moe_a2a_backend", "deepep_dispatcher_output_dtype", "enable_quant_communications", "ep_size"),
        *("rocm_quick_reduce_quantization", "speculative_algorithm", "speculative_draft_attention_backend"),
        *("speculative_attention_mode", "speculative_draft_model_quantization"),
        *("speculative_moe_runner_backend", "speculative_moe_a2a_backend"),
        *("enable_torch_compile", "disable_shared_experts_fusion", "disable_chunked_prefix_cache"),
        # These determine how a sum is split among the ranks, and which kernel adds the parts.
        *("tp_size", "moe_dense_tp_size", "deepep_mode", "enable_eplb", "eplb_algorithm"),
        *("ep_num_redundant_experts", "ep_dispatch_algorithm", "init_expert_location"),
        *("disable_custom_all_reduce", "enable_nccl_nvls", "enable_symm_mem", "enable_torch_symm_mem"),
        *("enable_mscclpp", "enable_scattered_sconv", "boundary_reduction", "enable_aiter_allreduce_fusion"),
        *("disable_aiter_allreduce_fusion_in_prefill", "disable_aiter_allreduce_fusion_in_decode"),
        *("flashinfer_allreduce_fusion_backend", "enforce_disable_flashinfer_allreduce_fusion"),
        "model_loader_extra_config",  # Its `pattern` selects the files.
    }
)
# These affect the state only as batching does, or the identity covers their effect by other means.
_NEUTRAL_NAMESPACES = (
    *("device", "serving", "observability", "schedule", "disagg", "mm"),
    *("exec.graph", "exec.comm", "exec.overlap"),
)
_NEUTRAL_ARGUMENTS = frozenset(
    {
        *("model_path", "revision", "download_dir", "trust_remote_code", "context_length", "model_checksum"),
        *("json_model_override_args", "quantization_param_path"),
        *("weight_loader_disable_mmap", "weight_loader_prefetch_checkpoints", "enable_memory_saver"),
        *("weight_loader_prefetch_num_threads", "weight_loader_drop_cache_after_load", "enable_fp32_lm_head"),
        *("enable_weights_cpu_backup", "enable_custom_logit_processor", "nnodes", "node_rank", "nccl_port"),
        *("dist_timeout", "dist_init_addr", "pp_size", "dp_size", "attn_dp_size"),
        *("pp_max_micro_batch_size", "pp_async_batch_depth", "load_balance_method", "enable_dp_lm_head"),
        *("enable_dp_attention", "enable_dp_attention_local_control_broadcast", "enable_p2p_check"),
        *("deepep_config", "mamba_radix_cache_strategy", "mamba_track_interval", "lora_paths"),
        *("max_lora_rank", "max_device_loras", "max_lora_chunk_size", "radix_eviction_policy"),
        *("enable_hierarchical_cache", "hicache_ratio", "hicache_size", "hicache_host_memory_fraction"),
        *("hicache_write_policy", "hicache_io_backend", "hicache_mem_layout", "hicache_storage_backend"),
        *("hicache_storage_prefetch_policy", "hicache_storage_backend_extra_config"),
        *("hicache_storage_prefetch_retry_poll_interval", "hicache_storage_prefetch_retry_max_attempts"),
        *("speculative_draft_model_path", "speculative_draft_model_revision", "speculative_token_map"),
        *("speculative_num_steps", "speculative_eagle_topk", "speculative_num_draft_tokens"),
        *("speculative_ngram_min_bfs_breadth", "speculative_ngram_max_bfs_breadth"),
        *("speculative_ngram_match_type", "speculative_ngram_max_trie_depth", "speculative_ngram_capacity"),
    }
)
# SGLang may set these itself, or their namespace is neutral otherwise. Each has its accepted values and
# the reason to refuse the others.
_RESTRICTED_ARGUMENTS: Mapping[str, tuple[tuple[object, ...], str]] = {
    # An EAGLE drafter's state depends on the next token, which SGLang then includes in the page key.
    "speculative_algorithm": (
        (None, "EAGLE", "EAGLE3", "NEXTN", "NGRAM"),
        "a page of the drafter could depend on tokens that its key does not cover",
    ),
    "dllm_algorithm": ((None,), "attention is not causal"),
    "enable_mis": ((False,), "the attention mask depends on the request"),
    "enable_encoder_swa_bounded_replay": ((None, False), "the state is approximated"),
    "enable_decoder_swa_bounded_replay": ((None, False), "the state is approximated"),
    "disaggregation_mode": (("null", "prefill"), "a decode server holds state from other servers' weights"),
    "enable_pd_role_switch": ((False,), "a prefill server can become a decode server"),
    "prefill_only_disable_kv_cache": ((False,), "no state is written"),
    "enable_streaming_session": (
        (False,),
        "with a storage back end, a session's second turn ends the server",
    ),
    "forward_hooks": ((None,), "a hook can change the state"),
    "activation_monitors": ((None,), "a monitor's code can change the state"),
    "load_format": (
        ("auto", "safetensors", "fastsafetensors", "pt", "mistral", "gguf", "sharded_state"),
        "the weights must come from the model's files",
    ),
}
# These write a window's state to its own pool, but read it at the indices of the full pool. The two differ
# after a hit.
_BACKENDS_WITHOUT_WINDOW_POOL = ("torch_native",)
_EXPERT_FIELDS = ("num_experts", "num_local_experts", "n_routed_experts")


def get_argument(name: str) -> Any:
    """Return the effective value of the server argument `name`."""
    namespace, *groups = _get_namespaces()[name].split(".")
    values = getattr(runtime_context, f"get_{namespace}")()
    for attribute in (*groups, name):
        values = getattr(values, attribute)
    return values


def check_server(config: Any, verified_model_type: str | None) -> None:
    """Raise `ValueError` with every reason for which the back end is not known to be safe."""
    RELEASES.require_accepted(config.extra_config)
    refusals = Refusals("SGLang")
    refusals.refuse_if(
        not config.extra_config.get("interface_v1"), "the setting interface_v1 is not 1", "set it to 1"
    )
    refusals.refuse_if(
        config.attn_cp_size > 1 or config.dcp_size > 1 or config.kv_sharded_store,
        "context parallelism is enabled",
        "disable it",
    )
    refusals.refuse_if(config.should_split_heads, "tp_lcm_size splits the heads of a page", "remove it")
    add_server_refusals(refusals, verified_model_type)
    refusals.raise_if_any()


def add_server_refusals(refusals: Refusals, verified_model_type: str | None) -> None:
    """Add the reasons that the server's arguments and the model's configuration show."""
    model = runtime_context.process_model_config()
    refusals.require_model(model.hf_text_config.to_dict(), verified_model_type=verified_model_type)
    refusals.refuse_if(not model.is_generation, "the model is not generative", "use a causal language model")
    refusals.refuse_if(
        getattr(model, "model_weights", None), "the weights are remote", "load them from a local directory"
    )
    refusals.require_token_scales(
        _has_batch_scale(model), "use a quantization with static, per-token or per-block activation scales"
    )
    refuse_hidden_overflow(refusals, model, may_have_fp8_kv(model) and mambaish_config(model) is not None)
    refusals.refuse_if(
        model.dtype == torch.float16 and quantizes_messages(),
        "dtype is float16, and the ranks quantize their messages, which makes the NaN of an overflow finite",
        "set dtype to bfloat16",
    )
    refusals.refuse_if(
        model.dtype == torch.float16 and has_indexer(model),
        "dtype is float16, and the indexer quantizes its keys, which makes the NaN of an overflow finite",
        "set dtype to bfloat16",
    )
    backends = {get_argument(f"{phase}attention_backend") for phase in ("", "prefill_", "decode_")}
    refusals.refuse_if(
        model.is_hybrid_swa
        and not get_argument("disable_hybrid_swa_memory")
        and backends.intersection(_BACKENDS_WITHOUT_WINDOW_POOL),
        "the attention back end torch_native reads the wrong pages of a sliding window after a hit",
        "add --disable-hybrid-swa-memory, or use another --attention-backend",
    )
    plugins = list_plugins(GENERAL_PLUGINS_GROUP, PLATFORM_PLUGINS_GROUP)
    plugins += filter(None, [os.environ.get("SGLANG_EXTERNAL_MODEL_PACKAGE")])
    refusals.refuse_if(
        plugins,
        f"the plugins {plugins} can change the model, or write its weights without an update method",
        "uninstall them, and unset SGLANG_EXTERNAL_MODEL_PACKAGE",
    )
    _check_arguments(refusals)


def _check_arguments(refusals: Refusals) -> None:
    for name, (accepted, reason) in _RESTRICTED_ARGUMENTS.items():
        if name in _get_namespaces():
            refusals.require_one_of(name, get_argument(name), accepted, f"change it, because {reason}")
    # Only what the operator passed: the effective values also differ by what SGLang derives from the model.
    arguments = runtime_context.get_server_args()
    defaults = type(arguments)(model_path=arguments.model_path)
    for name, namespace in _get_namespaces().items():
        value = getattr(arguments, name)
        refusals.refuse_if(
            namespace not in (*_IDENTITY_NAMESPACES, *_NEUTRAL_NAMESPACES)
            and name not in {*_IDENTITY_ARGUMENTS, *_NEUTRAL_ARGUMENTS}
            and (value or None) != (getattr(defaults, name) or None),
            f"the server argument {name} is {value!r}, and its effect on the state is not known",
            "remove it",
        )


def _read_identity_arguments() -> dict[str, object]:
    prefill_graph = getattr(get_argument("cuda_graph_config"), "prefill", None)
    return {"prefill_compiler": getattr(prefill_graph, "tc_compiler", "eager")} | {
        name: sorted(value) if isinstance(value := get_argument(name), set) else value
        for name, namespace in _get_namespaces().items()
        if namespace in _IDENTITY_NAMESPACES or name in _IDENTITY_ARGUMENTS
    }


def list_settings() -> dict[str, dict[str, str]]:
    """Return the settings behind the digests of `describe_server`, for `describe_extras`."""
    configuration = runtime_context.process_model_config().hf_config.to_dict() | {"_name_or_path": None}
    return {
        "arguments": hash_settings(_read_identity_arguments()),
        "environment": hash_settings(read_identity_variables()),
        "model": hash_settings(configuration),
    }


def describe_server(config: Any) -> dict[str, str]:
    """Return the identity fields that all host pools of this rank share, apart from the weights."""
    model = runtime_context.process_model_config()
    arguments, variables = _read_identity_arguments(), read_identity_variables()
    _logger.info("kvfence shares blocks only with servers that have the same values of %s", list(variables))
    return {
        "sglang_version": sglang.__version__,
        "rules": REQUEST_RULES_VERSION,
        "packages": compute_digest(list_kernel_packages()),
        # The served name, by default the directory, is followed by the page format and the KV dtype.
        "model_name": config.model_name.removeprefix(get_argument("model_path")),
        "model": compute_digest(
            model.hf_config.to_dict() | {"_name_or_path": None},
            model.dtype,
            model.quantization,
            model.context_len,
            model.is_multimodal,
            # A Kev checkpoint merges its LoRA adapter with this scale, which is read before the load.
            (getattr(model, "pointer_head", None) or {}).get("lora_scale"),
        ),
        "processor": describe_processor(get_argument("device") or "cpu"),
        "arguments": compute_digest(arguments),
        "environment": compute_digest(variables),
        "pipeline_parallel_rank": f"{config.pp_rank}/{config.pp_size}",
    }


def may_have_fp8_kv(model: Any) -> bool:
    """With the `kv_cache_dtype` `auto`, the quantized checkpoint of the `ModelConfig` can select FP8."""
    kv_dtype = get_argument("kv_cache_dtype")
    return "fp8" in kv_dtype or (kv_dtype == "auto" and _has_kv_cache_scheme(model))


def has_indexer(model: Any) -> bool:
    """Return whether the `ModelConfig` has sparse attention, which selects tokens by quantized keys."""
    return bool(getattr(model.hf_text_config, "index_topk", None))


def quantizes_messages() -> bool:
    """Return whether an argument quantizes the activations between the ranks, whatever the model is."""
    is_dispatch_quantized = get_argument("deepep_dispatcher_output_dtype") not in ("auto", "bf16")
    return is_dispatch_quantized or bool(get_argument("enable_quant_communications"))


def _has_kv_cache_scheme(model: Any) -> bool:
    quantization = model.hf_config.to_dict().get("quantization_config") or {}
    return any(value for name, value in quantization.items() if name.startswith("kv_cache"))


def _has_batch_scale(model: Any) -> bool:
    """`model` is SGLang's `ModelConfig`."""
    quantization = model.hf_config.to_dict().get("quantization_config") or {}
    if model.quantization != "fp8":
        return _has_dynamic_tensor_scale(quantization)
    if quantization.get("weight_block_size") or quantization.get("activation_scheme") == "static":
        return False
    # Only linear layers outside ROCm then get a scale for each token.
    return bool(torch.version.hip) or any(getattr(model.hf_text_config, name, 0) for name in _EXPERT_FIELDS)


def _has_dynamic_tensor_scale(value: object) -> bool:
    """Search a configuration of compressed-tensors or Quark."""
    if not isinstance(value, Mapping):
        return False
    return (
        (value.get("dynamic"), value.get("strategy")) == (True, "tensor")
        or (value.get("is_dynamic"), value.get("qscheme")) == (True, "per_tensor")
        or any(map(_has_dynamic_tensor_scale, value.values()))
    )


def _get_namespaces() -> Mapping[str, str]:
    return dict(namespace_of(type(runtime_context.get_server_args())))
