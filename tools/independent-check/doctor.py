"""Plants one violation of each rule in a copy of a real record, and reports whether the rule finds it."""

import copy
import signal
from collections.abc import Iterator
from typing import Any

from call_rules import CallChecker, Totals
from history import History
from plan import IDENTITIES, Record
from run_rules import RULES


def create_history(history: History, *additions: Record) -> History:
    records = [record for group in history.records.values() for record in group]
    return History(history.plan, [*records, *additions], history.attempts)


def doctor_calls(history: History, call: Record) -> Iterator[tuple[str, bool]]:
    """`call` is a restore without a violation that begins with a hit."""
    start, (_, _, epoch, _, attempt_id) = call["start"], call["spans"][0][1]
    attempt, aging = history.attempts[attempt_id], list(IDENTITIES).index("aging")
    name, ring = (
        epoch.partition("/")[0],
        [ring for ring in history.records["ring"] if ring["time"] < start][-1],
    )
    stop = {"kind": "signal", "process": name, "signal": signal.SIGSTOP, "time": start - 1}
    resume = stop | {"signal": signal.SIGCONT, "time": start + 20, "before": start + 20}
    removal = ring | {"members": {}, "time": start + 7}
    purge = {"kind": "purge", "tenant": "tenant-main", "version": None, "exit_code": 0}
    wrong_bytes = copy.deepcopy(call["spans"])
    wrong_bytes[0][1][4] = None
    # The rule, changes of the call, changes of the attempt, and additional records.
    cases: list[tuple[str, Record, Record, list[Record]]] = [
        ("exact_bytes", {"spans": wrong_bytes}, {}, []),
        ("exact_bytes", {}, {"identity": list(IDENTITIES).index("main-v2")}, []),
        ("committed", {}, {"statuses": "-" * len(attempt.statuses)}, []),
        ("committed", {}, {"start": start + 5}, []),
        ("removed_epoch", {}, {}, [removal | {"time": start - 0.2}]),
        ("removed_epoch", {"duration": 21, "timeout": 30}, {}, [stop, removal, resume]),
        ("stopped_node", {}, {}, [stop, resume]),
        ("purge", {}, {"start": start - 10}, [purge | {"start": start - 9, "time": start - 0.2}]),
        ("maximum_age", {"identity": aging}, {"identity": aging, "end": start - 30.2}, []),
        ("deadline", {"duration": call["timeout"] + 0.051, "run_delay": 0}, {}, []),
        ("buffer", {"kind": "touched_buffer"}, {}, []),
        ("foreign_bytes", {"found_identities": [aging]}, {}, []),
        ("token_rights", {"token": "reader"}, {}, []),
        ("token_expiry", {"token": "expiring", "start": history.plan["expiry"] + 0.2}, {}, []),
        (
            "token_revocation",
            {"token": "revoked", "start": 1e10},
            {},
            [{"kind": "revocation", "time": start}],
        ),
        ("outcome", {"prefix": call["prefix"] + 1}, {}, []),
    ]
    for rule, call_changes, attempt_changes, additions in cases:
        history.attempts[attempt_id] = attempt._replace(**attempt_changes)
        checker = CallChecker(create_history(history, *additions), "doctored", "doctored")
        checker.check_call(call | call_changes)
        history.attempts[attempt_id] = attempt
        yield rule, any(violation[0] == rule for violation in checker.totals.violations)


def doctor_run(history: History, totals: Totals) -> Iterator[tuple[str, bool]]:
    fault, end = history.plan["faults"][0], history.plan["end"]
    time, epoch = fault["start"] + 1, totals.epoch_uses[0][0]
    ring = [ring for ring in history.records["ring"] if ring["time"] < time][-1]
    sample = {"kind": "sample", "process": "cache-0", "pid": 0, "resident_mib": 100, "descriptor_count": 9}
    purge = {"kind": "purge", "tenant": "tenant-main", "version": None, "exit_code": 0, "start": time + 1}
    kill = {"kind": "signal", "process": "cache-0", "signal": signal.SIGKILL}
    attempt_id, attempt = next(iter(history.attempts.items()))
    scan = {
        "kind": "cache_scan",
        "host": "",
        "time": end + 99,
        "start": end + 99,
        "bytes": 0,
        "has_plaintext": True,
    }
    purges = history.records["purge"]
    # The rule, additional records, and additions to the totals.
    cases: list[tuple[str, list[Record], dict[str, Any]]] = [
        ("hit_rate", [], {"blocks": {(time, "expected"): 10**9}}),
        ("recovery", [], {"blocks": {(fault["end"] - 1, "expected"): 10**9}}),
        (
            "false_miss",
            [],
            {"popular_restores": [(-1, time, time, 9, None), (-1, time + 1, 0, 8, "not_found")]},
        ),
        ("unique_epoch", [], {"epoch_uses": [(f"other-{epoch}", time), (f"another-{epoch}", time)]}),
        ("kept_epoch", [ring | {"members": {}, "time": time}], {}),
        ("removal_time", [kill | {"time": item["start"]} for item in history.plan["faults"]], {}),
        (
            "second_ring",
            [purge | {"time": time + 2}],
            {"epoch_uses": [("a/0-0-0", time), ("a/0-0-0", time + 3)]},
        ),
        ("resources", [sample | {"time": time, "descriptor_count": 2001}], {}),
        ("growth", [sample | {"time": 200 * index, "resident_mib": 20 * index} for index in range(8)], {}),
        ("plaintext", [{"kind": "disk_scan", "time": time, "has_plaintext": True}], {}),
        (
            "erasure",
            [purge | {"time": time + 2}, scan | {"attempts": [(attempt.identity, 0, attempt_id)]}],
            {},
        ),
        ("exit", [{"kind": "unexpected_exit", "time": time}], {}),
        ("harness", [{"kind": "harness_error", "time": time}], {}),
    ]
    for rule, additions, total_additions in cases:
        doctored = Totals()
        vars(doctored).update(copy.deepcopy(total_additions))
        doctored.blocks = type(totals.blocks)(doctored.blocks)
        doctored.merge(totals)
        counts = [
            len(list(RULES[rule](*record)))
            for record in [(history, totals), (create_history(history, *additions), doctored)]
        ]
        yield rule, counts[1] > counts[0]
    failing = create_history(history)
    failing.records["purge"] = [purge | {"exit_code": 1} for purge in purges]
    yield "purge_progress", any(RULES["purge_progress"](failing, totals))
