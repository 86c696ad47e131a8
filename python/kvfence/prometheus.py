"""Exports a client's metrics through the `prometheus_client` package."""

from collections.abc import Iterable, Mapping

from prometheus_client.metrics_core import Metric
from prometheus_client.openmetrics.parser import text_string_to_metric_families
from prometheus_client.registry import Collector

from kvfence._native import Client


class ClientCollector(Collector):
    """The metrics of `client` in this process. Every series also gets `labels`."""

    def __init__(self, client: Client, labels: Mapping[str, str] | None = None) -> None:
        self._client = client
        self._labels = dict(labels or {})

    def describe(self) -> Iterable[Metric]:
        """Claim no name, so that one registry can hold several clients with different labels."""
        return []

    def collect(self) -> Iterable[Metric]:
        """Return the current values, or nothing once the client is closed."""
        try:
            text = self._client.encode_metrics()
        except ValueError:
            return
        for family in text_string_to_metric_families(text):  # type: ignore[no-untyped-call]
            family.samples = [
                sample._replace(labels={**sample.labels, **self._labels}) for sample in family.samples
            ]
            yield family
