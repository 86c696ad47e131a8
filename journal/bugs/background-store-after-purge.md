# A background store escaped a purge

- **Found by** an independent tester (a model).
- **Symptom.** All 128 blocks of a `submit_background_store` that began before a purge were hits after it.
- **Cause.** The Python binding took the call's start time after it had copied the buffer. The other stores and restores took it after they had
  exported and listed their segments, which is the same mistake with a shorter window.
- **Fix.** Each entry point takes the time first, and passes it on. `KeyChain.with_state_time` lets an adapter name a still earlier time.
- **Test.** `python/tests/test_write_start.py` purges from a signal handler in the middle of the copy.
- **Cost.** The preparation of a call now counts against its timeout.
