//! Alarms that command machines or resume them, beside stops and faults.

use tidegate_proto::Span;
use tidegate_sim::{Rng, up_to};

use crate::{
    Context,
    judge::DOUBT,
    record::{ALARM_NOTES, Post, Record, Run, Signal, Tally, check},
    spec,
    stage::*,
    trial::Trial,
    trials,
};

/// Silence after the first raises a command, and after the second a resume.
const TRIGGERS: [&str; 2] = [ORDINARY[0], ORDINARY[1]];

/// One actor's watchdogs.
struct Watchdogs {
    actor: u32,
    within: Span,
    priority: &'static str,
    resumes: u32,
}

impl Watchdogs {
    fn text(&self) -> String {
        let Self { actor, within, priority, resumes } = self;
        let demand = |trigger: &str, alarm: String| {
            format!(
                "[[synchronizer]]\nname = '{trigger}{actor}'\nscope = ['a{actor}']\n[[synchronizer.demand]]\n\
                 after = '{trigger}'\nexpect = '{trigger}'\nwithin = '{within:?}'\n\
                 otherwise = {{ {alarm}, with = {{ note = {} }}, deadline = '50ms' }}\n",
                ALARM_NOTES + actor
            )
        };
        demand(TRIGGERS[0], format!("send = '{ALARM}', to = 'e{actor}', priority = '{priority}'"))
            + &demand(TRIGGERS[1], format!("send = '{RESUME}', to = 'a{resumes}'"))
    }

    /// The latest at which the runtime can take each demand to have been opened, of those before then.
    fn armings(&self, turns: &[Run], trigger: &str, before: Span) -> Vec<Span> {
        let opened =
            turns.iter().filter(|run| run.actor == self.actor && run.is(trigger) && run.started < before);
        opened.map(|run| run.started + DOUBT).collect()
    }

    fn check_commands(&self, record: &Record, turns: &[Run], tally: &mut Tally) {
        let mut stopped = None;
        for handed in record.handed.iter().filter(|it| it.actor == self.actor) {
            match handed.signal {
                Signal::Trip(ticket, _) => {
                    // The two clients count their tickets alike.
                    let is_it =
                        |post: &&Post| post.kind == STOP && (post.to, post.ticket) == (self.actor, ticket);
                    stopped = stopped.max(record.posts.iter().filter(is_it).map(|post| post.sent).min());
                }
                Signal::Command { .. } if stopped.is_some() => {
                    let is_later = self.armings(turns, TRIGGERS[0], handed.at).into_iter().max() >= stopped;
                    check!(tally, "no older alarm follows a stop", is_later, "{handed:?} after {stopped:?}");
                }
                _ => {}
            }
        }
    }

    fn check_resumes(&self, turns: &[Run], tally: &mut Tally) {
        let own = turns.iter().filter(|run| run.is(RESUME) && run.note == ALARM_NOTES + self.actor);
        for (earlier, resume) in own.enumerate() {
            let armings = self.armings(turns, TRIGGERS[1], resume.started);
            check!(tally, "an alarm counts once", earlier < armings.len(), "{resume:?} for {armings:?}");
            let stop =
                turns.iter().rfind(|run| run.actor == resume.actor && run.is(STOP) && run.precedes(resume));
            let is_later = stop.is_none_or(|stop| armings.iter().any(|&armed| armed >= stop.ended));
            check!(tally, "an alarm's resume undoes no later stop", is_later, "{resume:?} after {stop:?}");
        }
    }
}

fn trial(seed: u64, tally: &mut Tally) {
    let rng = &mut Rng::with_seed(seed);
    let draw = |actor| Watchdogs {
        actor,
        within: Span::millis(rng.i64(10..100)),
        priority: rng.choice(["control", "safety"]).unwrap(),
        resumes: rng.u32(..ACTORS),
    };
    let all: Vec<_> = (0..ACTORS).map(draw).collect();
    let text = format!("resumes = '{ALARM}'\n")
        + &spec::text(&[spec::trips_for_all(rng)])
        + &all.iter().map(Watchdogs::text).collect::<String>();
    let rules = tidegate_rules::compile(&text, &cluster(), &catalogue()).unwrap().rules;
    let _context = Context(text);
    let mut trial = Trial::new(seed, rules);
    trial.start_gateways();
    for _ in 0..200 {
        if rng.u8(..10) == 0 {
            trial.strike();
        }
        let kind = rng.choice([TRIGGERS[0], TRIGGERS[1], STOP]).unwrap();
        trial.send(rng.u32(..ACTORS), kind, 0, Span::millis(100));
        trial.world.run_for(up_to(rng, Span::millis(30)));
    }
    let record = trial.finish();
    let turns = record.turns();
    for watchdogs in &all {
        watchdogs.check_commands(&record, &turns, tally);
        watchdogs.check_resumes(&turns, tally);
    }
}

#[test]
fn no_alarm_undoes_a_later_stop() {
    assert_eq!(trials(trial).len(), 3, "some check was never made");
}
