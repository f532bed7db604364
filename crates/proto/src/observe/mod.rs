//! What a node remembers for those who watch it, and how they ask. None of it is logged or replicated.

mod events;
mod failures;
mod gateways;
mod stops;
mod troubles;

use std::{collections::VecDeque, fmt::Display};

use serde::{Deserialize, Serialize};

use self::{events::Events, failures::Failures, troubles::Troubles};
use crate::{ActorId, ClientId, Instant, Lane, NodeId, NodeStatus, Peer, Span};

pub use self::{
    events::{Happening, NodeEvent, TakeoverCause},
    failures::{Failure, FailureCount, Fate, Filter, Hold, Route, Trace},
    gateways::{Contact, ShardGateways},
    stops::StopTimes,
    troubles::{Trouble, TroubleReport},
};

/// Questions beyond this are dropped. With one answer a tick, no number of watchers can take much time.
const QUESTIONS_MAX: usize = 64;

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
    /// How many of the safety messages among those are [stale resumes](Failure::is_stale_resume).
    pub stale_resumes: u64,
    /// How many are of the commands or default stops of a stop that has been counted already.
    pub repeats: u64,
    pub stops: StopTimes,
    /// The latest few, the oldest first.
    pub events: Vec<NodeEvent>,
    pub troubles: Vec<TroubleReport>,
    pub gateways: Vec<ShardGateways>,
    /// Fellow replicas that it has not heard lately on every lane.
    pub silent: Vec<NodeId>,
    /// Those of them that it has also asked in vain, so not one that has only just started.
    pub unanswering: Vec<NodeId>,
    /// The lanes that fail, to those of them that it hears on another.
    pub closed_lanes: Vec<Lane>,
    /// Leaders of other shards that it has something for, and that do not answer it.
    pub unreached: Vec<NodeId>,
    /// The last node in its layout that is not retired.
    pub last_node: Option<NodeId>,
    /// The number of the newest agreed version that it has, or 0.
    pub layout: u32,
    /// How the node or its files differ from that.
    pub layout_remark: Option<String>,
    pub clock_is_suspect: bool,
    pub resigned: bool,
    pub build: String,
}

pub(crate) struct Observer {
    pub started: Instant,
    /// How far the wall clock is ahead of the node's own.
    wall_ahead: Span,
    pub failures: Failures,
    pub stops: StopTimes,
    pub events: Events,
    pub troubles: Troubles,
    pub layout_remark: Option<String>,
    pub questions: VecDeque<(ClientId, Question)>,
}

impl Observer {
    pub(crate) fn new(started: Instant) -> Self {
        let (failures, stops, troubles, questions) = Default::default();
        Self {
            started,
            wall_ahead: Span::ZERO,
            layout_remark: None,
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
