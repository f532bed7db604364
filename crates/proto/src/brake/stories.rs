//! A model check of the real [`Gate`]: every order of trips, turns, repeats, takeovers and time-outs, within bounds.
//!
//! The shard is restated as its committed line. Any word that was ever sent may arrive at any time, or never.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    sync::Mutex,
};

use rayon::prelude::*;
use rustc_hash::FxHashSet;

use super::{
    gate::{DEFAULT_STOP_DEADLINE, Gate, Handed, Passage},
    *,
};
use crate::{
    ActorId, Address, ClientId, Kind, LowerTime, Moment, NodeId, Priority, ShardId, Span, Term, Ticket,
    UpperTime,
    stream::{Party, StreamKey, Track},
    wire::{
        MessageId,
        stop::{Stop, Stopper},
    },
};

const ACTOR: ActorId = ActorId { shard: ShardId(0), slot: 0 };
const STOP: Kind = Kind(1);
const RELEASE: Kind = Kind(2);
/// The release of a resume whose turn a takeover lost.
const LOST_RELEASE: Kind = Kind(3);
const DEADLINE: Span = Span::millis(20);
const WALKS: u64 = 20_000;

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Bounds {
    stops: u8,
    resumes: u8,
    /// Each outlasts every deadline.
    waits: u8,
    takeovers: u8,
    sort: Sort,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Sort {
    /// The stops have one sender, and the same fields.
    #[default]
    Alike,
    /// Each has other fields, and so is a debt of its own.
    Different,
    /// The trips name no sender, so all are one debt. That gives the fewest states.
    Nameless,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Turn {
    Stop(usize),
    Default(usize),
    Resume,
    LostResume,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Press,
    Trip(usize),
    Commit(Turn),
    /// The leader's copy of this stretch of the line.
    Send(usize, usize),
    /// This replica's word for the whole line.
    Vouch(u32),
    /// One replica has synced a resume, and the next leader lacks it.
    TakeOver,
    /// This replica's word from before the takeover.
    VouchLate(u32),
    Take,
    Wait,
    Ask,
}

#[derive(Clone, Hash)]
struct Press {
    at: u8,
    /// How many default stops had been asked for when its trip first arrived.
    arrived: Option<usize>,
    is_handed: bool,
}

#[derive(Clone, Default, Hash)]
struct World {
    gate: Gate,
    left: Bounds,
    now: u8,
    presses: Vec<Press>,
    /// When each default stop was asked for.
    asked: Vec<u8>,
    line: Vec<(Turn, u8)>,
    /// The line's length and the time at the takeover.
    takeover: Option<(usize, u8)>,
    /// The number of the last command that the machine obeyed, and whether it brakes.
    obeyed: usize,
    is_braked: bool,
}

fn moment(waits: u8) -> Moment {
    Moment { upper: UpperTime(0), lower: LowerTime(0) } + (DEFAULT_STOP_DEADLINE * 2) * i64::from(waits)
}

fn id(turn: Turn) -> Option<MessageId> {
    let (client, seq) = match turn {
        Turn::Stop(seq) => (0, seq),
        Turn::Default(seq) => (1, seq),
        Turn::Resume | Turn::LostResume => return None,
    };
    let track = Track::of(Priority::Safety, DEADLINE);
    Some(MessageId { stream: StreamKey { party: Party::Client(ClientId(client)), track }, seq: seq as u64 })
}

impl World {
    fn new(left: Bounds) -> Self {
        let mut world = Self { left, ..Self::default() };
        let welcome = Welcome {
            epoch: 1,
            made: moment(0),
            clear_at: LowerTime(0),
            latest: None,
            ended: Vec::new(),
            predecessor: None,
            latched: Vec::new(),
            is_held: false,
        };
        world.gate.handle_welcome(ACTOR.shard, welcome, world.shift());
        world.take().unwrap();
        world
    }

    fn shift(&self) -> Shift {
        Shift { theirs: moment(self.now), ours: moment(self.now) }
    }

    fn steps(&self) -> Vec<Step> {
        let (left, length) = (self.left, self.line.len());
        let mut steps = vec![Step::Take, Step::Ask];
        steps.extend((left.stops > 0).then_some(Step::Press));
        steps.extend((left.waits > 0).then_some(Step::Wait));
        steps.extend((left.takeovers > 0).then_some(Step::TakeOver));
        steps.extend((left.resumes > 0).then_some(Step::Commit(Turn::Resume)));
        steps.extend((0..self.presses.len()).map(Step::Trip));
        // A turn may commit long after it ran, so none is barred by its deadline.
        let turns = (0..self.presses.len()).map(Turn::Stop).chain((0..self.asked.len()).map(Turn::Default));
        steps.extend(turns.filter(|turn| self.line.iter().all(|(it, _)| it != turn)).map(Step::Commit));
        let received = self.gate.received(ACTOR) as usize;
        for first in 0..length {
            if (received..first).all(|skipped| self.line[skipped].1 < self.now) {
                steps.extend((first + 1..=length).map(|end| Step::Send(first, end)));
            }
        }
        if self.takeover.is_some() {
            steps.extend([Step::Vouch(1), Step::Vouch(2), Step::VouchLate(0), Step::VouchLate(1)]);
        }
        steps
    }

    fn step(&mut self, step: Step) -> Result<(), &'static str> {
        match step {
            Step::Press => {
                self.left.stops -= 1;
                self.presses.push(Press { at: self.now, arrived: None, is_handed: false });
            }
            Step::Trip(stop) => {
                self.presses[stop].arrived.get_or_insert(self.asked.len());
                let (id, sent) = (id(Turn::Stop(stop)).unwrap(), moment(self.presses[stop].at));
                let (from, ticket) = (Address::Client { client: ClientId(0), sender: 0 }, Ticket(id.seq));
                let payload =
                    Vec::from_iter((self.left.sort == Sort::Different).then_some(stop as u8)).into();
                let trip = TripWord {
                    epoch: Default::default(),
                    id,
                    slot: 0,
                    stop: Stop {
                        kind: STOP,
                        from: if self.left.sort == Sort::Nameless {
                            Stopper::Nobody
                        } else {
                            Stopper::Key("button".into())
                        },
                        payload,
                        scope: None,
                        given: sent,
                    },
                    holds_set: true,
                    from,
                    ticket,
                    backdate: Span::ZERO,
                    expires: sent.upper + DEADLINE,
                };
                self.gate.handle_trip(ACTOR.shard, trip, self.shift());
            }
            Step::Commit(turn) => {
                self.left.resumes -= u8::from(turn == Turn::Resume);
                self.line.push((turn, self.now));
            }
            Step::Send(first, end) => self.send(0, None, first, self.line[first..end].to_vec()),
            Step::Vouch(node) => self.send(node, Some(Term(2)), 0, self.line.clone()),
            Step::TakeOver => {
                self.left.takeovers -= 1;
                self.takeover = Some((self.line.len(), self.now));
            }
            Step::VouchLate(node) => {
                let (length, at) = self.takeover.unwrap();
                let mut line = self.line[..length].to_vec();
                line.extend((node == 0).then_some((Turn::LostResume, at)));
                self.send(node, Some(Term(1)), 0, line);
            }
            Step::Take => drop(self.take()?),
            Step::Wait => {
                (self.left.waits, self.now) = (self.left.waits.saturating_sub(1), self.now + 1);
                self.gate.advance(moment(self.now), &mut Default::default());
            }
            Step::Ask => self.gate.ask_default_stops(moment(self.now), |_, _, _| {
                self.asked.push(self.now);
                id(Turn::Default(self.asked.len() - 1))
            }),
        }
        Ok(())
    }

    fn send(&mut self, node: u32, vouched: Option<Term>, first: usize, turns: Vec<(Turn, u8)>) {
        let command = |((turn, at), number): ((Turn, u8), usize)| CommandWord {
            may_move: matches!(turn, Turn::Resume | Turn::LostResume),
            kind: match turn {
                Turn::Resume => RELEASE,
                Turn::LostResume => LOST_RELEASE,
                _ => STOP,
            },
            payload: vec![number as u8].into(),
            expires: moment(at).upper + DEADLINE,
            began: moment(at),
            ended: moment(at),
            stop: id(turn).map(|id| StopMark { id: Some(id) }),
            trip: None,
            opens_epoch: false,
        };
        let commands = turns.into_iter().zip(first + 1..).map(command).collect();
        let word =
            Commands { slot: 0, epoch: 1, vouched, floor: 1, first: first as u64 + 1, commands, brake: None };
        self.gate.handle_commands((ACTOR.shard, NodeId(node)), word, self.shift(), &mut Default::default());
    }

    /// Whether the machine was handed anything.
    fn take(&mut self) -> Result<bool, &'static str> {
        let Some(handed) = self.gate.take(moment(self.now), &mut Default::default()) else {
            return Ok(false);
        };
        self.is_braked = true;
        match handed {
            Handed::Trip(_, trip) => {
                let is_repeat = std::mem::replace(&mut self.presses[trip.id.seq as usize].is_handed, true);
                ensure(!is_repeat, "a trip was handed over twice")?;
            }
            Handed::GoSafe(_) => {}
            Handed::Command(command) => {
                let number = usize::from(command.payload[0]);
                ensure(command.kind != LOST_RELEASE, "a command that never counted was handed over")?;
                ensure(number > self.obeyed, "commands came out of order, or twice")?;
                ensure(self.line[number - 1].1 == self.now, "an expired command was handed over")?;
                self.obeyed = number;
                if command.kind == RELEASE {
                    self.is_braked = false;
                    self.check_motion(number)?;
                }
            }
        }
        Ok(true)
    }

    /// The machine moves on the word of a turn that had seen this much of the line.
    fn check_motion(&self, seen: usize) -> Result<(), &'static str> {
        ensure(seen >= self.obeyed, "it moved on a turn older than its last safety command")?;
        for (stop, press) in self.presses.iter().enumerate().filter(|(_, press)| press.is_handed) {
            let latches = |&(turn, _): &(Turn, u8)| match turn {
                Turn::Default(asked) => press.arrived <= Some(asked),
                // A surely later copy sets all that this one would, and needs a later resume.
                Turn::Stop(other) => {
                    other == stop || self.left.sort == Sort::Alike && self.presses[other].at > press.at
                }
                Turn::Resume | Turn::LostResume => false,
            };
            ensure(self.line[..seen].iter().any(latches), "it moved on a turn that had not latched a trip")?;
        }
        Ok(())
    }

    fn passes(&self, number: usize) -> bool {
        let (mark, now) = (LineMark { epoch: 1, number: number as u64 }, moment(self.now));
        self.gate.passage(ACTOR, mark, now, now) == Passage::Now
    }

    fn check(&self) -> Result<(), &'static str> {
        // The actor drives whenever it is not latched, and each such command may arrive now.
        for seen in (0..=self.line.len()).filter(|&seen| seen == 0 || self.line[seen - 1].0 == Turn::Resume) {
            if self.passes(seen) {
                self.check_motion(seen)?;
                ensure(!self.clone().take()?, "an ordinary command overtook a safety command")?;
            }
        }
        self.clone().check_end()
    }

    /// Once the faults end, a last stop has braked, and a resume frees the machine.
    fn check_end(mut self) -> Result<(), &'static str> {
        self.catch_up()?;
        let is_latched = self.line.last().is_some_and(|(turn, _)| *turn != Turn::Resume);
        ensure(self.is_braked || !is_latched, "the actor is latched, and the machine is not braked")?;
        if self.left.sort != Sort::Nameless && self.presses.len() > 1 {
            // The gate asks for one, and for the others once that has been paid.
            self.grant_requests()?;
            self.catch_up()?;
        }
        self.grant_requests()?;
        self.line.push((Turn::Resume, self.now));
        self.catch_up()?;
        ensure(!self.is_braked && self.passes(self.line.len()), "the machine is fenced for ever")
    }

    fn grant_requests(&mut self) -> Result<(), &'static str> {
        let asked = self.asked.len();
        self.step(Step::Wait)?;
        self.step(Step::Ask)?;
        self.line.extend((asked..self.asked.len()).map(|asked| (Turn::Default(asked), self.now)));
        Ok(())
    }

    fn catch_up(&mut self) -> Result<(), &'static str> {
        self.step(Step::Send(0, self.line.len()))?;
        while self.take()? {}
        Ok(())
    }
}

fn ensure(holds: bool, otherwise: &'static str) -> Result<(), &'static str> {
    holds.then_some(()).ok_or(otherwise)
}

/// The hashes of the states that have been reached, in parts so that threads seldom wait for each other.
struct Seen([Mutex<FxHashSet<u64>>; 256]);

impl Seen {
    /// True if the state is new.
    fn insert(&self, world: &World) -> bool {
        let mut hasher = DefaultHasher::new();
        world.hash(&mut hasher);
        let hash = hasher.finish();
        self.0[usize::from(hash as u8)].lock().unwrap().insert(hash)
    }
}

fn explore(world: &World, seen: &Seen, story: &[Step]) {
    let reach = |step| {
        let mut next = world.clone();
        next.step(step).unwrap_or_else(|broken| panic!("{broken}: {story:?}, {step:?}"));
        seen.insert(&next).then(|| (next, [story, &[step]].concat()))
    };
    Vec::from_iter(world.steps().into_iter().filter_map(reach)).into_par_iter().for_each(|(next, story)| {
        next.check().unwrap_or_else(|broken| panic!("{broken}: {story:?}"));
        explore(&next, seen, &story);
    });
}

fn check_all(stops: u8, resumes: u8, waits: u8, takeovers: u8) {
    check_within(Bounds { stops, resumes, waits, takeovers, sort: Sort::Alike });
}

fn check_within(bounds: Bounds) {
    let seen = Seen(std::array::from_fn(|_| Mutex::default()));
    // A thread that waits for a branch explores others on the same stack.
    let threads = rayon::ThreadPoolBuilder::new().stack_size(256 << 20).build().unwrap();
    threads.install(|| explore(&World::new(bounds), &seen, &[]));
    println!("{bounds:?}: {} states", seen.0.iter().map(|part| part.lock().unwrap().len()).sum::<usize>());
}

#[test]
fn the_fence_holds_when_a_resume_crosses_two_stops() {
    check_all(2, 1, 1, 0);
}

#[test]
fn the_fence_holds_when_those_stops_differ_in_their_fields_or_have_no_sender() {
    for sort in [Sort::Different, Sort::Nameless] {
        check_within(Bounds { stops: 2, resumes: 1, waits: 1, takeovers: 0, sort });
    }
}

#[test]
fn the_fence_holds_through_lost_default_stops() {
    check_all(1, 2, 2, 0);
}

#[test]
fn the_fence_holds_through_a_takeover() {
    check_all(1, 1, 1, 1);
}

/// Named stops have too many states for a whole search of these.
#[test]
fn the_fence_holds_on_walks_through_long_stories_of_named_stops() {
    (0..WALKS).into_par_iter().for_each(|seed| {
        let mut rng = fastrand::Rng::with_seed(seed);
        let sort = if rng.bool() { Sort::Alike } else { Sort::Different };
        let mut world = World::new(Bounds { stops: 2, resumes: 2, waits: 3, takeovers: 1, sort });
        let mut story = Vec::new();
        while story.len() < 40 {
            // The many stretches of the line would crowd the other steps out.
            let (mut steps, may_send) = (world.steps(), rng.u8(..3) == 0);
            steps.retain(|it| may_send || !matches!(it, Step::Send(..)));
            let step = steps[rng.usize(..steps.len())];
            story.push(step);
            let holds = world.step(step).and_then(|()| world.check());
            holds.unwrap_or_else(|broken| panic!("{broken}: {sort:?}, {story:?}"));
        }
    });
}

#[test]
#[ignore = "takes minutes, so .ci/run asks for it by name"]
fn the_fence_holds_in_longer_stories() {
    check_within(Bounds { stops: 2, resumes: 1, waits: 2, takeovers: 0, sort: Sort::Nameless });
    check_within(Bounds { stops: 2, resumes: 1, waits: 1, takeovers: 1, sort: Sort::Nameless });
}
