"""A worker reloads a LoRA adapter with other weights while requests hold state of the old ones."""

import inspect

import pytest
import vllm_setup as setup
from test_vllm_guards import (
    ALL_TOKENS,
    PROMPT,
    AdapterManager,
    LoRAModelManager,
    LoRARequest,
    count_adapter_hit_tokens,
    model_directory,  # noqa: F401
    route,  # noqa: F401
)
from vllm_simulation import Engine, generate_tokens

# ruff: noqa: F811

OLD_WEIGHTS, INTERMEDIATE_WEIGHTS, NEW_WEIGHTS = 0.5, 0.375, 0.25
# `generate_tokens` never returns it.
WRONG_TOKEN = 1
OUTPUT_COUNT = 6


class ReloadingEngine(Engine):
    """Samples `WRONG_TOKEN` from wrong state, and can reload an adapter within a step, as a worker does."""

    def __init__(self, config, overlap):
        config.scheduler_config.async_scheduling = overlap > 1
        super().__init__(config, overlap=overlap)
        self.reload_index = None
        self._forward_count = 0
        self.manager = AdapterManager()
        self.manager.load(1, OLD_WEIGHTS)
        self.run_prompt([5, 6])
        self._forward_count = 0

    def add_lora_request(self, adapter_id=1, content=OLD_WEIGHTS, output_count=OUTPUT_COUNT, **fields):
        lora_request = LoRARequest("name", adapter_id, "/adapter")
        return self.add_request(PROMPT, output_count, content=content, lora_request=lora_request, **fields)

    def _execute_plan(self, plan):
        if not getattr(self.scheduler, "use_v2_model_runner", True):
            # The model runner reads the tokens of each resumed request from this field.
            cached_requests = plan.scheduled_cached_reqs
            assert cached_requests.resumed_req_ids <= cached_requests.all_token_ids.keys()
        if plan.num_scheduled_tokens:
            if self._forward_count == self.reload_index:
                self.manager.load(1, NEW_WEIGHTS)
                for run in self._runs.values():
                    if run.request.lora_request:
                        run.content = (NEW_WEIGHTS, None)
            self._forward_count += 1
        return super()._execute_plan(plan)

    def _run_forward(self, plan, request_id):
        wrong_read_count = len(self.wrong_reads)
        tokens = super()._run_forward(plan, request_id)
        return tokens if len(self.wrong_reads) == wrong_read_count else [WRONG_TOKEN] * len(tokens)


@pytest.fixture(autouse=True)
def remove_adapter_hooks(monkeypatch):
    """Each worker of an earlier test has wrapped the method, and about 900 exceed the recursion limit."""
    monkeypatch.setattr(LoRAModelManager, "_add_adapter", inspect.unwrap(LoRAModelManager._add_adapter))


@pytest.fixture(params=["single", pytest.param("multi", marks=setup.requires_offloading)])
def config(request, cluster, tenant, model_directory, route):
    transfer = setup.create_transfer(cluster, tenant, route)
    if request.param == "multi":
        transfer = {
            "kv_connector": "MultiConnector",
            "kv_role": "kv_both",
            "kv_load_failure_policy": "recompute",
            "kv_connector_extra_config": {"connectors": [transfer]},
        }
    config = setup.create_config(model_directory, transfer, enable_lora=True)
    count_adapter_hit_tokens(config, 1, OLD_WEIGHTS)
    return config


def check_output(run, output_count=OUTPUT_COUNT):
    assert list(run.request.output_token_ids) == generate_tokens(PROMPT, output_count)[len(PROMPT) :]


@pytest.mark.parametrize("overlap", [1, 2])
@pytest.mark.parametrize(("reload_index", "output_count"), [(0, 1), (0, OUTPUT_COUNT), (3, OUTPUT_COUNT)])
def test_adapter_replaced_after_the_load_outputs_no_token_from_old_state(
    config, overlap, reload_index, output_count
):
    with ReloadingEngine(config, overlap) as engine:
        engine.reload_index = reload_index
        runs = [engine.add_lora_request(output_count=output_count) for _ in range(2)]
        engine.run_until_idle()
    # The later load fails if it ends after the reload.
    assert max(run.hit_tokens for run in runs) == ALL_TOKENS
    assert engine.wrong_reads
    for run in runs:
        check_output(run, output_count)
        assert run.request.num_preemptions == 1
    assert count_adapter_hit_tokens(config, 1, NEW_WEIGHTS) == 0


def test_new_id_under_the_same_name_outputs_no_token_from_loaded_pages(config):
    with ReloadingEngine(config, 1) as engine:
        engine.add_lora_request()
        engine.run_until_idle()
        engine.manager.load(2, NEW_WEIGHTS)
        run = engine.add_lora_request(2, NEW_WEIGHTS)
        engine.run_until_idle()
    check_output(run)


def test_request_that_is_preempted_during_the_reload_outputs_no_token_from_old_state(config):
    with ReloadingEngine(config, 2) as engine:
        engine.reload_index = 0
        run = engine.add_lora_request()
        while not engine.wrong_reads:
            engine.run_step()
        engine.scheduler.running.remove(run.request)
        engine.scheduler._preempt_request(run.request, 0)
        engine.run_until_idle()
    check_output(run)


def test_reload_of_equal_weights_restarts_no_request(config):
    with ReloadingEngine(config, 1) as engine:
        run = engine.add_lora_request()
        while not engine.scheduler.finished_recving_kv_req_ids:
            engine.run_step()
        engine.manager.load(1, OLD_WEIGHTS)
        engine.run_until_idle()
    check_output(run)
    assert (run.hit_tokens, run.request.num_preemptions) == (ALL_TOKENS, 0)


@pytest.mark.skipif(setup.HAS_OFFLOADING, reason="only vLLM 0.33 has the V1 model runner")
def test_restarted_request_sends_its_tokens_to_the_v1_model_runner(config):
    with ReloadingEngine(config, 2) as engine:
        engine.scheduler.use_v2_model_runner = False
        engine.reload_index = 3
        run = engine.add_lora_request()
        engine.run_until_idle()
    check_output(run)
    assert run.request.num_preemptions == 1


def check_repeated_replacements(config, adapter_ids, **fields):
    """Each version of the adapter must hit its own pages in vLLM's prefix cache, and no others."""
    with ReloadingEngine(config, 1) as engine:
        for index, adapter_id in enumerate(adapter_ids):
            weights = OLD_WEIGHTS + index
            engine.manager.load(adapter_id, weights)
            for _ in range(3):
                run = engine.add_lora_request(adapter_id, weights, **fields)
                engine.run_until_idle()
                check_output(run)
            assert run.hit_tokens >= ALL_TOKENS
            assert run.request.num_preemptions == 0


@pytest.mark.parametrize("adapter_ids", [(1, 1, 1, 1), (1, 2, 3, 4)], ids=["same_id", "new_ids"])
@pytest.mark.parametrize("extra_args", [None, {"unknown": 1}], ids=["cacheable", "bypassing"])
def test_repeated_replacements_output_no_token_from_old_state(config, adapter_ids, extra_args):
    check_repeated_replacements(config, adapter_ids, extra_args=extra_args)


@pytest.mark.parametrize("overlap", [1, 2])
def test_second_replacement_restarts_a_running_request(config, overlap):
    with ReloadingEngine(config, overlap) as engine:
        engine.manager.load(1, INTERMEDIATE_WEIGHTS)
        engine.run_prompt([5, 6])
        engine.reload_index = 5
        run = engine.add_lora_request(content=INTERMEDIATE_WEIGHTS)
        engine.run_until_idle()
    assert engine.wrong_reads
    check_output(run)


def test_request_with_load_inplace_hits_no_local_pages(config):
    lora_request = LoRARequest("name", 1, "/adapter", load_inplace=True)
    with ReloadingEngine(config, 1) as engine:
        for weights in (OLD_WEIGHTS, NEW_WEIGHTS):
            engine.manager.load(1, weights)
            assert engine.run_prompt(PROMPT, content=weights, lora_request=lora_request) == 0
