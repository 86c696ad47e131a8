# A preempted copy delayed its call

- **Found by** an independent tester (a model).
- **Symptom.** Beside 80 busy processes on two cores, 5 of 671 restores returned up to 133 ms late, beyond the caller's own wait for a core.
- **Cause.** A call must not return while the client can still access its buffer. It waited for each I/O thread inside a copy, a page fault, `madvise` or a socket's write.
- **Fix.** Each 256 bytes are copied in a restartable sequence that first tests the call's flag. The kernel restarts a sequence after a preemption or a signal.
  If a copy has not ended 20 ms after the revocation, `membarrier` restarts the running sequences, and the call returns. A store sends a private copy of each chunk.
- **Result.** 0 of 612 restores were late, and the latest returned 20 ms after its deadline.
- **Tests.** `restore_meets_its_deadline_while_another_thread_is_stopped_in_a_copy`, `stopped_copy_delays_no_call`, and the three in `kvfence-net/tests/interruption.rs`.

## A fault that has begun

A sequence cannot undo a page fault. If the thread has stopped in one, and the caller unmaps the buffer, the kernel raises `SIGSEGV` when the thread continues.
`owner_can_unmap_the_memory_while_the_copy_waits_in_a_page_fault` forces that with `userfaultfd`. So a handler exists from an interruption until the thread has left its copy.
It discards a fault at the restart address of a revoked sequence, and passes on every other signal. The fault may also make a page resident after the call has returned, but changes no byte.

If the program replaces the handler in that time, its own one gets such a fault, and later calls wait for their copies as before.

## Options

| Option | Finding |
|---|---|
| Only the caller copies near the deadline | Not built. The margin would have to exceed the longest preemption, and an awaited call has no such thread. |
| Move the preempted thread to the caller's core | Not built. It still waits in that core's run queue, and a process cannot raise a priority without privileges. |
| Stop the thread with a signal, and jump out of the copy | Not built. It needs a signal of its own and a jump over Rust frames, and has the same problem with faults. |
| Populate the pages first, in place of the handler | Not built. It costs a system call for each piece, and a fork, swapping or NUMA balancing still cause faults. |
| One sequence around the compiled loop | Not built. The kernel forgets a sequence if the thread is preempted in a function outside its range. |
| Stores: a copy with 16-byte vectors, and then the hash | The client's CPU time for stores rose by 1 to 56% in five pairs of runs. |
| Stores: the copy inside the hash's loop | It rose by 4 to 67% in six pairs. The loop took twice as long as the hash alone. |
| **The same, with a prefetch** | Kept. Hashing 1 GiB and copying it once more, as a socket does, took 67 ms without the private copy. With it: 92 ms without a prefetch, and 99, 87, 78 and 71 ms at a distance of 1, 2, 4 and 8 KiB. |

## Cost

`kvfence-bench compare` with blocks of 2 MiB on loopback, one core for the clients and two for the nodes. Other work shared those cores, so single runs vary by a factor of two.
The clients' CPU seconds for each GB, in six alternating pairs:

| | Before | After | Medians |
|---|---|---|---|
| Restores | 0.130, 0.194, 0.143, 0.173, 0.129, 0.203 | 0.188, 0.133, 0.117, 0.131, 0.221, 0.147 | 0.158, 0.140 |
| Stores | 0.274, 0.388, 0.264, 0.237, 0.270, 0.455 | 0.278, 0.393, 0.290, 0.262, 0.309, 0.321 | 0.272, 0.300 |

So restores cost the same, and stores up to a tenth more. Each I/O thread that has uploaded keeps a buffer of 256 KiB, and each waiting upload has one.

## Open

Other processors, Linux before 5.10 and glibc before 2.35 wait for the copy. arm64 has `rseq`, but no such machine was available to test its assembly.

## Open

Release 0.4.0 promised that the client installs no signal handler. The fix breaks that while an interrupted copy waits, and stays because late calls on busy CPUs were far more common (`interruption_installs_no_signal_handler`).

An independent tester (a model) called `faulthandler.enable()` during an interruption. Later calls were late again (701 ms with a timeout of 150 ms), and an `munmap` in the same interruption ended the process.
A second installation needs a second handler function, because the program's one may call the first. That was not built (`copies_are_interrupted_after_the_program_has_replaced_the_handler`).
