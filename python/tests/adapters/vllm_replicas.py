"""Makes simulated engines the ranks of one distributed engine, as far as `WorkerGuard` can tell."""

from types import SimpleNamespace
from unittest import mock

import torch

from kvfence.adapters.vllm import worker_guard

UPDATES = ("load method", "direct write")


def join_ranks(connectors, replica_count):
    """Return a stand-in for the vLLM worker of each worker connector. All share one key-value store."""
    store = torch.distributed.HashStore()
    world = SimpleNamespace(world_size=2, cpu_group=SimpleNamespace(get_group_store=lambda: store))
    replicas = SimpleNamespace(world_size=replica_count)
    workers = [_create_worker() for _ in connectors]
    with mock.patch.multiple(
        worker_guard, get_world_group=lambda: world, get_dp_group=lambda: replicas, create=True
    ):
        for connector, worker in zip(connectors, workers, strict=True):
            connector._worker_guard._config.parallel_config.worker_extension_cls = "module.Extension"
            connector._worker_guard._inspect_worker(worker)
    return workers


def update_weights(worker, update):
    """Change the weights of one rank in one of the ways of `UPDATES`."""
    if update == "load method":
        worker.get_model().load_weights([])
    else:
        worker.get_model().weight.data[1, 2] += 1


def _create_worker():
    model = torch.nn.Linear(4, 4)
    model.load_weights = lambda _: None
    return SimpleNamespace(
        get_model=lambda: model,
        get_draft_model=lambda: None,
        execute_dummy_batch=lambda: None,
        model_runner=SimpleNamespace(execute_model=lambda _: None),
    )
