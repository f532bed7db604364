//! A drill's result: the checker's verdict beside what the run cost.

mod html;
mod summary;
mod usage;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
pub(crate) use summary::node_list;
use tidegate_check::Verdict;
use tidegate_scenario::{Party, Scenario};
pub use usage::{Counts, Reading, Second, Usage};

const REPORT_VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "mode", rename_all = "snake_case")]
pub enum Mode {
    /// Real processes on one machine.
    Real {
        data_file_system: String,
    },
    Hosts {
        hosts: u32,
        data_file_system: String,
        clock_error_ms: f64,
    },
    /// In the simulator, which knows nothing of memory, and of CPU time only if the scenario has `processors`.
    Virtual,
}

/// Serializes to the JSON report. [`Display`](std::fmt::Display) gives the summary.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub version: u32,
    pub name: String,
    pub seed: u64,
    #[serde(flatten)]
    pub mode: Mode,
    pub nodes: u32,
    pub seconds: f64,
    /// From the start of the first process until all were ready. Only on one real machine.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ready_after_s: Option<f64>,
    /// CPU seconds of all nodes, clients and gateways, per second.
    pub cores: Option<f64>,
    /// The nodes' part of that.
    pub node_cores: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gateways: Option<GatewayCosts>,
    pub median_node_cores: Option<f64>,
    pub max_node_cores: Option<f64>,
    pub peak_node_rss_mb: Option<f64>,
    pub peak_backlog: u64,
    pub datagrams_per_message: f64,
    #[serde(flatten)]
    pub verdict: Verdict,
    /// The runtime's own, summed over all processes.
    pub counters: BTreeMap<String, u64>,
    pub busiest_node: Option<BusiestNode>,
    /// Of the largest node in each second.
    pub node_rss_mb_by_second: Vec<f32>,
    pub crashes: Vec<Crash>,
    /// Hosts that gave no result, or lost the records of an earlier run.
    pub hosts_without_records: Vec<u32>,
    /// Whatever weakens this report.
    pub notes: Vec<String>,
    #[serde(skip)]
    scenario: Scenario,
}

/// What all gateways cost together. The simulator knows only what they send.
#[derive(Clone, Debug, Serialize)]
pub struct GatewayCosts {
    pub count: u32,
    pub cores: Option<f64>,
    pub sent_per_s: f64,
    pub received_per_s: Option<f64>,
    /// The same before the warm-up, when all were attached and no traffic ran.
    pub idle_cores: Option<f64>,
    pub idle_sent_per_s: Option<f64>,
    pub idle_received_per_s: Option<f64>,
    /// All that the nodes took just then, which bounds what idle gateways cost them.
    pub idle_node_cores: Option<f64>,
}

impl GatewayCosts {
    fn new(scenario: &Scenario, mode: &Mode, usage: &BTreeMap<Party, Usage>) -> Self {
        let (mut busy, mut idle, mut idle_nodes) = <(Counts, Counts, Counts)>::default();
        let mut all_idled = true;
        for (party, usage) in usage {
            let sum = match party {
                Party::Node(_) => &mut idle_nodes,
                Party::Client(_) => continue,
                Party::Gateways { .. } => {
                    busy.add(&usage.counts, 1.0 / scenario.duration.as_secs_f64());
                    all_idled &= usage.idle_s > 0.0;
                    &mut idle
                }
            };
            sum.add(&usage.idle, 1.0 / usage.idle_s.max(f64::EPSILON));
        }
        let is_real = *mode != Mode::Virtual;
        let measured_idle = |figure| (is_real && all_idled).then_some(figure);
        Self {
            count: scenario.terminal.gateway_count(),
            cores: is_real.then_some(busy.cpu_s),
            sent_per_s: busy.datagrams,
            received_per_s: is_real.then_some(busy.received_datagrams),
            idle_cores: measured_idle(idle.cpu_s),
            idle_sent_per_s: all_idled.then_some(idle.datagrams),
            idle_received_per_s: measured_idle(idle.received_datagrams),
            idle_node_cores: measured_idle(idle_nodes.cpu_s),
        }
    }
}

/// The node that spent the most time in handlers.
#[derive(Clone, Debug, Serialize)]
pub struct BusiestNode {
    pub node: u32,
    pub equipment: PoolTime,
    pub planning: PoolTime,
}

#[derive(Clone, Debug, Serialize)]
pub struct PoolTime {
    pub handler_s: f64,
    pub handler_s_by_second: Vec<f32>,
}

/// A process ended although no fault called for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Crash {
    pub party: Party,
    /// After the warm-up.
    pub at_s: f64,
    pub down_s: f64,
    pub last_words: String,
}

/// What a drill's exit code says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conclusion {
    PromisesKept = 0,
    PromiseBroken = 1,
    /// Nothing was found broken, but not everything could be checked.
    Incomplete = 2,
}

impl Report {
    pub fn new(scenario: &Scenario, mode: Mode, verdict: Verdict, usage: &BTreeMap<Party, Usage>) -> Self {
        let seconds = scenario.duration.as_secs_f64();
        let mut total = Counts::default();
        usage.values().for_each(|usage| total.add(&usage.counts, 1.0));
        let nodes: Vec<_> = (0..scenario.cluster.nodes)
            .filter_map(|node| Some((node, usage.get(&Party::Node(node))?)))
            .collect();
        let mut node_cores: Vec<_> = nodes.iter().map(|(_, usage)| usage.counts.cpu_s / seconds).collect();
        node_cores.sort_by(f64::total_cmp);
        let measured = |figure: Option<f64>| figure.filter(|_| mode != Mode::Virtual);
        let timed = |figure: Option<f64>| measured(figure).or(scenario.processors.and(figure));
        let rss_in = |second: usize| {
            nodes.iter().filter_map(|(_, usage)| Some(usage.seconds.get(second)?.rss_mb)).reduce(f32::max)
        };
        let never = scenario.faults.iter().filter(|fault| fault.at >= scenario.duration).count();
        let never =
            (never > 0).then(|| format!("{never} of the faults never struck: the run ended before `at`"));
        Self {
            version: REPORT_VERSION,
            name: scenario.name.clone(),
            seed: scenario.seed,
            nodes: scenario.cluster.nodes,
            seconds,
            cores: timed(Some(total.cpu_s / seconds)),
            node_cores: timed(Some(node_cores.iter().sum())),
            gateways: scenario.terminal.gateways.then(|| GatewayCosts::new(scenario, &mode, usage)),
            median_node_cores: timed(node_cores.get(node_cores.len() / 2).copied()),
            max_node_cores: timed(node_cores.last().copied()),
            peak_node_rss_mb: measured(
                nodes.iter().map(|(_, usage)| usage.peak_rss_mb.into()).reduce(f64::max),
            ),
            peak_backlog: nodes.iter().map(|(_, usage)| usage.peak_backlog).max().unwrap_or(0),
            datagrams_per_message: total.datagrams / verdict.offered_messages.max(1) as f64,
            counters: total.others.into_iter().map(|(name, count)| (name, count.round() as u64)).collect(),
            busiest_node: BusiestNode::among(&nodes),
            node_rss_mb_by_second: (0..).map_while(rss_in).filter(|_| mode != Mode::Virtual).collect(),
            mode,
            verdict,
            crashes: Vec::new(),
            ready_after_s: None,
            hosts_without_records: Vec::new(),
            notes: never.into_iter().collect(),
            scenario: scenario.clone(),
        }
    }

    pub fn conclusion(&self) -> Conclusion {
        if !self.verdict.promises_kept() {
            Conclusion::PromiseBroken
        } else if self.verdict.unanswered_actors > 0
            || self.verdict.losses_unchecked
            || self.verdict.unsettled() > 0
        {
            Conclusion::Incomplete
        } else {
            Conclusion::PromisesKept
        }
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a report is plain data") + "\n"
    }
}

impl BusiestNode {
    fn among(nodes: &[(u32, &Usage)]) -> Option<Self> {
        let busy = |usage: &Usage| usage.counts.handler_s.iter().sum::<f64>();
        let &(node, usage) = nodes.iter().max_by(|a, b| busy(a.1).total_cmp(&busy(b.1)))?;
        let [equipment, planning] = [0, 1].map(|pool| PoolTime {
            handler_s: usage.counts.handler_s[pool],
            handler_s_by_second: usage.seconds.iter().map(|second| second.handler_s[pool]).collect(),
        });
        Some(Self { node, equipment, planning })
    }
}
