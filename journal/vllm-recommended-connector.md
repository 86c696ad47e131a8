# The tier is the recommended vLLM connector

**Problem.** The tutorial gave GPU users the direct connector, and the reference gave them the tier.

**Measurement.** `measure_vllm_chat.py` of 96b51572, with the load in that commit's docs/engines/performance.md. [A later one](time-to-first-token.md) replaced it. Mean time to first token in seconds, for seeds 0, 1 and 2:

| | First run, beside tests on the same cores | Second run |
|---|---|---|
| No connector | 1.48, 1.01, 0.84 | 1.23, 0.93, 0.74 |
| Tier | 0.95, 0.69, 0.62 | 0.80, 0.66, 0.62 |
| Direct | 0.88, 0.62, 0.78 | 0.90, 0.65, 0.59 |

Both supplied the same share of the tokens in every run. The direct connector was faster in four of six, and the tier had the lower sum (4.34 against 4.42). That is a tie.
On a CPU the direct connector saves a copy, but the prefill of the remaining tokens takes far longer.

**Decision.** The tier. It accepts Mamba layers and drafters, and on a GPU it uses vLLM's copies, whereas the staged path has never run on one.
Its price is a host buffer in `/dev/shm`. It lost hits under a queue and on long prompts until [those were fixed](tier-row-reservations.md).

**Engines that span hosts.** The tier moves rows in the scheduler's process, which sees only its own host's buffer. So the direct connector now accepts MLA and
pipeline stages; both gave equal outputs on real engines, on one host. A stage's identity does not describe the earlier stages, whose output it reads, so each key also covers a digest
of all identities. Several KV cache groups and drafters remain open: the first needs vLLM's rules for windows and Mamba states once more, and no real forward pass has tested the second.
