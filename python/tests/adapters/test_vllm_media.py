"""A caller's tensors must not reach an engine with kvfence, and its media must not affect other requests."""

import copy
import pickle
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest
import vllm_setup as setup
from engine_releases import replace_version
from test_vllm_guards import create_image, remove_encoder
from vllm_setup import BLOCK_TOKENS, DIRECT, PAGE_TOKENS, ROUTES
from vllm_simulation import Engine, create_prompt

# isort: split
from vllm.entrypoints.scale_out.token_in_token_out import serving
from vllm.v1.executor.abstract import Executor

from kvfence.adapters.vllm import start_checks

PROMPT = create_prompt(1, 2 * BLOCK_TOKENS + 1)


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    return setup.save_media_model(tmp_path_factory.mktemp("model"))


@pytest.fixture
def create_config(cluster, tenant, model_directory, monkeypatch):
    # With vLLM 0.33, the connector changes this for the whole process.
    config_class = setup.interface.KVCacheConfig
    monkeypatch.setattr(config_class, "needs_kv_cache_zeroing", config_class.needs_kv_cache_zeroing)
    return lambda route=DIRECT, **arguments: setup.create_config(
        model_directory, setup.create_transfer(cluster, tenant, route), skip_tokenizer_init=False, **arguments
    )


def get_embedding_settings(config):
    media = config.model_config.multimodal_config
    return media.enable_mm_embeds, media.allow_missing_mm_embeddings


def run_in_new_process(code, value):
    """Return `result`. The process has not imported kvfence when it unpickles `value`."""
    header = "import pickle, sys, vllm_setup as setup; value = pickle.load(sys.stdin.buffer)"
    footer = "print(); print(result)"
    process = subprocess.run(
        [sys.executable, "-c", f"import sys; sys.path[:0] = {sys.path!r}; {header}; {code}; {footer}"],
        input=pickle.dumps(value),
        stdout=subprocess.PIPE,
        cwd=Path(__file__).parent,
        check=True,
    )
    return process.stdout.decode().splitlines()[-1]


@pytest.mark.parametrize("route", ROUTES)
def test_connector_does_not_enable_media_embeddings(create_config, route):
    for _ in range(2):
        assert get_embedding_settings(create_config(route)) == (False, False)


def test_other_connector_keeps_the_settings_of_a_decode_engine(create_config):
    create_config()
    assert get_embedding_settings(create_config({"kv_connector": "DecodeBenchConnector"})) == (True, True)


@pytest.mark.parametrize("is_enabled", [False, True])
def test_first_configuration_of_a_process_has_the_operators_setting(model_directory, is_enabled):
    code = (
        "config = setup.create_config(value, setup.DIRECT | {'kv_role': 'kv_both'}, "
        f"skip_tokenizer_init=False, enable_mm_embeds={is_enabled}); "
        "media = config.model_config.multimodal_config; "
        "result = media.enable_mm_embeds, media.allow_missing_mm_embeddings"
    )
    assert run_in_new_process(code, model_directory) == str((is_enabled, False))


def test_engine_process_does_not_enable_media_embeddings(create_config):
    code = (
        "value._resolve_mm_embedding_inputs(); result = value.model_config.multimodal_config.enable_mm_embeds"
    )
    assert run_in_new_process(code, create_config()) == "False"


@pytest.mark.parametrize("name", ["enable_mm_embeds", "enable_prompt_embeds"])
def test_embedding_inputs_are_refused(create_config, name):
    with pytest.raises(ValueError, match=f"{name} is True"):
        Engine(create_config(**{name: True}))


@pytest.mark.parametrize("has_checked_settings", [False, True])
def test_preprocessed_features_are_rejected(create_config, monkeypatch, has_checked_settings):
    monkeypatch.setattr(start_checks, "_cache_uses", set())
    config = create_config()
    if has_checked_settings:
        Executor.get_class(config)
    with pytest.raises(ValueError, match="accepts no preprocessed"):
        serving.mm_kwargs_from_features(None)


@pytest.mark.parametrize(
    "cause",
    [
        "untested release",
        "refused setting",
        pytest.param(
            "refused layers",
            marks=pytest.mark.xfail(
                strict=True, raises=ValueError, reason="only the engine core learns of this refusal"
            ),
        ),
    ],
)
def test_engine_without_the_cache_accepts_preprocessed_features(create_config, monkeypatch, cause):
    monkeypatch.setattr(start_checks, "_cache_uses", set(), raising=False)
    if cause == "untested release":
        replace_version(monkeypatch, "vllm", "9.0.1")
    config = create_config()
    config.kv_transfer_config.kv_connector_extra_config["serve_if_refused"] = True
    config.cache_config.kv_sharing_fast_prefill = cause == "refused setting"
    Executor.get_class(config)
    if cause == "refused layers":
        start_checks._record_refusal(copy.deepcopy(config))
    features = SimpleNamespace(kwargs_data=None, kwargs_refs=None, mm_metadata=None, mm_hashes={})
    assert serving.mm_kwargs_from_features(features) == {}


@pytest.mark.parametrize("route", ROUTES)
@pytest.mark.parametrize("front_end", ["python", "rust", "auto", "grpc", "unknown"])
def test_only_text_uses_the_cache_behind_a_front_end_without_the_hooks(
    create_config, monkeypatch, route, front_end
):
    def serve_grpc(route):
        return create_config(route)

    if front_end in ("rust", "auto"):
        monkeypatch.setenv("VLLM_USE_RUST_FRONTEND", "1" if front_end == "rust" else "auto")
        monkeypatch.setenv("VLLM_RUST_FRONTEND_PATH", sys.executable)
    if front_end == "auto" and not setup.HAS_OFFLOADING:
        pytest.skip("vLLM 0.33 has no such value")
    config = (serve_grpc if front_end == "grpc" else create_config)(route)
    if front_end == "unknown":
        del config.model_config._kvfence_marker
    for expected_tokens in (0, 2 * BLOCK_TOKENS):
        with Engine(config) as engine:
            remove_encoder(engine)
            image_hit_tokens = engine.run_prompt(PROMPT, **create_image(1.0, "image"))
            assert image_hit_tokens == (expected_tokens if front_end == "python" else 0)
            assert engine.run_prompt(PROMPT) == expected_tokens


@pytest.mark.parametrize("route", ROUTES)
def test_reused_page_holds_no_state_of_its_previous_request(create_config, route):
    config = create_config(route)
    for expected_tokens in (0, 2 * BLOCK_TOKENS):
        with Engine(config) as engine:
            ((_, _, words),) = engine._layers
            words[:] = -1  # NaN in bfloat16.
            run = engine.add_request(PROMPT, 3)
            while not run.request.num_output_tokens:
                engine.run_step()
            (page_ids,) = engine.scheduler.kv_cache_manager.get_block_ids(run.request.request_id)
            assert not words[page_ids[-1], len(PROMPT) % PAGE_TOKENS :].any()
            engine.run_until_idle()
            assert (run.hit_tokens, engine.wrong_reads) == (expected_tokens, [])


@pytest.mark.parametrize("route", ROUTES)
def test_pending_store_does_not_copy_a_page_that_the_cpu_runner_has_zeroed(create_config, route, monkeypatch):
    module = pytest.importorskip("vllm.v1.worker.cpu.standalone_model_runner")

    def zero_pages(runner, plan):
        runner.words[plan.new_block_ids_to_zero or []] = 0

    class CpuEngine(Engine):
        def _execute_plan(self, plan):
            """This runner calls `update_requests` before any hook of the connector."""
            plan.kv_connector_metadata = pickle.loads(pickle.dumps(plan.kv_connector_metadata))
            connector = SimpleNamespace(kv_connector=self.workers[0])
            runner = SimpleNamespace(kv_connector=connector, words=self._layers[0][2])
            module.StandaloneCPUModelRunner.update_requests(runner, plan)
            return super()._execute_plan(plan)

    monkeypatch.setattr(module.StandaloneCPUModelRunner, "update_requests", zero_pages)
    config, token_count = create_config(route), 17 * BLOCK_TOKENS
    prompts = [create_prompt(seed, token_count + 1) for seed in range(3)]
    # The pool has room for one request, so each takes the pages of the one before.
    with CpuEngine(config, page_count=token_count // PAGE_TOKENS + 4) as writer:
        for prompt in prompts:
            writer.add_request(prompt)
        writer.run_until_idle()
    with Engine(config) as reader:
        assert [reader.run_prompt(prompt) for prompt in prompts] == [token_count] * len(prompts)


@pytest.mark.parametrize("route", ROUTES)
@pytest.mark.parametrize("is_bidirectional", [False, True])
def test_image_with_bidirectional_attention_bypasses_the_cache(create_config, route, is_bidirectional):
    from test_vllm_guards import create_image

    config = create_config(route, hf_overrides={"is_mm_prefix_lm": is_bidirectional})
    with Engine(config) as engine:
        guard = engine.get_connector()._scheduler_guard
        assert guard.is_cacheable(engine.add_request(PROMPT).request)
        with_image = engine.add_request(PROMPT, **create_image(1, "image")).request
        assert guard.is_bypassing(with_image) == is_bidirectional
