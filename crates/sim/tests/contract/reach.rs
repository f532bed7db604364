//! Clients and leaders that have no link with each other, though other nodes reach both.

use tidegate_proto::{
    inquiry::{Freshness, Query},
    *,
};
use tidegate_sim::{Conditions, Ends, World};

use crate::{lab::*, puppet::*};

/// Runs the test with every client cut off from the leader of carrier 0: both ways, and each one way.
fn cut_from_leader(test: impl Fn(&mut Lab, &dyn Fn(&mut Lab))) {
    for (up, down) in [(true, true), (true, false), (false, true)] {
        let cut = |lab: &mut Lab| {
            lab.impair_each(move |from, to| match (from, to) {
                (Peer::Client(_), to) if up && to == node(0) => Conditions::CUT,
                (from, Peer::Client(_)) if down && from == node(0) => Conditions::CUT,
                _ => Conditions::PERFECT,
            });
        };
        in_lab(|lab| {
            test(lab, &cut);
            assert_eq!(lab.leaders(carrier(0, 0).shard), [NodeId(0)]);
        });
    }
}

/// `client` sends `from` a letter of this size, whose turn sends it one back. True if that came.
fn is_answered(lab: &mut Lab, client: ClientId, from: ActorId, bytes: usize, deadline_ms: i64) -> bool {
    let question = lab.letter(Address::Actor(from), kind_with_budget(Span::micros(20)), bytes);
    let answer = lab.letter(Address::Client { client, sender: 0 }, Kind(20), bytes);
    lab.relay(&question, &answer, control(deadline_ms));
    let ticket = World::send(lab, client, vec![question], Together::Independent, control(deadline_ms));
    lab.run_for(ms(deadline_ms + 50));
    let is_delivered = |it: &Report| it.ticket == ticket && matches!(it.outcome, Outcome::Delivered(_));
    let was_told = lab.journal(client).reports.iter().any(|(_, report)| is_delivered(report));
    let came = lab.handed_to(client) == [note_of(&answer.payload)];
    lab.journal(client).commands.clear();
    was_told && came
}

#[test]
fn a_client_that_is_cut_off_from_only_the_leader_sends_and_is_answered() {
    cut_from_leader(|lab, cut| {
        let running = lab.add_client(Grant::everything());
        lab.run_for(Span::secs(2));
        cut(lab);
        let new = lab.add_client(Grant::everything());
        lab.run_for(Span::secs(1));
        for client in [running, new] {
            assert!(is_answered(lab, client, carrier(0, 0), 4, 500));
            assert!(is_answered(lab, client, carrier(0, 0), 4, 30));
            assert!(is_answered(lab, client, carrier(0, 0), 200 << 10, 500));
        }
        // By then the leader has forgotten whoever it does not hear.
        lab.run_for(Span::secs(70));
        assert!(is_answered(lab, running, carrier(0, 0), 4, 500));
    });
}

#[test]
fn a_client_that_is_cut_off_from_only_the_leader_reads_what_is_current() {
    cut_from_leader(|lab, cut| {
        cut(lab);
        let reader = lab.add_client(Grant::everything());
        lab.run_for(ms(500));
        lab.with_client(reader, |it, _| it.inquire(carrier(0, 0).shard, Query::Stops, Freshness::Current));
        lab.run_for(Span::secs(4));
        let (_, reply) = lab.with_client(reader, |client, _| client.poll_reply()).unwrap();
        assert_eq!(reply.unwrap().freshness, Freshness::Current);
    });
}

#[test]
fn a_gateway_that_is_cut_off_from_only_the_leader_gets_its_commands() {
    cut_from_leader(|lab, cut| {
        let gateway = lab.attach_gateway();
        cut(lab);
        // One is held until its shard must confirm it, and by the last its session may have ended.
        for (rest, terms) in [(3, control(30)), (0, window(400, 500)), (70, control(30))] {
            lab.run_for(Span::secs(rest));
            let (trigger, command) = (lab.note(carrier(0, 0)), lab.command());
            lab.relay(&trigger, &command, Terms { report_success: true, ..terms });
            lab.send(&trigger, control(500));
            lab.run_for(Span::secs(1));
            assert_eq!(lab.handed_to(gateway), [note_of(&command.payload)], "{terms:?}");
            lab.journal(gateway).commands.clear();
            assert!(matches!(lab.reports_to(carrier(0, 0)).pop().unwrap().2, Outcome::Delivered(_)));
        }
    });
}

#[test]
fn a_key_gains_no_right_by_going_round() {
    cut_from_leader(|lab, cut| {
        cut(lab);
        let targets = Some(vec!["Equipment-0-1".into()]);
        let client = lab.add_client(Grant { targets, operator: false, ..Grant::everything() });
        lab.run_for(ms(500));
        assert!(is_answered(lab, client, carrier(0, 1), 4, 500));
        assert!(!is_answered(lab, client, carrier(0, 0), 4, 500));
        assert_eq!(lab.journal(client).reports.pop().unwrap().1.outcome, Outcome::Refused(Reason::Forbidden));
    });
}

#[test]
fn a_client_whose_key_names_its_targets_hears_from_an_actor_in_another_zone() {
    in_lab(|lab| {
        let (targets, endpoints) = (Some(vec!["Equipment-0-0".into()]), Some(Vec::new()));
        let client = lab.add_client(Grant { targets, endpoints, operator: false, ..Grant::everything() });
        // The session that the first message brings about has grown old for the second, and ended for the third.
        for (rest, far, bytes, deadline_ms) in
            [(1, 3, 4, 30), (40, 3, 4, 30), (70, 3, 4, 30), (0, 4, 200 << 10, 500)]
        {
            lab.run_for(Span::secs(rest));
            let trigger = lab.note(carrier(far, 0));
            let word = lab.letter(Address::Client { client, sender: 0 }, Kind(20), bytes);
            lab.relay(&trigger, &word, Terms { report_success: true, ..control(deadline_ms) });
            lab.send(&trigger, control(500));
            lab.run_for(Span::secs(1));
            assert_eq!(lab.handed_to(client), [note_of(&word.payload)], "after {rest} s");
            lab.journal(client).commands.clear();
            assert!(matches!(lab.reports_to(carrier(far, 0)).pop().unwrap().2, Outcome::Delivered(_)));
        }
    });
}

#[test]
fn a_gateway_that_hears_no_replica_for_ten_seconds_is_told_to_go_safe_once() {
    in_lab(|lab| {
        let gateway = lab.attach_gateway();
        let told = |lab: &Lab| lab.journal(gateway).go_safes.len();
        let (before, peer) = (told(lab), Peer::Client(gateway));
        // Neither its own pause nor one replica that answers is such a silence.
        lab.pause(peer);
        lab.run_for(Span::secs(20));
        lab.resume(peer);
        let cut = lab.impair(Ends::only([peer]), Ends::only([node(0), node(1)]), false, Conditions::CUT);
        lab.run_for(Span::secs(20));
        lab.heal(cut);
        for times in 1..=2 {
            let cut = lab.partition([peer]);
            lab.run_for(Span::secs(9));
            assert_eq!(told(lab), before + times - 1);
            lab.run_for(Span::secs(20));
            assert_eq!(told(lab), before + times);
            lab.heal(cut);
            lab.run_for(Span::secs(3));
        }
    });
}
