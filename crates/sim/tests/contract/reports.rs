//! When reports come, whatever else is on their stream and whatever the settings.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use tidegate_proto::*;

use crate::lab::*;

/// Sends a message that expires long before the one ahead of it on its stream, and cuts the client off before it runs.
fn unconfirmed_behind_another(
    lab: &mut Lab,
    (ahead, behind): (i64, i64),
) -> (Sent, tidegate_sim::Impairment) {
    let held =
        lab.send_note(planner(0, 0), Terms { release: ms(ahead - 1_000), ..terms(Priority::Normal, ahead) });
    lab.await_acceptance(&held);
    let sent =
        lab.send_note(planner(0, 1), Terms { release: ms(behind / 2), ..terms(Priority::Normal, behind) });
    lab.await_acceptance(&sent);
    let client = Peer::Client(lab.client);
    let cut = lab.partition([client]);
    lab.run_for(ms(behind + 1_000));
    assert_eq!(lab.reports(&sent, 0).pop().unwrap().1, Outcome::Unconfirmed { last: false });
    (sent, cut)
}

#[test]
fn unconfirmed_settles_behind_a_message_with_a_later_deadline() {
    for deadlines in [(9_000, 400), (100_000, 11_000)] {
        let mut lab = Lab::new(1, |_| {});
        let (sent, cut) = unconfirmed_behind_another(&mut lab, deadlines);
        lab.heal(cut);
        lab.run_for(Span::secs(1));
        let reports = lab.reports(&sent, 0);
        assert!(matches!(reports[..], [_, _, (_, Outcome::Delivered(_))]), "{reports:?}");
    }
}

#[test]
fn unconfirmed_becomes_final_on_time_behind_a_message_with_a_later_deadline() {
    let mut lab =
        Lab::new(1, |setup| Arc::make_mut(&mut setup.cluster).settings.settle_within = Span::secs(2));
    let (sent, _) = unconfirmed_behind_another(&mut lab, (100_000, 11_000));
    lab.run_for(ms(1_100));
    assert_eq!(lab.reports(&sent, 0).pop().unwrap().1, Outcome::Unconfirmed { last: true });
}

#[test]
fn reports_leave_a_fifth_of_their_bound_to_spare_with_any_tick() {
    for tick in [1, 10, 13, 50, 100] {
        let mut lab = Lab::new(1, |setup| Arc::make_mut(&mut setup.cluster).settings.tick = ms(tick));
        lab.run_for(Span::secs(1));
        lab.partition((3..6).map(node));
        let (mut sends, mut triggers) = (Vec::new(), Vec::new());
        for _ in 0..30 {
            sends.push(lab.send_note(carrier(3, 0), control(500)));
            let (trigger, onward) = (lab.note(planner(0, 0)), lab.note(carrier(3, 0)));
            lab.relay(&trigger, &onward, control(500));
            lab.send(&trigger, control(900));
            triggers.push(trigger);
            lab.run_for(ms(7));
        }
        lab.run_for(Span::secs(2));
        let mut waits: Vec<_> = sends.iter().map(|sent| lab.reports(sent, 0)[0].0 - sent.at).collect();
        let reports = lab.reports_to(planner(0, 0));
        assert_eq!(reports.len(), 30);
        for (trigger, (at, ..)) in triggers.iter().zip(reports) {
            waits.push(at - lab.turn_of(trigger).unwrap().started);
        }
        assert!(waits.iter().all(|&wait| (ms(500)..ms(540)).contains(&wait)), "tick {tick}: {waits:?}");
    }
}

#[test]
fn a_client_that_ends_first_tells_of_the_commands_that_it_has_taken() {
    let mut lab = Lab::new(1, |_| {});
    let asker = lab.add_client(Grant::everything());
    lab.await_settled(Span::secs(1));
    let question = lab.note(planner(0, 0));
    let answer = lab.letter(Address::Client { client: asker, sender: 0 }, Kind(20), 4);
    lab.relay(&question, &answer, Terms { report_success: true, ..control(500) });
    lab.send(&question, control(100));
    assert!(lab.run_until(Span::secs(1), |world| !world.journal(asker).commands.is_empty()));
    lab.end_client(asker);
    lab.run_for(Span::secs(1));
    let reports = lab.reports_to(planner(0, 0));
    assert!(matches!(reports[..], [(_, _, Outcome::Delivered(_))]), "{reports:?}");
}

#[test]
fn an_outcome_that_is_lost_on_a_quiet_stream_is_asked_for_long_before_the_deadline() {
    let mut lab = Lab::new(1, |_| {});
    let sent = lab.send_note(planner(0, 0), Terms { release: ms(2_000), ..terms(Priority::Normal, 9_000) });
    lab.await_acceptance(&sent);
    lab.run_for(ms(1_500));
    let client = Peer::Client(lab.client);
    let cut = lab.partition([client]);
    lab.run_to(sent.at + ms(2_060));
    lab.heal(cut);
    lab.run_for(ms(200));
    let reports = lab.reports(&sent, 0);
    assert!(matches!(reports[..], [_, (_, Outcome::Delivered(_))]), "{reports:?}");
}

#[test]
fn a_sender_can_ask_not_to_be_batched() {
    let mut lab = Lab::new(1, |_| {});
    let unbatched = Terms { unbatched: true, ..terms(Priority::Normal, 5_000) };
    for _ in 0..20 {
        let (trigger, onward) = (lab.note(planner(0, 0)), lab.note(planner(3, 0)));
        lab.relay(&trigger, &onward, unbatched);
        let sent = lab.send(&trigger, unbatched);
        lab.run_for(ms(103));
        let took = lab.turn_of(&onward).expect("it has run").started - sent.at;
        assert!(took < ms(6), "{took:?}");
    }
}

#[test]
fn a_refusal_reaches_an_actor_within_the_bound_with_a_long_tick() {
    let mut lab = Lab::new(1, |setup| Arc::make_mut(&mut setup.cluster).settings.tick = ms(100));
    for count in 1..=20 {
        let (trigger, doomed) = (lab.note(planner(0, 0)), lab.note(carrier(3, SLOTS)));
        lab.relay(&trigger, &doomed, control(20));
        lab.send(&trigger, control(900));
        lab.run_for(ms(1_013));
        let (reports, sent) = (lab.reports_to(planner(0, 0)), lab.turn_of(&trigger).unwrap().started);
        assert!(reports.len() == count && reports[count - 1].0 - sent <= ms(70), "{sent:?}: {reports:?}");
    }
}

#[test]
fn a_run_of_successes_hides_no_report_and_settles_no_later_message() {
    in_lab(|lab| {
        let (sender, plain) = (planner(0, 0), control(400));
        let (asking, held) = (Terms { report_success: true, ..plain }, Terms { release: ms(300), ..plain });
        let mut sent = Vec::new();
        for (slot, terms) in [(0, plain), (0, asking), (0, plain), (0, plain), (1, held)] {
            let (order, onward) = (lab.note(sender), lab.note(planner(3, slot)));
            lab.relay(&order, &onward, terms);
            lab.send(&order, control(100));
            sent.push(onward);
            if sent.len() == 3 {
                lab.run_for(ms(500));
            }
        }
        lab.run_for(ms(280));
        let cut = lab.partition([3, 4, 5].map(node));
        lab.run_for(ms(500));
        lab.heal(cut);
        lab.run_for(Span::secs(2));
        assert!(sent.iter().all(|letter| lab.turn_of(letter).is_some()));
        let outcomes = Vec::from_iter(lab.reports_to(sender).into_iter().map(|(.., outcome)| outcome));
        use Outcome::{Delivered, Unconfirmed};
        assert!(
            matches!(outcomes[..], [Delivered(_), Unconfirmed { last: false }, Delivered(_)]),
            "{outcomes:?}"
        );
    });
}

#[test]
fn the_turn_that_takes_a_last_moment_report_counts_before_a_takeover_can_lose_it() {
    in_lab(|lab| {
        let (order, onward) = (lab.note(planner(0, 0)), lab.note(planner(3, 0)));
        let is_told = Arc::new(AtomicBool::new(false));
        let tell = is_told.clone();
        lab.script_report(&onward, move |_, _| tell.store(true, Relaxed));
        lab.relay(&order, &onward, terms(Priority::Bulk, 500));
        (3..6).for_each(|number| lab.pause(node(number)));
        lab.send(&order, control(100));
        assert!(lab.run_until(Span::secs(1), |_| is_told.load(Relaxed)));
        lab.run_for(ms(2));
        lab.kill(node(0));
        lab.run_for(ms(500));
        let (sent, told) = (lab.turn_of(&order).unwrap().started, lab.reports_to(planner(0, 0))[0].0);
        assert!(told <= sent + ms(551), "{:?}", told - sent);
    });
}
