//! The report in plain text.

use std::fmt::{self, Display, Formatter};

use indicatif::HumanCount;
use tidegate_check::{FaultFigures, TrafficFigures};
use tidegate_scenario::{Kind, Traffic};

use super::{Conclusion, GatewayCosts, Mode, Report};

const NODES_NAMED: usize = 6;
const COUNTERS_PER_LINE: usize = 4;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.write_setting(f)?;
        self.write_traffic(f)?;
        self.write_failures(f)?;
        write_table(f, &self.fault_rows(), 2)?;
        self.write_costs(f)?;
        self.write_findings(f)?;
        self.stops_in_words().iter().try_for_each(|line| writeln!(f, "{line}"))?;
        f.write_str(&self.verdict_in_words())
    }
}

impl Report {
    /// In the scenario's order.
    pub fn traffic(&self) -> impl Iterator<Item = (&Traffic, &TrafficFigures)> + Clone {
        self.scenario.traffic.iter().filter_map(|it| Some((it, self.verdict.traffic.get(&it.name)?)))
    }

    pub(super) fn write_setting(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let place = match &self.mode {
            Mode::Real { data_file_system } => format!("on this machine, data on {data_file_system}"),
            Mode::Hosts { hosts, data_file_system, .. } => {
                format!("on {hosts} hosts, data on {data_file_system}")
            }
            Mode::Virtual => "simulated".into(),
        };
        let name = self.name.escape_debug();
        writeln!(f, "{name}: {} nodes {place}, {} s, seed {}", self.nodes, self.seconds, self.seed)
    }

    fn write_traffic(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mut rows =
            vec![row("traffic|priority|deadline|offered|valid|on time|p50 ms|p99 ms|p99.9 ms|max ms")];
        for (traffic, figures) in self.traffic() {
            let latency = figures.latency;
            let mut row = vec![
                traffic.name.escape_debug().to_string(),
                figures.priority.clone(),
                format!("{:?}", traffic.deadline),
                HumanCount(figures.offered).to_string(),
                HumanCount(figures.valid).to_string(),
                share(figures.on_time, figures.valid),
            ];
            let failed = if figures.valid == 0 { "-" } else { "failed" };
            let times = [latency.p50_ms, latency.p99_ms, latency.p999_ms, latency.max_ms];
            row.extend(times.map(|ms| ms.map_or(failed.into(), |ms| format!("{ms:.1}"))));
            rows.push(row);
        }
        write_table(f, &rows, 2)
    }

    fn write_failures(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mut heading = "\nOperations that were not on time, and why:\n";
        for (traffic, figures) in self.traffic() {
            if let Some(failures) = failures_in_words(figures) {
                let (heading, name) = (std::mem::take(&mut heading), traffic.name.escape_debug());
                writeln!(f, "{heading}  {name}: {failures}")?;
            }
        }
        Ok(())
    }

    /// With a heading, and a last row for the failures that are charged to no fault. Without faults, only the heading.
    pub(super) fn fault_rows(&self) -> Vec<Vec<String>> {
        let faults = &self.verdict.faults;
        let of_due = |charged: u64, due: u64| match due {
            0 => "-".into(),
            _ => format!("{} of {}", HumanCount(charged), HumanCount(due)),
        };
        let mut rows =
            vec![row("fault|nodes|at|lasted|stops failed|longest outage|not braked|others failed")];
        rows.extend(faults.iter().map(|fault| {
            vec![
                fault.action.clone(),
                node_list(&fault.nodes),
                format!("{:.1} s", fault.at_s),
                format!("{:.2} s", fault.until_s - fault.at_s),
                of_due(fault.stops_charged, fault.stops_due),
                // Stops only sample an outage, which may have ended long before the next.
                fault.charged_outage_ms.map_or("-".into(), |ms| format!("≤ {:.0} ms", ms.ceil())),
                fault
                    .not_braked_charged
                    .filter(|&it| it + fault.stops_due > 0)
                    .map_or("-".into(), |it| HumanCount(it).to_string()),
                of_due(fault.others_charged, fault.others_due),
            ]
        }));
        let rest = |due: u64, failed: u64, charged: fn(&FaultFigures) -> u64| match due {
            0 => "-".into(),
            _ => HumanCount(failed.saturating_sub(faults.iter().map(charged).sum())).to_string(),
        };
        let [late, unbraked, all] = self.failed_stops();
        let others = self.traffic().filter(|(traffic, _)| !matches!(traffic.kind, Kind::Stop { .. }));
        let moments = || others.clone().flat_map(|(_, figures)| &figures.timeline);
        let failed = moments().map(|it| it.valid - it.on_time).sum();
        let unclear = [0, 1, 2].map(|column| faults.iter().map(|it| it.unclear[column]).sum::<u64>());
        if unclear != [0; 3] {
            let [stops, brakes, others] = unclear.map(HumanCount);
            rows.push(row(&format!("unknown||||{stops}||{brakes}|{others}")));
        }
        rows.extend((!faults.is_empty()).then(|| {
            vec![
                "no fault".into(),
                String::new(),
                String::new(),
                String::new(),
                rest(all, late, |it| it.stops_charged + it.unclear[0]),
                String::new(),
                rest(all, unbraked, |it| it.not_braked_charged.unwrap_or(0) + it.unclear[1]),
                rest(moments().map(|it| it.valid).sum(), failed, |it| it.others_charged + it.unclear[2]),
            ]
        }));
        if self.gateways.is_none() {
            rows.iter_mut().for_each(|row| _ = row.remove(6));
        }
        rows
    }

    pub(super) fn write_costs(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let on_time = self.verdict.on_time_messages_per_s;
        write!(f, "\n{} messages a second on time", HumanCount(on_time as u64))?;
        if let Some(cores) = self.cores {
            let per_core = HumanCount((on_time / cores) as u64);
            write!(f, " on {cores:.2} cores ({per_core} a core)")?;
        }
        if let Some(rss) = self.peak_node_rss_mb {
            write!(f, "; largest node {rss:.0} MB")?;
        }
        let backlog = HumanCount(self.peak_backlog);
        writeln!(f, "\n{:.2} datagrams a message; peak backlog {backlog}", self.datagrams_per_message)?;
        self.gateways.iter().try_for_each(|gateways| self.write_gateways(f, gateways))?;
        let counted = self.counters.iter().filter(|&(_, &count)| count > 0);
        let counted: Vec<_> =
            counted.map(|(name, &n)| format!("{} {}", name.replace('_', " "), HumanCount(n))).collect();
        counted.chunks(COUNTERS_PER_LINE).try_for_each(|line| writeln!(f, "  {}", line.join("; ")))?;
        self.busiest_node.iter().try_for_each(|busiest| {
            let [equipment, planning] =
                [&busiest.equipment, &busiest.planning].map(|pool| 100.0 * pool.handler_s / self.seconds);
            writeln!(
                f,
                "Busiest node {}: handlers took {equipment:.0}% of a core for equipment, {planning:.0}% for planning",
                busiest.node
            )
        })
    }

    fn write_gateways(&self, f: &mut Formatter<'_>, it: &GatewayCosts) -> fmt::Result {
        let (count, sent) = (HumanCount(it.count.into()), HumanCount(it.sent_per_s as u64));
        write!(f, "{count} gateways sent {sent} datagrams a second")?;
        if let (Some(cores), Some(nodes)) = (it.cores, self.node_cores) {
            write!(f, " on {cores:.2} cores, beside the nodes' {nodes:.2}")?;
        }
        if let Some(sent) = it.idle_sent_per_s {
            write!(f, "; when idle, {}", HumanCount(sent as u64))?;
        }
        if let (Some(cores), Some(nodes)) = (it.idle_cores, it.idle_node_cores) {
            write!(f, " on {cores:.2} cores, beside {nodes:.2}")?;
        }
        writeln!(f)
    }

    /// A line for each traffic of stops. A drill can keep every promise and still stop nothing.
    pub(super) fn stops_in_words(&self) -> Vec<String> {
        let stops = self.traffic().filter(|(traffic, _)| matches!(traffic.kind, Kind::Stop { .. }));
        let line = |(traffic, figures): (&Traffic, &TrafficFigures)| {
            let of_all = |count| format!("{} ({})", HumanCount(count), share(count, figures.offered));
            let (name, offered) = (traffic.name.escape_debug(), HumanCount(figures.offered));
            let confirmed = format!("{} confirmed within {:?}", of_all(figures.on_time), traffic.deadline);
            let Some(brakes) = &figures.brakes else {
                return format!("{name}: of {offered} stops, {confirmed}.");
            };
            let untimed =
                if brakes.stops_without_gateways == figures.offered { "not measured" } else { "failed" };
            let [p50, p999] = [brakes.brake_p50_ms, brakes.brake_p999_ms]
                .map(|ms| ms.map_or(untimed.into(), |ms| format!("{ms:.1} ms")));
            let confirmed = match brakes.stops_without_gateways {
                0 => confirmed,
                count => format!("{confirmed}. {} had no gateway left", HumanCount(count)),
            };
            format!(
                "{name}: of {offered} stops, {} braked and {confirmed}. Button to brake: median {p50}, p99.9 {p999}. \
                 Struck gateways were left out of that {} times, and {} default stops or replays ran.",
                of_all(brakes.wholly_braked),
                HumanCount(brakes.gateways_left_out),
                HumanCount(brakes.default_stops),
            )
        };
        stops.map(line).collect()
    }

    /// Crashes, notes, excuses and violations.
    pub(super) fn write_findings(&self, f: &mut Formatter<'_>) -> fmt::Result {
        use tidegate_check::Excused::*;
        for crash in &self.crashes {
            let last_words = crash.last_words.replace('\n', "\n    ");
            writeln!(
                f,
                "\nCRASH: {} ended by itself at {:.1} s, with {last_words}",
                crash.party, crash.at_s
            )?;
        }
        writeln!(f)?;
        self.notes.iter().try_for_each(|note| writeln!(f, "Note: {note}."))?;
        let count = |kind| HumanCount(self.verdict.excused.get(&kind).copied().unwrap_or(0));
        let [fault, stall, rule, stop] = [MissByFault, MissByStall, MissByRule, MissByStop].map(count);
        writeln!(
            f,
            "Excused misses: {fault} by faults, {stall} by stalls, {rule} by rules, {stop} by stops."
        )?;
        let [fault, stall, turn, unknown] =
            [ReportByFault, ReportByStall, ReportByOwnTurn, ReportUnknown].map(count);
        writeln!(
            f,
            "Excused late reports: {fault} by faults, {stall} by stalls, {turn} by their actors' turns, {unknown} unknown."
        )?;
        let [fault, stall] = [BrakeByFault, BrakeByStall].map(count);
        writeln!(f, "Excused late brakes: {fault} by faults, {stall} by stalls.")?;
        if self.verdict.unsettled() > 0 {
            let [misses, reports, brakes] = [MissByLoad, ReportByLoad, BrakeByLoad].map(count);
            writeln!(
                f,
                "Cannot tell: {misses} misses, {reports} late reports and {brakes} late brakes came with stalls that the drill's own load may have caused."
            )?;
        }
        if !self.hosts_without_records.is_empty() {
            writeln!(f, "Note: records are missing from hosts {}.", node_list(&self.hosts_without_records))?;
        }
        if self.verdict.unanswered_actors > 0 {
            writeln!(f, "Note: {} actors did not give their final state.", self.verdict.unanswered_actors)?;
        }
        for (violation, &count) in self.verdict.violations.iter().filter(|&(_, &count)| count > 0) {
            writeln!(f, "VIOLATION {violation}: {}", HumanCount(count))?;
            let mut examples = self.verdict.examples.get(violation).into_iter().flatten();
            examples.try_for_each(|example| writeln!(f, "  {example}"))?;
        }
        Ok(())
    }

    /// How many stops were not confirmed in time, how many did not brake in time, and how many there were.
    pub(super) fn failed_stops(&self) -> [u64; 3] {
        let stops = self.traffic().filter(|(traffic, _)| matches!(traffic.kind, Kind::Stop { .. }));
        stops.fold([0; 3], |[late, unbraked, all], (_, it)| {
            let braked = it.brakes.as_ref().map_or(it.offered, |brakes| brakes.wholly_braked);
            [late + it.offered - it.on_time, unbraked + it.offered.saturating_sub(braked), all + it.offered]
        })
    }

    /// A stop that is reported as failed breaks no promise, so the one must not be read without the other.
    pub(super) fn verdict_in_words(&self) -> String {
        let [late, unbraked, all] = self.failed_stops().map(HumanCount);
        let stops = match (late.0, unbraked.0) {
            _ if all.0 == 0 => String::new(),
            (0, 0) => format!(" All {all} stops were on time."),
            (_, 0) => format!(" Of {all} stops, {late} were NOT confirmed in time."),
            _ => format!(" Of {all} stops, {unbraked} did NOT brake and {late} were not confirmed in time."),
        };
        let resumes = match self.failed_resumes() {
            0 => String::new(),
            count => format!(" Resumes that were not confirmed in time: {}.", HumanCount(count)),
        };
        format!("{}{stops}{resumes}", self.conclusion().in_words())
    }

    /// The live page counts these with the failed stops.
    pub(super) fn failed_resumes(&self) -> u64 {
        self.traffic().map(|(_, figures)| figures.resumes_failed).sum()
    }
}

/// The first numbers add up to the valid operations that were not on time.
pub(super) fn failures_in_words(figures: &TrafficFigures) -> Option<String> {
    let list = |items: &[(&str, u64)]| {
        let items = items.iter().filter(|(_, count)| *count > 0);
        items.map(|&(what, count)| format!("{} {what}", HumanCount(count))).collect::<Vec<_>>().join("; ")
    };
    let (failed, superseded) = (figures.valid - figures.on_time, figures.superseded_by_stops);
    let unfit = (figures.offered - figures.valid).saturating_sub(superseded);
    let invalid = list(&[("stale or unconfirmed on purpose", unfit), ("superseded by a stop", superseded)]);
    let unbraked = figures.brakes.as_ref().map_or(0, |brakes| brakes.not_braked_at_s.len() as u64);
    let parts = [
        (failed > 0).then(|| format!("{} in all: {}.", HumanCount(failed), list(&figures.all_causes()))),
        (unbraked > 0).then(|| format!("{} did not brake every machine in time.", HumanCount(unbraked))),
        (!invalid.is_empty()).then(|| format!("Not valid, and so not counted: {invalid}.")),
    ];
    parts.into_iter().flatten().reduce(|first, second| format!("{first} {second}"))
}

impl Conclusion {
    pub(super) fn in_words(self) -> &'static str {
        match self {
            Self::PromisesKept => "No promise was broken.",
            Self::PromiseBroken => "A PROMISE WAS BROKEN.",
            Self::Incomplete => {
                "INCOMPLETE: no broken promise was found, but not everything could be checked."
            }
        }
    }
}

/// Rounded down, so that only all is 100%.
pub(super) fn share(part: u64, whole: u64) -> String {
    match (part * 100_000).checked_div(whole) {
        None => "-".into(),
        Some(100_000) => "100%".into(),
        Some(share) => format!("{}.{:03}%", share / 1000, share % 1000),
    }
}

pub(crate) fn node_list(nodes: &[u32]) -> String {
    let named: Vec<_> = nodes.iter().take(NODES_NAMED).map(u32::to_string).collect();
    match nodes.len().saturating_sub(NODES_NAMED) {
        0 => named.join(", "),
        more => format!("{} and {more} more", named.join(", ")),
    }
}

fn row(cells: &str) -> Vec<String> {
    cells.split('|').map(String::from).collect()
}

/// The first `text_columns` are aligned left and the rest right. A heading alone is left out.
fn write_table(f: &mut Formatter<'_>, rows: &[Vec<String>], text_columns: usize) -> fmt::Result {
    if rows.len() < 2 {
        return Ok(());
    }
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: Vec<_> = (0..rows[0].len()).map(width).collect();
    writeln!(f)?;
    rows.iter().try_for_each(|row| {
        let cells = row.iter().zip(&widths).enumerate().map(|(column, (cell, &width))| {
            if column < text_columns { format!("{cell:<width$}") } else { format!("{cell:>width$}") }
        });
        writeln!(f, "{}", cells.collect::<Vec<_>>().join("  "))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_failure_in_millions_does_not_round_to_all() {
        assert_eq!([share(9_999_999, 10_000_000), share(7, 7), share(0, 0)], ["99.999%", "100%", "-"]);
    }
}
