"""Small models with random weights."""

from typing import Any

import torch
import transformers

_SIZES = {"vocab_size": 128, "hidden_size": 64, "intermediate_size": 64, "num_hidden_layers": 2}
_SIZES |= {"num_attention_heads": 4, "num_key_value_heads": 2, "pad_token_id": 0}


def create_model(model_type: str = "llama", seed: int = 1, **fields: Any) -> Any:
    torch.manual_seed(seed)
    config = transformers.AutoConfig.for_model(model_type, **_SIZES | fields)
    return transformers.AutoModelForCausalLM.from_config(config).eval()
