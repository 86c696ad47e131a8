"""Small configurations of current model families, with each kind of layer that the published models have."""

import copy
import json
import re
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
import transformers

# Large weights make each output depend strongly on the state.
_SIZES = {"vocab_size": 128, "hidden_size": 128, "intermediate_size": 128, "num_hidden_layers": 2}
_SIZES |= {"num_attention_heads": 4, "num_key_value_heads": 2, "head_dim": 64, "initializer_range": 0.2}
_SIZES |= {"pad_token_id": 0, "bos_token_id": 1, "eos_token_id": 2, "max_position_embeddings": 4096}
_EXPERTS = {"num_experts_per_tok": 2, "moe_intermediate_size": 64}
_LATENT = _EXPERTS | {"num_key_value_heads": 4, "n_routed_experts": 4, "n_group": 1, "topk_group": 1}
# Published configurations have these fields, which only vLLM reads.
_BIASED_ROUTER = {"topk_method": "noaux_tc", "scoring_func": "sigmoid"}
_WINDOW = {"sliding_window": 100, "layer_types": ["sliding_attention", "full_attention"]}
# The queries are scaled from position 256 on.
_YARN = {"rope_type": "yarn", "factor": 16.0, "original_max_position_embeddings": 256, "rope_theta": 1e4}
_YARN |= {
    "llama_4_scaling_beta": 0.1,
    "mscale": 1.0,
    "mscale_all_dim": 1.0,
    "beta_fast": 32.0,
    "beta_slow": 1.0,
}
_MROPE = {"rope_type": "default", "rope_theta": 1e4, "mrope_section": [12, 10, 10], "mrope_interleaved": True}
_VISION = {"hidden_size": 64, "intermediate_size": 64, "num_hidden_layers": 1, "num_attention_heads": 2}
_QWEN_VISION = {"depth": 2, "hidden_size": 64, "intermediate_size": 64, "num_heads": 2}
_QWEN_VISION |= {"out_hidden_size": 128, "deepstack_visual_indexes": [0]}


@dataclass(frozen=True)
class Family:
    """With `vision_fields`, `model_type` names a configuration that wraps the language model's."""

    model_type: str
    fields: dict[str, Any] = field(default_factory=dict)
    vision_fields: dict[str, Any] | None = None
    # Substitutions that give the weights the names of the published checkpoints.
    weight_names: dict[str, str] = field(default_factory=dict)
    # The content of `params.json`, for a checkpoint in Mistral's format.
    parameters: dict[str, Any] | None = None
    engine_arguments: dict[str, Any] = field(default_factory=dict)
    # vLLM's class, for a family without CPU kernels.
    architecture: str | None = None
    # A multiple of the tokens of each page.
    prefix_tokens: int = 512

    def create_config(self, **fields: Any) -> Any:
        fields = _SIZES | self.fields | fields
        if self.vision_fields is not None:
            fields = {"text_config": fields, "vision_config": self.vision_fields}
        return transformers.AutoConfig.for_model(self.model_type, **copy.deepcopy(fields))

    def create_model(self, **fields: Any) -> Any:
        torch.manual_seed(1)
        if self.model_type == "mistral4":
            return transformers.Mistral4ForCausalLM(self.create_config(**fields)).eval()
        has_vision = self.vision_fields is not None
        factory = (
            transformers.AutoModelForImageTextToText if has_vision else transformers.AutoModelForCausalLM
        )
        return factory.from_config(self.create_config(**fields)).eval()

    def create_text_model(self, **fields: Any) -> Any:
        """Return the language model alone, without an output head."""
        torch.manual_seed(1)
        return transformers.AutoModel.from_config(self.create_config(**fields)).eval()

    def save_gpu_model(self, directory: Path) -> None:
        """vLLM reads only the configuration. The weights determine the identity."""
        self.create_text_model().save_pretrained(directory)
        self.create_config(architectures=[self.architecture], dtype="bfloat16").save_pretrained(directory)

    def save_model(self, directory: Path) -> None:
        self.create_model().bfloat16().save_pretrained(directory)
        path = directory / "model.safetensors"
        weights = safetensors.torch.load(path.read_bytes())
        for pattern, replacement in self.weight_names.items():
            weights = {re.sub(pattern, replacement, name): each for name, each in weights.items()}
        if self.model_type == "qwen3_vl_moe":
            # The published checkpoints have the experts' matrices transposed.
            weights |= {name: each.mT.contiguous() for name, each in weights.items() if ".experts." in name}
        if self.model_type == "mistral4" and self.parameters:
            weights = _split_experts(weights)
        if self.parameters:
            path.unlink()
            (directory / "config.json").unlink()
            (directory / "params.json").write_text(json.dumps(self.parameters))
            path = directory / "consolidated.safetensors"
        safetensors.torch.save_file(weights, path)


def _split_experts(weights: dict[str, Any]) -> dict[str, Any]:
    """Mistral's format has separate matrices for each expert."""
    result = {name: each for name, each in weights.items() if ".experts." not in name}
    for name in weights.keys() - result.keys():
        prefix, _, suffix = name.rpartition(".")
        matrix_names = ["w2"] if suffix == "w2" else ["w1", "w3"]
        for index, expert in enumerate(weights[name]):
            for matrix_name, matrix in zip(matrix_names, expert.chunk(len(matrix_names)), strict=True):
                result[f"{prefix}.{index}.{matrix_name}.weight"] = matrix.clone()
    return result


_MISTRAL_PARAMETERS = {
    "dim": 128,
    "hidden_dim": 128,
    "n_layers": 2,
    "n_heads": 4,
    "n_kv_heads": 2,
    "head_dim": 64,
}
_MISTRAL_PARAMETERS |= {
    "vocab_size": 128,
    "norm_eps": 1e-5,
    "rope_theta": 1e4,
    "max_position_embeddings": 4096,
}
_MISTRAL_PARAMETERS |= {
    "llama_4_scaling": {"original_max_position_embeddings": 256, "beta": 0.1},
    "yarn": {
        "original_max_position_embeddings": 256,
        "factor": 16,
        "alpha": 1,
        "beta": 32,
        "apply_scale": False,
    },
}
_MISTRAL_LATENT = {
    "n_kv_heads": 4,
    "head_dim": 128,
    "q_lora_rank": 64,
    "kv_lora_rank": 256,
    "v_head_dim": 128,
}
_MISTRAL_LATENT |= {"qk_nope_head_dim": 64, "qk_rope_head_dim": 64}
_MISTRAL_LATENT["moe"] = {
    "num_experts": 4,
    "num_experts_per_tok": 2,
    "num_shared_experts": 1,
    "expert_hidden_dim": 64,
}
_MISTRAL_LATENT["moe"] |= {"route_every_n": 1, "first_k_dense_replace": 0, "routed_scale": 1.0}
_MISTRAL_LATENT["moe"] |= {"num_expert_groups": 1, "num_expert_groups_per_tok": 1}
_MISTRAL_NAMES = {
    r"^model\.": "",
    "embed_tokens": "tok_embeddings",
    "lm_head": "output",
    "self_attn": "attention",
}
_MISTRAL_NAMES |= {"input_layernorm": "attention_norm", "post_attention_layernorm": "ffn_norm"}
_MISTRAL_NAMES |= {
    "gate_proj": "w1",
    "down_proj": "w2",
    "up_proj": "w3",
    r"mlp\.w": "feed_forward.w",
    r"mlp\.": "",
}
_MISTRAL_NAMES |= {r"\.(\w+)_proj": r".w\1", "a_layernorm": "a_norm"}
_MISTRAL4 = _LATENT | {"q_lora_rank": 64, "head_dim": 128}
_MISTRAL4["rope_parameters"] = _YARN | {"partial_rotary_factor": 0.5}
_LINEAR = {"layer_types": ["linear_attention", "full_attention"], "linear_num_key_heads": 2}
_LINEAR |= {"linear_num_value_heads": 2, "linear_key_head_dim": 64, "linear_value_head_dim": 64}
_NEMOTRON = {"layers_block_type": ["mamba", "attention"], "mamba_num_heads": 4, "mamba_head_dim": 64}
_NEMOTRON |= {"n_groups": 1, "ssm_state_size": 64, "chunk_size": 64}
FAMILIES = {
    "deepseek_v3": Family(
        "deepseek_v3", _LATENT | _BIASED_ROUTER | {"q_lora_rank": 64, "first_k_dense_replace": 1}
    ),
    "glm4_moe": Family("glm4_moe", _LATENT | {"first_k_dense_replace": 1}),
    "gpt_oss": Family("gpt_oss", _WINDOW | {"num_local_experts": 4, "num_experts_per_tok": 2}),
    "llama": Family("llama"),
    "minimax_m2": Family(
        "minimax_m2",
        {
            "rotary_dim": 32,
            "scoring_func": "sigmoid",
            "use_routing_bias": True,
            "num_local_experts": 4,
            "num_experts_per_tok": 2,
        },
    ),
    "nemotron_h": Family("nemotron_h", _NEMOTRON),
    "qwen3_next": Family(
        "qwen3_next", _LINEAR | _EXPERTS | {"num_experts": 4, "shared_expert_intermediate_size": 64}
    ),
    "qwen3_moe": Family("qwen3_moe", _EXPERTS | {"num_experts": 4}),
    "gemma3": Family(
        "gemma3",
        _WINDOW,
        _VISION | {"image_size": 64, "patch_size": 4},
        weight_names={r"^vision_tower": "vision_tower.vision_model"},
    ),
    "gemma4": Family(
        "gemma4_text",
        _WINDOW
        | {"num_hidden_layers": 4, "layer_types": 2 * _WINDOW["layer_types"], "num_kv_shared_layers": 2}
        | {"global_head_dim": 128, "vocab_size_per_layer_input": 128, "hidden_size_per_layer_input": 32}
        | {"use_bidirectional_attention": "vision", "initializer_range": 0.05},
    ),
    "llama4": Family(
        "llama4_text",
        {"num_hidden_layers": 4, "intermediate_size_mlp": 128, "num_local_experts": 4}
        | {"interleave_moe_layer_step": 2, "attention_chunk_size": 384, "floor_scale": 128},
    ),
    "ministral3": Family("ministral3", {"rope_parameters": _YARN}),
    "ministral3_native": Family("ministral3", weight_names=_MISTRAL_NAMES, parameters=_MISTRAL_PARAMETERS),
    "mistral4": Family("mistral4", _MISTRAL4),
    "mistral4_native": Family(
        "mistral4", _MISTRAL4, weight_names=_MISTRAL_NAMES, parameters=_MISTRAL_PARAMETERS | _MISTRAL_LATENT
    ),
    "qwen3_vl": Family("qwen3_vl", {"rope_parameters": _MROPE}, _QWEN_VISION),
    "qwen3_vl_moe": Family(
        "qwen3_vl_moe",
        _EXPERTS | {"num_experts": 4, "norm_topk_prob": True, "rope_parameters": _MROPE},
        _QWEN_VISION,
    ),
    "deepseek_v4": Family(
        "deepseek_v4",
        _EXPERTS
        | {
            "num_hidden_layers": 3,
            "num_key_value_heads": 1,
            "head_dim": 512,
            "n_routed_experts": 64,
            "num_experts_per_tok": 6,
        }
        | {
            "hidden_size": 256,
            "num_attention_heads": 16,
            "moe_intermediate_size": 128,
            "initializer_range": 0.05,
        }
        | {"q_lora_rank": 128, "o_lora_rank": 128, "o_groups": 2, "index_n_heads": 16}
        | {
            "layer_types": [
                "sliding_attention",
                "compressed_sparse_attention",
                "heavily_compressed_attention",
            ]
        }
        # On a CPU, the overflow bound does not cover the other router, which has a bias.
        | {"mlp_layer_types": 3 * ["hash_moe"]},
        weight_names={
            r"^model\.": "",
            "embed_tokens": "embed",
            r"hc_head\.hc": "hc_head",
            r"attn\.norm": "attn.kv_norm",
        },
        engine_arguments={"kv_cache_dtype": "fp8"},
        # The CPU kernel always selects 512 compressed states, each of 4 tokens.
        prefix_tokens=3072,
    ),
}
_SPARSE = _LATENT | {"q_lora_rank": 128, "first_k_dense_replace": 1, "index_topk": 128, "index_n_heads": 32}
_HYBRID = {"layer_types": ["linear_attention", "indexed_attention"], "linear_num_heads": 2}
_QWEN4 = _EXPERTS | {"num_experts": 4, "shared_expert_intermediate_size": 64, "hc_lowrank": 32}
_QWEN4 |= {"layer_types": _HYBRID["layer_types"], "linear_num_key_heads": 1, "linear_num_value_heads": 2}
_QWEN4 |= {"indexer_n_heads": 4, "indexer_kv_heads": 1, "indexer_head_dim": 128, "indexer_budget": 128}
_QWEN4 |= {"indexer_compress_ratio": 4, "head_dim": 128, "output_gate_type": "sigmoid"}
_QWEN4 |= {"ple_layer_ids": [1], "ple_embed_dim": 128, "ngram_vocab_size_base": 1000, "split_ngram_parts": 1}
# The last fields of these two are in the published configurations, and only vLLM reads them.
_GLM5_NEXT = _SPARSE | _HYBRID | {"head_dim": 0, "mlp_layer_types": ["dense", "sparse"], "index_kpool": 4}
_GLM5_NEXT |= _BIASED_ROUTER | {"mhc": True, "mla_use_nope": True, "indexer_rope_interleave": True}
_KIMI = {"layer_types": ["linear_attention", "full_attention"], "linear_num_heads": 2, "num_experts": 4}
_KIMI |= {"num_experts_per_token": 2, "moe_intermediate_size": 64, "num_key_value_heads": 4}
_KIMI |= {"mla_use_nope": True, "first_k_dense_replace": 1}
_KIMI["linear_attn_config"] = {"kda_layers": [1], "full_attn_layers": [2], "num_heads": 2, "head_dim": 128}
_KIMI["linear_attn_config"] |= {"short_conv_kernel_size": 4}
_MINIMAX = {"layer_types": ["full_attention", "minimax_m3_sparse"], "mlp_layer_types": ["dense", "sparse"]}
_MINIMAX |= {"head_dim": 128, "num_local_experts": 4, "num_experts_per_tok": 2, "index_n_heads": 2}
_MINIMAX |= {"dense_intermediate_size": 128, "shared_intermediate_size": 128, "index_topk_blocks": 2}
_BLOCK_FP8 = {"quant_method": "fp8", "activation_scheme": "dynamic", "weight_block_size": [128, 128]}
# vLLM has only GPU kernels for these. Each indexer selects a small part of the prefix.
GPU_FAMILIES = {
    "deepseek_v32": Family("deepseek_v32", _SPARSE, architecture="DeepseekV32ForCausalLM"),
    "deepseek_v32_fp8": Family(
        "deepseek_v32",
        _SPARSE | _BIASED_ROUTER | {"moe_intermediate_size": 128},
        engine_arguments={
            "kv_cache_dtype": "fp8_ds_mla",
            "hf_overrides": {"quantization_config": _BLOCK_FP8},
        },
        architecture="DeepseekV32ForCausalLM",
    ),
    "glm_moe_dsa": Family(
        "glm_moe_dsa",
        _SPARSE | {"num_hidden_layers": 3, "indexer_types": ["full", "shared", "full"]},
        architecture="GlmMoeDsaForCausalLM",
    ),
    "glm5_next": Family("glm5_next_text", _GLM5_NEXT, architecture="Glm5NextForCausalLM"),
    "kimi_linear": Family("kimi_linear", _KIMI, architecture="KimiLinearForCausalLM"),
    "minimax_m3": Family("minimax_m3_vl_text", _MINIMAX, architecture="MiniMaxM3SparseForCausalLM"),
    "qwen4": Family("qwen4_exp_text", _QWEN4, architecture="Qwen4ExpForCausalLM"),
}
# With the number formats and the routers of the published model.
_DEEPSEEK_V4 = Family(
    "deepseek_v4",
    FAMILIES["deepseek_v4"].fields
    | {"mlp_layer_types": ["hash_moe", "moe", "moe"], "topk_method": "noaux_tc", "expert_dtype": "fp4"},
    engine_arguments={
        "kv_cache_dtype": "fp8",
        "hf_overrides": {"quantization_config": _BLOCK_FP8 | {"scale_fmt": "ue8m0"}},
    },
    architecture="DeepseekV4ForCausalLM",
)


def _add_drafter(family: Family, method: str) -> Family:
    drafter = {"speculative_config": {"method": method, "num_speculative_tokens": 2}}
    fields = family.fields | {"num_nextn_predict_layers": 1, "mtp_num_hidden_layers": 1}
    return replace(family, fields=fields, engine_arguments=family.engine_arguments | drafter)


# The families with compressed states, each with little more than the fewest pages that vLLM permits.
DIGEST_FAMILIES = {
    "deepseek_v4": (_DEEPSEEK_V4, 280),
    "glm5_next": (GPU_FAMILIES["glm5_next"], 13),
    "qwen4": (GPU_FAMILIES["qwen4"], 27),
    "deepseek_v4_mtp": (_add_drafter(_DEEPSEEK_V4, "mtp"), 300),
    "glm_moe_dsa_mtp": (_add_drafter(GPU_FAMILIES["glm_moe_dsa"], "mtp"), 36),
    "glm5_next_ngram": (_add_drafter(GPU_FAMILIES["glm5_next"], "ngram"), 17),
    "qwen4_mtp": (_add_drafter(GPU_FAMILIES["qwen4"], "mtp"), 33),
}


def has_implementation(model_type: str) -> bool:
    """transformers 5.19 has Qwen4 only under the name `qwen4_exp`."""
    return model_type in transformers.CONFIG_MAPPING


def create_text_model(model_type: str, **fields: Any) -> Any:
    """Return the language model of type `model_type`, without an output head."""
    name = model_type.replace("qwen4_moe", "qwen4_exp")
    families = (FAMILIES | GPU_FAMILIES).values()
    family = next(each for each in families if name in (each.model_type, f"{each.model_type}_text"))
    return Family(model_type, family.fields).create_text_model(**fields)
