# Dropping a client cancels its background stores

Found by an independent tester (a model). **Open;** no fix was tried. Only 8 to 68 of 256 blocks were stored.

**Cause.** Only the client and the handles own the connections.

**Test.** `test_background_store_outlives_its_dropped_client` is the expected failure.
