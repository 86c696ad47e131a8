"""Changes of a model that resemble the original."""

import copy
import functools
import inspect
from types import SimpleNamespace

import numpy as np
import pytest
from test_transformers import TOKENS, create_cache, create_model, torch

# isort: split
from transformers import AttentionInterface, AttentionMaskInterface, DynamicLayer
from transformers.models.llama import modeling_llama
from transformers.utils import can_return_tuple


@pytest.mark.parametrize(
    "create_fields",
    [
        lambda: {"forward": torch.zeros_like, "_hf_hook": SimpleNamespace()},
        lambda: {"forward": torch.compile(lambda state: 3 * state, backend="eager")},
        lambda: {"act_fn": lambda state: 3 * state},
    ],
    ids=["accelerate", "compiled", "function"],
)
def test_patch_is_refused(client, tenant, create_fields):
    model = create_model()
    vars(model.model.layers[0].mlp).update(create_fields())
    with pytest.raises(ValueError, match="refuses"):
        create_cache(client, tenant, model)


def test_sliced_parameter_is_a_change(client, tenant):
    model = create_model()
    cache = create_cache(client, tenant, model)
    model.lm_head.weight = torch.nn.Parameter(model.lm_head.weight[:8])
    with pytest.raises(ValueError, match="the model changed"):
        cache.prefill([1, 2])


def test_each_kernel_selection_has_its_own_identity(client, tenant):
    model = create_model()
    identities = {create_cache(client, tenant, model).identity}
    attention = torch.nn.attention
    with attention.sdpa_kernel(attention.SDPBackend.MATH):
        identities.add(create_cache(client, tenant, model).identity)
    with torch.backends.mkldnn.flags(False, allow_tf32=None):
        identities.add(create_cache(client, tenant, model).identity)
    model.model.norm.forward = torch.compile(model.model.norm.forward, backend="eager")
    identities.add(create_cache(client, tenant, model).identity)
    assert len(identities) == 4


def test_uncounted_write_of_one_element_is_a_change(client, tenant):
    model = create_model()
    cache = create_cache(client, tenant, model)
    model.model.embed_tokens.weight.data[-1, -1] += 1
    with pytest.raises(ValueError, match="the model changed"):
        cache.prefill([1, 2])


@pytest.mark.parametrize(
    "decorate",
    [torch.no_grad(), lambda function: torch.compile(function, backend="eager"), can_return_tuple],
    ids=["no_grad", "compile", "transformers"],
)
def test_decorated_patch_of_a_class_is_refused(client, tenant, monkeypatch, decorate):
    model = create_model()
    norm_class = type(model.model.norm)
    patch = functools.wraps(norm_class.forward)(lambda _, state: state)
    monkeypatch.setattr(norm_class, "forward", decorate(patch))
    with pytest.raises(ValueError, match="patched by such a package"):
        create_cache(client, tenant, model)


def test_forward_of_another_class_changes_the_identity(client, tenant, monkeypatch):
    model = create_model()
    identity = create_cache(client, tenant, model).identity
    monkeypatch.setattr(type(model.model.norm), "forward", torch.nn.Identity.forward)
    assert create_cache(client, tenant, model).identity != identity


def test_compiled_models_share_an_identity(client, tenant):
    identities = set()
    for model in (create_model(), create_model()):
        model.lm_head = torch.compile(model.lm_head, backend="eager")
        identities.add(create_cache(client, tenant, torch.compile(model, backend="eager")).identity)
    assert len(identities) == 1


def test_tensor_attribute_is_guarded_and_in_the_identity(client, tenant):
    model = create_model()
    norm = model.model.layers[0].input_layernorm
    norm.variance_epsilon = torch.tensor(1e-6)
    cache = create_cache(client, tenant, model)
    cache.prefill([1, 2])
    norm.variance_epsilon += 1
    assert create_cache(client, tenant, model).identity != cache.identity
    with pytest.raises(ValueError, match="the model changed"):
        cache.prefill([1, 2])


def test_replaced_configuration_of_a_module_is_a_change(client, tenant):
    model = create_model()
    cache = create_cache(client, tenant, model)
    model.model.config = copy.deepcopy(model.config)
    model.model.config.rms_norm_eps = 0.5
    assert create_cache(client, tenant, model).identity != cache.identity
    with pytest.raises(ValueError, match="the model changed"):
        cache.prefill([1, 2])


def test_patched_call_method_is_refused(client, tenant, monkeypatch):
    model = create_model()
    monkeypatch.setattr(type(model.model.norm), "__call__", lambda _, state: state)
    with pytest.raises(ValueError, match="patched by such a package"):
        create_cache(client, tenant, model)


@pytest.mark.parametrize("name", ["norm", "rotary_emb"], ids=["plain", "decorated"])
def test_code_replaced_in_place_is_guarded_and_in_the_identity(client, tenant, monkeypatch, name):
    model = create_model()
    cache = create_cache(client, tenant, model)
    forward = inspect.unwrap(type(getattr(model.model, name)).forward)
    code = forward.__code__
    monkeypatch.setattr(forward, "__code__", code.replace(co_filename="other.py", co_firstlineno=1))
    assert create_cache(client, tenant, model).identity == cache.identity
    cache.prefill([1, 2])
    names = tuple({"rsqrt": "sqrt", "sin": "tanh"}.get(each, each) for each in code.co_names)
    monkeypatch.setattr(forward, "__code__", code.replace(co_names=names))
    assert create_cache(client, tenant, model).identity != cache.identity
    with pytest.raises(ValueError, match="the model changed"):
        cache.prefill([1, 2])


def test_replaced_default_argument_is_guarded_and_in_the_identity(client, tenant, monkeypatch):
    model = create_model()
    cache = create_cache(client, tenant, model)
    monkeypatch.setattr(inspect.unwrap(type(model.model.norm).forward), "__defaults__", (0.5,))
    assert create_cache(client, tenant, model).identity != cache.identity
    with pytest.raises(ValueError, match="the model changed"):
        cache.prefill([1, 2])


@pytest.mark.parametrize(
    "values",
    [
        (np.int64(1), np.int64(3)),
        (np.float32(0.125), np.float32(0.25)),
        (np.zeros(2000), np.eye(1, 2000, 1000)[0]),
        ([1, np.int64(1)], [1, np.int64(3)]),
        ({"factor": 1}, {"factor": 2}),
        ({1}, {2}),
        (torch.float16, torch.float32),
    ],
    ids=["integer", "float", "array", "list", "dict", "set", "dtype"],
)
def test_attribute_of_any_accepted_type_is_guarded_and_in_the_identity(client, tenant, values):
    model = create_model()
    model.model.norm.setting = values[0]
    cache = create_cache(client, tenant, model)
    model.model.norm.setting = copy.deepcopy(values[0])
    assert create_cache(client, tenant, model).identity == cache.identity
    cache.prefill([1, 2])
    model.model.norm.setting = values[1]
    assert create_cache(client, tenant, model).identity != cache.identity
    with pytest.raises(ValueError, match="the model changed"):
        cache.prefill([1, 2])


def test_attribute_of_an_unknown_type_is_refused(client, tenant):
    model = create_model()
    model.model.norm.setting = SimpleNamespace(factor=1)
    with pytest.raises(ValueError, match=r"RMSNorm\.setting"):
        create_cache(client, tenant, model)


@pytest.mark.parametrize(
    "function",
    [
        torch.nn.LeakyReLU(0.5).forward,
        torch.ones(1).mul,
        functools.partial(torch.mul, other=torch.ones(1)),
        torch.no_grad()(torch.nn.LeakyReLU(0.5).forward),
        torch.no_grad()(functools.partial(torch.nn.functional.leaky_relu, negative_slope=0.5)),
        functools.partial(torch.nn.PReLU()),
    ],
    ids=["module", "tensor", "partial", "wrapped_method", "wrapped_partial", "parameters"],
)
def test_function_attribute_with_state_is_refused(client, tenant, function):
    model = create_model()
    vars(model.model.layers[0].mlp)["act_fn"] = function
    with pytest.raises(ValueError, match=r"MLP\.act_fn"):
        create_cache(client, tenant, model)


@pytest.mark.parametrize("dtype", [torch.qint8, torch.float16])
def test_dynamic_quantization_is_refused(client, tenant, dtype):
    model = torch.ao.quantization.quantize_dynamic(create_model(), {torch.nn.Linear}, dtype=dtype).eval()
    with pytest.raises(ValueError, match=r"quantized by torch\.ao"):
        create_cache(client, tenant, model)


@pytest.mark.parametrize("activation", [torch.nn.ReLU().eval(), torch.relu], ids=["module", "function"])
def test_traced_activation_is_refused(client, tenant, activation):
    model = create_model()
    del model.model.layers[0].mlp.act_fn
    model.model.layers[0].mlp.act_fn = torch.jit.trace(activation, torch.ones(1))
    with pytest.raises(ValueError, match="refuses"):
        create_cache(client, tenant, model)


def test_positions_of_a_shared_module_are_in_the_identity(client, tenant):
    model, identities = create_model(), set()
    activations = [layer.mlp.act_fn for layer in model.model.layers]
    for activation in activations[:2]:
        model.model.norm.activation = activation
        identities.add(create_cache(client, tenant, model).identity)
    assert len(identities) == 2


def test_settings_of_an_autocast_decorator_are_in_the_identity(client, tenant, monkeypatch):
    model, identities = create_model(), set()
    mlp_class = type(model.model.layers[0].mlp)
    forward = mlp_class.forward
    for is_enabled in (False, True, True):
        monkeypatch.setattr(mlp_class, "forward", torch.autocast("cpu", enabled=is_enabled)(forward))
        identities.add(create_cache(client, tenant, model).identity)
    assert len(identities) == 2


@pytest.mark.parametrize("interface", [AttentionInterface, AttentionMaskInterface])
def test_registered_attention_function_is_a_change_and_is_refused(client, tenant, monkeypatch, interface):
    model = create_model()
    cache = create_cache(client, tenant, model)
    monkeypatch.setitem(interface._global_mapping, model.config._attn_implementation, lambda: None)
    with pytest.raises(ValueError, match="the model changed"):
        cache.prefill([1, 2])
    with pytest.raises(ValueError, match="refuses"):
        create_cache(client, tenant, model)


def test_saving_the_model_is_no_change(client, tenant, tmp_path):
    model = create_model()
    cache = create_cache(client, tenant, model)
    tokens = [1] * (cache.identity.block_tokens + 1)
    assert cache.store(cache.prefill(tokens)) == 1
    model.save_pretrained(tmp_path)
    assert cache.prefill(tokens).restored_blocks == 1
    model.config.dtype = torch.float16
    with pytest.raises(ValueError, match="the model changed"):
        cache.prefill(tokens)


def test_activation_quantizer_is_refused(client, tenant):
    model = create_model()
    attention, quantized = model.model.layers[0].self_attn, torch.ao.nn.quantized
    quantizer = quantized.Quantize(0.1, 0, torch.qint8)
    attention.o_proj = torch.nn.Sequential(quantizer, quantized.DeQuantize(), attention.o_proj).eval()
    with pytest.raises(ValueError, match="may quantize activations"):
        create_cache(client, tenant, model)


def double_input(function):
    return functools.wraps(function)(lambda state, *rest, **options: function(2 * state, *rest, **options))


def double_cached_keys(update):
    return lambda layer, keys, *rest, **options: update(layer, 2 * keys, *rest, **options)


CALLED_FUNCTIONS = {
    "model_helper": (modeling_llama, "apply_rotary_pos_emb", double_input),
    "nested_helper": (modeling_llama, "rotate_half", lambda _: torch.neg),
    "other_builtin": (torch.nn.functional, "silu", lambda _: torch.tanh),
    "torch_function": (torch, "rsqrt", double_input),
    "inherited_tensor_method": (torch.Tensor, "cos", lambda _: torch.Tensor.sin),
    "cache_method": (DynamicLayer, "update", double_cached_keys),
    "bytecode": (modeling_llama.rotate_half, "__code__", lambda _: (lambda x: -x).__code__),
}


@pytest.mark.parametrize(("owner", "name", "create_patch"), CALLED_FUNCTIONS.values(), ids=CALLED_FUNCTIONS)
def test_patch_of_a_called_function_shares_no_state(client, tenant, owner, name, create_patch):
    model = create_model()
    cache = create_cache(client, tenant, model)
    original = cache.prefill(TOKENS)
    assert cache.store(original) == 4
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(owner, name, create_patch(getattr(owner, name)))
        with pytest.raises(ValueError, match="the model changed"):
            cache.prefill(TOKENS)
        patched = create_cache(client, tenant, model, verified_model_type="llama").prefill(TOKENS)
    assert patched.restored_blocks == 0
    assert not torch.equal(patched.logits, original.logits)
    assert create_cache(client, tenant, model).prefill(TOKENS).restored_blocks == 4


def test_compilation_and_generation_with_another_model_change_no_identity(client, tenant):
    model = create_model()
    cache = create_cache(client, tenant, model)
    torch.compile(create_model(), backend="eager")(torch.tensor([[1, 2]]))
    create_model().generate(torch.tensor([[1, 2]]), max_new_tokens=2)
    assert cache.store(cache.prefill(TOKENS)) == 4
    assert create_cache(client, tenant, model).identity == cache.identity
