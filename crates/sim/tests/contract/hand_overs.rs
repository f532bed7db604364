//! Nothing older is handed over after a stop, and each safety command ends in a hand-over or a call to go safe.

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends, World};

use crate::{brakes::*, lab::*, puppet::*};

#[test]
fn a_safety_command_that_a_safety_turn_overtakes_becomes_a_call_to_go_safe() {
    without_trips(|quay| {
        let slow = quay.lab.letter(Address::Actor(MACHINE), kind_with_budget(ms(40)), 4);
        let halt = quay.lab.letter(Address::Endpoint(GATEWAY), BRAKE, 4);
        quay.lab.script(&slow, move |turn, _| {
            turn.clock().spend(ms(40));
            turn.send([halt.clone()], Together::Independent, terms(Priority::Safety, 500));
        });
        let other = quay.lab.add_client(Grant::everything());
        quay.lab.run_for(ms(300));
        World::send(quay.lab, other, [slow], Together::Independent, control(900));
        quay.lab.run_for(ms(30));
        let (_, resume) = quay.press(RESUME);
        quay.lab.run_for(ms(300));
        assert_eq!((quay.handed(), quay.went_safe_for()), (vec![resume], vec![None, None]));
        let journal = quay.lab.journal(quay.gateway);
        assert!(journal.commands[0].0 < journal.go_safes[1].0);
        drop(journal);
        assert_eq!(quay.lab.reports_to(MACHINE)[0].2, Outcome::Missed(Reason::Superseded));
    });
}

#[test]
fn no_drive_from_before_a_delivered_stop_is_handed_over_when_a_fade_ends() {
    for (fade, kills) in
        (15..50).step_by(3).chain((50..400).step_by(25)).flat_map(|fade| [(fade, false), (fade, true)])
    {
        at_quay(1, true, |quay| {
            let cut = quay.lab.partition([Peer::Client(quay.gateway)]);
            let drives = [(); 10].map(|()| {
                let note = quay.drive(900);
                quay.lab.run_for(ms(3));
                note
            });
            let (stop, _) = quay.press(STOP);
            quay.lab.expect_delivered(&stop);
            if kills {
                quay.lab.terminate(NodeId(0));
            }
            quay.lab.run_for(ms(5 + fade));
            quay.lab.heal(cut);
            // A new command shows the gateway a gap, and it asks for the old ones at once.
            quay.drive(900);
            quay.lab.run_for(Span::secs(1));
            assert!(quay.handed().iter().all(|note| !drives.contains(note)), "{fade} ms, {kills}");
            assert!(quay.drives());
        });
    }
}

/// Has the machine send a command for release in a second.
fn drive_later(quay: &mut Quay<'_>) -> u32 {
    let (trigger, command) = (quay.lab.note(MACHINE), quay.lab.command());
    quay.lab.relay(&trigger, &command, window(1_000, 3_000));
    quay.lab.send(&trigger, control(20));
    quay.lab.run_for(ms(100));
    note_of(&command.payload)
}

#[test]
fn a_held_drive_is_not_released_in_a_gateway_that_cannot_hear_of_the_stop() {
    with_trips(|quay| {
        let drive = drive_later(quay);
        let cut = quay.lab.partition([Peer::Client(quay.gateway)]);
        quay.press(STOP);
        quay.lab.run_for(ms(1_500));
        quay.lab.heal(cut);
        quay.lab.run_for(Span::secs(2));
        assert!(!quay.handed().contains(&drive));
    });
}

#[test]
fn a_held_drive_is_released_on_time_and_a_slow_disk_only_delays_it() {
    for (sync, within) in [(0, 15), (150, 600)] {
        without_trips(|quay| {
            let (at, drive) = (quay.lab.now(), drive_later(quay));
            (0..3).for_each(|node| quay.lab.slow_disk(NodeId(node), ms(sync)));
            quay.lab.run_for(Span::secs(2));
            assert_eq!(quay.handed(), [drive]);
            let late = quay.lab.journal(quay.gateway).commands[0].0 - at - ms(1_000);
            assert!(late < ms(within), "{late:?}");
            (0..3).for_each(|node| quay.lab.slow_disk(NodeId(node), Span::ZERO));
        });
    }
}

#[test]
fn a_program_that_looks_only_now_and_then_finds_its_commands_ready() {
    without_trips(|quay| {
        quay.hold(true);
        quay.drive(5_000);
        quay.lab.run_for(ms(777));
        let take = |client: &mut Client, now| client.take_signal(now, Address::Endpoint(GATEWAY));
        assert!(matches!(quay.lab.with_client(quay.gateway, take), Some(Signal::Command(_))));
    });
}

#[test]
fn one_actor_s_older_safety_command_does_not_follow_another_s_stop() {
    for says_the_same in [false, true] {
        in_lab(|lab| {
            let gateway = lab.attach_gateway();
            let halt = lab.letter(Address::Endpoint(GATEWAY), BRAKE, 4);
            let older = if says_the_same { halt.clone() } else { lab.command() };
            // The first is lost so often that it is repeated only slowly.
            let deaf = lab.impair(Ends::all(), Ends::only([Peer::Client(gateway)]), true, Conditions::CUT);
            for (actor, command) in [(carrier(1, 0), &older), (carrier(0, 0), &halt)] {
                let stop = lab.stop(actor);
                lab.relay(&stop, command, terms(Priority::Safety, 2_000));
                lab.send(&stop, terms(Priority::Safety, 20));
                lab.run_for(ms(if actor == carrier(1, 0) { 170 } else { 0 }));
            }
            lab.heal(deaf);
            lab.run_for(Span::secs(1));
            let journal = lab.journal(gateway);
            let from: Vec<_> = journal.commands.iter().map(|(_, command)| command.from).collect();
            assert_eq!(from, [carrier(0, 0), carrier(1, 0)][..1 + usize::from(says_the_same)]);
            assert_eq!(journal.go_safes.len(), 2 - usize::from(says_the_same));
        });
    }
}

#[test]
fn a_trip_that_a_hung_program_never_took_is_not_called_braked() {
    with_trips(|quay| {
        quay.hold(true);
        (0..2).for_each(|number| quay.lab.kill(node(number)));
        let [patient, held] = [(); 2].map(|()| quay.lab.add_client(Grant::everything()));
        for (button, deadline) in [(patient, 5_000)].into_iter().chain([(held, 20); 200]) {
            let stop = quay.lab.stop(MACHINE);
            World::send(quay.lab, button, [stop], Together::Independent, terms(Priority::Safety, deadline));
            quay.lab.run_for(ms(20));
        }
        assert_eq!(quay.lab.journal(patient).braked, []);
        (0..2).for_each(|number| quay.lab.restart(NodeId(number)));
        quay.lab.run_for(Span::secs(4));
    });
}

#[test]
fn one_replica_that_returns_tells_the_gateway_to_go_safe_for_a_delivered_stop() {
    let faults = [World::cut_power, |world: &mut World, id| world.kill(Peer::Node(id))];
    for (fault, returns) in faults.into_iter().flat_map(|fault| (0..3).map(move |returns| (fault, returns))) {
        at_quay(1, false, |quay| {
            let cut = quay.lab.partition([Peer::Client(quay.gateway)]);
            let (stop, _) = quay.press(STOP);
            quay.lab.expect_delivered(&stop);
            quay.lab.run_for(ms(5));
            (0..3).for_each(|number| fault(quay.lab, NodeId(number)));
            quay.lab.restart(NodeId(returns));
            quay.lab.heal(cut);
            quay.lab.run_for(Span::secs(3));
            assert_eq!(quay.went_safe_for().len(), 2, "node {returns}");
            (0..3).for_each(|number| quay.lab.restart(NodeId(number)));
            quay.lab.run_for(Span::secs(3));
            assert!(quay.drives());
        });
    }
}

#[test]
fn a_stop_that_died_with_a_gateway_holds_up_no_report_on_its_successor_s() {
    at_quay(1, false, |quay| {
        let old = quay.gateway_peer();
        quay.lab.kill(old);
        quay.press(STOP);
        quay.lab.run_for(ms(200));
        quay.gateway = quay.lab.attach_gateway();
        for _ in 0..200 {
            quay.press(STOP);
            quay.lab.run_for(ms(20));
        }
        quay.lab.run_for(ms(200));
        assert_eq!((quay.handed().len(), quay.lab.reports_to(MACHINE).len()), (200, 1));
    });
}

#[test]
fn a_safety_command_is_reported_within_the_bound_with_a_long_tick() {
    for seed in 1..=12 {
        at_quay_with(Settings { tick: ms(100), ..Settings::default() }, seed, false, |quay| {
            let gateway = quay.gateway_peer();
            quay.lab.kill(gateway);
            quay.lab.run_for(ms(5 * seed as i64));
            let (stop, _) = quay.press(STOP);
            quay.lab.run_for(ms(500));
            let took = quay.lab.reports_to(MACHINE)[0].0 - stop.at;
            assert!(took <= ms(71), "{took:?}");
        });
    }
}

#[test]
fn a_default_stop_s_gateway_is_told_in_time_though_its_leader_s_packets_are_held_up() {
    for seed in 1..=3 {
        at_quay(seed, true, |quay| {
            let old = quay.gateway_peer();
            quay.lab.kill(old);
            // A queue grows slowly, so heartbeats keep coming.
            let delay = std::rc::Rc::new(std::cell::Cell::new(Span::ZERO));
            let queued = delay.clone();
            quay.lab
                .queue_sends(move |from, _, _| Some(if from == node(0) { queued.get() } else { Span::ZERO }));
            for millis in 1..=85 {
                delay.set(ms(millis));
                quay.lab.run_for(ms(12));
            }
            quay.gateway = quay.lab.attach_gateway();
            quay.lab.run_for(Span::secs(1));
            delay.set(Span::ZERO);
            let turn = quay.lab.history(MACHINE).latch[0].started;
            let took = quay.braked_after(turn).unwrap();
            assert!(took <= ms(70), "{took:?}");
        });
    }
}

#[test]
fn what_an_earlier_stop_s_turn_sent_does_not_pass_a_later_trip() {
    with_trips(|quay| {
        quay.hold(true);
        let (stop, creep) = (quay.lab.stop(MACHINE), quay.lab.command());
        quay.lab.relay(&stop, &creep, terms(Priority::Safety, 500));
        quay.lab.send(&stop, terms(Priority::Safety, 20));
        quay.lab.run_for(ms(10));
        (0..2).for_each(|number| quay.lab.kill(node(number)));
        quay.press(STOP);
        quay.lab.run_for(ms(10));
        quay.hold(false);
        quay.lab.run_for(ms(100));
        assert_eq!(
            (quay.handed(), quay.went_safe_for()),
            (vec![], vec![None, Some(note_of(&creep.payload))])
        );
        (0..2).for_each(|number| quay.lab.restart(NodeId(number)));
        quay.lab.run_for(Span::secs(4));
        assert!(quay.drives());
    });
}

#[test]
fn a_held_command_with_a_window_shorter_than_a_tick_is_handed_over() {
    at_quay_with(Settings { tick: ms(100), ..Settings::default() }, 1, false, |quay| {
        for release in (200..230).step_by(3) {
            let (trigger, command) = (quay.lab.note(MACHINE), quay.lab.command());
            quay.lab.relay(&trigger, &command, window(release, release + 8));
            quay.lab.send(&trigger, control(100));
            quay.lab.run_for(ms(433));
        }
        assert_eq!(quay.handed().len(), 10);
    });
}
