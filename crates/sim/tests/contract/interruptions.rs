//! The history tells of each takeover and outage, and of none that did not happen.

use tidegate_proto::{history::Happened, inquiry::Freshness, observe::TakeoverCause, *};

use crate::{history::Reader, lab::*};

fn interruptions(lab: &mut Lab) -> Vec<Happened> {
    lab.await_settled(Span::secs(30));
    let mut reader = Reader::new(lab);
    reader.read_on(lab, Freshness::Current);
    let is_one = |it: &Happened| {
        matches!(it, Happened::Takeover { .. } | Happened::Outage { .. } | Happened::Restart { .. })
    };
    reader.happened.into_iter().filter(is_one).collect()
}

fn outages(lab: &mut Lab) -> Vec<Happened> {
    interruptions(lab).into_iter().filter(|it| !matches!(it, Happened::Takeover { .. })).collect()
}

fn keep_busy(lab: &mut Lab, seconds: u32) {
    for _ in 0..seconds * 20 {
        lab.send_note(carrier(0, 0), control(20_000));
        lab.run_for(ms(50));
    }
}

fn is_about_3_s(span: Span) -> bool {
    (ms(2_950)..ms(3_600)).contains(&span)
}

#[test]
fn a_first_start_a_rest_and_a_hand_over_are_no_interruption() {
    in_lab(|lab| {
        keep_busy(lab, 1);
        lab.run_for(Span::secs(20));
        lab.terminate(NodeId(0));
        lab.run_for(Span::secs(3));
        lab.restart(NodeId(0));
        assert_eq!(interruptions(lab), []);
    });
}

#[test]
fn a_takeover_names_both_nodes_and_its_cause() {
    for why in [TakeoverCause::LeaderSilent, TakeoverCause::StopWaiting] {
        in_lab(|lab| {
            lab.run_for(Span::secs(2));
            lab.pause(node(0));
            if why == TakeoverCause::StopWaiting {
                lab.send_stop([carrier(0, 0)]);
            }
            lab.run_for(Span::secs(3));
            let successor = lab.leaders(ShardId(0)).into_iter().find(|&it| it != NodeId(0)).unwrap();
            lab.resume(node(0));
            let told = interruptions(lab);
            let [Happened::Takeover { from, to, cause, lasted }] = told[..] else { panic!("{told:?}") };
            assert_eq!((from, to, cause), (NodeId(0), successor, why));
            assert!(lasted < ms(300), "{lasted:?}");
        });
    }
}

#[test]
fn an_outage_is_told_once_with_its_length_whoever_leads_after_it() {
    for away in [&[1, 2][..], &[0, 1], &[0, 2], &[0, 1, 2]] {
        in_lab(|lab| {
            keep_busy(lab, 1);
            away.iter().for_each(|&it| lab.pause(node(it)));
            keep_busy(lab, 3);
            away.iter().for_each(|&it| lab.resume(node(it)));
            let told = outages(lab);
            assert!(
                matches!(told[..], [Happened::Outage { lasted }] if is_about_3_s(lasted)),
                "{away:?}: {told:?}"
            );
        });
    }
}

#[test]
fn an_outage_is_told_if_its_old_leader_stays_away() {
    for paused in [&[1][..], &[2], &[1, 2]] {
        in_lab(|lab| {
            keep_busy(lab, 1);
            paused.iter().for_each(|&it| lab.pause(node(it)));
            // Its last words wait in their sockets.
            lab.send_note(carrier(0, 0), control(20_000));
            lab.run_for(ms(50));
            lab.pause(node(0));
            keep_busy(lab, 3);
            paused.iter().for_each(|&it| lab.resume(node(it)));
            keep_busy(lab, 2);
            lab.resume(node(0));
            let told = outages(lab);
            assert!(
                matches!(told[..], [Happened::Outage { lasted }] if is_about_3_s(lasted)),
                "{paused:?}: {told:?}"
            );
        });
    }
}

#[test]
fn disks_that_hang_are_an_outage() {
    in_lab(|lab| {
        (0..3).for_each(|it| lab.stall_disk(NodeId(it), Span::secs(3)));
        keep_busy(lab, 4);
        // Each leader that is tried meanwhile tells its own part.
        let parts = outages(lab).into_iter().map(|it| match it {
            Happened::Outage { lasted } => lasted.0,
            other => panic!("{other:?}"),
        });
        assert!(is_about_3_s(Span(parts.sum())));
    });
}

#[test]
fn a_replica_that_was_cut_off_does_not_take_that_for_an_outage() {
    in_lab(|lab| {
        let cut = lab.partition([node(1)]);
        keep_busy(lab, 3);
        lab.heal(cut);
        lab.pause(node(0));
        lab.run_for(ms(700));
        lab.resume(node(0));
        assert_eq!(outages(lab), []);
    });
}

#[test]
fn a_restart_of_every_node_is_told_with_its_length_unless_the_time_was_lost() {
    for loses_power in [false, true] {
        in_lab(|lab| {
            keep_busy(lab, 1);
            (0..3).for_each(|it| if loses_power { lab.cut_power(NodeId(it)) } else { lab.kill(node(it)) });
            lab.run_for(Span::secs(3));
            (0..3).for_each(|it| lab.restart(NodeId(it)));
            let told = outages(lab);
            let [Happened::Restart { since_last_entry }] = told[..] else { panic!("{told:?}") };
            assert_eq!(since_last_entry.map(is_about_3_s), (!loses_power).then_some(true), "{told:?}");
        });
    }
}
