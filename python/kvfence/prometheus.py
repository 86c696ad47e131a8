"""Exports a client's metrics through the `prometheus_client` package."""

import sys
from collections import Counter
from collections.abc import Iterable, Mapping

from prometheus_client.metrics_core import Metric
from prometheus_client.openmetrics.parser import text_string_to_metric_families
from prometheus_client.registry import Collector

from kvfence import _multiprocess
from kvfence._native import Client


class ClientCollector(Collector):
    """The metrics of `client` in this process. Every series also gets `labels`.

    If `PROMETHEUS_MULTIPROC_DIR` is set, a thread also writes them to that directory each second, until the
    client is closed. Create the collector in the process that uses the client, after any `fork`.
    """

    def __init__(self, client: Client, labels: Mapping[str, str] | None = None) -> None:
        self._client = client
        self._labels = dict(labels or {})
        _multiprocess.start_export(self._read_families)

    def describe(self) -> Iterable[Metric]:
        """Claim no name, so that one registry can hold several clients."""
        return []

    def collect(self) -> Iterable[Metric]:
        """Return the current values. A closed client has none.

        A family may appear only once in a response, so a registry's first `ClientCollector` reports for all.
        Of collectors with equal labels, the second and later ones get the label `duplicate`.
        """
        # A registry neither merges families nor names itself to a collector. `collectors` is the local
        # variable that its `collect` iterates over.
        registered = sys._getframe(1).f_locals.get("collectors")
        if not isinstance(registered, dict | set) or self not in registered:
            registered = {self}
        group = [collector for collector in registered if isinstance(collector, ClientCollector)]
        return _merge_families(group) if self is group[0] else []

    def _read_families(self) -> list[Metric]:
        try:
            text = self._client.encode_metrics()
        except ValueError:
            return []
        families = list(text_string_to_metric_families(text))  # type: ignore[no-untyped-call]
        _add_labels(families, self._labels)
        return families


def _add_labels(families: list[Metric], labels: Mapping[str, str]) -> None:
    for family in families:
        family.samples = [sample._replace(labels={**sample.labels, **labels}) for sample in family.samples]


def _merge_families(collectors: list[ClientCollector]) -> list[Metric]:
    merged: dict[str, Metric] = {}
    label_counts: Counter[frozenset[tuple[str, str]]] = Counter()
    for collector in collectors:
        families, labels = collector._read_families(), frozenset(collector._labels.items())
        if label_counts[labels]:
            _add_labels(families, {"duplicate": str(label_counts[labels])})
        label_counts[labels] += 1
        for family in families:
            if merged.setdefault(family.name, family) is not family:
                merged[family.name].samples += family.samples
    return list(merged.values())
