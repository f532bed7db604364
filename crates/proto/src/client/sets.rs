//! A client keeps a fresh roll of each [dynamic set](crate::sets), so that a broadcast never has to ask.

use std::collections::BTreeSet;

use super::{Client, contacts::Contacts};
use crate::{
    ActorId, Blob, ClientId, Cluster, DynamicSet, Instant, Kind, Lane, NodeId, Peer, Priority, SetId,
    ShardId, Span, Terms, Ticket, Together,
    group::scatter,
    net::frame::Frame,
    sets::{self, LEASE, Listing},
};

const RENEW_AFTER: Span = Span::millis(250);
/// An owner that has not answered by then is passed over for the next.
const PATIENCE: Span = Span::millis(60);

#[derive(Debug)]
pub(super) struct Roll {
    /// Every candidate. Those on the last roll come first, or else the set's witness, so that the others never hold them up.
    candidates: Vec<ActorId>,
    listed: usize,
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
        self.candidates.last().is_some_and(|actor| contacts.may_send_to(actor.shard))
    }

    pub(super) fn new(client: ClientId, cluster: &Cluster, set: SetId, spec: &DynamicSet) -> Self {
        let (candidates, listed) = listed_first(cluster, set, |at| spec.is_founder(spec.candidates[at]));
        let owner = scatter((client, set), spec.owners.len() as u64) as usize;
        let never = Instant::LONG_AGO;
        Self {
            candidates,
            listed,
            good_until: never,
            ask_at: never,
            owner,
            unanswered: false,
            primary_owner: None,
        }
    }
}

fn listed_first(cluster: &Cluster, set: SetId, is_listed: impl Fn(usize) -> bool) -> (Vec<ActorId>, usize) {
    let spec = &cluster.dynamic_sets[&set];
    let joined = (0..spec.candidates.len()).filter(|&at| cluster.is_recipient(set, spec.candidates[at]));
    let (listed, others): (Vec<_>, Vec<_>) = joined.partition(|&at| is_listed(at));
    let mut candidates: Vec<_> = listed.iter().chain(&others).map(|&at| spec.candidates[at]).collect();
    if let Some(witness) = cluster.witness(set).filter(|_| listed.is_empty()) {
        candidates.retain(|&actor| actor != witness);
        candidates.insert(0, witness);
    }
    (candidates, listed.len())
}

impl Client {
    /// Where a [broadcast](Self::broadcast) would go now: to every member, and perhaps to other candidates.
    pub fn recipients(&self, now: Instant, set: SetId) -> &[ActorId] {
        match self.rolls.get(&set) {
            Some(roll) if now.max(self.net.now()) < roll.good_until => {
                &roll.candidates[..roll.listed.max(1).min(roll.candidates.len())]
            }
            Some(roll) => &roll.candidates,
            None => &[],
        }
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
        let (wrapped, to) = (sets::wrap(set, kind, payload), self.recipients(now, set).to_vec());
        // Before its first roll, a client knows only the first members, which may have left long ago.
        let roll = self.rolls.get(&set).filter(|roll| roll.good_until != Instant::LONG_AGO);
        let listed = roll.map_or(0, |roll| roll.listed);
        let is_good = roll.is_some_and(|roll| now.max(self.net.now()) < roll.good_until);
        let rest = if is_good { Listing::Witness } else { Listing::Unknown };
        let letter = |(at, to)| sets::letter(to, if at < listed { Listing::Listed } else { rest }, &wrapped);
        let letters = to.into_iter().enumerate().map(letter);
        let ticket = self.send_called(now, called, sender, letters, Together::Independent, terms);
        let kept = if terms.priority == Priority::Safety { payload.into() } else { Blob::default() };
        self.note_broadcast(ticket, (self.net.cluster.clone(), set), (sender, called), (kind, kept), terms);
        ticket
    }

    /// The cluster has grown. A roll says nothing of the new candidates, so they count as listed until the next.
    pub(super) fn follow_sets(&mut self) {
        let cluster = &self.net.cluster;
        for (&set, spec) in &cluster.dynamic_sets {
            let roll = self.rolls.entry(set).or_insert_with(|| Roll::new(self.id, cluster, set, spec));
            let unlisted = BTreeSet::from_iter(roll.candidates.drain(roll.listed..));
            (roll.candidates, roll.listed) =
                listed_first(cluster, set, |at| !unlisted.contains(&spec.candidates[at]));
            roll.ask_at = Instant::LONG_AGO;
        }
    }

    pub(super) fn renew_rolls(&mut self) {
        let now = self.net.now();
        for (&set, roll) in self.rolls.iter_mut().filter(|(_, roll)| roll.ask_at <= now) {
            if !roll.is_wanted(&self.contacts) {
                continue;
            }
            let is_overdue = std::mem::replace(&mut roll.unanswered, true);
            (roll.owner, roll.ask_at) = (roll.owner + usize::from(is_overdue), now + PATIENCE);
            let owners = &self.net.cluster.dynamic_sets[&set].owners;
            let shard = owners[roll.owner % owners.len()];
            let call = Frame::AskRoll { shard, set, asked: now, is_first: false };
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
        for (&set, roll) in self.rolls.iter_mut().filter(|(_, roll)| roll.good_until == Instant::LONG_AGO) {
            let mut owners = self.net.cluster.dynamic_sets[&set].owners.iter().copied();
            let is_here = |&shard: &ShardId| self.net.replicas(shard).into_iter().any(|it| it == node);
            roll.primary_owner = roll.primary_owner.or_else(|| owners.find(is_here));
            if let Some(shard) = roll.primary_owner.filter(|it| is_here(it) && roll.is_wanted(&self.contacts))
            {
                let call = Frame::AskRoll { shard, set, asked: self.net.now(), is_first: true };
                self.net.send(Peer::Node(node), self.net.step.at_once(Lane::Prompt), call);
            }
        }
    }

    pub(super) fn handle_roll(&mut self, set: SetId, asked: Instant, bits: &[u8]) {
        let Some(roll) = self.rolls.get_mut(&set).filter(|roll| roll.good_until < asked + LEASE) else {
            return;
        };
        let cluster = &self.net.cluster;
        let Some(is_listed) = sets::decode_roll(cluster.dynamic_sets[&set].candidates.len(), bits) else {
            return;
        };
        (roll.candidates, roll.listed) = listed_first(cluster, set, is_listed);
        (roll.good_until, roll.ask_at, roll.unanswered) = (asked + LEASE, asked + RENEW_AFTER, false);
    }
}
