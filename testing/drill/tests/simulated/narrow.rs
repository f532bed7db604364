//! When the network is the limit, urgent traffic still lands, and bulk takes what is left.

use std::{path::Path, time::Duration};

use rayon::prelude::*;
use tidegate_drill::{
    report::{Conclusion, Report},
    simulated,
};
use tidegate_scenario::{Arrival, Scenario};

const TERMINAL: &str = r#"
name = "narrow"
warmup = "1s"
duration = "2s"
cluster = { nodes = 6 }
terminal = { zones = 2, carriers = 12, cranes = 2, planners = 30 }
network = { delay = "250us", jitter = "250us", LIMIT }

[[traffic]]
name = "stop"
kind = "stop"
from = "client"
rate = 50
priority = "safety"
deadline = "20ms"
local = 1.0

[[traffic]]
name = "position"
kind = "message"
from = "carrier"
to = "planner"
rate = 1000
priority = "control"
deadline = "80ms"

[[traffic]]
name = "bulk"
kind = "message"
from = "planner"
to = "TARGET"
rate = 8000
priority = "bulk"
deadline = "2s"
bytes = 2000
"#;

fn drill(limit: &str, target: &str) -> Report {
    drill_seed(0, limit, target)
}

fn drill_seed(seed: u64, limit: &str, target: &str) -> Report {
    let text = TERMINAL.replace("LIMIT", limit).replace("TARGET", target);
    simulated::run(&Scenario { seed, ..Scenario::parse("test", &text).unwrap() }, None).unwrap()
}

/// In thousandths.
fn on_time(report: &Report, traffic: &str) -> u64 {
    let traffic = &report.verdict.traffic[traffic];
    traffic.on_time * 1000 / traffic.offered
}

#[test]
fn bulk_takes_only_what_a_narrow_link_leaves() {
    for limit in ["mbit_per_s = 30", "packets_per_s = 3000"] {
        let report = drill(limit, "planner");
        assert!(on_time(&report, "stop") == 1000 && on_time(&report, "position") >= 999, "{limit}: {report}");
        assert!((50..500).contains(&on_time(&report, "bulk")), "{limit}: {report}");
        assert_eq!(report.conclusion(), Conclusion::PromisesKept, "{limit}: {report}");
    }
}

#[test]
fn bulk_in_the_stops_own_logs_costs_no_stop() {
    for (seed, limit) in (0..6).zip(["mbit_per_s = 30", "packets_per_s = 3000"].into_iter().cycle()) {
        let report = drill_seed(seed, limit, "carrier");
        assert!(on_time(&report, "stop") == 1000 && on_time(&report, "position") >= 999, "{limit}: {report}");
        assert_eq!(report.conclusion(), Conclusion::PromisesKept, "{limit}: {report}");
    }
}

#[test]
fn a_link_with_room_refuses_nothing() {
    let report = drill("mbit_per_s = 1000", "planner");
    assert!(["stop", "position", "bulk"].iter().all(|name| on_time(&report, name) == 1000), "{report}");
}

#[test]
fn bulk_gives_way_to_stops_where_many_packets_are_lost() {
    let report = drill("loss = 0.15", "carrier");
    assert!(on_time(&report, "stop") >= 980, "{report}");
}

/// The first second of a shipped scenario, which begins with its whole load at once.
fn start_of(name: &str, change: impl FnOnce(&mut Scenario)) -> Report {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"));
    let mut scenario = Scenario {
        warmup: Duration::ZERO,
        duration: Duration::from_secs(1),
        ..Scenario::load(&path).unwrap()
    };
    change(&mut scenario);
    simulated::run(&scenario, None).unwrap()
}

fn brakes_all(report: &Report) -> bool {
    let stops = &report.verdict.traffic["zone-stop"];
    stops.offered > 0 && stops.brakes.as_ref().is_some_and(|it| it.late_brakes.is_empty())
}

#[test]
fn stops_that_queue_on_narrow_links_depose_no_leader() {
    let report = start_of("stops-alone", |it| it.duration *= 3);
    assert!(brakes_all(&report) && report.counters["takeovers"] == 0, "{report}");
}

#[test]
fn a_shortage_of_packets_costs_bulk_first_and_no_stop() {
    for name in ["whole-load", "many-stops", "shared-link"] {
        let report = start_of(name, |it| it.warmup = it.duration);
        let [position, proximity, normal, bulk] =
            ["position", "proximity", "route", "planning"].map(|traffic| on_time(&report, traffic));
        // Control is two position reports to each proximity message.
        assert!(brakes_all(&report) && (position * 2 + proximity) / 3 >= 990, "{report}");
        assert!(normal + 10 >= bulk, "{report}");
    }
}

const BELOW_CALM_NEED: [(&str, f64); 2] = [("whole-load", 1_500.0), ("shared-link", 8_000.0)];

fn below_calm_need((name, packets): (&str, f64), seed: u64) -> Report {
    start_of(name, |it| {
        (it.seed, it.warmup, it.capacity.packets_per_s) = (seed, it.duration, Some(packets));
        // Stops that come together would not fit by themselves.
        it.traffic[0].rate = 5.0;
    })
}

#[test]
fn links_that_carry_less_than_the_calm_need_still_brake_most_stops_and_carry_most_control() {
    for case in BELOW_CALM_NEED {
        let reports: Vec<_> = (1..=8).into_par_iter().map(|seed| below_calm_need(case, seed)).collect();
        let shares @ [position, proximity, normal, bulk] = ["position", "proximity", "route", "planning"]
            .map(|traffic| reports.iter().map(|it| on_time(it, traffic)).sum::<u64>() / 8);
        assert!((position * 2 + proximity) / 3 >= 930 && normal >= bulk, "{case:?}: {shares:?}");
        let stops = || reports.iter().map(|it| &it.verdict.traffic["zone-stop"]);
        let late: u64 = stops().map(|it| it.offered - it.brakes.as_ref().unwrap().braked).sum();
        let offered: u64 = stops().map(|it| it.offered).sum();
        println!("{case:?}: {late} of {offered} stops did not brake, and {shares:?}");
        assert!(late * 8 < offered);
    }
}

#[test]
#[should_panic(expected = "queues-2")]
fn such_links_brake_every_stop() {
    for (seed, case) in (2..200).flat_map(|seed| BELOW_CALM_NEED.map(|case| (seed, case))) {
        let report = below_calm_need(case, seed);
        assert!(brakes_all(&report), "queues-2: {report}");
    }
}

/// The first second of a flood, with gateways.
fn lossy_flood(seed: u64, target: &str) -> Report {
    let text = TERMINAL.replace("LIMIT", "mbit_per_s = 30, loss = 0.005").replace("TARGET", target);
    let scenario = Scenario::parse("test", &text.replace("planners = 30", "planners = 30, gateways = true"));
    let (warmup, duration) = (Duration::ZERO, Duration::from_secs(1));
    simulated::run(&Scenario { seed, warmup, duration, ..scenario.unwrap() }, None).unwrap()
}

#[test]
fn a_flood_that_starts_at_once_on_a_narrow_lossy_link_breaks_no_promise() {
    for (seed, target) in (1..=4).zip(["planner", "carrier"].into_iter().cycle()) {
        let report = lossy_flood(seed, target);
        let brakes = report.verdict.traffic["stop"].brakes.as_ref().unwrap();
        assert!(brakes.late_brakes.is_empty() && report.conclusion() == Conclusion::PromisesKept, "{report}");
    }
}

#[test]
fn heavy_jitter_refuses_nothing() {
    let run = |seed| {
        let report = start_of("whole-load", |it| {
            (it.capacity, it.network.jitter) = (Default::default(), Duration::from_millis(10));
            (it.seed, it.warmup) = (seed, it.duration);
        });
        assert!(["route", "planning"].iter().all(|it| on_time(&report, it) >= 990), "{seed}: {report}");
        assert!(on_time(&report, "proximity") >= 980, "{seed}: {report}");
    };
    (1..=6).into_par_iter().for_each(run);
}

#[test]
fn jitter_is_not_taken_for_a_narrow_link() {
    let report = start_of("whole-load", |it| {
        (it.capacity, it.network.jitter) = (Default::default(), Duration::from_millis(5));
    });
    assert!(
        brakes_all(&report) && on_time(&report, "proximity") >= 990 && on_time(&report, "route") >= 900,
        "{report}"
    );
}

#[test]
fn spells_of_delay_on_links_with_no_limit_refuse_nothing() {
    ["noisy-network", "noisy-hosts"].into_par_iter().for_each(|name| {
        let report = start_of(name, |it| (it.warmup, it.duration) = (it.duration / 2, it.duration / 2));
        assert!(on_time(&report, "planning") == 1000 && on_time(&report, "route") >= 999, "{report}");
    });
}

#[test]
fn nor_do_they_on_narrow_links_that_have_room() {
    let spell = "[[fault]]\nat = '100ms'\ndo = 'slow-link'\nnodes = 'all'\ndelay = '5ms'\nlasts = '150ms'\nevery = '400ms'";
    let text = TERMINAL.replace("LIMIT", "packets_per_s = 8000").replace("TARGET", "planner") + spell;
    let text = text.replace("rate = 8000", "rate = 3000").replace("bytes = 2000", "bytes = 500");
    let report = simulated::run(&Scenario::parse("test", &text).unwrap(), None).unwrap();
    assert_eq!(on_time(&report, "bulk"), 1000, "{report}");
}

#[test]
fn a_gateway_on_a_wire_answers_a_stop_with_one_datagram() {
    let report = start_of("stops-alone", |it| (it.capacity, it.traffic[0].rate) = (Default::default(), 30.0));
    let (stops, gateways) =
        (report.verdict.traffic["zone-stop"].offered as f64, report.gateways.as_ref().unwrap());
    // Each also greets its replicas, with up to four datagrams a second.
    assert!(gateways.sent_per_s < stops * 63.0 * 1.5 + 126.0 * 4.0, "{report}");
}

#[test]
fn the_first_stops_on_a_shared_link_draw_no_storm_of_repeats() {
    for seed in 1..=4 {
        let report = start_of("shared-link", |it| {
            (it.seed, it.capacity.packets_per_s, it.capacity.nodes_per_link) =
                (seed, Some(6_000.0), Some(10));
            it.traffic.truncate(1);
            it.duration /= 2;
        });
        assert_eq!(report.verdict.traffic["zone-stop"].brakes.as_ref().unwrap().default_stops, 0, "{report}");
    }
}

/// No window paces so fast a link, so only the queue that stands on it can hold bulk back.
#[test]
fn bulk_gives_way_on_a_link_that_is_too_fast_to_pace() {
    let text = "name = 'fast'
        warmup = '1s'
        duration = '500ms'
        cluster = { nodes = 3 }
        terminal = { zones = 1, carriers = 12, planners = 30 }
        network = { delay = '250us', mbit_per_s = 400, queue = '3s' }
        traffic = [
            { name = 'position', kind = 'message', from = 'carrier', to = 'planner', rate = 2000, \
              priority = 'control', deadline = '100ms' },
            { name = 'flood', kind = 'message', from = 'planner', to = 'planner', rate = 4000, \
              priority = 'bulk', deadline = '2s', bytes = 16000 },
        ]";
    for seed in 1..=3 {
        let report =
            simulated::run(&Scenario { seed, ..Scenario::parse("test", text).unwrap() }, None).unwrap();
        assert!(on_time(&report, "position") >= 990 && on_time(&report, "flood") >= 300, "{report}");
    }
}

/// Of each thousand, how much control and how much bulk is on time.
fn beside_a_neighbours_bulk(seed: u64) -> (u64, u64) {
    let report = start_of("shared-link", |it| {
        (it.seed, it.warmup, it.capacity.packets_per_s) = (seed, it.duration * 2, Some(7_000.0));
    });
    let [position, proximity, bulk] = ["position", "proximity", "planning"].map(|it| on_time(&report, it));
    ((position * 2 + proximity) / 3, bulk)
}

/// A known issue. About one seed in seven shows it.
#[test]
#[should_panic(expected = "queues-2")]
fn control_has_no_bad_second_on_a_shared_link() {
    (1..200).for_each(|seed| assert!(beside_a_neighbours_bulk(seed).0 >= 990, "queues-2: seed {seed}"));
}

#[test]
fn one_nodes_bulk_gives_way_to_its_neighbours_control() {
    let (control, bulk): (Vec<_>, Vec<_>) = (1..=8).into_par_iter().map(beside_a_neighbours_bulk).unzip();
    assert!(control.iter().all(|&it| it >= 970), "{control:?}");
    assert!(control.iter().sum::<u64>() / 8 >= 990, "{control:?}");
    // In any one second, bulk gets from a thirtieth to two fifths through.
    assert!(bulk.iter().sum::<u64>() / 8 < 400, "{bulk:?}");
}

/// One stop fills the links of its zone for 25 ms, so a message of 50 ms cannot outwait two.
#[test]
fn it_does_so_in_every_second_in_which_no_two_stops_meet() {
    (1..=4).into_par_iter().for_each(|seed| {
        let report = start_of("shared-link", |it| {
            (it.seed, it.warmup, it.capacity.packets_per_s) = (seed, it.duration * 2, Some(7_000.0));
            (it.traffic[0].arrival, it.traffic[0].local) = (Arrival::Periodic, 1.0);
        });
        let shares = ["position", "proximity", "planning"].map(|it| on_time(&report, it));
        assert!(matches!(shares, [990..=1000, 990..=1000, 0..400]), "{seed}: {report}");
    });
}

/// While the link's budget overlooked plain messages, about half of such runs confirmed stops late.
#[test]
fn a_flood_that_has_waited_in_its_streams_is_not_logged_ahead_of_stops_all_at_once() {
    let confirms_all = |&seed: &u64| on_time(&lossy_flood(seed, "carrier"), "stop") == 1000;
    let good = (1..=16).into_par_iter().filter(confirms_all).count();
    assert!(good >= 12, "{good} of 16 runs confirmed every stop");
}

/// A known issue. Nearly every seed shows it.
#[test]
#[should_panic(expected = "queues-2")]
fn links_with_half_of_the_calm_need_break_no_promise() {
    for seed in 1..=6 {
        let report = start_of("whole-load", |it| {
            (it.seed, it.warmup, it.capacity.packets_per_s) = (seed, it.duration, Some(1_000.0));
        });
        assert_eq!(report.conclusion(), Conclusion::PromisesKept, "queues-2: {report}");
    }
}
