# The checks after the last fixes

They ran on release builds of f7f34cb, on one busy machine. Two changes of the product came later: [the LMCache connector's shutdown](bugs/lmcache-release-at-shutdown.md), which the engine scripts had, and [the growth lock's timeout](bugs/growth-lock-wait-restarted.md).
Independent testers (models) wrote the recorder, the checker and the scripts.

## Recorded load

Clients recorded each call while nodes were killed, paused, cut off, restarted, added and drained, and while etcd failed or was restored.
The checker had detected all 28 planted violations in an earlier record. No hit was wrong or stale, and no call was late while its thread had a core.

| Run | Calls | Hits compared | Result |
|---|---|---|---|
| 13 profiles of 120 s, two with 48 nodes | 613,114 | 3,510,544 | 12 passed, **1 failed** |
| Soak of 1,800 s, with the unchanged rule on growth | 493,442 | 1,983,195 | Passed |

**The failure** is one "removal of a healthy node". That process had exited 20 s before, while etcd had no quorum, so its key was removed only afterwards.
The rule allows 10 s. It was left unchanged, and the run was not repeated.

**The passes do not show that no block misses.** Runs on earlier commits had `not_found` for confirmed blocks, two of five even after the last fix of the router. The open causes are
[a stale ring](bugs/miss-on-stale-ring.md), [deferred copies](bugs/copies-deferred-by-later-stores.md) and [new clients](bugs/new-client-misses-deferred-copies.md). One such miss, of a new client 3 s after its owner's rejoin, is unexplained.

**Limits of the checker.** It permits another client's miss during 2 s of a ring's propagation, and before a substitute's copy. The rule on losses is weak under overlapping crashes,
and off with full memory, as in the soak. It does not cover the user's peak load, the limits on frames and queues, the order of eviction, etcd users, proxies and compaction,
the overload rules, streams, version mismatches, frozen clocks or added delay.

## Scripts

| Scripts | Result |
|---|---|
| 109 of the cluster, the client and the commands | 107 passed. The other two expect nodes to serve through an outage of etcd, which contradicts the default. |
| 6 under load | All passed alone, before the last fixes of age reports and joins. Four had failed in their setup while they shared their cores. |
| 28 of the engines, without a compiled vLLM | All passed. Ten have outdated mocks or simulated state with NaN, and ran as corrected copies; the unchanged ones fail in their setup. |
| 6 with a real vLLM server on the CPU | All passed after the change of the page check, before the later fixes. |
| Upgrades under load from a434820 and b38aafd, with a purge | Both passed. |

One script found [a regression](bugs/run-length-change-reset-ages.md) that no test had shown.
