"""Measure the cost of TLS (needs `openssl`), of quotas with scraping, of connections and of idleness."""

import argparse
import functools
import json
import math
import os
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from local_cluster import (
    PROGRAM_DIRECTORY,
    Json,
    build_replay_command,
    fetch_metrics,
    format_seeds,
    pin_command,
    read_cpu_seconds,
    read_json_line,
    read_peak_resident_bytes,
    run_replay,
    start_cluster,
    start_process,
)

CLUSTER_FLAGS = ["--nodes=4", "--memory=1GiB"]
# With one thread each, the nodes cannot differ in how their connections share threads.
TLS_CLUSTER_FLAGS = ["--nodes=4", "--memory=512MiB", "--threads=1"]
TRANSFER_PROGRAM = str(PROGRAM_DIRECTORY / "examples/measure_transfer_cpu")
# Half of these nodes have a quota.
QUOTA_NODE_COUNT = 6


def run_transfer_round(client: "subprocess.Popen[bytes]", operation: str) -> Json:
    assert client.stdin is not None
    os.write(client.stdin.fileno(), f"{operation}\n".encode())
    return read_json_line(client)


def sum_cpu_seconds(report: Json) -> float:
    return float(report["server_cpu_seconds_per_gb"] + report["client_cpu_seconds_per_gb"])


def format_transfers(reports: Sequence[Json]) -> str:
    medians = {name: statistics.median(report[name] for report in reports) for name in reports[0]}
    return (
        f"{medians['gb_per_second']:.1f} GB/s; CPU-s/GB: node {medians['server_cpu_seconds_per_gb']:.3f},"
        f" client {medians['client_cpu_seconds_per_gb']:.3f}"
    )


def compare_transfers(
    variants: Sequence[tuple[list[str], list[str]]], client_core_count: int, round_count: int
) -> None:
    """Alternate between the plain and the TLS variant, each given as its node flags and client flags."""
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    client_cores, node_cores = ",".join(cores[:client_core_count]), ",".join(cores[-4:])
    with ExitStack() as stack:
        clients = []
        for node_flags, client_flags in variants:
            nodes = stack.enter_context(start_cluster(TLS_CLUSTER_FLAGS + node_flags, node_cores))
            command = [TRANSFER_PROGRAM, format_seeds(nodes), *client_flags]
            command = pin_command(client_cores, command + [f"--server-pids={node['pid']}" for node in nodes])
            client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            clients.append(stack.enter_context(client))
        for operation in ("store", "restore"):
            rounds = [
                [run_transfer_round(client, operation) for client in clients] for _ in range(round_count + 1)
            ]
            # The first round opens the connections.
            plain_reports, tls_reports = zip(*rounds[1:], strict=True)
            ratios = [sum_cpu_seconds(tls) / sum_cpu_seconds(plain) for plain, tls in rounds[1:]]
            print(
                f"{operation}, {client_core_count} client cores: TLS takes {statistics.median(ratios):.2f}x"
                f" the CPU time ({min(ratios):.2f} to {max(ratios):.2f})\n"
                f"    plain: {format_transfers(plain_reports)}\n    TLS:   {format_transfers(tls_reports)}",
                flush=True,
            )


def measure_tls(round_count: int) -> None:
    """Needs `cargo build --release --example measure_transfer_cpu`, and 8 cores for separate node cores."""
    with tempfile.TemporaryDirectory() as directory:
        certificate, key = Path(directory, "certificate.pem"), Path(directory, "key.pem")
        command = ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=cache"]
        command += ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
        subprocess.run([*command, "-out", certificate, "-keyout", key], check=True, capture_output=True)
        client_tls = [f"--tls-authority-file={certificate}"]
        node_tls = [*client_tls, f"--tls-certificate-file={certificate}", f"--tls-key-file={key}"]
        for client_core_count in (2, 4):
            compare_transfers([([], []), (node_tls, client_tls)], client_core_count, round_count)


def scrape_until_stopped(nodes: list[Json], stopped: threading.Event) -> None:
    while not stopped.wait(1):
        for node in nodes:
            fetch_metrics(node)


def measure_node_cost(has_quota: bool, flags: list[str], started: threading.Barrier) -> float:
    """Return the CPU-s/GB of a new node. The replay begins when every party of `started` has its node."""
    quota_flags = ["--", "--default-tenant-quota=1GiB"] if has_quota else []
    with start_cluster(["--nodes=1", "--memory=1GiB", "--threads=2", *quota_flags]) as nodes:
        stopped = threading.Event()
        scraper = threading.Thread(target=scrape_until_stopped, args=(nodes if has_quota else [], stopped))
        started.wait(timeout=60)
        scraper.start()
        try:
            return float(run_replay(nodes, flags)["server_cpu_seconds_per_gb"])
        finally:
            stopped.set()
            scraper.join()


def measure_quotas(round_count: int) -> None:
    """Run nodes with and without a quota at the same time and load, so that host noise affects all alike."""
    for block_bytes, rate in [(2 << 20, 1000), (64 << 10, 16000)]:
        flags = ["--workload=tellwick", "--prefill", "--clients=1", "--threads=2", "--buffer-memory=1GiB"]
        flags += [f"--block-bytes={block_bytes}", f"--rate={rate}", "--duration=3s"]
        # The prompts exceed the memory, so that every store evicts.
        flags += [f"--prompts={round(1.2 * 2**30 / block_bytes / 80)}"]
        log_ratios = []
        for index in range(round_count):
            quotas = [(index + node_index) % 2 == 0 for node_index in range(QUOTA_NODE_COUNT)]
            measure = functools.partial(
                measure_node_cost, flags=[*flags, f"--seed={index}"], started=threading.Barrier(len(quotas))
            )
            with ThreadPoolExecutor(len(quotas)) as executor:
                costs = list(executor.map(measure, quotas))
            with_quota, without_quota = costs[index % 2 :: 2], costs[1 - index % 2 :: 2]
            log_ratios.append(math.log(sum(with_quota) / sum(without_quota)))
        mean, margin = statistics.mean(log_ratios), 2 * statistics.stdev(log_ratios) / math.sqrt(round_count)
        print(
            f"blocks of {block_bytes} bytes: node CPU per GB with quota and scrapes is {math.exp(mean):.3f}x"
            f" ({math.exp(mean - margin):.3f} to {math.exp(mean + margin):.3f}, two standard errors)",
            flush=True,
        )


def measure_memory(block_bytes: int) -> None:
    """Fill one node of 16 GiB, then run the `tellwick` mix from 400 clients."""
    arena_bytes = 16 << 30
    with start_cluster(["--nodes=1", f"--memory={arena_bytes}"]) as nodes:
        flags = ["--workload=tellwick", "--prefill", f"--block-bytes={block_bytes}", "--duration=6s"]
        flags += [f"--prompts={round(1.1 * arena_bytes / block_bytes / 80)}", "--buffer-memory=3GiB"]
        rate = min(30000, (5 << 30) // block_bytes)
        report = run_replay(nodes, [*flags, "--clients=400", f"--rate={rate}"])
        extra_bytes = read_peak_resident_bytes(nodes[0]["pid"]) - arena_bytes
        print(
            f"blocks of {block_bytes} bytes: {extra_bytes / 2**20:.0f} MiB beyond the arena"
            f" ({extra_bytes / arena_bytes:.2%}); hit rate {report['prefix_hit_rate']:.2f}"
        )


def measure_idle(seconds: int) -> None:
    """One client makes a request, and then none until the measurement has ended."""
    request = {"client": 0, "tenant": "acme", "model_version": "m", "layout": "l", "segments": [[1, 20480]]}
    with start_cluster(CLUSTER_FLAGS) as nodes, tempfile.NamedTemporaryFile("w") as trace:
        for time_ms in (0, 1000 * (seconds + 30)):
            print(json.dumps(request | {"time_ms": time_ms}), file=trace, flush=True)
        flags = [f"--trace={trace.name}", "--buffer-memory=256MiB"]
        with start_process(build_replay_command(nodes, flags)) as client:
            pids = {"client": client.pid} | {node["name"]: node["pid"] for node in nodes}
            # The generator's temporary threads must have exited.
            time.sleep(14)
            initial_seconds = {name: read_cpu_seconds(pid) for name, pid in pids.items()}
            time.sleep(seconds)
            for name, pid in pids.items():
                print(f"{name}: {(read_cpu_seconds(pid) - initial_seconds[name]) / seconds:.4%} of a core")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    measures = {"tls": measure_tls, "quotas": measure_quotas, "memory": measure_memory, "idle": measure_idle}
    parser.add_argument("measure", choices=measures)
    parser.add_argument(
        "value", type=int, help="rounds for tls and quotas, block bytes for memory, seconds for idle"
    )
    arguments = parser.parse_args()
    measures[arguments.measure](arguments.value)


if __name__ == "__main__":
    main()
