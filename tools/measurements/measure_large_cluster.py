"""Start many nodes at once on three etcd members, and print one line of figures for each phase.

`start` measures the time until all nodes are ready, their idle CPU time, a replay, and the loss of a third.
`rolling-restart` restarts ten nodes one after another, and counts the lost leases.
`writes` stores new prompts at a fixed rate, and measures the confirmed blocks and the CPU time.
"""

import argparse
import json
import os
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from etcd_cluster import EtcdCluster
from local_cluster import BENCH, KVFENCE, Json, fetch_metrics, format_reasons, format_seeds, read_cpu_seconds
from pinned_cluster import is_ready

import kvfence

PROMPT_BLOCKS, NODE_BLOCKS, MIN_NODE_BYTES = 12, 64, 8 << 20
READY_TIMEOUT_SECONDS, SETTLING_SECONDS, IDLE_SECONDS, WARMUP_SECONDS = 60, 3, 5, 5
RESTART_COUNT = 10
REPLAY_SECONDS, KILL_SECONDS = 27, 9
REPLAY_FLAGS = ["--workload=tellwick", "--prompts=200", "--rate=9000", "--block-bytes=1KiB", "--seed=1"]
REPLAY_FLAGS += ["--warmup=0", "--interval=3s", "--host-cache=0", "--json"]


class Cluster(EtcdCluster):
    """The etcd members and the nodes, on ports from `--base-port`. `stack` ends their processes."""

    def __init__(self, stack: ExitStack, options: argparse.Namespace) -> None:
        super().__init__(stack, options.base_port, "/dev/shm")
        time.sleep(SETTLING_SECONDS)
        self.start_time = time.monotonic()
        self.nodes: list[Json] = []
        memory_bytes = max(MIN_NODE_BYTES, NODE_BLOCKS * options.block_bytes)
        for index in range(options.nodes):
            address, admin_address = (self.format_address(offset + 2 * index) for offset in (10, 11))
            command = [KVFENCE, "node", f"--name=cache-{index}", f"--membership={self.url}"]
            command += [f"--listen={address}", f"--admin-listen={admin_address}", f"--memory={memory_bytes}"]
            process = self.start_process([*command, "--threads=1", *options.node_flag])
            self.nodes.append({"address": address, "admin_address": admin_address, "process": process})

    def wait_for_nodes(self) -> None:
        """Wait until each node has been ready with the whole ring; exit after `READY_TIMEOUT_SECONDS`."""
        pending_nodes = self.nodes
        print(f"started in {time.monotonic() - self.start_time:.1f} s", end="; ")
        while pending_nodes := [node for node in pending_nodes if not is_ready(node, len(self.nodes))]:
            if time.monotonic() - self.start_time > READY_TIMEOUT_SECONDS:
                raise SystemExit(f"{len(pending_nodes)} nodes are not ready after {READY_TIMEOUT_SECONDS} s")
            time.sleep(0.5)
        print(f"ready after {time.monotonic() - self.start_time:.1f} s", end="; ")

    def restart_node(self, node: Json) -> None:
        """Drain `node`, start it again, and wait until it is ready; exit after `READY_TIMEOUT_SECONDS`."""
        node["process"].terminate()
        node["process"].wait(READY_TIMEOUT_SECONDS)
        node["process"], start_time = self.start_process(node["process"].args), time.monotonic()
        while not is_ready(node, len(self.nodes)):
            if time.monotonic() - start_time > READY_TIMEOUT_SECONDS:
                raise SystemExit(f"{node['address']} is not ready after {READY_TIMEOUT_SECONDS} s")
            time.sleep(0.2)

    def count_epochs(self) -> int:
        lines = (line for node in self.nodes for line in fetch_metrics(node))
        return sum(int(line.split()[1]) for line in lines if line.startswith("kvfence_epochs_total "))

    def read_cpu_seconds(self) -> Counter[str]:
        node_pids, member_pids = [node["process"].pid for node in self.nodes], [m.pid for m in self.members]
        groups = {"nodes": node_pids, "etcd": member_pids, "script": [os.getpid()]}
        return Counter({name: sum(map(read_cpu_seconds, pids)) for name, pids in groups.items()})

    @contextmanager
    def print_cpu_use(self) -> Iterator[None]:
        before, start_time = self.read_cpu_seconds(), time.monotonic()
        yield
        used, seconds = self.read_cpu_seconds() - before, time.monotonic() - start_time
        print("cores:", ", ".join(f"{name} {value / seconds:.2f}" for name, value in used.items()))


def prefill_prompts(cluster: Cluster) -> list[str]:
    """Store the prompts of `REPLAY_FLAGS`, and return the command that replays them."""
    command = [BENCH, "replay", format_seeds(cluster.nodes), *REPLAY_FLAGS]
    prefill_flags = ["--prefill", "--clients=2", "--duration=1s"]
    subprocess.run([*command, *prefill_flags], stdout=subprocess.DEVNULL, check=True, timeout=60)
    return command


def measure_rolling_restart(cluster: Cluster, _: argparse.Namespace) -> None:
    prefill_prompts(cluster)
    with cluster.print_cpu_use():
        print("seconds of each restart", end="")
        for node in cluster.nodes[-RESTART_COUNT:]:
            start_time = time.monotonic()
            cluster.restart_node(node)
            print(f" {time.monotonic() - start_time:.1f}", end="", flush=True)
        print(end="; ")
    node_count = len(cluster.nodes)
    ready_count = sum(is_ready(node, node_count) for node in cluster.nodes)
    print(f"{ready_count} of {node_count} ready; {cluster.count_epochs() - node_count} leases lost")


def measure_start(cluster: Cluster, options: argparse.Namespace) -> None:
    time.sleep(SETTLING_SECONDS)
    with cluster.print_cpu_use():
        time.sleep(IDLE_SECONDS)
        print("idle", end=" ")
    command = prefill_prompts(cluster)
    remaining_count = options.nodes - options.nodes // 3
    lost_nodes, cluster.nodes = cluster.nodes[remaining_count:], cluster.nodes[:remaining_count]
    threading.Timer(KILL_SECONDS, lambda: [node["process"].kill() for node in lost_nodes]).start()
    command += [f"--clients={options.clients}", f"--processes={(options.clients + 9) // 10}"]
    command += [f"--duration={REPLAY_SECONDS}s", "--request-seed=2", "--threads=1"]
    with cluster.print_cpu_use():
        report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False, timeout=90).stdout)
        print("hit rate", *(f"{entry['prefix_hit_rate']:.2f}" for entry in report["timeline"]), end="; ")
        print(f"{report['deadline_violations']} late; {report['wrong_hits']} wrong", end="; ")
    ready_count = sum(is_ready(node, remaining_count) for node in cluster.nodes)
    print(
        f"{ready_count} of {remaining_count} ready, {cluster.count_epochs()} epochs;", format_reasons(report)
    )


def store_prompts(client: kvfence.Client, tokens: range, seconds: int, block_bytes: int) -> Counter[str]:
    """Store one prompt for each of `tokens`, evenly over `seconds`, and count the blocks by their result."""
    identity = kvfence.Identity("acme", "1", "raw", block_tokens=1, block_bytes=block_bytes)
    state, start_time, handles = bytes(PROMPT_BLOCKS * block_bytes), time.monotonic(), []
    for index, token in enumerate(tokens):
        time.sleep(max(0, start_time + seconds * index / len(tokens) - time.monotonic()))
        handles.append(client.submit_store(identity.derive_keys([token] * PROMPT_BLOCKS), state, 1.0))
    blocks = (block for handle in handles for block in handle.result().blocks)
    return Counter(block.status if block.reason == "ok" else block.reason for block in blocks)


def measure_writes(cluster: Cluster, options: argparse.Namespace) -> None:
    time.sleep(SETTLING_SECONDS)
    warmup_count, count = (options.rate * s // PROMPT_BLOCKS for s in (WARMUP_SECONDS, options.seconds))
    with kvfence.Client([node["address"] for node in cluster.nodes[:3]], host_cache_bytes=0) as client:
        results = store_prompts(client, range(warmup_count), WARMUP_SECONDS, options.block_bytes)
        print("warm-up", dict(results), end="; ")
        with cluster.print_cpu_use():
            tokens = range(warmup_count, warmup_count + count)
            print(
                "blocks", dict(store_prompts(client, tokens, options.seconds, options.block_bytes)), end="; "
            )


def main() -> None:
    measurements = {
        "start": measure_start,
        "rolling-restart": measure_rolling_restart,
        "writes": measure_writes,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--nodes", type=int, default=480)
    parser.add_argument("--node-flag", action="append", default=[], help="further flag of every node")
    parser.add_argument("--clients", type=int, default=200, help="of the replay")
    parser.add_argument("--rate", type=int, default=4000, help="written blocks a second")
    parser.add_argument("--block-bytes", type=int, default=1024, help="of the writes")
    parser.add_argument("--seconds", type=int, default=10, help="duration of the writes")
    parser.add_argument("--base-port", type=int, default=10_000)
    options = parser.parse_args()
    with ExitStack() as stack:
        cluster = Cluster(stack, options)
        cluster.wait_for_nodes()
        cpu_seconds = cluster.read_cpu_seconds()
        print(f"{cluster.count_epochs()} epochs; CPU seconds: nodes {cpu_seconds['nodes']:.0f}", end=", ")
        print(f"etcd {cpu_seconds['etcd']:.0f}")
        measurements[options.measurement](cluster, options)


if __name__ == "__main__":
    main()
