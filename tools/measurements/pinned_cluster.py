"""A local cluster with a secret and host names, whose nodes each run on one core."""

import os
import secrets
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager

from local_cluster import KVFENCE, Json, fetch_metrics, pin_command, start_process

COORDINATOR_ADDRESS = "127.0.0.1:7400"
FIRST_PORT, FIRST_ADMIN_PORT = 10_000, 20_000
READY_TIMEOUT_SECONDS = 120


def is_ready(node: Json, node_count: int) -> bool:
    """Return whether `node` is active and has all nodes in its ring."""
    try:
        urllib.request.urlopen(f"http://{node['admin_address']}/readyz").close()
        return f"kvfence_ring_members {node_count}" in fetch_metrics(node)
    except OSError:
        return False


@contextmanager
def start_pinned_cluster(node_count: int, memory: str, cores: Sequence[str]) -> Iterator[list[Json]]:
    """Yield the nodes, and set `KVFENCE_TOKEN`. Each of `cores` gets nodes with consecutive names."""
    with tempfile.NamedTemporaryFile("w") as secret_file, ExitStack() as stack:
        print(secrets.token_hex(24), file=secret_file, flush=True)
        secret_flag = f"--secret-file={secret_file.name}"
        token = subprocess.check_output([KVFENCE, "token", secret_flag, "--all-tenants"], text=True)
        os.environ["KVFENCE_TOKEN"] = token.strip()
        command = [KVFENCE, "coordinator", f"--listen={COORDINATOR_ADDRESS}", "--new-cluster"]
        stack.enter_context(start_process([*command, secret_flag, "--log=error"]))
        nodes: list[Json] = []
        for index in range(node_count):
            port, admin_address = FIRST_PORT + index, f"127.0.0.1:{FIRST_ADMIN_PORT + index}"
            command = [KVFENCE, "node", f"--name=cache-{index:03}", f"--memory={memory}", "--threads=1"]
            command += [f"--listen=127.0.0.1:{port}", f"--advertise=localhost:{port}", secret_flag]
            command += [f"--admin-listen={admin_address}", f"--membership=embedded://{COORDINATOR_ADDRESS}"]
            core = cores[index * len(cores) // node_count]
            process = stack.enter_context(start_process(pin_command(core, [*command, "--log=error"])))
            # A node that is terminated moves its blocks first.
            stack.callback(process.kill)
            nodes.append({"address": f"localhost:{port}", "admin_address": admin_address, "pid": process.pid})
        deadline = time.monotonic() + READY_TIMEOUT_SECONDS
        for node in nodes:
            while not is_ready(node, node_count):
                if time.monotonic() > deadline:
                    raise TimeoutError(f"{node['address']} is not ready after {READY_TIMEOUT_SECONDS} s")
                time.sleep(0.2)
        yield nodes
