//! A *learner* copies the log before it is given a seat, so that the members go on counting meanwhile.
//!
//! Only its leader knows of it, and nothing about it is logged. Once it is seated it is a newcomer like any other: it
//! is welcomed, recovers and catches up. That takes a few round trips, since it keeps its log.
//!
//! # Why it is safe
//!
//! A learner counts for nothing. It answers no campaign or probe, its acknowledgements only say what to send it next, and
//! its term deposes nobody.
//!
//! It takes only committed entries, so it need not know whether its leader has been deposed. Its disk is thus one that
//! a former member could have: a log, and seats that leave it out. Elections and startup checks already allow for any
//! number of those, however old. No commit rests on it, so one that is of another history cannot even object.
//!
//! Its disk says that it has only learned, until it has caught up in its seat. A disk that was emptied, damaged or copied
//! does not. So a newcomer that restarts is not taken for one that had served and lost its data.

use super::{Effect, Message, Office, Progress, Replica, Unsynced};
use crate::Role;
use tidegate_base::{Entry, NodeId, Position, Term};

impl Replica {
    /// The node that this leader sends its log to, beside its followers.
    pub fn learner(&self) -> Option<NodeId> {
        self.learner.map(|(node, _)| node)
    }

    /// A leader takes a node that is no member as its learner, or drops the one that it has.
    pub fn set_learner(&mut self, node: Option<NodeId>) {
        let node = node.filter(|node| self.role() == Role::Leader && !self.members().contains(node));
        self.learner = node.map(|node| (node, Progress { sent: self.committed, ..Progress::default() }));
    }

    pub fn is_learning(&self) -> bool {
        matches!(self.office, Office::Learner { .. })
    }

    /// A learner forgets a leader that has fallen silent.
    pub fn stop_learning(&mut self) {
        if self.is_learning() {
            self.office = Office::Follower { leader: None, matched: self.committed };
        }
    }

    /// The term of the leader that it follows. A learner's own term may be higher.
    pub fn leaders_term(&self) -> Term {
        if let Office::Learner { term, .. } = self.office { term } else { self.term }
    }

    /// Whether a message that was made under the present seats is between a leader and its learner.
    pub(super) fn concerns_learner(&self, from: NodeId, message: &Message) -> bool {
        match message {
            Message::Append { .. } => !self.members().contains(&self.me) && self.rank(from).is_some(),
            Message::Ack { .. } => self.learner() == Some(from),
            _ => false,
        }
    }

    pub(super) fn handle_for_learner(&mut self, from: NodeId, message: &Message) -> Effect {
        match (message, &mut self.learner) {
            (&Message::Append { term, previous, ref entries, committed, tip }, _)
                if previous.index + entries.len() as u64 <= committed =>
            {
                return self.learn(from, previous, entries, Position { term, index: tip });
            }
            (&Message::Ack { term, matched, synced, gap }, Some((_, progress))) if term == self.term => {
                let matched = matched.min(self.committed);
                *progress = Progress {
                    sent: if gap { matched } else { progress.sent.max(matched) },
                    matched,
                    synced,
                };
            }
            _ => {}
        }
        Effect::None
    }

    fn learn(&mut self, leader: NodeId, previous: Position, entries: &[Entry], tip: Position) -> Effect {
        if self.is_learning() && tip.term < self.leaders_term() {
            return Effect::None;
        }
        let office = Office::Learner { leader, term: tip.term };
        if self.contradicts_commit(previous, entries, (self.office != office).then_some(tip)) {
            self.set_log_aside();
        }
        self.raise_term(tip.term);
        self.office = office;
        if !std::mem::replace(&mut self.past.has_only_learned, true) {
            self.write_meta(Unsynced::Index(0), self.term.epoch());
        }
        if !self.merge(previous, entries) {
            return Effect::Gap;
        }
        self.committed = self.committed.max(previous.index + entries.len() as u64);
        self.prove_history();
        Effect::None
    }
}
