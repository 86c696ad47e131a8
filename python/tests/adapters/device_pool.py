"""A paged KV cache and the engine's stream, on a GPU or on the CPU."""

import ctypes
import mmap
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
import torch

import kvfence
from kvfence.adapters.vllm.messages import Transfer
from kvfence.adapters.vllm.pages import PageLayout
from kvfence.adapters.vllm.staging import StagedPages, view_layer_span

BLOCK_COUNT, TIMEOUT = 16, 30
UNWRITTEN = 0x25
# The layers, and the bytes of one page in one layer. On a GPU they are those of Llama-3-8B in bfloat16.
PAGE_SHAPES = {"cpu": (2, 4 << 10), "cuda": (32, 64 << 10)}


def allocate_layer_major(device, layer_count, page_count, layer_bytes):
    return torch.zeros(layer_count, page_count, layer_bytes, dtype=torch.uint8, device=device).unbind(0)


def allocate_page_major(device, layer_count, page_count, layer_bytes):
    return torch.zeros(page_count, layer_count, layer_bytes, dtype=torch.uint8, device=device).unbind(1)


def allocate_distant_layers(device, layer_count, page_count, layer_bytes):
    """Map only the layers, in a range of 32 GiB. An access between them faults, and offsets need 64 bits."""
    map_ranges = _map_cuda_ranges if device == "cuda" else _map_host_ranges
    byte_count = page_count * layer_bytes
    storages = [
        torch._C._construct_storage_from_data_pointer(
            address, torch.empty(0, device=device).device, byte_count
        )
        for address in map_ranges(layer_count, (32 << 30) // layer_count, byte_count)
    ]
    return [
        torch.empty(0, dtype=torch.uint8, device=device).set_(each).view(page_count, -1) for each in storages
    ]


# Both kinds of mappings last until the process ends.
def _map_host_ranges(count, stride, byte_count):
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_ssize_t
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
    start = libc.mmap(None, ctypes.c_size_t(count * stride), 0, flags, -1, ctypes.c_long(0))
    assert start != -1
    addresses = range(start, start + count * stride, stride)
    for address in addresses:
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        assert libc.mprotect(ctypes.c_void_p(address), ctypes.c_size_t(byte_count), protection) == 0
    return addresses


def _map_cuda_ranges(count, stride, byte_count):
    driver = pytest.importorskip("cuda.bindings.driver")

    def call_driver(name, *arguments):
        status, *values = getattr(driver, name)(*arguments)
        assert status == driver.CUresult.CUDA_SUCCESS, f"{name} returned {status}"
        return values

    # This creates the context.
    torch.cuda.synchronize()
    allocation, access = driver.CUmemAllocationProp(), driver.CUmemAccessDesc()
    allocation.type = driver.CUmemAllocationType.CU_MEM_ALLOCATION_TYPE_PINNED
    access.flags = driver.CUmemAccess_flags.CU_MEM_ACCESS_FLAGS_PROT_READWRITE
    for each in (allocation, access):
        each.location.type = driver.CUmemLocationType.CU_MEM_LOCATION_TYPE_DEVICE
        each.location.id = torch.cuda.current_device()
    (start,) = call_driver("cuMemAddressReserve", count * stride, 0, 0, 0)
    addresses = range(int(start), int(start) + count * stride, stride)
    for address in addresses:
        (handle,) = call_driver("cuMemCreate", byte_count, allocation, 0)
        call_driver("cuMemMap", address, byte_count, 0, handle, 0)
        call_driver("cuMemSetAccess", address, byte_count, [access], 1)
    return addresses


class DevicePool:
    """Stores read the `source` pages, loads write the `target` pages, and no transfer has a `spare` page."""

    def __init__(
        self,
        client,
        tenant,
        device,
        allocate_layers=allocate_layer_major,
        dtype="bfloat16",
        pages_per_block=16,
    ):
        layer_count, layer_bytes = PAGE_SHAPES[device]
        page_count = 3 * BLOCK_COUNT * pages_per_block
        self._layers = allocate_layers(device, layer_count, page_count, layer_bytes)
        for layer in self._layers:
            # Without the highest bit of the exponent, each bfloat16 and float8_e4m3fn is finite.
            layer.random_(256).bitwise_and_(0xBF)
        layout = PageLayout.from_tensors(self._layers, page_count, layer_bytes)
        memory = view_layer_span(self._layers, layout)
        self.client, self.device, self.pages_per_block = client, device, pages_per_block
        self.pages = memory.as_strided(layout.shape, layout.strides)
        self.block_bytes = pages_per_block * layout.page_bytes
        self.identity = kvfence.Identity(tenant, "model", dtype, 16 * pages_per_block, self.block_bytes)
        page_ids = random.Random(1).sample(range(page_count), page_count)
        self._source_ids, self._target_ids = page_ids[0::3], page_ids[1::3]
        # Unlike a list, an index on the device is not copied there, which would wait for the stream.
        self.source, self.target, self.spare = (torch.tensor(page_ids[i::3], device=device) for i in range(3))
        self.staged = StagedPages(client, memory, layout, self.block_bytes, 4 * self.block_bytes, dtype)
        self.clear_targets()

    def close(self):
        self.staged.close()

    def create_blocks(self, first_index=0, end_index=BLOCK_COUNT):
        """Return new keys for that range of the pool's blocks, with functions that start their transfers."""
        hashes = [os.urandom(32) for _ in range(first_index, end_index)]
        rows = slice(first_index * self.pages_per_block, end_index * self.pages_per_block)
        store, load = (Transfer(hashes, 0, ids[rows]) for ids in (self._source_ids, self._target_ids))
        keys = store.derive_keys(self.identity)
        return SimpleNamespace(
            keys=keys,
            start_store=lambda timeout=TIMEOUT: self.staged.start_store(keys, store, timeout),
            start_load=lambda timeout=TIMEOUT: self.staged.start_load(keys, load, timeout),
        )

    def store_blocks(self, *indices):
        blocks = self.create_blocks(*indices)
        assert set(blocks.start_store().wait_for_statuses()) == {"committed"}
        return blocks

    def clear_targets(self):
        self.pages.index_fill_(0, self.target, UNWRITTEN)

    def read_source_blocks(self):
        return self.pages[self.source].reshape(BLOCK_COUNT, self.block_bytes)

    def assert_loaded_prefix(self, block_count):
        """The first `block_count` target blocks equal their sources, and all others are unwritten."""
        row_count = block_count * self.pages_per_block
        assert torch.equal(self.pages[self.target[:row_count]], self.pages[self.source[:row_count]])
        assert bool((self.pages[self.target[row_count:]] == UNWRITTEN).all())


class CudaStream:
    """PyTorch's current stream. Its long kernel takes 3 s at 3 GHz, and longer at a lower clock rate."""

    def queue_work(self, function):
        function()

    def queue_long_kernel(self):
        torch.cuda._sleep(9 * 10**9)

    def is_busy(self):
        return not torch.cuda.current_stream().query()

    def synchronize(self):
        torch.cuda.current_stream().synchronize()


class SimulatedStream:
    """Runs work in order on a thread. Its long kernel ends at the next `synchronize`."""

    def __init__(self):
        self._executor, self._is_synchronizing, self._futures = ThreadPoolExecutor(1), threading.Event(), []

    def queue_work(self, function):
        self._futures.append(self._executor.submit(function))

    def queue_long_kernel(self):
        self.queue_work(lambda: self._is_synchronizing.wait(TIMEOUT))

    def is_busy(self):
        return not all(each.done() for each in self._futures)

    def synchronize(self):
        self._is_synchronizing.set()
        while self._futures:
            self._futures.pop().result()
        self._is_synchronizing.clear()

    def record_event(self, device):
        return SimpleNamespace(synchronize=self._executor.submit(time.sleep, 0).result)

    def close(self):
        self.synchronize()
        self._executor.shutdown()
