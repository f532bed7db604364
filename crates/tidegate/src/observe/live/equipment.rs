//! What the shards' histories say of the last minute: which machines are stopped, how soon gateways had their safety
//! commands, and what rules withheld.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant, SystemTime},
};

use serde::Serialize;
use serde_json::{Value, json};
use tidegate_proto::{
    Priority, ShardId,
    history::{Page, Ring, RingMark},
    inquiry::{Finding, Freshness, Reply, Topic},
};

use super::{
    causes::Causes,
    history::{PERIOD, WINDOW},
};
use crate::{Layout, ReadError, client::Inquiries, history::Event, secs};

const BRAKE_LIMIT_MS: f64 = 20.0;
/// A shard that has not answered for this long is called unknown.
const STALE_AFTER: Duration = secs(3);
/// A shard gives this many failures a record of their own before it only counts them.
const RECORDS_AT_ONCE: usize = 200;
/// A stop this long after the first of a group is shown apart.
const GROUPED_WITHIN: Duration = secs(1);
/// Of brakes, and of withheld messages.
const KEPT_MAX: usize = 100_000;

#[derive(Default)]
struct Feed {
    zone: String,
    place: Option<[RingMark; 2]>,
    stops: Vec<Event>,
    stops_are_known: bool,
    asked: Option<Instant>,
    /// When it was asked what it last answered. The answer may have lain unread.
    heard: Option<Instant>,
    /// All that is yet to be read happened after this.
    read_until: Option<Instant>,
    /// For each ring, when events were last found to be missing.
    missed: [Option<Instant>; 2],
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
    /// They follow from a default stop, so the time of the button is not known.
    untimed: u64,
    max_ms: Option<f64>,
    /// Milliseconds ago, and the slowest then.
    points: Vec<(u64, f64)>,
}

pub(super) struct Equipment {
    layout: Layout,
    feeds: Vec<Feed>,
    is_forbidden: bool,
    causes: Causes,
    brakes: VecDeque<(Instant, Brake)>,
    withheld: VecDeque<(Instant, Event)>,
}

impl Equipment {
    pub(super) fn new(layout: &Layout) -> Self {
        let cluster = layout.cluster();
        let zones =
            cluster.shards.iter().map(|shard| cluster.nodes[shard.members[0].0 as usize].zone.clone());
        let (is_forbidden, causes, brakes, withheld) = Default::default();
        let feeds = zones.map(|zone| Feed { zone, ..Feed::default() }).collect();
        Self { layout: layout.clone(), feeds, is_forbidden, causes, brakes, withheld }
    }

    /// Takes the answers so far, and asks again.
    pub(super) fn poll(&mut self, now: Instant, inquiries: &Inquiries) {
        std::iter::from_fn(|| inquiries.try_next()).for_each(|(shard, answer)| self.take(now, shard, answer));
        for (shard, feed) in (0..).map(ShardId).zip(&mut self.feeds).filter(|_| !self.is_forbidden) {
            if feed.asked.is_none() {
                feed.asked = Some(now);
                let news = feed.place.filter(|_| feed.stops_are_known);
                let topic =
                    news.map_or(Topic::Stops, |from| Topic::History { from, filter: Default::default() });
                // Only a leader that can still commit is sure to know of every stop.
                let is_lost = feed.heard.is_none_or(|heard| now - heard > STALE_AFTER);
                inquiries.ask(shard, topic, if is_lost { Freshness::Current } else { Freshness::Leader });
            }
        }
        self.brakes.retain(|(at, _)| now - *at <= WINDOW);
        self.withheld.retain(|(at, _)| now - *at <= WINDOW);
        for (_, brake) in self.brakes.drain(..self.brakes.len().saturating_sub(KEPT_MAX)) {
            self.feeds[brake.shard.0 as usize].missed[Ring::Safety as usize] = Some(now);
        }
        for (_, event) in self.withheld.drain(..self.withheld.len().saturating_sub(KEPT_MAX)) {
            self.feeds[event.shard as usize].missed[Ring::Other as usize] = Some(now);
        }
    }

    fn take(&mut self, now: Instant, shard: ShardId, answer: Result<Reply, ReadError>) {
        let feed = &mut self.feeds[shard.0 as usize];
        let asked = feed.asked.take().unwrap_or(now);
        self.is_forbidden |= matches!(answer, Err(ReadError::Forbidden));
        let Ok(Reply { freshness: Freshness::Current | Freshness::Leader, finding, .. }) = answer else {
            return;
        };
        feed.heard = Some(asked);
        match finding {
            Finding::Stops(stops, end) => {
                feed.stops =
                    stops.into_iter().map(|it| Event::of_stop(self.layout.directory(), shard, it)).collect();
                feed.stops_are_known = true;
                if feed.place.is_none() {
                    (feed.place, feed.read_until) = (Some(end), Some(asked));
                }
            }
            Finding::History(Page { is_behind: true, .. }) => {
                (feed.place, feed.heard, feed.missed) = (None, None, [Some(now); 2])
            }
            Finding::History(page) => {
                let (unread_for, wall) = (now - feed.read_until.unwrap_or(asked), SystemTime::now());
                feed.place = Some(page.end);
                feed.read_until = if page.has_more { feed.read_until } else { Some(asked) };
                for found in page.found {
                    let (ring, event) = (found.0, Event::new(self.layout.directory(), shard, found));
                    // Wall clocks may differ, so they decide only for what was read late.
                    let is_late = unread_for > STALE_AFTER;
                    let age = wall.duration_since(event.time).ok().filter(|_| is_late).unwrap_or_default();
                    self.add(now - age.min(unread_for), ring, event);
                }
            }
            _ => {}
        }
    }

    fn add(&mut self, at: Instant, ring: Ring, event: Event) {
        let (shard, feed) = (ShardId(event.shard), &mut self.feeds[event.shard as usize]);
        let (is_safety, is_delivered) =
            (event.priority == Some(Priority::Safety), event.outcome == Some("delivered"));
        let is_resume = event.kind.as_deref() == Some("resume");
        match event.event {
            "gap" => (feed.stops_are_known, feed.missed[ring as usize]) = (false, Some(at)),
            "failures" if event.text.contains("constraint") => feed.missed[ring as usize] = Some(at),
            "message" if is_safety && is_delivered => {
                feed.stops_are_known = false;
                if !is_resume {
                    self.causes.add(&event);
                }
            }
            "command" if is_safety && !is_resume => {
                let before = self.causes.pair(&event);
                let ms = event.took_ms.filter(|_| is_delivered).map(|ms| ms + before);
                self.brakes.push_back((at, Brake { shard, ms }));
            }
            _ if event.rule.is_some() => self.withheld.push_back((at, event)),
            _ => {}
        }
    }

    /// Whether some of a ring's events of the last minute have been lost, or have yet to be read.
    fn lacks_events(&self, now: Instant, ring: Ring) -> bool {
        self.feeds.iter().any(|feed| {
            feed.missed[ring as usize].is_some_and(|at| now - at <= WINDOW)
                || feed.read_until.is_some_and(|until| now - until > STALE_AFTER)
        })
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
        let stopped =
            stopped.into_iter().flat_map(|(sort, stops)| at_once(stops).map(move |stops| (sort, stops)));
        let stopped = stopped.map(|((zone, from, kind, unheard_s), mut stops)| {
            let since = stops[0].time.duration_since(std::time::UNIX_EPOCH).ok();
            stops.sort_by_key(|stop| stop.actor.as_deref().map(|it| (crate::directory::type_in(it), crate::directory::index_in(it))));
            let actors: Vec<_> = stops.iter().map(|stop| &stop.actor).collect();
            let since_ms = since.map(|since| since.as_millis() as u64);
            json!({ "zone": zone, "from": from, "kind": kind, "since_ms": since_ms, "actors": actors, "unheard_s": unheard_s })
        });

        let mut brakes = BTreeMap::<_, Brakes>::new();
        for (at, brake) in &self.brakes {
            let zone = brakes.entry(&self.feeds[brake.shard.0 as usize].zone).or_default();
            let Some(ms) = brake.ms.filter(|ms| ms.is_finite()) else {
                *(if brake.ms.is_some() { &mut zone.untimed } else { &mut zone.not_handed }) += 1;
                continue;
            };
            *(if ms <= BRAKE_LIMIT_MS { &mut zone.in_time } else { &mut zone.late }) += 1;
            zone.max_ms = Some(zone.max_ms.map_or(ms, |max| max.max(ms)));
            match (zone.points.last_mut(), (now - *at).as_millis() as u64) {
                (Some((ago, slowest)), same) if ago.abs_diff(same) < PERIOD.as_millis() as u64 => {
                    *slowest = slowest.max(ms)
                }
                (_, ago) => zone.points.push((ago, ms)),
            }
        }

        let (mut withheld, mut by_shard) = (BTreeMap::new(), vec![0; self.feeds.len()]);
        for (at, event) in &self.withheld {
            by_shard[event.shard as usize] += 1;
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
            "lacks_brakes": self.lacks_events(now, Ring::Safety),
            "lacks_withheld": self.lacks_events(now, Ring::Other) || by_shard.iter().any(|&it| it >= RECORDS_AT_ONCE),
            "stopped": stopped.collect::<Vec<_>>(),
            "brakes": brakes,
            "withheld": withheld.collect::<Vec<_>>(),
        })
    }
}

/// In groups that were stopped at about one time, each with its earliest first.
fn at_once(mut stops: Vec<&Event>) -> impl Iterator<Item = Vec<&Event>> {
    stops.sort_by_key(|stop| stop.time);
    std::iter::from_fn(move || {
        let until = stops.first()?.time + GROUPED_WITHIN;
        Some(stops.drain(..stops.partition_point(|stop| stop.time <= until)).collect())
    })
}

#[cfg(test)]
mod tests;
