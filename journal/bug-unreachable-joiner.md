# An unreachable node was ready and lost its share

Found by two independent testers (models). A node with a wrong `--advertise` took 840 of 3,200 blocks and dropped them when it left. It reported ready, so the
documented rolling restart went on and emptied the cluster.

**Cause.** A joiner pulls over its own connections. Neither the senders nor `/readyz` needed a connection in the other direction.

**Fix.** A member offers blocks only after the joiner has answered an announcement at its advertised address. The joiner's successor in the ring does that
even if it has no block for it. A joiner that is refused an offer and has received no announcement is not ready, also after 60 s.
The periodic address check alone would delay every start by up to half a member timeout.

At first each sender needed its own announcement. Another tester (a model) showed that one broken link then kept 169 of 3,200 blocks from a joiner that stayed in the ring.
A joiner that knows that it is reachable now says so in its requests (`Receipt::REACHED`), and every sender accepts that.

Any one member's contact then counted as that knowledge, even from the joiner's own host, and members of the previous release offered blocks without any.
The joiner now decides by itself. It takes no block and is not ready until a member has reached it, and either a client has too or half of the members
that it asks have announced or offered blocks. A member that refuses the handshake counts among those, so that an upgrade does not stop. A draining member's blocks are always taken.

**Test.** `rebalance/tests/reachability.rs`, and `unreachable_joiner_takes_no_block`, `joiner_that_only_a_client_and_an_address_check_have_reached_gets_all_its_blocks` and
`unreachable_joiner_is_not_filled_until_a_member_reaches_it` in `interruptions.rs`.

**Cost.** A join takes one more exchange with each sender, about 0.2 s by calculation. Without clients it also waits until half of the members have read the ring,
and among members of the previous release for up to half a member timeout.

**Open.** A node that reaches no member either is ready after 60 s, if it is still in the ring. The first node of a ring is ready until later members report it
(`unreachable_first_node_is_not_ready_beside_other_members`): it cannot [check itself](unreachable-addresses.md).

A later tester (a model) showed that a draining member withheld its blocks from a joiner that it could not reach, and lost them. Once any member has reached
the joiner, it now asks a draining one for them (`joiner_that_few_members_reach_takes_the_blocks_of_a_draining_one`). Still open: a member of the previous release,
or one without a block for the joiner, approves it without reaching it (`joiner_that_one_member_of_an_empty_cluster_reaches_is_not_ready`, an expected failure).

The next tester showed that this offer then counted as an approval. It no longer does (`offer_of_a_draining_member_is_no_approval_of_a_joiner`).
