"""A cluster of node processes on loopback, for tests and examples."""

import json
import os
import shutil
import subprocess
import sysconfig
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

import kvfence

_STOP_TIMEOUT_SECONDS = 30
_READY_TIMEOUT_SECONDS = 10


def find_executable() -> str:
    """Return `KVFENCE_EXECUTABLE` if it is set, or else the `kvfence` of this environment or on `PATH`."""
    name = os.environ.get("KVFENCE_EXECUTABLE", "kvfence")
    if path := shutil.which(name, path=sysconfig.get_path("scripts")) or shutil.which(name):
        return path
    raise FileNotFoundError(
        f"executable {name!r} not found: run `cargo build --release` and set KVFENCE_EXECUTABLE to "
        "target/release/kvfence, or put kvfence on PATH"
    )


@dataclass(frozen=True)
class LocalNode:
    """One node process. Send signals to `pid` to pause or kill it."""

    name: str
    address: str
    admin_address: str
    pid: int


class LocalCluster:
    """Runs `kvfence up` on free ports until `stop()` or the end of the `with` block."""

    def __init__(self, node_count: int = 3, memory: str = "256MiB", arguments: Sequence[str] = ()) -> None:
        command = [find_executable(), "up", "--json", "--base-port", "0"]
        command += ["--nodes", str(node_count), "--memory", memory, *arguments]
        self._process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
        try:
            assert self._process.stdout is not None
            line = self._process.stdout.readline()
            if not line:
                raise RuntimeError(f"{command} exited with status {self._process.wait()} before it served")
            description = json.loads(line)
        except BaseException:
            self.stop()
            raise
        self.seeds: list[str] = description["seeds"]
        self.nodes = [
            LocalNode(node["name"], node["address"], node["admin_address"], node["pid"])
            for node in description["nodes"]
        ]

    def create_client(self, token: str | None = None) -> kvfence.Client:
        """Return a client that has fetched the ring."""
        client = kvfence.Client(self.seeds, token)
        if not client.wait_until_ready(_READY_TIMEOUT_SECONDS):
            raise TimeoutError(f"no ring from seeds {self.seeds} after {_READY_TIMEOUT_SECONDS} s")
        return client

    def stop(self) -> None:
        """Stop all processes of the cluster."""
        with self._process:
            self._process.terminate()
            try:
                self._process.wait(_STOP_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                self._process.kill()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()
