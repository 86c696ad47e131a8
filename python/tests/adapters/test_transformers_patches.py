"""Changes of a model that resemble the original."""

from types import SimpleNamespace

import pytest
from test_transformers import create_cache, create_model, torch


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
