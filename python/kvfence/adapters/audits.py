"""Decides which hits an engine recomputes, and acts on the result. See docs/engines/audits.md.

A *block hash* is any hash of a prompt up to the end of a block. That of block 0 is the prompt's *root*.
"""

import logging
import random
import shlex
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import kvfence
from kvfence.adapters.status import AdapterStatus

FRACTION_SETTING = "audit_fraction"
DEFAULT_FRACTION = 0.005
FAILED_AUDIT = "failed_audit"
"""The reason for which a request with a quarantined root bypasses the cache."""

_MAX_ROOT_COUNT = 4096
_LOGGED_HASH_BYTES = 6


class Comparison(NamedTuple):
    """The layer whose distance from its recomputation is the largest fraction of its tolerance."""

    layer_name: str
    distance: float
    tolerance: float

    @property
    def excess(self) -> float:
        """Above 1 for a mismatch."""
        return self.distance / self.tolerance


class AuditedBlock(NamedTuple):
    """Block `block_index` of a prompt."""

    root: bytes
    block_index: int
    block_hash: bytes


def check_fraction(value: object) -> float:
    """Return the value of `FRACTION_SETTING`, or raise `ValueError`."""
    if isinstance(value, bool) or not isinstance(value, int | float) or not 0 <= value <= 1:
        raise ValueError(
            f"the kvfence setting {FRACTION_SETTING!r} must be a number from 0 to 1, got {value!r}"
        )
    return value


def log_committed_blocks(logger: logging.Logger, hashes: Iterable[bytes], statuses: Iterable[str]) -> None:
    """Log what this process wrote. Nodes record no writer, so a failed audit refers to these lines."""
    pairs = zip(hashes, statuses, strict=False)
    if names := [_name_block(each) for each, status in pairs if status == "committed"]:
        logger.info("kvfence committed blocks %s", " ".join(names))


def _name_block(block_hash: bytes) -> str:
    return block_hash[:_LOGGED_HASH_BYTES].hex()


class Quarantine:
    """The roots of the prompts with a failed audit. Once it is full, it contains every root.

    A mismatch can come from any predecessor of the audited block, so it covers the prompt from its start.
    """

    def __init__(self) -> None:
        self._roots: set[bytes] = set()

    def __bool__(self) -> bool:
        return bool(self._roots)

    def __contains__(self, root: bytes) -> bool:
        return root in self._roots or len(self._roots) == _MAX_ROOT_COUNT

    def add_root(self, root: bytes) -> None:
        """Nothing removes a root: the engine's own caches can keep the state after a purge."""
        if root not in self:
            self._roots.add(root)


class Auditor:
    """Each loaded block earns `fraction` blocks of credit, and each recomputed block costs one."""

    def __init__(
        self,
        identity: kvfence.Identity,
        fraction: float,
        status: AdapterStatus,
        quarantine: Quarantine,
        logger: logging.Logger,
    ) -> None:
        self._identity = identity
        self._fraction = fraction
        self._status = status
        self._quarantine = quarantine
        self._logger = logger
        # The engine may seed the global generator.
        self._random = random.Random()
        self._credit = 0.0
        self._required_credit = self._draw_required_credit()

    def choose_block(self, block_indices: Sequence[int], *, may_start: bool = True) -> int | None:
        """Take note of a request's loaded blocks. Return the one to audit, if any."""
        # The limit prevents a series of audits after a time in which none could start.
        self._credit = min(self._credit + self._fraction * len(block_indices), 4.0)
        if not (may_start and block_indices and self._credit >= self._required_credit):
            return None
        self._credit -= 1
        self._required_credit = self._draw_required_credit()
        return self._random.choice(block_indices)

    def charge_blocks(self, block_count: float) -> None:
        """Account for what an audit recomputed besides its block."""
        self._credit -= block_count

    def record_skipped(self) -> None:
        """Count a chosen block that was not compared."""
        self._status.record_audit("skipped", self._identity)

    def record_comparison(self, block: AuditedBlock, comparison: Comparison | None) -> bool:
        """Return whether the audit failed. `None` stands for state that cannot be compared."""
        if comparison is None:
            self.record_skipped()
            return False
        has_failed = comparison.excess > 1
        self._status.record_audit("failed" if has_failed else "passed", self._identity)
        if has_failed:
            self._quarantine.add_root(block.root)
            self._log_mismatch(block, comparison)
        else:
            self._logger.debug("kvfence audited block %s: %s", _name_block(block.block_hash), comparison)
        return has_failed

    def _draw_required_credit(self) -> float:
        """A constant would select the same prompt of a periodic workload each time."""
        return 1 + self._random.random()

    def _log_mismatch(self, block: AuditedBlock, comparison: Comparison) -> None:
        purge = ["--tenant", self._identity.tenant, "--model-version", self._identity.model_version]
        self._logger.error(
            "a kvfence audit failed: block %s (index %d) or a predecessor has wrong state. In %s it differs "
            "from a recomputation by %.3g, expected at most %g. This engine no longer uses that prefix. The "
            "block's writer has logged its name after 'kvfence committed blocks'. Stop that engine, run "
            "`kvfence purge %s`, and restart the engines of that model",
            _name_block(block.block_hash),
            block.block_index,
            *comparison,
            shlex.join(purge),
        )
