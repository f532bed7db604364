//! When every disk is slow, all takes longer, but no promise breaks and no leader is deposed.

use tidegate_proto::*;

use crate::{
    lab::*,
    puppet::{Cause, note_of},
};

fn takeovers(lab: &Lab) -> u64 {
    lab.nodes().filter_map(|node| lab.status(node)).map(|status| status.counters.takeovers).sum()
}

/// Each sync takes between this long and twice that.
fn with_syncs_of(millis: i64, test: impl Fn(&mut Lab)) {
    (1..=3).for_each(|seed| Lab::new(seed, |setup| setup.hardware.sync_latency = ms(millis)).run(&test));
}

fn slow_all(lab: &mut Lab, extra: Span) {
    (0..NODES).for_each(|n| lab.slow_disk(NodeId(n), extra));
}

/// Stops the first zone every 50 ms, while a planner and a carrier there keep sending to a zone that is cut off.
/// Each of those messages must be given back within the bound. `upset` is called before each stop.
fn reports_come_in_time(lab: &mut Lab, upset: impl Fn(&mut Lab, i64)) {
    let (senders, mut relayed) = ([planner(0, 3), carrier(1, 3)], Vec::new());
    let cut = lab.partition([3, 4, 5].map(node));
    let before = takeovers(lab);
    for round in 0..60 {
        upset(lab, round);
        lab.stop_zone(0);
        for sender in senders {
            let (trigger, onward) = (lab.note(sender), lab.note(planner(4, 0)));
            lab.relay(&trigger, &onward, control(100));
            lab.send(&trigger, control(1_000));
            relayed.push((sender, trigger, onward));
        }
        lab.run_for(ms(50));
    }
    lab.run_for(ms(1_000));
    let vain = takeovers(lab) - before;
    lab.heal(cut);
    slow_all(lab, Span::ZERO);
    for sender in senders {
        let history = lab.history(sender).body;
        let note = |letter: &Letter| note_of(&letter.payload);
        for (_, trigger, onward) in relayed.iter().filter(|(from, ..)| *from == sender) {
            let sent = history.iter().find(|seen| seen.cause == Cause::Message(note(trigger))).unwrap();
            let gives_back = |cause: &Cause| matches!(cause, Cause::Report { returned, .. } if *returned == Some(note(onward)));
            let told = history.iter().find(|seen| gives_back(&seen.cause)).unwrap();
            let after = told.started - sent.started;
            assert!(after <= ms(150), "told after {after:?}, with {vain} takeovers");
        }
    }
    assert_eq!(vain, 0);
}

#[test]
fn disks_that_are_always_slow_delay_no_report() {
    for millis in [10, 30, 100] {
        with_syncs_of(millis, |lab| reports_come_in_time(lab, |_, _| {}));
    }
}

#[test]
fn disks_that_turn_slow_together_delay_no_report() {
    for millis in [10, 30, 100, 400] {
        in_lab(|lab| reports_come_in_time(lab, |lab, _| slow_all(lab, ms(millis))));
    }
}

#[test]
fn disks_that_stall_now_and_then_delay_no_report() {
    let stall = |lab: &mut Lab, round: i64| {
        for n in (0..3).filter(|n| (round + n) % 4 > 0) {
            lab.stall_disk(NodeId(n as u32), ms((round * 37 + n * 53) % 120));
        }
    };
    in_lab(|lab| reports_come_in_time(lab, stall));
}

#[test]
fn a_dead_leader_is_replaced_although_every_disk_is_slow() {
    with_syncs_of(30, |lab| {
        let stop = |lab: &mut Lab| {
            let letter = lab.stop(carrier(0, 0));
            lab.send(&letter, terms(Priority::Safety, 300))
        };
        let logged = stop(lab);
        lab.run_for(ms(3));
        lab.kill(node(0));
        let unseen = stop(lab);
        [logged, unseen].iter().for_each(|sent| lab.expect_on_time(sent));
    });
}

#[test]
fn a_disk_that_has_slowed_down_is_synced_less_often_until_it_recovers() {
    in_lab(|lab| {
        let [calm, slowed, recovered] = [0, 5, 0].map(|extra| {
            slow_all(lab, ms(extra));
            let before = lab.totals().syncs;
            let notes: Vec<_> = (0..400)
                .map(|_| {
                    lab.run_for(ms(5));
                    lab.send_note(planner(0, 0), control(50))
                })
                .collect();
            notes.iter().for_each(|note| lab.expect_delivered(note));
            lab.totals().syncs - before
        });
        assert!(slowed < calm * 3 / 4 && recovered > calm * 9 / 10, "{calm}, {slowed} and {recovered} syncs");
    });
}

#[test]
fn a_payload_is_kept_if_the_disks_fall_behind_while_it_is_logged() {
    in_lab(|lab| {
        for after in (0..60).step_by(4) {
            let letter =
                lab.letter(Address::Actor(carrier(0, 7)), crate::puppet::kind_with_budget(ms(1)), 2_000_000);
            let sent = lab.send(&letter, terms(Priority::Normal, 5_000));
            for (wait, unsaved) in [(after, 300 << 20), (300, 0)] {
                lab.run_for(ms(wait));
                (0..3).for_each(|node| lab.report_room(NodeId(node), DiskRoom { free: 1 << 40, unsaved }));
            }
            lab.expect_delivered(&sent);
        }
    });
}
