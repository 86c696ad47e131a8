import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

import kvfence

pytest.importorskip("transformers")

import torch
import transformers

from kvfence.adapters.transformers import PrefixCache

BLOCK_TOKENS = 16
TOKENS = list(range(4 * BLOCK_TOKENS + 5))


def create_model(model_type: str = "llama", **fields: Any) -> Any:
    sizes = {"vocab_size": 128, "hidden_size": 64, "intermediate_size": 64, "num_hidden_layers": 2}
    sizes |= {"num_attention_heads": 4, "num_key_value_heads": 2}
    torch.manual_seed(1)
    config = transformers.AutoConfig.for_model(model_type, **sizes | fields)
    return transformers.AutoModelForCausalLM.from_config(config).eval()


def create_cache(client: kvfence.Client, tenant: str, model: Any, model_version: str = "v1") -> PrefixCache:
    return PrefixCache(client, model, tenant=tenant, model_version=model_version, block_tokens=BLOCK_TOKENS)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_restored_prefix_gives_identical_logits(client: kvfence.Client, tenant: str, dtype: Any) -> None:
    cache = create_cache(client, tenant, create_model().to(dtype))
    cold = cache.prefill(TOKENS)
    assert cache.store(cache.prefill(TOKENS[:40])) == 2
    partial = cache.prefill(TOKENS)
    assert cache.store(partial) == 2
    warm = cache.prefill(TOKENS)
    assert [prefill.restored_blocks for prefill in (cold, partial, warm)] == [0, 2, 4]
    assert torch.equal(cold.logits, partial.logits)
    assert torch.equal(cold.logits, warm.logits)
    assert cache.prefill(TOKENS[: 4 * BLOCK_TOKENS]).restored_blocks == 3


def test_later_prefill_does_not_change_an_earlier_state(client: kvfence.Client, tenant: str) -> None:
    cache = create_cache(client, tenant, create_model())
    for tokens in (TOKENS, TOKENS[::-1]):
        cache.store(cache.prefill(tokens))
    layer = cache.prefill(TOKENS).past_key_values.layers[0]
    expected = layer.keys.clone()
    assert cache.prefill(TOKENS[::-1]).restored_blocks == 4
    assert torch.equal(layer.keys, expected)


def test_restored_state_determines_the_logits(client: kvfence.Client, tenant: str) -> None:
    cache = create_cache(client, tenant, create_model())
    cold = cache.prefill(TOKENS)
    client.store(cold.keys[:1], bytes(cache.identity.block_bytes))
    assert not torch.equal(cache.prefill(TOKENS).logits, cold.logits)


def test_other_model_misses(client: kvfence.Client, tenant: str) -> None:
    cache = create_cache(client, tenant, create_model().bfloat16())
    assert cache.store(cache.prefill(TOKENS)) == 4
    assert create_cache(client, tenant, create_model().bfloat16()).prefill(TOKENS).restored_blocks == 4
    for other in (
        create_cache(client, tenant, create_model().bfloat16(), model_version="v2"),
        create_cache(client, tenant, create_model().half()),
        create_cache(client, tenant, create_model(rope_theta=5000.0).bfloat16()),
    ):
        assert other.prefill(TOKENS).restored_blocks == 0


@pytest.mark.parametrize(
    "change_model",
    [
        lambda model: model.load_state_dict({name: 2 * each for name, each in model.state_dict().items()}),
        lambda model: model.load_state_dict(create_model().state_dict(), assign=True),
        lambda model: model.bfloat16(),
        lambda model: model.train(),
    ],
    ids=["written", "replaced", "converted", "training"],
)
def test_changed_model_is_refused(client: kvfence.Client, tenant: str, change_model: Any) -> None:
    model = create_model()
    cache = create_cache(client, tenant, model)
    assert cache.store(cache.prefill(TOKENS)) == 4
    change_model(model)
    with pytest.raises(ValueError, match="the model changed under model_version 'v1'"):
        cache.prefill(TOKENS)


def test_unsafe_model_is_refused(client: kvfence.Client, tenant: str) -> None:
    for model, message in (
        (create_model("mistral", sliding_window=8), "full attention"),
        (create_model(rope_parameters={"rope_type": "dynamic", "factor": 2.0}), "rope_type"),
        (create_model().train(), "training"),
    ):
        with pytest.raises(ValueError, match=message):
            create_cache(client, tenant, model)


def test_example_restores_a_real_model_in_a_second_process() -> None:
    example = Path(__file__).parents[3] / "examples" / "transformers_prefix_cache.py"
    output = subprocess.check_output([sys.executable, example, "--blocks", "4"], text=True)
    assert "4 blocks restored" in output
    assert "the logits are identical" in output
