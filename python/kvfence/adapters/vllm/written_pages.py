"""Finds NaN or infinity in the pages that a forward pass wrote, where no bound excludes an overflow.

Attention spreads such a value to the earlier tokens of the pass, and a quantizer makes their state finite
but wrong. The only trace can be in a page that no store reads. See `kvfence.adapters.quantization`.
"""

import logging
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import torch

from kvfence.adapters.vllm.groups import MAMBA, list_groups
from kvfence.adapters.vllm.state_dtypes import get_attention_dtype

_logger = logging.getLogger("vllm.kvfence")


def are_pages_finite(
    config: Any, kv_cache_config: Any, kv_caches: Mapping[str, Any], page_ids: Sequence[Sequence[int]]
) -> bool:
    """`page_ids` comes from `SchedulerGuard.list_written_pages`. Waits for the device unless it is empty."""
    if not page_ids:
        return True
    try:
        flags = []
        for group, layers, ids in zip(
            list_groups(kv_cache_config), kv_cache_config.kv_cache_groups, page_ids, strict=True
        ):
            tensors = [kv_caches[name] for name in layers.layer_names if name in kv_caches]
            if group.kind != MAMBA and tensors and ids:
                # `check_configuration` refuses a model that has both FP8 and other layers.
                dtype = getattr(torch, get_attention_dtype(config, group.specs[:1]))
                flags += [
                    each.isfinite().all() for each in read_pages(tensors, dtype, group.page_tokens, ids)
                ]
        return not flags or bool(torch.stack(flags).all())
    except Exception:
        # An exception would end the engine and all its requests.
        _logger.exception(
            "kvfence could not check the pages of a forward pass, and treats them as not finite"
        )
        return False


def read_pages(tensors: list[Any], dtype: Any, page_tokens: int, page_ids: Sequence[int]) -> Iterator[Any]:
    """Yield a copy of the pages of each tensor. Its shape is `[kernel page, head, token, item]`."""
    indices: dict[int, Any] = {}
    for tensor in tensors:
        split_count = page_tokens // tensor.shape[2]
        if split_count not in indices:
            rows = [each * split_count + offset for each in page_ids for offset in range(split_count)]
            indices[split_count] = torch.tensor(rows, device=tensor.device)
        if tensor.element_size() == 1:
            # PyTorch has few operators for FP8.
            yield tensor.view(torch.uint8)[indices[split_count]].view(dtype).to(torch.bfloat16)
        else:
            yield tensor[indices[split_count]]
