"""The copies between the blocks' memory and a device."""

import numpy as np
import pytest
from devices import DEVICES

torch = pytest.importorskip("torch")

from kvfence.adapters.state_layout import StateLayout, copy_to_device  # noqa: E402


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("prefix_blocks", [0, 1, 3, 4])
def test_device_gets_the_prefix_of_each_head_and_keeps_no_view_of_the_memory(device, prefix_blocks):
    tensors = [torch.randn(1, 3, 4 * 16, 8, device=device) for _ in range(6)]
    layout = StateLayout([each[:, :, :1] for each in tensors], 16)
    memory = layout.allocate_memory(4 * layout.block_bytes)
    [stack] = layout.copy_tokens(tensors, slice(None))
    memory[:] = np.ravel(layout.copy_to_host(stack))
    expected = torch.stack(tensors)[:, :, :, : prefix_blocks * 16]
    loaded = layout.load_tensors(layout.split_memory(memory, 4), 4, prefix_blocks)
    assert torch.equal(torch.stack(loaded), expected)

    source = torch.from_numpy(memory).view(torch.float32).view(6, 1, 3, 64, 8)[:, :, :, : prefix_blocks * 16]
    copied = copy_to_device(source, torch.device(device))
    memory[:] = 0
    assert copied.is_contiguous()
    assert torch.equal(copied, expected)
