"""Derives from the hosts' records what the rules need: purges, pauses, stalls, and the end of each epoch."""

import bisect
import json
import math
import signal
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from plan import IDENTITIES, OUTAGE_LIMIT_SECONDS, Record

IDENTITY_FIELDS = list(IDENTITIES.values())
# The most by which the hosts' clocks may differ.
CLOCK_SKEW = 0.1


class Attempt(NamedTuple):
    """One store. Without an outcome, its writer was killed: `end` is infinite and `statuses` is empty."""

    identity: int
    first: int
    start: float
    end: float
    # One letter for each block: `c` for committed, `u` for unknown, `-` for any other status.
    statuses: str

    def may_be_committed(self, position: int) -> bool:
        index = position - self.first
        return index >= 0 and (not self.statuses or self.statuses[index : index + 1] in ("c", "u"))


def read_records(path: Path, *kinds: str) -> Iterator[Record]:
    """Yields the complete lines of `path`; only those of `kinds`, if any are given."""
    patterns = [f'"kind":"{kind}"' for kind in kinds] or [""]
    with path.open() as file:
        for line in file:
            if line.endswith("\n") and any(pattern in line for pattern in patterns):
                yield json.loads(line)


def read_attempts(path: Path) -> dict[int, Attempt]:
    attempts = {}
    for call in read_records(path, "intent", "store"):
        letters = {"committed": "c", "unknown": "u"}
        statuses = "".join(letters.get(block[0], "-") * count for count, block in call.get("spans", []))
        end = call["start"] + call.get("duration", math.inf)
        attempts[call["attempt"]] = Attempt(call["identity"], call["first"], call["start"], end, statuses)
    return attempts


class History:
    def __init__(self, plan: Record, records: list[Record], attempts: dict[int, Attempt]) -> None:
        self.plan, self.attempts = plan, attempts
        self.records: dict[str, list[Record]] = defaultdict(list)
        for record in sorted(records, key=lambda record: record["time"]):
            self.records[record["kind"]].append(record)
        self.pauses: dict[str, list[tuple[float, float]]] = defaultdict(list)
        stopped = {}
        for record in self.records["signal"]:
            if record["signal"] == signal.SIGSTOP:
                stopped[record["process"]] = record["time"]
            elif record["signal"] == signal.SIGCONT and record["process"] in stopped:
                self.pauses[record["process"]].append((stopped.pop(record["process"]), record["before"]))
        self.stalls: dict[str, list[Record]] = defaultdict(list)
        for record in self.records["stall"]:
            self.stalls[record["host"]].append(record)
        self.purges = [
            [
                (purge["time"], purge["start"])
                for purge in self.records["purge"]
                if purge["exit_code"] == 0
                and purge["tenant"] == tenant
                and purge["version"] in (None, version)
            ]
            for tenant, version, *_ in IDENTITY_FIELDS
        ]
        self.epoch_ends: dict[str, float] = {}

    def find_purge_start(self, identity: int, time: float) -> float:
        """Returns the start of the last purge of `identity` that had returned at `time`."""
        index = bisect.bisect(self.purges[identity], (time - CLOCK_SKEW,))
        return self.purges[identity][index - 1][1] if index else -math.inf

    def find_fault(self, time: float) -> Record | None:
        return next((fault for fault in self.plan["faults"] if fault["start"] <= time < fault["end"]), None)

    def find_epoch_end(self, epoch: str) -> float:
        """Returns when `epoch` had left etcd at the latest, plus the outage limit if a reset hid it.

        The result is NaN for an epoch that the observer never saw."""
        if epoch not in self.epoch_ends:
            name, _, rest = epoch.partition("/")
            generation, revision, incarnation = rest.split("-")
            end, previous = math.nan, None
            for ring in self.records["ring"]:
                is_listed = ring["members"].get(name) == int(revision) or incarnation in ring["lost"]
                if is_listed and ring["generation"] == generation:
                    end, previous = math.inf, ring
                elif previous:
                    resets = self.records["etcd_reset"]
                    is_hidden = ring["generation"] != generation or any(
                        previous["time"] < reset["time"] < ring["time"] for reset in resets
                    )
                    end = ring["time"] + (OUTAGE_LIMIT_SECONDS if is_hidden else 0)
                    break
            self.epoch_ends[epoch] = end
        return self.epoch_ends[epoch]

    def list_departures(self) -> Iterator[tuple[float, str]]:
        """Yields the time and the name for each registration that left the members."""
        for previous, ring in zip(self.records["ring"], self.records["ring"][1:], strict=False):
            for name, revision in previous["members"].items():
                if (ring["generation"], ring["members"].get(name)) != (previous["generation"], revision):
                    yield ring["time"], name

    def measure_stall(self, host: str, start: float, end: float) -> float:
        """Returns the most time between `start` and `end` in which one core of `host` did not run."""
        cores: dict[int, float] = defaultdict(float)
        for stall in self.stalls[host]:
            cores[stall["core"]] += max(0, min(end, stall["time"]) - max(start, stall["start"]))
        return max(cores.values(), default=0)
