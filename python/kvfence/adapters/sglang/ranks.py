"""Exchanges a value among the ranks that attach the back end together."""

from typing import Any

from sglang.srt import runtime_context
from sglang.srt.distributed import communication_op, parallel_state

from kvfence.adapters.common import find_caller_variable
from kvfence.adapters.weight_files import gather_from_group


def gather_from_ranks(value: Any) -> list[Any]:
    """Return the `value` of each rank. All ranks must call it, after the digest of the weights."""
    # A cache controller outside a scheduler process has no other rank.
    if runtime_context.publish_role() != "scheduler":
        return [value]
    if find_caller_variable("self", "Scheduler").is_initializing:
        return gather_from_group(value, parallel_state.get_world_group())
    return list(communication_op.control_request_all_gather_object(value))
