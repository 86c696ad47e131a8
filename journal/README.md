# Journal

One entry for each design decision: the problem, the options with their measurements, the wrong guesses and the
choice. The figures are those of the day; current ones are in [docs/performance.md](../docs/performance.md).
If a design has been replaced, the entry's first line says so, and names a commit that has its code.

## Nodes and the data path

| Entry | Question |
|---|---|
| [Data path](data-path.md) | How do verified bytes get from a node to the caller at the lowest cost? |
| [Client CPU](client-cpu.md) | How near is the client to the least CPU time for a block of 2 MiB? |
| [Arena](arena.md) | How do mixed block sizes share a hard memory limit, and how are they purged and erased? |
| [Placement](placement.md) | Which node holds which blocks of a chain? |
| [Eviction](eviction.md) | Which block does a full node drop? |
| [Link scheduling](link-scheduling.md) | In which order does a node send, and what does it refuse, when its link is full? |
| [Client restarts](client-restarts.md) | When does a client open its connections, and why were calls late? |
| [Send window](send-window.md) | How does the window keep a link busy on a busy CPU, and gets in order at a moderate load? |
| [Request shedding](request-shedding.md) | What does a node reject when it lacks CPU time? |
| [Node session](node-session.md) | Why do the node and the simulation share one session type? |
| [Drain and rebalance](moves.md) | How do blocks move between nodes without escaping a purge or a lease? |
| [Hidden blocks](hidden-blocks.md) | How can a store make readable blocks miss? |
| [Opening connections](connections.md) | How do connections get past BBR, slow name servers and limits? |
| [Long links](long-links.md) | Do the defaults fill a link with a round trip? |
| [Files that change](changing-files.md) | How do secrets, tokens and certificates rotate without a signal? |
| [Operating costs](operating-costs.md) | What do quotas, scrapes and TLS cost? |
| [TLS cost](tls-cost.md) | Where does the CPU time of TLS go? |

## The client

| Entry | Question |
|---|---|
| [Client state machine](client-state-machine.md) | Why does one state machine make all of a client's decisions? |
| [Circuit breakers](circuit-breaker.md) | When does a client stop using a node, and where do its blocks go then? |
| [Client deadlines](client-deadlines.md) | How does a call end in time when other threads of the client are preempted or panic? |
| [Client memory](client-memory.md) | Why did a client's resident memory grow while its heap was flat? |
| [Host cache](host-cache.md) | How do processes share hot blocks without locks, at the speed of a memory copy? |
| [Host cache access](host-cache-access.md) | How is the host cache read without a mapping or a signal handler? |
| [Host cache policy](host-cache-policy.md) | When does recent use count for more than popularity? |
| [Shared fetches](shared-fetches.md) | Should concurrent restores of one block share a fetch? |
| [One round trip](one-round-trip.md) | Where does a restore's time go, and what helps in a flash crowd? |
| [Python bindings](python-bindings.md) | Who owns a buffer, and what do the adapters cost? |

## Membership

| Entry | Question |
|---|---|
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
| [Adapter review](adapter-review.md) | Which further ways to a wrong hit did the engines' source show? |
| [Unknown requests and releases](request-allow-list.md) | Which requests and engine releases does an adapter accept? |
| [Review of request fields](request-field-review.md) | Can a request cause a wrong hit or a crash despite the lists of safe fields? |
| [Tensors from a caller](caller-tensors.md) | What does an adapter do with a request that a bypass cannot contain? |
| [Adapter speed](adapter-speed.md) | What does a busy Python thread cost each adapter, and how does staging avoid the GIL? |
| [vLLM connector](vllm-connector.md) | How does the connector avoid storing or loading the wrong state? |
| [vLLM routes](vllm-routes.md) | Why are there two vLLM connectors, and how are GPU pages staged? |
| [Checking an engine](check-engine.md) | How can a user tell from the outside that an engine's hits are right? |

## Checks and reviews

| Entry | Question |
|---|---|
| [Fault testing](fault-testing.md) | How are the guarantees checked, and what did the checks find? |
| [Independent check](independent-check.md) | Do the guarantees hold under a separately written recorder and checker? |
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
| [Link benchmark](link-benchmark.md) | How do 48 nodes and 100 hosts on real TCP links fit on one machine? |
| [Link results](link-results.md) | What limits the load once host caches serve most hits? |
| [Recomputation](recomputation.md) | How is the cost of a fault measured, and what was it in 0.2.0? |
| [Scale](scale.md) | What changes on separate machines, and at 480 nodes? |
| [Release measurements](release-measurements.md) | Which targets does 0.2.0 meet, and where is it slower than 0.1.0? |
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

- [A background store escaped a purge](bug-background-store-after-purge.md)
- [Awaited calls hung after the thread limit](bug-callbacks-at-thread-limit.md)
- [No fallback to the previous owner in a large resize](bug-fallback-in-large-resize.md)
- [A child that was forked during restores crashed or hung](bug-fork-during-restores.md)
- [Confirmed blocks that no reader found](bug-hidden-continuations.md)
- [Split GGUF files and SGLang's kernel releases are not in the identity](bug-identity-omissions.md)
- [The interpreter aborted at exit, hung under gevent, or overflowed its stack](bug-interpreter-crashes.md)
- [An abort during an LMCache load ends the engine](bug-lmcache-abort.md)
- [A forced clear of LMCache commits wrong state](bug-lmcache-forced-clear.md)
- [Equal request ids store state under another prompt's keys](bug-lmcache-request-ids.md)
- [A restore into 2 million segments was late](bug-many-segments-late-restore.md)
- [`MultiConnector` ends the server, or fails requests](bug-multi-connector.md)
- [`max_offload_tokens` ends an engine with Mamba layers](bug-offload-limit.md)
- [A repeated flag narrowed a purge](bug-purge-repeated-flag.md)
- [NaN in a reused page enters another request's state](bug-reused-page-nan.md)
- [A streaming session ends an SGLang server](bug-sglang-streaming-session.md)
- [A changed transformers model keeps its identity](bug-transformers-identity.md)
- [A request waits one timeout for each stored window](bug-window-load-timeouts.md)
