"""Patches whose code is equal in two processes, and patches that replace no name."""

import contextlib
import functools
import os
import sys
from types import ModuleType, SimpleNamespace

import pytest
from test_transformers import TOKENS, create_cache, create_model, torch

# isort: split
import safetensors.torch
from torch.utils._python_dispatch import TorchDispatchMode
from transformers import AttentionInterface, modeling_utils
from transformers.integrations.sdpa_attention import sdpa_attention_forward

SILU = torch.nn.functional.silu
OPTIONS, NAMESPACE, _FACTOR = {"factor": 1}, SimpleNamespace(factor=1), 1


def scale_silu(state, inplace=False, factor=1):
    return factor * SILU(state)


class ScaledSilu:
    __slots__ = ("factor",)

    def __init__(self, factor):
        self.factor = factor

    def __call__(self, state, inplace=False):
        return self.factor * SILU(state)


def create_closure(factor):
    return lambda state, inplace=False: float(factor) * SILU(state)


# Each takes a factor, and returns the replacement of `silu`.
BOUND_PATCHES = {
    "partial": lambda factor: functools.partial(scale_silu, factor=factor),
    "object": ScaledSilu,
    "method": lambda factor: ScaledSilu(factor).__call__,
    "string": lambda factor: create_closure(str(factor)),
    "tensor": lambda factor: create_closure(torch.tensor(factor)),
}
# The replacement of `silu`, and a function of a `MonkeyPatch` that changes its setting.
CONFIGURED_PATCHES = {
    "dictionary": (
        lambda state, inplace=False: OPTIONS.get("extra", 1) * SILU(state),
        lambda monkeypatch: monkeypatch.setitem(OPTIONS, "extra", 2),
    ),
    "namespace": (
        lambda state, inplace=False: NAMESPACE.factor * SILU(state),
        lambda monkeypatch: monkeypatch.setattr(NAMESPACE, "factor", 2),
    ),
    "private_global": (
        lambda state, inplace=False: _FACTOR * SILU(state),
        lambda monkeypatch: monkeypatch.setattr(sys.modules[__name__], "_FACTOR", 2),
    ),
    "environment": (
        lambda state, inplace=False: int(os.environ.get("SILU_FACTOR", "1")) * SILU(state),
        lambda monkeypatch: monkeypatch.setenv("SILU_FACTOR", "2"),
    ),
}


@pytest.mark.parametrize("create_patch", BOUND_PATCHES.values(), ids=BOUND_PATCHES)
def test_only_patches_with_equal_bound_values_share_state(client, tenant, monkeypatch, create_patch):
    model, prefills = create_model(), []
    for factor in (2, 3, 2):
        monkeypatch.setattr(torch.nn.functional, "silu", create_patch(factor))
        cache = create_cache(client, tenant, model, verified_model_type="llama")
        prefills.append(cache.prefill(TOKENS))
        cache.store(prefills[-1])
    assert [each.restored_blocks for each in prefills] == [0, 0, 4]
    assert not torch.equal(prefills[0].logits, prefills[1].logits)


@pytest.mark.parametrize(("patch", "change_setting"), CONFIGURED_PATCHES.values(), ids=CONFIGURED_PATCHES)
def test_changed_setting_of_a_patch_shares_no_state(client, tenant, monkeypatch, patch, change_setting):
    monkeypatch.setattr(torch.nn.functional, "silu", patch)
    check_change(client, tenant, lambda: change_setting(monkeypatch))


def test_setting_that_a_patch_imports_shares_no_state(client, tenant, monkeypatch):
    def import_factor(state, inplace=False):
        from patch_settings import factor

        return factor * SILU(state)

    settings = ModuleType("patch_settings")
    settings.factor = 1
    monkeypatch.setitem(sys.modules, "patch_settings", settings)
    monkeypatch.setattr(torch.nn.functional, "silu", import_factor)
    check_change(client, tenant, lambda: monkeypatch.setattr(settings, "factor", 2))


def test_patch_that_reads_a_file_is_refused(client, tenant, monkeypatch, tmp_path):
    (path := tmp_path / "factor").write_text("1")
    monkeypatch.setattr(torch.nn.functional, "silu", lambda state, **_: int(path.read_text()) * SILU(state))
    with pytest.raises(ValueError, match=r"torch\.nn\.functional\.silu.*verified_model_type"):
        create_cache(client, tenant, create_model())


@pytest.mark.parametrize("create_patch", BOUND_PATCHES.values(), ids=BOUND_PATCHES)
def test_unverified_patch_is_refused(client, tenant, monkeypatch, create_patch):
    monkeypatch.setattr(torch.nn.functional, "silu", create_patch(2))
    with pytest.raises(ValueError, match="has patched"):
        create_cache(client, tenant, create_model())


def test_function_of_an_optional_package_is_no_patch(client, tenant, monkeypatch):
    # This module of transformers imports safetensors.
    monkeypatch.setattr(modeling_utils, "is_bitsandbytes_available", safetensors.torch.storage_ptr)
    create_cache(client, tenant, create_model())


def test_registered_partial_shares_no_state(client, tenant, monkeypatch):
    function = functools.partial(sdpa_attention_forward, is_causal=False)
    check_change(
        client, tenant, lambda: monkeypatch.setitem(AttentionInterface._global_mapping, "sdpa", function)
    )


def check_change(client, tenant, change):
    model = create_model()
    cache = create_cache(client, tenant, model, verified_model_type="llama")
    original = cache.prefill(TOKENS)
    assert cache.store(original) == 4
    change()
    with pytest.raises(ValueError, match="the model changed"):
        cache.prefill(TOKENS)
    changed = create_cache(client, tenant, model, verified_model_type="llama").prefill(TOKENS)
    assert changed.restored_blocks == 0
    assert not torch.equal(changed.logits, original.logits)


class FunctionMode(torch.overrides.TorchFunctionMode):
    def __torch_function__(self, function, types, arguments=(), keywords=None):
        return function(*arguments, **keywords or {})


class DispatchMode(TorchDispatchMode):
    def __torch_dispatch__(self, function, types, arguments=(), keywords=None):
        return function(*arguments, **keywords or {})


@contextlib.contextmanager
def replace_kernel():
    with torch.library._scoped_library("aten", "IMPL") as library:
        library.impl("silu", torch.tanh, "CPU")
        yield


@pytest.mark.filterwarnings("ignore:Warning only once for all operators")
@pytest.mark.parametrize("create_context", [FunctionMode, DispatchMode, replace_kernel])
def test_replacement_of_an_operator_is_refused(client, tenant, create_context):
    model = create_model()
    cache = create_cache(client, tenant, model)
    with create_context():
        with pytest.raises(ValueError, match="the model changed"):
            cache.prefill(TOKENS)
        with pytest.raises(ValueError, match="replaces PyTorch's operators"):
            create_cache(client, tenant, model)
    with torch.device("cpu"):
        assert create_cache(client, tenant, model).identity == cache.identity
