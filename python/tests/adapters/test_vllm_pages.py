"""Settings and page layouts. These tests need no vLLM."""

from typing import Any

import pytest

from kvfence.adapters.vllm.options import Options
from kvfence.adapters.vllm.pages import PageLayout, choose_pages_per_block


def test_default_block_fits_limit() -> None:
    assert choose_pages_per_block(None, 16, 2048) == 16
    assert choose_pages_per_block(None, 16, 5 << 20) == 8
    assert choose_pages_per_block(None, 16, 65 << 20) == 1
    assert choose_pages_per_block(512, 16, 2048) == 32
    with pytest.raises(ValueError, match="multiple of block_size 16"):
        choose_pages_per_block(100, 16, 2048)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("tenant", ""),
        ("model_version", 7),
        ("block_tokens", 0),
        ("timeout", float("nan")),
        ("lookup_timeout", "1s"),
        ("constant_weights", "false"),
        ("unknown_name", 1),
    ],
)
def test_invalid_setting_is_refused(name: str, value: Any) -> None:
    with pytest.raises(ValueError, match=name):
        Options.parse({"tenant": "acme", name: value})


@pytest.mark.parametrize("order", ["LBHNC", "LBNHC", "BLHNC", "BLNHC", "LHBNC", "BHLNC"])
@pytest.mark.parametrize("split_count", [1, 2])
def test_layout_locates_each_page_or_is_refused(order: str, split_count: int) -> None:
    torch = pytest.importorskip("torch")
    sizes = {"L": 3, "B": 6 * split_count, "H": 2, "N": 4, "C": 8}
    memory = torch.arange(3 * 6 * split_count * 64, dtype=torch.int16)
    layers = list(memory.view([sizes[axis] for axis in order]).permute([order.index(axis) for axis in sizes]))
    layer_bytes = split_count * 128
    if order in ("LHBNC", "BHLNC") or (order[0] == "B" and split_count > 1):
        with pytest.raises(ValueError, match="contiguous"):
            PageLayout.from_tensors(layers, 6, layer_bytes)
        return
    layout = PageLayout.from_tensors(layers, 6, layer_bytes)
    pages = memory.view(torch.uint8).as_strided(layout.shape, layout.strides, layout.offset)
    for layer_index, layer in enumerate(layers):
        for page_id, expected in enumerate(layer.split(split_count)):
            actual = pages[page_id, layer_index].view(torch.int16)
            assert actual.tolist() == sorted(expected.flatten().tolist())
