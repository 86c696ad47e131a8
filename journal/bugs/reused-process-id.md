# A descendant with the process id of a client's creator hung

- **Found by** an independent tester (a model).
- **Symptom.** A daemon's worker got the id of the exited creator. Its calls ended as `deadline`, and `await` never returned.
- **Cause.** A fork was detected only by comparing process ids: in the bindings, the resolver, the file watcher, the host cache's descriptors and the asyncio dispatcher.
- **Fix.** `get_process_key` adds the number of forks, which a fork handler counts. It also replaces the crate `forkguard`. The dispatcher uses `os.register_at_fork`.
- **Test.** `child_with_the_process_id_of_its_parent_detects_the_fork`.
- **Cost.** None.
