//! What the shards' histories say of the last minute: which machines are stopped, how soon gateways had their safety
//! commands, and what rules hold and have withheld.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::{Duration, Instant, SystemTime},
};

use serde_json::{Value, json};
use tidegate_proto::{
    ActorId, Priority, ShardId,
    history::{Found, Happened, Page, Ring, RingMark},
    inquiry::{Finding, Freshness, Holdup, Query, Reply},
};

use super::{
    brakes::{Brake, Brakes},
    history::WINDOW,
};
use crate::{
    Layout, ReadError,
    client::Inquiries,
    history::{Event, name_of_actor},
    observe::{GatewayView, ShardView, gateways::commanded, overview::zone_of},
    secs,
};

/// A shard that has not answered for this long is called unknown.
const STALE_AFTER: Duration = secs(3);
/// A takeover is over by then. In a longer outage, trips brake machines and leave no record.
const OUTAGE_AFTER: Duration = secs(1);
const ASK_FOR_HELD_EVERY: Duration = Duration::from_millis(900);
/// A shard gives this many failures a record of their own before it only counts them.
const RECORDS_AT_ONCE: usize = 200;
/// A stop this long after the first of a group is shown apart.
const GROUPED_WITHIN: Duration = secs(1);
/// Of brakes, and of withheld messages.
const KEPT_MAX: usize = 100_000;

#[derive(Default)]
struct Feed {
    zone: String,
    /// Whether its actors can command any endpoint.
    has_machines: bool,
    place: Option<[RingMark; 2]>,
    stops: Vec<Event>,
    stops_are_known: bool,
    stops_are_declared: bool,
    /// When each open inquiry was made. They are answered in order.
    asked: VecDeque<Instant>,
    /// Since when its shard has not served. A leader that can commit nothing still answers.
    down_since: Option<Instant>,
    held: Vec<Holdup>,
    held_is_partial: bool,
    held_asked: Option<Instant>,
    /// When it was asked what it last answered. The answer may have lain unread.
    heard: Option<Instant>,
    /// All that is yet to be read happened after this.
    read_until: Option<Instant>,
    /// For each ring, when events were last found to be missing.
    missed: [Option<Instant>; 2],
}

impl Feed {
    fn is_unknown(&self, now: Instant) -> bool {
        self.down_since.is_some() || self.heard.is_none_or(|heard| now - heard > STALE_AFTER)
    }

    /// Whether some of a ring's events of the last minute have been lost, or have yet to be read.
    fn lacks_events(&self, now: Instant, ring: Ring) -> bool {
        self.missed[ring as usize].is_some_and(|at| now - at <= WINDOW)
            || self.read_until.is_some_and(|until| now - until > STALE_AFTER)
    }
}

pub(super) struct Equipment {
    layout: Layout,
    feeds: Vec<Feed>,
    is_forbidden: bool,
    brakes: VecDeque<(Instant, Brake)>,
    withheld: VecDeque<(Instant, Event)>,
    /// The actors that have a gateway, by the latest word of their replicas.
    machines: BTreeMap<String, Machine>,
    parked: BTreeSet<String>,
}

/// From least to most weight, for an actor that has several gateways.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Machine {
    /// Its replica knows of no stop. The list of stops was read a moment earlier or later.
    Running,
    Braked,
    /// It is not known to have braked.
    Unsure,
}

impl Equipment {
    pub(super) fn new(layout: &Layout) -> Self {
        let cluster = layout.cluster();
        let commanding = BTreeSet::from_iter(commanded(cluster).flat_map(|(.., shards)| shards));
        let feed = |shard| Feed {
            zone: zone_of(cluster, ShardId(shard)).into(),
            has_machines: commanding.contains(&ShardId(shard)),
            ..Feed::default()
        };
        let (is_forbidden, brakes, withheld, machines, parked) = Default::default();
        let feeds = (0..cluster.shards.len() as u32).map(feed).collect();
        Self { layout: layout.clone(), feeds, is_forbidden, brakes, withheld, machines, parked }
    }

    /// Takes the shards and names that `apply` has added.
    pub(super) fn follow(&mut self, client: &crate::Client) {
        if client.cluster().growth != self.layout.cluster().growth {
            let Self { layout, mut feeds, .. } = Self::new(&client.layout());
            for (new, old) in feeds.iter_mut().zip(self.feeds.drain(..)) {
                *new = Feed { has_machines: new.has_machines, ..old };
            }
            (self.layout, self.feeds) = (layout, feeds);
        }
    }

    pub(super) fn note_outages(&mut self, now: Instant, shards: &[ShardView]) {
        for (feed, shard) in self.feeds.iter_mut().zip(shards) {
            feed.down_since = shard.leader.is_none().then(|| feed.down_since.unwrap_or(now));
            if feed.heard.is_some() && feed.down_since.is_some_and(|since| now - since >= OUTAGE_AFTER) {
                feed.missed[Ring::Safety as usize] = Some(now);
            }
        }
    }

    /// A parked machine's gateways raise no alert, and its stops say nothing of whether it stands still.
    pub(super) fn note_parked(&mut self, parked: &[String]) {
        self.parked = parked.iter().cloned().collect();
        let (names, endpoints) = (self.layout.directory(), &self.layout.cluster().endpoints);
        let actors = BTreeSet::from_iter(parked.iter().filter_map(|name| names.actor(name).ok()));
        let owner = |brake: &Brake| endpoints.get(brake.endpoint.0 as usize)?.actor;
        self.brakes.retain(|(_, brake)| owner(brake).is_none_or(|it| !actors.contains(&it)));
    }

    pub(super) fn note_brakes(&mut self, gateways: &[GatewayView]) {
        self.machines.clear();
        for it in gateways {
            let own = if it.contact.is_some() { Machine::Running } else { Machine::Unsure };
            let lists = [
                (it.actor.as_slice(), own),
                (&it.braked, Machine::Braked),
                (&it.unsure, Machine::Unsure),
                (&it.not_braked, Machine::Unsure),
            ];
            for (actors, machine) in lists {
                for actor in actors {
                    self.machines
                        .entry(actor.clone())
                        .and_modify(|it| *it = machine.max(*it))
                        .or_insert(machine);
                }
            }
        }
    }

    fn machine(&self, stop: &Event) -> Machine {
        let known = stop.actor.as_ref().and_then(|actor| self.machines.get(actor)).copied();
        // An actor that can command no machine has nothing to brake.
        known.unwrap_or(if self.feeds[stop.shard as usize].has_machines {
            Machine::Unsure
        } else {
            Machine::Braked
        })
    }

    /// A retirement leaves no record, so a feed does not read its stops again for one.
    fn has_retired(&self, stop: &Event) -> bool {
        let actor = stop.actor.as_ref().and_then(|name| self.layout.directory().actor(name).ok());
        actor.is_some_and(|it| self.layout.cluster().retirements.actors.contains(&it))
    }

    /// Takes the answers so far, and asks again.
    pub(super) fn poll(&mut self, now: Instant, inquiries: &Inquiries) {
        std::iter::from_fn(|| inquiries.try_next()).for_each(|(shard, answer)| self.take(now, shard, answer));
        let feeds = (0..).map(ShardId).zip(&mut self.feeds);
        for (shard, feed) in feeds.filter(|(_, feed)| !self.is_forbidden && feed.asked.is_empty()) {
            let news = feed.place.filter(|_| feed.stops_are_known);
            let topic = news.map_or(Query::Stops, |from| Query::History { from, filter: Default::default() });
            // Only a leader that can still commit is sure to know of every stop.
            let freshness = if feed.is_unknown(now) { Freshness::Current } else { Freshness::Leader };
            inquiries.ask(shard, topic, freshness);
            feed.asked.push_back(now);
            if feed.down_since.is_none() && feed.held_asked.is_none_or(|at| now - at >= ASK_FOR_HELD_EVERY) {
                inquiries.ask(shard, Query::Held, Freshness::Leader);
                feed.asked.push_back(now);
                feed.held_asked = Some(now);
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
        let asked = feed.asked.pop_front().unwrap_or(now);
        self.is_forbidden |= matches!(answer, Err(ReadError::Forbidden));
        let Ok(Reply { freshness: Freshness::Current | Freshness::Leader, finding, .. }) = answer else {
            return;
        };
        if let Finding::Held { holdups, is_partial } = finding {
            return (feed.held, feed.held_is_partial) = (holdups, is_partial);
        }
        feed.heard = Some(asked);
        match finding {
            Finding::Stops { stops, end, are_declared } => {
                feed.stops =
                    stops.into_iter().map(|it| Event::of_stop(self.layout.directory(), shard, it)).collect();
                (feed.stops_are_known, feed.stops_are_declared) = (true, are_declared);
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
                    let what = if let Found::Record(told) = &found.2 { told.what.clone() } else { None };
                    let (ring, event) = (found.0, Event::new(self.layout.directory(), shard, found));
                    // Wall clocks may differ, so they decide only for what was read late.
                    let is_late = unread_for > STALE_AFTER;
                    let age = wall.duration_since(event.time).ok().filter(|_| is_late).unwrap_or_default();
                    self.add(now - age.min(unread_for), ring, event, what);
                }
            }
            _ => {}
        }
    }

    fn add(&mut self, at: Instant, ring: Ring, event: Event, what: Option<Happened>) {
        let (shard, feed) = (ShardId(event.shard), &mut self.feeds[event.shard as usize]);
        if let Some(what @ Happened::SafetyCommand { to, settles, .. }) = &what
            && let Some(brake) = Brake::of(shard, what, event.kind.as_deref() == Some("go_safe"))
        {
            let is_earlier = |(_, it): &(_, Brake)| (it.shard, it.endpoint) == (shard, *to) && !it.is_settled;
            if let Some(earlier) = settles.then(|| self.brakes.iter().rposition(is_earlier)).flatten() {
                self.brakes.remove(earlier);
            }
            return self.brakes.push_back((at, brake));
        }
        match event.event {
            "gap" => (feed.stops_are_known, feed.missed[ring as usize]) = (false, Some(at)),
            "failures" if event.text.contains("constraint") => feed.missed[ring as usize] = Some(at),
            "message" if event.priority == Some(Priority::Safety) && event.outcome == Some("delivered") => {
                feed.stops_are_known = false
            }
            _ if event.rule.is_some() => self.withheld.push_back((at, event)),
            _ => {}
        }
    }

    pub(super) fn to_json(&self, now: Instant) -> Value {
        let mut stopped = BTreeMap::<_, Vec<&Event>>::new();
        let is_parked = |stop: &Event| stop.actor.as_ref().is_some_and(|it| self.parked.contains(it));
        for feed in &self.feeds {
            let unheard_s = feed.heard.filter(|_| feed.is_unknown(now)).map(|heard| (now - heard).as_secs());
            let stops = feed.stops.iter().filter(|it| !self.has_retired(it) && !is_parked(it));
            for stop in stops.filter(|it| unheard_s.is_some() || self.machine(it) != Machine::Running) {
                stopped.entry((&feed.zone, &stop.from, &stop.kind, unheard_s)).or_default().push(stop);
            }
        }
        let stopped =
            stopped.into_iter().flat_map(|(sort, stops)| at_once(stops).map(move |stops| (sort, stops)));
        let stopped = stopped.map(|((zone, from, kind, unheard_s), mut stops)| {
            let since = stops[0].time.duration_since(std::time::UNIX_EPOCH).ok();
            stops.sort_by_key(|stop| stop.actor.as_deref().map(|it| (crate::directory::type_in(it), crate::directory::index_in(it))));
            // One sender may hold an actor under several names.
            stops.dedup_by_key(|stop| &stop.actor);
            let actors: Vec<_> = stops.iter().map(|stop| &stop.actor).collect();
            let unsure = stops.iter().filter(|stop| self.machine(stop) != Machine::Braked);
            let unsure: Vec<_> = unsure.map(|stop| &stop.actor).collect();
            let since_ms = since.map(|since| since.as_millis() as u64);
            json!({ "zone": zone, "from": from, "kind": kind, "since_ms": since_ms, "actors": actors, "unsure": unsure, "unheard_s": unheard_s })
        });

        let mut brakes = BTreeMap::<_, Brakes>::new();
        for (at, brake) in &self.brakes {
            brakes.entry(&self.feeds[brake.shard.0 as usize].zone).or_default().add(now, *at, brake.handing);
        }

        let mut held = BTreeMap::new();
        for (shard, feed) in (0..).map(ShardId).zip(&self.feeds).filter(|(_, feed)| !feed.is_unknown(now)) {
            for it in &feed.held {
                let (count, behind, ..) =
                    held.entry((&it.rule, &it.kind)).or_insert((0, 0, shard, &it.example));
                (*count, *behind) = (*count + it.count, *behind + it.behind);
            }
        }
        let held = held.into_iter().map(|((rule, kind), (count, behind, shard, (slot, text)))| {
            let actor = name_of_actor(self.layout.directory(), ActorId { shard, slot: *slot });
            json!({ "rule": rule, "kind": kind, "count": count, "behind": behind, "actor": actor, "text": text })
        });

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
        let zones_where = |holds: &dyn Fn(&Feed) -> bool| {
            self.feeds.iter().filter(|feed| holds(feed)).map(|feed| &feed.zone).collect::<BTreeSet<_>>()
        };
        json!({
            "is_forbidden": self.is_forbidden,
            "unknown_shards": self.feeds.iter().filter(|feed| feed.is_unknown(now)).count(),
            "unknown_zones": zones_where(&|feed| feed.is_unknown(now)),
            "zones_lacking_brakes": zones_where(&|feed| feed.lacks_events(now, Ring::Safety)),
            "zones_with_stops": zones_where(&|feed| feed.stops_are_declared),
            "lacks_withheld": self.feeds.iter().any(|feed| feed.held_is_partial || feed.lacks_events(now, Ring::Other))
                || by_shard.iter().any(|&it| it >= RECORDS_AT_ONCE),
            "held": held.collect::<Vec<_>>(),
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
