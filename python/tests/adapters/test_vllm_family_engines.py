"""Real forward passes of each current model family that vLLM runs on a CPU. Skipped without a CPU build."""

import pytest
from vllm_driver import Engine, has_cpu_kernels

if not has_cpu_kernels():
    pytest.skip("no CPU build of vLLM is installed", allow_module_level=True)

import tokenizers
import transformers
from model_families import FAMILIES
from PIL import Image
from vllm_setup import DIRECT, OFFLOADING, requires_offloading
from vllm_simulation import create_prompt

pytestmark = requires_offloading

# A hit ends with a group of 128 tokens, so nothing reads the input of this compressor.
UNREAD_LAYERS = ["model.layers.2.attn.compressor.state_cache"]
QWEN_TOKEN_IDS = {"vision_start_token_id": 124, "vision_end_token_id": 125}
QWEN_TOKEN_IDS |= {"image_token_id": 126, "video_token_id": 127}
WIDE, SQUARE = (256, 64), (128, 128)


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

    def start(route, **changes):
        settings = {"seeds": cluster.seeds, "tenant": tenant, "lookup_timeout": 20, "timeout": 20}
        settings |= {"constant_weights": True} | (
            {"host_buffer_bytes": 128 << 20} if route is OFFLOADING else {}
        )
        arguments = {"model": str(tmp_path), "skip_tokenizer_init": True, "max_model_len": 4096}
        arguments |= {"kv_cache_memory_bytes": 128 << 20, "max_logprobs": -1}
        arguments |= {"language_model_only": bool(family.vision_fields)}
        arguments |= {"worker_extension_cls": "vllm_state_faults.StateFaults"}
        return Engine(settings, route, **arguments | family.engine_arguments | changes)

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


@pytest.mark.timeout(1200)
@pytest.mark.parametrize(
    ("name", "route"),
    [("deepseek_v3", OFFLOADING), ("deepseek_v3", DIRECT), ("deepseek_v4", OFFLOADING)],
    ids=["mla_tier", "mla_direct", "sparse_tier"],
)
def test_each_tensor_parallel_rank_gets_its_latents(start_engine, name, route, prompts):
    """The tier stores only the first rank's latents and indexer keys, and loads them into every rank."""
    with start_engine(route, tensor_parallel_size=2) as writer:
        cold_runs = run_writer(writer, prompts)
    with start_engine(route, tensor_parallel_size=2) as reader:
        check_hits(reader, name, prompts, cold_runs)


@pytest.mark.parametrize("name", ["qwen3_vl"])
def test_positions_behind_a_restored_image_are_right(start_engine, tmp_path, prompts):
    """An image has fewer positions than tokens, so each later position depends on its shape."""
    save_qwen_processor(tmp_path)
    image_tokens = [QWEN_TOKEN_IDS[f"{each}_token_id"] for each in ("vision_start", "image", "vision_end")]

    def generate(engine, prompt, size, **arguments):
        inputs = {"multi_modal_data": {"image": Image.new("RGB", size, "red")}}
        return generate_and_clear(engine, image_tokens + prompt, inputs=inputs, **arguments)

    arguments = {"language_model_only": False, "skip_tokenizer_init": False}
    arguments |= {"hf_overrides": QWEN_TOKEN_IDS, "limit_mm_per_prompt": {"image": 1, "video": 0}}
    with start_engine(OFFLOADING, **arguments) as writer:
        cold_runs = [generate(writer, prompts[0], WIDE), generate(writer, prompts[1], WIDE, salt="cold")]
    with start_engine(OFFLOADING, **arguments) as reader:
        # The patches of both shapes are equal.
        square = generate(reader, prompts[0], SQUARE)
        assert (square.cached_token_counts, square.distributions == cold_runs[0].distributions) == (
            [0],
            False,
        )
        for prompt, cold_run in zip(prompts, cold_runs, strict=True):
            hit = generate(reader, prompt, WIDE)
            assert (hit.cached_token_counts, hit.distributions) == ([512], cold_run.distributions)


@pytest.mark.parametrize("name", ["gemma3"])
def test_only_text_is_cached_if_the_attention_to_images_is_not_causal(start_engine, tmp_path, name, prompts):
    tokens = {
        "boi_token": "<start_of_image>",
        "eoi_token": "<end_of_image>",
        "image_token": "<image_soft_token>",
    }
    tokenizer = create_tokenizer(list(tokens.values()), extra_special_tokens=tokens)
    images = transformers.Gemma3ImageProcessor(size={"height": 64, "width": 64})
    transformers.Gemma3Processor(images, tokenizer).save_pretrained(tmp_path)
    token_ids = {f"{each}_index": tokenizer.convert_tokens_to_ids(token) for each, token in tokens.items()}
    arguments = {"language_model_only": False, "skip_tokenizer_init": False, "hf_overrides": token_ids}
    arguments |= {"max_num_batched_tokens": 512}
    inputs = {"multi_modal_data": {"image": Image.new("RGB", (64, 64), "red")}}
    with_image = [token_ids["boi_token_index"], *prompts[0]]
    with start_engine(OFFLOADING, **arguments) as writer:
        cold_runs = run_writer(writer, prompts)
        generate_and_clear(writer, with_image, inputs=inputs)
    with start_engine(OFFLOADING, **arguments) as reader:
        check_hits(reader, name, prompts, cold_runs)
        assert generate_and_clear(reader, with_image, inputs=inputs).cached_token_counts == [0]


def create_tokenizer(special_tokens, **arguments):
    """The vocabulary has 128 tokens, and ends with `special_tokens`."""
    words = ["\n", "\n\n", "\n\n\n", "\n\n\n\n"]
    words += [*(f"word{index}" for index in range(124 - len(special_tokens))), *special_tokens]
    vocabulary = tokenizers.models.WordLevel({word: index for index, word in enumerate(words)}, "word0")
    tokenizer = tokenizers.Tokenizer(vocabulary)
    tokenizer.add_special_tokens(special_tokens)
    return transformers.PreTrainedTokenizerFast(tokenizer_object=tokenizer, **arguments)


def save_qwen_processor(directory):
    tokenizer = create_tokenizer(
        [f"<|{each}|>" for each in ("vision_start", "vision_end", "image_pad", "video_pad")]
    )
    size = {"shortest_edge": 32 * 32, "longest_edge": 256 * 256}
    images = transformers.Qwen2VLImageProcessor(size=size, patch_size=16)
    transformers.Qwen3VLProcessor(images, tokenizer, transformers.Qwen3VLVideoProcessor()).save_pretrained(
        directory
    )
