"""A real server with kvfence answers whatever one without it does. Skipped without a CPU build of vLLM.

`KVFENCE_FUZZ_SEEDS` sets the number of rounds.
"""

import http.client
import json
import os
import random
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from vllm_driver import has_cpu_kernels, register_runtime_plugin

if not has_cpu_kernels():
    pytest.skip("no CPU build of vLLM is installed", allow_module_level=True)

import tokenizers
import vllm_setup as setup
from test_vllm_check_engine import start_server
from test_vllm_family_engines import create_tokenizer
from vllm_request_generator import MAX_TOKEN_COUNT, generate_request

pytestmark = pytest.mark.timeout(3600)

ROUND_COUNT = int(os.environ.get("KVFENCE_FUZZ_SEEDS", "6"))
ANSWER_TIMEOUT_SECONDS = 120
FLAGS = [f"--max-model-len={MAX_TOKEN_COUNT}", f"--kv-cache-memory-bytes={8 << 20}"]
FLAGS += ["--scheduling-policy=priority", "--max-num-batched-tokens=700"]


def send_request(url, request):
    """Return the HTTP status, or `None` for an aborted request. A stream's error has the status 500."""
    data, headers = json.dumps(request.body).encode(), {"Content-Type": "application/json"}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        timeout = request.abort_seconds or ANSWER_TIMEOUT_SECONDS
        with opener.open(
            urllib.request.Request(url + request.path, data, headers), None, timeout
        ) as response:
            status = 500 if b'data: {"error"' in response.read() else response.status
    except urllib.error.HTTPError as error:
        status = error.code
    except http.client.IncompleteRead:
        status = 500
    except OSError as error:
        status = repr(error)
    return None if request.abort_seconds else status


@setup.requires_offloading
def test_server_answers_each_request_as_without_kvfence(cluster, tenant, tmp_path, monkeypatch):
    directory = setup.save_model(tmp_path / "model", head_dim=64, max_position_embeddings=MAX_TOKEN_COUNT)
    tokenizer = create_tokenizer(
        [], chat_template="{% for each in messages %}{{ each.content }} {% endfor %}"
    )
    tokenizer.backend_tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.WhitespaceSplit()
    tokenizer.save_pretrained(directory)
    monkeypatch.setenv("KVFENCE_TEST_MODEL", str(directory))
    setup_directory = tmp_path / "plugin"
    setup_directory.mkdir()
    register_runtime_plugin(setup_directory)
    settings = {"block_tokens": 256, "audit_fraction": 0.3}
    transfers = {
        "reference": None,
        "direct": setup.create_transfer(cluster, tenant, setup.DIRECT, **settings),
        # The buffer has 3 rows, for prompts of up to 8 blocks.
        "tier": setup.create_transfer(
            cluster, tenant, setup.OFFLOADING, **settings, host_buffer_bytes=3 << 18
        ),
    }
    with ExitStack() as stack, ThreadPoolExecutor(12) as pool:
        waits = {
            name: stack.enter_context(start_server(setup_directory, transfer, FLAGS))
            for name, transfer in transfers.items()
        }
        urls = {name: wait_for_url() for name, wait_for_url in waits.items()}
        for seed in range(ROUND_COUNT):
            generator = random.Random(seed)
            requests = [generate_request(generator) for _ in range(60)]
            statuses = {
                name: list(pool.map(send_request, [url] * len(requests), requests))
                for name, url in urls.items()
            }
            assert statuses["reference"].count(200) > 10, f"seed {seed}"
            assert statuses["direct"] == statuses["tier"] == statuses["reference"], f"seed {seed}"
