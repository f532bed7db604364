//! A node that does not answer is spared by a large cluster, and is still found as soon as it is back.

use std::sync::Arc;

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends};

use crate::{lab::*, large_clusters::count_datagrams};

/// A zone far from the informants, whose three nodes stand for one host.
const HOST: [u32; 3] = [15, 16, 17];
/// The nodes from this one on have no shard in common with those.
const FAR: u32 = 18;

fn large(seed: u64, nodes: u32) -> Lab {
    let mut lab = Lab::new(seed, |setup| setup.cluster = Arc::new(cluster(nodes)));
    // By then the nodes have called each other ahead.
    lab.run_for(Span::secs(3));
    lab
}

/// The planner at `home` sends this actor a letter, and has a report of any outcome.
fn send_from(lab: &mut Lab, home: u32, to: ActorId, terms: Terms) {
    let (trigger, onward) = (lab.note(planner(home, 0)), lab.note(to));
    lab.relay(&trigger, &onward, Terms { report_success: true, ..terms });
    lab.send(&trigger, control(500));
}

fn outcomes_at(lab: &mut Lab, home: u32) -> Vec<Outcome> {
    let reports = lab.reports_to(planner(home, 0)).into_iter().map(|(.., outcome)| outcome);
    reports.filter(|outcome| *outcome != Outcome::Accepted).collect()
}

#[track_caller]
fn expect_last_delivered(lab: &mut Lab, home: u32) {
    let outcomes = outcomes_at(lab, home);
    assert!(matches!(outcomes.last(), Some(Outcome::Delivered(_))), "{outcomes:?} at {home}");
}

/// Every far node has sent the stalled ones a message. Gives what those send the whole host in each later second.
fn datagrams_to_host(nodes: u32, stalled: &[u32]) -> u32 {
    let mut lab = large(1, nodes);
    stalled.iter().for_each(|&number| lab.pause(node(number)));
    (FAR..nodes).for_each(|home| send_from(&mut lab, home, carrier(HOST[0], 0), control(100)));
    lab.run_for(Span::secs(4));
    let is_counted =
        |from, to| matches!(from, Peer::Node(NodeId(FAR..))) && HOST.into_iter().any(|it| node(it) == to);
    let count = count_datagrams(&mut lab, is_counted);
    lab.run_for(Span::secs(6));
    let each_second = count.get() / 6;

    stalled.iter().for_each(|&number| lab.resume(node(number)));
    lab.run_for(Span::secs(1));
    let stop = lab.stop_zone(HOST[0] / 3);
    lab.expect_on_time(&stop);
    (FAR..nodes).for_each(|home| send_from(&mut lab, home, carrier(HOST[0], 1), control(500)));
    lab.run_for(Span::secs(6));
    for home in FAR..nodes {
        let outcomes = outcomes_at(&mut lab, home);
        let finals = Vec::from_iter(outcomes.iter().filter(|outcome| outcome.is_final()));
        let delivered = finals.iter().filter(|outcome| matches!(outcome, Outcome::Delivered(_))).count();
        assert_eq!((finals.len(), delivered), (2, 1), "{outcomes:?} at {home}");
    }
    each_second
}

#[test]
fn what_a_stalled_host_is_sent_does_not_grow_with_the_cluster() {
    let [few, many] = [60, 240].map(|nodes| datagrams_to_host(nodes, &HOST));
    assert!(few <= 250 && many <= 250, "{few} {many}");
}

#[test]
fn nor_does_what_the_last_replica_of_its_shards_is_sent() {
    let [few, many] = [60, 240].map(|nodes| datagrams_to_host(nodes, &HOST[..2]));
    assert!(few <= 300 && many <= 300, "{few} {many}");
}

#[test]
fn a_waiting_message_and_a_stop_pass_soon_after_a_long_cut_or_a_restart() {
    for restarts in [false, true] {
        let mut lab = large(2, 90);
        let cut = lab.partition(HOST.map(node));
        send_from(&mut lab, FAR, carrier(HOST[0], 0), control(30_000));
        lab.run_for(Span::secs(8));
        if restarts {
            HOST.into_iter().for_each(|number| lab.kill(node(number)));
            HOST.into_iter().for_each(|number| lab.restart(NodeId(number)));
        }
        lab.heal(cut);
        if restarts {
            lab.run_for(Span::secs(1));
        }
        let stop = lab.stop_zone(HOST[0] / 3);
        lab.expect_on_time(&stop);
        lab.run_for(if restarts { ms(900) } else { ms(1900) });
        expect_last_delivered(&mut lab, FAR);
    }
}

#[test]
fn an_outcome_settles_if_contact_returns_just_before_it_is_given_up() {
    let mut lab = Lab::new(4, |setup| {
        let mut cluster = cluster(240);
        cluster.settings.settle_within = Span::secs(7);
        setup.cluster = Arc::new(cluster);
    });
    lab.run_for(Span::secs(3));
    let cut = lab.partition(HOST.map(node));
    for home in FAR..FAR + 8 {
        send_from(&mut lab, home, carrier(HOST[0], 0), control(100));
        lab.run_for(ms(50));
    }
    lab.run_for(ms(5_400));
    lab.heal(cut);
    lab.run_for(Span::secs(3));
    for home in FAR..FAR + 8 {
        let outcomes = outcomes_at(&mut lab, home);
        assert!(
            matches!(outcomes.last(), Some(Outcome::Refused(_) | Outcome::Missed(_))),
            "{outcomes:?} at {home}"
        );
    }
}

#[test]
fn so_it_does_with_only_the_promised_second_left() {
    // The whole host is cut off, or it leaves one replica that is heard and can do nothing.
    for (away, restarts) in [(&HOST[..], false), (&HOST[..], true), (&HOST[..2], false)] {
        let mut lab = Lab::new(5, |setup| {
            let mut cluster = cluster(120);
            cluster.settings.settle_within = Span::secs(9);
            setup.cluster = Arc::new(cluster);
        });
        lab.run_for(Span::secs(3));
        let cuts = Vec::from_iter(away.iter().map(|&it| lab.partition([node(it)])));
        // All expire together. The senders begin to probe at different times.
        for (home, early) in (FAR..).zip((0..20).rev()) {
            send_from(&mut lab, home, carrier(HOST[0], 0), control(100 + 50 * early));
            lab.run_for(ms(50));
        }
        lab.run_for(ms(7_500));
        if restarts {
            away.iter().for_each(|&number| lab.kill(node(number)));
            away.iter().for_each(|&number| lab.restart(NodeId(number)));
        }
        lab.run_for(ms(540));
        cuts.into_iter().for_each(|cut| lab.heal(cut));
        lab.run_for(Span::secs(3));
        for home in FAR..FAR + 20 {
            let outcomes = outcomes_at(&mut lab, home);
            let is_settled = matches!(outcomes.last(), Some(Outcome::Refused(_) | Outcome::Missed(_)));
            assert!(is_settled, "{away:?} {restarts}: {outcomes:?} at {home}");
        }
    }
}

#[test]
fn messages_go_round_a_broken_link_to_a_node_that_is_spared() {
    for one_way in [false, true] {
        let mut lab = large(3, 90);
        lab.impair(Ends::only([node(FAR)]), Ends::only([node(HOST[0])]), one_way, Conditions::CUT);
        for (rest, deadline_ms) in [(1, 500), (20, 30), (1, 30)] {
            send_from(&mut lab, FAR, carrier(HOST[0], 0), control(deadline_ms));
            lab.run_for(Span::secs(rest));
            expect_last_delivered(&mut lab, FAR);
        }
    }
}

#[test]
fn a_takeover_calls_few_nodes_at_once_however_many_have_spoken_to_its_shard() {
    const ALL: u32 = 420;
    let mut lab = Lab::new(1, |setup| setup.cluster = Arc::new(cluster(ALL)));
    (FAR..ALL).for_each(|home| send_from(&mut lab, home, carrier(HOST[0], 0), control(500)));
    lab.run_for(Span::secs(1));
    let is_far = |from, to| HOST.map(node).contains(&from) && matches!(to, Peer::Node(NodeId(FAR..)));
    let sent = count_datagrams(&mut lab, is_far);
    lab.kill(node(HOST[0]));
    lab.run_for(Span::secs(1));
    assert!(sent.get() <= 400, "{}", sent.get());
    // One that has not been told finds the new leader by itself.
    send_from(&mut lab, ALL / 2, carrier(HOST[0], 0), control(200));
    lab.run_for(ms(300));
    expect_last_delivered(&mut lab, ALL / 2);
}
