//! One group of three members on two shards, and its decider.
//!
//! This restates `leader/members.rs`, `redo.rs` and `decider.rs` of the protocol crate, whose state cannot be
//! copied; a change to their rules must be made here too. Each shard is a log whose uncommitted end a
//! takeover may lose, along with all that its leader held in memory. A message, once sent, may arrive at
//! any time and any number of times. Other groups appear only as the reason to give way, and clocks only as
//! the moment after which no vote is in time.
//!
//! Checked in every state:
//! - if one member's turn counts, no member has missed, and each ran after all that must precede it;
//! - if the faults end there, all members count or all miss, and the decider forgets the group.

mod decider;
mod log;
mod member;

use std::collections::BTreeSet;

use self::{
    decider::Decider,
    member::{Member, MemberShard},
};
use crate::{
    Choices, Model, Stop, ensure, require,
    search::{if_possible, spend},
};

/// The shard of each member.
const HOMES: [usize; 3] = [0, 1, 0];
const SHARDS: usize = 2;

/// What the protocol relies on. Dropping any one must give a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Rule {
    VotesWaitForCommit,
    VerdictsWaitForCommit,
    AppliedWaitsForCommit,
    VerdictsAreFinal,
    RetryVoidsVotes,
    OldRetriesAreIgnored,
    GoHoldsForOneRound,
    CommitIsKeptUntilApplied,
    DecisionIsKeptUntilLate,
    RedoSharesTheRecord,
    OrderedMembersAreNotRedone,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug, clap::Args)]
#[group(skip)]
pub struct Group {
    #[arg(long)]
    ordered: bool,
    /// Rounds after the first
    #[arg(long, default_value_t = 0)]
    retries: u8,
    #[arg(long, default_value_t = 0)]
    takeovers: u8,
    /// Break this rule
    #[arg(long)]
    without: Option<Rule>,
}

impl Group {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Message {
    Vote {
        shard: usize,
        round: u8,
        yes: usize,
    },
    No,
    Go {
        member: usize,
        round: u8,
    },
    /// Any shard may get it.
    Verdict(Decision),
    Applied {
        shard: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Decision {
    /// Opens this round.
    Retry(u8),
    Commit,
    Abort,
}

#[derive(Clone, Default, Hash)]
pub struct World {
    shards: [MemberShard; SHARDS],
    decider: Decider,
    sent: BTreeSet<Message>,
    /// No vote is in time any more.
    late: bool,
    takeovers: u8,
}

impl Model for Group {
    type State = World;

    fn start(&self) -> World {
        World::default()
    }

    fn step(&self, world: &mut World, choices: &mut Choices) -> Result<(), Stop> {
        match choices.pick(3) {
            0 => self.deliver_any(world, choices)?,
            1 => self.step_shard(world, choices)?,
            _ => self.step_decider(world, choices)?,
        }
        require(world.decider.log.is_within_bounds())?;
        require(world.shards.iter().all(|shard| shard.log.is_within_bounds()))?;
        world.check()
    }

    fn finish(&self, world: &mut World, choices: &mut Choices) -> Result<(), Stop> {
        choices.note(format_args!("the faults end"));
        world.late = true;
        world.sent.clear();
        for _ in 0..4 {
            for (member, home) in HOMES.into_iter().enumerate() {
                if_possible(world.shards[home].give_up(member))?;
            }
            for (number, shard) in world.shards.iter_mut().enumerate() {
                world.sent.extend(std::iter::from_fn(|| shard.log.commit()).flatten());
                world.sent.extend(shard.messages(self, number));
            }
            while world.decider.log.commit().is_some() {}
            world.sent.extend(world.decider.verdict(self));
            for message in std::mem::take(&mut world.sent) {
                (0..SHARDS).for_each(|shard| self.deliver(world, message, shard));
            }
            world.check()?;
        }
        let settled = |member| matches!(member, Member::Counted { .. } | Member::Missed);
        ensure(world.members().into_iter().all(settled), "a member waits for ever")?;
        if_possible(world.decider.forget(self, true))?;
        ensure(world.decider.log.latest().is_none(), "the decider never forgets")
    }
}

impl Group {
    fn deliver_any(&self, world: &mut World, choices: &mut Choices) -> Result<(), Stop> {
        require(!world.sent.is_empty())?;
        let message = *world.sent.iter().nth(choices.pick(world.sent.len())).expect("within the set");
        let shard = if let Message::Verdict(_) = message { choices.pick(SHARDS) } else { 0 };
        choices.note(format_args!("{message:?} arrives (if a verdict, at shard {shard})"));
        self.deliver(world, message, shard);
        Ok(())
    }

    fn deliver(&self, world: &mut World, message: Message, verdict_to: usize) {
        match message {
            Message::Vote { shard, round, yes } => world.decider.on_yes(self, shard, round, yes, world.late),
            Message::No => world.decider.abort(self),
            Message::Applied { shard } => world.decider.on_applied(shard),
            Message::Go { member, round } => world.shards[HOMES[member]].on_go(self, member, round),
            Message::Verdict(decision) => {
                world.sent.extend(world.shards[verdict_to].on_verdict(self, verdict_to, decision));
            }
        }
    }

    fn step_shard(&self, world: &mut World, choices: &mut Choices) -> Result<(), Stop> {
        let member = choices.pick(HOMES.len());
        let number = HOMES[member];
        let shard = &mut world.shards[number];
        if choices.rarely(8) {
            if choices.either() {
                choices.note(format_args!("member {member} gives up"));
                return shard.give_up(member);
            }
            spend(&mut world.takeovers, self.takeovers)?;
            let kept = choices.pick(shard.log.in_flight() + 1);
            choices
                .note(format_args!("shard {number} is taken over, with {kept} of its uncommitted records"));
            shard.take_over(kept);
        } else if choices.either() {
            choices.note(format_args!("shard {number} commits a record"));
            world.sent.extend(shard.log.commit().ok_or(Stop::Disabled)?);
        } else {
            if matches!(shard.log.latest()[member], Member::Provisional { .. }) {
                choices.note(format_args!("another turn goes ahead of member {member}, which runs again"));
                shard.redo(self, member)?;
            } else {
                choices.note(format_args!("member {member} runs"));
                shard.run(self, member)?;
            }
            if let Some(&next) = HOMES.get(member + 1).filter(|_| self.ordered) {
                world.shards[next].mark_early(member + 1);
            }
        }
        world.sent.extend(world.shards[number].messages(self, number));
        Ok(())
    }

    fn step_decider(&self, world: &mut World, choices: &mut Choices) -> Result<(), Stop> {
        let decider = &mut world.decider;
        if !choices.rarely(3) {
            choices.note(format_args!("the decider commits a record"));
            decider.log.commit().ok_or(Stop::Disabled)?;
        } else if choices.either() {
            choices.note(format_args!("the decider opens a round"));
            decider.retry(self)?;
        } else if choices.either() {
            choices.note(format_args!("the decider forgets"));
            decider.forget(self, world.late)?;
        } else if choices.either() {
            spend(&mut world.takeovers, self.takeovers)?;
            let kept = choices.pick(decider.log.in_flight() + 1);
            choices.note(format_args!("the decider is taken over, with {kept} of its uncommitted records"));
            decider.take_over(kept);
        } else if choices.either() {
            choices.note(format_args!("the decider's patience ends"));
            decider.abort(self);
        } else {
            choices.note(format_args!("the time for votes ends"));
            world.late = true;
        }
        world.sent.extend(world.decider.verdict(self));
        Ok(())
    }
}

impl World {
    fn members(&self) -> [Member; 3] {
        std::array::from_fn(|member| self.shards[HOMES[member]].log.committed[member])
    }

    fn check(&self) -> Result<(), Stop> {
        let members = self.members();
        ensure(!members.contains(&Member::Counted { early: true }), "members ran out of order")?;
        let torn = members.contains(&Member::Counted { early: false }) && members.contains(&Member::Missed);
        ensure(!torn, "the group is torn")
    }
}
