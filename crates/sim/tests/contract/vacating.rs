//! A drain for a retirement lasts exactly as long as that retirement can still be agreed.

use tidegate_layout::Progress;
use tidegate_proto::*;
use tidegate_sim::files_of;

use crate::{
    lab::*,
    layouts::{await_that, await_version, propose, running},
    seats::make_one_zone,
};

const SHARD: ShardId = ShardId(0);
const VACATE: Order = Order::Vacate { node: NodeId(0), version: 1 };

fn drained_by(orders: &[Order]) -> Lab {
    let mut lab = Lab::new(1, make_one_zone);
    let files = files_of(lab.cluster());
    for number in 0..NODES {
        lab.kill(node(number));
        lab.give_files(NodeId(number), files.clone());
        lab.restart(NodeId(number));
    }
    await_version(&mut lab, 0..NODES, 1);
    lab.await_settled(Span::secs(10));
    for &order in orders {
        // A drain by hand is repeated until any other has ended.
        (0..if order == VACATE { 10 } else { 200 }).for_each(|_| _ = lab.order_as(lab.client, SHARD, order));
    }
    lab.run_for(ms(1_500));
    assert!(!is_seated(&lab));
    lab
}

fn is_seated(lab: &Lab) -> bool {
    lab.views(SHARD)[0].contains(&0)
}

fn retire(lab: &mut Lab, parent: &tidegate_layout::Version) -> Progress {
    let files = files_of(&Cluster { retired: [NodeId(0)].into(), ..Cluster::clone(lab.cluster()) });
    let (_, amendment) = propose(lab, parent, files.applied_to(parent));
    await_that(lab, |_| matches!(amendment.borrow().progress(), Progress::Agreed(_) | Progress::Overtaken));
    amendment.borrow().progress()
}

#[test]
fn an_abandoned_drain_ends_even_after_a_power_cut_and_its_command_can_then_retire_nobody() {
    let lab = &mut drained_by(&[VACATE]);
    let parent = running(lab, 1);
    (0..NODES).for_each(|number| lab.cut_power(NodeId(number)));
    (0..NODES).for_each(|number| lab.restart(NodeId(number)));
    lab.run_for(Span::secs(10));
    assert!(is_seated(lab));
    assert_eq!(running(lab, 1).head().content(), parent.head().content());
    assert_eq!(retire(lab, &parent), Progress::Overtaken);
}

#[test]
fn a_drain_stays_if_its_node_is_retired_or_an_operator_has_ordered_it_too() {
    let drain = Order::Drain(NodeId(0));
    for orders in [&[drain, VACATE][..], &[VACATE, drain], &[VACATE]] {
        let (lab, retires) = (&mut drained_by(orders), orders.len() == 1);
        if retires {
            let parent = running(lab, 1);
            assert!(matches!(retire(lab, &parent), Progress::Agreed(_)));
        }
        lab.run_for(Span::secs(8));
        let answers = lab.order_as(lab.client, SHARD, Order::Report);
        assert_eq!(answers[0].1.wishes.drained, [NodeId(0)]);
        assert_eq!(running(lab, 1).id().number, 2);
    }
}

#[test]
fn no_order_ends_the_drain_while_its_node_can_still_be_retired() {
    for orders in [&[VACATE][..], &[Order::Drain(NodeId(0)), VACATE]] {
        let lab = &mut drained_by(orders);
        for order in [Order::Undrain, Order::Drain, Order::Undrain] {
            let answers = lab.order_as(lab.client, SHARD, order(NodeId(0)));
            let (_, seating) = answers.iter().find(|(_, seating)| seating.role == Role::Leader).unwrap();
            assert_eq!(seating.wishes.drained, [NodeId(0)]);
        }
    }
}
