"""Proves from a model's loaded weights that no sequence of tokens overflows bfloat16 or float32.

A normalization bounds the L2 norm of a layer's input, whatever the earlier layers have computed. Each later
value of the layer is then at most a product of that bound and of the norms of a few matrices. The number of
factors is a property of the types in `BOUNDED_TYPES`, which test_overflow_bound.py checks for each of them.

The bound fails closed: an unknown model type, activation, parameter or number format is not covered.
See `kvfence.adapters.quantization` for why an overflow matters.
"""

import logging
import math
import re
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import torch

from kvfence.adapters.allowlist import VLLM_MODEL_TYPES
from kvfence.adapters.weight_norms import (
    MatrixNorms,
    UnboundedError,
    get_max_magnitude,
    read_parameters,
    take_matrices,
)

# Gemma 4 multiplies the residual stream by a buffer in each layer.
BOUNDED_TYPES = VLLM_MODEL_TYPES - {"gemma4_text"}
_MAX_VALUE = 2.0**127
# The longest sum over a request's tokens.
_MAX_TOKEN_COUNT = 2.0**24
# Rounding an activation to a format that has a zero at most doubles it.
_QUANTIZER_GAIN = 2
# For rounding, RoPE, heads that share a value, and the sum of a layer's blocks.
_MARGIN = 2.0**7
# These normalize a block's output instead of its input, which is therefore the residual stream.
_POST_NORM_TYPES = ("exaone4", "olmo2", "olmo3")
# Their delta rule has gates of two projections, or its input comes from several residual streams.
_GATED_DELTA_TYPES = ("glm5_next_text", "kimi_linear", "qwen4_exp_text", "qwen4_moe_text")
_MAX_POST_NORM_INPUT = 2.0**24
# None of these increases a magnitude.
_ACTIVATIONS: tuple[str | None, ...] = (
    None,
    "silu",
    "swish",
    "relu",
    "gelu",
    "gelu_new",
    "gelu_fast",
    "gelu_pytorch_tanh",
)
# Up to `_MARGIN`, this one does not either.
_ACTIVATIONS += ("swigluoai",)
_ACTIVATION_FIELDS = ("hidden_act", "hidden_activation", "activation_function", "mamba_hidden_act")
_MULTIPLIER_PATTERN = re.compile(
    r".*_multipliers?|routed_scaling_factor|num_experts_per_tok|att(n|ention)_factor|attn_scale|mscale.*"
    r"|(llama_4_scaling_)?beta|hc_(mult|count)"
)
_EPSILON_PATTERN = re.compile(r".*norm_eps(ilon)?|hc_eps|query_pre_attn_scalar")
_MIN_EPSILON = 1e-12
# These parameters select experts, describe a layout, are derived from others, or scale an activation on both
# sides of its quantizer.
_AUXILIARY_PATTERN = re.compile(
    r"e_score_correction_bias|expert_bias|sinks|([qkv]|prob)_scale|alpha|g[12]_(alphas(_up)?|scale_c)"
    r"|attn_sink|tid2eid|_hash_indices_table"
    # These enter a softmax or a sigmoid, whose result mixes residual streams or compresses tokens.
    r"|(hc_(\w+_)?)?(base|scale)|(index_kpool_compress_)?ape|position_bias"
    r"|(gemm1|swiglu)_(alpha|beta|limit|clamp_limit)"
    r"|(w13_|w2_)?(input(_global)?_scale(_inv|_2|_quant)?|weight_(shape|zero_point)|qzeros"
    r"|(weight_)?g_idx(_sort_indices)?|(weight_scale(_inv)?|blockscale)_(interleaved|swizzled|shuffled))"
)
_MAX_AUXILIARY_VALUE = 2.0**40
_LAYER_PATTERN = re.compile(r"(.*?\.\d+)(?:\.|$)(.*)")
# No token's state depends on the output head. The bound covers no request with media, and so no encoder.
_IGNORED_MODULE_PATTERN = re.compile(
    r"(^|\.)(lm_head|embed_out|shared_head\.head|visual|(vision|audio)_\w+|multi_modal_projector)(\.|$)"
)


class Bound(NamedTuple):
    """Upper bounds over all inputs."""

    max_value: float
    max_residual: float


@dataclass
class _Layer:
    """The measured parameters of one decoder layer. The keys are module names within the layer."""

    # The L2 norm of each normalization's output.
    norm_outputs: dict[str, float] = field(default_factory=dict)
    matrices: list[tuple[str, MatrixNorms]] = field(default_factory=list)
    embedding_norm: float = 0
    has_layer_norm: bool = False
    # The remaining fields describe a recurrent block. Its state decays by `exp(-rate * time_step)`.
    convolution_gain: float = 0
    min_rate: float = math.inf
    max_rate: float = 0
    max_offset: float = 0

    def get_gain(self, name_pattern: str = "", input_width: float = math.inf) -> float:
        """Bound the output of the matching projections, for an input of L2 norm 1.

        With `input_width`, it bounds each element of the output instead of its L2 norm.
        """
        gains = [
            min(each.frobenius_norm, math.sqrt(input_width) * max(each.max_element, _MIN_EPSILON))
            for name, each in self.matrices
            if re.search(name_pattern, name)
        ]
        if not gains:
            raise UnboundedError(f"a layer has no projection that matches {name_pattern!r}")
        return max(1, _QUANTIZER_GAIN * max(gains))


def is_overflow_excluded(
    model: Any,
    config: Mapping[str, Any],
    logger: logging.Logger,
    *,
    rank_count: int,
    state_dtypes: Collection[Any] = (),
    divides_by_global_scale: bool = False,
) -> bool:
    """Return whether this rank's part of `model` passes, and log why not. All `rank_count` ranks must pass.

    `config` is `hf_text_config.to_dict()`. The engine casts its state to `state_dtypes` with PyTorch.
    """
    try:
        bound = compute_bound(model, config, rank_count, divides_by_global_scale=divides_by_global_scale)
        if not bound.max_value <= _MAX_VALUE:
            raise UnboundedError(f"the bound is {bound.max_value:.1e}, expected at most {_MAX_VALUE:.1e}")
        largest_value = torch.tensor(_MAX_VALUE, device=next(model.parameters()).device)
        for dtype in state_dtypes:
            if not largest_value.to(dtype).float().isfinite():
                raise UnboundedError(f"the state's dtype {dtype} overflows earlier than bfloat16")
    except Exception as error:
        # Any other error, such as a lack of device memory, must not end the engine either.
        logger.warning(
            "kvfence cannot exclude an overflow that this model's quantizers would hide: %s",
            error,
            exc_info=not isinstance(error, UnboundedError),
        )
        return False
    return True


def compute_bound(
    model: Any, config: Mapping[str, Any], rank_count: int = 1, *, divides_by_global_scale: bool = False
) -> Bound:
    """Raise `UnboundedError` for a model that the bound does not cover."""
    check_config(config)
    hidden_size = config.get("hidden_size") or config["n_embd"]
    layers = _measure_layers(model, hidden_size, divides_by_global_scale)
    all_layers = list(layers.values())
    outer_modules = layers.pop("")
    if not layers:
        raise UnboundedError("the model has no decoder layer")
    multiplier = _multiply_fields(config)
    # Gemma multiplies its embeddings by the root of `hidden_size`.
    embedding_norm = sum(each.embedding_norm for each in all_layers) * math.sqrt(hidden_size) * multiplier
    post_norm_input = None
    if config["model_type"] in _POST_NORM_TYPES or config.get("do_layer_norm_before") is False:
        post_norm_input = _MAX_POST_NORM_INPUT
        norm_sum = sum(sum(each.norm_outputs.values()) for each in all_layers)
        if outer_modules.matrices or not rank_count * (embedding_norm + norm_sum) <= post_norm_input:
            raise UnboundedError(f"the input of a layer can exceed {post_norm_input:.1e}")
    bounds = [_bound_attention_and_mlp(each, config, post_norm_input) for each in layers.values()]
    bounds += [
        _bound_delta_rule(each, config)
        if config["model_type"] in _GATED_DELTA_TYPES
        else _bound_recurrent_block(each, config, hidden_size)
        for each in layers.values()
        if each.convolution_gain
    ]
    # Each rank adds at most this sum. A drafter projects the residual stream outside its layers.
    residual = _MARGIN * rank_count * (embedding_norm + sum(each.max_residual for each in bounds))
    if config.get("hc_mult"):
        # vLLM projects the residual streams before it normalizes them. The result enters a sigmoid.
        mixers = [each for layer in layers.values() for name, each in layer.matrices if _is_mixer(name)]
        if not mixers:
            raise UnboundedError("hc_mult is set, but no layer has a matrix that mixes the residual streams")
        residual *= max(1, *(each.frobenius_norm for each in mixers))
    residual *= outer_modules.get_gain() if outer_modules.matrices else 1
    values = [residual, *outer_modules.norm_outputs.values(), *(_MARGIN * each.max_value for each in bounds)]
    # An infinite variance makes the output of an RMSNorm zero, but that of a LayerNorm NaN.
    if any(each.has_layer_norm for each in all_layers):
        values.append(residual * residual)
    return Bound(max(values), residual)


def _is_mixer(module_name: str) -> bool:
    """In vLLM, a decoder layer itself holds the matrices that mix the residual streams."""
    return module_name in ("", "mtp_block") or module_name.endswith("_hc")


def _bound_attention_and_mlp(layer: _Layer, config: Mapping[str, Any], input_norm: float | None) -> Bound:
    """A gated MLP multiplies two projections of its input and projects the product.

    No path through attention, MLA or an expert has more factors.
    """
    if not layer.norm_outputs:
        raise UnboundedError("a layer has no normalization")
    input_norm = max(input_norm or 0, *layer.norm_outputs.values()) * _multiply_fields(config)
    # Latent experts have another projection on each side.
    gain = layer.get_gain() ** (2 if config.get("moe_latent_size") else 1)
    output = (input_norm * gain) ** 2 * gain
    # An attention kernel sums the values before it divides by the sum of their weights.
    value_sum = _MAX_TOKEN_COUNT * input_norm * gain**2
    # An indexer multiplies a normalized key by a query and by a head's weight.
    index_score = (input_norm * gain) ** 2 * input_norm if config.get("index_topk") else 0
    return Bound(max(output, value_sum, index_score), output)


def _bound_delta_rule(layer: _Layer, config: Mapping[str, Any]) -> Bound:
    """Keys and queries have norm 1 and the decay is at most 1, so each token adds at most its value."""
    norm_output, gain = max(layer.norm_outputs.values()) * _multiply_fields(config), layer.get_gain()
    state = _MAX_TOKEN_COUNT * norm_output * gain * layer.convolution_gain
    gate = norm_output * gain**2 + layer.max_offset
    # The output is normalized, gated and projected. A gate of two projections is a sigmoid.
    output = (norm_output * gain) ** 2
    return Bound(max(state, output, _MAX_TOKEN_COUNT * gate * layer.max_rate), output)


def _bound_recurrent_block(layer: _Layer, config: Mapping[str, Any], hidden_size: int) -> Bound:
    """These blocks have up to five factors of the input, so the terms bound single elements."""
    inner_norms = {
        name.rpartition(".")[2]: value for name, value in layer.norm_outputs.items() if "." in name
    }
    input_norm = max(value for name, value in layer.norm_outputs.items() if "." not in name)
    # An upper bound on the root of the block's width, which turns an element's bound into an L2 norm.
    width_root = math.sqrt(max(16 * hidden_size, config.get("mamba_d_ssm") or 0))
    projected = input_norm * layer.get_gain("in_proj", hidden_size) * _multiply_fields(config, "ssm_")
    convolved = projected * layer.convolution_gain
    time_step = projected + layer.max_offset
    normalized = inner_norms.get("norm")
    if config["model_type"] == "lfm2":
        state = convolved * projected
    elif config["model_type"].startswith("qwen3_"):
        # The delta rule normalizes its keys and queries, so each token adds at most its value.
        state = _MAX_TOKEN_COUNT * convolved * width_root
        normalized = inner_norms["norm"] * projected
    else:
        selector = convolved
        if any("x_proj" in name for name, _ in layer.matrices):
            selector = convolved * width_root * layer.get_gain("x_proj")
            if {"dt_layernorm", "b_layernorm", "c_layernorm"} <= inner_norms.keys():
                selector = max(inner_norms.values())
            time_step = selector * layer.get_gain("dt_proj")
        # The sum of all time steps, each with the decay since then.
        time_sum = min(_MAX_TOKEN_COUNT * time_step, time_step + 1 / max(layer.min_rate, _MIN_EPSILON))
        state_size = next(filter(None, map(config.get, ("mamba_d_state", "ssm_state_size", "state_size"))))
        state = convolved * (state_size * selector**2 * time_sum + layer.max_offset)
    gated = state * projected
    output = (normalized or gated * width_root) * layer.get_gain("out_proj") * _multiply_fields(config)
    return Bound(max(gated, output, _MAX_TOKEN_COUNT * time_step * layer.max_rate), output)


def _measure_layers(model: Any, hidden_size: int, divides_by_global_scale: bool) -> dict[str, _Layer]:
    """The key `""` has the modules outside the decoder layers."""
    layers: dict[str, _Layer] = defaultdict(_Layer, {"": _Layer()})
    for path, module in model.named_modules():
        if _IGNORED_MODULE_PATTERN.search(path):
            continue
        layer_path, name = match.groups() if (match := _LAYER_PATTERN.fullmatch(path)) else ("", path)
        try:
            _check_matrix_is_visible(module)
            if parameters := read_parameters(module):
                layer, class_name = layers[layer_path], type(module).__name__
                if "Norm" in class_name:
                    layer.norm_outputs[name] = _take_norm_output(parameters, hidden_size)
                    # An indexer normalizes one projection, whose square `index_score` covers.
                    layer.has_layer_norm |= "LayerNorm" in class_name and "indexer" not in name
                _take_recurrent_parameters(layer, name, parameters)
                matrices = take_matrices(parameters, divides_by_global_scale=divides_by_global_scale)
                if "Embedding" in class_name:
                    layer.embedding_norm += sum(each.frobenius_norm for each in matrices)
                else:
                    layer.matrices += [(name, each) for each in matrices]
                _check_auxiliary_parameters(parameters)
        except UnboundedError as error:
            raise UnboundedError(f"in {path}, {error}") from None
    for path, layer in layers.items():
        if layer.max_offset and not layer.convolution_gain:
            raise UnboundedError(f"the recurrent block of {path} has no convolution")
    return layers


def _take_norm_output(parameters: dict[str, Any], hidden_size: int) -> float:
    tensors = [parameters.pop(name) for name in ("weight", "bias") if name in parameters]
    width = max(hidden_size, *(each.numel() for each in tensors), 0)
    # Gemma and Qwen3-Next add 1 to the weight.
    return math.sqrt(width) * (1 + sum(map(get_max_magnitude, tensors)))


def _take_recurrent_parameters(layer: _Layer, module_name: str, parameters: dict[str, Any]) -> None:
    prefix = "" if re.search(r"\.conv(1d)?$", module_name) else "conv_"
    if (weight := parameters.get(f"{prefix}weight")) is not None:
        if weight.element_size() == 1 or not weight.is_floating_point() or not weight.numel():
            raise UnboundedError("the convolution is quantized or packed")
        tensors = [
            parameters.pop(prefix + name) for name in ("weight", "bias") if prefix + name in parameters
        ]
        # Each channel has its own kernel, along the last dimension.
        layer.convolution_gain = 1 + weight.shape[-1] * sum(map(get_max_magnitude, tensors))
    for name in parameters.keys() & {"A", "A_log"}:
        values = parameters.pop(name).detach().double().cpu()
        rates = values.exp() if name == "A_log" else -values
        if not (rates >= 0).all():
            raise UnboundedError(f"{name} lets the state grow")
        layer.min_rate, layer.max_rate = float(rates.min()), float(rates.max())
    for name in parameters.keys() & {"D", "dt_bias"}:
        layer.max_offset = max(layer.max_offset, 1 + get_max_magnitude(parameters.pop(name)))


def _check_matrix_is_visible(module: Any) -> None:
    """Some kernels move a projection's weights into an object of their own."""
    is_projection = getattr(module, "quant_method", None) and "Attention" not in type(module).__name__
    if not is_projection or isinstance(vars(module).get("weight"), torch.Tensor):
        return
    if not any("weight" in name for name, _ in module.named_parameters()):
        raise UnboundedError("a kernel holds the weights")


def _check_auxiliary_parameters(parameters: Mapping[str, Any]) -> None:
    for name, tensor in parameters.items():
        if not _AUXILIARY_PATTERN.fullmatch(name):
            raise UnboundedError(f"the effect of the parameter {name} is not known")
        if tensor.is_floating_point() and (value := get_max_magnitude(tensor)) > _MAX_AUXILIARY_VALUE:
            raise UnboundedError(f"{name} holds {value:.1e}, expected at most {_MAX_AUXILIARY_VALUE:.1e}")


def check_config(config: Mapping[str, Any]) -> None:
    """Raise `UnboundedError` if the bound covers no model with this configuration, whatever its weights."""
    if config.get("model_type") not in BOUNDED_TYPES:
        raise UnboundedError(f"the layers of model_type {config.get('model_type')!r} are not known")
    if config.get("ple_layer_ids"):
        raise UnboundedError("the n-gram embeddings of ple_layer_ids enter a layer without a normalization")
    if config.get("attn_res_block_size") or config.get("routed_expert_hidden_size"):
        raise UnboundedError("the effect of attn_res_block_size and routed_expert_hidden_size is not known")
    for name in _ACTIVATION_FIELDS:
        if config.get(name) not in _ACTIVATIONS:
            raise UnboundedError(f"the effect of {name} {config[name]!r} is not known")
    for name, value in _iterate_numbers(config):
        if _EPSILON_PATTERN.fullmatch(name) and not value >= _MIN_EPSILON:
            raise UnboundedError(f"{name} is {value}, expected at least {_MIN_EPSILON}")


def _multiply_fields(config: Mapping[str, Any], prefix: str = "") -> float:
    """Bound the product of the constant factors on any path."""
    return math.prod(
        max(1, abs(value))
        for name, value in _iterate_numbers(config)
        if name.startswith(prefix) and _MULTIPLIER_PATTERN.fullmatch(name)
    )


def _iterate_numbers(value: object, name: str = "") -> Iterator[tuple[str, float]]:
    if isinstance(value, Mapping):
        for key, each in value.items():
            yield from _iterate_numbers(each, str(key))
    elif isinstance(value, list | tuple):
        for each in value:
            yield from _iterate_numbers(each, name)
    elif isinstance(value, int | float):
        yield name, value
