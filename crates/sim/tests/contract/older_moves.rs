//! A gateway hands over nothing older than a stop that it knows of, and little after one that it cannot hear.

use std::{cell::Cell, rc::Rc};

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends, Impairment};

use crate::{brakes::*, lab::*, puppet::*};

pub(crate) const MOVE: Kind = Kind(20);

impl Lab {
    /// Has a safety turn of this actor send a command.
    fn order_urgently(&mut self, actor: ActorId, command: &Letter, deadline_ms: i64) {
        let cause = self.letter(Address::Actor(actor), RESUME, 4);
        self.relay(&cause, command, terms(Priority::Safety, deadline_ms));
        self.send(&cause, terms(Priority::Safety, 20));
    }

    pub(crate) fn deafen(&mut self, gateway: ClientId) -> Impairment {
        self.impair(Ends::all(), Ends::only([Peer::Client(gateway)]), true, Conditions::CUT)
    }
}

#[test]
fn an_older_safety_move_does_not_follow_a_stop_although_the_stopper_then_sent_the_same_move() {
    // The stop is handed over, or is so late that it is never sent. The same move is late, or in time.
    for (stop_ms, same_ms, times) in [(5_000, 1, 1), (5_000, 5_000, 1), (1, 5_000, 5)] {
        in_lab(|lab| {
            let (gateway, mover, stopper) = (lab.attach_gateway(), carrier(1, 0), carrier(0, 0));
            let (drive, halt) = (lab.command(), lab.letter(Address::Endpoint(GATEWAY), BRAKE, 4));
            let deaf = lab.deafen(gateway);
            lab.order_urgently(mover, &drive, 5_000);
            // By then the move is repeated only slowly.
            lab.run_for(ms(170));
            lab.order_urgently(stopper, &halt, stop_ms);
            (0..times).for_each(|_| lab.order_urgently(stopper, &drive, same_ms));
            lab.run_for(ms(10));
            lab.heal(deaf);
            lab.run_for(Span::secs(1));
            assert!(
                lab.journal(gateway).commands.iter().all(|(_, it)| it.from == stopper),
                "{stop_ms} {same_ms}"
            );
            assert_eq!(lab.reports_to(mover)[0].2, Outcome::Missed(Reason::Superseded));
        });
    }
}

fn pile_up_moves_and_a_late_stop(quay: &mut Quay<'_>, bytes: usize) {
    for _ in 0..100 {
        let drive = quay.lab.letter(Address::Endpoint(GATEWAY), MOVE, bytes);
        quay.lab.order_urgently(MACHINE, &drive, 9_000);
        quay.lab.run_for(ms(5));
    }
    quay.press(STOP);
    quay.lab.run_for(ms(100));
}

#[test]
fn a_late_stop_does_not_wait_behind_the_safety_moves_that_piled_up_in_a_cut() {
    for bytes in [4, 4_000] {
        without_trips(|quay| {
            let cut = quay.lab.partition([Peer::Client(quay.gateway)]);
            pile_up_moves_and_a_late_stop(quay, bytes);
            let later = quay.lab.command();
            quay.lab.order_urgently(MACHINE, &later, 9_000);
            quay.lab.heal(cut);
            let healed = quay.lab.now();
            quay.lab.run_for(ms(400));
            assert_eq!(quay.handed(), [note_of(&later.payload)]);
            assert!(quay.braked_after(healed).unwrap() <= ms(110));
        });
    }
}

#[test]
fn nor_behind_those_that_a_slow_program_has_yet_to_take() {
    without_trips(|quay| {
        quay.hold(true);
        pile_up_moves_and_a_late_stop(quay, 4);
        quay.hold(false);
        quay.lab.run_for(ms(200));
        assert_eq!((quay.handed(), quay.went_safe_for().len()), (vec![], 2));
        let reports = quay.lab.reports_to(MACHINE);
        assert_eq!(reports.iter().filter(|it| it.2 == Outcome::Missed(Reason::Superseded)).count(), 100);
    });
}

#[test]
fn a_late_command_waits_for_one_that_is_in_time_but_only_briefly() {
    for (busy_for, is_handed) in [(20, true), (100, false)] {
        without_trips(|quay| {
            quay.hold(true);
            let [first, late] = [(); 2].map(|()| quay.lab.command());
            quay.lab.order_urgently(MACHINE, &first, 5_000);
            quay.lab.order_urgently(MACHINE, &late, 5);
            quay.lab.run_for(ms(busy_for));
            quay.hold(false);
            quay.lab.run_for(ms(1));
            assert_eq!((quay.handed().len(), quay.went_safe_for().len()), (usize::from(is_handed), 2));
        });
    }
}

/// Plans a move every 50 ms, and has the link hold back what goes to the gateway in two fades of 2 s each.
fn move_through_two_fades(quay: &mut Quay<'_>) {
    let trigger = quay.lab.note(MACHINE);
    let path: Vec<_> =
        (200..8_000).step_by(50).map(|at| (quay.lab.command(), window(at, at + 200))).collect();
    quay.lab.script(&trigger, move |turn, _| {
        path.iter().for_each(|(step, terms)| _ = turn.send([step.clone()], Together::Independent, *terms))
    });
    quay.lab.send(&trigger, control(100));
    quay.lab.run_for(ms(500));
    let (held, gateway) = (Rc::new(Cell::new(Span::ZERO)), quay.gateway_peer());
    let wait = held.clone();
    quay.lab.queue_sends(move |_, to, _| Some(if to == gateway { wait.get() } else { Span::ZERO }));
    for passed in 0..=4_000 {
        let (held, at) = (held.clone(), quay.lab.now() + ms(passed));
        let left = if passed < 4_000 { ms(2_000 - passed % 2_000) * 999 / 1_000 } else { Span::ZERO };
        quay.lab.at(at, move |_| held.set(left));
    }
}

fn last_move(quay: &Quay<'_>) -> Span {
    quay.lab.journal(quay.gateway).commands.iter().rfind(|(_, it)| it.kind == MOVE).unwrap().0
}

#[test]
fn fades_that_are_over_give_held_moves_no_more_time_in_a_gateway_that_is_cut_off() {
    with_trips(|quay| {
        move_through_two_fades(quay);
        quay.lab.run_for(ms(4_500));
        quay.lab.partition([Peer::Client(quay.gateway)]);
        let (stop, _) = quay.press(STOP);
        quay.lab.run_for(Span::secs(3));
        let after = last_move(quay) - stop.at;
        assert!((ms(-100)..=ms(100)).contains(&after), "{after:?}");
    });
}

#[test]
fn confirmations_that_two_fades_held_back_pass_no_move_long_after_a_stop() {
    with_trips(|quay| {
        move_through_two_fades(quay);
        quay.lab.run_for(ms(2_500));
        quay.lab.partition([Peer::Client(quay.gateway)]);
        let (stop, _) = quay.press(STOP);
        quay.lab.run_for(Span::secs(4));
        assert!(last_move(quay) - stop.at <= ms(500));
    });
}
