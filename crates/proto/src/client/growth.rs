//! A client follows what `apply` [adds](crate::Growth), and confirms no broadcast that may have passed a new actor by.
//!
//! # Why it is safe
//!
//! No added actor lives before the shards of its sets announce a fence, which goes ahead of their receipts. A broadcast
//! that was made with less reach than a fence is *stale*, and none of its successes is reported as one. If it is a safety
//! message, the actors that it left out get it once the client knows them. It has expired by then, so it can only trip.

use std::{collections::VecDeque, sync::Arc};

use super::{Client, post};
use crate::{
    ActorId, Address, Blob, Cluster, Instant, Kind, Letter, Outcome, Priority, Reason, Report, SetId, Span,
    Terms, Ticket, Together,
    net::frame::StreamId,
    sets::{self, Listing},
    wire::stop::Noted,
};

/// Of a stop that follows a broadcast whose outcome the program has had.
const UNREPORTED: Ticket = Ticket(0);
/// So many broadcasts come before those that have settled are looked for.
const SWEEP_AFTER: usize = 256;

#[derive(Debug)]
struct Broadcast {
    ticket: Ticket,
    set: SetId,
    /// By which its recipients were chosen.
    cluster: Arc<Cluster>,
    /// For a safety message, until it has been repeated.
    stop: Option<Stop>,
    /// It was made under a fence that no longer counts, so it may be stale whatever the present one says.
    is_unfenced: bool,
    /// Some success of it has been found stale.
    is_stale: bool,
}

#[derive(Debug)]
struct Stop {
    sender: u32,
    called: Instant,
    kind: Kind,
    payload: Blob,
    terms: Terms,
}

/// Those that may not have settled, oldest first.
#[derive(Debug, Default)]
pub(super) struct Broadcasts {
    recent: VecDeque<Broadcast>,
    sweep_at: usize,
    fence: u32,
    /// No later broadcast is short of the fence.
    last_stale: u64,
    /// The last cluster whose reach was counted.
    counted: Option<(Arc<Cluster>, u32)>,
    owes_stops: bool,
}

impl Broadcasts {
    fn is_short(&mut self, cluster: &Arc<Cluster>) -> bool {
        self.fence > 0 && {
            self.counted.take_if(|(known, _)| !Arc::ptr_eq(known, cluster));
            self.counted.get_or_insert_with(|| (cluster.clone(), cluster.reach())).1 < self.fence
        }
    }

    fn find(&mut self, ticket: Ticket) -> Option<&mut Broadcast> {
        let at = self.recent.binary_search_by_key(&ticket, |it| it.ticket).ok()?;
        self.recent.get_mut(at)
    }

    /// False for every later ticket too, if it is for this one.
    #[inline]
    pub(super) fn may_doubt(&self, ticket: Ticket) -> bool {
        ticket.0 <= self.last_stale
    }

    /// Whether word of a success under this ticket is to be withheld.
    #[inline]
    pub(super) fn doubts(&mut self, ticket: Ticket) -> bool {
        self.may_doubt(ticket) && (ticket == UNREPORTED || self.mark_if_stale(ticket))
    }

    #[cold]
    fn mark_if_stale(&mut self, ticket: Ticket) -> bool {
        let Some((cluster, is_unfenced)) = self.find(ticket).map(|it| (it.cluster.clone(), it.is_unfenced))
        else {
            return false;
        };
        let is_stale = is_unfenced || self.is_short(&cluster);
        self.owes_stops |= is_stale;
        self.find(ticket).into_iter().for_each(|it| it.is_stale = is_stale);
        is_stale
    }

    /// Makes a report fit for the program. False if it is not for the program at all.
    #[inline]
    pub(super) fn review(&mut self, report: &mut Report) -> bool {
        if matches!(report.outcome, Outcome::Refused(Reason::NoSuchTarget))
            && self.find(report.ticket).is_some_and(|it| it.cluster.has_recipients(it.set))
        {
            // It has yet to come to life, and will start stopped.
            report.outcome = Outcome::Refused(Reason::NotAMember);
        }
        if matches!(report.outcome, Outcome::Delivered(_) | Outcome::Refused(Reason::NotAMember))
            && self.doubts(report.ticket)
        {
            report.outcome = Outcome::Unconfirmed { last: true };
        }
        report.ticket != UNREPORTED
    }
}

impl Client {
    /// Sends to the `members` that a fixed set has in `cluster`, which may be older than the client's.
    pub fn broadcast_to(
        &mut self,
        (now, called): (Instant, Instant),
        sender: u32,
        (cluster, set, members): (&Arc<Cluster>, SetId, &[ActorId]),
        message: (Kind, Blob),
        terms: Terms,
    ) -> Ticket {
        let (kind, payload) = sets::for_fixed_set(set, message);
        let copy = |&to| Letter { to: Address::Actor(to), kind, payload: payload.clone() };
        let ticket =
            self.send_called(now, called, sender, members.iter().map(copy), Together::Independent, terms);
        self.note_broadcast(ticket, (cluster.clone(), set), (sender, called), (kind, payload), terms);
        ticket
    }

    pub(super) fn note_broadcast(
        &mut self,
        ticket: Ticket,
        (cluster, set): (Arc<Cluster>, SetId),
        (sender, called): (u32, Instant),
        (kind, payload): (Kind, Blob),
        terms: Terms,
    ) {
        let broadcasts = &mut self.events.broadcasts;
        if broadcasts.is_short(&cluster) {
            broadcasts.last_stale = ticket.0;
        }
        let stop =
            (terms.priority == Priority::Safety).then_some(Stop { sender, called, kind, payload, terms });
        broadcasts.recent.push_back(Broadcast {
            ticket,
            set,
            cluster,
            stop,
            is_unfenced: false,
            is_stale: false,
        });
    }

    /// A late stop that a shard has logged counts like a success, so it too may have passed a new actor by.
    pub(super) fn handle_noted(&mut self, stream: StreamId, seqs: &[Noted<u64>]) {
        for ticket in self.outbound.late_tickets(stream, seqs) {
            self.events.broadcasts.doubts(ticket);
        }
        self.outbound.handle_noted(stream, seqs);
    }

    /// Call it on each tick.
    pub(super) fn sweep_broadcasts(&mut self) {
        let broadcasts = &mut self.events.broadcasts;
        if broadcasts.recent.len() >= broadcasts.sweep_at + SWEEP_AFTER {
            let open = self
                .outbound
                .unsettled()
                .map(|(_, flight)| flight.ticket)
                .chain(self.outbound.all_late_tickets());
            let open = rustc_hash::FxHashSet::from_iter(open);
            broadcasts.recent.retain(|it| open.contains(&it.ticket) || it.is_stale && it.stop.is_some());
            broadcasts.sweep_at = 2 * broadcasts.recent.len() + open.len() / 16;
        }
    }

    /// Call it before the frames of an envelope.
    #[inline]
    pub(super) fn note_fence(&mut self) {
        self.doubt_below(self.net.fence());
    }

    /// The client has come to another [branch](crate::Edition::branch), in which the last one's fence does not count.
    pub(super) fn leave_fence(&mut self) {
        let broadcasts = &mut self.events.broadcasts;
        if broadcasts.fence > self.net.fence() {
            (broadcasts.fence, broadcasts.last_stale) = (self.net.fence(), self.tickets);
            broadcasts.recent.iter_mut().for_each(|it| it.is_unfenced = true);
        }
    }

    #[inline]
    fn doubt_below(&mut self, fence: u32) {
        let broadcasts = &mut self.events.broadcasts;
        if broadcasts.fence < fence {
            (broadcasts.fence, broadcasts.last_stale) = (fence, self.tickets);
        }
    }

    /// Whether it knows that some set has members which it lacks.
    pub fn lacks_members(&mut self) -> bool {
        self.events.broadcasts.is_short(&self.net.cluster)
    }

    /// Call it after the frames of an envelope, and with a new layout.
    #[inline]
    pub(super) fn send_owed_stops(&mut self) {
        if self.events.broadcasts.owes_stops && !self.lacks_members() {
            self.repeat_stale_stops();
        }
    }

    #[cold]
    fn repeat_stale_stops(&mut self) {
        let (cluster, broadcasts) = (self.net.cluster.clone(), &mut self.events.broadcasts);
        broadcasts.owes_stops = false;
        let stale = broadcasts.recent.iter_mut().filter(|it| it.is_stale);
        let stops =
            Vec::from_iter(stale.filter_map(|it| Some((it.stop.take()?, it.set, it.cluster.clone()))));
        for (Stop { sender, called, kind, payload, terms }, set, then) in stops {
            // With a turn, a late resume could undo a later stop.
            let terms = Terms { deadline: terms.backdate.max(Span::ZERO) + Span(1), ..terms };
            let (had_it, at) = (Vec::from_iter(then.recipients(set)), self.timeline.at(called));
            let wrapped = cluster.dynamic_sets.contains_key(&set).then(|| sets::wrap(set, kind, &payload));
            for to in cluster.recipients(set).filter(|it| had_it.binary_search(it).is_err()) {
                let letter = match &wrapped {
                    Some(wrapped) => sets::letter(to, Listing::Unknown, wrapped),
                    None => Letter { to: Address::Actor(to), kind, payload: payload.clone() },
                };
                if let Ok(posting) = self.poster(sender, at).letter(&letter, &terms) {
                    post(&self.net, &mut self.outbound, UNREPORTED, posting);
                }
            }
        }
    }

    /// For a client that has read a larger layout by itself. The nodes need not know of a fence for that.
    pub fn doubt_earlier_broadcasts(&mut self) {
        self.doubt_below(self.net.cluster.reach());
    }

    pub(super) fn follow_growth(&mut self) {
        self.contacts.follow(&self.net.cluster);
        self.follow_sets();
        self.endpoints.follow(&self.net);
        self.send_owed_stops();
    }
}
