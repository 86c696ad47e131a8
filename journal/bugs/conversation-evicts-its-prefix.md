# A long store or conversation kept the wrong blocks of its quota

- **Found by** independent testers (models).
- **Symptoms.** A store of 102 blocks into a quota of 128 reused ones was cut after 68. A conversation that grew beyond its quota evicted its own prefix, which made its other blocks useless.
- **Cause.** The policy protects a chain for up to half of the resident bytes. Then the call's own block was the victim, and the put was refused without a look at other blocks. The blocks of earlier calls had no protection at all.
- **Fix.** At a quota, a call evicts the tenant's other blocks before it refuses or replaces one of its own. It spares the unread blocks of newer calls.
- **Tests.** `store_call_below_a_quota_that_is_full_of_reused_blocks_succeeds`. The conversation is still open: `conversation_that_grows_beyond_the_quota_keeps_its_leading_blocks`.
- **Built and undone (59387f16).** A slice's request names only the keys of its own run, so a rule guessed the prefix: blocks that were used just before the call, at a lower position, while the tenant has at most as many blocks as the new block's position.
  The guess was that this changes nothing for a larger quota. But on many nodes, a position exceeds a node's count. An independent tester (a model) found that chains which fit every node were then refused in every retry, after another chain had been restored.
  That is worse than the old bug (`deep_block_evicts_the_restored_blocks_of_another_chain`). A fix needs the chain's identity in the request.
- **Rejected.** The last chain that was read: a chain's runs arrive on several connections in any order. The most recently used block of each position: on many nodes almost every block has a position of its own.
- **Unchanged.** One store takes only about half of a node's *memory* that is full of reused blocks, which protects the other tenants: `a_chain_that_exceeds_half_of_the_memory_loses_its_deepest_blocks`.
- **Cost.** One long store can evict all reused blocks of its own tenant.
