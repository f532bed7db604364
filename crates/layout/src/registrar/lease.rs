//! A node lets client keys read only while it knows that none has been revoked behind its back.
//!
//! It knows that for [`READ_LEASE`] after half of the voters have answered that they have nothing newer, since those
//! share a node with every majority. The time counts from its question, so no late answer prolongs it.
//!
//! Only a read makes a node ask, so an idle cluster says nothing. Half of a thousand nodes would be many to ask, so the
//! first few voters do that for all, and the others take over what is left of their leases.

use std::collections::BTreeSet;

use tidegate_proto::{Instant, NodeId, Peer, READ_LEASE, Span};

use super::Registrar;
use crate::{Stance, Word, proposal::blocking};

/// So many voters are asked first, and get leases for the others.
const LENDERS: usize = 3;
/// If they give none within this, the node asks all voters itself.
const LENDERS_PATIENCE: Span = Span::millis(400);
/// Questions are repeated at gaps that double from this.
const ASK_GAP_MIN: Span = Span::millis(50);
/// A poll is then given up, and the next read begins another.
const POLL_FOR: Span = Span::secs(3);

pub(super) struct Lease {
    until: Instant,
    poll: Option<Poll>,
}

struct Poll {
    round: u64,
    began: Instant,
    /// The voters that have nothing newer.
    witnesses: BTreeSet<NodeId>,
    ask_at: Instant,
}

impl Lease {
    /// A starting node may have been away for any time.
    pub(super) const NONE: Self = Self { until: Instant::LONG_AGO, poll: None };

    pub(super) fn next_wake(&self) -> Option<Instant> {
        self.poll.as_ref().map(|poll| poll.ask_at)
    }

    /// Whether a read should renew it, so that steady readers never find it over.
    fn is_short(&self, now: Instant) -> bool {
        self.until < now + READ_LEASE / 2
    }
}

impl Registrar {
    /// Until when client keys may read from this node.
    pub fn readable_until(&self) -> Instant {
        self.lease.until
    }

    pub(super) fn want_lease(&mut self, now: Instant) {
        if self.lease.poll.is_none() && self.lease.is_short(now) {
            let (round, witnesses) = (self.random.u64(..), BTreeSet::new());
            self.lease.poll = Some(Poll { round, began: now, witnesses, ask_at: now });
        }
    }

    pub(super) fn ask_for_lease(&mut self, now: Instant) {
        self.lease.poll.take_if(|poll| now - poll.began >= POLL_FOR);
        let Some(mut poll) = self.lease.poll.take_if(|poll| poll.ask_at <= now) else { return };
        let (voters, age) = (self.voters(), now - poll.began);
        let lenders = &voters[..LENDERS.min(voters.len())];
        let is_borrowing = !lenders.contains(&self.me) && age < LENDERS_PATIENCE;
        let word = Word::AskLease { round: poll.round, is_borrowing };
        let unheard = voters.iter().filter(|node| !poll.witnesses.contains(node));
        let asked: Vec<_> = if is_borrowing { lenders.iter().collect() } else { unheard.collect() };
        self.mail.extend(asked.into_iter().map(|&node| (Peer::Node(node), word.clone())));
        poll.ask_at = now + age.max(ASK_GAP_MIN);
        self.lease.poll = Some(poll);
    }

    pub(super) fn answer_about_lease(&mut self, now: Instant, from: Peer, round: u64, is_borrowing: bool) {
        if is_borrowing {
            self.want_lease(now);
        }
        let (has_accepted, left) = (self.stored.accepted.is_some(), self.lease.until.max(now) - now);
        self.mail.push((from, Word::Lease { round, stance: self.stance(), has_accepted, left }));
    }

    pub(super) fn hear_of_lease(
        &mut self,
        now: Instant,
        node: NodeId,
        round: u64,
        (stance, has_accepted): (&Stance, bool),
        left: Span,
    ) {
        // A version that it has accepted may be agreed already.
        let has_nothing_newer = (stance.agreed, has_accepted) <= (self.agreed(), false)
            && [0, self.digest_of_revoked()].contains(&stance.revoked);
        let voters = self.voters();
        let Some(poll) = self.lease.poll.as_mut().filter(|poll| poll.round == round && has_nothing_newer)
        else {
            return;
        };
        poll.witnesses.insert(node);
        let is_quorum =
            voters.iter().filter(|it| poll.witnesses.contains(it)).count() >= blocking(voters.len());
        let lasts = if is_quorum { READ_LEASE } else { left.min(READ_LEASE) };
        if lasts > Span::ZERO {
            // A hundredth covers the drift of any two clocks.
            self.lease.until = self.lease.until.max(poll.began + lasts - lasts / 100);
        }
        if !self.lease.is_short(now) {
            self.lease.poll = None;
        }
    }
}
