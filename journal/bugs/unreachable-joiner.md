Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# An unreachable node was ready and lost its share

Found by two independent testers (models). A node with a wrong `--advertise` took 840 of 3,200 blocks and dropped them when it left. It reported ready, so the
documented rolling restart went on and emptied the cluster.

**Cause.** A joiner pulls over its own connections. Neither the senders nor `/readyz` needed a connection in the other direction.

**Fix.** A member offers blocks only after the joiner has answered an announcement at its advertised address.
A joiner that is refused an offer and has received no announcement is not ready, also after 60 s.
The periodic address check alone would delay every start by up to half a member timeout.

At first each sender needed its own announcement. Another tester (a model) showed that one broken link then kept 169 of 3,200 blocks from a joiner that stayed in the ring.
A joiner that knows that it is reachable now says so in its requests (`Receipt::REACHED`), and every sender accepts that.

Any one member's contact then counted as that knowledge, even from the joiner's own host, and members of the previous release offered blocks without any.
The joiner now decides by itself. It takes no block and is not ready until a member has reached it, and either a client has too or half of the members
that it asks have reached it with an announcement. A member that refuses the handshake counts among those, so that an upgrade does not stop. A draining member's blocks are taken anyway,
and [go to substitutes too](drain-beside-unusable-member.md).

**Test.** `rebalance/tests/reachability.rs`, and `unreachable_joiner_takes_no_block`, `joiner_that_only_a_client_and_an_address_check_have_reached_gets_all_its_blocks` and
`unreachable_joiner_is_not_filled_until_a_member_reaches_it` in `interruptions.rs`.

**Cost.** A join takes one more exchange with each sender, about 0.2 s by calculation. Without clients it also waits until half of the members have read the ring,
and among members of the previous release for up to half a member timeout.

A later tester (a model) showed that a draining member withheld its blocks from a joiner that it could not reach, and lost them. Once any member has reached
the joiner, it now asks a draining one for them (`joiner_that_few_members_reach_takes_the_blocks_of_a_draining_one`).

Offers used to count as approvals, although three kinds of member made them without a connection to the joiner: a draining one, one without a block for it, and one of the previous release.
No offer counts now, and every member that is asked announces, even without blocks. After an offer that it cannot take yet, the joiner waits 3 s, because each offer postpones its sender's next announcement by 2 s.

The first node of a ring asked nobody, so it was ready until it was reported. If no member has contacted it 2 s after another one joined, it now asks one, and is not ready until that
or any other reaches it (`unreachable_first_node_is_not_ready_beside_other_members`), or [a client does](first-node-unready-beside-faulty-joiner.md).

**Open.** The only member of a ring is ready with any address
(`only_member_with_a_wrong_advertised_address_is_not_ready`): a [check of its own](../unreachable-addresses.md) would keep a correct node behind NAT from ever becoming ready.
A member of the previous release without a block for the joiner sends no announcement, so it counts neither for nor against it
(`joiner_that_one_member_of_an_empty_cluster_of_the_previous_release_reaches_is_not_ready`). Counting it against the joiner would stop the upgrade of an idle cluster. Both tests are expected failures.
