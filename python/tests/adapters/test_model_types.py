"""The evidence for `MODEL_TYPES` and `ROPE_TYPES`, and the refusal of everything else."""

from typing import Any

import pytest

from kvfence.adapters.allowlist import MODEL_TYPES, VLLM_MODEL_TYPES, Refusals

pytest.importorskip("transformers")

import torch
from model_families import create_text_model, has_implementation
from models import FIELDS_BY_MODEL_TYPE, create_model

ORIGINAL_LENGTH = {"factor": 4.0, "original_max_position_embeddings": 32}
# With few heads, many of an indexer's scores are 0, and `topk` breaks such ties by the length of its input.
INDEXER_FIELDS = {"deepseek_v4": {"index_topk": 32}}
INDEXER_FIELDS |= {f"qwen4_{each}_text": {"indexer_n_heads": 32} for each in ("exp", "moe")}
ACCEPTED_ROPE = [
    {"rope_type": "linear", "factor": 4.0},
    {"rope_type": "proportional", "partial_rotary_factor": 0.5},
    {"rope_type": "yarn", **ORIGINAL_LENGTH},
    {"rope_type": "llama3", "low_freq_factor": 1.0, "high_freq_factor": 4.0, **ORIGINAL_LENGTH},
]
REFUSED_ROPE = [
    {"rope_type": "dynamic", "factor": 4.0},
    {"rope_type": "longrope", "short_factor": [1.0] * 8, "long_factor": [8.0] * 8, **ORIGINAL_LENGTH},
]


def is_prefix_independent(model: Any, prefix_length: int = 24, prompt_length: int = 72) -> bool:
    """Compare the output for a prefix alone with that for the same prefix in a longer prompt."""
    tokens = torch.arange(prompt_length)[None] % 127 + 1
    with torch.no_grad():
        alone, in_prompt = (
            model(each, use_cache=False)[0][0, :prefix_length] for each in (tokens[:, :prefix_length], tokens)
        )
    return bool((alone - in_prompt).norm() < 2e-5 * alone.norm())


def check_model(config: dict[str, Any], **options: Any) -> None:
    refusals = Refusals("test")
    refusals.require_model(config, **options)
    refusals.raise_if_any()


@pytest.mark.parametrize("model_type", sorted(MODEL_TYPES))
def test_accepted_model_type_does_not_depend_on_later_tokens(model_type: str) -> None:
    model = create_model(model_type, **FIELDS_BY_MODEL_TYPE.get(model_type, {}))
    check_model(model.config.to_dict())
    assert is_prefix_independent(model)


@pytest.mark.parametrize("model_type", sorted(filter(has_implementation, VLLM_MODEL_TYPES - MODEL_TYPES)))
def test_type_that_only_vllm_accepts_does_not_depend_on_later_tokens(model_type: str) -> None:
    """Both prompts exceed each indexer's budget and the original context of each RoPE scaling."""
    model = create_text_model(model_type, initializer_range=0.05, **INDEXER_FIELDS.get(model_type, {}))
    assert is_prefix_independent(model, 259, 330)
    refusals = Refusals("vLLM")
    refusals.require_model(model.config.to_dict())
    refusals.raise_if_any()
    with pytest.raises(ValueError, match="has not been tested"):
        check_model(model.config.to_dict())


@pytest.mark.parametrize("rope", ACCEPTED_ROPE, ids=lambda rope: rope["rope_type"])
def test_accepted_rope_does_not_depend_on_the_prompt_length(rope: dict[str, Any]) -> None:
    model = create_model(rope_parameters=dict(rope), max_position_embeddings=32)
    check_model(model.config.to_dict())
    assert is_prefix_independent(model)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        *(({"rope_parameters": rope}, "rope_type") for rope in REFUSED_ROPE),
        ({"is_causal": False}, "is_causal"),
    ],
)
def test_model_that_depends_on_later_tokens_is_refused(fields: dict[str, Any], message: str) -> None:
    model = create_model(max_position_embeddings=32, **fields)
    assert not is_prefix_independent(model)
    with pytest.raises(ValueError, match=f"{message}.*remedy"):
        check_model(model.config.to_dict())


@pytest.mark.parametrize(
    "fields",
    [
        {"rope_scaling": {"type": "su"}},
        {"rope_parameters": {"full_attention": {"rope_type": "longrope"}, "sliding_attention": None}},
    ],
)
def test_every_spelling_of_the_rope_type_is_checked(fields: dict[str, Any]) -> None:
    with pytest.raises(ValueError, match="rope_type"):
        check_model({"model_type": "llama", **fields})


def test_unknown_model_type_is_accepted_only_by_its_name() -> None:
    check_model({"model_type": "new"}, verified_model_type="new")
    for config, verified in (({"model_type": "new"}, None), ({"model_type": "new"}, "old"), ({}, None)):
        with pytest.raises(ValueError, match="verified_model_type"):
            check_model(config, verified_model_type=verified)


def test_refusal_names_every_cause() -> None:
    refusals = Refusals("test")
    refusals.refuse_if(True, "the model is large", "use a small one")
    refusals.require_one_of("size", 2, [1], "set size to 1")
    refusals.require_one_of("count", 1, [1], "unused")
    with pytest.raises(ValueError, match=r"the model is large.*; size is 2.*set size to 1\)$"):
        refusals.raise_if_any()
