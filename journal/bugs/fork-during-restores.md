# A child that was forked during restores crashed or hung

- **Found by** an independent tester (a model).
- **Symptom.** 5 of 134 children got SIGSEGV or never completed a restore.
- **Cause.** The host cache used `parking_lot`. The child inherits its process-wide table, with locked buckets and entries on the stacks of threads that no longer exist.
- **Fix.** The host cache uses the standard locks, through the wrapper that the client already had, now `kvfence_net::sync`.
- **Test.** The crash is a race, so `crates/kvfence-host-cache/tests/fork_safe_locks.rs` checks for its cause in the dependencies.
- **Cost.** Not measured by itself.
