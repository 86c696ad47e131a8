# A forked child and a pickle resolved relative paths again

Found by an independent tester (a model).

- **Symptom.** After `chdir` and `fork`, a child created a second host cache below the new working directory, which the parent did not sweep. With a relative `token_file`, unpickling raised `OSError`.
- **Cause.** Python's `Client` kept the paths as given.
- **Fix.** It makes `token_file`, `tls_authority_file` and `host_cache_directory` absolute when it is created, also if a relative one comes from the environment.
- **Tests.** `test_child_keeps_a_relative_host_cache_directory` and `test_pickle_keeps_a_relative_token_file`.
- **Cost.** A pickle no longer looks for a relative file in the working directory of the process that loads it.
