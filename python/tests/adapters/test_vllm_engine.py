"""Real vLLM engines and a real cluster. Skipped without a CPU build of vLLM."""

import json
import os
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from vllm_driver import MODEL, Engine, Generation, create_prompt, has_cpu_kernels, has_offloading

from kvfence.testing import LocalCluster

pytestmark = pytest.mark.skipif(not has_cpu_kernels(), reason="no CPU build of vLLM is installed")

PROMPT = create_prompt(seed=1)
ALL_HITS = {"load_hit": 8}


def create_settings(cluster: LocalCluster, **settings: Any) -> dict[str, Any]:
    # Long timeouts, so that a busy machine does not turn an expected hit into a miss.
    defaults = {"tenant": "acme", "constant_weights": True, "lookup_timeout": 5, "timeout": 5}
    return {"seeds": cluster.seeds, **defaults, **settings}


def store_prompt(engine: Engine, prompt: list[int] = PROMPT) -> Generation:
    """Run a prompt that must miss, and wait until all its blocks are committed."""
    committed_before = engine.get_block_counts()["store_committed"]
    generation = engine.generate(prompt)
    assert not generation.load_counts
    engine.wait_for_stores()
    assert engine.get_block_counts()["store_committed"] - committed_before >= len(prompt) // 256
    return generation


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    with LocalCluster(node_count=3, memory="1GiB") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def writer(cluster: LocalCluster) -> Iterator[Engine]:
    with Engine(create_settings(cluster)) as engine:
        yield engine


@pytest.fixture(scope="module")
def cold_run(writer: Engine) -> Generation:
    """The writer's first run of `PROMPT`, whose blocks are now in the cluster."""
    return store_prompt(writer)


@pytest.mark.parametrize("force_staging", [False, True])
def test_second_process_reuses_prefix(
    cluster: LocalCluster, writer: Engine, cold_run: Generation, force_staging: bool
) -> None:
    with Engine(create_settings(cluster, force_staging=force_staging)) as reader:
        remote_hit = reader.generate(PROMPT)
        assert remote_hit.load_counts == ALL_HITS
        assert remote_hit.outputs == cold_run.outputs

        prompt = create_prompt(seed=10 + force_staging)
        assert not reader.generate(prompt).load_counts
        local_hit = reader.generate(prompt)
        assert not local_hit.load_counts
        reader.wait_for_stores()
    remote_hit = writer.generate(prompt)
    assert remote_hit.load_counts == ALL_HITS
    assert remote_hit.outputs == local_hit.outputs


def test_second_process_loads_a_prompt_that_exceeds_its_host_buffer(cluster: LocalCluster) -> None:
    if not has_offloading():
        pytest.skip("the tier needs vLLM 0.36")
    tier = {
        "kv_connector": "KvfenceOffloadingConnector",
        "kv_connector_module_path": "kvfence.adapters.vllm.offloading",
    }
    # The reader's buffer holds 3 of the 8 blocks.
    with (
        Engine(create_settings(cluster, host_buffer_bytes=64 << 20), tier) as writer,
        Engine(create_settings(cluster, host_buffer_bytes=20 << 20), tier) as reader,
    ):
        cold_run = store_prompt(writer)
        remote_hit = reader.generate(PROMPT)
    assert remote_hit.load_counts == ALL_HITS
    assert remote_hit.outputs == cold_run.outputs


def test_other_salt_misses(writer: Engine, cold_run: Generation) -> None:
    for salt, expected_counts in [("first", {}), ("second", {}), ("first", ALL_HITS), (None, ALL_HITS)]:
        generation = writer.generate(PROMPT, salt=salt)
        assert generation.load_counts == expected_counts
        assert generation.outputs == cold_run.outputs
        writer.wait_for_stores()


def test_load_continues_local_hit_inside_block(writer: Engine, cold_run: Generation) -> None:
    writer.wait_for_stores()
    writer.generate(PROMPT[:400])
    generation = writer.generate(PROMPT)
    # The local hit has 384 tokens, so the load starts in the middle of block 1.
    assert generation.load_counts == {"load_hit": 7}
    assert [token for token, _ in generation.outputs[0]] == [token for token, _ in cold_run.outputs[0]]
    assert dict(generation.outputs[0]) == pytest.approx(dict(cold_run.outputs[0]), abs=0.1)
    writer.wait_for_stores()


def test_prompt_of_whole_blocks_computes_its_last_block(writer: Engine) -> None:
    prompt = create_prompt(seed=2, token_count=1024)
    expected = store_prompt(writer, prompt)
    generation = writer.generate(prompt)
    assert generation.load_counts == {"load_hit": 3}
    assert generation.outputs == expected.outputs


@pytest.mark.parametrize(
    "arguments",
    [
        {"hf_overrides": {"rope_parameters": {"rope_type": "default", "rope_theta": 50000.0}}},
        {"dtype": "float16"},
        {"kv_cache_dtype": "fp8"},
        {"tensor_parallel_size": 3},
    ],
    ids=["rope_theta", "dtype", "kv_cache_dtype", "tensor_parallel_size"],
)
def test_other_configuration_misses(
    cluster: LocalCluster, cold_run: Generation, arguments: dict[str, Any]
) -> None:
    with Engine(create_settings(cluster), **arguments) as engine:
        own_run = store_prompt(engine)
        assert own_run.outputs != cold_run.outputs
        own_hit = engine.generate(PROMPT)
        assert own_hit.load_counts == {"load_hit": 8 * arguments.get("tensor_parallel_size", 1)}
        assert own_hit.outputs == own_run.outputs


@pytest.fixture
def model_directory(tmp_path: Path) -> Path:
    from huggingface_hub import snapshot_download

    snapshot = snapshot_download(MODEL, allow_patterns=["*.json", "*.safetensors", "*.txt"])
    return Path(shutil.copytree(snapshot, tmp_path / "model"))


def change_weights(model_directory: Path) -> None:
    from safetensors.torch import load, save_file

    path = model_directory / "model.safetensors"
    weights = load(path.read_bytes())
    weights["model.layers.0.self_attn.k_proj.weight"] *= 0.5
    save_file(weights, path)


def test_other_weights_miss(cluster: LocalCluster, model_directory: Path) -> None:
    with Engine(create_settings(cluster, model_version="1"), model=str(model_directory)) as engine:
        first_run = store_prompt(engine)
    change_weights(model_directory)
    with Engine(create_settings(cluster, model_version="1"), model=str(model_directory)) as engine:
        assert store_prompt(engine).outputs != first_run.outputs


@pytest.mark.parametrize("method", ["reload_weights", "load_checkpoint", "write_parameter"])
def test_weight_reload_without_reset_disables_connector(
    cluster: LocalCluster,
    writer: Engine,
    cold_run: Generation,
    model_directory: Path,
    method: str,
    monkeypatch: pytest.MonkeyPatch,
    request: pytest.FixtureRequest,
) -> None:
    if method == "reload_weights":
        # In its default mode, vLLM 0.36 itself refuses to reload the CPU's repacked weights.
        monkeypatch.setenv("VLLM_RELOAD_MODE", "layerwise")
        # The mode is part of the identity, so only a writer with the same mode shares blocks.
        writer = Engine(create_settings(cluster))
        request.addfinalizer(writer.__exit__)
        cold_run = store_prompt(writer)
    change_weights(model_directory)
    new_prompt = create_prompt(seed=len(method))
    with Engine(create_settings(cluster), worker_extension_cls="vllm_driver.WorkerExtension") as engine:
        assert engine.generate(PROMPT[:600]).load_counts == {"load_hit": 2}
        engine.wait_for_stores()
        engine.call_workers(method, weights_path=str(model_directory))
        generation = engine.generate(PROMPT)
        assert generation.load_counts["load_hit"] == 0
        assert generation.outputs != cold_run.outputs
        assert generation.outputs == engine.generate(PROMPT, salt="cold").outputs
        engine.generate(new_prompt)
        engine.wait_for_stores()
    assert not writer.generate(new_prompt).load_counts


def test_reset_disables_connector_by_default(cluster: LocalCluster, cold_run: Generation) -> None:
    with Engine(create_settings(cluster, constant_weights=False)) as engine:
        assert engine.generate(PROMPT).load_counts == ALL_HITS
        engine.wait_for_stores()
        generation = engine.generate(PROMPT)
        assert not generation.load_counts
        assert generation.outputs == cold_run.outputs


def test_blocks_stored_under_preemption_are_correct(cluster: LocalCluster) -> None:
    prompts = [create_prompt(seed=100 + index, token_count=1020) for index in range(6)]
    # The pool has 25 usable pages. Three prompts take 24, and each needs another page while it decodes.
    with Engine(create_settings(cluster), num_gpu_blocks_override=26, max_model_len=2048) as engine:
        assert all(len(output) == 32 for output in engine.generate(*prompts, max_tokens=32).outputs)
        engine.wait_for_stores()
        assert engine.get_block_counts()["preemptions"] > 0
        for prompt in prompts:
            hit = engine.generate(prompt, max_tokens=1, logit_bias={1000: 100})
            assert hit.load_counts == {"load_hit": 3}
            cold = engine.generate(prompt, salt="cold", max_tokens=1, logit_bias={1000: 100})
            # The batch shapes differed, so the state is not bit-identical.
            assert dict(hit.outputs[0]) == pytest.approx(dict(cold.outputs[0]), abs=0.25)


@pytest.mark.parametrize("force_staging", [False, True], ids=["direct", "staged"])
@pytest.mark.parametrize("kill", [False, True], ids=["paused", "killed"])
def test_node_failure_during_load_is_recomputed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, force_staging: bool, kill: bool
) -> None:
    """Each fault has its own cluster: copies on a substitute would hide a second one."""
    fault_path = tmp_path / "fault.json"
    monkeypatch.setenv("KVFENCE_TEST_FAULT", str(fault_path))
    transfer = {"kv_connector": "FaultConnector", "kv_connector_module_path": "vllm_fault_connector"}
    with (
        LocalCluster(node_count=4, memory="512MiB") as cluster,
        Engine(create_settings(cluster, timeout=2, force_staging=force_staging), transfer) as engine,
    ):
        pids = {node.name: node.pid for node in cluster.nodes}
        prompt = create_prompt(seed=3, token_count=12 * 256 + 50)
        expected = store_prompt(engine, prompt)
        fault_path.write_text(json.dumps({"pids": pids, "kill": kill}))
        generation = engine.generate(prompt)
        pid, first_failed_block = json.loads(fault_path.with_suffix(".applied").read_text())
        assert not fault_path.exists()
        if not kill:
            os.kill(pid, signal.SIGCONT)
        assert generation.load_counts["load_hit"] == first_failed_block
        assert generation.load_counts.total() == 12
        assert generation.outputs == expected.outputs
        # The recomputed blocks are stored again, and a later reader must get correct state from them.
        for _ in range(30):
            engine.wait_for_stores()
            generation = engine.generate(prompt)
            assert generation.outputs == expected.outputs
            if generation.load_counts == {"load_hit": 12}:
                break
        assert generation.load_counts == {"load_hit": 12}
        engine.wait_for_stores()
