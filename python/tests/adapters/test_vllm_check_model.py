"""`kvfence check-model`, on directories that have only a configuration."""

import json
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


@pytest.mark.parametrize(
    ("route", "settings", "expected_status"),
    [
        (setup.OFFLOADING, {"audit_fraction": 0.01, "host_buffer_bytes": 1 << 30}, 0),
        (setup.DIRECT, {"staging_bytes": 1 << 30, "force_staging": True}, 0),
        (setup.DIRECT, {"unknown_name": 1}, 2),
    ],
)
def test_each_setting_of_a_connector_is_accepted(check_model, route, settings, expected_status):
    transfer = route | {"kv_role": "kv_both", "kv_connector_extra_config": settings}
    status, _ = check_model(Family("llama"), "--kv-transfer-config", json.dumps(transfer))
    assert status == expected_status


def test_settings_of_a_child_of_multi_connector_count(check_model):
    children = [{"kv_connector": "NixlConnector", "kv_connector_extra_config": {"backends": ["UCX"]}}]
    children.append(setup.DIRECT | {"kv_connector_extra_config": {"block_tokens": 512}})
    transfer = {"kv_connector": "MultiConnector", "kv_role": "kv_both"}
    transfer["kv_connector_extra_config"] = {"connectors": children}
    status, output = check_model(Family("llama"), "--kv-transfer-config", json.dumps(transfer))
    assert (status, output.count("512 tokens")) == (0, 2)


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
