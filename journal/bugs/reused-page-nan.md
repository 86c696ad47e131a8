# NaN in a reused page enters another request's state

Found by a model that read the code. Not reproduced on a full engine.

- **Symptom.** In the simulation, the unwritten slots of a text model's page kept NaN.
- **Cause.** The connectors made vLLM zero pages only for models with media. SGLang never zeroes them.
- **Fix.** They do so for every model. The SGLang back end stores no backup that holds NaN or infinity, in any pool or number format.
- **Test.** `test_vllm_failures.py` and `test_sglang_deployments.py` in `python/tests/adapters`.
- **Cost.** One write of each allocated page, which was not timed and has not run on a GPU. SGLang's backup thread reads each page twice more.
