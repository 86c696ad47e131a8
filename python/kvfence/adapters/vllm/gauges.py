"""Exports series in text form as gauges of vLLM's metric classes, which work with several API servers."""

import functools
from collections.abc import Mapping
from typing import Any

from prometheus_client.parser import text_string_to_metric_families


def export_samples(gauge_class: Any, text: str, common_labels: Mapping[str, Any]) -> None:
    """Set a gauge for each series in `text`."""
    for family in text_string_to_metric_families(text):
        for sample in family.samples:
            labels = {**sample.labels, **common_labels}
            _get_gauge(gauge_class, sample.name, tuple(sorted(labels))).labels(**labels).set(sample.value)


@functools.cache
def _get_gauge(gauge_class: Any, name: str, label_names: tuple[str, ...]) -> Any:
    return gauge_class(
        name=name,
        documentation="The latest value of this series in a kvfence client or adapter.",
        labelnames=label_names,
        multiprocess_mode="mostrecent",
    )
