# The scenario `trickle` sometimes had no block on its node

Found by CI. The run violated no invariant, but no transfer of the slow reader ended fenced.

**Cause.** The history shows that none of the reader's 3,170 calls reached the trickling node. Its 60 prompts had one block each, and four prompts share their first block, so there were
only about 16 keys. They depend on the time of day. By calculation, a given node of four owns none of them in 1% of the runs.

**Fix.** The reader has 240 prompts with the same lifetime, which gives 60 keys and a probability of 3e-8. The faults, their timing, the request rate and the expectations are unchanged.
