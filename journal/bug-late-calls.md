# Late calls with full CPUs and long chains

Found in earlier measurements, and by an independent tester (a model).

**Full CPUs.** 48 nodes and up to 1,000 clients shared four busy cores, with a deadline of 150 ms and 12 nodes paused at a time. In three runs, 32 of about 18,000 requests
had a late call. The replay's samples show for each of them that its threads had no core. Faults in a new huge-page buffer were not measured again.

**Long chains.** With a core, a lookup of 2^20 blocks returned 85 to 185 ms late. A restore created and freed a search for every run, and the Python binding converted each block's result.
Both now happen on use, and the same call was 39 to 71 ms late on a busy machine.

**Open.** A call's start and end still take time in proportion to its blocks. With 2^17 blocks both together took at most 23 ms.
`test_longest_chain_meets_a_short_deadline` in `python/tests/test_client.py` is the expected failure.

Late calls with full CPUs or in a new huge-page buffer have no test. The kernel decides when they occur, so a test would not fail in every run.
One that blocks a thread inside a copy could never pass, because a call must not return while the client can still write to its buffer.
