"""`kvfence check-engine` against real vLLM servers. Skipped without a CPU build of vLLM.

`KVFENCE_TEST_MODEL` selects another model, or a local directory.
"""

import json
import os
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest
from vllm_driver import ENVIRONMENT, MODEL, has_cpu_kernels, has_offloading, register_runtime_plugin

from kvfence.testing import LocalCluster, find_executable

pytestmark = [
    pytest.mark.skipif(not has_cpu_kernels(), reason="no CPU build of vLLM is installed"),
    pytest.mark.timeout(1200),
]

START_TIMEOUT_SECONDS = 600
SERVER_FLAGS = ["--host=127.0.0.1", "--dtype=bfloat16", "--block-size=128", "--max-model-len=4096"]
SERVER_FLAGS += ["--enforce-eager", f"--kv-cache-memory-bytes={512 << 20}"]


@contextmanager
def start_server(directory, transfer_config, flags=()):
    """Yield a function that waits until the server listens and returns its URL."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    command = [
        sys.executable,
        "-m",
        "vllm.entrypoints.cli.main",
        "serve",
        os.environ.get("KVFENCE_TEST_MODEL", MODEL),
        f"--port={port}",
        *SERVER_FLAGS,
        *flags,
    ]
    if transfer_config:
        command.append(f"--kv-transfer-config={json.dumps(transfer_config)}")
    search_path = [str(Path(__file__).parent), str(directory), os.environ.get("PYTHONPATH", "")]
    environment = os.environ | ENVIRONMENT | {"PYTHONPATH": os.pathsep.join(search_path)}
    environment |= {"VLLM_TARGET_DEVICE": "cpu"}
    # By default every server binds its threads to the same cores.
    environment |= {
        "VLLM_CPU_OMP_THREADS_BIND": "nobind",
        "KVFENCE_TEST_MUTATION": str(directory / "mutation"),
    }
    log_path = directory / f"{port}.log"
    with log_path.open("w") as log:
        process = subprocess.Popen(command, env=environment, stdout=log, stderr=log, start_new_session=True)

    def wait_for_url():
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while "Application startup complete" not in log_path.read_text():
            assert process.poll() is None, log_path.read_text()
            assert time.monotonic() < deadline, log_path.read_text()
            time.sleep(0.2)
        return f"http://127.0.0.1:{port}"

    try:
        yield wait_for_url
    finally:
        process.terminate()
        with suppress(subprocess.TimeoutExpired):
            process.wait(20)
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


@pytest.fixture(scope="module")
def run_check(tmp_path_factory):
    """A function that checks a correct engine together with one that has the named defect."""
    directory = tmp_path_factory.mktemp("servers")
    if has_offloading():
        register_runtime_plugin(directory)
    with ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(node_count=2, memory="512MiB"))

        def create_config(tenant, connector="KvfenceConnector", module="kvfence.adapters.vllm.connector"):
            # Long timeouts, so that a busy machine does not turn an expected hit into a miss.
            settings = {"seeds": cluster.seeds, "tenant": tenant, "lookup_timeout": 5, "timeout": 5}
            return {
                "kv_connector": connector,
                "kv_connector_module_path": module,
                "kv_role": "kv_both",
                "kv_load_failure_policy": "recompute",
                "kv_connector_extra_config": settings,
            }

        mutated_config = create_config("acme", "MutatedConnector", "vllm_mutated_connector")
        configs = [None, create_config("acme"), mutated_config, create_config("other")]
        waiters = [stack.enter_context(start_server(directory, config)) for config in configs]
        reference, correct, mutated, other_tenant = (wait_for_url() for wait_for_url in waiters)

        def run_command(defect):
            (directory / "mutation").write_text(defect)
            second = other_tenant if defect == "other_tenant" else mutated
            command = [find_executable(), "check-engine", "--prompt-tokens=1100", f"--reference={reference}"]
            command += [f"--engine={correct}", f"--engine={second}"]
            result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            print(result.stdout)
            return result

        yield run_command


def test_correct_engines_pass(run_check):
    assert run_check("none").returncode == 0


@pytest.mark.parametrize("mutation", ["shift", "zero", "swap"])
def test_mutated_adapter_fails(run_check, mutation):
    result = run_check(mutation)
    assert result.returncode == 1
    assert "FAILED shared prefixes" in result.stdout
    assert "engine 2 answered" in result.stdout
    assert "no hit" not in result.stdout


def test_engines_that_share_nothing_fail(run_check):
    result = run_check("other_tenant")
    assert result.returncode == 1
    assert "no hit: engine 2" in result.stdout
    assert "wrong answer" not in result.stdout
