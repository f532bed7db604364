//! A node passes on the trips of a shard in another zone, for a sender that hears none of that shard's replicas.
//!
//! # Why it is safe
//!
//! A *deputy* acts as a replica that is alone and has an empty log. It checks the keys of the sender and of the
//! gateways, takes the trips from the rules that all nodes have, and gives the stop the name that its shard would.
//! The [gate](super::gate) keeps the trip open until a turn of that shard has closed it, whoever passed it on.
//!
//! Only gateways that their shard has welcomed call a deputy, so the shard knows of each that may owe it a default
//! stop. They name their epochs, and only the word of the latest counts as braked.

use std::collections::BTreeMap;

use super::{
    Addressed, AttachmentEpoch, FromGateway, Shift, ToGateway, TripWord,
    answers::Answers,
    relay::{ANSWERED_WITHIN, Logged, Relay, TripCopy, tell_braked},
};
use crate::{
    ActorId, EndpointId, Instant, Lane, Priority, Program, ShardId, Span,
    net::{
        Net,
        frame::{Frame, Submit},
    },
    permits::Permit,
    rules::Rules,
    sets::{self, Listing},
    stream::{MessageId, Party},
    timeouts::DEPUTIES_CALLED_EVERY,
};

/// A shard that has lost turns counts its epochs again, so the latest is forgotten once its gateway stops calling.
const EPOCH_KEPT_FOR: Span = Span(DEPUTIES_CALLED_EVERY.0 * 3);
/// Replicas that leave a ping unanswered for so long count as down.
const PING_ANSWERED_WITHIN: Span = Span::millis(4);
/// An older ping says nothing of the replicas now.
const PING_COUNTS_FOR: Span = Span::millis(100);

/// The shards whose deputy one node is.
#[derive(Debug)]
pub(crate) struct Deputy {
    shards: BTreeMap<ShardId, Served>,
    wake: Instant,
}

#[derive(Debug)]
struct Served {
    relay: Relay,
    answers: Answers,
    /// The latest epoch of each endpoint, and when its gateway last called.
    epochs: BTreeMap<EndpointId, (AttachmentEpoch, Instant)>,
    pinged_at: Instant,
}

impl Deputy {
    pub(crate) fn new() -> Self {
        Self { shards: BTreeMap::new(), wake: Instant::NEVER }
    }

    pub(crate) fn next_wake(&self) -> Instant {
        self.wake
    }

    /// Whether this word is for a deputy.
    pub(crate) fn serves(&self, said: &Addressed<FromGateway>) -> bool {
        match said.word {
            FromGateway::StandBy { .. } => true,
            FromGateway::Tripped { .. } => self.shards.contains_key(&said.shard),
            _ => false,
        }
    }

    /// For a word that has come straight from a gateway whose key allows its endpoint.
    pub(crate) fn handle_gateway(&mut self, net: &mut Net, said: &Addressed<FromGateway>) {
        let (now, &Addressed { shard, client, endpoint, .. }) = (net.now(), said);
        match said.word {
            FromGateway::StandBy { epoch } => {
                let served = self.shards.entry(shard).or_insert_with(|| Served::new(shard, now));
                let latest = served.epochs.entry(endpoint).or_insert((epoch, now));
                if latest.0 <= epoch || now - latest.1 > EPOCH_KEPT_FOR {
                    *latest = (epoch, now);
                }
                served.answers.note_link(endpoint, said.is_repeat);
                served.relay.listen(endpoint, client);
                said.answer(net, ToGateway::StandingBy).send_on(net, Lane::Safety);
            }
            FromGateway::Tripped { ref handed, ref spent, epoch: Some(epoch) }
                if let Some(served) = self.shards.get_mut(&shard)
                    && served.epochs.get(&endpoint).is_some_and(|latest| latest.0 <= epoch) =>
            {
                served.relay.handle_tripped(net, endpoint, [handed, spent], false);
                self.wake = now;
            }
            _ => {}
        }
    }

    /// Passes on the declared stops in a frame. A client needs its `permit`.
    pub(crate) fn handle_stops(
        &mut self,
        net: &mut Net,
        (rules, program): (&Rules, &dyn Program),
        permit: Option<&Permit>,
        submit: &Submit,
    ) {
        let (now, stream, Party::Shard(shard)) = (net.now(), submit.stream.at_receiver(), submit.stream.to)
        else {
            return;
        };
        let Some(served) = self.shards.get_mut(&shard) else { return };
        let shift =
            Shift { theirs: submit.stamp.timeline(net.drift_ppm()).at(now), ours: Relay::moment(net) };
        for ((seq, item), &ticket) in submit.range().zip(&submit.items).zip(&submit.tickets) {
            let (id, message) = (MessageId { stream, seq }, &item.message);
            let (to, sent) = (ActorId { shard, slot: message.target }, shift.moment(message.sent));
            let (set, kind, payload) = sets::unwrap(message.kind, &message.payload)
                .map_or((None, message.kind, &message.payload[..]), |it| (Some(it.0), it.1, it.2));
            let kind = program.true_kind(kind, payload);
            let mut endpoints =
                rules.trips().tripped_by(to, kind).map(|spec| (spec.endpoint, None)).peekable();
            let Some(actor_type) = net.cluster.actor(to).map(|actor| actor.actor_type) else { continue };
            // Nothing here says who is in a changing set, so a key that names one allows only its broadcasts.
            let has_right = matches!(stream.party, Party::Shard(_))
                || permit.is_some_and(|it| {
                    it.may_send(Priority::Safety, kind, to, actor_type, |of| set == Some(of))
                });
            let may_join = |set| {
                net.cluster.changing_sets.get(&set).is_some_and(|it| it.candidates.binary_search(&to).is_ok())
            };
            if endpoints.peek().is_none()
                || !has_right
                || !set.is_none_or(may_join)
                || served.relay.has_seen(id, sent, shift.ours)
            {
                continue;
            }
            let is_meant = match Listing::of(message.kind) {
                None | Some(Listing::Listed) => true,
                Some(Listing::Witness) => false,
                // This trips machines that may be anywhere, so the sender's own bad link must not be the only sign.
                Some(Listing::Unknown) => {
                    served.finds_replicas_silent(net, shard)
                        && submit.stamp.moment.since(message.sent).least
                            >= ANSWERED_WITHIN.min(message.deadline / 2)
                }
            };
            if is_meant {
                let (from, expires) = (stream.party.address(message.sender), shift.upper(message.expires()));
                let trip = TripWord {
                    id,
                    epoch: submit.epoch,
                    slot: to.slot,
                    kind,
                    set,
                    from,
                    ticket,
                    sent,
                    expires,
                };
                if served.relay.handle_stop((net, &served.answers), TripCopy::First, trip, endpoints) {
                    tell_braked(net, shard, &trip, now);
                }
                self.wake = now;
            }
        }
    }

    /// Sends the trips that are due.
    #[inline]
    pub(crate) fn advance(&mut self, net: &mut Net) {
        if self.wake <= net.now() {
            self.wake = Instant::NEVER;
            for Served { relay, answers, .. } in self.shards.values_mut() {
                relay.advance(net, answers, |_| Logged::Nothing);
                self.wake = self.wake.min(relay.next_wake());
            }
        }
    }
}

impl Served {
    fn new(shard: ShardId, now: Instant) -> Self {
        let (answers, epochs) = Default::default();
        Self { relay: Relay::new(shard, now), answers, epochs, pinged_at: Instant::LONG_AGO }
    }

    /// Pings them unless it has done so lately. The sender's next repeat then finds the result.
    fn finds_replicas_silent(&mut self, net: &mut Net, shard: ShardId) -> bool {
        if net.now() - self.pinged_at > PING_COUNTS_FOR {
            self.pinged_at = net.now();
            net.send_to_replicas(shard, net.step.at_once(Lane::Prompt), &Frame::Ping);
        }
        let waited = net.now() - self.pinged_at;
        waited >= PING_ANSWERED_WITHIN && net.are_replicas_silent(shard, waited)
    }
}
