"""Selects the class behind a connector's public name: the connector itself, or `DisabledConnector`.

The connectors import vLLM's internals, which an untested release may lack. This module and
`disabled_connector` require only its connector interface.
"""

import functools
import importlib
import logging
from collections.abc import Callable, Sequence
from typing import Any

from kvfence.adapters.common import find_caller_variable
from kvfence.adapters.releases import Releases, find_untested_release
from kvfence.adapters.vllm.front_end import restrict_front_end
from kvfence.adapters.vllm.options import REFUSED_KEY

# vLLM configures handlers only for loggers below its own.
_logger = logging.getLogger("vllm.kvfence")


def create_selector(
    adapter_name: str, class_name: str, module_name: str, requirements: Sequence[Releases]
) -> Callable[[str], Any]:
    """Return the `__getattr__` of the public module of the connector `class_name` in `module_name`."""

    def select_class(name: str) -> Any:
        if name != class_name:
            raise AttributeError(f"the kvfence connector in this module is {class_name!r}, not {name!r}")
        restrict_front_end()
        # vLLM calls class methods that have no access to the settings, so the class must depend on them.
        config = find_caller_variable("kv_transfer_config", "KVTransferConfig")
        settings = config.kv_connector_extra_config if config else {}
        if error := find_untested_release(requirements, settings):
            from kvfence.adapters.vllm.disabled_connector import get_disabled_class

            _log_error_once(error)
            return get_disabled_class(adapter_name)
        _register_connector(class_name, module_name)
        connector_class = getattr(importlib.import_module(module_name), class_name)
        if settings.get(REFUSED_KEY):
            from kvfence.adapters.vllm.refused_connector import get_refused_class

            return get_refused_class(adapter_name, connector_class)
        return connector_class

    return select_class


def _register_connector(class_name: str, module_name: str) -> None:
    """`MultiConnector` finds the class that decodes a child's statistics only in vLLM's registry."""
    from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory

    if class_name not in KVConnectorFactory._registry:
        KVConnectorFactory.register_connector(class_name, module_name, class_name)


@functools.cache
def _log_error_once(message: str) -> None:
    _logger.error(message)
