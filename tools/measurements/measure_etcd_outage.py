"""Compare the hit rate and the blocks of clusters with default flags through outages of a real etcd.

Each fault has its own etcd, nodes and replay, and all run at once with the same requests.
"""

import argparse
import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from etcd_cluster import MEMBER_COUNT, EtcdCluster
from local_cluster import KVFENCE, Json, build_replay_command, format_seeds

import kvfence

FAULTS = ["none", "pause", "lost_quorum", "restart", "pause_with_paused_node"]
NODE_COUNT = 4
START_SECONDS, MARGIN_SECONDS, NODE_PAUSE_SECONDS = 45, 15, 20
REPLAY_FLAGS = ["--workload=tellwick", "--scale=0.1", "--clients=8", "--block-bytes=4KiB", "--prefill"]
REPLAY_FLAGS += ["--warmup=0", "--seed=1", "--compute-time-per-block=12ms", "--threads=1", "--verify=full"]
REPLAY_FLAGS += ["--host-cache=0"]


class Cluster(EtcdCluster):
    """Three etcd members and the nodes, on ports from `base_port`. `stack` ends their processes."""

    def __init__(self, stack: ExitStack, base_port: int) -> None:
        super().__init__(stack, base_port)
        self.nodes: list[Json] = []
        for index in range(NODE_COUNT):
            address = self.format_address(10 + index)
            command = [KVFENCE, "node", f"--name=cache-{index}", f"--listen={address}"]
            command += [f"--membership={self.url}"]
            command += [f"--admin-listen={self.format_address(15 + index)}", "--memory=192MiB", "--threads=1"]
            process = self.start_process(command)
            self.nodes.append({"address": address, "pid": process.pid, "process": process})

    def fetch_members(self) -> list[Json]:
        command = [KVFENCE, "status", "--json", "--timeout=5s", format_seeds(self.nodes)]
        members: list[Json] = json.loads(subprocess.check_output(command))["nodes"]
        return members


def count_hits_of_paused_node(cluster: Cluster, epoch: str, end_time: float) -> list[int]:
    """Pause the first node. Return its hits under `epoch` before the pause, and after it until `end_time`."""
    identity = kvfence.Identity(tenant="probe", model_version="1", layout="raw", block_bytes=4096)
    prompts, buffer = [identity.derive_keys([token] * 256) for token in range(64)], bytearray(4096)
    with kvfence.Client([node["address"] for node in cluster.nodes], host_cache_bytes=0) as client:

        def count_hits() -> int:
            blocks = [client.restore(keys, buffer, timeout=0.25).blocks[0] for keys in prompts]
            return sum(block.status == "hit" and block.epoch == epoch for block in blocks)

        for keys in prompts:
            client.store(keys, buffer, timeout=5)
        counts = [count_hits(), 0]
        cluster.nodes[0]["process"].send_signal(signal.SIGSTOP)
        resume_time = time.time() + NODE_PAUSE_SECONDS
        # These requests wait in the node's sockets.
        handles = [client.submit_restore(keys, bytearray(4096), timeout=30) for keys in prompts]
        time.sleep(resume_time - time.time())
        cluster.nodes[0]["process"].send_signal(signal.SIGCONT)
        blocks = [handle.result().blocks[0] for handle in handles]
        counts[1] = sum(block.status == "hit" and block.epoch == epoch for block in blocks)
        while time.time() < end_time:
            counts[1] += count_hits()
            time.sleep(0.1)
    return counts


def measure_fault(fault: str, base_port: int, outage_seconds: int) -> Json:
    with ExitStack() as stack:
        start_time = int(time.time()) + START_SECONDS
        cluster = Cluster(stack, base_port)
        time.sleep(START_SECONDS - MARGIN_SECONDS)
        epochs = [member["epoch"] for member in cluster.fetch_members()]
        flags = [*REPLAY_FLAGS, f"--duration={outage_seconds + 3 * MARGIN_SECONDS}s"]
        flags += [time.strftime("--start-at=%Y-%m-%dT%H:%M:%SZ", time.gmtime(start_time))]
        command = [flag for flag in build_replay_command(cluster.nodes, flags) if flag != "--verify=sampled"]
        replay = cluster.start_process(command, subprocess.PIPE)
        time.sleep(start_time + MARGIN_SECONDS - time.time())
        result: Json = {"fault": fault}
        end_time = time.time() + outage_seconds
        indexes = range({"none": 0, "lost_quorum": 2}.get(fault, MEMBER_COUNT))
        for index in indexes:
            cluster.members[index].send_signal(signal.SIGSTOP if "pause" in fault else signal.SIGKILL)
        if fault == "pause_with_paused_node":
            time.sleep(MARGIN_SECONDS)
            result["old_epoch_hits_before_and_after"] = count_hits_of_paused_node(
                cluster, epochs[0], end_time
            )
        time.sleep(max(0, end_time - time.time()))
        for index in indexes:
            if "pause" in fault:
                cluster.members[index].send_signal(signal.SIGCONT)
            else:
                cluster.start_member(index)
        report = json.loads(replay.communicate(timeout=10 * MARGIN_SECONDS)[0])
        members = cluster.fetch_members()
    result["kept_epochs"] = sum(member["epoch"] in epochs for member in members)
    result["blocks"] = sum(member["status"]["memory"]["block_count"] for member in members)
    result["gpu_seconds"] = round(sum(interval["compute_seconds"] for interval in report["timeline"]))
    return result | {name: report[name] for name in ("prefix_hit_rate", "wrong_hits", "deadline_violations")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--outage-seconds", type=int, default=120)
    parser.add_argument("--base-port", type=int, default=12_000)
    options = parser.parse_args()
    ports = range(options.base_port, options.base_port + 20 * len(FAULTS), 20)
    with ThreadPoolExecutor(len(FAULTS)) as executor:
        for result in executor.map(measure_fault, FAULTS, ports, [options.outage_seconds] * len(FAULTS)):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
