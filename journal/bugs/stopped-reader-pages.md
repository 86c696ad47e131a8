# A stopped reader keeps evicted blocks allocated

Found by reading, in the review of b38aafd. **Open**; no fix was tried.

**Cause.** A node sends whole pages by reference. On its own host, the reader's socket then refers to them until it reads or closes, also after the node has closed the connection.
An eviction [unmaps such a page](../arena.md#erasure) and counts it as free, so the next block takes a new one. Copying for local readers would take about twice the CPU time for each byte.
It would also save little, because the socket would then keep a copy of the same unread bytes outside `--memory`.

**Test.** `eviction_frees_a_block_in_the_socket_of_a_stopped_reader` is the expected failure. It needs `vmsplice`, and takes the 5 s after which the node disconnects the reader.
