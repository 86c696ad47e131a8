"""Applies the rules of `acceptance` before vLLM creates a connector.

The front end checks the settings, before it starts a process or reads a weight. The engine core checks the
layers of all workers, so that every process selects the same connector class. Each connector repeats both.
"""

import copy
import functools
import importlib
import logging
from collections.abc import Iterator, Sequence
from typing import Any

from kvfence.adapters.allowlist import RefusalError, handle_refusal
from kvfence.adapters.common import find_caller_variable
from kvfence.adapters.status import ExportedStatus
from kvfence.adapters.vllm.acceptance import require_safe_engine
from kvfence.adapters.vllm.options import REFUSED_KEY
from kvfence.adapters.vllm.siblings import CONNECTOR_NAMES, iterate_connectors

# vLLM configures handlers only for loggers below its own.
_logger = logging.getLogger("vllm.kvfence")
# For each engine whose settings this process has checked: whether it has a connector that is not disabled.
_cache_uses: set[bool] = set()


def may_use_cache() -> bool:
    """Return `False` if each engine of this front end is known to run without the cache."""
    return _cache_uses != {False}


def install_start_checks() -> None:
    """Wrap two methods of vLLM's `Executor`."""
    executor_class = importlib.import_module("vllm.v1.executor.abstract").Executor
    get_class, initialize = executor_class.get_class, executor_class.initialize_from_config

    @functools.wraps(get_class)
    def check_settings_and_get_class(vllm_config: Any, *arguments: Any, **keywords: Any) -> Any:
        # vLLM also calls this while it still derives the configuration.
        is_complete = find_caller_variable("self", "VllmConfig") is None
        if is_complete and _check_engine(vllm_config, []) and vllm_config.model_config.is_hybrid:
            # vLLM has turned it off for the refused connector, but Mamba layers require it.
            vllm_config.scheduler_config.disable_hybrid_kv_cache_manager = False
        if is_complete:
            _remove_unsupported_connector(vllm_config)
            _cache_uses.add(
                any(_find_coverage(vllm_config, each) for each in _iterate_own_connectors(vllm_config))
            )
        return get_class(vllm_config, *arguments, **keywords)

    @functools.wraps(initialize)
    def check_layers_and_initialize(
        executor: Any, kv_cache_configs: Any, *arguments: Any, **keywords: Any
    ) -> Any:
        if _check_engine(executor.vllm_config, kv_cache_configs):
            executor.collective_rpc("record_kvfence_refusal")
        return initialize(executor, kv_cache_configs, *arguments, **keywords)

    executor_class.get_class = staticmethod(check_settings_and_get_class)
    executor_class.initialize_from_config = check_layers_and_initialize
    wrapper_class = importlib.import_module("vllm.v1.worker.worker_base").WorkerWrapperBase
    wrapper_class.record_kvfence_refusal = lambda wrapper: _record_refusal(wrapper.vllm_config)


def _check_engine(config: Any, kv_cache_configs: Sequence[Any]) -> bool:
    """Return whether this call has disabled the connector. Raise if a refusal must stop the engine."""
    for fields in _iterate_own_connectors(config):
        if coverage := _find_coverage(config, fields):
            settings = fields.get("kv_connector_extra_config", {})
            siblings = [
                each for each in iterate_connectors(vars(config.kv_transfer_config)) if each is not fields
            ]
            try:
                require_safe_engine(config, kv_cache_configs, settings, coverage, siblings)
            except RefusalError as error:
                _logger.error(handle_refusal(error, settings))
                _record_refusal(config)
                return True
    return False


def _remove_unsupported_connector(config: Any) -> None:
    """vLLM's scheduler raises for an encoder-decoder model with any connector, even a disabled one."""
    from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory

    transfer = config.kv_transfer_config
    if getattr(transfer, "kv_connector", None) in CONNECTOR_NAMES and config.model_config.is_encoder_decoder:
        connector_class = KVConnectorFactory.get_connector_class(transfer)
        if reason := getattr(connector_class, "reason", None):
            config.kv_transfer_config = None
            _get_exported_status(connector_class.adapter_name).record_disabled(reason)


@functools.cache
def _get_exported_status(adapter_name: str) -> ExportedStatus:
    """Without a connector, vLLM exports only the default registry."""
    return ExportedStatus(adapter_name)


def _find_coverage(config: Any, fields: Any) -> Any:
    """Return the rules of the connector with `fields`. A disabled connector has none."""
    from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory

    transfer = copy.copy(config.kv_transfer_config)
    vars(transfer).update(fields)
    return getattr(KVConnectorFactory.get_connector_class(transfer), "coverage", None)


def _record_refusal(config: Any) -> None:
    for fields in _iterate_own_connectors(config):
        fields.setdefault("kv_connector_extra_config", {})[REFUSED_KEY] = True


def _iterate_own_connectors(config: Any) -> Iterator[Any]:
    if config.kv_transfer_config is not None:
        connectors = iterate_connectors(vars(config.kv_transfer_config))
        yield from (each for each in connectors if each.get("kv_connector") in CONNECTOR_NAMES)
