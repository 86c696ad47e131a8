# The C library

C++ engines and Go routers could not use the cache. The aim was a stable ABI within 5% of the Rust client's speed.

## Decisions

Only the chosen options were built.

| Subject | Chosen | Rejected, and why |
|---|---|---|
| Errors | A returned error object | A thread-local last error: a goroutine can change its thread between two calls |
| Identity fields | Pointer and length | C strings: two salts that differ only behind a NUL would be one identity, which is a wrong hit |
| `timeout_us` of 0 | Expires at once | A default: a caller that passes its remaining time would get a second more just when it has none |
| Numbers of statuses and reasons | The variant's index plus 1, pinned in `abi.c` | A second table in the C crate: the enums are non-exhaustive, so a missing row would compile. Starting at 0: zeroed memory would be a hit. |
| `fork` | Inherited clients give an error | Reconnecting as Python does: it needs a lock on every call, and a C caller can create a client |
| Blocking calls | A started call and a wait | The client's borrowing methods: a second path through the checks |
| Name | `libkvfence_c` | `libkvfence`: the executable has that crate name |

A test ends calls at different stages and then removes all access to their buffers with `mprotect`. With a `kvfence_call_free` that does not cancel, it ends with SIGSEGV.

## Speed

`examples/round_trip.cpp` against `rust_round_trip.rs`: 16 blocks a call, two nodes and the client on four cores of an AMD EPYC, loopback, no host cache, no LTO.
Other cores of the machine were busy. Values are C++ time over Rust time.

| Runs | Block | Store | Lookup | Restore |
|---|---|---|---|---|
| 3 long pairs | 4 KiB | 1.11, 0.89, 1.05 | 1.12, 0.89, 1.06 | 1.11, 0.89, 1.05 |
| 3 long pairs | 2 MiB | 1.00, 1.12, 1.07 | 0.96, 1.20, 1.12 | 1.00, 1.20, 1.07 |
| 40 short pairs, ratio of medians | 4 KiB | 0.99 | 1.04 | 1.02 |
| 40 short pairs, ratio of medians | 2 MiB | 1.02 | 0.99 | 0.95 |

Three pairs were too few: all three calls of a process moved together, by more than the bound. The 40 pairs ran in the order Rust, C++, C++, Rust.
Single pairs among them range from 0.67 to 1.61, apart from one at 0.16.
