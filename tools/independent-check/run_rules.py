"""The rules for a whole run. Each function yields its violations."""

import math
import signal
import statistics
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import plan as planning
from call_rules import Totals
from history import CLOCK_SKEW, IDENTITY_FIELDS, History

RECOVERY_FLOOR = 0.95
RECOVERY_WINDOW_SECONDS = 8
# The most resident MiB and descriptors of a process. A node may use 3 descriptors for each connection.
RESOURCE_LIMITS = {
    "cache": (planning.NODE_MEMORY_MIB + planning.INDEX_MEMORY_MIB + 96, 2000),
    "engine": ((planning.HOST_CACHE_BYTES >> 20) + 384, 800),
}
# No node loses a block that is in memory during these faults.
LOSSLESS_FAULTS = {"baseline", "writer-crashes", "model-upgrade", "short-pauses", "drain", "join", "end"}
LOSSLESS_FAULTS |= {"etcd-leader", "etcd-pauses", "etcd-restart", "etcd-outage"}
LOSSLESS_FAULTS |= {"stale-disk", "tokens", "clients", "full-file-system"}

Violations = Iterator[Any]


def sum_blocks(totals: Totals, name: str, start: int, end: int) -> int:
    return sum(totals.blocks[second, name] for second in range(start, end))


def compute_hit_rate(totals: Totals, start: int, end: int, prefix: str = "") -> float:
    return sum_blocks(totals, f"{prefix}hit", start, end) / max(
        1, sum_blocks(totals, f"{prefix}expected", start, end)
    )


def check_hit_rate(history: History, totals: Totals) -> Violations:
    for fault in history.plan["faults"]:
        if (rate := compute_hit_rate(totals, fault["start"], fault["end"])) < fault["floor"]:
            yield fault["name"], rate


def check_recovery(history: History, totals: Totals) -> Violations:
    for fault in history.plan["faults"]:
        if (
            rate := compute_hit_rate(totals, fault["end"] - RECOVERY_WINDOW_SECONDS, fault["end"])
        ) < RECOVERY_FLOOR:
            yield fault["name"], rate


def check_false_miss(history: History, totals: Totals) -> Violations:
    """No block of a popular prompt is `not_found` within 3 s after a restore that returned it."""
    earlier: dict[int, list[tuple[float, int]]] = defaultdict(list)
    for prompt, start, end, prefix, reason in sorted(totals.popular_restores, key=lambda restore: restore[1]):
        if reason == "not_found" and (fault := history.find_fault(start)):
            lengths = [length for time, length in earlier[prompt][-300:] if -3 < time - start < -CLOCK_SKEW]
            if fault["name"] in LOSSLESS_FAULTS and max(lengths, default=0) > prefix:
                yield fault["name"], {"prompt": prompt, "start": start, "prefix": prefix}
        earlier[prompt].append((end, prefix))


def check_unique_epoch(history: History, totals: Totals) -> Violations:
    """An epoch has one name, and is used during the life of only one process."""
    owners: dict[str, set[tuple[str, int]]] = defaultdict(set)
    for epoch, time in totals.epoch_uses:
        name, _, number = epoch.partition("/")
        starts = [record for record in history.records["started"] if record["process"] == name]
        # A call can begin up to its timeout before the start of the process that answers it.
        if not any(time < record["time"] < time + 30 for record in starts):
            owners[number].add((name, sum(record["time"] <= time for record in starts)))
    yield from ((number, sorted(names)) for number, names in owners.items() if len(names) > 1)


def check_kept_epoch(history: History, _: Totals) -> Violations:
    """A node keeps its epoch unless the fault permits its loss."""
    for time, name in history.list_departures():
        fault = history.find_fault(time)
        if fault and fault["may_end"] is not None and int(name.split("-")[1]) not in fault["may_end"]:
            yield fault["name"], name, time


def list_removal_times(history: History) -> Iterator[tuple[str, str, float]]:
    for record in history.records["signal"]:
        fault = history.find_fault(record["time"]) or {"name": ""}
        is_failure = record["process"].startswith("cache") and record["signal"] != signal.SIGCONT
        if is_failure and fault["name"] in ("node-pause", "node-kill"):
            times = [time for time, name in history.list_departures() if name == record["process"]]
            removal = min((time for time in times if time > record["time"]), default=math.inf)
            yield fault["name"], record["process"], removal - record["time"]


def check_removal_time(history: History, _: Totals) -> Violations:
    yield from (
        item for item in list_removal_times(history) if not 5 - CLOCK_SKEW <= item[2] <= 9 + CLOCK_SKEW
    )


def list_second_rings(history: History, totals: Totals) -> Iterator[tuple[str, float, float]]:
    """Yields the first and the last use of the epochs that the first store never had."""
    for fault in history.plan["faults"]:
        uses = [(epoch, time) for epoch, time in totals.epoch_uses if fault["start"] < time < fault["end"]]
        times = [time for epoch, time in uses if math.isnan(history.find_epoch_end(epoch))]
        if times:
            yield fault["name"], min(times), max(times)


def check_second_ring(history: History, totals: Totals) -> Violations:
    for name, first, last in list_second_rings(history, totals):
        if not name.startswith("second-ring"):
            yield name, "the observer never saw an epoch that clients used", first
        for purge in history.records["purge"]:
            if purge["exit_code"] == 0 and first < purge["start"] and purge["time"] < last:
                yield name, purge


def check_purge_progress(history: History, _: Totals) -> Violations:
    for tenant, *_ in planning.PURGES:
        purges = [purge for purge in history.records["purge"] if purge["tenant"] == tenant]
        if not any(purge["exit_code"] == 0 and purge["time"] > history.plan["end"] - 90 for purge in purges):
            yield f"no purge of {tenant} returned in the last 90 s"


def check_resources(history: History, _: Totals) -> Violations:
    for sample in history.records["sample"]:
        limits = RESOURCE_LIMITS.get(sample["process"].split("-")[0], (math.inf, math.inf))
        if sample["resident_mib"] > limits[0] or sample["descriptor_count"] > limits[1]:
            yield sample
    yield from (
        scan for scan in history.records["cache_scan"] if scan["bytes"] > 1.05 * planning.HOST_CACHE_BYTES
    )


def check_growth(history: History, _: Totals) -> Violations:
    """In a life of over 20 minutes, the last quarter's median is at most 1.25 times the second's plus 32."""
    processes = defaultdict(list)
    for sample in history.records["sample"]:
        if sample["process"].split("-")[0] in RESOURCE_LIMITS:
            processes[sample["process"], sample["pid"]].append(sample)
    for process, samples in processes.items():
        quarter = len(samples) // 4
        for field in (
            ("resident_mib", "descriptor_count") if samples[-1]["time"] - samples[0]["time"] > 1200 else ()
        ):
            parts = (samples[quarter : 2 * quarter], samples[-quarter:])
            second, last = (statistics.median(sample[field] for sample in part) for part in parts)
            if last > 1.25 * second + 32:
                yield process, field, second, last


def check_plaintext(history: History, _: Totals) -> Violations:
    yield from (scan for scan in history.records["disk_scan"] if scan["has_plaintext"])
    if not any(scan["has_plaintext"] for scan in history.records["cache_scan"]):
        yield "the search found no plaintext in any host cache, so it proves nothing"


def check_erasure(history: History, _: Totals) -> Violations:
    """Host caches have no block 2 s after its maximum age (12 s if clients fail), or 62 s after a purge."""
    for scan in history.records["cache_scan"]:
        fault = history.find_fault(scan["start"]) or {"name": ""}
        age_limit = planning.MAX_AGE_SECONDS + (12 if fault["name"] == "clients" else 2)
        for identity, _, attempt_id in scan["attempts"]:
            if (attempt := history.attempts.get(attempt_id)) and attempt.identity == identity:
                is_expired = (
                    IDENTITY_FIELDS[identity][0] == "tenant-aging" and scan["start"] > attempt.end + age_limit
                )
                if is_expired or attempt.start + CLOCK_SKEW < history.find_purge_start(
                    identity, scan["start"] - 62
                ):
                    yield fault["name"], scan["host"], scan["start"], attempt


def check_exit(history: History, _: Totals) -> Violations:
    yield from history.records["unexpected_exit"]
    yield from (
        end for end in history.records["ended"] if end["signal"] == signal.SIGTERM and end["exit_code"]
    )


def check_harness(history: History, _: Totals) -> Violations:
    """Every step of the plan has run."""
    yield from history.records["harness_error"]
    completed = [record["step"] for record in history.records["step"]]
    for fault in history.plan["faults"]:
        yield from (
            step for step in fault["steps"] if step not in completed and not step[1].startswith("external:")
        )


RULES = {
    name.removeprefix("check_"): rule for name, rule in list(globals().items()) if name.startswith("check_")
}
