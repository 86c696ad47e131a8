//! The measurements on one running system.

use std::time::Duration;

use anyhow::ensure;
use kvfence_replay::{Percentiles, Report, Schedule, Statistics};
use kvfence_standin::{BLOCK_TOKENS, Request, Tellwick, TokenSegment};
use serde_json::json;

use super::results::{LoadPoint, SystemResults, Throughput};
use super::systems::{Deployment, start_system};
use super::writes::WriterGroup;
use super::{BLOCK_BYTES, CompareOptions, Measure, System};
use crate::micro::{run_python_case, start_python_client};

const IDLE_BLOCK_COUNT: usize = 80;
const MAX_P99_MS: f64 = 250.0;
const MIN_WRITE_SUCCESS_RATE: f64 = 0.99;
const FILL_TIMEOUT: Duration = Duration::from_secs(30);
/// The curve's loads, as multiples of the closed-loop read throughput. It ends at the first load
/// that the system does not sustain.
const LOAD_FACTORS: [f64; 9] = [0.2, 0.4, 0.6, 0.75, 0.9, 1.05, 1.2, 1.4, 1.7];
const MAX_WARMUP_ROUND_COUNT: usize = 8;
const WARMUP_ROUND_DURATION: Duration = Duration::from_millis(500);
const BISECTION_STEP_COUNT: usize = 2;

/// A system whose servers are full, with the workload to measure it by.
pub struct Session<'a> {
    pub wrong_hits: u64,
    system: System,
    options: &'a CompareOptions,
    deployment: Deployment,
    workload: Tellwick,
    prompts: Vec<Request>,
}

/// Returns the workload with the fewest prompts that reach the working set, and those prompts.
fn create_workload(options: &CompareOptions) -> anyhow::Result<(Tellwick, Vec<Request>)> {
    let mut workload = Tellwick {
        client_count: options.clients.into(),
        prompt_count: 0,
        ..Tellwick::new(1.0, options.seed.into())
    };
    loop {
        workload.prompt_count += 1;
        let prompts: Vec<Request> = workload.generate_prefill()?.collect();
        let block_counts = || prompts.iter().map(Request::count_blocks);
        let has_idle_prompt = block_counts().any(|count| count >= IDLE_BLOCK_COUNT);
        if has_idle_prompt && block_counts().sum::<usize>() * BLOCK_BYTES >= options.working_set.0 as usize {
            return Ok((workload, prompts));
        }
    }
}

/// Returns Poisson arrivals, stretched so that the warm-up and the measured time each hold the
/// workload's mean number of lookups. Otherwise the load of a short step would deviate by 5 to 10%.
fn create_exact_schedule(workload: &Tellwick, duration: Duration) -> anyhow::Result<Schedule> {
    let mut schedule = Schedule { duration, interval: Duration::ZERO, ..Schedule::new(Vec::new()) };
    let warmup_end = duration.mul_f64(schedule.warmup_fraction);
    let mut stream = workload.generate_requests(Duration::MAX)?;
    for (start, length) in [(Duration::ZERO, warmup_end), (warmup_end, duration - warmup_end)] {
        let mut remaining_blocks = workload.lookups_per_second * length.as_secs_f64();
        let mut requests = Vec::new();
        // The last request only marks the end of the part.
        for request in stream.by_ref() {
            let is_complete = remaining_blocks <= 0.0;
            remaining_blocks -= request.count_blocks() as f64;
            requests.push(request);
            if is_complete {
                break;
            }
        }
        let (first_arrival, end) =
            (requests[0].arrival, requests.pop().expect("the stream is endless").arrival);
        schedule.requests.extend(requests.into_iter().map(|request| {
            let fraction = (request.arrival - first_arrival).div_duration_f64(end - first_arrival);
            Request { arrival: start + length.mul_f64(fraction), ..request }
        }));
    }
    Ok(schedule)
}

impl<'a> Session<'a> {
    /// Starts `system` and fills its memory, so that no measurement includes first-touch page faults.
    pub fn start(system: System, options: &'a CompareOptions) -> anyhow::Result<Self> {
        let (workload, prompts) = create_workload(options)?;
        let deployment = start_system(system, options)?;
        let mut writers = WriterGroup::new(&deployment.replay, options.clients.into())?;
        writers.store_blocks(FILL_TIMEOUT, options.memory.0 as usize)?;
        drop(writers);
        Ok(Self { wrong_hits: 0, system, options, deployment, workload, prompts })
    }

    /// Takes the selected measures. `load` is the offered GB/s of the fixed-load measure.
    pub fn take_measures(mut self, load: Option<f64>) -> anyhow::Result<SystemResults> {
        let (name, options) = (self.system.get_name(), self.options);
        let mut results =
            SystemResults { version: self.deployment.version.clone(), ..SystemResults::default() };
        if options.includes_measure(Measure::Write) {
            let mut writers = WriterGroup::new(&self.deployment.replay, options.clients.into())?;
            eprintln!(
                "{name} write: {}",
                results.write.insert(writers.store_blocks(options.step_duration, usize::MAX)?)
            );
            self.wrong_hits += writers.count_wrong_hits()?;
        }
        self.prefill_prompts()?;
        // Mooncake has only a Python client here, so both idle measures are the same.
        let is_python_client = self.system == System::Mooncake;
        if options.includes_measure(Measure::Idle)
            || is_python_client && options.includes_measure(Measure::PythonIdle)
        {
            results.idle_ms = self.measure_idle().map_err(|error| results.add_error(&name, &error)).ok();
            results.python_idle_ms = results.idle_ms.filter(|_| is_python_client);
        }
        if self.system == System::Kvfence && options.includes_measure(Measure::PythonIdle) {
            results.python_idle_ms =
                self.measure_python_idle().map_err(|error| results.add_error(&name, &error)).ok().flatten();
        }
        if options.includes_measure(Measure::Read) || options.includes_measure(Measure::Curve) {
            eprintln!("{name} read: {}", results.read.insert(self.measure_read()?));
        }
        if let Some(load) = load.filter(|_| options.includes_measure(Measure::FixedLoad)) {
            results.fixed_load = Some(self.measure_fixed_load(load)?);
        }
        if let Some(read) = results.read.filter(|_| options.includes_measure(Measure::Curve)) {
            results.curve = self.measure_curve(read.gb_per_second)?;
            let sustained_points = results.curve.iter().filter(|point| point.is_sustained);
            results.max_load_gb_per_second =
                sustained_points.map(|point| point.load_gb_per_second).reduce(f64::max);
        }
        Ok(SystemResults { wrong_hits: self.wrong_hits, ..results })
    }

    /// Stores the prompts, then restores them until they all hit. That opens the connections and
    /// stores again what a server refused or evicted.
    pub fn prefill_prompts(&mut self) -> anyhow::Result<()> {
        if matches!(self.system, System::Redis | System::Valkey) {
            // Their LRU clock counts seconds, and the prompts must be newer than the fill.
            std::thread::sleep(Duration::from_millis(1100));
        }
        self.deployment.replay.run_prefill(&self.prompts)?;
        for _ in 0..MAX_WARMUP_ROUND_COUNT {
            let warmup = self.deployment.replay.run_closed_loop(&self.prompts, 8, WARMUP_ROUND_DURATION)?;
            if self.build_report(&warmup).prefix_hit_rate == 1.0 {
                break;
            }
        }
        Ok(())
    }

    fn build_report(&mut self, statistics: &Statistics) -> Report {
        self.wrong_hits += statistics.wrong_hits;
        statistics.build_report()
    }

    /// Returns the first 80 blocks of each prompt that is long enough, for one client.
    fn create_idle_requests(&self) -> Vec<Request> {
        let prompts = self.prompts.iter().filter(|prompt| prompt.count_blocks() >= IDLE_BLOCK_COUNT);
        let requests = prompts.map(|prompt| {
            let segment = TokenSegment { token_count: IDLE_BLOCK_COUNT * BLOCK_TOKENS, ..prompt.segments[0] };
            Request { client: 0, segments: vec![segment], ..prompt.clone() }
        });
        requests.collect()
    }

    fn measure_idle(&mut self) -> anyhow::Result<Percentiles> {
        let (replay, requests) = (&self.deployment.replay, self.create_idle_requests());
        let warmup = replay.run_closed_loop(&requests, 1, self.options.step_duration / 10)?;
        let statistics = replay.run_closed_loop(&requests, 1, self.options.step_duration)?;
        self.build_report(&warmup);
        let report = self.build_report(&statistics);
        let hit_rate = report.prefix_hit_rate;
        ensure!(hit_rate >= 0.98, "the idle restores had a prefix hit rate of {hit_rate:.3}; raise --memory");
        eprintln!("{} idle: {}", self.system.get_name(), report.restore_ms);
        Ok(report.restore_ms)
    }

    fn measure_python_idle(&mut self) -> anyhow::Result<Option<Percentiles>> {
        let mut client = match start_python_client(&self.options.python, &self.deployment.addresses) {
            Ok(client) => client,
            Err(error) if self.options.measures.is_empty() => {
                eprintln!("kvfence python-idle: skipped: {error:#}");
                return Ok(None);
            }
            Err(error) => return Err(error),
        };
        let segment_ids: Vec<u64> =
            self.create_idle_requests().iter().map(|request| request.segments[0].id).collect();
        let case = json!({
            "kind": "idle",
            "segment_ids": segment_ids,
            "block_count": IDLE_BLOCK_COUNT,
            "block_bytes": BLOCK_BYTES,
        });
        let percentiles = run_python_case(&mut client, &case, self.options.step_duration)?[0];
        eprintln!("kvfence python-idle: {percentiles}");
        Ok(Some(percentiles))
    }

    fn measure_read(&mut self) -> anyhow::Result<Throughput> {
        let (concurrency, duration) = (self.options.clients.into(), self.options.step_duration);
        let statistics = self.deployment.replay.run_closed_loop(&self.prompts, concurrency, duration)?;
        let report = self.build_report(&statistics);
        ensure!(report.read_gb_per_second > 0.0, "no restore had a hit: {:?}", report.restore_reasons);
        Ok(Throughput {
            gb_per_second: report.read_gb_per_second,
            success_rate: report.prefix_hit_rate,
            server_cpu_seconds_per_gb: report.server_cpu_seconds_per_gb.expect("the server ids are set"),
            client_cpu_seconds_per_gb: report.client_cpu_seconds_per_gb,
        })
    }

    /// Runs the same arrivals on every system.
    pub fn measure_fixed_load(&mut self, gb_per_second: f64) -> anyhow::Result<LoadPoint> {
        self.measure_load(gb_per_second, self.options.step_duration * 4, 0)
    }

    fn measure_curve(&mut self, read_gb_per_second: f64) -> anyhow::Result<Vec<LoadPoint>> {
        let mut points = Vec::new();
        let mut is_sustained = |load: f64| {
            let point = self.measure_load(load, self.options.step_duration, points.len() as u64 + 1)?;
            points.push(point);
            anyhow::Ok(points[points.len() - 1].is_sustained)
        };
        let mut low_load = 0.0;
        for load in LOAD_FACTORS.map(|factor| factor * read_gb_per_second) {
            if is_sustained(load)? {
                low_load = load;
                continue;
            }
            let mut high_load = load;
            for _ in 0..BISECTION_STEP_COUNT {
                let middle_load = low_load.midpoint(high_load);
                *(if is_sustained(middle_load)? { &mut low_load } else { &mut high_load }) = middle_load;
            }
            break;
        }
        points.sort_by(|first, second| first.offered_gb_per_second.total_cmp(&second.offered_gb_per_second));
        Ok(points)
    }

    /// Runs the `tellwick` mix open-loop. Each `step_index` has its own unique tails.
    fn measure_load(
        &mut self,
        gb_per_second: f64,
        duration: Duration,
        step_index: u64,
    ) -> anyhow::Result<LoadPoint> {
        let workload = Tellwick {
            lookups_per_second: gb_per_second * 1e9 / BLOCK_BYTES as f64,
            request_seed: self.workload.prompt_seed << 32 | step_index,
            ..self.workload.clone()
        };
        let schedule = create_exact_schedule(&workload, duration)?;
        let statistics = self.deployment.replay.run_schedule(&schedule)?;
        let report = self.build_report(&statistics);
        let requested_gb = statistics.measured.requested_blocks as f64 * BLOCK_BYTES as f64 / 1e9;
        // kvfence sheds writes to protect reads, which must not raise its result.
        let has_shed_writes =
            self.system == System::Kvfence && report.write_success_rate < MIN_WRITE_SUCCESS_RATE;
        let point = LoadPoint {
            offered_gb_per_second: requested_gb / (duration.as_secs_f64() * (1.0 - schedule.warmup_fraction)),
            load_gb_per_second: requested_gb / report.measured_seconds,
            is_sustained: report.restore_ms.p99 < MAX_P99_MS && !has_shed_writes,
            report,
        };
        eprintln!("{} {point}", self.system.get_name());
        Ok(point)
    }
}
