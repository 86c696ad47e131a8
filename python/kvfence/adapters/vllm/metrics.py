"""Exports metrics through vLLM's `/metrics`, which another process serves than those that have clients."""

# vLLM's classes are untyped where it is not installed.
# mypy: allow-subclassing-any

import functools
import math
import time
from collections import Counter
from typing import Any, Self

from prometheus_client.parser import text_string_to_metric_families
from vllm.distributed.kv_transfer.kv_connector.v1.metrics import KVConnectorPromMetrics, KVConnectorStats

import kvfence

BLOCKS_METRIC = "vllm:kvfence_blocks"
# The key, in the data of a `KVConnectorStats`, of each client's metrics in text form by the client's name.
CLIENTS_KEY = "kvfence_clients"
_BLOCKS_KEY = "kvfence_blocks"
_SAMPLE_INTERVAL_SECONDS = 1.0


class ClientSampler:
    """Reads the metrics of `client` at most once a second, because vLLM asks in every step."""

    def __init__(self, client: kvfence.Client, name: str) -> None:
        self._client = client
        self._name = name
        self._sample_time = -math.inf

    def take_sample(self) -> dict[str, str]:
        """Return the value for `CLIENTS_KEY`, which is empty if no sample is due."""
        if time.monotonic() < self._sample_time + _SAMPLE_INTERVAL_SECONDS:
            return {}
        self._sample_time = time.monotonic()
        return {self._name: self._client.encode_metrics()}


def export_client_samples(metrics: Any, data: dict[str, Any], engine_index: int) -> None:
    """Set a gauge for each series in `data`: only vLLM's metric classes work with several API servers."""
    engine_labels = dict(zip(metrics._labelnames, metrics.per_engine_labelvalues[engine_index], strict=True))
    for client_name, text in data.get(CLIENTS_KEY, {}).items():
        for family in text_string_to_metric_families(text):
            for sample in family.samples:
                labels = {**sample.labels, **engine_labels, "client": client_name}
                _get_gauge(metrics._gauge_cls, sample.name, tuple(sorted(labels))).labels(**labels).set(
                    sample.value
                )


@functools.cache
def _get_gauge(gauge_class: Any, name: str, label_names: tuple[str, ...]) -> Any:
    return gauge_class(
        name=name,
        documentation="The latest value of this series in a kvfence client.",
        labelnames=label_names,
        multiprocess_mode="mostrecent",
    )


class DirectStats(KVConnectorStats):
    """The statistics of `KvfenceConnector`, over steps and processes."""

    data: dict[str, Any]

    @classmethod
    def create(cls, block_counts: Counter[str], client_samples: dict[str, str]) -> Self | None:
        """Return `None` if there is nothing to report."""
        data = {_BLOCKS_KEY: dict(block_counts), CLIENTS_KEY: client_samples}
        return cls(data) if block_counts or client_samples else None

    def reset(self) -> None:
        self.data = {}

    def aggregate(self, other: Self) -> Self:
        self.data = {
            _BLOCKS_KEY: dict(Counter(self.reduce()) + Counter(other.reduce())),
            CLIENTS_KEY: self.data.get(CLIENTS_KEY, {}) | other.data.get(CLIENTS_KEY, {}),
        }
        return self

    def reduce(self) -> dict[str, int]:
        """Return the block counts by "load_<status>" and "store_<status>", for vLLM's log."""
        return dict(self.data.get(_BLOCKS_KEY, {}))

    def is_empty(self) -> bool:
        return not any(self.data.values())


class DirectMetrics(KVConnectorPromMetrics):
    """Exports `DirectStats`."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._blocks = self._counter_cls(
            name=BLOCKS_METRIC,
            documentation="Blocks that workers loaded from or stored to kvfence, by status.",
            labelnames=[*self._labelnames, "operation", "status"],
        )

    def observe(self, transfer_stats_data: dict[str, Any], engine_idx: int = 0) -> None:
        for name, block_count in transfer_stats_data.get(_BLOCKS_KEY, {}).items():
            self._blocks.labels(*self.per_engine_labelvalues[engine_idx], *name.split("_", 1)).inc(
                block_count
            )
        export_client_samples(self, transfer_stats_data, engine_idx)
