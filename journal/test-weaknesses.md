# Which known weaknesses of the tests can hide a broken promise

An independent tester (a model) judged these by reading the code at d7a61d8. Rows and promises have the ids of the review of b38aafd.
T1, T5, E4 to E6 and E11 have [narrower rules](bugs/excusing-checks.md) since, and [another entry](bugs/tests-on-busy-machines.md) has the cause of T6.

| Row | Can hide one? | Which, and why |
|---|---|---|
| T1 | Yes, less | M1 (I3) in an upgrade: 8cbaec7 excuses only hits on the old release's puts, but all of those, also a new client's and also from b38aafd, whose moves are traceable (0 untraced of 4,203 in one run); CI never runs the script. |
| T2 | Yes | F3, F4, F6: unchanged; a breaker that opens after 30 s (300 s at low load) instead of 1 s passes, as does a stall of 300 ms instead of 200. No wrong hit. |
| T3 | Only briefly | O10: a thread that runs no timer is now stuck after 30 s; `/healthz` stays 200 from 5 s to 30 s while it takes requests. No wrong hit. |
| T4 | Yes | F6, F9 to F11 (lost blocks) and, through the unreviewed move rule, M1 in those runs; that checker is outside the repository, so it excuses nothing in CI. |
| T5 | Yes, less | B3, G4 (I4): only `kvfence-io`, `kvfence-control`, `replay` and `peer-client` threads count now, but any one of them labels a call; `replay` still fails on such calls (E4). |
| T6 | No | A false failure, not an excuse; if it is dismissed as load, it masks slow recovery (F6, M5). |
| T7 | Yes | The client's fork safety (inherited descriptors) and the host cache's fallback in a small `/dev/shm` (G6): neither cause was isolated, and I did not rerun them. |
| T8 | Yes, unproven | Only the isolation of a cancellation (other calls miss); the calls ended at their timeout, so G4 and G5 held. Seen once, before the client's rewrite. |
| T9 | Yes | G3 (I2) under TLS, M1 (I3) for `unknown` puts and for a node that logs a false lease, and a replaced commit beside a move; unchanged. |
| T10 | Yes | Host-cache erasure after a purge beyond 2,048 rechecks (still no test of that constant), F16 (withdrawn gets), B1 for `features` (the test still bypasses the endpoint); T8 at a gap in the purge log has only a test of the log itself. Demotion costs only hits. |
| E1 | Yes | As T2: F3, F4, F6. |
| E2 | Yes | F4, F6 on a ring of 2 at full load, which is known to miss the target; latency only. |
| E3 | No in this CI | CI has 32 cores, so `.ci/run` runs the ignored tests and the mutations; below 16 cores it skips them (F3 to F6, F9). |
| E4 | Yes, less | B3, G4 (I4): the wait of any `kvfence-io` thread, or of the caller at any time in the call, is still subtracted, and `late_while_descheduled_count` has no limit. |
| E5 | Yes, less | T5, T6: only a holder's silence excuses now, but a former holder counts, the age is not checked again after it resumes, and only scenarios with `MinDuplicateCount` check it. |
| E6 | Yes, less | As T1: M1 (I3) for the old release's puts. |
| E7 | Only briefly | As T3: O10 from 5 s to 30 s. |
| E8 | Unlikely | G6: handshakes at once have only the rate and the timeout as bounds, and no test; lookup threads are limited to 1,024 (`resolver.rs`). |
| E9 | Yes | As T4: F6 and F9 to F12 (lost hits from the product's own bursts); outside the repository. |
| E10 | Yes | As T9: G3 (I2) and M1 (I3) under TLS; `docs/testing.md` still says so. |
| E11 | Yes, less | M1, T5, T8: only the frozen host is exempt now, but in all of its epochs to the end of the run; split epochs are still exempt from M1 and T8. |
| E12 | Yes | G6 (a leak below 5% + 8 MiB in a run) and F6, F9, F10 (a loss of up to 11 points of hit rate); unchanged, though `confirmed_blocks.rs` now checks known blocks in the simulation. |
| E13 | No | G12 says "about 400 bytes"; 404 meets it. |
| E14 | Yes | B1, B5 with real engines: CI installs vLLM without its kernels, so tests that need the CPU build always skip, as do the GPU tests. The most likely row to hide a wrong hit. |
| E15 | Yes | As T10 (erasure, B1 for `features`), and G19 (eviction order). |
| E16 | Yes | O24 to O26, S9: the two units and the NetworkPolicy have still never run. |
