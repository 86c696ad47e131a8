# The CPU time of TLS

The target is twice the plain path's CPU time per GB, node and client together, at 2 MiB and with 2 and 4 client cores.
**Stores meet it. Restores miss it: they went from 2.8 to 3.3 times to 2.1 to 2.4.** Without AVX-512, both miss it.

## Method

An 8-core VM (AMD EPYC, family 26, with AVX-512 and VAES; Linux 7.3 without kernel TLS) ran four nodes on four cores and one client
on the others, over loopback. In a round, four threads each store or restore 80 blocks. Figures are CPU seconds per GB.

Nothing else ran in the VM, but its host was shared: the same cipher loop took from 0.052 to 0.111. Whole runs, one after the other,
could not tell the variants apart. So all variants run at once and take turns, a round each, and a ratio is the median of
30 or 45 ratios within a round (10 to 30 for stores). Its quartiles lie about 7% to either side, so a gain of 3% is no evidence.

## The cause

The largest cost was neither the cipher nor a copy. rustls's buffered API allocates each record, so a data frame takes 17 allocations
of 16 KiB and frees them together. If they lie at the top of the heap, glibc returns them to the kernel, and the next frame faults them
in again: 27,000 to 94,000 page faults per GB, against 3 without TLS. Whether they do differs between processes. The same
program took 2.3 to 2.4 times the plain path's time with two nodes of two threads, and 2.4 to 3.3 with four nodes of one. An earlier change had raised
the send buffer from 64 to 264 KiB, which is past glibc's trim threshold of 128 KiB. It had gained a tenth on a busy machine.

## Attempts

Ratios to the plain path with 4 client cores, while the host was busy. Only figures in one column compare.

| Variant | Restore | Restore, second run | Store | Store, second run |
|---|---|---|---|---|
| tokio-rustls, as before | 2.94 | 2.96 | 1.57 | 1.39 |
| A. The buffered API with reads of 256 KiB instead of 4 KiB, and records borrowed instead of copied | 2.20 | | 1.49 | |
| B. A, and each slice begins a record | 2.19 | 2.29 | 1.45 | 1.34 |
| B with `MSG_MORE` between batches | 2.14 | | 1.48 | |
| B with glibc's trim threshold fixed at its initial 128 KiB | | 2.25 | | 2.28 |
| **C. The unbuffered API, with per-thread buffers** | **2.11** | **2.16** | **1.44** | **1.31** |
| C with that trim threshold | | 2.19 | | 1.39 |
| C with `MSG_MORE` | 2.19 | | 1.43 | |
| The same with batches of 136 KiB instead of 264 | 2.29 | | 1.55 | |
| The same with batches of 520 KiB | 2.08 | | 1.44 | |
| The same with reads of 128 KiB | 2.28 | | 1.49 | |
| C with a prefetch of 4 or 16 KiB of the next record | | 2.25, 2.20 | | 1.34, 1.39 |
| D. rustls 0.24.0-dev.2, which encrypts from the caller's slice and decrypts in place | | 2.32 | | 1.39 |

The host then became quiet, and the main variants ran again. Two copies of C differ by up to 0.11.

| Variant | Restore, 2 cores | Restore, 4 cores | Store, 2 cores | Store, 4 cores |
|---|---|---|---|---|
| Plain, in CPU seconds per GB | 0.218 | 0.269 | 0.398 | 0.431 |
| tokio-rustls, as before | 3.32 | 2.82 | 1.66 | 1.69 |
| **C, two copies** | **2.24, 2.26** | **2.03, 2.07** | **1.48, 1.51** | **1.42, 1.53** |
| C with `MSG_MORE` | 2.22 | 2.16 | 1.55 | 1.44 |
| The same with batches of 520 KiB | 2.28 | 2.10 | 1.51 | 1.43 |
| C with a prefetch of 16 KiB | 2.23 | 2.09 | 1.50 | 1.48 |
| D | 2.31 | 2.11 | 1.43 | 1.35 |
| C with ring's AES-GCM, which uses AVX2 | 2.68 | 2.51 | 1.82 | 1.67 |
| C with AVX-512 masked for aws-lc | 3.79 | 3.71 | 2.45 | 2.29 |

- A and B are as fast as C only while their heap happens not to be trimmed. B's store of 2.28 had 93,000 faults per GB. C allocates
  one record at a time and had at most 2,000. A library cannot call `mallopt`, which acts on the host process.
- The larger reads themselves gain about 0.05 on the receiving side, and C's one copy less another 0.02.
- D was expected to win, because it has two copies fewer than C. They are copies within the CPU's cache, of about 0.01 each, and
  it gained nothing on restores and about 6% on stores. It is also a prerelease.
- `MSG_MORE`, larger batches and prefetching gained nothing that repeated, and were dropped.

C was chosen. It costs a handshake loop of our own in place of tokio-rustls; rustls still does all parsing, framing and cryptography.
Its unbuffered API does not bound the input or remember every error, so the caller does both. A connection
holds an incomplete record, at most two records of plaintext and, while its socket is full, one batch.

A and B are in the commit "Try large socket reads with rustls's buffered API". D and the program that measured the next table are in
"Try the prerelease of rustls 0.24, and time ciphers and copies".

## Ciphers

One thread, records of 16 KiB in the cache. The best and the median of nine runs.

| | aws-lc-rs 1.20 | ring 0.17 |
|---|---|---|
| **AES-128-GCM** | **0.056, 0.100** | 0.128, 0.160 |
| AES-256-GCM | 0.066, 0.110 | 0.135, 0.184 |
| ChaCha20-Poly1305 | 0.474, 0.498 | 0.472, 0.495 |
| AES-128-GCM with AVX-512 masked by `OPENSSL_ia32cap`, three runs | 0.303, 0.396 | 0.137, 0.168 |

The provider and the order of the suites stay. **Without AVX-512, TLS costs much more.** aws-lc uses VAES only with AVX-512, while ring
also has it for AVX2, so ring would probably save 30% on a processor such as Zen 3 (the last two rows above). It was not added: no such machine was measured, rustls deprecates
ring's default provider, and enabling both providers' features makes `ClientConfig::builder()` panic in an application that links the client and names no provider.

## Roofline

TLS adds the cipher on both sides. The node also cannot send by reference, so the kernel allocates, clears and fills its own pages. This
profile of restores with C was taken while the host was busy, with 4 client cores.

| Part | Plain | TLS | Avoidable |
|---|---|---|---|
| Encryption and decryption | | 0.21 | No |
| The kernel's page clearing and copy on the node | | 0.09 | With zero-copy sends of ciphertext; not tried |
| The kernel's copy on the client | 0.16 | 0.12 | No |
| Checksum and copy to the caller | 0.07 | 0.09 | 0.02, with pieces larger than a record |
| rustls's three copies, with the first read of the block from memory | | 0.20 | The copies, but not that read |
| Everything else, mostly TCP | 0.49 | 0.59 | |
| Sum | 0.72 | 1.30 | |

Plain plus the first two rows is 1.4 times there. The quieter the host, the cheaper the plain path: with 2 cores it took 0.218. The
cipher's best time adds 0.104, and the kernel's clearing and copy about 0.04 (the profile's share of half the time), which makes 1.7 times. **So the
target is above the roofline, by 0.07 s per GB, and C is 0.13 above it.** rustls's copies do not explain that gap, because D removes two of
them and gains nothing. The likely rest is the node's read of the block from memory, which the plain path leaves to the client's kernel, and the work for each
record of 16 KiB, the standard's largest. Neither was isolated. Kernel TLS with a network card that encrypts would remove the first two rows.
