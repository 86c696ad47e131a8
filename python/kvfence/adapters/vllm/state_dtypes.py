"""The dtypes of vLLM's state and their byte ranges, for the check that a store holds only finite values."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
import torch
from vllm.platforms import current_platform

import kvfence
from kvfence._native import is_finite
from kvfence.adapters.vllm.groups import is_packed


class RowRange(NamedTuple):
    """Bytes that hold state in each row of the KV cache group `group_id`."""

    group_id: int
    dtype: str
    offset: int
    byte_count: int


class RowChecker:
    """Reads only `ranges` of a row of `buffer`: padding can keep the bytes of any earlier row."""

    def __init__(self, buffer: memoryview, row_bytes: int, ranges: Iterable[RowRange]) -> None:
        self._buffer, self._row_bytes = buffer, row_bytes
        pairs = defaultdict(list)
        for each in sorted(set(ranges)):
            pairs[each.group_id, each.dtype].append((each.offset, each.byte_count))
        self._ranges = {key: np.array(each, np.int64).T.copy() for key, each in pairs.items()}

    def is_finite(self, group_id: int, row_id: int) -> bool:
        """Return whether the state of `group_id` in the row `row_id` holds neither NaN nor infinity."""
        regions = kvfence.Regions([self._buffer])
        return all(
            is_finite(regions.select_ranges(offsets + row_id * self._row_bytes, lengths), dtype)
            for (range_group_id, dtype), (offsets, lengths) in self._ranges.items()
            if range_group_id == group_id
        )


def get_attention_dtype(config: Any, specs: Iterable[Any]) -> str:
    """Return the dtype of the attention layers `specs`, or raise `ValueError` if they have several."""
    is_e5m2 = config.cache_config.cache_dtype == "fp8_e5m2"
    fp8_dtype = torch.float8_e5m2 if is_e5m2 else current_platform.fp8_dtype()
    # vLLM allocates FP8 state as uint8.
    dtypes = {str(fp8_dtype if each.dtype == torch.uint8 else each.dtype) for each in specs}
    if len(dtypes) != 1:
        raise ValueError(
            f"the layers' KV dtypes are {sorted(dtypes)}, expected one dtype: use KvfenceOffloadingConnector"
        )
    return dtypes.pop().removeprefix("torch.")


def list_row_ranges(worker: Any, kv_caches: Mapping[str, Any]) -> list[RowRange]:
    """Return the ranges that `worker`, an `OffloadingConnectorWorker`, fills with state.

    A row has an area for each rank. It holds the chunk's pages of each of vLLM's canonical tensors in turn.
    """
    spec, ranges = worker.spec, []
    offset = 0 if spec.replicated_layout else spec.config.parallel.rank * spec.cpu_page_size_per_worker
    # For each canonical tensor: the address of its first page, the page size and its offset in a row.
    tensors = []
    for each in worker._kv_caches.tensors:
        tensors.append((each.tensor.data_ptr(), each.page_size_bytes, offset))
        offset += each.page_size_bytes * spec.blocks_per_chunk
    for group_id, group in enumerate(worker.kv_cache_config.kv_cache_groups):
        if group_id not in worker.kv_cache_config.prefix_cacheable_group_ids:
            continue
        for name, layer_spec in group.kv_cache_specs.items():
            for dtype, address, byte_count in _iterate_first_page(worker, layer_spec, kv_caches[name]):
                offsets = [
                    tensor_offset + page_index * page_bytes + address - start
                    for start, page_bytes, tensor_offset in tensors
                    if start <= address <= start + page_bytes - byte_count
                    for page_index in range(spec.blocks_per_chunk)
                ]
                if len(offsets) != spec.blocks_per_chunk:
                    raise ValueError(
                        f"kvfence found {len(offsets)} pages of layer {name} in a row of the host buffer, "
                        f"expected {spec.blocks_per_chunk}: set VLLM_KV_CACHE_LAYOUT to LBHNC or LBNHC"
                    )
                ranges += [RowRange(group_id, dtype, each, byte_count) for each in offsets]
    return ranges


def _iterate_first_page(worker: Any, spec: Any, tensor: Any) -> Iterator[tuple[str, int, int]]:
    """Yield the dtype, the address and the byte count of each contiguous part of a layer's page 0."""
    if type(spec).__name__ == "MambaSpec":
        for state in spec.split_states(tensor):
            if state.is_floating_point() and state.numel():
                yield str(state.dtype), state.data_ptr(), state[0].nbytes
        return
    if is_packed(spec):
        # Its quantizer has made every value finite. `overflow` requires the bound for such a model.
        return
    dtype, element_bytes = get_attention_dtype(worker.vllm_config, [spec]), tensor.element_size()
    page_stride = len(tensor) // worker.kv_cache_config.num_blocks * tensor.stride(0) * element_bytes
    # In the layout LHBNC, a page is contiguous only within a head.
    part_count = tensor.shape[1] if page_stride < spec.page_size_bytes else 1
    for index in range(part_count):
        address = tensor.data_ptr() + index * tensor.stride(1) * element_bytes
        yield dtype, address, spec.unpadded_page_size_bytes // part_count
