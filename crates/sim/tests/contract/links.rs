//! Single links and lanes that fail between nodes that run.

use std::{cell::Cell, rc::Rc};

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends};

use crate::lab::*;

#[test]
fn a_lane_that_is_closed_between_replicas_shows_with_no_traffic_on_it() {
    for lane in [Lane::Safety, Lane::Lazy] {
        Lab::new(1, |_| {}).run(|lab| {
            let seen = |lab: &Lab| lab.observation(NodeId(0)).map(|it| (it.silent, it.closed_lanes)).unwrap();
            for _ in 0..50 {
                lab.run_for(ms(100));
                assert_eq!(seen(lab), (vec![], vec![]));
            }
            let is_closed = Rc::new(Cell::new(true));
            let wall = is_closed.clone();
            lab.tamper(move |from, to, bytes| {
                let header =
                    postcard::take_from_bytes::<([u8; 3], Instant, Option<Instant>, bool, Lane)>(bytes);
                if wall.get() && (from, to) == (node(1), node(0)) && header.unwrap().0.4 == lane {
                    bytes.clear();
                }
            });
            lab.run_for(Span::secs(4));
            assert_eq!(seen(lab), (vec![NodeId(1)], vec![lane]));
            assert_eq!(lab.observation(NodeId(0)).unwrap().unanswering, [NodeId(1)]);
            is_closed.set(false);
            lab.run_for(Span::secs(1));
            assert_eq!(seen(lab), (vec![], vec![]));
        });
    }
}

#[test]
fn neither_a_restart_nor_a_member_that_stays_out_is_taken_for_a_silent_link() {
    in_lab(|lab| {
        lab.kill(node(0));
        lab.run_for(Span::secs(3));
        // The pair that is left cannot serve, so nobody calls the third back.
        (1..3).for_each(|number| lab.kill(node(number)));
        (0..2).for_each(|number| lab.restart(NodeId(number)));
        let seen = |lab: &Lab| [0, 1].map(|number| lab.observation(NodeId(number)).unwrap());
        for _ in 0..800 {
            lab.run_for(ms(10));
            assert!(seen(lab).iter().all(|it| it.unanswering.iter().all(|&node| node == NodeId(2))));
        }
        assert!(seen(lab).iter().all(|it| it.silent == [NodeId(2)] && it.unanswering == it.silent));
    });
}

/// Runs the test with the link between the leaders of carriers 0 and 3 cut both ways, and each one way.
fn with_one_link_cut(test: impl Fn(&mut Lab)) {
    with_one_link_cut_after(Lab::leave_links_between_zones_unopened, test)
}

fn with_one_link_cut_after(before: fn(&mut Lab), test: impl Fn(&mut Lab)) {
    for (from, to, one_way) in [(0, 3, false), (0, 3, true), (3, 0, true)] {
        in_lab(|lab| {
            before(lab);
            let cut = lab.impair(Ends::only([node(from)]), Ends::only([node(to)]), one_way, Conditions::CUT);
            test(lab);
            lab.heal(cut);
            lab.run_for(Span::secs(3));
            assert!(lab.nodes().all(|node| lab.observation(node).unwrap().unreached.is_empty()));
        });
    }
}

fn relay_short_messages(lab: &mut Lab) {
    for round in 0..12 {
        let (first, onward) = (lab.note(carrier(3, 0)), lab.note(carrier(0, 0)));
        lab.relay(&first, &onward, control(40));
        lab.send(&first, control(500));
        lab.run_for(ms(500));
        // The first finds the link broken.
        assert!(round == 0 || lab.turn_of(&onward).is_some(), "round {round}");
    }
    assert_eq!(lab.observation(NodeId(3)).unwrap().unreached, [NodeId(0)]);
}

#[test]
fn short_messages_go_round_a_broken_link_between_two_leaders_and_it_shows() {
    with_one_link_cut(relay_short_messages);
}

#[test]
fn so_they_do_if_it_was_open_and_idle() {
    with_one_link_cut_after(|lab| lab.run_for(Span::secs(1)), relay_short_messages);
}

#[test]
fn groups_go_round_a_broken_link_between_two_leaders_and_hold_no_member() {
    with_one_link_cut(|lab| {
        for deadline in [60, 3000, 3000] {
            let members = vec![lab.note(carrier(0, 0)), lab.note(carrier(3, 0))];
            let group = lab.send_all(members, Together::Atomic, control(deadline));
            if deadline > 60 {
                lab.expect_delivered(&group);
            }
            lab.run_for(Span::secs(1));
            for home in [0, 3] {
                let plain = lab.send_note(carrier(home, 0), control(200));
                lab.expect_delivered(&plain);
            }
        }
    });
}
