"""The settings that all engine adapters read from their engine's configuration."""

import os
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import kvfence
from kvfence.adapters.releases import FATAL_SETTING, VERIFIED_SETTING

_CLIENT_OPTION_NAMES = (
    "cluster_name",
    "tls_authority_file",
    "tls_server_name",
    "stall_timeout",
    "max_background_bytes",
    "connections_per_node",
    "thread_count",
    "host_cache_bytes",
    "host_cache_directory",
)


@dataclass(frozen=True)
class Settings:
    """A mapping of settings. `adapter_name` appears in error messages."""

    adapter_name: str
    values: Mapping[str, Any]

    def require_text(self, name: str, explanation: str) -> str:
        """Return the non-empty string `name`, or raise `ValueError` with `explanation`."""
        value = self.values.get(name)
        if not isinstance(value, str) or not value:
            raise ValueError(
                f"the kvfence {self.adapter_name} adapter requires the setting {name!r} as a non-empty "
                f"string, got {value!r}: {explanation}"
            )
        return value

    def refuse_unknown_names(self, *adapter_names: str) -> None:
        """Raise `ValueError` for a setting that is neither common nor in `adapter_names`."""
        known = {"seeds", "token_file", "timeout", "tenant", *_CLIENT_OPTION_NAMES, *adapter_names}
        known |= {FATAL_SETTING, VERIFIED_SETTING}
        if unknown := sorted(set(self.values) - known):
            raise ValueError(
                f"the kvfence {self.adapter_name} adapter has no setting {unknown}; expected {sorted(known)}"
            )

    def get_tenant(self) -> str:
        """Return the required setting `tenant`."""
        return self.require_text("tenant", "it names the owner of the blocks")

    def create_client(self) -> kvfence.Client:
        """Create a client. The token comes from `token_file`, `KVFENCE_TOKEN` or `KVFENCE_TOKEN_FILE`.

        There is no setting for the token itself, because engines log their configuration.
        """
        seeds = self.values.get("seeds")
        if not isinstance(seeds, list):
            seeds = self.require_text("seeds", "list node addresses as HOST:PORT,HOST:PORT").split(",")
        token_file = self.values.get("token_file") or None
        token = None if token_file else os.environ.get("KVFENCE_TOKEN")
        return kvfence.Client(
            [seed.strip() for seed in seeds],
            token.strip() if token else None,
            token_file=token_file,
            # An adapter knows which of the restored tokens its engine uses.
            reports_served_tokens=True,
            default_timeout=float(self.values.get("timeout", 1.0)),
            **{name: self.values[name] for name in _CLIENT_OPTION_NAMES if name in self.values},
        )
