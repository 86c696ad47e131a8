//! The scheduler's targets, on a virtual clock. `--nocapture` prints the figures of `journal/link-scheduling.md`.

mod model;

use std::collections::BTreeSet;
use std::time::Duration;

use kvfence_core::time::Timestamp;
use kvfence_node::schedule::{ConnectionId, Delivery, Demand, MOVE_TENANT, Route, Scheduler, SendResult};
use model::{CONNECTIONS_PER_HOST, Get, Model};
use rand::Rng;

/// 25 Gbit/s.
const LINK_RATE: f64 = 3.125e9;
const BLOCK_BYTES: u64 = 2 << 20;
const HOST_COUNT: usize = 100;
const CONNECTION_COUNT: usize = HOST_COUNT * CONNECTIONS_PER_HOST;

fn create_model(divisor: u64) -> Model {
    Model::new(HOST_COUNT, 8, LINK_RATE / divisor as f64, BLOCK_BYTES / divisor)
}

fn compute_percentile_ms(durations: impl IntoIterator<Item = Duration>, percent: usize) -> f64 {
    let mut durations = Vec::from_iter(durations);
    durations.sort();
    durations[(durations.len() - 1) * percent / 100].as_secs_f64() * 1e3
}

/// A get that was refused or has not ended counts with its timeout.
fn compute_p99_ms<'a>(gets: impl IntoIterator<Item = &'a Get>) -> f64 {
    compute_percentile_ms(gets.into_iter().map(|get| get.get_latency().unwrap_or(Duration::from_secs(1))), 99)
}

/// Offers three times the link's rate on `connections`. After `settling_seconds` the link must be busy, its
/// queue short, and each get must end about when it would if gets were sent one by one in arrival order.
fn expect_good_overload(model: &mut Model, connections: std::ops::Range<usize>, settling_seconds: f64) {
    let offer = |model: &mut Model| model.offer_load("acme", connections.clone(), 3.0 * model.link_rate);
    model.run(settling_seconds, offer);
    let mut gets = model.run(4.0, offer);
    gets.retain(|get| get.decision.block_count > 0);
    let busy_share = model.busy_time.as_secs_f64() / 4.0;
    let queue_ms = compute_percentile_ms(model.queue_delays.iter().copied(), 99);
    let get_time = Duration::from_secs_f64(8.0 * model.block_bytes as f64 / model.link_rate);
    let errors = gets.iter().map(|get| get.get_latency().unwrap().abs_diff(get.decision.wait + get_time));
    let error_ms = compute_percentile_ms(errors, 99);
    println!(
        "busy {busy_share:.3}; p99 of the queue {queue_ms:.1} ms, of the forecast's error {error_ms:.1} ms"
    );
    let round_trip_ms = model.round_trip.as_secs_f64() * 1e3;
    assert!(busy_share >= 0.97 && queue_ms <= 10.0 + round_trip_ms);
    assert!(error_ms <= 15.0 + 3e3 * get_time.as_secs_f64() + 2.0 * round_trip_ms);
}

#[test]
fn an_overloaded_link_is_busy_with_a_short_queue_at_every_scale() {
    for divisor in [1, 8, 64] {
        expect_good_overload(&mut create_model(divisor), 0..CONNECTION_COUNT, 1.0);
    }
}

#[test]
fn one_client_host_is_served_like_many_if_the_link_rate_is_configured() {
    let link_rate = LINK_RATE / 64.0;
    let mut model = Model::with_configured_rate(HOST_COUNT, 8, link_rate, BLOCK_BYTES / 64, Some(link_rate));
    expect_good_overload(&mut model, 0..CONNECTIONS_PER_HOST, 1.0);
}

/// The node cannot tell the two bottlenecks apart, and only the client knows what else its own link carries.
#[test]
fn backlog_of_one_client_fills_its_bottleneck_with_a_short_queue_and_is_no_overload() {
    for is_node_link in [true, false] {
        let mut model = create_model(64);
        let rate = if is_node_link { model.link_rate } else { model.link_rate / 10.0 };
        model.host_rates.extend((!is_node_link).then_some((0, rate)));
        model.max_wait = Duration::from_secs(1);
        let offer = |model: &mut Model| model.offer_load("acme", 0..CONNECTIONS_PER_HOST, 3.0 * rate);
        model.run(1.0, offer);
        let gets = model.run(4.0, offer);
        assert!(gets.iter().all(|get| get.decision.wait.is_zero() && get.decision.block_count == 8));
        assert!(model.busy_time.as_secs_f64() / 4.0 >= 0.97 * rate / model.link_rate);
        assert!(compute_percentile_ms(model.queue_delays.iter().copied(), 99) <= 10.0);
    }
}

/// Host 0 asks for three times `host_rate`, which its own link carries. Each get is the first of its client.
fn offer_slow_host_load(model: &mut Model, host_rate: f64) {
    model.host_rates.insert(0, host_rate);
    model.offer_load("acme", 0..CONNECTIONS_PER_HOST, 3.0 * host_rate);
}

/// Returns the number of gets that the node delays or cuts, if its only reader has a tenth of its link's rate.
fn count_refusals_of_slow_host(model: &mut Model) -> usize {
    let offer = |model: &mut Model| offer_slow_host_load(model, model.link_rate / 10.0);
    model.run(1.0, offer);
    let gets = model.run(4.0, offer);
    assert!(model.busy_time.as_secs_f64() / 4.0 >= 0.097);
    assert!(compute_percentile_ms(model.queue_delays.iter().copied(), 99) <= 10.0);
    gets.iter().filter(|get| !get.decision.wait.is_zero() || get.decision.block_count < 8).count()
}

/// A known issue: without a faster transfer, the node cannot tell the host's link from its own.
#[test]
#[should_panic(expected = "known issue")]
fn full_link_of_the_only_host_is_no_overload() {
    let refusal_count = count_refusals_of_slow_host(&mut create_model(64));
    assert!(refusal_count == 0, "known issue: {refusal_count} gets are delayed or refused");
}

#[test]
fn full_link_of_one_host_is_no_overload_if_the_node_knows_its_own_rate() {
    let link_rate = LINK_RATE / 64.0;
    let configured_model =
        Model::with_configured_rate(HOST_COUNT, 8, link_rate, BLOCK_BYTES / 64, Some(link_rate));
    for mut model in [configured_model, create_measured_model(64)] {
        model.run(3.0, |model| {
            offer_slow_host_load(model, link_rate / 10.0);
            assert!(!model.scheduler.is_overloaded(), "at {:?}", model.now);
        });
        assert!(model.gets.values().rev().take(30).all(|get| get.decision.block_count == 8));
    }
}

#[test]
fn full_link_of_one_host_is_no_overload_beside_faster_hosts() {
    for host_count in [2, HOST_COUNT] {
        let mut model = create_model(64);
        let connections = CONNECTIONS_PER_HOST..host_count * CONNECTIONS_PER_HOST;
        model.run(5.0, |model| {
            offer_slow_host_load(model, model.link_rate / 10.0);
            model.offer_load("acme", connections.clone(), 0.1 * model.link_rate);
            assert!(!model.scheduler.is_overloaded(), "{host_count} hosts at {:?}", model.now);
        });
        assert!(model.gets.values().all(|get| get.decision.block_count == 8));
    }
}

/// The first `slow_count` hosts each ask for three times their link's rate. From the third second on, the others have
/// a load of 0.1 and then a burst that takes 0.5 s. Returns how many of their gets are cut or get a notice.
fn count_failures_beside_slow_hosts(slow_count: usize, rate_divisor: f64) -> usize {
    let mut model = create_model(64);
    let (host_rate, slow_end) = (model.link_rate / rate_divisor, slow_count * CONNECTIONS_PER_HOST);
    model.host_rates.extend((0..slow_count).map(|host| (host, host_rate)));
    let mut notified_connections = BTreeSet::new();
    let mut run = |model: &mut Model, seconds, load: f64| {
        model.run(seconds, |model| {
            model.offer_load("acme", 0..slow_end, 3.0 * slow_count as f64 * host_rate);
            model.offer_load("acme", slow_end..CONNECTION_COUNT, load * model.link_rate);
            notified_connections.extend(model.scheduler.iter_overloaded_connections().map(|id| id.0));
        });
    };
    run(&mut model, 2.0, 0.0);
    run(&mut model, 3.0, 0.1);
    let burst_count = (0.5 * model.link_rate / (8 * model.block_bytes) as f64) as usize;
    (0..burst_count).for_each(|index| _ = model.submit_get("acme", slow_end + 3 * index));
    run(&mut model, 1.0, 0.0);
    let gets = model.gets.values().filter(|get| get.connection >= slow_end);
    gets.filter(|get| {
        get.decision.block_count < 8
            || get.finished_at.is_none()
            || notified_connections.contains(&get.connection)
    })
    .count()
}

#[test]
fn full_links_of_one_or_two_hosts_cut_no_get_of_other_hosts() {
    for (slow_count, rate_divisor) in [(1, 10.0), (2, 10.0), (1, 300.0)] {
        let failure_count = count_failures_beside_slow_hosts(slow_count, rate_divisor);
        assert_eq!(failure_count, 0, "{slow_count} hosts with 1/{rate_divisor} of the link");
    }
}

/// A known issue: without a configured rate, three hosts with a queue look like a full link.
#[test]
#[should_panic(expected = "known issue")]
fn full_links_of_three_hosts_cut_no_get_of_other_hosts() {
    let failure_count = count_failures_beside_slow_hosts(3, 30.0);
    assert!(failure_count == 0, "known issue: {failure_count} gets are cut or get a notice");
}

/// A known issue: the slow host's payload closes the link's queue for 100 ms, which the burst measures as its rate.
#[test]
#[should_panic(expected = "known issue")]
fn burst_behind_the_old_payload_of_a_slow_host_is_no_overload() {
    let failure_count = count_failures_beside_slow_hosts(1, 50.0);
    assert!(failure_count == 0, "known issue: {failure_count} gets are cut or get a notice");
}

#[test]
fn overload_of_slow_hosts_does_not_replace_the_configured_rate_for_a_fast_one() {
    const SLOW_COUNT: usize = 4 * CONNECTIONS_PER_HOST;
    let link_rate = LINK_RATE / 64.0;
    let mut model = Model::with_configured_rate(HOST_COUNT, 8, link_rate, BLOCK_BYTES / 64, Some(link_rate));
    model.host_rates.extend((0..4).map(|host| (host, link_rate / 100.0)));
    model.run(3.0, |model| model.offer_load("acme", 0..SLOW_COUNT, 0.12 * link_rate));
    // This get takes a tenth of its timeout on the link, and over twice its timeout at the slow hosts' total rate.
    model.block_bytes *= 20;
    assert_eq!(model.submit_get("acme", SLOW_COUNT).block_count, 8);
}

/// The long get takes 16 s at its tenant's share of the link, and is the oldest one throughout.
#[test]
fn overload_is_refused_beside_an_older_get_with_a_long_timeout() {
    let mut model = create_measured_model(64);
    let defaults = (model.block_bytes, model.max_wait, model.timeout);
    (model.block_bytes, model.max_wait, model.timeout) =
        (model.link_rate as u64, Duration::from_secs(15), Duration::from_secs(60));
    let transfer = model.submit_get("batch", 0).transfer;
    (model.block_bytes, model.max_wait, model.timeout) = defaults;
    let offer = |model: &mut Model| {
        model.offer_load("acme", CONNECTIONS_PER_HOST..CONNECTION_COUNT, 3.0 * model.link_rate)
    };
    model.run(2.0, offer);
    let gets = model.run(4.0, offer);
    assert!(model.gets[&transfer].finished_at.is_none());
    let p99_ms = compute_p99_ms(gets.iter().filter(|get| get.decision.block_count > 0));
    assert!(p99_ms < 500.0, "admitted gets take {p99_ms:.0} ms, although they accept a wait of 250 ms");
}

#[test]
fn link_has_a_limit_from_late_gets_until_it_carries_much_more() {
    let mut model = create_model(8);
    let fast_rate = model.link_rate;
    let offer = |model: &mut Model| model.offer_load("acme", 0..CONNECTION_COUNT, 0.4 * fast_rate);
    model.run(5.0, offer);
    assert_eq!(model.scheduler.get_link_limit(), None);
    assert!((0.5..1.0).contains(&(model.scheduler.compute_recent_link_rate() as f64 / fast_rate)));
    model.link_rate /= 20.0;
    model.run(1.0, offer);
    model.run(30.0, |_| ());
    let limit = model.scheduler.get_link_limit().unwrap();
    assert!((limit as f64 / model.link_rate - 1.0).abs() < 0.1, "{limit}");
    model.link_rate = fast_rate;
    model.run(0.5, offer);
    assert!(model.scheduler.get_link_limit().is_none_or(|limit| limit as f64 > fast_rate / 2.0));
}

#[test]
fn the_estimate_follows_a_link_that_changes_a_hundredfold() {
    let mut model = Model::new(HOST_COUNT, 8, LINK_RATE, BLOCK_BYTES / 16);
    for (link_rate, settling_seconds) in [(LINK_RATE, 1.0), (LINK_RATE / 100.0, 2.0), (LINK_RATE, 0.5)] {
        model.link_rate = link_rate;
        expect_good_overload(&mut model, 0..CONNECTION_COUNT, settling_seconds);
        let estimate = model.scheduler.collect_load(model.now).link_bytes_per_second.unwrap();
        assert!((estimate / link_rate - 1.0).abs() < 0.1, "{estimate}");
        model.run(0.5, |_| ());
    }
}

/// Heartbeats wait in the same queue. The first gets enter it before any acknowledgement can show the link's rate.
#[test]
fn payload_of_all_connections_waits_under_a_third_of_a_second_for_a_very_slow_link() {
    for (host_count, link_rate) in [(1, 100e3), (12, 100e3), (HOST_COUNT, 400e3)] {
        let mut model = Model::new(host_count, 2, link_rate, 16 << 10);
        let offer = |model: &mut Model| {
            model.offer_load("acme", 0..host_count * CONNECTIONS_PER_HOST, 5.0 * link_rate)
        };
        model.run(3.0, offer);
        model.run(20.0, offer);
        let queue_ms = compute_percentile_ms(model.queue_delays.iter().copied(), 100);
        let busy_share = model.busy_time.as_secs_f64() / 20.0;
        assert!(
            queue_ms <= 333.0 && busy_share >= 0.75,
            "{host_count} hosts: {queue_ms} ms, busy {busy_share}"
        );
    }
}

#[test]
fn old_payload_of_a_dead_host_costs_the_next_get_one_round_trip() {
    let latencies = [false, true].map(|has_dead_host| {
        let mut model = create_model(8);
        model.host_rates.extend(has_dead_host.then_some((0, 0.0)));
        model.submit_get("acme", 0);
        model.run(2.0, |_| ());
        model.submit_get("acme", CONNECTIONS_PER_HOST);
        compute_p99_ms(&model.run(2.0, |_| ()))
    });
    assert!(latencies[1] <= latencies[0] + 1.5, "{latencies:?}");
}

#[test]
fn the_window_follows_a_round_trip_that_changes() {
    let mut model = create_model(8);
    for round_trip_ms in [0, 20, 2] {
        model.round_trip = Duration::from_millis(round_trip_ms);
        expect_good_overload(&mut model, 0..CONNECTION_COUNT, 3.0);
    }
}

#[test]
fn below_capacity_nothing_is_refused_and_an_idle_node_reports_no_wait() {
    let mut model = create_model(1);
    model.run(1.0, |model| model.offer_load("acme", 0..CONNECTION_COUNT, 2.0 * LINK_RATE));
    model.run(0.5, |_| ());
    assert_eq!(model.submit_get("acme", 0).wait, Duration::ZERO);
    let gets = model.run(10.0, |model| model.offer_load("acme", 0..CONNECTION_COUNT, 0.7 * LINK_RATE));
    println!("p99 at a load of 0.7: {:.1} ms", compute_p99_ms(&gets));
    // An ideal M/D/1 queue with this service time has a p99 of 40 ms.
    assert!(gets.iter().all(|get| get.decision.block_count == 8) && compute_p99_ms(&gets) < 55.0);
}

/// Returns a model whose link has been saturated and is idle again.
fn create_measured_model(divisor: u64) -> Model {
    let mut model = create_model(divisor);
    model.run(1.0, |model| model.offer_load("acme", 0..CONNECTION_COUNT, 2.0 * model.link_rate));
    model.run(0.5, |_| ());
    model
}

fn get_rate_ratio(model: &Model) -> f64 {
    model.scheduler.collect_load(model.now).link_bytes_per_second.unwrap() / model.link_rate
}

#[test]
fn the_backlog_of_a_moderate_load_stays_out_of_the_kernel() {
    let mut model = create_measured_model(64);
    model.run(20.0, |model| model.offer_load("acme", 0..CONNECTION_COUNT, 0.4 * model.link_rate));
    let queue_ms = compute_percentile_ms(model.queue_delays.iter().copied(), 99);
    println!("p99 of the queue at a load of 0.4: {queue_ms:.1} ms");
    assert!(queue_ms <= 10.0);
}

#[test]
fn a_later_get_does_not_delay_an_earlier_one() {
    let [alone_ms, followed_ms] = [1, 2].map(|get_count| {
        let mut model = create_measured_model(64);
        let decisions = Vec::from_iter((0..get_count).map(|index| model.submit_get("acme", 8 * index)));
        model.run(0.1, |_| ());
        compute_p99_ms([&model.gets[&decisions[0].transfer]])
    });
    assert_eq!(followed_ms, alone_ms);
}

#[test]
fn threads_that_wait_for_a_core_keep_the_link_busy_and_its_estimate() {
    let (mut model, mut min_ratio) = (create_measured_model(64), f64::INFINITY);
    let mut offer = |model: &mut Model| {
        // The threads run for 2 ms, and then wait for up to 40 ms.
        if model.now >= model.descheduled_until + Duration::from_millis(2) {
            model.descheduled_until = model.now + Duration::from_millis(model.random.random_range(0..40));
        }
        model.offer_load("acme", 0..CONNECTION_COUNT, 2.0 * model.link_rate);
        min_ratio = min_ratio.min(get_rate_ratio(model));
    };
    model.run(10.0, &mut offer);
    let busy_share = model.busy_time.as_secs_f64() / 10.0;
    println!("descheduled threads: busy {busy_share:.3}; lowest estimate {min_ratio:.2} of the rate");
    assert!(busy_share >= 0.95 && min_ratio >= 0.8);
}

#[test]
fn a_tenant_with_many_connections_does_not_delay_a_light_one() {
    for (name, link_rate, thread_rate) in
        [("link", LINK_RATE, f64::INFINITY), ("CPU", 100.0 * LINK_RATE, LINK_RATE)]
    {
        let mut model = Model::new(HOST_COUNT, 1, link_rate, BLOCK_BYTES);
        model.thread_rate = thread_rate;
        let offer_light = |model: &mut Model| model.offer_load("light", 0..1, 0.03 * LINK_RATE);
        let alone_ms = compute_p99_ms(&model.run(10.0, offer_light));
        let offer_both = |model: &mut Model| {
            offer_light(model);
            model.offer_load("greedy", 0..CONNECTION_COUNT, 3.0 * LINK_RATE);
        };
        model.run(1.0, offer_both);
        let shared_ms =
            compute_p99_ms(model.run(10.0, offer_both).iter().filter(|get| get.tenant == "light"));
        println!("{name}: the light tenant's p99 is {alone_ms:.1} ms alone and {shared_ms:.1} ms shared");
        assert!(shared_ms <= 2.0 * alone_ms);
        assert_eq!(model.scheduler.should_shed_writes(ConnectionId(5)), name == "CPU");
        model.run(0.5, |_| ());
        assert!(!model.scheduler.should_shed_writes(ConnectionId(5)));
    }
}

#[test]
fn two_greedy_tenants_get_equal_shares_whatever_their_connections() {
    let mut model = create_model(8);
    let offer = |model: &mut Model| {
        model.offer_load("few", 0..2, model.link_rate);
        model.offer_load("many", 2..CONNECTION_COUNT, 4.0 * model.link_rate);
    };
    model.run(1.0, offer);
    let gets = model.run(5.0, offer);
    let [few, many] = ["few", "many"].map(|tenant| {
        gets.iter().filter(|get| get.tenant == tenant && get.finished_at.is_some()).count() as f64
    });
    assert!((few / many - 1.0).abs() < 0.1, "{few} and {many} gets");
}

/// Returns the share of the link's rate that each of two greedy tenants gets. The first has one host, and the second 16.
fn measure_link_shares(model: &mut Model) -> [f64; 2] {
    model.max_queued_bytes = 128 << 10;
    let offer = |model: &mut Model| {
        model.offer_load("few", 0..1, model.link_rate);
        model.offer_load("many", CONNECTIONS_PER_HOST..17 * CONNECTIONS_PER_HOST, 2.0 * model.link_rate);
    };
    model.run(1.0, offer);
    let start = model.now;
    model.run(5.0, offer);
    ["few", "many"].map(|tenant| {
        let gets = model.gets.values().filter(|get| get.tenant == tenant && get.finished_at > Some(start));
        gets.map(|get| get.decision.block_count as u64 * model.block_bytes).sum::<u64>() as f64
            / 5.0
            / model.link_rate
    })
}

#[test]
fn tenants_get_equal_shares_although_the_kernel_shares_the_link_by_socket() {
    for divisor in [2, 16] {
        let mut model = create_measured_model(divisor);
        model.block_bytes = BLOCK_BYTES / 4;
        let [few, many] = measure_link_shares(&mut model);
        println!("1/{divisor} of the link: shares of {few:.2} and {many:.2}");
        assert!(few > 0.42 && many > 0.42);
    }
}

#[test]
fn tenants_on_only_two_hosts_get_equal_shares() {
    let mut model = Model::new(2, 8, LINK_RATE / 16.0, BLOCK_BYTES / 4);
    model.max_queued_bytes = 128 << 10;
    let gets = model.run(5.0, |model| {
        model.offer_load("few", 0..1, model.link_rate);
        model.offer_load("many", CONNECTIONS_PER_HOST..2 * CONNECTIONS_PER_HOST, model.link_rate);
    });
    let [few, many] = ["few", "many"].map(|tenant| {
        gets.iter().filter(|get| get.tenant == tenant && get.finished_at.is_some()).count() as f64
    });
    assert!(few > 0.42 * (few + many), "unequal shares: {few} and {many} gets");
}

#[test]
fn tenants_on_two_slow_hosts_fill_both_routes_and_leave_the_link_without_an_estimate() {
    let mut model = Model::new(2, 8, LINK_RATE / 8.0, BLOCK_BYTES / 8);
    model.max_queued_bytes = 128 << 10;
    model.host_rates = [(0, model.link_rate / 10.0), (1, model.link_rate / 2.0)].into();
    let gets = model.run(10.0, |model| {
        model.offer_load("few", 0..1, model.link_rate);
        model.offer_load("many", CONNECTIONS_PER_HOST..2 * CONNECTIONS_PER_HOST, model.link_rate);
    });
    for (host_index, tenant) in ["few", "many"].into_iter().enumerate() {
        let gets = gets.iter().filter(|get| get.tenant == tenant && get.finished_at.is_some());
        let byte_count: u64 = gets.map(|get| get.decision.block_count as u64 * model.block_bytes).sum();
        let share = byte_count as f64 / 10.0 / model.host_rates[&host_index];
        assert!(share > 0.95, "{tenant} gets {share:.2} of its host's rate");
    }
    assert_eq!(model.scheduler.collect_load(model.now).link_bytes_per_second, None);
}

/// A queue beside faster uploads is taken for theirs, so no path gets a rate.
#[test]
fn tenants_get_equal_shares_beside_faster_uploads() {
    let mut model = Model::new(HOST_COUNT, 8, LINK_RATE / 16.0, BLOCK_BYTES / 4);
    let (start, mut uploaded_bytes) = (model.now, 0);
    model.max_queued_bytes = 128 << 10;
    let gets = model.run(5.0, |model| {
        let total_bytes = (model.now.duration_since(start).as_secs_f64() * 1.5 * model.link_rate) as u64;
        let byte_count = total_bytes - std::mem::replace(&mut uploaded_bytes, total_bytes);
        model.scheduler.record_upload(ConnectionId(0), byte_count, model.now);
        if model.now > start + Duration::from_secs(1) {
            model.offer_load("few", 0..1, model.link_rate);
            model.offer_load("many", CONNECTIONS_PER_HOST..5 * CONNECTIONS_PER_HOST, model.link_rate);
        }
    });
    let [few, many] = ["few", "many"].map(|tenant| {
        gets.iter().filter(|get| get.tenant == tenant && get.finished_at.is_some()).count() as f64
    });
    assert!(few > 0.42 * (few + many), "unequal shares: {few} and {many} gets");
}

/// A known issue: a tenant has one account for its share of the threads and of the link.
#[test]
#[should_panic(expected = "known issue")]
fn tenants_get_equal_shares_of_the_link_although_one_also_reads_on_the_same_host() {
    let [control, share] = ["third", "few"].map(|local_tenant| {
        let mut model = create_model(8);
        let route =
            Route { thread_index: 0, host: [127, 0, 0, 1].into(), is_same_host: true, segment_bytes: 1 };
        let connection = model.scheduler.open_connection(route);
        let gets = model.run(4.0, |model| {
            model.offer_load("few", 0..CONNECTION_COUNT / 2, model.link_rate);
            model.offer_load("many", CONNECTION_COUNT / 2..CONNECTION_COUNT, model.link_rate);
            if model.random.random_ratio(1, 15) {
                model.submit_local_get(local_tenant, connection);
            }
        });
        let finished_gets = gets.iter().filter(|get| get.finished_at.is_some());
        finished_gets.clone().filter(|get| get.tenant == "few").count() as f64 / finished_gets.count() as f64
    });
    assert!(control > 0.42, "beside the local reads of a third tenant: {control:.2}");
    assert!(share > 0.42, "known issue: the tenant with local reads gets {share:.2} of the link");
}

#[test]
fn a_tenant_with_a_slow_host_does_not_idle_the_link() {
    let mut model = create_measured_model(8);
    model.host_rates = (0..17).map(|host_index| (host_index, model.link_rate / 5.0)).collect();
    let [few, many] = measure_link_shares(&mut model);
    println!("slow hosts: shares of {few:.2} and {many:.2}");
    assert!(few + many > 0.8);
}

#[test]
fn acknowledgements_behind_uploads_do_not_lower_the_estimate() {
    for divisor in [2, 16] {
        let mut model = create_measured_model(divisor);
        let (start, mut uploaded_bytes) = (model.now, 0);
        let gets = model.run(8.0, |model| {
            // The incoming link is full, and its queue grows to 20 ms twice a second.
            let elapsed = model.now.duration_since(start);
            model.round_trip = Duration::from_millis(20).mul_f64((2.0 * elapsed.as_secs_f64()).fract());
            let total_bytes = (elapsed.as_secs_f64() * model.link_rate) as u64;
            let byte_count = total_bytes - std::mem::replace(&mut uploaded_bytes, total_bytes);
            model.scheduler.record_upload(ConnectionId(0), byte_count, model.now);
            model.offer_load("acme", 0..CONNECTION_COUNT, 0.4 * model.link_rate);
        });
        let (ratio, p99_ms) = (get_rate_ratio(&model), compute_p99_ms(&gets));
        println!("beside uploads: estimate {ratio:.2} of the rate; p99 {p99_ms:.1} ms");
        assert!(ratio > 0.75 && p99_ms < 150.0);
    }
}

#[test]
fn slow_paused_and_dead_readers_neither_idle_the_link_nor_delay_the_others() {
    const BAD_COUNT: usize = 2 * CONNECTIONS_PER_HOST;
    for kind in ["slow", "paused", "dead"] {
        let mut model = create_model(8);
        let link_rate = model.link_rate;
        model.run(1.0, |model| model.offer_load("acme", 0..CONNECTION_COUNT, 2.0 * link_rate));
        model.run(1.5, |_| ());
        match kind {
            "slow" => model.host_rates = [(0, link_rate / 50.0), (1, link_rate / 20.0)].into(),
            "paused" => model.paused_connections = (0..BAD_COUNT).collect(),
            _ => model.host_rates = [(0, 0.0), (1, 0.0)].into(),
        }
        let run_with_load = |model: &mut Model, seconds, load: f64| {
            let mut gets = model.run(seconds, |model| {
                model.offer_load("acme", 0..BAD_COUNT, link_rate / 2.0);
                model.offer_load("acme", BAD_COUNT..CONNECTION_COUNT, load * link_rate);
            });
            gets.retain(|get| get.connection >= BAD_COUNT);
            gets
        };
        run_with_load(&mut model, 1.0, 0.0);
        let gets = run_with_load(&mut model, 10.0, 0.1);
        let (p99_ms, wait_ms) =
            (compute_p99_ms(&gets), compute_percentile_ms(gets.iter().map(|get| get.decision.wait), 99));
        run_with_load(&mut model, 1.0, 2.0);
        run_with_load(&mut model, 4.0, 2.0);
        let busy_share = model.busy_time.as_secs_f64() / 4.0;
        println!(
            "{kind}: the others' p99 is {p99_ms:.1} ms, of the wait {wait_ms:.1} ms; busy {busy_share:.3}"
        );
        assert!(p99_ms < 20.0 && wait_ms < 20.0 && busy_share >= 0.97);
    }
}

#[test]
fn overloaded_node_admits_the_blocks_that_fit_the_timeout_and_the_wait() {
    let mut scheduler = Scheduler::new(1, Some(1000.0));
    let connections = [1, 2, 3].map(|host_index| open_remote_connection(&mut scheduler, host_index));
    let (max_wait, timeout) = (Duration::ZERO, Duration::from_secs(1));
    let demand = Demand { tenant: Some("acme".into()), block_bytes: 100, block_count: 8, max_wait, timeout };
    // Before an overload, only the configured rate refuses blocks.
    let counts =
        connections.map(|connection| scheduler.admit(connection, &demand, Timestamp::ZERO).block_count);
    assert_eq!(counts, [8, 2, 0]);
    scheduler.admit(connections[2], &Demand { timeout: 2 * timeout, ..demand.clone() }, Timestamp::ZERO);
    assert_eq!(
        scheduler.announce_wait(connections[0], &demand.tenant, timeout, Timestamp::ZERO),
        timeout / 4
    );
    // None of these gets has been sent in a third of their timeout.
    let now = Timestamp::ZERO + timeout / 3;
    assert_eq!(scheduler.announce_wait(connections[0], &demand.tenant, timeout, now).as_millis(), 1800);
    connections.into_iter().for_each(|connection| scheduler.close_connection(connection, now));
    let connection = open_remote_connection(&mut scheduler, 1);
    let mut admit = |tenant: &str, max_wait_ms, timeout_ms| {
        let [max_wait, timeout] = [max_wait_ms, timeout_ms].map(Duration::from_millis);
        let demand =
            Demand { tenant: Some(tenant.into()), block_bytes: 100, block_count: 8, max_wait, timeout };
        let decision = scheduler.admit(connection, &demand, now);
        (decision.wait.as_millis(), decision.block_count)
    };
    assert_eq!(admit("acme", 0, 550), (0, 5));
    assert_eq!(admit("acme", 499, 9000), (500, 0));
    assert_eq!(admit("acme", 500, 750), (500, 2));
    assert_eq!(admit("other", 0, 650), (0, 3));
    assert_eq!(admit("third", 0, 2000), (0, 0));
    assert_eq!(admit("third", 0, 3000), (0, 8));
    scheduler.close_connection(connection, now);
    assert_eq!(scheduler.collect_load(now).queued_bytes, 0);
}

#[test]
fn a_blocked_grant_resumes_only_after_a_tenant_that_has_sent_less() {
    let (mut scheduler, now) = (Scheduler::new(1, None), Default::default());
    let route = Route { thread_index: 0, host: [10, 0, 0, 1].into(), is_same_host: true, segment_bytes: 1 };
    let [blocked, running, light] = ["greedy", "greedy", "light"].map(|tenant| {
        let (connection, timeout) = (scheduler.open_connection(route), Duration::MAX);
        let tenant = Some(tenant.into());
        let demand = Demand { tenant, block_bytes: BLOCK_BYTES, block_count: 1, max_wait: timeout, timeout };
        scheduler.admit(connection, &demand, now);
        connection
    });
    let result = SendResult { sent_bytes: BLOCK_BYTES, ..SendResult::default() };
    assert!(scheduler.take_grant(blocked, now).is_some() && scheduler.take_grant(running, now).is_none());
    scheduler.block_connection(blocked, now);
    assert!(scheduler.take_grant(running, now).is_some());
    assert!(!scheduler.resume_grant(blocked, now) && scheduler.take_grant(light, now).is_none());
    scheduler.finish_grant(running, result, now);
    assert!(!scheduler.resume_grant(blocked, now) && scheduler.take_grant(light, now).is_some());
    scheduler.finish_grant(light, result, now);
    assert!(scheduler.resume_grant(blocked, now));
}

#[test]
fn moves_use_the_bandwidth_that_gets_leave_and_barely_delay_them() {
    let run = |has_moves: bool| {
        let (mut model, mut step_count) = (create_model(64), 0);
        // Only the gets are random, so both runs have the same ones.
        let mut offer = |model: &mut Model| {
            model.offer_load("acme", 0..CONNECTION_COUNT / 2, 0.6 * model.link_rate);
            step_count += 1;
            if has_moves && step_count % 40 == 0 {
                model
                    .submit_get(MOVE_TENANT, CONNECTION_COUNT / 2 + step_count / 40 % (CONNECTION_COUNT / 2));
            }
        };
        model.run(1.0, &mut offer);
        let mut gets = model.run(20.0, &mut offer);
        gets.retain(|get| get.tenant == "acme");
        let wait_ms = compute_percentile_ms(gets.iter().map(|get| get.decision.wait), 99);
        (compute_p99_ms(&gets), wait_ms, model.busy_time.as_secs_f64() / 20.0)
    };
    let ((base_ms, ..), (p99_ms, wait_ms, busy_share)) = (run(false), run(true));
    println!("p99 {base_ms:.1} ms without moves and {p99_ms:.1} ms with them; busy {busy_share:.3}");
    assert!(busy_share >= 0.97 && p99_ms.max(wait_ms) <= 1.5 * base_ms);
}

#[test]
fn moves_of_a_late_drain_get_their_fraction_of_an_overloaded_link_and_gets_the_rest() {
    let mut model = create_measured_model(64);
    model.scheduler.set_move_demand(0.6);
    let offer = |model: &mut Model| {
        model.offer_load("acme", 0..CONNECTION_COUNT / 2, model.link_rate);
        model.offer_load("other", 0..CONNECTION_COUNT / 2, model.link_rate);
        model.offer_load(MOVE_TENANT, CONNECTION_COUNT / 2..CONNECTION_COUNT, model.link_rate);
    };
    model.run(1.0, offer);
    let gets = model.run(10.0, offer);
    let [move_fraction, get_fraction] = [true, false].map(|is_move| {
        let gets = gets.iter().filter(|get| {
            (get.tenant == MOVE_TENANT) == is_move
                && get.get_latency().is_some_and(|latency| latency <= Duration::from_secs(1))
        });
        gets.map(|get| get.decision.block_count as u64 * model.block_bytes).sum::<u64>() as f64
            / 10.0
            / model.link_rate
    });
    assert!(move_fraction > 0.7 && get_fraction > 0.15, "{move_fraction:.2} and {get_fraction:.2}");
}

fn open_remote_connection(scheduler: &mut Scheduler, host_index: u8) -> ConnectionId {
    let host = [10, 0, 0, host_index].into();
    scheduler.open_connection(Route { thread_index: 0, host, is_same_host: false, segment_bytes: 1448 })
}

fn queue_get(scheduler: &mut Scheduler, connection: ConnectionId, block_bytes: u64, now: Timestamp) {
    let (max_wait, timeout) = (Duration::MAX, Duration::MAX);
    let demand = Demand { tenant: Some("acme".into()), block_bytes, block_count: 1, max_wait, timeout };
    assert_eq!(scheduler.admit(connection, &demand, now).block_count, 1);
}

#[test]
fn only_a_small_get_is_sent_while_another_connection_holds_the_thread() {
    let (mut scheduler, now) = (Scheduler::new(1, None), Timestamp::ZERO);
    let has_grant = [BLOCK_BYTES, BLOCK_BYTES, 32 << 10].map(|block_bytes| {
        let connection = open_remote_connection(&mut scheduler, 1);
        queue_get(&mut scheduler, connection, block_bytes, now);
        scheduler.take_grant(connection, now).is_some()
    });
    assert_eq!(has_grant, [true, false, true]);
}

/// Sends one get of `byte_count` bytes, of which none is acknowledged yet.
fn send_get(scheduler: &mut Scheduler, connection: ConnectionId, byte_count: u64, now: Timestamp) {
    queue_get(scheduler, connection, byte_count, now);
    let sent_bytes = scheduler.take_grant(connection, now).unwrap().byte_count;
    scheduler.finish_grant(connection, SendResult { sent_bytes, ..SendResult::default() }, now);
}

#[test]
fn one_slow_host_beside_light_traffic_does_not_show_a_saturated_link() {
    let (mut scheduler, mut now) = (Scheduler::new(1, None), Timestamp::ZERO);
    let [slow, fast @ ..] = [1, 2, 3, 4].map(|host_index| open_remote_connection(&mut scheduler, host_index));
    send_get(&mut scheduler, fast[0], 32 << 10, now);
    scheduler.report_delivery(fast[0], Delivery::default(), now);
    send_get(&mut scheduler, slow, BLOCK_BYTES, now);
    for (step_count, &connection) in (1..100).zip(fast.iter().cycle()) {
        send_get(&mut scheduler, connection, 32 << 10, now);
        // The timer of the report alone makes the latency look like a queue.
        now += Duration::from_millis(2);
        scheduler.report_delivery(connection, Delivery::default(), now);
        now += Duration::from_millis(2);
        let delivery = Delivery { unacknowledged_bytes: BLOCK_BYTES - step_count * 4096, is_blocked: false };
        scheduler.report_delivery(slow, delivery, now);
        assert_eq!(scheduler.collect_load(now).link_bytes_per_second, None, "after {step_count} gets");
    }
}

#[test]
fn reports_that_a_busy_thread_delays_do_not_show_a_saturated_link() {
    let (mut scheduler, mut now) = (Scheduler::new(1, None), Timestamp::ZERO);
    let connections = [1, 2, 3, 4].map(|host_index| open_remote_connection(&mut scheduler, host_index));
    for (index, &connection) in connections.iter().cycle().take(30).enumerate() {
        queue_get(&mut scheduler, connection, 32 << 10, now);
        let sent_bytes = scheduler.take_grant(connection, now).unwrap().byte_count;
        scheduler.finish_grant(connection, SendResult { sent_bytes, ..SendResult::default() }, now);
        let in_flight = Delivery { unacknowledged_bytes: sent_bytes, is_blocked: false };
        now += scheduler.report_delivery(connection, in_flight, now).unwrap();
        now += Duration::from_millis(if index < 10 { 0 } else { 20 });
        scheduler.report_delivery(connection, Delivery::default(), now);
        assert_eq!(scheduler.collect_load(now).link_bytes_per_second, None, "after {index} gets");
    }
}

#[test]
fn reader_on_the_same_host_is_not_held_back_by_its_tenants_share_of_the_link() {
    let count_grants = |tenant: &'static str| {
        let (mut model, mut grant_count) = (create_measured_model(16), 0);
        (model.block_bytes, model.max_queued_bytes) = (BLOCK_BYTES / 4, 128 << 10);
        model.run(3.0, |model| {
            model.offer_load("few", 0..1, model.link_rate);
            model.offer_load("many", CONNECTIONS_PER_HOST..17 * CONNECTIONS_PER_HOST, 2.0 * model.link_rate);
            let (scheduler, timeout) = (&mut model.scheduler, Duration::MAX);
            let route =
                Route { thread_index: 1, host: [127, 0, 0, 1].into(), is_same_host: true, segment_bytes: 1 };
            let connection = scheduler.open_connection(route);
            let demand = Demand {
                tenant: Some(tenant.into()),
                block_bytes: BLOCK_BYTES,
                block_count: 1,
                max_wait: timeout,
                timeout,
            };
            scheduler.admit(connection, &demand, model.now);
            grant_count += usize::from(scheduler.take_grant(connection, model.now).is_some());
            scheduler.close_connection(connection, model.now);
        });
        grant_count
    };
    let [leading_count, control_count] = ["many", "other"].map(count_grants);
    println!("{leading_count} grants, and {control_count} as another tenant");
    assert!(leading_count > control_count * 9 / 10);
}

/// Other nodes fill the host's link at first, so its window is the smallest. The stopped reader has the older get.
#[test]
fn stopped_reader_does_not_hold_the_window_of_its_host() {
    const HOST_RATE: f64 = 100e6;
    for delay_seconds in [0.0, 0.05, 0.3] {
        let mut model = Model::new(1, 1, LINK_RATE, 32 << 10);
        let submit_8_mib =
            |model: &mut Model, connection| [(); 32].map(|()| model.submit_get("acme", connection))[31];
        model.host_rates = [(0, HOST_RATE / 20.0)].into();
        model.run(1.0, |model| model.offer_load("acme", 0..1, HOST_RATE / 15.0));
        submit_8_mib(&mut model, 0);
        (model.host_rates, model.stopped_connections) = ([(0, HOST_RATE)].into(), vec![0]);
        model.run(delay_seconds, |_| ());
        let transfer = submit_8_mib(&mut model, 1).transfer;
        model.run(1.0, |_| ());
        let (latency, link_seconds) = (model.gets[&transfer].get_latency(), (16 << 20) as f64 / HOST_RATE);
        println!("{delay_seconds} s after the stop: {latency:?}");
        assert!(latency.is_some_and(|latency| latency.as_secs_f64() < 1.5 * link_seconds), "{latency:?}");
    }
}

/// Between virtual machines one connection carries a fraction of the link, and some hosts are much slower still.
#[test]
fn hosts_that_are_slower_than_the_link_do_not_hold_up_the_others() {
    for (divisor, load) in [(5, 0.2), (5, 0.5), (64, 0.5)] {
        let mut model = create_measured_model(divisor);
        model.block_bytes = model.block_bytes.max(BLOCK_BYTES / divisor * 2);
        let link_rate = model.link_rate;
        let get_divisor = |host_index: usize| [40.0, 2.0, 5.0, 3.0, 10.0, 5.0, 3.0, 5.0][host_index % 8];
        model.host_rates = (0..HOST_COUNT).map(|index| (index, link_rate / get_divisor(index))).collect();
        let gets = model.run(60.0, |model| model.offer_load("acme", 0..CONNECTION_COUNT, load * link_rate));
        let cut_count = gets.iter().filter(|get| get.decision.block_count < 8).count();
        let get_time = Duration::from_secs_f64(8.0 * model.block_bytes as f64 / link_rate);
        let delays = gets.iter().filter(|get| get.decision.block_count == 8).map(|get| {
            let own_time = get_time.mul_f64(get_divisor(get.connection / CONNECTIONS_PER_HOST));
            get.get_latency().unwrap_or(Duration::from_secs(1)).saturating_sub(own_time)
        });
        let delay_ms = compute_percentile_ms(delays, 90);
        println!(
            "1/{divisor} of the link at a load of {load}: {cut_count} of {} gets cut, p90 of the delay {delay_ms:.1} ms",
            gets.len()
        );
        assert!(cut_count * 100 < gets.len() && delay_ms < 50.0);
    }
}

/// The kernel divides a full link by socket, so the route to each of a few hosts looks saturated too.
#[test]
fn overload_from_a_few_hosts_with_several_sockets_is_refused_and_reported() {
    let cases = [(4, 250, 0.01), (8, 250, 0.01), (16, 250, 0.01), (8, 1000, 0.1), (16, 1000, 0.1)];
    for (host_count, max_wait_ms, max_late_share) in cases {
        let mut model = Model::new(host_count, 2, LINK_RATE / 16.0, BLOCK_BYTES / 4);
        model.max_wait = Duration::from_millis(max_wait_ms);
        model.max_queued_bytes = 128 << 10;
        let connections = 0..host_count * CONNECTIONS_PER_HOST;
        let offer = |model: &mut Model| model.offer_load("acme", connections.clone(), 3.0 * model.link_rate);
        model.run(3.0, offer);
        let mut backlogs = Vec::new();
        let gets = model.run(6.0, |model| {
            offer(model);
            backlogs.push(model.scheduler.collect_load(model.now).backlog);
        });
        let admitted = Vec::from_iter(gets.iter().filter(|get| get.decision.block_count > 0));
        let is_late = |get: &&&Get| get.get_latency().is_none_or(|latency| latency > Duration::from_secs(1));
        let late_share = admitted.iter().filter(is_late).count() as f64 / admitted.len() as f64;
        let backlog_ms = compute_percentile_ms(backlogs, 50);
        println!("{host_count} hosts: {late_share:.3} late, median backlog {backlog_ms:.0} ms");
        assert!(late_share < max_late_share, "{late_share:.2} of the admitted gets outlast their timeout");
        assert!(backlog_ms > 125.0, "the median backlog is {backlog_ms:.0} ms");
        assert!(model.busy_time.as_secs_f64() / 6.0 >= 0.97);
    }
}

#[test]
fn queued_gets_of_hosts_that_are_cut_off_do_not_close_the_link() {
    const DEAD_HOST_COUNT: usize = 32;
    let mut model = Model::new(HOST_COUNT, 8, 125e6, 128 << 10);
    model.run(1.0, |model| model.offer_load("acme", 0..CONNECTION_COUNT, 2.0 * model.link_rate));
    model.run(1.0, |_| ());
    model.max_wait = Duration::from_secs(1);
    model.host_rates.extend((0..DEAD_HOST_COUNT).map(|host| (host, 0.0)));
    for connection in 0..DEAD_HOST_COUNT * CONNECTIONS_PER_HOST {
        model.submit_get("acme", connection);
    }
    model.max_wait = Duration::from_millis(290);
    model.run(1.0, |_| ());
    let healthy_connections = DEAD_HOST_COUNT * CONNECTIONS_PER_HOST..CONNECTION_COUNT;
    let gets =
        model.run(4.0, |model| model.offer_load("acme", healthy_connections.clone(), 0.1 * model.link_rate));
    let late_count =
        gets.iter().filter(|get| get.get_latency().is_none_or(|latency| latency.as_millis() > 900)).count();
    assert!(gets.len() >= 30 && late_count == 0, "{late_count} of {}", gets.len());
}

#[test]
fn first_burst_of_a_node_queues_no_longer_than_later_ones() {
    let mut model = Model::new(HOST_COUNT, 8, 40e6, 32 << 10);
    for connection in 0..CONNECTION_COUNT {
        model.submit_get("acme", connection);
    }
    model.run(3.0, |_| ());
    let max_delay_ms = compute_percentile_ms(model.queue_delays.iter().copied(), 100);
    assert!(max_delay_ms <= 130.0, "{max_delay_ms}");
    assert!(model.gets.values().all(|get| get.finished_at.is_some()));
}

#[test]
fn overload_is_refused_on_a_link_that_carries_less_than_its_configured_rate() {
    let link_rate = LINK_RATE / 64.0;
    for configured_rate in [link_rate * 1.25, link_rate * 1.8] {
        let mut model =
            Model::with_configured_rate(HOST_COUNT, 8, link_rate, BLOCK_BYTES / 64, Some(configured_rate));
        expect_good_overload(&mut model, 0..CONNECTION_COUNT, 2.0);
    }
}

#[test]
fn slow_hosts_do_not_replace_the_configured_rate() {
    const SLOW_COUNT: usize = 4 * CONNECTIONS_PER_HOST;
    let mut model = Model::with_configured_rate(HOST_COUNT, 8, 500e6, BLOCK_BYTES, Some(500e6));
    model.host_rates.extend((0..4).map(|host| (host, 2e6)));
    (0..SLOW_COUNT).for_each(|connection| _ = model.submit_get("acme", connection));
    model.run(10.0, |_| ());
    assert_eq!(model.scheduler.collect_load(model.now).link_bytes_per_second, Some(500e6));
}

#[test]
fn overload_is_refused_on_a_link_with_a_quarter_of_its_configured_rate() {
    let link_rate = LINK_RATE / 64.0;
    let mut model =
        Model::with_configured_rate(HOST_COUNT, 8, link_rate, BLOCK_BYTES / 64, Some(4.0 * link_rate));
    let offer = |model: &mut Model| model.offer_load("acme", 0..CONNECTION_COUNT, 3.0 * link_rate);
    model.run(2.0, offer);
    let gets = model.run(4.0, offer);
    let p99_ms = compute_p99_ms(gets.iter().filter(|get| get.decision.block_count > 0));
    assert!(p99_ms < 500.0, "admitted gets take {p99_ms:.0} ms, although they accept a wait of 250 ms");
}

#[test]
fn get_that_is_queued_among_those_of_cut_off_hosts_is_served() {
    const DEAD_COUNT: usize = 32 * CONNECTIONS_PER_HOST;
    let mut model = Model::new(HOST_COUNT, 8, 125e6, 128 << 10);
    model.host_rates.extend((0..DEAD_COUNT / CONNECTIONS_PER_HOST).map(|host| (host, 0.0)));
    (0..DEAD_COUNT / 2).for_each(|connection| _ = model.submit_get("acme", connection));
    let transfer = model.submit_get("acme", DEAD_COUNT).transfer;
    (DEAD_COUNT / 2..DEAD_COUNT).for_each(|connection| _ = model.submit_get("acme", connection));
    model.run(2.0, |_| ());
    assert!(model.gets[&transfer].finished_at.is_some());
}

/// Between virtual machines, the round trip changes all the time, and the network pauses. Returns the gets' p99.
fn measure_jittery_link(load: f64, max_pause_ms: u64) -> f64 {
    let mut model = Model::new(24, 4, 870e6, 512 << 10);
    model.host_rates = (0..24).map(|host| (host, 170e6)).collect();
    let gets = model.run(20.0, |model| {
        if model.random.random_ratio(1, 400) {
            model.round_trip = Duration::from_micros(model.random.random_range(2_000..20_000));
        }
        if model.random.random_ratio(1, 15_000) {
            model.frozen_until =
                model.now + Duration::from_millis(model.random.random_range(0..=max_pause_ms));
        }
        model.offer_load("acme", 0..24 * CONNECTIONS_PER_HOST, load * model.link_rate);
    });
    compute_p99_ms(&gets)
}

/// A get takes 25 ms on its host's link. Without any window, the p99 is about 50, 65 and 170 ms.
#[test]
fn jitter_does_not_throttle_a_link_that_is_mostly_idle() {
    let p99_ms =
        [(0.1, 0), (0.3, 0), (0.3, 150)].map(|(load, max_pause_ms)| measure_jittery_link(load, max_pause_ms));
    println!("p99 with jitter: {p99_ms:.0?} ms");
    assert!(p99_ms[0] < 70.0 && p99_ms[1] < 120.0 && p99_ms[2] < 280.0, "{p99_ms:.0?}");
}

/// Each get that ends is replaced, so the backlog stays at 0.65 of the timeout.
#[test]
fn steady_backlog_that_fits_the_timeout_is_no_overload() {
    let mut model = create_measured_model(64);
    let get_count = (0.65 * model.link_rate / (8 * model.block_bytes) as f64) as usize;
    let mut transfers =
        Vec::from_iter((0..get_count).map(|index| model.submit_get("acme", 3 * index).transfer));
    let gets = model.run(4.0, |model| {
        for (index, transfer) in transfers.iter_mut().enumerate() {
            if model.gets[transfer].finished_at.is_some() {
                *transfer = model.submit_get("acme", 3 * index).transfer;
            }
        }
    });
    assert!(gets.len() > 5 * get_count && compute_p99_ms(&gets) < 750.0);
    assert!(gets.iter().all(|get| get.decision.block_count == 8));
}
