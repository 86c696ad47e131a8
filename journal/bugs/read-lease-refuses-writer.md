# A start's read lease refuses a nonblocking writer

Found by an independent tester (a model). While a start reads the configuration or secret file, an `open` for writing with `O_NONBLOCK` fails with `EAGAIN`.
A writer that opened the configuration file every millisecond got that error in 23 of 30 starts. Other writers wait for the read, and a rename is not affected.

**Cause.** The start reads under a [read lease](recreated-files.md), and that is how the kernel treats a lease.

**Attempts.** None of these worked. [End markers](../file-formats.md) later replaced the lease.

| Option | Verdict |
|---|---|
| Release the lease at once, and check again after the read | Only shortens the time. Beside 300,000 such leases, the same writer got 261 errors. |
| Search `/proc` for writers | Misses writers of other users and containers. Not built. |
| Take no lease | The node again starts with a part of a secret, or without a maximum age. That is worse than an error that the writer sees and can retry. |

**Test.** `start_does_not_refuse_a_nonblocking_writer_of_the_file`.
