# Adapter identity

## Problem

The cache returned no wrong byte, but the adapters put wrong state under valid keys. Scripts reproduced each case on d1ccfc7.

| Case | Wrong hits |
|---|---|
| Other weights under the same path and `model_version` | All hits, in all four adapters |
| LMCache, TP=4 on two servers; PP=2 after TP=2 | 8 of 16; 8 of 8 |
| SGLang, direct write after `begin_weight_update`; LongRoPE | 4 of 4 each |
| transformers, state changed before `store`; LoRA merged through `.data` | After 5 of 7 kinds of change; logit error 6.62 |

The common cause: each adapter refused what it knew to be unsafe, and trusted an operator's string for the rest.

## What to hash

| Option | Result |
|---|---|
| A sample of the weights | Misses the edit of one embedding row. Kept only to detect updates in place. |
| Loaded parameters everywhere | The first plan, and wrong: engines move repacked weights out of `parameters()`, and a rank's state also depends on the other ranks' shards. Kept for transformers, and for an attach to a running SGLang server, whose files prove nothing. |
| Files | Cover all shards without a collective, but can change between the load and the hash. Chosen. |

Engines create their plugins after the load, so there is no hook for a snapshot before it. The ctime of each file and path
entry is the evidence instead. A strict rule for directories would refuse ordinary starts, because engines create files
below `/tmp` and `~/.cache`. A rename sets a directory's ctime but not its mtime, which tells the two apart unless an entry
is added afterwards. The documentation states that gap.

SHA-256 in 8 MiB chunks needs no dependency and releases the GIL.

## SGLang

- Counting `begin_weight_update` passes the reproduction, but not a server that attaches at run time: its scheduler has
  bound that method before the back end is imported. The counter wraps the functions that the public methods call.
- Releasing the weights' memory and the weight checker's `reset_tensors` also change weights. Both now count.
- Passing `prefix_keys` to the placement was expected to be one line. They are off by default, `None` for some empty
  prefixes, lack the last local node's pages in a prefetch, and are not extended when a prefetch skips leading pages. A
  wrong position is a miss. The back end turns them on, completes the prefetch's prefix, and remembers recent lookups.
  Without the second or the third, a test in `test_sglang_pools.py` fails.

## LMCache

A digest in the plugin's settings was rejected: the server outlives its engines, so the setting would be one more string to
forget. The engine's connector puts the digest into the model name of each key. One name serves all of an engine's servers,
so it cannot carry a server index, and a copied configuration would repeat an index from the settings. Several servers are refused.

LMCache's source showed another wrong store, and a test confirmed it. After a failed load behind a local hit, LMCache counts the expected
tokens as computed, and stores a chunk whose last page is partly unwritten. The connector drops stores beyond the tokens
that vLLM has computed.

## transformers

`store` could have checked the caller's tensors by their write counters, but `.data` and NumPy views bypass those.
`prefill` copies the computed blocks instead. The check of the model first ran before the restore, and now overlaps it.

## Accepted features without a test

Quantized weights, FP8 KV caches, data parallelism, `eagle3`, `mtp`, NIXL, SGLang's pipeline stages and LMCache's shards and generated
tokens were accepted from the source alone. Each now has a test, and none showed a wrong hit. NIXL runs in real engines on the CPU. Two rules changed:

- vLLM's identity includes the replica count of a model with experts, because the replicas split the experts and combine their results.
- LMCache's connector was refused under `MultiConnector` only if another child's handshake displaced its own. It is now always refused there.
