"""Measure what disks keep through a rolling restart, or of a preload, under the workload `agents`.

Blocks have 4 KiB instead of 2 MiB, and the sizes are scaled to match.
"""

import argparse
import json
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from local_cluster import (
    KVFENCE,
    Json,
    build_replay_command,
    format_reasons,
    run_replay,
    start_cluster,
    start_process,
)
from measure_disk_tier import create_request, read_metric, write_trace
from pinned_cluster import READY_TIMEOUT_SECONDS, is_ready

NODE_COUNT, WARMUP_SECONDS, SECONDS_PER_DAY = 48, 40, 86_400
AGENTS_FLAGS = ["--workload=agents", "--block-bytes=4KiB", "--clients=4", "--warmup=0"]


def wait_until_ready(node: Json) -> None:
    deadline = time.monotonic() + READY_TIMEOUT_SECONDS
    while not is_ready(node, NODE_COUNT):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{node['address']} is not ready after {READY_TIMEOUT_SECONDS} s")
        time.sleep(0.2)


def measure_rolling_restart(directory: Path, options: argparse.Namespace) -> None:
    """Run a twentieth of the peak in real time, because no compression would shorten a restart."""
    coordinator_address = f"127.0.0.1:{options.first_port}"
    with ExitStack() as stack:

        def start_node(index: int) -> Json:
            address, admin_address = (
                f"127.0.0.1:{options.first_port + 1 + 2 * index + offset}" for offset in (0, 1)
            )
            command = [
                *(KVFENCE, "node", f"--name=cache-{index:02}", "--memory=6MiB", "--threads=1", "--log=error"),
                *(f"--listen={address}", f"--admin-listen={admin_address}", "--disk-index-memory=8MiB"),
                *(
                    f"--membership=embedded://{coordinator_address}",
                    f"--drain-timeout={options.drain_timeout}",
                ),
                *(f"--disk={directory}/{index}.disk:80MiB", "--disk-write-limit=1MB/s"),
            ]
            process = stack.enter_context(start_process(command))
            stack.callback(process.kill)
            return {
                "address": address,
                "admin_address": admin_address,
                "pid": process.pid,
                "process": process,
            }

        command = [KVFENCE, "coordinator", f"--listen={coordinator_address}", "--new-cluster", "--log=error"]
        stack.enter_context(start_process(command))
        nodes = [start_node(index) for index in range(NODE_COUNT)]
        for node in nodes:
            wait_until_ready(node)
        flags = [
            *AGENTS_FLAGS,
            "--rate=1500",
            "--prefill",
            f"--duration={options.seconds}s",
            f"--seed={options.seed}",
        ]
        command = [
            flag for flag in build_replay_command(nodes, flags) if not flag.startswith("--server-pids")
        ]
        replay = stack.enter_context(start_process(command))
        time.sleep(WARMUP_SECONDS)
        started_at, import_count = time.monotonic(), 0.0
        for index, node in enumerate(nodes):
            node["process"].terminate()
            node["process"].wait()
            time.sleep(options.delay_seconds)
            nodes[index] = start_node(index)
            wait_until_ready(nodes[index])
            import_count += read_metric(nodes[index], "disk_imports_total")
        restart_seconds = time.monotonic() - started_at
        if WARMUP_SECONDS + restart_seconds > options.seconds:
            raise TimeoutError(f"the restarts took {restart_seconds:.0f} s; raise --seconds")
        report = json.loads(replay.communicate()[0])
    # This also charges the restart with what the run would have lost without it.
    added_amplification = (report["amplification"] - 1) * options.seconds / SECONDS_PER_DAY
    print(
        f"{import_count:.0f} of {NODE_COUNT} disks kept in {restart_seconds:.0f} s; amplification"
        f" {report['amplification']:.3f} for {options.seconds} s, which adds"
        f" {added_amplification:.4f} to a day's; {report['wrong_hits']} wrong hits; {format_reasons(report)}"
    )


def measure_preload(directory: Path, options: argparse.Namespace) -> None:
    """Store 2,000 prompts on one node, run an hour of a 48th of the peak in a minute, and restore them."""
    prompt_flags = write_trace(
        directory / "trace", [create_request(5 * prompt, prompt, 80) for prompt in range(2000)]
    )
    node_flags = ["--nodes=1", "--memory=96MiB", f"--disk={directory}:3GiB", "--disk-index-memory=256MiB"]
    with start_cluster([*node_flags, "--disk-write-limit=24MB/s", "--restart-timeout=0s"]) as nodes:
        run_replay(nodes, [*prompt_flags, "--block-bytes=4KiB"])
        preload_bytes = read_metric(nodes[0], "disk_written_bytes_total")
        run_replay(
            nodes, [*AGENTS_FLAGS, "--rate=625", "--speed=60", "--duration=60s", f"--seed={options.seed}"]
        )
        block_count = (read_metric(nodes[0], "disk_written_bytes_total") - preload_bytes) / 4096
        report = run_replay(nodes, [*prompt_flags, "--block-bytes=4KiB"])
    print(
        f"hit rate {report['prefix_hit_rate']:.4f} after {block_count:.0f} further writes;"
        f" {format_reasons(report)}"
    )


def main() -> None:
    measurements = {"rolling-restart": measure_rolling_restart, "preload": measure_preload}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--directory", default="/var/tmp", help="needs 4 GiB")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--first-port", type=int, default=15_000, help="of 97 ports for the rolling restart")
    parser.add_argument("--seconds", type=int, default=960, help="of load beside the rolling restart")
    parser.add_argument("--drain-timeout", default="0s", help="a drain would move all of such a small disk")
    parser.add_argument(
        "--delay-seconds", type=float, default=7, help="stands for the checkpoint of a large disk"
    )
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        measurements[options.measurement](Path(directory), options)


if __name__ == "__main__":
    main()
