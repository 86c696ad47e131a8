# Journal

One entry for each design decision: the problem, the options with their measurements, the wrong guesses and the
choice. The figures are those of the day; current ones are in [docs/performance.md](../docs/performance.md).
If a design has been replaced, the entry's first line says so, and names a commit that has its code.

## Nodes and the data path

| Entry | Question |
|---|---|
| [Where the time goes](where-the-time-goes.md) | How far is the main job from its limit, on one machine and on 148? |
| [Data path](data-path.md) | How do verified bytes get from a node to the caller at the lowest cost? |
| [CPU limits](cpu-limits.md) | What limits restores and stores when the CPUs are full, and why do stores copy? |
| [Client CPU](client-cpu.md) | How near is the client to the least CPU time for a block of 2 MiB? |
| [Arena](arena.md) | How do mixed block sizes share a hard memory limit, and how are they purged and erased? |
| [Placement](placement.md) | Which node holds which blocks of a chain? |
| [Hot runs](hot-runs.md) | Should a hot run be spread, moved or replicated? |
| [CPU time with replicas](cpu-with-replicas.md) | Where does the added CPU time go? |
| [Third target](third-target.md) | Does a third target for each run pay? |
| [Protocol 3](protocol-3.md) | What does each message mean, and what does the simulation check? |
| [Handover](handover.md) | How does a node know that a move has ended? |
| [Disk log](disk-log.md) | How does a disk tier keep erasure and purge, and what should it copy and refuse? |
| [Disk in the node](disk-in-the-node.md) | How does a node use its disk tier? |
| [Disk restart](disk-restart.md) | When may a new epoch serve the disk of an old one? |
| [Disk batches](disk-batches.md) | What does a read from disk cost? |
| [Disk retention](disk-retention.md) | What should a small disk keep, and why did it miss 1.05? |
| [Quota at the first byte](quota-at-first-byte.md) | When does a block count towards a quota, and how does a long store keep its leading blocks? |
| [Quota and unfinished writes](quota-and-unfinished-writes.md) | Why is a write refused while unfinished writes fill the quota? |
| [Version ambiguity](version-ambiguity.md) | Can eviction tell a replaced model version from an idle one? |
| [Eviction](eviction.md) | Which block does a full node drop? |
| [Link scheduling](link-scheduling.md) | In which order does a node send, and what does it refuse, when its link is full? |
| [Client restarts](client-restarts.md) | When does a client open its connections, and why were calls late? |
| [Send window](send-window.md) | How does the window keep a link busy on a busy CPU, and gets in order at a moderate load? |
| [Link queue](link-queue.md) | How does a node's payload stay out of the way of its heartbeats? |
| [Incoming queue](incoming-queue.md) | Why does a link that is slow in both directions end an epoch? |
| [Diagnosis](diagnosis.md) | How are the causes of misses told apart, and what would a larger limit gain? |
| [Token revocation](token-revocation.md) | Why are revocations in the configuration file? |
| [Request shedding](request-shedding.md) | What does a node reject when it lacks CPU time? |
| [Node session](node-session.md) | Why do the node and the simulation share one session type? |
| [Drain and rebalance](moves.md) | How do blocks move between nodes without escaping a purge or a lease? |
| [Hidden blocks](hidden-blocks.md) | How can a store make readable blocks miss? |
| [Opening connections](connections.md) | How do connections get past BBR, slow name servers and limits? |
| [Long links](long-links.md) | Do the defaults fill a link with a round trip? |
| [Files that change](changing-files.md) | How do secrets, tokens and certificates rotate without a signal? |
| [File formats](file-formats.md) | How does a node know that a file is complete? |
| [Certificate selection](certificate-selection.md) | How can a reload avoid locking out clients whose name it does not know? |
| [Operating costs](operating-costs.md) | What do quotas, scrapes and TLS cost? |
| [TLS cost](tls-cost.md) | Where does the CPU time of TLS go? |

## The client

| Entry | Question |
|---|---|
| [Client state machine](client-state-machine.md) | Why does one state machine make all of a client's decisions? |
| [Block location](block-location.md) | Where does a client look for a block, and when is it a miss? |
| [Chain order](chain-order.md) | How does a call that its deadline cuts keep a long prefix? |
| [Shared link](shared-link.md) | How do the shards of an engine get equal prefixes on one link? |
| [Sustained overload](sustained-overload.md) | Why did an overloaded link deliver almost no usable blocks? |
| [Circuit breakers](circuit-breaker.md) | When does a client stop using a node, and where do its blocks go then? |
| [Link statements](link-statements.md) | How does a client learn that a node's link is slow, and who decides `overloaded`? |
| [Client deadlines](client-deadlines.md) | How does a call end in time when other threads of the client are preempted or panic? |
| [Client memory](client-memory.md) | Why did a client's resident memory grow while its heap was flat? |
| [Host cache](host-cache.md) | How do processes share hot blocks without locks, at the speed of a memory copy? |
| [Host cache access](host-cache-access.md) | How is the host cache read without a mapping or a signal handler? |
| [Host cache policy](host-cache-policy.md) | When does recent use count for more than popularity? |
| [Host cache sharing](host-cache-sharing.md) | How do 1,000 tenants share a host cache, isolated and within its size? |
| [Host cache admission](host-cache-admission.md) | How does admission stay out of a restore's way? |
| [Host cache stores](host-cache-stores.md) | When does a host keep the blocks that it stores? |
| [Host cache cost](host-cache-cost.md) | What do admissions and hits cost, and what is the host cache's part in a flash crowd? |
| [Shared fetches](shared-fetches.md) | Should concurrent restores of one block share a fetch? |
| [One round trip](one-round-trip.md) | Where does a restore's time go, and what helps in a flash crowd? |
| [Python bindings](python-bindings.md) | Who owns a buffer, and what do the adapters cost? |
| [C library](c-library.md) | How does the ABI handle errors, strings, numbers and a fork? |

## Membership

| Entry | Question |
|---|---|
| [Control plane](control-plane.md) | How do nodes serve through an outage without guessing whether etcd was restored? |
| [Removal quorum](removal-quorum.md) | How many votes remove a node, and how many removers may be down in an outage? |
| [Reverts and copies](reverts-and-copies.md) | What can nodes learn from each other about a reverted or copied store? |
| [A second ring](second-ring.md) | How does a purge learn of former members on another store? |
| [Upgrade to protocol 3](upgrade-to-protocol-3.md) | How do engines keep a cache through a change of protocol? |
| [Membership protocol](membership-protocol.md) | How are epochs issued and removed without etcd's leases? |
| [Purge log](purge-log.md) | How does a purge leave other tenants alone, and how are its blocks counted? |
| [Promises across nodes](promises-across-nodes.md) | How do purge and maximum age hold when a key is on several nodes? |
| [Unreachable addresses](unreachable-addresses.md) | Who decides that a node with heartbeats cannot be reached? |
| [Store outage](store-outage.md) | How do nodes keep serving while the membership store is down? |
| [etcd restore](etcd-restore.md) | How does a node know that the store was not rolled back? |
| [Outage default](outage-default.md) | Can the default serve through an etcd outage and stay strict? |

## Engine adapters

| Entry | Question |
|---|---|
| [Adapter identity](adapter-identity.md) | What must an adapter know about its engine to rule out a wrong hit? |
| [Weight descriptors](weight-descriptors.md) | How does an adapter know which weights its engine loaded? |
| [Overflow bound](overflow-bound.md) | How is an overflow that a quantizer would hide excluded? |
| [Other threads in a prefill](prefill-precondition.md) | When may a transformers prefill be stored beside other threads? |
| [Tier rows](tier-row-reservations.md) | Why did the tier lose its hits under a queue? |
| [Adapter review](adapter-review.md) | Which further ways to a wrong hit did the engines' source show? |
| [Unknown requests and releases](request-allow-list.md) | Which requests and engine releases does an adapter accept? |
| [Review of request fields](request-field-review.md) | Can a request cause a wrong hit or a crash despite the lists of safe fields? |
| [Tensors from a caller](caller-tensors.md) | What does an adapter do with a request that a bypass cannot contain? |
| [Adapter speed](adapter-speed.md) | What does a busy Python thread cost each adapter, and how does staging avoid the GIL? |
| [vLLM connector](vllm-connector.md) | How does the connector avoid storing or loading the wrong state? |
| [vLLM routes](vllm-routes.md) | Why are there two vLLM connectors, and how are GPU pages staged? |
| [Recommended connector](vllm-recommended-connector.md) | Which vLLM connector is recommended? |
| [Routers](vllm-routers.md) | What do vLLM's connectors tell routers and the hit rate? |
| [Model families](model-families.md) | How is a model family shown to be exact? |
| [SGLang releases and families](sglang-releases-and-families.md) | Which releases, families and features does the SGLang back end accept? |
| [Audit tolerance](audit-tolerance.md) | How does an engine audit a hit, and with which tolerance? |
| [Checking an engine](check-engine.md) | How can a user tell from the outside that an engine's hits are right? |

## Checks and reviews

| Entry | Question |
|---|---|
| [Fault testing](fault-testing.md) | How are the guarantees checked, and what did the checks find? |
| [Independent check](independent-check.md) | Do the guarantees hold under a separately written recorder and checker? |
| [The checks after the last fixes](check-after-the-fixes.md) | Do the promises hold on the code with all fixes? |
| [Fault scenarios on protocol 3](fault-scenarios-on-protocol-3.md) | Which scenarios and mutations changed with the redesign? |
| [Check of block location](location-check.md) | Is a confirmed block ever `not_found` while a node has it? |
| [Check of the control plane](control-plane-check.md) | Do purges and fencing hold on real etcd through wipes, restores and partitions? |
| [Review of the redesign](redesign-review.md) | Which proofs survive an independent check, and which replaced tests had become weaker? |
| [Adapter check](adapter-check.md) | Can a real engine still get a wrong hit, or be stopped by its surroundings? |
| [Check of the quorum](quorum-check.md) | Do the new quorum and the evidence in address checks hold? |
| [Check of the links](link-check.md) | Do the window and the link statements hold on real processes? |
| [Check of the link queue](link-queue-check.md) | Do slow links, shared progress and disk batches keep the promises? |
| [Check of replicas](replica-check.md) | Do replicas and kept stores keep the promises? |
| [Check of the models](model-check.md) | Does a newly accepted model, front end or patch give a wrong hit? |
| [Check of the disk and the host cache](disk-check.md) | Do their promises and figures hold on real processes? |
| [GPU check](gpu-check.md) | What has run on a GPU? |
| [Operator check](operator-check.md) | Can an operator install, diagnose and change a cluster from the docs alone? |
| [Layout](layout.md) | Which simulators, testbeds and other tools are kept, and why? |
| [Code review](code-review.md) | Does the code agree with the interfaces that it relies on? |
| [Test review](test-review.md) | Is each test that changed after 0.2.0 as strict as before, and is the client's new state machine sound? |
| [Compatibility with 0.2.0](compatibility.md) | Do its examples, files and records still work, and what does the upgrade cost? |
| [Review of the design and its defaults](release-review.md) | Can a default give a wrong hit or a leak, and is any code dead or repeated? |

## Measurements

| Entry | Question |
|---|---|
| [Baseline](baseline.md) | What did the first working version achieve? |
| [Load generator](load-generator.md) | How are kvfence and other caches measured on equal terms? |
| [The workload `agents`](agents-workload.md) | Which workload and measure show the cost of capacity? |
| [Outage measurements](outage-measurements.md) | What do an outage and a join cost on real etcd? |
| [Results of protocol 3](location-results.md) | What do the new block location and control plane cost, against 0.3.0? |
| [Cost of the inquiry for ages](age-inquiry-cost.md) | What does a writer's inquiry cost, and why do hits drop after the loss of a third of the nodes? |
| [Link benchmark](link-benchmark.md) | How do 48 nodes and 100 hosts on real TCP links fit on one machine? |
| [Link results](link-results.md) | What limits the load once host caches serve most hits? |
| [Recomputation](recomputation.md) | How is the cost of a fault measured, and what was it in 0.2.0? |
| [Scale](scale.md) | What changes on separate machines, and at 480 nodes? |
| [Release measurements](release-measurements.md) | Which targets does 0.2.0 meet, and where is it slower than 0.1.0? |
| [Results with replicas](results-with-replicas.md) | Which targets for speed are met, and what ends each workload's highest load? |
| [Results of fdd6f10](results-fdd6f10.md) | Which targets for speed and recomputation are met, and which faults are open? |
| [Speed after the failover work](speed-after-failover.md) | Where is the rewritten code slower than 0.2.0, and why? |
| [Performance of 0.2.0](performance-0.2.0.md) | Which figures did release 0.2.0 document? |
| [Scale of 0.2.0](scale-0.2.0.md) | How did release 0.2.0 behave on separate machines and in simulation? |

## Replaced designs

| Entry | Question |
|---|---|
| [Failure detection](failure-detection.md) | How soon do clients stop waiting for a bad node? |
| [Node health](node-health.md) | How does a client find a slow node by itself, without believing false advice? |
| [Load shedding](load-shedding.md) | When does a node refuse writes? |
| [Overload](overload.md) | What happens to goodput at three times the sustainable load? |

## Bugs

- [What the fixes cost on the data path](cost-of-the-fixes.md)
- [What became of the review's rows](remaining-leads.md)
- [Which known weaknesses of the tests can hide a broken promise](test-weaknesses.md)
- [Can a descriptor outlive the last client?](descriptors-of-a-joint-build.md)
- [Moves were abandoned](bugs/abandoned-moves.md)
- [The 33rd admin connection closes the oldest one](bugs/admin-connection-closed-early.md)
- [Queued age reports were dropped when their receiver began to drain](bugs/age-reports-dropped-at-drain.md)
- [Young blocks expire early after millions of moves](bugs/age-sketch-expires-young-blocks.md)
- [Two Python arguments raised undocumented exceptions](bugs/argument-exception-types.md)
- [A background store escaped a purge](bugs/background-store-after-purge.md)
- [Dropping a client cancelled its background stores](bugs/background-store-of-dropped-client.md)
- [One activation scale for a batch](bugs/batch-activation-scale.md)
- [A quantizer hides a bfloat16 overflow](bugs/bfloat16-overflow.md)
- [Clients never returned to a repaired link](bugs/breaker-never-closes.md)
- [A burst of writes evicted a model version in regular use](bugs/burst-evicts-version.md)
- [A test's close raced with the node's reply](bugs/callback-test-raced-with-a-reply.md)
- [Awaited calls hung after the thread limit](bugs/callbacks-at-thread-limit.md)
- [Two secrets with CR line ends were read as one](bugs/carriage-return-in-secret.md)
- [A node started in a cgroup without room for it](bugs/cgroup-available-memory.md)
- [Changing a maximum age node by node expired blocks with two copies](bugs/changed-max-age.md)
- [`check-engine` accepts a reference that loads from kvfence](bugs/check-engine-reference.md)
- [A client that started during a join missed blocks](bugs/client-starts-during-join.md)
- [`close()` missed a call that was just starting](bugs/close-missed-a-starting-call.md)
- [With an outage limit, no node serves after a restore of etcd](bugs/cold-restore-with-outage-limit.md)
- [A complete drain lost its last commits](bugs/commit-at-end-of-drain.md)
- [Clusters under a custom prefix never compacted etcd](bugs/compaction-with-custom-prefix.md)
- [A panic left a connection neither open nor closed](bugs/connection-task-panic.md)
- [A coordinator without `tls_server_name` reloads a certificate with any name](bugs/coordinator-certificate-name.md)
- [A copy of a `KeyChain` lost its state time](bugs/copied-keys-lose-state-time.md)
- [Later stores on a substitute defer the copies of earlier ones](bugs/copies-deferred-by-later-stores.md)
- [Members whose keys an operator deleted stayed in the ring](bugs/deleted-member-key.md)
- [The demo failed with a cluster's variables](bugs/demo-environment.md)
- [A lost node stayed in the ring while its removers restarted](bugs/departed-removers.md)
- [The direct connector refuses a model with only window layers](bugs/direct-window-refused.md)
- [A drain soon after a join lost all blocks](bugs/drain-after-join.md)
- [A drain lost the share of a member without outbound connections](bugs/drain-beside-member-without-outbound-connections.md)
- [A drain lost the share of a member that clients cannot use](bugs/drain-beside-unusable-member.md)
- [A drain logged purged blocks as lost](bugs/drain-logs-purged-blocks-as-lost.md)
- [A drain logged blocks as lost that substitutes held](bugs/drain-logs-substituted-blocks-as-lost.md)
- [After 32 purges, a new node refused earlier state of every tenant](bugs/dropped-purge-scopes.md)
- [A duplicate outlived the maximum age](bugs/duplicate-age.md)
- [A moved duplicate outlived a new maximum age](bugs/duplicate-moves-to-reporter.md)
- [A maximum age of `30M` lasted 30 months](bugs/duration-in-months.md)
- [Earlier state was refused without a purge](bugs/earlier-state-refused.md)
- [Evicted bytes stayed in a reservation](bugs/erasure-behind-reservation.md)
- [Short-lived clients never erased unconfirmed copies](bugs/erasure-with-short-lived-clients.md)
- [Nodes selected an etcd learner](bugs/etcd-learner.md)
- [With an etcd user, a stalled follower got healthy nodes removed](bugs/etcd-refused-token.md)
- [A node exited at its thread limit](bugs/etcd-thread-limit.md)
- [Nodes dropped their blocks although etcd was not restored](bugs/etcd-timeout-as-restore.md)
- [With an etcd user, nodes never returned after a restore or a wipe](bugs/etcd-token-after-restore.md)
- [Checks excused violations](bugs/excusing-checks.md)
- [An exit aborted while a daemon thread created the first client](bugs/exit-during-first-import.md)
- [Engines with and without quantized activations shared blocks](bugs/explicit-null-activation.md)
- [A buffer stayed exported after `close()`](bugs/export-after-close.md)
- [A failed fallback was reported as `not_found`](bugs/fallback-failure-as-miss.md)
- [No fallback to the previous owner in a large resize](bugs/fallback-in-large-resize.md)
- [Model files that are replaced during the start](bugs/files-replaced-during-start.md)
- [A joiner that had its blocks hid the previous owner from a new client](bugs/filled-joiner-hides-owner.md)
- [A healthy first node was not ready beside a faulty joiner](bugs/first-node-unready-beside-faulty-joiner.md)
- [A forked child's first calls used an old token](bugs/fork-after-rotation.md)
- [A child that was forked during restores crashed or hung](bugs/fork-during-restores.md)
- [A full link carried mostly cancelled restores](bugs/full-link-goodput.md)
- [Each new process waited again for a stopped holder of the growth lock](bugs/growth-lock-wait-restarted.md)
- [A handshake of several round trips counted as one silence](bugs/handshake-as-silence.md)
- [Confirmed blocks that no reader found](bugs/hidden-continuations.md)
- [A stopped process lets the host cache exceed its size](bugs/host-cache-size.md)
- [The host cache kept the state of its start](bugs/host-cache-start-state.md)
- [New metadata of a Hub blob stops an engine's start](bugs/hub-blob-metadata.md)
- [A variable that quantizes activations escaped the float16 rule](bugs/humming-variable.md)
- [Split GGUF files and SGLang's kernel releases are not in the identity](bugs/identity-omissions.md)
- [An idle client kept using its old token](bugs/idle-client-kept-its-token.md)
- [Accepted maximum ages had no effect](bugs/ignored-max-ages.md)
- [The test of the index's size failed now and then](bugs/index-test-counts-code.md)
- [An awaited call hung on an event loop that a forked child inherited](bugs/inherited-event-loop.md)
- [The interpreter aborted at exit, hung under gevent, or overflowed its stack](bugs/interpreter-crashes.md)
- [An invalid certificate replaced a valid one](bugs/invalid-certificate.md)
- [Joiners hid a substitute from its own writer](bugs/joiners-hide-substitute.md)
- [A late age report expired fresh blocks](bugs/late-age-report.md)
- [`restore_async` was late with large blocks](bugs/late-async-restore.md)
- [Late calls with full CPUs and long chains](bugs/late-calls.md)
- [A node served purged blocks after the refusal of their state had ended](bugs/lease-outlasts-purge-delay.md)
- [Faults that the client misjudges](bugs/limits-of-failover.md)
- [Hits after a removal or a purge, outside the assumptions of fencing](bugs/limits-of-fencing.md)
- [A node that listened on a host name checked new certificates against that name](bugs/listen-name-certificate.md)
- [An upgrade step removed a maximum age on old nodes](bugs/literal-limit-on-old-nodes.md)
- [An abort during an LMCache load ends the engine](bugs/lmcache-abort.md)
- [A prefetch made an LMCache chunk from before a purge look new](bugs/lmcache-concurrent-copies.md)
- [A closed connection to a live LMCache server leaks pages](bugs/lmcache-connection-reset.md)
- [An LMCache server that restarts between two heartbeats ends all caching](bugs/lmcache-fast-restart.md)
- [A forced clear of LMCache commits wrong state](bugs/lmcache-forced-clear.md)
- [LMCache could add another L2 adapter after the check](bugs/lmcache-later-adapter.md)
- [A request id is parsed as a lease renewal](bugs/lmcache-lease-request-id.md)
- [After an abort and a purge, LMCache stops storing](bugs/lmcache-locked-chunks.md)
- [An engine waits for answers that its LMCache server has lost](bugs/lmcache-lost-answers.md)
- [An engine loses pages when its LMCache server dies](bugs/lmcache-lost-pages.md)
- [An LMCache engine with `kv_producer` loads](bugs/lmcache-producer-loads.md)
- [An abort directly before an engine's stop left chunks locked](bugs/lmcache-release-at-shutdown.md)
- [Equal request ids store state under another prompt's keys](bugs/lmcache-request-ids.md)
- [One LMCache test could make all later ones time out](bugs/lmcache-tests-deadlock-zeromq.md)
- [LMCache publishes the chunks of a failed inline store](bugs/lmcache-unwritten-chunks.md)
- [An engine's death left a wrong chunk in LMCache's shared memory](bugs/lmcache-writer-death.md)
- [A failed LMCache load zeroes another request's pages](bugs/lmcache-zeroed-shared-pages.md)
- [The test of batched lookups overloaded its nodes](bugs/lookup-test-overloads-nodes.md)
- [The manual overstated the refusal of state from a running purge](bugs/manual-on-running-purges.md)
- [A restore into 2 million segments was late](bugs/many-segments-late-restore.md)
- [A call on a stale ring reports moved blocks as `not_found`](bugs/miss-on-stale-ring.md)
- [Readers do not ask a node that drains over a slow link](bugs/misses-during-slow-drain.md)
- [FP8 layers beside 16-bit layers stored wrong state](bugs/mixed-kv-dtypes.md)
- [Hits after a purge while the member timeout changes](bugs/mixed-member-timeouts.md)
- [A node committed moved blocks after its wall clock had ended its lease](bugs/move-after-wall-clock-limit.md)
- [A block moved after the end of its sender's lease](bugs/move-checker-ignores-drift.md)
- [A block that moved between its probe and its get was `not_found`](bugs/moved-between-probe-and-get.md)
- [Resizes lose blocks after a change of the run length](bugs/moves-after-run-length-change.md)
- [A drain lost its blocks beside stalled writes](bugs/moves-beside-unfinished-writes.md)
- [Moves made blocks expire early](bugs/moves-inflate-ages.md)
- [`MultiConnector` ends the server, or fails requests](bugs/multi-connector.md)
- [A client that started after a join misses blocks that wait for their copy](bugs/new-client-misses-deferred-copies.md)
- [A node without a lease had no substitute](bugs/no-substitute-without-lease.md)
- [`test_node_failure_during_load_is_recomputed` fails on a real engine](bugs/node-failure-test.md)
- [A node without a ring kept other nodes' breakers open](bugs/node-without-ring.md)
- [One request's overflow stores NaN under a shared prefix](bugs/non-finite-state.md)
- [Blocks on substitutes were `not_found` after an outage of the store](bugs/not-found-after-lease-gap.md)
- [A note beside a passphrase was a secret](bugs/note-beside-passphrase.md)
- [`max_offload_tokens` ends an engine with Mamba layers](bugs/offload-limit.md)
- [A node that could not connect to the members reported ready](bugs/one-way-tls-mismatch.md)
- [Online quantization escaped the float16 rule](bugs/online-quantization-float16.md)
- [OpenMP ran fewer threads than the identity named](bugs/openmp-team-size.md)
- [An outage of etcd directly after a join](bugs/outage-after-join.md)
- [An overload of 5 s stopped all hits](bugs/overload-collapse.md)
- [A node's own age report expired a put in progress](bugs/own-report-expires-put.md)
- [A delayed probe expires a block that was stored again](bugs/probe-expires-rewritten-block.md)
- [A proxy that checks `/health` closed the standby connections](bugs/proxy-health-check.md)
- [A purge counted moved blocks twice](bugs/purge-counts-copies.md)
- [A purge counts a block on its owner and on its substitute](bugs/purge-counts-substitute-after-drain.md)
- [Restarted nodes refused current state for a former member's purge delay](bugs/purge-delay-never-expires.md)
- [A running purge delayed a node's exit](bugs/purge-delays-stop.md)
- [A purge failed during a rolling upgrade](bugs/purge-fails-in-upgrade.md)
- [A purge succeeded on the ring of one misconfigured seed](bugs/purge-on-second-ring.md)
- [A repeated flag narrowed a purge](bugs/purge-repeated-flag.md)
- [A purge ran twice, or printed that no block matched](bugs/purge-runs-twice.md)
- [A large purge stopped the node](bugs/purge-stalls-node.md)
- [Purged bytes stayed on a node that was cut off from the store](bugs/purged-bytes-on-fenced-node.md)
- [An engine stores purged state again](bugs/purged-state-in-engines.md)
- [A node that was rolled back to 0.2.0 took purged state](bugs/purged-state-on-rolled-back-node.md)
- [Concurrent purges failed behind heartbeats](bugs/purges-starved.md)
- [Small faults of the Python API](bugs/python-api-edges.md)
- [Two scans in the client were quadratic](bugs/quadratic-client-scans.md)
- [Quantized activations hide NaN from the check of each store](bugs/quantized-activations-hide-nan.md)
- [A start's read lease refuses a nonblocking writer](bugs/read-lease-refuses-writer.md)
- [Joiners of a large scale-up were ready without their blocks](bugs/ready-before-fill.md)
- [Slow recovery when many nodes resume with full CPUs](bugs/recovery-with-full-cpus.md)
- [A renamed file was refused, and a recreated one trusted](bugs/recreated-files.md)
- [A forked child and a pickle resolved relative paths again](bugs/relative-paths.md)
- [A remount stopped an engine's start](bugs/remount-stops-start.md)
- [A replaced etcd member had no standby connection](bugs/replaced-etcd-member.md)
- [A request reads the state of a replaced LoRA adapter](bugs/replaced-lora-adapter.md)
- [A replaced model version kept its successor out](bugs/replaced-version-kept.md)
- [Copies of background stores stayed resident](bugs/resident-background-copies.md)
- [A rolling restart beside expired certificates loses blocks](bugs/restart-beside-expired-certificates.md)
- [No node served after a restore from before a rotation](bugs/restore-before-rotation.md)
- [Hits after a purge, from a node with a longer member timeout that joined after a snapshot](bugs/restore-with-mixed-timeouts.md)
- [The host cache's test of a resumed writer failed now and then](bugs/resumed-writer-test.md)
- [NaN in a reused page enters another request's state](bugs/reused-page-nan.md)
- [A rolling restart fired the ring alert](bugs/ring-alert.md)
- [In a ring of two, a node without outbound connections makes the other leave](bugs/ring-of-two-without-outbound-connections.md)
- [Clusters with different secrets formed one ring](bugs/ring-with-two-secrets.md)
- [A ring's buffer was written after `close()`](bugs/ring-write-after-close.md)
- [A change of the run length started new maximum ages](bugs/run-length-change-reset-ages.md)
- [A reader on the node's host waited for its tenant's share of the link](bugs/same-host-reader.md)
- [A miss inside a run hid a node's failure](bugs/scan-hides-failures.md)
- [A connection to a second etcd counted as proof against a restore](bugs/second-etcd-as-proof.md)
- [A model version in use was evicted as abandoned](bugs/second-version-evicted.md)
- [`status` found no member in a serving cluster](bugs/seed-name-without-ring.md)
- [A separate quantization file was not bound to vLLM's identity](bugs/separate-quantization-file.md)
- [SGLang exports no client metrics](bugs/sglang-client-metrics.md)
- [An empty `lora_id` gets the page keys of a LoRA adapter](bugs/sglang-empty-lora-id.md)
- [A streaming session ends an SGLang server](bugs/sglang-streaming-session.md)
- [An added attribute shadowed a parameter unnoticed](bugs/shadowed-parameter.md)
- [The unit kept a removed secret, and the samples showed tenant names](bugs/shipped-deployment.md)
- [A start that waited for a file's writer ignored SIGTERM](bugs/signal-during-wait-for-writer.md)
- [A silent connection was never replaced](bugs/silent-connection.md)
- [A queue on a client's link looked like an overload](bugs/slow-client-link-as-overload.md)
- [A slow disk on etcd's leader fenced every node](bugs/slow-etcd-leader.md)
- [One late node delayed every store by 400 ms](bugs/slow-peer-delays-stores.md)
- [A joiner expired young blocks because of a retained age report](bugs/stale-report-on-joiner.md)
- [A new client took a stale ring from a seed without a lease](bugs/stale-ring-from-seed.md)
- [Three gaps in the standby connections to etcd](bugs/standby-connections-behind-proxy.md)
- [A partition during a check of the standby connections cost healthy nodes their blocks](bugs/standby-connections-in-backoff.md)
- [State from a resize was refused after an earlier purge](bugs/state-after-many-ring-changes.md)
- [Nodes of the previous release accepted state from during a purge](bugs/state-during-purge-on-old-nodes.md)
- [State from a node on promises outlived a purge](bugs/state-during-purge-on-promises.md)
- [State that was loaded during a purge was stored again](bugs/state-loaded-during-purge.md)
- [State from after a complete purge was refused](bugs/state-refused-after-complete-purge.md)
- [A stop of all members just after a joiner's start moved no block](bugs/stop-before-registration.md)
- [A stopped reader keeps evicted blocks allocated](bugs/stopped-reader-pages.md)
- [A streamed block outlived its maximum age](bugs/stream-max-age.md)
- [No fallback to a distant substitute after an outage of the store](bugs/substitute-beyond-fallback.md)
- [One tenant took all reservations](bugs/tenant-reservations.md)
- [A tenant's sent bytes stayed zero](bugs/tenant-sent-bytes.md)
- [A test missed its proxy's event](bugs/test-missed-a-proxy-event.md)
- [Five tests failed on a busy machine](bugs/tests-on-busy-machines.md)
- [Python tests raced with SIGSTOP](bugs/tests-race-with-sigstop.md)
- [Handles and rings kept a closed client's threads](bugs/threads-after-close.md)
- [With TLS, a killed node was reported as `tls_failed`](bugs/tls-failed-after-kill.md)
- [A node with other TLS settings was ready](bugs/tls-mismatch-reports-ready.md)
- [A function attribute carried state outside the identity](bugs/transformers-callable-state.md)
- [A change that another thread reverted during a prefill caused wrong hits](bugs/transformers-concurrent-change.md)
- [A decorated patch keeps a transformers model's identity](bugs/transformers-decorated-patch.md)
- [transformers models that compute differently share an identity](bugs/transformers-hidden-weights.md)
- [A changed transformers model keeps its identity](bugs/transformers-identity.md)
- [A NumPy attribute was outside the identity](bugs/transformers-numpy-attribute.md)
- [Code that is replaced in place keeps a transformers model's identity](bugs/transformers-replaced-code.md)
- [`save_pretrained` disabled a `PrefixCache`](bugs/transformers-saved-model.md)
- [A hit's logits depended on the writer's thread count](bugs/transformers-thread-count.md)
- [The scenario `trickle` sometimes had no block on its node](bugs/trickle-without-a-block.md)
- [A write outside the sample keeps the identity](bugs/uncounted-weight-writes.md)
- [A full link was shared by connection](bugs/unequal-link-share.md)
- [Unfinished writes fill a tenant's quota](bugs/unfinished-writes-fill-quota.md)
- [Blocks missed while their owner could not pull them](bugs/unpulled-blocks-miss.md)
- [An unreachable node was ready and lost its share](bugs/unreachable-joiner.md)
- [A vanished client kept its connection for 15 minutes](bugs/vanished-client.md)
- [An idle node rejected all requests under a shifted wall clock](bugs/wall-clock-offset.md)
- [A client that started during the drain of the largest node missed its blocks](bugs/weighted-drain-new-client.md)
- [vLLM 0.33 does not start with the direct connector](bugs/window-hook-old-release.md)
- [A request waits one timeout for each stored window](bugs/window-load-timeouts.md)
- [A stored window lacks its first page](bugs/window-page-not-stored.md)
- [Incoming writes made a node refuse reads](bugs/writes-throttle-reads.md)
- [A breaker closed on a slow link, because its client had nothing to compare it with](bugs/breaker-closes-without-a-baseline.md)
- [Link trials cost a very slow node its epoch](bugs/trials-delay-heartbeats.md)
