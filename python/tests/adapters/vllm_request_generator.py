"""Seeded valid and malformed HTTP requests for a vLLM server whose vocabulary is `word0` to `word123`."""

import random
from typing import Any, NamedTuple

MAX_TOKEN_COUNT = 2048
_JUNK = [None, True, False, 0, -1, 1, 256, 2**63 - 1, 2**64, 1.5, 1e308, "", "all", "7", "\ud800", "\0"]
_JUNK += [
    [],
    [1],
    ["a"],
    [[1]],
    [None],
    {},
    {"a": 1},
    [{"medium": 1}],
    [{"medium": "cpu"}],
    [{"locality": []}],
]
_TRANSFER_NAMES = ["max_load_tokens", "max_offload_tokens", "kv_load_tiers", "mrope_position_delta"]
_TRANSFER_NAMES += ["do_remote_prefill", "do_remote_decode", "_p_side_truncated", "remote_block_ids"]
_TRANSFER_NAMES += [
    "remote_prefill_cached_tokens",
    "prompt_token_ids",
    "transfer_id",
    "cached_token_stats",
    "",
]
_VALID_FIELDS = {
    "cache_salt": ["a", "kvfence-bypass:a", "é" * 100],
    "priority": [-(2**63), -1, 1, 2, 2**63 - 1],
    "n": [2, 3],
    "max_tokens": [1, 2, 40, 150],
    "min_tokens": [1],
    "temperature": [0, 1],
    "seed": [1],
    "stream": [True],
    "echo": [True],
    "prompt_logprobs": [0, 1],
    "truncate_prompt_tokens": [-1, 1, 256, 512],
    "request_id": ["a", "b", "kvfence-audit-a"],
    "session_id": ["a", "b"],
    "stop": [["word5"]],
    "logit_bias": [{"5": 100}],
    "allowed_token_ids": [[5]],
    "bad_words": [["word5"]],
    "use_beam_search": [True],
    "stream_interval": [1, 5],
    "ec_transfer_params": [{"a": 1}],
}


class HttpRequest(NamedTuple):
    path: str
    body: dict[str, Any]
    # When the caller closes its connection, if it does not wait for the answer.
    abort_seconds: float | None


def generate_request(generator: random.Random) -> HttpRequest:
    """Half of the prompts share a prefix with earlier ones. Most end at or beside a block's boundary."""
    # New documents keep stores running, which pin pages and rows.
    document_seed = generator.randrange(generator.choice([12, 1 << 30]))
    document = random.Random(document_seed).choices(range(4, 124), k=MAX_TOKEN_COUNT + 300)
    boundary = generator.randrange(1, 9) * 256 + generator.randrange(-1, 2)
    tokens = document[: generator.choice([boundary, boundary, generator.randrange(len(document))])]
    body: dict[str, Any] = {"max_tokens": 4, "ignore_eos": True}
    for name in generator.sample(sorted(_VALID_FIELDS), generator.randrange(4)):
        body[name] = generator.choice(_JUNK if generator.random() < 0.15 else _VALID_FIELDS[name])
    if generator.random() < 0.5:
        body["kv_transfer_params"] = _generate_transfer_options(generator)
    if generator.random() < 0.15:
        name = generator.choice(["kv_transfer_params", "kv_cache_report_mode", "ec_transfer_params", "other"])
        body["vllm_xargs"] = {name: generator.choice([*_JUNK, "full", "incremental"])}
    if generator.random() < 0.1:
        # A router's call to a decode engine. vLLM tells the connector if it rejects one.
        body |= {"kv_transfer_params": {"do_remote_prefill": True}, "request_id": generator.choice("ab")}
        body |= {"max_tokens": generator.choice([4, 2 * MAX_TOKEN_COUNT])}
    abort_seconds = generator.uniform(0.002, 0.3) if generator.random() < 0.15 else None
    return HttpRequest(*_add_prompt(generator, body, tokens), abort_seconds)


def _generate_transfer_options(generator: random.Random) -> dict[str, Any]:
    if generator.random() < 0.5:
        limit = generator.choice([generator.randrange(MAX_TOKEN_COUNT), generator.choice(_JUNK)])
        return {generator.choice(_TRANSFER_NAMES[:2]): limit}
    names = generator.sample(_TRANSFER_NAMES, generator.randrange(3))
    return {name: generator.choice(_JUNK) for name in names}


def _add_prompt(generator: random.Random, body: dict[str, Any], tokens: list[int]) -> tuple[str, Any]:
    text = " ".join(f"word{each - 4}" for each in tokens)
    path = generator.choice(4 * ["/v1/completions"] + ["/v1/chat/completions", "/v1/responses"])
    if path == "/v1/completions":
        return path, body | {
            "prompt": generator.choice([tokens, tokens, tokens, text, [tokens, tokens[:300]]])
        }
    if path == "/v1/responses":
        return path, body | {"input": text, "max_output_tokens": body["max_tokens"]}
    return path, body | {"messages": [{"role": "user", "content": text}]}
