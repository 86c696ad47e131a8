# One member that could not exchange blocks with a joiner stopped all joins

**Found by** a reviewer (a model), by reading. With one blocked pair of hosts, the joiner and all later ones stayed unready without a limit.

**Cause.** A member waited for each joiner, so that one with [wrong TLS settings](one-way-tls-mismatch.md) could not become ready and let a rolling restart continue. But a member cannot tell whether the joiner fails for the others too.

**Fix.** The joiner can, so each side decides its own part.

| Side | Rule |
|---|---|
| Member | After 16 failed announcements, 30 s, it no longer waits for that joiner. It keeps the copies of which it is the second target, and gives the others to theirs. Readers find both. |
| Joiner | It stays in `Transit` while more of its sources fail than have made an offer, or while [most of its successors](joiner-that-most-members-cannot-reach.md) have not reached it for 9 s. Later joiners do not wait for it. |

**Cost.** Such a joiner is ready without that member's share, which moves after the repair. A joiner of 0.4.0 lacks its rule: without outbound connections, it becomes ready after about 35 s if all members have this release.

**Tests.** `joiner_becomes_ready_although_one_member_cannot_exchange_blocks_with_it` in the simulation, `joiner_without_outbound_connections_stays_unready_and_delays_no_later_one`, and
`joiner_stays_in_transit_while_its_pulls_fail_or_no_member_reaches_it`. `silent_member_delays_readiness_until_its_removal` asserted the bug with its wait of 120 s, which is now 28 s.
