"""Compares the detection of NaN and infinity with PyTorch's."""

import numpy as np
import pytest

from kvfence._native import is_finite

torch = pytest.importorskip("torch")

FP8_NAMES = ["float8_e4m3fn", "float8_e4m3fnuz", "float8_e5m2", "float8_e5m2fnuz"]


@pytest.mark.parametrize("name", [*FP8_NAMES, "float16", "bfloat16", "float32", "float64"])
def test_every_sign_and_exponent_agrees_with_pytorch(name):
    dtype = getattr(torch, name)
    high_bits = min(16, 8 * dtype.itemsize)
    elements = np.arange(1 << high_bits).astype(f"u{dtype.itemsize}") << (8 * dtype.itemsize - high_bits)
    expected = torch.from_numpy(elements.view(np.uint8)).view(dtype).double().isfinite().tolist()
    assert [is_finite(each.tobytes(), str(dtype)) for each in elements] == expected


def test_nan_is_found_at_every_index_of_an_unaligned_segment():
    for index in range(131):
        elements = np.zeros(263, np.uint8)[1:].view(np.float16)
        elements[index] = np.nan
        assert not is_finite([bytes(4), elements.view(np.uint8)], "float16")


@pytest.mark.parametrize(("dtype", "message"), [("uint8", "floating-point"), ("float32", "multiple of 4")])
def test_unknown_dtype_and_partial_element_are_refused(dtype, message):
    with pytest.raises(ValueError, match=message):
        is_finite(bytes(6), dtype)
