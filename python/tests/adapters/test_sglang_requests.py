"""Which SGLang requests use the cache, and the back end on an untested release."""

import inspect
from array import array
from contextlib import ExitStack
from dataclasses import replace
from unittest import mock

import pytest
from engine_releases import get_metric, replace_version

pytest.importorskip("sglang")

import msgspec
import torch
from sglang.srt.managers import scheduler
from sglang.srt.managers.embed_types import PositionalEmbeds
from sglang.srt.managers.io_struct import SessionParams, TokenizedGenerateReqInput
from sglang.srt.managers.kv_hints import KvHintAction, KvHintsEnvelope
from sglang.srt.managers.req import Req
from sglang.srt.mem_cache.base_prefix_cache import CacheRequestHandle, InsertParams, MatchPrefixParams
from sglang.srt.mem_cache.radix_cache import RadixKey
from sglang.srt.runtime_context import get_context
from sglang.srt.sampling.sampling_params import SamplingParams
from sglang_driver import (
    PAGE_COUNT,
    PAGE_TOKENS,
    configure_server,
    provide_server,  # noqa: F401
    read_pages,
    start_controller,
    write_pages,
)
from test_sglang_pools import start_tree

from kvfence.adapters import sglang as adapter
from kvfence.adapters.sglang.requests import SAFE_REQUEST_FIELDS, SAFE_SAMPLING_FIELDS
from kvfence.adapters.sglang.untested_release import UntestedReleaseStorage
from kvfence.adapters.status import BYPASSES_METRIC

TOKENS = array("q", range(PAGE_COUNT * PAGE_TOKENS))
# A request bypasses the cache unless each of these has its default.
DEFAULT_ONLY_FIELDS = {
    *("input_embeds", "positional_embed_overrides", "token_type_ids", "bidir_prefix_len", "decision_layout"),
    *("multi_item_delimiter_indices", "token_indices_to_pool", "dllm_config", "custom_logit_processor"),
    *("session", "session_params", "external_cache_hit_length", "external_cache_store_start"),
    *("mm_inputs", "need_wait_for_mm_inputs", "num_items_assigned", "encoder_urls", "mm_routing_labels"),
    # Blocks hold none of these outputs.
    *("return_hidden_states", "return_routed_experts", "routed_experts_start_len", "return_indexer_topk"),
    *("return_pooled_hidden_states", "dimensions", "encoding_format", "aux_output_keys"),
}


def create_request(parameters=None, message_fields=None, tokens=TOKENS, **arguments):
    """The scheduler creates a request while it has the message in `recv_req`."""
    required = [each.name for each in msgspec.structs.fields(TokenizedGenerateReqInput) if each.required]
    recv_req = TokenizedGenerateReqInput(**dict.fromkeys(required) | (message_fields or {}))
    return Req(recv_req.rid, "", tokens, SamplingParams(**parameters or {}), **arguments)


def list_storage_calls(server, **fields):
    """Return whether the tree prefetches, and whether it backs up, the pages of a request."""
    with start_tree(server) as tree:
        request = create_request(**fields)
        namespace = {"extra_key": request.extra_key, "cache_salt": request.cache_salt}
        key = RadixKey(TOKENS, **namespace)
        handle = CacheRequestHandle("request", 0)
        root = tree.match_prefix(MatchPrefixParams(key=key)).last_host_node
        tree.prefetch_from_storage(handle, root, TOKENS, None, [], matched_prefix_tokens=[], **namespace)
        tree.insert(InsertParams(key=key, value=torch.arange(len(TOKENS)) + PAGE_TOKENS))
        with mock.patch.object(tree.tree_core, "build_storage_backup_spec", return_value=None) as backup:
            tree.write_backup_storage(tree.match_prefix(MatchPrefixParams(key=key)).last_device_node)
        is_local_hit = tree.match_prefix(MatchPrefixParams(key=RadixKey(TOKENS))).device_prefix_len > 0
        return handle in tree.ongoing_prefetch, backup.called, is_local_hit


def test_every_request_field_of_this_release_has_been_reviewed():
    """Read what a new field does, then add it to the safe fields or to `DEFAULT_ONLY_FIELDS`."""
    names = {*inspect.signature(Req).parameters, *TokenizedGenerateReqInput.__struct_fields__}
    assert names - SAFE_REQUEST_FIELDS - DEFAULT_ONLY_FIELDS == set()
    assert not SAFE_REQUEST_FIELDS & DEFAULT_ONLY_FIELDS
    assert set(SamplingParams.__struct_fields__) - SAFE_SAMPLING_FIELDS == {"beam_width"}


def test_ordinary_request_loads_and_stores(server):
    parameters = {"temperature": 0.5, "json_schema": "{}", "custom_params": {"thinking_budget": 9}}
    calls = list_storage_calls(server, parameters=parameters, return_logprob=True, priority=1, stream=True)
    assert calls == (True, True, True)


def test_hints_of_a_router_keep_the_hit(server):
    action = KvHintAction(action_id="1", action_type="kv.fetch", action_version="1.0")
    hints = {"kv_hints": KvHintsEnvelope(protocol_version="0.1", message_id="1", actions=[action])}
    assert list_storage_calls(server, message_fields=hints, **hints) == (True, True, True)
    with start_tree(server) as tree:
        assert not tree.forwards_kv_hint_actions(hints["kv_hints"])


@pytest.mark.skipif("aux_output_keys" not in inspect.signature(Req).parameters, reason="needs SGLang 1.0.2")
def test_request_fields_of_the_newer_release(server):
    fields = {"initial_reasoning_state": "closed", "return_sampling_logprobs": True}
    assert list_storage_calls(server, message_fields=fields, **fields) == (True, True, True)
    assert list_storage_calls(server, aux_output_keys=("activation_monitors",)) == (False, False, False)


@pytest.mark.parametrize(
    ("reason", "fields"),
    [
        ("token_type_ids", {"token_type_ids": [1]}),
        ("bidir_prefix_len", {"bidir_prefix_len": 4}),
        ("decision_layout", {"decision_layout": [1], "lora_id": "0" * 32}),
        ("custom_params", {"parameters": {"custom_params": {"window": 4}}}),
        ("beam_width", {"parameters": {"beam_width": 2}}),
        ("external_cache_hit_length", {"message_fields": {"external_cache_hit_length": 4}}),
        ("mm_inputs", {"message_fields": {"mm_inputs": object()}}),
        ("input_ids", {"vocab_size": len(TOKENS) - 1}),
        ("cache_salt", {"cache_salt": "\ud800"}),
        ("extra_key", {"extra_key": "kvfence-bypass:"}),
        ("lora_id", {"extra_key": "0" * 32, "lora_id": ""}),
        ("lora_id", {"extra_key": "0" * 31, "lora_id": "0"}),
    ],
)
def test_unsafe_request_neither_loads_nor_stores_nor_shares_local_pages(server, reason, fields):
    count_before = get_metric("sglang", reason, BYPASSES_METRIC)
    assert list_storage_calls(server, **fields) == (False, False, False)
    assert get_metric("sglang", reason, BYPASSES_METRIC) == count_before + 1


@pytest.mark.parametrize(
    ("reason", "fields"),
    [
        ("input_embeds", {"input_embeds": [[0.0]]}),
        (
            "positional_embed_overrides",
            {"positional_embed_overrides": PositionalEmbeds(torch.zeros(1, 4), [0])},
        ),
        ("input_ids", {"tokens": array("q", [-1]) * PAGE_TOKENS}),
        ("input_ids", {"tokens": TOKENS + array("q", [1 << 32])}),
    ],
)
def test_request_that_could_affect_others_is_rejected(server, reason, fields):
    """The scheduler still adds an aborted request to a batch, and inserts its tokens into the tree."""
    with start_controller(server):
        request = create_request(**fields)
        assert create_request().to_finish is None
    assert request.to_finish.status_code == 400
    assert reason in request.to_finish.message
    assert (request.input_embeds, request.positional_embed_overrides) == (None, None)
    assert list(request.origin_input_ids) == list(request.origin_input_ids_unpadded) == [0]


@pytest.mark.parametrize("name", ["token_indices_to_pool", "decision_layout", "token_type_ids"])
def test_rejected_request_keeps_no_field_that_indexes_its_prompt(server, name):
    """SGLang has validated them against the caller's prompt, and the forward pass has only one token."""
    session = mock.Mock()
    with start_controller(server):
        request = create_request(tokens=TOKENS + array("q", [-1]), session=session, **{name: [5]})
    assert request.to_finish.status_code == 400
    assert (getattr(request, name), request.session) == (None, session)


def test_fork_shares_the_local_pages_of_its_session(server):
    message_fields = {"session_params": SessionParams(id="session")}
    with start_controller(server):
        turn = create_request(message_fields=message_fields, session=mock.Mock())
        fork = create_request(message_fields=message_fields)
        salted_fork = create_request(message_fields=message_fields, cache_salt="salt")
    assert turn.extra_key == fork.extra_key != salted_fork.extra_key


def assert_requests_are_unchanged():
    assert create_request(input_embeds=[[0.0]]).input_embeds == [[0.0]]
    assert create_request(token_type_ids=[1], extra_key="0" * 32).extra_key == "0" * 32


def test_requests_are_unchanged_after_a_detach_and_after_a_refusal(server):
    with start_controller(server):
        assert create_request(input_embeds=[[0.0]]).to_finish
    refused = replace(server, arguments={"enable_mis": True})
    with pytest.raises(ValueError, match="enable_mis"), start_controller(refused):
        pass
    with configure_server(server):
        assert_requests_are_unchanged()
    with start_controller(replace(refused, settings=server.settings | {"serve_if_refused": True})):
        assert_requests_are_unchanged()


def test_after_a_weight_update_only_what_would_end_the_scheduler_is_rejected(server):
    with start_controller(server):
        get_context().override("scheduler.weight_version", weight_version="updated")
        assert_requests_are_unchanged()
        assert create_request(tokens=array("q", [-1])).to_finish.status_code == 400
        assert create_request(cache_salt="\ud800").cache_salt is None


class Scheduler:
    """Has SGLang's handler of a detach request. It creates its tree, and so the back end, at its start."""

    detach_hicache_storage_wrapped = scheduler.Scheduler.detach_hicache_storage_wrapped
    enable_hierarchical_cache = enable_hicache_storage = True

    def __init__(self, server, stack):
        self.tree_cache = stack.enter_context(start_tree(server))

    def is_fully_idle(self):
        return True

    def process_input_requests(self, requests):
        return self.enable_hicache_storage, self.tree_cache.enable_storage


@pytest.mark.parametrize("reason", ["refused_configuration", "untested_release"])
def test_disabled_back_end_is_detached_before_the_first_request(server, monkeypatch, reason):
    """With any back end attached, the second turn of a streaming session ends the server."""
    if reason == "untested_release":
        replace_version(monkeypatch, "sglang", "9.0.1")
        monkeypatch.setattr(adapter, "KvfenceStorage", UntestedReleaseStorage)
    settings = server.settings | {"serve_if_refused": True}
    with ExitStack() as stack:
        owner = Scheduler(replace(server, settings=settings, arguments={"enable_mis": True}), stack)
        assert owner.process_input_requests([]) == (False, False)
        assert get_metric("sglang", reason) == 1
        assert owner.detach_hicache_storage_wrapped(None).success
        assert get_metric("sglang", reason) == 0


def test_untested_release_serves_without_the_cache(server, monkeypatch, caplog):
    replace_version(monkeypatch, "sglang", "9.0.1")
    # The package selects this class when it is imported.
    monkeypatch.setattr(adapter, "KvfenceStorage", UntestedReleaseStorage)
    verified = replace(server, settings=server.settings | {"verified_engine_version": "9.0.1"})
    with start_controller(server) as controller:
        write_pages(controller)
        assert get_metric("sglang", "untested_release") == 1
    assert "set verified_engine_version to '9.0.1'" in caplog.text
    with start_controller(verified) as controller:
        assert get_metric("sglang", "untested_release") == 0
        assert read_pages(controller) == []
        write_pages(controller)
    with start_controller(verified) as controller:
        assert len(read_pages(controller)) == PAGE_COUNT
    with start_controller(server) as controller:
        assert read_pages(controller) == []
    server.settings["fail_on_untested_release"] = True
    with pytest.raises(ValueError, match="fail_on_untested_release"), start_controller(server):
        pass
