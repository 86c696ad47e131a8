"""The sample, the comparison and the quarantine of audits, and their use by the transformers adapter."""

import logging
import random
import re

import pytest

import kvfence
from kvfence.adapters.audits import DEFAULT_FRACTION, Auditor, Quarantine, check_fraction
from kvfence.adapters.status import AUDITS_METRIC, AdapterStatus

pytest.importorskip("transformers")

import prometheus_client
import torch
from measure_audit_noise import SMALL_EXPERTS, RoundingCache, measure_round
from models import create_model
from prometheus_client.parser import text_string_to_metric_families
from test_transformers import TOKENS, create_cache

from kvfence.adapters import state_distance
from kvfence.adapters.state_distance import LayerState, compare_layers

# Each value contributes to attention, as in a trained model.
FIELDS = {"initializer_range": 0.1, "num_hidden_layers": 3}


def get_audit_count(tenant, result):
    labels = {"adapter": "transformers", "tenant": tenant, "model_version": "v1", "result": result}
    return prometheus_client.REGISTRY.get_sample_value(AUDITS_METRIC, labels) or 0


def test_default_sample_is_uniform_and_below_one_percent(identity):
    auditor = Auditor(identity, DEFAULT_FRACTION, AdapterStatus("test"), Quarantine(), logging.getLogger())
    chosen = []
    for index in range(20_000):
        if (block_index := auditor.choose_block(range(10))) is not None:
            # The workload has a period of two requests.
            chosen.append((index % 2, block_index))
        assert len(chosen) < 0.01 * 10 * (index + 1)
    assert len(chosen) >= 998
    assert len(set(chosen)) == 20


@pytest.mark.parametrize("value", [-0.1, 1.5, "0.1", True, None, float("nan")])
def test_invalid_fraction_is_refused(value):
    with pytest.raises(ValueError, match="'audit_fraction' must be a number from 0 to 1"):
        check_fraction(value)


def test_full_quarantine_contains_every_root():
    quarantine = Quarantine()
    for index in range(4096):
        assert index.to_bytes(2) not in quarantine
        quarantine.add_root(index.to_bytes(2))
    assert b"other" in quarantine


def test_names_stay_text_in_the_metrics():
    status, name = AdapterStatus("vllm"), 'C:\\n"} 1 x{a="'
    status.record_audit("failed", kvfence.Identity("acme", name, "layout"))
    (family,) = text_string_to_metric_families(status.encode_metrics())
    assert [each.labels["model_version"] for each in family.samples] == [name]


def test_state_that_cannot_be_compared_does_not_pass():
    ones = torch.ones(8)
    for loaded, recomputed in [(ones.byte(),) * 2, (ones * 0,) * 2, (ones, ones / 0), (ones[:4], ones)]:
        layers = [LayerState("0", True, ones, ones), LayerState("1", False, loaded, recomputed)]
        assert compare_layers(layers) is None
    assert compare_layers([]) is None
    for loaded in (ones * torch.nan, ones * 0):
        assert compare_layers([LayerState("1", False, loaded, ones)]).excess > 1


@pytest.mark.parametrize("state_dtype", [None, torch.float8_e4m3fn])
def test_noise_between_batches_of_experts_is_tolerated(monkeypatch, state_dtype):
    monkeypatch.setattr(RoundingCache, "state_dtype", state_dtype)
    model = create_model("qwen3_moe", **SMALL_EXPERTS).bfloat16()
    random.seed(1)
    with torch.no_grad():
        first, later = zip(*measure_round(model, torch.randint(128, (4, 64)), 32), strict=True)
    assert max(first) < state_distance.TOLERANCES.first_layer
    assert max(later) < state_distance.TOLERANCES.later_layers


def test_passed_audit_leaves_the_result(client, tenant):
    cache = create_cache(client, tenant, create_model(**FIELDS), audit_fraction=1)
    cold = cache.prefill(TOKENS)
    cache.store(cold)
    for _ in range(12):
        warm = cache.prefill(TOKENS)
        assert warm.restored_blocks == 4
        assert torch.equal(warm.logits, cold.logits)
    assert [get_audit_count(tenant, each) for each in ("passed", "failed", "skipped")] == [12, 0, 0]


def compute_wrong_state(fault):
    model = create_model(**FIELDS)
    tokens = torch.tensor([TOKENS])
    with torch.no_grad():
        if fault == "weights":
            for each in model.parameters():
                each.mul_(1 + 0.03 * torch.randn_like(each))
        positions = torch.arange(len(TOKENS))[None] + (fault == "positions")
        layers = model(tokens, position_ids=positions).past_key_values.layers
    if fault == "layers":
        layers[1:] = layers[2], layers[1]
    return [tensor for layer in layers for tensor in (layer.keys, layer.values)]


@pytest.mark.parametrize("fault", ["weights", "positions", "layers"])
@pytest.mark.parametrize("block_index", [0, 3])
def test_failed_audit_computes_the_prompt_and_ends_its_hits(client, tenant, caplog, fault, block_index):
    caplog.set_level(logging.INFO, "kvfence.adapters")
    writer, reader = (create_cache(client, tenant, create_model(**FIELDS), audit_fraction=1) for _ in "ab")
    reader._auditor._random.choice = lambda indices: indices[block_index]
    cold = writer.prefill(TOKENS)
    cold._computed[1][:] = writer._layout.copy_tokens(compute_wrong_state(fault), slice(64))
    assert writer.store(cold) == 4
    written_names = caplog.text.split()
    for _ in range(2):
        prefill = reader.prefill(TOKENS)
        assert prefill.restored_blocks == reader.store(prefill) == 0
        assert torch.equal(prefill.logits, cold.logits)
    assert re.search(r"audit failed: block (\w+)", caplog.text)[1] in written_names
    assert f"kvfence purge --tenant {tenant} --model-version v1" in caplog.text
    writer.store(writer.prefill(TOKENS[::-1]))
    assert reader.prefill(TOKENS[::-1]).restored_blocks == 4
    assert [get_audit_count(tenant, each) for each in ("passed", "failed")] == [1, 1]


def test_error_in_an_audit_does_not_fail_the_prefill(client, tenant, monkeypatch):
    cache = create_cache(client, tenant, create_model(), audit_fraction=1)
    cache.store(cache.prefill(TOKENS))
    monkeypatch.setattr(state_distance, "compute_distance", lambda *_: 1 / 0)
    assert cache.prefill(TOKENS).restored_blocks == 4
    assert [get_audit_count(tenant, each) for each in ("passed", "skipped")] == [0, 1]
