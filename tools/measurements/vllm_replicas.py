"""Starts two `vllm serve` processes on the CPU for each shared cache, and that cache's servers."""

import importlib.util
import json
import os
import socket
import subprocess
import sys
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from vllm_driver import ENVIRONMENT

from kvfence.testing import LocalCluster

REPLICA_COUNT = 2
NODE_COUNT = 2
# The memory of each shared cache, and of each engine's prefix cache and host buffer.
CACHE_BYTES, ENGINE_CACHE_BYTES = 1 << 30, 320 << 20

Json = dict[str, Any]


@dataclass
class Replica:
    url: str
    process: "subprocess.Popen[bytes]"


@dataclass
class Connector:
    """`transfer` extends vLLM's `kv_transfer_config`, and `variables` the environment of the engines."""

    transfer: Json
    variables: dict[str, str] = field(default_factory=dict)


@dataclass
class Launcher:
    """Its processes end with `stack`. `directory` holds the plugin of `register_runtime_plugin`."""

    stack: ExitStack
    directory: Path
    cluster: LocalCluster

    def start_process(self, command: list[str], variables: dict[str, str]) -> "subprocess.Popen[bytes]":
        python_path = os.pathsep.join([str(self.directory), os.environ["PYTHONPATH"]])
        environment = os.environ | ENVIRONMENT | {"PYTHONPATH": python_path} | variables
        process = subprocess.Popen(command, stdout=sys.stderr, env=environment)
        self.stack.enter_context(process)
        self.stack.callback(process.terminate)
        return process

    def start_replicas(self, model: str, connector: Connector | None) -> list[Replica]:
        command = [sys.executable, "-m", "vllm.entrypoints.cli.main", "serve", model, "--enforce-eager"]
        # Both references use the replicas without a connector.
        cache_bytes = ENGINE_CACHE_BYTES if connector else 2 * ENGINE_CACHE_BYTES
        command += ["--served-model-name=model", f"--kv-cache-memory-bytes={cache_bytes}"]
        command += ["--host=127.0.0.1", "--disable-uvicorn-access-log", "--skip-tokenizer-init"]
        # Mooncake's keys are vLLM's hashes, which need the same seed in all engines.
        variables = {"OMP_NUM_THREADS": "1", "VLLM_CPU_OMP_THREADS_BIND": "nobind", "PYTHONHASHSEED": "0"}
        if connector:
            transfer = {"kv_role": "kv_both", "kv_load_failure_policy": "recompute"} | connector.transfer
            command += ["--kv-transfer-config", json.dumps(transfer)]
            variables |= connector.variables
        ports = [find_free_port() for _ in range(REPLICA_COUNT)]
        return [
            Replica(f"http://127.0.0.1:{port}", self.start_process([*command, f"--port={port}"], variables))
            for port in ports
        ]


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def describe_kvfence_connector(launcher: Launcher, name: str, module: str, **settings: Any) -> Connector:
    """Without the host cache, every hit crosses TCP."""
    settings |= {"seeds": launcher.cluster.seeds, "tenant": module, "host_cache_bytes": 0}
    return Connector(
        {
            "kv_connector": name,
            "kv_connector_module_path": f"kvfence.adapters.vllm.{module}",
            "kv_connector_extra_config": settings,
        }
    )


def start_lmcache(launcher: Launcher, mode: str) -> Connector:
    """Both engines use one server's shared memory, so no hit crosses TCP."""
    port, segment_name = find_free_port(), f"first_token_{os.getpid()}_{mode}"
    command = [sys.executable, "-m", "lmcache.v1.multiprocess.server", "--host=127.0.0.1", f"--port={port}"]
    command += [f"--l1-size-gb={CACHE_BYTES >> 30}", "--no-l1-use-lazy", "--eviction-policy=LRU"]
    command += [f"--supported-transfer-mode={mode}", "--disable-observability", "--disable-metrics"]
    command += [f"--shm-name={segment_name}"] if mode == "engine_driven" else []
    variables = {"LMCACHE_TRACK_USAGE": "false", "LMCACHE_LOG_LEVEL": "WARNING", "OMP_NUM_THREADS": "1"}
    for name in (f"lmcache_l1_pool_{segment_name}", f"lmcache_fd_{port}.sock"):
        launcher.stack.callback(Path("/dev/shm", name).unlink, missing_ok=True)
    launcher.start_process(command, variables)
    values = {"host": "tcp://127.0.0.1", "port": port, "use_vmm_api": False, "mp_transfer_mode": mode}
    settings = {f"lmcache.mp.{name}": value for name, value in values.items()}
    return Connector({"kv_connector": "LMCacheMPConnector", "kv_connector_extra_config": settings}, variables)


def start_mooncake(launcher: Launcher) -> Connector:
    """Each engine holds a part of the store, as is the default. The TCP settings are those of `compare`."""
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise RuntimeError("Mooncake listens on all interfaces, so it needs a network namespace")
    package = importlib.util.find_spec("mooncake")
    if not package or not package.submodule_search_locations:
        raise RuntimeError("the package mooncake-transfer-engine-non-cuda is not installed")
    port, config_path = find_free_port(), launcher.directory / "mooncake.json"
    config = {"metadata_server": "P2PHANDSHAKE", "master_server_address": f"127.0.0.1:{port}"}
    config |= {"global_segment_size": f"{CACHE_BYTES // REPLICA_COUNT >> 20}MB", "local_buffer_size": "64MB"}
    config_path.write_text(json.dumps(config | {"protocol": "tcp", "device_name": ""}))
    master_path = Path(package.submodule_search_locations[0], "mooncake_master")
    launcher.start_process([str(master_path), f"--port={port}", f"--metrics_port={find_free_port()}"], {})
    variables = {"MC_NUM_TCP_IO_THREADS": "8", "MC_TCP_SLICE_SIZE": "2097152", "MC_LOG_LEVEL": "ERROR"}
    variables |= {"MC_TCP_BIND_ADDRESS": "127.0.0.1", "MOONCAKE_CONFIG_PATH": str(config_path)}
    return Connector({"kv_connector": "MooncakeStoreConnector"}, variables)


CACHES: dict[str, Callable[[Launcher], Connector]] = {
    "tier": lambda launcher: describe_kvfence_connector(
        launcher, "KvfenceOffloadingConnector", "offloading", host_buffer_bytes=ENGINE_CACHE_BYTES
    ),
    "direct": lambda launcher: describe_kvfence_connector(launcher, "KvfenceConnector", "connector"),
    "lmcache": lambda launcher: start_lmcache(launcher, "engine_driven"),
    "lmcache-driven": lambda launcher: start_lmcache(launcher, "lmcache_driven"),
    "mooncake": start_mooncake,
}
