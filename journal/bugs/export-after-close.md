# A buffer stayed exported after `close()`

Found by an independent tester (a model).

- **Symptom.** After `Client.close()`, resizing a call's `bytearray` raised `BufferError`.
- **Cause.** A handle released its export only when it was polled or dropped.
- **Fix.** The client keeps weak references to the handles that hold a buffer, and `close()` releases their exports.
- **Test.** `test_close_releases_the_buffers_of_live_handles`.
- **Cost.** One allocation for each call, and one lock acquisition for each call with a buffer.

## Slot rings and forked children

A live `SlotRing` still kept its export, and so did an inherited handle in a forked child.

- **Cause.** Rings were not in the list. The list belonged to the parent's session, which a child cannot use.
- **Fix.** The list belongs to the client and also has the rings. A ring can start calls after `close()`, but a closed client ends them without accessing their memory.
  The vLLM connector's internal `PageRing` keeps its export, because its own thread reads the slots.
- **Tests.** `test_close_releases_the_buffer_of_a_live_ring`, `test_streams_end_after_close_without_accessing_the_unmapped_buffer` and `test_close_in_a_child_releases_the_inherited_buffers`.
- **Cost.** One allocation for each ring.
