"""Complete SGLang servers on the CPU, each in its own process group."""

import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, NamedTuple

import httpx
import pytest
from support import wait_until

PAGE_TOKENS = 64
START_TIMEOUT = 300
requires_servers = pytest.mark.skipif(
    not os.environ.get("KVFENCE_SGLANG_SERVERS"),
    reason="set KVFENCE_SGLANG_SERVERS=1 to start SGLang servers",
)
_DIRECTORY = Path(__file__).parent
_ARGUMENTS = f"""
    --host 127.0.0.1 --device cpu --attention-backend torch_native --max-total-tokens 16384
    --page-size {PAGE_TOKENS} --enable-metrics --skip-server-warmup --max-running-requests 16
    --enable-hierarchical-cache --hicache-io-backend direct --hicache-mem-layout page_first_direct
    --hicache-storage-prefetch-policy wait_complete --admin-api-key test --sleep-on-idle
""".split()
_BACKEND = {"backend_name": "kvfence", "module_path": "sglang_fault_storage", "class_name": "FaultStorage"}


class Answer(NamedTuple):
    """`outputs` has the likeliest tokens of each step, with their log probabilities."""

    outputs: list[Any]
    cached_tokens: int
    storage_tokens: int


def reserve_port() -> socket.socket:
    """While the socket is open, only a process that asks for its port by number can get it."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return reservation


class ServerProcess:
    """With `settings=None`, the server has no storage back end."""

    def __init__(self, directory: Path, arguments: Sequence[Any], settings: dict[str, Any] | None) -> None:
        self._reservations = reserve_port(), reserve_port()
        port, group_port = (each.getsockname()[1] for each in self._reservations)
        self.url = f"http://127.0.0.1:{port}"
        self.log_path, self.fault_path = directory / "log", directory / "fault"
        self.fault_path.touch()
        command = [sys.executable, _DIRECTORY / "sglang_cpu_server.py", *_ARGUMENTS, *arguments]
        command += ["--port", port, "--nccl-port", group_port]
        if settings is not None:
            command += ["--hicache-storage-backend", "dynamic", "--hicache-storage-backend-extra-config"]
            command += [json.dumps(_BACKEND | {"interface_v1": 1} | settings)]
        # The tests import kvfence from the checkout, which has no entry points.
        (metadata := directory / "kvfence-0.dist-info").mkdir()
        (metadata / "METADATA").write_text("Name: kvfence\nVersion: 0\n")
        entry_point = "kvfence = kvfence.adapters.sglang_plugin:register_hooks"
        (metadata / "entry_points.txt").write_text(f"[sglang.srt.plugins]\n{entry_point}\n")
        environment = {"GLOO_SOCKET_IFNAME": "lo", "SGLANG_HOST_IP": "127.0.0.1", "HF_HUB_OFFLINE": "1"}
        environment["PYTHONPATH"] = f"{os.environ.get('PYTHONPATH', '')}:{directory}"
        environment["KVFENCE_TEST_FAULT_PATH"] = str(self.fault_path)
        with self.log_path.open("w") as log:
            self._process = subprocess.Popen(
                map(str, command),
                stdout=log,
                stderr=log,
                env=os.environ | environment,
                start_new_session=True,
            )

    def stop(self) -> None:
        # The leader has not been reaped, so the id of its group is still this server's.
        os.killpg(self._process.pid, signal.SIGKILL)
        self._process.wait()
        for reservation in self._reservations:
            reservation.close()

    def is_ready(self) -> bool:
        log = self.log_path.read_text(errors="replace")
        has_exited = os.waitid(os.P_PID, self._process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        assert not has_exited, log[-4000:]
        assert "hit an exception" not in log, log[-4000:]
        return "ready to roll" in log and "Uvicorn running" in log

    def send_request(self, path: str, body: Any = None) -> httpx.Response:
        method = "GET" if body is None else "POST"
        headers = {"Authorization": "Bearer test"}
        return httpx.request(
            method, self.url + path, json=body, headers=headers, timeout=120, trust_env=False
        )

    def generate_answer(self, tokens: list[int], token_count: int = 4, **fields: Any) -> Answer:
        parameters = {"temperature": 0, "max_new_tokens": token_count, "ignore_eos": True}
        body = {"input_ids": tokens, "sampling_params": parameters, "return_logprob": True}
        # The likeliest token of a random model can have a probability of 1, whatever the state is.
        body["top_logprobs_num"] = 20
        reply = self.send_request("/generate", body | fields)
        assert reply.is_success, reply.text
        metadata = reply.json()["meta_info"]
        storage_tokens = (metadata.get("cached_tokens_details") or {}).get("storage", 0)
        return Answer(metadata["output_top_logprobs"], metadata["cached_tokens"], storage_tokens)

    def sum_metric(self, name: str, label: str = "") -> float:
        lines = self.send_request("/metrics").text.splitlines()
        return sum(float(each.split()[-1]) for each in lines if each.startswith(name + "{") and label in each)

    def wait_for_backup(self, token_count: int) -> None:
        """Wait until the server has stored `token_count` tokens since its start."""
        wait_until(lambda: self.sum_metric("sglang:backuped_tokens_total") >= token_count)

    def flush_cache(self) -> None:
        wait_until(lambda: self.send_request("/flush_cache", {}).is_success)


@contextmanager
def start_servers(
    directory: Path, *servers: tuple[Sequence[Any], dict[str, Any] | None]
) -> Iterator[list[ServerProcess]]:
    """Each element of `servers` has the command-line arguments and the settings of the back end."""
    with ExitStack() as stack:
        processes = []
        for arguments, settings in servers:
            processes.append(ServerProcess(Path(tempfile.mkdtemp(dir=directory)), arguments, settings))
            stack.callback(processes[-1].stop)
        deadline = time.monotonic() + START_TIMEOUT
        while starting := [each for each in processes if not each.is_ready()]:
            assert time.monotonic() < deadline, starting[0].log_path.read_text()[-4000:]
            time.sleep(0.2)
        yield processes
