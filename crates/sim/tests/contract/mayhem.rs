//! Random scripts under random faults, for what the terminal's well-behaved actors never do: panic, hang,
//! send from a latch, pass messages on and grow large.

use std::collections::BTreeMap;

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends, Rng, up_to};

use crate::{lab::*, puppet::*};

/// A letter that an actor's turn sends.
struct Onward {
    trigger: Letter,
    letter: Letter,
    terms: Terms,
}

fn any_actor(rng: &mut Rng) -> ActorId {
    let (home, slot) = (rng.u32(..4), rng.u32(..2));
    if rng.u32(..3) == 0 { planner(home, slot) } else { carrier(home, slot) }
}

fn any_terms(rng: &mut Rng) -> Terms {
    let release = if rng.u32(..4) == 0 { up_to(rng, ms(30)) } else { Span::ZERO };
    Terms { release, ..terms(Priority::ALL[rng.usize(1..4)], [35, 80, 300][rng.usize(..3)]) }
}

/// A stop or an ordinary letter, whose turn may misbehave and may send another.
fn scripted(lab: &mut Lab, rng: &mut Rng, to: ActorId, is_stop: bool, onwards: &mut Vec<Onward>) -> Letter {
    let budget = [Span::micros(20), Span::micros(500), ms(3)][rng.usize(..3)];
    let bytes = if rng.u32(..50) == 0 { 70_000 } else { 4 };
    let trigger =
        if is_stop { lab.stop(to) } else { lab.letter(Address::Actor(to), kind_with_budget(budget), bytes) };
    let (target, safety) = (carrier(rng.u32(..4), 2), terms(Priority::Safety, 30));
    let onward = match rng.u32(..6) {
        0 if to.shard < carrier(3, 0).shard && to.shard.0.is_multiple_of(2) => {
            Some((lab.command(), if is_stop { safety } else { any_terms(rng) }))
        }
        1 => Some((lab.stop(target), safety)),
        2 | 3 => Some((lab.note(target), any_terms(rng))),
        _ => None,
    };
    onwards.extend(onward.clone().map(|(letter, terms)| Onward { trigger: trigger.clone(), letter, terms }));
    let takes = match rng.u32(..100) {
        0 => Span::secs(1),
        1..4 => up_to(rng, ms(40)),
        _ if is_stop => Span::ZERO,
        _ => up_to(rng, budget),
    };
    let (panics, ballast) =
        (rng.u32(..40) == 0, (!is_stop && rng.u32(..40) == 0).then(|| (rng.u8(..), rng.usize(..300_000))));
    lab.script(&trigger, move |turn, state| {
        turn.clock().spend(takes);
        if let Some((letter, terms)) = onward.clone() {
            turn.send([letter], Together::Independent, terms);
        }
        if let Some((byte, bytes)) = ballast {
            state.ballast = vec![byte; bytes];
        }
        if panics {
            // Unlike `panic!`, this prints nothing.
            std::panic::resume_unwind(Box::new("scripted"));
        }
    });
    trigger
}

fn send_something(lab: &mut Lab, rng: &mut Rng, onwards: &mut Vec<Onward>) {
    let mut targets: Vec<_> = (0..3).map(|_| any_actor(rng)).collect();
    targets.sort();
    targets.dedup();
    rng.shuffle(&mut targets);
    let (together, is_stop) = match rng.u32(..12) {
        0 => (Together::Atomic, false),
        1 => (Together::Ordered, false),
        kind => (Together::Independent, kind < 5),
    };
    let letters = targets.into_iter().map(|to| scripted(lab, rng, to, is_stop, onwards)).collect();
    let terms = if is_stop { terms(Priority::Safety, 20) } else { any_terms(rng) };
    lab.send_all(letters, together, terms);
}

pub(crate) fn strike(lab: &mut Lab, rng: &mut Rng) {
    let (victim, lasts) = (NodeId(rng.u32(..4)), up_to(rng, ms(150)));
    let (peer, until) = (Peer::Node(victim), lab.now() + lasts);
    match rng.u32(..6) {
        0 => {
            lab.cut_power(victim);
            lab.at(until, move |world| world.restart(victim));
        }
        1 => lab.stutter(peer, ms(30), until),
        2 => lab.pause_in_job(victim, rng.u32(..8), lasts),
        3 => lab.stall_disk(victim, lasts),
        kind => {
            let lossy = Conditions {
                loss: 0.2,
                duplicate: 0.2,
                straggle: 0.2,
                straggle_by: ms(50),
                ..Conditions::PERFECT
            };
            let extra = if kind == 4 { lossy } else { Conditions::CUT };
            let link = lab.impair(Ends::only([peer]), Ends::all(), rng.bool(), extra);
            lab.at(until, move |world| world.heal(link));
        }
    }
}

/// What an actor sent ran only if its sender's turn counted, inside its window and in send order, and
/// otherwise its sender was told.
fn audit_onwards(lab: &mut Lab, gateway: ClientId, onwards: &[Onward]) {
    let (mut turns, mut told) = (BTreeMap::new(), BTreeMap::new());
    for home in 0..4 {
        for actor in
            [carrier(home, 0), carrier(home, 1), carrier(home, 2), planner(home, 0), planner(home, 1)]
        {
            let history = lab.history(actor);
            for seen in history.body.into_iter().chain(history.latch) {
                match seen.cause {
                    Cause::Message(note) => assert!(turns.insert(note, (seen.started, seen.ended)).is_none()),
                    Cause::Report { returned: Some(note), outcome } => _ = told.insert(note, outcome),
                    _ => {}
                }
            }
        }
    }
    for (at, command) in &lab.journal(gateway).commands {
        assert!(turns.insert(note_of(&command.payload), (*at, *at)).is_none(), "handed over twice");
    }
    let mut channels: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for Onward { trigger, letter, terms } in onwards {
        let note = note_of(&letter.payload);
        let (sent, ran, told) = (turns.get(&note_of(&trigger.payload)), turns.get(&note), told.get(&note));
        let context =
            format!("note {note} from {trigger:?} to {:?}, {terms:?}: {sent:?} {ran:?} {told:?}", letter.to);
        match (sent, ran, told) {
            (None, None, None) | (Some(_), None, Some(Outcome::Refused(_) | Outcome::Missed(_))) => {}
            (Some(&(sent, _)), Some(&(started, ended)), None | Some(Outcome::Unconfirmed { .. })) => {
                // The turn began a clock read, and perhaps a pause, before its handler looked at true time.
                assert!(ended <= sent + terms.deadline && sent <= started, "{context}");
                channels.entry((trigger.to, letter.to)).or_default().push((sent, started, context));
            }
            _ => panic!("{context}"),
        }
    }
    for mut channel in channels.into_values() {
        channel.sort();
        if let Some(pair) = channel.windows(2).find(|pair| pair[0].1 > pair[1].1) {
            panic!("out of order: {pair:#?}");
        }
    }
}

fn mayhem(seed: u64) {
    Lab::new(seed, |_| {}).run(|lab| {
        let (mut rng, mut onwards, gateway) = (Rng::with_seed(seed).fork(), Vec::new(), lab.attach_gateway());
        let strikes_in_300 = [0, 4, 20][rng.usize(..3)];
        for _ in 0..300 {
            send_something(lab, &mut rng, &mut onwards);
            if rng.u32(..300) < strikes_in_300 {
                strike(lab, &mut rng);
            }
            lab.run_for(up_to(&mut rng, ms(8)));
        }
        lab.nodes().for_each(|node| lab.cancel_pause_in_job(node));
        lab.run_for(Span::secs(4));
        lab.keep_stopping(0, ms(100));
        audit_onwards(lab, gateway, &onwards);
    });
}

/// `MAYHEM_SEEDS="100 5000"` searches further.
#[test]
fn promises_hold_whatever_handlers_do() {
    search("MAYHEM_SEEDS", "0 20", mayhem);
}

/// Runs the seeds between the two numbers in this variable.
pub(crate) fn search(variable: &str, default: &str, run: fn(u64)) {
    let seeds = std::env::var(variable).unwrap_or(default.into());
    let (first, end) = seeds.split_once(' ').expect("two numbers");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let failed: Vec<u64> = seeds.filter(|&seed| std::panic::catch_unwind(|| run(seed)).is_err()).collect();
    assert_eq!(failed, [], "these seeds failed");
}
