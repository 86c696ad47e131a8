"""Exports metrics through vLLM's `/metrics`, which another process serves than those that have clients."""

# vLLM's classes are untyped where it is not installed.
# mypy: allow-subclassing-any

import math
import time
from collections import Counter
from typing import Any, Self

from vllm.distributed.kv_transfer.kv_connector.v1.metrics import KVConnectorPromMetrics, KVConnectorStats

import kvfence
from kvfence.adapters.status import AdapterStatus
from kvfence.adapters.vllm.gauges import export_samples

BLOCKS_METRIC = "vllm:kvfence_blocks"
# The key, in the data of a `KVConnectorStats`, of each client's metrics in text form by the client's name.
CLIENTS_KEY = "kvfence_clients"
_BLOCKS_KEY = "kvfence_blocks"
_SAMPLE_INTERVAL_SECONDS = 1.0


class ClientSampler:
    """Reads the metrics of `client` at most once a second, because vLLM asks in every step.

    A change of `status` is reported at once: the engine may run no later step.
    """

    def __init__(self, client: kvfence.Client | None, name: str, status: AdapterStatus | None = None) -> None:
        self._client = client
        self._name = name
        self._status = status
        self._status_text = ""
        self._sample_time = -math.inf

    def take_sample(self) -> dict[str, str]:
        """Return the value for `CLIENTS_KEY`, which is empty if no sample is due."""
        text = ""
        if self._status and (status_text := self._status.encode_metrics()) != self._status_text:
            text = self._status_text = status_text
        if self._client and time.monotonic() >= self._sample_time + _SAMPLE_INTERVAL_SECONDS:
            self._sample_time = time.monotonic()
            text = self._status_text + self._client.encode_metrics()
        return {self._name: text} if text else {}


def export_client_samples(metrics: Any, data: dict[str, Any], engine_index: int) -> None:
    """Export the samples in `data` through `metrics`, a `KVConnectorPromMetrics`."""
    engine_labels = dict(zip(metrics._labelnames, metrics.per_engine_labelvalues[engine_index], strict=True))
    for client_name, text in data.get(CLIENTS_KEY, {}).items():
        export_samples(metrics._gauge_cls, text, engine_labels | {"client": client_name})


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
