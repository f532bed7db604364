//! The `[[fault]]` tables, and when each one strikes whom.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Draw, Party, Scenario,
    error::{Problem, needed, only_keys, require},
    file::NEEDS_GATEWAYS,
    values::{Length, Share, SignedNanos},
};

const REPEATS_MAX: u128 = 100_000;
/// For this long an `apply` can be charged with failures.
const APPLY_TAKES: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub at: Duration,
    pub effect: Effect,
    pub nodes: Choice,
    /// `None` lasts to the end of the run.
    pub lasts: Option<Duration>,
    pub every: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Effect {
    Kill,
    /// Asked to stop, so it hands over first.
    Terminate,
    /// An operator moves its replicas away, and at the end back.
    Drain,
    PowerLoss,
    Wipe,
    /// Killed, and restarted with its disk as it was `age` before the kill.
    StaleDisk {
        age: Duration,
    },
    /// Killed, and restarted with damaged bytes in its log.
    CorruptLog,
    /// Kills the client of each zone that has one of the nodes.
    KillClient,
    /// Of the gateways of the nodes' equipment.
    KillGateway,
    PauseGateway,
    Pause,
    Partition {
        one_way: bool,
    },
    SlowLink {
        delay: Duration,
        jitter: Duration,
        loss: f64,
        one_way: bool,
    },
    SlowDisk {
        delay: Duration,
        /// With this, it also does one sync at a time.
        bytes_per_s: Option<u64>,
    },
    FullDisk,
    FailedSync,
    ClockStep {
        by_ns: i64,
    },
    ClockDrift {
        ppm: f64,
    },
    SlowHandler {
        factor: f64,
    },
    /// The spares are appended to the cluster file, the nodes read it again, and the spares start.
    Add,
    /// An operator moves the shards whose home it is, and at the end back.
    Move {
        to: u32,
    },
    /// A change of the layout puts a reserve machine on each node, retires those of earlier strikes, and replaces a rule.
    Apply,
}

impl Effect {
    /// As written after `do`.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::Terminate => "terminate",
            Self::Drain => "drain",
            Self::Add => "add",
            Self::Apply => "apply",
            Self::Move { .. } => "move",
            Self::PowerLoss => "power-loss",
            Self::Wipe => "wipe",
            Self::StaleDisk { .. } => "stale-disk",
            Self::CorruptLog => "corrupt-log",
            Self::KillClient => "kill-client",
            Self::KillGateway => "kill-gateway",
            Self::PauseGateway => "pause-gateway",
            Self::Pause => "pause",
            Self::Partition { .. } => "partition",
            Self::SlowLink { .. } => "slow-link",
            Self::SlowDisk { .. } => "slow-disk",
            Self::FullDisk => "full-disk",
            Self::FailedSync => "failed-sync",
            Self::ClockStep { .. } => "clock-step",
            Self::ClockDrift { .. } => "clock-drift",
            Self::SlowHandler { .. } => "slow-handler",
        }
    }

    pub fn kills_nodes(&self) -> bool {
        matches!(self, Self::Kill | Self::PowerLoss | Self::Wipe | Self::StaleDisk { .. } | Self::CorruptLog)
    }
}

/// What `nodes` says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Choice {
    Listed(Vec<u32>),
    Random(u32),
    Zone(u32),
    Busiest,
    All,
}

/// One strike of a fault.
#[derive(Clone, Debug, PartialEq)]
pub struct Incident {
    pub at: Duration,
    /// No later than [`Scenario::end`], when everything is undone.
    pub until: Duration,
    pub effect: Effect,
    pub victims: Victims,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Victims {
    /// In ascending order.
    Nodes(Vec<u32>),
    /// Known only when the incident begins.
    Busiest,
}

impl Incident {
    /// Whom it strikes. `busiest` is asked only the first time.
    pub fn nodes(&mut self, busiest: impl FnOnce() -> u32) -> Vec<u32> {
        let nodes = match &self.victims {
            Victims::Nodes(nodes) => nodes.clone(),
            Victims::Busiest => vec![busiest()],
        };
        self.victims = Victims::Nodes(nodes.clone());
        nodes
    }
}

/// A change to the faults in force. The number is an index into [`Scenario::incidents`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    End(usize),
    Begin(usize),
}

impl Step {
    /// In order of time. An incident that ends makes way for one that begins at the same moment.
    pub fn all(incidents: &[Incident]) -> Vec<(Duration, Self)> {
        let steps =
            |(index, it): (usize, &Incident)| [(it.at, Self::Begin(index)), (it.until, Self::End(index))];
        let mut steps: Vec<_> = incidents.iter().enumerate().flat_map(steps).collect();
        steps.sort();
        steps
    }
}

impl Scenario {
    /// Every strike that begins before the run ends, in order of time. The seed decides the draws.
    pub fn incidents(&self) -> Vec<Incident> {
        let mut incidents = Vec::new();
        for (index, fault) in self.faults.iter().enumerate() {
            let mut rng = self.rng(Draw::Victims, index as u64);
            let lasts = fault.lasts.or((fault.effect == Effect::Apply).then_some(APPLY_TAKES));
            let times = std::iter::successors(Some(fault.at), |&at| Some(at + fault.every?));
            incidents.extend(times.take_while(|&at| at < self.duration).map(|at| Incident {
                at,
                until: lasts.map_or(self.end(), |lasts| self.end().min(at + lasts)),
                effect: fault.effect,
                victims: self.draw(&fault.nodes, &mut rng),
            }));
        }
        incidents.sort_by_key(|incident| incident.at);
        incidents
    }

    /// The processes on which a fault acts that names this node.
    pub fn struck(&self, effect: Effect, node: u32) -> Vec<Party> {
        match effect {
            Effect::KillClient => vec![Party::Client(self.zone_of(node))],
            Effect::KillGateway | Effect::PauseGateway => self.gateways_of(node).collect(),
            _ => vec![Party::Node(node)],
        }
    }

    /// Whether a partition of these nodes takes a zone's client and gateways with it. They stay with the
    /// zone's first node, unless that is the only node cut off.
    pub fn cuts_off_clients(&self, nodes: &[u32], zone: u32) -> bool {
        nodes.len() > 1 && nodes.contains(&self.nodes_of(zone).start)
    }

    fn draw(&self, choice: &Choice, rng: &mut fastrand::Rng) -> Victims {
        let mut nodes = match *choice {
            Choice::Listed(ref nodes) => nodes.clone(),
            Choice::Random(count) => rng.choose_multiple(0..self.cluster.nodes, count as usize),
            Choice::Zone(zone) => self.nodes_of(zone).collect(),
            Choice::All => (0..self.cluster.nodes).collect(),
            Choice::Busiest => return Victims::Busiest,
        };
        nodes.sort_unstable();
        nodes.dedup();
        Victims::Nodes(nodes)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FaultTable {
    at: Length,
    #[serde(rename = "do")]
    action: Action,
    nodes: toml::Value,
    lasts: Option<Length>,
    every: Option<Length>,
    age: Option<Length>,
    one_way: Option<bool>,
    delay: Option<Length>,
    jitter: Option<Length>,
    loss: Option<Share>,
    mb_per_s: Option<f64>,
    by: Option<SignedNanos>,
    ppm: Option<f64>,
    factor: Option<f64>,
    to: Option<u32>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Action {
    Kill,
    Terminate,
    Drain,
    Add,
    Apply,
    Move,
    PowerLoss,
    Wipe,
    StaleDisk,
    CorruptLog,
    KillClient,
    KillGateway,
    PauseGateway,
    Pause,
    Partition,
    SlowLink,
    SlowDisk,
    FullDisk,
    FailedSync,
    ClockStep,
    ClockDrift,
    SlowHandler,
}

impl FaultTable {
    pub(crate) fn check(self, scenario: &Scenario) -> Result<Fault, Problem> {
        let (lasts, every) = (self.lasts.map(|lasts| lasts.0), self.every.map(|every| every.0));
        require(
            every.is_none_or(|every| every.as_nanos() * REPEATS_MAX >= scenario.duration.as_nanos()),
            "every",
            format!("is too short; a fault may strike {REPEATS_MAX} times"),
        )?;
        let (nodes, zones) = (scenario.cluster.nodes, scenario.terminal.zones);
        let nodes = self.choice(nodes, zones).ok_or_else(|| {
            let text = format!(
                "`nodes` must be a list of numbers below {nodes}, \"random:N\" with N from 1 to {nodes}, \
                 \"zone:Z\" with Z below {zones}, \"busiest\" or \"all\"; {} is none of these",
                self.nodes
            );
            Problem::new("nodes", text)
        })?;
        // An end must come after its beginning.
        let lasts = lasts.map(|lasts| lasts.max(Duration::from_nanos(1)));
        let effect = self.effect()?;
        match effect {
            Effect::Add => {
                let spares: Vec<_> = (scenario.founders()..scenario.cluster.nodes).collect();
                let text = format!("must list all of the cluster's `spares`, which are {spares:?}");
                require(nodes == Choice::Listed(spares), "nodes", text)?;
                only_keys(&[("lasts", lasts.is_some()), ("every", every.is_some())], &[], "\"add\"")?;
            }
            Effect::Apply => {
                require(
                    scenario.founders() == scenario.cluster.nodes,
                    "do",
                    "cannot be \"apply\" in a cluster with `spares`",
                )?;
                only_keys(&[("lasts", lasts.is_some())], &[], "\"apply\"")?;
            }
            Effect::Move { to } => {
                let is_near = |&node: &u32| scenario.zone_of(node) == scenario.zone_of(to);
                let fits = matches!(&nodes, Choice::Listed(nodes) if to < scenario.cluster.nodes && nodes.iter().all(is_near));
                require(fits, "to", "must be a node in the zone of all `nodes`, which must be a list")?;
            }
            Effect::KillGateway | Effect::PauseGateway => {
                require(scenario.terminal.gateways, "do", NEEDS_GATEWAYS)?
            }
            _ => {}
        }
        Ok(Fault { at: self.at.0, effect, nodes, lasts, every })
    }

    fn choice(&self, nodes: u32, zones: u32) -> Option<Choice> {
        if let Some(list) = self.nodes.as_array().filter(|list| !list.is_empty()) {
            let node = |value: &toml::Value| u32::try_from(value.as_integer()?).ok().filter(|&n| n < nodes);
            return list.iter().map(node).collect::<Option<_>>().map(Choice::Listed);
        }
        let text = self.nodes.as_str()?;
        match text.split_once(':') {
            Some(("random", n)) => n.parse().ok().filter(|n| (1..=nodes).contains(n)).map(Choice::Random),
            Some(("zone", zone)) => zone.parse().ok().filter(|&zone| zone < zones).map(Choice::Zone),
            None if text == "busiest" => Some(Choice::Busiest),
            None if text == "all" => Some(Choice::All),
            _ => None,
        }
    }

    fn effect(&self) -> Result<Effect, Problem> {
        let one_way = self.one_way.unwrap_or_default();
        let (effect, keys): (_, &[&str]) = match self.action {
            Action::Kill => (Effect::Kill, &[]),
            Action::Terminate => (Effect::Terminate, &[]),
            Action::Drain => (Effect::Drain, &[]),
            Action::Add => (Effect::Add, &[]),
            Action::Apply => (Effect::Apply, &[]),
            Action::Move => (Effect::Move { to: needed(self.to, "to", "4")? }, &["to"]),
            Action::PowerLoss => (Effect::PowerLoss, &[]),
            Action::Wipe => (Effect::Wipe, &[]),
            Action::StaleDisk => (Effect::StaleDisk { age: needed(self.age, "age", "\"3s\"")?.0 }, &["age"]),
            Action::CorruptLog => (Effect::CorruptLog, &[]),
            Action::KillClient => (Effect::KillClient, &[]),
            Action::KillGateway => (Effect::KillGateway, &[]),
            Action::PauseGateway => (Effect::PauseGateway, &[]),
            Action::Pause => (Effect::Pause, &[]),
            Action::Partition => (Effect::Partition { one_way }, &["one_way"]),
            Action::SlowLink => {
                let (delay, jitter) = (self.delay.unwrap_or_default().0, self.jitter.unwrap_or_default().0);
                let loss = self.loss.unwrap_or_default().0;
                let worsens = self.delay.is_some() || self.jitter.is_some() || self.loss.is_some();
                require(worsens, "delay", "is missing; add it, or `jitter` or `loss`")?;
                (Effect::SlowLink { delay, jitter, loss, one_way }, &["delay", "jitter", "loss", "one_way"])
            }
            Action::SlowDisk => {
                let is_sound = self.mb_per_s.is_none_or(|rate| (0.1..=1e6).contains(&rate));
                require(is_sound, "mb_per_s", "must be from 0.1 to 1000000")?;
                let (delay, rate) = (needed(self.delay, "delay", "\"200ms\"")?.0, self.mb_per_s);
                (
                    Effect::SlowDisk { delay, bytes_per_s: rate.map(|rate| (rate * 1e6) as u64) },
                    &["delay", "mb_per_s"],
                )
            }
            Action::FullDisk => (Effect::FullDisk, &[]),
            Action::FailedSync => (Effect::FailedSync, &[]),
            Action::ClockStep => (Effect::ClockStep { by_ns: needed(self.by, "by", "\"-2s\"")?.0 }, &["by"]),
            Action::ClockDrift => {
                let ppm = needed(self.ppm, "ppm", "500")?;
                require(ppm.abs() <= 1e6, "ppm", "must be from -1000000 to 1000000")?;
                (Effect::ClockDrift { ppm }, &["ppm"])
            }
            Action::SlowHandler => {
                let factor = needed(self.factor, "factor", "10")?;
                require((1.0..=1e9).contains(&factor), "factor", "must be from 1 to 1e9")?;
                (Effect::SlowHandler { factor }, &["factor"])
            }
        };
        let given = [
            ("age", self.age.is_some()),
            ("one_way", self.one_way.is_some()),
            ("delay", self.delay.is_some()),
            ("jitter", self.jitter.is_some()),
            ("loss", self.loss.is_some()),
            ("mb_per_s", self.mb_per_s.is_some()),
            ("by", self.by.is_some()),
            ("ppm", self.ppm.is_some()),
            ("factor", self.factor.is_some()),
            ("to", self.to.is_some()),
        ];
        only_keys(&given, keys, &format!("\"{}\"", effect.name())).map(|()| effect)
    }
}
