//! Runs: bursts that a leader takes straight from their frames, and all that can come between.
//!
//! A puppet's state soon outgrows a run. So here a state is only the number of its last try, and each try names the one
//! before it. The final states then give exactly the turns that counted.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use tidegate_proto::*;
use tidegate_sim::{CrashSwitch, Rng, TrueClock, up_to};

use crate::{lab::*, mayhem, puppet::*};

const ACTORS: u32 = 300;
const READER: u32 = 99;
/// By their budgets in microseconds. The last is too dear for a run.
const KINDS: [Kind; 3] = [Kind(3), Kind(6), Kind(40)];

/// What a message's turn does.
#[derive(Clone, Default)]
struct Deed {
    takes: Span,
    fails: bool,
    crashes: bool,
    /// The size of the state after it.
    ballast: Option<usize>,
    onward: Option<(Letter, Terms)>,
    timer: Option<Letter>,
}

#[derive(Clone, Debug)]
struct Try {
    /// Zero for none.
    before: u64,
    note: u32,
    /// Only for the report that gives this note back.
    outcome: Option<Outcome>,
    started: Span,
    ended: Span,
    /// The last try of its latch that it saw.
    latch: u64,
}

#[derive(Clone, Default)]
struct Chains {
    /// By note.
    deeds: Arc<Mutex<Vec<Deed>>>,
    /// They count from 1.
    tries: Arc<Mutex<Vec<Try>>>,
    true_clock: TrueClock,
    crash_switch: CrashSwitch,
}

struct Link {
    chains: Chains,
    last: u64,
    ballast: usize,
}

fn last_of(saved: &[u8]) -> u64 {
    saved.first_chunk().map_or(0, |last| u64::from_le_bytes(*last))
}

impl Program for Chains {
    fn handler(&self, actor_type: ActorType, kind: Kind) -> Option<HandlerSpec> {
        Puppets::default().handler(actor_type, kind)
    }

    fn field(&self, _: Kind, _: &str, _: &[u8]) -> Option<String> {
        None
    }

    fn load(&self, _: ActorId, _: ActorType, _: Part, saved: &[u8]) -> Result<Box<dyn Live>, String> {
        Ok(Box::new(Link {
            chains: self.clone(),
            last: last_of(saved),
            ballast: saved.len().saturating_sub(8),
        }))
    }
}

impl Live for Link {
    fn run(&mut self, input: Input<'_>, turn: &mut Turn<'_>) -> Result<(), String> {
        let (started, latch) = (self.chains.true_clock.now(), last_of(turn.latch()));
        let (note, outcome) = match input {
            Input::Message { from, kind: QUERY, .. } => {
                let payload = postcard::to_stdvec(&(turn.actor(), self.last, latch)).unwrap().into();
                turn.send([Letter { to: from, kind: QUERY, payload }], Together::Independent, control(2_000));
                return Ok(());
            }
            Input::Message { payload, .. } | Input::Timer { payload, .. } => (note_of(payload), None),
            Input::Report(Report { kind, payload: Some(payload), outcome, .. }) if *kind != QUERY => {
                (note_of(payload), Some(outcome.clone()))
            }
            _ => return Ok(()),
        };
        let deed = self.chains.deeds.lock().unwrap()[note as usize].clone();
        let Deed { takes, fails, crashes, ballast, onward, timer } =
            if outcome.is_none() { deed } else { Deed::default() };
        turn.clock().spend(takes);
        onward.into_iter().for_each(|(letter, terms)| _ = turn.send([letter], Together::Independent, terms));
        timer.into_iter().for_each(|it| turn.set_timer(note.into(), ms(20), ms(10), it.kind, it.payload));
        let (mut tries, ended) = (self.chains.tries.lock().unwrap(), self.chains.true_clock.now());
        tries.push(Try { before: self.last, note, outcome, started, ended, latch });
        (self.last, self.ballast) = (tries.len() as u64, ballast.unwrap_or(self.ballast));
        if crashes {
            self.chains.crash_switch.crash();
        }
        if fails || crashes { Err("scripted".into()) } else { Ok(()) }
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<(), String> {
        out.extend(self.last.to_le_bytes());
        out.extend((0..self.ballast).map(|at| (self.last as usize * 31 + at) as u8));
        Ok(())
    }
}

#[derive(Debug)]
struct Posted {
    from: (ClientId, u32),
    ticket: Ticket,
    at: Span,
    letter: Letter,
    terms: Terms,
}

struct Yard {
    lab: Lab,
    chains: Chains,
    clients: [ClientId; 2],
    posted: Vec<Posted>,
    /// By node: how many have run in runs under its earlier processes, and under this one.
    in_runs: [(u64, u64); NODES as usize],
    /// Its clients send borrowed bytes, and no letters.
    lends: bool,
}

/// What an audit has found.
struct Record {
    /// By note.
    turns: BTreeMap<u32, Try>,
    /// In the order of the sends.
    outcomes: Vec<Outcome>,
    in_runs: u64,
}

impl Record {
    fn delivered(&self) -> usize {
        self.outcomes.iter().filter(|it| matches!(it, Outcome::Delivered(_))).count()
    }
}

impl Yard {
    fn new(seed: u64) -> Self {
        let mut chains = Chains::default();
        let mut lab = Lab::new(seed, |setup| {
            chains.true_clock = setup.true_clock.clone();
            chains.crash_switch = setup.crash_switch.clone();
            setup.program = Arc::new(chains.clone());
            for (at, shard) in Arc::make_mut(&mut setup.cluster).shards.iter_mut().enumerate().take(4) {
                let actor_type = shard.actors[0].actor_type;
                shard.actors.extend(
                    (SLOTS..ACTORS).map(|slot| ActorSpec { name: format!("{at}-{slot}"), actor_type }),
                );
            }
        });
        let clients = [lab.client, lab.add_client(Grant::everything())];
        lab.run_for(ms(100));
        Self { lab, chains, clients, posted: Vec::new(), in_runs: Default::default(), lends: false }
    }

    fn letter(&self, to: ActorId, kind: Kind, bytes: usize, deed: Deed) -> Letter {
        let mut deeds = self.chains.deeds.lock().unwrap();
        let mut payload = (deeds.len() as u32).to_le_bytes().to_vec();
        payload.resize(bytes, 7);
        deeds.push(deed);
        Letter { to: Address::Actor(to), kind, payload: payload.into() }
    }

    fn send(&mut self, from @ (client, sender): (ClientId, u32), letter: Letter, terms: Terms) {
        let ticket = self.lab.with_client(client, |it, now| match letter.to {
            Address::Actor(to) if self.lends => {
                it.send_bytes((now, now), sender, (to, letter.kind, &letter.payload), &terms)
            }
            _ => it.send(now, sender, [letter.clone()], Together::Independent, terms),
        });
        self.posted.push(Posted { from, ticket, at: self.lab.now(), letter, terms });
    }

    /// To 40 carriers in turn. The deeds are by each message's place.
    fn burst(&mut self, count: u32, terms: Terms, deed: impl Fn(&Self, u32) -> Deed) {
        for at in 0..count {
            let letter = self.letter(carrier(0, at % 40), KINDS[0], 20, deed(self, at));
            self.send((self.clients[0], 0), letter, terms);
        }
    }

    fn tries(&self) -> usize {
        self.chains.tries.lock().unwrap().len()
    }

    /// Until a job has been handed out, which takes its time from now on.
    fn await_tries(&mut self) -> bool {
        let (before, tries) = (self.tries(), self.chains.tries.clone());
        self.lab.run_until(ms(30), |_| tries.lock().unwrap().len() > before)
    }

    fn count_runs(&mut self) -> u64 {
        for (node, (earlier, own)) in self.lab.nodes().zip(&mut self.in_runs) {
            let now = self.lab.status(node).map_or(0, |it| it.counters.ran_in_runs);
            (*earlier, *own) = (*earlier + if now < *own { *own } else { 0 }, now);
        }
        self.in_runs.iter().map(|(earlier, own)| earlier + own).sum()
    }

    /// Each actor's turns that counted, in order: those of its body, and those of its latch.
    fn histories(&mut self) -> Vec<[Vec<(u64, Try)>; 2]> {
        let (reader, mut answers) = (self.lab.add_client(Grant::everything()), BTreeMap::new());
        self.lab.run_for(ms(100));
        for actor in
            (0..4).flat_map(|shard| (0..ACTORS).map(move |slot| ActorId { shard: ShardId(shard), slot }))
        {
            let query = Letter { to: Address::Actor(actor), kind: QUERY, payload: Blob::default() };
            let terms = control(30_000);
            self.lab
                .with_client(reader, |it, now| it.send(now, READER, [query], Together::Independent, terms));
        }
        _ = self
            .lab
            .run_until(Span::secs(10), |world| world.journal(reader).commands.len() == 4 * ACTORS as usize);
        for (_, command) in &self.lab.journal(reader).commands {
            let (actor, body, latch): (ActorId, u64, u64) = postcard::from_bytes(&command.payload).unwrap();
            answers.insert(actor, [body, latch]);
        }
        assert_eq!(answers.len(), 4 * ACTORS as usize, "some actor did not answer");
        let tries = self.chains.tries.lock().unwrap();
        let numbered = |number: u64| Some((number, tries.get(number.checked_sub(1)? as usize)?.clone()));
        let chain = |last| {
            let mut chain = Vec::from_iter(std::iter::successors(numbered(last), |it| numbered(it.1.before)));
            chain.reverse();
            chain
        };
        answers.into_values().map(|lasts| lasts.map(chain)).collect()
    }

    /// Holds every report against the turns that counted.
    fn audit(mut self) -> Record {
        self.lab.run_for(Span::secs(3));
        let in_runs = self.count_runs();
        let (mut turns, mut told) = (BTreeMap::new(), BTreeMap::new());
        for [body, latch] in self.histories() {
            for (_, turn) in &body {
                let is_missed =
                    |(number, stop): &(u64, Try)| *number > turn.latch && stop.started < turn.started;
                assert!(!latch.iter().any(is_missed), "{turn:?} began after a stop, and did not see it");
            }
            for (_, turn) in body.into_iter().chain(latch) {
                match turn.outcome {
                    Some(outcome) => _ = told.insert(turn.note, outcome),
                    None => assert!(turns.insert(turn.note, turn).is_none(), "a note has two turns"),
                }
            }
        }
        let mut reports = BTreeMap::<_, Vec<_>>::new();
        for client in self.clients {
            for (at, report) in self.lab.journal(client).reports.drain(..) {
                reports.entry((client, report.ticket)).or_default().push((at, report.outcome));
            }
        }
        let (mut latest, mut outcomes) = (BTreeMap::new(), Vec::new());
        for posted @ &Posted { from, ticket, at, ref letter, terms } in &self.posted {
            let (turn, reports) = (turns.get(&note_of(&letter.payload)), &reports[&(from.0, ticket)]);
            let context = || format!("{posted:?}\n{reports:?}\n{turn:?}");
            let ((reported, last), earlier) = reports.split_last().unwrap();
            assert!(last.is_final() && earlier.iter().all(|it| !it.1.is_final()), "{}", context());
            let first = reports.iter().find(|it| it.1 != Outcome::Accepted).unwrap().0;
            assert!(first <= at + terms.deadline * 501 / 500 + ms(50), "a late report: {}", context());
            match (last, turn) {
                (Outcome::Delivered(age), Some(turn)) => assert!(
                    *reported - age.most <= turn.started && turn.ended <= *reported - age.least,
                    "outside the error bar: {}",
                    context()
                ),
                (Outcome::Refused(_) | Outcome::Missed(_), None) => {}
                _ => panic!("a false outcome: {}", context()),
            }
            if let Some(turn) = turn {
                assert!(
                    at + terms.release <= turn.started && turn.ended <= at + terms.deadline,
                    "{}",
                    context()
                );
                assert!(latest.insert((from, letter.to), turn.started) < Some(turn.started), "{}", context());
            }
            outcomes.push(last.clone());
        }
        for (note, Deed { fails, onward, timer, .. }) in (0..).zip(&*self.chains.deeds.lock().unwrap()) {
            let own = turns.get(&note);
            assert!(!fails || own.is_none(), "a turn that failed has counted");
            if let Some(timer) = timer {
                assert_eq!(
                    turns.contains_key(&note_of(&timer.payload)),
                    own.is_some(),
                    "the timer of {own:?}"
                );
            }
            let Some((letter, terms)) = onward else { continue };
            match (own, turns.get(&note_of(&letter.payload)), told.get(&note_of(&letter.payload))) {
                (None, None, None) | (Some(_), None, Some(Outcome::Refused(_) | Outcome::Missed(_))) => {}
                (Some(own), Some(turn), None | Some(Outcome::Unconfirmed { .. }))
                    if own.ended <= turn.started && turn.ended <= own.started + terms.deadline => {}
                other => panic!("what note {note} sent: {other:?}"),
            }
        }
        Record { turns, outcomes, in_runs }
    }
}

fn quick() -> Deed {
    Deed { takes: Span::micros(2), ..Deed::default() }
}

#[test]
fn a_burst_runs_once_from_its_frames_whatever_its_priorities_sizes_and_deadlines() {
    let (mut yard, mut rng) = (Yard::new(1), Rng::with_seed(1));
    for _ in 0..1_000 {
        let (to, bytes) = (carrier(0, rng.u32(..=20).pow(2) % ACTORS), 4 << rng.u32(..6));
        let letter = yard.letter(to, KINDS[rng.usize(..2)], bytes, quick());
        let terms = terms(Priority::ALL[rng.usize(1..4)], rng.i64(200..300));
        yard.send((yard.clients[rng.usize(..2)], rng.u32(..3)), letter, terms);
    }
    yard.lab.run_for(ms(300));
    assert_eq!(yard.tries(), 1_000);
    let record = yard.audit();
    assert_eq!((record.delivered(), record.in_runs), (1_000, 1_000));
}

#[test]
fn what_a_run_s_turns_send_and_set_counts_with_them_and_is_a_run_at_the_next_shard() {
    let mut yard = Yard::new(1);
    // The first frame under a new leader of its sender is admitted, which logs that leader's epoch.
    yard.burst(1, control(100), |yard, _| Deed {
        onward: Some((yard.letter(planner(1, 0), KINDS[0], 20, quick()), control(200))),
        ..quick()
    });
    yard.lab.run_for(ms(200));
    yard.burst(100, control(100), |yard, at| Deed {
        onward: Some((yard.letter(planner(1, at % 7), KINDS[0], 20, quick()), control(200))),
        timer: (at % 10 == 0).then(|| yard.letter(carrier(0, at % 40), KINDS[0], 4, quick())),
        ..quick()
    });
    let record = yard.audit();
    assert_eq!((record.turns.len(), record.in_runs), (212, 200));
}

#[test]
fn a_turn_that_fails_in_a_run_costs_no_other_message() {
    let mut yard = Yard::new(1);
    yard.burst(1_500, control(200), |_, at| Deed { fails: at == 700, ..quick() });
    let record = yard.audit();
    assert!(matches!(record.outcomes[700], Outcome::Missed(Reason::HandlerFailed(_))));
    assert!(record.delivered() == 1_499 && record.in_runs > 700, "{}", record.in_runs);
}

/// The messages ahead of it can be more than one step may admit, and its run may have been written off.
#[test]
fn a_turn_that_crashes_in_a_run_is_not_tried_again_by_this_leader_or_the_next() {
    let cases = [(30, Span::micros(2)), (330, Span::micros(2)), (900, Span::micros(2)), (330, ms(200))];
    for ((place, takes), does_node_end) in cases.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut yard = Yard::new(1);
        for at in 0..1_000 {
            let deed = if at == place { Deed { takes, crashes: true, ..quick() } } else { quick() };
            let letter = yard.letter(carrier(0, at % 3), KINDS[0], 900, deed);
            yard.send((yard.clients[0], 0), letter, control(10_000));
        }
        let (tries, leader) = (yard.chains.tries.clone(), yard.lab.leaders(carrier(0, 0).shard)[0]);
        let count = || tries.lock().unwrap().iter().filter(|it| it.note == place).count();
        let is_blamed = |world: &tidegate_sim::World| {
            world.observation(leader).unwrap().troubles.iter().any(|it| it.name == "handler_crashed")
        };
        assert!(yard.lab.run_until(Span::secs(1), |world| is_blamed(world)));
        let (told, tried) = (format!("{:?}", yard.lab.observation(leader).unwrap().troubles), count());
        if does_node_end {
            yard.lab.terminate(leader);
        }
        let outcomes = yard.audit().outcomes;
        // While a turn is taken to hang, nothing shows yet that it will crash.
        assert_eq!(count(), if takes < ms(1) { 1 } else { tried }, "{place}, {does_node_end}");
        assert!(!told.contains("a turn in shard"), "{told}");
        assert!(matches!(outcomes[place as usize], Outcome::Missed(Reason::HandlerFailed(_))));
        let mut others = (0..).zip(&outcomes).filter(|(at, _)| *at != place && takes < ms(1));
        assert!(others.all(|(_, it)| matches!(it, Outcome::Delivered(_))), "{place}, {does_node_end}");
    }
}

#[test]
fn a_turn_that_hangs_in_a_run_costs_only_its_own_actor() {
    let mut yard = Yard::new(1);
    yard.burst(
        200,
        control(200),
        |_, at| if at == 50 { Deed { takes: ms(900), ..quick() } } else { quick() },
    );
    let outcomes = yard.audit().outcomes;
    let failed = (0..).zip(outcomes).filter(|(_, it)| !matches!(it, Outcome::Delivered(_)));
    assert_eq!(Vec::from_iter(failed.map(|(at, _)| at).filter(|at| at % 40 != 10)), [0; 0]);
}

#[test]
fn states_that_outgrow_a_run_s_entry_are_logged_the_usual_way() {
    let mut yard = Yard::new(1);
    yard.burst(120, control(500), |_, _| Deed { ballast: Some(3_000), ..quick() });
    let record = yard.audit();
    assert_eq!((record.delivered(), record.in_runs), (120, 0));
}

#[test]
fn runs_come_back_after_a_large_turn_a_crash_or_a_long_turn() {
    let large = Deed { ballast: Some(100_000), ..quick() };
    let (crash, long) = (Deed { crashes: true, ..quick() }, Deed { takes: ms(5), ..quick() });
    for (case, (deed, kind)) in
        [(large, KINDS[0]), (crash, KINDS[0]), (long, kind_with_budget(ms(5)))].into_iter().enumerate()
    {
        let mut yard = Yard::new(1);
        for at in 0..100 {
            let (deed, kind) = if at == 50 { (deed.clone(), kind) } else { (quick(), KINDS[0]) };
            let letter = yard.letter(carrier(0, 40), kind, 20, deed);
            yard.send((yard.clients[0], 0), letter, control(500));
        }
        yard.lab.run_for(ms(600));
        let before = yard.count_runs();
        yard.burst(1_000, control(500), |_, _| quick());
        yard.lab.run_for(ms(600));
        assert_eq!(yard.count_runs() - before, 1_000, "case {case}");
        yard.audit();
    }
}

#[test]
fn a_busy_stream_goes_on_in_runs_ahead_of_a_backlog_that_is_due_later_and_behind_one_that_is_not() {
    for (bulk_ms, control_ms) in [(5_000, 500), (300, 500)] {
        let mut yard = Yard::new(1);
        for round in 0..150 {
            for at in (0..300).filter(|_| round == 20) {
                let dear = Deed { takes: Span::micros(200), ..quick() };
                let letter = yard.letter(carrier(0, at % 40), kind_with_budget(Span::micros(200)), 20, dear);
                yard.send((yard.clients[1], 0), letter, terms(Priority::Bulk, bulk_ms));
            }
            yard.burst(100, control(control_ms), |_, _| quick());
            yard.lab.run_for(ms(1));
        }
        let record = yard.audit();
        assert_eq!(record.delivered(), 15_300);
        assert!(record.in_runs >= 14_500, "{} in runs beside bulk of {bulk_ms} ms", record.in_runs);
    }
}

#[test]
fn a_stop_that_comes_during_a_run_is_on_time_and_follows_its_own_sender_s_messages() {
    for client in [0, 1] {
        let mut yard = Yard::new(1);
        yard.burst(200, Terms { unbatched: true, ..control(100) }, |_, _| quick());
        yard.lab.run_for(Span::micros(300));
        let stop = yard.letter(carrier(0, 39), STOP, 4, Deed::default());
        yard.send((yard.clients[client], 0), stop, terms(Priority::Safety, 20));
        yard.lab.run_for(ms(100));
        assert!(yard.tries() > 201, "the stop should undo the run");
        assert_eq!(yard.audit().delivered(), 201);
    }
}

#[test]
fn a_run_whose_leader_dies_at_any_moment_counts_once() {
    for micros in [0, 300, 600, 3_000, 12_000] {
        let mut yard = Yard::new(1);
        yard.burst(1_000, control(1_000), |_, _| quick());
        assert!(yard.await_tries());
        yard.lab.run_for(Span::micros(micros));
        yard.count_runs();
        yard.lab.kill(node(0));
        let record = yard.audit();
        assert!(record.delivered() == 1_000 && record.in_runs > 500, "{micros}: {}", record.in_runs);
    }
}

/// The simulator fails a node that asks for step after step with nothing to do.
#[test]
fn a_run_waits_quietly_for_a_plain_turn_that_is_out() {
    let mut yard = Yard::new(1);
    let slow = yard.letter(carrier(0, 50), Kind(1_900), 4, Deed { takes: Span::micros(1_800), ..quick() });
    let at_once = Terms { unbatched: true, ..control(100) };
    yard.send((yard.clients[1], 0), slow, at_once);
    yard.lab.run_for(Span::micros(600));
    yard.burst(100, at_once, |_, _| quick());
    let record = yard.audit();
    assert_eq!((record.delivered(), record.in_runs), (101, 100));
}

#[test]
fn a_burst_that_comes_too_late_is_refused_and_the_next_is_delivered() {
    let mut yard = Yard::new(1);
    (0..3).for_each(|number| yard.lab.pause(node(number)));
    yard.burst(3_000, control(20), |_, _| quick());
    yard.lab.run_for(ms(19));
    yard.burst(500, control(40), |_, _| quick());
    (0..3).for_each(|number| yard.lab.resume(node(number)));
    let record = yard.audit();
    assert!(record.outcomes[..3_000].iter().all(|it| matches!(it, Outcome::Refused(_))));
    assert_eq!((record.delivered(), record.in_runs), (500, 500));
}

fn any_actor(rng: &mut Rng, shard: u32, spread: u32) -> ActorId {
    let most = rng.u32(..spread);
    ActorId { shard: ShardId(shard), slot: rng.u32(..=most) }
}

/// One message in `odd_in` does something that no run can have.
fn send_burst(yard: &mut Yard, rng: &mut Rng, odd_in: u32) {
    let (shard, spread, client) =
        (rng.u32(..4), [2, 30, ACTORS][rng.usize(..3)], yard.clients[rng.usize(..2)]);
    let any_terms =
        |rng: &mut Rng| terms(Priority::ALL[rng.usize(1..4)], [20, 60, 400, 20_000][rng.usize(..4)]);
    let (usual, mixes_in, sends_in) =
        (any_terms(rng), [1, 8, 1_000][rng.usize(..3)], [1, 20, 1_000][rng.usize(..3)]);
    let onward_shard = rng.u32(..4);
    for _ in 0..rng.u32(20..400) {
        let (to, mut kind, mut bytes) =
            (any_actor(rng, shard, spread), KINDS[rng.usize(..2)], 4 << rng.u32(..7));
        let mut terms = if rng.u32(..mixes_in) == 0 { any_terms(rng) } else { usual };
        let mut deed = Deed { takes: up_to(rng, Span::micros(2)) + Span(1), ..Deed::default() };
        if rng.u32(..sends_in) == 0 {
            let next = any_actor(rng, onward_shard, spread);
            deed.onward = Some((yard.letter(next, KINDS[0], 30, quick()), control(300)));
        }
        match rng.u32(..odd_in * 10) {
            0 => deed.fails = true,
            1 => deed.takes = up_to(rng, ms(30)),
            2 => deed.ballast = Some(rng.usize(..6_000)),
            3 => deed.timer = Some(yard.letter(to, KINDS[0], 4, quick())),
            4 => kind = KINDS[2],
            5 => kind = UNKNOWN,
            6 => bytes = rng.usize(4..40_000),
            7 => terms.release = up_to(rng, ms(15)),
            8 => {
                let stop = yard.letter(carrier(1, to.slot), STOP, 4, Deed::default());
                deed.onward = Some((stop, crate::lab::terms(Priority::Safety, 100)));
            }
            9 => (kind, terms, deed) = (STOP, crate::lab::terms(Priority::Safety, 20), quick()),
            _ => {}
        }
        let letter = yard.letter(to, kind, bytes, deed);
        yard.send((client, rng.u32(..2)), letter, terms);
    }
}

static IN_RUNS: AtomicU64 = AtomicU64::new(0);
static SENT: AtomicU64 = AtomicU64::new(0);
static STRUCK_IN_JOBS: AtomicU64 = AtomicU64::new(0);

fn send_under_faults(seed: u64, lends: bool) -> Yard {
    let (mut yard, mut rng) = (Yard { lends, ..Yard::new(seed) }, Rng::with_seed(seed).fork());
    let (odd_in, strikes_in_10) = ([20, 300, 5_000][rng.usize(..3)], [0, 1, 3][rng.usize(..3)]);
    for _ in 0..30 {
        (0..rng.u32(1..3)).for_each(|_| send_burst(&mut yard, &mut rng, odd_in));
        if rng.u32(..3) == 0 && yard.await_tries() {
            let (shard, client) = (2 * rng.u32(..2), yard.clients[rng.usize(..2)]);
            let stop = yard.letter(any_actor(&mut rng, shard, 4), STOP, 4, quick());
            yard.send((client, 0), stop, terms(Priority::Safety, 20));
        }
        if rng.u32(..10) < strikes_in_10 {
            STRUCK_IN_JOBS.fetch_add(yard.await_tries().into(), Relaxed);
            yard.lab.run_for(up_to(&mut rng, ms(1)));
            yard.count_runs();
            mayhem::strike(&mut yard.lab, &mut rng);
            yard.count_runs();
        }
        yard.lab.run_for(up_to(&mut rng, ms(25)));
    }
    yard.lab.nodes().for_each(|node| yard.lab.cancel_pause_in_job(node));
    yard
}

fn swarm(seed: u64) {
    let mut yard = send_under_faults(seed, seed % 2 == 1);
    yard.lab.run_for(Span::secs(20));
    let record = yard.audit();
    IN_RUNS.fetch_add(record.in_runs, Relaxed);
    SENT.fetch_add(record.turns.len() as u64, Relaxed);
}

/// `RUN_SEEDS="100 5000"` searches further.
#[test]
fn promises_hold_for_uneven_bursts_under_faults() {
    mayhem::search("RUN_SEEDS", "0 8", swarm);
    eprintln!("{IN_RUNS:?} of {SENT:?} turns ran in runs, and {STRUCK_IN_JOBS:?} faults came during jobs");
    assert!(IN_RUNS.load(Relaxed) > SENT.load(Relaxed) / 10);
}

#[test]
fn borrowed_bytes_leave_in_the_very_packets_that_letters_would() {
    for seed in 0..4 {
        let [letters, bytes] = [false, true].map(|lends| send_under_faults(seed, lends).lab.totals().digest);
        assert_eq!(letters, bytes, "seed {seed}");
    }
}

/// The audit fails if the two messages to carrier 60 change places.
#[test]
fn a_message_that_joins_behind_an_empty_tail_is_not_passed_by_another_priority() {
    use tidegate_sim::{Conditions, Ends};
    let mut yard = Yard::new(1);
    let (client, at_once) = (yard.clients[0], |it| Terms { unbatched: true, ..it });
    let (urgent, other) = (at_once(control(300)), at_once(terms(Priority::Normal, 300)));
    let send = |yard: &mut Yard, sender, slot, terms| {
        let letter = yard.letter(carrier(0, slot), KINDS[0], 20, quick());
        yard.send((client, sender), letter, terms);
    };
    yard.burst(100, urgent, |_, _| quick());
    yard.lab.run_for(Span::micros(200));
    // A tail begins, and a release spills it. Another priority then asks about the empty tail.
    send(&mut yard, 0, 50, urgent);
    send(&mut yard, 0, 51, at_once(window(1, 300)));
    send(&mut yard, 0, 52, other);
    yard.lab.run_for(Span::micros(200));
    let lost = Conditions { loss: 1.0, ..Conditions::PERFECT };
    let cut = yard.lab.impair(Ends::only([Peer::Client(client)]), Ends::all(), true, lost);
    send(&mut yard, 1, 60, at_once(window(1, 300)));
    yard.lab.run_for(Span::micros(200));
    yard.lab.heal(cut);
    send(&mut yard, 0, 53, urgent);
    send(&mut yard, 1, 60, other);
    assert_eq!(yard.audit().delivered(), 106);
}
