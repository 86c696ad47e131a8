"""Drives the back end through SGLang's own `HiCacheController` and memory pools, on the CPU."""

import json
import threading
from array import array
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
from support import LONG_TIMEOUT

from kvfence.testing import LocalCluster

pytest.importorskip("sglang")

import torch
from sglang.srt.managers.cache_controller import HiCacheController
from sglang.srt.managers.scheduler_components.weight_updater import SchedulerWeightUpdaterManager
from sglang.srt.mem_cache.allocator import PagedTokenToKVPoolAllocator
from sglang.srt.mem_cache.hybrid_cache.hybrid_pool_assembler import build_kv_host_pool
from sglang.srt.mem_cache.memory_pool import MHATokenToKVPool, MLATokenToKVPool
from sglang.srt.mem_cache.radix_cache import RadixKey
from sglang.srt.mem_cache.utils import get_storage_hash_str
from sglang.srt.runtime_context import get_context, get_parallel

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
    (model_directory / "config.json").write_text(json.dumps(MODEL_CONFIG))
    backend = {"backend_name": "kvfence", "module_path": "kvfence.adapters.sglang"}
    return Server(model_directory, backend | {"class_name": "KvfenceStorage", "interface_v1": 1} | settings)


@pytest.fixture
def server(cluster: LocalCluster, tenant: str, tmp_path: Path) -> Iterator[Server]:
    settings = {"seeds": cluster.seeds, "tenant": tenant, "model_version": "v1", "timeout": LONG_TIMEOUT}
    with start_process_group(tmp_path):
        yield create_server(tmp_path, settings)


@contextmanager
def start_controller(
    server: Server, page_count: int = PAGE_COUNT, geometry: tuple[int, int, int] = (2, 64, 3)
) -> Iterator[HiCacheController]:
    """`geometry` is the head count (for MLA, the latent width), the head width and the layer count."""
    arguments = {"model_path": str(server.model_directory), "hicache_mem_layout": "page_first"}
    arguments |= {"hicache_ratio": 2.0} | server.arguments
    ranks = {"tp_rank": server.tp_rank, "tp_size": 2, "pp_rank": 0, "pp_size": 1, "attn_dcp_rank": 0}
    with ExitStack() as stack:
        stack.enter_context(get_context().override_server_args(tp_size=2, **arguments))
        stack.enter_context(get_parallel().override(**ranks))
        size = page_count * PAGE_TOKENS
        pool_class = MLATokenToKVPool if server.is_mla else MHATokenToKVPool
        device_pool = pool_class(size, PAGE_TOKENS, server.kv_dtype, *geometry, "cpu", False)
        controller = HiCacheController(
            PagedTokenToKVPoolAllocator(size, PAGE_TOKENS, server.kv_dtype, "cpu", device_pool, False),
            build_kv_host_pool(kv_pool=device_pool, page_size=PAGE_TOKENS),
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
    pool.kv_buffer.normal_()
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


@pytest.mark.parametrize("is_mla", [False, True])
@pytest.mark.parametrize("layout", ["layer_first", "page_first", "page_first_direct"])
def test_second_server_loads_the_prefix(server: Server, layout: str, is_mla: bool) -> None:
    server = replace(server, arguments={"hicache_mem_layout": layout}, is_mla=is_mla)
    with start_controller(server) as controller:
        expected = write_pages(controller, 3)
    # All ranks of an MLA model share the pages that rank 0 writes.
    with start_controller(replace(server, tp_rank=int(is_mla))) as controller:
        assert read_pages(controller, cache_salt="salt") == []
        assert len(expected) == 3
        assert torch.equal(torch.stack(read_pages(controller)), torch.stack(expected))


def test_any_difference_between_servers_misses(server: Server) -> None:
    with start_controller(server) as controller:
        assert len(write_pages(controller)) == len(read_pages(controller)) == PAGE_COUNT
    for other in (
        replace(server, settings=server.settings | {"tenant": "other"}),
        replace(server, settings=server.settings | {"model_version": "v2"}),
        replace(server, arguments={"hicache_mem_layout": "layer_first"}),
        replace(server, arguments={"json_model_override_args": '{"rope_theta": 5000.0}'}),
        replace(server, arguments={"attention_backend": "torch_native"}),
        replace(server, kv_dtype=torch.float16),
        replace(server, tp_rank=1),
    ):
        with start_controller(other) as controller:
            assert read_pages(controller) == [], other


def test_weight_update_disables_the_back_end(server: Server) -> None:
    with start_controller(server) as controller:
        assert len(write_pages(controller, 2)) == 2
        get_context().override("scheduler.weight_version", weight_version="updated")
        assert read_pages(controller) == write_pages(controller) == []


@pytest.mark.parametrize("is_successful", [True, False])
def test_weight_update_without_a_version_disables_the_back_end(server: Server, is_successful: bool) -> None:
    with start_controller(server) as controller:
        assert len(write_pages(controller, 2)) == 2
        worker = mock.Mock()
        runner = worker.model_runner
        worker.weight_update_runners.return_value = [("target", runner)]
        runner.weight_updater.load_rejection.return_value = None
        # A failed update may have replaced some of the weights.
        runner.weight_updater.update_weights_from_ipc.return_value = (is_successful, "")
        updater = object.__new__(SchedulerWeightUpdaterManager)
        updater.tp_worker, updater.draft_worker, updater.metrics_collector = worker, None, None
        updater.scheduler = mock.Mock()
        with mock.patch("sglang.srt.managers.scheduler_components.weight_updater.control_request_barrier"):
            updater.update_weights_from_ipc(mock.Mock(weight_version=None, flush_cache=False))
        runner.weight_updater.update_weights_from_ipc.assert_called_once()
        assert read_pages(controller) == write_pages(controller) == []


@pytest.mark.parametrize("name", ["tenant", "model_version", "interface_v1"])
def test_start_is_refused_without_a_required_setting(server: Server, name: str) -> None:
    del server.settings[name]
    with pytest.raises(ValueError, match=name), start_controller(server):
        pass


@pytest.mark.parametrize(("name", "value"), [("speculative_algorithm", "EAGLE"), ("load_format", "dummy")])
def test_unsafe_server_is_refused(server: Server, name: str, value: str) -> None:
    with pytest.raises(ValueError, match=name), start_controller(replace(server, arguments={name: value})):
        pass
