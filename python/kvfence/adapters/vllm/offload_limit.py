"""Applies a request's `max_offload_tokens` to a Mamba state within a page.

vLLM 0.36 asserts that the limit covers that state, which ends the engine, and takes a limit of 0 for none.
"""

import functools
from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1.offloading.store_triggers import on_handoff


@functools.cache
def install_limit_filter() -> None:
    """Wrap the method by which vLLM plans the stores of such states."""
    build_jobs = on_handoff.OnHandoffStoreHandler._build_partial_tail_store_jobs

    def build_permitted_jobs(handler: Any, handoffs: dict[str, Any], states: Any, sink: Any) -> None:
        permitted = {}
        for request_id, entries in handoffs.items():
            limit = getattr(states.get(request_id), "max_offload_tokens", None)
            # An entry is a group, a page and the number of tokens that the state covers.
            permitted[request_id] = [entry for entry in entries if limit is None or entry[2] <= limit]
        build_jobs(handler, permitted, states, sink)

    on_handoff.OnHandoffStoreHandler._build_partial_tail_store_jobs = build_permitted_jobs
