//! A failure, told: where its time went, and what decided it.

use std::fmt;

use serde::Serialize;
use tidegate_proto::{
    Address, HORIZON, NodeId, Priority, Reason, Span,
    observe::{Answer, Failure, Fate, Hold, Route, Trace},
};

use super::{
    JSON_VERSION,
    table::table,
    words::{ms, node_name, node_names, printable, rule_in, seconds, span, time},
};
use crate::{Catalogue, Layout, plain::priority_name};

/// The failures that a cluster's nodes remember.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct Findings {
    /// Of this format.
    pub version: u32,
    /// The newest first.
    pub failures: Vec<Explanation>,
    /// The nodes that did not answer, whose failures are missing.
    pub silent: Vec<String>,
}

/// One message that was refused, missed, late or unconfirmed.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct Explanation {
    /// How long ago it was decided.
    pub ago_s: f64,
    /// The node that decided it.
    pub node: String,
    /// The shard that decided it.
    pub shard: u32,
    /// Its kind, sender, target and deadline are unknown if it never arrived.
    pub kind: Option<String>,
    /// Its sender.
    pub from: Option<String>,
    /// Its target.
    pub to: Option<String>,
    /// Its deadline, after any rule had tightened it.
    pub deadline_ms: Option<f64>,
    /// Its priority.
    pub priority: Priority,
    /// As in [`OutcomeCount`](super::OutcomeCount).
    pub outcome: &'static str,
    /// As in [`OutcomeCount`](super::OutcomeCount).
    pub reason: &'static str,
    /// The rule that held it back.
    pub rule: Option<String>,
    /// What decided it, in words.
    pub why: String,
    /// Where its time went, from the send on.
    pub stages: Vec<Stage>,
    /// By how much the first stage may be overstated.
    pub clock_doubt_ms: Option<f64>,
    /// How many failures of its sort it stands for, itself included.
    pub count: u64,
}

/// A stretch of a message's life.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct Stage {
    /// How long it lasted.
    pub ms: f64,
    /// What the message was doing.
    pub what: &'static str,
}

impl Findings {
    pub(super) fn new(layout: &Layout, catalogue: &Catalogue, answers: Vec<Option<Answer>>) -> Self {
        let (mut failures, mut silent) = (Vec::new(), Vec::new());
        for (node, answer) in (0..).map(NodeId).zip(answers) {
            match answer {
                Some(Answer::Failures(found)) => {
                    failures.extend(found.iter().map(|it| Explanation::new(layout, catalogue, node, it)));
                }
                _ if layout.cluster().retired.contains(&node) => {}
                _ => silent.push(node),
            }
        }
        failures.sort_by(|a, b| a.ago_s.total_cmp(&b.ago_s));
        Self { version: JSON_VERSION, failures, silent: node_names(layout.cluster(), silent) }
    }
}

impl Explanation {
    fn new(layout: &Layout, catalogue: &Catalogue, node: NodeId, failure: &Failure) -> Self {
        let kind = |route: Route| {
            let name = catalogue.kind(route.kind).map(|it| &*it.name).or(failure.kind_name.as_deref());
            name.map_or_else(|| route.kind.unlisted_name(), Into::into)
        };
        Self {
            ago_s: seconds(failure.ago),
            node: node_name(layout.cluster(), node),
            shard: failure.shard.0,
            kind: failure.route.map(kind),
            from: failure.route.map(|route| name(layout, route.from)),
            to: failure.route.map(|route| name(layout, route.to)),
            deadline_ms: failure.route.map(|route| ms(route.deadline)),
            priority: failure.priority,
            outcome: failure.fate.into(),
            reason: failure.reason_name(),
            rule: failure.reason.as_ref().and_then(rule_in),
            why: why(layout, failure),
            stages: failure.trace.zip(failure.route).map(|it| stages(failure.fate, it)).unwrap_or_default(),
            clock_doubt_ms: failure.trace.filter(|it| it.doubt <= HORIZON).map(|trace| ms(trace.doubt)),
            count: failure.count,
        }
    }
}

fn name(layout: &Layout, address: Address) -> String {
    match (layout.directory().name(address), address) {
        (Some(name), _) => name.into(),
        (None, Address::Client { client, .. }) => format!("client {:016x}", client.0),
        (None, Address::Actor(actor)) => format!("actor {} of shard {}", actor.slot, actor.shard.0),
        (None, Address::Endpoint(endpoint)) => format!("endpoint {}", endpoint.0),
    }
}

fn why(layout: &Layout, failure: &Failure) -> String {
    let priority = priority_name(failure.priority);
    let Some(reason) = &failure.reason else {
        return match failure.fate {
            Fate::Late => {
                "it ran in time, but its leader learnt only after the deadline that two nodes had it"
            }
            _ if failure.route.is_some_and(|route| !matches!(route.to, Address::Actor(_))) => {
                "its sender had no outcome in time: the gateway or client was down, stalled or out of reach"
            }
            _ => "its sender had no outcome in time: the target's shard was down, stalled or out of reach",
        }
        .into();
    };
    let (Some(route), Some(trace)) = (failure.route, failure.trace) else {
        return match (failure.route, reason) {
            _ if failure.is_at_client => format!("the gateway or client did not hand it over: {reason}"),
            (None, _) => "it had not reached the shard's leader when its sender gave up".into(),
            (_, Reason::Overloaded { .. }) => {
                "its sender held it back: it was short of processor time, bandwidth or memory, or the target had been refusing"
                    .into()
            }
            _ => format!("it never left its sender: {reason}"),
        };
    };
    let load = format!("{} were booked for {} waiting messages", span(trace.booked), trace.backlog);
    let (left, cost) = (route.deadline - trace.decided, span(trace.cost));
    match (reason, trace.hold) {
        (_, Some(Hold::WorkerShare(share))) => format!(
            "{priority} may book {}% of the workers' time; it needed {cost} within {}, and {load}",
            share / 10,
            span(left)
        ),
        (_, Some(Hold::MemoryShare(bytes))) => {
            format!(
                "{priority} may fill {} MiB of the shard's memory (`shard_memory_mib`), and had",
                bytes >> 20
            )
        }
        (Reason::DeadlineTooShort { shortest }, _) if left <= Span::ZERO => {
            format!("it arrived {} after its deadline, which had to be {}", span(left * -1), span(*shortest))
        }
        (Reason::DeadlineTooShort { shortest }, _) => format!(
            "it arrived with {} left, and its handler's budget is {cost}; the deadline had to be {}",
            span(left),
            span(*shortest)
        ),
        (Reason::Overloaded { .. }, Some(Hold::Log)) => {
            format!("{reason}; a replica's disk was short of room or behind, or a replica was catching up")
        }
        (Reason::Overloaded { .. }, Some(Hold::Processor)) => {
            format!("{reason}; its target's node was short of processor time, and was refusing {priority}")
        }
        (Reason::Overloaded { .. }, Some(Hold::Link)) => {
            format!("{reason}; its target's node was short of bandwidth, and was refusing {priority}")
        }
        (Reason::Overloaded { .. }, Some(Hold::Actor)) => {
            format!("{reason}; its actor was paused, since a handler had hung")
        }
        (Reason::Expired, _) => format!("{reason}; its handler's budget is {cost}, and {load}"),
        (Reason::HandlerFailed(_), _) => format!("{reason} (its budget is {cost})"),
        (Reason::GroupAborted { member: Some(member), why }, _) => {
            format!("its group was aborted at {}: {why}", name(layout, Address::Actor(*member)))
        }
        _ => reason.to_string(),
    }
}

/// They add up to the time from the send until the outcome was on two nodes.
fn stages(fate: Fate, (trace, route): (Trace, Route)) -> Vec<Stage> {
    let waiting = match trace.hold {
        Some(Hold::Predecessor) => "behind an earlier message of its sender",
        Some(Hold::Release) => "held until its release",
        Some(Hold::Rule) => "held by the rule",
        Some(Hold::Actor) => "waiting for its actor to be free",
        Some(Hold::Handler) => "waiting for a worker, then in its handler",
        Some(Hold::Group) => "waiting for its group",
        _ => "waiting for a worker",
    };
    let is_refusal = fate == Fate::Refused && trace.hold != Some(Hold::Group);
    let arrived = if is_refusal { Some(trace.decided) } else { trace.accepted };
    let ends = [
        (Some(trace.led_from).filter(|&at| at > Span::ZERO), "until this node took over the shard"),
        (arrived, "on its way to the leader"),
        (Some(route.release.min(trace.decided)).filter(|_| !is_refusal), "held until its release"),
        (Some(trace.ran.map_or(trace.decided, |(started, _)| started)), waiting),
        (trace.ran.map(|(_, ended)| ended), "in its handler"),
        (Some(trace.committed), "until the outcome was synced on two nodes"),
    ];
    let mut start = Span::ZERO;
    let stage = |(end, what): (Option<Span>, _)| {
        let end = end.filter(|&end| end > start)?;
        Some(Stage { ms: ms(end - std::mem::replace(&mut start, end)), what })
    };
    // If the time was lost in a full outage, nobody knows how long the first took.
    ends.into_iter().filter_map(stage).skip((trace.doubt > HORIZON).into()).collect()
}

impl fmt::Display for Explanation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let priority = priority_name(self.priority);
        write!(f, "{} ago, {}: ", time(self.ago_s * 1e3), self.outcome)?;
        match (&self.kind, &self.from, &self.to, self.deadline_ms) {
            (Some(kind), Some(from), Some(to), Some(deadline)) => write!(
                f,
                "{} from {from} to {to} ({priority}, deadline {})",
                printable(kind),
                time(deadline)
            )?,
            _ => write!(f, "a message of priority {priority}")?,
        }
        if self.count > 1 {
            write!(f, ", and {} more like it", self.count - 1)?;
        }
        writeln!(f, "\n  {}, shard {}: {}", self.node, self.shard, printable(&self.why))?;
        let doubt = self.clock_doubt_ms.map(|ms| format!(" (of which up to {} is clock doubt)", time(ms)));
        let notes = doubt.into_iter().chain(std::iter::repeat(String::new()));
        table(
            f,
            self.stages.iter().zip(notes).map(|(it, note)| format!("    {}\t{}{note}", time(it.ms), it.what)),
        )
    }
}
