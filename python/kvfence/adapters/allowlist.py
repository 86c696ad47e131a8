"""The rules by which an adapter accepts an engine, a model and settings, and refuses all others."""

import importlib.metadata
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any

from kvfence.adapters.common import get_flag

# python/tests/adapters/test_model_types.py shows for each of these, with the implementation in transformers,
# that the state of a prefix does not depend on the tokens behind it.
MODEL_TYPES = frozenset(
    {
        *("cohere", "cohere2", "deepseek_v2", "deepseek_v3", "ernie4_5", "exaone4", "falcon_h1", "gemma"),
        *("gemma2", "gemma3_text", "glm4", "glm4_moe", "gpt2", "gpt_neox", "gpt_oss", "granite"),
        *("granitemoe", "granitemoehybrid", "jamba", "lfm2", "llama", "llama4_text", "mamba", "mamba2"),
        *("minimax_m2", "ministral", "mistral", "mixtral", "nemotron_h", "olmo2", "olmo3", "olmoe", "opt"),
        *("phi", "phi3", "qwen2", "qwen2_moe", "qwen3", "qwen3_5_moe_text", "qwen3_5_text", "qwen3_moe"),
        *("qwen3_next", "seed_oss", "smollm3", "stablelm", "starcoder2"),
    }
)
# These have caches that only vLLM's connectors have been tested with, by test_vllm_family_*.py.
VLLM_MODEL_TYPES = MODEL_TYPES | {
    *("deepseek_v32", "deepseek_v4", "gemma4_text", "glm5_next_text", "glm_moe_dsa", "kimi_linear"),
    *("minimax_m3_vl_text", "ministral3", "mistral4", "qwen3_vl_moe_text", "qwen3_vl_text"),
    # vLLM loads a `qwen4_moe` checkpoint as `qwen4_exp`.
    *("qwen4_exp_text", "qwen4_moe_text"),
}
# test_sglang_servers.py and test_sglang_device_pools.py restore the caches of these through SGLang.
SGLANG_MODEL_TYPES = MODEL_TYPES | {
    *("deepseek_v32", "gemma4_text", "glm_moe_dsa", "kimi_linear", "ministral3"),
    *("qwen3_vl_moe_text", "qwen3_vl_text"),
}
_MODEL_TYPES_BY_ADAPTER = {"vLLM": VLLM_MODEL_TYPES, "SGLang": SGLANG_MODEL_TYPES}
# With these, the rotation of a key depends only on its position. `dynamic` and `longrope` depend on the
# length of the prompt or of the longest prompt in the batch.
ROPE_TYPES = frozenset({"default", "linear", "llama3", "proportional", "yarn", "deepseek_yarn"})
# Each of these configuration fields makes a token's state depend on later tokens or on the prompt length.
_ACCEPTED_FIELD_VALUES: Mapping[str, Collection[object]] = {
    "is_encoder_decoder": (None, False),
    "add_cross_attention": (None, False),
    "is_causal": (None, True),
    # With "vision", only the tokens of one image attend to each other. Such a request bypasses the cache.
    "use_bidirectional_attention": (None, False, "vision"),
    "dual_chunk_attention_config": (None,),
}


SERVE_SETTING = "serve_if_refused"


class RefusalError(ValueError):
    """A configuration that is not known to be safe. The message has each cause and its remedy."""

    reasons: Sequence[str] = ()


def handle_refusal(error: RefusalError, settings: Mapping[str, Any]) -> str:
    """Return the error to log if `settings` let the engine serve without the cache. Otherwise raise."""
    if not get_flag(settings, SERVE_SETTING):
        message = f"{error}. To serve without the cache instead, set {SERVE_SETTING} to true."
        raise ValueError(message) from None
    return f"kvfence is disabled, and the engine serves without it: {error}"


class Refusals:
    """Collects every reason to refuse a configuration, so that one start reports them all."""

    def __init__(self, adapter_name: str) -> None:
        self._adapter_name = adapter_name
        self._reasons: list[str] = []

    def refuse_if(self, condition: object, cause: str, remedy: str) -> None:
        """Refuse if `condition` is true."""
        if condition:
            self._reasons.append(f"{cause} (remedy: {remedy})")

    def require_one_of(self, name: str, value: object, accepted: Collection[object], remedy: str) -> None:
        """Refuse unless `value`, which the message calls `name`, is in `accepted`."""
        self.refuse_if(
            value not in list(accepted),
            f"{name} is {value!r}, expected one of [{', '.join(sorted(map(repr, accepted)))}]",
            remedy,
        )

    def require_model(
        self,
        config: Mapping[str, Any],
        *,
        rope_types: Collection[str] = ROPE_TYPES,
        verified_model_type: str | None = None,
    ) -> None:
        """Refuse unless a token's state depends only on the tokens up to it.

        `config` is the language model's effective configuration, `hf_config.get_text_config().to_dict()`.
        `verified_model_type` is the setting by which an operator accepts one type outside `MODEL_TYPES`.
        """
        model_type = config.get("model_type")
        model_types = _MODEL_TYPES_BY_ADAPTER.get(self._adapter_name, MODEL_TYPES)
        self.refuse_if(
            not model_type or model_type not in {*model_types, verified_model_type},
            f"model_type is {model_type!r}, which has not been tested",
            "verify that the state of a prefix depends neither on later tokens nor on the prompt length, "
            f"then set verified_model_type to {model_type!r}",
        )
        for rope_type in sorted(set(_iterate_rope_types(config))):
            self.require_one_of(
                "rope_type",
                rope_type,
                rope_types,
                "use a RoPE scaling that does not depend on the prompt length, such as yarn",
            )
        for name, accepted in _ACCEPTED_FIELD_VALUES.items():
            self.require_one_of(name, config.get(name), accepted, "use a causal, decoder-only model")

    def require_token_scales(self, has_batch_scale: object, remedy: str) -> None:
        """Refuse a quantization that derives one activation scale from all requests of a batch."""
        self.refuse_if(
            has_batch_scale,
            "the quantization uses one activation scale for a whole batch, so an outlier or a NaN in one "
            "request changes the state of the others",
            remedy,
        )

    def raise_if_any(self) -> None:
        """Raise `RefusalError` with all reasons, if there are any."""
        if self._reasons:
            error = RefusalError(
                f"the kvfence {self._adapter_name} adapter refuses this configuration: "
                + "; ".join(self._reasons)
            )
            error.reasons = self._reasons
            raise error


def list_plugins(*groups: str) -> list[str]:
    """Return the other distributions, with their versions, that have an entry point in one of `groups`."""
    entry_points = [each for group in groups for each in importlib.metadata.entry_points(group=group)]
    entry_points = [each for each in entry_points if not each.value.startswith("kvfence.")]
    return sorted({f"{each.dist.name} {each.dist.version}" for each in entry_points if each.dist})


def _iterate_rope_types(config: Mapping[str, Any]) -> Iterator[str]:
    """RoPE parameters have two field names, and may be nested by layer type."""
    pending = [config.get("rope_parameters"), config.get("rope_scaling")]
    while pending:
        if isinstance(parameters := pending.pop(), Mapping):
            yield from (str(parameters[name]) for name in ("rope_type", "type") if parameters.get(name))
            pending += parameters.values()
