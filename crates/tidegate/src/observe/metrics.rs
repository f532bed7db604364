//! One node's Prometheus metrics and readiness check. No label holds a user's text.

use std::{collections::BTreeMap, fmt, net::SocketAddr, sync::Arc};

use axum::{
    Router,
    http::{StatusCode, header},
    routing::get,
};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, NoLabelSet, text},
    metrics::MetricType::{self, Counter, Gauge, Histogram},
    registry::Registry,
};
use tidegate_node::{IoCounters, JobCounters, NodeHandle};
use tidegate_proto::{
    Cluster, Pool, Role, ShardStatus, Span,
    observe::{Contact, StopTimes},
};

use super::{Server, gateways::commanded, totals::Totals, watcher::Reading, words::hindrances};
use crate::{Error, Layout, plain::priority_name};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const POOLS: [(Pool, &str); 2] = [(Pool::Equipment, "equipment"), (Pool::Planning, "planning")];

/// Serves `/metrics` and `/ready` for a node in this process.
///
/// Requests are served one at a time, and each waits for the node's next wake-up. So however many there
/// are, they take a bounded share of the node's time.
pub fn serve_metrics(node: Arc<NodeHandle>, layout: &Layout, address: SocketAddr) -> Result<Server, Error> {
    let (node, first) = (Arc::downgrade(&node), layout.cluster().clone());
    let scrape = move || {
        let cluster = node.upgrade().and_then(|node| node.cluster()).unwrap_or_else(|| first.clone());
        let status = node.upgrade().and_then(|node| node.status());
        let status = status.ok_or((StatusCode::SERVICE_UNAVAILABLE, "it has stopped\n".to_string()))?;
        let reading = (status.node, status.observation);
        Ok(Scrape {
            hindrances: hindrances(&cluster, &reading),
            cluster: cluster.clone(),
            reading,
            io: status.io,
            jobs: status.jobs,
        })
    };
    let check = scrape.clone();
    let ready = async move || match check()?.hindrances.join("\n") {
        why if why.is_empty() => Ok("ready\n"),
        why => Err((StatusCode::SERVICE_UNAVAILABLE, why + "\n")),
    };
    let metrics = async move || scrape().map(|it| ([(header::CONTENT_TYPE, OPEN_METRICS)], it.encoded()));
    Server::start(
        "metrics",
        address,
        Router::new().route("/metrics", get(metrics)).route("/ready", get(ready)),
    )
}

#[derive(Debug)]
struct Scrape {
    cluster: Arc<Cluster>,
    reading: Reading,
    hindrances: Vec<String>,
    io: IoCounters,
    jobs: JobCounters,
}

impl Collector for Scrape {
    fn encode(&self, encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let mut out = Out(encoder);
        self.messages(&mut out)?;
        self.shards(&mut out)?;
        self.gateways(&mut out)?;
        self.process(&mut out)?;
        self.links(&mut out)
    }
}

impl Scrape {
    fn encoded(self) -> String {
        let (mut registry, mut page) = (Registry::with_prefix("tidegate"), String::new());
        registry.register_collector(Box::new(self));
        text::encode(&mut page, &registry).expect("a string takes any text");
        page
    }

    fn messages(&self, out: &mut Out<'_>) -> fmt::Result {
        let mut metric = out.0.encode_descriptor("messages", "Outcomes decided here.", None, Counter)?;
        let totals = Totals::of(&self.reading).with_every_failed_stop();
        for it in totals.outcomes() {
            let labels =
                [("priority", priority_name(it.priority)), ("outcome", it.outcome), ("reason", &it.reason)];
            metric.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&it.count, None)?;
        }
        let help = "Safety messages that were refused, missed, late or unconfirmed.";
        out.one(Counter, "failed_stops", help, totals.stops().failed as f64)?;
        let stops = &self.reading.1.stops;
        let bounds = StopTimes::bounds().map(seconds).chain([f64::INFINITY]);
        let help = "From a safety message's send until its turn was synced on two nodes, at most.";
        out.0.encode_descriptor("stop_seconds", help, None, Histogram)?.encode_histogram::<NoLabelSet>(
            seconds(stops.total),
            stops.count(),
            &bounds.zip(stops.buckets).collect::<Vec<_>>(),
            None,
        )?;
        let counters = &self.reading.0.counters;
        let handlers = POOLS.map(|(pool, name)| (name, seconds(counters.handler_time[pool as usize])));
        out.by(Counter, "handler_seconds", "Time in handlers whose turns were logged.", "pool", &handlers)?;
        out.one(Counter, "failed_turns", "Turns whose handler failed.", counters.failed_turns as f64)?;
        out.one(
            Counter,
            "abandoned_jobs",
            "Batches written off as overdue.",
            counters.abandoned_jobs as f64,
        )?;
        out.one(Gauge, "peak_backlog", "The largest backlog of any one shard.", counters.peak_backlog as f64)
    }

    fn shards(&self, out: &mut Out<'_>) -> fmt::Result {
        let (status, observation) = &self.reading;
        let sum = |pick: &dyn Fn(&ShardStatus) -> u64| status.shards.iter().map(pick).sum::<u64>() as f64;
        let backlog =
            POOLS.map(|(pool, name)| (name, sum(&|it| if it.pool == pool { it.backlog } else { 0 })));
        out.by(Gauge, "backlog", "Accepted messages that have not run.", "pool", &backlog)?;
        let roles =
            [(Role::Leader, "leader"), (Role::Follower, "follower"), (Role::Recovering, "recovering")];
        let roles = roles.map(|(role, name)| (name, sum(&|it| u64::from(it.role == role))));
        out.by(Gauge, "shards", "Replicas on this node.", "role", &roles)?;
        let holds =
            status.shards.iter().flat_map(|it| &it.holds).filter(|it| super::holds::needs_operator(it));
        let mut held = BTreeMap::from([(tidegate_proto::Held::RESTART, 0.0)]);
        holds.for_each(|it| *held.entry(&it.name).or_default() += 1.0);
        let help = "Shards that it leads, and that wait for `tidegate release NAME`.";
        out.by(Gauge, "held", help, "name", &Vec::from_iter(held))?;
        out.one(Gauge, "rule_keys", "Keys that rules remember something about.", sum(&|it| it.rule_keys))?;
        out.one(Gauge, "silent_peers", "Peer replicas unheard for 3 s.", observation.silent.len() as f64)?;
        let counters = &status.counters;
        out.one(Counter, "takeovers", "Shards taken from a leader.", counters.takeovers as f64)?;
        out.one(Counter, "hand_overs", "Shards handed to another node.", counters.hand_overs as f64)?;
        let help = "The widest doubt about a message's age on a link to a peer replica.";
        out.one(Gauge, "clock_bound_seconds", help, seconds(status.clock_width))?;
        let help = "Packets that showed two clocks to be over 200 ppm apart.";
        out.one(Counter, "clock_contradictions", help, counters.clock_contradictions as f64)?;
        out.one(
            Gauge,
            "clock_suspect",
            "1 if two peers contradict this clock.",
            observation.clock_is_suspect.into(),
        )
    }

    /// Of the shards that it leads, so that a sum over the nodes counts each once.
    fn gateways(&self, out: &mut Out<'_>) -> fmt::Result {
        let (status, observation) = &self.reading;
        let leads = |shard| status.shards.iter().any(|it| it.shard == shard && it.role == Role::Leader);
        let led = || observation.gateways.iter().filter(|it| leads(it.shard));
        let known = led()
            .flat_map(|it| it.contacts.iter().map(|&(endpoint, contact)| ((it.shard, endpoint), contact)));
        let (known, mut counts): (BTreeMap<_, _>, _) = (known.collect(), [0.0; 5]);
        for (endpoint, _, shards) in commanded(&self.cluster).filter(|(.., shards)| leads(shards[0])) {
            if observation.gateways.iter().any(|it| it.parks(&self.cluster, endpoint)) {
                continue;
            }
            counts[known.get(&(shards[0], endpoint)).copied().unwrap_or(Contact::Absent) as usize] += 1.0;
        }
        let contacts = [Contact::Heard, Contact::Hung, Contact::Deaf, Contact::Silent, Contact::Absent];
        let help = "Endpoints of the equipment that it leads. Only those that are heard can be braked.";
        out.by(Gauge, "gateways", help, "contact", &contacts.map(|it| (it.into(), counts[it as usize])))?;
        let parked = led().map(|it| it.parked.len()).sum::<usize>();
        out.one(Gauge, "parked", "Parked machines that it leads.", parked as f64)?;
        let help = "Endpoints that have not had the last safety command of a stopped actor.";
        out.one(Gauge, "not_braked", help, led().map(|it| it.unbraked.len()).sum::<usize>() as f64)
    }

    fn process(&self, out: &mut Out<'_>) -> fmt::Result {
        let (observation, io, jobs) = (&self.reading.1, &self.io, &self.jobs);
        out.one(Gauge, "ready", "1 if /ready says so.", self.hindrances.is_empty().into())?;
        let troubles: Vec<_> = observation.troubles.iter().map(|it| (&*it.name, it.stands.into())).collect();
        out.by(Gauge, "trouble", "1 while this trouble stands. `status` says more.", "name", &troubles)?;
        let is_troubled = observation.troubles.iter().any(|trouble| trouble.stands);
        let is_healthy = self.hindrances.is_empty() && !is_troubled && observation.silent.is_empty();
        out.one(
            Gauge,
            "healthy",
            "1 if it is ready, hears its peers and has no trouble.",
            is_healthy.into(),
        )?;
        out.one(Gauge, "uptime_seconds", "Since the start.", seconds(observation.now - observation.started))?;
        out.one(Counter, "cycles", "Rounds of the I/O thread.", io.cycles as f64)?;
        out.one(
            Gauge,
            "longest_cycle_seconds",
            "The longest time without a read.",
            seconds(io.longest_cycle),
        )?;
        let help = "The latest that the I/O thread woke: the machine was busy, or the process paused.";
        out.one(Gauge, "longest_oversleep_seconds", help, seconds(io.longest_oversleep))?;
        let threads = [("io", jobs.on_io_thread as f64), ("worker", jobs.on_workers as f64)];
        out.by(Counter, "jobs", "Batches of turns and other work.", "thread", &threads)
    }

    fn links(&self, out: &mut Out<'_>) -> fmt::Result {
        let (counters, io, link) = (&self.reading.0.counters, &self.io, &self.io.link);
        let both = |sent: u64, received: u64| [("sent", sent as f64), ("received", received as f64)];
        out.by(
            Counter,
            "datagrams",
            "UDP datagrams.",
            "way",
            &both(io.sent_datagrams, io.received_datagrams),
        )?;
        out.by(
            Counter,
            "envelopes",
            "Envelopes.",
            "way",
            &both(link.sent_envelopes, link.received_envelopes),
        )?;
        out.one(Counter, "sent_bytes", "Bytes in sent datagrams.", io.sent_bytes as f64)?;
        out.one(
            Counter,
            "retransmissions",
            "Frames of messages sent again.",
            counters.retransmissions as f64,
        )?;
        out.one(Counter, "sessions_opened", "Completed handshakes.", link.sessions_opened as f64)?;
        out.one(Counter, "refused_handshakes", "Handshakes refused here.", link.refused_handshakes as f64)?;
        out.one(Counter, "key_exchanges", "Sessions given forward secrecy.", link.key_exchanges as f64)?;
        let awaiting = link.sessions_awaiting_rekey as f64;
        out.one(Gauge, "sessions_awaiting_rekey", "Sessions in use with no forward secrecy yet.", awaiting)?;
        let [safety, prompt, lazy] = io.overflowed_datagrams.map(f64::from);
        let lanes = [("safety", safety), ("prompt", prompt), ("lazy", lazy)];
        out.by(Counter, "overflowed_datagrams", "Dropped because a socket was full.", "lane", &lanes)?;
        let datagrams = [
            ("unsent", io.unsent_datagrams),
            ("malformed", link.malformed_datagrams),
            ("unauthentic", link.unauthentic_datagrams),
            ("replayed", link.replayed_datagrams),
            ("sessionless", link.sessionless_datagrams),
        ];
        let envelopes = [
            ("unsent", link.unsent_envelopes),
            ("incomplete", link.incomplete_envelopes),
            ("malformed", counters.malformed_envelopes),
        ];
        let float = |(why, count)| (why, count as f64);
        out.by(Counter, "dropped_datagrams", "Datagrams given up.", "why", &datagrams.map(float))?;
        out.by(Counter, "dropped_envelopes", "Envelopes given up.", "why", &envelopes.map(float))
    }
}

struct Out<'a>(DescriptorEncoder<'a>);

impl Out<'_> {
    fn one(&mut self, kind: MetricType, name: &str, help: &str, value: f64) -> fmt::Result {
        sample(kind, self.0.encode_descriptor(name, help, None, kind)?, value)
    }

    fn by(
        &mut self,
        kind: MetricType,
        name: &str,
        help: &str,
        label: &str,
        values: &[(&str, f64)],
    ) -> fmt::Result {
        let mut metric = self.0.encode_descriptor(name, help, None, kind)?;
        values
            .iter()
            .try_for_each(|&(text, value)| sample(kind, metric.encode_family(&[(label, text)])?, value))
    }
}

fn sample(
    kind: MetricType,
    mut metric: prometheus_client::encoding::MetricEncoder<'_>,
    value: f64,
) -> fmt::Result {
    match kind {
        Counter => metric.encode_counter::<NoLabelSet, _, u64>(&value, None),
        _ => metric.encode_gauge(&value),
    }
}

fn seconds(span: Span) -> f64 {
    span.0 as f64 / 1e9
}
