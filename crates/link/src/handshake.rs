//! The two plain messages that open a session, under a key that both ends already have.
//!
//! ```text
//! Hello  initiator -> responder   a range of versions, who, whom, digests, run, nonce, a ticket's name, MAC
//! Reply  responder -> initiator   run, nonce, the version, whether it has the ticket, MAC over this and the Hello's MAC
//! any sealed datagram, initiator -> responder
//! ```
//!
//! The session's keys are derived from the Reply's MAC, and so depend on both nonces. The Reply proves
//! that the responder was alive after the Hello was made, and the sealed datagram that the initiator
//! was alive after the Reply was made. A Hello alone proves nothing.
//!
//! A stop may be waiting, so this does no work on a curve. Forward secrecy comes [afterwards](crate::rekey), from Noise.
//!
//! A session speaks the newest version that both ends do. The MACs cover the range and the choice, so nobody between
//! can lower it. Both messages may end in bytes that an older reader does not know.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidegate_base::{ClientId, Grant, NodeId, Peer, Priority, WIRE_VERSION};

use crate::{
    ClientKey, Descent, Digest, Lineage, Network, NodeKeys, Secret,
    crypto::{Key, MAC_BYTES, Mac, Purpose, SessionKeys, random},
    datagram::{Dropped, PREFIX_BYTES, Prefix, SessionId, Type},
    early_keys,
    keys::KeyClaim,
    lineage::Latest,
    long_hello,
    rekey::{Rekey, Ticket, TicketName},
    session::Session,
};

/// Version of the datagrams' own layout.
const LINK_VERSION: u8 = 2;

/// Why a node would not open a session. The answer is not authenticated, so it only informs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the two ends run versions of Tidegate with different wire formats")]
    Version,
    #[error("the key is not from any of the node's cluster secrets, or its name or grant was edited")]
    Key,
    #[error("the key is revoked")]
    Revoked,
    #[error("the two ends have different cluster files")]
    Cluster,
    #[error("the two ends disagree on which node has which address")]
    WrongNode,
    #[error("the node has too many sessions")]
    Full,
    #[error(
        "the cluster has been restored from a backup, and the nodes have not all answered from the same restore"
    )]
    OtherRestore,
}

impl Refusal {
    pub(crate) fn encode(self, session: SessionId) -> Vec<u8> {
        append(&self, Prefix::plain(Type::Refusal, session).encode().into())
    }

    pub(crate) fn decode(datagram: &[u8]) -> Result<Self, Dropped> {
        parse(&datagram[PREFIX_BYTES..])
    }
}

/// Who opens a session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Caller {
    Node(NodeId),
    Client { claim: KeyClaim, salt: [u8; 16] },
}

impl Caller {
    /// A client cannot choose its id, so it cannot take that of a client with another name or grant.
    pub(crate) fn peer(&self) -> Peer {
        match self {
            Self::Node(id) => Peer::Node(*id),
            Self::Client { .. } => Peer::Client(ClientId(Digest::of(self).brief())),
        }
    }

    pub(crate) fn key_name(&self) -> Option<&str> {
        if let Self::Client { claim, .. } = self { Some(&claim.name) } else { None }
    }

    pub(crate) fn grant(&self) -> Grant {
        match self {
            Self::Node(_) => Grant::everything(),
            Self::Client { claim, .. } => claim.grant.clone(),
        }
    }

    /// Whether a session of this caller's, made under `key`, is still allowed.
    pub(crate) fn may_use(&self, key: &Key, keys: &NodeKeys) -> bool {
        !self.is_revoked(keys) && keys.secrets.iter().any(|secret| self.key_from(secret) == *key)
    }

    /// Whether it is a client whose key ends with the rotation that is under way. The new secret is the last at each step.
    pub(crate) fn has_old_secret(&self, key: &Key, keys: &NodeKeys) -> bool {
        matches!((self, &keys.secrets[..]), (Self::Client { .. }, [_, .., new]) if self.key_from(new) != *key)
    }

    fn is_revoked(&self, keys: &NodeKeys) -> bool {
        matches!(self, Self::Client { claim, .. } if keys.revoked.contains(&claim.name))
    }

    fn key_from(&self, secret: &Secret) -> Key {
        match self {
            Self::Node(_) => secret.node_key(),
            Self::Client { claim, .. } => secret.client_key(claim),
        }
    }

    /// What it is allowed with a key of this secret, if that is less than it claims.
    fn narrowed_grant(&self, secret: &Secret) -> Option<Grant> {
        if let Self::Client { claim, .. } = self { early_keys::narrowed(claim, secret) } else { None }
    }
}

/// This end of every link.
pub(crate) struct Identity {
    pub(crate) caller: Caller,
    pub(crate) run: u64,
    /// What it opens sessions with.
    pub(crate) key: Key,
    /// Of the wire.
    pub(crate) versions: RangeInclusive<u16>,
    pub(crate) descent: Descent,
    pub(crate) lineage: Lineage,
}

impl Identity {
    pub(crate) fn new(caller: Caller, key: Key) -> Self {
        Self {
            caller,
            run: u64::from_le_bytes(random()),
            key,
            versions: WIRE_VERSION..=WIRE_VERSION,
            descent: Descent::default(),
            lineage: Lineage::default(),
        }
    }

    pub(crate) fn client(key: ClientKey) -> Self {
        Self::new(Caller::Client { claim: key.claim, salt: random() }, key.key)
    }
}

#[derive(Serialize, Deserialize)]
struct Hello {
    from: Caller,
    to: NodeId,
    cluster: Digest,
    run: u64,
    nonce: [u8; 16],
    descent: Descent,
    ticket: Option<TicketName>,
    latest: Option<Latest>,
}

#[derive(Serialize, Deserialize)]
struct Reply {
    run: u64,
    nonce: [u8; 16],
    version: u16,
    descent: Descent,
    has_ticket: bool,
}

/// What a handshake has settled.
pub(crate) struct Agreed {
    pub(crate) session: Session,
    pub(crate) rekey: Rekey,
    pub(crate) peer: Caller,
    pub(crate) run: u64,
    pub(crate) version: u16,
    /// The peer is a client that does not know the layout, so its numbers for things mean nothing.
    pub(crate) is_visitor: bool,
    /// What the peer may do, if its key [may be an early one](early_keys) that claims more.
    pub(crate) narrowed: Option<Grant>,
    /// The long-lived key that it was made under.
    pub(crate) key: Key,
}

impl Agreed {
    pub(crate) fn grant(&self) -> Grant {
        let (targets, endpoints) = (Some(Vec::new()), Some(Vec::new()));
        match self.is_visitor {
            true => {
                Grant { priority: Priority::Bulk, targets, endpoints, operator: false, ..Grant::everything() }
            }
            false => self.narrowed.clone().unwrap_or_else(|| self.peer.grant()),
        }
    }
}

/// A Hello that waits for its Reply.
pub(crate) struct Attempt {
    pub(crate) to: NodeId,
    session: SessionId,
    hello: Vec<u8>,
    tries: u32,
    key: Key,
    ticket: Option<Ticket>,
}

impl Attempt {
    pub(crate) fn new(
        me: &Identity,
        network: &Network,
        to: NodeId,
        session: SessionId,
        ticket: Option<Ticket>,
    ) -> Self {
        let body = Hello {
            from: me.caller.clone(),
            to,
            cluster: me.lineage.clusters.first().copied().unwrap_or(network.cluster),
            run: me.run,
            nonce: random(),
            descent: me.descent,
            ticket: ticket.as_ref().map(Ticket::name),
            latest: me.lineage.latest().filter(|_| matches!(me.caller, Caller::Client { .. })),
        };
        let body = (LINK_VERSION, &me.versions, body);
        let mut hello = append(&body, Prefix::plain(Type::Hello, session).encode().into());
        hello.extend(me.key.sign(Purpose::Hello, &[&hello]));
        Self { to, session, hello, tries: 0, key: me.key.clone(), ticket }
    }

    /// For the next try. A long Hello that fits `room` goes whole every other time, since any version can refuse that.
    pub(crate) fn datagrams(&mut self, room: usize) -> Vec<Vec<u8>> {
        self.tries += 1;
        match self.hello.len() <= if self.tries % 2 == 1 { room } else { long_hello::DATAGRAM_BYTES_MAX } {
            true => vec![self.hello.clone()],
            false => long_hello::split(self.session, &self.hello).collect(),
        }
    }

    /// Also gives the restore that the node is from.
    pub(crate) fn finish(&self, session: SessionId, reply: &[u8]) -> Result<(Agreed, Descent), Dropped> {
        let (signed, mac) = split_mac(reply)?;
        if !self.key.verifies(Purpose::Reply, &[split_mac(&self.hello)?.1, signed], mac) {
            return Err(Dropped::Unauthentic);
        }
        let Reply { run, version, descent, has_ticket, .. } = parse(&signed[PREFIX_BYTES..])?;
        let [sealing, opening] = session_keys(&self.key, mac);
        let ticket = self.ticket.clone().filter(|_| has_ticket);
        let (session, rekey) =
            open(session, SessionKeys { sealing, opening }, ticket, Rekey::ToAsk { opening: *mac });
        let agreed = Agreed {
            session,
            rekey,
            peer: Caller::Node(self.to),
            run,
            version,
            is_visitor: false,
            narrowed: None,
            key: self.key.clone(),
        };
        Ok((agreed, descent))
    }
}

pub(crate) enum Answer {
    Reply(Box<Agreed>, Vec<u8>),
    /// A Reply that opens no session, and only proves to this node that the two are from different restores.
    OtherRestore(NodeId, Descent, Vec<u8>),
    /// The client with this key is to be refused, since it has followed an addition that the cluster has lost.
    LostAddition(String),
    /// With the name of a client's key, if that is proven.
    Refuse(Refusal, Option<String>),
    /// A node that is to be refused as [`Refusal::Cluster`].
    OtherLayout(NodeId),
}

/// Judges a Hello. `find_ticket` looks among the sessions with one peer.
pub(crate) fn answer(
    me: &Identity,
    keys: &NodeKeys,
    network: &Network,
    session: SessionId,
    hello: &[u8],
    find_ticket: impl FnOnce(Peer, TicketName) -> Option<Ticket>,
) -> Result<Answer, Dropped> {
    let (signed, hello_mac) = split_mac(hello)?;
    let Some(body) = signed[PREFIX_BYTES..].strip_prefix(&[LINK_VERSION]) else {
        return Ok(Answer::Refuse(Refusal::Version, None));
    };
    let (theirs, body): (RangeInclusive<u16>, _) =
        postcard::take_from_bytes(body).map_err(|_| Dropped::Malformed)?;
    let version = *theirs.end().min(me.versions.end());
    if !theirs.contains(&version) || !me.versions.contains(&version) {
        return Ok(Answer::Refuse(Refusal::Version, None));
    }
    let hello: Hello = parse(body)?;
    let mut candidates = keys.secrets.iter().map(|secret| (secret, hello.from.key_from(secret)));
    let found = candidates.find(|(_, key)| key.verifies(Purpose::Hello, &[signed], hello_mac));
    let Some((secret, key)) = found else { return Ok(Answer::Refuse(Refusal::Key, None)) };
    let apart = match hello.from {
        Caller::Node(node) if hello.descent.restore != me.descent.restore => Some(node),
        _ => None,
    };
    // A node that was left out of a restore may have another layout, or be unknown here, and must still hear that it was.
    if let Some(refusal) = objection(&hello, me, keys, network).filter(|_| apart.is_none()) {
        return Ok(match (refusal, &hello.from) {
            (Refusal::Cluster, &Caller::Node(node)) => Answer::OtherLayout(node),
            _ => Answer::Refuse(refusal, hello.from.key_name().map(String::from)),
        });
    }
    if let Some(name) = hello.from.key_name()
        && hello.latest.is_some_and(|theirs| me.lineage.has_lost(network.cluster, theirs))
    {
        return Ok(Answer::LostAddition(name.into()));
    }
    let ticket = hello.ticket.and_then(|name| find_ticket(hello.from.peer(), name));
    let body =
        Reply { run: me.run, nonce: random(), version, descent: me.descent, has_ticket: ticket.is_some() };
    let mut reply = append(&body, Prefix::plain(Type::Reply, session).encode().into());
    let mac = key.sign(Purpose::Reply, &[hello_mac, &reply]);
    reply.extend(mac);
    if let Some(node) = apart {
        return Ok(Answer::OtherRestore(node, hello.descent, reply));
    }
    let [opening, sealing] = session_keys(&key, &mac);
    let rekey = Rekey::ToAnswer { opening: mac, question: None };
    let (session, rekey) = open(session, SessionKeys { sealing, opening }, ticket, rekey);
    let (is_visitor, narrowed) = (hello.cluster == Digest::UNKNOWN, hello.from.narrowed_grant(secret));
    Ok(Answer::Reply(
        Box::new(Agreed {
            session,
            rekey,
            peer: hello.from,
            run: hello.run,
            version,
            is_visitor,
            narrowed,
            key,
        }),
        reply,
    ))
}

fn objection(hello: &Hello, me: &Identity, keys: &NodeKeys, network: &Network) -> Option<Refusal> {
    match hello.from {
        _ if hello.from.is_revoked(keys) => Some(Refusal::Revoked),
        Caller::Client { .. } if hello.cluster == Digest::UNKNOWN => None,
        _ if !me.lineage.has(network.cluster, hello.cluster) => Some(Refusal::Cluster),
        _ if Peer::Node(hello.to) != me.caller.peer() => Some(Refusal::WrongNode),
        Caller::Node(id) if id == hello.to || id.0 as usize >= network.nodes.len() => {
            Some(Refusal::WrongNode)
        }
        _ => None,
    }
}

fn session_keys(key: &Key, reply_mac: &Mac) -> [Key; 2] {
    [Purpose::FromInitiator, Purpose::FromResponder].map(|direction| key.derive(direction, reply_mac))
}

/// `exchange` is the state from which a session without a ticket gets its forward secrecy.
fn open(id: SessionId, keys: SessionKeys, ticket: Option<Ticket>, exchange: Rekey) -> (Session, Rekey) {
    match ticket {
        Some(ticket) => (Session::new(id, &ticket.mix_into(&keys)), Rekey::Resumed(ticket)),
        None => (Session::new(id, &keys), exchange),
    }
}

fn split_mac(datagram: &[u8]) -> Result<(&[u8], &Mac), Dropped> {
    datagram
        .split_last_chunk::<MAC_BYTES>()
        .filter(|(signed, _)| signed.len() > PREFIX_BYTES)
        .ok_or(Dropped::Malformed)
}

fn append(body: &impl Serialize, datagram: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(body, datagram).expect("a handshake is plain data")
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Dropped> {
    postcard::from_bytes(body).map_err(|_| Dropped::Malformed)
}
