"""Small functions that several adapters need."""

import hashlib
import json
from collections.abc import Mapping
from typing import Any

STORED_STATUSES = frozenset({"committed", "already_present", "in_progress"})
"""The store statuses after which an engine need not offer the block again."""


def compute_digest(*values: object) -> str:
    """Return a digest of JSON-like `values`, for an identity field. Other objects count as their `str`."""
    return hashlib.sha256(json.dumps(values, default=str).encode()).hexdigest()


def raise_refusals(adapter_name: str, refusals: Mapping[str, object]) -> None:
    """Raise `ValueError` with each reason in `refusals` whose condition is true."""
    if reasons := [reason for reason, condition in refusals.items() if condition]:
        raise ValueError(
            f"the kvfence {adapter_name} adapter refuses this configuration: {'; '.join(reasons)}"
        )


def view_bytes(tensor: Any) -> Any:
    """Return a NumPy view of the bytes of a contiguous CPU tensor, which has no buffer interface itself."""
    import torch

    return tensor.view(torch.uint8).numpy()
