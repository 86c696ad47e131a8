"""One description of KV cache groups for all accepted releases of vLLM."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

FULL_ATTENTION, MLA, MAMBA = "full attention", "MLA", "Mamba"
SLIDING_WINDOW, CHUNKED = "sliding window", "chunked attention"
# An indexer selects the tokens to attend to, or one state stands for several tokens.
SPARSE = "sparse attention"
# DeepSeek-V4 keeps its last tokens and the input of its compressors in such groups.
LATENT_WINDOW = "sliding window of latents"
# The keys that an indexer has not compressed yet. vLLM transfers no such page.
RING_BUFFER = "ring buffer"
# By the class names of a group's manager and specification.
_KINDS = {
    ("FullAttentionManager", "AttentionSpec"): FULL_ATTENTION,
    ("FullAttentionManager", "MLAAttentionSpec"): MLA,
    ("SlidingWindowManager", "AttentionSpec"): SLIDING_WINDOW,
    ("SlidingWindowManager", "MLAAttentionSpec"): LATENT_WINDOW,
    ("ChunkedLocalAttentionManager", "AttentionSpec"): CHUNKED,
    ("CircularBufferManager", "AttentionSpec"): RING_BUFFER,
    ("MambaManager", "MambaSpec"): MAMBA,
}


@dataclass(frozen=True)
class Group:
    """Layers that share a page table. `kind` is a constant of this module, or else vLLM's class names."""

    kind: str
    page_tokens: int
    # The specification of each layer.
    specs: list[Any]


def list_groups(kv_cache_config: Any) -> list[Group]:
    """Describe the groups of a `KVCacheConfig`. A pipeline stage can have groups without layers."""
    return [
        _describe_group(group) if hasattr(group, "manager_config") else _describe_single_spec(group)
        for group in kv_cache_config.kv_cache_groups
    ]


def has_mixed_precision(cache_groups: Iterable[Group]) -> bool:
    """Return whether some attention layers, but not all, keep their state in at most 8 bits."""
    specs = [spec for group in cache_groups for spec in group.specs if hasattr(spec, "head_size")]
    return len({spec.dtype.itemsize == 1 for spec in specs}) > 1


def is_packed(spec: Any) -> bool:
    """Return whether a layer's pages mix FP8 or FP4 values with their scales, in a kernel's own format."""
    if str(getattr(spec, "dtype", None)) != "torch.uint8":
        return False
    # Of the layers with one vector for each token, only an indexer has no `cache_dtype_str`.
    is_indexer = type(spec).__name__ == "MLAAttentionSpec" and spec.cache_dtype_str is None
    return is_indexer or getattr(spec, "state_content_bytes", None) is not None


def _describe_group(group: Any) -> Group:
    """vLLM 0.36 has a specification for each layer, and keeps the window in the manager's parameters."""
    specs = list(group.kv_cache_specs.values())
    names = {(group.manager_cls.__name__, type(spec).__name__) for spec in specs}
    kinds = {_KINDS.get(pair, " with ".join(pair)) for pair in names}
    parameters = group.manager_config.params
    # After a hit, replay rebuilds a window from fewer tokens than a prefill uses.
    if getattr(parameters, "bounded_replay", False) or getattr(parameters, "rebuilt_by_replay", False):
        kinds = {"sliding window with replay"}
    if kinds <= {FULL_ATTENTION, MLA} and any(each.cache_role or each.tokens_per_state > 1 for each in specs):
        kinds = {SPARSE}
    # Whisper's pooling has several states for each token.
    if any(0 < each.tokens_per_state < 1 for each in specs):
        kinds = {"pooled attention"}
    return Group(" and ".join(sorted(kinds)), group.block_size, specs)


def _describe_single_spec(group: Any) -> Group:
    """vLLM 0.33 has one specification for each group."""
    spec = group.kv_cache_spec
    kind = type(spec).__name__
    if kind == "FullAttentionSpec":
        is_restricted = spec.sliding_window or spec.attention_chunk_size or spec.non_causal
        kind = "windowed, chunked or non-causal attention" if is_restricted else FULL_ATTENTION
    return Group(kind, spec.block_size, [spec] * len(group.layer_names))
