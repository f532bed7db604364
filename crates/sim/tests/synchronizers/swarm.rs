//! Rules of every form, with every source of turns, under faults and edits.

use tidegate_proto::{JOINED, Outcome, Reason, Report, Span, Ticket, rules::Rules};
use tidegate_sim::{Rng, up_to};

use crate::{
    Context,
    books::Books,
    cast::Mix,
    judge::{DOUBT, History},
    located, machines,
    record::{ALARM_NOTES, NEVER, Origin, Run, Tally, Way, check},
    restarts::Restarts,
    spec::{self, Shape, Spec},
    stage::{ACTORS, JOIN, LEAVE, RESUME, STOP, founds},
    trial::Trial,
    trials,
};

const STORM: Span = Span::millis(600);

/// What becomes of one rule in the next file.
#[derive(Clone, Debug)]
enum Edit {
    Kept(Spec),
    Renamed(Spec),
    Retimed(Spec, Spec),
    Removed(Spec),
    Added(Spec),
}

impl Edit {
    fn draw(rng: &mut Rng, spec: &Spec) -> Self {
        match (rng.u8(..6), spec.retimed(rng)) {
            _ if matches!(spec.shape, Shape::Trip | Shape::Raise) => Self::Kept(spec.clone()),
            (0 | 1, _) => Self::Renamed(Spec { is_renamed: true, ..spec.clone() }),
            (2, Some(new)) => Self::Retimed(spec.clone(), new),
            (3, _) => Self::Removed(spec.clone()),
            _ => Self::Kept(spec.clone()),
        }
    }

    fn next(&self) -> Option<Spec> {
        match self {
            Self::Kept(it) | Self::Renamed(it) | Self::Retimed(_, it) | Self::Added(it) => Some(it.clone()),
            Self::Removed(_) => None,
        }
    }

    /// What must hold when, given when the edit began, when every node had the next file, and when it ended.
    fn eras(self, [began, between, ended]: [Span; 3]) -> Vec<Spec> {
        match self {
            Self::Kept(it) | Self::Renamed(it) => vec![it],
            Self::Retimed(old, new) => {
                vec![Spec { era: Span::ZERO..began, ..old }, Spec { era: ended..NEVER, ..new }]
            }
            Self::Removed(it) => vec![Spec { era: Span::ZERO..between, ..it }],
            Self::Added(it) => vec![Spec { era: between..NEVER, ..it }],
        }
    }
}

fn draw_edits(rng: &mut Rng, specs: &[Spec], roaming: bool) -> (Vec<Edit>, Rules) {
    loop {
        let mut edits: Vec<_> = specs.iter().map(|spec| Edit::draw(rng, spec)).collect();
        let added = (10..rng.u32(10..13)).map(|number| spec::draw_one(rng, number, roaming));
        // The judge takes all members with one key for one group, so only one file may gather them.
        let gathers = |spec: &Spec| matches!(spec.shape, Shape::Gathered { .. });
        edits.extend(added.filter(|spec| !gathers(spec) || !specs.iter().any(gathers)).map(Edit::Added));
        let next: Vec<_> = edits.iter().filter_map(Edit::next).collect();
        let alarms: Vec<_> = specs.iter().chain(&next).filter_map(Spec::alarm).collect();
        let loops = specs.iter().chain(&next).any(|spec| spec.alarm().is_some() && alarms.contains(&spec.a));
        if let Some(rules) = spec::compile(&next).filter(|_| !loops) {
            return (edits, rules);
        }
    }
}

/// Replaces the rules, by two rounds of restarts or by a full stop. Gives the times that [`Edit::eras`] takes.
fn replace(trial: &mut Trial, old: &Rules, new: Rules, specs: &[Spec]) -> [Span; 3] {
    trial.recover();
    let began = trial.world.now();
    let Some(both) = old.alongside(&new).ok().filter(|_| trial.rng.bool()) else {
        trial.traffic(specs, STORM / 5, false);
        trial.restart_all(new);
        return [trial.world.now(); 3];
    };
    trial.roll(both, specs, STORM / 8);
    let between = trial.world.now();
    trial.roll(new, specs, STORM / 8);
    [began, between, trial.world.now()]
}

/// Likewise with no restart, as `apply` does, unless it would refuse.
fn apply(trial: &mut Trial, old: &Rules, new: Rules, specs: &[Spec]) -> [Span; 3] {
    let Ok(both) = old.alongside(&new) else { return replace(trial, old, new, specs) };
    trial.recover();
    let began = trial.world.now();
    trial.apply(both, specs);
    let between = trial.world.now();
    trial.apply(new, specs);
    [began, between, trial.world.now()]
}

/// From when a safety alarm for the actor's own demand is due, its ordinary turns wait for that alarm.
fn check_watchdog(spec: &Spec, turns: &[Run], tally: &mut Tally) {
    let Shape::Demand { within, send: STOP, to: None } = spec.shape else { return };
    let history = History { runs: &History { runs: turns }.seen_by(spec) };
    for trigger in history.unmet(spec) {
        let own = || turns.iter().filter(|run| run.actor == trigger.actor && trigger.precedes(run));
        let next = own().find(|run| {
            !run.is_safety && run.started - run.head_start > trigger.started + within + DOUBT * 2
        });
        let is_stopped = next.is_none_or(|next| own().any(|run| spec.raised(run) && run.precedes(next)));
        check!(tally, "a watchdog's stop comes first", is_stopped, "r{}: {trigger:?}, {next:?}", spec.number);
    }
}

/// An actor with a trip that joins a zone after its last stop is stopped too, before `joined`.
fn check_joiners(spec: &Spec, books: &Books<'_>, tally: &mut Tally) {
    let Shape::Trip = spec.shape else { return };
    let is_joiner = |run: &&Run| spec.matches(JOIN, run) && run.inside[run.key as usize] == Some(false);
    for join in books.turns.iter().filter(is_joiner) {
        let later = || books.turns.iter().filter(|run| run.actor == join.actor && join.precedes(run));
        let next = later().find(|run| run.key == join.key && (run.is(LEAVE) || run.kind == JOINED.0));
        let Some(joined) = next.filter(|run| run.kind == JOINED.0) else { continue };
        let posts =
            |kind| books.posts().filter(move |(_, it)| it.kind == kind && it.way == Way::Broadcast(join.key));
        let resumed = posts(RESUME).map(|(_, post)| post.sent).max().unwrap_or_default();
        let standing = |turn: &Run| {
            let has_run = |note| books.turns_of(note).iter().any(|run| run.precedes(turn));
            posts(STOP).find(|(note, post)| resumed < post.sent && post.sent < join.started && has_run(*note))
        };
        let Some((_, stop)) = standing(joined) else { continue };
        // A fault may keep a stop from its first member until the owner has asked.
        let may_follow = standing(join).is_none() && books.record.is_upset(stop.sent, joined.started);
        let is_stopped = later().any(|run| run.is(STOP) && (run.precedes(joined) || may_follow));
        check!(tally, "a joiner is stopped", is_stopped, "{join:?}, {joined:?}, {stop:?}");
    }
}

fn trial(seed: u64, tally: &mut Tally) {
    trial_with(seed, false, tally);
}

fn trial_with(seed: u64, is_applied: bool, tally: &mut Tally) {
    let rng = &mut Rng::with_seed(seed);
    let (roaming, is_edited, has_outage) = (rng.u8(..3) == 0, rng.u8(..4) == 0, rng.u8(..8) == 0);
    let mix = Mix { lively: true, failing: rng.bool(), far_deadlines: rng.u8(..6) == 0 };
    let mut specs = spec::draw_with_brakes(rng, roaming);
    let edits = (is_edited || is_applied).then(|| draw_edits(rng, &specs, roaming));
    let next: Vec<_> = edits.iter().flat_map(|(edits, _)| edits).filter_map(Edit::next).collect();
    let _context = Context(format!("{mix:?}\n{}# The next file:\n{}", spec::text(&specs), spec::text(&next)));
    let has_second_stop = spec::has_second_stop(&specs) || spec::has_second_stop(&next);
    let (rules, all) = (spec::compile(&specs).unwrap(), [specs.clone(), next].concat());
    let mut trial = Trial::with(seed, rules.clone(), &all, mix);
    trial.cast.backstage().record.has_second_stop = has_second_stop;
    trial.world.operator_delay = Span::millis([0, 50, 300][(seed % 3) as usize]);
    trial.traffic(&all, STORM, true);
    if has_outage {
        let lasts = Span::secs(2) + up_to(rng, Span::secs(13));
        (0..rng.u8(1..4)).for_each(|_| trial.strike_nodes(lasts));
        trial.traffic(&all, STORM / 5, false);
        trial.world.run_for(lasts - STORM / 3);
    }
    if let Some((edits, new)) = edits {
        let times = if is_applied { apply } else { replace }(&mut trial, &rules, new, &all);
        let regathers = |edit: &Edit| {
            !matches!(edit, Edit::Kept(_))
                && edit.clone().eras(times).iter().any(|it| matches!(it.shape, Shape::Gathered { .. }))
        };
        *tally.entry("edits of groups").or_default() += edits.iter().filter(|edit| regathers(edit)).count();
        specs = edits.into_iter().flat_map(|edit| edit.eras(times)).collect();
        *tally.entry("edits").or_default() += 1;
    }
    trial.traffic(&all, if roaming { STORM * 2 } else { STORM / 6 }, true);
    judge(trial, &specs, &all, tally);
}

/// Random traffic nearly always resumes a zone before anyone joins it.
fn join_a_stopped_zone(seed: u64, tally: &mut Tally) {
    let rng = &mut Rng::with_seed(seed);
    let (specs, zone) = ([spec::trips_for_all(rng)], rng.u32(..2));
    let mut trial = Trial::new(seed, spec::compile(&specs).unwrap());
    trial.start_gateways();
    trial.world.run_for(Span::millis(100));
    trial.post_as(0, Way::Broadcast(zone), vec![(0, STOP, 0)], (0, 100));
    for outsider in (0..ACTORS).filter(|&actor| !founds(zone, actor)) {
        trial.world.run_for(up_to(rng, Span::millis(50)));
        if rng.u8(..8) == 0 {
            trial.strike_nodes(up_to(rng, Span::millis(400)));
        }
        trial.send(outsider, JOIN, zone, Span::millis(300));
    }
    judge(trial, &specs, &specs, tally);
}

/// The turns in which actors heard that a closing had superseded their alarms, as if those alarms had run then.
fn superseded_alarms(books: &Books<'_>) -> Vec<Run> {
    let as_alarm = |(origin, _, report): &(Origin, Span, Report)| {
        let is_superseded =
            report.ticket == Ticket::RUNTIME && report.outcome == Outcome::Missed(Reason::Superseded);
        let note = postcard::from_bytes(report.payload.as_ref().filter(|_| is_superseded)?).ok()?;
        let told = books.turns.iter().find(|run| *origin == Origin::Turn(run.id) && note >= ALARM_NOTES)?;
        Some(Run { note, from: Some(told.actor), ..*told })
    };
    books.record.heard.iter().filter_map(as_alarm).collect()
}

/// `specs` must hold in their eras, and `all` are the rules of every file.
fn judge(mut trial: Trial, specs: &[Spec], all: &[Spec], tally: &mut Tally) {
    let record = trial.finish();
    let turns = record.turns();
    let turns = located(&turns, &turns, NEVER);
    let books = Books::new(&record, &turns);
    let with_superseded = [turns.clone(), superseded_alarms(&books)].concat();
    for spec in specs {
        // Another rule may hold an ordinary alarm for good.
        if spec.alarm().is_none_or(|alarm| alarm == STOP || all.iter().all(|other| other.b != alarm)) {
            let runs = if spec.alarm().is_some() { &with_superseded } else { &turns };
            let broken = History { runs }.violation(spec);
            let post = broken.map(|run| record.post(run.note));
            check!(
                tally,
                "a rule holds",
                broken.is_none(),
                "r{} in {:?}: {broken:?} for {post:?}",
                spec.number,
                spec.era
            );
        }
        check_watchdog(spec, &turns, tally);
        check_joiners(spec, &books, tally);
    }
    books.check(tally);
    Restarts { books: &books, all }.check(specs, tally);
    machines::check(&books, specs, tally);
}

#[test]
fn every_rule_holds_for_every_source_of_turns() {
    let tally = trials(|seed, tally| {
        trial(seed, tally);
        join_a_stopped_zone(seed, tally);
    });
    // Fewer seeds, chosen to look into a failure, need not reach every check.
    if crate::seeds().count() >= 40 {
        assert!(tally.values().all(|&count| count > 0));
        assert_eq!(tally.len(), 26, "some check was never made, or is not counted here");
    }
}

#[test]
fn every_rule_holds_while_running_nodes_take_up_others() {
    let tally = trials(|seed, tally| trial_with(seed, true, tally));
    assert!(tally.contains_key("edits"));
}

/// A new shared interlock is closed after every leader has it, and before its owner has all their promises.
#[test]
fn the_first_step_lasts_until_new_shared_rules_have_started() {
    trial_with(832, true, &mut Tally::new());
}

/// A stale member of a group runs since it closes a rule. Its verdict comes to a new leader, whose file lacks that rule.
#[test]
fn a_new_leader_judges_the_age_of_a_member_that_has_run() {
    trial(710_066, &mut Tally::new());
}

/// One sender's raised revocation and its next share a batch, and the first sets a timer for a permit.
#[test]
fn a_date_keeps_the_later_of_two_closings_in_one_batch() {
    trial_with(9_400_438, true, &mut Tally::new());
}
