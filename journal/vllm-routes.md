# Two routes into vLLM, and the staging ring

## Problem

The connector took one release and full attention only, which excludes most deployed models. Its staged path, which a GPU
takes, reached 32 to 64% of the plain client.

## Routes

| Option | Finding |
|---|---|
| Extend the connector to every kind of layer | Not built. vLLM's own offloading has about 7,000 lines for windows, Mamba boundaries and drafters. |
| Only a secondary tier of `OffloadingConnector` | It runs neither on CPUs nor on several hosts, and would end the documented setting. |
| A tier that users list in `secondary_tiers` | A tier sees neither the model configuration nor the requests, so it has no identity. It now refuses that use. |
| **A subclass of `OffloadingConnector` that configures the tier, beside the connector** | Chosen. Both share the acceptance rules, the identity and the two guards. |

Details of the tier:

- **Positions.** vLLM hands over unordered keys. The tier rebuilds each group's chain from the request's hashes, so chunks are
  placed in runs. Only Mamba states within a chunk are placed alone.
- **Stale hits.** The scheduler learns of changed weights one step late. Delaying every lookup by a step would cover that;
  failing the load in the worker costs nothing in the usual case and covers rows already in the host buffer.
- **Split rows.** Two writers' bytes differ by rounding, so parts of both could pair one's values with the other's scales. Each part
  carries a tag of its store. A mixed row stays a miss until it is evicted, so the default chunk is small enough not to be split.
- **Windows.** The first test expected the next turn to restore the answer, and got only the prompt: by default vLLM retains a window
  only at the end of a prompt. Retaining all multiplies the stored bytes of a mostly windowed model, so that stays the operator's choice.
- **Mamba** with priority scheduling or speculative decoding is refused. vLLM moves states between pages when it allocates a
  chunk, which the eviction of cancelled chunks does not undo, and the simulation does not model speculative states.
- **Real engines found two false refusals** that the simulation could not: for every KV consumer, vLLM itself turns on
  `allow_missing_mm_embeddings` and `enable_mm_embeds`. Items without content are now recognized one by one. MLA has no real
  test, because vLLM's CPU platform cannot reuse an MLA prefix.

`measure_vllm.py node-loss`: with 1 of 12 nodes killed, 200 prompts of 32 blocks keep 0.84 of their prefix through the connector
and 0.82 through the tier. Independent placement would keep 0.32, by calculation.

The random workloads of `test_vllm_scheduler.py` ran with 25 seeds in each of 16 configurations on 0.36.0, and read no wrong state.

## The ring

The old path ran a Python thread for each of four slots and one PyTorch copy for each page. `SlotRing` starts the calls from
Rust, delivers in order and charges the timeout only while a call runs. It has no thread: calls start when a stream is
submitted, a slot is released or a call ends. At first Python copied all ready slots with one indexed operation.
[adapter-speed.md](adapter-speed.md) has its measurements, and the copies without the GIL that replaced it.
