//! Reads the stop out of a message that has come to a replica or a fallback node, however it is wrapped.

use super::{Shift, TripWord, relay::ANSWERED_WITHIN};
use crate::{
    ActorId, ActorType, Address, Cluster, Moment, Priority, Program, SetId, Span, Ticket,
    net::frame::Submit,
    permits::Permit,
    rules::Rules,
    sets::{self, Listing, Stop, Stopper},
    state::{Alarm, Via},
    stream::{Message, MessageId, Party},
    wire::stop::OwedStop,
};

/// What a node needs to read the stops in one frame.
pub(crate) struct Reader<'a> {
    pub submit: &'a Submit,
    pub shift: Shift,
    pub rules: &'a Rules,
    pub program: &'a dyn Program,
    /// Of the frame's sender, if that is a client.
    pub permit: Option<&'a Permit>,
}

/// A trip's stop, as a frame has it.
pub(crate) struct Arrival {
    pub trip: TripWord,
    /// The dynamic set to which it was broadcast, and what its sender knew of the recipient.
    pub listed_in: Option<(SetId, Listing)>,
    /// A leader would have turned it away by now, if it was for no member.
    pub is_unanswered: bool,
}

impl Reader<'_> {
    /// Each message with its name at its shard, and its place in the frame.
    pub(crate) fn messages(&self) -> impl Iterator<Item = (usize, MessageId, &Message)> {
        let (stream, all) = (self.submit.stream.at_receiver(), self.submit.range().zip(&self.submit.items));
        all.enumerate().map(move |(at, (seq, item))| (at, MessageId { stream, seq }, &item.message))
    }

    /// No sender can have given it later than now, whatever it claims.
    pub(crate) fn given(&self, message: &Message) -> Moment {
        let (claimed, now) = (self.shift.moment(message.given()), self.shift.ours);
        // Only a safety message says by how much it is backdated.
        let lower =
            if self.submit.stream.track.is_safety() { claimed.lower.min(now.lower) } else { now.lower };
        Moment { upper: claimed.upper.min(now.upper), lower }
    }

    /// `None` if it is no trip's stop at the actor `to`, or its sender has no name here.
    pub(crate) fn read(
        &self,
        to: ActorId,
        (at, id, message): (usize, MessageId, &Message),
    ) -> Option<Arrival> {
        let ticket = self.submit.tickets.get(at).copied().unwrap_or(Ticket::RUNTIME);
        let (alarm, sender) = (Alarm::handed_over(id, message), id.stream.party.address(message.sender));
        let (from, ticket) = alarm.as_ref().map_or((sender, ticket), |it| (it.sender(), Ticket::RUNTIME));
        let (scope, kind, payload) = match (&alarm, sets::unwrap(message.kind, &message.payload)) {
            (Some(Alarm { via, kind, payload, .. }), _) => {
                let scope = match *via {
                    Via::NoSet => None,
                    Via::Dynamic(set) => Some((set, Listing::Unknown)),
                    Via::Fixed(set) => Some((set, Listing::Fixed)),
                };
                (scope, *kind, &payload[..])
            }
            (None, Some((set, kind, payload))) => (Some(set).zip(Listing::of(message.kind)), kind, payload),
            (None, None) => (None, message.kind, &message.payload[..]),
        };
        let kind = self.program.true_kind(kind, payload);
        let trips = self.rules.trips();
        if !trips.is_tripped_by(to, kind) && trips.spawned_pairs(to).all(|it| it.0 != kind)
            || !id.stream.track.is_safety() && !self.rules.raises(kind)
        {
            return None;
        }
        let stopper = match from {
            Address::Actor(actor) if alarm.is_some() => Stopper::Alarm(actor),
            Address::Actor(actor) => Stopper::Actor(actor),
            _ => {
                let of_spawned = trips.spawned_pairs(to).filter(|it| it.0 == kind).map(|it| it.1);
                self.permit?.stopper(trips.resumes_of(kind).chain(of_spawned))
            }
        };
        let (listed_in, given) = (scope.filter(|it| it.1 != Listing::Fixed), self.given(message));
        let is_whole = alarm.is_none() && payload.len() == message.payload.len();
        let payload = if is_whole { message.payload.clone() } else { payload.into() };
        let stop = Stop { kind, from: stopper, payload, scope: scope.map(|it| it.0), given };
        let trip = TripWord {
            id,
            epoch: self.submit.epoch,
            slot: to.slot,
            stop,
            holds_set: listed_in.is_none_or(|(set, _)| self.permit.is_none_or(|it| it.covers(set))),
            from,
            ticket,
            backdate: message.given_after.max(Span::ZERO),
            expires: self.shift.upper(message.expires()),
        };
        let waited = self.submit.stamp.moment.since(message.given()).least;
        let is_unanswered = waited >= ANSWERED_WITHIN.min(message.time_allowed() / 2);
        Some(Arrival { trip, listed_in, is_unanswered })
    }

    /// Whether its sender may stop the actor. A key that names a dynamic set reaches those for whom `is_member` holds,
    /// and whoever that set's own broadcast goes to.
    pub(crate) fn has_right(
        &self,
        (to, actor_type): (ActorId, Option<ActorType>),
        arrival: &Arrival,
        is_member: impl Fn(SetId) -> bool,
    ) -> bool {
        let is_in = |of| arrival.listed_in.is_some_and(|(set, _)| set == of) || is_member(of);
        let allows = |it: &Permit| {
            let kind = arrival.trip.stop.kind;
            actor_type.is_some_and(|actor_type| it.may_send(Priority::Safety, kind, to, actor_type, is_in))
        };
        matches!(self.submit.stream.from, Party::Shard(_)) || self.permit.is_some_and(allows)
    }

    /// What the node owes the shard's log. A sender with no right to the actor may still stop its dynamic set.
    pub(crate) fn owed(&self, cluster: &Cluster, arrival: &Arrival, has_right: bool) -> Option<OwedStop> {
        let may_stop = |set| self.permit.is_some_and(|it| it.may_tell_set(set, arrival.trip.stop.kind, true));
        let counts = match arrival.listed_in {
            Some((set, _)) => cluster.dynamic_sets.contains_key(&set) && (has_right || may_stop(set)),
            None => has_right,
        };
        counts.then(|| OwedStop {
            lasted: self.submit.lasted(),
            is_for_actor: has_right,
            is_late: self.submit.is_late(),
            ..arrival.trip.owed()
        })
    }
}
