//! The key exchange that gives an open session forward secrecy, without holding up a stop.
//!
//! ```text
//! initiator -> responder   Noise's first message, repeated until it is answered
//! responder -> initiator   Noise's second message, likewise. The responder now opens with either key.
//! initiator -> responder   any datagram under the new keys. The responder now seals with them too.
//! ```
//!
//! All three are sealed in the session, so only a peer that holds the key can cause work on the curve, and no replay can.
//! Neither end seals with a key before the other can open with it, so the change loses nothing. A message that arrives is
//! only noted. The work is done in steps of one session each, which [`Rekeying`] spaces out.
//!
//! The exchange also leaves a [`Ticket`]. A later session of the same two runs mixes it into its keys, and so is
//! protected from its first datagram. Otherwise anyone could undo the protection by provoking a handshake.
//!
//! See journal/forward-secrecy.md.

use std::{cmp::Reverse, collections::BinaryHeap, net::SocketAddr};

use tidegate_base::{Instant, Lane, Span};

use crate::{
    Outbox,
    crypto::{Key, Mac, Purpose, SessionKeys},
    datagram::{Dropped, SessionId},
    handshake::Agreed,
    noise::{Message, Noise},
    peers::Peers,
    session::{Session, draw_salt},
};

/// A stop for which the session was opened has landed by then.
const BEGIN_AFTER: Span = Span::millis(50);
const STEP_GAP: Span = Span::millis(2);
/// A process that is always busy must get forward secrecy too.
const BUSY_STEP_GAP: Span = Span::millis(50);
/// The peer may have thousands of others to answer first.
const REPEAT_MIN: Span = Span::secs(1);
const REPEAT_MAX: Span = Span::secs(16);

pub(crate) type TicketName = [u8; 16];

/// A secret from a key exchange. Only the memory of its two ends ever holds it.
#[derive(Clone)]
pub(crate) struct Ticket {
    name: TicketName,
    secret: Key,
}

impl Ticket {
    fn of(noise: &Noise, keys: &SessionKeys) -> Self {
        let initiators = if noise.is_initiator() { &keys.sealing } else { &keys.opening };
        let name = *noise.hash().first_chunk().expect("a hash is longer");
        Self { name, secret: initiators.derive(Purpose::Ticket, &[]) }
    }

    pub(crate) fn name(&self) -> TicketName {
        self.name
    }

    pub(crate) fn mix_into(&self, keys: &SessionKeys) -> SessionKeys {
        let mix = |key: &Key| self.secret.derive(Purpose::Resumption, &key.0);
        SessionKeys { sealing: mix(&keys.sealing), opening: mix(&keys.opening) }
    }
}

/// How far one session's exchange has come. `opening` is the MAC of its Reply, and the exchange's prologue.
pub(crate) enum Rekey {
    // The initiator's states.
    ToAsk {
        opening: Mac,
    },
    Asked {
        noise: Noise,
        question: Message,
        answer: Option<Message>,
        patience: Span,
    },
    Finished(Ticket),
    // The responder's.
    ToAnswer {
        opening: Mac,
        question: Option<Message>,
    },
    Answered {
        answer: Message,
        ticket: Ticket,
        patience: Span,
    },
    /// It was opened with a ticket, and needs no exchange.
    Resumed(Ticket),
    /// The peer has sent what no correct one would.
    Failed,
}

impl Rekey {
    /// A responder has it before the initiator does.
    pub(crate) fn ticket(&self) -> Option<&Ticket> {
        match self {
            Self::Finished(ticket) | Self::Answered { ticket, .. } | Self::Resumed(ticket) => Some(ticket),
            _ => None,
        }
    }

    /// Whether what `session` seals has forward secrecy.
    pub(crate) fn protects(&self, session: &Session) -> bool {
        session.has_switched() || matches!(self, Self::Resumed(_))
    }
}

fn has_step(agreed: &Agreed) -> bool {
    match agreed.rekey {
        Rekey::ToAsk { .. } | Rekey::Asked { .. } | Rekey::ToAnswer { question: Some(_), .. } => true,
        // The initiator may send all else in another session.
        Rekey::Answered { .. } => !agreed.session.has_switched(),
        _ => false,
    }
}

/// The steps that wait, of all sessions.
pub(crate) struct Rekeying {
    due: BinaryHeap<Reverse<(Instant, SessionId)>>,
    stepped: Instant,
    pub(crate) exchanges: u64,
}

impl Default for Rekeying {
    fn default() -> Self {
        Self { due: BinaryHeap::new(), stepped: Instant::LONG_AGO, exchanges: 0 }
    }
}

impl Rekeying {
    /// For a session that has just opened.
    pub(crate) fn plan(&mut self, now: Instant, id: SessionId, agreed: &Agreed) {
        if has_step(agreed) {
            self.due.push(Reverse((now + BEGIN_AFTER, id)));
        }
    }

    pub(crate) fn forget_ended(&mut self, peers: &Peers) {
        self.due.retain(|Reverse((_, id))| peers.is_taken(*id));
    }

    #[inline]
    pub(crate) fn next_step(&self, is_busy: bool) -> Instant {
        let Some(&Reverse((due, _))) = self.due.peek() else { return Instant::NEVER };
        due.max(self.stepped + if is_busy { BUSY_STEP_GAP } else { STEP_GAP })
    }

    /// Notes a message of the exchange. If the last was lost, it is sent again `to` the peer.
    pub(crate) fn hear(
        &mut self,
        now: Instant,
        id: SessionId,
        agreed: &mut Agreed,
        message: &[u8],
        to: SocketAddr,
        outbox: &mut Outbox,
    ) -> Result<(), Dropped> {
        let message = message.try_into().map_err(|_| Dropped::Malformed)?;
        match &mut agreed.rekey {
            Rekey::ToAnswer { question: awaited @ None, .. }
            | Rekey::Asked { answer: awaited @ None, .. } => {
                *awaited = Some(message);
                self.due.push(Reverse((now, id)));
            }
            Rekey::Finished(_) => agreed.session.confirm(to, Lane::Lazy, draw_salt(), outbox),
            _ => {}
        }
        Ok(())
    }

    /// Call it once a step is [due](Self::next_step).
    pub(crate) fn step(&mut self, now: Instant, peers: &mut Peers, outbox: &mut Outbox) {
        if let Some(Reverse((_, id))) = self.due.pop()
            && let Some(slot) = peers.slot(id).filter(|slot| has_step(&slot.agreed))
        {
            self.stepped = now;
            let (to, agreed) = (slot.addresses[Lane::Lazy as usize], &mut slot.agreed);
            let had_ticket = agreed.rekey.ticket().is_some();
            agreed.rekey = advance(agreed, to, outbox).unwrap_or(Rekey::Failed);
            self.exchanges += u64::from(!had_ticket && agreed.rekey.ticket().is_some());
            if let Rekey::Asked { patience, .. } | Rekey::Answered { patience, .. } = agreed.rekey {
                self.due.push(Reverse((now + patience, id)));
            }
        }
        self.skip_finished(peers);
    }

    /// A repeat that is no longer needed must not wake the thread.
    pub(crate) fn skip_finished(&mut self, peers: &mut Peers) {
        while let Some(&Reverse((_, id))) = self.due.peek()
            && !peers.slot(id).is_some_and(|slot| has_step(&slot.agreed))
        {
            self.due.pop();
        }
    }
}

/// Takes one session's next step, and gives its new state.
fn advance(
    Agreed { rekey, session, key, .. }: &mut Agreed,
    to: SocketAddr,
    outbox: &mut Outbox,
) -> Result<Rekey, Dropped> {
    Ok(match std::mem::replace(rekey, Rekey::Failed) {
        Rekey::ToAsk { opening } => {
            let (noise, question) = Noise::ask(key, &opening);
            session.send_rekey(to, &question, outbox);
            Rekey::Asked { noise, question, answer: None, patience: REPEAT_MIN }
        }
        Rekey::Asked { noise, question, answer: None, patience } => {
            session.send_rekey(to, &question, outbox);
            Rekey::Asked { noise, question, answer: None, patience: (patience * 2).min(REPEAT_MAX) }
        }
        Rekey::ToAnswer { opening, question: Some(question) } => {
            let (mut noise, answer) = Noise::answer(key, &opening, &question)?;
            let keys = noise.keys();
            session.prepare(&keys);
            session.send_rekey(to, &answer, outbox);
            Rekey::Answered { answer, ticket: Ticket::of(&noise, &keys), patience: REPEAT_MIN }
        }
        Rekey::Answered { answer, ticket, patience } => {
            session.send_rekey(to, &answer, outbox);
            Rekey::Answered { answer, ticket, patience: (patience * 2).min(REPEAT_MAX) }
        }
        Rekey::Asked { mut noise, answer: Some(answer), .. } => {
            noise.read(&answer)?;
            let keys = noise.keys();
            session.prepare(&keys);
            session.switch();
            session.confirm(to, Lane::Lazy, draw_salt(), outbox);
            Rekey::Finished(Ticket::of(&noise, &keys))
        }
        idle => idle,
    })
}
