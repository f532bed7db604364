//! The rules of the shard that decides the group.

use super::{Decision, Group, HOMES, Message, Rule, SHARDS, log::Log};
use crate::{Stop, require};

#[derive(Clone, Default, Hash)]
pub(super) struct Decider {
    /// `None` is round 0, whether the group is new or forgotten.
    pub(super) log: Log<Option<Decision>>,
    /// Each shard's yes votes in this round, as far as this leader has heard.
    yes: [usize; SHARDS],
    applied: [bool; SHARDS],
}

impl Decider {
    pub(super) fn on_yes(&mut self, model: &Group, shard: usize, round: u8, yes: usize, late: bool) {
        let Some(open) = self.open_round() else { return };
        if late || round > open {
            return self.abort(model);
        }
        if round == open || !model.keeps(Rule::RetryVoidsVotes) {
            self.yes[shard] = self.yes[shard].max(yes);
        }
        if self.yes.iter().sum::<usize>() == HOMES.len() {
            self.decide(Some(Decision::Commit));
        }
    }

    pub(super) fn abort(&mut self, model: &Group) {
        if self.open_round().is_some() || !model.keeps(Rule::VerdictsAreFinal) {
            self.decide(Some(Decision::Abort));
        }
    }

    /// Voting has stalled, or a member has asked to give way.
    pub(super) fn retry(&mut self, model: &Group) -> Result<(), Stop> {
        let round = self.open_round().filter(|&round| round < model.retries).ok_or(Stop::Disabled)?;
        self.decide(Some(Decision::Retry(round + 1)));
        Ok(())
    }

    pub(super) fn on_applied(&mut self, shard: usize) {
        self.applied[shard] |= *self.log.latest() == Some(Decision::Commit);
    }

    pub(super) fn forget(&mut self, model: &Group, late: bool) -> Result<(), Stop> {
        let decision = self.log.latest().ok_or(Stop::Disabled)?;
        require(late || !model.keeps(Rule::DecisionIsKeptUntilLate))?;
        let awaited = decision == Decision::Commit && self.applied.contains(&false);
        require(!awaited || !model.keeps(Rule::CommitIsKeptUntilApplied))?;
        self.decide(None);
        Ok(())
    }

    /// What it tells members, again and again.
    pub(super) fn verdict(&self, model: &Group) -> Option<Message> {
        let decision =
            if model.keeps(Rule::VerdictsWaitForCommit) { self.log.committed } else { *self.log.latest() };
        decision.map(Message::Verdict)
    }

    pub(super) fn take_over(&mut self, kept: usize) {
        self.log.take_over(kept);
        (self.yes, self.applied) = Default::default();
    }

    fn open_round(&self) -> Option<u8> {
        match *self.log.latest() {
            None => Some(0),
            Some(Decision::Retry(round)) => Some(round),
            Some(Decision::Commit | Decision::Abort) => None,
        }
    }

    fn decide(&mut self, decision: Option<Decision>) {
        self.log.append(decision);
        (self.yes, self.applied) = Default::default();
    }
}
