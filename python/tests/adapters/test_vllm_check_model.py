"""`kvfence check-model`, on directories that have only a configuration."""

import os
import re
import subprocess

import pytest
import vllm_setup as setup
from model_families import Family

from kvfence.check_model import main

pytestmark = setup.requires_offloading

TIER, DIRECT = (route["kv_connector"] for route in (setup.OFFLOADING, setup.DIRECT))
OPTIONS = ["--skip-tokenizer-init", "--enforce-eager", "--max-model-len", "1024"]
LLAMA = {"architectures": ["LlamaForCausalLM"], "dtype": "bfloat16"}


@pytest.fixture
def check_model(tmp_path, capsys):
    def check(family, *options, **fields):
        family.create_config(**LLAMA | fields).save_pretrained(tmp_path)
        status = main([str(tmp_path), *OPTIONS, *options])
        return status, capsys.readouterr().out

    return check


def test_accepted_model_has_a_block_size(check_model):
    status, output = check_model(Family("llama"))
    assert (status, output.count(": accepted")) == (0, 2)
    # 2 layers with 2 heads, each with a key and a value of 64 elements of 2 bytes.
    assert output.count("256 tokens, 0.25 MiB") == 2


def test_only_the_tier_accepts_speculative_decoding(check_model, monkeypatch):
    # The model runner of this platform lacks it.
    monkeypatch.setattr(setup.VllmConfig, "_validate_model_runner", lambda _: None)
    option = '--speculative-config={"method": "ngram", "num_speculative_tokens": 2}'
    status, output = check_model(Family("llama"), option)
    assert status == 0
    assert f"{TIER}: accepted" in output
    assert f"{DIRECT}: refused\n  speculative_config.method is 'ngram'" in output


def test_refusal_names_each_cause_with_its_remedy(check_model):
    status, output = check_model(Family("llama"), "--prefix-caching-hash-algo=xxhash", "--load-format=dummy")
    assert (status, output.count(": refused")) == (1, 2)
    assert "\n  cache_config.prefix_caching_hash_algo is 'xxhash'" in output
    assert re.search(r"^  load_config.load_format is 'dummy'.*remedy: use a loader", output, re.MULTILINE)


def test_missing_model_is_an_error(tmp_path, capsys):
    assert main([str(tmp_path), *OPTIONS]) == 2
    assert f"error: vLLM cannot configure {tmp_path}" in capsys.readouterr().err


def test_command_passes_its_arguments_to_the_module(tmp_path):
    interpreter = tmp_path / "python"
    interpreter.write_text('#!/bin/sh\necho "$@"\nexit 1\n')
    interpreter.chmod(0o700)
    command = [os.environ["KVFENCE_EXECUTABLE"], "check-model", "--python", interpreter, "name", "-tp", "2"]
    process = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert (process.returncode, process.stdout) == (1, "-P -m kvfence.check_model name -tp 2\n")
