# An upgrade step removed a maximum age on old nodes

Found by an independent tester (a model). After the changelog's `literal:` step for the tenant `[eu]acme`, 705 of 1,000 blocks hit at twice their maximum age.

**Cause.** The step changed a file that old nodes also reload. They take `literal:[eu]acme` for the tenant's name.

**Fix.** The step now uses a new path, which only upgraded nodes get. It also names the tenants with outer spaces or a `=`, which it had omitted.

**Test.** None in CI, because it needs the earlier release. The tester's control followed the new step, and had no such hit in 2 runs.

**Open.** An old node that is given the new file still ignores the limit.
