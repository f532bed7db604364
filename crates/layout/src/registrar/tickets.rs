//! Keeps two live processes of one node from each voting in a majority.
//!
//! A run that may have forgotten votes becomes [sure](Stance::is_sure) by hearing enough others. But the run before it may
//! live on, still sure, and vote beside nodes that do not reach the new one. So a run first takes a *ticket*, greater than
//! any that its node is known to have had. Nodes save the greatest ticket of each node, and pass those on.
//!
//! # Why it is safe
//!
//! A node is a run's witness only once it has saved that run's ticket, and the witnesses share a node with every
//! majority. A run is no longer sure once it hears of a greater ticket for its node. A bare majority counts only if all in it
//! are sure, and know the same tickets. So a bare majority with an earlier run has a witness of the later run, which voted
//! before it heard of that. The later run has then been told of the vote. Any larger majority is safe without that node.

use tidegate_link::Digest;
use tidegate_proto::{Instant, NodeId, Peer, Span};

use super::{Registrar, TELL_GAP_MIN};
use crate::{
    Stance, Word,
    words::{Ballot, Tickets},
};

/// Every node saves each new ticket, so beyond this many voters no run takes one, or becomes sure. Their neighbours
/// would be too few witnesses anyway.
const VOTERS_MAX: usize = 10;
/// Two processes outbid each other for as long as both are heard, but no faster than this.
const RETAKE_AFTER: Span = Span::secs(1);

/// This run's claim to its node's vote.
pub(super) struct Ticket {
    /// Whether the greatest that it knows for its node is its own.
    pub is_held: bool,
    /// From when it may take another.
    due: Instant,
}

impl Ticket {
    pub(super) const NONE: Self = Self { is_held: false, due: Instant::LONG_AGO };
}

impl Registrar {
    pub(super) fn digest_of_tickets(&self) -> u64 {
        Digest::of(&self.stored.tickets).brief()
    }

    /// Call it when a node has answered. Gives whether the two then know the same tickets.
    pub(super) fn compare_tickets(&mut self, now: Instant, node: NodeId, stance: &Stance) -> bool {
        let is_same = |it: &Self| stance.tickets == it.digest_of_tickets();
        // One that it took before it knew as much as another node would most likely be outbid at once.
        if self.wants_ticket() && self.ticket.due <= now && is_same(self) {
            let greatest = self.stored.tickets.entry(self.me).or_default();
            *greatest = Ballot { count: greatest.count.saturating_add(1), nonce: self.run };
            self.ticket = Ticket { is_held: true, due: now + RETAKE_AFTER };
            self.note_new_tickets(now);
        }
        if !is_same(self) {
            self.send_tickets(node);
        }
        is_same(self)
    }

    pub(super) fn wants_ticket(&self) -> bool {
        !self.ticket.is_held && self.voters().len() <= VOTERS_MAX
    }

    pub(super) fn hear_tickets(&mut self, now: Instant, node: NodeId, tickets: &Tickets) {
        let own = self.stored.tickets.get(&self.me).copied();
        if self.stored.note_tickets(tickets) {
            if self.stored.tickets.get(&self.me).copied() != own {
                (self.ticket.is_held, self.witnesses) = (false, Some(Default::default()));
            }
            self.note_new_tickets(now);
        }
        if self.stored.tickets != *tickets {
            self.send_tickets(node);
        }
        self.unanswered.entry(Peer::Node(node)).or_default();
    }

    /// An earlier run that is back has no reason to speak, and would lose its vote unawares.
    pub(super) fn meet_other_run(&mut self, now: Instant, node: NodeId) {
        if self.stored.tickets.contains_key(&node) && self.voters().contains(&node) {
            self.untold.insert(node);
            self.tell_at = self.tell_at.min(now + TELL_GAP_MIN);
        }
    }

    fn note_new_tickets(&mut self, now: Instant) {
        self.changes += 1;
        self.tell_neighbours(now);
    }

    fn send_tickets(&mut self, to: NodeId) {
        self.mail.push((Peer::Node(to), Word::Tickets(self.stored.tickets.clone())));
    }
}
