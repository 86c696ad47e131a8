"""Decides when an engine evicts state that the cluster has refused as outdated.

An eviction helps only if the state that replaces it can be stored. While a purge waits, the cluster refuses
new state too, so evictions would only empty the engine's own cache. A refusal does not tell which case holds.
"""

import logging
import math
import os
import time

import kvfence
from kvfence.adapters.common import STORED_STATUSES

_logger = logging.getLogger(__name__)


class OutdatedState:
    """Releases refused state for eviction once the cluster has accepted a later *probe*. Not thread-safe.

    A probe is one block of zeros with the present as its state time. Its key is random, so nothing reads it.
    Only a refusal of state after the last accepted one starts another. Handles go to `completion_queue`.
    """

    def __init__(
        self,
        client: kvfence.Client,
        identity: kvfence.Identity,
        timeout: float | None = None,
        completion_queue: kvfence.CompletionQueue | None = None,
    ) -> None:
        self._client = client
        self._identity = identity
        self._timeout = timeout
        self._completion_queue = completion_queue
        self._refused_times: set[float] = set()
        self._probed_times: set[float] = set()
        self._probe: kvfence.Handle | None = None
        self._probe_time = -math.inf
        # The state time of the last probe that the cluster accepted.
        self.accepted_time = -math.inf

    def record_refusal(self, state_time: float) -> None:
        """Record that a store of `state_time` had the status `OUTDATED_STATUS`."""
        self._refused_times.add(state_time)

    def has_pending_refusals(self) -> bool:
        """Return whether `take_evictable_times` must be called again."""
        return bool(self._refused_times)

    def take_evictable_times(self) -> set[float]:
        """Return the state times to evict now, without waiting. State that stays needs another refusal."""
        if self._probe and self._probe.done():
            if STORED_STATUSES.issuperset(self._probe.result().statuses):
                self.accepted_time = self._probe_time
            else:
                self._refused_times -= self._probed_times
            self._probe = None
        evictable_times = {each for each in self._refused_times if each <= self.accepted_time}
        self._refused_times -= evictable_times
        if self._refused_times and not self._probe:
            self._start_probe()
        return evictable_times

    def _start_probe(self) -> None:
        self._probe_time = time.monotonic()
        # A refusal that arrives during a probe gets the next one, because the purge may end in between.
        self._probed_times = set(self._refused_times)
        keys = self._identity.derive_keys_from_hashes([os.urandom(32)], from_first_block=False)
        try:
            self._probe = self._client.submit_store(
                keys.with_state_time(self._probe_time),
                bytes(self._identity.block_bytes),
                self._timeout,
                completion_queue=self._completion_queue,
            )
        except Exception:
            # An exception would end the engine and all its requests.
            _logger.exception("kvfence could not check whether the cluster accepts new state")
            self._refused_times.clear()
