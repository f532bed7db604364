//! Shows that each check can fail. Each case is one story told twice: it keeps every promise, and then one
//! detail differs.

mod brakes;

use super::{Check, judge};
use crate::clock::{MS, Stamp};
use crate::order::Party::{Hoist, Vault, Winch};
use crate::order::{Dispatch, Order, Party, Shape, Verb};
use crate::record::{Cause, Event, FloodTally, Link, Run, Sign, Statement, Word};
use std::collections::BTreeMap;
use std::process::ExitCode;
use strum::IntoEnumIterator;
use tidegate::Priority;

const A: Party = Winch(0);
const B: Party = Winch(1);
const V: Party = Vault(0);
const DELIVERED: Word = Word::Delivered { least_age: 0 };
const FIRST: Sign = Sign::GoSafe { first: true, stands_for: None };

fn at(ms: i64) -> Stamp {
    Stamp { clock: 0, ns: ms * MS }
}

fn missed() -> Word {
    Word::Missed("Expired".into())
}

struct Story {
    events: Vec<Event>,
    /// What a node, which is no load, has recorded.
    node: Vec<Event>,
    states: BTreeMap<Party, Statement>,
    /// The latest of `A`'s hoist.
    attachment: u32,
}

impl Story {
    fn new() -> Story {
        let began = Event::Began { at: at(0), hoists: vec![Hoist(0)], actors: vec![A, B, V] };
        let mut story = Story {
            events: vec![began],
            node: Vec::new(),
            states: [A, B, V].map(|actor| (actor, Statement::default())).into(),
            attachment: 0,
        };
        story.attach(0);
        story
    }

    fn signal(&mut self, ms: i64, sign: Sign) {
        let (hoist, attachment) = (Hoist(0), self.attachment);
        self.events.push(Event::Signalled { hoist, attachment, since: at(ms), at: at(ms), sign });
    }

    fn attach(&mut self, ms: i64) {
        self.attachment += 1;
        self.signal(ms, Sign::Attaching);
        self.signal(ms, FIRST);
    }

    fn state(&mut self, actor: Party) -> &mut Statement {
        self.states.get_mut(&actor).unwrap()
    }

    fn call(&mut self, ms: i64, dispatch: &Dispatch) {
        self.events.push(Event::Calling { at: at(ms), sender: 0, dispatch: dispatch.clone() });
        self.events.push(Event::Returned { after: 0, ticket: ms as u64 });
    }

    fn call_as_other(&mut self, ms: i64, to: Party, verb: Verb) -> Dispatch {
        let dispatch = one(to, verb);
        self.events.push(Event::Calling { at: at(ms), sender: 1, dispatch: dispatch.clone() });
        self.events.push(Event::Returned { after: 0, ticket: ms as u64 });
        dispatch
    }

    fn tell(&mut self, ms: i64, dispatch: &Dispatch, word: Word) {
        let (to, order) = dispatch.members[0];
        let (to, given_back) = (Some(to).filter(|_| dispatch.shape.is_broadcast()), Some(order));
        self.events.push(Event::Reported { at: at(ms), id: dispatch.id(), to, word, given_back });
    }

    fn turn(&mut self, ms: i64, actor: Party, cause: Cause) -> &mut Run {
        let safety = matches!(cause, Cause::Order(order) if order.verb.is_safety());
        let state = self.state(actor);
        if let Cause::Order(order @ Order { verb: Verb::Pay, .. }) = cause {
            state.balance += i64::from(order.amount);
        }
        let latch = state.latch;
        let head = if safety { &mut state.latch } else { &mut state.head };
        let (previous, link) = (head.id, Link { serial: head.serial + 1, id: fastrand::u32(..) });
        *head = link;
        let (start, sends) = (at(ms), Vec::new());
        self.events.push(Event::Ran(Run {
            actor,
            safety,
            link,
            previous,
            latch,
            cause,
            start,
            lead: 0,
            took: 1,
            sends,
            made: None,
            found_damage: false,
            replay: None,
        }));
        let Some(Event::Ran(run)) = self.events.last_mut() else { unreachable!() };
        run
    }

    fn run(&mut self, ms: i64, dispatch: &Dispatch, member: usize) -> &mut Run {
        let (to, order) = dispatch.members[member];
        self.turn(ms, to, Cause::Order(order))
    }

    /// A message that is sent, runs and is reported, all in order.
    fn deliver_sent(&mut self, sent: i64, ms: i64, to: Party, verb: Verb) -> &mut Run {
        let dispatch = one(to, verb);
        self.call(sent, &dispatch);
        self.tell(ms + 1, &dispatch, DELIVERED);
        self.run(ms, &dispatch, 0)
    }

    fn deliver(&mut self, ms: i64, to: Party, verb: Verb) -> &mut Run {
        self.deliver_sent(ms, ms, to, verb)
    }

    /// A turn of `A` that commands its hoist, which takes the command later and may act on it until `expiry`.
    fn command(&mut self, ms: i64, verb: Verb, taken: i64, expiry: i64) {
        let (command, ticket) = (one(Hoist(0), verb), ms as u64);
        self.deliver(ms, A, verb).sends.push((ticket, command.clone()));
        let (order, left) = (command.members[0].1, Some((expiry - taken) * MS));
        self.signal(taken, Sign::Command { order, left });
        self.turn(taken + 1, A, Cause::Report { ticket, to: Hoist(0), word: DELIVERED, given_back: None });
    }

    fn record(mut self) -> Vec<Vec<Event>> {
        // A gateway writes its signals in the order of time.
        self.events
            .sort_by_key(|event| if let Event::Signalled { at, .. } = event { Some(at.ns) } else { None });
        for (actor, statement) in self.states {
            self.events.push(Event::Read { actor, statement, closing: Some(at(5_000)) });
        }
        self.events.push(Event::Ended { at: at(9_000) });
        vec![self.events, self.node]
    }
}

/// Due in 200 ms.
fn one(to: Party, verb: Verb) -> Dispatch {
    Dispatch::one(to, verb, Priority::Control, 200)
}

/// Tells the story that keeps the promise, or else the one that breaks it.
fn story(check: Check, kept: bool) -> Story {
    let mut s = Story::new();
    let either = |good: i64, bad: i64| if kept { good } else { bad };
    let mut note = one(A, Verb::Note);
    let mut group = Dispatch::new(Shape::Ordered, &[A, V], Verb::Pay, Priority::Control, 200);
    (group.members[0].1.amount, group.members[1].1.amount) = (5, -5);
    match check {
        Check::Late => _ = s.deliver_sent(0, either(199, 200), A, Verb::Note),
        Check::Early => {
            note.release = 50;
            s.call(0, &note);
            s.run(either(50, 49), &note, 0);
            s.tell(60, &note, DELIVERED);
        }
        Check::Duplicate => {
            s.call(0, &note);
            s.run(1, &note, 0);
            if kept {
                // The first run does not count.
                *s.state(A) = Statement::default();
            }
            s.run(2, &note, 0);
            s.tell(3, &note, DELIVERED);
        }
        Check::Phantom => {
            s.deliver(0, B, Verb::Note);
            s.turn(1, V, Cause::Alarm).sends.push((0, note.clone()));
            s.run(2, &note, 0);
            s.turn(3, V, Cause::Report { ticket: 0, to: A, word: DELIVERED, given_back: None });
            if !kept {
                *s.state(V) = Statement::default();
            }
        }
        Check::LostState => {
            s.turn(1, V, Cause::Alarm);
            let statement = *s.state(V);
            s.events.push(Event::Read { actor: V, statement, closing: None });
            if !kept {
                *s.state(V) = Statement::default();
            }
            s.deliver(2, V, Verb::Note);
        }
        Check::FalseOutcome | Check::WrongAge | Check::SilentLoss | Check::LateReport | Check::Unsettled => {
            s.call(0, &note);
            s.tell(1, &note, Word::Accepted);
            s.run(10, &note, 0);
            match (check, kept) {
                (Check::FalseOutcome, false) => s.tell(20, &note, missed()),
                (Check::WrongAge, _) => s.tell(20, &note, Word::Delivered { least_age: either(9, 11) * MS }),
                (Check::SilentLoss, false) => {}
                (Check::LateReport, _) => {
                    s.events.push(Event::Stalled { from: at(200), to: at(300), lost: either(100, 10) * MS });
                    s.tell(300, &note, DELIVERED);
                }
                (Check::Unsettled, false) => s.tell(240, &note, Word::Unconfirmed { last: false }),
                _ => {
                    s.tell(240, &note, Word::Unconfirmed { last: false });
                    s.tell(900, &note, DELIVERED);
                }
            }
        }
        Check::Reordered => {
            let mut notes = [note, one(A, Verb::Note)];
            notes.iter().for_each(|note| s.call(0, note));
            notes.rotate_left(usize::from(!kept));
            for (ms, note) in (1..).zip(&notes) {
                s.run(ms, note, 0);
                s.tell(5, note, DELIVERED);
            }
        }
        Check::AfterStop => {
            s.command(1, Verb::Drive, either(5, 7), 100);
            s.command(2, Verb::Halt, 6, 100);
        }
        Check::StaleLatch => {
            s.deliver(0, A, Verb::Note);
            s.deliver(2, A, Verb::Halt);
            let turn = s.deliver(10, A, Verb::Note);
            if !kept {
                turn.latch = Link::default();
            }
        }
        Check::TornGroup | Check::GroupOrder | Check::Money => {
            s.call(0, &group);
            s.run(5, &group, 0);
            if kept || check != Check::TornGroup {
                s.run(if check == Check::GroupOrder { either(6, 4) } else { 6 }, &group, 1);
            }
            s.tell(10, &group, DELIVERED);
            s.state(V).balance += i64::from(check == Check::Money && !kept);
        }
        Check::Flood => {
            let tally = FloodTally { delivered: 6, refused: 2, missed: 1, unconfirmed: 1 };
            s.events.push(Event::Flooding { to: V, count: 10 });
            s.events.push(Event::Flooded { to: V, priority: Priority::Bulk, tally });
            s.state(V).drops = either(7, 8) as u64;
        }
        Check::FailureCounted => {
            let failing = one(V, Verb::Fail);
            s.call(0, &failing);
            s.run(1, &failing, 0);
            s.tell(2, &failing, missed());
            if kept {
                *s.state(V) = Statement::default();
            }
        }
        Check::LostTimer => {
            let timer = Dispatch::new(Shape::Timer, &[V], Verb::Ring, Priority::Normal, 0);
            s.deliver(0, V, Verb::Relay).sends.push((0, timer.clone()));
            if kept {
                s.run(900, &timer, 0);
            }
        }
        Check::ExpiredCommand => s.command(0, Verb::Drive, 5, either(200, 201)),
        Check::OutlivedPermit => {
            s.deliver(0, A, Verb::Locked);
            s.command(100, Verb::Lift, 105, either(150, 151));
        }
        Check::RuleRequires => s.pair((A, Verb::Locked), either(149, 150), (A, Verb::Lift)),
        Check::RuleInterlock => {
            s.deliver(0, A, Verb::Halt);
            s.deliver(5, if kept { A } else { B }, Verb::Resume);
            s.deliver(10, A, Verb::Drive);
        }
        Check::RuleSeparation => s.pair((A, Verb::Pulse), either(31, 29), (A, Verb::Pulse)),
        Check::RuleDeadline => _ = s.deliver_sent(0, either(79, 81), A, Verb::Timed),
        Check::RuleWindow => _ = s.deliver_sent(0, either(41, 39), A, Verb::Timed),
        Check::RuleRecurring => s.pair((A, Verb::Cycle), either(149, 151), (A, Verb::Tick)),
        Check::RuleDemand => {
            s.pair((A, Verb::Ping), 101, (A, Verb::Pong));
            s.turn(102, if kept { A } else { B }, Cause::Alarm);
        }
        Check::RuleSharedRequires => s.pair((A, Verb::Clear), either(149, 151), (B, Verb::Cross)),
        Check::RuleSharedInterlock => {
            s.pair((A, Verb::Enter), 10, (A, Verb::Leave));
            s.deliver(either(21, 19), B, Verb::Enter);
        }
        Check::RuleAtomic => s.pair((A, Verb::Tandem), either(49, 51), (B, Verb::Tandem)),
        Check::RuleOrdered => s.pair((V, Verb::Open), either(1, -1), (A, Verb::Pass)),
        Check::RuleRoaming => {
            s.deliver(0, A, Verb::Roam);
            s.pair((A, Verb::Permit), either(149, 151), (A, Verb::Berth));
            s.turn(1_000, A, Cause::Joined(1));
        }
        Check::RuleYardInterlock => {
            s.cross(B, 0);
            s.deliver(1_600, B, Verb::Dock);
            s.deliver(either(1_610, 1_630), B, Verb::Undock);
            s.deliver(1_620, A, Verb::Dock);
        }
        Check::LeftOut => {
            s.cross(A, 1);
            s.call(900, &yard_call(1));
            let call = yard_call(1);
            s.call(1_001, &call);
            if kept {
                s.tell(1_100, &call, missed());
            }
        }
        Check::InNeither => {
            s.cross(A, 1);
            let calls = [0, 1, 0].map(yard_call);
            calls.iter().for_each(|call| s.call(900, call));
            if kept {
                s.tell(950, &calls[1], missed());
            }
        }
        Check::NotAMember => {
            s.cross(A, 1);
            s.call(1_500, &yard_call(0).with(|order| order.key = 1));
            let (call, ms) = (yard_call(0), either(990, 1_300));
            s.call(ms, &call);
            s.run(ms + 20, &call, 0);
            s.tell(ms + 30, &call, DELIVERED);
        }
        Check::LostJoin => {
            s.deliver(0, A, Verb::Roam);
            if kept {
                s.turn(1_000, A, Cause::Joined(1));
            }
        }
        Check::Spray => {
            let spray = one(V, Verb::Spray).with(|order| order.amount = 10);
            s.call(0, &spray);
            s.run(1, &spray, 0);
            s.tell(2, &spray, DELIVERED);
            s.state(V).sprayed = 10;
            s.state(V).spray =
                FloodTally { delivered: 4, refused: either(6, 5) as u64, ..FloodTally::default() };
            s.state(V).drops = 4;
        }
        Check::Question => {
            s.deliver(0, V, Verb::Ask).made = Some(7);
            (0..either(1, 2)).for_each(|_| _ = s.turn(5, V, Cause::Answered(7)));
        }
        Check::Guest => {
            s.deliver(0, V, Verb::Spawn).made = Some(7);
            for word in [DELIVERED, if kept { missed() } else { DELIVERED }] {
                s.turn(5, V, Cause::Departed { guest: 7, word });
            }
        }
        Check::AfterDisconnect => {
            let earlier = one(A, Verb::Note);
            s.call(0, &earlier);
            s.events.push(Event::Disconnected);
            s.call(1, &note);
            s.tell(2, &note, if kept { Word::Refused("Disconnected".into()) } else { missed() });
            s.tell(200, &earlier, Word::Unconfirmed { last: true });
        }
        Check::Forbidden | Check::PastLimit => {
            let size = if check == Check::PastLimit { 9_000 } else { 0 };
            let halt = Dispatch::one(A, Verb::Halt, Priority::Safety, 20).with(|order| order.size = size);
            s.events.push(Event::Connected { may_stop: check == Check::PastLimit });
            s.call(0, &halt);
            if !kept {
                s.run(1, &halt, 0);
            }
            s.tell(2, &halt, if kept { Word::Refused("Forbidden".into()) } else { DELIVERED });
        }
        Check::DamagedState => s.deliver(0, V, Verb::Note).found_damage = !kept,
        Check::FalseSupersession => {
            s.call(0, &note);
            s.deliver(1, if kept { A } else { B }, Verb::Halt);
            s.tell(5, &note, Word::Missed("Superseded".into()));
        }
        Check::OlderOpening => {
            s.deliver(10, A, Verb::Enter);
            let leave = s.call_as_other(either(11, 9), A, Verb::Leave);
            s.run(20, &leave, 0);
            s.tell(21, &leave, DELIVERED);
        }
        Check::AcceptedMissed => {
            s.deliver(0, V, Verb::Note);
            s.events.push(Event::Orderly { least_stall: 20 * MS });
            s.call(0, &note);
            s.tell(1, &note, Word::Accepted);
            s.tell(201, &note, missed());
            s.events.push(Event::Placed { actor: A, nodes: [0, 1, 2] });
            s.node.push(Event::Watched { node: 1 });
            s.node.push(Event::Stalled { from: at(150), to: at(190), lost: either(25, 24) * MS });
        }
        Check::Reply => {
            let echo = one(V, Verb::Echo);
            s.call(0, &echo);
            s.run(1, &echo, 0);
            s.events.push(Event::Echoed { id: echo.id() });
            s.tell(2, &echo, if kept { DELIVERED } else { missed() });
            if !kept {
                *s.state(V) = Statement::default();
            }
        }
        Check::EndlessWait => s.events.push(Event::Lingered { from: at(0), to: at(either(50, 51)) }),
        Check::Silence => s.events.push(Event::Waited { from: at(0), to: at(either(301, 310)) }),
        Check::Stuck => s.states.retain(|&actor, _| kept || actor != V),
        Check::Crash => s.events.extend((!kept).then(|| Event::Crashed { what: "n0".into() })),
        _ => brakes::tell(&mut s, check, kept),
    }
    s
}

fn yard_call(yard: u32) -> Dispatch {
    Dispatch::new(Shape::Yard(yard), &[A], Verb::Note, Priority::Control, 200)
}

impl Story {
    /// Asks at once, and has joined after a second.
    fn cross(&mut self, winch: Party, yard: u32) {
        self.deliver(0, winch, Verb::Roam);
        self.turn(1_000, winch, Cause::Joined(yard));
    }

    fn pair(&mut self, first: (Party, Verb), apart: i64, second: (Party, Verb)) {
        self.deliver(10, first.0, first.1);
        self.deliver(10 + apart, second.0, second.1);
    }
}

#[test]
fn each_check_passes_a_true_story_and_fails_a_false_one() {
    for check in Check::iter() {
        let verdict = judge(&story(check, true).record());
        assert!(verdict.broken().is_empty() && verdict.scores[&check].checked > 0, "{check}:\n{verdict}");
        let verdict = judge(&story(check, false).record());
        assert!(verdict.broken().contains(&check), "{check}:\n{verdict}");
        assert_eq!(verdict.exit_code(), ExitCode::from(1));
    }
}

#[test]
fn a_lift_needs_its_own_recent_unrevoked_confirmation() {
    let stories: [fn(&mut Story); 5] = [
        |s| _ = s.deliver(0, B, Verb::Locked),
        |s| _ = s.deliver(149, A, Verb::Locked),
        |s| _ = s.deliver_sent(-60, 100, A, Verb::Locked),
        |s| s.pair((A, Verb::Locked), 5, (A, Verb::Unlock)),
        |s| s.pair((A, Verb::Locked), 5, (A, Verb::Lift)),
    ];
    for before in stories {
        let mut story = Story::new();
        before(&mut story);
        story.deliver(150, A, Verb::Lift);
        assert_eq!(judge(&story.record()).broken(), [Check::RuleRequires]);
    }
}

#[test]
fn an_opening_is_superseded_only_by_anothers_closing_of_its_own_actor_and_key() {
    for (closer, opener) in
        [(Verb::Halt, Verb::Resume), (Verb::Unlock, Verb::Locked), (Verb::Enter, Verb::Leave)]
    {
        // The closing is sent at 300 and runs at 320, with key 0. `B` has no trip.
        for (to, key, sent, is_own, is_caught) in [
            (B, 0, 310, false, false),
            (B, 0, 310, true, true),
            (B, 0, 600, false, true),
            (A, 0, 310, false, true),
            (B, 1, 310, false, !opener.is_safety()),
        ] {
            let priority = if opener.is_safety() { Priority::Safety } else { Priority::Control };
            let (mut story, opening) =
                (Story::new(), Dispatch::one(to, opener, priority, 200).with(|order| order.key = key));
            story.deliver_sent(300, 320, B, closer);
            let sender = u32::from(!is_own);
            story.events.push(Event::Calling { at: at(sent), sender, dispatch: opening.clone() });
            story.events.push(Event::Returned { after: 0, ticket: sent as u64 });
            story.tell(sent + 50, &opening, Word::Missed("Superseded".into()));
            let broken = judge(&story.record()).broken();
            assert_eq!(
                broken,
                [Check::FalseSupersession][..is_caught.into()],
                "{opener:?} {to:?} {key} {sent}"
            );
        }
    }
}

#[test]
fn a_message_that_never_ran_may_be_called_only_missed_once_accepted() {
    for (word, broken) in [(missed(), 0), (DELIVERED, 1), (Word::Refused("Overloaded".into()), 1)] {
        let (mut story, note) = (Story::new(), one(A, Verb::Note));
        story.call(0, &note);
        story.tell(1, &note, Word::Accepted);
        story.tell(2, &note, word);
        assert_eq!(judge(&story.record()).broken(), [Check::FalseOutcome][..broken]);
    }
}

#[test]
fn a_miss_beside_a_short_stall_or_one_off_its_path_is_caught() {
    // It has 200 ms, of which an eighth is to spare.
    for (node, stalls, is_caught) in [
        (2, &[(100, 130, 13), (150, 190, 13)][..], false),
        (2, &[(150, 190, 20)], true),
        (3, &[(0, 200, 200)], true),
        (2, &[(-500, 20, 500)], true),
        (2, &[(180, 700, 500)], true),
        (2, &[(150, 170, 20), (150, 170, 20)], true),
    ] {
        let mut story = story(Check::AcceptedMissed, true);
        story.node = vec![Event::Watched { node }];
        let stall =
            |&(from, to, ms): &(i64, i64, i64)| Event::Stalled { from: at(from), to: at(to), lost: ms * MS };
        story.node.extend(stalls.iter().map(stall));
        let verdict = judge(&story.record());
        assert_eq!(verdict.broken(), [Check::AcceptedMissed][..is_caught.into()], "{stalls:?}");
        assert_eq!(verdict.counts[super::admission::EXCUSED], u64::from(!is_caught));
    }
}

#[test]
fn a_miss_in_a_short_window_needs_the_least_stall() {
    for (ms, is_caught) in [(19, true), (20, false)] {
        let mut story = story(Check::AcceptedMissed, true);
        // Its sender has left it 50 ms.
        story.events.push(Event::Stalled { from: at(0), to: at(150), lost: 150 * MS });
        story.node =
            vec![Event::Watched { node: 1 }, Event::Stalled { from: at(150), to: at(190), lost: ms * MS }];
        assert_eq!(judge(&story.record()).broken(), [Check::AcceptedMissed][..is_caught.into()]);
    }
}

#[test]
fn a_late_report_is_excused_only_by_as_much_of_a_stall_as_came_after_its_deadline() {
    for (ended, is_caught) in [(250, false), (240, true)] {
        let mut story = story(Check::LateReport, true);
        story.events.retain(|event| !matches!(event, Event::Stalled { .. }));
        story.events.push(Event::Stalled { from: at(0), to: at(ended), lost: ended * MS });
        assert_eq!(judge(&story.record()).broken(), [Check::LateReport][..is_caught.into()]);
    }
}

#[test]
fn lateness_on_another_clock_is_found_through_beacons() {
    let elsewhere = |ms: i64| Stamp { clock: 1, ns: (ms - 70_000) * MS };
    for (ms, broken) in [(200, 0), (202, 1)] {
        let mut story = Story::new();
        story.deliver_sent(0, ms, A, Verb::Note).start = elsewhere(ms);
        story.events.push(Event::Beacon { sent: at(100), heard: elsewhere(101) });
        assert_eq!(judge(&story.record()).broken(), [Check::Late][..broken]);
    }
}

#[test]
fn a_missing_record_is_no_pass() {
    let mut story = Story::new();
    story.pair((A, Verb::Note), 1, (V, Verb::Note));
    let mut record = story.record();
    assert_eq!(judge(&record).exit_code(), ExitCode::SUCCESS);
    record[0].retain(|event| !matches!(event, Event::Ran(run) if run.actor == V));
    assert_eq!(judge(&record).exit_code(), ExitCode::from(2));
}
