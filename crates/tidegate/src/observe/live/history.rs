//! The last minute of a cluster. Nodes count from their own start, so only their gains are added up.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use tidegate_proto::NodeId;

use crate::{
    Error, Layout, millis,
    observe::{
        EventView, NodeState, Overview,
        overview::{event_views, keep_newest, zones},
        totals::Totals,
        watcher::Reading,
    },
    secs,
};

pub(super) const PERIOD: Duration = millis(250);
pub(super) const WINDOW: Duration = secs(60);
/// Rates are averages over this long.
const RATE_OVER: Duration = secs(2);
const SILENT_AFTER: Duration = secs(1);

pub(super) struct History {
    layout: Layout,
    zones: Vec<String>,
    /// Each node's last answer.
    latest: Vec<Option<(Instant, Reading)>>,
    /// When each period ended, and what each zone gained in it.
    periods: VecDeque<(Instant, Vec<Totals>)>,
    /// The same for the whole cluster, without what may have happened long before it was read.
    recent: VecDeque<(Instant, Totals)>,
    /// For each zone, when one of its nodes was last silent.
    gaps: Vec<Option<Instant>>,
    /// Their ages count from the end of the last period.
    events: Vec<EventView>,
}

impl History {
    pub(super) fn new(layout: &Layout) -> Self {
        Self {
            layout: layout.clone(),
            zones: zones(layout.cluster()).into_iter().map(String::from).collect(),
            latest: vec![None; layout.addresses().len()],
            periods: VecDeque::new(),
            recent: VecDeque::new(),
            gaps: vec![None; zones(layout.cluster()).len()],
            events: Vec::new(),
        }
    }

    /// Ends a period.
    pub(super) fn add(&mut self, now: Instant, readings: impl Iterator<Item = (NodeId, Reading)>) {
        let (cluster, mut gains) = (self.layout.cluster(), vec![Totals::default(); self.zones.len()]);
        let zone_of = |node: NodeId| {
            let zone = self.zones.iter().position(|zone| Some(zone.as_str()) == cluster.zone_name(node));
            zone.expect("every node's zone is listed")
        };
        let passed = self.periods.back().map_or(Duration::ZERO, |(last, _)| now - *last);
        self.events.iter_mut().for_each(|event| event.ago_s += passed.as_secs_f64());
        let mut recent = Totals::default();
        // After a pause, the answers are as old as the pause is long.
        for (node, reading) in readings.filter(|_| passed < SILENT_AFTER) {
            let (latest, after) = (&mut self.latest[node.0 as usize], Totals::of(&reading));
            let (before, events_seen) = match latest {
                // What it counted before the watching began belongs to no period.
                None => (after.clone(), 0),
                Some((_, (_, last))) if last.started != reading.1.started => (Totals::default(), 0),
                Some((_, (_, last))) if last.now >= reading.1.now => continue,
                Some((_, last)) => (Totals::of(last), last.1.events.last().map_or(0, |event| event.number)),
            };
            let since = latest.as_ref().map(|(at, (_, last))| (now - *at, last.started));
            let (unwatched, started) = since.unwrap_or((Duration::ZERO, reading.1.started));
            // A run takes its last counts with it.
            if unwatched >= SILENT_AFTER || started != reading.1.started {
                self.gaps[zone_of(node)] = Some(now);
            }
            if unwatched.min((reading.1.now - reading.1.started).to_duration()) <= WINDOW {
                gains[zone_of(node)].add_gain(&before, &after);
            }
            if unwatched < SILENT_AFTER {
                recent.add_gain(&before, &after);
            }
            self.events.extend(event_views(cluster, node, &reading, events_seen));
            *latest = Some((now, reading));
        }
        for (node, latest) in (0..).map(NodeId).zip(&self.latest) {
            let heard = latest.as_ref().map(|(at, _)| *at).or(self.periods.front().map(|(began, _)| *began));
            if heard.is_some_and(|at| now - at >= SILENT_AFTER) && !cluster.retired.contains(&node) {
                self.gaps[zone_of(node)] = Some(now);
            }
        }
        keep_newest(&mut self.events);
        self.recent.push_back((now, recent));
        self.recent.retain(|(ended, _)| now - *ended < RATE_OVER);
        self.periods.push_back((now, gains));
        while self.periods.pop_front_if(|(ended, _)| now - *ended > WINDOW).is_some() {}
    }

    /// Takes the client's nodes, if they have changed. A new zone starts the charts anew.
    pub(super) fn follow(&mut self, client: &crate::Client) {
        if std::sync::Arc::ptr_eq(&client.cluster(), self.layout.cluster()) {
            return;
        }
        self.layout = client.layout();
        self.latest.resize(self.layout.addresses().len(), None);
        if zones(self.layout.cluster()) != self.zones {
            *self = Self::new(&self.layout);
        }
    }

    pub(super) fn overview(&self, now: Instant) -> Overview {
        let fresh =
            self.latest.iter().map(|latest| latest.as_ref().filter(|(at, _)| now - *at < SILENT_AFTER));
        let readings: Vec<_> = fresh.map(|latest| latest.map(|(_, reading)| reading)).collect();
        Overview::new(&self.layout, &readings)
    }

    pub(super) fn to_json(&self, now: Instant, overview: Overview, silence: impl FnOnce() -> Error) -> Value {
        let Overview {
            cluster,
            healthy,
            troubles,
            holds,
            nodes,
            zones: present,
            mut shards,
            mut gateways,
            parked,
            ..
        } = overview;
        let gateway_count = gateways.len();
        gateways.retain(|gateway| !gateway.is_well());
        let shard_count = shards.len();
        shards.retain(|shard| shard.trouble.is_some());

        let of_zone = |zone: usize| self.periods.iter().map(move |(_, gains)| &gains[zone]);
        let sums: Vec<_> = (0..self.zones.len()).map(|zone| Totals::sum(of_zone(zone))).collect();
        let zones = self.zones.iter().zip(&sums).enumerate().map(|(zone, (name, sum))| {
            let points = self.periods.iter().zip(of_zone(zone)).map(|((ended, _), gain)| {
                let stops = gain.stops();
                ((now - *ended).as_millis() as u64, stops.p50_ms, stops.max_ms, stops.failed, gain.takeovers)
            });
            let is_complete = present[zone].is_complete && self.gaps[zone].is_none_or(|at| now - at > WINDOW);
            let outcomes: Vec<_> = sum.outcomes().filter(|it| it.count > 0).collect();
            json!({ "name": name, "is_complete": is_complete, "stops": sum.stops(), "outcomes": outcomes, "points": points.collect::<Vec<_>>() })
        });
        let recent_s = self.recent.len() as f64 * PERIOD.as_secs_f64();
        let recent = Totals::sum(self.recent.iter().map(|(_, gains)| gains));
        let is_unreachable = nodes.iter().all(|node| node.state == NodeState::Silent)
            && PERIOD * self.periods.len() as u32 > SILENT_AFTER;
        json!({
            "cluster": cluster,
            "healthy": healthy,
            "unreachable": is_unreachable.then(|| silence().to_string()),
            "troubles": troubles,
            "holds": holds,
            "nodes": nodes,
            "watched_s": self.periods.front().map_or(0, |(began, _)| (now - *began + PERIOD).as_secs()),
            "shard_count": shard_count,
            "troubled_shards": shards,
            "parked": parked,
            "gateway_count": gateway_count,
            "troubled_gateways": gateways,
            "zones": zones.collect::<Vec<_>>(),
            "outcomes": Totals::sum(&sums).outcomes().filter(|it| it.count > 0).collect::<Vec<_>>(),
            "recent": { "seconds": recent_s, "outcomes": recent.outcomes().collect::<Vec<_>>() },
            "events": self.events,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::{Node, Plan};

    /// The state after three nodes have each answered at these times, with when they started and their deliveries.
    fn after(answers: &[(u64, u64, u64)]) -> Value {
        let mut plan = Plan::default();
        for n in 0..3 {
            plan.node(Node::new(format!("node-{n}"), ([127, 0, 0, 1], 7400 + 3 * n).into()));
        }
        let (mut history, began) = (History::new(&plan.build().unwrap()), Instant::now());
        for &(ms, started_ms, delivered) in answers {
            let mut reading = Reading::default();
            (reading.1.started.0, reading.1.now.0) = (started_ms as i64 * 1_000_000, ms as i64 * 1_000_000);
            reading.0.counters.delivered[1] = delivered;
            history.add(began + millis(ms), (0..3).map(|node| (NodeId(node), reading.clone())));
        }
        let now = began + millis(answers[answers.len() - 1].0);
        history.to_json(now, history.overview(now), || unreachable!())
    }

    #[test]
    fn counts_are_whole_only_if_every_run_was_watched_throughout() {
        let is_whole = |answers| after(answers)["zones"][0]["is_complete"] == true;
        assert!(is_whole(&[(0, 0, 0), (250, 0, 0), (500, 0, 0)]));
        assert!(!is_whole(&[(0, 0, 0), (250, 0, 0), (500, 400, 0)]));
        assert!(!is_whole(&[(0, 0, 0), (9_000, 0, 0), (9_250, 0, 0)]));
    }

    #[test]
    fn what_happened_during_a_pause_is_not_shown_as_happening_now() {
        let state = after(&[(0, 0, 0), (70_000, 0, 0), (70_250, 0, 3_000)]);
        assert_eq!(state["outcomes"], json!([]));
        assert!(state["recent"]["outcomes"].as_array().unwrap().iter().all(|it| it["count"] == 0));
    }

    #[test]
    fn a_restart_or_a_stale_answer_neither_loses_nor_repeats_a_count() {
        let mut plan = Plan::default();
        for n in 0..3 {
            plan.node(Node::new(format!("node-{n}"), ([127, 0, 0, 1], 7400 + 3 * n).into()));
        }
        let (mut history, began) = (History::new(&plan.build().unwrap()), Instant::now());
        let answers = [(1, 10, 500), (1, 30, 507), (1, 20, 503), (1, 40, 509), (50, 60, 4)];
        for (period, (started, now, delivered)) in (0..).zip(answers) {
            let mut reading = Reading::default();
            (reading.1.started.0, reading.1.now.0, reading.0.counters.delivered[1]) =
                (started, now, delivered);
            history.add(began + PERIOD * period, [(NodeId(0), reading)].into_iter());
        }
        let state =
            history.to_json(began + PERIOD * 4, history.overview(began + PERIOD * 4), || unreachable!());
        assert_eq!(state["outcomes"][0]["count"], 9 + 4);
        assert_eq!(state["nodes"][1]["state"], "silent");
        assert_eq!(state["zones"][0]["is_complete"], false);
    }
}
