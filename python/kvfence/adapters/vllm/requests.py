"""Decides which requests may use the cache, and separates the pages of all others.

`request` is a `vllm.v1.request.Request`. A field is *safe* if the block hashes cover it, or if it acts only
on scheduling or after the logits. test_vllm_requests.py lists the other fields of each tested release.
"""

import functools
import uuid
from collections.abc import Callable, Mapping
from typing import Any

from kvfence.adapters.common import compute_digest
from kvfence.adapters.request_fields import are_options_safe, find_unsafe_field, read_fields

# vLLM's and LMCache's limits on a salt permit this prefix and a digest.
_ISOLATION_PREFIX = "kvfence-bypass:"

# By class name. The fields of `Request` that hold another of these classes are checked in turn.
SAFE_FIELDS = {
    "Request": {
        *("prompt_token_ids", "num_prompt_tokens", "_all_token_ids", "all_token_ids", "output_token_ids"),
        *("block_hashes", "_block_hasher", "cache_salt", "sampling_params", "lora_request", "mm_features"),
        *("request_id", "client_index", "priority", "arrival_time", "trace_headers", "session_id"),
        *("status", "events", "prefill_stats", "spec_decode_metrics", "abort_immediately"),
        # vLLM derives these from the sampling parameters.
        *("max_tokens", "structured_output_request", "prefix_cache_hit_limit", "skip_reading_prefix_cache"),
        *("kv_transfer_params", "kv_cache_report_mode"),
        "kv_hints",  # They only retain or evict rows of the host buffer.
    },
    "SamplingParams": {
        *("n", "temperature", "top_p", "top_k", "min_p", "seed", "watermarking", "_watermarking_skipped"),
        *("presence_penalty", "frequency_penalty", "repetition_penalty", "repetition_detection"),
        *("logit_bias", "allowed_token_ids", "bad_words", "_bad_words_token_ids", "structured_outputs"),
        *("stop", "stop_token_ids", "_all_stop_token_ids", "_stop_token_ids_set", "_eos_token_id"),
        *("ignore_eos", "max_tokens", "min_tokens", "thinking_token_budget", "skip_reading_prefix_cache"),
        *("logprobs", "logprob_token_ids", "flat_logprobs", "_detokenize_logprobs"),
        *("prompt_logprobs", "prompt_logprob_token_ids", "prompt_logprob_start"),
        *("detokenize", "skip_special_tokens", "spaces_between_special_tokens", "include_stop_str_in_output"),
        *("output_kind", "output_text_buffer_length", "stream_interval", "skip_clone", "extra_args"),
    },
    # The workers' digest of the loaded adapter covers its format.
    "LoRARequest": {"lora_name", "lora_int_id", "lora_path", "base_model_name", "is_3d_lora_weight"},
    "MultiModalFeatureSpec": {"data", "modality", "identifier", "mm_position", "mm_hash", "skip_mm_cache"},
    "PlaceholderRange": {"offset", "length", "is_embed"},
    "MultiModalFieldElem": {"data", "field", "skip_mm_cache"},
    # The digest of an item covers the class and `dim`. The others say how vLLM extracted it from a batch.
    "MultiModalBatchedField": {"keep_on_cpu"},
    "MultiModalFlatField": {"keep_on_cpu", "dim", "slices"},
    "MultiModalSharedField": {"keep_on_cpu", "batch_size"},
}
# By class name: the arguments of an instance whose other fields have their defaults.
_DEFAULT_ARGUMENTS: Mapping[str, Callable[[], tuple[object, ...]]] = {
    "Request": lambda: ("", [0], _import_sampling_parameters()(), None),
    "SamplingParams": tuple,
    "LoRARequest": lambda: ("name", 1, "path"),
    "MultiModalFeatureSpec": lambda: (None, "", "", None),
    "PlaceholderRange": lambda: (0, 1),
    "MultiModalFieldElem": lambda: (None, None),
}
_MEDIA_FIELD_KEYWORDS: Mapping[str, Mapping[str, object]] = {
    "MultiModalBatchedField": {},
    "MultiModalFlatField": {"slices": []},
    "MultiModalSharedField": {"batch_size": 1},
}


def _is_count(value: object) -> bool:
    return value is None or (type(value) is int and value >= 0)


def _is_flag(value: object) -> bool:
    return value is None or type(value) is bool


_TRANSFER_OPTIONS: Mapping[str, Callable[[Any], bool]] = {
    **dict.fromkeys(("max_load_tokens", "max_offload_tokens", "lmcache.max_offload_tokens"), _is_count),
    # A router sends these to a prefill engine. With other values, they name state to take from elsewhere.
    **dict.fromkeys(("do_remote_decode", "_p_side_truncated"), _is_flag),
    "do_remote_prefill": lambda value: value is None or value is False,
    **dict.fromkeys(
        ("remote_engine_id", "remote_block_ids", "remote_host", "remote_port"), lambda value: value is None
    ),
    "transfer_id": lambda value: type(value) is str,
    "cached_token_stats": _is_flag,
}
_EXTRA_ARGUMENTS: Mapping[str, Callable[[Any], bool]] = {
    # Checked separately, for a reason of its own.
    "kv_transfer_params": lambda _: True,
    "kv_cache_report_mode": lambda value: value in ("incremental", "full"),
}


def find_bypass_reason(request: Any) -> str | None:
    """Return the name of a field of `request` that is not known to be safe, or else `None`."""
    parts = [("Request", request), ("SamplingParams", request.sampling_params)]
    if request.lora_request is not None:
        parts.append(("LoRARequest", request.lora_request))
    for feature in request.mm_features:
        parts += [("MultiModalFeatureSpec", feature), ("PlaceholderRange", feature.mm_position)]
        for element in (feature.data or {}).values():
            field_class_name = type(element.field).__name__
            if field_class_name not in _MEDIA_FIELD_KEYWORDS:
                return "unknown_type"
            parts += [("MultiModalFieldElem", element), (field_class_name, element.field)]
    for class_name, part in parts:
        if type(part).__name__ != class_name or not type(part).__module__.startswith("vllm."):
            return "unknown_type"
        if name := find_unsafe_field(
            read_fields(part), SAFE_FIELDS[class_name], _get_defaults(part.__class__)
        ):
            return name
    if not are_options_safe(request.kv_transfer_params, _TRANSFER_OPTIONS):
        return "kv_transfer_params"
    if not are_options_safe(request.sampling_params.extra_args, _EXTRA_ARGUMENTS):
        return "extra_args"
    salt = request.cache_salt
    if salt is not None and (type(salt) is not str or salt.startswith(_ISOLATION_PREFIX)):
        return "cache_salt"
    return None


def isolate_request(request: Any, reason: str) -> None:
    """Give `request` a salt that no cacheable request has, so that none hits its pages in vLLM's own cache.

    Requests with the same salt, reason and options still share their pages there.
    """
    options = dict(getattr(request.sampling_params, "extra_args", None) or {})
    # Each request of a decode engine has its own source, which does not make it another prompt.
    options["kv_transfer_params"] = {
        name: value
        for name, value in (request.kv_transfer_params or {}).items()
        if not str(name).startswith(("remote_", "transfer_id"))
    }
    try:
        description = ascii((request.cache_salt, reason, options))
    except RecursionError:
        description = uuid.uuid4().hex
    request.cache_salt = _ISOLATION_PREFIX + compute_digest(description)


def discard_malformed_options(request: Any) -> bool:
    """Remove `kv_transfer_params` that are no object, and return whether there were any.

    With any connector, vLLM's scheduler raises on them. A caller can pass them in `vllm_xargs`.
    """
    if isinstance(getattr(request, "kv_transfer_params", None), dict | None):
        return False
    request.kv_transfer_params = None
    return True


def discard_position_delta(request: Any) -> None:
    """Remove `mrope_position_delta`, which vLLM 0.36 applies unchecked with each connector that loads.

    A large value raises in the worker, or indexes past the RoPE table.
    """
    arguments = getattr(request.sampling_params, "extra_args", None) or {}
    options = arguments.get("kv_transfer_params")
    if isinstance(options, dict) and "mrope_position_delta" in options:
        options = {name: value for name, value in options.items() if name != "mrope_position_delta"}
        request.kv_transfer_params = options
        request.sampling_params.extra_args = arguments | {"kv_transfer_params": options}


def get_token_limit(request: Any, name: str) -> int:
    """Return the limit `name` in `kv_transfer_params`. Like vLLM, it ignores a value that is no count."""
    limit = (getattr(request, "kv_transfer_params", None) or {}).get(name)
    return int(request.num_tokens if limit is None or not _is_count(limit) else limit)


def skips_loads(request: Any) -> bool:
    """Return whether `request` needs the logits of its whole prompt. vLLM 0.36 renamed the attribute."""
    name = "skip_reading_external_kv"
    return bool(getattr(request, name) if hasattr(request, name) else request.skip_reading_prefix_cache)


def count_requested_tokens(request: Any) -> int:
    """Return the length of the prefix whose missing blocks count as misses in the prefix hit rate."""
    if skips_loads(request):
        return 0
    return min(int(request.num_tokens) - 1, get_token_limit(request, "max_load_tokens"))


def _import_sampling_parameters() -> Any:
    from vllm.sampling_params import SamplingParams

    return SamplingParams


@functools.cache
def _get_defaults(part_class: type) -> Mapping[str, Any]:
    if part_class.__name__ in _MEDIA_FIELD_KEYWORDS:
        return read_fields(part_class(**_MEDIA_FIELD_KEYWORDS[part_class.__name__]))
    return read_fields(part_class(*_DEFAULT_ARGUMENTS[part_class.__name__]()))
