//! A node passes on the trips of a shard in another zone, for a sender that hears none of that shard's replicas.
//!
//! # Why it is safe
//!
//! A *fallback node* acts as a replica that is alone and has an empty log. It checks the keys of the sender and of the
//! gateways, takes the trips from the rules that all nodes have, and gives the stop the name that its shard would.
//! The [gate](super::gate) keeps the trip open until a turn of that shard has closed it, whoever passed it on.
//!
//! Only gateways that their shard has welcomed call a fallback node, so the shard knows of each that may owe it a default
//! stop. They name their epochs, and only the word of the latest counts as braked.
//!
//! A set's stop must outlast the gateways that it tripped, or a joiner would drive in. So a fallback node is a
//! [witness](super::untold) of it, as a replica is.

use std::collections::BTreeMap;

use super::{
    Addressed, AttachmentEpoch, FromGateway, Shift, ToGateway, TripWord,
    answers::Answers,
    relay::{ANSWERED_WITHIN, Logged, Relay, TripCopy, tell_braked},
    untold::{Untold, Written},
};
use crate::{
    ActorId, Blob, Boot, EndpointId, Instant, Lane, NodeId, Priority, Program, ShardId, Span, codec,
    net::{
        Net,
        frame::{Frame, Submit},
    },
    permits::Permit,
    rules::Rules,
    sets::Listing,
    stream::{MessageId, Party},
    timeouts::FALLBACKS_CALLED_EVERY,
};

/// A shard that has lost turns counts its epochs again, so the latest is forgotten once its gateway stops calling.
const EPOCH_KEPT_FOR: Span = Span(FALLBACKS_CALLED_EVERY.0 * 3);
/// Replicas that leave a ping unanswered for so long count as down.
const PING_ANSWERED_WITHIN: Span = Span::millis(4);
/// An older ping says nothing of the replicas now.
const PING_COUNTS_FOR: Span = Span::millis(100);

/// The shards whose fallback node one node is.
#[derive(Debug)]
pub(crate) struct Fallback {
    shards: BTreeMap<ShardId, Served>,
    /// The sets' stops of each shard that has had any.
    untold: BTreeMap<ShardId, Untold>,
    wake: Instant,
}

/// What a fallback node has on its disk, behind the id of the host's boot.
type Note = (u128, Vec<(ShardId, Written)>);

#[derive(Debug)]
struct Served {
    relay: Relay,
    answers: Answers,
    /// The latest epoch of each endpoint, and when its gateway last called.
    epochs: BTreeMap<EndpointId, (AttachmentEpoch, Instant)>,
    pinged_at: Instant,
}

impl Fallback {
    pub(crate) fn new() -> Self {
        Self { shards: BTreeMap::new(), untold: BTreeMap::new(), wake: Instant::NEVER }
    }

    /// Takes up the last note that [`advance`](Self::advance) gave to an earlier run.
    pub(crate) fn recall(&mut self, now: Instant, boot: Boot, note: &[u8]) {
        let (written_in, shards): Note = postcard::from_bytes(note).unwrap_or_default();
        for (shard, written) in shards {
            self.untold.entry(shard).or_default().recall(now, boot, written_in, written);
            self.wake = now;
        }
    }

    /// The shard's log has these stops.
    pub(crate) fn hear_noted(&mut self, shard: ShardId, noted: &[(MessageId, bool)]) {
        self.untold.entry(shard).and_modify(|untold| untold.hear_noted(noted));
    }

    pub(crate) fn next_wake(&self) -> Instant {
        self.wake
    }

    /// Whether this word is for a fallback node.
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
                served.relay.handle_tripped(net, (client, endpoint), [handed, spent], false);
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
        let served = self.shards.entry(shard).or_insert_with(|| Served::new(shard, now));
        let shift =
            Shift { theirs: submit.stamp.timeline(net.drift_ppm()).at(now), ours: Relay::moment(net) };
        for (at, message) in submit.items.iter().map(|item| &item.message).enumerate() {
            let Some(trip) = served.relay.new_trip((submit, at), shift, program) else { continue };
            let (to, TripWord { set, kind, .. }) = (ActorId { shard, slot: trip.slot }, trip);
            let mut endpoints =
                rules.trips().tripped_by(to, kind).map(|spec| (spec.endpoint, None)).peekable();
            let Some(actor_type) = net.cluster.actor(to).map(|actor| actor.actor_type) else { continue };
            // Nothing here says who is in a dynamic set, so a key that names one allows only its broadcasts.
            let has_right = matches!(stream.party, Party::Shard(_))
                || permit.is_some_and(|it| {
                    it.may_send(Priority::Safety, kind, to, actor_type, |of| set == Some(of))
                });
            let may_join = |set| {
                net.cluster.dynamic_sets.get(&set).is_some_and(|it| it.candidates.binary_search(&to).is_ok())
            };
            if endpoints.peek().is_none() {
                continue;
            }
            let stops_set = |set| {
                net.cluster.dynamic_sets.contains_key(&set)
                    && (has_right || permit.is_some_and(|it| it.may_tell_set(set, kind, true)))
            };
            if set.is_some_and(stops_set) {
                self.untold.entry(shard).or_default().add(now, trip.as_seen(false));
                self.wake = now;
            }
            if !has_right || !set.is_none_or(may_join) {
                continue;
            }
            let is_meant = match Listing::of(message.kind) {
                None | Some(Listing::Listed | Listing::Fixed) => true,
                Some(Listing::Witness) => false,
                // This trips machines that may be anywhere, so the sender's own bad link must not be the only sign.
                Some(Listing::Unknown) => {
                    served.finds_replicas_silent(net, shard)
                        && submit.stamp.moment.since(message.sent).least
                            >= ANSWERED_WITHIN.min(message.deadline / 2)
                }
            };
            if is_meant {
                if served.relay.handle_stop((net, &served.answers), TripCopy::First, trip, endpoints) {
                    tell_braked(net, shard, &trip, now);
                }
                self.wake = now;
            }
        }
    }

    /// Sends the trips that are due, and tells of the stops that it is a witness of. Gives a new note for the disk.
    #[inline]
    pub(crate) fn advance(&mut self, net: &mut Net, me: NodeId, boot: Option<Boot>) -> Option<Blob> {
        if net.now() < self.wake {
            return None;
        }
        let mut wants_write = false;
        self.wake = Instant::NEVER;
        for Served { relay, answers, .. } in self.shards.values_mut() {
            relay.advance(net, answers, |_| Logged::Nothing);
            self.wake = self.wake.min(relay.next_wake());
        }
        for (&shard, untold) in &mut self.untold {
            if untold.is_due(net.now()) {
                wants_write |= untold.wants_write(net, |_| false);
                untold.tell(net, shard, me);
            }
            self.wake = self.wake.min(untold.due_at());
        }
        let written = |(&shard, untold): (_, &mut Untold)| Some((shard, untold.for_disk(net, boot, true)?));
        let shards = wants_write.then(|| self.untold.iter_mut().filter_map(written).collect())?;
        let note: Note = (boot?.id, shards);
        Some(codec::exactly(&note))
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
