# Bugs

One entry for each bug, with its cause, fix and test. [The journal](../README.md) has the design decisions.

- [Moves were abandoned](abandoned-moves.md)
- [The 33rd admin connection closes the oldest one](admin-connection-closed-early.md)
- [Queued age reports were dropped when their receiver began to drain](age-reports-dropped-at-drain.md)
- [Young blocks expire early after millions of moves](age-sketch-expires-young-blocks.md)
- [Two Python arguments raised undocumented exceptions](argument-exception-types.md)
- [A background store escaped a purge](background-store-after-purge.md)
- [Dropping a client cancelled its background stores](background-store-of-dropped-client.md)
- [One activation scale for a batch](batch-activation-scale.md)
- [A quantizer hides a bfloat16 overflow](bfloat16-overflow.md)
- [Clients never returned to a repaired link](breaker-never-closes.md)
- [A burst of writes evicted a model version in regular use](burst-evicts-version.md)
- [A test's close raced with the node's reply](callback-test-raced-with-a-reply.md)
- [Awaited calls hung after the thread limit](callbacks-at-thread-limit.md)
- [Two secrets with CR line ends were read as one](carriage-return-in-secret.md)
- [A node started in a cgroup without room for it](cgroup-available-memory.md)
- [Changing a maximum age node by node expired blocks with two copies](changed-max-age.md)
- [`check-engine` accepts a reference that loads from kvfence](check-engine-reference.md)
- [A client that started during a join missed blocks](client-starts-during-join.md)
- [`close()` missed a call that was just starting](close-missed-a-starting-call.md)
- [With an outage limit, no node serves after a restore of etcd](cold-restore-with-outage-limit.md)
- [A complete drain lost its last commits](commit-at-end-of-drain.md)
- [Clusters under a custom prefix never compacted etcd](compaction-with-custom-prefix.md)
- [A panic left a connection neither open nor closed](connection-task-panic.md)
- [A coordinator without `tls_server_name` reloads a certificate with any name](coordinator-certificate-name.md)
- [A copy of a `KeyChain` lost its state time](copied-keys-lose-state-time.md)
- [Later stores on a substitute defer the copies of earlier ones](copies-deferred-by-later-stores.md)
- [Members whose keys an operator deleted stayed in the ring](deleted-member-key.md)
- [The demo failed with a cluster's variables](demo-environment.md)
- [A lost node stayed in the ring while its removers restarted](departed-removers.md)
- [The direct connector refuses a model with only window layers](direct-window-refused.md)
- [A drain soon after a join lost all blocks](drain-after-join.md)
- [A drain lost the share of a member without outbound connections](drain-beside-member-without-outbound-connections.md)
- [A drain lost the share of a member that clients cannot use](drain-beside-unusable-member.md)
- [A drain logged purged blocks as lost](drain-logs-purged-blocks-as-lost.md)
- [A drain logged blocks as lost that substitutes held](drain-logs-substituted-blocks-as-lost.md)
- [After 32 purges, a new node refused earlier state of every tenant](dropped-purge-scopes.md)
- [A duplicate outlived the maximum age](duplicate-age.md)
- [A moved duplicate outlived a new maximum age](duplicate-moves-to-reporter.md)
- [A maximum age of `30M` lasted 30 months](duration-in-months.md)
- [Earlier state was refused without a purge](earlier-state-refused.md)
- [Evicted bytes stayed in a reservation](erasure-behind-reservation.md)
- [Short-lived clients never erased unconfirmed copies](erasure-with-short-lived-clients.md)
- [Nodes selected an etcd learner](etcd-learner.md)
- [With an etcd user, a stalled follower got healthy nodes removed](etcd-refused-token.md)
- [A node exited at its thread limit](etcd-thread-limit.md)
- [Nodes dropped their blocks although etcd was not restored](etcd-timeout-as-restore.md)
- [With an etcd user, nodes never returned after a restore or a wipe](etcd-token-after-restore.md)
- [Checks excused violations](excusing-checks.md)
- [An exit aborted while a daemon thread created the first client](exit-during-first-import.md)
- [Engines with and without quantized activations shared blocks](explicit-null-activation.md)
- [A buffer stayed exported after `close()`](export-after-close.md)
- [A failed fallback was reported as `not_found`](fallback-failure-as-miss.md)
- [No fallback to the previous owner in a large resize](fallback-in-large-resize.md)
- [Model files that are replaced during the start](files-replaced-during-start.md)
- [A joiner that had its blocks hid the previous owner from a new client](filled-joiner-hides-owner.md)
- [A healthy first node was not ready beside a faulty joiner](first-node-unready-beside-faulty-joiner.md)
- [A forked child's first calls used an old token](fork-after-rotation.md)
- [A child that was forked during restores crashed or hung](fork-during-restores.md)
- [A full client link opens the breakers of healthy nodes](full-client-link-opens-breakers.md)
- [A full link carried mostly cancelled restores](full-link-goodput.md)
- [Each new process waited again for a stopped holder of the growth lock](growth-lock-wait-restarted.md)
- [A handshake of several round trips counted as one silence](handshake-as-silence.md)
- [Confirmed blocks that no reader found](hidden-continuations.md)
- [A stopped process lets the host cache exceed its size](host-cache-size.md)
- [The host cache kept the state of its start](host-cache-start-state.md)
- [New metadata of a Hub blob stops an engine's start](hub-blob-metadata.md)
- [A variable that quantizes activations escaped the float16 rule](humming-variable.md)
- [Split GGUF files and SGLang's kernel releases are not in the identity](identity-omissions.md)
- [An idle client kept using its old token](idle-client-kept-its-token.md)
- [Accepted maximum ages had no effect](ignored-max-ages.md)
- [The test of the index's size failed now and then](index-test-counts-code.md)
- [An awaited call hung on an event loop that a forked child inherited](inherited-event-loop.md)
- [The interpreter aborted at exit, hung under gevent, or overflowed its stack](interpreter-crashes.md)
- [An invalid certificate replaced a valid one](invalid-certificate.md)
- [Joiners hid a substitute from its own writer](joiners-hide-substitute.md)
- [A late age report expired fresh blocks](late-age-report.md)
- [`restore_async` was late with large blocks](late-async-restore.md)
- [Late calls with full CPUs and long chains](late-calls.md)
- [A node served purged blocks after the refusal of their state had ended](lease-outlasts-purge-delay.md)
- [Faults that the client misjudges](limits-of-failover.md)
- [Hits after a removal or a purge, outside the assumptions of fencing](limits-of-fencing.md)
- [A node that listened on a host name checked new certificates against that name](listen-name-certificate.md)
- [An upgrade step removed a maximum age on old nodes](literal-limit-on-old-nodes.md)
- [An abort during an LMCache load ends the engine](lmcache-abort.md)
- [A prefetch made an LMCache chunk from before a purge look new](lmcache-concurrent-copies.md)
- [A closed connection to a live LMCache server leaks pages](lmcache-connection-reset.md)
- [An LMCache server that restarts between two heartbeats ends all caching](lmcache-fast-restart.md)
- [A forced clear of LMCache commits wrong state](lmcache-forced-clear.md)
- [LMCache could add another L2 adapter after the check](lmcache-later-adapter.md)
- [A request id is parsed as a lease renewal](lmcache-lease-request-id.md)
- [After an abort and a purge, LMCache stops storing](lmcache-locked-chunks.md)
- [An engine waits for answers that its LMCache server has lost](lmcache-lost-answers.md)
- [An engine loses pages when its LMCache server dies](lmcache-lost-pages.md)
- [An LMCache engine with `kv_producer` loads](lmcache-producer-loads.md)
- [An abort directly before an engine's stop left chunks locked](lmcache-release-at-shutdown.md)
- [Equal request ids store state under another prompt's keys](lmcache-request-ids.md)
- [One LMCache test could make all later ones time out](lmcache-tests-deadlock-zeromq.md)
- [LMCache publishes the chunks of a failed inline store](lmcache-unwritten-chunks.md)
- [An engine's death left a wrong chunk in LMCache's shared memory](lmcache-writer-death.md)
- [A failed LMCache load zeroes another request's pages](lmcache-zeroed-shared-pages.md)
- [The test of batched lookups overloaded its nodes](lookup-test-overloads-nodes.md)
- [The manual overstated the refusal of state from a running purge](manual-on-running-purges.md)
- [A restore into 2 million segments was late](many-segments-late-restore.md)
- [A call on a stale ring reports moved blocks as `not_found`](miss-on-stale-ring.md)
- [Readers do not ask a node that drains over a slow link](misses-during-slow-drain.md)
- [FP8 layers beside 16-bit layers stored wrong state](mixed-kv-dtypes.md)
- [Hits after a purge while the member timeout changes](mixed-member-timeouts.md)
- [A node committed moved blocks after its wall clock had ended its lease](move-after-wall-clock-limit.md)
- [A block moved after the end of its sender's lease](move-checker-ignores-drift.md)
- [A block that moved between its probe and its get was `not_found`](moved-between-probe-and-get.md)
- [Resizes lose blocks after a change of the run length](moves-after-run-length-change.md)
- [A drain lost its blocks beside stalled writes](moves-beside-unfinished-writes.md)
- [Moves made blocks expire early](moves-inflate-ages.md)
- [`MultiConnector` ends the server, or fails requests](multi-connector.md)
- [A client that started after a join misses blocks that wait for their copy](new-client-misses-deferred-copies.md)
- [A node without a lease had no substitute](no-substitute-without-lease.md)
- [`test_node_failure_during_load_is_recomputed` fails on a real engine](node-failure-test.md)
- [A node without a ring kept other nodes' breakers open](node-without-ring.md)
- [One request's overflow stores NaN under a shared prefix](non-finite-state.md)
- [Blocks on substitutes were `not_found` after an outage of the store](not-found-after-lease-gap.md)
- [A note beside a passphrase was a secret](note-beside-passphrase.md)
- [`max_offload_tokens` ends an engine with Mamba layers](offload-limit.md)
- [A node that could not connect to the members reported ready](one-way-tls-mismatch.md)
- [Online quantization escaped the float16 rule](online-quantization-float16.md)
- [OpenMP ran fewer threads than the identity named](openmp-team-size.md)
- [An outage of etcd directly after a join](outage-after-join.md)
- [An overload of 5 s stopped all hits](overload-collapse.md)
- [A node's own age report expired a put in progress](own-report-expires-put.md)
- [A delayed probe expires a block that was stored again](probe-expires-rewritten-block.md)
- [A proxy that checks `/health` closed the standby connections](proxy-health-check.md)
- [A purge counted moved blocks twice](purge-counts-copies.md)
- [A purge counts a block on its owner and on its substitute](purge-counts-substitute-after-drain.md)
- [Restarted nodes refused current state for a former member's purge delay](purge-delay-never-expires.md)
- [A running purge delayed a node's exit](purge-delays-stop.md)
- [A purge failed during a rolling upgrade](purge-fails-in-upgrade.md)
- [A purge succeeded on the ring of one misconfigured seed](purge-on-second-ring.md)
- [A repeated flag narrowed a purge](purge-repeated-flag.md)
- [A purge ran twice, or printed that no block matched](purge-runs-twice.md)
- [A large purge stopped the node](purge-stalls-node.md)
- [Purged bytes stayed on a node that was cut off from the store](purged-bytes-on-fenced-node.md)
- [An engine stores purged state again](purged-state-in-engines.md)
- [A node that was rolled back to 0.2.0 took purged state](purged-state-on-rolled-back-node.md)
- [Concurrent purges failed behind heartbeats](purges-starved.md)
- [Small faults of the Python API](python-api-edges.md)
- [Two scans in the client were quadratic](quadratic-client-scans.md)
- [Quantized activations hide NaN from the check of each store](quantized-activations-hide-nan.md)
- [A start's read lease refuses a nonblocking writer](read-lease-refuses-writer.md)
- [Joiners of a large scale-up were ready without their blocks](ready-before-fill.md)
- [Slow recovery when many nodes resume with full CPUs](recovery-with-full-cpus.md)
- [A renamed file was refused, and a recreated one trusted](recreated-files.md)
- [A forked child and a pickle resolved relative paths again](relative-paths.md)
- [A remount stopped an engine's start](remount-stops-start.md)
- [A replaced etcd member had no standby connection](replaced-etcd-member.md)
- [A request reads the state of a replaced LoRA adapter](replaced-lora-adapter.md)
- [A replaced model version kept its successor out](replaced-version-kept.md)
- [Copies of background stores stayed resident](resident-background-copies.md)
- [A rolling restart beside expired certificates loses blocks](restart-beside-expired-certificates.md)
- [No node served after a restore from before a rotation](restore-before-rotation.md)
- [Hits after a purge, from a node with a longer member timeout that joined after a snapshot](restore-with-mixed-timeouts.md)
- [The host cache's test of a resumed writer failed now and then](resumed-writer-test.md)
- [NaN in a reused page enters another request's state](reused-page-nan.md)
- [A rolling restart fired the ring alert](ring-alert.md)
- [In a ring of two, a node without outbound connections makes the other leave](ring-of-two-without-outbound-connections.md)
- [Clusters with different secrets formed one ring](ring-with-two-secrets.md)
- [A ring's buffer was written after `close()`](ring-write-after-close.md)
- [A change of the run length started new maximum ages](run-length-change-reset-ages.md)
- [A reader on the node's host waited for its tenant's share of the link](same-host-reader.md)
- [A miss inside a run hid a node's failure](scan-hides-failures.md)
- [A connection to a second etcd counted as proof against a restore](second-etcd-as-proof.md)
- [A model version in use was evicted as abandoned](second-version-evicted.md)
- [`status` found no member in a serving cluster](seed-name-without-ring.md)
- [A separate quantization file was not bound to vLLM's identity](separate-quantization-file.md)
- [SGLang exports no client metrics](sglang-client-metrics.md)
- [An empty `lora_id` gets the page keys of a LoRA adapter](sglang-empty-lora-id.md)
- [A streaming session ends an SGLang server](sglang-streaming-session.md)
- [An added attribute shadowed a parameter unnoticed](shadowed-parameter.md)
- [The unit kept a removed secret, and the samples showed tenant names](shipped-deployment.md)
- [A start that waited for a file's writer ignored SIGTERM](signal-during-wait-for-writer.md)
- [A silent connection was never replaced](silent-connection.md)
- [A queue on a client's link looked like an overload](slow-client-link-as-overload.md)
- [A slow disk on etcd's leader fenced every node](slow-etcd-leader.md)
- [One late node delayed every store by 400 ms](slow-peer-delays-stores.md)
- [A joiner expired young blocks because of a retained age report](stale-report-on-joiner.md)
- [A new client took a stale ring from a seed without a lease](stale-ring-from-seed.md)
- [Three gaps in the standby connections to etcd](standby-connections-behind-proxy.md)
- [A partition during a check of the standby connections cost healthy nodes their blocks](standby-connections-in-backoff.md)
- [State from a resize was refused after an earlier purge](state-after-many-ring-changes.md)
- [Nodes of the previous release accepted state from during a purge](state-during-purge-on-old-nodes.md)
- [State from a node on promises outlived a purge](state-during-purge-on-promises.md)
- [State that was loaded during a purge was stored again](state-loaded-during-purge.md)
- [State from after a complete purge was refused](state-refused-after-complete-purge.md)
- [A stop of all members just after a joiner's start moved no block](stop-before-registration.md)
- [A stopped reader keeps evicted blocks allocated](stopped-reader-pages.md)
- [A streamed block outlived its maximum age](stream-max-age.md)
- [No fallback to a distant substitute after an outage of the store](substitute-beyond-fallback.md)
- [One tenant took all reservations](tenant-reservations.md)
- [A tenant's sent bytes stayed zero](tenant-sent-bytes.md)
- [A test missed its proxy's event](test-missed-a-proxy-event.md)
- [Five tests failed on a busy machine](tests-on-busy-machines.md)
- [Python tests raced with SIGSTOP](tests-race-with-sigstop.md)
- [Handles and rings kept a closed client's threads](threads-after-close.md)
- [With TLS, a killed node was reported as `tls_failed`](tls-failed-after-kill.md)
- [A node with other TLS settings was ready](tls-mismatch-reports-ready.md)
- [A function attribute carried state outside the identity](transformers-callable-state.md)
- [A change that another thread reverted during a prefill caused wrong hits](transformers-concurrent-change.md)
- [A decorated patch keeps a transformers model's identity](transformers-decorated-patch.md)
- [transformers models that compute differently share an identity](transformers-hidden-weights.md)
- [A changed transformers model keeps its identity](transformers-identity.md)
- [A NumPy attribute was outside the identity](transformers-numpy-attribute.md)
- [Code that is replaced in place keeps a transformers model's identity](transformers-replaced-code.md)
- [`save_pretrained` disabled a `PrefixCache`](transformers-saved-model.md)
- [A hit's logits depended on the writer's thread count](transformers-thread-count.md)
- [The scenario `trickle` sometimes had no block on its node](trickle-without-a-block.md)
- [A write outside the sample keeps the identity](uncounted-weight-writes.md)
- [A full link was shared by connection](unequal-link-share.md)
- [Unfinished writes fill a tenant's quota](unfinished-writes-fill-quota.md)
- [Blocks missed while their owner could not pull them](unpulled-blocks-miss.md)
- [An unreachable node was ready and lost its share](unreachable-joiner.md)
- [A vanished client kept its connection for 15 minutes](vanished-client.md)
- [An idle node rejected all requests under a shifted wall clock](wall-clock-offset.md)
- [A client that started during the drain of the largest node missed its blocks](weighted-drain-new-client.md)
- [vLLM 0.33 does not start with the direct connector](window-hook-old-release.md)
- [A request waits one timeout for each stored window](window-load-timeouts.md)
- [A stored window lacks its first page](window-page-not-stored.md)
- [Incoming writes made a node refuse reads](writes-throttle-reads.md)
- [A breaker closed on a slow link, because its client had nothing to compare it with](breaker-closes-without-a-baseline.md)
- [Link trials cost a very slow node its epoch](trials-delay-heartbeats.md)
- [A huge page let the host cache exceed its size](host-cache-huge-page-size.md)
- [A new staged transfer stalled all running ones](staged-transfers-stall.md)
- [A cut store's prefix was a ninth of what the link carried](holes-in-cut-stores.md)
- [A mutation was missed by chance](mutation-missed-by-chance.md)
- [A node with a full link announced no wait](routes-hide-a-full-link.md)
- [A substitute evicted first the copies that all clients read there](substitute-evicts-used-copies.md)
- [A test's nodes joined another coordinator](coordinator-port-reused.md)
- [An audit request ends a vLLM engine](audit-request-ends-engine.md)
- [A background store of millions of segments never ended its copy](background-store-never-copied.md)
- [Blocks that were committed during a stall were never written](blocks-of-a-stall-never-written.md)
- [Writes failed on Btrfs once the file had wrapped](btrfs-writes-failed-after-a-wrap.md)
- [A burst of long calls ends late (open)](burst-of-calls-ends-late.md)
- [`check-model` rejects valid settings](check-model-settings.md)
- [Inputs within the limits panicked the client](client-panics.md)
- [A bad frame from any sender kept an unreachable member in the ring](bad-frame-hides-unreachable-member.md)
- [A proxy that reset each connection hid an unreachable member](closed-connection-passes-address-check.md)
- [Commands and the chart reported what was not so](commands-confirm-too-much.md)
- [A node at its connection limit refused its peers' address checks](connection-limit-refused-address-checks.md)
- [Damaged payload from a replica failed a restore](damaged-replica-failed-a-restore.md)
- [A dead oldest member stopped all joins](dead-oldest-member-stops-joins.md)
- [An adapter that is turned off still changes its engine](disabled-adapter-changes-engine.md)
- [A disk quota refused large blocks after small ones](disk-quota-refuses-larger-blocks.md)
- [A drain evicted the blocks that it had just moved](drain-evicts-its-own-moved-blocks.md)
- [A drain logged success after it had lost blocks on disk](drain-log-hides-lost-records.md)
- [A draining node refused reads that fitted its link](drain-refuses-reads-that-fit.md)
- [One drive's fault lost the blocks of healthy drives in a move](drive-fault-declines-moves.md)
- [Blocks that were never written used up the first fill](dropped-blocks-use-up-the-first-fill.md)
- [A move to a node that had the block dropped its uses](duplicate-move-drops-uses.md)
- [Duplicates made a receiver decline blocks that fit its disk quota](duplicates-fill-the-disk-quota.md)
- [Nodes with an etcd user did not reconnect, or join through the gRPC proxy](etcd-authentication.md)
- [The interpreter aborted at exit while a call ran Python code](exit-during-python-code.md)
- [A node dropped its blocks when its heartbeats became slow](first-slow-heartbeat.md)
- [An engine with a fitted context length shares state with other RoPE factors](fitted-context-length.md)
- [The first wrap of a file dropped a preload that was in use](first-wrap-drops-used-records.md)
- [A child that was forked during a name lookup never resolved a name](fork-during-name-lookup.md)
- [The engine hangs between two segments of a load](hang-between-segments.md)
- [A hit within a window chunk reads zeros](hit-within-window-chunk.md)
- [Copies from the host cache ignored the chain's order, and blocked other calls](host-cache-copies-out-of-order.md)
- [The identity omits settings that change the state](identity-omits-settings.md)
- [The identity omits the normalization of images](image-normalization.md)
- [A returning node deleted imported blocks without offering them](imported-records-deleted.md)
- [A node that joined between two restores served after a purge](join-between-two-restores.md)
- [New nodes that could not reach the members expelled them](joiners-expel-members.md)
- [A call whose threads ran late lost its hits and commits](late-call-lost-its-results.md)
- [The C library consumed the messages of an application's socket](library-read-a-foreign-descriptor.md)
- [A malformed `max_load_tokens` ends the engine](malformed-load-limit.md)
- [A kept block was `not_found` during a join](not-found-during-a-join.md)
- [A block was `not_found` during its write, and a hit afterwards](not-found-during-a-write.md)
- [One drive's fault or a changed order cost the blocks of other drives](one-drive-lost-the-other-drives-blocks.md)
- [One failed, hung or nearly full drive prevented a node's start](one-drive-prevented-the-start.md)
- [A loaded LoRA adapter follows a write to its file](overwritten-lora-file.md)
- [150 purges on 48 nodes filled the coordinator for good](purges-fill-coordinator.md)
- [A joiner that could not reach its own address stayed unready](readiness-needs-hairpin.md)
- [Nodes and clients gave up reads that had time](reads-given-up-at-the-limits.md)
- [A receiver confirmed blocks that it never wrote](receipt-before-write.md)
- [A refused vLLM engine does not start, or starts with invalid settings](refused-engine-start.md)
- [A reload applied the old configuration file](relative-config-reloaded-the-old-file.md)
- [A repeated request id ends a vLLM engine](repeated-request-id.md)
- [A descendant with the process id of a client's creator hung](reused-process-id.md)
- [A rolling restart lost blocks although each node kept its disk](rolling-restart-evicts-sole-copies.md)
- [Two engines share one host buffer](shared-host-buffer.md)
- [A node with a shorter member timeout got no promises in time](short-member-timeout-gets-no-promises.md)
- [One slow read made an idle node refuse restores](slow-read-outlasts-idle-time.md)
- [A slow etcd prevented removals and purges](slow-store-prevents-removals.md)
- [A new process never connected to a slow store](slow-store-refuses-new-nodes.md)
- [The first node that got etcd back emptied the cache](staggered-end-of-an-outage.md)
- [A node deleted another program's file](start-deleted-a-foreign-file.md)
- [State times ignored the offset between two clocks](state-time-clock-offset.md)
- [`--old-nodes-stopped` covered later losses and other tenants](statement-outlives-its-ring.md)
- [A store evicted its own blocks before their write](store-evicts-its-unwritten-blocks.md)
- [Stores during a rolling restart evicted sole copies](stores-after-moves-evict-sole-copies.md)
- [One stream took all slots of a small ring](stream-took-all-slots.md)
- [A temporary fault during a restart lost the disk](temporary-fault-lost-the-disk.md)
- [A vote prevented promises for the rest of an epoch](vote-outlives-silence.md)
- [A waiting purge empties the engine's own cache](waiting-purge-evicts-state.md)
- [A rank stores state from another rank's new weights](weight-update-of-another-rank.md)
- [A program that blocks all signals was killed by an interrupted copy](blocked-fault-ends-the-process.md)
- [Committed blocks were dropped before their write](committed-blocks-never-written.md)
- [A long store or conversation kept the wrong blocks of its quota](conversation-evicts-its-prefix.md)
- [Frequent store errors kept a crashed member lost](crashed-member-lost-between-store-errors.md)
- [A drain lost its blocks in an outage of the store, or beside a member without it](drain-beside-old-rings.md)
- [A drain kept a slow receiver beside an idle one](drain-keeps-slow-receiver.md)
- [Progress exchanges sustained a lack of CPU time](exchanges-sustain-overload.md)
- [Forecasts refused reads that fitted, and missed real overloads](forecast-refused-reads-that-fit.md)
- [A get waited for the probes of hosts that were cut off](get-among-cut-off-hosts.md)
- [Half of the ring dropped its blocks after a short outage](half-of-the-ring-after-a-short-outage.md)
- [Jitter throttled a link that was mostly idle](jitter-throttled-links.md)
- [An outage directly after a registration ends the joiner's epoch](joiner-in-an-outage-after-its-registration.md)
- [One late reply cost a cut call most of its prefix](late-reply-inflates-the-window.md)
- [One member that could not exchange blocks with a joiner stopped all joins](one-member-stops-joins.md)
- [A client blamed nodes for a pause or a delay of its own link](own-link-pause-stalls-nodes.md)
- [A preempted copy delayed its call](preempted-copy.md)
- [The first call after a drop of the link's rate kept a fifth](prefix-after-a-rate-drop.md)
- [A node dropped its blocks when its remover stopped in an outage](remover-stops-in-an-outage.md)
- [One stall of the machine ended the search of `links`](search-ends-at-stall.md)
- [A second SIGTERM lost the disk](second-signal-lost-the-disk.md)
- [A client that only stores waited two deadlines on a paused node](store-waits-on-paused-node.md)
- [Unfinished small writes refused a large block](unfinished-writes-blocked-compaction.md)
- [An upgrade with reordered drives took them out of use](upgrade-with-reordered-drives.md)
- [Two changed weights cancelled in the guard's checksum](weight-checksums-cancel.md)
- [A call with a long timeout yielded too late, or for too long](yielding-by-a-rate-estimate.md)
- [A waiting purge of another tenant made a drain lose blocks](drain-beside-a-waiting-purge.md)
- [A drain sent open offers twice over its own full link](drain-duplicates-offers-on-its-own-link.md)
- [A drain in a ring of two ended the epoch of the other node](drain-ends-member-on-promises.md)
- [A joiner that most members could not reach became ready without its share](joiner-that-most-members-cannot-reach.md)
- [A late drive lost its blocks in three cases](late-drive-lost-its-blocks.md)
- [After one overload, bursts that fit keep being refused](overload-state-sustains-itself.md)
- [A drain relied on its receipts from an outage](receipts-from-an-outage-stay-final.md)
- [A second joiner stays unready beside a member that fails for both (open)](second-joiner-beside-a-failing-member.md)
- [One store above the memory or the quota loses committed blocks of its prefix](store-loses-its-committed-prefix.md)
- [Two nodes that drain in one outage refuse the stores of their shared runs (open)](two-drains-in-an-outage-refuse-stores.md)
- [An upgrade with swapped flags and a late or replaced drive kept a healthy drive out of use](upgrade-left-unverified-records.md)
- [One get with a long timeout hid an overload](long-get-hid-an-overload.md)
- [A host's own full link made a mostly idle node cut other hosts' reads](slow-host-overloaded-its-node.md)
