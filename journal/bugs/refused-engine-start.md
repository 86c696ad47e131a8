# A refused vLLM engine does not start, or starts with invalid settings

Found by an independent tester (a model).

- **Symptom.** With `serve_if_refused`, Whisper ended at an assertion of vLLM's scheduler. Another refused engine started with a misspelled
  setting and a negative timeout.
- **Cause.** vLLM accepts no connector for an encoder-decoder model, not even a disabled one. The disabled connector never parsed its settings.
- **Fix.** The front end removes a disabled connector from such an engine, and exports the gauge itself. A refused connector parses its settings.
- **Tests.** `test_refused_encoder_decoder_model_gets_no_connector` and `test_invalid_setting_stops_a_refused_engine` in `python/tests/adapters`.
- **What remains.** vLLM rejects `use_replayssm` beside any connector while it builds its configuration, with its own error. That was only read.
