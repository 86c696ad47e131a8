# State from a node on promises outlived a purge

Found by an independent tester (a model). With `--outage-limit`, three of four nodes lost etcd for 14 s during a purge. State that was restored from them meanwhile was stored again, and 60 of 80 purged prompts hit.

**Cause.** A node assumed that no member serves a purge's blocks for longer than one lease after it is recorded. A member on promises does so until it reaches the store.

**Fix.** With an outage limit, that time is 7 member timeouts, which is longer than any purge that succeeds. The tester's script then had no hit.

**Test.** `state_from_members_on_promises_is_refused_after_the_purge_is_complete`.

**Cost.** With an outage limit, engines store no state of the purged scope from the 42 s after a purge is recorded, or until its
[completion](state-refused-after-complete-purge.md) is known.
