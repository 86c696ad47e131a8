"""The age of state that an engine keeps in its own caches, so that a purge also covers it.

A *state time* is a value of `time.monotonic()`. State that was computed from other state has the earliest
time of its inputs. The client refuses a store whose state time precedes a purge.
"""

import time
from typing import NamedTuple, Self

import kvfence

OUTDATED_STATUS = "outdated"
"""The status of a block whose state may precede a purge. No later store of that state can succeed."""


class PortableTime(NamedTuple):
    """A state time for another process, whose monotonic clock can have another origin."""

    age_seconds: float
    unix_time: float

    @classmethod
    def from_state_time(cls, state_time: float) -> Self:
        """Call it in the sending process."""
        return cls(time.monotonic() - state_time, time.time())

    def to_state_time(self) -> float:
        """Call it in the receiving process. A wall clock that lags omits at most the message's delay."""
        return max(0.0, time.monotonic() - self.age_seconds - max(0.0, time.time() - self.unix_time))


def list_statuses(outcome: kvfence.Outcome) -> list[str]:
    """Return `outcome.statuses`, with `OUTDATED_STATUS` in place of "refused" where it applies."""
    statuses = outcome.statuses
    if "refused" not in statuses:
        return statuses
    return [
        OUTDATED_STATUS if each.reason == "reservation_expired" else each.status for each in outcome.blocks
    ]
