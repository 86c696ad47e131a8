"""The connector on an untested release of vLLM. It transfers nothing, and exports the reason."""

# vLLM's classes are untyped where it is not installed.
# mypy: allow-subclassing-any

import functools
from typing import Any

import prometheus_client
from vllm.distributed.kv_transfer.kv_connector.v1 import base

from kvfence.adapters.status import UNTESTED_RELEASE, AdapterStatus
from kvfence.adapters.vllm.gauges import export_samples
from kvfence.adapters.vllm.load_record import get_load_record
from kvfence.adapters.vllm.requests import discard_malformed_options, discard_position_delta
from kvfence.adapters.vllm.siblings import has_consumer_sibling


class _EmptyMetadata(base.KVConnectorMetadata):
    pass


class DisabledConnector(base.KVConnectorBase_V1, base.SupportsHMA):
    """It supports the hybrid allocator, which vLLM would otherwise turn off."""

    adapter_name: str
    reason = UNTESTED_RELEASE
    requires_kv_delivery = has_unordered_loads = False

    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        self._is_decode_engine = has_consumer_sibling(vllm_config)
        if files := get_load_record(vllm_config).files:
            files.close()

    @classmethod
    def build_prom_metrics(
        cls, vllm_config: Any, metric_types: Any, labelnames: list[str], per_engine_labelvalues: Any
    ) -> Any:
        """Set the gauge at once, so that it needs no request."""
        for values in per_engine_labelvalues.values():
            labels = dict(zip(labelnames, values, strict=True)) | {"client": "scheduler"}
            export_samples(metric_types[prometheus_client.Gauge], cls.encode_status(), labels)

    @classmethod
    def encode_status(cls) -> str:
        """Return the gauge in Prometheus's text format."""
        status = AdapterStatus(cls.adapter_name)
        status.record_disabled(cls.reason)
        return status.encode_metrics()

    def on_new_request(self, request: Any) -> None:
        discard_malformed_options(request)
        if not self._is_decode_engine:
            discard_position_delta(request)

    def get_num_new_matched_tokens(self, *arguments: Any, **keywords: Any) -> tuple[int, bool]:
        return 0, False

    def build_connector_meta(self, *arguments: Any, **keywords: Any) -> _EmptyMetadata:
        return _EmptyMetadata()

    def request_finished_all_groups(self, *arguments: Any, **keywords: Any) -> tuple[bool, None]:
        return False, None


@functools.cache
def get_disabled_class(adapter_name: str) -> type[DisabledConnector]:
    """Return a class in which each remaining abstract hook of the installed release does nothing."""
    hooks = dict.fromkeys(DisabledConnector.__abstractmethods__, lambda *arguments, **keywords: None)
    return type("KvfenceDisabledConnector", (DisabledConnector,), {**hooks, "adapter_name": adapter_name})
