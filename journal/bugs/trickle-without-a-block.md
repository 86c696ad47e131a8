# The scenario `trickle` sometimes had no block on its node

Found by CI. The run violated no invariant, but no transfer of the slow reader ended fenced.

**Cause.** The history shows that none of the reader's 3,170 calls reached the trickling node. Its 60 prompts had one block each, and four prompts share their first block, so there were
only about 16 keys. They depend on the time of day. By calculation, a given node of four owns none of them in 1% of the runs.

**A fix that was undone.** With 240 prompts, and so 60 keys, the scenario passed, but it missed its mutation of the client's lease check in the one run made, on an overloaded machine.
That it was as strict is therefore not shown, and the workload is the old one.

**Fix.** The workload stays, and the scenario trickles from the node that owns the most of its keys. The failure recurred in the first run on protocol 3, before this change.
