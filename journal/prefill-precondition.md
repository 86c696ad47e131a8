# What another thread may do during a transformers prefill

**Problem.** [A private copy of the modules](bugs/transformers-concurrent-change.md) shares the tensors' memory, the classes and PyTorch's process-wide flags. If another thread changed one
of them and reverted it within one `prefill`, both checks passed and the changed state was stored. A custom or compiled model cannot be copied, so there the same held for hooks and modes.

## A wrong proof

The first answer was a precondition, with this proof. In run A, a second thread does nothing. In run B, it doubles a weight through `.data` before a forward pass and halves it
afterwards. Every read of the adapter is equal in both, so it must store in both or in neither.

An independent review (a model) refuted it: the copy need not share those things. The proof also missed a simpler difference. In B the second thread runs, and the process can see that.

## Options

Measured with PyTorch 2.13 and Python 3.11 on two cores of a shared machine, once each, with a Llama of two layers and new prompts of four blocks.

| Option | Result |
|---|---|
| Isolate the weights with `torch._lazy_clone` | It is private. The next `data_ptr()` of the original copies the tensor (0.22 s for 256 MiB), and the weights guard calls that in each check. |
| Call the SDPA operator directly, and snapshot each `forward` | Not built. It leaves every other flag and every function that a `forward` calls, such as `silu`. |
| Compute twice and compare | Not built. It doubles the time, and run B repeats its change. |
| Require `exclusive_use` for all models | It ends the stores of every existing program. |
| Store only if no other thread exists | An idle pool would end all stores, and `torch.compile` leaves one behind. A thread that starts and ends between two checks is missed. |
| **Store only if no other thread ran** | Chosen. It covers every kind of change, and costs 14 µs per prefill, or 0.5 ms with 32 blocked threads. |

| Program, with the default options | Prefills stored |
|---|---|
| One thread | 1,000 of 1,000 |
| 32 blocked threads | 300 of 300 |
| A pool of one thread, for which the main thread waits | 300 of 300 |
| A module compiled by Inductor | 299 of 300. The first one compiles in a thread pool. |
| Four threads that prefill at once | 186 of 300, and 300 with `exclusive_use` |

## Mechanism

**Invariant.** State is stored only if no other Python thread ran from before the first forward pass until after the check that follows the last one. That check then saw what the passes saw.

- An existing thread has run if its CPU clock has advanced. One whose clock is unknown or coarse counts as having run.
- A thread that starts and ends in between needs a thread state, and CPython numbers those consecutively. The adapter allocates one before and one after, through the stable ABI.
  This also shows a native thread that attaches for a callback. It was checked on Python 3.11, 3.12 and 3.14.
- Three threads are exempt, by their main function: tqdm's monitor, and kvfence's log and metrics threads. They wake by themselves in single-threaded programs.
- The constructor has the same race, which would give the model the identity of other weights. Refusing there would fail a program for a thread that was merely ending, so the identity is verified again later.
  Hashing starts its own threads, so only the CPU clocks apply: they show the thread that starts another one.

A custom or compiled model needs no rule of its own any more. It stored only with `exclusive_use` for a while, which broke single-threaded programs. The private copy stays: it keeps the caller's own
result right, and lets a program with `exclusive_use` call the model from several threads.

## What remains

A single-threaded program must store. Take one as run A. Its prefill already runs code that is not the adapter's: OpenMP workers, the client's native threads, GPU kernels, and at times a finalizer, a signal
handler or a logging handler. Other processes may map its weights.

In run B, the same code runs at the same times, and also doubles a weight and later halves it. No Python thread runs in either, all CPU clocks advance alike, and every checksum is equal.
Only the forward pass's result differs, and it is finite in both. So this is a precondition. Two defenses would separate the runs, and neither is cheap or complete:

- A private copy doubles the memory of the weights. A lazy clone becomes one at the first `data_ptr()`, and misses a write through an earlier pointer.
- Write protection of the pages covers neither a GPU nor another process's mapping, and kills a program that writes its model legitimately.

One gap follows from reading the code, and is neither reproduced nor covered by that argument. A thread that the caller creates with the low-level `_thread.start_new_thread` has its thread state
before it has a frame. It is missed if it is first scheduled after the restore and the first check, and ends before the last one. `threading.Thread.start` waits for its thread, and has no such gap.

**Tests.** `test_transformers_thread_activity.py`, above all `test_reverted_change_of_shared_state_does_not_affect_the_state`.
