"""Draw restore latency and prefix hit rate over time from `kvfence-bench replay --json`."""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import PercentFormatter


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="the JSON output of kvfence-bench replay")
    parser.add_argument("output", type=Path, help="the image to write, such as timeline.svg")
    parser.add_argument("--fault", nargs=2, type=float, metavar=("START", "END"), help="seconds to shade")
    parser.add_argument("--fault-label", default="one node paused")
    parser.add_argument("--title", default="")
    arguments = parser.parse_args()
    timeline = json.loads(arguments.report.read_bytes())["timeline"]
    intervals = [interval for interval in timeline if interval["requests"]]
    if not intervals:
        parser.error(f"{arguments.report} has an empty timeline")

    figure = Figure(figsize=(8, 4.5), layout="constrained")
    latency_axes = figure.add_subplot(2, 1, 1)
    hit_axes = figure.add_subplot(2, 1, 2, sharex=latency_axes)
    times = [interval["start_seconds"] for interval in intervals]
    for name, color in (("max", "#bbbbbb"), ("p99", "#0072b2"), ("p50", "#009e73")):
        latencies = [interval["restore_ms"][name] for interval in intervals]
        latency_axes.step(times, latencies, where="post", color=color, label=name)
    hit_axes.step(
        times, [interval["prefix_hit_rate"] for interval in intervals], where="post", color="#0072b2"
    )
    for axes in (latency_axes, hit_axes):
        axes.grid(alpha=0.25)
        if arguments.fault:
            axes.axvspan(*arguments.fault, color="#e69f00", alpha=0.15, label=arguments.fault_label)
    latency_axes.set(title=arguments.title, ylabel="restore latency (ms)", ylim=(0, None))
    latency_axes.tick_params(labelbottom=False)
    figure.legend(*latency_axes.get_legend_handles_labels(), loc="outside lower center", ncols=4)
    hit_axes.set(xlabel="scheduled arrival (s)", ylabel="prefix hit rate", ylim=(0, 1))
    hit_axes.yaxis.set_major_formatter(PercentFormatter(1))
    figure.savefig(arguments.output, dpi=130)


if __name__ == "__main__":
    main()
