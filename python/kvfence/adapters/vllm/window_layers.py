"""Makes vLLM keep all pages of a model with only sliding-window layers, as the direct connector requires.

vLLM 0.36 does that by itself only if the model also has a full-attention layer. The kernels still apply the
window.
"""

import dataclasses
import functools
import importlib
import importlib.metadata
from typing import Any

from kvfence.adapters.vllm.options import REFUSED_KEY
from kvfence.adapters.vllm.siblings import iterate_connectors

_PLANNING_MODULE = "vllm.v1.core.kv_cache_planning"


def keep_window_pages() -> None:
    """Wrap the function that groups the layers. vLLM calls it before it creates a connector."""
    # vLLM 0.33 has the same function, but passes other classes to it.
    if importlib.metadata.version("vllm").partition("+")[0] != "0.36.0":
        return
    planning: Any = importlib.import_module(_PLANNING_MODULE)
    get_groups = planning.get_kv_cache_groups

    @functools.wraps(get_groups)
    def get_groups_with_all_pages(config: Any, layers: dict[str, Any]) -> Any:
        if _has_direct_connector(config) and all(map(_is_plain_window, layers.values())):
            manager = planning.FullAttentionManager.config()
            layers.update(
                {name: dataclasses.replace(each, manager_config=manager) for name, each in layers.items()}
            )
        return get_groups(config, layers)

    planning.get_kv_cache_groups = get_groups_with_all_pages


def _has_direct_connector(config: Any) -> bool:
    transfer = config.kv_transfer_config
    return transfer is not None and any(
        each.get("kv_connector") == "KvfenceConnector"
        and REFUSED_KEY not in each.get("kv_connector_extra_config", {})
        for each in iterate_connectors(vars(transfer))
    )


def _is_plain_window(layer: Any) -> bool:
    parameters = layer.manager_config.params
    if layer.manager_cls.__name__ != "SlidingWindowManager":
        return False
    return bool(parameters == type(parameters)(sliding_window=parameters.sliding_window))
