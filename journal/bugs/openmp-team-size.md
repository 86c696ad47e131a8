# OpenMP ran fewer threads than the identity named

Found by an independent tester (a model). In separate processes, a hit's logits differed from a cold run's by 7e-7 if the writer had `OMP_DYNAMIC=true` or a lower `OMP_THREAD_LIMIT`.

**Cause.** The transformers adapter's identity had `torch.get_num_threads()`, which is only a request to OpenMP.

**Fix.** The adapter queries the OpenMP runtime at each call, because the runtime reads its variables only once. The identity has the team size after the thread limit.
Dynamic adjustment is refused with more than one thread: two such writers need not agree with each other, so no identity describes them.

**The same mistake elsewhere.** A writer with `MKL_CBWR=COMPATIBLE` gave a difference of 6e-8. Each adapter's description of a CPU now has the variables that select
another instruction set or precision in MKL, oneDNN or OpenBLAS. It reads them from the environment, so it misses one that a program deletes after its first use.

A second tester (a model) found differences of 9e-7 with threadpoolctl, `MKL_DOMAIN_NUM_THREADS`, `MKL_NUM_STRIPES` and `KMP_LIBRARY`. The identity now has these variables
and MKL's thread count, and those readers miss (`test_writer_with_fewer_mkl_threads_shares_no_block`).

**Test.** `test_writer_with_dynamic_threads_shares_no_block`, `test_writer_with_a_smaller_openmp_team_shares_no_block` and `test_variable_that_selects_other_cpu_kernels_is_in_the_identity`.
The first was an expected failure that set the variable after OpenMP had read it. It now calls `omp_set_dynamic`.

**Cost.** On the CPU, the identity of each `PrefixCache` changes once, and its constructor raises `ValueError` with `OMP_DYNAMIC`.
