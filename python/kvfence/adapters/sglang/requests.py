"""Decides which SGLang requests may use the cache, and keeps the pages of all others out of it.

A field is *safe* if the page key covers it, or if it acts only on scheduling or after the logits.
test_sglang_requests.py lists the other fields of the tested releases.

A request that bypasses the cache gets a marked `extra_key`. SGLang's tree keeps each key's pages separate,
and neither prefetches nor backs up those of a marked key. A request that could affect others in spite of
that is rejected.
"""

import functools
import inspect
import math
import re
import time
from array import array
from collections.abc import Callable, Mapping
from typing import Any

import msgspec
import numpy as np
from sglang.srt.managers.io_struct import TokenizedGenerateReqInput
from sglang.srt.managers.req import Req
from sglang.srt.mem_cache.unified_radix_cache import UnifiedRadixCache
from sglang.srt.sampling.sampling_params import SamplingParams

from kvfence.adapters.common import compute_digest, find_caller_variable
from kvfence.adapters.quantization import HIDDEN_OVERFLOW
from kvfence.adapters.request_fields import are_options_safe, find_unsafe_field, read_fields
from kvfence.adapters.sglang.overflow import has_quantizer
from kvfence.adapters.status import ExportedStatus

_BYPASS_MARKER = "kvfence-bypass:"
# SGLang appends an adapter's id to the caller's `extra_key` without a separator, and the id of an adapter in
# `--lora-paths` is the same on every server. A key that ends like an id therefore gets a `|`. So does one
# that ends like such a result, which keeps keys distinct.
_AMBIGUOUS_END_PATTERN = re.compile(r"[0-9a-f]{32}\|*\Z")
_LORA_ID_PATTERN = re.compile(r"[0-9a-f]{32}")

# The arguments of `Req`, and the fields of the message from which the scheduler creates it.
SAFE_REQUEST_FIELDS = {
    *("origin_input_text", "origin_input_ids", "origin_input_ids_unpadded", "input_text", "input_ids"),
    *("extra_key", "cache_salt", "lora_id", "lora_name", "sampling_params", "filler_seed"),
    *("rid", "priority", "stream", "session_id", "routing_key", "routed_dp_rank", "http_worker_ipc"),
    *("time_stats", "metrics_collector", "no_logs", "vocab_size", "eos_token_ids", "require_reasoning"),
    *("return_logprob", "logprob_start_len", "top_logprobs_num", "token_ids_logprob", "return_entropy"),
    *("token_ids_logprob_rows", "return_flat_raw_top_logprobs", "return_sampling_mask"),
    *("sampling_logprobs_mode", "return_bytes", "pp_prefetch_ticketed", "return_sampling_logprobs"),
    # It acts on the grammar and on the count of reasoning tokens.
    "initial_reasoning_state",
    # SGLang only passes a router's hints to a back end that asks for them, and this one does not.
    "kv_hints",
    # A prefill server computes the state itself. A decode server is refused.
    *("bootstrap_host", "bootstrap_port", "bootstrap_room", "bootstrap_pair_key", "disagg_mode"),
    *("decode_tp_size", "disagg_prefill_dp_rank"),
}
SAFE_SAMPLING_FIELDS = {
    *("n", "temperature", "top_p", "top_k", "min_p", "sampling_seed", "watermark", "logit_bias"),
    *("frequency_penalty", "presence_penalty", "repetition_penalty", "max_new_tokens", "min_new_tokens"),
    *("stop", "stop_token_ids", "stop_regex", "stop_strs", "stop_regex_strs", "stop_str_max_len"),
    *("stop_regex_max_len", "ignore_eos", "no_stop_trim", "skip_special_tokens", "stream_interval"),
    *("json_schema", "regex", "ebnf", "ebnf_full_assistant", "structural_tag", "is_normalized"),
    *("spaces_between_special_tokens", "custom_params", "stop_token_ids_only", "ignore_stop_in_reasoning"),
}
# SGLang's chat endpoint sets these. They act on the grammar, or select a peer for another back end.
_CUSTOM_PARAMETERS: Mapping[str, Callable[[Any], bool]] = dict.fromkeys(
    (
        *("thinking_budget", "supernode_peer", "__sglang_answer_frame", "__sglang_reasoning_open"),
        *("__sglang_reasoning_end_token_ids", "__sglang_reasoning_in_grammar"),
    ),
    lambda _: True,
)
# With one of these in a batch, some models embed all its tokens differently. A NaN also stays in freed pages.
_EMBEDDING_FIELDS = ("input_embeds", "positional_embed_overrides")
# With a back end attached, SGLang's tree hashes tokens as `u32`, and panics on any other value.
_MAX_TOKEN_ID = (1 << 32) - 1
_SIGNATURE = inspect.signature(Req.__init__)
_ARGUMENT_DEFAULTS = {name: each.default for name, each in _SIGNATURE.parameters.items()}
_SAMPLING_DEFAULTS = read_fields(SamplingParams())
_MESSAGE_DEFAULTS = {
    # A field without a default is `None` if it is unused.
    each.name: None if each.required else each.default
    for each in msgspec.structs.fields(TokenizedGenerateReqInput)
}

attached_backends: set[Any] = set()
"""The `KvfenceStorage` objects that are not closed. Without one, SGLang's requests are left unchanged."""


def install_request_guard() -> None:
    """Wrap the constructor of SGLang's requests, and the two methods by which its tree reaches a back end."""
    status = ExportedStatus("sglang")
    initialize = Req.__init__
    prefetch, write_backup = UnifiedRadixCache.prefetch_from_storage, UnifiedRadixCache.write_backup_storage
    prefetch_signature = inspect.signature(prefetch)

    @functools.wraps(initialize)
    def initialize_request(*arguments: Any, **keywords: Any) -> None:
        if not attached_backends:
            initialize(*arguments, **keywords)
            return
        # A back end that has turned itself off is still attached, so SGLang still hashes the tokens and keys.
        is_cached = any(each.may_use_cache() for each in attached_backends)
        fields = dict(_SIGNATURE.bind(*arguments, **keywords).arguments)
        request, extra_key = fields.pop("self"), fields.get("extra_key")
        rejection = _find_rejection(fields, is_cached=is_cached)
        if rejection:
            # SGLang runs a forward pass for an aborted request too. It has one token, so a field with
            # prompt positions, such as `token_indices_to_pool`, would index past its end.
            fields = {name: fields[name] for name in fields.keys() & {*SAFE_REQUEST_FIELDS, "session"}}
            fields |= {"origin_input_ids": array("q", [0]), "origin_input_ids_unpadded": None}
        if reason := rejection or (
            _find_bypass_reason(request, fields) if is_cached else _find_unsafe_key(fields)
        ):
            status.record_bypass(reason)
            # The turns and forks of a session have different reasons, and must share their pages.
            digest = compute_digest(ascii((extra_key, fields.get("cache_salt"))))
            fields |= {"extra_key": f"{_BYPASS_MARKER}{digest}|", "cache_salt": None}
        elif is_cached and fields.get("lora_id") is None and _AMBIGUOUS_END_PATTERN.search(extra_key or ""):
            fields["extra_key"] += "|"
        initialize(request, **fields)
        request.kvfence_arrival_time = time.monotonic()
        if rejection:
            request.set_finish_with_abort(f"a server with kvfence does not accept this value of {rejection}")

    @functools.wraps(prefetch)
    def prefetch_if_cacheable(*arguments: Any, **keywords: Any) -> Any:
        extra_key = prefetch_signature.bind(*arguments, **keywords).arguments.get("extra_key")
        return None if _is_marked(extra_key) else prefetch(*arguments, **keywords)

    @functools.wraps(write_backup)
    def write_backup_if_cacheable(tree: Any, node_id: Any) -> None:
        extra_key, _ = tree.tree_core.prefetch_anchor_info(node_id)
        if not _is_marked(extra_key):
            write_backup(tree, node_id)

    Req.__init__ = initialize_request
    UnifiedRadixCache.prefetch_from_storage = prefetch_if_cacheable
    UnifiedRadixCache.write_backup_storage = write_backup_if_cacheable


def _is_marked(extra_key: str | None) -> bool:
    # SGLang adds text on both sides of a request's key.
    return _BYPASS_MARKER in (extra_key or "")


def _find_rejection(arguments: Mapping[str, Any], *, is_cached: bool) -> str | None:
    """Return the name of a field that could change the state of other requests, or stop the scheduler."""
    for name in _EMBEDDING_FIELDS:
        if is_cached and arguments.get(name) is not None:
            return name
    token_ids = np.asarray(arguments["origin_input_ids"] or [0])
    return "input_ids" if token_ids.min() < 0 or token_ids.max() > _MAX_TOKEN_ID else None


def _find_bypass_reason(request: Any, arguments: Mapping[str, Any]) -> str | None:
    parameters = arguments["sampling_params"]
    # The scheduler copies some of the message's fields to the request after it has created it.
    message = find_caller_variable("recv_req", "BaseReq")
    is_message_known = message is None or type(message) is TokenizedGenerateReqInput
    if type(request) is not Req or type(parameters) is not SamplingParams or not is_message_known:
        return "unknown_type"
    if name := (
        find_unsafe_field(arguments, SAFE_REQUEST_FIELDS, _ARGUMENT_DEFAULTS)
        or find_unsafe_field(read_fields(parameters), SAFE_SAMPLING_FIELDS, _SAMPLING_DEFAULTS)
        or (message and find_unsafe_field(read_fields(message), SAFE_REQUEST_FIELDS, _MESSAGE_DEFAULTS))
    ):
        return str(name)
    # SGLang marks the positions of media with such ids, and replaces them throughout a batch.
    if np.max(arguments["origin_input_ids"] or [0]) >= (arguments.get("vocab_size") or math.inf):
        return "input_ids"
    if not are_options_safe(parameters.custom_params, _CUSTOM_PARAMETERS):
        return "custom_params"
    # A caller can set `lora_id`. With a shorter one, `extra_key` could supply the rest of an adapter's id.
    if (lora_id := arguments.get("lora_id")) is not None and not _LORA_ID_PATTERN.fullmatch(str(lora_id)):
        return "lora_id"
    if lora_id is not None and has_quantizer():
        # The bound on the model's values does not cover an adapter's weights.
        return HIDDEN_OVERFLOW
    return _find_unsafe_key(arguments)


def _find_unsafe_key(arguments: Mapping[str, Any]) -> str | None:
    return next((name for name in ("extra_key", "cache_salt") if not _is_key_safe(arguments.get(name))), None)


def _is_key_safe(key: object) -> bool:
    """SGLang's scheduler raises when it hashes a key that UTF-8 cannot encode."""
    return key is None or (
        type(key) is str and not _is_marked(key) and key == key.encode(errors="replace").decode()
    )
