# The demo failed with a cluster's variables

Found by an independent tester (a model). `kvfence demo` exited with 1 if `KVFENCE_CLUSTER_NAME` was set.

**Cause.** Its nodes inherited the variables, and its client ignored them.

**Fix.** The demo's processes inherit only the variables of the log.

**Test.** `demo_reports_each_phase_and_the_fenced_node`.

**Cost.** None.
