"""Offer steps of load to 48 nodes on one core, and print the prefix blocks a second of each step."""

import argparse
import json
import os
import random
import statistics
import tempfile
from collections.abc import Iterator, Sequence

from local_cluster import format_reasons, run_replay
from pinned_cluster import start_pinned_cluster

PROMPT_COUNT = 500
MEAN_PROMPT_BLOCKS = 80
BLOCK_BYTES = 4096
# The clients connect, and then store each prompt.
PREFILL_START_SECONDS, PREFILL_END_SECONDS = 6, 10
STEP_SECONDS = 5
# A step's goodput excludes its first seconds.
SETTLING_SECONDS = 2


def generate_arrivals(rates: Sequence[float]) -> Iterator[tuple[float, int]]:
    """Yield the time and the prompt of each request."""
    # The first request is the origin of a trace's times.
    yield 0, 0
    prefill_interval = (PREFILL_END_SECONDS - 1 - PREFILL_START_SECONDS) / PROMPT_COUNT
    for prompt in range(PROMPT_COUNT):
        yield PREFILL_START_SECONDS + prompt * prefill_interval, prompt
    for step_index, rate in enumerate(rates):
        now = float(PREFILL_END_SECONDS + step_index * STEP_SECONDS)
        end = now + STEP_SECONDS
        while (now := now + random.expovariate(rate / MEAN_PROMPT_BLOCKS)) < end:
            yield now, random.randrange(PROMPT_COUNT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rates", type=float, nargs="+", help="block lookups per second of each step")
    parser.add_argument("--clients", type=int, default=800)
    options = parser.parse_args()
    node_core, *client_cores = map(str, sorted(os.sched_getaffinity(0)))
    with (
        start_pinned_cluster(48, "16MiB", [node_core]) as nodes,
        tempfile.NamedTemporaryFile("w") as trace,
    ):
        for seconds, prompt in generate_arrivals(options.rates):
            request = {"time_ms": 1000 * seconds, "client": random.randrange(options.clients)}
            identity = {"tenant": "acme", "model_version": "m", "layout": "l"}
            segments = [[prompt, 256 * (32 + 59 * prompt % 97)]]
            print(json.dumps(request | identity | {"segments": segments}), file=trace)
        trace.flush()
        flags = [f"--trace={trace.name}", f"--block-bytes={BLOCK_BYTES}", f"--processes={len(client_cores)}"]
        flags += ["--threads=1", "--buffer-memory=4GiB", "--warmup=0"]
        report = run_replay(nodes, flags, ",".join(client_cores))
    for step_index, rate in enumerate(options.rates):
        step = report["timeline"][PREFILL_END_SECONDS + step_index * STEP_SECONDS :][:STEP_SECONDS]
        goodput = statistics.mean(entry["read_gb_per_second"] for entry in step[SETTLING_SECONDS:])
        hit_rates = " ".join(f"{entry['prefix_hit_rate']:.2f}" for entry in step)
        print(f"{rate:.0f}/s: {goodput * 1e9 / BLOCK_BYTES:.0f} blocks/s, hit rate {hit_rates}")
    print(f"{report['deadline_violations']} late; {format_reasons(report)}")


if __name__ == "__main__":
    main()
