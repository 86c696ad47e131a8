"""Request ids, aborts and LoRA requests with the LMCache connector."""

import pytest
import test_vllm_lmcache as base
from test_vllm_lmcache import model_directory, port, pytestmark  # noqa: F401
from test_vllm_lora_restarts import check_repeated_replacements, remove_adapter_hooks  # noqa: F401


def test_ids_that_can_repeat_are_refused(model_directory, port, monkeypatch):  # noqa: F811
    monkeypatch.setenv("VLLM_DISABLE_REQUEST_ID_RANDOMIZATION", "1")
    with pytest.raises(ValueError, match="request ids can repeat"):
        base.count_hit_tokens(base.create_config(model_directory, port))


def test_abort_during_a_load_affects_no_other_request(model_directory, port, tenant):  # noqa: F811
    config = base.create_config(model_directory, port, {"lmcache.mp.mp_transfer_mode": "lmcache_driven"})
    base.store_prompt(config, tenant)
    with base.LMCacheEngine(config) as engine:
        plan = base.schedule_first_chunk(engine, cache_salt=tenant)
        (load,) = plan.kv_connector_metadata.requests
        assert load.direction == "RETRIEVE"
        engine.scheduler.finish_requests(load.request_id, base.RequestStatus.FINISHED_ABORTED)
        engine.scheduler.update_from_output(plan, engine._execute_plan(plan))
        engine.run_prompt(base.PROMPT, 50, cache_salt=tenant)
        assert not engine.scheduler.requests


def test_replaced_lora_adapter_outputs_no_token_from_old_state(model_directory, port, monkeypatch):  # noqa: F811
    monkeypatch.setattr(base.Engine, "_list_lookups", base.LMCacheEngine._list_lookups)
    check_repeated_replacements(base.create_config(model_directory, port, enable_lora=True), (1, 1, 1, 2))
