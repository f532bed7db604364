//! What one leader asks other shards while a rule across actors comes or goes.
//!
//! The only answer is yes, and a shard that cannot give it is asked again. An answer leaves only once an entry
//! made after the question is committed, so no deposed leader gives one. It names the asker's term, in which the
//! asker's file cannot change. So a shard that promises to report has that in its log, and drops it only on a
//! later word from each owner, which asks all shards afresh before it trusts the rule again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Page, RuleId, Rules, Succession};
use tidegate_base::{ShardId, Term};

/// A shard that will not answer for minutes is asked all that time, so only so many are asked at once.
const ASKED_AT_ONCE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Question {
    /// From an owner: will you report every turn that matches this rule?
    WillReport(RuleId),
    /// To an owner: have you stopped keeping it?
    IsOver(RuleId),
    /// To an owner: is every key of this interlock open?
    IsOpen(RuleId),
    /// From an owner: will you report the turns that match this heir to its earlier version too?
    Follows(Succession),
    /// From an owner: does your page of this earlier version, if you have one, say just what its heir does?
    AddsNothing(RuleId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Poll {
    Ask(Question),
    Yes(Question, Term),
    /// From an owner that may have lost its page of this rule.
    WantsPage(RuleId),
    /// The answer, with the page if the owner is to take it up.
    Page(RuleId, Option<Box<Page>>),
}

impl Page {
    /// Whether it is of a shared interlock that has left the file, and that only its owners can end.
    pub fn outlives(&self, file: &Rules) -> bool {
        let rule = &self.rule;
        let has_left = !file.has(rule.id) && file.heir_of(rule).is_none();
        rule.is_shared() && rule.is_interlock() && has_left && !file.edit.forgets(rule)
    }
}

/// For each question of one leadership, the shards that have yet to answer.
#[derive(Debug, Default)]
pub struct Polls(BTreeMap<Question, BTreeSet<ShardId>>);

impl Polls {
    /// Gives those to ask now, which are none once all have answered.
    pub fn pending(
        &mut self,
        question: Question,
        shards: impl FnOnce() -> BTreeSet<ShardId>,
    ) -> Vec<ShardId> {
        self.0.entry(question).or_insert_with(shards).iter().take(ASKED_AT_ONCE).copied().collect()
    }

    pub fn is_answered(&self, question: Question) -> bool {
        self.0.get(&question).is_some_and(BTreeSet::is_empty)
    }

    /// Whether this shard has yet to answer, or the question has yet to be put.
    pub fn awaits(&self, question: Question, shard: ShardId) -> bool {
        self.0.get(&question).is_none_or(|pending| pending.contains(&shard))
    }

    /// Gives a shard to ask in place of the one that answered.
    pub fn hear_yes(&mut self, question: Question, from: ShardId) -> Option<ShardId> {
        let pending = self.0.get_mut(&question)?;
        pending.remove(&from).then(|| pending.iter().nth(ASKED_AT_ONCE - 1).copied())?
    }
}
