"""Compares loaded state with a recomputation. journal/audit-tolerance.md has the measured noise."""

from collections.abc import Iterable
from typing import NamedTuple

import torch

from kvfence.adapters.audits import Comparison

# Relative to the mean magnitude. Smaller values can consist of rounding errors alone.
_MAGNITUDE_FLOOR = 0.02


class Tolerances(NamedTuple):
    """The largest distances that pass. Unrelated state has about 0.7."""

    # Its state has passed through no attention and no router, so only a few roundings differ.
    first_layer: float
    later_layers: float


TOLERANCES = Tolerances(0.02, 0.3)
QUANTIZED_TOLERANCES = Tolerances(0.05, 0.5)
"""For a model that quantizes its activations, which amplifies each difference."""


class LayerState(NamedTuple):
    """Two tensors of one layer and block, with any layout that is the same in both."""

    name: str
    is_first: bool
    loaded: torch.Tensor
    recomputed: torch.Tensor


def compute_distance(loaded: torch.Tensor, recomputed: torch.Tensor) -> torch.Tensor:
    """Return the mean of `|a - b| / (|a| + |b|)`, or NaN if `recomputed` is not finite or both are zero.

    Each element adds at most 1, so neither an outlier channel nor a token with other experts dominates.
    """
    loaded, recomputed = loaded.float(), recomputed.float()
    magnitudes = recomputed.abs()
    scale = magnitudes.mean()
    denominators = magnitudes.add_(loaded.abs()).add_(_MAGNITUDE_FLOOR * scale)
    distance = (loaded - recomputed).abs_().div_(denominators).nan_to_num_(1.0).mean()
    return distance.where(scale.isfinite() & denominators.any(), torch.nan)


def compare_layers(layers: Iterable[LayerState], tolerances: Tolerances = TOLERANCES) -> Comparison | None:
    """Return `None` if there is no layer or one cannot be compared. Waits once for the device."""
    names, limits, distances = [], [], []
    for layer in layers:
        if not layer.loaded.is_floating_point() or layer.loaded.shape != layer.recomputed.shape:
            return None
        names.append(layer.name)
        limits.append(tolerances.first_layer if layer.is_first else tolerances.later_layers)
        distances.append(compute_distance(layer.loaded, layer.recomputed))
    if not names:
        return None
    values = torch.stack([each.to(distances[0].device) for each in distances]).cpu()
    if values.isnan().any():
        return None
    return max(map(Comparison, names, values.tolist(), limits), key=lambda each: each.excess)
