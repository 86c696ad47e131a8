# An overload of 5 s stopped all hits

Found by an independent tester (a model). After 5 s at four times the capacity, the hit rate stayed below 0.01 for 60 s, and healthy nodes left the ring.

The tester's command did not collapse on a busy machine, whose clients counted their ticks late. It did in 2 of 2 runs with 400 clients and a CPU quota for the nodes.

**Causes.** They were found by counting one node's requests in each second.

1. The nodes never began to shed. A process that gets a core every 300 ms handles its requests in short bursts, and each burst began a new series of late requests.
   Once breakers were open, only pings and handshakes arrived, which did not count. A node that does not shed also counts its missed address checks.
2. A stall closed the connection, so each read cost up to four handshakes, which stalled too.
3. Only a timely rejection made calls serial. A stall instead caused retries, stores on substitutes and at least three pings, and raised the breaker's hold time.

**Fix.**

1. The gap in a series counts up to a request's arrival. Shedding starts and continues only with 16 late requests in a second. Any late request or handshake excuses missed address checks.
2. A stall withdraws the gets from the connection. That is closed only if a block has begun to arrive.
3. The rejection of a cancelled request counts. A client also infers an overload if most nodes are silent or 100 ms late (`state/overload.rs`). It then makes its calls serial,
   and sends no retries, no stores to substitutes and one ping for a stall.

The second change alone did not end the collapse, nor did it together with fewer pings and stores.

| 48 nodes with half a core, on a busy machine | Before | Two earlier versions of the first change | Final |
|---|---|---|---|
| Blocks a second at 20,000 lookups a second, about the capacity | 18,437 | 16,607; 11,325 | 8,673 |
| At 100,000 | 184 | 17,774; 12,576 | 11,030 |
| Hit rate in the next three seconds, at 6,000 | 0.00, 0.00, 0.00 | 0.71, 0.75, 1.00; 0.15, 1.00, 1.00 | 0.37, 1.00, 1.00 |
| Departures from the ring | 10 | 0; 0 | 0 |

These are single runs, and other load on the machine rose from left to right. At first, late pings and handshakes also started shedding, and one late read a second sustained it.
In the 15 s after 48 of 240 nodes resumed from a pause, the hit rate was then 0.32 to 0.46. It is now 0.59 to 0.77, and was 0.76 to 0.80 before the fix.

**Tests.** `thread_that_seldom_gets_a_core_sheds_requests`, `few_late_requests_neither_start_nor_sustain_shedding` and `late_pings_count_as_an_overload_for_membership_and_shed_no_read` in `session/tests.rs`. In `tests/client/overload.rs`, `stall_cancels_the_get_and_keeps_the_connection`,
`stalls_of_most_nodes_cause_no_retries_and_no_stores_on_substitutes` and `rejection_of_a_cancelled_get_withholds_stores`.

**Cost.** Nodes near their capacity shed sooner, as the figures above suggest. If at least four nodes, and most of those that a client uses, fall silent together, its stores reach substitutes up to 5 s later.
