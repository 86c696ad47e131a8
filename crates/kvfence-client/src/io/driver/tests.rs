//! Calls end in time whatever the other threads of the client do.

use std::net::TcpListener;
use std::sync::mpsc;

use super::*;
use crate::io::end_times::Lateness;
use crate::io::events::create_event;
use crate::outcome::Status;
use crate::state::LazyOutcome;

const TIMEOUT: Duration = Duration::from_millis(100);
const TOLERANCE: Duration = Duration::from_millis(50);
const LONG_TIMEOUT: Duration = Duration::from_secs(20);

/// A driver whose seed never answers, so that no call completes.
struct Fixture {
    driver: Driver,
    _silent_seed: TcpListener,
}

impl Fixture {
    fn new() -> Self {
        let silent_seed = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut config = ClientConfig::new([silent_seed.local_addr().unwrap().to_string()]);
        config.host_cache_bytes = Some(0);
        Self { driver: Driver::start(config, Runtime::new(Some(1)).unwrap()), _silent_seed: silent_seed }
    }

    /// Returns the call, and a channel that gets the time of its end as an awaiting task would.
    fn start_call(
        &self,
        operation: Operation,
        timeout: Duration,
    ) -> (Arc<CallContext>, mpsc::Receiver<Instant>) {
        let identity = crate::Identity::builder("acme", "v1", "fp8").block_tokens(1).build().unwrap();
        let (keys, memory) = (identity.derive_keys(&[1, 2]).unwrap(), CallerMemory::create_empty());
        let context = self.driver.start_call(
            operation,
            &keys,
            memory,
            timeout.into(),
            LookupMode::default(),
            Instant::now(),
        );
        let (sender, receiver) = mpsc::channel();
        context.memory.access.on_release(move || _ = sender.send(Instant::now()));
        (context, receiver)
    }

    #[track_caller]
    fn assert_call_meets_deadline(&self, operation: Operation) -> Vec<(Status, Reason)> {
        let (context, end) = self.start_call(operation, TIMEOUT);
        let ended_at = end.recv_timeout(LONG_TIMEOUT).unwrap();
        assert!((context.deadline..context.deadline + TOLERANCE).contains(&ended_at));
        list_results(context.get_outcome().unwrap())
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        self.driver.close();
    }
}

fn list_results(outcome: &LazyOutcome) -> Vec<(Status, Reason)> {
    outcome.blocks.iter().map(|block| (block.status, block.reason)).collect()
}

#[test]
fn calls_end_in_time_while_another_thread_holds_the_lock() {
    let fixture = Fixture::new();
    let _dispatcher = fixture.driver.shared.dispatcher.lock();
    assert_eq!(
        fixture.assert_call_meets_deadline(Operation::Store),
        [(Status::Unknown, Reason::Deadline); 2]
    );
    assert_eq!(
        fixture.assert_call_meets_deadline(Operation::Restore),
        [(Status::Timeout, Reason::Deadline), (Status::Skipped, Reason::BehindHole)]
    );
    let (context, _) = fixture.start_call(Operation::Restore, LONG_TIMEOUT);
    assert_eq!(fixture.driver.end_call(&context, Reason::Cancelled).blocks[0].reason, Reason::Cancelled);
    assert!(context.started_at.elapsed() < TOLERANCE);
    assert!(context.memory.access.acquire().is_none());
}

#[test]
fn blocked_event_of_another_call_delays_no_deadline() {
    let fixture = Fixture::new();
    let (_unblock, blocked) = mpsc::channel::<()>();
    fixture.driver.queue(create_event(move |_, _| _ = blocked.recv_timeout(LONG_TIMEOUT)));
    fixture.assert_call_meets_deadline(Operation::Lookup);
}

#[test]
fn calls_end_in_time_and_are_counted_while_a_reader_holds_the_metrics() {
    let fixture = Fixture::new();
    let metrics = fixture.driver.get_metrics();
    let totals = metrics.lock_totals();
    fixture.assert_call_meets_deadline(Operation::Restore);
    drop(totals);
    let mut registry = Default::default();
    prometheus_client::registry::Registry::register_collector(&mut registry, Box::new(metrics.clone()));
    let series = crate::metrics::list_series(&registry);
    let name = r#"kvfence_client_blocks_total{operation="restore",status="skipped",reason="behind_hole"}"#;
    assert_eq!(series.get(name), Some(&1), "{series:?}");
}

#[cfg(target_arch = "x86_64")]
#[test]
fn stopped_copy_delays_no_call() {
    kvfence_net::revocable::enable_interruptions();
    let fixture = Fixture::new();
    let (context, end) = fixture.start_call(Operation::Store, TIMEOUT);
    let copy = context.memory.access.acquire().unwrap();
    assert!(end.recv_timeout(LONG_TIMEOUT).unwrap() < context.deadline + TOLERANCE);
    assert!(copy.permit.is_revoked());

    // The state machine ends this call long before its deadline.
    let (context, end) = fixture.start_call(Operation::Restore, 2 * LONG_TIMEOUT);
    let _copy = context.memory.access.acquire().unwrap();
    fixture.driver.post(|state, now| state.handle_close(now));
    end.recv_timeout(LONG_TIMEOUT).unwrap();
}

#[cfg(target_arch = "x86_64")]
#[test]
fn cancellation_of_all_calls_interrupts_a_stopped_copy() {
    kvfence_net::revocable::enable_interruptions();
    let fixture = Fixture::new();
    let (context, _) = fixture.start_call(Operation::Restore, LONG_TIMEOUT);
    let copy = context.memory.access.acquire().unwrap();
    fixture.driver.cancel_calls_and_close();
    assert!(copy.permit.is_revoked() && context.memory.access.is_released());
}

#[test]
fn uninterruptible_copy_delays_only_its_own_call() {
    let fixture = Fixture::new();
    let (context, end) = fixture.start_call(Operation::Restore, TIMEOUT);
    let copy = context.memory.access.acquire_uninterruptible().unwrap();
    fixture.assert_call_meets_deadline(Operation::Restore);
    assert!(context.get_outcome().is_none() && end.try_recv().is_err());
    drop(copy);
    end.recv_timeout(LONG_TIMEOUT).unwrap();
    assert!(context.get_outcome().is_some() && context.memory.access.acquire().is_none());
}

#[test]
fn late_call_names_the_step_that_delayed_it() {
    let fixture = Fixture::new();
    let calls = [(); 3].map(|()| fixture.start_call(Operation::Restore, TIMEOUT));
    let [(copied, _), (awaited, _), (polled, _)] = &calls;
    let copy = copied.memory.access.acquire_uninterruptible().unwrap();
    std::thread::sleep(3 * TIMEOUT);
    drop(copy);
    calls.iter().for_each(|(_, end)| _ = end.recv_timeout(LONG_TIMEOUT).unwrap());
    let find_late_steps = |context: &CallContext, waiting_since| {
        let Lateness { outcome, release, delivery } = context.take_lateness(waiting_since)?;
        Some([outcome, release, delivery].map(|time| time > TOLERANCE))
    };
    assert_eq!(find_late_steps(copied, Instant::now()), Some([false, true, true]));
    assert_eq!(find_late_steps(copied, Instant::now()), None);
    assert_eq!(find_late_steps(awaited, awaited.started_at), Some([false, false, true]));
    assert_eq!(find_late_steps(polled, Instant::now()), None);
}

#[test]
fn cancellation_of_all_calls_waits_for_the_copy_of_a_running_or_ended_call() {
    for has_ended in [false, true] {
        let fixture = Fixture::new();
        let (context, _) = fixture.start_call(Operation::Restore, LONG_TIMEOUT);
        let copy = context.memory.access.acquire_uninterruptible().unwrap();
        if has_ended {
            fixture.driver.force_end(&context, Reason::Deadline);
        }
        std::thread::scope(|scope| {
            let thread = scope.spawn(|| fixture.driver.cancel_calls_and_close());
            std::thread::sleep(TIMEOUT);
            let has_returned = thread.is_finished();
            drop(copy);
            assert!(!has_returned);
        });
        assert!(context.memory.access.is_released());
    }
}

#[test]
fn cancellation_of_all_calls_waits_for_a_call_whose_submitter_is_preempted() {
    let fixture = Fixture::new();
    let identity = crate::Identity::builder("acme", "v1", "fp8").block_tokens(1).build().unwrap();
    let request = CallRequest {
        operation: Operation::Restore,
        keys: identity.derive_keys(&[1, 2]).unwrap(),
        started_at: read_clock(),
        timeout: LONG_TIMEOUT,
        allow_holes: false,
        lookup_mode: Default::default(),
    };
    let context = Arc::new(CallContext::new(&request, CallerMemory::create_empty(), Instant::now()));
    let copy = context.memory.access.acquire_uninterruptible().unwrap();
    // The part of `Driver::start_call` before it inserts the deadline.
    fixture.driver.submit_input(Input::StartCall(context.clone(), request));
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| fixture.driver.cancel_calls_and_close());
        std::thread::sleep(TIMEOUT);
        let has_returned = thread.is_finished();
        drop(copy);
        assert!(!has_returned, "cancel_calls_and_close returned during a copy");
    });
    assert!(context.memory.access.is_released());
}

#[test]
fn panic_ends_the_running_calls_and_later_calls_work() {
    let fixture = Fixture::new();
    let (context, end) = fixture.start_call(Operation::Store, 2 * LONG_TIMEOUT);
    fixture.driver.post(|_, _| panic!("injected by the test"));
    end.recv_timeout(LONG_TIMEOUT).unwrap();
    assert_eq!(
        list_results(context.get_outcome().unwrap()),
        [(Status::Unknown, Reason::ConnectionFailed); 2]
    );

    // The ids in an event of the previous state machine would name other calls now.
    let previous_sink = Driver { generation: Some(0), ..fixture.driver.clone() };
    previous_sink.post(|state, now| state.handle_close(now));
    assert_ne!(fixture.assert_call_meets_deadline(Operation::Store)[0].1, Reason::ClientClosed);
}
