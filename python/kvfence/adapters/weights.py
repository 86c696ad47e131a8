"""The digest of a model's loaded weights, and the detection of updates in place.

The digest sees only parameters and buffers. An engine that repacks weights into other objects, as vLLM does
on the CPU and some quantization methods do, needs `weight_files`.
"""

import ctypes
import hashlib
import logging
import os
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import torch

import kvfence
from kvfence._native import compute_checksums
from kvfence.adapters.common import compute_digest, view_bytes

_logger = logging.getLogger(__name__)
_Chunk = TypeVar("_Chunk")

# Part of the digest's definition. Each hashing thread holds at most one chunk in host memory.
CHUNK_BYTES = 8 << 20
_MAX_THREAD_COUNT = 32
_SAMPLE_RUN_COUNT, _SAMPLE_RUN_BYTES = 16, 256
# A prime, so that words of one row or column of a matrix, or of two swapped ones, fall into different sums.
_SUM_COUNT = 4093


def hash_chunk_groups(groups: Sequence[Sequence[_Chunk]], read_chunk: Callable[[_Chunk], Any]) -> list[str]:
    """Return for each group the SHA-256 of the SHA-256 of each `read_chunk(chunk)`, using all cores."""

    def hash_chunk(chunk: _Chunk) -> tuple[bytes, int]:
        data = read_chunk(chunk)
        return hashlib.sha256(data).digest(), len(data)

    start_time = time.monotonic()
    with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), _MAX_THREAD_COUNT), "kvfence-hash") as executor:
        results = [list(each) for each in [executor.map(hash_chunk, chunks) for chunks in groups]]
    byte_count = sum(length for group in results for _, length in group)
    _logger.info("kvfence hashed %d bytes of weights in %.2f s", byte_count, time.monotonic() - start_time)
    return [hashlib.sha256(b"".join(digest for digest, _ in group)).hexdigest() for group in results]


def compute_weights_digest(model: Any) -> str:
    """Return a digest of the name, dtype, shape and every byte of each parameter and buffer of `model`.

    With several ranks, a rank's state depends on the other ranks' weights: combine all their digests.
    """
    tensors = dict(sorted([*model.named_parameters(), *model.named_buffers()], key=lambda item: item[0]))
    for name, tensor in tensors.items():
        if tensor.is_meta or type(tensor.data) is not torch.Tensor or tensor.layout != torch.strided:
            raise ValueError(
                f"kvfence cannot read the weights {name!r}, a {type(tensor.data).__name__} on "
                f"{tensor.device}: load the model without offloading and without tensor subclasses"
            )
    chunks = [
        flat[offset : offset + CHUNK_BYTES]
        for flat in map(_flatten_bytes, tensors.values())
        for offset in range(0, len(flat), CHUNK_BYTES)
    ]
    # The hashing threads copy on their own streams, which are not ordered after this thread's writes.
    for device in {chunk.device for chunk in chunks if not chunk.is_cpu}:
        torch.accelerator.synchronize(device)
    # `named_parameters()` has only the first name of a shared tensor.
    first_names = {id(tensor): name for name, tensor in tensors.items()}
    return compute_digest(
        sorted(
            (name, first_names[id(each)]) for name, each in model.named_parameters(remove_duplicate=False)
        ),
        [(name, tensor.dtype, tensor.shape, tensor.stride()) for name, tensor in tensors.items()],
        *hash_chunk_groups([chunks], lambda chunk: view_bytes(chunk.cpu())),
    )


class WeightsGuard:
    """Detects changes of a model in an engine that has no update hook. Create it before the digest.

    It detects every replaced module or tensor and every write that PyTorch counts. Writes through `.data`
    and to inference tensors are not counted, so each check also computes a checksum of all bytes. With
    `is_sampled`, it compares only 4 KiB of each tensor instead.
    """

    def __init__(self, model: Any, *, is_sampled: bool = False) -> None:
        self._model = model
        self._structure, tensors = self._inspect_model()
        views_by_device: dict[torch.device, list[torch.Tensor]] = {}
        self._is_sampled = is_sampled
        select_views = _select_sample if is_sampled else _select_words
        host_views = []
        for flat in map(_view_span, tensors):
            if flat.is_cpu and type(flat) is torch.Tensor and not is_sampled:
                host_views.append(flat)
            else:
                views_by_device.setdefault(flat.device, []).extend(select_views(flat))
        # One call reads these. Each PyTorch operation would have to regain the GIL from a busy thread.
        self._host_memory: kvfence.Segments | None = _export_bytes(host_views)
        # The views keep the memory allocated, so that a new tensor cannot get an old one's address.
        self._view_groups: list[Sequence[torch.Tensor]] = [each for each in views_by_device.values() if each]
        self._samples = self._read_samples()
        self._has_changed = False

    def has_changed(self) -> bool:
        """Return whether the model differs now or did at an earlier call."""
        if not self._has_changed and (
            self._inspect_model()[0] != self._structure or self._read_samples() != self._samples
        ):
            self._has_changed, self._view_groups, self._host_memory = True, [], None
        return self._has_changed

    def list_tensor_versions(self) -> list[object]:
        """Return the address, layout and write counter that each tensor had at the guard's creation."""
        return [each for each in self._structure if isinstance(each, tuple)]

    def _read_samples(self) -> list[object]:
        return [
            self._host_memory and compute_checksums(self._host_memory, torch.get_num_threads()),
            # `torch.equal` would wake PyTorch's thread pool and compare one byte at a time.
            *(self._reduce_views(views).numpy(force=True).tobytes() for views in self._view_groups),
        ]

    def _reduce_views(self, views: Sequence[torch.Tensor]) -> torch.Tensor:
        if self._is_sampled:
            return torch.cat(views, dim=1)
        return torch.cat([each if each.dim() == 1 else each.sum(dim=0).view(torch.uint8) for each in views])

    def _inspect_model(self) -> tuple[list[object], list[torch.Tensor]]:
        # `parameters()` and `buffers()` would each traverse the model again and build every name.
        modules = [self._model]
        for module in modules:
            modules += [child for child in module._modules.values() if child is not None]
        tensors = [
            tensor
            for module in modules
            for tensor in (*module._parameters.values(), *module._buffers.values())
            if tensor is not None
        ]
        # A slice or a transposition has the address and the write counter of its source.
        versions = [
            (each.data_ptr(), each.dtype, each.shape, each.stride(), _get_write_count(each))
            for each in tensors
        ]
        return [*modules, *map(type, modules), *versions], tensors


def _flatten_bytes(tensor: torch.Tensor) -> torch.Tensor:
    """Return the bytes in memory order. Only a tensor with gaps between its elements is copied."""
    order = sorted(range(tensor.dim()), key=tensor.stride, reverse=True)
    return tensor.detach().permute(order).contiguous().view(-1).view(torch.uint8)


def _view_span(tensor: torch.Tensor) -> torch.Tensor:
    """Return the bytes from the first element to the last, without a copy."""
    last_index = sum((size - 1) * stride for size, stride in zip(tensor.shape, tensor.stride(), strict=True))
    return tensor.detach().as_strided([last_index + 1 if tensor.numel() else 0], [1]).view(torch.uint8)


def _export_bytes(views: Sequence[torch.Tensor]) -> kvfence.Segments | None:
    """Return the memory of the byte `views`, which it keeps. It is valid until their addresses change."""
    buffers = []
    for flat in filter(len, views):
        # `numpy()` would forbid the model's owner to resize the storage.
        buffers.append((ctypes.c_char * len(flat)).from_address(flat.data_ptr()))
        vars(buffers[-1])["tensor"] = flat
    if not buffers:
        return None
    return kvfence.Regions(buffers).select_ranges(
        [0] * len(buffers), list(map(len, buffers)), range(len(buffers))
    )


def _get_write_count(tensor: torch.Tensor) -> int | None:
    """An inference tensor has no counter. `is_inference()` would release the GIL."""
    has_counter = torch._C._dispatch_keys(tensor).has(torch._C.DispatchKey.ADInplaceOrView)
    return tensor._version if has_counter else None


def _select_words(flat: torch.Tensor) -> list[torch.Tensor]:
    """Return views that cover `flat`: rows of `_SUM_COUNT` aligned words, and the bytes around them."""
    start = min(len(flat), -int(flat.storage_offset()) % 8)
    end = len(flat) - (len(flat) - start) % (8 * _SUM_COUNT)
    views = [flat[:start], flat[end:]]
    if start < end:
        views.append(flat[start:end].view(torch.int64).view(-1, _SUM_COUNT))
    return [each for each in views if len(each)]


def _select_sample(flat: torch.Tensor) -> list[torch.Tensor]:
    """Return views of `flat` with `_SAMPLE_RUN_COUNT` rows, which cover a small tensor completely."""
    row_bytes, remainder = divmod(len(flat), _SAMPLE_RUN_COUNT)
    views = []
    if row_bytes:
        views.append(flat[: len(flat) - remainder].view(_SAMPLE_RUN_COUNT, -1)[:, :_SAMPLE_RUN_BYTES])
    if remainder:
        views.append(flat[-remainder:].expand(_SAMPLE_RUN_COUNT, -1))
    return views
