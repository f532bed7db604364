//! Before a node takes part in a shard's first start, other nodes *brief* it on the cluster's past.
//!
//! A zone whose disks are all empty looks new to itself. So each node has *informants* in other zones. It tells them
//! which of its zone's shards have run, and asks them the same whenever it starts. A briefing also carries the shared
//! interlocks that hold more than the rules file says, of which an appended shard could not know otherwise.
//!
//! # Why it is safe
//!
//! Until a node knows that a shard has run, it hears that shard's other replicas only once they and its informants have
//! briefed it. So no replica votes in a first start that one of those could have told it was none, and each has
//! those interlocks before it can lead.
//!
//! A zone must be able to start before the others exist, and cannot tell those from zones that are down. So an informant
//! that stays silent is waited for only briefly. It is asked until it answers. A shard that starts with no
//! informant's word stops its machines. So does one of which a late informant knew before this node started.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Cluster, Instant, Lane, NodeId, Peer, ShardId, Span,
    host::Owner,
    net::frame::{Briefing, Frame, Replicate},
    observe::Trouble,
    register::Register,
    rules::{Page, RuleId},
    shard::Shard,
};

/// The informants are the first three nodes of each of this many other zones.
const ZONES_MAX: usize = 3;
/// How long after a node's start its silent informants hold up a first start.
const PATIENCE: Span = Span::secs(2);
const ASK_EVERY: Span = Span::millis(250);
/// Once no first start waits for the answer.
const ASK_LATER_EVERY: Span = Span::secs(2);

const STARTED_ANEW: Trouble = Trouble::event(
    "started_anew",
    "it started on empty disks while no other zone answered, and has lost all its turns; check the yard, then resume its \
     machines",
);

pub(crate) struct Briefings {
    informants: Vec<NodeId>,
    near: Vec<ShardId>,
    /// What the present runs of other nodes have said that they know.
    heard: BTreeMap<NodeId, Register>,
    /// The last frame of each replica that was not admitted, so that no start waits for it to be repeated.
    held: Vec<(NodeId, Replicate)>,
    /// What this node's shards hold beyond the file.
    own: BTreeMap<RuleId, Page>,
    /// Those and others' bequests, each with the shards here that are known to have it.
    bequests: Vec<(Page, BTreeSet<ShardId>)>,
    /// By when this node knew that each shard has run, unless its disk said so.
    learned: BTreeMap<ShardId, Option<Instant>>,
    /// Each shard that began without an informant's word, with that informant.
    unchecked: BTreeSet<(NodeId, ShardId)>,
    /// Those of them that may have run before, until their leaders are told.
    reborn: Vec<ShardId>,
    started: Instant,
    ask_at: Instant,
}

impl Briefings {
    pub(crate) fn new(now: Instant, me: NodeId, cluster: &Cluster) -> Self {
        Self {
            informants: informants(me, cluster),
            near: cluster.shards_near(me).collect(),
            heard: BTreeMap::new(),
            held: Vec::new(),
            own: BTreeMap::new(),
            bequests: Vec::new(),
            learned: BTreeMap::new(),
            unchecked: BTreeSet::new(),
            reborn: Vec::new(),
            started: now,
            ask_at: now,
        }
    }

    /// Whether this node may hear another's replica now. Otherwise it asks for what it lacks, and keeps the frame.
    #[inline]
    pub(crate) fn admits(&mut self, host: &mut Owner, from: NodeId, frame: &Replicate) -> bool {
        if host.has_run(frame.shard) {
            return true;
        }
        let is_heard = |node: &NodeId| self.heard.contains_key(node);
        if !is_heard(&from) {
            self.ask(host, from);
        } else if host.net.now() >= self.started + PATIENCE || self.informants.iter().all(is_heard) {
            let is_alone = !self.informants.is_empty() && !self.informants.iter().any(is_heard);
            if is_alone && !self.reborn.contains(&frame.shard) {
                self.reborn.push(frame.shard);
            }
            self.unchecked
                .extend(self.informants.iter().filter(|it| !is_heard(it)).map(|&it| (it, frame.shard)));
            return true;
        }
        self.held.retain(|(node, held)| (*node, held.shard) != (from, frame.shard));
        self.held.push((from, frame.clone()));
        false
    }

    /// The frames that the briefings so far have freed.
    pub(crate) fn take_held(&mut self) -> Vec<(NodeId, Replicate)> {
        let is_complete = self.informants.iter().all(|it| self.heard.contains_key(it));
        self.held.extract_if(.., |(node, _)| is_complete && self.heard.contains_key(node)).collect()
    }

    /// A session with another run of a node has begun. A briefing goes ahead of all that a first start would say to it.
    pub(crate) fn handle_restart(&mut self, host: &mut Owner, node: NodeId) {
        self.heard.remove(&node);
        self.held.retain(|(from, _)| *from != node);
        if self.informants.contains(&node) || self.near.iter().any(|&shard| !host.has_run(shard)) {
            self.ask(host, node);
        }
    }

    pub(crate) fn hear(
        &mut self,
        host: &mut Owner,
        from: NodeId,
        Briefing { has_run, known_for, tells, asks }: &Briefing,
    ) {
        let now = host.net.now();
        for &(shard, since) in known_for {
            if self.unchecked.contains(&(from, shard)) && since.is_none_or(|since| since > now - self.started)
            {
                self.unchecked.retain(|it| it.1 != shard);
                if host.has_run(shard) {
                    self.reborn.push(shard);
                    host.report_trouble(STARTED_ANEW, format_args!("shard {} had run before", shard.0));
                }
            }
        }
        self.unchecked.retain(|it| it.0 != from);
        host.register_mut().merge(has_run);
        let mut next = None;
        if let Some((page, is_last)) = tells {
            page.iter().for_each(|page| self.inherit(page));
            match page.as_ref().filter(|_| !is_last) {
                Some(page) => next = Some(RuleId(page.rule.id.0.saturating_add(1))),
                None => self.heard.entry(from).or_default().merge(has_run),
            }
        }
        if asks.or(next).is_some() {
            self.brief(host, from, *asks, next);
        }
    }

    /// Call it when a shard has been read from the disk, before any other node is briefed.
    pub(crate) fn gather(&mut self, host: &Owner, shards: &[Shard]) {
        let mut pages = Vec::from_iter(shards.iter().flat_map(|shard| shard.bequests(host.rules())));
        pages.iter().for_each(|page| self.inherit(page));
        // Of two pages for one rule, the longer is passed on.
        pages.sort_by_key(|page| page.rule.patterns.len() + page.lingering.len());
        self.own = pages.into_iter().map(|page| (page.rule.id, page)).collect();
        self.note_learned(host, Some(host.net.now()).filter(|&now| now > self.started));
    }

    fn inherit(&mut self, page: &Page) {
        if !self.bequests.iter().any(|(known, _)| known == page) {
            self.bequests.push((page.clone(), BTreeSet::new()));
        }
    }

    /// Call it before the shards work, so that a new leader runs no turn without them.
    #[inline]
    pub(crate) fn hand_down(&mut self, host: &mut Owner, shards: &mut [Shard]) {
        self.reborn.retain(|&id| shards.iter_mut().any(|it| it.id == id && !it.stop_machines(host)));
        for (page, heirs) in &mut self.bequests {
            for shard in shards.iter_mut() {
                if !heirs.contains(&shard.id) && shard.adopt(host, page) {
                    heirs.insert(shard.id);
                }
            }
        }
    }

    /// Call it on each tick.
    pub(crate) fn tend(&mut self, host: &mut Owner, shards: &[Shard]) {
        let now = host.net.now();
        if now < self.ask_at {
            return;
        }
        self.own.retain(|&id, _| {
            shards.iter().any(|it| it.bequests(host.rules()).iter().any(|it| it.rule.id == id))
        });
        self.note_learned(host, Some(now));
        let is_starting = self.near.iter().any(|&shard| !host.has_run(shard));
        self.informants.retain(|node| !host.net.cluster.retired.contains(node));
        let knows_all = |known: &Register| self.near.iter().all(|&it| known.has_run(it) || !host.has_run(it));
        let is_behind = |node: &NodeId| !self.heard.get(node).is_some_and(knows_all);
        for node in Vec::from_iter(self.informants.iter().copied().filter(is_behind)) {
            self.ask(host, node);
            host.net.doubt(node);
        }
        self.ask_at = now + if is_starting { ASK_EVERY } else { ASK_LATER_EVERY };
    }

    /// With no time, it knew when it started.
    fn note_learned(&mut self, host: &Owner, at: Option<Instant>) {
        let known = (0..host.net.cluster.shards.len() as u32).map(ShardId).filter(|&it| host.has_run(it));
        known.for_each(|shard| _ = self.learned.entry(shard).or_insert(at));
    }

    fn ask(&self, host: &mut Owner, node: NodeId) {
        self.brief(host, node, Some(RuleId(0)), Some(RuleId(0)));
    }

    /// Tells of its own rules from `tells` on. One page goes at a time, since each may fill a frame.
    fn brief(&self, host: &mut Owner, node: NodeId, tells: Option<RuleId>, asks: Option<RuleId>) {
        let tells = tells.map(|first| {
            let mut pages = self.own.range(first..).map(|(_, page)| page);
            (pages.next().cloned(), pages.next().is_none())
        });
        let (now, theirs) =
            (host.net.now(), host.net.cluster.shards_near(node).filter(|&it| host.has_run(it)));
        let age = |shard| self.learned.get(&shard).unwrap_or(&Some(now)).map(|at| now - at);
        let known_for = theirs.map(|shard| (shard, age(shard))).collect();
        let briefing =
            Box::new(Briefing { has_run: host.register_mut().bits().into(), known_for, tells, asks });
        let net = &mut host.net;
        net.send(Peer::Node(node), net.step.at_once(Lane::Prompt), Frame::Briefing(briefing));
    }
}

fn informants(me: NodeId, cluster: &Cluster) -> Vec<NodeId> {
    let mut zones = BTreeSet::from_iter(cluster.nodes.get(me.0 as usize).map(|spec| &spec.zone));
    let firsts = (0..).map(NodeId).zip(&cluster.nodes).filter(|(_, spec)| zones.insert(&spec.zone));
    firsts.take(ZONES_MAX).flat_map(|(first, _)| cluster.zone_of(first).take(3)).collect()
}
