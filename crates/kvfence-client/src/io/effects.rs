//! Carries out the state machine's actions outside its lock.

use std::sync::{Arc, Condvar, Once};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use kvfence_core::ring::{MemberState, Ring};
use kvfence_host_cache::{CacheKey, HostCache};
use kvfence_net::ClientSecurity;
use kvfence_net::clock::read_clock;
use tokio::sync::Notify;

use super::cached::{check_copies, update_tenants};
use super::call_context::CallContext;
use super::commands::CommandQueue;
use super::connection::ConnectionTask;
use super::copy_queue::CopyQueue;
use super::deadlines::Deadlines;
use super::deadlines::END_TIMEOUT;
use super::events::{EventSink, Followup};
use super::progress_file::ProgressFile;
use crate::admin::request_ring;
use crate::config::ClientConfig;
use crate::metrics::Metrics;
use crate::outcome::Reason;
use crate::runtime::Runtime;
use crate::state::{Action, ConnectionId, LazyOutcome, Notice, Owners, ProgressReport, Settings};
use crate::sync::Mutex;

/// All clients of a host hear of a removal together, and each then scans the host cache. A random delay spreads that.
const MAX_DEMOTION_DELAY: Duration = Duration::from_secs(4);
/// Longer timeouts are cut to this, so that deadline arithmetic cannot overflow.
pub(super) const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

/// An action with the handles that it needs outside the lock. Effects of different threads run in any order.
pub(super) enum Effect {
    WakeConnection(Arc<CommandQueue>),
    WakeTimer,
    Connect {
        id: ConnectionId,
        address: Arc<str>,
        thread_index: usize,
        commands: Arc<CommandQueue>,
    },
    RevokeAccess(Arc<CallContext>),
    /// With the previous ring.
    ReplaceRing(Arc<Ring>),
    Followup(Followup),
    ReportPanic,
    Other(Action, Option<Arc<CallContext>>),
}

/// What callers can read without the state machine's lock.
#[derive(Default)]
struct Published {
    ring: Arc<Ring>,
    is_closed: bool,
}

/// The parts of a client that need no lock on the state machine.
pub(super) struct Resources {
    seeds: Vec<String>,
    stall_timeout: Duration,
    pub(super) security: Arc<ClientSecurity>,
    pub(super) runtime: Runtime,
    pub(super) cache: Option<Arc<HostCache>>,
    copies: Arc<CopyQueue>,
    pub(super) metrics: Metrics,
    pub(super) deadlines: Deadlines,
    pub(super) timer_changed: Notify,
    /// For fallback outcomes.
    pub(super) owners: ArcSwap<Owners>,
    published: Mutex<Published>,
    ring_changed: Condvar,
    progress_file: ProgressFile,
    progress_warning: Once,
}

impl Resources {
    pub(super) fn new(config: &ClientConfig, runtime: Runtime) -> Self {
        let cache = config.resolve_host_cache().unwrap_or_else(|error| {
            runtime.logger.log(move || tracing::error!(%error, "the host cache is off"));
            None
        });
        let security = config.to_security();
        let cache = cache.map(|settings| {
            let cache = HostCache::open(settings, &config.cluster_name, None);
            update_tenants(&cache, &security);
            cache
        });
        Self {
            seeds: config.seeds.clone(),
            stall_timeout: config.stall_timeout.min(MAX_TIMEOUT),
            security: Arc::new(security),
            copies: CopyQueue::new(runtime.workers.clone()),
            runtime,
            metrics: Metrics::new(cache.clone()),
            cache,
            deadlines: Deadlines::default(),
            timer_changed: Notify::new(),
            owners: ArcSwap::default(),
            published: Mutex::default(),
            ring_changed: Condvar::new(),
            progress_file: ProgressFile::new(),
            progress_warning: Once::new(),
        }
    }

    pub(super) fn create_settings(&self, config: &ClientConfig) -> Settings {
        Settings {
            seed_count: config.seeds.len(),
            thread_count: self.runtime.workers.thread_count(),
            connections_per_node: config.connections_per_node,
            stall_timeout: self.stall_timeout,
            has_host_cache: self.cache.is_some(),
            credential_version: self.security.get_token_version(),
            random_seed: super::generate_random_id(),
            reports: crate::state::ReportSettings {
                host_name: rustix::system::uname().nodename().to_string_lossy().into_owned(),
                is_caller_counting_tokens: config.reports_served_tokens,
            },
        }
    }

    pub(super) fn get_ring(&self) -> Arc<Ring> {
        self.published.lock().ring.clone()
    }

    /// Returns the previous ring.
    pub(super) fn replace_ring(&self, ring: Arc<Ring>) -> Arc<Ring> {
        std::mem::replace(&mut self.published.lock().ring, ring)
    }

    pub(super) fn wait_for_ring(&self, timeout: Duration) -> bool {
        let is_waiting =
            |published: &mut Published| !published.is_closed && published.ring.members.is_empty();
        !self.published.wait_while(&self.ring_changed, timeout, is_waiting).ring.members.is_empty()
    }

    /// Ends every present and later `wait_for_ring`.
    pub(super) fn close(&self) {
        self.published.lock().is_closed = true;
        self.ring_changed.notify_all();
    }

    /// Records `outcome`, unless the call already has one.
    pub(super) fn set_outcome(&self, context: &CallContext, outcome: LazyOutcome) {
        if context.outcome.set(Arc::new(outcome)).is_ok() {
            context.end_times.outcome_time.record();
            self.metrics.count_call(
                context.outcome.wait(),
                context.started_at.elapsed(),
                self.runtime.maintenance(),
            );
        }
    }

    fn revoke_access(&self, context: &Arc<CallContext>) {
        if !context.memory.access.revoke() {
            // A copy is running, and its thread may be preempted.
            self.deadlines.insert(Instant::now() + END_TIMEOUT, context.clone());
        }
        context.stored_copies.close();
        self.deadlines.remove(context);
    }

    pub(super) fn run_effect(self: &Arc<Self>, effect: Effect, sink: &impl EventSink) {
        let Self { runtime, cache, security, .. } = &**self;
        match effect {
            Effect::WakeConnection(commands) => commands.wake(),
            Effect::WakeTimer => self.timer_changed.notify_one(),
            Effect::Connect { id, address, thread_index, commands } => {
                let task = ConnectionTask::new(sink.clone(), id, self.stall_timeout).run(
                    address,
                    security.clone(),
                    cache.clone(),
                    commands,
                );
                runtime.workers.get_handle(thread_index).spawn(task);
            }
            Effect::RevokeAccess(context) => self.revoke_access(&context),
            Effect::ReportPanic => runtime.logger.log(|| {
                tracing::error!("the client's state machine panicked; its calls failed and it reconnects")
            }),
            Effect::ReplaceRing(previous_ring) => {
                self.report_notice(Notice::RingChanged);
                let (Some(cache), ring) = (cache.clone(), self.get_ring()) else { return };
                runtime.maintenance().spawn(async move {
                    let epochs = previous_ring.members.iter().map(|member| member.epoch);
                    let removed_epochs: Vec<_> = epochs.filter(|epoch| !ring.contains_epoch(epoch)).collect();
                    if !removed_epochs.is_empty() {
                        tokio::time::sleep(MAX_DEMOTION_DELAY.mul_f64(rand::random())).await;
                        cache.demote_copies(&removed_epochs);
                    }
                });
            }
            Effect::Followup(followup) => followup(),
            Effect::Other(Action::CheckCached { call, blocks }, Some(context)) => {
                let cache = cache.clone().expect("only a client with a host cache checks it");
                runtime.workers.spawn(check_copies(sink.clone(), cache, call, context, blocks));
            }
            Effect::Other(Action::ReadCached { call, evidence, blocks }, Some(context)) => {
                let cache = cache.as_ref().expect("only a client with a host cache reads it");
                self.copies.add_blocks(sink, cache, (call, context), evidence, blocks);
            }
            Effect::Other(Action::ConfirmCached { namespace, epoch, sent_at, answers }, _) => {
                let cache = cache.clone().expect("only a client with a host cache rechecks it");
                runtime.maintenance().spawn(async move {
                    for (key, commit) in &answers {
                        cache.confirm(
                            CacheKey { namespace: &namespace, key, epoch },
                            commit.as_ref(),
                            sent_at,
                        );
                    }
                });
            }
            Effect::Other(Action::FetchRing { attempt_id, seed_index, timeout }, _) => {
                runtime.control().spawn(self.clone().fetch_ring(
                    sink.clone(),
                    attempt_id,
                    seed_index,
                    timeout,
                ));
            }
            Effect::Other(Action::ShareProgress { report, needs_answer }, _) => {
                let (resources, sink) = (self.clone(), sink.clone());
                runtime.control().spawn(async move {
                    let reports = resources.exchange_reports(report);
                    if needs_answer {
                        sink.post(move |state, now| state.handle_peer_progress(now, &reports));
                    }
                });
            }
            Effect::Other(Action::Notify(notice), _) => self.report_notice(notice),
            Effect::Other(..) => {}
        }
    }

    async fn fetch_ring(
        self: Arc<Self>,
        sink: impl EventSink,
        attempt_id: u64,
        seed_index: usize,
        timeout: Duration,
    ) {
        let seed = &self.seeds[seed_index];
        if let Ok(answer) = tokio::time::timeout(timeout, request_ring(seed, &self.security)).await {
            let answer = answer.map_err(|error| (Reason::from(&error), format!("{seed}: {error}")));
            sink.post(move |state, now| state.handle_seed_answer(now, attempt_id, answer));
        }
    }

    /// Without the file, the client has no peers.
    fn exchange_reports(&self, report: ProgressReport) -> Vec<(u64, ProgressReport)> {
        let generation = self.get_ring().version.generation;
        self.progress_file.exchange_reports(report, generation, read_clock()).unwrap_or_else(|error| {
            self.progress_warning.call_once(|| {
                let path = self.progress_file.path.clone();
                self.runtime.logger.log(move || {
                    tracing::warn!(?path, %error, "cannot use the progress file; the shards of an engine may advance unequally");
                });
            });
            Vec::new()
        })
    }

    fn report_notice(&self, notice: Notice) {
        self.metrics.count_notice(&notice);
        let logger = &self.runtime.logger;
        match notice {
            Notice::RingChanged => self.ring_changed.notify_all(),
            Notice::RingUnconfirmed { reason, detail } => {
                let (seeds, detail) = (self.seeds.clone(), detail.unwrap_or_else(|| "no node with a lease answered".into()));
                logger.log(move || tracing::warn!(?seeds, %reason, ?detail, "cannot reach the cluster; calls miss until a node answers"));
            }
            Notice::RingConfirmed => logger.log(|| tracing::info!("the cluster is reachable again")),
            // A node that has drained exits before an idle client has the ring without it.
            Notice::BreakerOpened { member, reason } if member.state == MemberState::Standby => logger.log(move || {
                tracing::info!(node = ?member.name, address = ?member.address, %reason, "node is unavailable while it leaves or joins");
            }),
            Notice::BreakerOpened { member, reason } => logger.log(move || {
                tracing::warn!(node = ?member.name, address = ?member.address, %reason, "node is unavailable");
            }),
            Notice::BreakerClosed(member) => {
                logger.log(move || tracing::info!(node = ?member.name, "node is available again"));
            }
            Notice::ConnectionFailed(_) => {}
        }
    }
}
