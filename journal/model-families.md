# What evidence accepts a model family, and what does its cache need?

## The problem

The vLLM connectors refused 11 of 20 current families by type, and Llama 4 and Gemma 3 by their layers. The evidence for a type was that the
implementation in transformers does not look ahead. That says nothing about an engine's caches: these models have an indexer, compressed states,
a compressor's input, or a ring buffer. No GPU was available, and vLLM 0.36 has only GPU kernels for six of them.

## Options for the evidence

| Option | Result |
|---|---|
| Add the names, and simulate hand-written cache specifications | Rejected. It would have missed each finding below that came from vLLM's own model code. |
| The real engine on the CPU | Used wherever it runs: 60 to 90 s for a family on a loaded machine. DeepSeek-V4 has CPU kernels, but prepares its batches with Triton. Triton's interpreter runs those (192 s). |
| vLLM's NVIDIA model under a mock platform, for its specifications, with the forward pass of transformers on vLLM's pages | Used for the other six, 75 s in all. It does not test the kernels, nor the byte order within a page, which the connector never reads. |
| Digests on the same real specifications, under random workloads | Added for the three families whose pages have several sizes. It covers hits that end before a prompt's last token. |

Each test of the logits zeroes every kind of page in turn, and expects a change. That control failed twice for Qwen4, both times for a weak test:
transformers initializes its n-gram convolution with zeros, and its recurrent state decayed within the suffix. With a prefix of 512 tokens,
DeepSeek-V4's indexer would select everything, so its test has 3,072.

## Findings

- **Mistral's checkpoints have no type.** vLLM prefers `params.json`, and builds a generic configuration whose `to_dict()` omits `model_type`. The names
  `ministral3` and `mistral4` alone would have passed the check of names and refused both models. Mistral Small 4 also gets the RoPE type
  `deepseek_llama_scaling`, but only after its load.
- **A packed page cannot be checked for NaN.** It mixes FP8 values with the bytes of their scales, and its quantizer has already made NaN finite.
  One option was a parser for each kernel's format, which would find nothing. Instead such a page counts as a quantizer, so the model needs the overflow bound.
- **The bound would have turned DeepSeek-V3.2 off twice.** vLLM keeps a fused indexer weight outside the parameters, which only its real modules showed.
  And the indexer's LayerNorm triggered the rule that squares the residual stream.
- **No load fills a ring buffer.** That is right only if a hit ends with a complete group of keys. Mamba layers force that, unless `prefix_match_unit` is set.
  Without them vLLM can resume at a prompt's last token, so that combination is refused.
- **Gemma's images attend in both directions.** A hit could end inside an image. Requests with media bypass the cache, and text is cached.
- **Qwen4's n-grams are no state.** vLLM takes them from the request's tokens in each step. Only their convolution has a page.
- **Drafters beside Mamba layers needed no change.** vLLM stores only the states that its cache manager hands over. A simulation of the worker's
  copies between pages found no wrong read in 40 seeds, also with asynchronous scheduling. The CPU runner here has no speculative decoding,
  and the GPU runner fails in Triton's interpreter ("mask has unsupported dtype"), so no real forward pass has tested it.

## The bound at the published sizes

No weights were available. These are estimates from vLLM's modules at the default sizes, on 8 ranks, with an assumed RMS of 1 for an FP8 weight and 0.1 for
a bfloat16 one, an FP4 scale of 1/8, and normalization weights of 10. The limit is 1.7e38.

| DeepSeek-V3.2 | DeepSeek-V4 | GLM-5 | GLM-5.3-Flash | Kimi Linear | MiniMax-M3 | Qwen4 |
|---|---|---|---|---|---|---|
| 9e26 | 6e32 | 7e26 | 9e28 | 5e22 | 1e25 | 2e28 |

DeepSeek-V4 first reached 2e36, because the projection of its residual streams took the gain of a layer's largest matrix. It now takes its own.
Gemma 4 and Qwen4's n-gram embeddings stay outside the bound. The first keeps the page check. The second would require a pass over a table of billions of elements.

## Wrong guesses

- Wrong reads for Qwen4 in the random workloads looked like a wrong hit. The simulated worker lacked the checkpoint that a Mamba kernel writes within a prefill.
- With transformers 5.27.1, Qwen4's prefix seemed to depend on the prompt's length. Four indexer heads give many scores of exactly 0, and `topk` breaks such
  ties by the length of its input. With 32 heads the outputs agree.

## check-model

Rules in Rust, or rules on `config.json` alone, would be a second copy, and could not know the block size: vLLM derives it from the device's
kernels. The command instead builds the model on PyTorch's meta device and runs vLLM's planner and the connectors' rules. That costs the import of vLLM,
about 15 s here, and then up to 9 s for a model of the default size.
