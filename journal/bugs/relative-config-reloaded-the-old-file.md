# A reload applied the old configuration file

- **Found by** an independent tester (a model).
- **Symptom.** With a relative `--config` and a working directory that a rename had replaced, the node logged a reload. 20 of 20 blocks hit after the new maximum age, and with a revoked token.
- **Cause.** The watcher polled the absolute path, but the loader parsed the arguments again and read the relative one.
- **Fix.** The loader gets the watched path. The loaders of the secret, token and TLS files already did.
- **Test.** `relative_config_path_reloads_the_file_of_a_replaced_working_directory`.
- **Cost.** The closure of `watch_config_file` takes the path.
