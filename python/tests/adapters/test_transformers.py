import ctypes
import dataclasses
import functools
import os
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest
from engine_releases import get_metric, replace_version
from test_write_start import purge_tenant

import kvfence

pytest.importorskip("transformers")

import torch
from models import FIELDS_BY_MODEL_TYPE, create_model

from kvfence.adapters import processor
from kvfence.adapters.allowlist import MODEL_TYPES
from kvfence.adapters.transformers import PrefixCache

BLOCK_TOKENS = 16
TOKENS = list(range(4 * BLOCK_TOKENS + 5))
WINDOW_OR_RECURRENT_TYPES = {
    *(
        "cohere2",
        "exaone4",
        "gemma2",
        "gemma3_text",
        "gpt_oss",
        "llama4_text",
        "ministral",
        "mistral",
        "olmo3",
    ),
    *("falcon_h1", "granitemoehybrid", "jamba", "lfm2", "mamba", "mamba2", "nemotron_h"),
    *("qwen3_5_moe_text", "qwen3_5_text", "qwen3_next"),
}


def create_cache(
    client: kvfence.Client, tenant: str, model: Any, model_version: str = "v1", **options: Any
) -> PrefixCache:
    # Tests of other engines leave running threads in this process.
    options = {"exclusive_use": True} | options
    return PrefixCache(
        client, model, tenant=tenant, model_version=model_version, block_tokens=BLOCK_TOKENS, **options
    )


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


def test_prefill_from_before_a_purge_is_not_stored(cluster: Any, client: kvfence.Client, tenant: str) -> None:
    cache = create_cache(client, tenant, create_model())
    prefill = cache.prefill(TOKENS)
    purge_tenant(cluster, tenant)
    assert (cache.store(prefill), cache.store(cache.prefill(TOKENS))) == (0, 4)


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
        create_cache(client, tenant, create_model(seed=2).bfloat16()),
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
        lambda model: model.model.layers[0].train(),
        lambda model: model.model.layers[0].self_attn.k_proj.weight.data.add_(0.01),
        lambda model: model.model.layers[0].mlp.register_forward_hook(lambda _, inputs, output: 2 * output),
        lambda model: setattr(model.model.layers[0].mlp, "forward", torch.zeros_like),
        lambda model: setattr(model.config, "is_causal", False),
        lambda model: model.set_attn_implementation("eager"),
        lambda model: setattr(model.model.layers[0].self_attn, "scaling", 1.0),
    ],
    ids=[
        "written",
        "replaced",
        "converted",
        "training",
        "layer training",
        "merged",
        "hook",
        "forward",
        "config",
        "attention",
        "attribute",
    ],
)
def test_changed_model_is_refused(client: kvfence.Client, tenant: str, change_model: Any) -> None:
    model = create_model()
    cache = create_cache(client, tenant, model)
    assert cache.store(cache.prefill(TOKENS)) == 4
    change_model(model)
    with pytest.raises(ValueError, match="the model changed under model_version 'v1'"):
        cache.prefill(TOKENS)


def test_other_attribute_or_shared_module_misses(client: kvfence.Client, tenant: str) -> None:
    models = [create_model(num_hidden_layers=4) for _ in range(4)]
    models[1].model.layers[0].self_attn.scaling = 1.0
    for model, source_index in zip(models[2:], (0, 1), strict=True):
        model.model.layers[2].mlp = model.model.layers[source_index].mlp
    for model in models:
        cache = create_cache(client, tenant, model)
        assert cache.store(cache.prefill(TOKENS)) == 4


def test_patched_class_or_global_hook_is_refused(
    client: kvfence.Client, tenant: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    model = create_model()
    cache = create_cache(client, tenant, model)

    def check_refusal(message: str) -> None:
        with pytest.raises(ValueError, match="the model changed"):
            cache.prefill(TOKENS)
        with pytest.raises(ValueError, match=message):
            create_cache(client, tenant, model)

    with torch.nn.modules.module.register_module_forward_hook(lambda *_: None):
        check_refusal("forward hook")
    mlp_class = type(model.model.layers[0].mlp)
    monkeypatch.setattr(mlp_class, "forward", functools.wraps(mlp_class.forward)(lambda _, state: state))
    check_refusal("is patched")


def test_unsafe_model_is_refused(client: kvfence.Client, tenant: str) -> None:
    wrapped_model, hooked_model = create_model(), create_model()
    wrapped_model.lm_head = type("Adapter", (torch.nn.Sequential,), {})(wrapped_model.lm_head).eval()
    hooked_model.model.norm.register_forward_pre_hook(lambda *_: None)
    for model, message in (
        (create_model("mistral", sliding_window=8), "full attention"),
        (create_model(rope_parameters={"rope_type": "dynamic", "factor": 2.0}), "rope_type"),
        (create_model().train(), "training"),
        (create_model("olmo"), "verified_model_type"),
        (create_model(quantization_config={"quant_method": "mxfp4"}), "quantized"),
        (wrapped_model, "modules of"),
        (hooked_model, "forward hook"),
    ):
        with pytest.raises(ValueError, match=message):
            create_cache(client, tenant, model)


def test_other_processor_or_precision_misses(
    client: kvfence.Client, tenant: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    model = create_model()
    cache = create_cache(client, tenant, model)
    assert cache.store(cache.prefill(TOKENS)) == 4
    with torch.autocast("cpu", torch.bfloat16):
        assert create_cache(client, tenant, model).prefill(TOKENS).restored_blocks == 0
        with pytest.raises(ValueError, match="precision"):
            cache.prefill(TOKENS)
    monkeypatch.setattr(torch.backends.cpu, "get_cpu_capability", lambda: "OTHER")
    assert create_cache(client, tenant, model).prefill(TOKENS).restored_blocks == 0


@pytest.mark.parametrize(
    ("set_mode", "value", "default"),
    [(torch.set_default_dtype, torch.bfloat16, torch.float32), (torch.set_flush_denormal, True, False)],
)
def test_other_global_number_format_misses(
    client: kvfence.Client, tenant: str, set_mode: Callable[[Any], object], value: object, default: object
) -> None:
    """OPT counts its positions in a tensor of the default dtype."""
    model = create_model()
    cache = create_cache(client, tenant, model)
    assert cache.store(cache.prefill(TOKENS)) == 4
    set_mode(value)
    try:
        assert create_cache(client, tenant, model).prefill(TOKENS).restored_blocks == 0
        with pytest.raises(ValueError, match="precision"):
            cache.prefill(TOKENS)
    finally:
        set_mode(default)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("MKL_CBWR", "COMPATIBLE"),
        ("ONEDNN_MAX_CPU_ISA", "SSE41"),
        ("MKL_NUM_STRIPES", "1"),
        ("TORCHINDUCTOR_EMULATE_PRECISION_CASTS", "1"),
    ],
)
def test_variable_that_selects_other_cpu_kernels_is_in_the_identity(
    client: kvfence.Client, tenant: str, monkeypatch: pytest.MonkeyPatch, name: str, value: str
) -> None:
    expected = create_cache(client, tenant, create_model()).identity
    # Unlike `setenv`, this does not reach the libraries, which would keep the value for later tests.
    monkeypatch.setattr(os, "environ", os.environ | {name: value})
    assert create_cache(client, tenant, create_model()).identity != expected


def test_other_thread_count_misses(client: kvfence.Client, tenant: str) -> None:
    model, thread_count = create_model(), torch.get_num_threads()
    cache = create_cache(client, tenant, model)
    assert cache.store(cache.prefill(TOKENS)) == 4
    torch.set_num_threads(thread_count + 1)
    try:
        assert create_cache(client, tenant, model).prefill(TOKENS).restored_blocks == 0
        with pytest.raises(ValueError, match="thread count"):
            cache.prefill(TOKENS)
    finally:
        torch.set_num_threads(thread_count)


@pytest.fixture
def openmp_runtime() -> Iterator[ctypes.CDLL]:
    """PyTorch's OpenMP runtime, with two threads. It has already read its environment variables."""
    runtime, thread_count = ctypes.CDLL(torch._C.__file__), torch.get_num_threads()
    is_dynamic, level_count = runtime.omp_get_dynamic(), runtime.omp_get_max_active_levels()
    torch.set_num_threads(2)
    yield runtime
    runtime.omp_set_dynamic(is_dynamic)
    runtime.omp_set_max_active_levels(level_count)
    torch.set_num_threads(thread_count)


def test_writer_with_dynamic_threads_shares_no_block(
    client: kvfence.Client, tenant: str, openmp_runtime: ctypes.CDLL
) -> None:
    model = create_model()
    cache = create_cache(client, tenant, model)
    openmp_runtime.omp_set_dynamic(1)
    with pytest.raises(ValueError, match="unset OMP_DYNAMIC"):
        create_cache(client, tenant, model)
    with pytest.raises(ValueError, match="thread count"):
        cache.prefill(TOKENS)
    torch.set_num_threads(1)
    cache = create_cache(client, tenant, model)
    assert cache.store(cache.prefill(TOKENS)) == 4


def test_writer_with_fewer_mkl_threads_shares_no_block(client, tenant, openmp_runtime):
    if not torch.backends.mkl.is_available():
        pytest.skip("this build of PyTorch has no MKL")
    model = create_model()
    cache = create_cache(client, tenant, model)
    assert cache.store(cache.prefill(TOKENS)) == 4
    # threadpoolctl makes the same call. The fixture's `set_num_threads` reverts it.
    openmp_runtime.MKL_Set_Num_Threads_Local(1)
    assert create_cache(client, tenant, model).prefill(TOKENS).restored_blocks == 0


def test_writer_with_a_smaller_openmp_team_shares_no_block(
    client: kvfence.Client, tenant: str, openmp_runtime: ctypes.CDLL, monkeypatch: pytest.MonkeyPatch
) -> None:
    model = create_model()
    cache = create_cache(client, tenant, model)
    assert cache.store(cache.prefill(TOKENS)) == 4
    # OpenMP has no setter for OMP_THREAD_LIMIT.
    for thread_limit, expected_blocks in ((2, 4), (1, 0)):
        with monkeypatch.context() as patch:
            patch.setattr(
                processor._load_openmp_runtime(), "omp_get_thread_limit", Mock(return_value=thread_limit)
            )
            assert create_cache(client, tenant, model).prefill(TOKENS).restored_blocks == expected_blocks
    openmp_runtime.omp_set_max_active_levels(0)
    assert create_cache(client, tenant, model).prefill(TOKENS).restored_blocks == 0


def test_pool_thread_hits_once_it_has_the_thread_count_of_the_identity(
    client: kvfence.Client, tenant: str
) -> None:
    """`torch.set_num_threads` does not reach a thread that has already used PyTorch."""
    with ThreadPoolExecutor(1) as executor:
        thread_count = executor.submit(torch.get_num_threads).result()
        torch.set_num_threads(thread_count + 1)
        try:
            cache = create_cache(client, tenant, create_model())
            with pytest.raises(ValueError, match="thread count"):
                executor.submit(cache.prefill, TOKENS).result()
            assert cache.store(cache.prefill(TOKENS)) == 4
            executor.submit(torch.set_num_threads, thread_count + 1).result()
            assert executor.submit(cache.prefill, TOKENS).result().restored_blocks == 4
        finally:
            torch.set_num_threads(thread_count)


@pytest.mark.parametrize(("path", "name"), [("mlp.up_proj", "weight"), ("mlp", "up_proj")])
def test_attribute_that_shadows_a_parameter_or_module_is_a_change(
    client: kvfence.Client, tenant: str, path: str, name: str
) -> None:
    model = create_model()
    cache = create_cache(client, tenant, model)
    module, other_module = (
        each.model.layers[0].get_submodule(path) for each in (model, create_model(seed=2))
    )
    vars(module)[name] = getattr(other_module, name)
    with pytest.raises(ValueError, match="the model changed"):
        cache.prefill(TOKENS)


def test_generation_and_output_capture_are_no_changes(client: kvfence.Client, tenant: str) -> None:
    model = create_model()
    cache = create_cache(client, tenant, model)
    assert cache.store(cache.prefill(TOKENS)) == 4
    model.generate(torch.tensor([TOKENS]), max_new_tokens=2)
    model(torch.tensor([TOKENS]), output_hidden_states=True)
    assert cache.prefill(TOKENS).restored_blocks == 4


def test_change_during_the_forward_pass_is_refused(
    client: kvfence.Client, tenant: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    model = create_model()
    cache = create_cache(client, tenant, model)
    forward = type(model).forward

    def update_and_forward(self: Any, **arguments: Any) -> Any:
        self.model.embed_tokens.weight.data.mul_(2)
        return forward(self, **arguments)

    monkeypatch.setattr(type(model), "forward", update_and_forward)
    with pytest.raises(ValueError, match="the model changed"):
        cache.prefill(TOKENS)


@pytest.mark.parametrize("token_count", [len(TOKENS), 4 * BLOCK_TOKENS])
def test_store_ignores_the_callers_changes(client: kvfence.Client, tenant: str, token_count: int) -> None:
    model = create_model()
    cache = create_cache(client, tenant, model)
    expected = cache.prefill(TOKENS).logits
    prefill = cache.prefill(TOKENS[:token_count])
    for layer in prefill.past_key_values.layers:
        layer.values.data.zero_()
    prefill.past_key_values.crop(-40)
    model(torch.tensor([TOKENS[:40]]), past_key_values=prefill.past_key_values)
    other_keys = cache.identity.derive_keys(TOKENS[::-1])
    assert cache.store(dataclasses.replace(prefill, keys=other_keys)) == 4
    assert cache.prefill(TOKENS[::-1]).restored_blocks == 0
    restored = cache.prefill(TOKENS)
    assert restored.restored_blocks == 4
    assert torch.equal(restored.logits, expected)


def test_verified_model_type_is_accepted(client: kvfence.Client, tenant: str) -> None:
    cache = create_cache(client, tenant, create_model("olmo"), verified_model_type="olmo")
    assert cache.store(cache.prefill(TOKENS)) == 4


@pytest.mark.parametrize("model_type", sorted(MODEL_TYPES))
def test_model_type_restores_exactly_or_has_other_cache_layers(
    client: kvfence.Client, tenant: str, model_type: str
) -> None:
    model = create_model(model_type, **FIELDS_BY_MODEL_TYPE.get(model_type, {}))
    if model_type in WINDOW_OR_RECURRENT_TYPES:
        with pytest.raises(ValueError, match="full attention"):
            create_cache(client, tenant, model)
        return
    cache = create_cache(client, tenant, model)
    cold = cache.prefill(TOKENS)
    assert cache.store(cold) == 4
    warm = cache.prefill(TOKENS)
    assert warm.restored_blocks == 4
    assert torch.equal(warm.logits, cold.logits)


def test_example_restores_a_real_model_in_a_second_process() -> None:
    example = Path(__file__).parents[3] / "examples" / "transformers_prefix_cache.py"
    output = subprocess.check_output([sys.executable, example, "--blocks", "4"], text=True)
    assert "4 blocks restored" in output
    assert "the logits are identical" in output


def test_untested_release_computes_without_the_cache(client, tenant, monkeypatch, caplog):
    model = create_model()
    expected = create_cache(client, tenant, model).prefill(TOKENS)
    replace_version(monkeypatch, "transformers", "9.0.1")
    cache = create_cache(client, tenant, model)
    for _ in range(2):
        prefill = cache.prefill(TOKENS)
        assert (prefill.restored_blocks, cache.store(prefill)) == (0, 0)
        assert torch.allclose(prefill.logits, expected.logits, atol=1e-4)
    assert "set verified_engine_version to '9.0.1'" in caplog.text
    assert get_metric("transformers", "untested_release") == 1
    cache = PrefixCache(
        client, model, tenant=tenant, model_version="v1", block_tokens=16, verified_engine_version="9.0.1"
    )
    assert get_metric("transformers", "untested_release") == 0
    assert cache.store(cache.prefill(TOKENS)) == 4
    with pytest.raises(ValueError, match="fail_on_untested_release"):
        PrefixCache(client, model, tenant=tenant, model_version="v1", fail_on_untested_release=True)


def test_only_integer_tokens_are_accepted(client, tenant):
    cache = create_cache(client, tenant, create_model())
    cache.store(cache.prefill(TOKENS))
    assert cache.prefill(torch.tensor(TOKENS, dtype=torch.int16)).restored_blocks == 4
    for tokens in (bytes(TOKENS), torch.tensor(TOKENS) + 0.5, torch.tensor([TOKENS]), {"input_ids": TOKENS}):
        with pytest.raises(TypeError):
            cache.prefill(tokens)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float16])
def test_non_finite_state_is_not_stored(client: kvfence.Client, tenant: str, dtype: Any) -> None:
    model = create_model().to(dtype)
    model.get_input_embeddings().weight.data[TOKENS[40]] = torch.inf
    cache = create_cache(client, tenant, model)
    assert cache.store(cache.prefill(TOKENS[:40])) == 2
    assert cache.store(cache.prefill(TOKENS)) == 0
    assert cache.prefill(TOKENS).restored_blocks == 2
