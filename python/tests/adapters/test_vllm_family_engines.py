"""Real forward passes of each current model family that vLLM runs on a CPU. Skipped without a CPU build."""

import pytest
from vllm_driver import Engine, has_cpu_kernels

if not has_cpu_kernels():
    pytest.skip("no CPU build of vLLM is installed", allow_module_level=True)

from model_families import FAMILIES
from vllm_setup import DIRECT, OFFLOADING, requires_offloading
from vllm_simulation import create_prompt

pytestmark = requires_offloading

# A hit ends with a group of 128 tokens, so nothing reads the input of this compressor.
UNREAD_LAYERS = ["model.layers.2.attn.compressor.state_cache"]


@pytest.fixture
def prompts(name):
    """Two prompts of different lengths, which have only the family's prefix in common."""
    prefix = create_prompt(1, FAMILIES[name].prefix_tokens)
    return [prefix + create_prompt(2, 30), prefix + create_prompt(3, 101)]


@pytest.fixture
def start_engine(cluster, tenant, tmp_path, monkeypatch, name):
    """Saves a model of the family `name`."""
    family = FAMILIES[name]
    family.save_model(tmp_path)
    # One process for each engine halves the duration of a start.
    monkeypatch.setenv("VLLM_ENABLE_V1_MULTIPROCESSING", "0")
    if name == "deepseek_v4":
        # vLLM prepares this model's batches with Triton kernels, which Triton's interpreter runs.
        monkeypatch.setenv("TRITON_INTERPRET", "1")
        monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "")

    def start(route):
        settings = {"seeds": cluster.seeds, "tenant": tenant, "lookup_timeout": 20, "timeout": 20}
        settings |= {"constant_weights": True} | (
            {"host_buffer_bytes": 128 << 20} if route is OFFLOADING else {}
        )
        arguments = {"model": str(tmp_path), "skip_tokenizer_init": True, "max_model_len": 4096}
        arguments |= {"kv_cache_memory_bytes": 128 << 20, "max_logprobs": -1}
        arguments |= {"language_model_only": bool(family.vision_fields)}
        arguments |= {"worker_extension_cls": "vllm_state_faults.StateFaults"}
        return Engine(settings, route, **arguments | family.engine_arguments)

    return start


def generate_and_clear(engine, prompt, **arguments):
    """Return the log-probabilities of the whole vocabulary. Afterwards only the cluster has the state."""
    generation = engine.generate(prompt, logprobs=-1, **arguments)
    engine.wait_for_stores()
    return generation


def run_writer(writer, prompts):
    """Return the runs of both prompts without a hit. Only the first is stored without a salt."""
    cold_runs = [generate_and_clear(writer, prompts[0]), generate_and_clear(writer, prompts[1], salt="cold")]
    assert not any(each.load_counts for each in cold_runs)
    return cold_runs


def check_hits(reader, name, prompts, cold_runs):
    for prompt, cold_run in zip(prompts, cold_runs, strict=True):
        hit = generate_and_clear(reader, prompt)
        assert set(hit.load_counts) == {"load_hit"}
        assert hit.cached_token_counts == [FAMILIES[name].prefix_tokens]
        assert hit.distributions == cold_run.distributions


@pytest.mark.timeout(600)
@pytest.mark.parametrize("name", list(FAMILIES))
def test_second_engine_computes_the_same_logits(start_engine, name, prompts):
    with start_engine(OFFLOADING) as writer:
        cold_runs = run_writer(writer, prompts)
    with start_engine(OFFLOADING) as reader:
        check_hits(reader, name, prompts, cold_runs)
        (parts,) = reader.call_workers("list_state_parts")
        assert parts
        for group_id, layer_names in parts:
            reader.call_workers("zero_next_load", group_id=group_id, layer_names=layer_names)
            is_equal = generate_and_clear(reader, prompts[0]).distributions == cold_runs[0].distributions
            assert is_equal == (layer_names == UNREAD_LAYERS), layer_names


@pytest.mark.parametrize("name", ["llama4", "ministral3_native", "mistral4_native", "qwen3_vl"])
def test_direct_connector_restores_the_same_logits(start_engine, name, prompts):
    with start_engine(DIRECT) as writer:
        cold_runs = run_writer(writer, prompts)
        # The control: the output depends on the part of the prompt that is restored.
        other_start = writer.generate(create_prompt(4, 512) + prompts[0][512:], logprobs=-1)
        assert other_start.distributions != cold_runs[0].distributions
    with start_engine(DIRECT) as reader:
        check_hits(reader, name, prompts, cold_runs)
