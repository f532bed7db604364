//! When a leader begins a copy to a [learner](crate::replication), when it is done, and when both give it up.
//!
//! A learner asks for all that it gets, through [`transfer`](super::transfer), so a copy yields to any queue. Members
//! that are only short of processor or link look absent too, and a copy would add to the shortage. So one begins at
//! once only while both ends have time for bulk, and only a few times in a row.

use super::Shard;
use crate::{Instant, NodeId, Span, host::Host};

/// A copy that has been wanted for this long begins whatever it costs.
const OVERDUE_AFTER: Span = Span::secs(10);
/// Each copy for an absent member takes [`OVERDUE_AFTER`] to pay off, and only so many may be owed.
const COPIES_OWED_MAX: i64 = 2;
/// Either end gives the other up after this much silence.
const SILENCE_MAX: Span = Span::secs(1);
/// A dropped learner keeps its copy for this long, since the next leader is likely to choose it again.
const KEPT_FOR: Span = Span::secs(3);

/// What a leader knows of its learner.
#[derive(Debug)]
struct Lesson {
    began: Instant,
    acknowledged_at: Instant,
    /// The commit that it is to sync, and when that was set.
    goal: (u64, Instant),
    goals_met: i64,
    is_in_step: bool,
}

#[derive(Debug)]
pub(super) struct Learning {
    lesson: Option<Lesson>,
    paid_at: Instant,
    /// The learners that fell silent or had no room, the latest last.
    failed: Vec<NodeId>,
    /// When this replica was last sent entries as a learner.
    taught_at: Instant,
}

impl Learning {
    pub(super) fn new() -> Self {
        Self { lesson: None, paid_at: Instant::LONG_AGO, failed: Vec::new(), taught_at: Instant::LONG_AGO }
    }

    pub(super) fn hear_leader(&mut self, now: Instant) {
        self.taught_at = now;
    }

    pub(super) fn hear_learner(&mut self, now: Instant) {
        self.lesson.iter_mut().for_each(|lesson| lesson.acknowledged_at = now);
    }

    pub(super) fn keeps_copy(&self, now: Instant) -> bool {
        now - self.taught_at < KEPT_FOR
    }

    /// Sorts the nodes that have failed after the others, so that each gets its turn.
    pub(super) fn place_in_line(&self, node: NodeId) -> Option<usize> {
        self.failed.iter().position(|&it| it == node)
    }

    pub(super) fn forgive(&mut self) {
        self.failed.clear();
    }
}

impl Shard {
    fn lesson_of(&self, node: NodeId) -> Option<&Lesson> {
        self.learning.lesson.as_ref().filter(|_| self.replica.learner() == Some(node))
    }

    pub(super) fn hears_learner(&self, now: Instant, node: NodeId) -> bool {
        self.lesson_of(node).is_some_and(|lesson| now - lesson.acknowledged_at < SILENCE_MAX)
    }

    pub(super) fn has_learned(&self, node: NodeId) -> bool {
        self.lesson_of(node).is_some_and(|lesson| lesson.is_in_step)
            && self.replica.progress(node).is_some_and(|progress| progress.synced.is_some())
    }

    /// Takes this node as its learner, unless the copy should wait. `is_calm` is that node's word.
    pub(super) fn begin_copy(
        &mut self,
        host: &Host,
        node: NodeId,
        is_calm: bool,
        is_for_absence: bool,
        wanted_for: Span,
    ) {
        let (now, learning) = (host.net.now(), &mut self.learning);
        if wanted_for < OVERDUE_AFTER {
            let is_paid = learning.paid_at <= now + OVERDUE_AFTER * COPIES_OWED_MAX;
            if !is_calm || !host.is_calm() || is_for_absence && !is_paid {
                return;
            }
            if is_for_absence {
                learning.paid_at = learning.paid_at.max(now) + OVERDUE_AFTER;
            }
        }
        let (goal, acknowledged_at) = ((self.replica.committed(), now), Instant::LONG_AGO);
        learning.lesson = Some(Lesson { began: now, acknowledged_at, goal, goals_met: 0, is_in_step: false });
        self.replica.set_learner(Some(node));
    }

    /// A leader's part, which it does `every` so often.
    pub(super) fn review_learner(&mut self, now: Instant, every: Span) {
        let (Some(node), Some(lesson)) = (self.replica.learner(), &mut self.learning.lesson) else { return };
        let transfers = &self.snapshots.transfers;
        let is_silent = now - lesson.acknowledged_at.max(lesson.began) >= SILENCE_MAX;
        if is_silent && !transfers.is_asking(now, node) || transfers.lacks_room(now, node) {
            self.learning.failed.retain(|&it| it != node);
            self.learning.failed.push(node);
            return self.replica.set_learner(None);
        }
        let ((goal, set_at), committed) = (lesson.goal, self.replica.committed());
        let synced = self.replica.progress(node).and_then(|progress| progress.synced);
        lesson.is_in_step = false;
        if let Some(synced) = synced.filter(|&synced| synced >= goal) {
            // Each goal may take longer than the last, or a learner with a slow disk would never be seated.
            lesson.goals_met += 1;
            let is_near = synced >= committed || now - set_at < every * (1 + lesson.goals_met);
            // A pair cannot afford a death in any case, so its newcomer may as well fetch the rest in its seat.
            lesson.is_in_step = is_near || self.replica.seats().out().is_some();
            lesson.goal = (committed, now);
        }
    }

    /// The chores of a replica that is no member.
    pub(super) fn tend_copy(&mut self, host: &mut Host) {
        let now = host.net.now();
        if self.replica.is_learning() && now - self.learning.taught_at < SILENCE_MAX {
            // It will need their welcome, and their time.
            self.replica.others().for_each(|node| host.net.keep_fresh(node));
        } else if now - self.learning.taught_at >= SILENCE_MAX {
            self.replica.stop_learning();
            self.stop_fetching(host);
        }
        if self.learning.keeps_copy(now) {
            self.tend_snapshots(host);
        } else if now - self.opened.0 >= KEPT_FOR {
            self.drop_stash(host);
        }
    }
}
