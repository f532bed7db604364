//! A stop ends at the brake: by its command, by a trip, or by a call to go safe.

use std::{cell::Cell, rc::Rc, sync::Arc};

use rayon::prelude::*;
use tidegate_proto::{rules::Rules, *};
use tidegate_sim::{Conditions, Ends, World};

use crate::{lab::*, puppet::*};

pub(crate) const MACHINE: ActorId = ActorId { shard: ShardId(0), slot: 0 };
pub(crate) const DEFAULT_NOTE: u32 = 9_000_000;
pub(crate) const BRAKE: Kind = Kind(21);

/// One machine, whose gateway is attached.
pub(crate) struct Quay<'a> {
    pub(crate) lab: &'a mut Lab,
    pub(crate) gateway: ClientId,
}

pub(crate) fn at_quay(seed: u64, trips: bool, test: impl FnOnce(&mut Quay<'_>)) {
    at_quay_with(Settings::default(), seed, trips, test);
}

pub(crate) fn at_quay_with(settings: Settings, seed: u64, trips: bool, test: impl FnOnce(&mut Quay<'_>)) {
    at_quay_in(|cluster| cluster.settings = settings, seed, trips, test);
}

fn at_quay_in(adjust: impl FnOnce(&mut Cluster), seed: u64, trips: bool, test: impl FnOnce(&mut Quay<'_>)) {
    quay_lab(adjust, seed, trips).run(|lab| {
        let gateway = lab.attach_gateway();
        // Each seed starts at another point between two ticks.
        lab.run_for(Span::micros(seed as i64 * 3_700));
        test(&mut Quay { lab, gateway });
    });
}

pub(crate) fn quay_lab(adjust: impl FnOnce(&mut Cluster), seed: u64, trips: bool) -> Lab {
    let spec = TripSpec {
        actor: MACHINE,
        endpoint: GATEWAY,
        stop: STOP,
        default: DEFAULT_NOTE.to_le_bytes()[..].into(),
        has_default: false,
        resume: RESUME,
        sets: Vec::new(),
        fixed_sets: Vec::new(),
    };
    quay_lab_with(adjust, seed, Rules::default().with_trips(trips.then_some(spec).into_iter().collect()))
}

pub(crate) fn quay_lab_with(adjust: impl FnOnce(&mut Cluster), seed: u64, rules: Rules) -> Lab {
    Lab::new(seed, |setup| {
        adjust(Arc::make_mut(&mut setup.cluster));
        let endpoint = &mut Arc::make_mut(&mut setup.cluster).endpoints[0];
        (endpoint.shards, endpoint.actor) = (vec![MACHINE.shard], Some(MACHINE));
        setup.rules = Arc::new(rules);
    })
}

pub(crate) fn with_trips(test: impl Fn(&mut Quay<'_>)) {
    (1..=3).for_each(|seed| at_quay(seed, true, &test));
}

pub(crate) fn without_trips(test: impl Fn(&mut Quay<'_>)) {
    (1..=3).for_each(|seed| at_quay(seed, false, &test));
}

impl Quay<'_> {
    /// A safety message whose turn sends a command. Gives the send, and the command's note.
    pub(crate) fn press(&mut self, kind: Kind) -> (Sent, u32) {
        let letter = self.lab.letter(Address::Actor(MACHINE), kind, 4);
        let command = self.lab.letter(Address::Endpoint(GATEWAY), BRAKE, 4);
        self.lab.relay(&letter, &command, terms(Priority::Safety, 20));
        (self.lab.send(&letter, terms(Priority::Safety, 20)), note_of(&command.payload))
    }

    pub(crate) fn drive(&mut self, deadline_ms: i64) -> u32 {
        let (trigger, command) = (self.lab.note(MACHINE), self.lab.command());
        self.lab.relay(&trigger, &command, control(deadline_ms));
        self.lab.send(&trigger, control(20));
        note_of(&command.payload)
    }

    pub(crate) fn drives(&mut self) -> bool {
        let note = self.drive(100);
        self.lab.run_for(ms(150));
        self.handed().contains(&note)
    }

    pub(crate) fn handed(&self) -> Vec<u32> {
        self.lab.handed_to(self.gateway)
    }

    /// How long after this time the gateway was first handed a stop, a trip or a call to go safe.
    pub(crate) fn braked_after(&self, at: Span) -> Option<Span> {
        let journal = self.lab.journal(self.gateway);
        let commands = journal.commands.iter().filter(|(_, it)| it.kind == BRAKE).map(|(at, _)| *at);
        let others =
            journal.trips.iter().map(|(at, _)| *at).chain(journal.go_safes.iter().map(|(at, _)| *at));
        commands.chain(others).filter(|&braked| braked >= at).min().map(|braked| braked - at)
    }

    /// What each call to go safe stood for.
    pub(crate) fn went_safe_for(&self) -> Vec<Option<u32>> {
        let journal = self.lab.journal(self.gateway);
        journal.go_safes.iter().map(|(_, it)| it.stands_for.as_ref().map(|it| note_of(&it.payload))).collect()
    }

    pub(crate) fn hold(&mut self, holds: bool) {
        self.lab.journal(self.gateway).holds_commands = holds;
        self.lab.with_client(self.gateway, |_, _| ());
    }

    /// The turns that stand for a stop which has had none: its replay, or a default stop.
    pub(crate) fn late_stops(&mut self) -> usize {
        self.lab
            .history(MACHINE)
            .latch
            .iter()
            .filter(|seen| matches!(seen.cause, Cause::Replay(_) | Cause::Message(DEFAULT_NOTE)))
            .count()
    }

    pub(crate) fn gateway_peer(&self) -> Peer {
        Peer::Client(self.gateway)
    }
}

const FAULTS: [fn(&mut World); 4] = [
    |world| world.kill(node(0)),
    |world| world.pause(node(0)),
    |world| world.cut_power(NodeId(0)),
    |world| world.terminate(NodeId(0)),
];

fn sweep_a_fault_across_the_stop(trips: bool) {
    for (seed, fault) in (1..).zip(FAULTS) {
        for moment in (0..3_000).step_by(100) {
            at_quay(seed, trips, |quay| {
                let at = quay.lab.now();
                quay.lab.at(at + Span::micros(moment), fault);
                quay.press(STOP);
                quay.lab.run_for(ms(200));
                let took = quay.braked_after(at);
                assert!(
                    took.is_some_and(|took| took <= ms(20)),
                    "{took:?}, with fault {seed} at {moment} us"
                );
                quay.lab.resume(node(0));
                quay.lab.restart(NodeId(0));
            });
        }
    }
}

#[test]
fn a_stop_brakes_in_time_whenever_its_leader_fails() {
    sweep_a_fault_across_the_stop(false);
}

/// The turn counts if its leader returns before the others have chosen another.
#[test]
fn a_command_that_a_mute_leader_logged_is_undone_or_told_in_time_however_patient_its_followers_are() {
    let ticks = [100, 100, 1_000, 10_000].map(Span::micros).into_iter().cycle();
    (1..=32).zip(ticks).par_bridge().for_each(|(seed, tick)| {
        let settings = Settings { tick, takeover_delay: Span::secs(3), ..Settings::default() };
        at_quay_with(settings, seed, false, |quay| {
            quay.lab.keep_stopping(0, ms(50));
            let cut = quay.lab.mute([node(0)]);
            let (stop, _) = quay.press(STOP);
            quay.lab.run_for(ms(100));
            quay.lab.heal(cut);
            quay.lab.run_for(ms(200));
            let took = quay.braked_after(stop.at);
            let counts = quay.lab.turn_of(&stop.letters[0]).is_some();
            assert!(!counts || took.is_some_and(|took| took <= ms(70)), "{took:?} with a tick of {tick:?}");
        });
    });
}

#[test]
fn a_gateway_finds_replicas_that_have_all_restarted_within_a_round() {
    for (moment, trips) in (0..1_000).step_by(100).flat_map(|moment| [(moment, true), (moment, false)]) {
        at_quay(1, trips, |quay| {
            quay.lab.run_for(ms(1_000 + moment));
            quay.press(STOP);
            quay.lab.run_for(ms(15));
            let at = quay.lab.now();
            (0..3).for_each(|number| quay.lab.kill(node(number)));
            // A round that spares them passes while they are down.
            quay.lab.run_for(ms(500));
            (0..3).for_each(|number| quay.lab.restart(NodeId(number)));
            for _ in 0..22 {
                quay.lab.run_for(ms(50));
                quay.press(STOP);
            }
            let took = quay.braked_after(at);
            assert!(took.is_some_and(|took| took <= ms(1_100)), "{took:?} at {moment} ms, trips: {trips}");
        });
    }
}

#[test]
fn a_trip_brakes_in_time_whenever_its_leader_fails() {
    sweep_a_fault_across_the_stop(true);
}

#[test]
fn a_stop_brakes_in_time_all_through_a_hand_back() {
    let restarted = |quay: &mut Quay<'_>| {
        quay.lab.terminate(NodeId(0));
        quay.lab.run_for(ms(200));
        quay.lab.restart(NodeId(0));
    };
    for trips in [false, true] {
        let hand_back = Cell::new(Span::ZERO);
        at_quay(1, trips, |quay| {
            restarted(quay);
            assert!(quay.lab.run_until(Span::secs(10), |world| world.leaders(MACHINE.shard) == [NodeId(0)]));
            hand_back.set(quay.lab.now());
        });
        for moment in (-3_000..3_000).step_by(100) {
            at_quay(1, trips, |quay| {
                restarted(quay);
                let at = hand_back.get() + Span::micros(moment);
                quay.lab.run_to(at);
                quay.press(STOP);
                quay.lab.run_for(ms(200));
                let took = quay.braked_after(at);
                assert!(took.is_some_and(|took| took <= ms(20)), "{took:?} at {moment} us");
            });
        }
    }
}

#[test]
fn a_command_goes_through_the_followers_when_the_leader_cannot_reach_the_gateway() {
    without_trips(|quay| {
        let gateway = quay.gateway_peer();
        quay.lab.tamper(move |from, to, bytes| {
            if [from, to] == [node(0), gateway] || [to, from] == [node(0), gateway] {
                bytes.clear();
            }
        });
        let (stop, command) = quay.press(STOP);
        quay.lab.run_for(ms(200));
        assert!(quay.braked_after(stop.at).unwrap() <= ms(20));
        assert_eq!(quay.handed(), [command]);
        assert_eq!(quay.lab.reports_to(MACHINE), []);
    });
}

#[test]
fn a_gateway_whose_link_fades_past_the_deadline_goes_safe_within_50_ms_of_it() {
    for fade in (20..=45).step_by(5) {
        without_trips(|quay| {
            let gateway = quay.gateway_peer();
            let cut = quay.lab.partition([gateway]);
            let (stop, _) = quay.press(STOP);
            quay.lab.run_for(ms(fade));
            quay.lab.heal(cut);
            quay.lab.run_for(ms(200));
            assert!(quay.braked_after(stop.at).unwrap() <= ms(70), "after a fade of {fade} ms");
        });
    }
}

#[test]
fn a_slow_gateway_is_told_to_go_safe_and_never_handed_the_drive_before_the_stop() {
    without_trips(|quay| {
        quay.hold(true);
        quay.drive(500);
        quay.lab.run_for(ms(30));
        let (_, command) = quay.press(STOP);
        quay.lab.run_for(ms(40));
        quay.hold(false);
        quay.lab.run_for(ms(200));
        assert_eq!((quay.handed(), quay.went_safe_for()), (vec![], vec![None, Some(command)]));
        let outcomes: Vec<_> = quay.lab.reports_to(MACHINE).into_iter().map(|report| report.2).collect();
        assert_eq!(outcomes, [Reason::Expired, Reason::Superseded].map(Outcome::Missed));
        assert!(quay.drives());
    });
}

#[test]
fn a_gateway_that_was_cut_off_goes_safe_before_it_drives_again() {
    without_trips(|quay| {
        let cut = quay.lab.partition([Peer::Client(quay.gateway)]);
        let mut last = 0;
        for _ in 0..20 {
            last = quay.press(STOP).1;
            quay.lab.run_for(ms(100));
        }
        let drive = quay.drive(5_000);
        quay.lab.run_for(ms(100));
        quay.lab.heal(cut);
        let healed = quay.lab.now();
        quay.lab.run_for(Span::secs(3));
        assert!(quay.braked_after(healed).unwrap() <= ms(200));
        assert_eq!((quay.handed(), quay.went_safe_for()), (vec![drive], vec![None, Some(last)]));
        let journal = quay.lab.journal(quay.gateway);
        assert!(journal.go_safes[1].0 <= journal.commands[0].0);
        drop(journal);
        let reports = quay.lab.reports_to(MACHINE);
        assert_eq!(reports.iter().filter(|report| report.2 == Outcome::Missed(Reason::Expired)).count(), 20);
    });
}

#[test]
fn a_gateway_that_attaches_after_a_stop_is_told_of_it() {
    without_trips(|quay| {
        quay.lab.with_client(quay.gateway, |client, now| client.detach(now, GATEWAY));
        quay.lab.run_for(ms(100));
        let (_, command) = quay.press(STOP);
        quay.lab.run_for(ms(100));
        quay.gateway = quay.lab.attach_gateway();
        assert_eq!(quay.went_safe_for(), [Some(command)]);
    });
}

#[test]
fn a_welcome_that_is_sent_again_names_no_command_that_is_still_to_come() {
    // One of these moments falls between the attachment's entry and its welcome.
    for deaf_after in (0..24).map(|step| Span::micros(500 * step)) {
        at_quay(1, false, |quay| {
            let old = quay.gateway_peer();
            quay.lab.kill(old);
            quay.gateway = quay.lab.add_client(Grant::everything());
            quay.lab.with_client(quay.gateway, |client, now| client.attach(now, GATEWAY));
            quay.lab.run_for(deaf_after);
            let gateway = Ends::only([quay.gateway_peer()]);
            let deaf = quay.lab.impair(Ends::all(), gateway, true, Conditions::CUT);
            quay.lab.run_for(ms(10));
            let (_, command) = quay.press(STOP);
            quay.lab.run_for(ms(5));
            quay.lab.heal(deaf);
            quay.lab.run_for(Span::secs(1));
            let told = quay.went_safe_for().into_iter().flatten().chain(quay.handed());
            assert_eq!(told.filter(|&note| note == command).count(), 1, "deaf after {deaf_after:?}");
        });
    }
}

#[test]
fn a_replaced_gateway_is_told_when_it_can_hear_and_its_commands_are_waited_out() {
    without_trips(|quay| {
        let (old, cut) = (quay.gateway, quay.lab.partition([Peer::Client(quay.gateway)]));
        quay.drive(2_000);
        quay.lab.run_for(ms(50));
        quay.gateway = quay.lab.attach_gateway();
        assert!(!quay.drives());
        quay.lab.run_for(Span::secs(2));
        assert!(quay.drives());
        quay.lab.heal(cut);
        quay.lab.run_for(ms(500));
        assert_eq!(quay.lab.journal(old).detached.len(), 1);
        assert_eq!(quay.lab.handed_to(old), []);
    });
}

#[test]
fn a_gateway_that_cannot_hear_or_has_given_up_displaces_nobody() {
    without_trips(|quay| {
        let [deaf, quitter] = [(); 2].map(|()| quay.lab.add_client(Grant::everything()));
        quay.lab.run_for(ms(500));
        quay.lab.tamper(move |_, to, bytes| {
            bytes.truncate(if to == Peer::Client(deaf) { 0 } else { usize::MAX })
        });
        let cut = quay.lab.partition([Peer::Client(quitter)]);
        for client in [deaf, quitter] {
            quay.lab.with_client(client, |client, now| client.attach(now, GATEWAY));
        }
        quay.lab.run_for(Span::secs(1));
        quay.lab.with_client(quitter, |client, now| client.detach(now, GATEWAY));
        quay.lab.heal(cut);
        quay.lab.run_for(Span::secs(2));
        assert!(quay.lab.journal(quay.gateway).detached.is_empty());
        assert!(quay.drives());
    });
}

#[test]
fn a_trip_is_handed_over_once_and_its_command_closes_it() {
    with_trips(|quay| {
        let (stop, command) = quay.press(STOP);
        quay.lab.expect_on_time(&stop);
        quay.lab.run_for(Span::secs(2));
        let journal = quay.lab.journal(quay.gateway);
        let [(tripped, trip)] = journal.trips[..] else { panic!("{journal:?}") };
        assert!(tripped < journal.commands[0].0);
        assert_eq!(journal.commands[0].1.trip, Some((trip.from, trip.ticket)));
        drop(journal);
        let braked = quay.lab.journal(quay.lab.client).braked[0];
        assert!(braked.0 - stop.at < ms(5) && braked.1 == (trip.ticket, MACHINE), "{braked:?}");
        assert_eq!((quay.handed(), quay.late_stops()), (vec![command], 0));
        assert!(quay.drives());
    });
}

#[test]
fn a_stop_that_is_overdue_when_it_is_sent_still_brakes_and_the_latch_follows() {
    for (seed, (age_ms, is_from_actor)) in
        (1..).zip([20, 45, 900].into_iter().flat_map(|it| [(it, false), (it, true)]))
    {
        at_quay(seed, true, |quay| {
            // An attachment's first "go safe" stands for the stops before it.
            quay.lab.run_for(ms(age_ms));
            let overdue = Terms { backdate: ms(age_ms), ..terms(Priority::Safety, 20) };
            let (at, stop, trigger) = (quay.lab.now(), quay.lab.stop(MACHINE), quay.lab.stop(carrier(1, 0)));
            if is_from_actor {
                quay.lab.relay(&trigger, &stop, overdue);
                quay.lab.send(&trigger, terms(Priority::Safety, 20));
            } else {
                let sent = quay.lab.send(&stop, overdue);
                let reason = quay.lab.failure(&sent);
                assert!(matches!(reason, Reason::DeadlineTooShort { .. } | Reason::Delayed), "{reason:?}");
            }
            quay.lab.run_for(ms(200));
            let took = quay.braked_after(at);
            assert!(took.is_some_and(|it| it < ms(5)), "{took:?} at {age_ms} ms, {is_from_actor}");
            assert_eq!(quay.lab.history(MACHINE).latch.len(), 1);
            assert_eq!(quay.late_stops(), 1);
        });
    }
}

#[test]
fn a_trip_that_has_waited_over_ten_seconds_for_its_gateway_becomes_a_call_to_go_safe() {
    with_trips(|quay| {
        quay.hold(true);
        (0..2).for_each(|number| quay.lab.kill(node(number)));
        quay.press(STOP);
        quay.lab.run_for(Span::secs(11));
        quay.hold(false);
        quay.lab.run_for(ms(10));
        assert!(quay.lab.journal(quay.gateway).trips.is_empty());
        assert_eq!(quay.went_safe_for(), [None, None]);
        (0..2).for_each(|number| quay.lab.restart(NodeId(number)));
        quay.lab.run_for(Span::secs(5));
        assert!(quay.late_stops() > 0);
    });
}

#[test]
fn a_trip_brakes_with_two_nodes_down_or_every_disk_stalled_and_the_latch_follows() {
    for seed in 1..=6 {
        at_quay(seed, true, |quay| {
            let down = [0, 1].map(|rank| NodeId((seed as u32 + rank) % 3));
            if seed <= 3 {
                down.iter().for_each(|&node| quay.lab.kill(Peer::Node(node)));
            } else {
                (0..3).for_each(|node| quay.lab.stall_disk(NodeId(node), Span::secs(1)));
            }
            quay.lab.run_for(ms(300));
            let (stop, _) = quay.press(STOP);
            assert_eq!(quay.lab.outcome(&stop), Outcome::Unconfirmed { last: false });
            assert!(quay.braked_after(stop.at).unwrap() < ms(3));
            assert!(quay.lab.journal(quay.lab.client).braked[0].0 - stop.at < ms(5));
            down.iter().for_each(|&node| quay.lab.restart(node));
            quay.lab.run_for(Span::secs(4));
            assert_eq!(quay.lab.history(MACHINE).latch.len(), 1, "its own turn counts, or else its replay");
            assert_eq!(quay.lab.journal(quay.gateway).trips.len(), 1);
            assert!(quay.drives());
        });
    }
}

#[test]
fn nothing_moves_between_a_trip_whose_turn_fails_and_the_default_stop() {
    with_trips(|quay| {
        let stop = quay.lab.stop(MACHINE);
        quay.lab.script(&stop, |_, _| panic!("this stop cannot be read"));
        let stop = quay.lab.send(&stop, terms(Priority::Safety, 20));
        // The default stop follows as soon as the sender has heard of the failure, and has repeated its stop.
        quay.lab.run_for(ms(1));
        quay.drive(1_000);
        let (_, resume) = quay.press(RESUME);
        quay.lab.run_for(ms(500));
        assert!(matches!(quay.lab.failure(&stop), Reason::HandlerFailed(_)));
        assert_eq!((quay.handed(), quay.went_safe_for()), (vec![], vec![None, Some(resume), None]));
        assert_eq!(quay.lab.history(MACHINE).latch.last().unwrap().cause, Cause::Message(DEFAULT_NOTE));
        assert!(quay.drives());
    });
}

#[test]
fn a_resume_that_crosses_a_stop_is_missed() {
    with_trips(|quay| {
        let (_, command) = quay.press(STOP);
        let (crossing, _) = quay.press(RESUME);
        assert_eq!(quay.lab.failure(&crossing), Reason::Superseded);
        quay.lab.run_for(ms(10));
        let (later, resume) = quay.press(RESUME);
        quay.lab.expect_on_time(&later);
        quay.lab.run_for(ms(10));
        assert_eq!(quay.handed(), [command, resume]);
    });
}

#[test]
fn a_resume_that_is_rightly_missed_is_no_failed_stop() {
    with_trips(|quay| {
        quay.press(STOP);
        let (crossing, _) = quay.press(RESUME);
        assert_eq!(quay.lab.failure(&crossing), Reason::Superseded);
        quay.lab.run_for(Span::secs(1));
        let seen: Vec<_> = quay.lab.nodes().filter_map(|node| quay.lab.observation(node)).collect();
        assert!(seen.iter().all(|it| it.troubles.is_empty()), "{seen:?}");
        assert_eq!(seen.iter().map(|it| it.stale_resumes).sum::<u64>(), 1);
    });
}

#[test]
fn a_node_that_has_lost_its_seat_trips_no_later_gateway() {
    let one_zone =
        |cluster: &mut Cluster| cluster.nodes.iter_mut().for_each(|node| node.zone = "zone".into());
    for seed in 1..=3 {
        at_quay_in(one_zone, seed, true, |quay| {
            // The node never hears that its trip has arrived.
            quay.lab.impair(
                Ends::only([Peer::Client(quay.gateway)]),
                Ends::only([node(1)]),
                true,
                Conditions::CUT,
            );
            quay.press(STOP);
            quay.lab.run_for(ms(50));
            quay.lab.order_as(quay.lab.client, MACHINE.shard, Order::Drain(NodeId(1)));
            quay.lab.run_for(Span::secs(3));
            quay.press(RESUME);
            quay.lab.run_for(ms(50));
            quay.lab.with_client(quay.gateway, |client, now| client.detach(now, GATEWAY));
            quay.lab.run_for(ms(20));
            quay.gateway = quay.lab.attach_gateway();
            quay.lab.order_as(quay.lab.client, MACHINE.shard, Order::Undrain(NodeId(1)));
            quay.lab.run_for(Span::secs(6));
            assert!(quay.lab.journal(quay.gateway).trips.is_empty() && quay.drives());
        });
    }
}

#[test]
fn a_crashed_gateway_costs_a_stop_and_one_that_left_does_not() {
    with_trips(|quay| {
        quay.lab.with_client(quay.gateway, |client, now| client.detach(now, GATEWAY));
        quay.lab.run_for(ms(20));
        quay.gateway = quay.lab.attach_gateway();
        assert!(quay.drives() && quay.late_stops() == 0);
        quay.lab.kill(Peer::Client(quay.gateway));
        quay.gateway = quay.lab.attach_gateway();
        assert!(quay.drives() && quay.late_stops() == 1);
    });
}

#[test]
fn a_key_without_the_right_trips_nothing_and_a_gateway_needs_none_for_its_default_stop() {
    with_trips(|quay| {
        let grant = Grant { targets: Some(Vec::new()), operator: false, ..Grant::everything() };
        quay.lab.kill(Peer::Client(quay.gateway));
        quay.gateway = quay.lab.add_client(Grant { priority: Priority::Bulk, ..grant.clone() });
        quay.lab.with_client(quay.gateway, |client, now| client.attach(now, GATEWAY));
        let (stranger, stop) = (quay.lab.add_client(grant), quay.lab.stop(MACHINE));
        quay.lab.run_for(ms(500));
        World::send(quay.lab, stranger, [stop], Together::Independent, terms(Priority::Safety, 20));
        quay.lab.run_for(ms(200));
        assert_eq!(quay.lab.journal(stranger).reports[0].1.outcome, Outcome::Refused(Reason::Forbidden));
        assert!(quay.lab.journal(quay.gateway).trips.is_empty());
        assert!(quay.drives() && quay.late_stops() == 1);
    });
}

#[test]
fn the_first_stop_after_ten_quiet_minutes_is_as_fast_as_any() {
    at_quay(1, true, |quay| {
        quay.lab.run_for(Span::secs(600));
        let (stop, _) = quay.press(STOP);
        quay.lab.expect_on_time(&stop);
        assert!(quay.braked_after(stop.at).unwrap() < ms(2));
    });
}

#[test]
fn a_gateway_that_waits_for_its_cluster_seldom_wakes_or_repeats() {
    at_quay(1, true, |quay| {
        quay.lab.run_for(ms(500));
        (1..3).for_each(|number| quay.lab.kill(node(number)));
        quay.press(STOP);
        quay.lab.run_for(ms(200));
        // The trip is open, and its default stop cannot count.
        (0..NODES).filter(|number| !(1..3).contains(number)).for_each(|number| quay.lab.kill(node(number)));
        let button = Peer::Client(quay.lab.client);
        quay.lab.pause(button);
        let before = quay.lab.totals().wakes;
        quay.lab.run_for(Span::secs(5));
        let wakes = quay.lab.totals().wakes - before;
        assert!((5..200).contains(&wakes), "{wakes}");
        quay.lab.resume(button);
        (0..NODES).for_each(|number| quay.lab.restart(NodeId(number)));
        quay.lab.run_for(Span::secs(3));
    });
}

#[test]
fn an_idle_gateway_talks_only_to_its_own_replicas_and_seldom_to_two_fallbacks() {
    at_quay(1, true, |quay| {
        quay.lab.run_for(Span::secs(2));
        let (gateway, counts) = (quay.gateway_peer(), Rc::new(Cell::new([0; 2])));
        let counted = counts.clone();
        quay.lab.tamper(move |from, to, _| {
            let other = if from == gateway { to } else { from };
            let (mut counts, is_foreign) = (counted.get(), (3..NODES).any(|number| node(number) == other));
            counts[usize::from(is_foreign)] += u32::from(from == gateway || to == gateway);
            counted.set(counts);
        });
        quay.lab.run_for(Span::secs(10));
        let [own, foreign] = counts.get();
        // One call to each fallback node, and its answer.
        assert!((60..=200).contains(&own) && foreign == 4, "{own} {foreign}");
    });
}

#[test]
fn a_gateway_s_own_stop_is_repeated_at_once_although_its_default_stops_have_backed_off() {
    with_trips(|quay| {
        let gateway = Ends::only([quay.gateway_peer()]);
        let mute = quay.lab.impair(gateway.clone(), gateway.rest(), false, Conditions::CUT);
        let failing = quay.lab.stop(MACHINE);
        quay.lab.script(&failing, |_, _| panic!("this stop cannot be read"));
        quay.lab.send(&failing, terms(Priority::Safety, 20));
        quay.lab.run_for(ms(700));
        let own = quay.lab.stop(MACHINE);
        let cause = Cause::Message(note_of(&own.payload));
        World::send(quay.lab, quay.gateway, [own], Together::Independent, terms(Priority::Safety, 20));
        quay.lab.run_for(ms(1));
        quay.lab.heal(mute);
        quay.lab.run_for(ms(500));
        assert!(quay.lab.history(MACHINE).latch.iter().any(|seen| seen.cause == cause));
    });
}
