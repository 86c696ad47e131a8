# With an etcd user, a stalled follower got healthy nodes removed

Found by an independent tester (a model): up to 8 of 24 nodes. Each member expires a token separately. After a healthy member refused one, the node
discarded that connection, and could wait for authentication on the stalled member. It now keeps the connection, and prefers a member that answers
a linearizable read, which can delay a selection by 250 ms. The tester's script lost no node in one run. The repository has no test for this yet.
