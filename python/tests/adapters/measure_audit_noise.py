"""Prints the distances of honest audits and of planted faults. See journal/audit-tolerance.md.

The writer of a block, the writer of its predecessors and the auditor each use another batch size and other
chunk boundaries. Chunks of one token stand for generated text.
"""

import argparse
import itertools
import json
import random
from pathlib import Path

import torch
import transformers
from models import create_model

from kvfence.adapters.state_distance import QUANTIZED_TOLERANCES, TOLERANCES, compute_distance

SMALL_EXPERTS = {"hidden_size": 128, "moe_intermediate_size": 64, "num_hidden_layers": 8, "head_dim": 32}
SMALL_EXPERTS |= {"num_experts": 16, "num_experts_per_tok": 2, "norm_topk_prob": True}
SMALL_EXPERTS |= {"initializer_range": 0.08}


class RoundingCache(transformers.DynamicCache):
    """Rounds the state to `state_dtype`, as an FP8 cache does."""

    state_dtype = None

    def update(self, keys, values, *arguments, **keywords):
        if self.state_dtype:
            keys, values = (each.to(self.state_dtype).to(each.dtype) for each in (keys, values))
        return super().update(keys, values, *arguments, **keywords)


def round_to_fp8(_, inputs):
    """With one scale for each token."""
    scales = inputs[0].float().abs().amax(-1, keepdim=True) / 448
    return ((inputs[0] / scales).to(torch.float8_e4m3fn).float() * scales).to(inputs[0].dtype)


def round_to_fp4(_, inputs):
    """With one scale for 16 values, as in NVFP4."""
    groups = inputs[0].float().unflatten(-1, (-1, 16))
    scales = groups.abs().amax(-1, keepdim=True).clamp(min=1e-20) / 6
    steps = (groups / scales).abs().clamp(min=1).log2().floor().exp2() / 2 * scales
    return ((groups / steps).round() * steps).flatten(-2).to(inputs[0].dtype)


ACTIVATION_FORMATS = {"fp8_activations": round_to_fp8, "fp4_activations": round_to_fp4}


def compute_state(model, tokens, boundaries, prefix=(), shift=0):
    """Return for each layer a tensor that is indexed by key or value, prompt, head, token and item."""
    cache = RoundingCache(config=model.config)
    for index, (keys, values) in enumerate(prefix):
        cache.update(keys, values, index)
    for start, end in itertools.pairwise(boundaries):
        positions = torch.arange(start, end)[None] + shift
        model(tokens[:, start:end], position_ids=positions, past_key_values=cache, logits_to_keep=1)
    return [torch.stack([layer.keys, layer.values]) for layer in cache.layers]


def choose_boundaries(start, end):
    cuts = random.sample(range(start + 1, end), random.randrange(3))
    single_token_count = random.choice([0, 0, 4])
    return sorted({start, *cuts, *range(end - single_token_count, end + 1)})


def list_distances(loaded, recomputed, row, token_range):
    """Return the distance of the first layer, and the largest of the others."""
    distances = [
        compute_distance(*(each[:, row, :, token_range] for each in pair)).item()
        for pair in zip(loaded, recomputed, strict=True)
    ]
    return distances[0], max(distances[1:])


def measure_round(model, tokens, block_tokens):
    """Yield the distances of one audit for each prompt and block."""
    row_count, token_count = tokens.shape
    written = compute_state(model, tokens, choose_boundaries(0, token_count))
    for rows in torch.arange(row_count).split(random.randrange(1, row_count)):
        other = compute_state(model, tokens[rows], choose_boundaries(0, token_count - block_tokens))
        for start in range(0, token_count, block_tokens):
            prefix = [each[..., :start, :] for each in other] if start else ()
            state = compute_state(model, tokens[rows], choose_boundaries(start, start + block_tokens), prefix)
            loaded = [each[:, rows] for each in written]
            for row in range(len(rows)):
                yield list_distances(loaded, state, row, slice(start, start + block_tokens))


def measure_faults(model, tokens, block_tokens):
    boundaries = [0, block_tokens]
    correct = compute_state(model, tokens, boundaries)
    faults = {f"shift {each}": compute_state(model, tokens, boundaries, shift=each) for each in (1, 16)}
    faults["swapped layers"] = [*correct[:-2], correct[-1], correct[-2]]
    weights = {name: each.clone() for name, each in model.state_dict().items()}
    for change in (0.01, 0.03, 0.1):
        for each in model.parameters():
            each.mul_(1 + change * torch.randn_like(each))
        faults[f"weights {change}"] = compute_state(model, tokens, boundaries)
        model.load_state_dict(weights)
    # No fault: it shows the effect of kernels that round every intermediate result differently.
    faults["in float32"] = compute_state(model.float(), tokens, boundaries)
    return {name: list_distances(state, correct, 0, slice(None)) for name, state in faults.items()}


def load_model(name):
    if name == "small-experts":
        return create_model("qwen3_moe", **SMALL_EXPERTS), random.choices(range(128), k=100_000)
    text = "".join(path.read_text() for path in sorted(Path(__file__).parents[3].glob("docs/*.md")))
    tokens = transformers.AutoTokenizer.from_pretrained(name)(text, verbose=False).input_ids
    return transformers.AutoModelForCausalLM.from_pretrained(name), tokens


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="a model of the Hub, or small-experts")
    parser.add_argument("--formats", nargs="+", default=["float32", "bfloat16", "float16", "float8_e4m3fn"])
    parser.add_argument("--audits", type=int, default=2500, help="for each format")
    parser.add_argument("--block-tokens", type=int, default=32)
    parser.add_argument("--prompts", type=int, default=16, help="in the writer's batch")
    parser.add_argument("--blocks", type=int, default=3, help="in each prompt")
    arguments = parser.parse_args()
    torch.set_grad_enabled(False)
    random.seed(1)
    token_count = arguments.blocks * arguments.block_tokens
    for name in arguments.formats:
        model, text = load_model(arguments.model)
        RoundingCache.state_dtype = getattr(torch, name) if name.startswith("float8") else None
        model = model.to(getattr(torch, name) if name in ("float32", "float16") else torch.bfloat16)
        for module in model.model.modules():
            if name in ACTIVATION_FORMATS and isinstance(module, torch.nn.Linear):
                module.register_forward_pre_hook(ACTIVATION_FORMATS[name])
        distances = []
        while len(distances) < arguments.audits:
            starts = random.sample(range(len(text) - token_count), arguments.prompts)
            tokens = torch.tensor([text[start : start + token_count] for start in starts])
            distances += measure_round(model, tokens, arguments.block_tokens)
        values = torch.tensor(distances)
        is_passed = values <= torch.tensor(QUANTIZED_TOLERANCES if name in ACTIVATION_FORMATS else TOLERANCES)
        report = {"format": name, "audits": len(values), "alarms": int((~is_passed).any(1).sum())}
        first, later = values.quantile(torch.tensor([0.5, 0.99, 1.0]), 0).T.tolist()
        report |= {"first p50 p99 max": first, "later p50 p99 max": later}
        report |= measure_faults(model, tokens[:1], arguments.block_tokens)
        print(
            json.loads(json.dumps(report), parse_float=lambda text: float(f"{float(text):.2g}")), flush=True
        )


if __name__ == "__main__":
    main()
