"""Upper bounds on the norms of a loaded weight matrix, in the number formats of vLLM and SGLang.

Kernels transpose, pad and shuffle weights and scales. No bound here depends on the order of the elements.
"""

import math
import re
from collections.abc import Mapping
from typing import Any, NamedTuple

import torch

# The names of a matrix. Its scales and its bias have the same prefix. vLLM's MLA derives the `W_` ones.
_MATRIX_PATTERN = re.compile(
    r"(w13_|w2_)?(weight|weight_packed|qweight)|(gate_up|up|down)_proj|W_UK_T|W_UV"
    r"|(hc_(\w+_)?)?fn|index_kpool_compress_gate"
)
_SCALE_SUFFIXES = ("weight_scale", "weight_scale_inv", "scales")
# Limits the temporary memory on a device that the KV cache has already filled.
_CHUNK_ELEMENTS = 1 << 24
_FLOAT4_DTYPE = "torch.float4_e2m1fn_x2"
_MAX_FLOAT4 = 6
# Covers an 8-bit integer minus its zero point, and narrower integers that share a byte.
_MAX_PACKED_BYTE = 256


class UnboundedError(Exception):
    """No bound excludes an overflow. The message names the cause."""


class MatrixNorms(NamedTuple):
    """Bounds on a dequantized matrix, with its bias. For experts, they hold for each expert."""

    frobenius_norm: float
    max_element: float


def get_max_magnitude(tensor: Any) -> float:
    """Return the largest absolute value. NaN counts as infinity."""
    return _measure_floats(tensor.detach().reshape(1, -1)).max_element


def read_parameters(module: Any) -> dict[str, Any]:
    """Return the parameters of `module` itself, with a 16-bit weight that vLLM has moved into oneDNN."""
    parameters = dict(module.named_parameters(recurse=False))
    if isinstance(weight := vars(module).get("weight"), torch.Tensor):
        # vLLM fuses two projections of an indexer into a weight that is no parameter.
        parameters["weight"] = weight
    if hasattr(module, "cpu_linear") and "weight" in parameters and not module.weight.numel():
        # The product with the identity matrix is the transposed weight.
        width = getattr(module, "input_size_per_partition", module.input_size)
        identity = torch.eye(width, dtype=module.params_dtype)
        parameters["weight"] = module.cpu_linear(identity, module.weight, None)
    return parameters


def take_matrices(parameters: dict[str, Any], *, divides_by_global_scale: bool) -> list[MatrixNorms]:
    """Measure the matrices among one module's `parameters`, and remove each entry that the result covers."""
    results = []
    for name in [each for each in parameters if _MATRIX_PATTERN.fullmatch(each)]:
        matrix = parameters.pop(name).detach()
        if matrix.dim() < 2 or not matrix.numel() or matrix.is_meta:
            raise UnboundedError(f"a kernel holds the values of {name}")
        prefix = name[: name.index("_") + 1] if name.startswith(("w13_", "w2_")) else ""
        scales = _take_entries(parameters, prefix, *_SCALE_SUFFIXES, "weight_scale_2", "weight_global_scale")
        is_experts = bool(prefix) or name.endswith("_proj")
        norms = _measure_scaled_matrix(matrix, scales, is_experts, divides_by_global_scale or is_experts)
        biases = _take_entries(parameters, prefix, "bias", "weight_bias", f"{name}_bias")
        bias_norm = sum(math.sqrt(each.numel()) * get_max_magnitude(each) for each in biases.values())
        results.append(MatrixNorms(*(each + bias_norm for each in norms)))
    return results


def _take_entries(parameters: dict[str, Any], prefix: str, *suffixes: str) -> dict[str, Any]:
    return {each: parameters.pop(prefix + each).detach() for each in suffixes if prefix + each in parameters}


def _measure_scaled_matrix(
    matrix: Any, scales: Mapping[str, Any], is_experts: bool, divides_by_global_scale: bool
) -> MatrixNorms:
    block_scales = [scales[each] for each in _SCALE_SUFFIXES if each in scales]
    is_nvfp4 = len(block_scales) < len(scales)
    is_packed = not matrix.is_floating_point() or str(matrix.dtype) == _FLOAT4_DTYPE
    if len(block_scales) > 1 or ((is_packed or matrix.element_size() == 1) and not block_scales):
        raise UnboundedError(f"a matrix of {matrix.dtype} has the scales {sorted(scales)}")
    matrices = matrix.unbind() if is_experts else [matrix]
    if not is_packed:
        norms = MatrixNorms(*map(max, zip(*map(_measure_floats, matrices), strict=True)))
    elif is_nvfp4:
        norms = MatrixNorms(_MAX_FLOAT4 * math.sqrt(2 * matrices[0].nbytes), _MAX_FLOAT4)
    else:
        norms = MatrixNorms(_MAX_PACKED_BYTE * math.sqrt(matrices[0].nbytes), _MAX_PACKED_BYTE)
    factor = math.prod(_get_max_block_scale(each, is_nvfp4) for each in block_scales)
    # Some kernels fold an activation scale into these in place, so a value below 1 proves nothing.
    if "weight_scale_2" in scales:
        factor *= max(1, get_max_magnitude(scales["weight_scale_2"]))
    if (scale := scales.get("weight_global_scale")) is not None:
        factor *= max(1, get_max_magnitude(1 / scale if divides_by_global_scale else scale))
    return MatrixNorms(*(each * factor if math.isfinite(each + factor) else math.inf for each in norms))


def _get_max_block_scale(scales: Any, is_nvfp4: bool) -> float:
    if not scales.numel():
        raise UnboundedError("a kernel holds the scales of a matrix")
    if not scales.is_floating_point():
        # Each byte is one scale. DeepGEMM packs four into an int32.
        scale_bytes = scales.flatten().contiguous().view(torch.uint8)
        scales = scale_bytes.view(torch.float8_e4m3fn if is_nvfp4 else torch.float8_e8m0fnu)
    return get_max_magnitude(scales)


def _measure_floats(matrix: Any) -> MatrixNorms:
    if not matrix.numel():
        return MatrixNorms(0, 0)
    chunk_norms = []
    for chunk in matrix.split(max(1, _CHUNK_ELEMENTS // matrix[0].numel())):
        values = chunk.float()
        # One float32 sum of a whole chunk would lose its later terms.
        row_norms = torch.linalg.vector_norm(values, dim=-1)
        chunk_norms.append(torch.stack([row_norms.square().sum(), values.abs().amax()]))
    squares, maxima = torch.stack(chunk_norms).nan_to_num(math.inf, math.inf).T.tolist()
    return MatrixNorms(math.sqrt(sum(squares)), max(maxima))
