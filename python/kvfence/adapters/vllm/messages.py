"""What the scheduler and the workers exchange in each step.

A *page* is one of vLLM's KV cache blocks. A *block* is one cache entry, made of consecutive pages.
"""

from collections import Counter
from dataclasses import dataclass, field
from typing import Self

import kvfence


@dataclass(frozen=True)
class Transfer:
    """Consecutive blocks of one prompt, and their pages."""

    # The engine's hash of each block from the start of the prompt to the end of the transfer.
    hashes: list[bytes]
    first_block: int
    page_ids: list[int]
    # Leading pages of `first_block` that the engine already has. They are absent from `page_ids`,
    # because other requests may be reading them.
    skipped_page_count: int = 0

    def derive_keys(self, identity: kvfence.Identity) -> kvfence.KeyChain:
        """Return the keys of the transferred blocks."""
        return identity.derive_keys_from_hashes(self.hashes, from_first_block=True)[self.first_block :]


@dataclass
class StepPlan:
    """Transfers for every worker to start: loads by request id, stores by store id."""

    loads: dict[str, Transfer] = field(default_factory=dict)
    stores: dict[int, Transfer] = field(default_factory=dict)


@dataclass
class StepReport:
    """Transfers that ended on one or more workers."""

    # By store id: the number of workers that no longer read the store's pages.
    ended_stores: Counter[int] = field(default_factory=Counter)
    # By request id: the index of the first block that did not load.
    failed_loads: dict[str, int] = field(default_factory=dict)
    # Whether a worker has reloaded its weights since it derived its identity.
    has_reloaded_weights: bool = False

    def aggregate(self, other: "StepReport") -> Self:
        """Add another worker's report."""
        self.ended_stores.update(other.ended_stores)
        self.has_reloaded_weights |= other.has_reloaded_weights
        for request_id, block_index in other.failed_loads.items():
            self.failed_loads[request_id] = min(block_index, self.failed_loads.get(request_id, block_index))
        return self
