//! Random rules under random traffic and faults: none is broken, and none holds a message for no reason.
//!
//! `SEEDS=0..2000` chooses the runs.

mod cases;
mod judge;
mod spec;
mod stage;

use std::{ops::Range, sync::Arc};

use judge::{History, whereabouts};
use spec::{Shape, Spec};
use stage::*;
use tidegate_proto::{rules::Rules, *};
use tidegate_sim::{Conditions, Ends, Rng, Setup, World, up_to};

const STORM: Span = Span::secs(3);
const PROBES: usize = 60;

struct Trial {
    world: World,
    rng: Rng,
    stage: Stage,
    clients: [ClientId; 2],
    /// By note.
    sent: Vec<Span>,
    tickets: Vec<(ClientId, Ticket)>,
}

impl Trial {
    fn new(seed: u64, rules: Rules) -> Self {
        let stage = Stage::default();
        let mut setup = Setup::new(seed, Arc::new(cluster()), Arc::new(stage.clone()));
        (setup.rules, setup.true_clock) = (Arc::new(rules), stage.true_clock.clone());
        let mut world = World::new(setup);
        let clients = [(); 2].map(|()| world.add_client(Grant::everything()));
        assert!(world.settle(Span::secs(5)), "the cluster did not start");
        Self { world, rng: Rng::with_seed(!seed), stage, clients, sent: Vec::new(), tickets: Vec::new() }
    }

    /// Returns the turn that it would have if it ran at once.
    fn send(&mut self, actor: u32, kind: &str, key: u32, deadline: Span) -> Run {
        let (note, now) = (self.sent.len() as u32, self.world.now());
        let priority = if SAFETY.contains(&kind) { Priority::Safety } else { Priority::Control };
        let terms =
            Terms { priority, deadline, release: Span::ZERO, backdate: Span::ZERO, report_success: false };
        let (client, sender) = (self.clients[self.rng.usize(..2)], self.rng.u32(..24));
        let letter = letter(actor, kind, note, key);
        let kind = letter.kind;
        let ticket = self.world.with_client(client, |client, now| {
            client.send(now, sender, [letter], Together::Independent, terms)
        });
        self.sent.push(now);
        self.tickets.push((client, ticket));
        Run { actor, kind, note, key, started: now, ended: now + Span::millis(15), inside: [None; 2] }
    }

    /// Mostly a message that one of the rules cares about.
    fn send_any(&mut self, specs: &[Spec], deadline: Span) -> Vec<Run> {
        let spec = self.rng.choice(specs).unwrap();
        let stray = self.rng.choice(ORDINARY).unwrap();
        let kind = self.rng.choice([spec.a, spec.b, spec.b, spec.a, spec.c, stray]).unwrap();
        let gathering = specs.iter().filter(|spec| matches!(spec.shape, Shape::Gathered { .. }));
        if let Some(spec) = self.rng.choice(Vec::from_iter(gathering)).filter(|_| kind == MEMBER) {
            let (key, absent) = (100 + self.sent.len() as u32, self.rng.u32(..4 * ACTORS));
            let present = spec.scope.iter().filter(|&&actor| actor != absent);
            return present.map(|&actor| self.send(actor, MEMBER, key, deadline)).collect();
        }
        let (actor, key) = (*self.rng.choice(&spec.scope).unwrap(), self.rng.u32(..3));
        vec![self.send(actor, kind, key, deadline)]
    }

    fn strike(&mut self) {
        let (world, rng) = (&mut self.world, &mut self.rng);
        let node = NodeId(rng.u32(..NODES));
        let (peer, lasts) = (Peer::Node(node), up_to(rng, Span::millis(400)));
        let (over, zone) = (world.now() + lasts, (0..3).map(move |rank| NodeId(node.0 / 3 * 3 + rank)));
        let impairment = match rng.u8(..10) {
            0 => {
                world.kill(peer);
                return world.at(over, move |world| world.restart(node));
            }
            1 => {
                zone.clone().for_each(|node| world.cut_power(node));
                return world.at(over, move |world| zone.for_each(|node| world.restart(node)));
            }
            2 => {
                world.pause(peer);
                return world.at(over, move |world| world.resume(peer));
            }
            3 => return world.pause_in_job(node, rng.u32(..6), lasts),
            4 => return world.stall_disk(node, lasts),
            5 => world.partition([peer]),
            6 => world.partition(zone.map(Peer::Node)),
            7 => world.mute([peer]),
            _ => {
                let (side, straggle_by) = (Ends::only(zone.map(Peer::Node)), Span::millis(80));
                let bad = Conditions {
                    loss: 0.2,
                    duplicate: 0.3,
                    straggle: 0.2,
                    straggle_by,
                    ..Conditions::PERFECT
                };
                world.impair(side.rest(), side, false, bad)
            }
        };
        world.at(over, move |world| world.heal(impairment));
    }

    fn traffic(&mut self, specs: &[Spec], lasts: Span, faults: bool) {
        let end = self.world.now() + lasts;
        while self.world.now() < end {
            if faults && self.rng.u32(..60) == 0 {
                self.strike();
            }
            let deadline = Span::millis(self.rng.i64(20..300));
            if specs.iter().any(|spec| spec.zone.is_some()) && self.rng.u32(..25) == 0 {
                let (actor, kind) = (self.rng.u32(..ACTORS), self.rng.choice([JOIN, JOIN, LEAVE]).unwrap());
                let zone = self.rng.u32(..2);
                self.send(actor, kind, zone, deadline);
            }
            self.send_any(specs, deadline);
            let gap = if self.rng.bool() { Span::micros(400) } else { Span::millis(16) };
            self.world.run_for(up_to(&mut self.rng, gap));
        }
    }

    /// Restarts one node after another with these rules, under traffic and faults.
    fn roll(&mut self, rules: Rules, specs: &[Spec]) {
        self.world.set_rules(rules);
        for node in self.world.nodes() {
            self.world.kill(Peer::Node(node));
            self.traffic(specs, Span::millis(50), false);
            self.world.restart(node);
            self.traffic(specs, Span::millis(250), true);
        }
        self.recover();
    }

    fn storm(&mut self, specs: &[Spec]) {
        self.traffic(specs, STORM, true);
        self.recover();
    }

    fn recover(&mut self) {
        // A pause that no job has sprung yet must not strike when all is meant to be well.
        self.world.nodes().for_each(|node| self.world.cancel_pause_in_job(node));
        self.world.run_for(Span::secs(2));
        assert!(self.world.settle(Span::secs(30)), "the cluster did not recover");
        self.world.run_for(Span::secs(2));
    }

    /// One operation at a time, so that only a rule can be in its way.
    fn probe(&mut self, specs: &[Spec]) -> Vec<Vec<Run>> {
        let probe = |_| {
            let probe = self.send_any(specs, Span::millis(40));
            self.world.run_for(Span::millis(55));
            probe
        };
        (0..PROBES).map(probe).collect()
    }

    fn outcome(&self, note: usize) -> Outcome {
        let (client, ticket) = self.tickets[note];
        let journal = self.world.journal(client);
        journal
            .reports
            .iter()
            .rfind(|(_, report)| report.ticket == ticket)
            .expect("no report")
            .1
            .outcome
            .clone()
    }

    /// The turns that count, which must be those of the messages that were reported delivered.
    fn finish(&mut self) -> Vec<Run> {
        self.world.run_for(Span::secs(2));
        (0..ACTORS).for_each(|actor| _ = self.send(actor, CONFESS, 0, Span::secs(1)));
        self.world.run_for(Span::secs(1));
        let all = self.stage.runs.lock().unwrap();
        assert!(all.saw_blackout || all.lost_alarms == 0, "an alarm was lost with no blackout");
        let runs = all.that_count();
        let confessions = self.tickets.len() - ACTORS as usize;
        for note in 0..self.tickets.len() {
            let turns =
                runs.iter().filter(|run| run.note as usize == note && run.kind.0 != name_hash(ALARM)).count();
            let outcome = self.outcome(note);
            let agrees = match outcome {
                Outcome::Delivered(_) => turns == usize::from(note < confessions),
                Outcome::Refused(_) | Outcome::Missed(_) => turns == 0 && note < confessions,
                Outcome::Accepted | Outcome::Unconfirmed { .. } => false,
            };
            assert!(
                agrees,
                "message {note}, sent at {:?}, is {outcome:?} after {turns} turns",
                self.sent[note]
            );
        }
        runs
    }
}

fn located(runs: &[Run], history: &[Run], calm: Span) -> Vec<Run> {
    runs.iter().map(|run| Run { inside: whereabouts(history, run, calm), ..*run }).collect()
}

/// Returns how many constrained turns there were, how many of those at an actor that had joined the rule's
/// scope, and how many probes had to be delivered.
fn trial(seed: u64, roaming: bool) -> [usize; 3] {
    let (specs, rules) = spec::draw(&mut Rng::with_seed(seed), 0, roaming);
    let _context = Context(format!("SEEDS={seed}..{}\n{}", seed + 1, spec::text(&specs)));
    let mut trial = Trial::new(seed, rules);
    trial.traffic(&specs, if roaming { STORM } else { Span::ZERO }, true);
    trial.storm(&specs);
    let calm = trial.world.now();
    let probes = trial.probe(&specs);
    let runs = trial.finish();
    let runs = located(&runs, &runs, calm);
    let history = History { runs: &runs, sent: &trial.sent };
    for spec in &specs {
        assert_eq!(history.violation(spec, Span::ZERO), None, "r{} was broken", spec.number);
    }
    let mut due = 0;
    for probe in probes.iter().map(|probe| located(probe, &runs, calm)) {
        let before: Vec<Run> = runs.iter().filter(|run| run.started < probe[0].started).copied().collect();
        let history = History { runs: &before, ..history };
        let whole = |spec: &Spec| {
            matches!(spec.shape, Shape::Gathered { .. })
                && spec.scope.iter().eq(probe.iter().map(|run| &run.actor))
                && probe.iter().all(|run| spec.binds(run) == Some(true))
        };
        if specs.iter().all(|spec| whole(spec) || probe.iter().all(|b| history.clearly_allows(spec, b, calm)))
        {
            due += 1;
            let outcome = trial.outcome(probe[0].note as usize);
            assert!(matches!(outcome, Outcome::Delivered(_)), "{probe:?} was permitted, but is {outcome:?}");
        }
    }
    let bound = |newcomer: bool| {
        let joined = |spec: &Spec, run: &Run| spec.zone.is_some_and(|zone| !founds(zone, run.actor));
        let binds = |spec: &Spec, run: &Run| spec.matches(spec.b, run) && spec.binds(run) == Some(true);
        runs.iter()
            .filter(|run| specs.iter().any(|spec| binds(spec, run) && (!newcomer || joined(spec, run))))
            .count()
    };
    [bound(false), bound(true), due]
}

fn trials(roaming: bool) -> [usize; 3] {
    let add = |sum: [usize; 3], one: [usize; 3]| [0, 1, 2].map(|at| sum[at] + one[at]);
    let sums @ [constrained, joined, due] = seeds().map(|seed| trial(seed, roaming)).fold([0; 3], add);
    println!(
        "{constrained} constrained turns kept their rules, {joined} at newcomers; {due} probes were delivered"
    );
    sums
}

/// Printed if a trial fails.
struct Context(String);

impl Drop for Context {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.0);
        }
    }
}

fn seeds() -> Range<u64> {
    let Ok(seeds) = std::env::var("SEEDS") else { return 0..40 };
    let (first, end) = seeds.split_once("..").expect("SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn random_rules_hold_under_random_faults() {
    let [constrained, _, due] = trials(false);
    assert!(constrained > 0 && due > 0);
}

#[test]
fn random_rules_hold_for_actors_that_join_and_leave_their_scopes() {
    assert!(trials(true).iter().all(|&count| count > 0));
}

#[test]
fn the_old_rules_hold_until_the_new_ones_do() {
    for seed in seeds().step_by(2) {
        let rng = &mut Rng::with_seed(seed);
        let [(old, old_rules), (new, new_rules)] = [0, 10].map(|first| spec::draw(rng, first, false));
        let Ok(both) = old_rules.alongside(&new_rules) else { continue };
        let all = [old.clone(), new.clone()].concat();
        let _context = Context(format!("SEEDS={seed}..{}\n{}", seed + 1, spec::text(&all)));
        let mut trial = Trial::new(seed, old_rules);
        trial.roll(both, &all);
        let between = trial.world.now();
        trial.roll(new_rules, &all);
        let runs = trial.finish();

        let early: Vec<Run> = runs.iter().filter(|run| run.started < between).copied().collect();
        for spec in &old {
            let history = History { runs: &early, sent: &trial.sent };
            assert_eq!(history.violation(spec, Span::ZERO), None, "old r{} was broken", spec.number);
        }
        for spec in &new {
            // A new rule may know of a permit from before it was everywhere, and need know of nothing else.
            let permits =
                |run: &Run| matches!(spec.shape, Shape::Requires { .. }) && spec.matches(spec.a, run);
            let late: Vec<Run> =
                runs.iter().filter(|run| run.started >= between || permits(run)).copied().collect();
            // Nor need it know which was the latest anchor, until the next one.
            let anchored = |b: &Run| {
                late.iter().any(|a| spec.matches(spec.a, a) && a.ended <= b.started && spec.relates(a, b))
            };
            let judged = |run: &&Run| {
                !matches!(spec.shape, Shape::Window { .. }) || !spec.matches(spec.b, run) || anchored(run)
            };
            let late: Vec<Run> = late.iter().filter(judged).copied().collect();
            let history = History { runs: &late, sent: &trial.sent };
            assert_eq!(history.violation(spec, between), None, "new r{} was broken", spec.number);
        }
    }
}

/// The forms that the judge finds broken when no rule is enforced. With `roaming`, only at newcomers.
fn catches_every_form(roaming: bool) {
    let mut caught = std::collections::HashSet::new();
    for seed in 0..200 {
        let (specs, _) = spec::draw(&mut Rng::with_seed(seed), 0, roaming);
        let mut trial = Trial::new(seed, Rules::default());
        trial.storm(&specs);
        let runs = trial.finish();
        let mut runs = located(&runs, &runs, trial.world.now());
        for run in &mut runs {
            (0..2).filter(|&zone| founds(zone, run.actor)).for_each(|zone| run.inside[zone as usize] = None);
        }
        let history = History { runs: &runs, sent: &trial.sent };
        let judged = specs.iter().filter(|spec| spec.zone.is_some() == roaming);
        let broken = judged.filter(|spec| history.violation(spec, Span::ZERO).is_some());
        caught.extend(broken.map(|spec| std::mem::discriminant(&spec.shape)));
        if caught.len() == spec::SHAPES {
            return;
        }
    }
    panic!("it caught only {caught:?}");
}

#[test]
fn the_judge_catches_every_form_when_it_is_not_enforced() {
    catches_every_form(false);
}

#[test]
fn the_judge_catches_every_form_when_it_is_not_enforced_for_newcomers() {
    catches_every_form(true);
}
