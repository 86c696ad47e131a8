# Dropping a client cancelled its background stores

Found by an independent tester (a model).

- **Symptom.** After a Python client and its handles were dropped, only 8 to 68 of 256 blocks were stored.
- **Cause.** Only the client and the handles owned the connections.
- **Fix.** A background store owns them too, until it ends. `close()` still cancels it.
- **Tests.** `test_background_store_outlives_its_dropped_client` and `test_no_descriptor_outlives_the_background_store_of_a_dropped_client`.
- **Cost.** A dropped client's threads and connections stay until its background stores end, at most for their timeouts.
