"""Decides whether an adapter runs with the installed release of its engine. It imports no engine."""

import importlib.metadata
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from typing import Any

from kvfence.adapters.common import get_flag

FATAL_SETTING = "fail_on_untested_release"
VERIFIED_SETTING = "verified_engine_version"


@dataclass(frozen=True)
class Releases:
    """The tested versions of `distribution`, and the setting by which an operator accepts one more."""

    distribution: str
    versions: Collection[str]
    setting_name: str = VERIFIED_SETTING

    def describe_mismatch(self, settings: Mapping[str, Any]) -> str | None:
        """Return the cause and the remedy, unless the installed version is accepted."""
        verified_version = settings.get(self.setting_name)
        if not isinstance(verified_version, str | None):
            raise ValueError(
                f"the kvfence setting {self.setting_name!r} must be a string, got {verified_version!r}"
            )
        full_version = importlib.metadata.version(self.distribution)
        version = full_version.partition("+")[0]
        if version in self.versions or verified_version in (version, full_version):
            return None
        return (
            f"the version of {self.distribution} is {version!r}, expected one of {sorted(self.versions)} "
            f"(remedy: install one of those, or set {self.setting_name} to {version!r} on a test deployment "
            "and verify its answers there; for the vLLM connectors and SGLang, `kvfence check-engine` "
            "does that)"
        )

    def require_accepted(self, settings: Mapping[str, Any]) -> None:
        """Raise `ValueError` unless the installed version is accepted."""
        if mismatch := self.describe_mismatch(settings):
            raise ValueError(f"kvfence refuses this release: {mismatch}")


def find_untested_release(requirements: Iterable[Releases], settings: Mapping[str, Any]) -> str | None:
    """Return the error to log if the engine must serve without the cache.

    Raise `ValueError` instead if `settings` make an untested release fatal.
    """
    is_fatal = get_flag(settings, FATAL_SETTING)
    mismatches = "; ".join(filter(None, (each.describe_mismatch(settings) for each in requirements)))
    if mismatches and is_fatal:
        raise ValueError(f"kvfence refuses this release, because {FATAL_SETTING} is set: {mismatches}")
    return f"kvfence is disabled, and the engine serves without it: {mismatches}" if mismatches else None
