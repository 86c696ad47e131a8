"""Lets an engine ask the plugin for a number. LMCache has no such message, so it uses a request id."""

import functools
from collections.abc import Callable

from lmcache.v1.multiprocess.modules.lookup import LookupModule

CUTOFF_QUERY_ID = "kvfence: cutoff"
"""Asks for the Unix time in milliseconds of the cutoff of `ChunkTimes`."""
SERVER_QUERY_ID = "kvfence: server"
"""Asks for a random number that identifies the server's process."""


def install_query(query_id: str, get_answer: Callable[[], int]) -> None:
    """Answer `query_prefetch_status(query_id)` in this server. Without the plugin the answer is 0."""
    query_status = LookupModule.query_prefetch_status

    # LMCache registers a handler by its attributes and its signature.
    @functools.wraps(query_status)
    def answer_query(module: object, request_id: str) -> object:
        return get_answer() if request_id == query_id else query_status(module, request_id)

    LookupModule.query_prefetch_status = answer_query
