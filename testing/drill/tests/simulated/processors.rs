//! Virtual drills in which work takes time.

use rayon::prelude::*;
use tidegate_drill::{report::Report, simulated};
use tidegate_scenario::Scenario;

const TERMINAL: &str = r#"
name = "processors"
warmup = "500ms"
duration = "2s"
cluster = { nodes = 3 }
terminal = { zones = 1, carriers = 12, planners = 12 }
network = { delay = "250us" }

[[traffic]]
name = "position"
kind = "message"
from = "carrier"
to = "planner"
rate = 5000
priority = "control"
deadline = "50ms"
work = "100us"

[processors]
"#;

fn drill(processors: &str) -> Report {
    seeded(0, processors)
}

fn seeded(seed: u64, processors: &str) -> Report {
    let scenario = Scenario::parse("test", &format!("{TERMINAL}{processors}")).unwrap();
    simulated::run(&Scenario { seed, ..scenario }, None).unwrap()
}

fn percent_on_time(report: &Report) -> u64 {
    let traffic = &report.verdict.traffic["position"];
    traffic.on_time * 100 / traffic.offered
}

#[test]
fn handlers_and_the_runtime_share_the_cores_with_other_threads() {
    let roomy = drill("cores = 4");
    assert!(percent_on_time(&roomy) == 100 && (0.55..1.0).contains(&roomy.cores.unwrap()), "{roomy}");
    let crowded = drill("cores = 1\nbusy_loops = 8");
    assert!(percent_on_time(&crowded) < 80 && crowded.cores.unwrap() < 0.5, "{crowded}");
    let apart = drill("cores = 1\nshared = false");
    assert_eq!(percent_on_time(&apart), 100, "{apart}");
}

#[test]
fn a_node_that_keeps_losing_its_core_accepts_nothing_that_then_misses() {
    let runs: Vec<_> = (0..12).flat_map(|seed| [1, 2, 4, 8].map(|loops| (seed, loops))).collect();
    let misses_of = |(seed, busy_loops)| {
        let report = seeded(seed, &format!("cores = 1\nbusy_loops = {busy_loops}"));
        let missed = report.verdict.traffic["position"].accepted_then_missed;
        assert!(percent_on_time(&report) >= 50 && missed < 20, "{busy_loops}: {report}");
        missed
    };
    let missed: Vec<_> = runs.into_par_iter().map(misses_of).collect();
    assert!(missed.iter().all(|&it| it == 0), "drill-8: {missed:?}");
}

#[test]
fn spells_of_late_wake_ups_cost_time() {
    let report = drill(
        r#"cores = 4
        spells = { every = "1s", lasts = "200ms", late_by = "30ms" }"#,
    );
    assert!((60..95).contains(&percent_on_time(&report)), "{report}");
}

/// Each node needs a fifth of a core, and has two.
#[test]
fn stolen_time_refuses_nothing_on_hosts_that_have_room() {
    let report = on_three_nodes(
        "terminal = { zones = 1, carriers = 18, planners = 45 }
        traffic = [{ name = 'position', kind = 'message', from = 'planner', to = 'planner', rate = 9000, \
                     priority = 'bulk', deadline = '2s', work = '40us' }]
        [processors]
        cores = 2
        shared = false
        slowdown = 3
        steal = { mean = 0.45, most = 0.45, spell = '1s', freeze = '4ms' }",
    );
    let traffic = &report.verdict.traffic["position"];
    assert_eq!(traffic.on_time, traffic.offered, "{report}");
}

/// With a busy loop for each core of each host.
fn beside_other_programs(seed: u64, bulk_rate: u32) -> Report {
    let text = format!(
        "name = 'loops'
        warmup = '500ms'
        duration = '1s'
        cluster = {{ nodes = 3 }}
        terminal = {{ zones = 1, carriers = 18, planners = 45 }}
        network = {{ delay = '250us' }}
        processors = {{ cores = 2, shared = false, slowdown = 3, busy_loops = 2, real_time = true }}
        traffic = [
            {{ name = 'position', kind = 'message', from = 'carrier', to = 'planner', rate = 2000, priority = 'control', deadline = '100ms' }},
            {{ name = 'bulk', kind = 'message', from = 'planner', to = 'planner', rate = {bulk_rate}, priority = 'bulk', deadline = '2s', bytes = 500, work = '10us' }},
        ]"
    );
    simulated::run(&Scenario { seed, ..Scenario::parse("test", &text).unwrap() }, None).unwrap()
}

#[test]
fn other_programs_that_fill_its_host_make_a_node_refuse_only_what_its_share_cannot_carry() {
    (1..=3).into_par_iter().for_each(|seed| {
        let [light, heavy] = [6_000, 120_000].map(|rate| beside_other_programs(seed, rate));
        assert_eq!(light.verdict.traffic["bulk"].on_time, light.verdict.traffic["bulk"].offered, "{light}");
        assert!(percent_on_time(&heavy) >= 99 && heavy.verdict.traffic["bulk"].refused > 0, "{heavy}");
    });
}

#[test]
fn stolen_time_hides_no_host_that_is_full() {
    let report = shortage_with(2, ", steal = { mean = 0.3, most = 0.3, spell = '1s', freeze = '500us' }");
    assert!(matches!(shares(&report), [0..=80, _, 99..=100, 98..=100]), "{report}");
}

/// Six nodes on two slow cores, with this many times a load that takes about two thirds of them.
fn shortage(times: u64) -> Report {
    shortage_with(times, "")
}

fn shortage_with(times: u64, more_of_processors: &str) -> Report {
    let traffic = [
        ("position", "carrier", "planner", 8_000 * times, "control", "100ms"),
        ("lift", "carrier", "crane", 60, "control", "100ms"),
        ("route", "planner", "carrier", 4_000 * times, "normal", "200ms"),
        ("planning", "planner", "planner", 8_000 * times, "bulk", "2s"),
    ];
    let table = |(name, from, to, rate, priority, deadline)| {
        format!(
            "{{ name = '{name}', kind = 'message', from = '{from}', to = '{to}', rate = {rate}, \
             priority = '{priority}', deadline = '{deadline}', work = '1us' }}"
        )
    };
    let text = format!(
        "name = 'shortage'
        warmup = '1s'
        duration = '2s'
        cluster = {{ nodes = 6 }}
        terminal = {{ zones = 1, carriers = 36, cranes = 6, planners = 60 }}
        network = {{ delay = '250us' }}
        processors = {{ cores = 2, slowdown = 6, real_time = true{more_of_processors} }}
        traffic = [{}]",
        traffic.map(table).join(", ")
    );
    simulated::run(&Scenario::parse("test", &text).unwrap(), None).unwrap()
}

fn shares(report: &Report) -> [u64; 4] {
    let share = |name| &report.verdict.traffic[name];
    ["planning", "route", "position", "lift"].map(share).map(|it| it.on_time * 100 / it.offered)
}

#[test]
fn a_shortage_of_processors_costs_bulk_then_normal_traffic_then_position_reports_and_not_lifts() {
    let (fits, tight, tenfold) = (shortage(1), shortage(3), shortage(10));
    assert_eq!(shares(&fits), [100; 4], "{fits}");
    assert!(matches!(shares(&tight), [5..=80, 90..=100, 99..=100, 100]), "{tight}");
    let tenfold_shares @ [.., position, lift] = shares(&tenfold);
    assert!(matches!(tenfold_shares, [0, 0, 80..=99, 90..=100]) && position < lift, "{tenfold}");
}

fn on_three_nodes(rest: &str) -> Report {
    let head = "name = 'crowd'\nwarmup = '1s'\nduration = '2s'\ncluster = { nodes = 3 }\nnetwork = { delay = '250us' }";
    simulated::run(&Scenario::parse("test", &format!("{head}\n{rest}")).unwrap(), None).unwrap()
}

/// If that bulk were logged to be refused, under 1% would be on time.
#[test]
fn a_short_node_refuses_what_its_long_turns_send_without_logging_it() {
    let report = on_three_nodes(
        "terminal = { zones = 1, carriers = 3, planners = 60 }
        processors = { cores = 1, slowdown = 4 }
        traffic = [
            { name = 'position', kind = 'message', from = 'planner', to = 'planner', rate = 20000, \
              priority = 'control', deadline = '100ms', work = '20us' },
            { name = 'survey', kind = 'message', from = 'carrier', to = 'planner', rate = 40000, \
              priority = 'bulk', deadline = '2s', timer_work = '3ms' },
        ]",
    );
    assert!(percent_on_time(&report) >= 15, "{report}");
}

/// Asking every 100 ms would take 36 a second.
#[test]
fn gateways_whose_default_stops_go_unanswered_ask_ever_less_often() {
    let report = on_three_nodes(
        "terminal = { zones = 1, carriers = 12, planners = 3, gateways = true }
        traffic = [{ name = 'stop', kind = 'stop', from = 'client', to = 'equipment', rate = 2, \
                     priority = 'safety', deadline = '20ms' }]
        fault = [{ at = '0s', lasts = '2s', do = 'pause', nodes = [0, 1] }]",
    );
    let gateways = report.gateways.as_ref().unwrap();
    assert!((10.0..27.0).contains(&(gateways.sent_per_s / f64::from(gateways.count))), "{report}");
}

/// On a host with no cores to spare, that work would make further stops late.
#[test]
fn stops_that_a_pause_has_made_late_cost_their_gateways_little_more_than_others() {
    let sent = |faults: &str| {
        let report = on_three_nodes(&format!(
            "terminal = {{ zones = 1, carriers = 12, planners = 3, gateways = true }}
            traffic = [{{ name = 'stop', kind = 'stop', from = 'client', to = 'equipment', rate = 50, bytes = 32, \
                         priority = 'safety', deadline = '20ms' }}]
            fault = [{faults}]"
        ));
        report.gateways.unwrap().sent_per_s
    };
    let (calm, paused) = (sent(""), sent("{ at = '500ms', lasts = '400ms', do = 'pause', nodes = 'all' }"));
    assert!(paused < calm * 1.3, "late stops cost {paused} datagrams a second, and others {calm}");
}

/// Nine slow hosts, each of whose threads is offered about twice what it can do.
#[test]
fn a_full_thread_keeps_room_for_short_deadlines_and_stops() {
    let text = "name = 'full'
        warmup = '1s'
        duration = '2s'
        cluster = { nodes = 9 }
        terminal = { zones = 1, carriers = 54, planners = 90 }
        network = { delay = '250us', jitter = '400us' }
        processors = { cores = 2, shared = false, real_time = true, slowdown = 9 }
        traffic = [
            { name = 'near', kind = 'message', from = 'carrier', to = 'planner', rate = 12000, priority = 'control', deadline = '35ms', bytes = 100 },
            { name = 'plans', kind = 'message', from = 'planner', to = 'planner', rate = 6000, priority = 'bulk', deadline = '2s', bytes = [100, 20000] },
            { name = 'stop', kind = 'stop', from = 'client', rate = 20, priority = 'safety', deadline = '20ms' },
        ]";
    let run =
        |seed| simulated::run(&Scenario { seed, ..Scenario::parse("test", text).unwrap() }, None).unwrap();
    let reports: Vec<_> = (0..8).into_par_iter().map(run).collect();
    let [near, stops] = ["near", "stop"].map(|name| {
        let all = || reports.iter().map(|it| &it.verdict.traffic[name]);
        all().map(|it| it.on_time).sum::<u64>() * 100 / all().map(|it| it.offered).sum::<u64>()
    });
    assert!(near >= 89 && stops >= 97, "{near}% of messages, and {stops}% of stops");
}
