"""Makes vLLM zero each page that it allocates, in an engine whose callers can produce NaN state.

Attention kernels multiply the unwritten slots of a page by 0, so a NaN from the page's previous request
spreads to the next one, which would store it. Media can hold any number, for example as audio samples.
By default, vLLM zeroes pages only for Mamba layers and mixed precisions.
"""

from typing import Any


def request_page_zeroing(config: Any, kv_cache_config: Any) -> None:
    """Call it in a connector's constructor, which precedes the scheduler's and the worker's reads."""
    if config.model_config.supports_multimodal_inputs:
        # In vLLM 0.33 it is a read-only property.
        is_property = isinstance(getattr(type(kv_cache_config), "needs_kv_cache_zeroing", None), property)
        owner: Any = type(kv_cache_config) if is_property else kv_cache_config
        owner.needs_kv_cache_zeroing = True
