"""Audits in a real vLLM engine. Skipped without a CPU build of vLLM. `pytest -s` prints the distances."""

import time

import pytest
from test_vllm_engine import cluster, create_settings  # noqa: F401
from vllm_driver import Engine, create_prompt, has_cpu_kernels, has_offloading

# ruff: noqa: F811

pytestmark = pytest.mark.skipif(not has_cpu_kernels(), reason="no CPU build of vLLM is installed")

TIER = {
    "kv_connector": "KvfenceOffloadingConnector",
    "kv_connector_module_path": "kvfence.adapters.vllm.offloading",
}
BLOCK_COUNT = 2
TOKEN_COUNT = BLOCK_COUNT * 256 + 9


def wait_for_audits(engine, expected_count):
    deadline = time.monotonic() + 120
    while True:
        counts = engine.get_block_counts()
        results = [int(counts[f"audit_{each}"]) for each in ("passed", "failed", "skipped")]
        if sum(results) >= expected_count:
            return results
        assert time.monotonic() < deadline, f"{results} audits have ended, expected {expected_count}"


# With bfloat16 and an FP8 cache, vLLM 0.36's AMX kernel computes NaN, with or without a connector.
@pytest.mark.parametrize(
    ("is_tier", "formats"),
    [(True, {}), (False, {"dtype": "float16", "kv_cache_dtype": "fp8"})],
    ids=["tier", "direct_fp8"],
)
def test_audits_pass_honest_hits_and_find_planted_faults(cluster, tenant, is_tier, formats):
    if is_tier and not has_offloading():
        pytest.skip("the tier needs vLLM 0.36")
    settings = create_settings(cluster, tenant=tenant, audit_fraction=1)
    settings |= {"host_buffer_bytes": 128 << 20} if is_tier else {}
    arguments = {"worker_extension_cls": "vllm_write_faults.WriteFaults", "max_num_batched_tokens": 400}
    with Engine(settings, TIER if is_tier else None, **formats, **arguments) as engine:
        engine.call_workers("take_comparisons")
        # The prompts share batches, whose chunks end within blocks.
        prompts = [create_prompt(seed, TOKEN_COUNT) for seed in range(6)]
        engine.generate(*prompts, max_tokens=1)
        engine.wait_for_stores()
        for index, prompt in enumerate(prompts, 1):
            assert engine.generate(prompt, max_tokens=2).load_counts == {"load_hit": BLOCK_COUNT}
            assert wait_for_audits(engine, index) == [index, 0, 0]
        print("honest", engine.call_workers("take_comparisons"))

        for index, fault in enumerate(["weights", "positions", "layers"], 1):
            prompt = create_prompt(100 + index, TOKEN_COUNT)
            expected = engine.generate(prompt, salt="reference", max_tokens=2)
            engine.call_workers("plant_fault", fault=fault)
            engine.generate(prompt, max_tokens=1)
            engine.wait_for_stores()
            engine.call_workers("remove_fault", fault=fault)
            assert engine.generate(prompt, max_tokens=1).load_counts == {"load_hit": BLOCK_COUNT}
            results = wait_for_audits(engine, len(prompts) + index)
            print(fault, engine.call_workers("take_comparisons"))
            assert results == [len(prompts), index, 0]
            generation = engine.generate(prompt, max_tokens=2)
            assert (generation.cached_token_counts, generation.outputs) == ([0], expected.outputs)
