# The test of batched lookups overloaded its nodes

Found by a developer (a model). `test_lookup_in_several_batches_returns_the_shortest_prefix` failed in 3 of 3 runs on busy cores, with a prefix of 0.

**Cause.** One batch has 2^18 blocks, in at least 512 requests, which took 50 to 80 ms of each node's CPU time. A node that has half a core then has a queue delay above 100 ms,
and [sheds requests](../request-shedding.md) as documented. The blocks had the reason `overloaded`.

**Fix.** The test's proxy forwards a request only after the previous one has a response. Shedding needs 16 requests in a second that each waited for 100 ms, which is then impossible.
The keys, the 64 shards, the timeout and the expected prefixes are unchanged. The test has one node instead of three, because the batches do not depend on the ring.

**Not changed.** `test_chain_of_ten_thousand_blocks_is_restored` stores its chain in one call, which takes 13 to 52 ms of each node thread. It failed once, with delays injected into the nodes on oversubscribed cores.
Under such load, the nodes refuse blocks as `overloaded`. The single call is what it tests, and behind the proxy its reservations would expire.
