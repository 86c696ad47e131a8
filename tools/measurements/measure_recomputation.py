"""Run `kvfence-bench links` once for each fault and once without, all at the same time.

A fault's recomputation is its compute time beyond that of the run without a fault, from the fault's start.
Unknown flags go to `links`.
"""

import argparse
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

from local_cluster import BENCH, Json

LINKS_FLAGS = ["--systems=kvfence", "--loads", "--no-search", "--compute-time-per-block=12ms", "--fill-nodes"]
LINKS_FLAGS += ["--process-per-host", "--buffer-memory=1GiB", "--reference=skip", "--json"]


def run_links(flags: list[str]) -> Json:
    """Return the only run's result. `links` also prints it after a wrong hit or a late call."""
    process = subprocess.run([BENCH, "links", *LINKS_FLAGS, *flags], capture_output=True, check=False)
    if not process.stdout:
        raise RuntimeError(f"links {flags} failed: {process.stderr.decode()}")
    run: Json = json.loads(process.stdout)["runs"][0]
    return run


def format_effect(timeline: Json, reference: Json) -> str:
    (fault,) = timeline["faults"]
    pairs = list(zip(timeline["seconds"], reference["seconds"], strict=True))[fault["start_seconds"] :]
    costs = [second["compute_seconds"] - usual["compute_seconds"] for second, usual in pairs]
    restarts = "".join(f" {seconds:.0f}" for seconds in fault["restart_seconds"])
    return (
        f"{fault['name']}: {sum(costs):.0f} GPU s ({sum(costs[:10]):.0f} in the first 10 s,"
        f" {sum(costs[-20:]):.0f} in the last 20 s){restarts and ', restarts in s:' + restarts}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--fault", action="append", required=True)
    options, flags = parser.parse_known_args()
    run_flags = [flags, *([*flags, f"--fault={fault}"] for fault in options.fault)]
    with ThreadPoolExecutor(len(run_flags)) as executor:
        runs = list(executor.map(run_links, run_flags))
    reference = runs[0]["timeline"]
    phase = reference["phases"][0]
    print(f"CPU use at most {max(reference['cpu_use']):.2f}; hit rate {phase['prefix_hit_rate']:.4f}")
    for run in runs:
        timeline = run["timeline"]
        print(
            format_effect(timeline, reference) if timeline["faults"] else "no fault",
            f"p99 {timeline['phases'][-1]['restore_ms']['p99']:.0f} ms",
            f"{run['wrong_hits']} wrong, {run['deadline_violations']} late",
            sep="; ",
        )


if __name__ == "__main__":
    main()
