"""Selects the class behind a connector's public name: the connector itself, or `DisabledConnector`.

The connectors import vLLM's internals, which an untested release may lack. This module and
`disabled_connector` use only its connector interface.
"""

import functools
import importlib
import logging
from collections.abc import Callable, Sequence
from typing import Any

from kvfence.adapters.common import find_caller_variable
from kvfence.adapters.releases import Releases, find_untested_release

# vLLM configures handlers only for loggers below its own.
_logger = logging.getLogger("vllm.kvfence")


def create_selector(
    adapter_name: str, class_name: str, module_name: str, requirements: Sequence[Releases]
) -> Callable[[str], Any]:
    """Return the `__getattr__` of the public module of the connector `class_name` in `module_name`."""

    def select_class(name: str) -> Any:
        if name != class_name:
            raise AttributeError(f"the kvfence connector in this module is {class_name!r}, not {name!r}")
        _declare_offload_only(class_name)
        # vLLM calls class methods that have no access to the settings, so the class must depend on them.
        config = find_caller_variable("kv_transfer_config", "KVTransferConfig")
        if error := find_untested_release(requirements, config.kv_connector_extra_config if config else {}):
            from kvfence.adapters.vllm.disabled_connector import get_disabled_class

            _log_error_once(error)
            return get_disabled_class(adapter_name)
        return getattr(importlib.import_module(module_name), class_name)

    return select_class


@functools.cache
def _log_error_once(message: str) -> None:
    _logger.error(message)


def _declare_offload_only(class_name: str) -> None:
    """Keep a caller's `prompt_token_ids` from replacing the messages of a chat request.

    vLLM 0.36 permits that with every connector outside this set. The API server, which renders the
    messages, looks up the connector's class when it builds its configuration and its metrics.
    """
    try:
        renderer: Any = importlib.import_module("vllm.renderers.online_renderer")
    except ImportError as error:
        _log_error_once(f"kvfence cannot keep kv_transfer_params from replacing chat messages: {error}")
        return
    if hasattr(renderer, "_OFFLOAD_ONLY_CONNECTORS"):
        renderer._OFFLOAD_ONLY_CONNECTORS = renderer._OFFLOAD_ONLY_CONNECTORS | {class_name}
