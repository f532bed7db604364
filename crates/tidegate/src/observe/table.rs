//! An overview as text.

use std::{collections::BTreeMap, fmt, io::Write};

use tidegate_node::layout::in_brief;

use super::{
    Contact, GatewayView, NodeState, Overview,
    words::{printable, time},
};
use crate::plain::priority_name;

const EVENTS_SHOWN: usize = 8;
const ENDPOINTS_NAMED: usize = 6;

/// Aligns cells that are separated by tabs.
pub(super) fn table(f: &mut fmt::Formatter<'_>, rows: impl IntoIterator<Item = String>) -> fmt::Result {
    let mut aligned = tabwriter::TabWriter::new(Vec::new());
    rows.into_iter().try_for_each(|row| writeln!(aligned, "{row}")).map_err(|_| fmt::Error)?;
    f.write_str(&String::from_utf8_lossy(&aligned.into_inner().map_err(|_| fmt::Error)?))
}

/// Writes nothing if there are no rows.
fn section(f: &mut fmt::Formatter<'_>, head: &str, rows: impl Iterator<Item = String>) -> fmt::Result {
    let mut rows = rows.peekable();
    if rows.peek().is_none() {
        return Ok(());
    }
    writeln!(f)?;
    table(f, std::iter::once(head.into()).chain(rows))
}

fn gateway_troubles(it: &GatewayView) -> impl Iterator<Item = &'static str> {
    let contact = match it.contact {
        Some(Contact::Heard) => None,
        Some(Contact::Hung) => Some("hung: it calls, but its program takes nothing"),
        Some(Contact::Deaf) => Some("deaf: it calls, but hears no answer"),
        Some(Contact::Silent) => Some("silent: it has not called for 3 s"),
        Some(Contact::Absent) => Some("absent: none is attached"),
        None => Some("unknown: no replica can say"),
    };
    let not_braked = (!it.not_braked.is_empty()).then_some("NOT braked, though its actor is stopped");
    let tripped = it.is_tripped.then_some("tripped, and no stop has counted");
    let alone = it.lacks_fallbacks.then_some("no fallback node answers it");
    [not_braked, contact, tripped, alone].into_iter().flatten()
}

impl Overview {
    fn write_layout(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.layout_version {
            0 => writeln!(f, "The nodes have not agreed on a layout yet.")?,
            number => writeln!(f, "The layout is at version {number}.")?,
        }
        if !self.file_differences.is_empty() {
            writeln!(
                f,
                "This cluster file is not in force, and would {}.",
                printable(&in_brief(&self.file_differences))
            )?;
        }
        let mut remarks = BTreeMap::<_, Vec<_>>::new();
        for node in self.nodes.iter().filter(|node| node.state != NodeState::Silent) {
            let lag = (node.layout_version < self.layout_version)
                .then(|| format!("has only version {}", node.layout_version));
            lag.or(node.layout_remark.clone())
                .into_iter()
                .for_each(|it| remarks.entry(it).or_default().push(&node.name));
        }
        remarks.into_iter().try_for_each(|(remark, nodes)| {
            writeln!(f, "{}{} {remark}.", if nodes.len() > 1 { "Each of " } else { "" }, in_brief(&nodes))
        })
    }

    fn write_holds(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.holds.iter().map(|it| {
            let shards = Vec::from_iter(it.shards.iter().map(u32::to_string)).join(" ");
            format!("{}\t{shards}\t{}\t{}", it.zone, it.what, it.command)
        });
        section(f, "ZONE\tSHARD\tHELD\tCHECK THE YARD, THEN RUN", rows)?;
        if self.holds.windows(2).any(|pair| pair[0].name == pair[1].name) {
            writeln!(f, "Without --zone, one command releases every zone.")?;
        }
        Ok(())
    }

    fn write_gateways(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (all, count) =
            (self.gateways.len(), |is: fn(&&GatewayView) -> bool| self.gateways.iter().filter(is).count());
        let lost = count(|it| it.contact.is_some_and(|it| it != Contact::Heard));
        match (lost, count(|it| it.contact.is_none())) {
            _ if all == 0 => {}
            (0, 0) => writeln!(f, "{all} of {all} gateways are heard.")?,
            (0, unknown) => {
                writeln!(f, "It is not known whether {unknown} of {all} machines can be braked.")?
            }
            _ => writeln!(f, "{lost} of {all} machines CANNOT be braked.")?,
        }
        if !self.parked.is_empty() {
            writeln!(f, "Parked: {}.", in_brief(&self.parked))?;
        }
        let mut troubles = BTreeMap::<_, Vec<_>>::new();
        for gateway in &self.gateways {
            for trouble in gateway_troubles(gateway) {
                troubles.entry((trouble, &gateway.zone)).or_default().push(&*gateway.endpoint);
            }
        }
        let rows = troubles.into_iter().map(|((trouble, zone), names)| {
            let (named, rest) = names.split_at(names.len().min(ENDPOINTS_NAMED));
            let more = if rest.is_empty() { String::new() } else { format!(" and {} more", rest.len()) };
            format!("{zone}\t{trouble}\t{}{more}", named.join(" "))
        });
        section(f, "ZONE\tGATEWAY\tENDPOINTS", rows)
    }
}

impl fmt::Display for Overview {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{} is {}: {} of {} nodes are ready, and {} of {} shards serve.",
            printable(&self.cluster),
            if self.healthy { "healthy" } else { "NOT healthy" },
            self.nodes.iter().filter(|node| node.state == NodeState::Ready).count(),
            self.nodes.len(),
            self.shards.iter().filter(|shard| shard.leader.is_some()).count(),
            self.shards.len()
        )?;
        self.write_layout(f)?;
        self.write_gateways(f)?;
        self.write_holds(f)?;
        let mut troubles = BTreeMap::<_, Vec<_>>::new();
        for shard in &self.shards {
            shard.trouble.iter().for_each(|it| troubles.entry(it).or_default().push(shard.shard.to_string()));
        }
        let troubles =
            troubles.into_iter().map(|(trouble, shards)| format!("{}\t{trouble}", shards.join(" ")));
        section(f, "SHARDS\tTROUBLE", troubles)?;
        let troubles =
            self.troubles.iter().map(|it| format!("{}\t{}\t{}; {}", it.node, it.name, it.detail, it.advice));
        section(f, "NODE\tTROUBLE\tDETAIL", troubles)?;
        let mut domains = BTreeMap::<_, Vec<_>>::new();
        for shard in &self.shards {
            shard
                .shared_domain
                .iter()
                .for_each(|it| domains.entry(it).or_default().push(shard.shard.to_string()));
        }
        let notes = domains.into_iter().map(|(domain, shards)| {
            format!("{}\ttwo members are in {domain}, whose loss would halt the shard", shards.join(" "))
        });
        section(f, "AT RISK\tNOTE", notes)?;

        let nodes = self.nodes.iter().map(|node| {
            let state = match node.state {
                NodeState::Silent => {
                    return format!("{}\t{}\t-\t-\t-\t-\t-\t-\tsilent", node.name, node.zone);
                }
                NodeState::Ready => "ready",
                NodeState::Waiting => &node.hindrances[0],
            };
            let (up, clock) = (time(node.uptime_s * 1e3), time(node.clock_bound_ms));
            let (leads, backlog) = (format!("{} of {}", node.leads, node.holds), node.backlog);
            format!(
                "{}\t{}\t{up}\t{leads}\t{backlog}\t{clock}\t{}\t{}\t{state}",
                node.name,
                node.zone,
                node.takeovers,
                printable(&node.build)
            )
        });
        section(f, "NODE\tZONE\tUP\tLEADS\tBACKLOG\tCLOCK BOUND\tTAKEOVERS\tBUILD\tSTATE", nodes)?;

        let zones = self
            .zones
            .iter()
            .filter(|zone| !zone.is_complete || zone.stops.delivered + zone.stops.failed > 0)
            .map(|zone| {
                let stops = &zone.stops;
                let times = [stops.p50_ms, stops.p99_ms, stops.max_ms].map(|ms| ms.map_or("-".into(), time));
                let [delivered, failed] = [stops.delivered, stops.failed].map(|count| match count {
                    _ if zone.is_complete => count.to_string(),
                    0 => "unknown".into(),
                    _ => format!("{count} or more"),
                });
                format!("{}\t{delivered}\t{failed}\t{}", zone.name, times.join("\t"))
            });
        section(f, "ZONE\tSTOPS\tFAILED\tP50\tP99\tMAX", zones)?;

        let outcomes = self.outcomes.iter().map(|it| {
            let reason = if it.reason == "none" { "" } else { &it.reason };
            format!("{}\t{}\t{reason}\t{}", priority_name(it.priority), it.outcome, it.count)
        });
        section(f, "PRIORITY\tOUTCOME\tREASON\tMESSAGES", outcomes)?;

        let faults = self.events.iter().filter(|event| event.is_fault).take(EVENTS_SHOWN);
        let faults =
            faults.map(|event| format!("{}\t{} {}", time(event.ago_s * 1e3), event.node, event.text));
        section(f, "AGO\tEVENT", faults)
    }
}
