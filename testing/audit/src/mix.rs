//! What is sent: short random scripts, many of which press against a limit or try to break a rule.

use crate::order::{Dispatch, Party, Shape, Verb};
use crate::site::{EXTRA_VAULTS, Site};
use fastrand::{i64 as between, u8 as die};
use tidegate::Priority;

/// No dispatch has a longer deadline, in milliseconds, unless it is `FAR` or more.
pub(crate) const LONGEST_DEADLINE: i64 = 1_500;
/// A deadline that no outage of an audit reaches.
pub(crate) const FAR: i64 = 600_000;
/// Of every timer.
pub(crate) const SLACK: i64 = 20;
pub(crate) const LARGEST_SAFETY_PAYLOAD: u32 = 8 << 10;
/// The fewest members of a group that other turns may go ahead of.
pub(crate) const WIDE: u32 = 16;
/// A load has this many senders.
pub(crate) const SENDERS: u8 = 8;

pub(crate) struct Step {
    /// Milliseconds after the step before.
    pub wait: i64,
    pub sender: u8,
    pub dispatch: Dispatch,
}

#[derive(Clone, Copy)]
pub(crate) struct Mix {
    site: Site,
    /// Seconds since the load began. The hot actor and the contested keys change with it.
    second: Option<u32>,
}

fn pick<T: Copy>(choices: &[T]) -> T {
    choices[fastrand::usize(..choices.len())]
}

fn priority() -> Priority {
    pick(&[Priority::Control, Priority::Normal, Priority::Bulk])
}

fn deadline() -> i64 {
    pick(&[between(2..30), between(30..150), between(150..600), between(600..LONGEST_DEADLINE)])
}

/// A payload's size, around those at which the runtime changes how it carries one.
fn large() -> u32 {
    let medium = fastrand::u32(14_000..60_000);
    pick(&[fastrand::u32(1_000..14_000), medium, medium, fastrand::u32(60_000..400_000)])
}

/// A group whose amounts add up to nothing.
fn payment(shape: Shape, parties: &[Party], priority: Priority, deadline: i64) -> Dispatch {
    let mut group = Dispatch::new(shape, parties, Verb::Pay, priority, deadline);
    group.release = pick(&[0, 0, deadline / 4]);
    for member in 1..parties.len() {
        let amount = fastrand::i32(1..1_000);
        group.members[member].1.amount = amount;
        group.members[0].1.amount -= amount;
    }
    group
}

impl Mix {
    pub(crate) fn even(site: Site) -> Mix {
        Mix { site, second: None }
    }

    pub(crate) fn at(site: Site, second: u32) -> Mix {
        Mix { site, second: Some(second) }
    }

    fn number(self) -> u32 {
        match self.second {
            Some(second) if die(..4) == 0 => second * 7 % self.site.numbers().end,
            _ => fastrand::u32(self.site.numbers()),
        }
    }

    fn winch(self) -> Party {
        Party::Winch(self.number())
    }

    fn roamer(self) -> Party {
        pick(&self.site.roamers())
    }

    pub(crate) fn actor(self) -> Party {
        pick(&[Party::Winch, Party::Vault])(self.number())
    }

    pub(crate) fn note(self, to: Party) -> Dispatch {
        let mut note = Dispatch::one(to, Verb::Note, priority(), deadline());
        match die(..10) {
            0 => note.release = between(0..note.deadline),
            1 => note.backdate = between(0..note.deadline),
            _ => {}
        }
        let size = match fastrand::u32(..1_000) {
            0 => fastrand::u32(200_000..2_000_000),
            1..40 => fastrand::u32(1_000..60_000),
            _ => fastrand::u32(..100),
        };
        note.with(|order| order.size = size)
    }

    /// A group of a few. Now and then one member's handler fails.
    fn transfer(self) -> Dispatch {
        let mut group = payment(pick(&[Shape::Atomic, Shape::Ordered]), &self.few(), priority(), deadline());
        if die(..15) == 0 {
            let member = fastrand::usize(..group.members.len());
            group.members[member].1.verb = Verb::Fail;
        }
        if die(..30) == 0 {
            group.members[0].1.size = large();
        }
        group
    }

    fn few(self) -> Vec<Party> {
        let mut parties = Vec::new();
        let size = pick(&[2, 2, 2, 3, 3, 5]);
        while parties.len() < size {
            parties.extend(Some(self.actor()).filter(|party| !parties.contains(party)));
        }
        parties
    }

    /// The members of a wide group. The key decides them, so a client knows whom an actor will choose.
    pub(crate) fn crowd(self, key: u32) -> Vec<Party> {
        let (mut rng, mut parties) = (fastrand::Rng::with_seed(key.into()), self.site.actors());
        rng.shuffle(&mut parties);
        let least = if rng.bool() { WIDE } else { EXTRA_VAULTS } as usize;
        parties.truncate(rng.usize(least..2 * least));
        parties
    }

    pub(crate) fn wide_payment(self, key: u32, deadline: i64) -> Dispatch {
        let parties = self.crowd(key);
        let shape = pick(&[Shape::Atomic, Shape::Atomic, Shape::Atomic, Shape::Ordered]);
        payment(shape, &parties, pick(&[Priority::Control, Priority::Control, Priority::Normal]), deadline)
    }

    /// A wide group, some of whose turns send or fail, and other messages for its members while it is undecided.
    fn wide_race(self) -> Vec<Step> {
        let mut group = self.wide_payment(fastrand::u32(..), between(100..LONGEST_DEADLINE));
        let parties: Vec<Party> = group.members.iter().map(|member| member.0).collect();
        let mut moved = 0;
        for (_, order) in group.members[1..].iter_mut().filter(|_| die(..25) == 0) {
            moved += std::mem::take(&mut order.amount);
            order.verb = if die(..20) == 0 { Verb::Fail } else { Verb::Relay };
        }
        group.members[0].1.amount += moved;
        let (release, sender) = (group.release, die(..SENDERS));
        let mut steps = vec![Step { wait: 0, sender, dispatch: group }];
        for index in 0..40 {
            let member = fastrand::usize(1..parties.len());
            let dispatch = match (die(..10), parties[member]) {
                (0, _) => payment(Shape::Atomic, &parties[member - 1..=member], priority(), deadline()),
                (1, winch @ Party::Winch(_)) => self.safety(winch, Verb::Resume),
                (2, winch @ Party::Winch(_)) => {
                    Dispatch::one(winch, Verb::Pulse, Priority::Control, deadline())
                }
                (_, party) => self.note(party),
            };
            let wait = if index == 5 { release } else { pick(&[0, 0, 1, 2]) };
            steps.push(any(wait, dispatch));
        }
        steps
    }

    /// An actor's wide group, and urgent messages for its members until it is likely to be decided.
    fn muster(self) -> Vec<Step> {
        let (key, deadline) = (fastrand::u32(..), between(100..500) as i32);
        let call = Dispatch::one(self.actor(), Verb::Muster, Priority::Control, 200);
        let call = any(0, call.with(|order| (order.key, order.amount) = (key, deadline)));
        let members = self.crowd(key);
        let urgent = |_| any(between(0..2), Dispatch::one(pick(&members), Verb::Note, Priority::Control, 50));
        [call].into_iter().chain((0..250).map(urgent)).collect()
    }

    /// One sender's large and urgent messages in turns, mostly to one actor.
    fn convoy(self) -> Vec<Step> {
        let (to, other, sender) = (self.actor(), self.actor(), die(..SENDERS));
        let step = |_| {
            let to = pick(&[to, to, to, other]);
            let dispatch = match (die(..8), to) {
                (0..3, _) => Dispatch::one(to, Verb::Note, priority(), between(300..LONGEST_DEADLINE))
                    .with(|order| order.size = large()),
                (3, _) => Dispatch::one(to, Verb::Note, Priority::Bulk, LONGEST_DEADLINE),
                (4, Party::Winch(_)) => self.safety(to, Verb::Resume),
                _ => Dispatch::one(to, Verb::Note, Priority::Control, between(20..150)),
            };
            Step { wait: pick(&[0, 0, 0, 1, 5]), sender, dispatch }
        };
        (0..die(3..9)).map(step).collect()
    }

    /// What a client does next if nothing that is accepted may miss. Messages and groups that wait for their
    /// release give later groups the chance to get in their way.
    pub(crate) fn orderly_script(self) -> Vec<Step> {
        let held = |mut dispatch: Dispatch| {
            dispatch.release = pick(&[0, between(0..300)]);
            dispatch.deadline += dispatch.release;
            any(0, dispatch)
        };
        let note = |to| held(Dispatch::one(to, Verb::Note, priority(), between(50..250)));
        let shape = pick(&[Shape::Atomic, Shape::Ordered]);
        match die(..150) {
            0 => {
                let group = self.wide_payment(fastrand::u32(..), between(700..LONGEST_DEADLINE));
                let mut steps: Vec<Step> = group.members.iter().map(|member| note(member.0)).collect();
                steps.push(any(between(0..50), group));
                steps
            }
            1..30 => vec![held(payment(shape, &self.few(), priority(), between(150..600)))],
            _ => vec![note(self.actor())],
        }
    }

    fn safety(self, to: Party, verb: Verb) -> Dispatch {
        let message = Dispatch::one(to, verb, Priority::Safety, pick(&[20, 20, 60, 200]));
        let unusual = die(..5) == 0;
        message.with(|order| order.amount = unusual.into())
    }

    /// One sender's messages to one actor, some due in minutes or hours and some at once.
    pub(crate) fn far_and_near(self) -> Vec<Step> {
        let (to, sender) = (self.actor(), die(..SENDERS));
        let step = |_| {
            let mut note = self.note(to);
            match (die(..8), to) {
                (0..4, _) => {
                    note.deadline = pick(&[FAR, between(FAR..80_000_000)]);
                    note.release = pick(&[0, 0, between(0..2 * LONGEST_DEADLINE)]);
                    note.members[0].1.size = pick(&[0, 0, 0, large()]);
                }
                (4, Party::Winch(_)) => note = self.safety(to, Verb::Resume),
                _ => {}
            }
            Step { wait: pick(&[0, 0, 1, 30]), sender, dispatch: note }
        };
        (0..die(2..7)).map(step).collect()
    }

    /// A machine that is driven throughout, while stops and resumes from several senders cross.
    fn shift(self) -> Vec<Step> {
        let winch = self.winch();
        let step = |_| {
            let dispatch = match die(..12) {
                0 => self.safety(winch, Verb::Halt),
                1..4 => self.safety(winch, Verb::Resume),
                4 => Dispatch::one(winch, Verb::Arm, Priority::Control, 200).with(|order| order.amount = 2),
                _ => Dispatch::one(winch, Verb::Drive, Priority::Control, between(30..200)),
            };
            any(pick(&[0, 1, 10, 40]), dispatch)
        };
        (0..12).map(step).collect()
    }

    /// What an actor sends in one turn.
    pub(crate) fn for_actor(self) -> Vec<Dispatch> {
        let (to, winch) = (self.actor(), self.winch());
        let at_once = |steps: Vec<Step>| steps.into_iter().map(|step| step.dispatch).collect();
        match die(..93) {
            83..88 => at_once(self.far_and_near()),
            88..93 => at_once(self.stop()),
            0..28 => vec![self.transfer()],
            28..38 => vec![self.note(winch), self.safety(winch, Verb::Resume), self.note(winch)],
            38..48 => at_once(self.lift()),
            48..50 => at_once(self.zone_stop()),
            50..52 => at_once(self.yard_call()),
            52..55 => at_once(self.convoy()),
            _ => (0..die(1..5)).map(|_| self.note(to)).collect(),
        }
    }

    fn lift(self) -> Vec<Step> {
        let (winch, key) = (self.winch(), pick(&[fastrand::u32(..3), fastrand::u32(..1 << 20)]));
        let step = |wait, verb| keyed(wait, winch, verb, key);
        let mut locked = step(0, Verb::Locked);
        locked.dispatch.backdate = pick(&[0, 0, 0, between(40..150)]);
        locked.dispatch.deadline = 300;
        match die(..8) {
            0 => vec![step(0, Verb::Lift)],
            1 => vec![step(0, Verb::Lift), locked],
            2 => vec![locked, step(5, Verb::Lift), step(0, Verb::Lift)],
            3 => vec![locked, step(between(0..10), Verb::Unlock), step(between(0..10), Verb::Lift)],
            4 | 5 => vec![locked, step(between(135..165), Verb::Lift)],
            _ => vec![locked, step(between(0..100), Verb::Lift)],
        }
    }

    /// A stop that races ordinary messages of its own sender and of others.
    fn stop(self) -> Vec<Step> {
        let (winch, sender) = (self.winch(), die(..SENDERS));
        let own = |wait, dispatch| Step { wait, sender, dispatch };
        let drive = || {
            let work = pick(&[0, 0, 3_000]);
            Dispatch::one(winch, Verb::Drive, Priority::Control, deadline()).with(|order| order.amount = work)
        };
        vec![
            any(0, drive()),
            own(0, pick(&[true, false]).then(drive).unwrap_or_else(|| self.note(winch))),
            own(between(0..4), self.safety(winch, Verb::Halt)),
            any(between(0..3), drive()),
            own(between(0..80), self.safety(winch, Verb::Resume)),
        ]
    }

    fn zone_stop(self) -> Vec<Step> {
        let zone = fastrand::u32(..self.site.zones());
        let winches = self.site.winches_in(zone);
        let all = |verb, deadline| {
            Dispatch::new(Shape::Broadcast(zone), &winches, verb, Priority::Safety, deadline)
        };
        let size = pick(&[0, 50, 3_000]);
        let notice = Dispatch::new(Shape::Broadcast(zone), &winches, Verb::Note, priority(), deadline());
        vec![
            any(0, notice.with(|order| order.size = size)),
            any(0, all(Verb::Halt, 20)),
            any(50, all(Verb::Resume, 200)),
        ]
    }

    /// Broadcasts to one yard, the other, and the first again, under one key. Whichever way a winch is
    /// crossing, one of them is for it.
    fn yard_call(self) -> Vec<Step> {
        let (verb, priority) = pick(&[(Verb::Resume, Priority::Safety), (Verb::Note, Priority::Control)]);
        let (key, sender, deadline) = (fastrand::u32(..), die(..SENDERS), pick(&[20, 100, 300]));
        let call = |yard| {
            let all = Dispatch::new(Shape::Yard(yard), &self.site.roamers(), verb, priority, deadline);
            Step { wait: 0, sender, dispatch: all.with(|order| order.key = key) }
        };
        pick(&[[0, 1, 0], [1, 0, 1]]).map(call).into()
    }

    /// Many turns of one actor that each send more than its partner can take.
    fn spray(self) -> Vec<Step> {
        let (actor, amount) = (self.actor(), fastrand::i32(10..150));
        let spray = || Dispatch::one(actor, Verb::Spray, Priority::Normal, 1_000);
        let step = |_| any(pick(&[0, 0, 0, 10]), spray().with(|order| order.amount = amount));
        (0..die(5..40)).map(step).collect()
    }

    /// A safety message that passes a limit.
    fn outsized(self) -> Dispatch {
        let resume = self.safety(self.winch(), Verb::Resume);
        if fastrand::bool() {
            return Dispatch { release: 5, ..resume };
        }
        resume.with(|order| order.size = LARGEST_SAFETY_PAYLOAD + 1)
    }

    /// Two winches want one place, which other loads want too.
    fn contest(self, winch: fn(Mix) -> Party, enter: Verb, leave: Verb) -> Vec<Step> {
        let key = self.second.unwrap_or(0) * self.site.zones() + fastrand::u32(..self.site.zones());
        let (first, second) = (winch(self), winch(self));
        let mut steps = vec![
            keyed(0, first, enter, key),
            keyed(between(0..5), second, enter, key),
            keyed(between(0..40), second, leave, key),
            keyed(between(0..40), first, leave, key),
            keyed(between(20..100), second, leave, key),
        ];
        steps[3].dispatch.deadline = LONGEST_DEADLINE;
        steps[4].dispatch.deadline = LONGEST_DEADLINE;
        steps
    }

    /// What a client does next.
    pub(crate) fn script(self) -> Vec<Step> {
        let (to, winch, key) = (self.actor(), self.winch(), fastrand::u32(..));
        let at_winch = |wait, verb| keyed(wait, winch, verb, key);
        let at_any_winch = |wait, verb| keyed(wait, self.winch(), verb, key);
        let working = |verb, amount| {
            vec![any(0, Dispatch::one(to, verb, priority(), deadline()).with(|order| order.amount = amount))]
        };
        let roamer = self.roamer();
        match die(..131) {
            122..127 => self.shift(),
            127..130 => {
                let which = fastrand::i32(0..4);
                vec![any(
                    0,
                    Dispatch::one(winch, Verb::Arm, priority(), 200).with(|order| order.amount = which),
                )]
            }
            130 => vec![at_winch(0, Verb::Watch), at_winch(between(50..150), Verb::Calm)],
            0..15 => {
                let sender = die(..SENDERS);
                let count = pick(&[1, 2, 3, 4, 6, 20]);
                (0..count).map(|_| Step { wait: pick(&[0, 0, 1]), sender, dispatch: self.note(to) }).collect()
            }
            15..30 => vec![any(0, self.transfer())],
            30..47 => working(Verb::Relay, 0),
            47..62 => self.lift(),
            62..69 => self.stop(),
            69 => self.zone_stop(),
            70..72 => working(Verb::Dawdle, pick(&[500, 500, 3_000, 3_000, 30_000])),
            72..74 => working(Verb::Fail, fastrand::i32(0..2)),
            74..77 => vec![at_winch(0, Verb::Pulse), at_winch(between(0..35), Verb::Pulse)],
            77..80 => vec![at_winch(0, Verb::Timed)],
            80..83 => vec![at_winch(0, Verb::Cycle), at_winch(between(0..300), Verb::Tick)],
            83..85 => vec![at_winch(0, Verb::Ping), at_winch(between(50..150), Verb::Pong)],
            85..89 => self.contest(Mix::winch, Verb::Enter, Verb::Leave),
            89..93 => vec![
                at_any_winch(0, Verb::Clear),
                at_any_winch(pick(&[between(0..50), between(130..170)]), Verb::Cross),
                at_any_winch(0, Verb::Cross),
            ],
            93..97 => vec![at_any_winch(0, Verb::Tandem), at_any_winch(between(0..80), Verb::Tandem)],
            97..99 => vec![keyed(0, roamer, Verb::Roam, 0)],
            99..101 => self.yard_call(),
            101..104 => self.contest(Mix::roamer, Verb::Dock, Verb::Undock),
            104..106 => vec![keyed(0, roamer, Verb::Berth, key)],
            106..108 => vec![
                keyed(0, roamer, Verb::Permit, key),
                keyed(pick(&[between(0..100), between(135..165)]), roamer, Verb::Berth, key),
            ],
            108 if die(..4) == 0 => self.spray(),
            108 => vec![any(0, self.outsized())],
            109..111 => working(Verb::Ask, deadline() as i32),
            111..113 => working(Verb::Spawn, deadline() as i32),
            113..116 => self.convoy(),
            116 if fastrand::bool() => self.wide_race(),
            117 if die(..3) > 0 => self.muster(),
            116..119 => working(Verb::Echo, deadline() as i32),
            _ => vec![
                at_winch(0, Verb::Pass),
                keyed(between(0..80), Party::Vault(self.number()), Verb::Open, key),
            ],
        }
    }
}

fn any(wait: i64, dispatch: Dispatch) -> Step {
    Step { wait, sender: die(..SENDERS), dispatch }
}

fn keyed(wait: i64, to: Party, verb: Verb, key: u32) -> Step {
    any(wait, Dispatch::one(to, verb, Priority::Control, between(60..400)).with(|order| order.key = key))
}
