"""Helpers for tests of an adapter that turns itself off."""

import importlib.metadata

from kvfence.adapters.status import DISABLED_METRIC


def replace_version(monkeypatch, distribution, version):
    get_version = importlib.metadata.version
    monkeypatch.setattr(
        importlib.metadata, "version", lambda name: version if name == distribution else get_version(name)
    )


def get_metric(adapter, reason, name=DISABLED_METRIC):
    import prometheus_client

    return prometheus_client.REGISTRY.get_sample_value(name, {"adapter": adapter, "reason": reason}) or 0
