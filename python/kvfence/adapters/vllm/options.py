"""The settings in `kv_connector_extra_config`."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, Self

from kvfence.adapters.allowlist import SERVE_SETTING
from kvfence.adapters.audits import DEFAULT_FRACTION, FRACTION_SETTING, check_fraction
from kvfence.adapters.common import get_flag
from kvfence.adapters.settings import Settings

REFUSED_KEY = "kvfence_is_refused"
"""In the settings of a connector that must serve without the cache. They reach every process."""

DIRECT_SETTINGS = ("force_staging", "staging_bytes", FRACTION_SETTING)
TIER_SETTINGS = ("host_buffer_bytes", FRACTION_SETTING)

_GIBIBYTE = 1 << 30
_COMMON_NAMES = ("model_version", "verified_model_type", "block_tokens", "lookup_timeout", "constant_weights")


@dataclass(frozen=True)
class Options:
    """Validated settings. Timeouts are in seconds."""

    settings: Settings
    tenant: str
    model_version: str | None
    verified_model_type: str | None
    block_tokens: int | None
    lookup_timeout: float
    timeout_per_gibibyte: float
    max_background_bytes: int
    host_buffer_bytes: int
    staging_bytes: int
    audit_fraction: float
    # Keeps the cache in use after a reset of vLLM's prefix cache. Off by default because a reset can be
    # the only sign of weights that were written in place. Turn it on for an engine that is reset but never
    # changes its weights, as in a benchmark. See journal/vllm-connector.md.
    constant_weights: bool
    # Runs the code path of GPU tensors on CPU tensors. Off by default because it adds a copy. Turn it on
    # to test that path without a GPU. See journal/vllm-connector.md.
    force_staging: bool

    @classmethod
    def parse(cls, values: Mapping[str, Any], *own_names: str) -> Self:
        """Raise `ValueError` for an invalid setting. `own_names` are those of only this connector."""
        settings = Settings("vLLM", {name: value for name, value in values.items() if name != REFUSED_KEY})
        settings.refuse_unknown_names(*_COMMON_NAMES, SERVE_SETTING, *own_names)
        get_flag(values, SERVE_SETTING)
        return cls(
            settings=settings,
            tenant=settings.get_tenant(),
            model_version=_get_text(settings, "model_version", "it names the model in a purge"),
            verified_model_type=_get_text(settings, "verified_model_type", "it names a model_type"),
            block_tokens=_get_positive(values, "block_tokens", None, int),
            lookup_timeout=_get_positive(values, "lookup_timeout", 0.1, int, float),
            timeout_per_gibibyte=_get_positive(values, "timeout", 1.0, int, float),
            max_background_bytes=_get_positive(values, "max_background_bytes", _GIBIBYTE, int),
            host_buffer_bytes=_get_positive(values, "host_buffer_bytes", 8 * _GIBIBYTE, int),
            staging_bytes=_get_positive(values, "staging_bytes", 512 << 20, int),
            audit_fraction=check_fraction(values.get(FRACTION_SETTING, DEFAULT_FRACTION)),
            constant_weights=get_flag(values, "constant_weights"),
            force_staging=get_flag(values, "force_staging"),
        )

    def get_transfer_timeout(self, byte_count: int) -> float:
        """Return the timeout of a load or store of `byte_count` bytes."""
        return self.timeout_per_gibibyte * max(1.0, byte_count / _GIBIBYTE)


def _get_text(settings: Settings, name: str, explanation: str) -> str | None:
    return settings.require_text(name, explanation) if name in settings.values else None


def _get_positive(values: Mapping[str, Any], name: str, default: Any, *types: type) -> Any:
    if name not in values:
        return default
    value = values[name]
    if type(value) not in types or not 0 < value < math.inf:
        raise ValueError(
            f"the kvfence setting {name!r} must be a positive {types[-1].__name__}, got {value!r}"
        )
    return value
