# A node started in a cgroup without room for it

Found by an independent tester (a model), with mock cgroup files: a node with `--memory 200MiB` started under a limit of 256 MiB, of which 240 MiB were in use.

**Cause.** The check compared `--memory` with the cgroup's limit.

**Fix.** It subtracts the cgroup's usage, except for the page cache.

**Test.** `the_lowest_of_available_memory_and_ancestor_limits_is_the_bound` in `kvfence-net`. No real cgroup was run.

**Cost.** None.
