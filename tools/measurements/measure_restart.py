"""Start all clients of a large cluster under their full load, and print the hit rate over time.

Each core stands for one machine: it runs nodes with consecutive names, or processes of clients.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Sequence
from pathlib import Path

from local_cluster import BENCH, Json, format_reasons, format_seeds, pin_command, read_cpu_seconds
from pinned_cluster import start_pinned_cluster

# Their connections to 480 nodes fit a limit of 20,000 descriptors.
CLIENTS_PER_PROCESS = 40
# The paused nodes are removed from the ring, and then join it together.
PAUSE_START_SECONDS, PAUSE_SECONDS = 18, 12


def parse_cores(text: str) -> list[str]:
    first, _, last = text.partition("-")
    return [str(core) for core in range(int(first), int(last or first) + 1)]


def pause_processes(pids: Sequence[int]) -> None:
    for delay_seconds, signal_number in [
        (PAUSE_START_SECONDS, signal.SIGSTOP),
        (PAUSE_SECONDS, signal.SIGCONT),
    ]:
        time.sleep(delay_seconds)
        for pid in pids:
            os.kill(pid, signal_number)


def run_clients(options: argparse.Namespace, flags: Sequence[str], directory: Path) -> Json:
    """Return the merged report of the processes whose clients got a ring."""
    process_count, processes = options.clients // CLIENTS_PER_PROCESS, []
    for index in range(process_count):
        command = [
            *(BENCH, "replay", *flags, "--request-seed=2", f"--clients={options.clients}"),
            *(f"--rate={options.rate}", f"--duration={options.seconds}s", f"--shard={index}/{process_count}"),
            *("--processes=1", "--host-cache=32MiB", f"--host-cache-directory={directory}/cache-{index}"),
        ]
        core = options.client_cores[index % len(options.client_cores)]
        (directory / f"cache-{index}").mkdir(mode=0o700)
        with (directory / f"{index}.json").open("w") as output_file:
            processes.append(subprocess.Popen(pin_command(core, command), stdout=output_file))
        time.sleep(options.start_seconds / process_count)
    for process in processes:
        process.wait()
    paths = [path for path in directory.glob("*.json") if path.stat().st_size > 0]
    output = subprocess.run([BENCH, "merge", "--json", *paths], stdout=subprocess.PIPE, check=False).stdout
    report: Json = json.loads(output)
    return report | {"failed_processes": process_count - len(paths)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=480)
    parser.add_argument("--memory", default="8MiB", help="of each node")
    parser.add_argument("--clients", type=int, default=400)
    parser.add_argument("--prompts", type=int, default=1000)
    parser.add_argument("--rate", type=int, default=30_000, help="lookups a second")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--start-seconds", type=float, default=2, help="time in which the clients start")
    parser.add_argument("--node-cores", type=parse_cores, default="0-3")
    parser.add_argument("--client-cores", type=parse_cores, default="4-7")
    parser.add_argument("--paused-nodes", type=int, default=0, help="nodes that pause from 18 to 30 s")
    options = parser.parse_args()
    with (
        start_pinned_cluster(options.nodes, options.memory, options.node_cores) as nodes,
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
    ):
        pids, seeds_flag = [node["pid"] for node in nodes], format_seeds(nodes[:: len(nodes) // 3])
        flags = [
            *(seeds_flag, "--workload=tellwick", "--seed=1", f"--prompts={options.prompts}"),
            *("--block-bytes=4KiB", "--verify=sampled", "--warmup=0", "--interval=3s"),
        ]
        prefill_flags = ["--prefill", "--clients=2", "--rate=1000", "--duration=1s", "--threads=2"]
        subprocess.run([BENCH, "replay", *flags, *prefill_flags], stdout=subprocess.DEVNULL, check=True)
        start_cpu_seconds = sum(map(read_cpu_seconds, pids))
        threading.Thread(target=pause_processes, args=[pids[: options.paused_nodes]], daemon=True).start()
        report = run_clients(options, flags, Path(directory))
        node_cpu_seconds = sum(map(read_cpu_seconds, pids)) - start_cpu_seconds
    hit_rates = " ".join(f"{entry['prefix_hit_rate']:.2f}" for entry in report["timeline"])
    print(
        f"hit rate {hit_rates}; p99 {report['restore_ms']['p99']:.0f} ms;"
        f" {report['deadline_violations']} late,"
        f" {report['deadline_violations_without_core']} without a core; {report['wrong_hits']} wrong;"
        f" {report['failed_processes']} without a ring; nodes {node_cpu_seconds:.0f} CPU-s"
    )
    print(format_reasons(report))


if __name__ == "__main__":
    main()
