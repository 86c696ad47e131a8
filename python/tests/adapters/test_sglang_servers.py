"""Complete SGLang servers with small random models. `scripts/test-adapters --release` runs them."""

import base64
import io
import os
import random
import subprocess

import pytest
from support import LONG_TIMEOUT, wait_until

pytest.importorskip("sglang")

import PIL.Image
from sglang_models import IMAGE, IMAGE_END, IMAGE_START, save_model
from sglang_servers import PAGE_TOKENS, requires_servers, start_servers

from kvfence.adapters.status import BYPASSES_METRIC, DISABLED_METRIC
from kvfence.testing import find_executable

pytestmark = [requires_servers, pytest.mark.timeout(3600)]

PREFIX_TOKENS = 8 * PAGE_TOKENS
POOLS_BY_FAMILY = {
    **dict.fromkeys(
        ("llama", "llama4", "ministral3", "mistral4_native", "qwen3_vl", "qwen3_vl_moe"), ("kv",)
    ),
    **dict.fromkeys(("gemma3", "gemma4"), ("kv", "swa")),
}


@pytest.fixture
def settings(cluster, tenant):
    return {"seeds": cluster.seeds, "tenant": tenant, "model_version": "v1", "timeout": LONG_TIMEOUT}


def create_tokens(seed, count=PREFIX_TOKENS):
    return random.Random(seed).choices(range(3, IMAGE_START), k=count)


def create_image(color):
    PIL.Image.new("RGB", (64, 64), color).save(stream := io.BytesIO(), "PNG")
    return "data:image/png;base64," + base64.b64encode(stream.getvalue()).decode()


def assert_images_bypass(writer, reader, placeholder):
    """The prompts differ only in the image. Their text has been stored."""
    prompt = create_tokens(0) + placeholder + create_tokens(3)
    stored_count = writer.sum_metric("sglang:backuped_tokens_total")
    red, blue = (writer.generate_answer(prompt, image_data=create_image(each)) for each in ("red", "blue"))
    assert red.outputs != blue.outputs
    answer = reader.generate_answer(prompt, image_data=create_image("red"))
    assert (answer.outputs, answer.cached_tokens) == (red.outputs, 0)
    assert writer.sum_metric(BYPASSES_METRIC, "mm_inputs") == 2
    # The backups run in order.
    writer.generate_answer([*create_tokens(4), 3])
    writer.wait_for_backup(stored_count + 1)
    assert writer.sum_metric("sglang:backuped_tokens_total") == stored_count + PREFIX_TOKENS


@pytest.mark.parametrize("family", POOLS_BY_FAMILY)
def test_second_server_computes_the_same_logits(tmp_path, settings, family):
    server = save_model(family, tmp_path / "model"), settings
    prompt = create_tokens(0) + create_tokens(2, 30)
    with start_servers(tmp_path, server, server) as (writer, reader):
        writer.generate_answer(create_tokens(0) + create_tokens(1, 9))
        writer.wait_for_backup(PREFIX_TOKENS)
        # A hit in the writer's own cache splits the computation at the same token.
        expected, answer = writer.generate_answer(prompt), reader.generate_answer(prompt)
        assert (expected.cached_tokens, expected.storage_tokens) == (PREFIX_TOKENS, 0)
        assert (answer.outputs, answer.storage_tokens) == (expected.outputs, PREFIX_TOKENS)
        for pool_name in POOLS_BY_FAMILY[family]:
            reader.flush_cache()
            reader.fault_path.write_text(pool_name)
            answer = reader.generate_answer(prompt)
            assert answer.storage_tokens == PREFIX_TOKENS
            assert answer.outputs != expected.outputs, pool_name
        if family == "gemma3":
            assert_images_bypass(writer, reader, [IMAGE_START])
        elif family.startswith("qwen3_vl"):
            assert_images_bypass(writer, reader, [IMAGE_START, IMAGE, IMAGE_END])


def test_hints_keep_the_hit_and_a_weight_update_ends_it(tmp_path, settings):
    prompt = [*create_tokens(0), 3]
    action = {"action_id": "1", "action_type": "kv.fetch", "action_version": "1.0"}
    hints = {"protocol_version": "0.1", "message_id": "1", "actions": [action]}
    with start_servers(tmp_path, (save_model("llama", tmp_path / "model"), settings)) as (server,):
        server.generate_answer(prompt, kv_hints=hints)
        server.wait_for_backup(PREFIX_TOKENS)
        server.flush_cache()
        assert server.generate_answer(prompt, kv_hints=hints).storage_tokens == PREFIX_TOKENS
        server.flush_cache()
        reply = server.send_request("/update_weights_from_disk", {"model_path": str(tmp_path / "model")})
        assert reply.is_success, reply.text
        assert server.generate_answer(prompt).cached_tokens == 0
        wait_until(lambda: server.sum_metric(DISABLED_METRIC, "weights_changed") == 1)


def test_refused_server_answers_the_turns_of_a_streaming_session(tmp_path, settings):
    arguments = [*save_model("llama", tmp_path / "model"), "--enable-streaming-session"]
    with start_servers(tmp_path, (arguments, settings | {"serve_if_refused": True})) as (server,):
        reply = server.send_request("/open_session", {"capacity_of_str_len": 10000, "streaming": True})
        for turn in range(3):
            server.generate_answer(create_tokens(turn, 300), session_params={"id": reply.json()})
        assert server.sum_metric(DISABLED_METRIC, "refused_configuration") == 1


@pytest.mark.skipif(
    "KVFENCE_TEST_MODEL" not in os.environ, reason="KVFENCE_TEST_MODEL names no trained model"
)
def test_check_engine_passes_only_correct_servers(tmp_path, settings):
    arguments = ["--model-path", os.environ["KVFENCE_TEST_MODEL"]]
    with start_servers(tmp_path, (arguments, settings), (arguments, settings), (arguments, None)) as servers:
        command = [find_executable(), "check-engine", "--prompt-tokens=700", f"--reference={servers[2].url}"]
        command += [f"--engine={each.url}" for each in servers[:2]]
        result = subprocess.run(command, capture_output=True, text=True)
        print(result.stdout, result.stderr)
        assert result.returncode == 0
        servers[1].fault_path.write_text("kv")
        result = subprocess.run(command, capture_output=True, text=True)
        print(result.stdout, result.stderr)
        assert result.returncode == 1
        assert "FAILED shared prefixes" in result.stdout
        assert "engine 2 answered" in result.stdout
