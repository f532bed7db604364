//! Which sessions exist, and which run of each peer is the current one.
//!
//! Runs of one peer never overlap in time, so a run that was alive after the current one was adopted is
//! newer than it. Each attempt and each offer carries a nonce of ours, and completing it proves that the
//! other end was alive after that nonce was drawn. Adopting a run therefore forgets the attempt, and
//! every offer to another run: whatever completes later was begun after the adoption.

use std::{collections::BTreeSet, net::SocketAddr};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidegate_base::{CLIENT_IDLE_MAX, Instant, Lane, NodeId, Peer, Span, cache::fetch};

use crate::{
    NewSession, NodeKeys, SESSIONS_MAX,
    crypto::random,
    datagram::SessionId,
    handshake::{Agreed, Attempt, Caller},
    keys::KeyClaim,
    link::LOST_AFTER,
    path::Path,
    reassembly::Sender,
    rekey::{Ticket, TicketName},
    shares::{Share, Shares, is_urgent},
};

/// Ending a session takes the node's I/O thread some time, so one sweep ends at most this many early.
const EARLY_ENDS_MAX: usize = 2_048;
/// How long an attempt or an offer waits to be completed.
const HANDSHAKE_PATIENCE: Span = Span::secs(10);
/// After a simultaneous open or a change of keys, a peer may still be sending in an earlier session.
const SESSIONS_PER_PEER: usize = 4;
const OFFERS_PER_PEER: usize = 4;
const HELLO_GAP_MIN: Span = Span::millis(5);
const HELLO_GAP_MAX: Span = Span::millis(200);

/// A Reply that was sent, and waits for the initiator's first sealed datagram.
pub(crate) struct Offer {
    pub(crate) hello: Vec<u8>,
    pub(crate) reply: Vec<u8>,
}

pub(crate) struct Slot {
    pub(crate) agreed: Agreed,
    pub(crate) peer: Peer,
    /// Unlike an id, never used again.
    pub(crate) serial: u64,
    pub(crate) offer: Option<Offer>,
    /// Where the peer reads each lane.
    pub(crate) addresses: [SocketAddr; 3],
    pub(crate) heard: Instant,
    pub(crate) path: Path,
    /// A node has none.
    share: Option<Share>,
    /// Stops depend on its key.
    pub(crate) is_urgent: bool,
    /// Whether it is a client's, with a key of the secret that a rotation is replacing. `None` until that is worked out.
    has_old_secret: Option<bool>,
}

impl Slot {
    pub(crate) fn sender(&self) -> Sender {
        self.share.as_ref().map_or(Sender::Node { session: self.serial }, |share| Sender::Key(share.number()))
    }
}

#[derive(Default)]
struct Contact {
    run: Option<u64>,
    /// All with `run`. The last is the one to send in.
    sessions: SmallVec<[SessionId; SESSIONS_PER_PEER]>,
    offers: SmallVec<[SessionId; OFFERS_PER_PEER]>,
    attempt: Option<(SessionId, Instant)>,
    last_hello: Option<Instant>,
    hello_gap: Span,
}

#[derive(Default)]
pub(crate) struct Peers {
    slots: FxHashMap<SessionId, Box<Slot>>,
    attempts: FxHashMap<SessionId, Attempt>,
    contacts: FxHashMap<Peer, Contact>,
    serials: u64,
    shares: Shares,
    /// How many sessions were in use without forward secrecy, at the last sweep.
    pub(crate) awaiting_rekey: u64,
}

impl Peers {
    pub(crate) fn has_room_for(&self, key: &KeyClaim) -> bool {
        self.shares.has_room(self.slots.len(), &key.name, &key.grant)
    }

    pub(crate) fn slot(&mut self, id: SessionId) -> Option<&mut Slot> {
        self.slots.get_mut(&id).map(Box::as_mut)
    }

    pub(crate) fn attempt(&self, id: SessionId) -> Option<&Attempt> {
        self.attempts.get(&id)
    }

    pub(crate) fn ticket(&self, peer: Peer, name: TicketName) -> Option<Ticket> {
        self.contacts.get(&peer)?.tickets(&self.slots).find(|ticket| ticket.name() == name).cloned()
    }

    pub(crate) fn is_taken(&self, id: SessionId) -> bool {
        self.slots.contains_key(&id) || self.attempts.contains_key(&id)
    }

    /// The session to send in.
    pub(crate) fn current(&self, peer: Peer) -> Option<SessionId> {
        self.contacts.get(&peer)?.sessions.last().copied()
    }

    /// The current session of each client.
    pub(crate) fn clients(&self) -> impl Iterator<Item = (SessionId, &Slot)> {
        let clients = self.contacts.iter().filter(|(peer, _)| matches!(peer, Peer::Client(_)));
        clients.filter_map(|(_, contact)| contact.sessions.last()).map(|id| (*id, &*self.slots[id]))
    }

    /// The names of the running clients' keys that a rotation will end.
    pub(crate) fn keys_of_old_secret(&mut self, now: Instant, keys: &NodeKeys) -> BTreeSet<&str> {
        let in_use =
            self.slots.values_mut().filter(|slot| slot.offer.is_none() && now - slot.heard <= LOST_AFTER);
        in_use
            .filter_map(|slot| {
                let Slot { agreed, has_old_secret, .. } = &mut **slot;
                let is_old =
                    *has_old_secret.get_or_insert_with(|| agreed.peer.has_old_secret(&agreed.key, keys));
                agreed.peer.key_name().filter(|_| is_old)
            })
            .collect()
    }

    pub(crate) fn forget_secrets(&mut self) {
        self.slots.values_mut().for_each(|slot| slot.has_old_secret = None);
    }

    /// Fetches what sealing for this peer takes.
    pub(crate) fn prefetch(&self, peer: Peer, lane: Lane) {
        if let Some(slot) = self.current(peer).and_then(|id| self.slots.get(&id)) {
            slot.agreed.session.prefetch_sealing(lane);
            fetch(&slot.addresses[lane as usize]);
            fetch(&slot.path);
        }
    }

    /// Whether a Hello to it is unanswered, and when it was last heard.
    pub(crate) fn standing(&self, peer: Peer) -> (bool, Option<Instant>) {
        let heard = self.current(peer).and_then(|id| self.slots.get(&id)).map(|slot| slot.heard);
        (self.contacts.get(&peer).is_some_and(|contact| contact.attempt.is_some()), heard)
    }

    pub(crate) fn readdress(&mut self, peer: Peer, addresses: [SocketAddr; 3]) {
        self.slots.values_mut().filter(|slot| slot.peer == peer).for_each(|slot| slot.addresses = addresses);
        self.end_backoff(peer);
    }

    /// The peer is there after all, so the wait that grew during its silence is over.
    pub(crate) fn end_backoff(&mut self, peer: Peer) {
        self.contacts.entry(peer).and_modify(|contact| contact.hello_gap = HELLO_GAP_MIN);
    }

    /// The attempt whose Hello to send to `node`, unless one was sent too recently.
    pub(crate) fn hello(
        &mut self,
        now: Instant,
        node: NodeId,
        begin: impl FnOnce(SessionId, Option<Ticket>) -> Attempt,
    ) -> Option<&mut Attempt> {
        let contact = self.contacts.entry(Peer::Node(node)).or_default();
        if contact.last_hello.is_some_and(|last| now - last < contact.hello_gap) {
            return None;
        }
        contact.last_hello = Some(now);
        contact.hello_gap = (contact.hello_gap * 2).clamp(HELLO_GAP_MIN, HELLO_GAP_MAX);
        if contact.attempt.is_none() {
            let id = u32::from_le_bytes(random());
            if self.slots.contains_key(&id) || self.attempts.contains_key(&id) {
                return None;
            }
            self.attempts.insert(id, begin(id, contact.tickets(&self.slots).next().cloned()));
            contact.attempt = Some((id, now));
        }
        self.attempts.get_mut(&contact.attempt?.0)
    }

    /// Keeps a session that is not in use until it is [adopted](Self::adopt).
    pub(crate) fn insert(
        &mut self,
        now: Instant,
        id: SessionId,
        agreed: Agreed,
        addresses: [SocketAddr; 3],
        offer: Option<Offer>,
    ) {
        let peer = agreed.peer.peer();
        let contact = self.contacts.entry(peer).or_default();
        contact.offers.push(id);
        if contact.offers.len() > OFFERS_PER_PEER {
            self.slots.remove(&contact.offers.remove(0));
        }
        if contact.attempt.take_if(|(attempt, _)| *attempt == id).is_some() {
            self.attempts.remove(&id);
        }
        self.serials += 1;
        let (serial, path) = (self.serials, Path::default());
        let is_urgent = matches!(&agreed.peer, Caller::Client { claim, .. } if is_urgent(&claim.grant));
        let share = agreed.peer.key_name().map(|name| self.shares.take(name));
        self.slots.insert(
            id,
            Box::new(Slot {
                agreed,
                peer,
                serial,
                offer,
                addresses,
                heard: now,
                path,
                share,
                is_urgent,
                has_old_secret: None,
            }),
        );
    }

    /// Puts a session to use, now that the other end has completed the handshake.
    pub(crate) fn adopt(&mut self, id: SessionId) -> NewSession {
        let slot = self.slot(id).expect("it was inserted");
        slot.offer = None;
        let (peer, run, grant) = (slot.peer, slot.agreed.run, slot.agreed.grant());
        let version = slot.agreed.version;
        let name = slot.agreed.peer.key_name().map(String::from);
        let contact = self.contacts.get_mut(&peer).expect("every slot has a contact");
        let new_run = contact.run.replace(run) != Some(run);
        contact.offers.retain(|offer| *offer != id);
        contact.sessions.push(id);
        // A client opens one session at a time and uses its last, but the ends of its handshakes can come in any order.
        if let Peer::Client(_) = peer {
            contact.sessions.sort_by_key(|id| self.slots[id].serial);
        }
        contact.hello_gap = HELLO_GAP_MIN;
        if contact.sessions.len() > SESSIONS_PER_PEER {
            self.slots.remove(&contact.sessions.remove(0));
        }
        if new_run {
            if let Some((attempt, _)) = contact.attempt.take() {
                self.attempts.remove(&attempt);
            }
            contact.retain(&mut self.slots, |slot| slot.agreed.run == run);
        }
        NewSession { peer, run, grant, name, version, new_run }
    }

    /// Drops stale handshakes and idle clients. Gives the peers that lost their last session.
    pub(crate) fn expire(&mut self, now: Instant) -> Vec<Peer> {
        // A program that connects again and again leaves sessions behind, which would shut out its key.
        let sessions = self.slots.len();
        let mut excess = sessions.saturating_sub(SESSIONS_MAX / 2).min(EARLY_ENDS_MAX);
        self.shares.forget_unused();
        let mut awaiting_rekey = 0;
        let ended = self.retain(
            |slot| {
                let is_in_use = slot.offer.is_none() && now - slot.heard <= LOST_AFTER;
                awaiting_rekey += u64::from(is_in_use && !slot.agreed.rekey.protects(&slot.agreed.session));
                match (&slot.offer, slot.peer) {
                    _ if excess > 0
                        && now - slot.heard > LOST_AFTER
                        && slot.share.as_ref().is_some_and(|share| share.is_large(sessions)) =>
                    {
                        excess -= 1;
                        false
                    }
                    (Some(_), _) => now - slot.heard <= HANDSHAKE_PATIENCE,
                    (None, Peer::Client(_)) => now - slot.heard <= CLIENT_IDLE_MAX,
                    (None, Peer::Node(_)) => true,
                }
            },
            |attempt_began| now - attempt_began <= HANDSHAKE_PATIENCE,
        );
        self.awaiting_rekey = awaiting_rekey;
        ended
    }

    /// Gives the peers that lost their last session.
    pub(crate) fn retain(
        &mut self,
        mut keep_slot: impl FnMut(&Slot) -> bool,
        keep_attempt: impl Fn(Instant) -> bool,
    ) -> Vec<Peer> {
        let mut ended = Vec::new();
        self.contacts.retain(|&peer, contact| {
            if let Some((attempt, _)) = contact.attempt.take_if(|(_, began)| !keep_attempt(*began)) {
                self.attempts.remove(&attempt);
            }
            let was_in_session = !contact.sessions.is_empty();
            contact.retain(&mut self.slots, &mut keep_slot);
            if was_in_session && contact.sessions.is_empty() {
                ended.push(peer);
            }
            matches!(peer, Peer::Node(_)) || !contact.sessions.is_empty() || !contact.offers.is_empty()
        });
        ended
    }
}

impl Contact {
    /// The newest first.
    fn tickets<'a>(&self, slots: &'a FxHashMap<SessionId, Box<Slot>>) -> impl Iterator<Item = &'a Ticket> {
        self.sessions.iter().rev().filter_map(|id| slots[id].agreed.rekey.ticket())
    }

    fn retain(&mut self, slots: &mut FxHashMap<SessionId, Box<Slot>>, mut keep: impl FnMut(&Slot) -> bool) {
        for ids in [&mut self.sessions, &mut self.offers] {
            ids.retain(|id| keep(&slots[id]) || slots.remove(id).is_none());
        }
    }
}
