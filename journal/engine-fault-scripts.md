# The fault scripts that need an engine, on 0.4.0

**Question.** Earlier checks left 46 scripts that each reproduce one fault of an adapter. Does each exit with 0 now?

**Method.** A model that did not write the adapters ran them on 4 CPU cores, and traced each other exit status to its cause. The engines were vLLM 0.33.0 and 0.36.0 (also
as a CPU build, for real servers), SGLang 1.0.1, LMCache 0.5.7.post1 and transformers 5.19.0 (5.27.1 for the model types). The programs were those of e0d23506.
"Early" means e0d23506 with the [early lookup](time-to-first-token.md). A port is a copy in which only the named part of the setup differs.

**Result.** None shows a fault.

| Scripts | Exit code | Commit | Disposition |
|---|---|---|---|
| `78f19f5/servers/hit_rate_counts_local_hits` | 0 | e0d23506 | The hit rate is 0% without a loaded block |
| `78f19f5/servers/`: the other 3 | 0 | Early | |
| `78f19f5/engines/`: all 7 | 0 | e0d23506 | 20 of 20 model types are accepted |
| `b38aafd/vllm/`: all 6 | 0 | Early | `multi_connector_server_crash` ran without NIXL |
| `b38aafd/adapters/`: all 8 | 0 | e0d23506 | SGLang needs kvfence's entry point. With only `PYTHONPATH`, it runs without the cache, as documented. |
| `engines/`: `sglang_*` (3), `transformers_{other_processor,peft_merge,replaced_directory}`, `vllm36_{host_buffer_leak,template_bypass}`, `measure_fingerprint` | 0 | e0d23506 | |
| `engines/transformers_modified_state` | 2, 2, 0 | e0d23506; Early | It exceeded its own 115 s twice while its 4 threads shared the cores with a compiler. On idle cores it takes 22 s. |
| `engines/`: `vllm_{replaced_directory,uncomputed_pages}`, `vllm36_{extensible_cache,position_delta,window_null_pages}` | 2; port 0 | e0d23506 | Their simulated state is a random digest, which can be NaN, and no such block is stored. The port clears the high exponent bits and keeps 48 bits. |
| `engines/vllm_staged_load_timeout` | 2; port 0 | e0d23506 | Two internal constructors now take a dtype. The last of 12 loads ends after 1.0 s. |
| `engines/lmcache_{multi_server,parallel_split,replaced_directory}` | 2; port 0 | e0d23506 | Their mock worker has no server, which `PendingTransfers` now queries. The port mocks that class. The first two configurations are refused. |
| `engines/lmcache_request_option_crash` | 2; port 0 | e0d23506 | Its mock page pool needs a length, and the port imports the connector from its present module |
| `operator/vllm_untested_release` | 1; port 0 | e0d23506 | Its `harness.py` was a symbolic link that had become a text file |

The load checker `b38aafd/vllm/checker/engine_load.py tier full 25` also exits with 0 (Early): 757 answers during 10 pauses of nodes, none wrong or failed.

**Not run.** That checker's other modes, and `b38aafd/adapters/checker/sglang_load.py`. The ports were not run on the commits
that had the faults; their controls pass. Nothing ran on a GPU.
