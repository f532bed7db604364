//! The `[[traffic]]` tables.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Scenario, Terminal,
    error::{Problem, needed, only_keys, require},
    values::{Length, Share, SignedNanos},
};

pub(crate) const BYTES_MAX: u32 = 4 << 20;
/// Of all traffic together.
const MESSAGES_PER_S_MAX: f64 = 1e7;
/// A sender numbers its operations of one traffic in 32 bits.
const MESSAGES_MAX: f64 = 4e9;
const BURST_MAX: u32 = 1_000_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    pub name: String,
    pub kind: Kind,
    pub from: Sender,
    pub to: Target,
    /// Operations a second in the whole terminal. More than zero.
    pub rate: f64,
    pub arrival: Arrival,
    pub priority: Priority,
    /// From the moment the operation was due.
    pub deadline: Duration,
    /// The least and most payload, drawn log-uniformly.
    pub bytes: (u32, u32),
    pub work: Duration,
    /// What each timer's turn spends in an actor that sends this traffic.
    pub timer_work: Duration,
    /// The share sent inside the sender's zone. The rest goes anywhere.
    pub local: f64,
    pub zipf: f64,
    /// If there are any, each of its turns publishes a record.
    pub readers: u16,
    pub target_node: Option<u32>,
    /// After the warm-up. `None` runs through the warm-up too.
    pub start: Option<Duration>,
    /// After the warm-up. `None` runs to the end.
    pub stop: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    Message {
        release: Duration,
    },
    /// Each is followed by a resume to the same equipment, `resume_after` later.
    Stop {
        zones: u32,
        resume_after: Option<Duration>,
    },
    /// `gap_ns` is the least and most time from the confirmation's send to the lift's.
    Lift {
        fresh: Duration,
        gap_ns: (i64, i64),
        unconfirmed: f64,
    },
    /// Over at least `span` nodes. If `gathered`, its messages are sent singly, and a rule makes the group.
    Group {
        members: u32,
        span: u32,
        gathered: bool,
        release: Duration,
    },
    Sequence {
        members: u32,
        release: Duration,
    },
}

impl Kind {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Message { .. } => "message",
            Self::Stop { .. } => "stop",
            Self::Lift { .. } => "lift",
            Self::Group { .. } => "group",
            Self::Sequence { .. } => "sequence",
        }
    }

    pub fn release(&self) -> Duration {
        match *self {
            Self::Message { release } | Self::Group { release, .. } | Self::Sequence { release, .. } => {
                release
            }
            Self::Stop { .. } | Self::Lift { .. } => Duration::ZERO,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Sender {
    Carrier,
    Crane,
    Planner,
    Client,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Target {
    Carrier,
    Crane,
    Planner,
    /// Carriers and cranes.
    Equipment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Arrival {
    Poisson,
    /// Every sender on the same tick.
    Periodic,
    /// This many operations back to back.
    Burst(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Priority {
    Safety,
    Control,
    Normal,
    Bulk,
}

impl Priority {
    pub fn name(self) -> &'static str {
        match self {
            Self::Safety => "safety",
            Self::Control => "control",
            Self::Normal => "normal",
            Self::Bulk => "bulk",
        }
    }
}

impl Scenario {
    /// About how many messages are offered in the whole run.
    pub fn messages(&self) -> f64 {
        let seconds = |traffic: &Traffic| {
            let start = traffic.start.map_or(Duration::ZERO, |start| self.warmup + start);
            let stop = self.warmup + traffic.stop.map_or(self.duration, |stop| stop.min(self.duration));
            stop.saturating_sub(start).as_secs_f64()
        };
        self.traffic.iter().map(|traffic| self.messages_per_s(traffic) * seconds(traffic)).sum()
    }

    fn messages_per_s(&self, traffic: &Traffic) -> f64 {
        let messages = match traffic.kind {
            Kind::Message { .. } => 1,
            Kind::Lift { .. } => 2,
            Kind::Stop { zones, resume_after } => {
                let recipients = zones * self.terminal.count(traffic.to).div_ceil(self.terminal.zones);
                recipients * (1 + u32::from(resume_after.is_some()))
            }
            Kind::Group { members, .. } | Kind::Sequence { members, .. } => members,
        };
        traffic.rate * f64::from(messages)
    }

    /// Whether a drill can offer and check all the traffic so far.
    pub(crate) fn check_load(&self) -> Result<(), Problem> {
        let (rate, all) =
            (self.traffic.iter().map(|it| self.messages_per_s(it)).sum::<f64>(), self.messages());
        let fix =
            format!("brings all traffic to {rate:e} messages a second; the limit is {MESSAGES_PER_S_MAX:e}");
        require(rate <= MESSAGES_PER_S_MAX, "rate", fix)?;
        let fix = format!(
            "brings the run to {all:e} messages; the limit is {MESSAGES_MAX:e}, so lower it or `duration`"
        );
        require(all <= MESSAGES_MAX, "rate", fix)
    }
}

impl Terminal {
    pub fn count(&self, target: Target) -> u32 {
        match target {
            Target::Carrier => self.carriers,
            Target::Crane => self.cranes,
            Target::Planner => self.planners,
            Target::Equipment => self.carriers + self.cranes,
        }
    }

    pub fn senders(&self, sender: Sender) -> u32 {
        match sender {
            Sender::Carrier => self.carriers,
            Sender::Crane => self.cranes,
            Sender::Planner => self.planners,
            Sender::Client => self.zones,
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TrafficTable {
    name: String,
    kind: KindName,
    from: Sender,
    to: Option<Target>,
    rate: f64,
    arrival: Option<ArrivalName>,
    burst: Option<u32>,
    priority: Priority,
    deadline: Length,
    bytes: Option<Bytes>,
    #[serde(default)]
    work: Length,
    #[serde(default)]
    timer_work: Length,
    #[serde(default)]
    local: Share,
    #[serde(default)]
    zipf: f64,
    #[serde(default)]
    readers: u16,
    target_node: Option<u32>,
    start: Option<Length>,
    stop: Option<Length>,
    release: Option<Length>,
    zones: Option<u32>,
    resume_after: Option<Length>,
    fresh: Option<Length>,
    gap: Option<(SignedNanos, SignedNanos)>,
    unconfirmed: Option<Share>,
    members: Option<u32>,
    span: Option<u32>,
    gathered: Option<bool>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum KindName {
    Message,
    Stop,
    Lift,
    Group,
    Sequence,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum ArrivalName {
    Poisson,
    Periodic,
    Burst,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(untagged, expecting = "write a number of bytes, such as 64, or [least, most]")]
enum Bytes {
    Fixed(u32),
    Between([u32; 2]),
}

impl TrafficTable {
    pub(crate) fn check(self, scenario: &Scenario) -> Result<Traffic, Problem> {
        let Scenario { terminal, cluster, .. } = scenario;
        let is_new = scenario.traffic.iter().all(|other| other.name != self.name);
        require(is_new && !self.name.is_empty(), "name", "must differ from every other, and not be empty")?;
        let to = self.target()?;
        require(terminal.senders(self.from) > 0, "from", "names no actor; add some under [terminal]")?;
        require(terminal.count(to) > 0, "to", "names no actor; add some under [terminal]")?;
        let has_timer = self.from != Sender::Client && self.priority != Priority::Safety;
        require(
            has_timer || self.timer_work.0.is_zero(),
            "timer_work",
            "needs an actor as the sender, and a priority below safety",
        )?;
        require(self.rate > 0.0, "rate", "must be more than 0")?;
        require(!self.deadline.0.is_zero(), "deadline", "must be more than zero")?;
        require((0.0..=100.0).contains(&self.zipf), "zipf", "must be from 0 to 100")?;
        require(
            self.target_node.is_none_or(|node| node < cluster.nodes),
            "target_node",
            format!("must be from 0 to {}", cluster.nodes - 1),
        )?;
        let (start, stop) = (self.start.map(|at| at.0), self.stop.map(|at| at.0));
        require(stop.is_none() || start < stop, "stop", "must be later than `start`")?;
        let bytes = match self.bytes.unwrap_or(Bytes::Fixed(64)) {
            Bytes::Fixed(bytes) => (bytes, bytes),
            Bytes::Between([least, most]) => (least, most),
        };
        require(bytes.0 <= bytes.1, "bytes", "must be [least, most]; swap them")?;
        require(bytes.1 <= BYTES_MAX, "bytes", format!("must be at most {BYTES_MAX}"))?;
        Ok(Traffic {
            kind: self.kind(scenario, to)?,
            arrival: self.arrival()?,
            name: self.name,
            from: self.from,
            to,
            rate: self.rate,
            priority: self.priority,
            deadline: self.deadline.0,
            bytes,
            work: self.work.0,
            timer_work: self.timer_work.0,
            local: self.local.0,
            zipf: self.zipf,
            readers: self.readers,
            target_node: self.target_node,
            start,
            stop,
        })
    }

    fn target(&self) -> Result<Target, Problem> {
        let (only, fix) = match self.kind {
            KindName::Stop => (Target::Equipment, "must be \"equipment\" for a stop"),
            KindName::Lift => (Target::Crane, "must be \"crane\" for a lift"),
            _ => return needed(self.to, "to", "\"planner\""),
        };
        require(self.to.is_none_or(|to| to == only), "to", fix).map(|()| only)
    }

    fn arrival(&self) -> Result<Arrival, Problem> {
        let burst = self.burst.unwrap_or(1);
        require((1..=BURST_MAX).contains(&burst), "burst", format!("must be from 1 to {BURST_MAX}"))?;
        let steady = match self.arrival.unwrap_or(ArrivalName::Poisson) {
            ArrivalName::Burst => return Ok(Arrival::Burst(burst)),
            ArrivalName::Poisson => Arrival::Poisson,
            ArrivalName::Periodic => Arrival::Periodic,
        };
        require(burst == 1, "burst", "needs arrival = \"burst\"; add that").map(|()| steady)
    }

    fn kind(&self, scenario: &Scenario, to: Target) -> Result<Kind, Problem> {
        let Scenario { terminal, cluster, .. } = scenario;
        let release = self.release.unwrap_or_default().0;
        require(release < self.deadline.0, "release", "must be shorter than `deadline`")?;
        let members = || {
            let (members, most) = (needed(self.members, "members", "4")?, terminal.count(to));
            let fix = format!("must be from 1 to {most}, the number of such actors");
            require((1..=most).contains(&members), "members", fix).map(|()| members)
        };
        let (kind, keys): (_, &[&str]) = match self.kind {
            KindName::Message => (Kind::Message { release }, &["release"]),
            KindName::Stop => {
                let (zones, most) = (self.zones.unwrap_or(1), terminal.zones);
                require((1..=most).contains(&zones), "zones", format!("must be from 1 to {most}"))?;
                let resume_after = self.resume_after.map(|after| after.0);
                let can_resume = resume_after.is_none() || self.priority == Priority::Safety;
                require(can_resume, "resume_after", "needs priority = \"safety\"")?;
                (Kind::Stop { zones, resume_after }, &["zones", "resume_after"])
            }
            KindName::Lift => {
                let fix = "\"lift\" needs a carrier to confirm it; add some under [terminal]";
                require(terminal.carriers > 0, "kind", fix)?;
                let gap_ns = self.gap.map_or((0, 0), |(least, most)| (least.0, most.0));
                require(gap_ns.0 <= gap_ns.1, "gap", "must be [least, most]; swap them")?;
                let fresh = self.fresh.map_or(Duration::from_millis(150), |fresh| fresh.0);
                require(!fresh.is_zero(), "fresh", "must be more than zero")?;
                let unconfirmed = self.unconfirmed.unwrap_or_default().0;
                (Kind::Lift { fresh, gap_ns, unconfirmed }, &["fresh", "gap", "unconfirmed"])
            }
            KindName::Group => {
                let (members, span) = (members()?, self.span.unwrap_or(1).max(1));
                let most = members.min(cluster.nodes);
                require(
                    span <= most,
                    "span",
                    format!("must be at most {most}, given the members and nodes"),
                )?;
                let gathered = self.gathered.unwrap_or(false);
                let can_gather = members > 1 && self.priority != Priority::Safety;
                require(
                    !gathered || can_gather,
                    "gathered",
                    "needs two members, and a priority below safety",
                )?;
                (
                    Kind::Group { members, span, gathered, release },
                    &["members", "span", "gathered", "release"],
                )
            }
            KindName::Sequence => (Kind::Sequence { members: members()?, release }, &["members", "release"]),
        };
        let given = [
            ("release", self.release.is_some()),
            ("zones", self.zones.is_some()),
            ("resume_after", self.resume_after.is_some()),
            ("fresh", self.fresh.is_some()),
            ("gap", self.gap.is_some()),
            ("unconfirmed", self.unconfirmed.is_some()),
            ("members", self.members.is_some()),
            ("span", self.span.is_some()),
            ("gathered", self.gathered.is_some()),
        ];
        only_keys(&given, keys, &format!("a {}", kind.name())).map(|()| kind)
    }
}
