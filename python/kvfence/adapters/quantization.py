"""Refuses the engines in which a quantizer can hide a float16 overflow from the check of each store.

Attention spreads one token's infinity as NaN to earlier tokens of its tile. A quantizer then clamps the NaN,
so the later layers' state of a shared prefix is finite but wrong. bfloat16 has the range of float32,
for which `overflow_bound` can exclude an overflow.
"""

import os
from collections.abc import Mapping
from typing import Any

from kvfence.adapters.allowlist import Refusals

# These methods quantize activations only if the configuration has one of `_ACTIVATION_FIELDS`.
_WEIGHT_METHODS = (
    *(None, "awq", "auto_awq", "awq_marlin", "gptq", "auto_gptq", "gptq_marlin", "moe_wna16"),
    *("nvfp4_weight_only", "compressed-tensors", "quark"),
)
_ACTIVATION_FIELDS = ("input_activations", "output_activations", "input_tensors", "output_tensors")
# By variable: the values with which it quantizes no activation.
_ACTIVATION_VARIABLES = {
    "VLLM_MARLIN_INPUT_DTYPE": (None, ""),
    "VLLM_HUMMING_INPUT_QUANT_CONFIG": (None, ""),
    "VLLM_ROCM_QUICK_REDUCE_QUANTIZATION": (None, "", "NONE", "FP"),
    "ROCM_QUICK_REDUCE_QUANTIZATION": (None, "", "NONE", "FP"),
    "SGLANG_HUMMING_INPUT_QUANT_CONFIG": (None, ""),
    "SGLANG_ENABLE_DP_GATHER_FP8": (None, "0", "false", "False"),
    "SGLANG_MORI_DISPATCH_DTYPE": (None, "auto", "bf16"),
}
_REMEDY = "set dtype to bfloat16"

HIDDEN_OVERFLOW = "hidden_overflow"
"""The reason for which an adapter is off, or a request bypasses it, if no bound or check covers its state."""


def refuse_hidden_overflow(refusals: Refusals, model_config: Any, has_mamba_with_fp8_kv: bool) -> None:
    """Add the reasons that apply to `model_config`, the `ModelConfig` of vLLM or SGLang."""
    if str(model_config.dtype) != "torch.float16":
        return
    refusals.refuse_if(
        _may_quantize_activations(model_config),
        f"dtype is float16, and quantization {model_config.quantization!r} may quantize activations, "
        "which makes the NaN of an overflow finite",
        _REMEDY,
    )
    for name, accepted in _ACTIVATION_VARIABLES.items():
        refusals.require_one_of(f"with dtype float16, {name}", os.environ.get(name), accepted, _REMEDY)
    refusals.refuse_if(
        has_mamba_with_fp8_kv,
        "dtype is float16, and an FP8 KV cache stores the NaN of a Mamba layer as a finite value",
        _REMEDY,
    )


def may_hide_nan(model_config: Any) -> bool:
    """Return whether a quantizer may make NaN finite, whatever the dtype of `model_config` is."""
    has_variable = any(os.environ.get(name) not in values for name, values in _ACTIVATION_VARIABLES.items())
    return has_variable or _may_quantize_activations(model_config)


def _may_quantize_activations(model_config: Any) -> bool:
    if _has_custom_overlay(model_config):
        return True
    config = model_config.hf_config.to_dict()
    fields = config.get("quantization_config") or {}
    if model_config.quantization == "bitsandbytes":
        return bool(fields.get("load_in_8bit"))
    if model_config.quantization in ("auto-round", "inc"):
        # Without `fields`, the engine reads them from a separate file.
        return not fields or fields.get("data_type", "int") != "int" or (fields.get("act_bits") or 16) < 16
    return model_config.quantization not in _WEIGHT_METHODS or _has_activation_field(config)


def _has_custom_overlay(model_config: Any) -> bool:
    """vLLM applies `--quantization-config` to any method, and most of its specs quantize activations."""
    overlay = getattr(model_config, "quantization_config", None)
    if model_config.quantization != "nvfp4_weight_only":
        return overlay is not None
    # vLLM expands this shorthand into an overlay.
    from vllm.config.quantization import resolve_quantization_config

    return bool(overlay != resolve_quantization_config(model_config.quantization, None))


def _has_activation_field(value: object) -> bool:
    return isinstance(value, Mapping) and (
        any(map(value.get, _ACTIVATION_FIELDS)) or any(map(_has_activation_field, value.values()))
    )
