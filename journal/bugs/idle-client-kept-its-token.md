# An idle client kept using its old token

Found by an independent tester (a model).

- **Symptom.** 3 s after a tenant was added to the token file, the first store for it was `not_permitted`. A client without calls erased that tenant's purged host cache copies after 52 s, not 38 s.
- **Cause.** Only the start of a call compared the token's version. That call then ran on the old connections, which serve until new ones are open.
- **Fix.** A client with a token file also compares the version every 100 ms, and replaces its connections without a call.
- **Test.** `test_idle_client_replaces_its_connections_after_a_new_token`.
- **Cost.** Ten wake-ups a second for each such client. A call between the change and the new connections still uses the old token.
