"""The connector of a refused engine that has the setting `serve_if_refused`. It transfers nothing."""

import functools
from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole

from kvfence.adapters.status import REFUSED_CONFIGURATION
from kvfence.adapters.vllm.disabled_connector import get_disabled_class
from kvfence.adapters.vllm.metrics import CLIENTS_KEY


@functools.cache
def get_refused_class(adapter_name: str, connector_class: Any) -> type:
    """Return the replacement of `connector_class`.

    The front end learns nothing of refused layers and keeps `connector_class`, so the two share their
    statistics, and the name under which `MultiConnector` passes them.
    """

    class RefusedConnector(get_disabled_class(adapter_name)):  # type: ignore[misc]
        reason = REFUSED_CONFIGURATION
        build_kv_connector_stats = connector_class.build_kv_connector_stats
        _has_reported = False

        def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any) -> None:
            connector_class.parse_options(vllm_config)
            super().__init__(vllm_config, role, kv_cache_config)

        @classmethod
        def build_prom_metrics(cls, *arguments: Any) -> Any:
            super().build_prom_metrics(*arguments)
            return connector_class.build_prom_metrics(*arguments)

        def get_kv_connector_stats(self) -> Any:
            if self._has_reported or self.role != KVConnectorRole.SCHEDULER:
                return None
            self._has_reported = True
            stats = connector_class.build_kv_connector_stats()
            stats.data[CLIENTS_KEY] = {"scheduler": self.encode_status()}
            return stats

    RefusedConnector.__name__ = connector_class.__name__
    return RefusedConnector
