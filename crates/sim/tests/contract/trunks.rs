//! Thin traffic between the zones of a very large cluster shares links, and loses nothing by it.

use std::sync::Arc;

use tidegate_proto::*;

use crate::{
    lab::*,
    large_clusters::count_datagrams,
    puppet::{Cause, note_of},
};

/// Only these have shards, so that it is quick to simulate. They are in four zones of twelve.
const BUSY: u32 = 48;

fn large(seed: u64) -> Lab {
    let mut layout = Cluster { nodes: cluster(300).nodes, ..cluster(BUSY) };
    (0..).zip(&mut layout.nodes).for_each(|(number, it)| it.zone = format!("zone-{:02}", number / 12));
    let mut lab = Lab::new(seed, |setup| setup.cluster = Arc::new(layout));
    lab.run_for(Span::secs(1));
    // As most are in such a cluster. These have met in its first start.
    (24..36).for_each(|west| (36..48).for_each(|east| lab.forget_link([west, east].map(NodeId))));
    lab
}

fn bulk() -> Terms {
    Terms { report_success: true, ..terms(Priority::Bulk, 2000) }
}

/// Each planner of zone 2 sends each of zone 3 a message, over 1.2 s.
fn send_between_zones(lab: &mut Lab, skipped: Option<u32>) {
    for shift in 0..12 {
        for home in (24..36).filter(|&home| Some(home) != skipped) {
            let (trigger, onward) =
                (lab.note(planner(home, 0)), lab.note(planner(36 + (home + shift) % 12, 0)));
            lab.relay(&trigger, &onward, bulk());
            lab.send(&trigger, control(500));
        }
        lab.run_for(ms(100));
    }
}

#[track_caller]
fn expect_delivered(lab: &mut Lab, home: u32, count: usize) {
    let mut outcomes = Vec::from_iter(lab.reports_to(planner(home, 0)).into_iter().map(|it| it.2));
    outcomes.retain(|outcome| *outcome != Outcome::Accepted);
    assert!(outcomes.iter().all(|it| matches!(it, Outcome::Delivered(_))), "{outcomes:?} at {home}");
    assert_eq!(outcomes.len(), count);
}

#[test]
fn two_zones_share_one_link_for_what_can_wait_even_after_a_long_rest() {
    let mut lab = large(1);
    let crosses = |from, to| matches!((from, to), (Peer::Node(NodeId(24..36)), Peer::Node(NodeId(36..48))));
    let sent = count_datagrams(&mut lab, crosses);
    // By the second round, drift could have added more than a message's whole time to the doubt about its age.
    for rest in [2, 600, 2] {
        send_between_zones(&mut lab, None);
        lab.run_for(Span::secs(rest));
        let sent = sent.take();
        assert!(sent <= 40, "{sent} datagrams for 144 messages");
    }
    (24..36).for_each(|home| expect_delivered(&mut lab, home, 36));
}

#[test]
fn no_message_is_lost_with_either_end_of_a_trunk() {
    for end in [24 + 3, 36 + 2] {
        let mut lab = large(2);
        send_between_zones(&mut lab, Some(end));
        lab.kill(node(end));
        send_between_zones(&mut lab, Some(end));
        lab.run_for(Span::secs(7));
        let crosses = move |from, to| {
            matches!((from, to), (Peer::Node(NodeId(24..36)), Peer::Node(NodeId(36..48)))) && to != node(end)
        };
        let sent = count_datagrams(&mut lab, crosses);
        send_between_zones(&mut lab, Some(end));
        lab.run_for(Span::secs(2));
        assert!(sent.get() <= 70, "{} datagrams without node {end}", sent.get());
        (24..36).filter(|&home| home != end).for_each(|home| expect_delivered(&mut lab, home, 36));
    }
}

#[test]
fn an_urgent_message_takes_along_those_that_linger_on_a_trunk() {
    for priority in [Priority::Bulk, Priority::Control] {
        let (mut lab, target) = (large(3), planner(40, 0));
        let letters = [bulk(), Terms { priority, deadline: ms(15), ..bulk() }].map(|terms| {
            let (trigger, onward) = (lab.note(planner(25, 0)), lab.note(target));
            lab.relay(&trigger, &onward, terms);
            lab.send(&trigger, control(20));
            lab.run_for(ms(120));
            Cause::Message(note_of(&onward.payload))
        });
        lab.run_for(Span::secs(2));
        expect_delivered(&mut lab, 25, 2);
        let turns = Vec::from_iter(lab.history(target).body.into_iter().map(|seen| seen.cause));
        assert!(turns.ends_with(&letters), "{turns:?}");
    }
}
