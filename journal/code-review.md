# Code review

A model that wrote none of the code read the client, the connection layer, the node's data path, the membership
drivers, the Python bindings and three engine adapters against what they rely on. The client and the connection
layer had three unit tests between them, so they came first.

## Faults

Each was reproduced before its fix, except the corrupt block: its tests need the request that the fix adds.

| Fault | Effect | Fix | Test |
|---|---|---|---|
| SGLang records an update from tensors, IPC or a process group only if it names a version | Wrong hits: state of the old weights is served, and new state is stored under the old identity | Count the calls of SGLang's weight updater | `test_sglang.py` |
| A block changes in a node's memory | Every read is `corrupt` and renews the block; every store is `already_present` | `ReportCorruption` | `recovery.rs`, `replies.rs` |
| Any data renewed all reservations of a connection | 10 KiB/s held all 8 reservations of a 16 MiB node for the test's 30 s | A minimum rate of 1 MiB/s; 128 MiB for each connection | `recovery.rs` |
| Expiry paused while the request queue was full | A slow reader kept its reservations | Expire during that wait too | `recovery.rs` |
| A completion callback panics | The connection's task ended, but its handle stayed. Later calls waited for their deadlines. | `catch_unwind` | `calls.rs` |
| `writev` and `splice` raise `SIGPIPE` | A closed socket killed a program that keeps the default action | Block it on the I/O threads | `sigpipe.rs` |
| The watchdog ignored a read that awaits a lease renewal | The read waited far beyond the stall timeout | Count it as a read | `replies.rs` |
| vLLM can defer `update_state_after_alloc` past a cache reset | `KeyError` in the scheduler | Keep the admissions | `test_vllm_transfers.py` |
| A background call moved a `Box` that I/O threads wrote | Undefined behavior under Miri's aliasing rules | Only `Vec` implements the buffer traits | A compile-fail example |
| rustix read the kernel's auxiliary vector | The first clock read crashed under Valgrind | `use-libc-auxv` | None; run Valgrind |

Options not taken:

- **Corruption.** Hashing on every get would double the node's memory traffic. Removing a block on a client's word
  would let a damaged link, or a read-only token, empty the cache. The node therefore hashes only a reported block.
- **Trickling.** A deadline fixed at the grant must allow for everything queued before it, so a large reservation
  could still be held without sending it.
- **SGLang.** Watching for a cache flush, as the vLLM adapter does, misses `flush_cache=False` and takes a plain
  flush for an update. Wrapping two methods depends on SGLang's internals, but the adapter accepts only 1.0.x.

## Tools

| Tool | Scope | Result after the fixes |
|---|---|---|
| AddressSanitizer and ThreadSanitizer, with a rebuilt standard library | 64 tests of the client, connection layer and node | No report |
| Valgrind 3.19 | 15 client tests, 8 arena and connection tests | No error |
| Miri, 16 seeds | The client's `memory.rs` | No report. It cannot run non-temporal stores. |

None of them sees inside the arena, which is one mapping, or the kernel's references to pages. The Python extension
and the AVX-512 copy's store instructions were only read.

## Read without a finding

| Part | Compared with |
|---|---|
| etcd field numbers, range ends, comparisons, error codes | etcd's `rpc.proto` and `rpctypes/error.go` |
| Sending by reference | `vmsplice(2)`. A shared page is unmapped, never rewritten, and only an empty pipe is reused. |
| LMCache's completion tuple, descriptor and buffer lifetime | LMCache 0.5.7's native connector adapter |
| vLLM's hook order and load errors | vLLM 0.33's scheduler and model runner |
| Fences, lock order, `select!` cancellation, buffer exports, `fork` | The reader's knowledge of their rules; no source was opened |

## Changes to fault tests

| Commit | Change | Strictness |
|---|---|---|
| 07561d3 | Formatting, one export | Same |
| c3439ff | The paused client's gets must end `fenced`; slow transfers must begin under a lease; a fifth of the calls rely on the client's own timer | Stricter |
| c3439ff | After a trickle, the hit rate is measured 16 s later than before | **Less strict.** The floor is the same, but a first slow verdict holds a node for 2 s, so a readmission up to 14 s late passes. |
| 4484234 | The slow reader gets larger blocks and pieces | Same checks. The old workload stalled before it reached the removal. |
| baaab44 | A new test | Stricter |
| 83a79c2 | The read-only load also asks for a model that nobody stores | Same checks. A denied store now always occurs. |
| c671123 | The idle limit of 20 ticks is written as 0.195 s | Same |

No checker was changed.

## Not fixed

- Many connections of one tenant can still fill the reservation limit, at 1 MiB/s each. A quota prevents it.
- A connection's setup counts as silence. If name resolution and handshake together exceed the stall timeout, a busy
  client gives up on the node again after each readmission.
- Keepalive does not apply while data is unacknowledged, so a node can keep a vanished client's connection until
  TCP's retransmissions end.

## Second review: 88dd7b6 to 722019f

| Change | Strictness |
|---|---|
| The fault harness no longer waits for a hold after a trickle | Stricter. This undoes the weaker check above. |
| `health.rs`: verdicts replace hold times | Same for stalls and for several slow nodes. The assertions on doubling holds went with that feature; renewal and busy nodes have new tests. |
| `load_monitor.rs`: overload outlasts a punctual probe | A changed requirement. Its start and its end are both still asserted. The threshold of waiting connections got its test afterwards. |
| `connection/tests.rs` expects the `Overloaded` notice | Stricter |
| Three pinned seeds replaced | Stricter. Each seed was confirmed to fail when its rule alone is removed; the old three covered one rule. |
| `Settings::new` has the product's defaults | Stricter where scenarios run with both settings. Two had lost their `--outage-limit` run and have it again. Half of the random runs set the limit instead of three quarters. |
| The simulation's checker keeps an epoch removed, and checks purges, across a restore | Stricter, with one new exemption: a purge that misses an epoch which serves on promises after a wipe or restore. That is the documented limit of `--outage-limit`. |
| etcd tests and `store-wipe --etcd` | Only additions. Warm resume is tested after a pause and a lost quorum; the loss of blocks after a full restart is asserted and documented. |
| Eviction, client and adapter tests follow new signatures | Same |

| Fault found | Evidence |
|---|---|
| Data for an aborted put counted toward the minimum rate without limit, and kept the connection's other reservations open | `an_aborted_put_counts_toward_the_minimum_rate_only_up_to_its_size`; fixed |
| After the fused checksum copy, a shadow restore hashed nothing and ended at its first block | Every shadow restore of the mock ring ended with `LengthMismatch`; fixed |
| Latency alone started pacing, and paced restores renewed it | Idle mock ring, 55 ms for each get, 200 ms timeout: 100 blocks in 59 ms, then 25 to 52 blocks in each of 39 restores; fixed |

On a three-member etcd with TLS and a password, the history id survived a pause and a revoked token, and changed after a
full restart. Token expiry by time and TCP keepalive were reasoned about, not run.

## Third review: the redesign since d1ccfc7

This review read the client's driver, its read and write paths, the node's connections, reservations and dispatch, the fused
copy, and the host cache's tables, files and signal handler. It did not read discovery, the store's index and claims, the
scheduler's flows and paths, or the host cache's maintenance, and it ran no sanitizer.

| Fault | Effect | Fix | Test |
|---|---|---|---|
| Each slot of a store stream was a put with its own start time | Batches that were released after a purge were committed, although their stream began before it | Every call has the stream's start time. The latency metric of these calls now counts from it too. | `streams.rs` |
| A node sends a block's first bytes and then declares it absent | The client could ask another node while the first still wrote the same memory. No kvfence node sends this. | Admissions end their get's open block | `replies.rs` |
| A slow clock on the owner extended the maximum age | Hits up to 4% too old in the simulation | The drift margin applies to the whole age | `random_schedules.rs`, in true time |

| Changed test | Strictness |
|---|---|
| Write shedding over a socket was removed | Restored in `connection/tests/overload.rs`, with a backlog in the real scheduler. It fails without the shedding. |
| `reservations_expire_while_the_request_queue_is_full` | **It passed without the expiry that it tests**, because its reader kept freeing the queue. The new version fails without it. |
| Two tests of pacing and one of readmission were removed | Restored in `client/overload.rs`. The first version of the last dropped a ping and failed 4 times in 100; the mock now pauses. |
| `Missing` before the admissions; the paused reader's exact bytes | Restored |
| The lossy node's test demanded no readmission | Relaxed to 1% of the clients; see [node health](node-health.md) |
| Index memory: 400 bytes a block with 25% tolerance became 500, or 650 with a quota | Same without a quota, **30% less strict with one**. The documented figure changed with it. |
| `trickle` gives its slow reader a long stall timeout | Same checks. Only its first phase has the default. |
| A paused node no longer misses purges, so its scenario no longer drops an epoch | A changed requirement. A unit test detects the gap in the log; no directed test covers the drop. |
| Tests of verdicts, shadow restores, the load monitor, predecessors and work stealing between connections | Removed with their features |
| Bug reports, the other fault scenarios and their checker, the store, the directed restore tests, the host cache's reader and truncation tests | Same or stricter |

The table of expected blocks existed in the client and in the simulation, and is now `state::Targets`. The other pairs of
duplicate Rust lines are signatures and lists. The cycle between the node's `config` and `policy_options` is gone, and the
client has none.

Not fixed:

- Submodules of the node's `schedule` use their parent's types.
- A health check has no timeout of its own. A node that answers keepalives but never the check's ping stays avoided.
- Commit ids come from one counter for each node, so a tenant can estimate the other tenants' write rate.

## Fourth review: 46b43f9 to 183dd03

A model that wrote none of the changes read the TLS loop against the source of rustls 0.23.49, the restore without probes, the withdrawal of gets,
the reader's low-water mark and the vLLM tier's rows. It found no violation of an invariant. It did not read the changes to the link scheduler or to eviction.

| Fault | Effect | Fix | Test |
|---|---|---|---|
| A run waited for the answers to its gets behind a hole, which had been cancelled | If an earlier block of the run was absent, the restore returned only at its deadline. The rule is older, but a stale copy in the host cache now also leads there. | A run waits only for needed blocks, and a hole wakes its run. The first change alone left a hole from `Missing` unfixed. | `cache_check.rs` |

Checks without a finding:

- Six TLS connections on one thread, with partial records and full sockets, keep their own bytes. This test is new in `tls.rs`.
- A temporary test ran 6,000 TLS exchanges with inserted, repeated, dropped or changed records. None panicked or delivered a byte that was not sent.
  Its first version did not end, apparently because each retry of `append_plaintext` updates the key if one write has more records than a key may encrypt.
  That test allowed 5 records; the real limit is 2^24, and a write has at most 17.
- A get is withdrawn on its connection's task, before any of its blocks has begun, and each block is then probed again. The default run of
  `random_schedules.rs` withdrew 268 gets, but no assertion requires any.
