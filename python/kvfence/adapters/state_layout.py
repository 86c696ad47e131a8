"""Maps the key and value tensors of a transformers cache to blocks.

Tensors of equal shape, dtype and device form a *stack*, which one PyTorch operation handles. Each operation
releases the GIL, and regaining it from a busy thread takes milliseconds.
"""

from collections.abc import Sequence

import numpy as np
import torch
from numpy.typing import NDArray

import kvfence
from kvfence._native import is_finite


class StateLayout:
    """`samples` are the tensors of one token, each with shape `[1, heads, 1, width]`.

    A block has one segment for each head of each tensor, in the order of `samples`.
    """

    def __init__(self, samples: Sequence[torch.Tensor], block_tokens: int) -> None:
        self._block_tokens = block_tokens
        self.block_bytes = block_tokens * sum(sample.nbytes for sample in samples)
        self.is_cpu = all(sample.is_cpu for sample in samples)
        self._is_pinned = any(sample.is_cuda for sample in samples)
        indices_by_kind: dict[object, list[int]] = {}
        segments = []
        for index, sample in enumerate(samples):
            kind, head_count = (sample.shape, sample.dtype, sample.device), sample.shape[1]
            indices = indices_by_kind.setdefault(kind, [])
            stack_index, length = (
                list(indices_by_kind).index(kind),
                block_tokens * sample.nbytes // head_count,
            )
            heads = range(len(indices) * head_count, (len(indices) + 1) * head_count)
            segments += [(stack_index, head * length, length) for head in heads]
            indices.append(index)
        # The segments of stacks that hold one block.
        self._stack_indices, self._offsets, self._lengths = map(list, zip(*segments, strict=True))
        self._stacks = [(samples[indices[0]], indices) for indices in indices_by_kind.values()]

    def allocate_memory(self, byte_count: int) -> NDArray[np.uint8]:
        """Return host memory. It is page-locked for a GPU, whose driver would otherwise copy it again."""
        if self._is_pinned:
            return np.asarray(torch.empty(byte_count, dtype=torch.uint8, pin_memory=True))
        # Unlike PyTorch, NumPy asks for huge pages.
        return np.empty(byte_count, np.uint8)

    def copy_to_host(self, stack: torch.Tensor) -> NDArray[np.uint8]:
        """Return the bytes of a result of `copy_tokens`."""
        if stack.is_cpu:
            return np.asarray(stack)
        memory = self.allocate_memory(stack.nbytes)
        torch.from_numpy(memory).copy_(stack.view(-1))
        return memory

    def split_memory(self, memory: NDArray[np.uint8], block_count: int) -> list[NDArray[np.uint8]]:
        """Return a buffer for each stack."""
        buffers, end = [], 0
        for sample, indices in self._stacks:
            start, end = end, end + len(indices) * sample.nbytes * block_count * self._block_tokens
            buffers.append(memory[start:end])
        return buffers

    def select_blocks(self, buffers: Sequence[NDArray[np.uint8]], block_count: int) -> kvfence.Segments:
        """Each of `buffers` holds one stack with `block_count` blocks."""
        offsets = [offset * block_count for offset in self._offsets]
        return kvfence.Regions(buffers).select_ranges(
            offsets, self._lengths, self._stack_indices, repeat_count=block_count
        )

    def is_finite(self, buffers: Sequence[NDArray[np.uint8]]) -> bool:
        """Return whether `buffers`, one for each stack, hold neither NaN nor infinity."""
        return all(map(is_finite, buffers, (str(sample.dtype) for sample, _ in self._stacks)))

    def load_tensors(
        self, buffers: Sequence[NDArray[np.uint8]], block_count: int, prefix_blocks: int
    ) -> list[torch.Tensor]:
        """Return `prefix_blocks` of each tensor on its device. CPU tensors are views of `buffers`."""
        tensors: dict[int, torch.Tensor] = {}
        for buffer, (sample, indices) in zip(buffers, self._stacks, strict=True):
            _, head_count, _, width = sample.shape
            head_stride = block_count * self._block_tokens * width
            stack = torch.frombuffer(buffer, dtype=sample.dtype).as_strided(
                (len(indices), 1, head_count, prefix_blocks * self._block_tokens, width),
                (head_count * head_stride, head_count * head_stride, head_stride, width, 1),
            )
            if not sample.is_cpu:
                stack = copy_to_device(stack, sample.device)
            tensors.update(zip(indices, stack.unbind(), strict=True))
        return [tensors[index] for index in range(len(tensors))]

    def copy_tokens(self, tensors: Sequence[torch.Tensor], token_range: slice) -> list[torch.Tensor]:
        """Return a contiguous uint8 copy of `token_range` for each stack."""
        slices = [[tensors[index][:, :, token_range] for index in indices] for _, indices in self._stacks]
        return [torch.stack(each).contiguous().view(torch.uint8) for each in slices]


def copy_to_device(stack: torch.Tensor, device: torch.device) -> torch.Tensor:
    """Return a contiguous copy. After a partial hit, `stack` has a gap behind each head."""
    result = torch.empty(stack.shape, dtype=stack.dtype, device=device)
    if stack.is_contiguous():
        return result.copy_(stack)
    # `copy_` would first compact the whole stack into pageable memory.
    heads = list(zip(result.flatten(0, 2), stack.flatten(0, 2), strict=True))
    for index, (target, source) in enumerate(heads, 1):
        # The last copy waits for the stream, so the caller may reuse the memory.
        target.copy_(source, non_blocking=index < len(heads))
    return result
