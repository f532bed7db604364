//! Random buttons, joins, leaves and faults. `SEEDS=0..3000` tries more.
//!
//! No machine moves inside a set while any of its stops stands, and each moves once all have ended.

use std::{collections::BTreeSet, ops::Range};

use fastrand::Rng;
use tidegate::{Address, NodeId, Span, Ticket, prelude::*};

use super::zone::*;

/// A member that a stop has passed by has it once the cluster has been whole for this long.
const SPREAD_WITHIN: Duration = secs(5);

/// One button's stop or resume of one set.
struct Press {
    button: usize,
    set: &'static str,
    is_stop: bool,
    sent: Duration,
    ticket: Ticket,
}

struct Trial {
    zone: Zone,
    /// Whether the yard is the [`FIXED_YARD`].
    is_fixed: bool,
    rng: Rng,
    presses: Vec<Press>,
    /// Each rig's moves, with a time by which its gateway had them.
    moves: Vec<(u32, Move, Duration)>,
    /// When each fault began and ended.
    faults: Vec<(Duration, Duration)>,
    leavers: BTreeSet<u32>,
    /// The rigs of each zone that was wholly down or cut off, and when.
    outages: Vec<(Range<u32>, Range<Duration>)>,
}

impl Trial {
    /// A request's tag is the time of its sending.
    fn tag(&self) -> u64 {
        self.zone.sim.now().as_micros() as u64
    }

    fn tell(&mut self, rig: u32, step: Step) {
        if self.is_fixed && matches!(&step, Step::Join(set) | Step::Leave(set) if set == "yard") {
            return;
        }
        let (to, step) = (self.zone.rig(rig), Do(step, self.tag()));
        self.zone.sim.send(to, &step, Terms::control(millis(300)));
    }

    fn press(&mut self, is_stop: bool) {
        let (button, set) = (self.rng.usize(..BUTTONS), SETS[usize::from(self.rng.u8(..4) == 0)]);
        let (by, sent) = (self.zone.name(button, set), self.zone.sim.now());
        let terms = Terms::safety(millis([20, 50, 1000][self.rng.usize(..3)]));
        let ticket = match is_stop {
            true => self.zone.send(button, set, &Stop { by }, terms),
            false => self.zone.send(button, set, &Resume { by }, terms),
        };
        self.presses.push(Press { button, set, is_stop, sent, ticket });
    }

    fn strike(&mut self) {
        let (number, lasts) = (self.rng.u32(..6), millis(self.rng.u64(5..2500)));
        let (now, zone) = (self.zone.sim.now(), number / 3 * 3..number / 3 * 3 + 3);
        if self.faults.last().is_some_and(|(_, end)| now < *end + millis(300)) {
            return;
        }
        self.faults.push((now, now + lasts));
        let (sort, over) = (self.rng.u8(..6), Span::from(now + lasts));
        self.outages.extend(matches!(sort, 2 | 5).then(|| (zone.clone(), now..now + lasts)));
        let cut = (sort == 0).then(|| self.zone.cut_off(self.rng.usize(..BUTTONS), zone.clone()));
        let world = self.zone.sim.world();
        let cut = cut.or_else(|| (sort == 1).then(|| world.partition([node(number)])));
        match cut.or_else(|| (sort == 2).then(|| world.partition(zone.clone().map(node)))) {
            Some(cut) => world.at(over, move |world| world.heal(cut)),
            None if sort == 3 => {
                world.pause(node(number));
                world.at(over, move |world| world.resume(node(number)));
            }
            None => {
                for node in if sort == 4 { number..number + 1 } else { zone }.map(NodeId) {
                    world.cut_power(node);
                    world.at(over, move |world| world.restart(node));
                }
            }
        }
    }

    /// Has every rig try to move all the while.
    fn run_for(&mut self, time: Duration) {
        let end = self.zone.sim.now() + time;
        while self.zone.sim.now() < end {
            let (rig, tag) = (self.rng.u32(..6), self.tag());
            if self.rng.bool() && self.zone.pairing != Pairing::Key {
                self.tell(rig, Step::Creep);
            } else {
                let by = self.zone.name(self.rng.usize(..BUTTONS), SETS[usize::from(self.rng.u8(..4) == 0)]);
                self.zone.sim.send(self.zone.rig(rig), &Drive { by, tag }, Terms::control(millis(30)));
            }
            self.zone.sim.run_for(micros(self.rng.u64(..30_000)));
            for rig in 0..6 {
                let moves =
                    self.zone.sim.commands(&format!("motor/{rig}")).into_iter().filter_map(|it| it.message());
                self.moves.extend(moves.map(|it| (rig, it, self.zone.sim.now())).collect::<Vec<_>>());
            }
        }
    }

    /// From when a stop binds this rig, which asked to join its set then: once it has had the stop, or from the start if
    /// it asked after another had, or else once no fault has kept the stop from spreading.
    fn binds_from(&mut self, stop: usize, rig: u32, asked: Duration) -> Option<Duration> {
        let (Press { button, ticket, .. }, to) = (&self.presses[stop], Address::from(self.zone.rig(rig)));
        let journal = self.zone.sim.world().journal(self.zone.buttons[*button]);
        let reports = || journal.reports.iter().filter(|(_, it)| it.ticket == *ticket);
        let own = reports().find(|(_, it)| it.to == to && matches!(it.outcome, Outcome::Delivered { .. }));
        // A fixed set spreads no stop.
        if self.is_fixed && self.presses[stop].set == "yard" {
            return own.map(|(at, _)| at.to_duration());
        }
        let counts = |outcome: &Outcome| {
            matches!(outcome, Outcome::Delivered { .. } | Outcome::Refused(Reason::NotAMember))
        };
        let counted = reports().find(|(_, it)| counts(&it.outcome))?.0.to_duration();
        let whole = |since: Duration, &(began, ended): &(Duration, Duration)| {
            if began < since + SPREAD_WITHIN { since.max(ended) } else { since }
        };
        let spread =
            if counted < asked { counted } else { self.faults.iter().fold(counted, whole) + SPREAD_WITHIN };
        Some(own.map_or(spread, |(at, _)| spread.min(at.to_duration())))
    }

    /// Gives the first move that a standing stop forbade.
    fn judge(&mut self) -> Option<String> {
        for (rig, Move { by, tag, mut sets }, taken) in std::mem::take(&mut self.moves) {
            sets.extend((self.is_fixed && (2..5).contains(&rig)).then(|| ("yard".into(), 0)));
            for at in 0..self.presses.len() {
                let Press { button, set, is_stop, sent, .. } = self.presses[at];
                let is_its_resume =
                    |it: &Press| (it.button, it.set, it.is_stop) == (button, set, false) && it.sent < taken;
                let stands = is_stop && !self.presses[at..].iter().any(is_its_resume);
                let is_named = self.zone.pairing != Pairing::Key || by == Some(self.zone.name(button, set));
                if let Some(&asked) = sets.get(set).filter(|_| stands && is_named)
                    && self.binds_from(at, rig, micros(asked)).is_some_and(|from| from < micros(tag))
                {
                    let asked = micros(asked);
                    return Some(format!(
                        "rig {rig}, which asked to join {set} at {asked:?}, moved at {taken:?}; button {button} stopped that at {sent:?}"
                    ));
                }
            }
        }
        None
    }

    /// Every button resumes both sets. Only a rig that has left one needs resumes of its own.
    fn end_all_stops(&mut self) {
        (0..BUTTONS).for_each(|button| SETS.into_iter().for_each(|set| self.zone.resume(button, set)));
        self.zone.end_default_stops();
        for rig in self.leavers.clone() {
            (0..BUTTONS).for_each(|button| self.zone.resume_alone(button, rig));
            self.zone.sim.deliver(self.zone.rig(rig), &Resume { by: "default".into() }, urgent());
        }
        // For a button with no list, fallback nodes trip all of a lost zone who may have joined. No set resumes the others.
        for (rigs, lost) in self.outages.clone() {
            let meets = |it: &Press| it.is_stop && it.sent < lost.end && lost.start < it.sent + secs(1);
            for rig in rigs.filter(|_| self.presses.iter().any(meets)) {
                self.zone.sim.deliver(self.zone.rig(rig), &Resume { by: "default".into() }, urgent());
            }
        }
    }
}

/// Gives how many moves it has judged.
fn trial(seed: u64, is_fixed: bool) -> Result<usize, String> {
    let mut rng = Rng::with_seed(seed);
    let pairing = [Pairing::Field, Pairing::Sender, Pairing::Key][rng.usize(..3)];
    let (yard, scope) = ([YARD, EMPTY_YARD][rng.usize(..2)], ["'yard', 'quay'", "'rig'"][rng.usize(..2)]);
    let yard = if is_fixed { FIXED_YARD } else { yard };
    let (zone, has_faults) = (Zone::under(yard, pairing, scope, seed), rng.u8(..4) > 0);
    let (presses, moves, faults, leavers, outages) = Default::default();
    let mut trial = Trial { zone, is_fixed, rng, presses, moves, faults, leavers, outages };
    trial.zone.end_default_stops();
    // So that the first members know where they are.
    [(2, "quay"), (3, "yard"), (4, "yard")].into_iter().take(if yard == YARD { 3 } else { 1 }).for_each(
        |(rig, set)| {
            trial.tell(rig, Step::Join(set.into()));
        },
    );
    for _ in 0..40 {
        let (rig, set) = (trial.rng.u32(..6), SETS[usize::from(trial.rng.u8(..4) == 0)].to_string());
        match trial.rng.u8(..20) {
            0..3 => trial.press(true),
            3..11 => trial.press(false),
            11..15 => trial.tell(rig, Step::Join(set)),
            15 => {
                trial.leavers.insert(rig);
                trial.tell(rig, Step::Leave(set));
            }
            16..18 if has_faults => trial.strike(),
            _ => {}
        }
        let pause = [trial.rng.u64(..20), trial.rng.u64(..300), trial.rng.u64(..1200)][trial.rng.usize(..3)];
        trial.run_for(millis(pause));
    }
    trial.run_for(secs(9));
    let (judged, fail) =
        (trial.moves.len(), |what| Err(format!("seed {seed}, {pairing:?}, scope {scope}: {what}")));
    trial.judge().map_or(Ok(0), fail)?;

    trial.end_all_stops();
    (0..6).for_each(|rig| trial.tell(rig, Step::Join("yard".into())));
    trial.zone.sim.run_for(secs(3));
    for rig in 0..6 {
        let has_joined = is_fixed || trial.zone.sim.state(trial.zone.rig(rig)).sets.contains_key("yard");
        if !has_joined || !(0..BUTTONS).all(|button| trial.zone.moves(rig, button)) {
            return fail(format!("rig {rig} does not move, and is held by {:?}", trial.zone.holders(rig)));
        }
    }
    Ok(judged)
}

#[test]
fn no_machine_moves_in_a_set_until_all_its_stops_have_ended() {
    search(false);
}

#[test]
fn nor_where_a_fixed_set_overlaps_one_that_changes() {
    search(true);
}

fn search(is_fixed: bool) {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..6".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is like 0..1000");
    let results =
        Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).map(|it| trial(it, is_fixed)));
    let failures = Vec::from_iter(results.iter().filter_map(|it| it.clone().err()));
    assert!(failures.is_empty(), "{} of {} fail:\n{}", failures.len(), results.len(), failures.join("\n"));
    let judged: usize = results.into_iter().flatten().sum();
    println!("{judged} moves");
    assert!(judged > 0);
}
