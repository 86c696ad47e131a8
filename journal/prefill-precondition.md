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

A thread from the low-level `_thread.start_new_thread` has its thread state before it has a frame. If it was first scheduled after the observation began, and ended before the check, it had
neither a new id nor a clock: a review missed it in 200 of 200 runs. The observation now also counts the thread states, which shows that one has gone.

## Patches that last

The guard listed the functions to watch: each `forward`, `__call__`, function attribute and registered function. Each round of tests found another that the list lacked, and a patch of
`apply_rotary_pos_emb` or `silu`, which is how optimization libraries work, gave a wrong hit.

| Option | Result |
|---|---|
| Put the state of a fixed probe prompt into the identity | Not built. It misses a patch that affects only long prompts, and a GPU kernel with atomics would end all sharing. |
| Trace the probe's calls with `sys.setprofile` | Not built. It misses branches that the probe does not take, and compiled code. |
| **Follow names through the bytecode** (`reachable_code.py`) | Chosen. For Llama it finds 413 bindings and 187 functions in 7 ms, and a check takes 0.4 ms. |

It stops at PyTorch's operators. A replaced native kernel, or a function that is reached only through a computed name, is still outside it.

## What remains, and a second wrong proof

Code that is no Python thread can change a weight and revert it within one call: a native thread, a GPU stream, another process with a shared mapping, a signal handler or a finalizer.

We claimed that no process can detect this, and a review refuted that too. A private copy of each layer's weights, hashed before its use, would exclude it, and so would, within the rounding error,
a check of each product against a precomputed random projection (Freivalds). A profile function sees a signal handler. So this is a choice and no proof: the first costs three more passes over
all weights for each block, and none of them covers a write to the activations, or a bit that flips in the device. All of these make the engine itself compute a wrong answer, which the
guarantees exclude for every writer ("that a writer stored the right bytes").

**Tests.** `test_transformers_thread_activity.py`, above all `test_reverted_change_of_shared_state_does_not_affect_the_state`, and `test_patch_of_a_called_function_shares_no_state`.

## Patches are refused

An independent check then found eight ways in which equal bytecode has different settings, and a ninth that no search can cover: a patch that reads a file. So the guard no longer tries to describe
every patch. A name in PyTorch or transformers that is bound to code of a package which that module does not import is refused, as a foreign `forward` always was. `verified_model_type` accepts it,
and the identity then has as much of its code and data as the search finds.
