"""Parameters for tests that run on each device. `scripts/test-gpu` selects those with the marker `gpu`."""

import pytest

torch = pytest.importorskip("torch")

CUDA = pytest.param(
    "cuda",
    marks=[pytest.mark.gpu, pytest.mark.skipif(not torch.cuda.is_available(), reason="there is no GPU")],
)
DEVICES = ["cpu", CUDA]
