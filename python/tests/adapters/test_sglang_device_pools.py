"""Each kind of state, from one server's device pools to another's, through SGLang's tree and host pools."""

from array import array
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from typing import Any, NamedTuple

import pytest
from support import wait_until

pytest.importorskip("sglang")

import torch
from sglang.srt.configs.mamba_utils import KimiLinearCacheParams, KimiLinearStateShape
from sglang.srt.mem_cache.allocator import PagedTokenToKVPoolAllocator
from sglang.srt.mem_cache.base_prefix_cache import CacheRequestHandle, InsertParams, MatchPrefixParams
from sglang.srt.mem_cache.hybrid_cache.hybrid_pool_assembler import build_hicache_draft_sidecars
from sglang.srt.mem_cache.kv.plan import TREE_STATE, TreeSlot
from sglang.srt.mem_cache.memory_pool import (
    DSATokenToKVPool,
    HybridLinearKVPool,
    HybridReqToTokenPool,
    MHATokenToKVPool,
    MLATokenToKVPool,
)
from sglang.srt.mem_cache.radix_cache import RadixKey
from sglang.srt.mem_cache.unified_radix_cache import ComponentType
from sglang_cpu_server import install_cpu_transfers
from sglang_driver import Server, configure_server, provide_server  # noqa: F401
from test_sglang_pools import start_tree

# The sparse attention kernels require this size.
PAGE_TOKENS = 64
PAGE_COUNT = 8
TOKEN_COUNT = PAGE_COUNT * PAGE_TOKENS
# With a drafter, the last page's key needs one more token.
TOKENS = array("q", range(TOKEN_COUNT + 1))


class Model(NamedTuple):
    """The kinds of the pools. SGLang packs the layer of an MTP drafter into the target's host pages."""

    target: str
    drafter: str | None = None
    is_packed: bool = False
    has_mamba: bool = False


class Engine(NamedTuple):
    tree: Any
    # Each has a row for each page.
    buffers: list[torch.Tensor]
    # Each has a row for each recurrent state.
    mamba_buffers: list[torch.Tensor]


def create_pool(kind: str, layer_count: int) -> Any:
    size, dtype = 4 * TOKEN_COUNT, torch.bfloat16
    if kind == "mha":
        return MHATokenToKVPool(size, PAGE_TOKENS, dtype, 2, 64, layer_count, "cpu", False)
    if kind == "mla":
        return MLATokenToKVPool(size, PAGE_TOKENS, dtype, 512, 64, layer_count, "cpu", False)
    if kind == "fp8_indexer":
        # A token has 512 FP8 values, 4 float32 scales and 64 bfloat16 values.
        return DSATokenToKVPool(
            size, PAGE_TOKENS, 512, torch.float8_e4m3fn, 64, layer_count, "cpu", 128, False, 656
        )
    # In GLM-5, some layers reuse the selection of an earlier one.
    shared = {"skip_topk_layers": [False, True, False]} if kind == "shared_indexer" else {}
    return DSATokenToKVPool(size, PAGE_TOKENS, 512, dtype, 64, layer_count, "cpu", 128, False, 576, **shared)


def create_hybrid_pool(pool: Any, kind: str, mamba_pool: Any, layers: list[int]) -> Any:
    return HybridLinearKVPool(
        *(pool.size, pool.dtype, PAGE_TOKENS, 2, 64, layers, "cpu", mamba_pool),
        use_mla=kind == "mla",
        kv_lora_rank=512,
        qk_rope_head_dim=64,
        full_kv_pool=pool,
    )


def create_request_pool() -> Any:
    """Return the pool that has the recurrent state of Kimi Linear's layers 0 and 2."""
    shape = KimiLinearStateShape.create(tp_world_size=1, num_heads=2, head_dim=128)
    return HybridReqToTokenPool(
        size=1,
        mamba_size=8,
        mamba_spec_state_size=1,
        row_width=len(TOKENS),
        device="cpu",
        enable_memory_saver=False,
        cache_params=KimiLinearCacheParams(shape=shape, layers=[0, 2]),
        mamba_layer_ids=[0, 2],
        enable_mamba_extra_buffer=True,
    )


def list_buffers(pool: Any) -> list[torch.Tensor]:
    buffers = [*pool.k_buffer, *pool.v_buffer] if type(pool) is MHATokenToKVPool else pool.kv_buffer
    buffers = [each.unflatten(0, (-1, PAGE_TOKENS)) for each in buffers]
    return buffers + [each for each in getattr(pool, "index_k_with_scale_buffer", ()) if each.numel()]


@contextmanager
def start_engine(server: Server, model: Model) -> Iterator[Engine]:
    arguments = {"hicache_mem_layout": "page_first_direct", "hicache_io_backend": "direct"}
    arguments |= {"hicache_write_policy": "write_through", "page_size": PAGE_TOKENS}
    arguments |= {"speculative_algorithm": "EAGLE"} if model.drafter else {}
    server = replace(server, arguments=arguments | server.arguments)
    with configure_server(server):
        target = create_pool(model.target, 3)
        drafters = (create_pool(model.drafter, 1),) if model.drafter else ()
        buffers = [buffer for pool in (target, *drafters) for buffer in list_buffers(pool)]
        mamba_buffers, parameters = [], {"is_eagle": bool(drafters)}
        if model.has_mamba:
            requests = create_request_pool()
            target = create_hybrid_pool(target, model.target, requests.mamba_pool, [1, 3, 4])
            drafters = tuple(
                create_hybrid_pool(each, model.drafter, requests.mamba_pool, [0]) for each in drafters
            )
            state = requests.mamba_pool.mamba_cache
            mamba_buffers = [layer for each in (*state.conv, state.temporal) for layer in each]
            parameters |= {"req_to_token_pool": requests, "enable_mamba_extra_buffer": True}
            parameters["slots"] = [TreeSlot(component="MAMBA", family=TREE_STATE, checkpoint_interval=64)]
        allocator = PagedTokenToKVPoolAllocator(target.size, PAGE_TOKENS, target.dtype, "cpu", target, False)
        allocator.state = requests.state if model.has_mamba else None
    parameters["mtp_draft_device_pools"] = drafters if model.is_packed else ()
    with start_tree(server, allocator, **parameters) as tree:
        if drafters and not model.is_packed:
            sidecars = build_hicache_draft_sidecars(draft_device_pools=drafters, tree_cache=tree)
            for specification, entry in zip(*sidecars, strict=True):
                tree.register_sidecar_pool(specification, entry)
        yield Engine(tree, buffers, mamba_buffers)


def copy_state(engine: Engine, slots: torch.Tensor, mamba_slot: Any) -> list[torch.Tensor]:
    pages = [each[slots[::PAGE_TOKENS] // PAGE_TOKENS] for each in engine.buffers]
    return pages + [each[mamba_slot] for each in engine.mamba_buffers]


def create_key(tree: Any, tokens: Any) -> RadixKey:
    return RadixKey(tokens, is_bigram=tree.tree_core.is_eagle).page_aligned(PAGE_TOKENS)


def store_prompt(server: Server, model: Model) -> list[torch.Tensor]:
    """Fill every device buffer with random state, insert the prompt, and return its state."""
    with start_engine(server, model) as engine:
        tree = engine.tree
        for buffer in engine.buffers + engine.mamba_buffers:
            buffer.copy_(torch.rand(buffer.shape) * 256)
        slots = tree.token_to_kv_pool_allocator.alloc(TOKEN_COUNT)
        mamba_slot = tree.req_to_token_pool.mamba_allocator.alloc(2)[1:] if model.has_mamba else None
        tree.insert(InsertParams(key=create_key(tree, TOKENS), value=slots, mamba_value=mamba_slot))
        tree.flush_pending_backups()
        assert tree.ongoing_write_through
        wait_until(
            lambda: tree.check_hicache_events() or not (tree.ongoing_write_through or tree.ongoing_backup)
        )
        return copy_state(engine, slots, mamba_slot)


def load_prompt(server: Server, model: Model, tokens: Any = TOKENS) -> list[torch.Tensor]:
    """Return the state of the restored prefix, from other slots than `store_prompt` uses."""
    with start_engine(server, model) as engine:
        tree, request = engine.tree, CacheRequestHandle("request", 0)
        tree.token_to_kv_pool_allocator.alloc(PAGE_TOKENS)
        tree.cache_controller.mem_pool_host.alloc(2 * PAGE_TOKENS)
        match = MatchPrefixParams(key=create_key(tree, tokens))
        root = tree.match_prefix(match).last_host_node
        tree.prefetch_from_storage(request, root, tokens, None, [], matched_prefix_tokens=[])
        wait_until(lambda: tree.check_hicache_events() or tree.check_prefetch_progress(request))
        result = tree.match_prefix(match)
        if not result.host_hit_length:
            return []
        assert tree.load_back(result.best_match_node)
        tree.ready_to_load_host_cache()
        node, core = result.best_match_node, tree.tree_core
        mamba_slot = core.get_component_device_value(node, ComponentType.MAMBA) if model.has_mamba else None
        return copy_state(engine, core.collect_full_device_indices(node, root), mamba_slot)


@pytest.fixture(autouse=True)
def provide_transfers(monkeypatch: pytest.MonkeyPatch) -> None:
    install_cpu_transfers(lambda *arguments: monkeypatch.setattr(*arguments, raising=False))


def assert_equal_state(state: list[torch.Tensor], expected: list[torch.Tensor]) -> None:
    torch.testing.assert_close(state, expected, rtol=0, atol=0)


@pytest.mark.parametrize(
    "model",
    [
        *(Model("indexer"), Model("shared_indexer"), Model("fp8_indexer")),
        *(Model("mha", "mha"), Model("mla", "mha")),
        *(Model(kind, kind, is_packed=True) for kind in ("mha", "mla", "indexer")),
        *(Model("mla", has_mamba=True), Model("mha", "mha", is_packed=True, has_mamba=True)),
    ],
    ids=repr,
)
def test_second_server_restores_every_device_buffer(server: Server, model: Model) -> None:
    expected = store_prompt(server, model)
    assert_equal_state(load_prompt(server, model), expected)


@pytest.mark.parametrize("is_packed", [False, True])
def test_page_with_draft_state_needs_the_same_next_token(server: Server, is_packed: bool) -> None:
    model = Model("mha", "mha", is_packed)
    expected = store_prompt(server, model)
    tokens = TOKENS[:-1] + array("q", [0])
    assert_equal_state(load_prompt(server, model, tokens), [each[:-1] for each in expected])


def test_prefix_without_its_indexer_misses(server: Server) -> None:
    store_prompt(server, Model("mla"))
    assert load_prompt(server, Model("indexer")) == []


def test_heads_of_a_drafter_are_sharded_beside_replicated_mla_pages(server: Server) -> None:
    model, second_rank = Model("mla", "mha"), replace(server, tp_rank=1)
    first = store_prompt(server, model)
    assert load_prompt(second_rank, model) == []
    second = store_prompt(second_rank, model)
    assert_equal_state(load_prompt(second_rank, model), first[:3] + second[3:])


def test_other_drafter_misses(server: Server) -> None:
    def create_server(name: str, weights: bytes) -> Server:
        (directory := server.model_directory.parent / name).mkdir()
        (directory / "model.safetensors").write_bytes(weights)
        return replace(server, arguments={"speculative_draft_model_path": str(directory)})

    model = Model("mha", "mha")
    expected = store_prompt(create_server("first", b"old"), model)
    assert_equal_state(load_prompt(create_server("copy", b"old"), model), expected)
    assert load_prompt(create_server("other", b"new"), model) == []
