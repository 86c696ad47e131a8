# The CPU time of TLS

The target is twice the plain path's CPU time per GB, node and client together. **It is missed: TLS takes about 2.9 times.**

One node and one client with two threads each restored 500 blocks of 2 MiB a second over loopback. The variants ran at the same
time, on a shared 32-core AMD EPYC with a load average of 90 to 100. The figures are medians in CPU seconds per GB, and only
those in one column compare. In the last two columns the TLS variants timed out on up to 39% of the blocks.

| Variant | 3 rounds | 4 rounds | 7 rounds |
|---|---|---|---|
| Plain | 0.28 | | 0.31 |
| TLS as in 0.2.0 | 0.91 | 0.91 | 1.01 |
| A read buffer of 120 KiB under rustls, which reads 4 KiB at a time | 0.89 | 0.80 | 0.97 |
| **A send buffer of 264 KiB instead of 64 KiB** | | 0.82 | |
| Both | 0.82 | 0.81 | 0.85 |

The send buffer was kept. It is one setting, and costs up to 200 KiB more for each connection whose socket is full. The read
buffer was expected to gain the most. It gained 2%, 12% and 4% alone and 2% on top of the send buffer, and needs a stream wrapper,
so it was dropped. The figure of 2.9 divides 0.82 by the first column's 0.28; 0.2.0 had 3.2 there.

In a profile, AES-128-GCM takes about 0.1 s per GB on each side. The node also cannot send by reference, so it copies each block
from memory into a record and then into the kernel. Plain plus encryption is already 1.7 times, and rustls copies each record once
more on each side. Reaching the target needs encryption straight from the block's memory: kernel TLS, which the test machine's
kernel lacks, or a record layer of our own, which was not tried.
