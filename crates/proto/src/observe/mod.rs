//! What a node remembers for those who watch it, and how they ask. None of it is logged or replicated.

mod clocks;
mod events;
mod failures;
mod stops;
mod troubles;

use std::{collections::VecDeque, fmt::Display};

use serde::{Deserialize, Serialize};

use self::{events::Events, failures::Failures, troubles::Troubles};
pub use self::{
    events::{Happening, NodeEvent, TakeoverCause},
    failures::{Failure, FailureCount, Fate, Filter, Hold, Route, Trace},
    stops::StopTimes,
    troubles::{Trouble, TroubleReport},
};
use crate::{
    ActorId, ClientId, Instant, Lane, NodeId, NodeStatus, Peer, Role, ShardStatus, Span, host::Host,
    net::frame::Frame,
};

/// Questions beyond this are dropped. With one answer a tick, no number of watchers can take much time.
const QUESTIONS_MAX: usize = 64;
/// Idle links are pinged every two seconds.
const SILENT_AFTER: Span = Span::secs(3);
const STOP_FAILED: Trouble =
    Trouble::event("stop_failed", "see `explain --priority safety`, and the sender's own reports");

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    Status,
    /// The latest failures, among those of messages that the asker's key could have sent.
    Failures(Filter),
    /// The asker's safety message to this actor failed.
    StopFailed(ActorId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Status(Box<(NodeStatus, Observation)>),
    /// The newest first.
    Failures(Vec<Failure>),
    Noted(ActorId),
}

/// What has happened at a node since it started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Observation {
    /// On the node's own clock. It tells one run from the next.
    pub started: Instant,
    pub now: Instant,
    pub failures: Vec<FailureCount>,
    pub stops: StopTimes,
    /// The latest few, the oldest first.
    pub events: Vec<NodeEvent>,
    pub troubles: Vec<TroubleReport>,
    /// Fellow replicas that it has not heard lately.
    pub silent: Vec<NodeId>,
    pub clock_is_suspect: bool,
    pub resigned: bool,
}

pub(crate) struct Observer {
    started: Instant,
    /// How far the wall clock is ahead of the node's own.
    wall_ahead: Span,
    pub failures: Failures,
    pub stops: StopTimes,
    pub events: Events,
    troubles: Troubles,
    questions: VecDeque<(ClientId, Question)>,
}

impl Observer {
    pub(crate) fn new(started: Instant) -> Self {
        let (failures, stops, troubles, questions) = Default::default();
        Self {
            started,
            wall_ahead: Span::ZERO,
            failures,
            stops,
            events: Events::default(),
            troubles,
            questions,
        }
    }

    pub(crate) fn set_wall_clock(&mut self, now: Instant, since_1970: Span) {
        self.wall_ahead = Span(since_1970.0.saturating_sub(now.0));
    }

    pub(crate) fn wall_time(&self, now: Instant) -> crate::history::WallTime {
        now.0.saturating_add(self.wall_ahead.0) / 1000
    }

    /// Any key may read the detail, so it must quote no payload and no handler's error.
    pub(crate) fn report_trouble(&mut self, now: Instant, trouble: Trouble, detail: impl Display) {
        if let Some((name, detail)) = self.troubles.report(now, trouble, detail) {
            self.events.push(now, Happening::Troubled { name, detail });
        }
    }

    /// A client has one question open at a time.
    pub(crate) fn take_question(&mut self, from: Peer, question: Question) {
        let Peer::Client(client) = from else { return };
        if self.questions.len() < QUESTIONS_MAX && self.questions.iter().all(|(asker, _)| *asker != client) {
            self.questions.push_back((client, question));
        }
    }
}

impl Host {
    pub(crate) fn observation(&self, shards: &[ShardStatus]) -> Observation {
        let (observer, now) = (&self.observer, self.net.now());
        let mut silent: Vec<_> = shards.iter().flat_map(|shard| shard.members).collect();
        silent.retain(|&node| node != self.id && now - self.net.heard(node) > SILENT_AFTER);
        silent.sort_unstable();
        silent.dedup();
        Observation {
            started: observer.started,
            now,
            failures: observer.failures.counts(),
            stops: observer.stops.clone(),
            events: observer.events.latest(),
            troubles: observer.troubles.reports(now),
            silent,
            clock_is_suspect: self.net.clock_is_suspect(),
            resigned: self.resigned,
        }
    }

    pub(crate) fn note(&mut self, what: Happening) {
        self.observer.events.push(self.net.now(), what);
    }

    pub(crate) fn report_trouble(&mut self, trouble: Trouble, detail: impl Display) {
        self.observer.report_trouble(self.net.now(), trouble, detail);
    }

    /// Call it on each tick. It notes what has changed, and answers one question.
    pub(crate) fn tend_observers(
        &mut self,
        roles: impl Iterator<Item = (crate::ShardId, Role)>,
        status: impl FnOnce(&Self) -> NodeStatus,
    ) {
        let (now, events) = (self.net.now(), &mut self.observer.events);
        roles.for_each(|(shard, role)| events.watch_recovery(now, shard, role == Role::Recovering));
        events.watch_clock(now, self.net.contradictions, self.net.clock_is_suspect());
        self.report_clocks();
        self.report_slow_handlers();
        if let Some((fate, reason)) = self.observer.failures.take_failed_stop() {
            let fate: &str = fate.into();
            self.report_trouble(STOP_FAILED, format_args!("a safety message was {fate} (reason: {reason})"));
        }

        let Some((client, question)) = self.observer.questions.pop_front() else { return };
        let Some(permit) = self.permits.get(&client) else { return };
        let answer = match question {
            Question::Status => {
                let status = status(self);
                let observation = self.observation(&status.shards);
                Answer::Status(Box::new((status, observation)))
            }
            Question::Failures(filter) => {
                Answer::Failures(self.observer.failures.latest(now, &filter, permit))
            }
            Question::StopFailed(actor) => {
                let cluster = self.net.cluster.clone();
                let spec = cluster.shard(actor.shard).and_then(|shard| shard.actors.get(actor.slot as usize));
                let name = spec.map_or("an actor", |spec| &spec.name);
                self.report_trouble(
                    STOP_FAILED,
                    format_args!("a client says that its safety message to {name} failed"),
                );
                Answer::Noted(actor)
            }
        };
        self.net.send(Peer::Client(client), self.net.step.at_once(Lane::Lazy), Frame::Answer(answer));
    }
}
