#!/usr/bin/env python3
"""Upgrade a cluster on etcd to a new protocol and roll it back, as docs/upgrades.md says, under load.

The old release issues the token, and both read the same secret and configuration files and use one host
cache directory. The tenant is purged at each step. Every load must get hits, and none after a purge.
"""

import argparse
import json
import os
import secrets
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

NODE_COUNT = 4
# Loads of this duration follow each other, and each must reach the hit rate.
LOAD_SECONDS = 10
MIN_HIT_RATE = 0.5
READY_TIMEOUT_SECONDS = 90
OLD_RING_EXIT_CODE = 3
# Indexes of `Record` variants, which both releases' history files share.
START_RECORD, PURGE_RECORD = 0, 10


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def encode_record(*fields: int | str) -> bytes:
    """Return a length-prefixed postcard record."""
    content = bytearray()
    for value in fields:
        number = value if isinstance(value, int) else len(value)
        while number >= 0x80:
            content.append(number & 0x7F | 0x80)
            number >>= 7
        content += bytes([number]) + (value.encode() if isinstance(value, str) else b"")
    return len(content).to_bytes(4, "little") + content


@dataclass
class Release:
    """The programs of one release, and the history of its ring."""

    name: str
    directory: Path
    load_names: list[str] = field(default_factory=list)
    purge_records: bytes = encode_record(START_RECORD, 0, "purges")


class Cluster:
    """One etcd member and the nodes. `stack` ends their processes."""

    def __init__(self, directory: Path, stack: ExitStack, old: Release) -> None:
        self.directory, self.stack = directory, stack
        self.addresses = [find_free_address() for _ in range(NODE_COUNT)]
        self.seed_flag = "--seeds=" + ",".join(self.addresses)
        self.admin_addresses = [find_free_address() for _ in range(NODE_COUNT)]
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        secret_file = directory / "secret"
        secret_file.write_text(secrets.token_urlsafe(32) + "\n")
        command = [f"{old.directory}/kvfence", "token", f"--secret-file={secret_file}"]
        command += ["--tenant=acme", "--admin"]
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
                f'admin_listen = "{self.admin_addresses[index]}"\n'
                'default_tenant_quota = "64MiB"\n[tenant_quota]\nacme = "192MiB"\n'
            )

    def start_process(self, name: str, command: list[str]) -> subprocess.Popen[bytes]:
        with (self.directory / f"{name}.log").open("a") as log:
            process = subprocess.Popen(command, env=self.environment, stdout=subprocess.PIPE, stderr=log)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def start_node(self, release: Release, index: int) -> None:
        command = [f"{release.directory}/kvfence", "node", f"--config={self.directory}/cache-{index}.toml"]
        command += ["--log=info,moves=trace", "--log-format=json"]
        self.nodes[index] = self.start_process(f"{release.name}-cache-{index}", command)

    def wait_until_ready(self, index: int) -> None:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        deadline = time.monotonic() + READY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with suppress(OSError), opener.open(f"http://{self.admin_addresses[index]}/readyz", timeout=5):
                return
            time.sleep(0.1)
        raise TimeoutError(f"cache-{index} is not ready after {READY_TIMEOUT_SECONDS} s")

    def restart_nodes(self, release: Release, indexes: range) -> None:
        for index in indexes:
            self.nodes[index].terminate()
            self.nodes[index].wait(READY_TIMEOUT_SECONDS)
            self.start_node(release, index)
            self.wait_until_ready(index)

    def run_load(self, release: Release) -> None:
        name = f"{release.name}-load-{len(release.load_names)}"
        release.load_names.append(name)
        command = [f"{release.directory}/kvfence-bench", "faults", self.seed_flag, f"--name={name}"]
        command += [f"--min-hit-rate={MIN_HIT_RATE}", "--prompts=100", f"--duration={LOAD_SECONDS}s"]
        command += [f"--output-directory={self.directory / name}"]
        if self.start_process(name, command).wait(LOAD_SECONDS + READY_TIMEOUT_SECONDS):
            raise RuntimeError(f"{name} failed; see its log")

    @contextmanager
    def keep_loaded(self, release: Release) -> Iterator[None]:
        """Run the clients of `release` until the block ends."""
        is_stopped = threading.Event()

        def run_loads() -> None:
            while not is_stopped.is_set():
                self.run_load(release)

        with ThreadPoolExecutor(1) as executor:
            loads = executor.submit(run_loads)
            try:
                yield
            finally:
                is_stopped.set()
            loads.result()

    def purge_tenant(self, release: Release, expected_exit_code: int = 0) -> None:
        start_us = time.time_ns() // 1000
        command = [f"{release.directory}/kvfence", "purge", self.seed_flag, "--tenant=acme"]
        command += ["--old-nodes-stopped"] if release.name == "new" else []
        exit_code = subprocess.run(command, env=self.environment, stdout=sys.stderr).returncode
        if exit_code != expected_exit_code:
            raise RuntimeError(f"{command} ended with {exit_code}; expected {expected_exit_code}")
        # The last field selects every model version.
        release.purge_records += encode_record(PURGE_RECORD, start_us, time.time_ns() // 1000, "acme", 0)

    def check_history(self, release: Release) -> bool:
        """Print the report on the ring of `release`, and return whether it has no violation."""
        purge_file = self.directory / f"{release.name}-purges.history"
        purge_file.write_bytes(release.purge_records)
        command = [f"{release.directory}/kvfence-bench", "faults", "--json", f"--check={purge_file}"]
        command += [f"--check={self.directory / name}" for name in release.load_names]
        command += [f"--node-logs={path}" for path in self.directory.glob(f"{release.name}-cache-*.log")]
        result = subprocess.run(command, stdout=subprocess.PIPE)
        print(json.dumps({"release": release.name, **json.loads(result.stdout)["report"]}))
        return result.returncode == 0


def run_upgrade_and_rollback(cluster: Cluster, old: Release, new: Release) -> bool:
    first_half, second_half = range(NODE_COUNT // 2), range(NODE_COUNT // 2, NODE_COUNT)
    for index in range(NODE_COUNT):
        cluster.start_node(old, index)
    for index in range(NODE_COUNT):
        cluster.wait_until_ready(index)

    def purge_both_rings() -> None:
        cluster.purge_tenant(new, OLD_RING_EXIT_CODE)
        cluster.purge_tenant(old)

    with ExitStack() as old_clients, ExitStack() as new_clients:
        old_clients.enter_context(cluster.keep_loaded(old))
        cluster.restart_nodes(new, first_half)
        new_clients.enter_context(cluster.keep_loaded(new))
        purge_both_rings()
        old_clients.close()
        cluster.restart_nodes(new, second_half)
        cluster.purge_tenant(new)

        cluster.restart_nodes(old, first_half)
        old_clients.enter_context(cluster.keep_loaded(old))
        purge_both_rings()
        new_clients.close()
        cluster.restart_nodes(old, second_half)
        cluster.purge_tenant(old)
    return all([cluster.check_history(old), cluster.check_history(new)])


def main(arguments: Sequence[str]) -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("old", "new"):
        parser.add_argument(name, type=Path, help=f"directory with the {name} kvfence and kvfence-bench")
    parser.add_argument("output_directory", type=Path, help="new directory for the histories and logs")
    options = parser.parse_args(arguments)
    options.output_directory.mkdir()
    with ExitStack() as stack:
        old, new = Release("old", options.old), Release("new", options.new)
        cluster = Cluster(options.output_directory.resolve(), stack, old)
        return int(not run_upgrade_and_rollback(cluster, old, new))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
