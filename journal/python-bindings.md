# Python bindings and engine adapters

## Who owns a buffer

The client's I/O threads write into Python memory. If they also owned the buffer export, releasing it would need the
GIL on an I/O thread: a slow Python thread could then delay other calls, and a release during interpreter shutdown could
hang. So the I/O threads get only addresses. The `Handle` keeps the export and releases it on a Python thread after the
call has ended. Blocking calls are a handle plus a wait in 50 ms intervals, between which signal handlers run.

Wrong guess: that `Client::close` in Rust ends the calls before it returns. It ends them on the I/O threads a little
later, which is safe in Rust because `Pending` owns the buffer. A test that closed the client in the middle of a payload
found the call still running. The bindings now record their calls and cancel them in `close`.

With only `__await__`, asyncio wraps a handle in a coroutine of its own. A task that is cancelled before its first step,
as in `wait_for(handle, 0)` on Python 3.11, then never reaches the handle, and the transfer continues after the
`TimeoutError`. `Handle` therefore implements the coroutine protocol itself. All tasks of a loop share one eventfd; one
for each await would exhaust the usual limit of 1,024 descriptors.

## Fork

Everything shared with I/O threads is tagged with the process id, and a child leaks it instead of dropping it. An
`os.register_at_fork` hook was rejected because forks made from C bypass it. The client first used `parking_lot`, whose
process-wide table of waiting threads would reach the child's new runtime with the parent's entries and locks in it; it
now uses the standard locks. That hazard was found by reading and was not reproduced.

## Idle restores against Rust

Python's idle p50 had been 1.12 to 1.33 times Rust's. The suspect was the benchmark, which spent 6 ms generating expected
bytes between Python's restores, so that the cores fell idle. Alternating in one process, that pause cost only 1% to 3%. It
is removed all the same. With the second pass of [data-path.md](data-path.md), two runs of `compare` gave 1.05 and 1.04 at p50
and 1.03 and 1.06 at p99. The bindings' restore path did not change, and the rest of the earlier gap was not explained.

## A copy that the deadline cuts short

`submit_background_store` used to submit the caller's own buffer with a timeout of zero when its copy ran out of time. Only
the node's refusal of that timeout kept it from committing memory that the caller was reusing. It now submits nothing.

## Adapter speed

The target is within 20% of the plain Python client. `python/tests/adapters/measure_adapters.py` alternates the subjects
for 21 rounds: release build of commit `0d53283`, 4 nodes on loopback, a 32-core AMD EPYC virtual machine, blocks of
5,898,240 bytes (SmolLM2-135M in bfloat16). "Plain" uses one contiguous, reused buffer. The adapters are timed at their own
entry points, without the engine's queues. The machine had other load: the two runs differ by up to 1.8x in absolute
time, and single rounds by 2x or more, so only medians within a run are compared.

| Median time relative to plain, run 1 / run 2 | Restore 4 | Restore 32 | Store 4 | Store 32 |
|---|---|---|---|---|
| Plain, in ms | 3.2 / 5.7 | 12.5 / 18.1 | 4.2 / 6.1 | 11.3 / 15.8 |
| LMCache | 1.09 / 0.95 | 0.88 / 0.78 | 0.97 / 0.99 | 0.98 / 1.00 |
| SGLang, `page_first` | 1.04 / 0.97 | 0.80 / 0.80 | 1.01 / 1.11 | 0.98 / 0.98 |
| Plain into a new `torch.empty` | 1.98 / 0.89 | 3.91 / 4.70 | | |
| transformers, a new `torch.empty` for each tensor (run 1) | 1.73 | 3.95 | 1.25 | 1.06 |
| transformers, one new NumPy array (run 2) | 1.61 | 1.56 | 1.27 | 1.02 |
| transformers, reused memory, as `prefill` does (run 2) | 1.68 | 1.16 | 1.33 | 1.05 |

- LMCache and SGLang meet the target. Their 32-block restores beat the plain client, probably because their keys are
  placed one by one and so spread over the 4 nodes more evenly than runs do. That was not isolated.
- The first transformers helper took four times as long. The plain client was as slow into a new tensor, so the cause
  was the new memory and not the 5,760 segments. One NumPy array, for which NumPy requests huge pages, brought 3.95 down
  to 1.56, and reusing it to 1.16. Reuse is safe because the first forward pass copies the state.
- With 4 blocks the transformers helper misses the target by 1 to 4 ms a call. It creates 60 tensor views, exports them
  and fills 30 cache layers on each call, whatever the length; the excess is about the same at 32 blocks. The forward pass
  that follows takes far longer, so it was left.

## Gaps in the engines' keys

- LMCache's `exists` carries no size, but the block size is part of the identity. Learning it from the first buffer would
  make a restarted server miss until its first store, so `chunk_bytes` is a required setting.
- LMCache's key has no LoRA adapter and the plugin cannot see one. The operator must state that none is used, or that each
  has its own salt.
- The SGLang back end runs inside the scheduler, so it reads the model configuration there, and a `rope_theta` override
  misses without the operator's help. An update of the weights from tensors that names no version leaves no trace that a
  back end can read. That gap is open and documented.
