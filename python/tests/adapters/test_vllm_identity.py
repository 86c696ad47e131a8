"""Start-up checks, identities and page layouts, with mocks of vLLM's configuration."""

import functools
from dataclasses import dataclass, replace
from types import SimpleNamespace
from typing import Any

import pytest

import kvfence
from kvfence.adapters.vllm.identity import check_configuration, derive_identity
from kvfence.adapters.vllm.options import Options
from kvfence.adapters.vllm.pages import PageLayout

LAYOUT = PageLayout(0, 10, 1024, 2, 10240, 1024)


@dataclass
class FullAttentionSpec:
    block_size: int = 16
    sliding_window: int | None = None
    attention_chunk_size: int | None = None
    non_causal: bool = False


class MLAAttentionSpec(FullAttentionSpec):
    pass


def create_group(spec: FullAttentionSpec) -> SimpleNamespace:
    return SimpleNamespace(kv_cache_spec=spec, layer_names=["0", "1"])


def create_config(changes: dict[str, Any]) -> SimpleNamespace:
    """Return a mock of both `VllmConfig` and `KVCacheConfig`. The keys of `changes` are dotted paths."""
    config = SimpleNamespace(
        model_config=SimpleNamespace(
            model="org/model",
            model_weights="",
            revision=SimpleNamespace(resolved="a" * 40),
            dtype="bfloat16",
            hf_config=SimpleNamespace(to_dict=lambda: {"rope_theta": 10000}),
            compute_hash=lambda: "model",
            is_mm_prefix_lm=False,
            runner_type="generate",
            enable_sleep_mode=False,
        ),
        cache_config=SimpleNamespace(
            prefix_caching_hash_algo="sha256", cache_dtype="auto", kv_sharing_fast_prefill=False
        ),
        parallel_config=SimpleNamespace(
            tensor_parallel_size=1,
            pipeline_parallel_size=1,
            decode_context_parallel_size=1,
            prefill_context_parallel_size=1,
        ),
        load_config=SimpleNamespace(load_format="auto", ignore_patterns=[], model_loader_extra_config={}),
        attention_config=SimpleNamespace(use_non_causal=False, compute_hash=lambda: "attention"),
        kv_transfer_config=SimpleNamespace(kv_load_failure_policy="recompute"),
        aux_output_config=SimpleNamespace(enabled=False),
        additional_config={},
        diffusion_config=None,
        speculative_config=None,
        engram_config=None,
        weight_transfer_config=None,
        kv_cache_groups=[create_group(FullAttentionSpec())],
        kv_cache_layout="LBHNC",
    )
    for path, value in changes.items():
        *parents, name = path.split(".")
        owner = functools.reduce(getattr, parents, config)
        assert hasattr(owner, name)
        setattr(owner, name, value)
    return config


def create_identity(
    changes: dict[str, Any], layout: PageLayout = LAYOUT, rank: str = "0", **settings: Any
) -> kvfence.Identity:
    config = create_config(changes)
    return derive_identity(
        config, config, Options.parse({"tenant": "acme", **settings}), layout, {"rank": rank}
    )


def test_only_tested_release_is_accepted() -> None:
    config = create_config({})
    check_configuration(config, config, "0.33.0")
    with pytest.raises(ValueError, match=r"vLLM is 0\.34\.0"):
        check_configuration(config, config, "0.34.0")


@pytest.mark.parametrize(
    ("path", "value", "reason"),
    [
        ("kv_transfer_config.kv_load_failure_policy", "fail", "expected 'recompute'"),
        ("cache_config.prefix_caching_hash_algo", "xxhash", "collision"),
        ("cache_config.cache_dtype", "nvfp4", "kv_cache_dtype"),
        ("cache_config.kv_sharing_fast_prefill", True, "kv_sharing_fast_prefill"),
        ("kv_cache_groups", [], "expected one FullAttentionSpec"),
        ("kv_cache_groups", [create_group(FullAttentionSpec())] * 2, "expected one FullAttentionSpec"),
        ("kv_cache_groups", [create_group(MLAAttentionSpec())], "expected one FullAttentionSpec"),
        ("kv_cache_groups", [create_group(FullAttentionSpec(sliding_window=512))], "sliding-window"),
        ("kv_cache_groups", [create_group(FullAttentionSpec(non_causal=True))], "not causal"),
        ("model_config.is_mm_prefix_lm", True, "not causal"),
        ("model_config.runner_type", "pooling", "expected 'generate'"),
        ("model_config.enable_sleep_mode", True, "weights could change"),
        ("weight_transfer_config", object(), "weights could change"),
        ("speculative_config", object(), "speculative_config"),
        ("engram_config", object(), "engram_config"),
        ("aux_output_config.enabled", True, "routed_experts"),
        ("parallel_config.pipeline_parallel_size", 2, "pipeline_parallel_size"),
        ("parallel_config.decode_context_parallel_size", 2, "context_parallel_size"),
        ("load_config.load_format", "dummy", "random"),
    ],
)
def test_unsafe_configuration_is_refused(path: str, value: Any, reason: str) -> None:
    config = create_config({path: value})
    with pytest.raises(ValueError, match=reason):
        check_configuration(config, config, "0.33.0")


def test_every_input_changes_identity() -> None:
    changes = {
        "model_config.model": "org/other",
        "model_config.revision": SimpleNamespace(resolved="b" * 40),
        "model_config.dtype": "float16",
        "model_config.hf_config.to_dict": lambda: {"rope_theta": 20000},
        "model_config.compute_hash": lambda: "other",
        "attention_config.compute_hash": lambda: "other",
        "cache_config.cache_dtype": "fp8",
        "parallel_config.tensor_parallel_size": 2,
        "load_config.ignore_patterns": ["*.bin"],
        "additional_config": {"name": 1},
        "kv_cache_layout": "LBNHC",
        "kv_cache_groups": [create_group(FullAttentionSpec(block_size=32))],
    }
    # An operator's version does not replace the other inputs.
    identities = [create_identity({path: value}, model_version="1") for path, value in changes.items()]
    identities += [
        create_identity({}),
        create_identity({}, model_version="1"),
        create_identity({}, model_version="2"),
        create_identity({}, tenant="other"),
        create_identity({}, rank="1"),
        create_identity({}, block_tokens=512),
    ]
    assert len({identity.digest for identity in identities}) == len(identities)
    assert create_identity({}) == create_identity({})


@pytest.mark.parametrize(
    "changes",
    [
        {"model_config.revision": None},
        {"model_config.revision": "a" * 40},
        {"model_config.model_weights": "s3://bucket/weights"},
        {"load_config.load_format": "tensorizer"},
    ],
)
def test_weights_without_commit_need_model_version(changes: dict[str, Any]) -> None:
    with pytest.raises(ValueError, match="set 'model_version'"):
        create_identity(changes)
    assert create_identity(changes, model_version="7").model_version == "7"


def test_block_size_fits_limit() -> None:
    assert create_identity({}).block_tokens == 256
    large_pages = replace(LAYOUT, layer_count=80, layer_bytes=64 << 10)
    identity = create_identity({}, large_pages)
    assert (identity.block_tokens, identity.block_bytes) == (128, 40 << 20)
    with pytest.raises(ValueError, match="above the limit"):
        create_identity({}, large_pages, block_tokens=256)
    with pytest.raises(ValueError, match="multiple of block_size 16"):
        create_identity({}, block_tokens=100)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("tenant", ""),
        ("model_version", 7),
        ("block_tokens", 0),
        ("timeout", float("nan")),
        ("lookup_timeout", "1s"),
        ("constant_weights", "false"),
        ("unknown_name", 1),
    ],
)
def test_invalid_setting_is_refused(name: str, value: Any) -> None:
    with pytest.raises(ValueError, match=name):
        Options.parse({"tenant": "acme", name: value})


@pytest.mark.parametrize("order", ["LBHNC", "LBNHC", "BLHNC", "BLNHC", "LHBNC", "BHLNC"])
@pytest.mark.parametrize("split_count", [1, 2])
def test_layout_locates_each_page_or_is_refused(order: str, split_count: int) -> None:
    torch = pytest.importorskip("torch")
    sizes = {"L": 3, "B": 6 * split_count, "H": 2, "N": 4, "C": 8}
    memory = torch.arange(3 * 6 * split_count * 64, dtype=torch.int16)
    layers = list(memory.view([sizes[axis] for axis in order]).permute([order.index(axis) for axis in sizes]))
    layer_bytes = split_count * 128
    if order in ("LHBNC", "BHLNC") or (order[0] == "B" and split_count > 1):
        with pytest.raises(ValueError, match="contiguous"):
            PageLayout.from_tensors(layers, 6, layer_bytes)
        return
    layout = PageLayout.from_tensors(layers, 6, layer_bytes)
    pages = memory.view(torch.uint8).as_strided(layout.shape, layout.strides, layout.offset)
    for layer_index, layer in enumerate(layers):
        for page_id, expected in enumerate(layer.split(split_count)):
            actual = pages[page_id, layer_index].view(torch.int16)
            assert actual.tolist() == sorted(expected.flatten().tolist())
