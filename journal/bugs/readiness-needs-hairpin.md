# A joiner that could not reach its own address stayed unready

**Found by** an independent tester (a model). Behind a NAT without hairpinning, a joiner with a disk was not ready 45 s after two others.

**Cause.** It asked every member, itself included, through the network whether the blocks in memory had moved.

**Fix.** It reads its own value directly, and is ready within 0.1 s of the others.

**Cost.** None.

**Test.** `memory_handover_needs_no_answer_from_the_own_address`.
