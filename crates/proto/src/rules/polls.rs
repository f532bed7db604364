//! What one leader asks other shards while a rule across actors comes or goes.
//!
//! The only answer is yes, and a shard that cannot give it is asked again. An answer leaves only once an entry
//! made after the question is committed, so no deposed leader gives one. It names the asker's [`Round`], in which
//! the asker's file cannot change. So a shard that promises to report has that in its log, and drops it only on a
//! later word from each keeper, which asks all shards afresh before it trusts the rule again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::RuleId;
use crate::{ShardId, Span, Term};

/// A shard that will not answer for minutes is asked all that time, so only so many are asked at once.
const ASKED_AT_ONCE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Question {
    /// From a keeper: will you report every turn that matches this rule?
    WillReport(RuleId),
    /// To a keeper: have you stopped keeping it?
    IsOver(RuleId),
    /// To a keeper: is every key of this interlock open?
    IsOpen(RuleId),
    /// To a keeper of a rule that this one replaces: when was a permit last revoked under those?
    WhenRevoked(RuleId),
}

/// A term, and how many layouts its leader has taken up since that began.
pub(crate) type Round = (Term, u32);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Poll {
    Ask(Question, Round),
    /// With the least age of the revocation that was asked for, if there was one.
    Yes(Question, Round, Option<Span>),
}

/// For each question of one round, the shards that have yet to answer.
#[derive(Debug, Default)]
pub(crate) struct Polls(BTreeMap<Question, BTreeSet<ShardId>>);

impl Polls {
    /// Gives those to ask now, which are none once all have answered.
    pub(crate) fn pending(
        &mut self,
        question: Question,
        shards: impl FnOnce() -> BTreeSet<ShardId>,
    ) -> Vec<ShardId> {
        self.0.entry(question).or_insert_with(shards).iter().take(ASKED_AT_ONCE).copied().collect()
    }

    pub(crate) fn is_answered(&self, question: Question) -> bool {
        self.0.get(&question).is_some_and(BTreeSet::is_empty)
    }

    pub(crate) fn awaits(&self, question: Question, shard: ShardId) -> bool {
        self.0.get(&question).is_some_and(|pending| pending.contains(&shard))
    }

    /// Gives a shard to ask in place of the one that answered.
    pub(crate) fn hear_yes(&mut self, question: Question, from: ShardId) -> Option<ShardId> {
        let pending = self.0.get_mut(&question)?;
        pending.remove(&from).then(|| pending.iter().nth(ASKED_AT_ONCE - 1).copied())?
    }
}
