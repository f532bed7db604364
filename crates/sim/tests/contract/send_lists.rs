//! A turn that sends to very many actors.

use tidegate_proto::*;

use crate::{
    lab::*,
    puppet::{Cause, QUIET, STOP},
    slices::Flooder,
    step_work::{expect_steps_within, with_planners},
};

const MANY: u32 = 30_000;

fn patient() -> Terms {
    terms(Priority::Bulk, 60_000)
}

fn delivered(lab: &Lab) -> u64 {
    let of = |node| lab.status(node).map_or(0, |it| it.counters.delivered[Priority::Bulk as usize]);
    lab.nodes().map(of).sum()
}

/// A letter whose turn sends to many planners, and last to `also`.
fn broadcast(lab: &mut Lab, from: ActorId, also: &Letter) -> Letter {
    let (order, also) = (lab.note(from), also.clone());
    let letter =
        |slot| Letter { to: Address::Actor(planner(0, slot)), kind: QUIET, payload: vec![0; 4].into() };
    lab.script(&order, move |turn, _| {
        turn.send((0..MANY).map(letter).chain([also.clone()]), Together::Independent, patient());
    });
    order
}

fn until_some_have_left(lab: &mut Lab) {
    let before = lab.footprint();
    let unsettled = |world: &tidegate_sim::World| world.footprint().growth_since(&before).remove("unsettled");
    assert!(lab.run_until(ms(500), |world| unsettled(world) > Some(3_000)));
    assert!(unsettled(lab) < Some(u64::from(MANY) / 2), "they were sent in one step");
}

#[test]
fn a_broadcast_to_a_changing_set_leaves_in_slices() {
    let members: Vec<_> = (0..MANY).map(|slot| planner(0, slot)).collect();
    let set = ChangingSet {
        name: "all".into(),
        founders: members.clone(),
        candidates: members,
        keepers: vec![ShardId(1)],
    };
    with_planners(MANY, |cluster| _ = cluster.changing_sets.insert(SetId(0), set)).run(|lab| {
        let order = lab.note(planner(1, 0));
        lab.script(&order, |turn, _| _ = turn.broadcast(SetId(0), QUIET, &[0; 4], patient()));
        lab.send(&order, control(500));
        expect_steps_within(lab, Span::secs(5), 200_000);
        assert_eq!(delivered(lab), u64::from(MANY));
    });
}

#[test]
fn each_letter_is_sent_once_and_in_order_through_a_takeover() {
    with_planners(MANY, |_| {}).run(|lab| {
        let [last, member, next] = [(); 3].map(|()| lab.note(planner(3, 0)));
        let (first, second) = (broadcast(lab, planner(1, 0), &last), lab.note(planner(1, 0)));
        let (members, later) = (vec![member.clone(), lab.note(planner(4, 0))], next.clone());
        lab.script(&second, move |turn, _| {
            turn.send(members.clone(), Together::Atomic, control(9_000));
            turn.send([later.clone()], Together::Independent, control(20_000));
        });
        lab.send(&first, control(500));
        until_some_have_left(lab);
        // Its actor does not wait for the list.
        let second = lab.send(&second, control(30));
        lab.expect_delivered(&second);
        assert!(delivered(lab) < u64::from(MANY));
        lab.kill(node(1));
        expect_steps_within(lab, Span::secs(5), 200_000);
        assert_eq!(delivered(lab), u64::from(MANY) + 1);
        let causes = lab.history(planner(3, 0)).body.into_iter().map(|it| it.cause).skip(1);
        let expected = [last, member, next].map(|it| Cause::Message(crate::puppet::note_of(&it.payload)));
        assert_eq!(Vec::from_iter(causes), expected);
    });
}

fn expect_a_stop_to_supersede_the_rest(retires: bool) {
    with_planners(MANY, |_| {}).run(|lab| {
        let (flooder, last, trigger) = (Flooder::new(lab), lab.note(carrier(3, 0)), lab.stop(carrier(1, 0)));
        let (order, stop) = (broadcast(lab, carrier(1, 0), &last), lab.letter(last.to, STOP, 4));
        let retire = lab.note(carrier(1, 0));
        lab.script(&retire, |turn, _| turn.retire());
        lab.relay(&trigger, &stop, terms(Priority::Safety, 50));
        flooder.send(lab, 0, vec![order], Together::Independent, control(500));
        until_some_have_left(lab);
        flooder.send(lab, 0, vec![trigger], Together::Independent, terms(Priority::Safety, 20));
        if retires {
            flooder.send(lab, 0, vec![retire], Together::Independent, control(30));
        }
        lab.run_for(Span::secs(5));
        assert!(lab.turn_of(&stop).is_some() && lab.turn_of(&last).is_none());
        assert_eq!(delivered(lab), u64::from(MANY));
        if !retires {
            let reports = lab.reports_to(carrier(1, 0)).into_iter().map(|it| it.2);
            assert_eq!(Vec::from_iter(reports), [Outcome::Missed(Reason::Superseded)]);
        }
    });
}

#[test]
fn a_stop_supersedes_what_is_still_listed_for_its_target() {
    expect_a_stop_to_supersede_the_rest(false);
}

#[test]
fn even_if_the_sender_retires_before_that_is_sent() {
    expect_a_stop_to_supersede_the_rest(true);
}
