//! The figures of the report, on runs whose answers are known.

use tidegate_check::Why;

use super::*;

/// Both zones get a stop every 100 ms. These are zone 0's, from the end of the warm-up.
fn stops(drill: &Drill) -> Vec<(MessageId, Nanos)> {
    let is_wanted = |it: &Operation| {
        it.due >= 500 * MS && drill.plan.sender(it.id) == Some(drill.plan.client_sender(0, 0))
    };
    operations(&drill.plan, "stop").into_iter().filter(is_wanted).map(|it| (it.id, EPOCH + it.due)).collect()
}

#[test]
fn a_flawless_run_has_everything_valid_on_time_and_leaves_out_the_warm_up() {
    let drill = Drill::new();
    let verdict = drill.verdict();
    for (name, figures) in &verdict.traffic {
        let offered = operations(&drill.plan, name).iter().filter(|it| it.due >= 500 * MS).count() as u64;
        assert_eq!((figures.offered, figures.on_time), (offered, figures.valid), "{name}");
        assert_eq!(figures.valid < offered, name == "lift");
        assert_eq!(figures.timeline.iter().map(|moment| moment.on_time).sum::<u64>(), figures.on_time);
    }
    let (stop, order, lift) = (&verdict.traffic["stop"], &verdict.traffic["order"], &verdict.traffic["lift"]);
    assert_eq!((stop.offered, stop.latency.max_ms), (80, Some(2.006)), "until the last of five receipts");
    assert_eq!(order.latency.p50_ms, Some(11.0), "until the turn starts");
    assert_eq!(lift.handed_over + lift.missed, lift.offered);
    assert_eq!(lift.reasons["missed: constraint"], lift.missed);
    assert_eq!(lift.all_causes(), [], "a lift that was meant to be withheld has not failed");
    assert_eq!(verdict.on_time_messages_per_s * 4.0, (verdict.offered_messages - lift.missed) as f64);
}

#[test]
fn a_failure_is_infinite_and_counts_once() {
    let mut drill = Drill::new();
    let (id, due) = stops(&drill)[3];
    drill.fail(id, Outcome::Refused(Why::ClockTooUncertain), due + MS);
    let stop = &drill.verdict().traffic["stop"];
    assert_eq!((stop.on_time, stop.refused, stop.missed), (79, 1, 0));
    assert_eq!((stop.latency.p50_ms, stop.latency.p99_ms, stop.latency.max_ms), (Some(2.006), None, None));
    assert_eq!(stop.reasons["refused: clock_too_uncertain"], 5);
    assert_eq!(stop.all_causes(), [("refused: clock_too_uncertain", 1)]);
}

#[test]
fn a_stop_is_on_time_only_if_its_sender_knows_by_the_deadline() {
    for (waited, on_time) in [(20_000, 80), (20_001, 79)] {
        let mut drill = Drill::new();
        let (id, _) = stops(&drill)[3];
        let Event::Report { waited_us, .. } = &mut drill.find(is_report(id)).event else { unreachable!() };
        *waited_us = waited;
        let stop = &drill.verdict().traffic["stop"];
        assert_eq!((stop.on_time, stop.slow_receipts), (on_time, 80 - on_time));
    }
}

#[test]
fn an_outage_runs_to_the_next_good_stop_of_the_same_zone() {
    let mut drill = Drill::new();
    let stops = stops(&drill);
    for index in [5, 6, 7, 39] {
        drill.fail(stops[index].0, Outcome::Unconfirmed, stops[index].1 + 30 * MS);
    }
    for index in [5, 20, 35] {
        drill.fault(Effect::Pause, &[1], stops[index].1 + 5 * MS, stops[index].1 + 200 * MS);
    }
    let faults = drill.verdict().faults;
    let figures: Vec<_> = faults.iter().map(|it| (it.at_s, it.stops_failed, it.stop_outage_ms)).collect();
    assert_eq!(figures, [(0.505, 3, 300.0), (2.005, 0, 0.0), (3.505, 1, 100.0)]);
}

#[test]
fn a_fault_that_is_over_does_not_answer_for_the_next_one() {
    let mut drill = Drill::new();
    let (id, due) = stops(&drill)[10];
    drill.fail(id, Outcome::Unconfirmed, due + 30 * MS);
    drill.fault(Effect::Pause, &[1], due - 500 * MS, due + 500 * MS);
    drill.fault(Effect::Pause, &[2], due - 400 * MS, due - 100 * MS);
    drill.fault(Effect::Pause, &[3], due - 100 * MS, due + 500 * MS);
    assert_eq!(drill.verdict().faults.iter().map(|it| it.stops_failed).collect::<Vec<_>>(), [1, 0, 1]);
}

#[test]
fn what_a_dead_sender_never_sent_is_still_offered() {
    let mut drill = Drill::new();
    let offered = drill.verdict().traffic["order"].offered;
    let (id, due) = drill.last("order");
    drill.remove(|draft| is_turn(id)(draft) || is_report(id)(draft) || draft.at == due);
    drill.finds(&[]);
    let order = &drill.verdict().traffic["order"];
    assert_eq!((order.offered, order.on_time, order.unsent), (offered, offered - 1, 1));
}

#[test]
fn a_lone_failure_is_charged_at_a_strike_but_not_anywhere_in_a_long_fault() {
    for (failed, charged) in [(5, 1), (20, 0)] {
        let mut drill = Drill::new();
        let stops = stops(&drill);
        drill.fail(stops[failed].0, Outcome::Unconfirmed, stops[failed].1 + 30 * MS);
        drill.fault(Effect::Pause, &[1], stops[5].1 + 5 * MS, stops[28].1);
        let fault = &drill.verdict().faults[0];
        assert_eq!((fault.stops_failed, fault.stops_charged), (1, charged));
    }
}
