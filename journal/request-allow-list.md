# Requests and releases that an adapter does not know

## Problem

The adapters had allow-lists for releases, models and settings, but looked at only a few fields of a request. One vLLM request with
`kv_transfer_params: {"mrope_position_delta": -100000}` stored 511 wrong tokens in a hit of 512, for every engine. Reading the other
fields found more of the kind:

| Input | Effect before |
|---|---|
| vLLM: `vllm_xargs: {"kv_transfer_params": "text"}` | With any connector, the scheduler calls `.get` on it |
| vLLM: streaming input, or one decode request beside NIXL | The engine stopped storing until its restart |
| vLLM: one LoRA adapter reloaded in place | All LoRA requests bypassed the cache until the restart |
| LMCache: a string in `lmcache.max_offload_tokens`; `cached_token_stats` in a request aborted before its lookup; `@` in a salt | An exception in the scheduler |
| SGLang: `input_embeds`, `token_type_ids`, sessions and others | Not checked by the back end, which sees only hashes of tokens |

## Which fields are safe

| Option | Result |
|---|---|
| List the dangerous fields | The design that failed. Each release adds fields. |
| Bypass when a request has any unknown field | `verified_engine_version` would be useless: every request of a new release has its new fields |
| **List the safe fields; all others must equal their default** | Chosen. The defaults come from the installed release, so a new field costs nothing until a request uses it. A test fails on a field that nobody has reviewed. |

Free-form options (`kv_transfer_params`, `extra_args`, `custom_params`) have no defaults, so each name has a rule for its value.

## Keeping the state out of the cache

Skipping the request's own transfers is not enough. The engine indexes its pages under the ordinary hashes, so the next ordinary request hits
them locally and stores them.

| Option | Result |
|---|---|
| Stop all stores | Any caller can turn the cache off |
| Track tainted pages | Every state derived from them is tainted too, through vLLM's copies and its host buffer |
| A random salt for each such request | Correct, but those requests lose the engine's own prefix cache, which a decode engine depends on |
| **A reserved salt, derived from the caller's salt, the reason and the options** | Chosen. Equal requests still share local pages. A caller who sends a reserved salt bypasses too, so it needs no secret. |

A salt does not separate vLLM's encoder cache, which is keyed by a media item's identifier. Streaming input appends items without a connector's
hook, so the request's hasher, which vLLM calls next, prefixes their identifiers.

In SGLang the first plan was to mark the page hashes. Its default tree computes them in Rust, so the adapter marks `extra_key` and wraps the
tree's two calls to storage instead.

One case still stops stores: another connector loads state for an *ordinary* request. vLLM may have indexed the pages by then. No request
option causes it with NIXL, only a second cache in `MultiConnector`, and a gauge reports it.

## An untested release

Checking the release in the connector's constructor is too late, because importing the module needs vLLM's internals. The public modules
therefore import nothing of the engine, and select a class when vLLM asks for it. vLLM calls class methods without the settings, so the
selection reads them from the caller's frame. If a release renames that variable, the result is the disabled connector.

## The other faults of the vLLM connectors

| Fault | Rejected | Chosen |
|---|---|---|
| Window chunks with null pages (368 wrong tokens in 3,072) | Refuse a `block_tokens` that does not divide the window: the default 256 would be refused for a window of 1,000. Filter in the tier: the host buffer would still return the zeros. | Filter vLLM's selection of chunks. The reproduction keeps its hit of 3,072. |
| No start on the extensible KV cache | Require the layout `BLNHC`: some back ends lack it, and `MultiConnector` refuses two different requirements | The layers are evenly spaced in one address range, so one tensor spans them |
| The host buffer stays in `/dev/shm` | Only unlink in the handshake: an engine spends minutes before it, hashing weights | Also a lock file, by which the next engine finds the files of one that died while starting |
| Staged loads time out one after another (3.7 s with a timeout of 1 s) | A wall-clock deadline: `SlotRing` promises that time spent in the caller does not count | One clock for each ring, which runs while any of its calls does: 1.0 s |

Blocks that 0.2.0 engines wrote may be wrong, so the identities of vLLM, LMCache and SGLang gained a field, and do not match them.
