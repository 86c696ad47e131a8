"""The connector's planner and workers with a real cluster and a mock of vLLM's scheduler."""

import hashlib
import itertools
import os
import pickle
import signal
import uuid
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
from support import pause_process, wait_until

import kvfence
from kvfence.adapters.vllm.messages import StepPlan, StepReport, WorkerStatus
from kvfence.adapters.vllm.options import Options
from kvfence.adapters.vllm.pages import DirectPages, PageLayout, Pages
from kvfence.adapters.vllm.planner import Planner
from kvfence.adapters.vllm.scheduler_guard import SchedulerGuard
from kvfence.adapters.vllm.worker import StepResult, Worker
from kvfence.testing import LocalCluster

PAGE_TOKENS = 16
PAGES_PER_BLOCK = 4
BLOCK_TOKENS = PAGE_TOKENS * PAGES_PER_BLOCK
PAGE_COUNT, LAYER_COUNT, LAYER_BYTES = 200, 3, 1024
BLOCK_BYTES = PAGES_PER_BLOCK * LAYER_COUNT * LAYER_BYTES
LAYER_MAJOR = PageLayout(64, PAGE_COUNT, LAYER_BYTES, LAYER_COUNT, PAGE_COUNT * LAYER_BYTES, LAYER_BYTES)
PAGE_MAJOR = PageLayout(64, PAGE_COUNT, LAYER_COUNT * LAYER_BYTES, LAYER_COUNT, LAYER_BYTES, LAYER_BYTES)
UNWRITTEN = 0xEE


@pytest.fixture(autouse=True)
def replace_request_rules(monkeypatch):
    """They need vLLM's request classes, with which test_vllm_requests.py tests them."""
    monkeypatch.setattr(
        "kvfence.adapters.vllm.scheduler_guard.find_bypass_reason", lambda request: request.bypass_reason
    )


@dataclass
class MockPage:
    reference_count: int = 0


class MockPool:
    get_new_blocks = None

    def __init__(self) -> None:
        self.blocks = [MockPage() for _ in range(PAGE_COUNT)]
        self.peak_pin_count = 0

    def touch(self, pages: list[MockPage]) -> None:
        for page in pages:
            page.reference_count += 1
        self.peak_pin_count = max(self.peak_pin_count, self.count_pins())

    def free_blocks(self, pages: Iterator[MockPage]) -> None:
        for page in pages:
            page.reference_count -= 1

    def reset_prefix_cache(self) -> bool:
        return True

    def count_pins(self) -> int:
        return sum(page.reference_count for page in self.blocks)


def compute_page(rank: int, page_index: int) -> np.ndarray:
    data = np.random.default_rng([rank, page_index]).integers(0, 255, (LAYER_COUNT, LAYER_BYTES), np.uint8)
    # Without 0x7F and 0xFF, each bfloat16 is finite.
    data[data == 0x7F] = 0
    return data


class MockEngine:
    """An engine with one request at a time, whose pages are scattered at random."""

    def __init__(
        self,
        client: kvfence.Client,
        tenant: str,
        *,
        rank_count: int = 1,
        layout: PageLayout = LAYER_MAJOR,
        staged: bool = False,
        may_load: bool = True,
        may_store: bool = True,
        **settings: Any,
    ) -> None:
        options = Options.parse({"tenant": tenant, "lookup_timeout": 5, "timeout": 5, **settings})
        self.identities = [
            kvfence.Identity(tenant, "model", "layout", BLOCK_TOKENS, BLOCK_BYTES, {"rank": str(rank)})
            for rank in range(rank_count)
        ]
        self.pool = MockPool()
        self.page_ids = np.random.default_rng(uuid.uuid4().int).permutation(PAGE_COUNT).tolist()
        manager = SimpleNamespace(
            block_pool=self.pool, get_block_ids=lambda _: (self.page_ids,), allocate_slots=None
        )
        self.guard = SchedulerGuard(
            manager, options, may_load=may_load, may_store=may_store, can_hash_media=False
        )
        self.planner = Planner(client, self.identities, options, manager, PAGE_TOKENS, self.guard)
        self.has_reloaded_weights = False
        worker_guard = SimpleNamespace(
            sample_weights=lambda: None,
            may_load=lambda _: not self.has_reloaded_weights,
            may_store=lambda _: not self.has_reloaded_weights,
            take_status=lambda: WorkerStatus(self.has_reloaded_weights),
        )
        self.workers, self.views = [], []
        for identity in self.identities:
            memory = np.full(layout.offset + PAGE_COUNT * layout.page_bytes, UNWRITTEN, np.uint8)
            self.views.append(np.ndarray(layout.shape, np.uint8, memory, layout.offset, layout.strides))
            pages: Pages = DirectPages(client, memory, layout, "bfloat16")
            if staged:
                torch = pytest.importorskip("torch")
                from kvfence.adapters.vllm.staging import StagedPages

                pages = StagedPages(
                    client, torch.from_numpy(memory), layout, BLOCK_BYTES, 12 * BLOCK_BYTES, "bfloat16"
                )
            self.workers.append(Worker(pages, identity, options, worker_guard))

    def add_request(self, token_count: int, **attributes: Any) -> Any:
        defaults = {
            "request_id": uuid.uuid4().hex,
            "num_tokens": token_count,
            "num_prompt_tokens": token_count,
            "block_hashes": [
                hashlib.sha256(b"%d" % index).digest() for index in range(token_count // PAGE_TOKENS)
            ],
            "num_computed_tokens": 0,
            "num_in_flight_tokens": 0,
            "num_preemptions": 0,
            "lora_request": None,
            "mm_features": [],
            "bypass_reason": None,
            "skip_reading_prefix_cache": False,
        }
        defaults |= dict.fromkeys(("sampling_params", "kv_transfer_params", "cache_salt", "_block_hasher"))
        request = SimpleNamespace(**defaults | attributes)
        # The hashes ignore the salt, so only the planner's own check keeps a bypassing request out.
        hashes = list(request.block_hashes)
        request.update_block_hashes = lambda: request.block_hashes.extend(hashes)
        self.guard.add_request(request)
        self.planner.add_request(request)
        return request

    def wait_for_lookup(self, request: Any, local_tokens: int = 0) -> int:
        wait_until(lambda: self.planner.count_loadable_tokens(request, local_tokens) is not None)
        return self.planner.count_loadable_tokens(request, local_tokens)

    def run_step(self, *requests: Any) -> tuple[StepPlan, list[StepResult]]:
        plan = self.planner.take_plan([request.request_id for request in requests])
        report, results = StepReport(), []
        for worker in self.workers:
            worker.start_plan(pickle.loads(pickle.dumps(plan)))
            worker.wait_for_transfers()
            results.append(worker.finish_step())
            report.aggregate(results[-1].report)
        self.planner.apply_report(report)
        return plan, results

    def load_tokens(self, request: Any, token_count: int) -> list[StepResult]:
        self.planner.plan_load(request, token_count)
        return self.run_step()[1]

    def compute_tokens(self, request: Any, end_token: int) -> StepPlan:
        plan, _ = self.run_step(request)
        for rank, view in enumerate(self.views):
            for index in range(request.num_computed_tokens // PAGE_TOKENS, end_token // PAGE_TOKENS):
                view[self.page_ids[index]] = compute_page(rank, index)
        request.num_computed_tokens = end_token
        return plan

    def finish_request(self, request: Any) -> None:
        self.planner.finish_request(request)
        wait_until(lambda: self.run_step() and not self.planner.has_pending_stores())
        assert self.pool.count_pins() == 0

    def store_prompt(self, token_count: int, **attributes: Any) -> None:
        request = self.add_request(token_count, **attributes)
        self.wait_for_lookup(request)
        self.compute_tokens(request, token_count)
        self.finish_request(request)

    def count_cached_blocks(self, client: kvfence.Client) -> int:
        hashes = self.add_request(PAGE_COUNT * PAGE_TOKENS).block_hashes[
            PAGES_PER_BLOCK - 1 :: PAGES_PER_BLOCK
        ]
        chains = [each.derive_keys_from_hashes(hashes, from_first_block=True) for each in self.identities]
        return client.lookup(chains, 5)

    def assert_loaded_pages(self, page_indices: range) -> None:
        """Assert that exactly these pages of the prompt were written, with the right bytes."""
        for (rank, view), index in itertools.product(enumerate(self.views), range(PAGE_COUNT)):
            expected = compute_page(rank, index) if index in page_indices else UNWRITTEN
            assert (view[self.page_ids[index]] == expected).all(), f"rank {rank}, page {index}"


EngineFactory = Callable[..., MockEngine]


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    with LocalCluster(node_count=2) as cluster:
        yield cluster


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[kvfence.Client]:
    with cluster.create_client() as client:
        yield client


@pytest.fixture
def create_engine(client: kvfence.Client) -> EngineFactory:
    tenant = uuid.uuid4().hex
    return lambda **arguments: MockEngine(client, tenant, **arguments)


@pytest.fixture(params=[False, True], ids=["direct", "staged"])
def staged(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> bool:
    if request.param:
        pytest.importorskip("torch")
        # Small slots, so that each transfer has several chunks and a short last one.
        monkeypatch.setattr("kvfence.adapters.vllm.staging._SLOT_BYTES", 3 * BLOCK_BYTES)
    return request.param


@pytest.mark.parametrize("layout", [LAYER_MAJOR, PAGE_MAJOR], ids=["layer_major", "page_major"])
@pytest.mark.parametrize("local_pages", [0, 4, 6])
@pytest.mark.parametrize("writer_staged", [False, True])
def test_load_fills_exactly_the_missing_pages(
    create_engine: EngineFactory, layout: PageLayout, local_pages: int, writer_staged: bool, staged: bool
) -> None:
    create_engine(rank_count=2, layout=layout, staged=writer_staged).store_prompt(20 * BLOCK_TOKENS + 40)
    reader = create_engine(rank_count=2, layout=layout, staged=staged)
    request = reader.add_request(30 * BLOCK_TOKENS)
    token_count = reader.wait_for_lookup(request, local_pages * PAGE_TOKENS)
    assert token_count == 20 * BLOCK_TOKENS - local_pages * PAGE_TOKENS
    for result in reader.load_tokens(request, token_count):
        assert result.ended_loads == {request.request_id}
        assert not result.invalid_page_ids
    reader.assert_loaded_pages(range(local_pages, 20 * PAGES_PER_BLOCK))


def test_last_token_is_never_loaded(create_engine: EngineFactory) -> None:
    engine = create_engine()
    engine.store_prompt(4 * BLOCK_TOKENS)
    assert engine.wait_for_lookup(engine.add_request(4 * BLOCK_TOKENS)) == 3 * BLOCK_TOKENS
    assert engine.wait_for_lookup(engine.add_request(4 * BLOCK_TOKENS + 1)) == 4 * BLOCK_TOKENS


def test_hit_needs_every_rank(create_engine: EngineFactory) -> None:
    create_engine(rank_count=1).store_prompt(4 * BLOCK_TOKENS)
    reader = create_engine(rank_count=2)
    assert reader.wait_for_lookup(reader.add_request(5 * BLOCK_TOKENS)) == 0


def test_failed_load_is_recomputed_and_stored(
    create_engine: EngineFactory, client: kvfence.Client, staged: bool
) -> None:
    create_engine().store_prompt(5 * BLOCK_TOKENS)
    reader = create_engine(staged=staged)
    request = reader.add_request(9 * BLOCK_TOKENS)
    assert reader.wait_for_lookup(request, PAGE_TOKENS) == 5 * BLOCK_TOKENS - PAGE_TOKENS
    # As if blocks 5 to 7 had been evicted after the lookup.
    reader.planner._admissions[request.request_id].cached_blocks = 8
    (result,) = reader.load_tokens(request, reader.wait_for_lookup(request, PAGE_TOKENS))
    assert result.ended_loads == {request.request_id}
    assert result.invalid_page_ids == set(reader.page_ids[5 * PAGES_PER_BLOCK : 8 * PAGES_PER_BLOCK])
    assert result.block_counts == {"load_hit": 5, "load_miss": 1, "load_skipped": 2}
    assert (reader.views[0][list(result.invalid_page_ids)] == (UNWRITTEN if staged else 0)).all()
    assert reader.planner.count_loadable_tokens(request, 0) == 0

    request.num_computed_tokens = 5 * BLOCK_TOKENS
    reader.compute_tokens(request, 9 * BLOCK_TOKENS)
    reader.finish_request(request)
    later_reader = create_engine()
    later_request = later_reader.add_request(10 * BLOCK_TOKENS)
    later_reader.load_tokens(later_request, later_reader.wait_for_lookup(later_request))
    later_reader.assert_loaded_pages(range(9 * PAGES_PER_BLOCK))


def test_no_store_starts_in_step_with_failed_load(
    create_engine: EngineFactory, client: kvfence.Client
) -> None:
    engine = create_engine()
    storing, loading = engine.add_request(2 * BLOCK_TOKENS), engine.add_request(9 * BLOCK_TOKENS)
    assert engine.wait_for_lookup(storing) == engine.wait_for_lookup(loading) == 0
    engine.compute_tokens(storing, 2 * BLOCK_TOKENS)
    engine.planner.finish_request(storing)
    engine.page_ids.reverse()
    engine.planner.plan_load(loading, 8 * BLOCK_TOKENS)
    plan, (result,) = engine.run_step()
    assert plan.stores
    assert result.invalid_page_ids
    engine.workers[0].wait_for_transfers()
    assert engine.count_cached_blocks(client) == 0
    engine.finish_request(loading)
    assert engine.count_cached_blocks(client) == 2


def test_request_aborted_during_load_stores_nothing(create_engine: EngineFactory) -> None:
    engine = create_engine()
    request = engine.add_request(9 * BLOCK_TOKENS)
    engine.wait_for_lookup(request)
    # vLLM counts the tokens of a load as computed from its start.
    request.num_computed_tokens = 8 * BLOCK_TOKENS
    engine.load_tokens(request, 8 * BLOCK_TOKENS)
    engine.planner.finish_request(request)
    assert not engine.planner.has_pending_stores()


def test_tokens_of_unfinished_steps_are_not_stored(create_engine: EngineFactory) -> None:
    engine = create_engine()
    request = engine.add_request(9 * BLOCK_TOKENS)
    engine.wait_for_lookup(request)
    # A local hit on pages that another request computes in this same step.
    request.num_computed_tokens = 2 * BLOCK_TOKENS
    assert not engine.compute_tokens(request, 4 * BLOCK_TOKENS).stores
    request.num_in_flight_tokens = 2 * BLOCK_TOKENS
    assert not engine.compute_tokens(request, 7 * BLOCK_TOKENS).stores
    request.num_in_flight_tokens = 3 * BLOCK_TOKENS
    (store,) = engine.run_step(request)[0].stores.values()
    assert store.page_ids == engine.page_ids[: 4 * PAGES_PER_BLOCK]


def test_preempted_request_loads_its_own_blocks(create_engine: EngineFactory) -> None:
    engine = create_engine()
    request = engine.add_request(9 * BLOCK_TOKENS)
    engine.wait_for_lookup(request)
    engine.compute_tokens(request, 4 * BLOCK_TOKENS)
    wait_until(lambda: engine.run_step(request) and not engine.planner.has_pending_stores())
    request.num_preemptions, request.num_computed_tokens = 1, 0
    assert engine.wait_for_lookup(request) == 4 * BLOCK_TOKENS


def test_pages_stay_pinned_until_every_rank_has_reported(create_engine: EngineFactory) -> None:
    engine = create_engine(rank_count=2)
    request = engine.add_request(2 * BLOCK_TOKENS)
    engine.wait_for_lookup(request)
    engine.compute_tokens(request, 2 * BLOCK_TOKENS)
    engine.planner.finish_request(request)
    (store_id,) = engine.planner.take_plan([]).stores
    for _ in engine.workers:
        assert engine.pool.count_pins() == 2 * PAGES_PER_BLOCK
        engine.planner.apply_report(StepReport({store_id: 1}))
    assert engine.pool.count_pins() == 0


def test_background_stores_are_bounded_and_continue_later(
    create_engine: EngineFactory, client: kvfence.Client
) -> None:
    engine = create_engine(max_background_bytes=3 * BLOCK_BYTES)
    request = engine.add_request(10 * BLOCK_TOKENS)
    engine.wait_for_lookup(request)
    engine.compute_tokens(request, 10 * BLOCK_TOKENS)
    wait_until(lambda: engine.run_step(request) and engine.count_cached_blocks(client) == 10)
    assert engine.pool.peak_pin_count == 3 * PAGES_PER_BLOCK


@pytest.mark.parametrize(
    "attributes",
    [
        {
            "lora_request": SimpleNamespace(
                load_inplace=False, lora_name="name", lora_path="path", lora_int_id=1
            )
        },
        {"mm_features": ["image"]},
        {"bypass_reason": "prompt_embeds"},
    ],
)
def test_request_with_unverifiable_input_bypasses_cache(
    create_engine: EngineFactory, client: kvfence.Client, attributes: dict[str, Any]
) -> None:
    engine = create_engine()
    engine.store_prompt(3 * BLOCK_TOKENS, **attributes)
    assert engine.count_cached_blocks(client) == 0
    create_engine().store_prompt(3 * BLOCK_TOKENS)
    assert engine.wait_for_lookup(engine.add_request(4 * BLOCK_TOKENS, **attributes)) == 0
    assert engine.wait_for_lookup(engine.add_request(4 * BLOCK_TOKENS)) == 3 * BLOCK_TOKENS


def test_request_that_ends_before_its_lookup_is_stored(
    create_engine: EngineFactory, client: kvfence.Client
) -> None:
    engine = create_engine(may_load=False)
    request = engine.add_request(3 * BLOCK_TOKENS)
    engine.planner._admissions[request.request_id].lookups = [SimpleNamespace(done=lambda: False)]
    engine.compute_tokens(request, 3 * BLOCK_TOKENS)
    engine.finish_request(request)
    assert engine.count_cached_blocks(client) == 3


def test_roles_limit_direction(create_engine: EngineFactory, client: kvfence.Client) -> None:
    consumer, producer = create_engine(may_store=False), create_engine(may_load=False)
    consumer.store_prompt(3 * BLOCK_TOKENS)
    assert consumer.count_cached_blocks(client) == 0
    producer.store_prompt(3 * BLOCK_TOKENS)
    assert producer.wait_for_lookup(producer.add_request(4 * BLOCK_TOKENS)) == 0
    assert consumer.wait_for_lookup(consumer.add_request(4 * BLOCK_TOKENS)) == 3 * BLOCK_TOKENS


@pytest.mark.parametrize(("constant_weights", "expected_blocks"), [(False, 0), (True, 3)])
def test_local_reset_disables_cache_unless_weights_are_constant(
    create_engine: EngineFactory, client: kvfence.Client, constant_weights: bool, expected_blocks: int
) -> None:
    engine = create_engine(constant_weights=constant_weights)
    assert engine.pool.reset_prefix_cache()
    engine.store_prompt(3 * BLOCK_TOKENS)
    assert create_engine().count_cached_blocks(client) == expected_blocks


def test_reset_before_a_deferred_load_starts_does_not_fail_the_engine(create_engine: EngineFactory) -> None:
    create_engine().store_prompt(3 * BLOCK_TOKENS)
    engine = create_engine()
    request = engine.add_request(4 * BLOCK_TOKENS)
    token_count = engine.wait_for_lookup(request)
    other_request = engine.add_request(4 * BLOCK_TOKENS)
    engine.guard.handle_cache_reset()
    (result,) = engine.load_tokens(request, token_count)
    assert result.ended_loads == {request.request_id}
    assert engine.wait_for_lookup(other_request) == 0
    engine.compute_tokens(request, 4 * BLOCK_TOKENS)
    engine.planner.finish_request(request)
    assert not engine.planner.has_pending_stores()


def test_reload_drops_a_planned_store(create_engine: EngineFactory, client: kvfence.Client) -> None:
    engine = create_engine(constant_weights=True)
    request = engine.add_request(3 * BLOCK_TOKENS)
    engine.wait_for_lookup(request)
    engine.compute_tokens(request, 3 * BLOCK_TOKENS)
    engine.planner.finish_request(request)
    engine.has_reloaded_weights = True
    _, (result,) = engine.run_step()
    assert result.block_counts == {"store_weights_reloaded": 3}
    assert engine.pool.count_pins() == 0
    assert create_engine().count_cached_blocks(client) == 0


def test_reload_fails_a_load_in_flight_and_disables_cache(create_engine: EngineFactory) -> None:
    create_engine().store_prompt(3 * BLOCK_TOKENS)
    engine = create_engine(constant_weights=True)
    request = engine.add_request(4 * BLOCK_TOKENS)
    engine.planner.plan_load(request, engine.wait_for_lookup(request))
    (worker,) = engine.workers
    worker.start_plan(engine.planner.take_plan([]))
    worker.wait_for_transfers()
    engine.has_reloaded_weights = True
    _, (result,) = engine.run_step()
    assert result.ended_loads == {request.request_id}
    assert result.invalid_page_ids == set(engine.page_ids[: 3 * PAGES_PER_BLOCK])
    assert engine.wait_for_lookup(engine.add_request(4 * BLOCK_TOKENS)) == 0


def test_client_exception_becomes_recomputation(
    create_engine: EngineFactory, client: kvfence.Client, staged: bool
) -> None:
    engine = create_engine(staged=staged)
    engine.store_prompt(3 * BLOCK_TOKENS)
    request = engine.add_request(4 * BLOCK_TOKENS)
    token_count = engine.wait_for_lookup(request)
    client.close()
    (result,) = engine.load_tokens(request, token_count)
    assert result.invalid_page_ids == set(engine.page_ids[: 3 * PAGES_PER_BLOCK])
    assert engine.wait_for_lookup(engine.add_request(4 * BLOCK_TOKENS)) == 0


def test_paused_cluster_blocks_no_hook(staged: bool) -> None:
    with LocalCluster(node_count=1) as cluster, cluster.create_client() as client:
        engine = MockEngine(client, "acme", staged=staged, lookup_timeout=1, timeout=1)
        engine.store_prompt(3 * BLOCK_TOKENS)
        loading = engine.add_request(4 * BLOCK_TOKENS)
        engine.planner.plan_load(loading, engine.wait_for_lookup(loading))
        (worker,), (node,) = engine.workers, cluster.nodes
        pause_process(node.pid)
        try:
            waiting = engine.add_request(4 * BLOCK_TOKENS)
            assert engine.planner.count_loadable_tokens(waiting, 0) is None
            worker.start_plan(engine.planner.take_plan([]))
            assert not worker.finish_step().ended_loads
            worker.wait_for_transfers()
            assert len(worker.finish_step().invalid_page_ids) == 3 * PAGES_PER_BLOCK
            assert engine.wait_for_lookup(waiting) == 0
        finally:
            os.kill(node.pid, signal.SIGCONT)
