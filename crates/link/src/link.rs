//! One process's end of all its sessions.

use std::{borrow::Cow, hash::BuildHasher, net::SocketAddr};

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use tidegate_base::{ENVELOPE_BYTES_MAX, Grant, Instant, Lane, NodeId, Peer, Span, Transmit};

use crate::{
    ClientKey, Descent, HeardRestores, KeyError, LANES, Network, NetworkError, NodeKeys, Outbox, Refusal,
    datagram::{Dropped, PREFIX_BYTES, Prefix, Probe, SessionId, Type},
    handshake::{self, Answer, Attempt, Caller, Identity},
    lane_address,
    long_hello::LongHellos,
    peers::{Offer, Peers},
    reassembly::Reassembly,
    rekey::Rekeying,
    session::{Content, SEAL_BYTES, Salt, could_be_sealed, draw_salt},
};

/// Strangers are answered at most this often each, and never with more bytes than they sent.
const STRANGER_GAP: Span = Span::millis(5);
const STRANGER_SLOTS: usize = 256;
/// Nodes answer the clients that keep in touch with them more often than this.
pub(crate) const LOST_AFTER: Span = Span::secs(3);
const SWEEP_GAP: Span = Span::secs(1);
const CENSUS_GAP: Span = Span::millis(500);
const WARNING_GAP: Span = Span::secs(1);

#[derive(Clone, Debug, PartialEq)]
pub struct NewSession {
    pub peer: Peer,
    pub run: u64,
    pub grant: Grant,
    /// Of a client's key.
    pub name: Option<String>,
    /// Of the wire, in this session.
    pub version: u16,
    pub(crate) new_run: bool,
}

impl NewSession {
    /// Whether `earlier`, which was made before this session began, may still be transmitted.
    pub fn allows(&self, earlier: &Transmit) -> bool {
        !(self.new_run && matches!(earlier, Transmit::Envelope { to, .. } if *to == self.peer))
    }
}

/// What a datagram brought. The session is to be handled first.
#[derive(Debug, Default)]
pub struct Received<'a> {
    pub session: Option<NewSession>,
    pub envelope: Option<(Peer, Cow<'a, [u8]>)>,
}

/// A path that drops packets of the configured size. Smaller ones are sent instead.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NarrowPath {
    pub to: SocketAddr,
    /// The largest of the sizes tried that gets through.
    pub mtu: usize,
}

/// A node that keeps calling `from` one address, and does not hear the answers that go `to` its own.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Misrouted {
    pub from: SocketAddr,
    pub to: SocketAddr,
}

/// What a node's next run needs to [recall](Link::recall) a client. Both parts are open to see on the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClientSession {
    /// Where the client reads the prompt lane.
    pub address: SocketAddr,
    pub id: u32,
}

/// Counts since the link was made.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    pub sessions_opened: u64,
    pub sent_envelopes: u64,
    pub received_envelopes: u64,
    /// Dropped for want of a session, or as too large.
    pub unsent_envelopes: u64,
    /// Given up because a piece never came.
    pub incomplete_envelopes: u64,
    pub malformed_datagrams: u64,
    /// Wrongly keyed, altered or cut short.
    pub unauthentic_datagrams: u64,
    pub replayed_datagrams: u64,
    pub sessionless_datagrams: u64,
    /// Handshakes that this end refused.
    pub refused_handshakes: u64,
    /// Key exchanges in which this end has done its part.
    pub key_exchanges: u64,
    /// Not a total: the sessions in use that had no forward secrecy yet, up to a second ago.
    pub sessions_awaiting_rekey: u64,
}

pub struct Link {
    me: Identity,
    /// A client has none, and answers no Hello.
    keys: Option<NodeKeys>,
    network: Network,
    peers: Peers,
    rekeying: Rekeying,
    reassembly: [Reassembly; 3],
    long_hellos: LongHellos,
    outboxes: [Outbox; 3],
    counters: Counters,
    refusal: Option<(NodeId, Refusal)>,
    /// The nodes that have refused this end for a reason that lasts, since they were last taken.
    refusers: Vec<NodeId>,
    restores: HeardRestores,
    /// The last node that has answered from another restore, until it is taken.
    other_restore: Option<(NodeId, Descent)>,
    /// Likewise the last that has refused this end, or was refused, for its cluster file.
    other_layout: Option<NodeId>,
    narrow_path: Option<NarrowPath>,
    misrouted: Option<Misrouted>,
    stranded_client: Option<String>,
    next_stranger_answer: Box<[Instant; STRANGER_SLOTS]>,
    /// Nodes with names that have called from another address than the one that is known.
    strayed: Vec<NodeId>,
    next_sweep: Instant,
    next_warning: Instant,
    next_census: Instant,
}

#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error(transparent)]
    Key(#[from] KeyError),
}

impl Link {
    /// Begins a new run of node `id`.
    pub fn node(id: NodeId, network: Network, keys: NodeKeys) -> Result<Self, SetupError> {
        network.nodes.get(id.0 as usize).ok_or(NetworkError::NoAddress(id.0))?;
        Self::new(Identity::new(Caller::Node(id), keys.current()?.node_key()), Some(keys), network)
    }

    /// Begins a new run of a client, with a new [`id`](Self::id).
    pub fn client(network: Network, key: ClientKey) -> Result<Self, SetupError> {
        Self::new(Identity::client(key), None, network)
    }

    fn new(me: Identity, keys: Option<NodeKeys>, network: Network) -> Result<Self, SetupError> {
        network.check()?;
        Ok(Self {
            me,
            keys,
            network,
            peers: Peers::default(),
            rekeying: Rekeying::default(),
            reassembly: Default::default(),
            long_hellos: LongHellos::default(),
            outboxes: Default::default(),
            counters: Counters::default(),
            refusal: None,
            refusers: Vec::new(),
            restores: HeardRestores::default(),
            other_restore: None,
            other_layout: None,
            narrow_path: None,
            misrouted: None,
            stranded_client: None,
            next_stranger_answer: Box::new([Instant::LONG_AGO; STRANGER_SLOTS]),
            strayed: Vec::new(),
            next_sweep: Instant::LONG_AGO,
            next_warning: Instant::LONG_AGO,
            next_census: Instant::LONG_AGO,
        })
    }

    pub fn id(&self) -> Peer {
        self.me.caller.peer()
    }

    pub fn run(&self) -> u64 {
        self.me.run
    }

    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Takes the addresses and host names of a network that has at least the same nodes.
    pub fn readdress(&mut self, Network { nodes, host_names, .. }: Network) {
        let old = std::mem::replace(&mut self.network.nodes, nodes);
        self.network.host_names = host_names;
        for (at, old) in old.into_iter().enumerate() {
            if old != self.network.nodes[at] {
                self.move_node(NodeId(at as u32), self.network.nodes[at]);
            }
        }
    }

    /// A node takes peers that have any of its clusters. It calls with the oldest, which even those that are behind take.
    pub fn set_lineage(&mut self, lineage: crate::Lineage) {
        self.me.lineage = lineage;
    }

    /// For a client that has met a layout without its actors. It ends its sessions, and only nodes that have those actors
    /// give it another.
    pub fn insist_on_own_cluster(&mut self) {
        self.me.lineage.rank = (0, 0);
        self.peers.retain(|_| false, |_| false);
    }

    /// The key of the latest client that was refused for an addition that is lost. It comes again, while that client calls.
    #[inline]
    pub fn poll_stranded_client(&mut self) -> Option<String> {
        self.stranded_client.take()
    }

    /// The nodes with names that may no longer be where they were last found.
    pub fn take_lost_nodes(&mut self, now: Instant) -> Vec<NodeId> {
        let strayed = std::mem::take(&mut self.strayed);
        let is_lost = |node: &NodeId| {
            let (is_calling, heard) = self.peers.standing(Peer::Node(*node));
            // Two nodes may have nothing to say, and one that has moved calls the other.
            let is_silent = self.keys.is_none() && heard.is_some_and(|heard| now - heard > LOST_AFTER);
            is_calling || is_silent || strayed.contains(node)
        };
        self.network.host_names.keys().copied().filter(is_lost).collect()
    }

    /// Its name now leads here.
    pub fn move_node(&mut self, node: NodeId, address: SocketAddr) {
        self.network.nodes[node.0 as usize] = address;
        self.peers.readdress(Peer::Node(node), self.addresses(node));
    }

    /// The versions of the wire that it offers and accepts. Until it is told, only [this release's](tidegate_base::WIRE_VERSION).
    pub fn speak(&mut self, versions: std::ops::RangeInclusive<u16>) {
        self.me.versions = versions;
    }

    /// Which restore this end is from. A client follows the nodes by itself.
    pub fn descent(&self) -> Descent {
        self.me.descent
    }

    /// Another restore ends all sessions and handshakes with nodes. Gives the peers that are left without a session.
    pub fn set_descent(&mut self, descent: Descent) -> Vec<Peer> {
        if std::mem::replace(&mut self.me.descent, descent).restore == descent.restore {
            return Vec::new();
        }
        self.peers.retain(|slot| matches!(slot.peer, Peer::Client(_)), |_| false)
    }

    pub fn heard_restores(&self) -> &HeardRestores {
        &self.restores
    }

    /// The latest node to answer from another restore than this end's. It comes again, while that node is called.
    #[inline]
    pub fn poll_other_restore(&mut self) -> Option<(NodeId, Descent)> {
        self.other_restore.take()
    }

    /// The latest node with which no session opens since their cluster files differ. It comes again, while either calls.
    #[inline]
    pub fn poll_other_layout(&mut self) -> Option<NodeId> {
        self.other_layout.take()
    }

    pub fn counters(&self) -> Counters {
        let incomplete_envelopes = self.reassembly.iter().map(|lane| lane.given_up).sum();
        let (key_exchanges, sessions_awaiting_rekey) = (self.rekeying.exchanges, self.peers.awaiting_rekey);
        Counters { incomplete_envelopes, key_exchanges, sessions_awaiting_rekey, ..self.counters.clone() }
    }

    pub fn sessions_opened(&self) -> u64 {
        self.counters.sessions_opened
    }

    /// The session that each client last used, in the order in which to recall them. Those that have fallen silent
    /// are probably gone, and come last. Buttons and gateways come first, and of those the oldest.
    pub fn client_sessions(&self, now: Instant) -> impl Iterator<Item = ClientSession> + '_ {
        let mut clients = Vec::from_iter(self.peers.clients());
        clients.sort_by_cached_key(|(_, slot)| (now - slot.heard > LOST_AFTER, !slot.is_urgent, slot.serial));
        clients
            .into_iter()
            .map(|(id, slot)| ClientSession { address: slot.addresses[Lane::Prompt as usize], id })
    }

    /// Tells a client of an earlier run that its session is unknown, as its next datagram would. It then calls.
    pub fn recall(&mut self, ClientSession { address, id }: ClientSession) {
        self.outbox(Lane::Prompt).push(address, &Prefix::plain(Type::Unknown, id).encode());
    }

    /// How many datagrams have named a session and not been its own.
    pub fn forged_datagrams(&self) -> u64 {
        self.counters.unauthentic_datagrams + self.counters.malformed_datagrams
    }

    /// Why a node last turned this end away, unless it has let it in since.
    pub fn refusal(&self) -> Option<Refusal> {
        self.refusal.map(|(_, refusal)| refusal)
    }

    /// The nodes that have turned this end away since the last call, and will until it or they are changed.
    pub fn take_refusers(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.refusers)
    }

    /// The latest finding. It comes again every few seconds, while large envelopes go that way.
    pub fn poll_narrow_path(&mut self) -> Option<NarrowPath> {
        self.narrow_path.take()
    }

    /// The latest finding. It comes again and again, while that node calls.
    pub fn poll_misrouted(&mut self) -> Option<Misrouted> {
        self.misrouted.take()
    }

    /// What is to be sent from this lane's socket. The caller clears it.
    pub fn outbox(&mut self, lane: Lane) -> &mut Outbox {
        &mut self.outboxes[lane as usize]
    }

    /// Changes a node's keys, and ends the sessions that they no longer allow. Gives the peers that are
    /// left without one.
    pub fn set_keys(&mut self, keys: NodeKeys) -> Result<Vec<Peer>, KeyError> {
        self.me.key = keys.current()?.node_key();
        let ended = self.peers.retain(|slot| slot.agreed.peer.may_use(&slot.agreed.key, &keys), |_| false);
        self.peers.forget_secrets();
        (self.keys, self.next_census) = (Some(keys), Instant::LONG_AGO);
        Ok(ended)
    }

    /// While a secret is rotated, the names of the running clients' keys that are of the old one. It gives them twice a
    /// second, and is cheap to call more often.
    #[inline]
    pub fn poll_keys_of_old_secret(&mut self, now: Instant) -> Option<Vec<&str>> {
        let keys = self.keys.as_ref().filter(|keys| keys.secrets.len() > 1)?;
        is_due(&mut self.next_census, now, CENSUS_GAP)
            .then(|| Vec::from_iter(self.peers.keys_of_old_secret(now, keys)))
            .filter(|names| !names.is_empty())
    }

    /// Frees what has grown stale, and gives the clients that were idle too long. Cheap to call often.
    pub fn expire(&mut self, now: Instant) -> Vec<Peer> {
        if !is_due(&mut self.next_sweep, now, SWEEP_GAP) {
            return Vec::new();
        }
        self.reassembly.iter_mut().for_each(|lane| lane.trim(now));
        self.rekeying.forget_ended(&self.peers);
        self.peers.expire(now)
    }

    /// Takes at most one step of one [key exchange](crate::rekey), and may leave a datagram on the lazy lane. Cheap to
    /// call often. A caller that has more urgent work says so, and then loses far less of its time.
    #[inline]
    pub fn rekey(&mut self, now: Instant, is_busy: bool) {
        if self.rekeying.next_step(is_busy) <= now {
            self.rekeying.step(now, &mut self.peers, &mut self.outboxes[Lane::Lazy as usize]);
        }
    }

    /// When [`rekey`](Self::rekey) next has a step to take.
    #[inline]
    pub fn next_rekey(&self, is_busy: bool) -> Instant {
        self.rekeying.next_step(is_busy)
    }

    /// An envelope is sealed at once or dropped. It is never kept for a later session.
    pub fn transmit(&mut self, now: Instant, transmit: Transmit) {
        self.transmit_all(now, &mut vec![transmit]);
    }

    /// Likewise for several, which share one system call for their salt. Leaves the list empty.
    pub fn transmit_all(&mut self, now: Instant, transmits: &mut Vec<Transmit>) {
        if !transmits.is_empty() {
            for transmit in transmits.iter() {
                if let Transmit::Envelope { to, lane, .. } = *transmit {
                    self.peers.prefetch(to, lane);
                }
            }
            let salt = draw_salt();
            transmits.drain(..).for_each(|transmit| self.seal(now, transmit, salt));
        }
    }

    fn seal(&mut self, now: Instant, transmit: Transmit, salt: Salt) {
        let (to, lane, bytes) = match transmit {
            Transmit::Connect(node) => return self.connect(now, Peer::Node(node)),
            Transmit::Envelope { to, lane, bytes } => (to, lane, bytes),
        };
        if bytes.len() > ENVELOPE_BYTES_MAX {
            // A bug in one shard must not end the node's others.
            self.counters.unsent_envelopes += 1;
            if is_due(&mut self.next_warning, now, WARNING_GAP) {
                tracing::error!("dropped an envelope of {} bytes, which is a bug in Tidegate", bytes.len());
            }
            return;
        }
        let Some(slot) = self.peers.current(to).and_then(|id| self.peers.slot(id)) else {
            self.counters.unsent_envelopes += 1;
            return self.connect(now, to);
        };
        let (session, mtu, headers) =
            (&mut slot.agreed.session, self.network.mtu, self.network.header_bytes());
        let was_narrow = slot.path.finding().is_some();
        for size in slot.path.poll_probes(now, mtu, lane, headers + SEAL_BYTES + bytes.len(), slot.heard) {
            let (to, probe) = (
                slot.addresses[Lane::Lazy as usize],
                Probe { is_answer: false, size: size as u16, sent: now },
            );
            session.probe(to, probe, size - headers, &mut self.outboxes[Lane::Lazy as usize]);
            self.narrow_path = slot.path.finding().map(|mtu| NarrowPath { to, mtu }).or(self.narrow_path);
        }
        if let Some(found) = slot.path.finding().filter(|_| !was_narrow)
            && is_due(&mut self.next_warning, now, WARNING_GAP)
        {
            let ip = slot.addresses[Lane::Lazy as usize].ip();
            tracing::warn!("the path to {ip} drops packets of the MTU, {mtu} bytes; sending at most {found}");
        }
        let stride = slot.path.mtu(mtu, lane) - headers;
        if session.send(
            slot.addresses[lane as usize],
            lane,
            &bytes,
            stride,
            salt,
            &mut self.outboxes[lane as usize],
        ) {
            self.counters.sent_envelopes += 1;
        } else {
            self.counters.unsent_envelopes += 1;
        }
        if session.is_worn(lane) {
            self.connect(now, to);
        }
    }

    /// Decrypts in place. Whatever is not authentic and new is counted and dropped.
    pub fn receive<'a>(&mut self, now: Instant, from: SocketAddr, datagram: &'a mut [u8]) -> Received<'a> {
        let outcome =
            Prefix::decode(datagram).ok_or(Dropped::Malformed).and_then(|prefix| match prefix.kind {
                Type::Hello => {
                    self.on_hello(now, from, prefix.session, datagram).map(|()| Received::default())
                }
                Type::HelloPart => {
                    let hello = self.long_hellos.add((from, prefix.session), datagram)?;
                    let taken =
                        hello.map_or(Ok(()), |hello| self.on_hello(now, from, prefix.session, &hello));
                    taken.map(|()| Received::default())
                }
                Type::Reply => self.on_reply(now, prefix.session, datagram),
                Type::Refusal => self.on_refusal(now, prefix.session, datagram).map(|()| Received::default()),
                Type::Unknown if datagram.len() > PREFIX_BYTES => Err(Dropped::Malformed),
                Type::Unknown => self.on_unknown(now, prefix.session).map(|()| Received::default()),
                _ => self.on_sealed(now, from, prefix, datagram),
            });
        let counters = &mut self.counters;
        match outcome {
            Ok(received) => {
                counters.sessions_opened += u64::from(received.session.is_some());
                counters.received_envelopes += u64::from(received.envelope.is_some());
                return received;
            }
            Err(Dropped::Malformed) => counters.malformed_datagrams += 1,
            Err(Dropped::Unauthentic) => counters.unauthentic_datagrams += 1,
            Err(Dropped::Replayed) => counters.replayed_datagrams += 1,
            Err(Dropped::NoSession) => counters.sessionless_datagrams += 1,
            Err(Dropped::Refused) => counters.refused_handshakes += 1,
        }
        Received::default()
    }

    /// Only a client can open its own sessions.
    fn connect(&mut self, now: Instant, peer: Peer) {
        if let Peer::Node(node) = peer
            && let Some(&address) = self.network.nodes.get(node.0 as usize)
            && let Some(attempt) = self
                .peers
                .hello(now, node, |id, ticket| Attempt::new(&self.me, &self.network, node, id, ticket))
            && !address.ip().is_unspecified()
        {
            for datagram in attempt.datagrams(self.network.mtu - self.network.header_bytes()) {
                self.outboxes[Lane::Prompt as usize].push(lane_address(address, Lane::Prompt), &datagram);
            }
        }
    }

    /// A node is only ever sent to at its configured address, so only the run that holds those ports
    /// can complete a handshake.
    fn addresses(&self, node: NodeId) -> [SocketAddr; 3] {
        LANES.map(|lane| lane_address(self.network.nodes[node.0 as usize], lane))
    }

    fn on_hello(
        &mut self,
        now: Instant,
        from: SocketAddr,
        id: SessionId,
        hello: &[u8],
    ) -> Result<(), Dropped> {
        if self.peers.is_taken(id) {
            let slot = self.peers.slot(id).ok_or(Dropped::Replayed)?;
            let offer = slot.offer.as_ref().filter(|offer| offer.hello == hello).ok_or(Dropped::Replayed)?;
            if let Peer::Client(_) = slot.peer {
                slot.addresses = [from; 3];
            }
            let to = slot.addresses[Lane::Prompt as usize];
            self.outboxes[Lane::Prompt as usize].push(to, &offer.reply);
            if matches!(slot.peer, Peer::Node(_)) && from != to && now - slot.heard > LOST_AFTER {
                self.misrouted = Some(Misrouted { from, to });
            }
            return Ok(());
        }
        let keys = self.keys.as_ref().ok_or(Dropped::Malformed)?;
        let find_ticket = |peer, name| self.peers.ticket(peer, name);
        let (agreed, reply) = match handshake::answer(&self.me, keys, &self.network, id, hello, find_ticket)?
        {
            Answer::Reply(agreed, reply) => (agreed, reply),
            Answer::OtherRestore(node, theirs, reply) => {
                self.answer_stranger(now, from, &reply);
                // Only that node's Reply counts, and this end may have no other reason to ask for one.
                if theirs.restore > self.me.descent.restore || !self.me.descent.has_data {
                    self.connect(now, Peer::Node(node));
                }
                return Err(Dropped::Refused);
            }
            Answer::OtherLayout(node) => {
                self.other_layout = Some(node);
                return Err(self.refuse(now, from, id, Refusal::Cluster, None));
            }
            Answer::LostAddition(key) => {
                self.stranded_client = Some(key.clone());
                return Err(self.refuse(now, from, id, Refusal::Cluster, Some(key)));
            }
            Answer::Refuse(refusal, key) => return Err(self.refuse(now, from, id, refusal, key)),
        };
        let addresses = match agreed.peer {
            Caller::Node(node) => {
                let known = self.network.nodes[node.0 as usize].ip();
                if known != from.ip()
                    && self.network.host_names.contains_key(&node)
                    && !self.strayed.contains(&node)
                {
                    self.strayed.push(node);
                }
                if known.is_unspecified() {
                    return Err(Dropped::NoSession);
                }
                self.addresses(node)
            }
            Caller::Client { ref claim, .. } if !self.peers.has_room_for(claim) => {
                return Err(self.refuse(now, from, id, Refusal::Full, None));
            }
            _ => [from; 3],
        };
        if let (Caller::Client { claim, .. }, Some(_)) = (&agreed.peer, &agreed.narrowed)
            && is_due(&mut self.next_warning, now, WARNING_GAP)
        {
            tracing::warn!(
                key = claim.name,
                "this key may be from an early release, so it may neither resume nor attach by number. Issue it \
                 again, with --any-kind if it is to resume: {}",
                crate::early_keys::reissue_command(claim)
            );
        }
        self.outbox(Lane::Prompt).push(addresses[Lane::Prompt as usize], &reply);
        self.peers.insert(now, id, *agreed, addresses, Some(Offer { hello: hello.into(), reply }));
        Ok(())
    }

    fn refuse(
        &mut self,
        now: Instant,
        from: SocketAddr,
        id: SessionId,
        refusal: Refusal,
        key: Option<String>,
    ) -> Dropped {
        if is_due(&mut self.next_warning, now, WARNING_GAP) {
            tracing::warn!(key, "refused a session with {from}: {refusal}");
        }
        self.answer_stranger(now, from, &refusal.encode(id));
        Dropped::Refused
    }

    fn answer_stranger(&mut self, now: Instant, to: SocketAddr, datagram: &[u8]) {
        let next = &mut self.next_stranger_answer[FxBuildHasher.hash_one(to) as usize % STRANGER_SLOTS];
        if is_due(next, now, STRANGER_GAP) {
            self.outbox(Lane::Prompt).push(to, datagram);
        }
    }

    fn on_reply(&mut self, now: Instant, id: SessionId, reply: &[u8]) -> Result<Received<'static>, Dropped> {
        let attempt = self.peers.attempt(id).ok_or(Dropped::NoSession)?;
        let ((mut agreed, theirs), node) = (attempt.finish(id, reply)?, attempt.to);
        if !self.hear_descent(node, theirs) {
            return Ok(Received::default());
        }
        let addresses = self.addresses(node);
        self.refusal.take_if(|(refuser, _)| *refuser == node);
        // A node learns a client's ports from what arrives on each lane.
        let lanes = if self.keys.is_some() { &[Lane::Prompt][..] } else { &LANES };
        let salt = draw_salt();
        for &lane in lanes {
            agreed.session.confirm(addresses[lane as usize], lane, salt, self.outbox(lane));
        }
        self.rekeying.plan(now, id, &agreed);
        self.peers.insert(now, id, agreed, addresses, None);
        Ok(Received { session: Some(self.peers.adopt(id)), envelope: None })
    }

    /// Whether a session may open with a node that has answered so.
    fn hear_descent(&mut self, node: NodeId, theirs: Descent) -> bool {
        self.restores.note(node, theirs);
        if self.keys.is_none()
            && let Some(restore) = self.restores.prevailing()
        {
            // Its other handshakes stay, since a node answers a client whichever restore that names.
            if std::mem::replace(&mut self.me.descent.restore, restore) != restore {
                self.peers.retain(|_| false, |_| true);
            }
        }
        let is_same = theirs.restore == self.me.descent.restore;
        if !is_same {
            self.other_restore = Some((node, theirs));
            if self.keys.is_none() {
                self.refusal = Some((node, Refusal::OtherRestore));
            }
        }
        is_same
    }

    fn on_refusal(&mut self, now: Instant, id: SessionId, datagram: &[u8]) -> Result<(), Dropped> {
        let node = self.peers.attempt(id).ok_or(Dropped::NoSession)?.to;
        let refusal = self.refusal.insert((node, Refusal::decode(datagram)?)).1;
        if refusal == Refusal::Cluster {
            self.other_layout = Some(node);
        }
        if refusal != Refusal::Full && !self.refusers.contains(&node) {
            self.refusers.push(node);
        }
        if is_due(&mut self.next_warning, now, WARNING_GAP) {
            tracing::warn!(
                "the node at {} refused a session: {refusal}",
                self.network.nodes[node.0 as usize]
            );
        }
        Ok(())
    }

    fn on_unknown(&mut self, now: Instant, id: SessionId) -> Result<(), Dropped> {
        let peer = self.peers.slot(id).ok_or(Dropped::NoSession)?.peer;
        // A node that lost its power may recall a session that was replaced just before.
        let (is_calling, _) = self.peers.standing(peer);
        if self.peers.current(peer) == Some(id) || is_calling {
            self.peers.end_backoff(peer);
            self.connect(now, peer);
        }
        Ok(())
    }

    fn on_sealed<'a>(
        &mut self,
        now: Instant,
        from: SocketAddr,
        prefix: Prefix,
        datagram: &'a mut [u8],
    ) -> Result<Received<'a>, Dropped> {
        if !could_be_sealed(datagram) {
            return Err(Dropped::Malformed);
        }
        let Prefix { session: id, lane, .. } = prefix;
        let unknown = Prefix::plain(Type::Unknown, id).encode();
        let Some(slot) = self.peers.slot(id) else {
            self.answer_stranger(now, from, &unknown);
            return Err(Dropped::NoSession);
        };
        slot.agreed.session.prefetch_opening(lane);
        let (peer, serial, is_offer) = (slot.peer, slot.serial, slot.offer.is_some());
        let (content, is_newest) = match slot.agreed.session.open(prefix, datagram) {
            Ok(opened) => opened,
            Err(dropped) => {
                // A repeat of an old Hello makes an offer with the old session's id but other keys.
                if is_offer {
                    self.answer_stranger(now, from, &unknown);
                }
                return Err(dropped);
            }
        };
        slot.heard = now;
        let sender = slot.sender();
        match content {
            Content::Probe(Probe { is_answer: true, size, sent }) => {
                slot.path.handle_answer(now, self.network.mtu, size.into(), sent)
            }
            Content::Probe(probe) => {
                let to = if let Peer::Client(_) = peer { from } else { slot.addresses[Lane::Lazy as usize] };
                let answer = Probe { is_answer: true, ..probe };
                slot.agreed.session.probe(to, answer, 0, &mut self.outboxes[Lane::Lazy as usize]);
            }
            Content::Rekey(message) => {
                let to = if let Peer::Client(_) = peer { from } else { slot.addresses[Lane::Lazy as usize] };
                let outbox = &mut self.outboxes[Lane::Lazy as usize];
                self.rekeying.hear(now, id, &mut slot.agreed, message, to, outbox)?;
            }
            _ => {}
        }
        if let Peer::Client(_) = peer {
            // One that was overtaken may have come by a path that the client has left.
            if is_newest {
                slot.addresses[lane as usize] = from;
            }
        } else if slot.agreed.session.is_worn(lane) && self.peers.current(peer) == Some(id) {
            self.connect(now, peer);
        }
        let envelope = match content {
            Content::Confirm => {
                self.rekeying.skip_finished(&mut self.peers);
                None
            }
            Content::Probe(_) | Content::Rekey(_) => None,
            Content::Whole(bytes) => Some(Cow::Borrowed(bytes)),
            Content::Piece(piece) => {
                self.reassembly[lane as usize].add(now, serial, sender, piece)?.map(Cow::Owned)
            }
        };
        let session = is_offer.then(|| self.peers.adopt(id));
        if let (true, Peer::Node(node)) = (is_offer, peer) {
            // It is of this end's restore now, whatever it last answered.
            self.restores.forget(node);
        }
        Ok(Received { session, envelope: envelope.map(|bytes| (peer, bytes)) })
    }
}

/// Whether `next` has come; if so, it is put off by `gap`.
fn is_due(next: &mut Instant, now: Instant, gap: Span) -> bool {
    let due = now >= *next;
    if due {
        *next = now + gap;
    }
    due
}
