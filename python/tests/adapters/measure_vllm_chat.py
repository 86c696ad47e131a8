"""Measures the time to first token of real vLLM servers under concurrent chat load.

Each configuration has its own replicas. In each round, all get the same new conversations, one after another.
A request goes to a random replica at its scheduled time, from which its latency counts.
"""

import argparse
import json
import os
import random
import socket
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families
from vllm_driver import ENVIRONMENT, MODEL, create_prompt, register_runtime_plugin

from kvfence.testing import LocalCluster

CONNECTORS = {
    "none": None,
    "tier": ("KvfenceOffloadingConnector", "kvfence.adapters.vllm.offloading"),
    "direct": ("KvfenceConnector", "kvfence.adapters.vllm.connector"),
}
TIMEOUT_SECONDS = 600


@dataclass(frozen=True)
class ChatRequest:
    arrival_seconds: float
    replica_index: int
    prompt: list[int]


def create_requests(seed: int, arguments: argparse.Namespace) -> list[ChatRequest]:
    """Return interleaved conversations with one system prompt and Poisson arrivals."""
    generator = random.Random(seed)
    system_prompt = create_prompt(generator.getrandbits(64), arguments.system_tokens)
    histories = [system_prompt] * arguments.conversations
    requests, arrival_seconds = [], 0.0
    for _ in range(arguments.turns):
        for index, history in enumerate(histories):
            histories[index] = history + create_prompt(generator.getrandbits(64), arguments.turn_tokens)
            requests.append(
                ChatRequest(arrival_seconds, generator.randrange(arguments.replicas), histories[index])
            )
            arrival_seconds += generator.expovariate(arguments.rate)
    return requests


@contextmanager
def start_server(options: list[str], directory: Path) -> Iterator[tuple[str, subprocess.Popen[bytes]]]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    command = [sys.executable, "-m", "vllm.entrypoints.cli.main", "serve", *options]
    command += ["--host", "127.0.0.1", "--port", str(port), "--served-model-name", "model"]
    python_path = os.pathsep.join(
        [str(directory), str(Path(__file__).parent), os.environ.get("PYTHONPATH", "")]
    )
    environment = os.environ | ENVIRONMENT | {"PYTHONPATH": python_path}
    with subprocess.Popen(command, stdout=sys.stderr, env=environment) as process:
        try:
            yield f"http://127.0.0.1:{port}", process
        finally:
            process.terminate()


def wait_for_server(url: str, process: subprocess.Popen[bytes]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while process.poll() is None and time.monotonic() < deadline:
        try:
            request_first_token(url, create_prompt(random.getrandbits(64), 300), 1)
            return
        except OSError:
            time.sleep(1)
    raise RuntimeError(f"the server at {url} did not start")


def request_first_token(url: str, prompt: list[int], output_tokens: int) -> float:
    """Read the whole answer, and return the `time.monotonic()` of its first token."""
    body = {
        "model": "model",
        "prompt": prompt,
        "max_tokens": output_tokens,
        "stream": True,
        "ignore_eos": True,
    }
    request = urllib.request.Request(
        f"{url}/v1/completions", json.dumps(body).encode(), {"Content-Type": "application/json"}
    )
    with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS) as response:
        first_line, first_token_time = response.readline(), time.monotonic()
        assert b'"choices"' in first_line, first_line
        assert b"[DONE]" in response.read()
    return first_token_time


def count_prompt_tokens(urls: list[str]) -> Counter[str]:
    """Return the replicas' prompt tokens, by vLLM's label `source`."""
    counts: Counter[str] = Counter()
    for url in urls:
        with urllib.request.urlopen(f"{url}/metrics", timeout=TIMEOUT_SECONDS) as response:
            families = text_string_to_metric_families(response.read().decode())
        for sample in (sample for family in families for sample in family.samples):
            if sample.name == "vllm:prompt_tokens_by_source_total":
                counts[sample.labels["source"]] += int(sample.value)
    return counts


def run_requests(urls: list[str], requests: list[ChatRequest], output_tokens: int) -> str:
    counts_before, start_time = count_prompt_tokens(urls), time.monotonic()

    def measure_request(request: ChatRequest) -> float:
        arrival_time = start_time + request.arrival_seconds
        time.sleep(max(0.0, arrival_time - time.monotonic()))
        return request_first_token(urls[request.replica_index], request.prompt, output_tokens) - arrival_time

    with ThreadPoolExecutor(len(requests)) as executor:
        seconds = list(executor.map(measure_request, requests))
    counts = count_prompt_tokens(urls) - counts_before
    shares = ", ".join(f"{source} {count / counts.total():.2f}" for source, count in sorted(counts.items()))
    median, p90 = statistics.median(seconds), statistics.quantiles(seconds, n=10)[-1]
    return f"mean {statistics.mean(seconds):.2f} s, median {median:.2f} s, p90 {p90:.2f} s; {shares}"


def list_server_options(name: str, cluster: LocalCluster, arguments: argparse.Namespace) -> list[str]:
    options = [arguments.model, "--enforce-eager", "--kv-cache-memory-bytes", str(arguments.kv_cache_bytes)]
    if connector := CONNECTORS[name]:
        settings: dict[str, object] = {"seeds": cluster.seeds, "tenant": name, "host_cache_bytes": 0}
        if name == "tier":
            settings["host_buffer_bytes"] = arguments.kv_cache_bytes
        transfer = dict(zip(("kv_connector", "kv_connector_module_path"), connector, strict=True))
        transfer |= {"kv_role": "kv_both", "kv_load_failure_policy": "recompute"}
        options += ["--kv-transfer-config", json.dumps({**transfer, "kv_connector_extra_config": settings})]
    return options


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default=MODEL)
    parser.add_argument("--connectors", nargs="+", choices=CONNECTORS, default=list(CONNECTORS))
    parser.add_argument("--rate", type=float, default=0.5, help="requests a second, for all replicas")
    parser.add_argument("--node-memory", default="512MiB")
    counts = {"replicas": 2, "rounds": 3, "conversations": 6, "turns": 4, "system-tokens": 1024}
    counts |= {"turn-tokens": 256, "output-tokens": 8, "kv-cache-bytes": 384 << 20}
    for name, default in counts.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        register_runtime_plugin(directory)
        cluster = stack.enter_context(LocalCluster(node_count=3, memory=arguments.node_memory))
        servers = {
            name: [
                stack.enter_context(start_server(list_server_options(name, cluster, arguments), directory))
                for _ in range(arguments.replicas)
            ]
            for name in arguments.connectors
        }
        for server in (server for each in servers.values() for server in each):
            wait_for_server(*server)
        for seed in range(arguments.rounds):
            requests = create_requests(seed, arguments)
            for name, replicas in servers.items():
                summary = run_requests([url for url, _ in replicas], requests, arguments.output_tokens)
                print(f"seed {seed}, {name}: {summary}", flush=True)


if __name__ == "__main__":
    main()
