# With an etcd user, a stalled follower got healthy nodes removed

Found by an independent tester (a model): up to 8 of 24 nodes.

**Cause.** Each member expires a token separately. After a healthy member refused one, the node discarded that connection, and could wait for
authentication on the stalled member.

**Fix.** The node keeps the connection, and prefers a member that answers a linearizable read.
It also renews the token after the error that etcd 3.4.16 and 3.5.0 send for an outdated JSON web token. Those releases were not run.

**Test.** `refused_token_is_renewed_on_the_same_connection` in `kvfence-membership/tests/etcd.rs`.

**Cost.** A selection can take 250 ms longer.
