"""The other connectors in the `MultiConnector` that is creating a kvfence connector."""

from collections.abc import Iterator, Mapping
from typing import Any

from kvfence.adapters.common import iterate_caller_variables

CONNECTOR_NAMES = frozenset({"KvfenceConnector", "KvfenceOffloadingConnector", "KvfenceLMCacheConnector"})


def iterate_connectors(transfer: Mapping[str, Any]) -> Iterator[Mapping[str, Any]]:
    """Yield the fields of each connector in `transfer`, the fields of a `KVTransferConfig`."""
    if transfer.get("kv_connector") != "MultiConnector":
        yield transfer
        return
    for child in transfer.get("kv_connector_extra_config", {}).get("connectors", ()):
        yield from iterate_connectors(child)


def find_top_level_transfer(config: Any) -> Any:
    """Return the engine's `KVTransferConfig`.

    Call it in a connector's constructor. Its `VllmConfig`, `config`, names only that connector.
    """
    parents = list(iterate_caller_variables("self", "MultiConnector"))
    return parents[-1]._kv_transfer_config if parents else config.kv_transfer_config


def list_siblings(config: Any) -> list[Mapping[str, Any]]:
    """Return the fields of the engine's other connectors. See `find_top_level_transfer`."""
    connectors = list(iterate_connectors(vars(find_top_level_transfer(config))))
    names = [each.get("kv_connector") for each in connectors]
    del connectors[names.index(config.kv_transfer_config.kv_connector)]
    return connectors


def has_consumer_sibling(config: Any) -> bool:
    """Return whether the engine would be a decode engine without kvfence. See `list_siblings`."""
    return any(each.get("kv_role") != "kv_producer" for each in list_siblings(config))
