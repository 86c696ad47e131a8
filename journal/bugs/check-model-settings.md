# `check-model` rejects valid settings

Found by an independent tester (a model).

- **Symptom.** With `audit_fraction` or `staging_bytes` in `--kv-transfer-config`, the command exited with 2.
- **Cause.** It had its own, shorter list of the connectors' settings. It also took the fields of a `MultiConnector` for kvfence's.
- **Fix.** The connectors and the command share the lists, and the command reads the settings of the kvfence child.
- **Tests.** `test_each_setting_of_a_connector_is_accepted` and its successor in `python/tests/adapters/test_vllm_check_model.py`.
