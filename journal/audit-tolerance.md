# How does an engine audit a hit, and with which tolerance?

A checksum proves only that the bytes are the writer's. Every wrong hit so far was found by a review or a test, none by the running system.

## How vLLM recomputes a block

| Option | Verdict |
|---|---|
| Shorten the caller's hit to the audited block | vLLM then computes the whole rest. One request in a hundred would lose half its hit, which sets the p99. Not built. |
| Audit only the last block of a hit | Cheap, but a block that an honest engine computed on top of wrong ones passes. Not built. |
| **A request of the connector's own** | Chosen. It hits the predecessors in vLLM's prefix cache, and no caller waits. One class serves both connectors, because it works on pages after the load. |

The audit request gets random hashes for its block. That makes the block a miss in vLLM 0.33 and 0.36 alike (only 0.36 has a limit for a hit), and keeps its pages from other requests.
It pins nothing: a loaded page is compared only if its entry in the prefix index is unchanged at the end of the step's scheduling.
The price is that the caller has already used the state, as have the callers of the 99.5% of blocks that are not audited.

The sample is a credit, not a coin: 0.005 blocks for each loaded block. So the cost is bounded at every moment, and it includes what a preemption makes an audit compute again.
Measured share of the saved CPU time, six rounds each: vLLM 0.42 to 0.58%; transformers 0.41 to 0.58%, and 0.30% in its first round, which includes the warm-up.

## The distance

vLLM's CPU kernels pack keys and values in their own order, so a worker cannot find a token in a page. A maximum over tokens would also fail on a token whose experts flip.
A relative L2 norm is dominated by outlier channels. I measured neither. The mean of `|a - b| / (|a| + |b|)` needs no layout, and bounds each element's part.

`measure_audit_noise.py`, on one core of a Xeon with AMX. Writer, predecessors and auditor each have another batch size and other chunk boundaries, including chunks of one token.
FP8 rounds the cache of a bfloat16 model. The small mixture is a random Qwen3-MoE with 8 layers, and 2 of 16 experts for each token. Granite is ibm-granite/granite-3.1-1b-a400m-instruct.

| Model, tokens in a block | Format | Audits | First layer, max | Later layers: p50 | p99 | max |
|---|---|---|---|---|---|---|
| Small mixture, 32 | float32 | 2,544 | 8e-8 | 7e-7 | 1e-6 | 0.007 |
| | float16 | 2,544 | 3e-7 | 0.0016 | 0.043 | 0.12 |
| | bfloat16 | 2,544 | 0 | 0.017 | 0.069 | 0.12 |
| | FP8 | 2,544 | 0 | 0.023 | 0.071 | 0.11 |
| SmolLM2-135M, 64 | float32 | 60 | 9e-8 | 1e-6 | 2e-6 | 2e-6 |
| | float16 | 60 | 1e-8 | 0.0027 | 0.0034 | 0.0036 |
| | bfloat16 | 60 | 1e-7 | 0.022 | 0.025 | 0.025 |
| | FP8 | 60 | 0 | 0.053 | 0.064 | 0.064 |
| Granite, 32 | float16 | 48 | 4e-8 | 0.008 | 0.029 | 0.032 |
| | bfloat16 | 48 | 3e-7 | 0.029 | 0.043 | 0.044 |
| | FP8 | 48 | 0 | 0.080 | 0.11 | 0.11 |
| SmolLM2-135M, 32 | FP8 activations | 16 | 1e-7 | 0.095 | 0.11 | 0.11 |
| | FP4 activations | 16 | 6e-7 | 0.25 | 0.26 | 0.26 |

The 10,560 audits without quantized activations raised no alarm. The small mixture's tail is presumably flipped experts; a block of 256 tokens averages over more tokens than these.

| Fault, in bfloat16 (first layer, later layers) | Small mixture | SmolLM2 | Granite | Caught |
|---|---|---|---|---|
| Positions + 1 | 0.052, 0.074 | 0.041, 0.061 | 0.032, 0.065 | By the first layer |
| Positions + 16 | 0.17, 0.21 | 0.13, 0.15 | 0.10, 0.14 | By the first layer |
| Weights ± 1% | 0.026, 0.20 | 0.014, 0.059 | 0.018, 0.062 | **Not in the real models** |
| Weights ± 3% | 0.070, 0.23 | 0.037, 0.14 | 0.049, 0.14 | By the first layer |
| Last two layers swapped | 0, 0.72 | 0, 0.70 | 0, 0.72 | By the later layers |

One tolerance for all layers would miss shifted positions, which stay within the noise of later layers. The first layer has almost no noise, so it has its own.

- **Later layers, 0.3:** the geometric mean of the largest noise, 0.12, and unrelated state, 0.68.
- **First layer, 0.02:** no GPU was available. As a stand-in for kernels that round every intermediate result differently, SmolLM2 in bfloat16 against float32 gives 0.0022. I began with 0.01, and doubled it, which gives up the 1% change of weights.
- **Quantized activations, 0.05 and 0.5:** I first assumed that 0.3 would do. FP4 reaches 0.26, and the same stand-in gives 0.010 and 0.013 in the first layer. A shift by one position then passes.

## The real engine

vLLM 0.36 on the CPU, SmolLM2, `test_vllm_audit_engine.py`. Its kernels gave identical bits in other batches, so its 12 honest audits have the distance 0 and say nothing about noise.

| Fault | Tier, bfloat16 | Direct, float16 with an FP8 cache |
|---|---|---|
| Value projections ± 20% | 0.029, 0.26 | 0.029, 0.26 |
| Positions + 1 | 0.041, 0.062 | 0.041, 0.091 |
| Layers 10 and 11 swapped | 0, 0.72 | 0, 0.72 |

With bfloat16 and an FP8 cache, 6 of 6 audits failed (0.55 to 0.69), and I took them for false alarms. The first layer was identical, and the second differed by up to 0.32.
Without any connector, that engine gives NaN log probabilities for plain text, while float16, which does not use the AMX kernel, is finite and the same in each batch.
So the engine was wrong. Its blocks passed the check for NaN, presumably because the FP8 conversion saturates, and the audit was the only check that noticed. I did not find the defect in that kernel or build.

## Who wrote the block?

A node keeps a writer's checksum, but not who it was.

| Option | Cost |
|---|---|
| A writer id in each block | A field in commits, replies, moves, disk records and checkpoints |
| A small block beside each store | More calls, and blocks that are never read are evicted first |
| **The writer logs the names of its committed blocks** | One line for each store. Chosen: `committed` is exact, but the search needs the engines' logs. |
