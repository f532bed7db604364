//! No stop is dropped for a lesser message, and no resume undoes a stop that came after it was decided, whichever trips
//! and rules there are or were.

mod ordinary;
mod raised;
mod uncounted;

use tidegate::prelude::*;
use tidegate_sim::Rng;

use crate::{
    quay::*,
    site::{control, safety},
};

const TRIPS: [&str; 3] = [
    "",
    "trips = [{ message = 'stop', resume = 'resume' }]",
    "trips = [{ message = 'halt', resume = 'resume' }]",
];

/// Rules that a resume opens, or that a stop closes, or both.
const RULES: [&str; 9] = [
    "",
    "interlock = [{ message = 'drive', after = 'stop', until = 'resume' }]",
    "interlock = [{ message = 'drive', after = 'halt', until = 'resume' }]",
    "interlock = [{ message = 'drive', after = 'stop', until = 'clear' }]",
    "interlock = [{ message = 'drive', after = { kind = 'stop', from = 'crane/1' }, until = 'resume' }]",
    "requires = [{ message = 'drive', after = 'resume', revoked_by = 'halt' }]",
    "interlock = [{ message = 'drive', after = 'stop', until = ['resume', 'clear'], key = 'zone' }]",
    KEYED[0],
    KEYED[1],
];

const KEYED: [&str; 2] = [
    "interlock = [{ message = 'drive', after = 'stop', until = 'resume', key = 'zone' }]",
    "requires = [{ message = 'drive', after = 'resume', revoked_by = 'stop', key = 'zone' }]",
];

const FORGET: &str = "forget = ['quay/interlock']\n";
const SUPERSEDED: Outcome = Outcome::Missed(Reason::Superseded);

#[test]
fn a_stop_leaves_though_a_safety_turn_has_overtaken_its_turn() {
    for set in [None, Some("pair"), Some("berth")] {
        for (is_safety, is_in_group) in [(false, false), (true, false), (false, true)] {
            let mut quay = Quay::under("");
            quay.sim.run_for(secs(2));
            let ([from, other, to], hazard) = (quay.cranes, Hazard(set.map(Into::into)));
            let sent = quay.sim.session(|session| match is_in_group {
                true => {
                    let group = Group::atomic().with(from, &hazard).with(other, &Clear { zone: 0 });
                    session.sender(5).send_group(group, control(3000))
                }
                false => session.sender(5).send(from, &hazard, control(3000)),
            });
            sent.unwrap();
            quay.sim.run_for(millis(70));
            assert!(quay.sim.deliver(from, &Beat(is_safety), safety()).is_delivered());
            quay.sim.run_for(secs(2));
            assert_eq!(quay.sim.latch(to).stops.len(), 1, "{set:?} {is_safety} {is_in_group}");
            assert_eq!(quay.sim.state(from).failures, [SUPERSEDED], "the turn's move is still dropped");
        }
    }
}

#[test]
fn but_not_to_open_what_that_safety_turn_has_closed() {
    let rule = "interlock = [{ message = 'drive', after = 'alive', until = 'stop' }]";
    let mut quay =
        Quay::under(&file(&format!("{}\n{rule}", TRIPS[2])).replace("['halt']", "['halt', 'stop']"));
    let [from, _, to] = quay.cranes;
    quay.sim.session(|session| session.sender(5).send(from, &Hazard(None), control(3000))).unwrap();
    quay.sim.run_for(millis(70));
    assert!(quay.sim.deliver(from, &Beat(true), safety()).is_delivered());
    quay.sim.run_for(secs(2));
    assert!(!quay.sim.deliver(to, &Drive { zone: 0 }, control(100)).is_delivered());
}

/// Whether a resume for zone 0 runs that was decided before all this.
fn resumes_after(file: &str, meanwhile: impl FnOnce(&mut Quay)) -> bool {
    let mut quay = Quay::under(file);
    quay.plan_resume(0, 3000);
    meanwhile(&mut quay);
    assert!(quay.latch().resumes.is_empty() && quay.sim.state(quay.cranes[0]).failures.is_empty());
    quay.sim.run_for(secs(4));
    let has_run = !quay.latch().resumes.is_empty();
    assert_eq!(quay.sim.state(quay.cranes[0]).failures, Vec::from_iter((!has_run).then_some(SUPERSEDED)));
    has_run
}

#[test]
fn an_old_resume_undoes_no_stop_under_any_trips_and_rules() {
    for (trips, rules) in TRIPS.into_iter().flat_map(|trips| RULES.map(|rules| (trips, rules))) {
        let file = file(&format!("{trips}\n{rules}"));
        assert!(!resumes_after(&file, |quay| quay.stop("stop", 0)), "{file}");
    }
}

#[test]
fn nor_an_ordinary_stop_that_came_by_a_timer() {
    let has_run = resumes_after("stops = ['clear']", |quay| {
        assert!(quay.sim.deliver(quay.cranes[0], &ClearSoon, control(100)).is_delivered());
    });
    assert!(!has_run);
}

#[test]
fn nor_after_an_edit() {
    let files = [TRIPS[0], TRIPS[1], TRIPS[2], RULES[1], KEYED[0]].map(file);
    for (before, after) in files.iter().flat_map(|before| files.iter().map(move |after| (before, after))) {
        let has_run = resumes_after(before, |quay| {
            quay.stop("stop", 0);
            quay.edit(after);
        });
        assert!(!has_run, "{before}\nbecame\n{after}");
    }
}

#[test]
fn nor_one_whose_interlock_was_forgotten_and_put_back() {
    let has_run = resumes_after(&file(KEYED[0]), |quay| {
        quay.stop("stop", 0);
        quay.edit(&format!("{FORGET}{}", file("")));
        quay.edit(&file(KEYED[0]));
        quay.stop("stop", 1);
    });
    assert!(!has_run);
}

#[test]
fn nor_one_whose_interlock_had_another_until_for_a_while() {
    let has_run = resumes_after(&file(KEYED[0]), |quay| {
        quay.stop("stop", 0);
        quay.edit(&file(RULES[6]));
        assert!(quay.sim.deliver(quay.cranes[0], &Clear { zone: 0 }, control(500)).is_delivered());
        quay.edit(&file(KEYED[0]));
    });
    assert!(!has_run);
}

#[test]
fn nor_one_that_only_the_earlier_or_the_later_file_calls_a_stop() {
    let declared = file("");
    for (before, after, runs) in [("", "", true), ("", &*declared, false), (&*declared, "", false)] {
        let has_run = resumes_after(before, |quay| {
            quay.stop("halt", 0);
            quay.edit(after);
        });
        assert_eq!(has_run, runs, "{before}\nbecame\n{after}");
    }
}

#[test]
fn nor_one_whose_interlock_another_message_has_opened() {
    for rule in [RULES[6], &RULES[6].replace(", key = 'zone'", "")] {
        let has_run = resumes_after(&file(rule), |quay| {
            quay.stop("stop", 0);
            assert!(quay.sim.deliver(quay.cranes[0], &Clear { zone: 0 }, control(100)).is_delivered());
        });
        assert!(!has_run, "{rule}");
    }
}

#[test]
fn a_rule_with_keys_or_in_turn_order_judges_its_own_stops() {
    let in_turn_order = RULES[1].replace(" }", ", turn_order = true }");
    for rule in [KEYED[0], KEYED[1], &in_turn_order] {
        let has_run = resumes_after(&file(rule), |quay| {
            quay.stop("stop", 1);
            quay.edit(&file(&format!("{rule}\n{}", TRIPS[2])));
        });
        assert!(has_run, "{rule}");
    }
}

/// Gives how many resumes ran, and how many did not.
fn story(seed: u64) -> [usize; 2] {
    let rng = &mut Rng::with_seed(seed);
    let draw = |rng: &mut Rng| file(&[rng.choice(TRIPS).unwrap(), rng.choice(RULES).unwrap()].join("\n"));
    let mut present = draw(rng);
    // For each stop, whether a rule had a key for it.
    let (mut quay, mut planned, mut keyed) = (Quay::under(&present), Vec::new(), Vec::new());
    // A new `requires` counts as a revocation, which may end the resumes that were planned before it.
    let mut revoked = 0;
    // The `requires` with keys goes on beside an interlock that has taken its place.
    let mut has_requires = present.contains(KEYED[1]);
    let mut forgetting = Rng::with_seed(!seed);
    for _ in 0..12 {
        match rng.u8(..10) {
            0..4 => planned.push(quay.plan_resume(rng.u32(..2), rng.u64(1..1500))),
            4 | 5 => {
                let kind = rng.choice(["stop", "halt"]).unwrap();
                quay.stop(kind, rng.u32(..2));
                keyed.push(
                    kind == "stop"
                        && (present.contains("key") || has_requires && !present.contains(RULES[1])),
                );
            }
            6 => _ = quay.sim.deliver(quay.cranes[0], &Clear { zone: rng.u32(..2) }, control(2000)),
            7 => quay.black_out(millis(rng.u64(..2000))),
            _ => {
                present = draw(rng);
                let is_recast = present.contains("interlock") && !present.contains(RULES[2]);
                has_requires = present.contains(KEYED[1]) || has_requires && is_recast;
                let forgets = !present.contains("interlock") && forgetting.bool();
                quay.edit(&format!("{}{present}", if forgets { FORGET } else { "" }));
                if present.contains("revoked_by") {
                    revoked = planned.len();
                }
            }
        }
        quay.sim.run_for(millis(rng.u64(..200)));
        // A gateway may have asked for a default stop.
        keyed.resize(quay.latch().stops.len(), false);
    }
    quay.sim.run_for(secs(2));
    let Latch { stops, resumes } = quay.latch();
    for (at, &(resume, had)) in resumes.iter().enumerate() {
        // A stop with a key is left alone by a resume for another key, and cannot be undone twice.
        let is_undone = |stop| resumes[..at].iter().any(|(it, _)| it.zone == resume.zone && it.knew > stop);
        let is_left_alone = |stop: usize| keyed[stop] && (stops[stop] != resume.zone || is_undone(stop));
        assert!((resume.knew..had).all(is_left_alone), "seed {seed}: {resume:?} undid a stop");
    }
    for resume in planned[revoked..].iter().filter(|resume| resume.knew == stops.len()) {
        assert!(resumes.iter().any(|(ran, _)| ran == resume), "seed {seed}: {resume:?} lost to no stop");
    }
    [resumes.len(), planned.len() - resumes.len()]
}

/// `SEEDS=1000..2000` chooses others.
#[test]
fn no_story_of_edits_and_full_outages_lets_an_old_resume_run_or_ends_a_fresh_one() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..40".into());
    let (from, to) = seeds.split_once("..").expect("SEEDS is a range");
    let counts: Vec<_> = (from.parse().unwrap()..to.parse().unwrap()).map(story).collect();
    let [ran, ended] = [0, 1].map(|at| counts.iter().map(|it| it[at]).sum::<usize>());
    println!("{ran} resumes ran, and {ended} were superseded");
    assert!(counts.len() < 40 || ran > 0 && ended > 0);
}
