//! A client's broadcasts. It keeps a fresh roll of each [changing set](crate::sets), so that none has to ask.

use super::{
    Client,
    broadcasts::{Broadcast, listed},
    contacts::Contacts,
};
use crate::{
    ActorId, Address, Blob, ChangingSet, ClientId, Cluster, Instant, Kind, Lane, Letter, SetId, Span, Terms,
    Ticket, Together,
    group::scatter,
    net::frame::Frame,
    sets::{self, LEASE, Listing},
};

const RENEW_AFTER: Span = Span::millis(250);
/// A keeper that has not answered by then is passed over for the next.
const PATIENCE: Span = Span::millis(60);

#[derive(Debug)]
pub(super) struct Roll {
    /// Every candidate. Those on the last roll come first, so that the others never hold them up.
    candidates: Vec<ActorId>,
    listed: usize,
    good_until: Instant,
    ask_at: Instant,
    /// Counts through the keepers.
    keeper: usize,
    unanswered: bool,
}

impl Roll {
    /// Without a roll a broadcast still reaches every member, so only a likely sender asks.
    fn is_wanted(&self, contacts: &Contacts) -> bool {
        self.candidates.last().is_some_and(|actor| contacts.may_send_to(actor.shard))
    }

    pub(super) fn new(client: ClientId, set: SetId, spec: &ChangingSet) -> Self {
        let (candidates, listed) = listed_first(spec, |at| spec.is_founder(spec.candidates[at]));
        let keeper = scatter((client, set), spec.keepers.len() as u64) as usize;
        let never = Instant::LONG_AGO;
        Self { candidates, listed, good_until: never, ask_at: never, keeper, unanswered: false }
    }
}

fn listed_first(spec: &ChangingSet, is_listed: impl Fn(usize) -> bool) -> (Vec<ActorId>, usize) {
    let (listed, others): (Vec<_>, Vec<_>) = (0..spec.candidates.len()).partition(|&at| is_listed(at));
    let mut candidates: Vec<_> = listed.iter().chain(&others).map(|&at| spec.candidates[at]).collect();
    if listed.is_empty() {
        let witness = spec.witness();
        candidates.sort_by_key(|&actor| Some(actor) != witness);
    }
    (candidates, listed.len())
}

/// A slot that no actor has, in a shard that can answer.
pub(super) fn nobody(cluster: &Cluster) -> ActorId {
    let shard = cluster.shards_in_service().next().map_or(ActorId::OTHER_MEMBERS.shard, |(shard, _)| shard);
    ActorId { shard, ..ActorId::OTHER_MEMBERS }
}

impl Client {
    /// Where a [broadcast](Self::broadcast) would go now: to every member, and perhaps to other candidates.
    ///
    /// A fixed set that is empty may have gained members, so one shard is asked. It answers `NotAMember` for nobody.
    pub fn recipients(&self, now: Instant, set: SetId) -> &[ActorId] {
        match self.rolls.get(&set) {
            Some(roll) if now.max(self.net.now()) < roll.good_until => {
                &roll.candidates[..roll.listed.max(1).min(roll.candidates.len())]
            }
            Some(roll) => &roll.candidates,
            None => match listed(&self.net.cluster, set) {
                Some((_, [])) => std::slice::from_ref(&self.nobody),
                Some((_, members)) => members,
                None => &[ActorId::OTHER_MEMBERS],
            },
        }
    }

    /// Whether it has a roll of every changing set that it may still use.
    pub fn has_rolls(&self, now: Instant) -> bool {
        self.rolls.values().all(|roll| now < roll.good_until || !roll.is_wanted(&self.contacts))
    }

    /// Sends to a set. Each recipient is reported, one that is no member as
    /// [`NotAMember`](crate::Reason::NotAMember).
    pub fn broadcast(
        &mut self,
        now: Instant,
        called: Instant,
        sender: u32,
        set: SetId,
        (kind, payload): (Kind, Blob),
        terms: Terms,
    ) -> Ticket {
        let (cluster, to) = (self.net.cluster.clone(), self.recipients(now, set).to_vec());
        let names_set =
            |targets: &Vec<_>| listed(&cluster, set).is_some_and(|(name, _)| targets.contains(name));
        let is_granted = terms.priority >= self.grant.priority
            && self.grant.kinds.contains(kind)
            && self.grant.targets.as_ref().is_some_and(names_set);
        let sent =
            Broadcast { set, kind, payload: payload.clone(), terms, sender, called, cluster, is_granted };
        self.events.broadcasts.add(Ticket(self.tickets + 1), sent, to.len());
        if !self.rolls.contains_key(&set) && to != [self.nobody] {
            let copies =
                to.into_iter().map(|to| Letter { to: Address::Actor(to), kind, payload: payload.clone() });
            return self.send_called(now, called, sender, copies, Together::Independent, terms);
        }
        let wrapped = sets::wrap(set, kind, &payload);
        // Before its first roll, a client knows only the first members, which may have left long ago.
        let roll = self.rolls.get(&set).filter(|roll| roll.good_until != Instant::LONG_AGO);
        let listed = roll.map_or(0, |roll| roll.listed);
        let is_good = roll.is_some_and(|roll| now.max(self.net.now()) < roll.good_until);
        let rest = if is_good { Listing::Witness } else { Listing::Unknown };
        let letter = |(at, to)| sets::letter(to, if at < listed { Listing::Listed } else { rest }, &wrapped);
        self.send_called(
            now,
            called,
            sender,
            to.into_iter().enumerate().map(letter),
            Together::Independent,
            terms,
        )
    }

    pub(super) fn renew_rolls(&mut self) {
        let now = self.net.now();
        for (&set, roll) in self.rolls.iter_mut().filter(|(_, roll)| roll.ask_at <= now) {
            if !roll.is_wanted(&self.contacts) {
                continue;
            }
            let is_overdue = std::mem::replace(&mut roll.unanswered, true);
            (roll.keeper, roll.ask_at) = (roll.keeper + usize::from(is_overdue), now + PATIENCE);
            let keepers = &self.net.cluster.changing_sets[&set].keepers;
            let shard = keepers[roll.keeper % keepers.len()];
            let call = Frame::RollCall { shard, set, asked: now };
            self.net.send_to_replicas(shard, self.net.step.at_once(Lane::Lazy), &call);
            if is_overdue {
                // Only a leader answers, and that may be a node that this client does not know to hold the shard.
                self.net.send_to_replicas(shard, self.net.step.at_once(Lane::Lazy), &Frame::Where(shard));
                self.net.search_for(shard);
            }
        }
    }

    /// Keeps only the rolls of the sets that are the same in the next layout.
    pub(super) fn replace_rolls(&mut self, next: &Cluster) {
        let mut old = std::mem::take(&mut self.rolls);
        for (&set, spec) in &next.changing_sets {
            let is_same = self.net.cluster.changing_sets.get(&set) == Some(spec);
            let kept = old.remove(&set).filter(|_| is_same);
            self.rolls.insert(set, kept.unwrap_or_else(|| Roll::new(self.id, set, spec)));
        }
    }

    pub(super) fn handle_roll(&mut self, set: SetId, asked: Instant, step: u32, bits: &[u8]) {
        let cluster = &self.net.cluster;
        let is_news = |roll: &&mut Roll| roll.good_until < asked + LEASE && step == cluster.step;
        let Some(roll) = self.rolls.get_mut(&set).filter(is_news) else { return };
        let is_listed = |at: usize| bits.get(at / 8).is_none_or(|byte| byte >> (at % 8) & 1 == 1);
        (roll.candidates, roll.listed) = listed_first(&self.net.cluster.changing_sets[&set], is_listed);
        (roll.good_until, roll.ask_at, roll.unanswered) = (asked + LEASE, asked + RENEW_AFTER, false);
    }
}
