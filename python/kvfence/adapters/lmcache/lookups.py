"""Ends the lookups that no load will follow.

A lookup locks its hits in the server. LMCache releases them only when vLLM allocates the request's pages.
The locks are anonymous counts, so a release without a hit would free another reader's memory.
"""

from typing import Any


def discard_lookups(adapter: Any) -> None:
    """Discard the lookups of the scheduler's `adapter`, because a restarted server lacks their locks."""
    for request_id in list(adapter._lookups):
        if lookup := adapter._lookups.pop(request_id, None):
            lookup.close()


class AbortedLookups:
    """Releases the locks of requests that end before their allocation. `adapter` is the scheduler's."""

    def __init__(self, adapter: Any) -> None:
        self._adapter = adapter
        (self._client,) = adapter.req_clients.values()
        # LMCache's request trackers, by request id.
        self._trackers: dict[str, Any] = {}
        # The release needs the lookup's result, and the server's session.
        for name in ("cleanup_lookup_result", "end_session"):
            self._defer_method(name)

    def add_tracker(self, tracker: Any) -> None:
        """Keep the lookup of the request of `tracker`, if it has one. Call it before LMCache ends that."""
        if tracker.request_id in self._adapter._lookups:
            self._trackers[tracker.request_id] = tracker

    def has_pending_lookups(self) -> bool:
        """Return whether `release_locks` must run again."""
        return bool(self._trackers)

    def release_locks(self) -> None:
        """Release the hits of each lookup that has ended, and end its session."""
        for request_id, tracker in list(self._trackers.items()):
            hit_token_count = self._adapter.check_lookup_result(request_id)
            if hit_token_count is not None:
                del self._trackers[request_id]
                self._adapter.cleanup_lookup_result(request_id)
                self._end_session(tracker, hit_token_count)

    def _end_session(self, tracker: Any, hit_token_count: int) -> None:
        adapter, request_id = self._adapter, tracker.request_id
        if not hit_token_count:
            adapter.end_session(request_id)
            return
        key = adapter._create_key(
            tracker.packed_token_ids(),
            0,
            hit_token_count,
            request_id,
            tracker.cache_salt,
            tracker.request_configs,
        )
        future = self._client.free_lookup_locks(key, adapter.tp_size, tuple(tracker.pending_free_ranges))
        # The server's threads could reorder the two messages.
        future.add_done_callback(lambda _: self._client.end_session(request_id))

    def _defer_method(self, name: str) -> None:
        method = getattr(self._adapter, name)
        setattr(
            self._adapter,
            name,
            lambda request_id: None if request_id in self._trackers else method(request_id),
        )
