# A repeated flag narrowed a purge

- **Found by** an independent tester (a model).
- **Symptom.** `purge --tenant a --tenant b` exited with 0 and purged only `b`. A second `--model-version` also replaced the first.
- **Cause.** `args_override_self` applied to every subcommand.
- **Fix.** `purge` refuses a repeated flag and names it. So does every command but `up`, `node` and `coordinator`, whose launchers append a user's flags to
  their own. A node refuses two different `--config` files.
- **Test.** `invalid_flags_are_named` in `crates/kvfence/tests/cli/errors.rs`.
- **Cost.** A script that repeats a flag of `purge` now fails.
