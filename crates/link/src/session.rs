//! Sealing and opening the datagrams of one session.
//!
//! After the prefix come a counter (4 bytes), a salt (7), for a piece its index (2) and the envelope's
//! length (3), then the ciphertext and its tag (16). The whole header is authenticated. Each direction has
//! its own key, and the nonce is the lane, the counter and the salt. The counter's top bit is the key phase: it is set
//! once the sender uses the keys of the [key exchange](crate::rekey). Counters and replay windows go on across that.
//!
//! The counter alone would repeat if the process were restored from a snapshot of its memory. The salt is
//! drawn from the kernel once a batch of envelopes is fixed, so two copies of a process share one only to seal
//! the same bytes.

use std::{net::SocketAddr, time::UNIX_EPOCH};

use ring::aead::{Aad, LessSafeKey, Nonce};
use tidegate_base::{Lane, cache::fetch, is_routine};

use crate::{
    Outbox,
    crypto::{SessionKeys, random},
    datagram::{Dropped, PREFIX_BYTES, Prefix, Probe, SessionId, Type},
    reassembly::Piece,
    replay::ReplayWindow,
};

const SALT_AT: usize = PREFIX_BYTES + 4;
const WHOLE_HEADER_BYTES: usize = SALT_AT + size_of::<Salt>();
const PIECE_HEADER_BYTES: usize = WHOLE_HEADER_BYTES + 5;
const TAG_BYTES: usize = 16;
/// What sealing adds to an envelope that fits one datagram.
pub(crate) const SEAL_BYTES: usize = WHOLE_HEADER_BYTES + TAG_BYTES;
/// After this many datagrams on a lane, a new session is asked for.
const WORN_AT: u32 = 1 << 24;
/// Nothing more is sealed, so that no nonce repeats. It leaves room for one envelope's pieces.
const SPENT_AT: u32 = REKEYED - (1 << 16);
const REKEYED: u32 = 1 << 31;

pub(crate) type Salt = [u8; 7];

pub(crate) enum Content<'a> {
    Confirm,
    Probe(Probe),
    Rekey(&'a [u8]),
    Whole(&'a [u8]),
    Piece(Piece<'a>),
}

pub(crate) struct Session {
    id: SessionId,
    sealing: LessSafeKey,
    opening: LessSafeKey,
    sent: [u32; 3],
    /// Zero or [`REKEYED`], for both of the keys above.
    phase: u32,
    received: [ReplayWindow; 3],
    other_phase: Option<Box<OtherPhase>>,
}

/// The keys that are not in use: the next ones, or the first. The first still open what was overtaken, and what a peer
/// sends until it has heard of the change.
struct OtherPhase {
    opening: LessSafeKey,
    next_sealing: Option<Box<LessSafeKey>>,
}

impl Session {
    pub(crate) fn new(id: SessionId, keys: &SessionKeys) -> Self {
        let (sealing, opening) = (keys.sealing.cipher(), keys.opening.cipher());
        Self { id, sealing, opening, sent: [0; 3], phase: 0, received: Default::default(), other_phase: None }
    }

    /// It opens datagrams with these keys too, and switches to them at the first.
    pub(crate) fn prepare(&mut self, next: &SessionKeys) {
        let (opening, next_sealing) = (next.opening.cipher(), Some(Box::new(next.sealing.cipher())));
        self.other_phase = Some(Box::new(OtherPhase { opening, next_sealing }));
    }

    /// To the keys that were [prepared](Self::prepare), if it has not yet.
    #[cold]
    pub(crate) fn switch(&mut self) {
        if let Some(other) = &mut self.other_phase
            && let Some(sealing) = other.next_sealing.take()
        {
            std::mem::swap(&mut self.opening, &mut other.opening);
            (self.sealing, self.phase) = (*sealing, REKEYED);
        }
    }

    pub(crate) fn has_switched(&self) -> bool {
        self.phase == REKEYED
    }

    /// The cipher reads its tables one line after another, and would wait for each.
    pub(crate) fn prefetch_sealing(&self, lane: Lane) {
        fetch(&self.sealing);
        fetch(&self.sent);
        self.received[lane as usize].prefetch();
    }

    pub(crate) fn prefetch_opening(&self, lane: Lane) {
        fetch(&self.opening);
        fetch(&self.sent);
        self.received[lane as usize].prefetch();
    }

    pub(crate) fn is_worn(&self, lane: Lane) -> bool {
        self.sent[lane as usize].max(self.received[lane as usize].highest()) >= WORN_AT
    }

    pub(crate) fn confirm(&mut self, to: SocketAddr, lane: Lane, salt: Salt, outbox: &mut Outbox) {
        self.send_own(Type::Confirm, to, lane, salt, &[], outbox);
    }

    /// Sends on the lazy lane, in a datagram of at least `bytes`.
    pub(crate) fn probe(&mut self, to: SocketAddr, probe: Probe, bytes: usize, outbox: &mut Outbox) {
        let mut body = postcard::to_stdvec(&probe).expect("it is plain data");
        body.resize(body.len().max(bytes.saturating_sub(SEAL_BYTES)), 0);
        self.send_own(Type::Confirm, to, Lane::Lazy, draw_salt(), &body, outbox);
    }

    /// Sends a message of the key exchange, on the lazy lane.
    pub(crate) fn send_rekey(&mut self, to: SocketAddr, message: &[u8], outbox: &mut Outbox) {
        self.send_own(Type::Rekey, to, Lane::Lazy, draw_salt(), message, outbox);
    }

    /// Sends what is for the peer's link, and not for its protocol.
    fn send_own(
        &mut self,
        kind: Type,
        to: SocketAddr,
        lane: Lane,
        salt: Salt,
        body: &[u8],
        outbox: &mut Outbox,
    ) {
        if self.sent[lane as usize] < SPENT_AT {
            outbox.push_burst(to, body.len() + SEAL_BYTES, |out| self.seal(kind, lane, salt, &[], body, out));
        }
    }

    /// Cuts an envelope into datagrams of at most `stride` bytes. False if the session is spent.
    pub(crate) fn send(
        &mut self,
        to: SocketAddr,
        lane: Lane,
        envelope: &[u8],
        stride: usize,
        salt: Salt,
        outbox: &mut Outbox,
    ) -> bool {
        if self.sent[lane as usize] >= SPENT_AT {
            return false;
        }
        outbox.push_burst(to, stride, |out| {
            if WHOLE_HEADER_BYTES + envelope.len() + TAG_BYTES <= stride {
                let kind =
                    if lane == Lane::Safety && is_routine(envelope) { Type::Routine } else { Type::Whole };
                return self.seal(kind, lane, salt, &[], envelope, out);
            }
            let pieces = envelope.chunks(stride - PIECE_HEADER_BYTES - TAG_BYTES);
            let last = pieces.len() - 1;
            for (index, piece) in pieces.enumerate() {
                let kind = if index == last { Type::LastPiece } else { Type::Piece };
                let place = (index as u64 | (envelope.len() as u64) << 16).to_le_bytes();
                self.seal(kind, lane, salt, &place[..PIECE_HEADER_BYTES - WHOLE_HEADER_BYTES], piece, out);
            }
        });
        true
    }

    fn seal(&mut self, kind: Type, lane: Lane, salt: Salt, place: &[u8], plain: &[u8], out: &mut Vec<u8>) {
        let (start, counter) = (out.len(), self.sent[lane as usize]);
        self.sent[lane as usize] += 1;
        out.extend_from_slice(&Prefix { kind, lane, session: self.id }.encode());
        out.extend_from_slice(&(counter | self.phase).to_le_bytes());
        out.extend_from_slice(&salt);
        out.extend_from_slice(place);
        out.extend_from_slice(plain);
        let (header, body) = out[start..].split_at_mut(WHOLE_HEADER_BYTES + place.len());
        let tag = self.sealing.seal_in_place_separate_tag(nonce(lane, header), Aad::from(&*header), body);
        out.extend_from_slice(tag.expect("a datagram is far below the cipher's limit").as_ref());
    }

    /// Also says whether it is the last that was sent on its lane, of all that have come.
    pub(crate) fn open<'a>(
        &mut self,
        prefix: Prefix,
        datagram: &'a mut [u8],
    ) -> Result<(Content<'a>, bool), Dropped> {
        let is_piece = matches!(prefix.kind, Type::Piece | Type::LastPiece);
        let header_bytes = if is_piece { PIECE_HEADER_BYTES } else { WHOLE_HEADER_BYTES };
        let (header, body) = datagram.split_at_mut_checked(header_bytes).ok_or(Dropped::Malformed)?;
        let counter = little_endian(&header[PREFIX_BYTES..SALT_AT]);
        let (counter, is_in_phase) = (counter & !REKEYED, counter & REKEYED == self.phase);
        let key = match is_in_phase {
            true => &self.opening,
            false => &self.other_phase.as_ref().ok_or(Dropped::Unauthentic)?.opening,
        };
        let plain = key.open_in_place(nonce(prefix.lane, header), Aad::from(&*header), body);
        let bytes = &*plain.map_err(|_| Dropped::Unauthentic)?;
        if !self.received[prefix.lane as usize].insert(counter) {
            return Err(Dropped::Replayed);
        }
        if !is_in_phase {
            self.switch();
        }
        let content = match prefix.kind {
            Type::Confirm if bytes.is_empty() => Content::Confirm,
            Type::Confirm => Content::Probe(postcard::from_bytes(bytes).map_err(|_| Dropped::Malformed)?),
            Type::Rekey => Content::Rekey(bytes),
            Type::Whole | Type::Routine => Content::Whole(bytes),
            _ => {
                let (index, total) = header[WHOLE_HEADER_BYTES..].split_at(2);
                let (index, total) = (little_endian(index), little_endian(total) as usize);
                let offset = match prefix.kind {
                    Type::LastPiece => total.checked_sub(bytes.len()).ok_or(Dropped::Malformed)?,
                    _ => index as usize * bytes.len(),
                };
                Content::Piece(Piece { envelope: counter.wrapping_sub(index), total, offset, bytes })
            }
        };
        Ok((content, counter == self.received[prefix.lane as usize].highest()))
    }
}

pub(crate) fn could_be_sealed(datagram: &[u8]) -> bool {
    datagram.len() >= WHOLE_HEADER_BYTES + TAG_BYTES
}

/// The time is mixed in for a virtual machine whose kernel is not told that it was restored.
pub(crate) fn draw_salt() -> Salt {
    let (drawn, time): (Salt, _) =
        (random(), UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos().to_le_bytes());
    std::array::from_fn(|at| drawn[at] ^ time[at])
}

fn nonce(lane: Lane, header: &[u8]) -> Nonce {
    let mut nonce = [0; 12];
    nonce[0] = lane as u8;
    nonce[1..].copy_from_slice(&header[PREFIX_BYTES..WHOLE_HEADER_BYTES]);
    Nonce::assume_unique_for_key(nonce)
}

fn little_endian(bytes: &[u8]) -> u32 {
    bytes.iter().rev().fold(0, |value, &byte| value << 8 | u32::from(byte))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::Key;

    fn keys() -> SessionKeys {
        SessionKeys { sealing: Key::generate(), opening: Key::generate() }
    }

    #[test]
    fn two_copies_of_a_session_never_share_a_keystream() {
        let keys = keys();
        let [first, second] = [(); 2].map(|()| {
            let mut outbox = Outbox::default();
            Session::new(1, &keys).send(
                ([127, 0, 0, 1], 1).into(),
                Lane::Lazy,
                &[0; 32],
                528,
                draw_salt(),
                &mut outbox,
            );
            outbox.bursts().next().unwrap().datagrams().next().unwrap()[WHOLE_HEADER_BYTES..][..32].to_vec()
        });
        assert_ne!(first, second);
    }

    #[test]
    fn wears_out_long_before_a_nonce_could_repeat() {
        let (mut session, mut outbox) = (Session::new(1, &keys()), Outbox::default());
        let mut send = |session: &mut Session| {
            session.send(
                ([127, 0, 0, 1], 1).into(),
                Lane::Lazy,
                &[0; 128 << 10],
                528,
                draw_salt(),
                &mut outbox,
            )
        };
        session.sent[Lane::Lazy as usize] = WORN_AT - 1;
        assert!(!session.is_worn(Lane::Lazy));
        assert!(send(&mut session) && session.is_worn(Lane::Lazy));
        session.sent[Lane::Lazy as usize] = SPENT_AT - 1;
        assert!(send(&mut session));
        assert!(!send(&mut session));
    }
}
