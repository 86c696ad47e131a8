# An adapter that is turned off still changes its engine

Found by an independent tester (a model).

- **Symptom.** A refused SGLang server with `serve_if_refused` ended at the second turn of a streaming session. It also answered embedding
  overrides with HTTP 400, as did a server whose attach request had been refused.
- **Cause.** The disabled back end stayed attached, and any attached one causes that crash. The request guard was active from the import on.
- **Fix.** The disabled back end detaches itself through SGLang's own handler before the next request, also on an untested release. Its
  constructor cannot, because SGLang then completes the attach, and an exception there would end the server. The guard acts only while a
  back end is attached. After that has turned itself off, the guard only stops the token ids and keys on which SGLang's hash panics.
  vLLM's front end had the same fault: it rejected `features` on an untested release and after a refusal. A refused direct connector also kept all window pages.
- **Tests.** In `python/tests/adapters`: `test_disabled_back_end_is_detached_before_the_first_request` and its two predecessors,
  `test_refused_server_answers_the_turns_of_a_streaming_session`, and `test_engine_without_the_cache_accepts_preprocessed_features`.
- **What remains.** vLLM's front end does not learn of a refusal for the model's layers, or of a later reason, and keeps rejecting `features`.
  The last test has that case as an expected failure.
