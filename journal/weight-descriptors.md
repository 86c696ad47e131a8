# Hashing weights through the engine's descriptors

## Problem

The identity needs a digest of the bytes that the engine loaded. The adapter hashed the model's path after the load, and used metadata as evidence that
nothing had changed: ctimes of files and directories, inode numbers, sticky bits, the Hub's `refs`, and the start time of the process. That design had
[three wrong hits](bugs/files-replaced-during-start.md), and stopped engines for [a remount](bugs/remount-stops-start.md), [a Hub download](bugs/hub-blob-metadata.md),
a `chmod` and a marker file. Two volumes with equal metadata still gave a wrong hit. Each fix made one of the two kinds more likely, because a path
cannot say what was read through it.

## Design

The wrappers of `open` and of the native readers already saw each descriptor. `ModelFiles` now keeps a duplicate, and hashes through it. A path only
names a file. A swap of volumes is no longer an error: the engine gets the digest of the model that it did load.

One case remains, a write in place between the engine's read and the hash. `HeldFile` requires an equal size and mtime, and no write event from an inotify watch
on the descriptor. A new ctime is accepted only if that watch sees every write, which holds on a local file system. All other cases end as
`unverified_weights`: the engine serves without the cache, and in vLLM its identity gets a random field, so that a missed guard could share nothing.

| Option for a write in place | Why not |
|---|---|
| Require an equal ctime | A `chmod` would disable the cache, and so would a rename over the file, which lowers its link count |
| Accept an equal mtime | `cp -p` and `rsync --inplace --times` restore it |
| Hash at `open`, and again if the ctime has changed | The first plan. Two `cp -p` (new weights, then a rollback) pass both hashes, which the old design caught. Each rank would also hash the whole model. |
| Give the engine a sealed copy in memory | The only proof that needs nothing from the file system. It costs a shard of memory for each rank, or the whole model with the loaders that open all shards at once. |
| Copy and hash each tensor that the loader returns | Each rank copies the whole model instead of its slices, and each loader needs its own code |
| A read lease | It needs the file's owner or `CAP_LEASE`, signals the engine, and blocks other programs |

None of these was built, so none has a number.

**Ranks.** The first rank that holds a file hashes it. Equal device and inode numbers mean one file here, because all ranks still hold it on one kernel.
Each rank checks its own watch after all hashes have ended. SGLang's ranks each hashed the whole model before.

**Files that the load does not open.** A front end reads `config.json` and imports a model's code earlier. The identity has the effective configuration, and now
the source of each imported module of `transformers_modules`, whose cache directory is named by the content or the commit. An unopened JSON file with another name no longer counts, so a marker file splits nothing.

**The volume stays busy** only until the engine has started. SGLang can attach later, but it then hashes the model's parameters, so the plugin keeps only a digest of the
LoRA adapters and the KV scales.

## What no process can detect

- On a network file system, a `chmod` and a write with a restored mtime give another host the same observations. The adapter assumes the write. A server that
  changes bytes without the ctime looks like one that changes nothing.
- A store through a mapping whose page is already dirty sets no time and raises no event until the mapping ends.

The manual states both as preconditions.

## Refusals

A refusal came from each worker's constructor, after the load, in a log of 250 lines. A hybrid model with the direct connector failed even earlier, inside vLLM.
The rules now run in the front end, from a wrapper of `Executor.get_class`. vLLM also calls that method while it derives the configuration, so that call is skipped.

With `serve_if_refused`, every process must select the same class, or the scheduler waits for a handshake that a disabled worker never sends. A decision in each
constructor fails with pipeline stages, which have different layers. The engine core therefore checks all workers' layers once, and tells them.
The front end may not learn of that, so the replacement keeps the statistics class of the real connector.

## Variables

vLLM's compilation key, which the identity used, includes labels such as `VLLM_IMAGE_TAG`. It also omits the variables that vLLM reads without declaring them, such as
`VLLM_ML4_FUSIONS`. Both adapters now list the harmless names. The lists were made by a model from the variables' names, not from each use, so they include
only clear cases. A missing name costs hits, and the log names it. A [later check](adapter-check.md) searched the engines' source for each.
