//! Fetches the answers that shards have kept for a client's questions with ids.
//!
//! Each shard has one inquiry at a time, for many questions. That is made of those that are open when it leaves, so a
//! question that has ended delays no other.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Finding, NoReply, Query, Reply};
use crate::{ActorId, Instant, KeptAnswer, Kind, SendId, ShardId};

/// In one inquiry. It is sent again for each part of its reply.
pub(super) const QUESTIONS_MAX: usize = 128;

/// A question with an id, as its sender knows it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Question {
    pub actor: ActorId,
    pub kind: Kind,
    pub id: SendId,
}

/// Its caller numbers the questions, and carries the inquiries.
#[derive(Debug, Default)]
pub struct Fetcher {
    /// Each with the time from which its answer is asked for.
    open: BTreeMap<u32, (Question, Instant)>,
    /// Those that are in no inquiry.
    waiting: BTreeMap<ShardId, BTreeSet<(Instant, u32)>>,
    /// Each shard's inquiry, and the questions in it.
    asked: BTreeMap<ShardId, (u64, Vec<u32>)>,
}

impl Fetcher {
    /// For a question that is known to be delivered.
    pub fn open(&mut self, number: u32, question: Question, from: Instant) {
        self.open.insert(number, (question, from));
        self.waiting.entry(question.actor.shard).or_default().insert((from, number));
    }

    /// For a question that has ended.
    pub fn close(&mut self, number: u32) {
        if let Some((question, from)) = self.open.remove(&number)
            && let Some(waiting) = self.waiting.get_mut(&question.actor.shard)
        {
            waiting.remove(&(from, number));
        }
    }

    /// Starts the inquiries that are due, which must be [current](super::Freshness::Current). `inquire` gives each one's
    /// number. Says when the next is due.
    pub fn advance(&mut self, now: Instant, mut inquire: impl FnMut(ShardId, Query) -> u64) -> Instant {
        let mut next = Instant::NEVER;
        self.waiting.retain(|_, waiting| !waiting.is_empty());
        for (&shard, waiting) in &mut self.waiting {
            match waiting.first() {
                _ if self.asked.contains_key(&shard) => {}
                Some(&(from, _)) if from > now => next = next.min(from),
                _ => {
                    let due = waiting.extract_if(..=(now, u32::MAX), |_| true).take(QUESTIONS_MAX);
                    let numbers = Vec::from_iter(due.map(|(_, number)| number));
                    let questions = numbers.iter().map(|number| self.open[number].0).collect();
                    self.asked.insert(shard, (inquire(shard, Query::Answers(questions)), numbers));
                }
            }
        }
        next
    }

    /// Gives the open questions that an inquiry's result ends, each with its answer if its turn gave one. The others are
    /// asked for again.
    pub fn handle(&mut self, inquiry: u64, result: Result<Reply, NoReply>) -> Vec<(u32, Option<KeptAnswer>)> {
        let Some((_, (_, numbers))) = self.asked.extract_if(.., |_, it| it.0 == inquiry).next() else {
            return Vec::new();
        };
        let answers = match result {
            Ok(Reply { finding: Finding::Answers(answers), .. }) => answers,
            Err(NoReply::Forbidden) => vec![None; numbers.len()],
            _ => Vec::new(),
        };
        let (mut answers, mut ended) = (answers.into_iter(), Vec::new());
        for number in numbers {
            match (answers.next(), self.open.remove(&number)) {
                (Some(answer), Some(_)) => ended.push((number, answer)),
                (None, Some((question, from))) => self.open(number, question, from),
                (_, None) => {}
            }
        }
        ended
    }
}
