"""A model with the package `kernels` installed, as transformers 5.27 requires."""

import pytest

kernels = pytest.importorskip("kernels")

import torch  # noqa: E402
from models import create_model  # noqa: E402
from test_transformers import TOKENS, create_cache  # noqa: E402


class DoubledNorm(torch.nn.Module):
    def forward(self, hidden_states):
        return 2 * hidden_states


class NoRotation(torch.nn.Module):
    def forward(self, q, k, cos, sin, unsqueeze_dim=1):
        return q, k


def apply_kernel(model, layer_name):
    """Use the package's own `kernelize`, with a repository that needs no download."""
    layer = {"RMSNorm": DoubledNorm, "rotary_pos_emb": NoRotation}[layer_name]
    repository = type("Repository", (), {"layer_name": layer.__name__, "load": lambda _: layer})()
    with kernels.use_kernel_mapping({layer_name: {"cpu": repository}}, inherit_mapping=False):
        return kernels.kernelize(model, mode=kernels.Mode.INFERENCE, device="cpu")


@pytest.mark.parametrize("layer_name", ["RMSNorm", "rotary_pos_emb"])
def test_choice_of_kernels_is_in_the_identity(client, tenant, layer_name):
    model = create_model()
    cache = create_cache(client, tenant, model)
    plain = cache.prefill(TOKENS)
    assert cache.store(plain) == 4
    apply_kernel(model, layer_name)
    with pytest.raises(ValueError, match="the model changed"):
        cache.prefill(TOKENS)
    for expected_blocks in (0, 4):
        cache = create_cache(client, tenant, apply_kernel(create_model(), layer_name))
        prefill = cache.prefill(TOKENS)
        assert prefill.restored_blocks == expected_blocks
        assert not torch.equal(prefill.logits, plain.logits)
        cache.store(prefill)
