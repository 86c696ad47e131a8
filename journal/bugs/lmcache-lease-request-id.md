# A request id is parsed as a lease renewal

Found by an independent tester (a model).

- **Symptom.** A request to `/v1/responses` with the `request_id` `kvfence: leases x` had no answer after 30 s.
- **Cause.** A [lease renewal](lmcache-locked-chunks.md) is a status query whose request id has that prefix. vLLM adds no prefix to this caller's id, so the plugin raised `JSONDecodeError` and sent no answer.
- **Fix.** A renewal must also end in `]]`. vLLM appends random hexadecimal digits to each id, and the connector refuses the setting that disables them, so a caller's id never reaches the parser.
- **Test.** `test_request_id_of_a_caller_is_not_a_lease_renewal` in `python/tests/adapters/test_lmcache_locks.py`.
- **Cost.** One string comparison for each renewal. The message is unchanged.
