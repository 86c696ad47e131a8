# Independent check of release 0.4.0

**The question for several machines.** Do the promises hold at the brief's peak, with 48 nodes with disks and 400 clients, when the network between real kernels is partitioned,
loses packets or is slow? The one 32-core machine runs the test suite at the same time, and its scheduling delays would hide late calls and end leases.
