"""Admits requests to the tier's loads in their order, and only while the host buffer has rows for them.

vLLM starts the loads of all waiting requests at once. It counts a load without a free row as a miss, and
evicts the loaded rows of a request that still waits for its turn.
"""

from collections import Counter
from collections.abc import Callable, Iterable


class RowReservations:
    """A request is deferred only behind one that holds a reservation, and that one waits for no other."""

    def __init__(self, count_available_rows: Callable[[], int]) -> None:
        self._count_available_rows = count_available_rows
        self._names_by_request: dict[str, set[bytes]] = {}
        # By name: the number of requests that have reserved its row.
        self._request_counts: Counter[bytes] = Counter()
        self._has_deferred_request = False

    def reserve_rows(self, request_id: str, names: Iterable[bytes]) -> bool:
        """Return whether the request may load the chunks `names` now."""
        if request_id in self._names_by_request:
            return True
        name_set, reserved_row_count = set(names), len(self._request_counts)
        new_row_count = sum(each not in self._request_counts for each in name_set)
        if new_row_count and reserved_row_count:
            # Later requests wait too, so that a stream of short prompts cannot starve a long one.
            self._has_deferred_request |= reserved_row_count + new_row_count > self._count_available_rows()
            if self._has_deferred_request:
                return False
        self._names_by_request[request_id] = name_set
        self._request_counts.update(name_set)
        return True

    def release_rows(self, request_id: str) -> None:
        """Call it when the request loads nothing, or after its first step, which pins the rows once more."""
        for name in self._names_by_request.pop(request_id, ()):
            self._request_counts[name] -= 1
            if not self._request_counts[name]:
                del self._request_counts[name]

    def finish_step(self) -> None:
        """The next step considers the waiting requests from the first again."""
        self._has_deferred_request = False
