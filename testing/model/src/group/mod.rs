//! The real [`Participant`](tidegate_proto::groups::Participant) and
//! [`Coordinator`](tidegate_proto::groups::Coordinator), on two shards with members and one that decides.
//!
//! Each shard is a log whose uncommitted end a takeover may lose, along with all that its leader held in memory. A
//! deposed leader may go on hearing, running and speaking, but commits nothing. A word may arrive at any time or never,
//! and some arrive twice. Time stands still, apart from a few jumps to the next alarm.
//!
//! Checked in every state, besides the components' own invariants:
//! - if one member's turn counts, no member has failed, and each ran after all that must precede it;
//! - if a wide and a narrow group both count, they have the same order at both actors;
//! - no turn may go ahead of a wide group's in an era that its commit has begun;
//! - no member of a group that was called accepted is refused;
//! - if the faults end there, all members count or all fail, and every shard forgets the groups;
//! - if there were none, only a narrow group beside a wide one needs a second round, and every accepted group counts.

mod cast;
mod leader;

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use tidegate_proto::{
    Moment, Reason, ShardId, Span, Term, UpperTime,
    groups::{Committed, Decision, Fact, Present, Said, Status, Verdict, Word},
};

use self::{
    cast::{CAST, DEADLINE, GROUPS, RELEASE, SHARDS},
    leader::{Effects, Leader, Member},
};
use crate::{Choices, Model, Stop, ensure, require, search::spend};

/// Entries that a leader may have in flight.
const UNCOMMITTED_MAX: usize = 3;
/// Far more than a group needs to end, once the faults have.
const FINISHING_STEPS_MAX: usize = 400;

/// What the components rely on their leader to hold back until its entry is committed. Their own rules are broken by
/// `mutants.toml`.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Rule {
    BookingsWaitForCommit,
    AcceptanceWaitsForCommit,
    VotesWaitForCommit,
    VerdictsWaitForCommit,
    AppliedWaitsForCommit,
}

impl Rule {
    fn behind(committed: &Committed) -> Self {
        match committed {
            Committed::Vouch(said) => Self::behind(&Committed::Say(said.clone())),
            Committed::Fact(_, Fact::Admitted { .. }) => Self::BookingsWaitForCommit,
            Committed::Fact(_, Fact::Accepted) => Self::AcceptanceWaitsForCommit,
            Committed::Fact(_, Fact::Ran { .. }) | Committed::Say(Said { word: Word::Vote(_), .. }) => {
                Self::VotesWaitForCommit
            }
            Committed::Say(Said { word: Word::Call(_), .. }) => Self::VerdictsWaitForCommit,
            Committed::Say(Said {
                word: Word::Applied { .. } | Word::Forsaken(_) | Word::Void(_), ..
            }) => Self::AppliedWaitsForCommit,
        }
    }
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug, clap::Args)]
#[group(skip)]
pub struct Group {
    #[arg(long)]
    ordered: bool,
    /// The group has a release, so it must be booked
    #[arg(long)]
    held: bool,
    /// It has a third member, on the shard of the first
    #[arg(long)]
    third: bool,
    /// A second group wants two of its actors
    #[arg(long)]
    rival: bool,
    /// How many of the groups are wide. A narrow one may go ahead of a wide one's turns
    #[arg(long, default_value_t = 0)]
    wide: u8,
    /// Eras that other wide groups end
    #[arg(long, default_value_t = 0)]
    eras: u8,
    /// One of the wide group's shards does not allow that
    #[arg(long)]
    heavy: bool,
    /// How often the estimates of a hop change, to or from so long that no group can be promised
    #[arg(long, default_value_t = 0)]
    spells: u8,
    /// How often a shard gives way to a message, which costs a round
    #[arg(long, default_value_t = 0)]
    retries: u8,
    #[arg(long, default_value_t = 0)]
    takeovers: u8,
    /// The last leader that was deposed runs on
    #[arg(long)]
    ghosts: bool,
    /// Jumps of time: to the next alarm, or past the deadline
    #[arg(long, default_value_t = 0)]
    alarms: u8,
    /// Words that arrive once more
    #[arg(long, default_value_t = 0)]
    duplicates: u8,
    /// Members that fail
    #[arg(long, default_value_t = 0)]
    failures: u8,
    /// Break this rule
    #[arg(long)]
    without: Option<Rule>,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Spent {
    retries: u8,
    takeovers: u8,
    alarms: u8,
    failures: u8,
}

#[derive(Clone, Hash)]
pub struct World {
    /// By shard, and then the ghost, if there is one.
    leaders: Vec<Leader>,
    ghost_of: usize,
    /// Each with its sender's era, in the order of their hashes.
    sent: Vec<(Said, u64)>,
    now: Span,
    accepted: [bool; GROUPS],
    faults: Spent,
    duplicates: u8,
    spells: u8,
    eras: u8,
}

impl Model for Group {
    type State = World;

    fn start(&self) -> World {
        let leaders = (0..SHARDS as u32).map(|shard| Leader::new(ShardId(shard), Term(1))).collect();
        let (ghost_of, sent, now, accepted, faults, duplicates, spells, eras) = Default::default();
        World { leaders, ghost_of, sent, now, accepted, faults, duplicates, spells, eras }
    }

    fn step(&self, world: &mut World, choices: &mut Choices) -> Result<(), Stop> {
        if choices.rarely(12) {
            self.upset(world, choices)?;
        } else if choices.either() {
            self.deliver(world, choices)?;
        } else {
            self.progress(world, choices)?;
        }
        require(world.leaders[..SHARDS].iter().all(|leader| leader.in_flight() <= UNCOMMITTED_MAX))?;
        self.check(world)
    }

    fn finish(&self, world: &mut World, choices: &mut Choices) -> Result<(), Stop> {
        choices.note(format_args!("the faults end"));
        let is_calm = world.faults == Spent::default();
        world.leaders.truncate(SHARDS);
        world.sent.retain(|_| is_calm);
        for _ in 0..FINISHING_STEPS_MAX {
            if !self.do_all(world) {
                let next =
                    world.leaders.iter().map(Leader::next_alarm).fold(world.deadline(), UpperTime::min);
                if next == UpperTime::NEVER {
                    break;
                }
                self.pass_time(world, next - UpperTime(0));
            }
            self.check(world)?;
            let judged = if self.wide == 1 { 1 } else { GROUPS };
            let mut decisions =
                world.leaders.iter().flat_map(|it| &it.latest().decisions[..judged]).flatten();
            ensure(!is_calm || decisions.all(|it| it.round == 0), "a round was lost with no fault")?;
        }
        for member in self.members() {
            let ended = world.member(member);
            ensure(
                matches!(ended, Member::Counted { .. } | Member::Missed | Member::Refused),
                "a member waits for ever",
            )?;
            ensure(!is_calm || ended != Member::Missed, "a group was missed with no fault")?;
        }
        let is_forgotten = |it: &Leader| it.is_idle() && it.committed.decisions.iter().all(Option::is_none);
        ensure(world.leaders.iter().all(is_forgotten), "a group is never forgotten")
    }
}

impl Group {
    /// Gives one leader an input. False if that is not possible.
    fn act(
        &self,
        world: &mut World,
        leader: usize,
        input: impl FnOnce(&mut Leader, &Present, &mut Effects) -> bool,
    ) -> bool {
        self.act_pressed(world, leader, false, input)
    }

    fn act_pressed(
        &self,
        world: &mut World,
        leader: usize,
        is_pressed: bool,
        input: impl FnOnce(&mut Leader, &Present, &mut Effects) -> bool,
    ) -> bool {
        let (at, mut effects) = (world.present(leader), Effects::default());
        if !input(&mut world.leaders[leader], &at, &mut effects) {
            return false;
        }
        world.leaders[leader].work(self, &at, is_pressed, &mut effects);
        (0..GROUPS).for_each(|group| world.accepted[group] |= effects.accepted[group]);
        world.sent.extend(effects.said.into_iter().map(|said| (said, world.leaders[leader].era)));
        world
            .sent
            .sort_by_cached_key(|(said, era)| (FixedState::default().hash_one((said.to, &said.word)), *era));
        world.sent.dedup_by(|(a, _), (b, _)| (a.to, &a.word) == (b.to, &b.word));
        true
    }

    fn hear(&self, world: &mut World, leader: usize, word: Word, era: u64) {
        world.leaders[leader].era = world.leaders[leader].era.max(era);
        self.act(world, leader, |leader, at, _| {
            leader.hear(word, at);
            true
        });
    }

    fn admit(&self, world: &mut World, member: usize) -> bool {
        self.act(world, CAST[member].shard, |leader, at, _| {
            let is_absent = leader.latest().members[member] == Member::Absent;
            is_absent.then(|| leader.admit(self, member, at)).is_some()
        })
    }

    fn run(&self, world: &mut World, leader: usize, member: usize) -> bool {
        let ran = self.act(world, leader, |leader, at, _| leader.run(self, member, at));
        if let Some(next) = self.next(member).filter(|_| ran && leader < SHARDS) {
            world.leaders[CAST[next].shard].mark_early(next);
        }
        ran
    }

    fn pass_time(&self, world: &mut World, until: Span) {
        world.now = until;
        (0..world.leaders.len()).for_each(|leader| _ = self.act(world, leader, |_, _, _| true));
    }

    /// The shard's leader, or its ghost.
    fn either_leader(&self, world: &World, shard: usize, choices: &mut Choices) -> usize {
        let is_ghost = world.leaders.len() > SHARDS && world.ghost_of == shard && choices.either();
        if is_ghost { SHARDS } else { shard }
    }

    fn deliver(&self, world: &mut World, choices: &mut Choices) -> Result<(), Stop> {
        require(!world.sent.is_empty())?;
        let at = choices.pick(world.sent.len().min(u8::MAX.into()));
        let (Said { to, word, .. }, era) = match self.duplicates > 0 && choices.rarely(6) {
            true => spend(&mut world.duplicates, self.duplicates).map(|()| world.sent[at].clone())?,
            false => world.sent.remove(at),
        };
        let leader = self.either_leader(world, to.0 as usize, choices);
        choices.note(format_args!("leader {leader} hears {word:?}"));
        self.hear(world, leader, word, era);
        Ok(())
    }

    fn progress(&self, world: &mut World, choices: &mut Choices) -> Result<(), Stop> {
        if choices.either() {
            let shard = choices.pick(SHARDS);
            choices.note(format_args!("shard {shard} commits an entry"));
            return require(self.act(world, shard, |leader, at, effects| leader.commit(at, effects)));
        } else if world.spells < self.spells && choices.rarely(6) {
            choices.note(format_args!("the estimates change"));
            world.spells += 1;
            return Ok(());
        } else if world.eras < self.eras && choices.rarely(6) {
            let leader = choices.pick(world.leaders.len());
            choices.note(format_args!("leader {leader} hears of a new era"));
            world.eras += 1;
            world.leaders[leader].era += 1;
            self.act(world, leader, |_, _, _| true);
            return Ok(());
        } else if self.held && world.now < RELEASE && choices.rarely(8) {
            choices.note(format_args!("the release comes"));
            self.pass_time(world, RELEASE + Span::micros(10));
            return Ok(());
        }
        let member = self.members().nth(choices.pick(self.members().count())).expect("it was counted");
        if self.admit(world, member) {
            choices.note(format_args!("member {member} arrives"));
            return Ok(());
        }
        let leader = self.either_leader(world, CAST[member].shard, choices);
        choices.note(format_args!("leader {leader} runs member {member}"));
        require(self.run(world, leader, member))
    }

    fn upset(&self, world: &mut World, choices: &mut Choices) -> Result<(), Stop> {
        let shard = choices.pick(SHARDS);
        if choices.either() {
            spend(&mut world.faults.takeovers, self.takeovers)?;
            let kept = choices.pick(world.leaders[shard].in_flight() + 1);
            choices.note(format_args!("shard {shard} is taken over, with {kept} of its uncommitted entries"));
            let successor = world.leaders[shard].successor(self, kept, &world.present(shard));
            let deposed = std::mem::replace(&mut world.leaders[shard], successor);
            if self.ghosts {
                world.leaders.truncate(SHARDS);
                world.leaders.push(deposed);
                world.ghost_of = shard;
            }
            for leader in 0..SHARDS {
                world.leaders[leader].reroute(ShardId(shard as u32));
                self.act(world, leader, |_, _, _| true);
            }
        } else if choices.either() {
            spend(&mut world.faults.alarms, self.alarms)?;
            let next = if choices.rarely(8) {
                UpperTime(0) + world.now.max(DEADLINE) * 2
            } else {
                world.leaders[shard].next_alarm()
            };
            require(next != UpperTime::NEVER)?;
            choices.note(format_args!("time passes until {:?}", next - UpperTime(0)));
            self.pass_time(world, next - UpperTime(0));
        } else if choices.rarely(4) {
            spend(&mut world.faults.failures, self.failures)?;
            let member = self.members().nth(choices.pick(self.members().count())).expect("it was counted");
            choices.note(format_args!("member {member} fails"));
            let failed = Status::missed(Reason::HandlerFailed("".into()));
            require(self.act(world, shard, |leader, at, _| leader.end(member, &failed, at)))?;
        } else {
            spend(&mut world.faults.retries, self.retries)?;
            require(
                world.leaders[shard]
                    .latest()
                    .members
                    .iter()
                    .any(|it| matches!(it, Member::Provisional { .. })),
            )?;
            choices.note(format_args!("a message cannot wait for shard {shard}'s verdicts"));
            self.act_pressed(world, shard, true, |_, _, _| true);
        }
        Ok(())
    }

    /// Does all that takes no time, once. False if there was nothing.
    fn do_all(&self, world: &mut World) -> bool {
        let mut did = !world.sent.is_empty();
        for (Said { to, word, .. }, era) in std::mem::take(&mut world.sent) {
            self.hear(world, to.0 as usize, word, era);
        }
        for member in self.members() {
            did |= self.admit(world, member) | self.run(world, CAST[member].shard, member);
        }
        for shard in 0..SHARDS {
            did |= self.act(world, shard, |leader, at, effects| leader.commit(at, effects));
        }
        did
    }

    fn check(&self, world: &World) -> Result<(), Stop> {
        for group in 0..GROUPS {
            let has = |state| self.members_of(group).any(|member| world.member(member) == state);
            ensure(!has(Member::Counted { early: true }), "members ran out of order")?;
            let has_failed = has(Member::Missed) || has(Member::Refused);
            ensure(!(has(Member::Counted { early: false }) && has_failed), "the group is torn")?;
            let is_lost = has(Member::Refused) || has(Member::Absent);
            ensure(!(world.accepted[group] && is_lost), "an accepted group is refused or lost")?;
            if let Some(Decision { verdict: Verdict::WideCommit { era }, .. }) =
                world.leaders[2].committed.decisions[group]
            {
                let is_open = |it: usize| {
                    matches!(world.member(it), Member::Provisional { .. })
                        && world.leaders[CAST[it].shard].redoable_in[it] > Some(era)
                };
                ensure(!self.members_of(group).any(is_open), "what a commit has caused can go ahead of it")?;
            }
        }
        if self.wide > 0
            && self.rival
            && self.members().all(|it| matches!(world.member(it), Member::Counted { .. }))
        {
            let is_first = |member: usize| world.leaders[CAST[member].shard].committed.counted_first[member];
            ensure(is_first(3) == is_first(4), "two groups have different orders at two actors")?;
        }
        Ok(())
    }
}

impl World {
    fn present(&self, leader: usize) -> Present {
        let (now, tick) = (Moment::default() + self.now, Span::millis(10));
        Present {
            now,
            tick,
            drift_ppm: 0,
            is_strained: false,
            link_queue: tick * i64::from(self.spells % 2),
            era: self.leaders[leader].era,
            retry_after: tick,
        }
    }

    /// If it is still to come.
    fn deadline(&self) -> UpperTime {
        if self.now < DEADLINE { UpperTime(0) + DEADLINE } else { UpperTime::NEVER }
    }

    fn member(&self, member: usize) -> Member {
        self.leaders[CAST[member].shard].committed.members[member]
    }
}
