# NaN in a reused page enters another request's state

Found by a model that read the code. Not reproduced on a full engine.

- **Symptom.** In the simulation, the unwritten slots of a text model's page kept NaN.
- **Cause.** The connectors made vLLM zero pages only for models with media.
- **Fix.** They do so for every model. SGLang's pages are still neither zeroed nor checked.
- **Test.** `test_vllm_failures.py` in `python/tests/adapters`.
- **Cost.** One write of each allocated page, which was not timed and has not run on a GPU.
