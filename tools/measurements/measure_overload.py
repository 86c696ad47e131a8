"""Offer rising load to a cluster that is pinned to a few cores, then drop the load and time the recovery."""

import argparse
import json
import os
import random
import statistics
import tempfile

from local_cluster import Json, read_peak_resident_bytes, run_replay, start_cluster

NODE_BYTES = 384 << 20
PROMPT_COUNT = 40
INTERVAL_SECONDS = 0.25
WARMUP_SECONDS = 2


def write_trace(path: str, phases: list[tuple[float, float]], client_count: int) -> None:
    """Write the `tellwick` mix, with a (seconds, lookups per second) pair for each phase."""
    weights = [1 / rank for rank in range(1, PROMPT_COUNT + 1)]
    lengths = [32 + 59 * prompt % 97 for prompt in range(PROMPT_COUNT)]
    tail_blocks = 12
    mean_blocks = sum(map(lambda w, n: w * n, weights, lengths)) / sum(weights) + tail_blocks
    now = end = 0.0
    with open(path, "w") as trace:
        for seconds, rate in phases:
            end += seconds
            while (now := now + random.expovariate(rate / mean_blocks)) < end:
                prompt = random.choices(range(PROMPT_COUNT), weights)[0]
                segments = [[prompt, 256 * lengths[prompt]], [random.getrandbits(48), 256 * tail_blocks]]
                request = {"time_ms": 1000 * now, "client": random.randrange(client_count)}
                identity = {"tenant": "acme", "model_version": "m", "layout": "l"}
                print(json.dumps(request | identity | {"segments": segments}), file=trace)


def print_report(label: str, report: Json, seconds: float) -> None:
    """Print the goodput of the steady state, which excludes the arrivals of the last deadline."""
    steady = [entry for entry in report["timeline"] if WARMUP_SECONDS <= entry["start_seconds"] < seconds - 1]
    goodput = statistics.mean(entry["read_gb_per_second"] for entry in steady)
    print(
        f"{label}: {goodput:.2f} GB/s read, {report['write_gb_per_second']:.2f} written;"
        f" hit rate {report['prefix_hit_rate']:.2f}; writes accepted {report['write_success_rate']:.2f};"
        f" p50 {report['restore_ms']['p50']:.0f} ms, p99 {report['restore_ms']['p99']:.0f} ms;"
        f" buffer wait p99 {report['buffer_wait_ms']['p99']:.0f} ms;"
        f" {report['deadline_violations']} deadline violations"
    )
    print("   ", report["restore_reasons"], report["store_reasons"], flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rates", type=float, nargs="+", help="block lookups per second of each step")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--cores", type=int, default=1, help="cores that all nodes share")
    parser.add_argument("--clients", type=int, default=100)
    parser.add_argument("--connections", type=int, default=1, help="from each client to each node")
    parser.add_argument("--block-bytes", default="64KiB")
    parser.add_argument("--seconds", type=float, default=8, help="length of each step, more than 3")
    parser.add_argument("--recovery-rate", type=float, help="rate that follows a repetition of the last step")
    arguments = parser.parse_args()
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    node_cores, client_cores = ",".join(cores[: arguments.cores]), ",".join(cores[arguments.cores :])
    flags = [f"--nodes={arguments.nodes}", f"--memory={NODE_BYTES}"]
    with start_cluster(flags, node_cores) as nodes, tempfile.NamedTemporaryFile() as trace:

        def run_phases(phases: list[tuple[float, float]]) -> Json:
            write_trace(trace.name, phases, arguments.clients)
            flags = [f"--trace={trace.name}", f"--block-bytes={arguments.block_bytes}", "--warmup=30%"]
            flags += [f"--interval={INTERVAL_SECONDS}s", "--buffer-memory=5GiB"]
            flags += [f"--connections={arguments.connections}"]
            return run_replay(nodes, flags, client_cores)

        run_phases([(1.5, min(arguments.rates))])
        for rate in arguments.rates:
            print_report(f"{rate:.0f} lookups/s", run_phases([(arguments.seconds, rate)]), arguments.seconds)
        if arguments.recovery_rate:
            report = run_phases([(2, arguments.rates[-1]), (2.5, arguments.recovery_rate)])
            for entry in report["timeline"][round(1.5 / INTERVAL_SECONDS) :]:
                print(
                    f"{entry['start_seconds'] - 2:+.2f} s: p99 {entry['restore_ms']['p99']:.0f} ms,"
                    f" hit rate {entry['prefix_hit_rate']:.2f},"
                    f" writes accepted {entry['write_success_rate']:.2f}"
                )
        peak_bytes = max(read_peak_resident_bytes(node["pid"]) for node in nodes)
        print(f"peak node memory beyond the arena: {(peak_bytes - NODE_BYTES) / 2**20:.0f} MiB")


if __name__ == "__main__":
    main()
