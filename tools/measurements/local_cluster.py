"""Helpers of the measurement scripts: a local cluster, replays on it, and its processes' resource use."""

import json
import os
import subprocess
import time
import urllib.request
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

PROGRAM_DIRECTORY = Path(os.environ.get("PROGRAM_DIRECTORY", "target/release"))
KVFENCE = str(PROGRAM_DIRECTORY / "kvfence")
BENCH = str(PROGRAM_DIRECTORY / "kvfence-bench")

Json = dict[str, Any]


@contextmanager
def start_process(command: Sequence[str]) -> Iterator["subprocess.Popen[bytes]"]:
    """Run `command` with a piped standard output until the context ends."""
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.terminate()


def read_json_line(process: "subprocess.Popen[bytes]") -> Json:
    assert process.stdout is not None
    line: Json = json.loads(process.stdout.readline())
    return line


def pin_command(cores: str | None, command: Sequence[str]) -> list[str]:
    return ["taskset", "-c", cores, *command] if cores else list(command)


@contextmanager
def start_cluster(flags: Sequence[str], cores: str | None = None) -> Iterator[list[Json]]:
    """Run `kvfence up` with `flags` and yield its nodes."""
    command = [KVFENCE, "up", "--base-port=0", "--json", "--log=error", *flags]
    with start_process(pin_command(cores, command)) as process:
        yield read_json_line(process)["nodes"]


def format_seeds(nodes: Sequence[Json]) -> str:
    return "--seeds=" + ",".join(node["address"] for node in nodes[:3])


def build_replay_command(nodes: Sequence[Json], flags: Sequence[str]) -> list[str]:
    pid_flags = [f"--server-pids={node['pid']}" for node in nodes]
    return [BENCH, "replay", "--json", "--verify=sampled", format_seeds(nodes), *pid_flags, *flags]


def run_replay(nodes: Sequence[Json], flags: Sequence[str], cores: str | None = None) -> Json:
    """Return the replay's report. A wrong hit raises; deadline violations are left to the caller."""
    command = pin_command(cores, build_replay_command(nodes, flags))
    report: Json = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    if report["wrong_hits"]:
        raise RuntimeError(f"wrong_hits is {report['wrong_hits']}")
    return report


def format_reasons(report: Json) -> str:
    """Return the count of each reason for which a prefix ended."""
    groups = [
        group for status, group in report["restore_reasons"].items() if status not in ("hit", "skipped")
    ]
    return ", ".join(f"{reason} {count}" for group in groups for reason, count in group.items())


def fetch_metrics(node: Json) -> list[str]:
    with urllib.request.urlopen(f"http://{node['admin_address']}/metrics") as response:
        lines: list[str] = response.read().decode().splitlines()
    return lines


def read_peak_resident_bytes(pid: int) -> int:
    fields = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return int(fields["VmHWM"].split()[0]) * 1024


def read_cpu_seconds(pid: int) -> float:
    """Return the CPU time of the process."""
    # The clock id is that of clock_getcpuclockid(3).
    return time.clock_gettime(~pid << 3 | 2)
