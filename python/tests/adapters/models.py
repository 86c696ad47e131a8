"""Small models with random weights."""

from typing import Any

import torch
import transformers

_SIZES = {"vocab_size": 128, "hidden_size": 64, "intermediate_size": 64, "num_hidden_layers": 2}
_SIZES |= {"num_attention_heads": 4, "num_key_value_heads": 2, "pad_token_id": 0}
EXPERTS = {"num_experts": 4, "num_local_experts": 4, "n_routed_experts": 4, "num_experts_per_tok": 2}
EXPERTS |= {"moe_intermediate_size": 32, "shared_expert_intermediate_size": 32, "n_group": 1, "topk_group": 1}
MLA = EXPERTS | {"num_key_value_heads": 4, "kv_lora_rank": 16, "q_lora_rank": 16, "first_k_dense_replace": 1}
MLA |= {"qk_rope_head_dim": 8, "qk_nope_head_dim": 8, "v_head_dim": 16}
LINEAR = {"layer_types": ["linear_attention", "full_attention"], "head_dim": 16}
LINEAR |= {"linear_key_head_dim": 16, "linear_value_head_dim": 16}
MAMBA = {"mamba_n_heads": 4, "mamba_d_head": 32, "mamba_d_state": 8, "mamba_chunk_size": 8}
WINDOW = {"sliding_window": 8, "head_dim": 16, "layer_types": ["sliding_attention", "full_attention"]}
FIELDS_BY_MODEL_TYPE: dict[str, dict[str, Any]] = {
    **dict.fromkeys(("cohere2", "exaone4", "gemma2", "gemma3_text", "ministral", "olmo3"), WINDOW),
    **dict.fromkeys(("glm4_moe", "minimax_m2", "olmoe", "qwen2_moe", "qwen3_moe"), EXPERTS),
    **dict.fromkeys(("deepseek_v2", "deepseek_v3"), MLA),
    **dict.fromkeys(("qwen3_5_moe_text", "qwen3_next"), LINEAR | EXPERTS),
    "qwen3_5_text": LINEAR,
    "falcon_h1": MAMBA | {"mamba_d_ssm": 128},
    "gpt_oss": WINDOW | EXPERTS,
    "granitemoehybrid": MAMBA | {"layer_types": ["mamba", "attention"]},
    "jamba": {"attn_layer_period": 2, "attn_layer_offset": 1, "use_mamba_kernels": False},
    "lfm2": {"layer_types": ["conv", "full_attention"]},
    "llama4_text": {"intermediate_size_mlp": 64, "attention_chunk_size": 8, "num_hidden_layers": 4},
    "mamba2": {"num_heads": 8, "head_dim": 16, "n_groups": 1, "state_size": 8, "chunk_size": 8},
    "nemotron_h": EXPERTS | {"mamba_num_heads": 8, "mamba_head_dim": 16, "n_groups": 1, "chunk_size": 8},
}


def create_model(model_type: str = "llama", seed: int = 1, **fields: Any) -> Any:
    torch.manual_seed(seed)
    config = transformers.AutoConfig.for_model(model_type, **_SIZES | fields)
    return transformers.AutoModelForCausalLM.from_config(config).eval()


def create_overflowing_model() -> Any:
    model = create_model()
    model.model.layers[1].self_attn.v_proj.weight.data[0, 0] = 1e38
    return model
