# `check-engine` accepts a reference that loads from kvfence

Suspected by an independent tester (a model), and reproduced with mock engines. A reference with the role `kv_consumer` would load the same faulty blocks as the engines, and agree with them.

**Cause.** The command read the reference's metrics only before its first possible hit.

**Fix.** It reads them again after the last scenario.

**Test.** `reference_that_only_loads_is_refused` in `crates/kvfence/tests/cli/check_engine.rs`.

**Cost.** One more request.
