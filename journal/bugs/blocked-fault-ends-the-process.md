# A program that blocks all signals was killed by an interrupted copy

**Found by** an independent tester (a model), in 31599986, before any release. A C program blocked all signals, and freed its buffer after a call whose copy was still in a page fault. It ended with `SIGSEGV`.

**Cause.** The client's threads inherited that mask. The kernel runs no handler for a blocked fault, so [the filter](preempted-copy.md) did not discard it.

**Fix.** The client's threads unblock `SIGSEGV` and `SIGBUS`. Only they copy a call's buffer.

**Cost.** Such a program's `sigwait` can miss one of these two signals if another process sends it.

**Test.** `owner_can_unmap_the_memory_while_the_copy_waits_in_a_page_fault`, whose thread now starts with all signals blocked.
