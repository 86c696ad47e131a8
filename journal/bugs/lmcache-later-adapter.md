# LMCache could add another L2 adapter after the check

Found by an independent tester (a model), by reading. No stale hit was reproduced.

**Cause.** The plugin refused other L2 adapters only at the start, but LMCache's P2P mode adds one for each peer later. Their chunks can precede a purge.

**Fix.** The plugin also refuses them at run time. LMCache logs the error and continues without that peer.

**Test.** `test_other_l2_adapter_is_refused_at_run_time`. The P2P mode itself has not run.

**Cost.** Servers with the plugin load nothing from their peers.
