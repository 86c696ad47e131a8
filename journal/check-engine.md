# Checking an engine from the outside

## Problem

The adapters are tested on a few vLLM releases and on the CPU. A user with another release or a GPU had no way to tell
whether hits are right. The checksum proves only that a reader got the writer's bytes, not that the adapter took them
from the right pages or put them there. Real state is not bit-reproducible, so equal text is neither needed nor enough.

## Choices

| Question | Options | Choice |
|---|---|---|
| Did a hit come from kvfence? | Latency; `cached_tokens`; the adapter's counter | The counter, around the first request that an engine sees of a prefix. `cached_tokens` includes the local prefix cache and failed loads. The engines must be idle, and only the vLLM connectors have the counter. |
| What is compared? | Text; `prompt_logprobs`; the top log probabilities of generated tokens | The last, up to the first differing token. `prompt_logprobs` turns loading off. Two swapped pages once gave the same text at a distance of 2.55. |
| What is noise? | A constant; a measurement | Three times the largest distance of 28 answers that use no state from kvfence, so that a faulty adapter cannot widen its own tolerance. |
| Could the check fail at all? | | The reference also answers prompts with one changed record. If their median distance is within the tolerance, the command fails. That also catches a reference with another model. |

The prompts are lists of random records, and a query asks the model to copy one. These are the distances of 24 short
prompts on SmolLM2-135M-Instruct in bfloat16, alone against in a batch (noise), and with the record changed (signal):

| Query | Copied | Over the positions | Largest noise | Signal: smallest, median |
|---|---|---|---|---|
| The record's start | 7 | Maximum | 0.20 | 0.23, 0.86 |
| The record's start | 7 | Mean | 0.08 | 0.09, 0.56 |
| The previous record too | 24 | Maximum | 0.25 | 1.83, 2.26 |
| The previous record too | 24 | Mean | 0.08 | 0.66, 2.23 |

The first version used the first row, and had a tolerance of 0.57 against a signal of 0.91. The third row is used now.
The mean separates better here, but a tie at the first token leaves it one position, and so the noise of the maximum.

## Pages in the wrong order

Keys are stored after their rotation, so attention does not depend on the order of the pages. An adapter that swaps or
rotates the pages of a load answers correctly for that prompt. The damage shows when a shorter prompt takes only some of
them from the engine's local prefix cache. The command therefore follows a load with prefixes whose lengths grow by a
third. Only those requests detected the two mutations. With one query for each length, the swap reached 0.96 against a
tolerance of 0.66, so there are three.

## Results

vLLM 0.36.0 on the CPU, pages of 128 tokens, `--prompt-tokens 1100`, one run each of
`python/tests/adapters/test_vllm_check_engine.py`; the tier was started separately. The rows with an asterisk had one query for each length.

| Second engine | Tolerance | Largest distance | Result |
|---|---|---|---|
| Correct* | 0.60 | 0.30 | Passes |
| Correct, both with `KvfenceOffloadingConnector` | 0.67 | 0.17 | Passes |
| Shifts the pages of a load by one* | 0.60 | 1.29 | Fails |
| Zeroes one page of a load* | 0.67 | 3.32 | Fails |
| Swaps two pages of a load | 0.53 | 2.55 | Fails |
| Has another tenant* | 0.60 | 0.21 | Fails: no hit |

## What remains

- The check samples. One wrong page of 16 tokens that no query reads may stay within the tolerance.
- It has not run on a GPU, and it sends no LoRA or media requests.
- The test with real servers needs vLLM built for the CPU, so CI runs only the one with mock servers.
