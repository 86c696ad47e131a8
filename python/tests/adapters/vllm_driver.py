"""Runs a real vLLM engine in a child process, for tests and measurements."""

import importlib.metadata
import importlib.util
import multiprocessing
import os
import random
import sys
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, Self

MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
_RESPONSE_TIMEOUT_SECONDS = 280
_STORE_TIMEOUT_SECONDS = 30
ENVIRONMENT = {
    "VLLM_NO_USAGE_STATS": "1",
    "DO_NOT_TRACK": "1",
    "VLLM_HOST_IP": "127.0.0.1",
    "GLOO_SOCKET_IFNAME": "lo",
    "UCX_NET_DEVICES": "lo",
    "VLLM_NIXL_SIDE_CHANNEL_HOST": "127.0.0.1",
}


def has_offloading() -> bool:
    return not importlib.metadata.version("vllm").startswith("0.33.")


def has_cpu_kernels() -> bool:
    """PyPI's wheels have only GPU kernels."""
    package = importlib.util.find_spec("vllm")
    if not package or not package.origin:
        return False
    library = Path(package.origin).with_name("_C.abi3.so")
    return library.exists() and b"cpu_attention_with_kv_cache" in library.read_bytes()


def create_prompt(seed: int, token_count: int = 2100) -> list[int]:
    generator = random.Random(seed)
    return [generator.randrange(100, 40000) for _ in range(token_count)]


@dataclass(frozen=True)
class Generation:
    # The token ids and their exact log-probabilities, for each prompt.
    outputs: list[list[tuple[int, float]]]
    # By "load_<status>", from vLLM's Prometheus metrics.
    load_counts: Counter[str]
    seconds: float
    # What a prefill engine hands to a decode engine, for the first prompt.
    transfer_parameters: dict[str, Any] | None
    # For each prompt: the tokens that were not computed, and each step's log-probabilities by token id.
    cached_token_counts: list[int]
    distributions: list[list[dict[int, float]]]


class Engine:
    """`settings` is `kv_connector_extra_config`, or `None` for no connector."""

    def __init__(
        self, settings: dict[str, Any] | None, transfer: dict[str, Any] | None = None, **arguments: Any
    ) -> None:
        # With prefill steps of one block, a cold run and a hit compute identical bits.
        defaults: dict[str, Any] = {
            "model": MODEL,
            "dtype": "bfloat16",
            "block_size": 128,
            "max_num_batched_tokens": 256,
            "max_num_seqs": 8,
            "enforce_eager": True,
            "kv_cache_memory_bytes": 256 << 20,
            "disable_log_stats": False,
        }
        if settings is not None:
            defaults["kv_transfer_config"] = {
                "kv_connector": "KvfenceConnector",
                "kv_connector_module_path": "kvfence.adapters.vllm.connector",
                "kv_role": "kv_both",
                "kv_load_failure_policy": "recompute",
                "kv_connector_extra_config": settings,
                **(transfer or {}),
            }
        context = multiprocessing.get_context("spawn")
        self._connection, child_connection = context.Pipe()
        self._process = context.Process(target=_serve, args=(child_connection, defaults | arguments))
        self._process.start()
        child_connection.close()

    def generate(
        self,
        *prompts: list[int],
        salt: str | None = None,
        inputs: dict[str, Any] | None = None,
        **sampling: Any,
    ) -> Generation:
        """Generate greedily. Raise `EOFError` if the engine did not start or has died."""
        counts_before = self.get_block_counts()
        outputs, *details = self._call(
            "generate", prompts, (inputs or {}) | ({"cache_salt": salt} if salt else {}), sampling
        )
        counts = self.get_block_counts() - counts_before
        load_counts = Counter({name: count for name, count in counts.items() if name.startswith("load_")})
        return Generation(outputs, load_counts, *details)

    def get_block_counts(self) -> Counter[str]:
        return self._call("get_block_counts")

    def call_workers(self, method: str, **keywords: Any) -> list[Any]:
        """Call a method of vLLM's workers or of `WorkerExtension`, and return their results."""
        return self._call("call_workers", method, keywords)

    def wait_for_stores(self) -> None:
        """Wait until no store pins a page, and empty the local prefix cache."""
        # A step reports the copies into the host buffer, which starts the tier's stores.
        self.get_block_counts()
        deadline = time.monotonic() + _STORE_TIMEOUT_SECONDS
        while not self._call("reset_prefix_cache"):
            assert time.monotonic() < deadline, "pages are still pinned"
            time.sleep(0.02)

    def _call(self, *request: Any) -> Any:
        self._connection.send(request)
        if not self._connection.poll(_RESPONSE_TIMEOUT_SECONDS):
            raise TimeoutError(f"no response to {request[0]} after {_RESPONSE_TIMEOUT_SECONDS} s")
        return self._connection.recv()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._connection.close()
        self._process.join(_STORE_TIMEOUT_SECONDS)
        self._process.kill()


class WorkerExtension:
    """Updates weights as reinforcement learning frameworks do, without vLLM's `reload_weights`."""

    def load_checkpoint(self: Any, weights_path: str) -> None:
        from safetensors.torch import load_file
        from vllm.model_executor.model_loader.reload import (
            finalize_layerwise_reload,
            initialize_layerwise_reload,
        )

        model = self.model_runner.get_model()
        initialize_layerwise_reload(model)
        model.load_weights(load_file(f"{weights_path}/model.safetensors").items())
        finalize_layerwise_reload(model, self.model_config)

    def write_parameter(self: Any, weights_path: str) -> None:
        """Write without any call that kvfence wraps."""
        self.model_runner.get_model().model.layers[0].input_layernorm.weight.data.mul_(0.5)


class _Server:
    def __init__(self, arguments: dict[str, Any]) -> None:
        import vllm

        self.llm = vllm.LLM(**arguments)

    def generate(
        self, prompts: list[list[int]], fields: dict[str, Any], sampling: dict[str, Any]
    ) -> tuple[Any, ...]:
        import vllm
        from vllm.lora.request import LoRARequest

        defaults = {"temperature": 0, "max_tokens": 8, "logprobs": 0, "ignore_eos": True}
        adapter = fields.pop("lora_request", None)
        inputs = [{"prompt_token_ids": each, **fields} for each in prompts]
        start = time.perf_counter()
        results = self.llm.generate(
            inputs,
            vllm.SamplingParams(**defaults | sampling),
            use_tqdm=False,
            lora_request=adapter and LoRARequest(**adapter),
        )
        seconds = time.perf_counter() - start
        completions = [result.outputs[0] for result in results]
        outputs = [
            [(token, step[token].logprob) for token, step in zip(each.token_ids, each.logprobs, strict=True)]
            for each in completions
        ]
        distributions = [
            [{token: entry.logprob for token, entry in step.items()} for step in each.logprobs]
            for each in completions
        ]
        cached_token_counts = [each.num_cached_tokens for each in results]
        return outputs, seconds, results[0].kv_transfer_params, cached_token_counts, distributions

    def get_block_counts(self) -> Counter[str]:
        from prometheus_client import REGISTRY

        # The front end reads the engine's statistics only while it waits for an output.
        self.generate([[1]], {}, {"max_tokens": 1})
        metrics = [metric for metric in self.llm.get_metrics() if metric.name.startswith("vllm:")]
        counts = Counter(
            {
                f"{metric.labels['operation']}_{metric.labels['status']}": metric.value
                for metric in metrics
                if metric.name == "vllm:kvfence_blocks"
            }
        )
        for each in (sample for family in REGISTRY.collect() for sample in family.samples):
            if each.name == "kvfence_adapter_audits_total":
                counts[f"audit_{each.labels['result']}"] = each.value
        counts["preemptions"] = sum(each.value for each in metrics if each.name == "vllm:num_preemptions")
        return counts

    def call_workers(self, method: str, keywords: dict[str, Any]) -> list[Any]:
        return self.llm.collective_rpc(method, kwargs=keywords)

    def reset_prefix_cache(self) -> bool:
        # The tier's stores end before it empties its host buffer.
        return self.llm.reset_prefix_cache(reset_connector=True)


def register_runtime_plugin(directory: Path) -> None:
    """vLLM loads a plugin in each of its processes."""
    metadata = directory / "cpu_runtime-1.dist-info"
    metadata.mkdir()
    (metadata / "METADATA").write_text("Name: cpu_runtime\nVersion: 1\n")
    (metadata / "entry_points.txt").write_text(
        "[vllm.general_plugins]\ncpu = vllm_cpu_runtime:install_runtime\n"
    )
    sys.path.append(str(directory))


def _serve(connection: Connection, arguments: dict[str, Any]) -> None:
    os.environ.update(ENVIRONMENT)
    plugin_directory = tempfile.TemporaryDirectory()
    if has_offloading():
        register_runtime_plugin(Path(plugin_directory.name))
    server = _Server(arguments)
    try:
        while True:
            method, *parameters = connection.recv()
            connection.send(getattr(server, method)(*parameters))
    except EOFError:
        pass
    finally:
        server.llm.llm_engine.engine_core.shutdown()
