# An unreachable node was ready and lost its share

Found by two independent testers (models). A node with a wrong `--advertise` took 840 of 3,200 blocks and dropped them when it left. It reported ready, so the
documented rolling restart went on and emptied the cluster.

**Cause.** A joiner pulls over its own connections. Neither the senders nor `/readyz` needed a connection in the other direction.

**Fix.** A member offers blocks only after the joiner has answered an announcement at its advertised address. The joiner's successor in the ring does that
even if it has no block for it. A joiner that is refused an offer and has received no announcement is not ready, also after 60 s.
The periodic address check alone would delay every start by up to half a member timeout.

At first each sender needed its own announcement. Another tester (a model) showed that one broken link then kept 169 of 3,200 blocks from a joiner that stayed in the ring.
A joiner that has received any announcement or address check now says so in its requests (`Receipt::REACHED`), and every sender accepts that.

**Test.** `unreachable_joiner_takes_no_block`, `joiner_that_only_an_address_check_has_reached_gets_all_its_blocks` and `unreachable_joiner_is_not_filled_until_a_member_reaches_it` in `rebalance/tests/interruptions.rs`.

**Cost.** A join takes one more exchange with each sender, about 0.2 s by calculation. Members of the previous release do not check, so the first node of an upgrade is not protected.
A node that reaches no member either is ready after 60 s, if it is still in the ring. In an empty cluster, an unreachable joiner whose successor leaves is ready until it leaves itself.
