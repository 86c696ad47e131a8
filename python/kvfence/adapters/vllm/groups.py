"""One description of KV cache groups for all accepted releases of vLLM."""

from dataclasses import dataclass
from typing import Any

FULL_ATTENTION, MLA, MAMBA = "full attention", "MLA", "Mamba"
SLIDING_WINDOW = "sliding window"
# By the class names of a group's manager and specification.
_KINDS = {
    ("FullAttentionManager", "AttentionSpec"): FULL_ATTENTION,
    ("FullAttentionManager", "MLAAttentionSpec"): MLA,
    ("SlidingWindowManager", "AttentionSpec"): SLIDING_WINDOW,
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


def _describe_group(group: Any) -> Group:
    """vLLM 0.36 has a specification for each layer, and keeps the window in the manager's parameters."""
    specs = list(group.kv_cache_specs.values())
    names = {(group.manager_cls.__name__, type(spec).__name__) for spec in specs}
    kinds = {_KINDS.get(pair, " with ".join(pair)) for pair in names}
    parameters = group.manager_config.params
    # After a hit, replay rebuilds a window from fewer tokens than a prefill uses.
    if getattr(parameters, "bounded_replay", False) or getattr(parameters, "rebuilt_by_replay", False):
        kinds = {"sliding window with replay"}
    if any(getattr(spec, "tokens_per_state", 1) != 1 for spec in specs if type(spec).__name__ != "MambaSpec"):
        kinds = {"compressed attention"}
    if any(getattr(spec, "cache_role", None) for spec in specs):
        kinds = {"sparse attention"}
    return Group(" and ".join(sorted(kinds)), group.block_size, specs)


def _describe_single_spec(group: Any) -> Group:
    """vLLM 0.33 has one specification for each group."""
    spec = group.kv_cache_spec
    kind = type(spec).__name__
    if kind == "FullAttentionSpec":
        is_restricted = spec.sliding_window or spec.attention_chunk_size or spec.non_causal
        kind = "windowed, chunked or non-causal attention" if is_restricted else FULL_ATTENTION
    return Group(kind, spec.block_size, [spec] * len(group.layer_names))
