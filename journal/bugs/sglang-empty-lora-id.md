# An empty `lora_id` gets the page keys of a LoRA adapter

Found by an independent tester (a model) that read the code. No wrong hit was shown.

- **Cause.** SGLang appends `lora_id` to `extra_key`, and a caller can set both. The guard escaped an `extra_key` that ends like an id only if `lora_id` was `None`.
  An empty or partial id therefore gave a request without an adapter that adapter's keys.
- **Fix.** A request whose `lora_id` is not 32 hexadecimal digits bypasses the cache.
- **Test.** `test_unsafe_request_neither_loads_nor_stores_nor_shares_local_pages`.
- **Cost.** None for SGLang's own ids.

A server with LoRA enabled also crashes on that empty id. It does so without kvfence too, so kvfence does not reject the request.
