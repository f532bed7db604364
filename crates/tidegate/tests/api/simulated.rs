//! Actors and rules on virtual time.

use tidegate::{Json, prelude::*, proto::Peer, testing::Simulation};

use crate::terminal::*;

fn start() -> (Simulation, [Addr<Crane>; 3], Addr<Planner>) {
    let sim = Simulation::new(&app(), ENTRIES, RULES).unwrap();
    let cranes = [0, 1, 2].map(|index| sim.directory().nth(index).unwrap());
    let planner = sim.find("planner/1");
    (sim, cranes, planner)
}

fn soon() -> Terms {
    Terms::control(millis(100))
}

#[track_caller]
fn delivered(report: Report) {
    assert!(report.is_delivered(), "{report:?}");
}

fn stop_quay(sim: &mut Simulation) {
    let reports = sim.broadcast(sim.set("quay"), &Stop, Terms::safety(millis(20)));
    assert_eq!(reports.len(), 3);
    reports.into_iter().for_each(delivered);
}

#[test]
fn an_actor_starts_once_and_keeps_its_state_when_its_node_dies() {
    let (mut sim, [_, crane, _], _) = start();
    delivered(sim.deliver(crane, &Note(1), soon()));
    let home = sim.home(crane);
    sim.world().kill(Peer::Node(home));
    delivered(sim.deliver(crane, &Note(2), Terms::control(secs(1))));
    let state = sim.state(crane);
    assert_eq!((state.berth, state.notes), (101, vec![1, 2]));
    assert_eq!(state.started_as, ["crane/1 of Keelhaven"]);
}

#[test]
fn a_lift_needs_a_fresh_confirmation_of_its_own_container() {
    let (mut sim, [crane, ..], _) = start();
    delivered(sim.deliver(crane, &locked("A"), soon()));
    delivered(sim.deliver(crane, &lift("A"), soon()));

    delivered(sim.deliver(crane, &locked("B"), soon()));
    let other = sim.deliver(crane, &lift("C"), soon());
    assert!(matches!(other.failure(), Some(Reason::Constraint { .. })), "{other:?}");
    assert_eq!((other.message(), other.message::<Locked>()), (Some(lift("C")), None));

    sim.run_for(millis(150));
    let stale = sim.deliver(crane, &lift("B"), soon());
    assert!(matches!(stale.failure(), Some(Reason::Constraint { .. })), "{stale:?}");
    let hoisted: Vec<_> = sim.commands("hoist/0").iter().map(|command| command.message()).collect();
    assert_eq!(hoisted, [Some(lift("A"))]);
}

#[test]
fn json_and_typed_messages_meet_under_one_key() {
    let (mut sim, [crane, ..], _) = start();
    let json = Json { kind: "locked", text: r#"{ "container": "\u0041" }"# };
    sim.send_json(crane.into(), json, soon());
    delivered(sim.deliver(crane, &lift("A"), soon()));
    sim.run_for(millis(100));
    let commands = sim.commands("hoist/0");
    assert_eq!(commands[0].json(), Some(("lift".into(), r#"{"container":"A","tonnes":20}"#)));
}

#[test]
fn a_stop_sets_every_latch_and_other_handlers_read_it() {
    let (mut sim, cranes, _) = start();
    assert_eq!(sim.latch(cranes[2]), Brake { on: false });
    stop_quay(&mut sim);
    assert!(cranes.iter().all(|&crane| sim.latch(crane).on));
    delivered(sim.deliver(cranes[2], &locked("A"), soon()));
    let report = sim.deliver(cranes[2], &lift("A"), soon());
    assert_eq!(report.outcome, Outcome::Missed(Reason::HandlerFailed("the brake is on".into())));
    let commands: Vec<_> = sim.commands("hoist/2").iter().map(|command| command.message()).collect();
    assert_eq!(commands, [Some(Stop)]);
}

#[test]
fn a_turn_that_fails_or_panics_leaves_nothing_behind() {
    let (mut sim, [crane, ..], planner) = start();
    delivered(sim.deliver(crane, &Note(7), soon()));
    for order in [Order::NoteThenFail(planner), Order::Panic] {
        let report = sim.deliver(crane, &order, soon());
        assert!(matches!(report.failure(), Some(Reason::HandlerFailed(_))), "{report:?}");
    }
    sim.run_for(secs(2));
    assert_eq!((sim.state(crane).notes, sim.state(planner).notes), (vec![7], vec![]));
}

#[test]
fn an_actor_hears_of_failures_always_and_of_successes_if_it_asks() {
    let (mut sim, [crane, ..], planner) = start();
    delivered(sim.deliver(crane, &locked("A"), soon()));
    sim.send(planner, &Order::Lift(crane, lift("A")), soon());
    sim.send(planner, &Order::Lift(crane, lift("B")), soon());
    sim.run_for(millis(300));
    let outcomes = sim.state(planner).outcomes;
    assert!(
        matches!(&outcomes[..], [(Outcome::Missed(Reason::Constraint { .. }), Some(back))] if *back == lift("B")),
        "{outcomes:?}"
    );

    sim.send(planner, &Order::StopQuay, soon());
    sim.run_for(millis(300));
    let outcomes = sim.state(planner).outcomes;
    assert_eq!(outcomes.iter().filter(|(outcome, _)| matches!(outcome, Outcome::Delivered(_))).count(), 3);
}

#[test]
fn timers_fire_once_and_can_be_replaced_or_cancelled() {
    let (mut sim, _, planner) = start();
    for (key, after_ms) in [(1, 500), (2, 1000), (3, 1000), (1, 2000)] {
        sim.send(planner, &Order::Remind { key, after_ms }, soon());
    }
    delivered(sim.deliver(planner, &Order::Forget { key: 3 }, soon()));
    sim.run_for(millis(700));
    assert_eq!(sim.state(planner).notes, [0; 0]);
    sim.run_for(secs(5));
    assert_eq!(sim.state(planner).notes, [2, 1]);
}

#[test]
fn a_release_holds_a_message_back_and_backdating_uses_up_its_deadline() {
    let (mut sim, [crane, ..], _) = start();
    let before = sim.now();
    delivered(sim.deliver(crane, &Note(1), Terms::normal(secs(1)).release(millis(600))));
    assert!(sim.now() - before >= millis(600));
    let late = sim.deliver(crane, &Note(2), soon().backdate(millis(200)));
    assert!(matches!(late.outcome, Outcome::Refused(_)), "{late:?}");
}

#[test]
fn a_group_is_whole_or_nothing_and_names_the_member_that_failed() {
    let (mut sim, [first, second, third], _) = start();
    for group in [Group::atomic, Group::ordered] {
        delivered(sim.deliver_group(group().with(first, &Note(1)).with(second, &Note(2)), soon()));
        let torn = group().with(first, &Note(3)).with(second, &Note(13)).with(third, &Note(3));
        let report = sim.deliver_group(torn, soon());
        match report.failure() {
            Some(Reason::GroupAborted { member, .. }) => assert_eq!(*member, Some(second.id())),
            Some(Reason::HandlerFailed(_)) => assert_eq!(report.to, second.into()),
            _ => panic!("{report:?}"),
        }
    }
    assert_eq!([first, second, third].map(|crane| sim.state(crane).notes), [vec![1, 1], vec![2, 2], vec![]]);
}

#[test]
fn an_actors_group_has_one_outcome() {
    let (mut sim, cranes, planner) = start();
    for note in [5, 13] {
        sim.send(planner, &Order::NoteAll(cranes.into(), note), soon());
        sim.run_for(millis(400));
    }
    let outcomes = sim.state(planner).outcomes;
    assert!(matches!(outcomes[..], [(Outcome::Delivered(_), _), (Outcome::Missed(_), _)]), "{outcomes:?}");
    assert!(cranes.iter().all(|&crane| sim.state(crane).notes == [5]));
}

#[test]
fn each_question_is_either_answered_or_unanswered() {
    let (mut sim, [crane, ..], planner) = start();
    delivered(sim.deliver(crane, &Note(4), soon()));
    assert_eq!(sim.ask(crane, &Query, soon()), Some(Notes(vec![4])));
    sim.send(planner, &Order::Ask(crane), soon());
    sim.run_for(secs(1));
    stop_quay(&mut sim);
    assert_eq!(sim.ask(crane, &Query, soon()), None::<Notes>);
    sim.send(planner, &Order::Ask(crane), soon());
    sim.run_for(secs(1));
    let Planner { asked, answers, .. } = sim.state(planner);
    assert_ne!(asked[0], asked[1]);
    assert_eq!(answers, [(asked[0], Some(Notes(vec![4]))), (asked[1], None)]);
}

#[test]
fn a_reply_comes_in_the_format_of_its_request() {
    let (mut sim, _, planner) = start();
    sim.send(planner, &Order::Echo(1), soon());
    let json = Json { kind: "order", text: r#"{"Echo": 2}"# };
    sim.send_json(planner.into(), json, soon());
    sim.run_for(secs(1));
    let replies = sim.replies();
    assert_eq!(
        replies.iter().map(|reply| reply.message()).collect::<Vec<_>>(),
        [Some(Note(1)), Some(Note(2))]
    );
    assert_eq!((replies[0].json(), replies[1].json()), (None, Some(("note".into(), "2"))));
}

#[test]
fn a_burst_that_fits_its_deadline_is_not_refused() {
    let (mut sim, _, planner) = start();
    let burst =
        Vec::from_iter((0..1_100).map(|n| sim.send(planner, &Order::Echo(n), Terms::control(secs(10)))));
    burst.into_iter().for_each(|ticket| delivered(sim.outcome(ticket)));
}

#[test]
fn a_message_without_a_handler_at_its_priority_is_refused() {
    let (mut sim, [crane, ..], planner) = start();
    let refused = Outcome::Refused(Reason::NoHandler);
    assert_eq!(sim.deliver(tidegate::Address::from(planner), &lift("A"), soon()).outcome, refused);
    assert_eq!(sim.deliver(crane, &Stop, soon()).outcome, refused);
    assert_eq!(sim.deliver(crane, &Note(1), Terms::safety(millis(20))).outcome, refused);
}

#[test]
fn a_rule_can_send_a_message_to_an_endpoint() {
    let rules = r#"
        [[synchronizer]]
        name = "watchdog"
        scope = ["crane/0"]
        [[synchronizer.demand]]
        after = "locked"
        expect = "lift"
        within = "100ms"
        otherwise = { send = "stop", to = "hoist/0", priority = "safety", deadline = "20ms" }
    "#;
    let mut sim = Simulation::new(&app(), ENTRIES, rules).unwrap();
    delivered(sim.deliver(sim.find::<Crane>("crane/0"), &locked("A"), soon()));
    sim.run_for(secs(1));
    assert_eq!(
        sim.commands("hoist/0").iter().map(|command| command.message()).collect::<Vec<_>>(),
        [Some(Stop)]
    );
}

#[test]
fn a_huge_key_permits_nothing_and_harms_nobody() {
    let (mut sim, [crane, ..], _) = start();
    let (huge, terms) = ("x".repeat(200_000), Terms::bulk(secs(10)));
    sim.send(crane, &locked(&huge), terms);
    assert!(sim.deliver(crane, &lift(&huge), terms).failure().is_some());
    stop_quay(&mut sim);
}

#[test]
fn a_message_past_the_limit_is_given_back() {
    let (mut sim, [crane, ..], _) = start();
    let terms = Terms::bulk(secs(10));
    let too_large = locked(&"x".repeat(4 << 20));
    let report = sim.deliver(crane, &too_large, terms);
    assert_eq!(report.outcome, Outcome::Refused(Reason::TooLarge { limit: 4 << 20 }));
    assert!(report.message() == Some(too_large));
}

#[test]
fn a_message_that_cannot_be_decoded_costs_only_itself() {
    let (mut sim, [crane, ..], _) = start();
    for (kind, text) in [("note", r#""seven""#), ("locked", r#"{"box": 1}"#), ("lift", "[]")] {
        let ticket = sim.send_json(crane.into(), Json { kind, text }, soon());
        assert!(sim.outcome(ticket).failure().is_some(), "{kind}");
    }
    delivered(sim.deliver(crane, &Note(7), soon()));
    assert_eq!(sim.state(crane).notes, [7]);
}

#[test]
fn a_group_that_is_cut_off_is_unconfirmed_until_contact_returns() {
    let (mut sim, [first, second, _], _) = start();
    let nodes: Vec<_> = sim.world().nodes().map(Peer::Node).collect();
    let cut = sim.world().mute(nodes);
    let report = sim.deliver_group(Group::atomic().with(first, &Note(1)).with(second, &Note(2)), soon());
    assert_eq!(report.outcome, Outcome::Unconfirmed { last: false });
    sim.world().heal(cut);
    sim.run_for(secs(5));
    delivered(sim.outcome(report.ticket));
    assert_eq!([first, second].map(|crane| sim.state(crane).notes), [[1], [2]]);
}

#[test]
fn what_a_second_sender_sends_has_outcomes() {
    let (mut sim, [first, second, _], _) = start();
    let (quay, group) = (sim.set("quay"), Group::atomic().with(first, &Note(2)).with(second, &Note(3)));
    let tickets = sim.session(|session| {
        let session = session.sender(2);
        [
            session.send(first, &Note(1), soon()),
            session.send_group(group, soon()),
            session.broadcast(quay, &Note(4), soon()),
        ]
    });
    let reports = tickets.map(|ticket| sim.outcomes(ticket.unwrap()));
    assert_eq!(reports.each_ref().map(Vec::len), [1, 1, 3]);
    reports.into_iter().flatten().for_each(delivered);
}
