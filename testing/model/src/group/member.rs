//! The rules of a shard that holds members of the group.

use super::{Decision, Group, HOMES, Message, Rule, log::Log};
use crate::{Stop, require};

/// `early` is for the checker: the member before this one, or another turn of its actor, has run since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub(super) enum Member {
    #[default]
    Waiting,
    Provisional {
        round: u8,
        early: bool,
    },
    Counted {
        early: bool,
    },
    Missed,
}

#[derive(Clone, Default, Hash)]
pub(super) struct MemberShard {
    /// By place in the group. Other shards' members stay `Waiting`.
    pub(super) log: Log<[Member; 3]>,
    /// The highest round that this leader has heard of.
    round: u8,
    /// In an ordered group, the members up to this one may run in that round.
    cleared: usize,
}

fn members_of(shard: usize) -> impl Iterator<Item = usize> {
    (0..HOMES.len()).filter(move |&member| HOMES[member] == shard)
}

impl MemberShard {
    pub(super) fn run(&mut self, model: &Group, member: usize) -> Result<(), Stop> {
        require(!model.ordered || member <= self.cleared)?;
        self.settle_waiting(member, Member::Provisional { round: self.round, early: false })
    }

    /// The record of the other turn replaces the provisional one, so that no state has it outdated.
    pub(super) fn redo(&mut self, model: &Group, member: usize) -> Result<(), Stop> {
        require(!model.ordered || !model.keeps(Rule::OrderedMembersAreNotRedone))?;
        let mut members = *self.log.latest();
        let Member::Provisional { round, .. } = members[member] else { return Err(Stop::Disabled) };
        if !model.keeps(Rule::RedoSharesTheRecord) {
            members[member] = Member::Provisional { round, early: true };
            self.log.append(members);
        }
        members[member] = Member::Provisional { round, early: false };
        self.log.append(members);
        Ok(())
    }

    /// Its deadline has come, or it was refused, or its handler failed.
    pub(super) fn give_up(&mut self, member: usize) -> Result<(), Stop> {
        self.settle_waiting(member, Member::Missed)
    }

    /// What the shard says, again and again, in its present state.
    pub(super) fn messages(&self, model: &Group, shard: usize) -> Vec<Message> {
        let members =
            if model.keeps(Rule::VotesWaitForCommit) { &self.log.committed } else { self.log.latest() };
        let round_of = |member: usize| match members[member] {
            Member::Provisional { round, .. } => Some(round),
            _ => None,
        };
        let mut messages = Vec::new();
        for member in members_of(shard) {
            if let Some(round) = round_of(member) {
                let yes = members_of(shard).filter(|&other| round_of(other) == Some(round)).count();
                messages.push(Message::Vote { shard, round, yes });
                let has_next = model.ordered && member + 1 < HOMES.len();
                messages.extend(has_next.then_some(Message::Go { member: member + 1, round }));
            }
            messages.extend((members[member] == Member::Missed).then_some(Message::No));
        }
        messages
    }

    pub(super) fn on_go(&mut self, model: &Group, member: usize, round: u8) {
        if round > self.round {
            self.enter_round(model, HOMES[member], round);
        }
        if round == self.round || !model.keeps(Rule::GoHoldsForOneRound) {
            self.cleared = self.cleared.max(member);
        }
    }

    /// Gives a message only if a broken rule sends it early.
    pub(super) fn on_verdict(&mut self, model: &Group, shard: usize, decision: Decision) -> Option<Message> {
        match decision {
            Decision::Retry(round) if round > self.round || !model.keeps(Rule::OldRetriesAreIgnored) => {
                self.enter_round(model, shard, round);
            }
            Decision::Retry(_) => {}
            Decision::Abort => self.change(shard, |member| match member {
                Member::Counted { .. } => member,
                _ => Member::Missed,
            }),
            Decision::Commit => {
                self.change(shard, |member| match member {
                    Member::Provisional { early, .. } => Member::Counted { early },
                    _ => member,
                });
                let applied = Message::Applied { shard };
                if !model.keeps(Rule::AppliedWaitsForCommit) {
                    return Some(applied);
                }
                self.log.send_after_commit(applied);
            }
        }
        None
    }

    pub(super) fn take_over(&mut self, kept: usize) {
        self.log.take_over(kept);
        let rounds = self.log.committed.iter().map(|member| match member {
            Member::Provisional { round, .. } => *round,
            _ => 0,
        });
        (self.round, self.cleared) = (rounds.max().unwrap_or(0), 0);
    }

    pub(super) fn mark_early(&mut self, member: usize) {
        for members in self.log.states_mut() {
            if let Member::Provisional { early, .. } | Member::Counted { early } = &mut members[member] {
                *early = true;
            }
        }
    }

    fn enter_round(&mut self, model: &Group, shard: usize, new: u8) {
        (self.round, self.cleared) = (new, 0);
        self.change(shard, |member| match member {
            Member::Provisional { round, .. } if round < new || !model.keeps(Rule::OldRetriesAreIgnored) => {
                Member::Waiting
            }
            _ => member,
        });
    }

    fn settle_waiting(&mut self, member: usize, next: Member) -> Result<(), Stop> {
        let mut members = *self.log.latest();
        require(std::mem::replace(&mut members[member], next) == Member::Waiting)?;
        self.log.append(members);
        Ok(())
    }

    fn change(&mut self, shard: usize, change: impl Fn(Member) -> Member) {
        let mut members = *self.log.latest();
        members_of(shard).for_each(|member| members[member] = change(members[member]));
        self.log.append(members);
    }
}
