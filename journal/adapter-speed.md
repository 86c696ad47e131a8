# Adapter speed

## Problem

The target is 85% of the plain client, or of the device copy if that is slower, while the main thread runs Python. Each PyTorch operation
releases the GIL, and regaining it from a busy thread takes the switch interval, 5 ms. The first measurement after the rewrite showed two
large gaps: vLLM's staged path at 0.19 to 0.49, and transformers restores at 0.07 to 0.60. The other adapters were left as they were.

All figures are from 32 AMD EPYC cores, 3 nodes on loopback, release builds, 8 PyTorch threads and no host cache. No GPU was available.
[The docs](../docs/engines/performance.md#speed) have the current table.

## Staging

| Option | Finding |
|---|---|
| A Python thread copies all ready slots at once | The earlier design. It regains the GIL several times for each group of slots. |
| The engine's thread copies when it polls | Not built. The ring would stall for a whole forward pass. |
| Rust calls the CUDA driver | Not built. No line of it could be tested without a GPU, and ROCm would need a second version. |
| Rust calls `memcpy` for CPU pages | Not built. It would improve only the benchmark, because CPU engines do not stage. |
| **Rust calls PyTorch's operators through its stable C interface** | Chosen. The same code runs on CPU tensors in the tests. |

PyTorch's current stream is thread-local. A Python thread therefore selects the copy stream and then stays in `PageRing.run_copies`, so
Rust has no device code. A blocking copy of one element waits for the stream.

Speed relative to the plain client with a busy main thread, in three alternating runs of 9 rounds:

| Case | Restore, Python | Restore, Rust | Store, Python | Store, Rust |
|---|---|---|---|---|
| 4 × 2 MiB | 0.23, 0.19, 0.20 | 0.73, 0.52, 0.69 | 0.44, 0.42, 0.40 | 0.92, 0.67, 0.80 |
| 128 × 2 MiB | 0.37, 0.39, 0.41 | 0.50, 0.53, 0.58 | 0.30, 0.33, 0.36 | 0.46, 0.41, 0.43 |
| 4 × 32 MiB | 0.49, 0.44, 0.40 | 0.65, 0.62, 0.69 | 0.40, 0.35, 0.38 | 0.78, 0.86, 0.72 |

With an idle main thread both designs are about equal: 0.55 to 0.79, and 0.50 to 0.95.

**The staged path misses the target on the CPU.** The cause is the copy, not the ring. Two series of a throwaway script, with an idle main thread, restore / store in ms:

| Variant | 128 × 2 MiB | 4 × 32 MiB | 24 × 32 MiB |
|---|---|---|---|
| Plain client, first series | 11.3 / 19.2 | 13.0 / 24.7 | 28 / 67 |
| The ring without a copy | 10.0 / 21.9 | 14.3 / 29.1 | 36 / 63 |
| **Slots of 8 MiB or one block, ring of 512 MiB (kept)** | 21.1 / 33.2 | 19.1 / 28.4 | 56 / 85 |
| Slots in huge pages | 20.3 / 32.4 | 16.9 / 31.3 | 59 / 84 |
| The same, of 2 MiB | 24.6 / 53.1 | | |
| The same, of 32 MiB | 18.1 / 36.1 | | |
| Plain client, second series | 13.1 / 26.7 | 8.8 / 39.0 | 25 / 81 |
| The kept design | 23.4 / 41.7 | 17.3 / 53.2 | 48 / 95 |
| Elements of 16 bytes | 24.1 / 52.0 | 18.2 / 39.3 | 50 / 109 |
| Ring of 128 MiB | 28.8 / 61.5 | 24.3 / 43.8 | 87 / 154 |

The copy of 256 MiB alone takes 10 ms, and the staged time is close to the sum of both. On loopback the calls run in parallel and so
probably end together, and a block may be copied only after it is verified. A smaller ring was meant to stagger them, but lost more
parallelism than it gained overlap. PyTorch's threads also compete with the nodes for the cores; one thread, or threads that do not spin, were slower.
A GPU copies by DMA, so its result should lie nearer to the row without a copy. That is unmeasured.

## transformers

A restore made about five PyTorch or NumPy calls for each of 64 tensors. Restore speed relative to the plain client:

| Version | 4 × 2 MiB, busy | 128 × 2 MiB, busy | 4 × 2 MiB, idle |
|---|---|---|---|
| Before, three runs of 3 rounds | 0.24, 0.58, 0.60 | 0.07, 0.08, 0.25 | 0.39, 0.40, 0.41 |
| Equal tensors as one stack, segments expanded in Rust, samples compared as bytes; three alternating runs of 9 rounds | 0.63, 0.79, 0.60 | 0.75, 0.48, 0.79 | 0.48, 0.46, 0.40 |
| CPU views created during the transfer; one run of 21 rounds | 0.84 | 1.00 | 0.46 |

The three changes of the second row were not timed separately. The first row also includes the deallocation of the result, which the
measurement now leaves to the caller, so it overstates their gain.

**Small restores miss the target.** The check of the model takes 1.2 to 4.3 ms, and the transfer that it overlaps only 1.9 ms. With
warm caches its largest parts are 0.3 ms to gather the sample, 0.2 ms for the tensors' addresses and counters, and 0.2 ms for hooks and attributes.
Checking less often would allow a wrong hit, so the check stays.

## Measurement

- With a busy main thread, a blocking call of the plain client also waits once for the GIL, which hides small costs of an adapter. Both scripts
  print the idle case too. There the direct vLLM connector restores 128 × 2 MiB at 0.72 to 0.86, into 4,096 scattered segments.
- At 128 × 32 MiB, the restore's copy alone runs at 0.65 of the plain client, so the staged 0.43 is 0.66 of the slower of the two. That case has only
  2 rounds (`--busy-only`), after two longer runs exceeded their timeouts. The direct connector's 0.81 there was not profiled.
- LMCache's small stores are faster than the plain client's with a busy main thread (1.29 to 1.56). The cause was not investigated.

## Repeated for 0.4.0

The manual's table now comes from 4 Intel Xeon cores, so it cannot be compared with the figures above. It shows gaps that were neither profiled nor fixed:
transformers restores at 0.01 to 0.08 of the plain client with a busy main thread (0.17 to 0.32 with an idle one), and stores reach 0.26 to 0.76 except in the tier's row, which omits the check for NaN. The check of a transformers
model now reads all weights, and takes 102 ms for 0.8 GB instead of 1.3 ms.

The larger sizes of `measure_adapters.py` stopped at a failed transfer. With 4 × 32 MiB it was an LMCache store with the status `outdated`, without a purge. The script gave each chunk the time of the plugin's
start, which is just after the cluster's. The probable cause is the margin for clock drift, a twelfth of the age. The script now sets each chunk's time, as the server does.
One run with 128 × 2 MiB and one of `node-loss` stopped too, and their statuses were not recorded.

## The GIL in a transformers restore

The target is half of the plain client's speed beside a busy Python thread. Timers around each step of a restore of 4 × 2 MiB, with a model of 32 layers, found these releases of the GIL:

| Step | Releases | Change | Gain with a busy thread |
|---|---|---|---|
| The sum of each tensor's words | One for each large tensor | One native call computes a CRC of all CPU weights, on PyTorch's number of threads. Up to 16 MiB, it keeps the GIL. | Not timed alone |
| `is_inference()` | One for each tensor | The dispatch keys give the same answer. | The step fell from 65 to 10 ms. |
| OpenMP's getters through `ctypes.CDLL` | Up to three | `ctypes.PyDLL` | Up to 13 ms, in one of two cases |
| A store's check for NaN | One | Up to 16 MiB, it keeps the GIL. | Not timed alone |
| The views of the restored state | About three | None | They still take 8 to 10 ms. |

Speed relative to the plain client with a busy thread, in three alternating runs of 5 rounds on three AMD EPYC cores. Other work of a lower priority filled those cores.
One run of each version ended before its second size, and its error was not recorded.

| Case | Before | After |
|---|---|---|
| Restore, 4 × 2 MiB | 0.16, 0.11, 0.15 | 0.24, 0.25, 0.21 |
| Restore, 4 × 32 MiB | 0.24, 0.38 | 0.49, 0.48 |
| Store, 4 × 2 MiB | 0.71, 0.90, 0.69 | 0.93, 0.87, 0.80 |
| Store, 4 × 32 MiB | 0.61, 0.67 | 0.72, 0.61 |

The old version is far above the 0.08 and 0.01 of the Xeon here. A probable cause is that the busy thread also had to wait for a core, and so took the GIL less often.
A single earlier run of the new version gave restores of 0.07 and 0.78. In its first case the plain client did not wait for the GIL at all.

**Restores miss the target: large ones narrowly, and small ones by half.** The plain client takes 8 ms for a small one, so the adapter has 16. Its check of 420 modules is 10 to 14 ms of pure Python, also with an idle main thread.
The interpreter hands the GIL over twice in that time, which adds 10 ms, and the views add their own. Meeting the target needs both a native walk of the modules and views through DLPack, which keep the GIL.
Neither was built: the `prefill` that follows releases the GIL in every operation of its forward pass. Checking less would allow a wrong hit.
