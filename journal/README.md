# Journal

One entry for each design decision: the problem, the options with their measurements, the wrong guesses and the
choice. The figures are those of the day; current ones are in [docs/performance.md](../docs/performance.md).
If a design has been replaced, the entry's first line says so, and names a commit that has its code.

## Nodes and the data path

| Entry | Question |
|---|---|
| [Where the time goes](where-the-time-goes.md) | How far is the main job from its limit, on one machine and on 148? |
| [Wakeups](wakeups.md) | Where does a request's CPU time go, and what limits the ratios over memcached? |
| [The cliff at the highest load](cpu-overload.md) | Why did hits fall when the CPUs were full? |
| [When an estimate may end a read](overload-gate.md) | How does a node tell an overload from a burst or a wrong estimate? |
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
| [Moves with disks](moves-with-disks.md) | When may a node delete a record that it has moved? |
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
| [Queue time](queue-time.md) | How much does the client's window hold, also in its first call? |
| [Shared link](shared-link.md) | How do the shards of an engine get equal prefixes on one link? |
| [Other processes](other-processes.md) | Why were restores cut beside a stopped process, or one with a long timeout? |
| [Sustained overload](sustained-overload.md) | Why did an overloaded link deliver almost no usable blocks? |
| [Circuit breakers](circuit-breaker.md) | When does a client stop using a node, and where do its blocks go then? |
| [Waiting for a stalled node](stall-wait.md) | How long does a read wait for a silent node whose blocks no other node has? |
| [The stall timeout](stall-timeout.md) | How long does a client wait for a silent node after recent delays? |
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
| [Ignored settings](ignored-settings.md) | Why can no field, file or variable outside the identity change the state? |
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
| [Time to first token](time-to-first-token.md) | How do the vLLM connectors compare with LMCache and Mooncake Store under concurrent chat load? |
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
| [Check of 0.4.0](release-check-0.4.0.md) | Does every promise hold at the peak rate, through 30 minutes of faults? |
| [The fault scripts on 0.4.0](fault-scripts.md) | Which earlier faults are fixed, replaced or listed? |
| [The engines' fault scripts on 0.4.0](engine-fault-scripts.md) | Does an adapter still have an earlier fault? |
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
| [Cost of the fixes](cost-of-the-fixes.md) | What did the first fixes after 0.4.0 cost the main job? |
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
| [Figures of 0.4.0](performance-0.4.0.md) | How does the release compare with 0.3.0 and with memcached? |
| [The next target](next-target.md) | Do 48 nodes with disks serve 800 clients and 1,000 tenants? |
| [4,000 clients on 480 nodes](scale-0.4.0.md) | Why do retries wait longer in a large ring, and why do clients close with a reset? |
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

- [The entries on single bugs](bugs/README.md)
- [What the fixes cost on the data path](cost-of-the-fixes.md)
- [What became of the review's rows](remaining-leads.md)
- [Which known weaknesses of the tests can hide a broken promise](test-weaknesses.md)
- [Can a descriptor outlive the last client?](descriptors-of-a-joint-build.md)
