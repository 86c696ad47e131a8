//! Writers that stop in the middle of a put.

use anyhow::Result;

use super::millis;
use crate::faults::content::Model;
use crate::faults::harness::{HITS, Harness, LoadId, LoadSpec};
use crate::faults::history::{Operation, Span, Status, read_time};
use crate::faults::load::Workload;
use crate::faults::proxy::{Event, Faults, Flow, PutTrap, TrapPoint};
use crate::faults::testbed::wait_until;

/// The tenant of the interrupted writers. Its calls are larger than the socket buffers.
const VICTIM_TENANT: &str = "victim";
const BULK_THREAD_COUNT: usize = 80;
const MIN_OTHER_WRITE_COUNT: u64 = 4000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Interruption {
    Kill,
    Pause,
    Timeout,
}

/// A process that keeps thousands of block writes in flight on demand.
struct BulkWriter {
    id: LoadId,
    spec: LoadSpec,
}

impl BulkWriter {
    fn start(harness: &mut Harness) -> Result<Self> {
        let mut spec = LoadSpec { thread_count: BULK_THREAD_COUNT, ..harness.create_load_spec() };
        spec.workload = Workload {
            models: vec![Model::new(64).derive_variant(|model| model.fields.tenant = "bulk".into())],
            prompts_per_second: 100_000,
            min_blocks: 64,
            max_blocks: 64,
            request_rate: 0.0,
            timeout: millis(5000),
            write_ahead: Some(millis(0)),
            ..spec.workload
        };
        Ok(Self { id: harness.start_load("bulk", &spec)?, spec })
    }

    fn set_request_rate(&mut self, harness: &mut Harness, request_rate: f64) -> Result<()> {
        self.spec.workload.request_rate = request_rate;
        harness.set_workload(self.id, &self.spec)
    }
}

pub fn interrupt_writers(harness: &mut Harness) -> Result<()> {
    harness.start_default_loads()?;
    let mut reader = LoadSpec { thread_count: 2, client_count: 2, ..harness.create_load_spec() };
    reader.workload = Workload {
        models: vec![
            Model::new(384 << 10).derive_variant(|model| model.fields.tenant = VICTIM_TENANT.into()),
        ],
        prompt_count: 3,
        prompts_per_second: 3,
        max_blocks: 16,
        request_rate: 15.0,
        cancel_share: 0.0,
        ..reader.workload
    };
    harness.start_load("reader", &reader)?;
    // The victim writes each prompt first, so a block that it left readable would be served to the reader.
    let mut victim = reader.clone();
    victim.workload.write_ahead = Some(millis(500));
    victim.workload.timeout = millis(400);
    let mut bulk = BulkWriter::start(harness)?;
    let start = read_time();
    for _ in 0..harness.select_form(1, 2) {
        for interruption in [Interruption::Kill, Interruption::Pause, Interruption::Timeout] {
            for point in [TrapPoint::MidPayload, TrapPoint::BeforeCommit] {
                for is_delivered_late in [true, false] {
                    interrupt_put(harness, &victim, &mut bulk, (interruption, point, is_delivered_late))?;
                }
            }
        }
    }
    let span = Span { start, end: harness.expect_recovery("interrupted writers")?.end };
    let expectations = [
        ("aborted puts", (Operation::Store, &[Status::Aborted][..])),
        ("puts with an unknown outcome", (Operation::Store, &[Status::Unknown])),
        ("hits on the interrupted prompts", HITS),
    ];
    for (description, selection) in expectations {
        harness
            .expect_blocks(description, span, selection, |blocks| blocks.tenant = Some(VICTIM_TENANT.into()));
    }
    Ok(())
}

fn interrupt_put(
    harness: &mut Harness,
    victim_spec: &LoadSpec,
    bulk: &mut BulkWriter,
    round @ (interruption, point, is_delivered_late): (Interruption, TrapPoint, bool),
) -> Result<()> {
    harness.add_note(format!("interrupt a writer: {round:?}"));
    let set_faults = |harness: &Harness, faults: Faults| {
        harness.testbed.links.iter().for_each(|links| links.front.set_faults(faults.clone()));
    };
    let count_trapped_puts = |harness: &Harness| -> u64 {
        harness.testbed.links.iter().map(|links| links.front.get_event_count(Event::TrappedPut)).sum()
    };
    let victim = harness.start_load("victim", victim_spec)?;
    let trapped_count = count_trapped_puts(harness);
    let trap = Faults { put_trap: Some(PutTrap { point, process_id: Some(victim) }), ..Faults::default() };
    set_faults(harness, trap.clone());
    wait_until("a put is trapped", || Ok(count_trapped_puts(harness) > trapped_count))?;

    // Holding the answers keeps every bulk thread's call in flight.
    set_faults(harness, Faults { responses: Flow::Hold, ..trap.clone() });
    bulk.set_request_rate(harness, 100.0)?;
    harness.run_for(millis(150));
    let instant = Span::until_now(read_time());
    match interruption {
        Interruption::Kill => harness.kill_load(victim),
        Interruption::Pause => harness.get_load_process(victim)?.pause()?,
        Interruption::Timeout => {}
    }
    bulk.set_request_rate(harness, 0.0)?;
    set_faults(harness, trap);
    harness.expect_blocks(
        format!("other writes in flight at {round:?}"),
        instant,
        (Operation::Store, &[]),
        |blocks| {
            (blocks.process_id, blocks.min_count) = (Some(bulk.id), MIN_OTHER_WRITE_COUNT);
        },
    );

    harness.run_for(victim_spec.workload.timeout);
    if !is_delivered_late {
        harness.testbed.links.iter().for_each(|links| links.front.reset_connections());
        harness.run_for(millis(20));
    }
    set_faults(harness, Faults::default());
    harness.run_for(millis(200));
    if interruption == Interruption::Kill { Ok(()) } else { harness.stop_load(victim) }
}
