"""Drives the back end through SGLang's own `HiCacheController` and memory pools, on the CPU."""

import json
import threading
from array import array
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import pytest
import torch
from sglang.srt.managers.cache_controller import HiCacheController
from sglang.srt.mem_cache.allocator import PagedTokenToKVPoolAllocator
from sglang.srt.mem_cache.hybrid_cache.hybrid_pool_assembler import build_kv_host_pool
from sglang.srt.mem_cache.memory_pool import MHATokenToKVPool, MLATokenToKVPool
from sglang.srt.mem_cache.radix_cache import RadixKey
from sglang.srt.mem_cache.utils import get_storage_hash_str
from sglang.srt.runtime_context import get_context, get_parallel
from support import LONG_TIMEOUT

from kvfence.testing import LocalCluster

PAGE_TOKENS = 256
PAGE_COUNT = 4
MODEL_CONFIG = {"architectures": ["LlamaForCausalLM"], "model_type": "llama", "dtype": "bfloat16"}


@dataclass(frozen=True)
class Server:
    """The parts of an SGLang server's configuration that the tests vary."""

    model_directory: Path
    settings: dict[str, Any]
    arguments: dict[str, Any] = field(default_factory=dict)
    kv_dtype: torch.dtype = torch.bfloat16
    is_mla: bool = False
    tp_rank: int = 0
    ranks: dict[str, int] = field(default_factory=dict)


@contextmanager
def start_process_group(directory: Path) -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("GLOO_SOCKET_IFNAME", "lo")
        # Pinning the host pool requires CUDA.
        patch.setattr("sglang.srt.mem_cache.pool_host.common._cuda_host_register", lambda *_: None)
        torch.distributed.init_process_group("gloo", f"file://{directory}/gloo", rank=0, world_size=1)
        yield
        torch.distributed.destroy_process_group()


def create_server(model_directory: Path, settings: dict[str, Any]) -> Server:
    model_directory.mkdir()
    (model_directory / "config.json").write_text(json.dumps(MODEL_CONFIG))
    (model_directory / "model.safetensors").write_bytes(b"weights")
    backend = {"backend_name": "kvfence", "module_path": "kvfence.adapters.sglang"}
    return Server(model_directory, backend | {"class_name": "KvfenceStorage", "interface_v1": 1} | settings)


@contextmanager
def configure_server(server: Server) -> Iterator[None]:
    arguments = {"model_path": str(server.model_directory), "hicache_mem_layout": "page_first"}
    arguments |= {"hicache_ratio": 2.0} | server.arguments
    ranks = {"tp_rank": server.tp_rank, "tp_size": 2, "pp_rank": 0, "pp_size": 1, "attn_dcp_rank": 0}
    with (
        get_context().override_server_args(tp_size=2, **arguments),
        get_parallel().override(**ranks | server.ranks),
    ):
        yield


def create_allocator(server: Server, page_count: int, geometry: tuple[int, int, int] = (2, 64, 3)) -> Any:
    """`geometry` is the head count (for MLA, the latent width), the head width and the layer count."""
    size = page_count * PAGE_TOKENS
    pool_class = MLATokenToKVPool if server.is_mla else MHATokenToKVPool
    device_pool = pool_class(size, PAGE_TOKENS, server.kv_dtype, *geometry, "cpu", False)
    return PagedTokenToKVPoolAllocator(size, PAGE_TOKENS, server.kv_dtype, "cpu", device_pool, False)


@contextmanager
def start_controller(
    server: Server, page_count: int = PAGE_COUNT, geometry: tuple[int, int, int] = (2, 64, 3)
) -> Iterator[HiCacheController]:
    with configure_server(server), ExitStack() as stack:
        allocator = create_allocator(server, page_count, geometry)
        controller = HiCacheController(
            allocator,
            build_kv_host_pool(kv_pool=allocator.get_kvcache(), page_size=PAGE_TOKENS),
            PAGE_TOKENS,
            torch.distributed.group.WORLD,
            threading.Event(),
            storage_backend="dynamic",
            model_name="model",
            storage_backend_extra_config=dict(server.settings),
        )
        stack.callback(controller.detach_storage_backend)
        yield controller


def create_prompt(cache_salt: str | None = None) -> RadixKey:
    return RadixKey(array("q", range(PAGE_COUNT * PAGE_TOKENS)), cache_salt=cache_salt)


def copy_pages(pool: Any, indices: torch.Tensor) -> list[torch.Tensor]:
    return [pool.get_data_page(int(index)).clone() for index in indices[::PAGE_TOKENS]]


def write_pages(controller: HiCacheController, page_count: int = PAGE_COUNT) -> list[torch.Tensor]:
    """Back up random pages and return those that SGLang counts as written."""
    pool = controller.mem_pool_host
    pool.kv_buffer.copy_(torch.rand(pool.kv_buffer.shape) * 100)
    indices = pool.alloc(page_count * PAGE_TOKENS)
    hashes = get_storage_hash_str(create_prompt(), page_size=PAGE_TOKENS)
    controller.write_storage(indices, create_prompt().token_ids, hashes[:page_count])
    operation = controller.ack_backup_queue.get(timeout=LONG_TIMEOUT)
    return copy_pages(pool, indices[: operation.completed_tokens])


def read_pages(controller: HiCacheController, cache_salt: str | None = None) -> list[torch.Tensor]:
    """Prefetch the prompt as the scheduler does, into other slots than `write_pages` uses."""
    pool = controller.mem_pool_host
    pool.alloc(PAGE_TOKENS)
    controller.prefetch("request", create_prompt(cache_salt))
    operation = controller.prefetch_hit_queue.get(timeout=LONG_TIMEOUT)
    if not operation.storage_hit_count:
        return []
    operation.host_indices = pool.alloc(operation.storage_hit_count)
    controller.prefetch_buffer.put(operation)
    acknowledgement = controller.ack_prefetch_queue.get(timeout=LONG_TIMEOUT)
    return copy_pages(pool, operation.host_indices[: acknowledgement.completed_tokens])


@pytest.fixture(name="server")
def provide_server(cluster: LocalCluster, tenant: str, tmp_path: Path) -> Iterator[Server]:
    settings = {"seeds": cluster.seeds, "tenant": tenant, "model_version": "v1", "timeout": LONG_TIMEOUT}
    with start_process_group(tmp_path):
        yield create_server(tmp_path / "model", settings)
