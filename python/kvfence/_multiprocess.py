"""Copies metrics to the files of `prometheus_client`'s multiprocess mode, which calls no collector."""

import threading
import time
import weakref
from collections.abc import Callable, Iterator
from typing import Any

from prometheus_client import values
from prometheus_client.metrics_core import Metric
from prometheus_client.samples import Sample

_EXPORT_INTERVAL_SECONDS = 1.0
# Each object caches its value, so two for one series would overwrite each other.
_entries: dict[tuple[object, ...], Any] = {}


def start_export(read_families: Callable[[], list[Metric]]) -> None:
    """In multiprocess mode, export the bound method's result until it is empty or its object is freed."""
    if getattr(values.ValueClass, "_multiprocess", False):
        arguments = [weakref.WeakMethod(read_families)]
        threading.Thread(target=_run_export, args=arguments, name="kvfence-metrics", daemon=True).start()


def _run_export(reference: weakref.WeakMethod[Callable[[], list[Metric]]]) -> None:
    series: dict[tuple[object, ...], _Series] = {}
    while families := (reference() or list)():
        for family in families:
            for sample in _list_stored_samples(family):
                key = (sample.name, *sample.labels.items())
                if key not in series:
                    series[key] = _Series(family, sample)
                series[key].update_value(sample.value)
        time.sleep(_EXPORT_INTERVAL_SECONDS)
    for each in series.values():
        each.close()


def _list_stored_samples(family: Metric) -> Iterator[Sample]:
    """The files hold a histogram without its count, and with buckets that are not cumulative."""
    previous_count = 0.0
    for sample in family.samples:
        if sample.name == f"{family.name}_bucket":
            yield sample._replace(value=sample.value - previous_count)
            previous_count = 0.0 if sample.labels["le"] == "+Inf" else sample.value
        elif sample.name != f"{family.name}_count":
            yield sample


class _Series:
    """Collectors with equal labels share one entry in the file, and a counter's entry holds their sum."""

    def __init__(self, family: Metric, sample: Sample) -> None:
        self._is_gauge = family.type == "gauge"
        self._exported_value = 0.0
        labels = sorted(sample.labels.items())
        key = (family.type, family.name, sample.name, *labels)
        if key not in _entries:
            names, texts = [name for name, _ in labels], [text for _, text in labels]
            entry = values.ValueClass(*key[:3], names, texts, family.documentation, "liveall")
            _entries.setdefault(key, entry)
        self._entry = _entries[key]

    def update_value(self, value: float) -> None:
        if self._is_gauge:
            self._entry.set(value)
        else:
            self._entry.inc(value - self._exported_value)
            self._exported_value = value

    def close(self) -> None:
        if self._is_gauge:
            self._entry.set(0)
