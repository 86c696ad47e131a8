"""Keeps vLLM's front end, the API server, from passing a caller's token ids or tensors to the engine.

vLLM takes an engine with a connector for a decode engine, whose caller is a trusted router. Tensors are
also unsafe in a request that bypasses the cache: the encoder concatenates the items of several requests,
and a NaN in a freed page reaches the page's next owner.

vLLM looks up the connector's class while it builds its configuration, which is the only call that a
connector gets in that process. This module also runs on untested releases, so each internal is optional.
"""

import contextlib
import functools
import importlib
import logging
import os
import sys
import traceback
from typing import Any

from kvfence.adapters.common import find_caller_variable, observe_method
from kvfence.adapters.vllm.load_record import start_load_record
from kvfence.adapters.vllm.siblings import CONNECTOR_NAMES, iterate_connectors
from kvfence.adapters.vllm.start_checks import install_start_checks, may_use_cache
from kvfence.adapters.vllm.window_layers import keep_window_pages

# vLLM configures handlers only for loggers below its own.
_logger = logging.getLogger("vllm.kvfence")

_TOKENS_PACKAGE = "vllm.entrypoints.scale_out.token_in_token_out"


class _Marker:
    """Stored in a `ModelConfig` by the process that built it.

    Each process that unpickles it installs the hooks, because vLLM derives the configuration again there.
    """

    def __init__(self, is_restricted: bool) -> None:
        self.is_restricted = is_restricted
        _install_hooks()

    def __reduce__(self) -> tuple[type, tuple[bool]]:
        return _Marker, (self.is_restricted,)


def restrict_front_end() -> None:
    """Install the hooks, and correct the configuration that vLLM is building, if any."""
    _install_hooks()
    config = find_caller_variable("self", "VllmConfig")
    if config is None or config.model_config is None or hasattr(config.model_config, "_kvfence_marker"):
        return
    # These two front ends decode a caller's tensors outside the code that the hooks cover.
    is_rust = os.environ.get("VLLM_USE_RUST_FRONTEND", "0") != "0"
    is_grpc = any(frame.f_code.co_name == "serve_grpc" for frame, _ in traceback.walk_stack(None))
    config.model_config._kvfence_marker = _Marker(not is_rust and not is_grpc)
    media = getattr(config.model_config, "multimodal_config", None)
    if getattr(media, "allow_missing_mm_embeddings", False) and _has_kvfence_role(config):
        # In a process's first configuration, vLLM has already overwritten the operator's value.
        arguments = find_caller_variable("self", "EngineArgs")
        vars(media)["enable_mm_embeds"] = bool(arguments and arguments.enable_mm_embeds)
        vars(media)["allow_missing_mm_embeddings"] = False


def is_front_end_restricted(config: Any) -> bool:
    """Return whether each media item that reaches the engine comes from vLLM's own processor."""
    marker = getattr(config.model_config, "_kvfence_marker", None)
    return marker is not None and bool(marker.is_restricted)


def _has_kvfence_role(config: Any) -> bool:
    """An encoder-cache consumer needs embeddings. Only `DisabledConnector` starts in such an engine."""
    transfer = config.kv_transfer_config
    return (
        transfer is not None
        and getattr(config, "ec_transfer_config", None) is None
        and any(each.get("kv_connector") in CONNECTOR_NAMES for each in iterate_connectors(vars(transfer)))
    )


@functools.cache
def _install_hooks() -> None:
    for install_hook in (
        _ignore_prompt_token_ids,
        _keep_media_embeddings_setting,
        _record_model_loads,
        _reject_media_features,
        install_start_checks,
        keep_window_pages,
    ):
        try:
            install_hook()
        except (ImportError, AttributeError) as error:
            _logger.error("kvfence cannot restrict vLLM's front end in %s: %s", install_hook.__name__, error)


def _ignore_prompt_token_ids() -> None:
    """With a connector outside this set, vLLM 0.36 lets `kv_transfer_params` replace chat messages."""
    renderer: Any = importlib.import_module("vllm.renderers.online_renderer")
    if hasattr(renderer, "_OFFLOAD_ONLY_CONNECTORS"):
        renderer._OFFLOAD_ONLY_CONNECTORS = renderer._OFFLOAD_ONLY_CONNECTORS | CONNECTOR_NAMES


def _keep_media_embeddings_setting() -> None:
    """vLLM sets `enable_mm_embeds` and `allow_missing_mm_embeddings` for each connector that loads."""
    config_class = importlib.import_module("vllm.config").VllmConfig
    resolve = config_class._resolve_mm_embedding_inputs

    @functools.wraps(resolve)
    def resolve_unless_kvfence(config: Any) -> None:
        if not _has_kvfence_role(config):
            resolve(config)

    config_class._resolve_mm_embedding_inputs = resolve_unless_kvfence


def _record_model_loads() -> None:
    """Each executor loads the model and the drafter through this class, which delegates to the worker."""

    def load_model(wrapper: Any, *arguments: Any, **keywords: Any) -> Any:
        config = wrapper.vllm_config
        with contextlib.ExitStack() as stack:
            # A later load is an update, after which `WorkerGuard` permits no transfer.
            if hasattr(config.model_config, "_kvfence_marker") and "_kvfence_has_loaded" not in vars(wrapper):
                wrapper._kvfence_has_loaded = True
                try:
                    stack.enter_context(start_load_record(config).record_load())
                except (ImportError, AttributeError) as error:
                    _logger.error("kvfence cannot record the model's files: %s", error)
            return wrapper.worker.load_model(*arguments, **keywords)

    wrapper_class = importlib.import_module("vllm.v1.worker.worker_base").WorkerWrapperBase
    if not hasattr(wrapper_class, "load_model"):
        wrapper_class.load_model = load_model


def _reject_media_features() -> None:
    """`/inference/v1/generate` decodes the `features` of a request into the encoder's input."""

    def reject_features(*arguments: Any, **keywords: Any) -> None:
        if may_use_cache():
            raise ValueError(
                "an engine with kvfence accepts no preprocessed `features`: send the media itself"
            )

    # `serving` imports the function by name.
    modules = [importlib.import_module(f"{_TOKENS_PACKAGE}.mm_features")]
    for module in filter(None, [*modules, sys.modules.get(f"{_TOKENS_PACKAGE}.serving")]):
        observe_method(module, "mm_kwargs_from_features", reject_features)
