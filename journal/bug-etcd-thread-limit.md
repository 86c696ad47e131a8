# A node exited at its thread limit

Found by an independent tester (a model), when an etcd follower restarted. The credential files were read with `spawn_blocking`, which panics if it gets
no thread. The membership thread now reads them itself in that case, so a slow file system can then delay heartbeats. The tester's script passed in
one run. The repository has no test for this yet, and `kvfence-node/src/run/moves.rs` still has the same call.
