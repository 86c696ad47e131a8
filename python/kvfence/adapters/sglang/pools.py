"""Maps the pages of one SGLang host pool to kvfence blocks."""

import itertools
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import torch

import kvfence
from kvfence._native import is_finite
from kvfence.adapters.allowlist import Refusals
from kvfence.adapters.common import view_bytes
from kvfence.adapters.sglang.chains import Chain

_MAX_BLOCK_BYTES = 64 << 20
_ATTENTION_POOLS = ("MHATokenToKVPoolHost", "MLATokenToKVPoolHost")
_CLASSES_BY_POOL_NAME = {
    **dict.fromkeys(("kv", "swa", "draft"), _ATTENTION_POOLS),
    "mamba": ("MambaPoolHost",),
    "indexer": ("DSAIndexerPoolHost",),
}
# An FP8 key and a float32 scale, for each token and layer. The other formats compress tokens or use FP4.
_INDEXER_TOKEN_BYTES = 128 + 4
_LAYOUTS = ("layer_first", "page_first", "page_first_direct")


class HostPool:
    """A page above the block size limit, such as a large Mamba state, is split into equal blocks."""

    def __init__(
        self,
        name: str,
        pool: Any,
        create_identity: Callable[..., kvfence.Identity],
        fields: Mapping[str, str],
        device_dtype: torch.dtype,
    ) -> None:
        _check_pool(name, pool)
        self._pool = pool
        self._name = name
        self._device_dtype = device_dtype
        if name == "mamba":
            buffers = [buffer for buffer in pool.get_hybrid_pool_buffer() if buffer.numel()]
            geometry = repr([(buffer.dtype, tuple(buffer.shape[1:])) for buffer in buffers])
        else:
            buffers = [pool.index_k_with_scale_buffer if name == "indexer" else pool.kv_buffer]
            geometry = f"layers {pool.start_layer}:{pool.end_layer}"
        self._regions = kvfence.Regions([view_bytes(buffer) for buffer in buffers])
        page_bytes = sum(pool.get_page_buffer_meta(torch.arange(pool.page_size))[1])
        min_block_count = -(-page_bytes // _MAX_BLOCK_BYTES)
        self._blocks_per_page = next(
            each for each in itertools.count(min_block_count) if not page_bytes % each
        )
        self._identity = create_identity(
            layout=f"sglang-{type(pool).__name__}-{pool.layout}-{pool.dtype}",
            block_bytes=page_bytes // self._blocks_per_page,
            extras={**fields, "pool": name, "geometry": geometry},
        )

    def derive_keys(self, chain: Chain) -> kvfence.KeyChain:
        """Return the keys of the call's pages, at their positions in `chain`."""
        suffixes = [index.to_bytes(4, "little") for index in range(self._blocks_per_page)]
        hashes = [page + suffix for page in map(bytes.fromhex, chain.hashes) for suffix in suffixes]
        keys = self._identity.derive_keys_from_hashes(hashes, from_first_block=True)
        return keys[chain.start * self._blocks_per_page :]

    def select_pages(self, host_indices: Any, page_count: int) -> kvfence.Segments:
        """Return the memory of `page_count` pages. `host_indices` has one element for each slot."""
        if len(host_indices) != page_count * self._pool.page_size:
            raise ValueError(
                f"{len(host_indices)} host indices do not match {page_count} pages of {self._pool.page_size}"
            )
        return self._regions.select_addresses(*self._pool.get_page_buffer_meta(host_indices))

    def is_finite(self, host_indices: Any) -> bool:
        """Return whether the pages hold neither NaN nor infinity."""
        pool = self._pool
        if self._name == "indexer" or getattr(pool, "dsa_kv_cache_store_fp8", False):
            # These pages mix FP8 values with their scales. The server has passed the overflow bound.
            return True
        if self._name == "mamba":
            return all(
                is_finite(view_bytes(tensor.contiguous()), str(tensor.dtype))
                for index in host_indices[:: pool.page_size].tolist()
                for tensor in pool._iter_page_tensors(index)
                if tensor.numel()
            )
        # A host pool holds FP8 as bytes.
        dtype = self._device_dtype if pool.dtype.itemsize == 1 else pool.dtype
        return is_finite(self.select_pages(host_indices, len(host_indices) // pool.page_size), str(dtype))

    def reduce_statuses(self, statuses: Sequence[str], accepted: frozenset[str]) -> list[bool]:
        """Return for each page whether all its blocks have an `accepted` status."""
        count = self._blocks_per_page
        return [
            accepted.issuperset(statuses[start : start + count]) for start in range(0, len(statuses), count)
        ]


def is_always_sharded(name: str, pool: Any) -> bool:
    """Return whether each rank has its own part of the pool's state, even beside replicated MLA pages."""
    return name == "mamba" or (name == "draft" and type(pool).__name__ != "MLATokenToKVPoolHost")


def _check_pool(name: str, pool: Any) -> None:
    refusals = Refusals("SGLang")
    remedy = "use the default pools, with full attention, MLA, sliding windows, Mamba or an FP8 indexer"
    refusals.require_one_of("the name of a host pool", name, _CLASSES_BY_POOL_NAME, remedy)
    refusals.raise_if_any()
    refusals.require_one_of(f"the {name} host pool", type(pool).__name__, _CLASSES_BY_POOL_NAME[name], remedy)
    refusals.require_one_of("the host layout", pool.layout, _LAYOUTS, "change --hicache-mem-layout")
    refusals.refuse_if(getattr(pool, "slot_state_buffers", ()), "the Mamba pool has side states", remedy)
    if name == "indexer":
        refusals.refuse_if(
            pool.size_per_token != pool.layer_num * _INDEXER_TOKEN_BYTES,
            "the indexer does not have one FP8 key for each token",
            remedy,
        )
        refusals.refuse_if(
            pool.layout == "layer_first",
            "SGLang passes a back end no pages of an indexer with the layout layer_first",
            "change --hicache-mem-layout",
        )
    refusals.raise_if_any()
