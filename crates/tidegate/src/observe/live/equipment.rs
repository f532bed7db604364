//! What the shards' histories say of the last minute: which machines are stopped, how soon gateways had their safety
//! commands, and what rules withheld.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use serde::Serialize;
use serde_json::{Value, json};
use tidegate_proto::{
    Priority, ShardId,
    history::{Mark, Page},
    inquiry::{Finding, Freshness, Reply, Topic},
};

use super::history::WINDOW;
use crate::{Layout, ReadError, client::Inquiries, history::Event, secs};

const BRAKE_LIMIT_MS: f64 = 20.0;
/// A shard that has not answered for this long is called unknown.
const STALE_AFTER: Duration = secs(3);
/// A command is taken to follow from its actor's last safety message, if it is recorded within this of that.
const PAIRED_WITHIN: Duration = secs(1);
/// Of brakes, and of withheld messages.
const KEPT_MAX: usize = 100_000;

#[derive(Default)]
struct Feed {
    zone: String,
    place: Option<[Mark; 2]>,
    stops: Vec<Event>,
    stops_are_known: bool,
    is_asking: bool,
    heard: Option<Instant>,
}

/// One safety command. It has no time if no gateway is known to have had it in time.
struct Brake {
    shard: ShardId,
    ms: Option<f64>,
}

#[derive(Default, Serialize)]
struct Brakes {
    in_time: u64,
    late: u64,
    /// No gateway was attached, or none confirmed it before it expired.
    not_handed: u64,
    max_ms: Option<f64>,
    /// Milliseconds ago, and the slowest then.
    points: Vec<(u64, f64)>,
}

pub(super) struct Equipment {
    layout: Layout,
    feeds: Vec<Feed>,
    is_forbidden: bool,
    last_safety: BTreeMap<String, Event>,
    brakes: VecDeque<(Instant, Brake)>,
    withheld: VecDeque<(Instant, Event)>,
}

impl Equipment {
    pub(super) fn new(layout: &Layout) -> Self {
        let cluster = layout.cluster();
        let zones =
            cluster.shards.iter().map(|shard| cluster.nodes[shard.members[0].0 as usize].zone.clone());
        let (is_forbidden, last_safety, brakes, withheld) = Default::default();
        let feeds = zones.map(|zone| Feed { zone, ..Feed::default() }).collect();
        Self { layout: layout.clone(), feeds, is_forbidden, last_safety, brakes, withheld }
    }

    /// Takes the answers so far, and asks again.
    pub(super) fn poll(&mut self, now: Instant, inquiries: &Inquiries) {
        std::iter::from_fn(|| inquiries.try_next()).for_each(|(shard, answer)| self.take(now, shard, answer));
        for (shard, feed) in (0..).map(ShardId).zip(&mut self.feeds).filter(|_| !self.is_forbidden) {
            if !std::mem::replace(&mut feed.is_asking, true) {
                let news = feed.place.filter(|_| feed.stops_are_known);
                let topic =
                    news.map_or(Topic::Stops, |from| Topic::History { from, filter: Default::default() });
                // Only a leader that can still commit is sure to know of every stop.
                let is_lost = feed.heard.is_none_or(|heard| now - heard > STALE_AFTER);
                inquiries.ask(shard, topic, if is_lost { Freshness::Current } else { Freshness::Leader });
            }
        }
        while self.brakes.len() > KEPT_MAX || self.brakes.front().is_some_and(|(at, _)| now - *at > WINDOW) {
            self.brakes.pop_front();
        }
        while self.withheld.len() > KEPT_MAX
            || self.withheld.front().is_some_and(|(at, _)| now - *at > WINDOW)
        {
            self.withheld.pop_front();
        }
    }

    fn take(&mut self, now: Instant, shard: ShardId, answer: Result<Reply, ReadError>) {
        let feed = &mut self.feeds[shard.0 as usize];
        feed.is_asking = false;
        self.is_forbidden |= matches!(answer, Err(ReadError::Forbidden));
        let Ok(Reply { freshness: Freshness::Current | Freshness::Leader, finding, .. }) = answer else {
            return;
        };
        feed.heard = Some(now);
        match finding {
            Finding::Stops(stops, end) => {
                feed.stops =
                    stops.into_iter().map(|it| Event::of_stop(self.layout.directory(), shard, it)).collect();
                (feed.stops_are_known, feed.place) = (true, feed.place.or(Some(end)));
            }
            Finding::History(Page { is_behind: true, .. }) => (feed.place, feed.heard) = (None, None),
            Finding::History(page) => {
                feed.place = Some(page.end);
                for found in page.found {
                    self.add(now, Event::new(self.layout.directory(), shard, found));
                }
            }
            _ => {}
        }
    }

    fn add(&mut self, now: Instant, event: Event) {
        let (shard, actor) = (ShardId(event.shard), event.actor.clone().unwrap_or_default());
        let (is_safety, is_delivered) =
            (event.priority == Some(Priority::Safety), event.outcome == Some("delivered"));
        match event.event {
            "gap" => self.feeds[shard.0 as usize].stops_are_known = false,
            "message" if is_safety && is_delivered => {
                self.feeds[shard.0 as usize].stops_are_known = false;
                self.last_safety.insert(actor, event);
            }
            "command" if is_safety && event.kind.as_deref() != Some("resume") => {
                let is_cause =
                    |it: &&Event| event.time.duration_since(it.time).is_ok_and(|it| it < PAIRED_WITHIN);
                let before = self.last_safety.get(&actor).filter(is_cause).and_then(|cause| cause.took_ms);
                let ms = event.took_ms.filter(|_| is_delivered).map(|ms| ms + before.unwrap_or(0.0));
                self.brakes.push_back((now, Brake { shard, ms }));
            }
            _ if event.rule.is_some() => self.withheld.push_back((now, event)),
            _ => {}
        }
    }

    pub(super) fn to_json(&self, now: Instant) -> Value {
        let is_stale = |feed: &&Feed| feed.heard.is_none_or(|heard| now - heard > STALE_AFTER);
        let mut stopped = BTreeMap::<_, Vec<&Event>>::new();
        for feed in &self.feeds {
            let unheard_s = feed.heard.filter(|_| is_stale(&feed)).map(|heard| (now - heard).as_secs());
            for stop in &feed.stops {
                stopped.entry((&feed.zone, &stop.from, &stop.kind, unheard_s)).or_default().push(stop);
            }
        }
        let stopped = stopped.into_iter().map(|((zone, from, kind, unheard_s), mut stops)| {
            let since = stops.iter().map(|stop| stop.time).min().and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
            stops.sort_by_key(|stop| stop.actor.as_deref().map(|it| (crate::directory::type_in(it), crate::directory::index_in(it))));
            let actors: Vec<_> = stops.iter().map(|stop| &stop.actor).collect();
            let since_ms = since.map(|since| since.as_millis() as u64);
            json!({ "zone": zone, "from": from, "kind": kind, "since_ms": since_ms, "actors": actors, "unheard_s": unheard_s })
        });

        let mut brakes = BTreeMap::<_, Brakes>::new();
        for (at, brake) in &self.brakes {
            let zone = brakes.entry(&self.feeds[brake.shard.0 as usize].zone).or_default();
            let Some(ms) = brake.ms else {
                zone.not_handed += 1;
                continue;
            };
            *(if ms <= BRAKE_LIMIT_MS { &mut zone.in_time } else { &mut zone.late }) += 1;
            zone.max_ms = Some(zone.max_ms.map_or(ms, |max| max.max(ms)));
            match (zone.points.last_mut(), (now - *at).as_millis() as u64) {
                (Some((ago, slowest)), same) if *ago == same => *slowest = slowest.max(ms),
                (_, ago) => zone.points.push((ago, ms)),
            }
        }

        let mut withheld = BTreeMap::new();
        for (at, event) in &self.withheld {
            let (count, latest) = withheld.entry((&event.rule, &event.kind)).or_insert((0, (at, event)));
            (*count, *latest) = (*count + 1, (at, event));
        }
        let withheld = withheld.into_iter().map(|((rule, kind), (count, (at, latest)))| {
            let ago_s = (now - *at).as_secs();
            json!({ "rule": rule, "kind": kind, "count": count, "ago_s": ago_s, "actor": latest.actor, "text": latest.text })
        });
        json!({
            "is_forbidden": self.is_forbidden,
            "unknown_shards": self.feeds.iter().filter(is_stale).count(),
            "stopped": stopped.collect::<Vec<_>>(),
            "brakes": brakes,
            "withheld": withheld.collect::<Vec<_>>(),
        })
    }
}
