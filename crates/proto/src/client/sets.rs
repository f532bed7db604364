//! A client keeps a fresh roll of each [dynamic set](crate::sets), so that a broadcast never has to ask.

use std::sync::Arc;

use super::{Client, contacts::Contacts};
use crate::{
    ActorId, Blob, ClientId, Cluster, DynamicSet, Instant, Kind, Lane, NodeId, Peer, Priority, SetId,
    ShardId, Span, Terms, Ticket, Together,
    group::scatter,
    meter::{self, Slice},
    net::frame::Frame,
    sets::{self, LEASE, Listing, RollBits},
};

const RENEW_AFTER: Span = Span::millis(250);
/// An owner that has not answered by then is passed over for the next.
const PATIENCE: Span = Span::millis(60);

/// What asking for one roll takes, at the client and at its owner.
const CALL_COST: usize = 4 * meter::CHANGE;

#[derive(Debug)]
pub(super) struct Roll {
    /// The recipients on the last roll, in order.
    listed: Vec<ActorId>,
    /// If there are none.
    witness: Option<ActorId>,
    /// Of that roll. It is zero once the layout has changed.
    digest: u64,
    /// The layout that it came under, if that has changed. It says nothing of later candidates, so those count as listed.
    older: Option<Arc<Cluster>>,
    /// That of its last candidate.
    shard: Option<ShardId>,
    good_until: Instant,
    ask_at: Instant,
    /// Counts through the owners.
    owner: usize,
    unanswered: bool,
    /// The owner whose replica was reached first.
    primary_owner: Option<ShardId>,
}

impl Roll {
    /// Without a roll a broadcast still reaches every member, so only a likely sender asks.
    fn is_wanted(&self, contacts: &Contacts) -> bool {
        self.shard.is_some_and(|shard| contacts.may_send_to(shard))
    }

    pub(super) fn new(client: ClientId, cluster: &Cluster, set: SetId, spec: &DynamicSet) -> Self {
        let owner = scatter((client, set), spec.owners.len() as u64) as usize;
        let never = Instant::LONG_AGO;
        Self {
            listed: spec.founders.iter().copied().filter(|&it| cluster.is_recipient(set, it)).collect(),
            witness: None,
            digest: 0,
            older: None,
            shard: spec.candidates.last().map(|it| it.shard),
            good_until: never,
            ask_at: never,
            owner,
            unanswered: false,
            primary_owner: None,
        }
    }

    /// The client has had the `old` layout until now.
    pub(super) fn note_layout(&mut self, old: &Arc<Cluster>) {
        (self.digest, self.witness) = (0, None);
        self.older.get_or_insert_with(|| old.clone());
    }

    /// Where a broadcast goes, and how many of those are listed. They come first, or else the set's witness, so that the
    /// others never hold them up.
    fn recipients(&self, cluster: &Cluster, set: SetId, is_good: bool) -> (Vec<ActorId>, usize) {
        let mut to = match &self.older {
            None => self.listed.clone(),
            Some(older) => {
                let known = Vec::from_iter(older.recipients(set));
                let is_listed =
                    |it: &ActorId| self.listed.binary_search(it).is_ok() || known.binary_search(it).is_err();
                cluster.recipients(set).filter(is_listed).collect()
            }
        };
        let listed = to.len();
        if to.is_empty() {
            to.extend(self.witness.or_else(|| cluster.witness(set)));
        }
        if !is_good {
            let others = Vec::from_iter(cluster.recipients(set).filter(|it| to.binary_search(it).is_err()));
            to.extend(others);
        }
        (to, listed)
    }
}

impl Client {
    /// Where a [broadcast](Self::broadcast) would go now: to every member, and perhaps to other candidates.
    pub fn recipients(&self, now: Instant, set: SetId) -> Vec<ActorId> {
        self.listed_recipients(now, set).0
    }

    fn listed_recipients(&self, now: Instant, set: SetId) -> (Vec<ActorId>, usize) {
        let Some(roll) = self.rolls.get(&set) else { return Default::default() };
        roll.recipients(&self.net.cluster, set, now.max(self.net.now()) < roll.good_until)
    }

    /// Whether it has a roll of every dynamic set that it may still use.
    pub fn has_rolls(&self, now: Instant) -> bool {
        self.rolls.values().all(|roll| now < roll.good_until || !roll.is_wanted(&self.contacts))
    }

    /// Sends to a dynamic set. Each recipient is reported, one that is no member as
    /// [`NotAMember`](crate::Reason::NotAMember).
    pub fn broadcast(
        &mut self,
        now: Instant,
        called: Instant,
        sender: u32,
        set: SetId,
        (kind, payload): (Kind, &[u8]),
        terms: Terms,
    ) -> Ticket {
        let (wrapped, (to, listed)) = (sets::wrap(set, kind, payload), self.listed_recipients(now, set));
        // Before its first roll, a client knows only the first members, which may have left long ago.
        let roll = self.rolls.get(&set).filter(|roll| roll.good_until != Instant::LONG_AGO);
        let listed = roll.map_or(0, |_| listed);
        let is_good = roll.is_some_and(|roll| now.max(self.net.now()) < roll.good_until);
        let rest = if is_good { Listing::Witness } else { Listing::Unknown };
        let letter = |(at, to)| sets::letter(to, if at < listed { Listing::Listed } else { rest }, &wrapped);
        let letters = to.into_iter().enumerate().map(letter);
        let ticket = self.send_called(now, called, sender, letters, Together::Independent, terms);
        let kept = if terms.priority == Priority::Safety { payload.into() } else { Blob::default() };
        self.note_broadcast(ticket, (self.net.cluster.clone(), set), (sender, called), (kind, kept), terms);
        ticket
    }

    /// The cluster has grown.
    pub(super) fn follow_sets(&mut self) {
        let cluster = &self.net.cluster;
        for (&set, spec) in &cluster.dynamic_sets {
            let roll = self.rolls.entry(set).or_insert_with(|| Roll::new(self.id, cluster, set, spec));
            (roll.shard, roll.ask_at) = (spec.candidates.last().map(|it| it.shard), Instant::LONG_AGO);
        }
    }

    pub(super) fn renew_rolls(&mut self) {
        let now = self.net.now();
        let is_due = |roll: &Roll| roll.ask_at <= now && roll.is_wanted(&self.contacts);
        let mut due = Vec::from_iter(self.rolls.iter_mut().filter(|(_, roll)| is_due(roll)));
        let room = Slice::begin().room(CALL_COST);
        if due.len() > room {
            due.select_nth_unstable_by_key(room, |(set, roll)| (roll.ask_at, **set));
        }
        for (&set, roll) in due.into_iter().take(room) {
            meter::add(CALL_COST);
            let is_overdue = std::mem::replace(&mut roll.unanswered, true);
            (roll.owner, roll.ask_at) = (roll.owner + usize::from(is_overdue), now + PATIENCE);
            let owners = &self.net.cluster.dynamic_sets[&set].owners;
            let shard = owners[roll.owner % owners.len()];
            let call = Frame::AskRoll { shard, set, asked: now, known: roll.digest, is_first: false };
            self.net.send_to_replicas(shard, self.net.step.at_once(Lane::Lazy), &call);
            if is_overdue {
                // Only a leader answers, and that may be a node that this client does not know to hold the shard.
                self.net.send_to_replicas(shard, self.net.step.at_once(Lane::Lazy), &Frame::Where(shard));
                self.net.search_for(shard);
            }
        }
    }

    /// A new client asks an owner as soon as it reaches one. Without a roll, its first stop would go to all who may join,
    /// and have no outcome from those in a zone that is down.
    pub(super) fn ask_first_rolls(&mut self, node: NodeId) {
        let slice = Slice::begin();
        for (&set, roll) in self.rolls.iter_mut().filter(|(_, roll)| roll.good_until == Instant::LONG_AGO) {
            let mut owners = self.net.cluster.dynamic_sets[&set].owners.iter().copied();
            let is_here = |&shard: &ShardId| self.net.replicas(shard).into_iter().any(|it| it == node);
            roll.primary_owner = roll.primary_owner.or_else(|| owners.find(is_here));
            if let Some(shard) = roll.primary_owner.filter(|it| is_here(it) && roll.is_wanted(&self.contacts))
                && slice.takes(CALL_COST)
            {
                let call = Frame::AskRoll { shard, set, asked: self.net.now(), known: 0, is_first: true };
                self.net.send(Peer::Node(node), self.net.step.at_once(Lane::Prompt), call);
            }
        }
    }

    pub(super) fn handle_roll(&mut self, set: SetId, asked: Instant, (digest, bits): (u64, &[u8])) {
        let Some(roll) = self.rolls.get_mut(&set).filter(|roll| roll.good_until < asked + LEASE) else {
            return;
        };
        if digest != roll.digest || digest == 0 {
            let (cluster, candidates) = (&self.net.cluster, &self.net.cluster.dynamic_sets[&set].candidates);
            let Some(places) = RollBits::decode(candidates.len(), bits) else { return };
            roll.listed =
                places.map(|at| candidates[at]).filter(|&it| cluster.is_recipient(set, it)).collect();
            roll.witness =
                roll.listed.is_empty().then(|| roll.witness.or_else(|| cluster.witness(set))).flatten();
            (roll.digest, roll.older) = (digest, None);
        }
        (roll.good_until, roll.ask_at, roll.unanswered) = (asked + LEASE, asked + RENEW_AFTER, false);
    }
}
