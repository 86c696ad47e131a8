"""The bound against the values that transformers computes, and against each number format."""

import logging
import math
import re

import pytest

pytest.importorskip("transformers")

import torch
from model_families import create_text_model, has_implementation
from models import FIELDS_BY_MODEL_TYPE, create_model
from torch.utils._python_dispatch import TorchDispatchMode

from kvfence.adapters.allowlist import MODEL_TYPES
from kvfence.adapters.overflow_bound import BOUNDED_TYPES, compute_bound, is_overflow_excluded
from kvfence.adapters.weight_norms import UnboundedError, take_matrices

TOKENS = torch.arange(1, 25)[None]
FLOAT8 = torch.float8_e4m3fn


def create_small_model(model_type="llama", **fields):
    if model_type not in MODEL_TYPES:
        return create_text_model(model_type, initializer_range=0.02, ple_layer_ids=[], **fields)
    return create_model(model_type, **FIELDS_BY_MODEL_TYPE.get(model_type, {}) | fields)


def is_covered(model, **options):
    config = model.config.to_dict()
    return is_overflow_excluded(model, config, logging.getLogger(__name__), rank_count=1, **options)


class ProductRecorder(TorchDispatchMode):
    """Records the largest result of a matrix product or a convolution."""

    max_value = 0.0

    def __torch_dispatch__(self, operator, types, arguments=(), keywords=None):
        result = operator(*arguments, **keywords or {})
        if operator.overloadpacket.__name__.endswith(("mm", "convolution")):
            self.max_value = max(self.max_value, float(result.abs().max().nan_to_num(math.inf)))
        return result


@pytest.mark.parametrize(
    ("model_type", "fields"),
    [
        *((each, {}) for each in sorted(BOUNDED_TYPES) if has_implementation(each)),
        ("nemotron_h", {"moe_latent_size": 16}),
    ],
    ids=str,
)
def test_model_just_within_the_bound_stays_finite(model_type, fields):
    """Equal positive weights align all terms. With a missing factor, the model would overflow."""
    model = create_small_model(model_type, **fields)
    model.get_input_embeddings().weight.data.abs_()
    assert is_covered(model)
    # A LayerNorm would map equal embeddings to zero.
    parameters = [each.data for name, each in model.named_parameters() if not re.search("A_log|embed", name)]

    def fill_parameters(exponent):
        for each in parameters:
            each.fill_(2.0**exponent)

    low, high = -8, 40
    while high - low > 1:
        fill_parameters(middle := (low + high) // 2)
        low, high = (middle, high) if is_covered(model) else (low, middle)
    fill_parameters(low)
    with torch.no_grad(), ProductRecorder() as recorder:
        state = model(TOKENS, use_cache=False, output_hidden_states=True).hidden_states[-1]
    assert state.isfinite().all()
    assert 0 < recorder.max_value <= compute_bound(model, model.config.to_dict()).max_value


@pytest.mark.parametrize("value", [1e38, math.nan])
@pytest.mark.parametrize(
    "model_type",
    ["gpt2", "gpt_oss", "deepseek_v3", "granitemoehybrid", "jamba", "lfm2", "qwen3_5_text", "glm5_next_text"],
)
def test_one_extreme_element_of_any_parameter_is_not_covered(model_type, value):
    model = create_small_model(model_type, tie_word_embeddings=False)
    covered_names = []
    for name, parameter in model.named_parameters():
        elements = parameter.data.view(-1)
        original, elements[-1] = float(elements[-1]), value
        covered_names += [name] if is_covered(model) else []
        elements[-1] = original
    assert covered_names == (["lm_head.weight"] if model_type in MODEL_TYPES else [])
    assert is_covered(model)


def quantize_tokens(module, inputs):
    """An FP8 quantizer with a scale for each token. As in vLLM's kernel, the clamp drops NaN."""
    scale = inputs[0].nan_to_num(0).abs().amax(-1, keepdim=True).clamp(min=1e-10) / 448
    return (inputs[0] / scale).nan_to_num(448).clamp(-448, 448).to(FLOAT8).float() * scale


@pytest.mark.parametrize(
    ("model_type", "names", "value"),
    [
        ("llama", ["self_attn.v_proj"], 3e38),
        ("llama", ["input_layernorm", "self_attn.v_proj"], 1e19),
        ("granitemoehybrid", ["mamba.in_proj"], 3e38),
    ],
)
def test_model_whose_quantizer_hides_an_overflow_is_not_covered(model_type, names, value):
    """Only the last token has channel 0, which overflows. The prefix is then finite but wrong."""
    model = create_small_model(model_type, attn_implementation="eager")
    layer, embeddings = model.model.layers[0], model.get_input_embeddings().weight.data
    embeddings[:, 0] = 0
    embeddings[TOKENS[0, -1], 0] = 1
    for weight in (layer.get_submodule(name).weight.data for name in names):
        weight[..., 0] = value
    for module in model.modules():
        if isinstance(module, torch.nn.Linear):
            module.register_forward_pre_hook(quantize_tokens)
    with torch.no_grad():
        alone, in_prompt = (model(each, use_cache=False).logits[0, :20] for each in (TOKENS[:, :20], TOKENS))
    assert in_prompt.isfinite().all()
    assert not torch.allclose(alone, in_prompt, atol=0.01)
    assert not is_covered(model)


@pytest.mark.parametrize("model_type", ["llama", "deepseek_v3", "nemotron_h", "qwen3_next"])
def test_fp8_model_is_covered_unless_a_scale_is_extreme(model_type):
    model = create_small_model(model_type)
    modules = [each for each in model.model.modules() if isinstance(each, torch.nn.Linear)]
    for module in modules:
        scale = module.weight.data.abs().amax(-1, keepdim=True) / 448
        module.weight = torch.nn.Parameter((module.weight.data / scale).to(FLOAT8), requires_grad=False)
        module.weight_scale = torch.nn.Parameter(scale)
    assert is_covered(model)
    modules[-1].weight_scale.data[0] = 1e30
    assert not is_covered(model)


def test_matrices_that_vllm_derives_for_mla_are_measured():
    model = create_small_model("deepseek_v3")
    attention = model.model.layers[0].self_attn
    attention.W_UK_T, attention.W_UV = (torch.nn.Parameter(torch.ones(4, 8, 16)) for _ in range(2))
    assert is_covered(model)
    attention.W_UV.data[3, 0, 0] = 1e30
    assert not is_covered(model)


def test_weight_in_a_cpu_kernel_is_measured_through_the_kernel():
    model = create_small_model()
    module = model.model.layers[0].mlp.up_proj
    weight, module.weight = module.weight.data, torch.nn.Parameter(torch.empty(0))
    module.input_size, module.params_dtype = weight.shape[1], weight.dtype
    module.cpu_linear = lambda inputs, _, bias: torch.nn.functional.linear(inputs, weight, bias)
    assert is_covered(model)
    weight[-1, -1] = 1e30
    assert not is_covered(model)


def create_bytes(value, dtype=torch.uint8):
    return torch.full((8, 16), value, dtype=torch.uint8).view(dtype)


@pytest.mark.parametrize(
    ("parameters", "element", "element_count"),
    [
        (
            {"weight": torch.full((8, 16), -448).to(FLOAT8), "weight_scale_inv": torch.tensor([1, 2.0])},
            896,
            128,
        ),
        (
            {"weight": create_bytes(0x7E, FLOAT8), "weight_scale": create_bytes(137, torch.int32)},
            448 << 10,
            128,
        ),
        ({"weight": create_bytes(0x80, torch.int8), "weight_scale": torch.tensor(3.0)}, 384, 128),
        ({"qweight": create_bytes(0xFF, torch.int32), "scales": torch.tensor([3.0])}, 45, 256),
        ({"w2_weight": create_bytes(0x77)[None], "w2_weight_scale": create_bytes(137)}, 6 << 10, 256),
        (
            {
                "weight": create_bytes(0x77),
                "weight_scale": create_bytes(0x7E),
                "weight_scale_2": torch.tensor(2.0),
            },
            6 * 448 * 2,
            256,
        ),
        (
            {"weight": create_bytes(0x77), "weight_scale": create_bytes(0x7E, FLOAT8)}
            | {"weight_global_scale": torch.tensor(0.25)},
            6 * 448 * 4,
            256,
        ),
    ],
    ids=["fp8", "ue8m0", "int8", "int4", "mxfp4", "nvfp4", "nvfp4_divisor"],
)
def test_norms_cover_the_dequantized_matrix(parameters, element, element_count):
    remaining = dict(parameters)
    (norms,) = take_matrices(remaining, divides_by_global_scale=True)
    assert not remaining
    assert element <= norms.max_element <= 64 * element
    assert 0.999 <= norms.frobenius_norm / (element * math.sqrt(element_count)) <= 64


@pytest.mark.parametrize(
    "parameters",
    [
        {"weight": torch.empty(0)},
        {"weight": create_bytes(1, FLOAT8)},
        {"weight": create_bytes(1), "weight_scale": torch.empty(0)},
        {"weight": create_bytes(1), "weight_scale": torch.ones(1), "scales": torch.ones(1)},
    ],
)
def test_matrix_of_an_unknown_format_is_not_covered(parameters):
    with pytest.raises(UnboundedError):
        take_matrices(dict(parameters), divides_by_global_scale=False)


def hide_weight(model):
    module = model.model.layers[0].mlp.up_proj
    module.weight, module.quant_method = None, object()


@pytest.mark.parametrize(
    ("change_model", "cause"),
    [
        (lambda model: model.model.register_parameter("gain", torch.nn.Parameter(torch.ones(1))), "gain"),
        (lambda model: setattr(model.config, "hidden_act", "relu2"), "hidden_act"),
        (lambda model: setattr(model.config, "rms_norm_eps", 0.0), "rms_norm_eps"),
        (lambda model: setattr(model.config, "attention_multiplier", 1e30), "the bound is"),
        (lambda model: setattr(type(model.config), "model_type", "new"), "model_type"),
        (lambda model: setattr(model.model, "layers", None), "no decoder layer"),
        (hide_weight, "a kernel holds the weights"),
    ],
)
def test_bound_fails_closed_and_logs_the_cause(change_model, cause, caplog, monkeypatch):
    model = create_small_model()
    monkeypatch.setattr(type(model.config), "model_type", "llama")
    change_model(model)
    assert not is_covered(model)
    assert cause in caplog.text


def test_state_dtype_must_saturate_or_have_the_range_of_bfloat16():
    dtypes = [torch.bfloat16, FLOAT8, torch.float8_e5m2, torch.float16]
    model = create_small_model()
    assert [is_covered(model, state_dtypes=[each]) for each in dtypes] == [True, True, False, False]
