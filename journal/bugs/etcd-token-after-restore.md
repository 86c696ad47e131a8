# With an etcd user, nodes never returned after a restore or a wipe

Found by an independent tester (a model). No node served 60 s later, until 200 unrelated writes to etcd released them.

**Cause.** etcd's default tokens contain the Raft index of their issue. etcd waits for that index before it checks one, so a token from the lost history
made every transaction time out. The node replaced a token only if etcd refused it.

**Fix.** On each new connection, the node first tries its token on a local read, and replaces it unless that succeeds. Authenticating on every new
connection would instead make all nodes wait for bcrypt after each election.

**Test.** `token_from_before_a_wipe_is_replaced` in `kvfence-membership/tests/etcd.rs`.

**Cost.** One local read for each new connection, and 1 s more after a restore.
