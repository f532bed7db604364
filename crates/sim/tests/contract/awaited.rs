//! A cluster with time to spare keeps no program waiting for a tick.

use tidegate_proto::{
    inquiry::{Freshness, Query},
    *,
};
use tidegate_sim::{Processors, Spells};

use crate::lab::*;

/// How long until all of this many sends are delivered.
fn time_to_deliver(lab: &mut Lab, count: u32, terms: Terms, is_awaited: bool) -> Span {
    let (client, began) = (lab.client, lab.now());
    let sent = Vec::from_iter((0..count).map(|at| lab.send_note(planner(at % 6, 0), terms)));
    if is_awaited {
        lab.with_client(client, |client, _| client.note_awaited(sent[0].ticket));
    }
    sent.iter().for_each(|sent| lab.expect_delivered(sent));
    sent.iter().map(|sent| lab.reports(sent, 0).pop().unwrap().0).max().unwrap() - began
}

#[test]
fn an_awaited_send_is_answered_within_half_a_tick_at_any_deadline() {
    in_lab(|lab| {
        for (priority, deadline) in
            [(Priority::Control, 60), (Priority::Normal, 1_000), (Priority::Bulk, 3_600_000)]
        {
            for count in [1, 1, 1, 20, 1, 1] {
                let took = time_to_deliver(lab, count, terms(priority, deadline), true);
                assert!(took < ms(5), "{count} of {priority:?} took {took:?}");
                lab.run_for(ms(3));
            }
        }
    });
}

fn time_when_awaited(lab: &mut Lab, letters: Vec<Letter>, together: Together) -> Span {
    let (client, sent) = (lab.client, lab.send_all(letters, together, terms(Priority::Normal, 5_000)));
    lab.with_client(client, |client, _| client.note_awaited(sent.ticket));
    lab.expect_delivered(&sent);
    lab.reports(&sent, 0).pop().unwrap().0 - sent.at
}

#[test]
fn a_large_one_waits_for_no_tick_once_it_is_fetched() {
    in_lab(|lab| {
        for (bytes, within) in [(20_000, 9), (70_000, 9), (1 << 20, 25)].repeat(3) {
            let letter = lab.letter(
                Address::Actor(planner(0, 0)),
                crate::puppet::kind_with_budget(Span::micros(20)),
                bytes,
            );
            let took = time_when_awaited(lab, vec![letter], Together::Independent);
            assert!(took < ms(within), "{bytes} bytes took {took:?}");
            lab.run_for(ms(13));
        }
    });
}

#[test]
fn nor_does_the_outcome_of_a_long_turn_or_group() {
    in_lab(|lab| {
        for (members, together) in [(1, Together::Independent), (3, Together::Atomic)].repeat(3) {
            let letters = (0..members).map(|home| lab.work(planner(home, 0), ms(15), ms(15))).collect();
            let took = time_when_awaited(lab, letters, together);
            assert!(took < ms(15 + 9), "{members} took {took:?}");
            lab.run_for(ms(13));
        }
    });
}

#[test]
fn nor_does_a_wide_group_whose_actors_have_no_other() {
    in_lab(|lab| {
        for _ in 0..3 {
            let members = (0..33).flat_map(|at| [planner(at % 6, at / 6), carrier(at % 6, at / 6)]);
            let letters = members.map(|it| lab.note(it)).collect();
            let took = time_when_awaited(lab, letters, Together::Atomic);
            assert!(took < ms(12), "it took {took:?}");
            lab.run_for(ms(1_003));
        }
    });
}

/// The longest wait for a send's outcome, if the program begins to wait this long after it, at any time in a tick.
fn longest_late_wait(lab: &mut Lab, members: u32, together: Together, after: Span) -> Span {
    let wait = |step| {
        lab.run_for(Span::micros(370) * step);
        let letters = (0..members).map(|at| lab.note(planner(at % 3, at / 3))).collect();
        let (client, sent) = (lab.client, lab.send_all(letters, together, terms(Priority::Normal, 5_000)));
        lab.run_for(after);
        let began = lab.now();
        lab.with_client(client, |client, _| client.note_awaited(sent.ticket));
        lab.expect_delivered(&sent);
        lab.reports(&sent, 0).pop().unwrap().0 - began
    };
    (0..40).map(wait).max().unwrap()
}

#[test]
fn one_that_a_tick_has_sent_before_it_is_awaited_waits_for_no_company() {
    in_lab(|lab| {
        for (members, together, after, within) in [
            (1, Together::Independent, 1, 5),
            (1, Together::Independent, 12, 5),
            (1, Together::Independent, 25, 20),
            (6, Together::Atomic, 1, 9),
        ] {
            let waited = longest_late_wait(lab, members, together, ms(after));
            assert!(waited < ms(within), "{members} waited for {waited:?} after {after} ms");
        }
    });
}

#[test]
fn under_strain_it_waits_only_for_ticks() {
    let spells = Spells { every: Span::secs(1), lasts: Span::secs(1), late_by: Span::micros(400) };
    let full = Processors { busy_loops: 12, spells: Some(spells), ..Processors::shared(16) };
    Lab::new(1, |setup| setup.hardware.processors = Some(full)).run(|lab| {
        lab.run_for(Span::secs(1));
        for _ in 0..20 {
            let took = time_to_deliver(lab, 1, terms(Priority::Normal, 5_000), true);
            assert!(took > ms(5) && took < ms(40), "it took {took:?}");
            lab.run_for(ms(3));
        }
    });
}

#[test]
fn one_that_nobody_awaits_is_batched() {
    in_lab(|lab| assert!(time_to_deliver(lab, 6, terms(Priority::Normal, 1_000), false) > ms(10)));
}

#[test]
fn a_reply_to_an_awaited_send_is_not_batched() {
    in_lab(|lab| {
        let client = lab.client;
        let question = lab.note(planner(0, 0));
        let reply = Letter { to: Address::Client { client, sender: 0 }, ..lab.note(planner(0, 0)) };
        lab.relay(&question, &reply, terms(Priority::Normal, 1_000));
        let sent = lab.send(&question, terms(Priority::Normal, 1_000));
        lab.with_client(client, |client, _| client.note_awaited(sent.ticket));
        lab.run_for(ms(5));
        assert_eq!(lab.journal(client).commands.drain(..).count(), 1);
    });
}

#[test]
fn an_inspection_waits_for_no_tick() {
    in_lab(|lab| {
        let (client, actor) = (lab.client, planner(0, 0));
        for _ in 0..5 {
            lab.with_client(client, |it, _| {
                it.inquire(actor.shard, Query::Actor(actor.slot), Freshness::Current)
            });
            // The simulator charges 10 ms for reading any state.
            lab.run_for(ms(10 + 5));
            let (_, reply) = lab.with_client(client, |it, _| it.poll_reply()).expect("it has been answered");
            assert_eq!(reply.unwrap().freshness, Freshness::Current);
        }
    });
}
