# Nodes with an etcd user did not reconnect, or join through the gRPC proxy

**Found by** an independent tester (a model). After a restart of an etcd with a sixth of a core, 46 to 48 of 48 nodes did not reconnect. Through etcd's gRPC proxy, no node with a user joined.

**Causes.**

- A node abandoned a bcrypt check after 10 s and started another 0.2 s later, while etcd still computed the first. A wrong password was tried five times a second.
- A node also discarded a valid token if a busy etcd needed over 1 s for a read with it.
- The proxy sends etcd's refusals with the code `Unknown`, and answers the read that tests a token from its cache.

**Fix** (`etcd/authentication.rs`).

- A check is never cancelled, and its token is used whenever it arrives. Another one starts only if the member answers no read for 10 s, or after 60 s. Both times double.
- A failed check is repeated after 0.25 to 8 s with jitter, or at once with new credentials.
- A token is discarded only if etcd refuses it, or answers a later read without it first. Those reads are transactions, which the proxy does not cache.
- Refusals are also recognized by their messages.

All 48 nodes now have the store 20 to 22 s after each of four restarts, and none drops its blocks. That also needs [the fix for a staggered end of an outage](staggered-end-of-an-outage.md).

**Rejected by calculation.** With only a doubling timeout, each repeated check slows the first ones, and 60 s of checks take about 185 s.

**Cost.** If a password becomes valid in etcd after the nodes have it, they reconnect up to 8 s later.

**Tests.** Those of `authentication.rs`, on a virtual clock, and `user_authenticates_through_the_grpc_proxy_also_after_a_wipe`.
