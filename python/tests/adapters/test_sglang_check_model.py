"""`kvfence check-model --engine sglang`, on directories that have only a configuration."""

import subprocess

import pytest

pytest.importorskip("sglang")

from model_families import FAMILIES, GPU_FAMILIES, Family
from sglang.srt import runtime_context

from kvfence.check_sglang_model import main
from kvfence.testing import find_executable

OPTIONS = ["--device", "cpu", "--attention-backend", "torch_native", "--page-size", "64"]


@pytest.fixture
def check_model(tmp_path, capsys):
    def check(family, architecture, *options):
        family.create_config(dtype="bfloat16").save_pretrained(tmp_path)
        override = f'--json-model-override-args={{"architectures": ["{architecture}"]}}'
        return main([str(tmp_path), *OPTIONS, override, *options]), capsys.readouterr().out

    state = runtime_context.snapshot_context()
    yield check
    runtime_context.restore_context(state)


def test_model_that_accepts_images_is_accepted_by_default(check_model):
    status, output = check_model(FAMILIES["qwen3_vl"], "Qwen3VLForConditionalGeneration")
    assert (status, output.splitlines()[0]) == (0, "KvfenceStorage: accepted")
    assert "(--page-size): 64" in output
    assert "requests with media bypass the cache" in output


def test_refusal_names_each_cause(check_model):
    status, output = check_model(GPU_FAMILIES["minimax_m3"], "LlamaForCausalLM", "--load-format=dummy")
    assert (status, output.splitlines()[0]) == (1, "KvfenceStorage: refused")
    assert "\n  model_type is 'minimax_m3_vl_text'" in output
    assert "\n  load_format is 'dummy'" in output


def test_window_pool_needs_a_back_end_that_reads_it(check_model):
    arguments = FAMILIES["gemma3"], "Gemma3ForConditionalGeneration"
    status, output = check_model(*arguments)
    assert status == 1
    assert "torch_native reads the wrong pages" in output
    assert check_model(*arguments, "--disable-hybrid-swa-memory")[0] == 0


def test_quantized_model_needs_the_overflow_bound(check_model):
    status, output = check_model(Family("llama"), "LlamaForCausalLM", "--quantization=w8a8_int8")
    assert status == 0
    assert "only if the weights pass the overflow bound" in output


def test_command_selects_the_module(tmp_path):
    interpreter = tmp_path / "python"
    interpreter.write_text('#!/bin/sh\necho "$@"\n')
    interpreter.chmod(0o700)
    command = [find_executable(), "check-model", "--python", interpreter, "--engine=sglang", "name", "--tp=2"]
    process = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert process.stdout == "-P -m kvfence.check_sglang_model name --tp=2\n"
