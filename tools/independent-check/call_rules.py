"""The rules for single calls, and the totals that the rules for the whole run need."""

import math
from collections import Counter, defaultdict
from typing import Any

from history import CLOCK_SKEW, IDENTITY_FIELDS, History
from plan import MAX_AGE_SECONDS, Record

DEADLINE_TOLERANCE = 0.05
# A node applies a changed file after about 0.5 s.
REVOCATION_DELAY = 1.5
# Prompts that are requested at least once a second, and so stay in memory.
POPULAR_PROMPT_COUNT = 30


class Totals:
    def __init__(self) -> None:
        self.violations: list[tuple[str, Any]] = []
        self.counts: Counter[str] = Counter()
        # By Unix second, and "expected", "hit", or the reason that ended a prefix.
        self.blocks: Counter[tuple[int, str]] = Counter()
        self.latencies: list[tuple[float, float]] = []
        self.late_calls: list[tuple[str, float, float, str]] = []
        self.epoch_uses: list[tuple[str, float]] = []
        self.popular_restores: list[tuple[int, float, float, int, str | None]] = []

    def merge(self, other: "Totals") -> None:
        for name, values in vars(self).items():
            values += getattr(other, name)


class CallChecker:
    def __init__(self, history: History, host: str, process: str) -> None:
        self.history, self.host, self.process, self.totals = history, host, process, Totals()
        self.stores: dict[tuple[int, int], int] = {}
        self.epoch_uses: dict[str, list[float]] = defaultdict(list)

    def report(self, rule: str, call: Record, **details: Any) -> None:
        summary = {key: value for key, value in call.items() if key != "spans"}
        self.totals.violations.append((rule, {"process": self.process} | details | summary))

    def check_call(self, call: Record) -> None:
        kind = call["kind"]
        if kind == "touched_buffer":
            self.report("buffer", call)
        self.totals.counts[f"records: {kind}"] += 1
        if "spans" not in call:
            return
        if kind == "store" and call["workload"] == "abort":
            self.stores[call["identity"], call["prompt"]] = call["attempt"]
        tenant = IDENTITY_FIELDS[call["identity"]][0]
        if any(
            index >= len(IDENTITY_FIELDS) or IDENTITY_FIELDS[index][0] != tenant
            for index in call["found_identities"]
        ):
            self.report("foreign_bytes", call)
        self.check_deadline(call)
        denial = self.find_denial(call)
        self.totals.counts[f"calls without permission: {denial}"] += denial is not None
        position, prefix, end_reason = call["first"], 0, None
        for count, (status, reason, epoch, source, attempt) in call["spans"]:
            self.totals.counts[f"blocks: {kind} {status} {reason}"] += count
            if denial and status in ("hit", "miss", "committed", "already_present", "in_progress"):
                self.report(denial, call, status=status)
            if status in ("hit", "committed"):
                self.check_epoch(call, epoch, status)
            elif epoch and call["start"] + call["duration"] > self.history.find_epoch_end(epoch):
                self.totals.counts[f"blocks of a removed epoch, {reason}"] += count
            if status == "hit" and kind == "restore":
                self.totals.counts[f"hits from {source}"] += count
                self.totals.counts[f"hits of {IDENTITY_FIELDS[call['identity']]}"] += count
                self.check_hit(call, attempt, range(position, position + count), epoch)
            elif status == "hit" and (call["identity"], call["prompt"]) in self.stores:
                self.check_hit(
                    call,
                    self.stores[call["identity"], call["prompt"]],
                    range(position, position + count),
                    epoch,
                )
            if status == "hit" and end_reason is None:
                prefix += count
            else:
                end_reason = end_reason or reason
            position += count
        if position - call["first"] != call["block_count"] or (kind != "store" and prefix != call["prefix"]):
            self.report("outcome", call)
        if kind == "restore":
            self.add_restore(call, end_reason)

    def find_denial(self, call: Record) -> str | None:
        history, token, start = self.history, call["token"], call["start"] - CLOCK_SKEW
        if token == "reader" and (
            call["kind"] == "store" or IDENTITY_FIELDS[call["identity"]][0] != "tenant-second"
        ):
            return "token_rights"
        if token == "expiring" and start > history.plan["expiry"]:
            return "token_expiry"
        revocations = history.records["revocation"]
        if token == "revoked" and revocations and start > revocations[-1]["time"] + REVOCATION_DELAY:
            return "token_revocation"
        return None

    def check_deadline(self, call: Record) -> None:
        overrun = call["duration"] - call["timeout"]
        self.totals.counts["calls that reached their deadline"] += overrun >= 0
        self.totals.counts["queued calls of over 15 s"] += (
            call["workload"] == "queued" and call["duration"] > 15
        )
        if overrun <= DEADLINE_TOLERANCE:
            return
        deadline, end = call["start"] + call["timeout"], call["start"] + call["duration"]
        pauses = self.history.pauses[self.process]
        delays = {
            "injected pause": sum(max(0, min(end, stop) - max(deadline, start)) for start, stop in pauses),
            "stalled core": self.history.measure_stall(self.host, deadline, end),
            "run queue": call["run_delay"],
        }
        cause = next((name for name, delay in delays.items() if overrun - delay <= DEADLINE_TOLERANCE), None)
        self.totals.late_calls.append((cause or "unexplained", overrun, call["start"], self.host))
        if cause is None:
            self.report("deadline", call, delays=delays)

    def check_epoch(self, call: Record, epoch: str, status: str) -> None:
        # A request that is sent to a stopped node cannot be answered before the node resumes.
        earliest = call["start"]
        for start, stop in self.history.pauses[epoch.partition("/")[0]]:
            if start + CLOCK_SKEW < earliest < stop:
                earliest = stop
                self.totals.counts["spans that were accepted after a pause of their node"] += 1
        if earliest - CLOCK_SKEW > call["start"] + call["duration"]:
            self.report("stopped_node", call, epoch=epoch, status=status)
        if earliest - CLOCK_SKEW > self.history.find_epoch_end(epoch):
            self.report("removed_epoch", call, epoch=epoch, status=status)
        self.epoch_uses[epoch][1:] = [earliest]

    def check_hit(self, call: Record, attempt_id: int | None, positions: range, epoch: str) -> None:
        attempt = self.history.attempts.get(attempt_id)
        if attempt is None or attempt.identity != call["identity"]:
            return self.report("exact_bytes", call, positions=str(positions), epoch=epoch)
        details = {"writer": attempt._asdict(), "positions": str(positions), "epoch": epoch}
        is_premature = attempt.start - CLOCK_SKEW > call["start"] + call["duration"]
        if is_premature or not all(map(attempt.may_be_committed, positions)):
            self.report("committed", call, **details)
        if attempt.end == math.inf:
            self.totals.counts["hits of a killed writer"] += len(positions)
        if attempt.start + CLOCK_SKEW < self.history.find_purge_start(call["identity"], call["start"]):
            self.report("purge", call, **details)
        is_aging = IDENTITY_FIELDS[call["identity"]][0] == "tenant-aging"
        if is_aging and call["start"] - CLOCK_SKEW > attempt.end + MAX_AGE_SECONDS:
            self.report("maximum_age", call, **details)

    def add_restore(self, call: Record, end_reason: str | None) -> None:
        totals, workload, second = self.totals, call["workload"], int(call["start"])
        if workload == "revisit":
            totals.blocks[second, "revisit expected"] += call["block_count"]
            totals.blocks[second, "revisit hit"] += call["prefix"]
        if workload != "main":
            return
        # The tail is new, so only the prompt can hit.
        expected = call["prompt_blocks"]
        totals.blocks[second, "expected"] += expected
        totals.blocks[second, "hit"] += min(expected, call["prefix"])
        totals.latencies.append((call["start"], call["duration"]))
        if call["prefix"] < expected:
            totals.blocks[second, end_reason] += expected - call["prefix"]
        if call["identity"] == 0 and call["prompt"] < POPULAR_PROMPT_COUNT:
            end, reason = call["start"] + call["duration"], end_reason if call["prefix"] < expected else None
            totals.popular_restores.append((call["prompt"], call["start"], end, call["prefix"], reason))

    def finish(self) -> Totals:
        self.totals.epoch_uses = [(epoch, time) for epoch, times in self.epoch_uses.items() for time in times]
        return self.totals
