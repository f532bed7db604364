//! Protocol values as people read them.

use std::time::Duration;

use tidegate_node::is_steering;
pub(crate) use tidegate_node::printable;
use tidegate_proto::{
    Cluster, NodeId, Reason, Role, ShardId, ShardStatus, Span, Wait,
    observe::{Happening, Observation, TakeoverCause},
};

use super::watcher::Reading;

pub(crate) fn ms(span: Span) -> f64 {
    (span.0 as f64 / 1e3).round() / 1e3
}

pub(super) fn seconds(span: Span) -> f64 {
    (span.0 as f64 / 1e6).round() / 1e3
}

/// With about three digits.
pub(super) fn time(ms: f64) -> String {
    match ms.abs() {
        0.0..1.0 => format!("{ms:.3} ms"),
        1.0..100.0 => format!("{ms:.1} ms"),
        100.0..1e3 => format!("{ms:.0} ms"),
        1e3..6e4 => format!("{:.1} s", ms / 1e3),
        _ => humantime_serde::re::humantime::format_duration(Duration::from_secs((ms / 1e3) as u64))
            .to_string(),
    }
}

pub(crate) fn span(span: Span) -> String {
    time(ms(span))
}

pub(crate) fn node_name(cluster: &Cluster, node: NodeId) -> String {
    cluster
        .nodes
        .get(node.0 as usize)
        .map_or_else(|| format!("node number {}", node.0), |spec| spec.name.clone())
}

pub(super) fn node_names(cluster: &Cluster, nodes: impl IntoIterator<Item = NodeId>) -> Vec<String> {
    nodes.into_iter().map(|node| node_name(cluster, node)).collect()
}

/// The rule that decided a failure.
pub(crate) fn rule_in(reason: &Reason) -> Option<String> {
    match reason {
        Reason::Constraint { rule, .. } => Some(rule.to_string()),
        Reason::GroupAborted { why, .. } => rule_in(why),
        _ => None,
    }
}

/// The same JSON, in a form that cannot steer a terminal. Below U+007F, `serde_json` has seen to that.
pub(crate) fn printable_json(json: &str) -> String {
    let (mut printable, mut copied) = (String::with_capacity(json.len()), 0);
    for (at, c) in json.char_indices().filter(|&(_, c)| c >= '\u{7f}' && is_steering(c)) {
        printable += &json[copied..at];
        printable += &format!("\\u{:04x}", u32::from(c));
        copied = at + c.len_utf8();
    }
    printable + &json[copied..]
}

/// Whether it is worth an operator's attention, and what the node did, with `{}` for the shards.
pub(super) fn happening(what: &Happening) -> (bool, String, Option<ShardId>) {
    let (is_fault, text, shard) = match *what {
        Happening::TookLead { shard, cause: Some(TakeoverCause::StopWaiting) } => {
            (true, "took over {}: a stop was waiting", Some(shard))
        }
        Happening::TookLead { shard, cause: Some(TakeoverCause::LeaderSilent) } => {
            (true, "took over {}: the leader was silent", Some(shard))
        }
        Happening::TookLead { shard, cause: None } => (false, "leads {}", Some(shard)),
        Happening::LeftLead { shard, willingly: true } => (false, "handed over {}", Some(shard)),
        Happening::LeftLead { shard, willingly: false } => (true, "lost the lead of {}", Some(shard)),
        Happening::Recovering { shard } => (false, "began recovering {}", Some(shard)),
        Happening::Recovered { shard, .. } => (false, "recovered {}", Some(shard)),
        Happening::Holding { shard } => (false, "holds the machines of {}", Some(shard)),
        Happening::ClockContradicted { .. } => (true, "saw its clock and a peer's disagree", None),
        Happening::ClockSuspect => (true, "distrusts its clock, and gives up its leads", None),
        Happening::ClockTrusted => (false, "trusts its clock again", None),
        Happening::Troubled { ref name, ref detail } => {
            return (true, format!("reported {name}: {}", printable(detail)), None);
        }
    };
    (is_fault, text.into(), shard)
}

/// What keeps a node from serving. It is ready if there is nothing.
pub(crate) fn hindrances(cluster: &Cluster, (status, observation): &Reading) -> Vec<String> {
    let own = [
        (observation.resigned, "it is shutting down"),
        (observation.troubles.iter().any(|it| it.stands && it.name == "disk_hung"), "its disk hangs"),
        (observation.clock_is_suspect, "two peers contradict its clock"),
    ];
    let own = own.into_iter().filter(|(holds, _)| *holds).map(|(_, text)| text.into());
    let unlocated =
        status.unlocated.iter().map(|shard| format!("it has yet to hear whether it holds shard {}", shard.0));
    let awaited = status.awaited_gateways.first().and_then(|id| cluster.endpoints.get(id.0 as usize));
    own.chain(unlocated)
        .chain(status.shards.iter().filter_map(|shard| shard_hindrance(cluster, shard, observation)))
        .chain(awaited.map(|endpoint| format!("the gateway of {} has yet to call it", endpoint.name)))
        .collect()
}

/// Which of a node's ports hear nothing, if others do.
pub(super) fn on_ports(observation: &Observation) -> String {
    let ports = observation.closed_lanes.iter().map(|&lane| ["first", "second", "third"][lane as usize]);
    match ports.collect::<Vec<_>>().join(" or ") {
        ports if ports.is_empty() => ports,
        ports => format!(" on its {ports} port"),
    }
}

fn shard_hindrance(cluster: &Cluster, shard: &ShardStatus, observation: &Observation) -> Option<String> {
    let names = |nodes: &[NodeId]| node_names(cluster, nodes.iter().copied()).join(" and ");
    let silent: Vec<_> = shard.members.into_iter().filter(|node| observation.silent.contains(node)).collect();
    let what = match (shard.role, shard.leader) {
        _ if shard.wait == Wait::Data => format!("has no data on {}", names(&shard.waiting_for)),
        _ if shard.wait == Wait::History => {
            format!("has different histories on {}", names(&shard.waiting_for))
        }
        (Role::Recovering, _) if shard.waiting_for.is_empty() => "is catching up".into(),
        (Role::Recovering, _) => format!("is recovering, and waits for {}", names(&shard.waiting_for)),
        _ if silent.len() == 2 => {
            format!("hears neither of its other replicas, {}{}", names(&silent), on_ports(observation))
        }
        (Role::Leader, _) if !shard.waiting_for.is_empty() => {
            format!("can commit nothing without {}", names(&shard.waiting_for))
        }
        (Role::Follower, None) => "has no leader".into(),
        (Role::Follower, Some(leader)) if silent.contains(&leader) => {
            format!("does not hear its leader, {}{}", names(&[leader]), on_ports(observation))
        }
        _ => return None,
    };
    Some(format!("shard {} {what}", shard.shard.0))
}

#[cfg(test)]
mod tests {
    #[test]
    fn json_keeps_all_but_what_steers_a_terminal() {
        let json = "\"\u{9b}\u{7f}Åre \\n\u{202e}港\"";
        assert_eq!(super::printable_json(json), r#""\u009b\u007fÅre \n\u202e港""#);
    }
}
