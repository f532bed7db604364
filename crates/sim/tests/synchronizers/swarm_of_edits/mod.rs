//! What both rules files forbid stays forbidden through an edit, and each file holds alone in its own time.
//!
//! The edits change scopes, kinds, members, keys, `shared` and limits, and split rules. They are made as `apply` makes
//! them, by two rounds of restarts, or by a full stop.

mod clause;
mod verdicts;

use clause::{CAST, Clause, Form};
use tidegate_proto::{Peer, Span, rules::Rules};
use tidegate_sim::{Rng, up_to};
use verdicts::Both;

use crate::{
    Context,
    record::{NEVER, Tally, Way, check},
    stage::MEMBER,
    trial::Trial,
    trials,
};

const TRAFFIC: Span = Span::millis(500);

struct Story {
    trial: Trial,
    /// The rules of both files.
    all: Vec<Clause>,
    /// With many, what a key holds at the edit lasts beyond it. With few, passes are often out.
    keys: u32,
    has_faults: bool,
    groups: u32,
}

impl Story {
    fn send(&mut self) {
        let rng = &mut self.trial.rng;
        let (rule, key, sender) = (rng.choice(&self.all).unwrap(), rng.u32(..self.keys), rng.u32(..200));
        let role = match rule.form {
            Form::Gathered { .. } => return self.send_members(),
            Form::Demand(_) if rng.u8(..60) > 0 => return,
            _ => rng.choice([0, 0, 0, 1, 1, 2]).unwrap(),
        };
        let side = [&rule.message, &rule.after, &rule.until][role];
        let message = (*rng.choice(&side.actors).unwrap(), *rng.choice(&side.kinds).unwrap(), key);
        // A message that is held back may have been sent before a closing that runs first.
        let release = if role > 0 && rng.u8(..3) == 0 { rng.i64(0..900) } else { 0 };
        let times = (release, release + rng.i64(30..400));
        if rng.u8(..4) == 0 {
            let note = self.trial.cast.backstage().next_note();
            let way = Way::Group { notes: note..note + 2, ordered: false };
            self.trial.post_as(sender, way, vec![message, (5, message.1, key)], times);
        } else {
            self.trial.post_as(sender, Way::Single, vec![message], times);
        }
    }

    /// Sends a fresh key to two actors, which may or may not make a group.
    fn send_members(&mut self) {
        let mut actors = CAST;
        self.trial.rng.shuffle(&mut actors);
        self.groups += 1;
        for &actor in &actors[..2] {
            self.trial.post_as(self.groups % 200, Way::Single, vec![(actor, MEMBER, self.groups)], (0, 150));
        }
    }

    fn traffic(&mut self, lasts: Span) {
        let end = self.trial.world.now() + lasts;
        while self.trial.world.now() < end {
            if self.has_faults && self.trial.rng.u8(..150) == 0 {
                self.trial.strike();
            }
            self.send();
            self.trial.world.run_for(up_to(&mut self.trial.rng, Span::millis(3)));
        }
    }

    /// Lets the faults end, and then sends more with no new ones.
    fn calm_down(&mut self) {
        let has_faults = std::mem::take(&mut self.has_faults);
        if has_faults {
            self.trial.recover();
        }
        self.traffic(TRAFFIC / 4);
        self.has_faults = has_faults;
    }

    /// Has one node after another take up these rules, while it runs or by a restart.
    fn step(&mut self, rules: Rules, by_restarts: bool) {
        self.trial.world.set_rules(rules);
        let mut nodes = Vec::from_iter(self.trial.world.nodes());
        self.trial.rng.shuffle(&mut nodes);
        for node in nodes {
            let gap = up_to(&mut self.trial.rng, Span::millis(40));
            if by_restarts {
                self.trial.world.kill(Peer::Node(node));
                self.traffic(gap / 4);
                self.trial.world.restart(node);
            }
            self.trial.world.renew_rules(node);
            self.traffic(gap);
        }
        let began = self.trial.world.now();
        while !self.trial.world.have_taken_rules() {
            assert!(self.trial.world.now() - began < Span::secs(30), "a leader kept its old rules");
            self.traffic(Span::millis(20));
        }
    }
}

fn trial(seed: u64, tally: &mut Tally) {
    let rng = &mut Rng::with_seed(seed);
    let [old, new] = clause::draw_files(rng);
    let [first, next] = [&old, &new].map(|file| clause::compile(file).unwrap());
    let (keys, has_faults, way) = (rng.choice([3, 12, 40]).unwrap(), rng.bool(), rng.u8(..4));
    let (trial, all) = (Trial::new(seed, first.clone()), [&old[..], &new].concat());
    let mut story = Story { trial, all, keys, has_faults, groups: 0 };
    let _files = Context(format!("{}# The next file:\n{}", clause::text(&old), clause::text(&new)));
    story.traffic(TRAFFIC);
    story.calm_down();
    let began = story.trial.world.now();
    if way == 0 {
        story.trial.restart_all(next);
    } else {
        let both = first.alongside(&next);
        check!(tally, "no edit is refused", both.is_ok(), "{both:?}");
        story.step(both.unwrap(), way == 1);
        story.step(next, way == 1);
    }
    let ended = story.trial.world.now();
    let _times = Context(format!("The edit, of way {way}, lasted from {began:?} to {ended:?}."));
    story.traffic(TRAFFIC * 2);
    // The last demands must have had their time.
    story.trial.world.run_for(Span::secs(1));
    let record = story.trial.finish();
    let turns = record.turns();
    let mut judge = |rules: [&Clause; 2], era: std::ops::Range<Span>| {
        let _rules = Context(format!("In {era:?}, judged by {rules:?}"));
        Both { rules, record: &record, turns: &turns, era }.check(tally);
    };
    old.iter().for_each(|rule| judge([rule; 2], Span::ZERO..began));
    new.iter().for_each(|rule| judge([rule; 2], ended..NEVER));
    old.iter().for_each(|one| new.iter().for_each(|other| judge([one, other], Span::ZERO..NEVER)));
}

#[test]
fn what_both_files_forbid_stays_forbidden_through_an_edit() {
    let tally = trials(trial);
    assert!(crate::seeds().count() < 40 || tally.len() == 6, "some check was never made");
}

/// The first two remove `at_most` and an `until` from a shared rule. The third splits a local `requires` off a shared one.
/// The last widens one interlock while another begins to count.
#[test]
fn edits_hold_that_only_a_long_search_broke() {
    [500_447, 501_228, 501_681, 701_595].into_iter().for_each(|seed| trial(seed, &mut Tally::new()));
}
