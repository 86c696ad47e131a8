"""Start all clients of a large cluster under their full load, and print the hit rate over time.

Each core stands for one machine: it runs nodes with consecutive names, or processes of clients.
"""

import argparse
import json
import os
import secrets
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from local_cluster import BENCH, KVFENCE, Json, pin_command, read_cpu_seconds, start_process

COORDINATOR_ADDRESS = "127.0.0.1:7400"
FIRST_PORT, FIRST_ADMIN_PORT = 10_000, 20_000
# Their connections to 480 nodes fit a limit of 20,000 descriptors.
CLIENTS_PER_PROCESS = 40
READY_TIMEOUT_SECONDS = 120


def parse_cores(text: str) -> list[str]:
    first, _, last = text.partition("-")
    return [str(core) for core in range(int(first), int(last or first) + 1)]


def count_ring_members(node_index: int) -> int:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{FIRST_ADMIN_PORT + node_index}/metrics") as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return 0
    return sum(int(line.split()[1]) for line in lines if line.startswith("kvfence_ring_members "))


def start_nodes(stack: ExitStack, options: argparse.Namespace, secret_path: Path) -> list[int]:
    """Return the nodes' process ids once each has the whole ring."""
    shared_flags = [f"--secret-file={secret_path}", "--log=error"]
    command = [KVFENCE, "coordinator", f"--listen={COORDINATOR_ADDRESS}", "--new-cluster", *shared_flags]
    stack.enter_context(start_process(command))
    pids = []
    for index in range(options.nodes):
        command = [
            *(KVFENCE, "node", f"--name=cache-{index:03}", f"--memory={options.memory}", "--threads=1"),
            *(f"--listen=127.0.0.1:{FIRST_PORT + index}", f"--advertise=localhost:{FIRST_PORT + index}"),
            f"--admin-listen=127.0.0.1:{FIRST_ADMIN_PORT + index}",
            *(f"--membership=embedded://{COORDINATOR_ADDRESS}", *shared_flags),
        ]
        core = options.node_cores[index * len(options.node_cores) // options.nodes]
        process = stack.enter_context(start_process(pin_command(core, command)))
        # A node that is terminated moves its blocks first.
        stack.callback(process.kill)
        pids.append(process.pid)
    deadline = time.monotonic() + READY_TIMEOUT_SECONDS
    for index in range(options.nodes):
        while count_ring_members(index) < options.nodes:
            if time.monotonic() > deadline:
                raise TimeoutError(f"node {index} lacks the whole ring after {READY_TIMEOUT_SECONDS} s")
            time.sleep(0.2)
    return pids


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
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, ExitStack() as stack:
        secret_path = Path(directory, "secret")
        secret_path.touch(mode=0o600)
        secret_path.write_text(secrets.token_hex(24))
        token_command = [KVFENCE, "token", f"--secret-file={secret_path}", "--all-tenants"]
        os.environ["KVFENCE_TOKEN"] = subprocess.check_output(token_command, text=True).strip()
        pids = start_nodes(stack, options, secret_path)
        seeds = ",".join(f"localhost:{FIRST_PORT + options.nodes * index // 3}" for index in range(3))
        flags = [
            *(f"--seeds={seeds}", "--workload=tellwick", "--seed=1", f"--prompts={options.prompts}"),
            *("--block-bytes=4KiB", "--verify=sampled", "--warmup=0", "--interval=3s"),
        ]
        prefill_flags = ["--prefill", "--clients=2", "--rate=1000", "--duration=1s", "--threads=2"]
        subprocess.run([BENCH, "replay", *flags, *prefill_flags], stdout=subprocess.DEVNULL, check=True)
        start_cpu_seconds = sum(map(read_cpu_seconds, pids))
        report = run_clients(options, flags, Path(directory))
        node_cpu_seconds = sum(map(read_cpu_seconds, pids)) - start_cpu_seconds
    hit_rates = " ".join(f"{entry['prefix_hit_rate']:.2f}" for entry in report["timeline"])
    print(
        f"hit rate {hit_rates}; p99 {report['restore_ms']['p99']:.0f} ms; {report['deadline_violations']} late,"
        f" {report.get('deadline_violations_without_core')} without a core; {report['wrong_hits']} wrong;"
        f" {report['failed_processes']} without a ring; nodes {node_cpu_seconds:.0f} CPU-s"
    )
    reasons = {name: count for group in report["restore_reasons"].values() for name, count in group.items()}
    print(*(f"{name} {count}" for name, count in reasons.items() if name not in ("ok", "behind_hole")))


if __name__ == "__main__":
    main()
