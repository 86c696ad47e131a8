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


def name_media_by_content(request: Any) -> None:
    """Give each media item of `request` a digest as identifier. Raise `TypeError` if content is missing.

    A caller can choose an item's identifier, and vLLM trusts it in its prefix cache and its encoder cache.
    A digest in kvfence's keys alone would store another item's local hit under that digest.
    """
    adapter = request.lora_request and (request.lora_request.lora_name, request.lora_request.lora_path)
    digests = []
    for feature in request.mm_features:
        inputs = {name: element.data for name, element in (feature.data or {}).items()}
        # These select how vLLM combines the tensors into the encoder's input.
        layouts = {
            name: (type(element.field).__name__, getattr(element.field, "dim", None))
            for name, element in (feature.data or {}).items()
        }
        position = feature.mm_position
        # A request may carry only an item's sizes, which vLLM 0.33 does not mark.
        if _count_elements(list(inputs.values())) <= max(position.length, _MAX_METADATA_ELEMENTS):
            raise TypeError("the item has no content")
        digests.append(
            hash_content([feature.modality, inputs, layouts, position.length, position.is_embed, adapter])
        )
    for feature, digest in zip(request.mm_features, digests, strict=True):
        feature.identifier = f"content:{digest.hex()}"


def escape_media_names(request: Any) -> None:
    """Keep the identifiers that the caller of `request` has chosen distinct from all digests.

    Streaming input appends items without passing a connector's hook, and then calls the request's hasher.
    """
    hasher, escaped_count = request._block_hasher, 0

    def escape_and_hash(request: Any) -> Any:
        nonlocal escaped_count
        for feature in request.mm_features[escaped_count:]:
            feature.identifier = f"name:{feature.identifier}"
        escaped_count = len(request.mm_features)
        return hasher(request) if hasher else []

    request._block_hasher = escape_and_hash
