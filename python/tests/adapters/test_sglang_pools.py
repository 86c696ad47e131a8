"""Sliding-window and Mamba pools through `HybridCacheController`, and positions through SGLang's tree."""

import json
import threading
from array import array
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from typing import Any

import pytest
from support import LONG_TIMEOUT, wait_until

pytest.importorskip("sglang")

import torch
from sglang.srt.mem_cache.base_prefix_cache import CacheRequestHandle, InsertParams, MatchPrefixParams
from sglang.srt.mem_cache.cache_init_params import CacheInitParams
from sglang.srt.mem_cache.device_pool_info import MambaStateBufferInfo
from sglang.srt.mem_cache.hicache_storage import PoolHitPolicy, PoolTransfer
from sglang.srt.mem_cache.hybrid_cache.hybrid_cache_controller import HybridCacheController
from sglang.srt.mem_cache.hybrid_cache.hybrid_pool_assembler import build_kv_host_pool
from sglang.srt.mem_cache.kv.plan import TREE_TOKEN, TreeSlot
from sglang.srt.mem_cache.memory_pool import ReqToTokenPool
from sglang.srt.mem_cache.pool_host.group import HostPoolGroup, PoolEntry
from sglang.srt.mem_cache.pool_host.mamba import MambaPoolHost
from sglang.srt.mem_cache.radix_cache import RadixKey
from sglang.srt.mem_cache.unified_radix_cache import UnifiedRadixCache
from sglang.srt.mem_cache.utils import get_storage_hash_str
from sglang.srt.runtime_context import get_server_args
from sglang_driver import (
    PAGE_TOKENS,
    Server,
    configure_server,
    create_allocator,
    provide_server,  # noqa: F401
)

PAGE_COUNT = 24
TOKENS = array("q", range(PAGE_COUNT * PAGE_TOKENS))
HASHES = get_storage_hash_str(RadixKey(TOKENS), page_size=PAGE_TOKENS)
TRAILING_PAGE_COUNTS = {"swa": 2, "mamba": 1}


def create_mamba_pool(state_width: int) -> Any:
    buffers = MambaStateBufferInfo(
        temporal=torch.zeros(2, 1, state_width), conv=(torch.zeros(2, 1, 16, 3, dtype=torch.bfloat16),)
    )
    return MambaPoolHost(buffers, 2.0, 0, device_capacity=1, pin_memory=False, layout="page_first")


@contextmanager
def start_hybrid_controller(server: Server, names: list[str], state_width: int = 64) -> Iterator[Any]:
    with configure_server(server):
        allocator = create_allocator(server, PAGE_COUNT)
        entries = []
        for name in ("kv", *names):
            # The sliding-window pool has the geometry of the first, so only its name separates the keys.
            host_pool = (
                create_mamba_pool(state_width)
                if name == "mamba"
                else build_kv_host_pool(kv_pool=allocator.get_kvcache(), page_size=PAGE_TOKENS)
            )
            entries.append(PoolEntry(name, host_pool, allocator.get_kvcache(), int, name == "kv"))
        controller = HybridCacheController(
            allocator,
            HostPoolGroup(entries),
            PAGE_TOKENS,
            torch.distributed.group.WORLD,
            threading.Event(),
            storage_backend="dynamic",
            model_name="model",
            storage_backend_extra_config=dict(server.settings),
        )
        try:
            yield controller
        finally:
            controller.detach_storage_backend()


def allocate_pages(controller: Any, name: str, page_count: int) -> torch.Tensor:
    pool = controller.mem_pool_host.get_pool(name)
    return pool.alloc(page_count * pool.page_size)


def copy_pages(controller: Any, name: str, indices: torch.Tensor) -> torch.Tensor:
    pool = controller.mem_pool_host.get_pool(name)
    return torch.stack(
        [pool.get_data_page(int(each)).view(torch.uint8) for each in indices[:: pool.page_size]]
    )


def write_node(controller: Any, start: int, end: int, names: list[str]) -> dict[str, torch.Tensor]:
    """Back up random state for the pages `start:end`, as the tree does for one node, and return it."""
    indices = {}
    for name in ("kv", *names):
        pool = controller.mem_pool_host.get_pool(name)
        for buffer in pool.get_hybrid_pool_buffer() if name == "mamba" else [pool.kv_buffer]:
            buffer.normal_()
        indices[name] = allocate_pages(controller, name, TRAILING_PAGE_COUNTS.get(name, end - start))
    transfers = [
        PoolTransfer(
            name,
            indices[name],
            keys=HASHES[end - TRAILING_PAGE_COUNTS[name] : end],
            hit_policy=PoolHitPolicy.TRAILING_PAGES,
        )
        for name in names
    ]
    controller.write_storage(indices["kv"], [], HASHES[start:end], HASHES[:start], transfers)
    controller.ack_backup_queue.get(timeout=LONG_TIMEOUT)
    return {name: copy_pages(controller, name, each) for name, each in indices.items()}


def read_prompt(
    controller: Any, page_count: int, names: list[str], skipped_page_count: int = 0
) -> dict[str, torch.Tensor]:
    """Prefetch the first `page_count` pages as the tree does, and return the state of each pool."""
    transfers = [
        PoolTransfer(
            name, keys=["placeholder"] * TRAILING_PAGE_COUNTS[name], hit_policy=PoolHitPolicy.TRAILING_PAGES
        )
        for name in names
    ]
    prompt = RadixKey(TOKENS[: page_count * PAGE_TOKENS])
    controller.prefetch(CacheRequestHandle("request", 0), prompt, None, [], transfers)
    operation = controller.prefetch_hit_queue.get(timeout=LONG_TIMEOUT)
    if not operation.storage_hit_count:
        return {}
    controller.trim_prefetch_full_head(operation, skipped_page_count * PAGE_TOKENS)
    operation.host_indices = allocate_pages(controller, "kv", len(operation.hash_value))
    for transfer in transfers:
        transfer.host_indices = allocate_pages(controller, transfer.name, len(transfer.keys))
    controller.prefetch_buffer.put(operation)
    kv_result, pool_result, _ = (controller.ack_prefetch_queue.get(timeout=LONG_TIMEOUT) for _ in range(3))
    assert kv_result.completed_tokens == len(operation.host_indices)
    assert all(pool_result.pool_hits[name] == TRAILING_PAGE_COUNTS[name] for name in names)
    indices = {"kv": operation.host_indices} | {each.name: each.host_indices for each in transfers}
    return {name: copy_pages(controller, name, each) for name, each in indices.items()}


@pytest.mark.parametrize("names", [["swa"], ["mamba"], ["swa", "mamba"]], ids="+".join)
def test_prefix_ends_at_the_last_stored_window_or_state(server: Server, names: list[str]) -> None:
    with start_hybrid_controller(server, names) as controller:
        first, second = write_node(controller, 0, 10, names), write_node(controller, 10, 20, names)
        write_node(controller, 20, PAGE_COUNT, [])
    whole = second | {"kv": torch.cat([first["kv"], second["kv"]])}
    with start_hybrid_controller(server, names) as controller:
        assert read_prompt(controller, 9, names) == {}
        torch.testing.assert_close(read_prompt(controller, 19, names), first)
        torch.testing.assert_close(read_prompt(controller, PAGE_COUNT, names), whole)
        torch.testing.assert_close(read_prompt(controller, 20, names, 5), whole | {"kv": whole["kv"][5:]})


def test_mamba_state_is_sharded_beside_replicated_mla_pages(server: Server) -> None:
    first_rank = replace(server, is_mla=True)
    second_rank = replace(first_rank, tp_rank=1)
    with start_hybrid_controller(first_rank, ["mamba"]) as controller:
        first = write_node(controller, 0, 4, ["mamba"])
    with start_hybrid_controller(second_rank, ["mamba"]) as controller:
        assert read_prompt(controller, 4, ["mamba"]) == {}
        second = write_node(controller, 0, 4, ["mamba"])
        torch.testing.assert_close(read_prompt(controller, 4, ["mamba"]), second | {"kv": first["kv"]})


def test_mamba_state_above_the_block_size_limit_is_split(server: Server) -> None:
    with start_hybrid_controller(server, ["mamba"], state_width=9 << 20) as controller:
        expected = write_node(controller, 0, 4, ["mamba"])
        assert expected["mamba"].nbytes > 64 << 20
        assert torch.equal(read_prompt(controller, 4, ["mamba"])["mamba"], expected["mamba"])


def test_unknown_pool_is_refused(server: Server) -> None:
    with start_hybrid_controller(server, []) as controller:
        write_node(controller, 0, 4, [])
        with pytest.raises(ValueError, match="host pool is 'draft_swa'"):
            controller.storage_backend.register_mem_host_pool_v2(controller.storage_host_pool, "draft_swa")
        assert controller.storage_backend.batch_exists(HASHES) == 0


@contextmanager
def start_tree(
    server: Server, allocator: Any = None, slots: Sequence[Any] = (), **fields: Any
) -> Iterator[Any]:
    arguments = {"hicache_storage_backend": "dynamic", "served_model_name": "model"}
    arguments |= {"hicache_storage_backend_extra_config": json.dumps(server.settings)}
    arguments |= {"hicache_storage_prefetch_policy": "wait_complete", "hicache_write_policy": "write_back"}
    with configure_server(replace(server, arguments=arguments | server.arguments)):
        allocator = allocator or create_allocator(server, 2 * PAGE_COUNT)
        fields.setdefault("req_to_token_pool", ReqToTokenPool(1, len(TOKENS), "cpu", False))
        parameters = CacheInitParams(
            disable=False,
            token_to_kv_pool_allocator=allocator,
            page_size=allocator.page_size,
            tp_cache_group=torch.distributed.group.WORLD,
            tree_slots=(TreeSlot(component="FULL", family=TREE_TOKEN), *slots),
            **fields,
        )
        tree = UnifiedRadixCache(parameters)
        tree.init_hicache(get_server_args(), parameters)
        try:
            yield tree
        finally:
            tree.shutdown()


def assert_restored_prefixes(server: Server, page_counts: list[int]) -> None:
    with start_tree(server) as tree:
        for page_count in page_counts:
            prefetch_pages(tree, TOKENS[: page_count * PAGE_TOKENS])
            match = tree.match_prefix(MatchPrefixParams(key=RadixKey(TOKENS)))
            assert match.host_hit_length == page_count * PAGE_TOKENS


def test_tree_restores_pages_behind_a_local_prefix(server: Server) -> None:
    """The reader finds each page only if it derives the same position as the writer."""
    with start_hybrid_controller(server, []) as controller:
        write_node(controller, 0, 3, [])
        write_node(controller, 3, PAGE_COUNT, [])
    assert_restored_prefixes(server, [4, 11, PAGE_COUNT])


def test_next_turn_restores_the_generated_tokens(server: Server) -> None:
    """SGLang inserts a request after its prefill, and again with its answer when it ends."""
    with start_tree(server) as tree:
        for token_count in (10 * PAGE_TOKENS, len(TOKENS)):
            key = RadixKey(TOKENS[:token_count])
            tree.insert(InsertParams(key=key, value=torch.arange(token_count) + PAGE_TOKENS))
            node = tree.match_prefix(MatchPrefixParams(key=key)).last_device_node
            # The tree's own backup would copy from a device first.
            hashes, prefix = tree.tree_core.get_hash_values(node), tree.tree_core.get_prefix_hash_values(node)
            with start_hybrid_controller(server, []) as controller:
                controller.write_storage(
                    allocate_pages(controller, "kv", len(hashes)), [], hashes, prefix, []
                )
                controller.ack_backup_queue.get(timeout=LONG_TIMEOUT)
    assert_restored_prefixes(server, [PAGE_COUNT])


def prefetch_pages(tree: Any, tokens: Any) -> None:
    """Follow `Scheduler._prefetch_kvcache`."""
    match = tree.match_prefix(MatchPrefixParams(key=RadixKey(tokens)))
    node, request = match.last_host_node, CacheRequestHandle(str(len(tokens)), 0)
    tree.prefetch_from_storage(
        request,
        node,
        tokens[match.host_hit_length :],
        tree.get_last_hash_value(node),
        tree.get_prefix_hash_values(node) if tree.hicache_storage_pass_prefix_keys else None,
        matched_prefix_tokens=tokens[: match.host_hit_length],
    )
    wait_until(lambda: tree.check_hicache_events() or tree.check_prefetch_progress(request))
