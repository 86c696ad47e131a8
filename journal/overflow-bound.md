# A bound on the loaded weights excludes a hidden overflow

**Problem.** [The check of written pages](bugs/bfloat16-overflow.md) cannot see an overflow in MLA or Mamba layers, has no hook in SGLang, and comes too late for
LMCache with several ranks. It also waits for the device in each prefill. An earlier attempt had rejected a limit on the weights, because factors multiply.

**Decision.** The factors multiply only between two normalizations. With `X` the L2 norm of a normalization's output and `G` the layer's largest Frobenius norm,
no value of an attention or MLP block exceeds `X^2 G^3`, up to constants. A Mamba-2 block has five factors of its input, and gets its own formula.
Each rank evaluates this once. The page check remains only for requests outside the bound, and what neither covers is not cached.

| Option | Result |
|---|---|
| Bound only the attention products | Unsound: an MLP's overflow becomes NaN in the next normalization, and so in the next values |
| Largest element times the input width | By estimate, a Mamba-2 block of 8B parameters gets about 1e47 |
| Row norms | Tightest, but kernels transpose and shuffle the weights |
| **Frobenius norms, and the largest scale** | Independent of the layout, so one rule covers both engines' kernels |
| Read the checkpoint instead of the loaded weights | Independent of the kernels, but reads every file again, and fails for a server that attaches while it runs. It is the next thing to try if kernels hide too many weights. |
| Propagate intervals through a traced forward pass | The engines' operators are opaque |

**Measured,** on one CPU core. The limit is 1.7e38.

| Model | Bound | Time |
|---|---|---|
| SmolLM2-135M-Instruct | 2e16 | 0.9 s |
| GPT-2, whose LayerNorm squares the bound | 4e30 | 0.6 s |
| Small random models of all 46 accepted types, in transformers | 1e11 to 5e27 | |

No large model was available. With their widths and pessimistic guesses for the weights, the formulas give 2e26 for DeepSeek-V3, 1e27 for Gemma 3 27B and 4e25 for
Llama 405B. A Mamba-2 block of width 4,096 gets 1e29 to 1e37, and Nemotron's latent experts 2e40, so such models may fail.

Two real CPU engines with SmolLM2 in FP8 passed the bound, and the second loaded the first one's blocks and gave identical log-probabilities. Nothing has run on a GPU.

**Test.** `test_model_just_within_the_bound_stays_finite` scales each accepted type's weights up to the limit. It fails if a factor is removed from the formulas.

**Wrong guesses.**

- *A normalization tolerates any finite input.* PyTorch's LayerNorm returns NaN at 1e25, so such a model must keep its residual stream below 1e19.
- *Only an overflow makes NaN.* vLLM's unfused routers divide by a sum of sigmoids, which can be 0. Its CUDA kernels and SGLang add an epsilon or test for 0.
  In vLLM, experts with a selection bias are therefore covered only with CUDA's fused router.
- *An FP8 cache saturates.* PyTorch 2.13 saturates a conversion to e4m3, but gives infinity for e5m2. SGLang converts with PyTorch, so the bound probes the dtype.
- *The parameters of a constructed model are those of a loaded one.* vLLM adds `W_UK_T` and `W_UV` after the load. Without them, every MLA model failed closed.
  On the CPU it also empties each 16-bit weight, which the bound recovers by multiplying with the identity matrix.

**Assumption.** A kernel returns finite results where the model's arithmetic does, and a quantizer at most doubles a magnitude.
