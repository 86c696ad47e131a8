#!/usr/bin/env python3
"""Upgrade a cluster on etcd node by node, under load from both releases, and check their histories.

The old release issues the token, and both read the same secret and configuration files and use one host
cache directory. Each release purges the load's tenant while the ring is mixed.
"""

import argparse
import json
import os
import secrets
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

NODE_COUNT = 4
LOAD_SECONDS = 100
# Indexes of `Record` variants, which both releases' history files share.
START_RECORD, PURGE_RECORD, CHECKSUMS_RECORD = 0, 10, 23


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def encode_record(*fields: int | str) -> bytes:
    """Return a length-prefixed postcard record."""
    content = bytearray()
    for field in fields:
        number = field if isinstance(field, int) else len(field)
        while number >= 0x80:
            content.append(number & 0x7F | 0x80)
            number >>= 7
        content += bytes([number]) + (field.encode() if isinstance(field, str) else b"")
    return len(content).to_bytes(4, "little") + content


def has_checksums(history_file: Path) -> bool:
    """Return whether the load that wrote `history_file` recorded the checksums of its puts."""
    with history_file.open("rb") as file:
        while record := file.read(int.from_bytes(file.read(4), "little")):
            if record[0] == CHECKSUMS_RECORD:
                return True
    return False


class Cluster:
    """One etcd member and the nodes. `stack` ends their processes."""

    def __init__(self, directory: Path, stack: ExitStack, old: Path) -> None:
        self.directory, self.stack = directory, stack
        self.addresses = [find_free_address() for _ in range(NODE_COUNT)]
        self.seed_flag = "--seeds=" + ",".join(self.addresses)
        self.purge_records = encode_record(START_RECORD, 0, "purges")
        secret_file = directory / "secret"
        secret_file.write_text(secrets.token_urlsafe(32) + "\n")
        command = [f"{old}/kvfence", "token", f"--secret-file={secret_file}", "--tenant=acme", "--admin"]
        token = subprocess.check_output(command, text=True).strip()
        cache_directory = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        variables = {"KVFENCE_TOKEN": token, "KVFENCE_HOST_CACHE_DIRECTORY": cache_directory}
        self.environment = {**os.environ, **variables}
        client_url, peer_url = (f"http://{find_free_address()}" for _ in range(2))
        command = ["etcd", f"--data-dir={directory}/etcd", f"--initial-cluster=default={peer_url}"]
        command += [f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}"]
        command += [f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}"]
        self.start_process("etcd", command)
        for index, address in enumerate(self.addresses):
            (directory / f"cache-{index}.toml").write_text(
                f'name = "cache-{index}"\nlisten = "{address}"\nmemory = "256MiB"\nthreads = 2\n'
                f'membership = "{client_url.replace("http", "etcd")}"\nsecret_file = "{secret_file}"\n'
                'default_tenant_quota = "64MiB"\n[tenant_quota]\nacme = "192MiB"\n'
            )

    def start_process(self, name: str, command: list[str]) -> subprocess.Popen[bytes]:
        with (self.directory / f"{name}.log").open("a") as log:
            process = subprocess.Popen(command, env=self.environment, stdout=subprocess.PIPE, stderr=log)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def start_node(self, release: Path, index: int) -> subprocess.Popen[bytes]:
        command = [f"{release}/kvfence", "node", f"--config={self.directory}/cache-{index}.toml"]
        command += ["--log=info,moves=trace", "--log-format=json"]
        return self.start_process(f"cache-{index}", command)

    def start_load(self, release: Path, name: str, duration_seconds: float) -> subprocess.Popen[bytes]:
        command = [f"{release}/kvfence-bench", "faults", self.seed_flag, "--min-hit-rate=0", "--prompts=100"]
        command += [f"--name={name}"]
        command += [f"--duration={duration_seconds:.0f}s", f"--output-directory={self.directory / name}"]
        return self.start_process(name, command)

    def purge_tenant(self, release: Path) -> None:
        start_us = time.time_ns() // 1000
        command = [f"{release}/kvfence", "purge", self.seed_flag, "--tenant=acme"]
        subprocess.run(command, env=self.environment, stdout=sys.stderr, check=True)
        # The last field selects every model version.
        self.purge_records += encode_record(PURGE_RECORD, start_us, time.time_ns() // 1000, "acme", 0)

    def check_histories(self, release: Path, names: list[str]) -> dict[str, Any]:
        """Return the report on the loads `names`."""
        purge_file = self.directory / "purges.history"
        purge_file.write_bytes(self.purge_records)
        command = [f"{release}/kvfence-bench", "faults", "--json", f"--check={purge_file}"]
        command += [f"--check={self.directory / name}" for name in names]
        command += [f"--node-logs={path}" for path in self.directory.glob("cache-*.log")]
        report: dict[str, Any] = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)["report"]
        print(json.dumps({"clients": names, **report}))
        return report


def wait_until_serving(node: subprocess.Popen[bytes]) -> None:
    if not (node.stdout and node.stdout.readline()):
        raise RuntimeError(f"{node.args!r} exited before it served")


def run_upgrade(cluster: Cluster, old: Path, new: Path) -> bool:
    nodes = [cluster.start_node(old, index) for index in range(NODE_COUNT)]
    for node in nodes:
        wait_until_serving(node)
    end_time = time.monotonic() + LOAD_SECONDS
    loads = [cluster.start_load(old, "old", LOAD_SECONDS)]
    for index, node in enumerate(nodes):
        time.sleep(3)
        node.terminate()
        node.wait()
        wait_until_serving(cluster.start_node(new, index))
        if index == 0:
            loads.append(cluster.start_load(new, "new", end_time - time.monotonic()))
        time.sleep(3)
        cluster.purge_tenant(old if index % 2 == 0 else new)
    if time.monotonic() + 3 > end_time:
        raise RuntimeError(f"the upgrade outlasted the load of {LOAD_SECONDS} s")
    exit_codes = [load.wait() for load in loads]
    new_report, joint_report = (cluster.check_histories(new, names) for names in (["new"], ["old", "new"]))
    # Loads of 0.2.0 record no checksums, so the moves of their puts cannot be traced.
    is_traceable = any(map(has_checksums, (cluster.directory / "old").glob("*.history")))
    excused_count = 0 if is_traceable else joint_report["untraced_violation_counts_by_writer"].get("old", 0)
    violation_count = sum(violations["count"] for violations in joint_report["violations"].values())
    is_joint_valid = violation_count == excused_count
    return exit_codes == [0, 0] and not new_report["violations"] and is_joint_valid


def main(arguments: Sequence[str]) -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("old", "new"):
        parser.add_argument(name, type=Path, help=f"directory with the {name} kvfence and kvfence-bench")
    parser.add_argument("output_directory", type=Path, help="new directory for the histories and logs")
    options = parser.parse_args(arguments)
    options.output_directory.mkdir()
    with ExitStack() as stack:
        cluster = Cluster(options.output_directory.resolve(), stack, options.old)
        return int(not run_upgrade(cluster, options.old, options.new))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
