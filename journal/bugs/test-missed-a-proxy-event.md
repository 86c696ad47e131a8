# A test missed its proxy's event

Found by a developer (a model). On busy cores, `get_that_ends_mid_payload_writes_nothing_afterwards` timed out in 1 of 5 runs while it waited for the proxy.

**Cause.** It submitted a restore, read the proxy's count of held writes, and waited for a higher count. If the test's thread was preempted, the first reading already included the write.

**Fix.** It reads the count before it sets the fault. Its assertions and limits are unchanged. The other tests that wait for an event read the count first.
