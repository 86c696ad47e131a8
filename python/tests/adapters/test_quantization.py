"""The quantization settings that `refuse_hidden_overflow` recognizes outside a checkpoint's `config.json`."""

from types import SimpleNamespace

import pytest

from kvfence.adapters.quantization import _may_quantize_activations


@pytest.mark.parametrize(
    ("method", "overlay"),
    [
        ("compressed-tensors", {"linear": "fp8_per_channel"}),
        ("experts_int8", None),
        ("int8_per_channel_weight_only", None),
        ("inc", None),
    ],
)
def test_online_quantization_of_activations_is_recognized(method, overlay):
    hf_config = SimpleNamespace(to_dict=dict)
    model_config = SimpleNamespace(hf_config=hf_config, quantization=method, quantization_config=overlay)
    assert _may_quantize_activations(model_config)
