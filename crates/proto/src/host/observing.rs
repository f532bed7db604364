//! Tells operators how this node is doing.

use std::{collections::BTreeSet, fmt::Display};

use super::Host;
use crate::{
    Lane, NodeId, NodeStatus, Peer, Role, ShardStatus, Span,
    net::frame::Frame,
    observe::{Answer, Happening, Observation, Question, ShardGateways, Trouble},
};

impl Host {
    pub(crate) fn observation(&self, shards: &[ShardStatus], gateways: Vec<ShardGateways>) -> Observation {
        let (observer, now) = (&self.observer, self.net.now());
        let mut silent: Vec<_> = shards.iter().flat_map(|shard| shard.members).collect();
        let lanes = |node| self.net.silent_lanes(node, SILENT_AFTER);
        silent.retain(|&node| node != self.id && !lanes(node).is_empty());
        silent.sort_unstable();
        silent.dedup();
        let partly_heard = silent.iter().filter(|&&node| now - self.net.heard(node) <= SILENT_AFTER);
        let closed_lanes: BTreeSet<_> = partly_heard.flat_map(|&node| lanes(node)).collect();
        Observation {
            started: observer.started,
            now,
            failures: observer.failures.counts(),
            stale_resumes: observer.failures.stale_resumes,
            repeats: observer.failures.repeats,
            stops: observer.stops.clone(),
            events: observer.events.latest(),
            troubles: observer.troubles.reports(now),
            gateways,
            unanswering: silent.iter().copied().filter(|&node| self.net.has_tried_lanes(node)).collect(),
            silent,
            closed_lanes: closed_lanes.into_iter().collect(),
            unreached: self.net.unreached(SILENT_AFTER).collect(),
            last_node: (0..self.net.cluster.nodes.len() as u32)
                .map(NodeId)
                .rfind(|it| !self.net.cluster.retired.contains(it)),
            layout: self.net.edition().number,
            layout_remark: observer.layout_remark.clone(),
            clock_is_suspect: self.net.clock_is_suspect(),
            resigned: self.resigned,
            build: self.program.build().into(),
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
        status: impl FnOnce(&Self) -> (NodeStatus, Vec<ShardGateways>),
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
                let (status, gateways) = status(self);
                let observation = self.observation(&status.shards, gateways);
                Answer::Status(Box::new((status, observation)))
            }
            Question::Failures(filter) => {
                Answer::Failures(self.observer.failures.latest(now, &filter, permit, &self.net.cluster))
            }
            Question::StopFailed(actor) => {
                let cluster = self.net.cluster.clone();
                let spec = cluster.shard(actor.shard).and_then(|shard| shard.actors.get(actor.slot as usize));
                let name = spec.map_or("an actor", |spec| &spec.name);
                self.report_trouble(
                    STOP_FAILED.at(actor.shard),
                    format_args!("a client says that its safety message to {name} failed"),
                );
                Answer::Noted(actor)
            }
        };
        self.net.send(Peer::Client(client), self.net.step.at_once(Lane::Lazy), Frame::Answer(answer));
    }
}

/// Idle links are pinged every two seconds.
pub(crate) const SILENT_AFTER: Span = Span::secs(3);

pub(crate) const STOP_FAILED: Trouble =
    Trouble::event("stop_failed", "see `explain --priority safety`, and the sender's own reports");
