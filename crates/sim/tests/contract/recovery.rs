//! Faults that take a quorum away, and the way back.

use tidegate_proto::*;
use tidegate_sim::{Conditions, DiskImage, Ends};

use crate::lab::*;

#[test]
fn nothing_counts_without_a_quorum_and_stops_are_whole_soon_after_a_heal() {
    in_lab(|lab| {
        let cuts = [1, 2].map(|n| lab.partition([node(n)]));
        let stop = lab.stop_zone(0);
        let outcomes = lab.outcomes(&stop);
        assert!(
            outcomes.iter().all(|outcome| matches!(outcome, Outcome::Unconfirmed { .. })),
            "{outcomes:?}"
        );
        lab.keep_stopping(1, Span::secs(3));
        cuts.into_iter().for_each(|cut| lab.heal(cut));
        lab.run_for(ms(500));
        lab.keep_stopping(0, Span::secs(1));
    });
}

#[test]
fn a_full_outage_loses_no_counted_turn_and_stops_are_whole_within_three_seconds() {
    in_lab(|lab| {
        lab.keep_stopping(0, ms(100));
        let expires_in_the_dark = lab.send_note(planner(0, 0), window(200, 400));
        lab.await_acceptance(&expires_in_the_dark);
        lab.nodes().for_each(|node| lab.cut_power(node));
        lab.run_for(Span::secs(1));
        lab.nodes().for_each(|node| lab.restart(node));
        lab.run_for(Span::secs(3));
        lab.keep_stopping(0, ms(100));
        assert!(matches!(lab.reports(&expires_in_the_dark, 0).pop(), Some((_, Outcome::Missed(_)))));
    });
}

#[test]
fn a_full_outage_with_one_empty_or_old_disk_loses_nothing() {
    for (bad, old) in [(0, false), (0, true), (1, false), (1, true)] {
        in_lab(|lab| {
            let image = if old { lab.copy_disk(NodeId(bad)) } else { DiskImage::default() };
            // Only nodes 0 and 1 have these stops.
            let cut = lab.partition([node(2)]);
            lab.keep_stopping(0, ms(100));
            lab.nodes().for_each(|node| lab.cut_power(node));
            lab.heal(cut);
            lab.replace_disk(NodeId(bad), image);
            lab.restart(NodeId(bad));
            lab.restart(NodeId(2));
            lab.run_for(Span::secs(1));
            assert_eq!(lab.leaders(carrier(0, 0).shard), [], "it must wait for the third disk");
            lab.nodes().for_each(|node| lab.restart(node));
            lab.await_settled(Span::secs(3));
        });
    }
}

#[test]
fn a_node_with_an_old_disk_cannot_outvote_the_one_that_has_the_record() {
    in_lab(|lab| {
        let old = lab.copy_disk(NodeId(1));
        let cut = lab.partition([node(2)]);
        lab.keep_stopping(0, ms(100));
        lab.pause(node(0));
        lab.replace_disk(NodeId(1), old);
        lab.restart(NodeId(1));
        lab.heal(cut);
        for _ in 0..20 {
            let stop = lab.send_stop([carrier(0, 0)]);
            assert!(!matches!(lab.outcome(&stop), Outcome::Delivered(_)));
        }
        lab.resume(node(0));
        lab.await_settled(Span::secs(3));
        lab.run_for(Span::secs(1));
    });
}

#[test]
fn a_rolling_restart_loses_no_stop() {
    in_lab(|lab| {
        for n in 0..3 {
            lab.kill(node(n));
            lab.keep_stopping(0, ms(100));
            lab.restart(NodeId(n));
            lab.keep_stopping(0, Span::secs(1));
        }
    });
}

#[test]
fn a_flapping_link_loses_no_stop() {
    in_lab(|lab| {
        for round in 1..30 {
            let cut = lab.impair(Ends::only([node(0)]), Ends::all(), false, Conditions::CUT);
            lab.keep_stopping(0, ms(10 * (round % 7 + 1)));
            lab.heal(cut);
            lab.keep_stopping(0, ms(10 * round));
        }
    });
}

#[test]
fn a_zone_that_is_cut_off_for_an_hour_keeps_stopping_its_own_equipment() {
    Lab::new(1, |_| {}).run(|lab| {
        let client = Peer::Client(lab.client);
        let cut = lab.partition([node(0), node(1), node(2), client]);
        for _ in 0..120 {
            lab.run_for(Span::secs(30));
            lab.keep_stopping(0, ms(20));
        }
        lab.heal(cut);
        lab.run_for(ms(500));
        lab.keep_stopping(1, ms(100));
    });
}

#[test]
fn a_client_that_dies_leaves_its_accepted_messages_to_run() {
    in_lab(|lab| {
        let (doomed, letter) = (lab.add_client(Grant::everything()), lab.note(carrier(0, 0)));
        lab.await_settled(Span::secs(1));
        tidegate_sim::World::send(lab, doomed, [letter.clone()], Together::Independent, window(200, 300));
        assert!(lab.run_until(ms(200), |world| !world.journal(doomed).reports.is_empty()));
        lab.kill(Peer::Client(doomed));
        lab.run_for(ms(400));
        assert!(lab.turn_of(&letter).is_some());
    });
}

#[test]
fn a_leader_whose_only_follower_needs_a_snapshot_to_commit_anything_sends_one() {
    in_lab(|lab| {
        let cut = lab.partition([node(2)]);
        for byte in 1..8 {
            let rewrite = lab.work(carrier(0, 7), ms(5), Span::ZERO);
            lab.script(&rewrite, move |_, state| state.ballast = vec![byte; 1 << 20]);
            let sent = lab.send(&rewrite, terms(Priority::Bulk, 2_000));
            lab.expect_delivered(&sent);
        }
        lab.run_for(ms(100));
        lab.kill(node(1));
        lab.stop_zone(0);
        lab.run_for(ms(20));
        lab.heal(cut);
        lab.run_for(Span::secs(1));
        lab.keep_stopping(0, ms(100));
    });
}
