"""Why an adapter has turned itself off, why requests bypass it, and its audits, as metrics of the engine."""

import functools
import weakref
from collections import Counter
from typing import Any

import kvfence

DISABLED_METRIC = "kvfence_adapter_disabled"
BYPASSES_METRIC = "kvfence_adapter_bypassed_requests_total"
AUDITS_METRIC = "kvfence_adapter_audits_total"
UNTESTED_RELEASE = "untested_release"
REFUSED_CONFIGURATION = "refused_configuration"
UNVERIFIED_WEIGHTS = "unverified_weights"
WEIGHTS_CHANGED = "weights_changed"

_AUDIT_LABELS = ("tenant", "model_version", "result")
_LABEL_ESCAPES = str.maketrans({"\\": r"\\", '"': r"\"", "\n": r"\n"})


class AdapterStatus:
    """The status of an adapter in a process without metrics. Reasons are label values, never request data."""

    def __init__(self, adapter_name: str) -> None:
        self.adapter_name = adapter_name
        self.disabled_reasons: set[str] = set()
        self.bypass_counts: Counter[str] = Counter()
        # By tenant, model version and result.
        self.audit_counts: Counter[tuple[str, str, str]] = Counter()

    def record_disabled(self, reason: str) -> bool:
        """Record that the adapter, or a part of it, is off. Return whether `reason` is new."""
        is_new = reason not in self.disabled_reasons
        self.disabled_reasons.add(reason)
        return is_new

    def record_bypass(self, reason: str) -> None:
        """Count a request that neither loads nor stores."""
        self.bypass_counts[reason] += 1

    def record_audit(self, result: str, identity: kvfence.Identity) -> None:
        """Count an audit. The labels of `identity` let an alert name the purge."""
        self.audit_counts[identity.tenant, identity.model_version, result] += 1

    def encode_metrics(self) -> str:
        """Return the series in Prometheus's text format."""
        series = [(DISABLED_METRIC, reason, 1) for reason in sorted(self.disabled_reasons)]
        series += [(BYPASSES_METRIC, reason, count) for reason, count in self.bypass_counts.items()]
        lines = [(name, f'reason="{reason}"', value) for name, reason, value in series]
        for values, count in self.audit_counts.items():
            labels = map('{}="{}"'.format, _AUDIT_LABELS, (each.translate(_LABEL_ESCAPES) for each in values))
            lines.append((AUDITS_METRIC, ",".join(labels), count))
        return "".join(
            f'{name}{{adapter="{self.adapter_name}",{labels}}} {value}\n' for name, labels, value in lines
        )


class ExportedStatus(AdapterStatus):
    """Also updates the default registry of `prometheus_client`, if that package is installed."""

    def __init__(self, adapter_name: str) -> None:
        super().__init__(adapter_name)
        self._gauge_decrements: list[Any] = []

    def record_disabled(self, reason: str) -> bool:
        """The gauge counts this object until it is closed or collected."""
        is_new = super().record_disabled(reason)
        if is_new and (metrics := _create_metrics()):
            gauge = metrics[DISABLED_METRIC].labels(self.adapter_name, reason)
            gauge.inc()
            self._gauge_decrements.append(weakref.finalize(self, gauge.dec))
        return is_new

    def record_bypass(self, reason: str) -> None:
        """See `AdapterStatus`."""
        super().record_bypass(reason)
        if metrics := _create_metrics():
            metrics[BYPASSES_METRIC].labels(self.adapter_name, reason).inc()

    def record_audit(self, result: str, identity: kvfence.Identity) -> None:
        """See `AdapterStatus`."""
        super().record_audit(result, identity)
        if metrics := _create_metrics():
            metrics[AUDITS_METRIC].labels(
                self.adapter_name, identity.tenant, identity.model_version, result
            ).inc()

    def close(self) -> None:
        """Withdraw this object from the gauge, so that an alert ends when the adapter is replaced."""
        for decrement in self._gauge_decrements:
            decrement()


@functools.cache
def _create_metrics() -> dict[str, Any]:
    try:
        import prometheus_client
    except ImportError:
        return {}
    labels = ("adapter", "reason")
    return {
        DISABLED_METRIC: prometheus_client.Gauge(
            DISABLED_METRIC, "Adapters that have turned themselves off.", labels, multiprocess_mode="livemax"
        ),
        BYPASSES_METRIC: prometheus_client.Counter(
            BYPASSES_METRIC, "Requests that neither load from nor store to kvfence.", labels
        ),
        AUDITS_METRIC: prometheus_client.Counter(
            AUDITS_METRIC, "Loaded blocks that were chosen for a recomputation.", ("adapter", *_AUDIT_LABELS)
        ),
    }
