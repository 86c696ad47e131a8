"""The releases, models and settings of vLLM that each connector accepts.

Releases are exact, so the set of settings is closed. Each setting is restricted here, or is part of the
identity, or is listed in `identity` as having no effect on the state.
"""

import copy
import functools
import importlib.metadata
import re
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from kvfence.adapters.allowlist import ROPE_TYPES, Refusals
from kvfence.adapters.quantization import refuse_hidden_overflow
from kvfence.adapters.releases import Releases
from kvfence.adapters.vllm import groups
from kvfence.adapters.vllm.options import Options
from kvfence.adapters.vllm.siblings import find_top_level_transfer, list_siblings

_Restrictions = Mapping[str, tuple[Collection[object], str]]

_UNSET: Collection[object] = (None, False, "", {})
_UNTESTED = "unset it: the connector has not been tested with it"
_CHANGES_WEIGHTS = "unset it: it changes the weights while the engine runs"
_NOT_CAUSAL = "use causal attention: otherwise a block depends on later tokens"
_ACCEPTS_TENSORS = "unset it: a caller's embeddings can change the state of other requests"
# These load only for a request whose `kv_transfer_params` name a source, which makes it bypass the cache.
_PREFILL_DECODE_CONNECTORS = (
    *("NixlConnector", "NixlPullConnector", "NixlPushConnector"),
    *("MooncakeConnector", "MooncakePullConnector", "MoRIIOConnector"),
)
# In vLLM 0.36, these raise if a media item's grid exceeds its prompt. Others then return more positions than
# the prompt has tokens, and the GPU runner writes the excess over the positions of another request.
_CHECKED_MROPE_ARCHITECTURES = [
    f"{name}ForConditionalGeneration"
    for name in ("Qwen3VL", "Qwen3VLMoe", "Qwen3_5", "Qwen3_5Moe", "Qwen4Exp", "Qwen4Moe")
]
_WORKER_CLASSES = ("vllm.v1.worker.cpu_worker.CPUWorker", "vllm.v1.worker.gpu_worker.Worker")
# These read the files that `compute_files_digest` hashes.
_LOAD_FORMATS = ("auto", "hf", "safetensors", "fastsafetensors", "runai_streamer", "pt", "mistral")

# By path in `VllmConfig`: the accepted values and the remedy. A setting that a release lacks counts as None.
_RESTRICTIONS: _Restrictions = {
    "cache_config.prefix_caching_hash_algo": (
        ["sha256", "sha256_cbor"],
        "use a cryptographic hash: a collision would be a wrong hit",
    ),
    "cache_config.cache_dtype": (
        ["auto", "float16", "bfloat16", "fp8", "fp8_e4m3", "fp8_e5m2", "fp8_ds_mla"],
        "use one of these KV cache dtypes",
    ),
    "cache_config.kv_cache_dtype_skip_layers": (
        [None, []],
        "unset it: an FP8 layer stores the NaN of a 16-bit layer as a finite value",
    ),
    "cache_config.kv_sharing_fast_prefill": (_UNSET, _UNTESTED),
    "cache_config.use_replayssm": (_UNSET, _UNTESTED),
    "cache_config.use_kda_recoverssm": (_UNSET, _UNTESTED),
    "device_config.device_type": (["cpu", "cuda"], "use a CPU or a CUDA or ROCm device"),
    "model_config.runner_type": (["generate"], "use a generative model"),
    "model_config.is_prefix_caching_supported": ([True], "use a model for which vLLM caches prefixes"),
    "model_config.enable_sleep_mode": (_UNSET, _CHANGES_WEIGHTS),
    "model_config.checkpoint_prepare_on_startup": (_UNSET, _UNTESTED),
    "model_config.model_class_overrides": (_UNSET, _UNTESTED),
    "model_config.model_weights": (_UNSET, "copy the model to a directory, so that kvfence can hash it"),
    "model_config.enable_prompt_embeds": (_UNSET, _ACCEPTS_TENSORS),
    "model_config.multimodal_config.enable_mm_embeds": (_UNSET, _ACCEPTS_TENSORS),
    "model_config.multimodal_config.mm_encoder_only": (_UNSET, _UNTESTED),
    "model_config.multimodal_config.mm_encoder_fp8_scale_path": (_UNSET, _UNTESTED),
    "model_config.multimodal_config.video_pruning_rate": (_UNSET, _UNTESTED),
    "load_config.load_format": (_LOAD_FORMATS, "use a loader that reads the model's directory"),
    "attention_config.use_non_causal": (_UNSET, _NOT_CAUSAL),
    "attention_config.hisparse_config": (_UNSET, _UNTESTED),
    "parallel_config.decode_context_parallel_size": ([1], _UNTESTED),
    "parallel_config.prefill_context_parallel_size": ([1], _UNTESTED),
    "parallel_config.enable_eplb": (_UNSET, _CHANGES_WEIGHTS),
    "parallel_config.enable_elastic_ep": (_UNSET, _CHANGES_WEIGHTS),
    "parallel_config.enable_fault_tolerance": (_UNSET, "unset it: a failed step leaves unwritten pages"),
    "parallel_config.worker_cls": (_WORKER_CLASSES, "use vLLM's worker, with worker_extension_cls if needed"),
    "scheduler_config.scheduler_cls": (_UNSET, "use vLLM's scheduler"),
    "aux_output_config.enabled": (_UNSET, "unset enable_return_routed_experts: blocks hold no routing data"),
    "engram_config.disk_offload": (_UNSET, "unset it: each step would read the checkpoint again"),
    "engram_config.peer_group_size": ([None, 0], "unset it: kvfence cannot hash another engine's weights"),
    "diffusion_config": (_UNSET, _NOT_CAUSAL),
    "ec_transfer_config": (_UNSET, "unset it: kvfence cannot verify another engine's encoder outputs"),
    "model_share_config": (_UNSET, "unset it: kvfence cannot hash another process's weights"),
    "weight_transfer_config": (_UNSET, _CHANGES_WEIGHTS),
}
# These FP8 kernels ignore their activation quantizer: they use 16 bits, or one scale for each token.
_UNQUANTIZED_INPUT_PATTERN = re.compile(r"CPU|Marlin|Humming|W8A16")
_USE_OFFLOADING = (
    "use KvfenceOffloadingConnector from kvfence.adapters.vllm.offloading, with vLLM 0.36 and on one host"
)


@dataclass(frozen=True)
class Coverage:
    """What one connector accepts in addition to the common rules."""

    releases: Releases
    group_kinds: Collection[str]
    group_remedy: str
    restrictions: _Restrictions


DIRECT_COVERAGE = Coverage(
    releases=Releases("vllm", ["0.33.0", "0.36.0"]),
    group_kinds=[groups.FULL_ATTENTION, groups.MLA],
    group_remedy=_USE_OFFLOADING,
    restrictions={
        "speculative_config.method": ([None], _USE_OFFLOADING),
    },
)
OFFLOADING_COVERAGE = Coverage(
    releases=Releases("vllm", ["0.36.0"]),
    group_kinds=[
        *(groups.FULL_ATTENTION, groups.MLA, groups.SLIDING_WINDOW, groups.CHUNKED, groups.MAMBA),
        *(groups.SPARSE, groups.LATENT_WINDOW, groups.RING_BUFFER),
    ],
    group_remedy="use a model with these kinds of layers",
    restrictions={
        "cache_config.enable_prefix_caching": ([True], "enable it"),
        "parallel_config.nnodes_within_dp": (
            [1],
            "run the engine on one host; KvfenceConnector can span hosts, but only with full attention or "
            "MLA, and without speculative decoding",
        ),
        "speculative_config.method": (
            [None, "ngram", "eagle", "eagle3", "mtp"],
            "use one of these methods: their state depends only on tokens that vLLM's hashes cover",
        ),
        "num_reprefillable_tokens": ([0], "use a drafter that does not rewrite the state of earlier tokens"),
        **{
            f"speculative_config.{name}": (_UNSET, _UNTESTED)
            for name in (
                "subfolder",
                "custom_method",
                "parallel_drafting",
                "draft_load_config",
                "kv_cache_dtype",
            )
        },
    },
)


def check_configuration(config: Any, kv_cache_config: Any, options: Options, coverage: Coverage) -> None:
    """Raise `ValueError` with each reason for which `config`, a `VllmConfig`, is not known to be safe."""
    # The rules read the classes of these releases.
    coverage.releases.require_accepted(options.settings.values)
    engine_config = copy.copy(config)
    engine_config.kv_transfer_config = find_top_level_transfer(config)
    require_safe_engine(
        engine_config, [kv_cache_config], options.settings.values, coverage, list_siblings(config)
    )


def require_safe_engine(
    config: Any,
    kv_cache_configs: Sequence[Any],
    settings: Mapping[str, Any],
    coverage: Coverage,
    siblings: Sequence[Mapping[str, Any]],
) -> None:
    """Raise `RefusalError` with each reason. `kv_cache_configs` is empty until the workers have the model."""
    refusals = Refusals("vLLM")
    _check_settings(refusals, config, coverage, siblings)
    refusals.require_model(
        describe_text_model(config.model_config),
        rope_types=_list_rope_types(config.model_config),
        verified_model_type=settings.get("verified_model_type"),
    )
    _check_front_end(refusals, config.model_config)
    _check_layers(refusals, config, kv_cache_configs, coverage)
    refusals.raise_if_any()


def _check_settings(
    refusals: Refusals, config: Any, coverage: Coverage, siblings: Sequence[Mapping[str, Any]]
) -> None:
    for path, (accepted, remedy) in {**_RESTRICTIONS, **coverage.restrictions}.items():
        value = get_setting(config, path)
        # Another connector is a remedy only if it accepts the value.
        tier_rule = OFFLOADING_COVERAGE.restrictions.get(path)
        is_refused_by_both = coverage is not OFFLOADING_COVERAGE and tier_rule and value not in tier_rule[0]
        refusals.require_one_of(path, value, accepted, _UNTESTED if is_refused_by_both else remedy)
    refusals.require_one_of(
        "kv_transfer_config.kv_load_failure_policy",
        config.kv_transfer_config.kv_load_failure_policy,
        ["recompute"],
        "set it at the top level: a miss must not fail a request",
    )
    for sibling in siblings:
        refusals.require_one_of(
            "another connector in MultiConnector",
            sibling.get("kv_connector_module_path") or sibling.get("kv_connector"),
            _PREFILL_DECODE_CONNECTORS,
            "remove it: kvfence cannot verify the state that another cache loads",
        )
    # This module also runs on untested releases, which may lack the variable.
    refusals.refuse_if(
        getattr(importlib.import_module("vllm.envs"), "VLLM_DISABLE_REQUEST_ID_RANDOMIZATION", False),
        "request ids can repeat, and an id stays in use until the transfers of its finished request end",
        "unset VLLM_DISABLE_REQUEST_ID_RANDOMIZATION",
    )
    if _is_old_release():
        stage_count = config.parallel_config.pipeline_parallel_size
        refusals.require_one_of("parallel_config.pipeline_parallel_size", stage_count, [1], "use vLLM 0.36")
    # For Qwen4, vLLM derives each step's n-grams from the request's tokens, also after a hit.
    refusals.refuse_if(
        getattr(config, "engram_config", None)
        and config.model_config.hf_text_config.model_type != "qwen4_exp_text",
        "the model has n-gram embeddings, which only Qwen4 has been tested with",
        "use a model whose state is all in the KV cache",
    )
    refusals.refuse_if(
        get_setting(config, "model_config.hf_config.quantization_config_file"),
        "hf_overrides names a quantization_config_file, which kvfence does not hash",
        "pass its content as quantization_config_dict_json",
    )


def _check_front_end(refusals: Refusals, model: Any) -> None:
    """Behind the Rust or gRPC front end, text requests use the cache beside a caller's own media tensors."""
    has_checked_positions = (
        model.architecture in _CHECKED_MROPE_ARCHITECTURES
        and not model.using_transformers_backend()
        and not _is_old_release()
    )
    refusals.refuse_if(
        model.supports_multimodal_inputs
        and model.uses_mrope
        and not has_checked_positions
        and not get_setting(model, "_kvfence_marker.is_restricted"),
        "this front end passes a caller's image grid, which can overwrite another request's M-RoPE positions",
        "unset grpc, VLLM_USE_RUST_FRONTEND and disable_hybrid_kv_cache_manager, or set language_model_only",
    )


def _check_layers(
    refusals: Refusals, config: Any, kv_cache_configs: Sequence[Any], coverage: Coverage
) -> None:
    groups_by_worker = [
        [group for group in groups.list_groups(each) if group.specs] for each in kv_cache_configs
    ]
    kinds = [group.kind for each in groups_by_worker for group in each]
    if not kv_cache_configs and config.model_config.is_hybrid:
        # With a connector that lacks Mamba layers, vLLM fails before it has grouped them.
        kinds = [groups.MAMBA]
    group_count = max(map(len, groups_by_worker), default=1)
    # Another connector is a remedy only if it accepts the layers.
    has_tier_kinds = set(kinds) <= set(OFFLOADING_COVERAGE.group_kinds)
    remedy = coverage.group_remedy if has_tier_kinds else OFFLOADING_COVERAGE.group_remedy
    for kind in sorted(set(kinds)):
        refusals.require_one_of("a KV cache group", kind, coverage.group_kinds, remedy)
    refusals.refuse_if(
        coverage is DIRECT_COVERAGE and group_count != 1,
        f"the model has {group_count} KV cache groups, expected 1",
        remedy,
    )
    cache_groups = [group for each in groups_by_worker for group in each]
    page_sizes = sorted({spec.page_size_bytes for group in cache_groups for spec in group.specs})
    refusals.refuse_if(
        coverage is DIRECT_COVERAGE and len(page_sizes) > 1,
        f"the layers have pages of {page_sizes} bytes, expected one size",
        remedy,
    )
    _check_precisions(refusals, config, cache_groups, kinds)
    if groups.MAMBA in kinds:
        # vLLM moves Mamba states between pages when it allocates a chunk, even if it then cancels the chunk.
        policy = config.scheduler_config.policy
        refusals.require_one_of("with Mamba layers, scheduling_policy", policy, ["fcfs"], "use 'fcfs'")
    # No load fills a ring buffer, so a hit must end with a compressed group of tokens. Beside Mamba layers
    # it ends with a page. Without them, vLLM can resume at the last token of a prompt.
    refusals.refuse_if(
        groups.RING_BUFFER in kinds
        and (groups.MAMBA not in kinds or get_setting(config, "cache_config.prefix_match_unit")),
        "an indexer keeps its last keys in a ring buffer, and a hit could end between two compressed groups",
        "unset prefix_match_unit, and use a model that also has Mamba layers",
    )


def _check_precisions(
    refusals: Refusals, config: Any, cache_groups: Sequence[groups.Group], kinds: Collection[str]
) -> None:
    # A drafter's checkpoint can select FP8 with `kv_cache_scheme`, which no setting shows.
    # For sparse attention, whose layers differ by design, `overflow` requires the bound instead.
    is_mixed = groups.has_mixed_precision(cache_groups)
    refusals.refuse_if(
        is_mixed and groups.SPARSE not in kinds,
        "only some attention layers have an FP8 KV cache, which stores the others' NaN as a finite value",
        "set kv_cache_dtype to a value other than 'auto'",
    )
    specs = [spec for group in cache_groups for spec in group.specs if hasattr(spec, "head_size")]
    has_fp8 = any(spec.dtype.itemsize == 1 for spec in specs)
    refusals.refuse_if(
        (is_mixed or any(map(groups.is_packed, specs))) and str(config.model_config.dtype) == "torch.float16",
        "dtype is float16, and a quantized part of the KV cache stores its NaN as a finite value",
        "set dtype to bfloat16",
    )
    for model in filter(
        None, [config.model_config, get_setting(config, "speculative_config.draft_model_config")]
    ):
        refuse_hidden_overflow(refusals, model, groups.MAMBA in kinds and has_fp8)


def describe_text_model(model_config: Any) -> dict[str, Any]:
    """Return the language model's configuration. `to_dict` omits the type of one in Mistral's format."""
    text_config = model_config.hf_text_config
    # That format calls every dense model a "transformer", and vLLM selects the class by its fields.
    is_mistral = text_config.model_type == "transformer" and text_config.architectures == [
        "MistralForCausalLM"
    ]
    return {**text_config.to_dict(), "model_type": "mistral" if is_mistral else text_config.model_type}


def _list_rope_types(model_config: Any) -> set[str]:
    """Return the types whose tables vLLM computes once, from `max_model_len`, which is in the identity.

    vLLM runs many models with the code of transformers, which selects them by a batch's largest position.
    """
    rope_types = {*ROPE_TYPES, "mrope", "deepseek_llama_scaling"}
    if model_config.max_model_len <= getattr(model_config.hf_text_config, "max_position_embeddings", 0):
        rope_types.add("dynamic")
    # vLLM 0.36 fixes these factors in that code too.
    if not (_is_old_release() and model_config.using_transformers_backend()):
        rope_types.add("longrope")
    return rope_types


def _is_old_release() -> bool:
    return importlib.metadata.version("vllm").startswith("0.33.")


def check_loaded_model(model: Any) -> None:
    """Raise `ValueError` unless the files of `model` and a request's own input determine the state."""
    refusals = Refusals("vLLM")
    refusals.refuse_if(
        getattr(model, "secondary_weights", None),
        f"{type(model).__name__} loads weights from a second repository, which kvfence does not hash",
        "use a checkpoint that holds all weights",
    )
    methods = [getattr(each, name, None) for each in model.modules() for name in ("quant_method", "scheme")]
    refusals.require_token_scales(
        any(map(_has_batch_scale, methods)),
        "use a quantization with static, per-token or per-block activation scales; for FP8 experts on a "
        "GPU, VLLM_BATCH_INVARIANT=1 selects per-token scales",
    )
    refusals.raise_if_any()


def _has_batch_scale(method: Any) -> bool:
    """`method` is a layer's quantization method. Its kernel depends on the device and the settings."""
    if experts := getattr(method, "moe_quant_config", None):
        # A dtype that is a string names a format with block scales.
        is_block_format = isinstance(experts.quant_dtype, str)
        return bool(experts.is_per_tensor and experts.a1_scale is None and not is_block_format)
    return any(
        (quantizer := getattr(kernel, "quant_fp8", None))
        and not quantizer.static
        and quantizer.group_shape.is_per_tensor()
        and not _UNQUANTIZED_INPUT_PATTERN.search(type(kernel).__name__)
        for kernel in getattr(method, "__dict__", {}).values()
    )


def get_setting(config: Any, path: str) -> Any:
    """Return the attribute at the dotted `path`, or `None` if a part of the path is absent."""
    return functools.reduce(lambda owner, name: getattr(owner, name, None), path.split("."), config)
