//! The jobs that keep a thread of this node for longer than they should, in any shard and term.
//!
//! A job that is overdue frees its worker, so the next takes a new thread. One broadcast to handlers that block would
//! use up all that the process may have, and hold up a worker for each.

use std::collections::BTreeMap;

use crate::{ActorId, ActorType, Instant, Kind, ShardId, Span, Term};

/// Where the system sets no lower limit.
const THREADS_MAX: usize = 1024;
/// A kind is expected to block for this long after it has, in a second actor.
const SUSPECT_FOR: Span = Span::secs(1);
/// So many turns of such kinds start beside the workers at once.
const ASIDE_MAX: usize = 32;

pub(crate) type JobKey = (ShardId, Term, u64);
/// An actor's start and its reports count as one.
pub(crate) type Handler = (ActorType, Option<Kind>);

#[derive(Debug, Default)]
struct Blockers {
    count: usize,
    last: Option<ActorId>,
    suspect_until: Option<Instant>,
}

#[derive(Debug)]
pub(crate) struct Blocked {
    /// Each overdue job, with the handler of its turn if it has only one.
    overdue: BTreeMap<JobKey, Option<Handler>>,
    /// Those that run beside the workers, and are not overdue yet.
    aside: Vec<(JobKey, Handler)>,
    kinds: BTreeMap<Handler, Blockers>,
    threads_max: usize,
    returns: u64,
}

impl Default for Blocked {
    fn default() -> Self {
        let (overdue, aside, kinds, returns) = Default::default();
        Self { overdue, aside, kinds, threads_max: THREADS_MAX, returns }
    }
}

impl Blocked {
    /// The process may have this many threads. Most must be left for the node itself, and for other kinds.
    pub(crate) fn limit_threads(&mut self, limit: usize) {
        self.threads_max = (limit / 3).clamp(1, THREADS_MAX);
    }

    pub(crate) fn note_aside(&mut self, job: JobKey, handler: Handler) {
        self.aside.push((job, handler));
    }

    pub(crate) fn note_overdue(&mut self, now: Instant, job: JobKey, lone: Option<(ActorId, Handler)>) {
        self.aside.retain(|&(other, _)| other != job);
        self.overdue.insert(job, lone.map(|(_, kind)| kind));
        if let Some((actor, kind)) = lone {
            let blockers = self.kinds.entry(kind).or_default();
            blockers.count += 1;
            if blockers.last.replace(actor).is_some_and(|last| last != actor) {
                blockers.suspect_until = Some(now + SUSPECT_FOR);
            }
        }
    }

    #[inline]
    pub(crate) fn note_return(&mut self, job: JobKey) {
        let before = self.threads();
        self.aside.retain(|&(other, _)| other != job);
        if let Some(Some(kind)) = self.overdue.remove(&job) {
            self.kinds.entry(kind).and_modify(|blockers| blockers.count -= 1);
            self.kinds.retain(|_, blockers| blockers.count > 0);
        }
        self.returns += u64::from(self.threads() < before);
    }

    /// Changes whenever a thread has come back.
    pub(crate) fn returns(&self) -> u64 {
        self.returns
    }

    /// Whether a turn of this handler must wait for one. Safety turns have a reserve that no other can use up, and so
    /// have the handlers that hold few of the threads.
    #[inline]
    pub(crate) fn has_no_thread_for(&self, handler: impl FnOnce() -> Handler, is_safety: bool) -> bool {
        let limit = self.threads_max + if is_safety { self.threads_max.div_ceil(2) } else { 0 };
        if self.threads() < limit {
            return false;
        }
        let handler = handler();
        let Some(blockers) = self.kinds.get(&handler) else { return false };
        let held = blockers.count + self.aside.iter().filter(|(_, other)| *other == handler).count();
        held > self.threads_max / 8 || self.threads() >= limit + self.threads_max / 4
    }

    /// Whether a turn of this handler should have a thread to itself from its start.
    #[inline]
    pub(crate) fn sets_aside(&self, now: Instant, handler: impl FnOnce() -> Handler) -> bool {
        !self.kinds.is_empty()
            && self.aside.len() < ASIDE_MAX
            && self.kinds.get(&handler()).is_some_and(|it| it.suspect_until.is_some_and(|until| now < until))
    }

    fn threads(&self) -> usize {
        self.overdue.len() + self.aside.len()
    }
}
