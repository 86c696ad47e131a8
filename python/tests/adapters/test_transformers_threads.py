"""A second thread uses or changes the model between the two checks of a prefill."""

import contextlib
import copy
import gc
import pickle
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor
from types import MethodType
from unittest import mock

import pytest
from test_transformers import FIELDS_BY_MODEL_TYPE, TOKENS, create_cache, create_model, torch

# isort: split
from kvfence.adapters import transformers as adapter

TIMEOUT_SECONDS = 120


def create_dropout_model():
    return create_model(attention_dropout=0.5)


@contextlib.contextmanager
def enter_in_thread(context):
    with ThreadPoolExecutor(1) as executor:
        executor.submit(context.__enter__).result()
        try:
            yield
        finally:
            executor.submit(context.__exit__, None, None, None).result()


def prefill_during_change(cache, create_context):
    """Keep a second thread in `create_context()` during each forward pass."""
    run_model = cache._run_model

    def run_model_during_change(tokens, state):
        with enter_in_thread(create_context()):
            return run_model(tokens, state)

    with mock.patch.object(cache, "_run_model", run_model_during_change):
        return cache.prefill(TOKENS)


def check_concurrent_change(client, tenant, create_context, create_subject=create_dropout_model):
    model = create_subject()
    writer, reader = (create_cache(client, tenant, each) for each in (model, create_subject()))
    expected = reader.prefill(TOKENS).logits
    prefill = prefill_during_change(writer, lambda: create_context(model))
    assert writer.store(prefill) == 4
    restored = reader.prefill(TOKENS)
    assert restored.restored_blocks == 4
    assert torch.equal(restored.logits, expected)
    assert torch.equal(prefill.logits, expected)


def register_hook(model):
    return model.model.layers[0].mlp.register_forward_hook(lambda _, inputs, output: output + 1)


def register_global_hook(model):
    mlp_class = type(model.model.layers[0].mlp)
    return torch.nn.modules.module.register_module_forward_hook(
        lambda module, inputs, output: output + 1 if isinstance(module, mlp_class) else None
    )


@contextlib.contextmanager
def enable_training(model):
    model.train()
    yield
    model.eval()


@contextlib.contextmanager
def pause_bidirectional_forward(model):
    """transformers sets `config.is_causal` until the call returns."""
    has_paused, may_resume = threading.Event(), threading.Event()

    class PausingTensor(torch.Tensor):
        @classmethod
        def __torch_function__(cls, function, types, args=(), kwargs=None):
            if function is torch.nn.functional.embedding:
                has_paused.set()
                assert may_resume.wait(TIMEOUT_SECONDS)
            with torch._C.DisableTorchFunctionSubclass():
                return function(*args, **(kwargs or {}))

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(model, torch.tensor([TOKENS]).as_subclass(PausingTensor), is_causal=False)
        try:
            assert has_paused.wait(TIMEOUT_SECONDS)
            assert model.config.is_causal is False
            yield
        finally:
            may_resume.set()
        future.result()


def replace_attribute(model):
    return mock.patch.object(model.model.layers[0].self_attn, "scaling", 100.0)


def replace_parameter(model):
    """`torch.func.functional_call` makes the same change."""
    module = model.model.layers[0].mlp.up_proj
    return mock.patch.dict(module._parameters, weight=2 * module.weight)


@contextlib.contextmanager
def generate_and_capture_outputs(model):
    model.generate(torch.tensor([TOKENS]), max_new_tokens=2)
    model(torch.tensor([TOKENS]), output_hidden_states=True)
    yield


@pytest.mark.parametrize(
    "create_context",
    [
        register_hook,
        register_global_hook,
        enable_training,
        pause_bidirectional_forward,
        replace_attribute,
        replace_parameter,
        generate_and_capture_outputs,
    ],
)
def test_reverted_change_does_not_affect_the_state(client, tenant, create_context):
    check_concurrent_change(client, tenant, create_context)


def test_bound_forward_method_runs_on_the_copy(client, tenant):
    def create_bound_model():
        model = create_model()
        model.model.forward = MethodType(type(model.model).forward, model.model)
        return model

    check_concurrent_change(client, tenant, register_hook, create_bound_model)


def create_compiled_model():
    model = create_model()
    model.model.norm.compile(backend="eager")
    return model


class CustomLlama(type(create_model())):
    pass


def create_custom_model():
    template = create_model()
    model = CustomLlama(template.config).eval()
    model.load_state_dict(template.state_dict())
    return model


@contextlib.contextmanager
def write_weight_data(model):
    data = model.model.layers[0].mlp.up_proj.weight.data
    data.mul_(2)
    yield
    data.div_(2)


def patch_class(model):
    return mock.patch.object(type(model.model.layers[0].mlp), "forward", lambda _, state: state)


def select_math_attention(_model):
    return torch.nn.attention.sdpa_kernel(torch.nn.attention.SDPBackend.MATH)


@pytest.mark.parametrize("create_context", [write_weight_data, patch_class, select_math_attention])
def test_change_of_shared_state_that_outlasts_the_forward_passes_is_refused(client, tenant, create_context):
    model = create_model()
    cache = create_cache(client, tenant, model)
    run_model = cache._run_model
    with contextlib.ExitStack() as stack:

        def start_change_and_run_model(tokens, state):
            cache._run_model = run_model
            stack.enter_context(enter_in_thread(create_context(model)))
            return run_model(tokens, state)

        cache._run_model = start_change_and_run_model
        with pytest.raises(ValueError, match="the model changed"):
            cache.prefill(TOKENS)


@pytest.mark.parametrize(
    "create_context",
    [register_hook, enable_training, pause_bidirectional_forward, replace_attribute, replace_parameter],
)
def test_change_during_the_copy_is_refused(client, tenant, monkeypatch, create_context):
    copy_modules = adapter.copy_modules

    def copy_during_change(model):
        with enter_in_thread(create_context(model)):
            return copy_modules(model)

    monkeypatch.setattr(adapter, "copy_modules", copy_during_change)
    with pytest.raises(ValueError, match=r"refuses|changed during the creation"):
        create_cache(client, tenant, create_model())


@pytest.mark.parametrize("name", ["inv_freq", "attention_scaling"])
def test_change_of_the_copy_by_a_forward_pass_is_refused(client, tenant, name):
    cache = create_cache(client, tenant, create_model())
    module = cache._model.model.rotary_emb
    setattr(module, name, 2 * getattr(module, name))
    with pytest.raises(ValueError, match="the model changed"):
        cache.prefill(TOKENS)


def test_copy_collects_the_outputs_that_the_configuration_requests(client, tenant):
    model = create_model("qwen3_moe", **FIELDS_BY_MODEL_TYPE.get("qwen3_moe", {}))
    model.config.output_router_logits = True
    cache = create_cache(client, tenant, model)
    assert cache.store(cache.prefill(TOKENS)) == 4


def test_original_model_stays_copyable_and_is_freed(client, tenant):
    model = create_model()
    model._lock = threading.Lock()
    cache = create_cache(client, tenant, model)
    del model._lock
    cache.prefill(TOKENS)
    for duplicate in (copy.deepcopy(model), pickle.loads(pickle.dumps(model))):
        assert create_cache(client, tenant, duplicate).identity == cache.identity
    gc.disable()
    try:
        reference = weakref.ref(adapter.copy_modules(model).lm_head)
        assert reference() is None
    finally:
        gc.enable()


def test_custom_layer_reads_the_current_tokens_through_a_weak_reference(client, tenant):
    template = create_model()

    class TokenScale(torch.nn.Module):
        def forward(self, state):
            return state * self._parent()._input_ids.unsqueeze(-1)

    class CustomModel(type(template)):
        def forward(self, input_ids, **keywords):
            self._input_ids = input_ids
            return super().forward(input_ids, **keywords)

    model = CustomModel(template.config)
    model.model.layers[0].mlp = TokenScale()
    model.model.layers[0].mlp._parent = weakref.ref(model)
    cache = adapter.PrefixCache(
        client, model.eval(), tenant=tenant, model_version="v1", block_tokens=16, verified_model_type="llama"
    )
    logits = cache.prefill(TOKENS[:9]).logits
    assert torch.equal(logits, model(torch.tensor([TOKENS[:9]]), logits_to_keep=1).logits[0, -1])
