//! Stops and what would undo them, with edits, joins, restores and one full outage after another.

use tidegate_proto::{Peer, SetId, Span, rules::Rules};
use tidegate_sim::{Rng, up_to};

use crate::{
    Context,
    books::Books,
    cast::Mix,
    located,
    record::{NEVER, Tally, Way},
    restarts::{Intervention, Restarts},
    spec::{self, Shape, Spec},
    stage::*,
    trial::Trial,
    trials,
};

const ROUNDS: usize = 8;
const TRAFFIC: Span = Span::millis(250);

/// Draws the rule with this number, to go with the others.
type Draw<'a> = dyn Fn(&mut Rng, u32, &[Spec]) -> Option<Spec> + 'a;

/// The first rule latches every actor's stop. The others can be closed too, or send what would open one.
fn draw_rules(rng: &mut Rng, roaming: bool, has_trips: bool) -> Vec<Spec> {
    let (trips, shape) = (spec::trips_for_all(rng), Shape::Interlock { at_most: None, anyone: false });
    let mut specs = vec![Spec { number: 1, shape, b: ORDINARY[0], c: RESUME, ..trips.clone() }];
    specs.extend(has_trips.then_some(trips));
    let mut add = |rng: &mut Rng, draw: &Draw<'_>| {
        for _ in 0..200 {
            let next = draw(rng, specs.len() as u32 + 1, &specs).map(|new| [&specs[..], &[new]].concat());
            if let Some(next) = next.filter(|next| spec::compile(next).is_some()) {
                return specs = next;
            }
        }
    };
    for _ in 0..rng.u8(1..4) {
        add(rng, &|rng, number, _| {
            Some(spec::draw_one(rng, number, roaming)).filter(|it| it.sides().is_some())
        });
    }
    for _ in 0..rng.u8(1..3) {
        add(rng, &|rng, number, specs| {
            let (_, send) = rng.choice(specs)?.sides()?;
            let demand = spec::draw_one(rng, number, roaming).alarming(rng);
            let Shape::Demand { within, to, .. } = demand.shape else { return None };
            Some(Spec { shape: Shape::Demand { within, send, to }, ..demand })
        });
    }
    specs
}

struct Story {
    trial: Trial,
    specs: Vec<Spec>,
    rules: Rules,
    interventions: Vec<(Span, Intervention)>,
}

impl Story {
    fn stop_all(&mut self) {
        self.trial.recover();
        self.trial.upset(Span::ZERO);
        self.trial.world.nodes().for_each(|node| self.trial.world.kill(Peer::Node(node)));
    }

    fn start_all(&mut self) {
        self.trial.world.nodes().for_each(|node| self.trial.world.restart(node));
    }

    /// Every machine is asked to move, again and again, by a sender that does nothing else.
    fn probe(&mut self, lasts: Span) {
        let end = self.trial.world.now() + lasts;
        while self.trial.world.now() < end {
            for actor in 0..ACTORS {
                self.trial.post_as(30, Way::Single, vec![(actor, self.specs[0].b, 0)], (0, 60));
            }
            self.trial.world.run_for(Span::millis(80));
        }
    }

    fn tell_zone(&mut self, zone: u32, kind: &'static str) {
        self.trial.post_as(31, Way::Broadcast(zone), vec![(0, kind, 0)], (0, 100));
        self.trial.world.run_for(up_to(&mut self.trial.rng, Span::millis(60)));
    }

    /// Each comes before the timers of the last have all rung.
    fn black_out(&mut self, rng: &mut Rng) {
        for _ in 0..rng.u8(1..4) {
            let longest = rng.choice([Span::millis(100), Span::secs(3)]).unwrap();
            let lasts = up_to(rng, longest);
            let (nodes, world) = (rng.choice([0..3, 3..6, 0..6]).unwrap(), &mut self.trial.world);
            nodes.clone().for_each(|node| world.cut_power(tidegate_proto::NodeId(node)));
            self.trial.upset(lasts);
            self.trial.world.run_for(lasts);
            self.start_all();
            assert!(self.trial.world.run_until(Span::secs(30), |world| world.is_serving()), "no restart");
            self.trial.traffic(&self.specs, up_to(rng, TRAFFIC / 2), false);
        }
    }

    fn rename(&mut self, rng: &mut Rng) {
        let renamable = self.specs.iter_mut().filter(|it| !matches!(it.shape, Shape::Trip) && !it.is_renamed);
        renamable.for_each(|spec| spec.is_renamed = rng.bool());
        let (new, trial) = (spec::compile(&self.specs).unwrap(), &mut self.trial);
        trial.recover();
        if rng.bool() {
            trial.roll(self.rules.alongside(&new).unwrap(), &self.specs, TRAFFIC / 4);
            trial.roll(new.clone(), &self.specs, TRAFFIC / 4);
        } else {
            trial.traffic(&self.specs, TRAFFIC / 2, false);
            trial.restart_all(new.clone());
        }
        self.rules = new;
    }

    /// An outsider enters a zone that has just been stopped: by itself, or by an edit of the cluster file.
    fn enter(&mut self, rng: &mut Rng, roaming: bool) {
        let zone = rng.u32(..2);
        let outsider = rng.choice(Vec::from_iter((0..ACTORS).filter(|&it| !founds(zone, it)))).unwrap();
        let is_added =
            |(_, it): &(_, _)| matches!(*it, Intervention::Added { actor, .. } if actor == outsider);
        self.trial.post_as(32, Way::Single, vec![(outsider, RESUME, 0)], (0, 100));
        self.tell_zone(zone, STOP);
        if roaming {
            self.trial.send(outsider, JOIN, zone, Span::millis(300));
        } else if !self.interventions.iter().any(is_added) {
            self.stop_all();
            let set = self.trial.world.cluster_mut().dynamic_sets.get_mut(&SetId(zone)).unwrap();
            set.founders.push(actor(outsider));
            set.founders.sort();
            self.interventions.push((self.trial.world.now(), Intervention::Added { actor: outsider, zone }));
            self.start_all();
        }
        self.probe(Span::millis(1500));
    }

    /// A stopped zone is left by all. Its resume fails at the first that joins, and then another joins.
    fn desert(&mut self, rng: &mut Rng) {
        let zone = rng.u32(..2);
        let outsiders = rng.choose_multiple((0..ACTORS).filter(|&it| !founds(zone, it)), 2);
        self.trial.post_as(32, Way::Single, vec![(outsiders[1], RESUME, 0)], (0, 100));
        self.tell_zone(zone, STOP);
        (0..ACTORS).for_each(|actor| _ = self.trial.send(actor, LEAVE, zone, Span::millis(300)));
        self.trial.fail_resume_at_joiner(zone, outsiders[0], up_to(rng, Span::millis(1500)));
        self.trial.send(outsiders[1], JOIN, zone, Span::millis(300));
        self.trial.world.run_for(Span::millis(1300));
        self.probe(Span::millis(300));
    }

    /// The backup has machines that run, and timers and alarms that would resume them.
    fn restore(&mut self, rng: &mut Rng) {
        (0..2).for_each(|zone| self.tell_zone(zone, RESUME));
        self.trial.recover();
        self.trial.traffic(&self.specs, TRAFFIC / 2, false);
        self.trial.upset(Span::ZERO);
        let world = &mut self.trial.world;
        world.nodes().for_each(|node| world.kill(Peer::Node(node)));
        let backup = Vec::from_iter(world.nodes().map(|node| (node, world.copy_disk(node))));
        self.start_all();
        self.trial.traffic(&self.specs, TRAFFIC + up_to(rng, TRAFFIC), true);
        self.stop_all();
        backup.into_iter().for_each(|(node, image)| self.trial.world.replace_disk(node, image.restored()));
        self.interventions.push((self.trial.world.now(), Intervention::NewHistory));
        self.start_all();
        self.probe(Span::millis(1000));
    }
}

fn trial(seed: u64, tally: &mut Tally) {
    let rng = &mut Rng::with_seed(seed);
    let (roaming, has_trips) = (rng.bool(), rng.u8(..3) > 0);
    let specs = draw_rules(rng, roaming, has_trips);
    let (rules, _context) = (spec::compile(&specs).unwrap(), Context(spec::text(&specs)));
    let mix = Mix { lively: true, failing: rng.u8(..3) == 0, far_deadlines: false };
    let trial = Trial::with(seed, rules.clone(), &specs, mix);
    let mut story =
        Story { trial, specs, rules, interventions: vec![(Span::ZERO, Intervention::NewHistory)] };
    story.probe(Span::millis(300));
    for _ in 0..ROUNDS {
        match rng.u8(..10) {
            0..3 => story.black_out(rng),
            3 => story.rename(rng),
            4 | 5 => story.enter(rng, roaming),
            6 if has_trips => story.restore(rng),
            7 if has_trips && roaming => story.desert(rng),
            _ => story.tell_zone(rng.u32(..2), rng.choice([STOP, RESUME]).unwrap()),
        }
        story.trial.traffic(&story.specs, TRAFFIC, true);
    }
    let record = story.trial.finish();
    let turns = record.turns();
    let turns = located(&turns, &turns, NEVER);
    let restarts = Restarts { books: &Books::new(&record, &turns), all: &story.specs };
    restarts.check(&story.specs, tally);
    if has_trips {
        restarts.check_history(&story.specs[0], &story.interventions, tally);
    }
}

#[test]
fn no_machine_moves_after_a_stop_unless_its_restart_was_decided_after_that_stop() {
    let tally = trials(trial);
    assert!(crate::seeds().count() < 40 || tally.len() == 4, "some check was never made");
}

/// Safety turns of several senders share a batch, and are not logged in the order in which they ran.
#[test]
fn a_stop_opens_no_door_that_has_closed_in_its_own_batch() {
    let shape = Shape::Interlock { at_most: None, anyone: false };
    let base = spec::trips_for_all(&mut Rng::with_seed(0));
    let specs = [Spec { shape, b: ORDINARY[0], a: RESUME, c: STOP, ..base }];
    let (mut trial, mut tally) = (Trial::new(0, spec::compile(&specs).unwrap()), Tally::new());
    for _ in 0..60 {
        for _ in 0..4 {
            let kind = trial.rng.choice(SAFETY).unwrap();
            trial.send(0, kind, 0, Span::millis(50));
        }
        trial.world.run_for(Span::millis(20));
        trial.send(0, ORDINARY[0], 0, Span::millis(30));
        trial.world.run_for(Span::millis(40));
        trial.send(0, STOP, 0, Span::millis(50));
        trial.world.run_for(Span::millis(20));
    }
    let record = trial.finish();
    Restarts { books: &Books::new(&record, &record.turns()), all: &specs }.check(&specs, &mut tally);
    assert!(!tally.is_empty(), "the door never opened");
}
