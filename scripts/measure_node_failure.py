"""Replay the peak request rate on 48 local nodes, impair one node, and compare latency before and during.

The `cutoff` fault needs root, `unshare` and nftables; it runs in a network namespace of its own.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

FAULT_START_SECONDS = 4.0
INTERVAL_SECONDS = 0.5
# The `slow` fault lets the node run for a tenth of each period.
SLOW_PERIOD_SECONDS = 0.1


def wait_for_first_hit(admin_address: str) -> None:
    """Return when the replay's arrivals have begun; its prefill only stores."""
    for _ in range(6000):
        with urllib.request.urlopen(f"http://{admin_address}/metrics") as response:
            lines = response.read().decode().splitlines()
        if any(line.startswith("kvfence_sent_bytes") and float(line.split()[-1]) > 0 for line in lines):
            return
        time.sleep(0.01)
    raise TimeoutError(f"the node at {admin_address} served no hit within a minute")


def inject_fault(fault: str, node: dict[str, Any], seconds: float) -> None:
    end = time.monotonic() + seconds
    if fault == "kill":
        os.kill(node["pid"], signal.SIGKILL)
    elif fault == "pause":
        os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(node["pid"], signal.SIGCONT)
    elif fault == "slow":
        while time.monotonic() < end:
            os.kill(node["pid"], signal.SIGSTOP)
            time.sleep(0.9 * SLOW_PERIOD_SECONDS)
            os.kill(node["pid"], signal.SIGCONT)
            time.sleep(0.1 * SLOW_PERIOD_SECONDS)
    elif fault == "cutoff":
        port = node["address"].rsplit(":", 1)[1]
        chain = f"type filter hook input priority 0; tcp dport {port} drop; tcp sport {port} drop;"
        subprocess.run(["nft", f"table inet cutoff {{ chain input {{ {chain} }}; }}"], check=True)
        time.sleep(seconds)
        subprocess.run(["nft", "delete table inet cutoff"], check=True)


def print_phases(report: dict[str, Any], fault_seconds: float) -> None:
    start, end = FAULT_START_SECONDS, FAULT_START_SECONDS + fault_seconds
    phases = {"before": (1, start - INTERVAL_SECONDS), "first second": (start - INTERVAL_SECONDS, start + 1)}
    phases |= {"rest of the fault": (start + 1, end), "after": (end, float("inf"))}
    for name, (first, last) in phases.items():
        entries = [entry for entry in report["timeline"] if first <= entry["start_seconds"] < last]
        entries = [entry for entry in entries if entry["requests"]]
        p99_values = [entry["restore_ms"]["p99"] for entry in entries]
        max_ms = max(entry["restore_ms"]["max"] for entry in entries)
        print(
            f"  {name:18} interval p99: median {statistics.median(p99_values):6.2f} ms,"
            f" worst {max(p99_values):6.2f} ms; max {max_ms:6.1f} ms;"
            f" prefix hit rate {statistics.mean(entry['prefix_hit_rate'] for entry in entries):.3f}"
        )
    print(" ", {name: report[name] for name in ("wrong_hits", "deadline_violations", "restore_reasons")})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=["none", "pause", "kill", "cutoff", "slow"])
    parser.add_argument("--seconds", type=float, default=6, help="length of the fault, more than 1.5")
    parser.add_argument("--node", type=int, default=5, help="index of the impaired node")
    parser.add_argument("--programs", type=Path, default=Path("target/release"))
    parser.add_argument("--report", type=Path, help="also write the replay's JSON report here")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.fault == "cutoff" and not arguments.in_namespace:
        script = [
            "sh",
            "-c",
            'ip link set lo up && exec "$@"',
            "sh",
            sys.executable,
            *sys.argv,
            "--in-namespace",
        ]
        os.execvp("unshare", ["unshare", "--net", *script])

    up = [
        arguments.programs / "kvfence",
        "up",
        "--nodes=48",
        "--memory=384MiB",
        "--base-port=0",
        "--json",
        "--log=error",
    ]
    with subprocess.Popen(up, stdout=subprocess.PIPE) as cluster:
        try:
            assert cluster.stdout is not None
            nodes = json.loads(cluster.stdout.readline())["nodes"]
            command = [
                arguments.programs / "kvfence-bench",
                "replay",
                "--workload=tellwick",
                "--block-bytes=64KiB",
            ]
            command += ["--prefill", "--json", f"--interval={INTERVAL_SECONDS}s"]
            command += [f"--seeds={','.join(node['address'] for node in nodes[:3])}"]
            command += [f"--duration={FAULT_START_SECONDS + arguments.seconds * 1.25 + 1}s"]
            with subprocess.Popen(command, stdout=subprocess.PIPE) as replay:
                wait_for_first_hit(nodes[0]["admin_address"])
                time.sleep(FAULT_START_SECONDS)
                inject_fault(arguments.fault, nodes[arguments.node], arguments.seconds)
                output = replay.communicate()[0]
        finally:
            cluster.terminate()
    if arguments.report:
        arguments.report.write_bytes(output)
    print(arguments.fault)
    print_phases(json.loads(output), arguments.seconds)
    sys.exit(replay.returncode)


if __name__ == "__main__":
    main()
