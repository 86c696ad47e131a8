"""Real forward passes of small random models through each connector. Skipped without a CPU build of vLLM."""

import importlib.util
import socket

import pytest
from vllm_driver import Engine, has_cpu_kernels

if not has_cpu_kernels():
    pytest.skip("no CPU build of vLLM is installed", allow_module_level=True)

import safetensors.torch
import torch
import transformers
from models import create_model
from vllm_setup import DIRECT, OFFLOADING, ROUTES, requires_offloading
from vllm_simulation import create_prompt

PROMPT = create_prompt(1, 600)
# Large weights make each output depend strongly on the state.
FIELDS = {"head_dim": 64, "initializer_range": 0.3, "max_position_embeddings": 2048}
LINEAR = {"linear_num_key_heads": 2, "linear_num_value_heads": 2}
LINEAR |= {"linear_key_head_dim": 64, "linear_value_head_dim": 64}
LINEAR |= {"num_experts": 4, "num_experts_per_tok": 2}
LINEAR |= {"moe_intermediate_size": 64, "shared_expert_intermediate_size": 64}
# The CPU's kernel needs the sizes of the real model.
LATENT = {"kv_lora_rank": 512, "qk_rope_head_dim": 64, "qk_nope_head_dim": 128, "v_head_dim": 128}
LATENT |= {"first_k_dense_replace": 2}
WINDOW = {"sliding_window": 100, "layer_types": ["sliding_attention", "full_attention"]}


@pytest.fixture
def start_engine(cluster, tenant, tmp_path, monkeypatch):
    def start(route, tenant=tenant, nixl_role=None, **arguments):
        settings = {"seeds": cluster.seeds, "tenant": tenant, "lookup_timeout": 20, "timeout": 20}
        settings |= {"constant_weights": True, "block_tokens": arguments.pop("block_tokens", 128)}
        if route is OFFLOADING:
            settings["host_buffer_bytes"] = 64 << 20
        defaults = {"model": str(tmp_path / "model"), "skip_tokenizer_init": True, "max_model_len": 1024}
        defaults |= {"max_num_batched_tokens": 128, "kv_cache_memory_bytes": 64 << 20}
        settings = {name: value for name, value in settings.items() if value}
        if nixl_role:
            with socket.create_server(("127.0.0.1", 0)) as listener:
                monkeypatch.setenv("VLLM_NIXL_SIDE_CHANNEL_PORT", str(listener.getsockname()[1]))
            children = [
                {"kv_connector": "NixlConnector", "kv_role": nixl_role, "kv_buffer_device": "cpu"},
                route
                | {
                    "kv_role": "kv_both",
                    "kv_load_failure_policy": "recompute",
                    "kv_connector_extra_config": settings,
                },
            ]
            settings = {"connectors": children}
            route = {"kv_connector": "MultiConnector", "kv_connector_module_path": None}
        return Engine(settings, route, **defaults | arguments)

    return start


def generate_and_clear(engine, prompt=PROMPT, **arguments):
    """Afterwards only the cluster has the state."""
    generation = engine.generate(prompt, **arguments)
    engine.wait_for_stores()
    return generation


@requires_offloading
@pytest.mark.parametrize(
    ("route", "model_type", "fields", "arguments"),
    [
        pytest.param(OFFLOADING, "llama", {}, {}, id="full"),
        pytest.param(OFFLOADING, "llama", {}, {"kv_cache_dtype": "fp8"}, id="fp8"),
        pytest.param(OFFLOADING, "llama", {}, {"tensor_parallel_size": 2}, id="tensor_parallel"),
        pytest.param(OFFLOADING, "llama", {}, {"pipeline_parallel_size": 2}, id="pipeline_parallel"),
        pytest.param(DIRECT, "llama", {}, {"pipeline_parallel_size": 2}, id="direct_pipeline_parallel"),
        pytest.param(DIRECT, "deepseek_v3", LATENT, {}, id="direct_mla"),
        pytest.param(OFFLOADING, "gemma3_text", WINDOW, {}, id="window"),
        pytest.param(DIRECT, "gemma3_text", WINDOW, {}, id="direct_window"),
        pytest.param(
            DIRECT, "mistral", {"sliding_window": WINDOW["sliding_window"]}, {}, id="direct_only_window"
        ),
        pytest.param(
            OFFLOADING,
            "qwen3_next",
            {"layer_types": ["linear_attention", "full_attention"], **LINEAR},
            {"block_tokens": None},
            id="mamba",
        ),
    ],
)
def test_second_engine_generates_the_same_output(
    start_engine, tmp_path, route, model_type, fields, arguments
):
    create_model(model_type, **FIELDS | fields).bfloat16().save_pretrained(tmp_path / "model")
    with start_engine(route, **arguments) as writer:
        cold_run = generate_and_clear(writer)
        assert not cold_run.load_counts
        # The control: the output depends on the part of the prompt that is restored.
        assert writer.generate([*create_prompt(2, 512), *PROMPT[512:]]).outputs != cold_run.outputs
    with start_engine(route, **arguments) as reader:
        hit = reader.generate(PROMPT)
    assert set(hit.load_counts) == {"load_hit"}
    assert hit.load_counts["load_hit"] >= 4
    assert hit.outputs == cold_run.outputs


@requires_offloading
@pytest.mark.skipif(not importlib.util.find_spec("nixl"), reason="NIXL is not installed")
@pytest.mark.parametrize("route", ROUTES)
def test_prefill_engine_stores_and_decode_engine_does_not(start_engine, tmp_path, tenant, route):
    create_model(**FIELDS).bfloat16().save_pretrained(tmp_path / "model")
    with (
        start_engine(route, nixl_role="kv_producer") as prefill,
        start_engine(route, f"{tenant}-decode", "kv_consumer") as decode,
    ):
        request = {"do_remote_decode": True, "do_remote_prefill": False}
        handover = prefill.generate(PROMPT, max_tokens=1, extra_args={"kv_transfer_params": request})
        received = generate_and_clear(decode, extra_args={"kv_transfer_params": handover.transfer_parameters})
        cold_run = decode.generate(PROMPT)
        assert not cold_run.load_counts
        # After a transfer, the last token of the prompt is computed alone, which rounds differently.
        assert received.outputs[0][0] == pytest.approx(cold_run.outputs[0][0], abs=0.1)
        prefill.wait_for_stores()
        hit = prefill.generate(PROMPT)
        assert (hit.load_counts, hit.outputs) == ({"load_hit": 4}, cold_run.outputs)


def save_adapter(model, directory, seed):
    peft = pytest.importorskip("peft")
    torch.manual_seed(seed)
    config = peft.LoraConfig(r=8, lora_alpha=32, target_modules=["k_proj", "v_proj"], init_lora_weights=False)
    adapted = peft.get_peft_model(model, config)
    adapted.save_pretrained(directory)
    adapted.unload()


@pytest.mark.parametrize("route", ROUTES)
def test_adapter_hits_only_under_its_content(start_engine, tmp_path, route):
    model = create_model(**FIELDS).bfloat16()
    model.save_pretrained(tmp_path / "model")
    adapter = {"lora_name": "name", "lora_int_id": 1, "lora_path": str(tmp_path / "adapter")}
    inputs = {"lora_request": adapter}
    outputs = []
    for seed in (1, 2):
        save_adapter(model, adapter["lora_path"], seed)
        with start_engine(route, enable_lora=True) as engine:
            # This loads the adapter.
            engine.generate([5, 6], inputs=inputs)
            cold_run = generate_and_clear(engine, inputs=inputs)
            assert not cold_run.load_counts
            hit = generate_and_clear(engine, inputs=inputs)
            assert (hit.load_counts, hit.outputs) == ({"load_hit": 4}, cold_run.outputs)
            outputs.append(cold_run.outputs)
            if seed == 2:
                save_adapter(model, adapter["lora_path"], 1)
                replaced = engine.generate(PROMPT, inputs={"lora_request": adapter | {"lora_int_id": 2}})
                assert replaced.outputs == outputs[0]
    assert outputs[0] != outputs[1]


@pytest.mark.parametrize("route", ROUTES)
def test_image_hits_only_under_its_content(start_engine, tmp_path, route):
    from PIL import Image
    from vllm_driver import MODEL

    tokenizer = transformers.AutoTokenizer.from_pretrained(MODEL)
    tokenizer.add_special_tokens({"additional_special_tokens": ["<image>"]})
    image_token = tokenizer.convert_tokens_to_ids("<image>")
    sizes = {"hidden_size": 64, "intermediate_size": 64, "num_hidden_layers": 2, "num_attention_heads": 2}
    torch.manual_seed(1)
    config = transformers.LlavaConfig(
        vision_config=transformers.CLIPVisionConfig(**sizes, image_size=64, patch_size=8),
        text_config=transformers.LlamaConfig(**sizes, **FIELDS, vocab_size=len(tokenizer)),
        image_token_index=image_token,
    )
    transformers.LlavaForConditionalGeneration(config).bfloat16().save_pretrained(tmp_path / "model")
    # vLLM expects the names that published checkpoints have.
    path = tmp_path / "model" / "model.safetensors"
    weights = safetensors.torch.load(path.read_bytes())
    prefix = "vision_tower."
    safetensors.torch.save_file(
        {name.replace(prefix, f"{prefix}vision_model."): weights[name] for name in weights}, path
    )
    images = transformers.CLIPImageProcessor(size={"shortest_edge": 64}, crop_size=64)
    transformers.LlavaProcessor(
        images, tokenizer, 8, "default", num_additional_image_tokens=1
    ).save_pretrained(tmp_path / "model")

    def generate(engine, color, uuid):
        inputs = {"multi_modal_data": {"image": Image.new("RGB", (64, 64), color)}}
        return generate_and_clear(
            engine, [image_token, *PROMPT], inputs=inputs | {"multi_modal_uuids": {"image": [uuid]}}
        )

    with start_engine(route, skip_tokenizer_init=False) as writer:
        red = generate(writer, "red", "reused")
    with start_engine(route, skip_tokenizer_init=False) as reader:
        blue = generate(reader, "blue", "reused")
        assert not blue.load_counts
        assert blue.outputs != red.outputs
        hit = generate(reader, "red", "other")
        assert (hit.load_counts, hit.outputs) == ({"load_hit": 5}, red.outputs)
