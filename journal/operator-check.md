# Operator check

Can an operator install, run, diagnose and change a cluster with only the README, `docs/` and `deploy/`? The check used the
wheel of `24efea0`, and read no source before the fourth round of faults. The machine was shared and busy, so this entry has counts and no times.

## Setup

Five nodes of 384 MiB, one etcd 3.4.23, Prometheus 2.42 with the shipped rules, and three client hosts, each in its own network
namespace, with a secret and TLS. Each client host ran one tenant in Python: 6 restores a second of 30 prompts with 16 to 45 blocks of
256 KiB, with a 48 MiB host cache, a token file and `ClientCollector`. The load compared every restored prefix: 0 of 34,007 were wrong.

`scripts/build-wheels` built both wheels, and the one for x86-64 ran in a new virtual environment. Both README examples printed
what the README says, and `kvfence demo` passed. The dashboard's queries were evaluated in Prometheus; Grafana was not run.

## Finding faults

An injector drew three faults and their targets, and wrote the draw to a file that was read after the diagnosis. The first two rounds
drew from 11 kinds. The third drew from the 7 kinds not yet seen, and the fourth from the last 4, so those are easier than a free draw.
The fourth was diagnosed after a part of the source had been read. The same author wrote the injector and the diagnoses.

All 12 faults were named with the right target.

| Fault | Rounds | Evidence | Alert |
|---|---|---|---|
| Wrong advertised address | 1, 2 | The phase `unreachable`, and the node's log with the cause | `KvfenceNodeUnreachableForPeers` fired |
| Greedy tenant | 1, 2 | Sent by tenant: 9 to 13 times the next | None |
| Quota of 8 MiB | 1 | That tenant's hit rate of 0.19, and `quota` evictions. No panel showed the quota. | None |
| Link of 100 Mbit/s | 2 | Backlog 0.45 s, link use 1.1 | `KvfenceNodeBacklogged`, `KvfenceGetsRefused` pending |
| Killed node | 3 | `up` 0, and `connection_failed` in the clients' logs. No node's log mentioned it. | `KvfenceNodeDown` fired |
| Clients cut off from a node | 3 | That node's probes fell towards 0; the clients' logs | `KvfenceNodeUnreachableForClients` fired |
| 10% packet loss at a node | 3 | **Only the clients' logs** | None |
| Paused node | 4 | `up` 0, and `node_stalled` in the clients' logs | `KvfenceNodeDown` pending |
| Huge pages off for a process | 4 | The fast path panel | `KvfenceHugePagesDisabled` pending |
| etcd paused for 90 s | 4 | All nodes fenced, with the store's error in their logs | `KvfenceStoreUnreachable`, `KvfenceClusterDegraded` pending |

"Pending" means that the rule's condition held, and the cluster was read before its `for` had passed. A bad token file was never drawn,
and was then tried on purpose. A malformed one is logged by the client, which keeps its token. A token of another secret is logged by
the nodes with the client's address, and `KvfenceHandshakesRefused` became pending; that client keeps its open connections, and logs nothing.

## Changes under load

| Step | Result |
|---|---|
| Two rotations of the secret, the tokens, the authority and the certificate, by `docs/security.md` | 54,231 blocks restored and 102 stored, with 0 misses and 0 failed stores |
| All clients' connections reset afterwards, which forces handshakes with the new files | 0 misses in the next 72 restores |
| A maximum age of 10 s added to the configuration files, with that tenant's client paused | The tenant's blocks were gone when read 20 s later, and its restores then missed. The other tenants had no miss. |
| An invalid maximum age | Logged, and the old value stayed |
| `kvfence-bench size` on a generated trace of 40,000 requests | 1 to 64 nodes, by link and host cache. It printed progress for minutes on the busy machine. |

Files were also rewritten as people and Windows save them: 26 forms of a configuration file, 10 each of a secret and a token
file, and 53 of the two trace formats. None was misread or caused a crash, and each refusal was of an invalid or empty file. A trace's
tenant in another case or Unicode form is another tenant, as documented.

## What was wrong

| Finding | Fix |
|---|---|
| A healthy cluster with TLS showed 6 connection errors a second. Each address check closes its connection without `close_notify`. | An end of stream is a close, as without TLS. The same cluster then showed none. |
| An invalid secret or configuration file left one log line. A revocation or a maximum age could silently not apply. | The gauge `unusable_files`, a panel and `KvfenceFileUnusable` |
| The log said that limits had changed, but not to what. A mistyped tenant removed a maximum age unnoticed. | Nodes log the limits in effect. |
| No node logged that a member had left, or that clients avoided one. | Both are logged with the name, and a panel shows clients' reports. |
| A client's last log line stayed `cannot reach the cluster` after the outage. | It logs the recovery. |
| `KvfenceEpochChurn` fired after one restart of a new node. It counted a restart twice if a scrape saw the counter at 0. | The rule subtracts those resets. |
| No page listed the reasons of misses, or how to create a certificate. | `docs/reasons.md`, `docs/security.md` |
| `scripts/build-wheels --help` began to install tools. | It refuses an unknown architecture first. |

## Left as it is

- While no client is attached, nothing erases a host cache, even beyond a maximum age. Such a copy is never a hit, but it stays in
  `/dev/shm`, readable by its user. A last client could erase the files as it closes, but not when it is killed, and restarts would lose the cache.
- The systemd unit copies the secret at start, so a rotation there takes two rolling restarts.
- Packet loss at one node and a quota that is too small from the start have metrics but no alert.
- `KvfenceNodeUnreachableForClients` needs about 10 minutes to fire. The node stays in the ring until the operator acts. In round 3, with
  one such node of four and packet loss at another, under half of the blocks were hits.

## A model's check of the tutorial

A model that had not written the manual followed it with only the README, `docs/` and `deploy/`, and read no source during the check. It ran
`pip install .` on a clone of `013d2df` in a new virtual environment. All processes ran on loopback in one network namespace.

| Task | Result |
|---|---|
| The tutorial: three etcd members, three nodes with a secret, a token, two vLLM 0.36.0 servers and Prometheus | Succeeded. The second server loaded the promised 4 blocks, and `check-engine` passed with a third server. |
| An untested release: the same vLLM code, reporting 0.36.1 | Succeeded. It answered without the cache. With `verified_engine_version`, `check-engine` passed, and the restarted server hit. A 0.36.0 server missed those blocks. |
| Finding the disabled adapter with the shipped Prometheus files | Succeeded. Only `KvfenceAdapterDisabled` fired, with the instance and the reason. The runbook's link led to the remedy, and the alert cleared. The model had caused the fault, so the diagnosis was not blind. |

The nodes ran the unit's command by hand as an unprivileged user, with 1 GiB and ports of their own. The rehearsal's cluster was
started and checked, but the engines did not use it. vLLM was an existing CPU build with a local copy of the model and its own flags for CPUs, so
`pip install '.[vllm]'` did not run. Neither did systemd, Kubernetes, Grafana or a GPU. The 0.36.1 server had no changed internals.

No step blocked the model, and no command of the manual failed. It found these faults in the manual:

| Finding | Fix |
|---|---|
| The tutorial wrote `secret` into the checkout, where git did not ignore it, and then said to put a checkout on each engine. | It says where the secret may go, and git ignores it. |
| The upgrade test stored under production's model version, so its blocks could not be purged alone. | The test sets its own `model_version`. A server with one missed the others' blocks, and a purge removed only its 4. |
| Two pages had the upgrade steps and linked to each other. Neither said to restart the engines, or how to confirm the result or roll back. | One procedure. A 0.36.0 server with the setting for 0.36.1 used the cache. |
| The tutorial did not link to the runbook where it shows the alerts, or say that its Prometheus notifies nobody. | It does both. |
| The recording rule for the prefix hit rate stayed empty, because of its threshold of 10 blocks a second. | `docs/metrics.md` states the threshold. |
| The first line of `check-engine`, the terms *distance* and *generation*, and the errors of an early `kvfence status` were not explained. | They are. |

It found these in the product at that commit, and documented them:

- An idle vLLM server lacked its last restore in `kvfence_client_blocks_total` for over 30 s, until the next request.
- `check-engine` calls the first server `engine 1`, which the tutorial calls `engine-0`.
- A healthy vLLM server exports no kvfence series before its first request. No alert covers an engine that was started without the connector.
- An alert has no annotation that leads to the runbook.
