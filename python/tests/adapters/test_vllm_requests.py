"""Which requests use the cache, under vLLM's real scheduler."""

import functools
import math
from types import SimpleNamespace

import pytest
import vllm_setup as setup
from vllm_setup import BLOCK_TOKENS, ROUTES, requires_offloading
from vllm_simulation import Engine, create_prompt

# isort: split
import torch
from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionRequest
from vllm.entrypoints.openai.completion.protocol import CompletionRequest
from vllm.lora.request import LoRARequest
from vllm.multimodal.inputs import (
    BaseMultiModalField,
    MultiModalBatchedField,
    MultiModalFeatureSpec,
    MultiModalFieldElem,
    MultiModalFlatField,
    MultiModalKwargsItem,
    MultiModalSharedField,
    PlaceholderRange,
)
from vllm.renderers import online_renderer
from vllm.sampling_params import SamplingParams
from vllm.v1.engine import EngineCoreRequest
from vllm.v1.kv_hints import KvHintAction, KvHintsEnvelope
from vllm.v1.request import Request, RequestStatus, StreamingUpdate

from kvfence.adapters.request_fields import read_fields
from kvfence.adapters.status import BYPASSES_METRIC
from kvfence.adapters.vllm.requests import SAFE_FIELDS, find_bypass_reason

ALL_TOKENS = 8 * BLOCK_TOKENS
PROMPT, OTHER_PROMPT = create_prompt(1, ALL_TOKENS + 1), create_prompt(2, ALL_TOKENS + 1)
MESSAGES = [{"role": "user", "content": "Hello"}]
# A request bypasses the cache unless each of these has its default.
DEFAULT_ONLY_FIELDS = {
    "Request": {
        *("pooling_params", "prompt_embeds", "prompt_is_token_ids", "resumable", "streaming_queue"),
        *("ec_transfer_params", "mrope_position_delta", "aux_objects"),
        # The scheduler's progress.
        *("_output_token_ids", "_prompt_embeds_per_block_hashes", "drop_stale_output", "has_failed_kv_load"),
        *("is_prefill_chunk", "last_sched_seq", "next_decode_eligible_step", "num_computed_tokens"),
        *("num_in_flight_tokens", "num_nans_in_logits", "num_output_placeholder_steps", "num_preemptions"),
        *("num_output_placeholders", "num_stale_output_tokens", "replay_start", "shared_prefix_boundary"),
        *("spec_token_ids", "stop_reason"),
    },
    "SamplingParams": {"routed_experts_prompt_start", "trace_decode_token_ids"},
    "LoRARequest": {"load_inplace"},
    "MultiModalFeatureSpec": {"encoder_input_is_fallback", "is_metadata_only", "shm_encoder_input_source"},
}
# These fields of the front end's message only route it, or configure its grammar.
MESSAGE_ONLY_FIELDS = {"data_parallel_rank", "current_wave", "external_req_id", "reasoning_ended"}
MESSAGE_ONLY_FIELDS |= {"reasoning_parser_kwargs"}


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    return setup.save_model(tmp_path_factory.mktemp("model"))


@pytest.fixture(params=ROUTES)
def config(request, cluster, tenant, model_directory):
    return setup.create_config(model_directory, setup.create_transfer(cluster, tenant, request.param))


def count_hit_tokens(config, prompt=PROMPT, **fields):
    with Engine(config) as engine:
        return engine.run_prompt(prompt, **fields)


def create_request(parameters=None, **fields):
    return Request("request", [1, 2], parameters or SamplingParams(), None, **fields)


def test_every_request_field_of_this_release_has_been_reviewed():
    """Read what a new field does, then add it to `SAFE_FIELDS` or to `DEFAULT_ONLY_FIELDS`."""
    position = PlaceholderRange(0, 1)
    parts = [create_request(), SamplingParams(), LoRARequest("name", 1, "path"), position]
    parts.append(MultiModalFeatureSpec(None, "image", "name", position))
    fields = [MultiModalBatchedField(), MultiModalFlatField(slices=[]), MultiModalSharedField(batch_size=1)]
    assert set(map(type, fields)) == set(BaseMultiModalField.__subclasses__())
    for part in (*parts, *fields, MultiModalFieldElem(None, fields[0])):
        name = type(part).__name__
        assert set(read_fields(part)) - SAFE_FIELDS[name] - DEFAULT_ONLY_FIELDS.get(name, set()) == set(), (
            name
        )
    assert set(EngineCoreRequest.__struct_fields__) - set(vars(parts[0])) == MESSAGE_ONLY_FIELDS


def test_field_of_a_later_release_bypasses_only_when_it_is_used(monkeypatch):
    monkeypatch.setitem(SAFE_FIELDS, "SamplingParams", SAFE_FIELDS["SamplingParams"] - {"top_k"})
    assert find_bypass_reason(create_request()) is None
    assert find_bypass_reason(create_request(SamplingParams(top_k=5))) == "top_k"
    request = create_request()
    request.position_offset = 0
    assert find_bypass_reason(request) == "position_offset"


def test_subclass_bypasses():
    assert find_bypass_reason(create_request(type("Other", (SamplingParams,), {})())) == "unknown_type"
    element = MultiModalFieldElem(torch.ones(1), type("Other", (MultiModalBatchedField,), {})())
    feature = MultiModalFeatureSpec(
        MultiModalKwargsItem({"pixels": element}), "image", "", PlaceholderRange(0, 1)
    )
    assert find_bypass_reason(create_request(mm_features=[feature])) == "unknown_type"


@pytest.mark.parametrize(
    "body",
    [
        {"temperature": 0.7, "top_p": 0.9, "top_k": 20, "seed": 1, "frequency_penalty": 0.5, "stop": ["."]},
        {"logprobs": True, "top_logprobs": 3, "logit_bias": {"5": 1.0}, "stream": True, "n": 2},
        {"response_format": {"type": "json_object"}, "priority": 1, "user": "name", "vllm_xargs": {}},
        {"tools": [{"type": "function", "function": {"name": "search"}}], "tool_choice": "required"},
        {"kv_transfer_params": {"do_remote_decode": True, "do_remote_prefill": False, "remote_host": None}},
    ],
)
def test_ordinary_chat_request_is_cacheable(body):
    parameters = ChatCompletionRequest(messages=MESSAGES, **body).to_sampling_params(16, {})
    assert find_bypass_reason(create_request(parameters, cache_salt="salt", session_id="id")) is None


def create_options(**body):
    return {"extra_args": CompletionRequest(prompt=PROMPT, **body).to_sampling_params(1).extra_args}


@pytest.mark.parametrize(
    ("reason", "fields"),
    [
        ("kv_transfer_params", create_options(kv_transfer_params={"mrope_position_delta": -100000})),
        ("kv_transfer_params", create_options(kv_transfer_params={"max_offload_tokens": "1"})),
        ("kv_transfer_params", create_options(vllm_xargs={"kv_transfer_params": "text"})),
        ("extra_args", create_options(vllm_xargs={"prefix_lm_len": 5})),
        ("ec_transfer_params", create_options(ec_transfer_params={"name": 1})),
        ("prompt_embeds", {"prompt_embeds": torch.ones(len(PROMPT), 4)}),
        ("cache_salt", {"cache_salt": "kvfence-bypass:0"}),
    ],
)
def test_unsafe_request_neither_loads_nor_stores_nor_affects_others(config, reason, fields):
    """`content` makes the state of the unsafe request differ from that of its tokens."""
    count_hit_tokens(config)
    with Engine(config) as engine:
        for prompt in (PROMPT, OTHER_PROMPT):
            assert engine.run_prompt(prompt, content="unsafe", **fields) == 0
        assert count_hit_tokens(config, OTHER_PROMPT[:100]) == 0
        # An equal request still hits in vLLM's own cache.
        assert engine.run_prompt(PROMPT, content="unsafe", **fields) == ALL_TOKENS
        assert engine.run_prompt(PROMPT) == ALL_TOKENS
        assert engine.run_prompt(OTHER_PROMPT) == 3 * BLOCK_TOKENS
    assert count_hit_tokens(config, OTHER_PROMPT) == ALL_TOKENS
    assert engine.get_metric(BYPASSES_METRIC, reason) == 3


def test_request_with_other_options_has_other_local_pages(config):
    with Engine(config) as engine:
        for delta in (1, 2):
            options = create_options(kv_transfer_params={"mrope_position_delta": delta})
            assert engine.run_prompt(PROMPT, content=delta, **options) == 0


def test_position_delta_does_not_reach_the_worker(config):
    with Engine(config) as engine:
        options = create_options(kv_transfer_params={"mrope_position_delta": 1 << 31, "name": 1})
        request = engine.add_request(PROMPT, **options).request
        assert request.sampling_params.extra_args == {"kv_transfer_params": {"name": 1}}
        engine.run_until_idle()


def test_position_delta_of_a_streaming_update_does_not_reach_the_worker(config):
    with Engine(config) as engine:
        request = engine.add_request(PROMPT, resumable=True).request
        while request.status != RequestStatus.WAITING_FOR_STREAMING_REQ:
            engine.run_step()
        parameters = SamplingParams(**create_options(kv_transfer_params={"mrope_position_delta": 1 << 31}))
        engine.scheduler.add_request(Request(request.request_id, [5, 6], parameters, None, resumable=True))
        (scheduled,) = engine.scheduler.schedule().scheduled_new_reqs
        assert scheduled.sampling_params.extra_args == {"kv_transfer_params": {}}


def test_token_limits_bound_stores_and_loads(config):
    count_hit_tokens(config, **create_options(kv_transfer_params={"max_offload_tokens": 0}))
    options = create_options(kv_transfer_params={"max_offload_tokens": 3 * BLOCK_TOKENS})
    assert count_hit_tokens(config, **options) == 0
    assert count_hit_tokens(config) == 3 * BLOCK_TOKENS
    for limit in (0, 2 * BLOCK_TOKENS):
        assert (
            count_hit_tokens(config, **create_options(kv_transfer_params={"max_load_tokens": limit})) == limit
        )


def test_no_option_value_stops_the_engine_or_its_stores(config):
    names = [
        "kv_load_tiers",
        "max_load_tokens",
        "max_offload_tokens",
        "do_remote_prefill",
        "do_remote_decode",
    ]
    values = [None, True, -1, 1 << 63, math.inf, "", "\ud800", [], [{"medium": []}], {"name": {}}]
    with Engine(config) as engine:
        for value in values:
            for options in ({name: value} for name in names):
                engine.run_prompt(PROMPT[:70], extra_args={"kv_transfer_params": options})
            for name in ("kv_transfer_params", "kv_cache_report_mode"):
                engine.run_prompt(PROMPT[:70], extra_args={name: value})
        nested = functools.reduce(lambda value, _: [value], range(5000), [])
        engine.run_prompt(PROMPT[:70], extra_args={"name": nested})
        engine.run_prompt(OTHER_PROMPT)
    assert count_hit_tokens(config, OTHER_PROMPT) == ALL_TOKENS


def test_streaming_input_is_isolated_and_does_not_stop_stores(config):
    with Engine(config) as engine:
        request = engine.add_request(PROMPT, content="streamed", resumable=True).request
        while request.status != RequestStatus.WAITING_FOR_STREAMING_REQ:
            engine.run_step()
        # Under this identifier, the encoder cache would return the item's output for another request's image.
        feature = MultiModalFeatureSpec(None, "image", "content:00", PlaceholderRange(0, 2))
        update = StreamingUpdate([feature], [5, 6], 1, 0.0, request.sampling_params)
        engine.scheduler._update_request_as_session(request, update)
        assert feature.identifier == "name:content:00"
        engine.scheduler.finish_requests(request.request_id, RequestStatus.FINISHED_ABORTED)
        assert engine.run_prompt(PROMPT) == 0
    assert count_hit_tokens(config) == ALL_TOKENS


@requires_offloading
def test_token_ids_of_a_caller_do_not_replace_the_messages(config):
    renderer = SimpleNamespace(config=config, validate_token_ids=lambda *_, **__: None)
    request = ChatCompletionRequest(messages=MESSAGES, kv_transfer_params={"prompt_token_ids": [5, 6]})
    assert online_renderer._reused_prompt_token_ids(request, renderer, request.messages) is None


@pytest.mark.parametrize("action_type", ["router.note", "cpu.retain", "cpu.invalidate"])
def test_request_with_kv_hints_stores_and_loads(config, action_type):
    payload = {"scope": "request"} if action_type == "cpu.invalidate" else {"lease_id": "lease"}
    hints = KvHintsEnvelope("0.1", "message", [KvHintAction("action", action_type, "1", payload)])
    hit_token_counts = []
    for _ in range(2):
        with Engine(config) as engine:
            hit_token_counts.append(engine.run_prompt(PROMPT, kv_hints=hints))
    assert hit_token_counts == [0, (len(PROMPT) - 1) // setup.BLOCK_TOKENS * setup.BLOCK_TOKENS]
