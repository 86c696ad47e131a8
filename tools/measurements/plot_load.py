"""Draw p99 restore latency and prefix hit rate against offered load from `kvfence-bench compare --json`."""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import FormatStrFormatter, LogLocator, NullFormatter, PercentFormatter

MAX_P99_MS = 250
STYLES = {
    "kvfence": ("kvfence", "#0072b2", "o"),
    "memcached": ("memcached", "#e69f00", "s"),
    "redis": ("Redis", "#d55e00", "^"),
    "valkey": ("Valkey", "#cc79a7", "v"),
    "mooncake": ("Mooncake Store", "#009e73", "D"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="the JSON output of kvfence-bench compare")
    parser.add_argument("output", type=Path, help="the image to write, such as load.svg or load.png")
    arguments = parser.parse_args()
    comparison = json.loads(arguments.results.read_bytes())
    systems = comparison["systems"]
    curves = {name: systems[name]["curve"] for name in STYLES if systems.get(name, {}).get("curve")}
    if not curves:
        parser.error(f"{arguments.results} has no results of the measure 'curve'")

    figure = Figure(figsize=(8, 5.5), layout="constrained")
    latency_axes = figure.add_subplot(4, 1, (1, 3))
    hit_axes = figure.add_subplot(4, 1, 4, sharex=latency_axes)
    for name, points in curves.items():
        label, color, marker = STYLES[name]
        loads = [point["offered_gb_per_second"] for point in points]
        latencies = [point["report"]["restore_ms"]["p99"] for point in points]
        hit_rates = [point["report"]["prefix_hit_rate"] for point in points]
        latency_axes.plot(loads, latencies, color=color, marker=marker, markersize=4, label=label)
        hit_axes.plot(loads, hit_rates, color=color, marker=marker, markersize=4)
    if "roofline" in systems:
        roofline = systems["roofline"]["read"]["gb_per_second"]
        latency_axes.axvline(roofline, color="gray", linestyle="--", label="raw TCP with checksums")
    latency_axes.axhline(MAX_P99_MS, color="gray", linestyle=":", label=f"{MAX_P99_MS} ms")
    working_set = comparison["options"]["working_set"]
    title = f"{comparison['core_count']} cores, loopback, 2 MiB blocks, {working_set} of prompts"
    latency_axes.set(title=title, yscale="log", ylabel="p99 restore latency (ms)", xlim=(0, None))
    latency_axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    latency_axes.yaxis.set_minor_formatter(NullFormatter())
    latency_axes.yaxis.set_major_formatter(FormatStrFormatter("%g"))
    latency_axes.tick_params(labelbottom=False)
    latency_axes.legend(loc="upper left")
    hit_axes.set(xlabel="offered load (GB/s of requested blocks)", ylabel="prefix hit rate", ylim=(0, 1))
    hit_axes.yaxis.set_major_formatter(PercentFormatter(1))
    for axes in (latency_axes, hit_axes):
        axes.grid(alpha=0.25)
    figure.savefig(arguments.output, dpi=130)


if __name__ == "__main__":
    main()
