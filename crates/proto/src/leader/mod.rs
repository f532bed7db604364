//! A shard's leader, for one term: it admits, dispatches, logs, and reports what has been committed.
//!
//! The leader works ahead of the commit. That is safe because nothing leaves it (no send, receipt or
//! vote) except through [`commits`], once the entry behind it is committed. All that is here can be
//! rebuilt from the shard's [`State`](crate::state::State), and is dropped when the term ends.
//!
//! It is made of components, each with private state. [`route`] calls them, and lends each a [`Context`].

mod admission;
mod backlog;
mod commits;
mod context;
mod disagreements;
mod effects;
mod execute;
mod forgetting;
mod gateways;
pub(crate) mod group;
mod link_share;
mod log;
mod losses;
mod owed;
pub(crate) mod recorder;
mod route;
mod rules;
mod schedule;
mod send_ids;
mod sending;
mod sets;
mod staged;
mod standing;
mod stops;
mod topics;
mod traces;
mod waits;

pub(crate) use self::admission::{outcomes_assured, unsettled_max};
pub(crate) use self::log::{LogTail, LogWriter};
pub(crate) use self::{context::Context, route::Router};

use std::sync::Arc;

use self::{context::Urgency, recorder::Recorder, traces::Traces};
use crate::{
    Instant, Pool, ShardId, Timeline,
    brake::presence::Presence,
    host::{Host, Services},
    invariants::Check,
    net::frame::Leadership,
    replication::Replica,
    rules::Rules,
    state::State,
};

pub(crate) struct Leader {
    shard: ShardId,
    pool: Pool,
    leadership: Leadership,
    pub timeline: Timeline,
    /// The node's, when the term began. Only the start of a term brings a shard's cells into line with other rules.
    pub rules: Arc<Rules>,
    urgency: Urgency,
    traces: Traces,
    recorder: Recorder,
    pub router: Router,
}

impl Leader {
    /// [`Router::begin`] must follow.
    pub(crate) fn new(
        shard: ShardId,
        pool: Pool,
        leadership: Leadership,
        timeline: Timeline,
        rules: Arc<Rules>,
    ) -> Self {
        let (urgency, traces) = (Urgency { eager: true, ..Urgency::default() }, Traces::new(shard));
        let router = Router::new(shard, leadership, timeline);
        Self {
            shard,
            pool,
            leadership,
            timeline,
            rules,
            urgency,
            traces,
            recorder: Default::default(),
            router,
        }
    }

    /// The node's clock has stood still for this long.
    #[cold]
    pub(crate) fn make_up_time(&mut self, lost: crate::Span) {
        self.timeline.make_up(lost);
        self.router.set_timeline(self.timeline);
    }

    /// What one call works with.
    #[inline]
    pub(crate) fn enter<'a>(
        &'a mut self,
        tail: &'a mut LogTail,
        state: &'a mut State,
        replica: &'a mut Replica,
        presence: &'a Presence,
        host: &'a mut Host,
    ) -> (&'a mut Router, Context<'a>) {
        let Self { shard, pool, leadership, timeline, rules, urgency, traces, recorder, router } = self;
        let now = timeline.at(host.net.now());
        let log = tail.writer(state, replica, host.net.step, now, host.net.eras.latest());
        let (shard, pool, leadership) = (*shard, *pool, *leadership);
        (
            router,
            Context {
                shard,
                pool,
                leadership,
                now,
                timeline,
                log,
                host: Services { rules, ..host.services() },
                presence,
                traces,
                recorder,
                urgency,
            },
        )
    }

    pub(crate) fn next_wake(&self) -> Instant {
        if self.urgency.unfinished { Instant::LONG_AGO } else { self.router.next_wake(&self.timeline) }
    }

    pub(crate) fn check_invariants(&self, check: Check, state: &State) {
        assert!(!self.urgency.pressed, "batches have been cut short for what presses");
        self.traces.check_invariants();
        self.router.check_invariants(check, state);
    }
}
