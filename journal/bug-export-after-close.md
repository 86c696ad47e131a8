# A buffer stayed exported after `close()`

Found by an independent tester (a model).

- **Symptom.** After `Client.close()`, resizing a call's `bytearray` raised `BufferError`.
- **Cause.** A handle released its export only when it was polled or dropped.
- **Fix.** The client keeps weak references to the handles that hold a buffer, and `close()` releases their exports.
- **Test.** `test_close_releases_the_buffers_of_live_handles`.
- **Cost.** One allocation for each call, and one lock acquisition for each call with a buffer.

**Open.** A live `SlotRing` keeps its export, and so does an inherited handle in a forked child. `test_close_releases_the_buffer_of_a_live_ring` is the expected failure of the first.
