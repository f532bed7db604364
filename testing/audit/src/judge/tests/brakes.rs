//! The stories about gateways, and about what the runtime owes. `A` has a trip, and `B` has none.

use super::*;
use crate::mix::FAR;
use crate::order::{ALARM_STOP, DEFAULT_STOP};

impl Story {
    /// A stop is sent to `A`. Gives it and its trip.
    fn stop(&mut self, ms: i64) -> (Dispatch, Sign) {
        let halt = one(A, Verb::Halt);
        self.call(ms, &halt);
        (halt, Sign::Trip { sender: 0, actor: None, ticket: ms as u64, age: Some(5 * MS) })
    }

    /// A stop brakes `A`'s machine, and its turn never runs.
    fn lone_trip(&mut self, ms: i64) -> Sign {
        let (halt, trip) = self.stop(ms);
        self.signal(ms + 1, trip);
        self.tell(ms + 200, &halt, missed());
        trip
    }

    /// The turn of a stop from the rules file, which sends nothing.
    fn declared_stop(&mut self, ms: i64, id: u64) {
        let order = Order { id, ..one(A, Verb::Halt).members[0].1 };
        self.turn(ms, A, Cause::Order(order));
        self.signal(ms + 1, Sign::GoSafe { first: false, stands_for: None });
    }

    fn lift(&mut self, ms: i64) {
        self.deliver(ms - 5, A, Verb::Locked);
        self.command(ms, Verb::Lift, ms + 2, ms + 50);
    }

    /// A turn of `A` commands its hoist, and is told that the command was superseded.
    fn superseded(&mut self, ms: i64, verb: Verb, between: impl FnOnce(&mut Story)) {
        let command = one(Hoist(0), verb);
        self.deliver(ms, A, verb).sends.push((7, command.clone()));
        between(self);
        let word = Word::Missed("Superseded".into());
        self.turn(ms + 20, A, Cause::Report { ticket: 7, to: Hoist(0), word, given_back: None });
    }

    /// A message whose turn runs, and may send a command, but is undone by a change of leader.
    fn undone(&mut self, ms: i64, message: &Dispatch, command: Option<Dispatch>) {
        let to = message.members[0].0;
        let before = *self.state(to);
        self.call(ms, message);
        self.run(ms, message, 0).sends.extend(command.map(|it| (8, it)));
        self.tell(ms + 1, message, missed());
        *self.state(to) = before;
    }

    fn timer(&mut self, ms: i64, to: Party, verb: Verb) -> Dispatch {
        let timer = Dispatch { release: 50, ..Dispatch::new(Shape::Timer, &[to], verb, Priority::Normal, 0) };
        self.deliver(ms, to, Verb::Arm).sends.push((u64::MAX, timer.clone()));
        timer
    }
}

pub(super) fn tell(s: &mut Story, check: Check, kept: bool) {
    let either = |good: i64, bad: i64| if kept { good } else { bad };
    match check {
        Check::UnsafeStart => {
            s.attachment += 1;
            s.signal(1, Sign::Attaching);
            kept.then(|| s.signal(2, FIRST));
            s.lift(10);
        }
        Check::LostBrake => {
            s.lift(10);
            let command = one(Hoist(0), Verb::Halt);
            s.deliver(20, A, Verb::Halt).sends.push((1, command.clone()));
            s.turn(300, A, Cause::Report { ticket: 1, to: Hoist(0), word: missed(), given_back: None });
            kept.then(|| {
                s.signal(300, Sign::GoSafe { first: false, stands_for: Some(command.members[0].1) })
            });
        }
        Check::FalseTrip => {
            let trip = s.lone_trip(10);
            (!kept).then(|| s.signal(12, trip));
            s.declared_stop(300, DEFAULT_STOP);
        }
        Check::StaleTrip => {
            let (halt, _) = s.stop(-11_000);
            s.tell(-10_900, &halt, missed());
            let age = (!kept).then_some(11_010 * MS);
            s.signal(5, Sign::Trip { sender: 0, actor: None, ticket: -11_000_i64 as u64, age });
            s.declared_stop(300, DEFAULT_STOP);
        }
        Check::OpenTrip => {
            s.lone_trip(10);
            // Another sender's stop does not close it.
            s.command(20, Verb::Halt, 21, 100);
            kept.then(|| s.declared_stop(300, DEFAULT_STOP));
            s.lift(400);
            s.declared_stop(500, DEFAULT_STOP);
        }
        Check::UnlatchedTrip => {
            s.declared_stop(5, DEFAULT_STOP);
            s.lone_trip(10);
            kept.then(|| s.declared_stop(300, DEFAULT_STOP));
        }
        Check::TrustedSuccessor => {
            s.lift(10);
            s.signal(20, Sign::Detached);
            s.attach(30);
            kept.then(|| s.declared_stop(100, DEFAULT_STOP));
            s.lift(200);
        }
        Check::CrossedResume => {
            s.declared_stop(10, DEFAULT_STOP);
            s.deliver_sent(either(11, 9), 20, A, Verb::Resume);
        }
        Check::FalseBraked => {
            let (halt, trip) = s.stop(10);
            s.events.push(Event::Braked { at: at(15), id: halt.id(), winches: vec![A] });
            s.signal(either(14, 16), trip);
            s.run(20, &halt, 0);
            s.tell(21, &halt, DELIVERED);
        }
        Check::StaleTimer => {
            s.deliver(0, B, Verb::Halt);
            let (timer, resumed) = (s.timer(10, B, Verb::Drive), either(70, 190));
            s.deliver(resumed, B, Verb::Resume);
            s.run(resumed + 1, &timer, 0);
        }
        Check::SafetyAlarm => {
            s.pair((A, Verb::Watch), 101, (A, Verb::Calm));
            kept.then(|| s.declared_stop(900, ALARM_STOP));
        }
        Check::LostWork => {
            let far = Dispatch { deadline: FAR, ..one(V, Verb::Note) };
            s.deliver(0, V, Verb::Note);
            s.call(1, &far);
            s.tell(2, &far, Word::Accepted);
            kept.then(|| s.run(900, &far, 0));
            s.tell(901, &far, if kept { DELIVERED } else { Word::Missed("TimeLost".into()) });
        }
        _ => unreachable!("{check} has its story elsewhere"),
    }
}

fn broken(tell: impl FnOnce(&mut Story)) -> Vec<Check> {
    let mut story = Story::new();
    tell(&mut story);
    judge(&story.record()).broken()
}

#[test]
fn only_a_later_unlock_of_its_own_key_supersedes_a_lifts_command() {
    for (to, key, right) in [(A, 0, true), (A, 1, false), (B, 0, false)] {
        let found = broken(|s| {
            s.deliver(0, A, Verb::Unlock);
            s.deliver(1, A, Verb::Locked);
            s.superseded(10, Verb::Lift, |s| {
                let unlock = one(to, Verb::Unlock).with(|order| order.key = key);
                s.call(15, &unlock);
                s.run(15, &unlock, 0);
                s.tell(16, &unlock, DELIVERED);
            });
        });
        assert_eq!(found, [Check::FalseSupersession][..usize::from(!right)], "{to:?} {key}");
    }
}

#[test]
fn a_stop_supersedes_a_later_message_only_if_it_is_a_late_trip_of_the_same_sender_and_just_before() {
    for (to, is_late, is_own, after, right) in [
        (A, true, true, 1, true),
        (B, true, true, 1, false),
        (A, false, true, 1, false),
        (A, true, false, 1, false),
        (A, true, true, 30, false),
    ] {
        let found = broken(|s| {
            let halt = if is_own { one(to, Verb::Halt) } else { s.call_as_other(10, to, Verb::Halt) };
            is_own.then(|| s.call(10, &halt));
            let drive = one(to, Verb::Drive);
            s.call(10 + after, &drive);
            (!is_late).then(|| s.run(50, &halt, 0));
            s.tell(200, &halt, if is_late { missed() } else { DELIVERED });
            s.tell(201, &drive, Word::Missed("Superseded".into()));
        });
        assert_eq!(found.contains(&Check::FalseSupersession), !right, "{to:?} {is_late} {is_own} {after}");
    }
}

#[test]
fn a_hold_supersedes_only_the_commands_of_its_own_machine_and_time() {
    for (actor, hoist, ms, right) in [(A, 0, 100, true), (B, 1, 100, false), (A, 0, 2_500, false)] {
        let found = broken(|s| {
            s.superseded(10, Verb::Drive, |_| {});
            s.deliver(ms, actor, Verb::Drive).sends.push((8, one(Hoist(hoist), Verb::Drive)));
            let word = Word::Refused("Constraint".into());
            s.turn(ms + 1, actor, Cause::Report { ticket: 8, to: Hoist(hoist), word, given_back: None });
        });
        assert_eq!(found.contains(&Check::FalseSupersession), !right, "{actor:?} {ms}");
    }
}

#[test]
fn a_replay_has_the_target_fields_and_sender_of_its_stop() {
    for (to, key, sender, right) in
        [(A, 0, None, true), (B, 0, None, false), (A, 1, None, false), (A, 0, Some(V), false)]
    {
        let found = broken(|s| {
            let (halt, _) = s.stop(10);
            s.tell(210, &halt, missed());
            let sent = halt.members[0].1;
            let replay = s.turn(300, to, Cause::Order(Order { id: DEFAULT_STOP, ..sent }));
            replay.replay = Some((Order { key, ..sent }, sender));
        });
        assert_eq!(found.contains(&Check::Phantom), !right, "{to:?} {key} {sender:?}");
    }
}

#[test]
fn a_resume_gives_way_only_while_it_waits_and_to_its_senders_next_one_for_the_same_actor() {
    for (to, ms, is_own, owed_stop, right) in [
        (A, 11, true, Some(16), true),
        (A, 11, true, None, false),
        (A, 11, true, Some(3_000), false),
        (B, 11, true, Some(16), false),
        (A, 11, false, Some(16), false),
        (A, 5, true, Some(16), false),
        (A, 20, true, Some(16), false),
    ] {
        let found = broken(|s| {
            if let Some(ms) = owed_stop {
                s.turn(ms, A, Cause::Order(Order { id: DEFAULT_STOP, ..one(A, Verb::Halt).members[0].1 }));
            }
            let [first, next] = [A, to].map(|to| Dispatch::one(to, Verb::Resume, Priority::Safety, 200));
            s.deliver(0, A, Verb::Note);
            s.call(10, &first);
            match is_own {
                true => s.call(ms, &next),
                false => _ = s.call_as_other(ms, to, Verb::Resume),
            }
            s.tell(15, &first, Word::Missed("Superseded".into()));
        });
        assert_eq!(found.contains(&Check::FalseSupersession), !right, "{to:?} {ms} {is_own} {owed_stop:?}");
    }
}

#[test]
fn a_command_gives_way_while_gateways_change() {
    for changes in [true, false] {
        let found = broken(|s| {
            if changes {
                s.signal(1, Sign::Leaving);
                s.attach(2);
            }
            s.superseded(10, Verb::Resume, |_| {});
        });
        assert_eq!(found, [Check::FalseSupersession][..usize::from(!changes)]);
    }
}

#[test]
fn a_stop_that_sends_nothing_supersedes_only_its_own_machines_older_commands_even_if_it_is_undone() {
    use Verb::{Halt, Resume};
    // The command's turn is at 10 ms, and its report at 30. Its machine has no trip.
    for (to, verb, ms, counts, right) in [
        (B, Halt, 15, true, true),
        (B, Halt, 15, false, true),
        (B, Halt, 5, false, false),
        (B, Halt, 35, true, false),
        (B, Halt, 35, false, false),
        (A, Halt, 15, true, false),
        (A, Halt, 15, false, false),
        (B, Resume, 15, true, false),
        (B, Resume, 15, false, false),
    ] {
        let found = broken(|s| {
            s.deliver(10, B, Verb::Note).sends.push((7, one(Hoist(1), Verb::Note)));
            let (message, before) = (one(to, verb), *s.state(to));
            s.call(ms, &message);
            s.run(ms, &message, 0);
            s.tell(ms + 1, &message, if counts { DELIVERED } else { missed() });
            if !counts {
                *s.state(to) = before;
            }
            let word = Word::Missed("Superseded".into());
            s.turn(30, B, Cause::Report { ticket: 7, to: Hoist(1), word, given_back: None });
        });
        assert_eq!(found.contains(&Check::FalseSupersession), !right, "{to:?} {verb:?} {ms} {counts}");
    }
}

#[test]
fn an_undone_resume_supersedes_only_by_a_safety_command_to_its_own_machine() {
    // The command's turn is at 10 ms, and its report at 30. Its machine has no trip.
    for (to, ms, commands, right) in [
        (B, 15, true, true),
        (B, 15, false, false),
        (B, 5, true, false),
        (B, 35, true, false),
        (A, 15, true, false),
    ] {
        let found = broken(|s| {
            s.deliver(10, B, Verb::Note).sends.push((7, one(Hoist(1), Verb::Note)));
            let command = Dispatch::one(Hoist(u32::from(to == B)), Verb::Resume, Priority::Safety, 100);
            s.undone(ms, &one(to, Verb::Resume), commands.then_some(command));
            let word = Word::Missed("Superseded".into());
            s.turn(30, B, Cause::Report { ticket: 7, to: Hoist(1), word, given_back: None });
        });
        assert_eq!(found.contains(&Check::FalseSupersession), !right, "{to:?} {ms} {commands}");
    }
}

#[test]
fn an_undone_unlock_supersedes_only_an_older_command_of_its_own_actor_and_key() {
    // The lift's turn is at 10 ms, and the report of its command at 30.
    for (to, verb, key, ms, right) in [
        (A, Verb::Unlock, 0, 15, true),
        (A, Verb::Unlock, 1, 15, false),
        (A, Verb::Unlock, 0, 5, false),
        (A, Verb::Unlock, 0, 35, false),
        (A, Verb::Note, 0, 15, false),
        (B, Verb::Unlock, 0, 15, false),
    ] {
        let found = broken(|s| {
            s.deliver(1, A, Verb::Locked);
            s.superseded(10, Verb::Lift, |s| {
                s.undone(ms, &one(to, verb).with(|order| order.key = key), None)
            });
        });
        assert_eq!(found, [Check::FalseSupersession][..usize::from(!right)], "{to:?} {verb:?} {key} {ms}");
    }
}

#[test]
fn no_older_command_follows_a_call_to_go_safe() {
    let found = broken(|s| {
        let (drive, halt) = (one(Hoist(0), Verb::Drive), one(Hoist(0), Verb::Halt));
        s.deliver(1, A, Verb::Drive).sends.push((1, drive.clone()));
        s.deliver(2, A, Verb::Halt).sends.push((2, halt.clone()));
        s.signal(3, Sign::GoSafe { first: false, stands_for: Some(halt.members[0].1) });
        s.signal(4, Sign::Command { order: drive.members[0].1, left: Some(MS) });
    });
    assert!(found.contains(&Check::AfterStop));
}

#[test]
fn a_trip_that_nobody_sent_is_false() {
    let trip = Sign::Trip { sender: 0, actor: None, ticket: 3, age: None };
    assert_eq!(broken(|s| s.signal(1, trip)), [Check::FalseTrip]);
}

#[test]
fn a_timer_is_missed_only_for_a_rule_or_a_deadline_and_then_does_not_run() {
    for (verb, runs, right) in
        [(Verb::Pulse, false, true), (Verb::Pulse, true, false), (Verb::Ring, false, false)]
    {
        let found = broken(|s| {
            let timer = s.timer(0, A, verb);
            s.turn(80, A, Cause::TimerReport(timer.members[0].1, missed()));
            runs.then(|| s.run(90, &timer, 0));
        });
        assert_eq!(found.contains(&Check::LostTimer), !right, "{verb:?} {runs}");
    }
}

#[test]
fn a_rules_deadline_binds_commands_and_a_permit_binds_a_message_that_is_given_it() {
    assert!(broken(|s| s.command(0, Verb::Timed, 5, 81)).contains(&Check::OutlivedPermit));
    assert!(!broken(|s| s.command(0, Verb::Timed, 5, 80)).contains(&Check::OutlivedPermit));
    for (ms, late) in [(149, false), (150, true)] {
        let found = broken(|s| {
            let note = one(B, Verb::Note);
            s.deliver(0, A, Verb::Locked);
            s.deliver(100, A, Verb::Lift).sends.push((1, note.clone()));
            s.run(ms, &note, 0);
        });
        assert_eq!(found.contains(&Check::OutlivedPermit), late);
    }
}
