"""Shows where the time of each machine goes during a run on several machines.

Start `record > ROLE-INDEX.jsonl` on each machine before the run, and end it with SIGTERM. `summarize` then
prints each role's median, 90th percentile and maximum over its machines, for the given part of the run.
The machines' clocks must agree.
"""

import argparse
import collections
import contextlib
import itertools
import json
import os
import time
from pathlib import Path

Counters = dict[str, float]

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SAMPLE_INTERVAL_SECONDS = 0.5
SECTOR_BYTES = 512


def read_counters(interface: str, program_names: list[str]) -> Counters:
    """Returns totals whose rates are cores, GB/s or events a second."""
    tick_rate = os.sysconf("SC_CLK_TCK")
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {
        f"cores {state}": int(count) / tick_rate for state, count in zip(CPU_STATES, ticks, strict=False)
    }
    counters |= {f"cores in {name}": 0.0 for name in program_names}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            name, _, fields = path.read_text().partition("(")[2].rpartition(")")
            if name in program_names:
                counters[f"cores in {name}"] += sum(map(int, fields.split()[11:13])) / tick_rate
    for direction, name in (("rx", "received"), ("tx", "sent")):
        byte_count = int(Path(f"/sys/class/net/{interface}/statistics/{direction}_bytes").read_text())
        counters[f"GB/s {name}"] = byte_count / 1e9
    disks = [path.read_text().split() for path in Path("/sys/block").glob("*/stat")]
    counters["GB/s on disk"] = sum(int(disk[2]) + int(disk[6]) for disk in disks) * SECTOR_BYTES / 1e9
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")
    )
    for name, field in (("segments/s received", "InSegs"), ("retransmissions/s", "RetransSegs")):
        counters[name] = int(values[names.index(field)])
    return counters | {"time": time.time()}


def record_samples(arguments: argparse.Namespace) -> None:
    while True:
        print(json.dumps(read_counters(arguments.interface, arguments.programs)), flush=True)
        time.sleep(SAMPLE_INTERVAL_SECONDS)


def compute_rates(path: Path, start_time: float, end_time: float) -> Counters:
    samples: list[Counters] = [json.loads(line) for line in path.read_text().splitlines()]
    samples = [sample for sample in samples if start_time <= sample["time"] <= end_time]
    if len(samples) < 2:
        raise SystemExit(f"{path} has {len(samples)} samples between --start and --end; expected at least 2")
    seconds = samples[-1]["time"] - samples[0]["time"]
    # A program's total falls when one of its processes exits.
    return {
        name: sum(max(later[name] - earlier[name], 0) for earlier, later in itertools.pairwise(samples))
        / seconds
        for name in samples[0]
        if name != "time"
    }


def print_summary(arguments: argparse.Namespace) -> None:
    roles: dict[str, dict[str, Counters]] = collections.defaultdict(dict)
    for path in arguments.files:
        roles[path.stem.partition("-")[0]][path.stem] = compute_rates(path, arguments.start, arguments.end)
    for role, machines in roles.items():
        print(f"{f'{len(machines)} x {role}':<26}{'mean':>9}{'median':>9}{'90%':>9}{'maximum':>9}")
        for name in next(iter(machines.values())):
            rates = sorted((machine_rates[name], machine) for machine, machine_rates in machines.items())
            figures = [rates[int(quantile * (len(rates) - 1))][0] for quantile in (0.5, 0.9, 1)]
            mean = sum(rate for rate, _ in rates) / len(rates)
            if figures[-1] > 0:
                print(f"  {name:<24}" + "".join(f" {rate:8.3f}" for rate in (mean, *figures)), rates[-1][1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    record = commands.add_parser("record", help="print this machine's counters twice a second")
    record.add_argument("--interface", required=True, help="network interface that carries the blocks")
    record.add_argument(
        "--programs", nargs="+", default=["kvfence", "kvfence-bench"], help="names of the processes to time"
    )
    record.set_defaults(run=record_samples)
    summarize = commands.add_parser("summarize", help="print the rates of recorded machines")
    summarize.add_argument("--start", type=float, required=True, help="Unix time")
    summarize.add_argument("--end", type=float, required=True, help="Unix time")
    summarize.add_argument("files", type=Path, nargs="+")
    summarize.set_defaults(run=print_summary)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
