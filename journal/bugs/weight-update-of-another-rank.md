# A rank stores state from another rank's new weights

Found by an independent tester (a model).

- **Symptom.** A model with experts ran on two data-parallel vLLM ranks. After `reload_weights` on rank 0, rank 1 kept storing. Another
  deployment hit those blocks, and 5 of 5 answers differed by 0.27 to 0.46, with both connectors.
- **Cause.** Rank 1's tokens pass through rank 0's experts, but each guard counted only its own process's updates.
- **Other instances,** found by reading:
  - A reset of the prefix cache, which stands for an update, reached one replica's scheduler.
  - A direct write was looked for only in steps with a transfer. An idle replica has none. A tensor-parallel rank of the direct or LMCache
    connector found it in the very step in which its neighbours stored their shards.
  - vLLM sends a token's LoRA *slot* to the other replicas, which apply whichever adapter they have there.
  - SGLang's attention replicas receive an update in different steps with `--enable-dp-attention-local-control-broadcast`. Its other
    ranks and pipeline stages handle it before the same batch.
- **Fix.** `UpdateFlag` is a key in the store of the engine's process group. A rank sets it, and waits for the reply, before its first pass with
  other weights. Each rank reads it between computing and storing. The pass orders the two. Where direct writes are possible, each rank checks
  its weights before every pass. A reset reaches the workers by an RPC. LoRA requests bypass the cache if experts span replicas.
- **Options.** A collective in each step would cost every step a round of Gloo, and hang the engine if one rank skipped it. vLLM's own
  exchange between replicas has four implementations in the two releases. Refusing the deployment would end the cache for large expert models.
- **Tests.** `test_vllm_replicas.py`, `test_weight_update_of_another_replica_stops_stores` and
  `test_update_of_another_attention_replica_disables_the_back_end` in `python/tests/adapters`.
- **Cost.** With experts on several replicas, up to two reads of the store in a step with a transfer: 21 µs each over loopback.
  An engine with several ranks whose model
  the user's code can reach computes the checksum before each pass, which reads the weights once more, unless it has `constant_weights`, or
  the tier and one replica. Other engines pay nothing. An independent tester measured 27 ms a token against 6 with
  `constant_weights`, on CPUs, with two ranks and 2 of 64 experts active. A check only in steps with a transfer would miss a write that is
  undone before the next one, and an idle replica cannot see another's transfers.
- **What remains.** A direct write by another thread or process between a rank's check and its pass is a data race with the engine itself.
  Another rank can store that pass before the next check.
