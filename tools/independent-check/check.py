"""Checks the records of all hosts against the promises. The exit code is 1 after a violation."""

import argparse
import json
import math
import multiprocessing
import statistics
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

from call_rules import CallChecker, Totals
from doctor import doctor_calls, doctor_run
from history import History, read_attempts, read_records
from run_rules import (
    RECOVERY_WINDOW_SECONDS,
    RULES,
    compute_hit_rate,
    list_removal_times,
    list_second_rings,
    sum_blocks,
)

GPU_SECONDS_PER_BLOCK = 0.012
# Set before the workers are forked, which inherit it.
history: History


def check_file(path: Path) -> Totals:
    checker = CallChecker(history, *path.name.split(".")[1:3])
    for call in read_records(path):
        if call.get("start", 0) + call.get("duration", 0) < history.plan["end"] + 2:
            checker.check_call(call)
    return checker.finish()


def print_faults(totals: Totals) -> None:
    """Recomputation counts the missed blocks of prompts and revisits, beyond the first fault's rate."""
    print(
        "| Fault | Seconds | Hit rate | Lowest 2 s | Last 8 s | Revisits | GPU s | p99 ms |",
        "Purges | Epochs ended | Missed blocks |",
    )
    usual_rate, departures = None, list(history.list_departures())
    reasons = {name for _, name in totals.blocks if name.split()[-1] not in ("expected", "hit")}
    for fault in history.plan["faults"]:
        start, end = fault["start"], fault["end"]
        misses = Counter({reason: sum_blocks(totals, reason, start, end) for reason in reasons})
        missed = (
            misses.total()
            + sum_blocks(totals, "revisit expected", start, end)
            - sum_blocks(totals, "revisit hit", start, end)
        )
        usual_rate = missed / (end - start) if usual_rate is None else usual_rate
        latencies = sorted(duration for began, duration in totals.latencies if start <= began < end) or [
            math.nan
        ]
        cells = [
            fault["name"],
            end - start,
            f"{compute_hit_rate(totals, start, end):.3f}",
            f"{min(compute_hit_rate(totals, second, second + 2) for second in range(start, end - 1)):.2f}",
            f"{compute_hit_rate(totals, end - RECOVERY_WINDOW_SECONDS, end):.3f}",
            f"{compute_hit_rate(totals, start, end, 'revisit '):.3f}",
            round((missed - usual_rate * (end - start)) * GPU_SECONDS_PER_BLOCK),
            round(latencies[len(latencies) * 99 // 100] * 1000, 1),
            sum(
                start <= purge["time"] < end and not purge["exit_code"] for purge in history.records["purge"]
            ),
            sum(start <= departure[0] < end for departure in departures),
            ", ".join(f"{reason} {count}" for reason, count in misses.most_common(3) if count),
        ]
        print("|", " | ".join(map(str, cells)), "|")


def print_evidence(totals: Totals) -> None:
    records = history.records
    print(*(f"{name}: {count}" for name, count in sorted(totals.counts.items()) if count), sep="\n")
    for cause in {call[0] for call in totals.late_calls}:
        overruns = [call[1] for call in totals.late_calls if call[0] == cause]
        print(f"late calls, {cause}: {len(overruns)}, at most {max(overruns):.3f} s after the deadline")
    stalls = [stall["time"] - stall["start"] for stall in records["stall"]]
    print(f"stalls of a core over 50 ms: {sum(stall > 0.05 for stall in stalls)}")
    print(f"longest stall: {max(stalls, default=0):.3f} s")
    print("purges by exit code:", dict(Counter(purge["exit_code"] for purge in records["purge"])))
    durations = sorted(round(purge["time"] - purge["start"]) for purge in records["purge"]) or [0]
    print(f"purge seconds: median {statistics.median(durations)}, longest {durations[-12:]}")
    print("removal times:", list(list_removal_times(history)))
    print("second rings:", list(list_second_rings(history, totals)))
    print("most lost members:", max(len(ring["lost"]) for ring in records["ring"]))
    print("disk scans:", len(records["disk_scan"]))
    print("scanned MiB with data:", sum(scan["written_mib"] for scan in records["disk_scan"]))
    for kind in ("cache", "engine"):
        samples = [sample for sample in records["sample"] if sample["process"].startswith(kind)]
        print(
            f"largest of {kind}:",
            {key: max(sample[key] for sample in samples) for key in ("resident_mib", "descriptor_count")},
        )
    maxima: dict[str, dict[tuple[str, int], float]] = defaultdict(dict)
    for record in records["metrics"]:
        for name, value in record["values"]:
            maxima[name][record["process"], record["pid"]] = float(value)
    print(*(f"{name}: {sum(values.values()):.0f}" for name, values in sorted(maxima.items())), sep="\n")


def main() -> None:
    global history
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path)
    parser.add_argument("record_directory", type=Path, help="has the .jsonl files of all hosts")
    parser.add_argument(
        "--until", type=float, default=time.time(), help="checks only the faults before this Unix time"
    )
    parser.add_argument(
        "--doctor", action="store_true", help="also requires that each rule finds a planted violation"
    )
    arguments = parser.parse_args()
    plan = json.loads(arguments.plan.read_text())
    plan["faults"] = [fault for fault in plan["faults"] if fault["end"] <= arguments.until]
    plan["end"] = plan["faults"][-1]["end"]
    paths, context = (
        sorted(arguments.record_directory.glob("calls.*.jsonl")),
        multiprocessing.get_context("fork"),
    )
    with context.Pool() as pool:
        attempts = {key: value for part in pool.imap(read_attempts, paths) for key, value in part.items()}
    records = [
        record for path in arguments.record_directory.glob("host-*.jsonl") for record in read_records(path)
    ]
    history, totals = History(plan, records, attempts), Totals()
    with context.Pool() as pool:
        for part in pool.imap(check_file, paths):
            totals.merge(part)
    print_faults(totals)
    print_evidence(totals)

    violations = defaultdict(list)
    for rule, details in totals.violations:
        violations[rule].append(details)
    violations |= {name: list(rule(history, totals)) for name, rule in RULES.items()}
    if arguments.doctor:
        calls = read_records(next(path for path in paths if ".engine-" in path.name), "restore")
        start = plan["faults"][0]["start"]
        call = next(
            call for call in calls if call["identity"] == 0 and call["prefix"] and call["start"] > start
        )
        results = [*doctor_calls(history, call), *doctor_run(history, totals)]
        print(f"planted violations found: {sum(is_found for _, is_found in results)} of {len(results)}")
        violations["undetected"] = [rule for rule, is_found in results if not is_found]
    for rule, items in violations.items():
        if items:
            print(
                f"VIOLATION of {rule}: {len(items)}",
                *(f"  {str(item)[:700]}" for item in items[:6]),
                sep="\n",
            )
    print("FAILED" if any(violations.values()) else "PASSED")
    sys.exit(any(violations.values()))


if __name__ == "__main__":
    main()
