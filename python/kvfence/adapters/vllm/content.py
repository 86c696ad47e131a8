"""Digests of the inputs that vLLM's block hashes cover only by names that callers can reuse."""

import hashlib
from collections.abc import Mapping
from typing import Any

from kvfence.adapters.common import view_bytes

_MAX_METADATA_ELEMENTS = 128


def hash_content(value: object) -> bytes:
    """Return a digest of nested tensors, containers and objects. Raise `TypeError` for other content."""
    hasher = hashlib.sha256(type(value).__name__.encode() + b"\0")
    if value is None or isinstance(value, bool | int | float | str | bytes):
        hasher.update(repr(value).encode())
    elif isinstance(value, list | tuple):
        hasher.update(b"".join(map(hash_content, value)))
    elif isinstance(value, Mapping):
        hasher.update(hash_content([(name, value[name]) for name in sorted(value)]))
    elif type(value).__module__.startswith("vllm.lora."):
        hasher.update(hash_content(vars(value)))
    else:
        import torch

        if not isinstance(value, torch.Tensor):
            raise TypeError(f"kvfence cannot hash a {type(value).__name__}")
        hasher.update(hash_content([str(value.dtype), list(value.shape)]))
        if value.numel():
            hasher.update(view_bytes(value.detach().cpu().contiguous().view(-1)))
    return hasher.digest()


def _count_elements(value: Any) -> int:
    if isinstance(value, list | tuple):
        return sum(map(_count_elements, value))
    return int(value.numel()) if hasattr(value, "numel") else 0


def rename_media(request: Any) -> bool:
    """Name each media item of `request` by its content. Return whether all content was available.

    A caller can choose an item's identifier, and vLLM trusts it in its prefix cache and its encoder cache.
    A digest in kvfence's keys alone would store another item's local hit under that digest.
    """
    adapter = request.lora_request and (request.lora_request.lora_name, request.lora_request.lora_path)
    is_complete = True
    for feature in request.mm_features:
        try:
            if not feature.data or getattr(feature, "is_metadata_only", False):
                raise TypeError("the item has no content")
            inputs = {name: element.data for name, element in feature.data.items()}
            position = feature.mm_position
            # A request may carry only an item's sizes, which vLLM 0.33 does not mark.
            if _count_elements(list(inputs.values())) <= max(position.length, _MAX_METADATA_ELEMENTS):
                raise TypeError("the item has only metadata")
            digest = hash_content([feature.modality, inputs, position.length, position.is_embed, adapter])
            feature.identifier = f"content:{digest.hex()}"
        except TypeError:
            feature.identifier = f"name:{feature.identifier}"
            is_complete = False
    request.block_hashes.clear()
    request.update_block_hashes()
    return is_complete
