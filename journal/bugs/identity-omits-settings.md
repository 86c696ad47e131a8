# The identity omits settings that change the state

Found by two independent testers (models).

- **Symptom.** Engines shared blocks although they computed other state:

  | Difference | Error of the answers |
  |---|---|
  | `attn_temperature_tuning` in the generation configuration of Llama 4, in vLLM | 0.006 to 0.031, in 5 of 5 |
  | `torch.set_default_dtype`, with OPT in transformers | 1.06 |
  | `--enforce-eager`, in vLLM | 0.03, and once another token |

- **Cause.** Fields had been ignored for what their names suggest, without reading their uses. Llama 4 writes its field into a copy of
  the configuration, which the identity did not see.
- **Fix.** The vLLM identity has the configuration of each *loaded* module, so it covers whatever a model derives in that way, and not the
  sampling defaults. Hashing `generation_config.json` instead would separate engines that differ in a temperature, and miss the override.
  [The review](../ignored-settings.md) of all other ignored settings added more. The version of the rules is 7, so no engine hits an earlier release's blocks.
- **Tests.** In `python/tests/adapters`: `test_configuration_that_only_a_module_has_is_in_the_identity`, `test_engines_share_only_if_their_state_is_equal`
  and their neighbours; `test_any_difference_between_servers_misses`; `test_other_global_number_format_misses`.
- **Cost.** Every adapter's identity changes once. CPU engines with different thread counts no longer share.
