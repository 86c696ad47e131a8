"""A rank's state also depends on the weights of other ranks, which an update can reach separately."""

from types import SimpleNamespace

import pytest
import vllm_setup as setup
from test_vllm_guards import (
    ALL_TOKENS,
    PROMPT,
    AdapterManager,
    check_cache_is_unused_after_update,
    count_hit_tokens,
    run_with_adapter,
)
from vllm_replicas import UPDATES, join_ranks, update_weights
from vllm_setup import DIRECT, ROUTES
from vllm_simulation import Engine

from kvfence.adapters.status import BYPASSES_METRIC


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    return setup.save_model(tmp_path_factory.mktemp("model"), model_type="mixtral")


@pytest.fixture(params=ROUTES)
def config(cluster, tenant, model_directory, request):
    transfer = setup.create_transfer(cluster, tenant, request.param)
    return setup.create_config(model_directory, transfer, data_parallel_size=2)


class EngineCore:
    """Creates the scheduler's connector, as vLLM's class of this name does."""

    def __init__(self, config):
        self.engine, self.worker = Engine(config), None

    def preprocess_add_request(self, request):
        return request

    def collective_rpc(self, method):
        return [getattr(self.worker, method)()]


@pytest.mark.parametrize("update", [*UPDATES, "prefix cache reset"])
def test_update_of_an_idle_replica_stops_loads_and_stores(config, update):
    other = EngineCore(config)

    def update_other_replica(engine):
        _, other.worker = join_ranks([engine.workers[0], other.engine.workers[0]], replica_count=2)
        if update in UPDATES:
            update_weights(other.worker, update)
        else:
            other.engine.scheduler.reset_prefix_cache()
        other.worker.execute_dummy_batch()

    with other.engine:
        check_cache_is_unused_after_update(config, update_other_replica)


def test_replicas_without_an_update_store(config):
    with Engine(config) as engine, Engine(config) as other:
        for worker in join_ranks([engine.workers[0], other.workers[0]], replica_count=2):
            worker.execute_dummy_batch()
        engine.run_prompt(PROMPT)
    assert count_hit_tokens(config) == ALL_TOKENS


def test_lora_request_bypasses_the_cache_with_experts_on_other_replicas(config):
    with Engine(config) as engine:
        AdapterManager().load(1, 1.0)
        engine.run_prompt([5, 6])
        run_with_adapter(engine, 1, 1.0)
    assert engine.get_metric(BYPASSES_METRIC, "lora_request") == 1


def test_no_rank_stores_after_a_direct_write_on_another_tensor_parallel_rank(
    cluster, tenant, model_directory
):
    """The second rank's blocks would be hits beside the first rank's blocks from another engine."""
    transfer = setup.create_transfer(cluster, tenant, DIRECT)
    config = setup.create_config(model_directory, transfer, tensor_parallel_size=2)
    with Engine(config, [["full"], ["full"]]) as engine:
        first, _ = join_ranks(engine.workers, replica_count=1)
        update_weights(first, "direct write")
        first.model_runner.execute_model(SimpleNamespace(total_num_scheduled_tokens=1))
        # This prompt has one step, so the scheduler plans its store before it reads that step's report.
        engine.run_prompt(PROMPT[:100])
    labels = {"engine": "0", "operation": "store", "status": "committed"}
    assert not engine.collect_metrics().get_sample_value("vllm:kvfence_blocks_total", labels)
