//! A node passes on the trips of a shard in another zone, for a sender that hears none of that shard's replicas.
//!
//! # Why it is safe
//!
//! A *fallback node* acts as a replica that is alone and has an empty log. It checks the keys of the sender and of the
//! gateways, takes the trips from the rules that all nodes have, and gives the stop the name that its shard would.
//! The [gate](super::gate) keeps the trip open until a turn of that shard has closed it, whoever passed it on.
//!
//! Only gateways that their shard has welcomed call a fallback node, so the shard knows of each that may owe it a default
//! stop. They name their epochs, and only the word of the latest counts as braked. A gateway that
//! [succeeds](crate::client) another calls the replicas in the same way, so that they too know of it at once.
//!
//! A stop must outlast the gateways that it tripped, and reach the actors whose gateways it did not. So a fallback node is
//! a [witness](super::untold) of it, as a replica is.

use std::collections::BTreeMap;

use super::{
    Addressed, AttachmentEpoch, FromGateway, Shift, ToGateway,
    answers::Answers,
    arrival::Reader,
    relay::{Logged, Relay, TripCopy, tell_braked},
    untold::{FormerWritten, Untold, Written},
};
use crate::{
    ActorId, Blob, Boot, EndpointId, FIRST_SPAWNED_SLOT, Instant, Lane, NodeId, Program, ShardId, Span,
    codec,
    net::{
        Net,
        frame::{Frame, Submit},
    },
    permits::Permit,
    rules::Rules,
    sets::Listing,
    stream::{MessageId, Party},
    timeouts::{FALLBACKS_CALLED_EVERY, GATEWAY_LEASE_OVER},
    wire::stop::Noted,
};

/// A shard that has lost turns counts its epochs again, so the latest is forgotten once its gateway stops calling.
const EPOCH_KEPT_FOR: Span = Span(FALLBACKS_CALLED_EVERY.0 * 3);
const _: () = assert!(EPOCH_KEPT_FOR.0 > GATEWAY_LEASE_OVER.0);
/// Replicas that leave a ping unanswered for so long count as down.
const PING_ANSWERED_WITHIN: Span = Span::millis(4);
/// An older ping says nothing of the replicas now. Late stops are repeated so seldom that for them it counts for longer.
const PING_COUNTS_FOR: Span = Span::millis(100);

/// The shards whose fallback node one node is.
#[derive(Debug)]
pub(crate) struct Fallback {
    shards: BTreeMap<ShardId, Served>,
    /// The stops of each shard that has had any.
    untold: BTreeMap<ShardId, Untold>,
    wake: Instant,
}

/// What a fallback node has on its disk, behind the id of the host's boot. Releases up to 0.8.0 wrote only the first list.
type Note = (u128, Vec<(ShardId, FormerWritten)>, Vec<(ShardId, Written)>);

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
        let Ok(((written_in, former), rest)) =
            postcard::take_from_bytes::<(u128, Vec<(ShardId, FormerWritten)>)>(note)
        else {
            return;
        };
        let shards: Vec<(ShardId, Written)> = postcard::from_bytes(rest).unwrap_or_default();
        for (shard, written) in former.into_iter().map(|(shard, it)| (shard, it.into())).chain(shards) {
            self.untold.entry(shard).or_default().recall(now, boot, written_in, written);
            self.wake = now;
        }
    }

    /// The shard's log has these stops.
    pub(crate) fn hear_noted(&mut self, net: &mut Net, shard: ShardId, noted: &[Noted<MessageId>]) {
        self.untold.entry(shard).and_modify(|untold| untold.hear_noted(net, shard, noted));
    }

    pub(crate) fn next_wake(&self) -> Instant {
        self.wake
    }

    /// Whether this is a gateway's answer to trips, and its successor has called here.
    pub(crate) fn is_from_replaced(&self, now: Instant, said: &Addressed<FromGateway>) -> bool {
        let FromGateway::Tripped { epoch: Some(epoch), .. } = said.word else { return false };
        let latest = self.shards.get(&said.shard).and_then(|it| it.epochs.get(&said.endpoint));
        latest.is_some_and(|&(latest, at)| latest > epoch && now - at <= EPOCH_KEPT_FOR)
    }

    /// Whether this word is for a fallback node.
    pub(crate) fn serves(&self, said: &Addressed<FromGateway>) -> bool {
        match said.word {
            FromGateway::StandBy { .. } => true,
            FromGateway::Tripped { .. } => self.shards.contains_key(&said.shard),
            _ => false,
        }
    }

    /// For a word that has come straight from a gateway whose key allows its endpoint. `of_replica` are the untold stops
    /// of this node's replica of that shard.
    pub(crate) fn handle_gateway(
        &mut self,
        net: &mut Net,
        said: &Addressed<FromGateway>,
        of_replica: Option<&Untold>,
    ) {
        let (now, &Addressed { shard, client, endpoint, .. }) = (net.now(), said);
        match said.word {
            // Its answer says that this node has the endpoint's trips.
            FromGateway::StandBy { epoch }
                if let Some(spec) = net.cluster.endpoints.get(endpoint.0 as usize) =>
            {
                let mut untold = self.untold.get(&shard).into_iter().chain(of_replica);
                let has_untold = spec.actor.is_some_and(|actor| untold.any(|it| it.has_any_for(actor.slot)));
                let served = self.shards.entry(shard).or_insert_with(|| Served::new(shard, now));
                let latest = served.epochs.entry(endpoint).or_insert((epoch, now));
                if latest.0 <= epoch || now - latest.1 > EPOCH_KEPT_FOR {
                    *latest = (epoch, now);
                }
                served.answers.note_link(endpoint, said.is_repeat);
                served.relay.listen(endpoint, client);
                said.answer(net, ToGateway::StandingBy { epoch, has_untold }).send_on(net, Lane::Safety);
            }
            FromGateway::Tripped { ref handed, ref spent, epoch: Some(_) }
                if let Some(served) = self.shards.get_mut(&shard)
                    && served.epochs.contains_key(&endpoint) =>
            {
                served.relay.handle_tripped(net, (client, endpoint), [handed, spent], false);
                self.wake = now;
            }
            _ => {}
        }
    }

    /// Passes on the declared stops in a frame. A client needs its `permit`. True if the replicas must judge some.
    pub(crate) fn handle_stops(
        &mut self,
        net: &mut Net,
        (rules, program): (&Rules, &dyn Program),
        permit: Option<&Permit>,
        submit: &Submit,
    ) -> bool {
        let (now, Party::Shard(shard)) = (net.now(), submit.stream.to) else { return false };
        let served = self.shards.entry(shard).or_insert_with(|| Served::new(shard, now));
        let shift =
            Shift { theirs: submit.stamp.timeline(net.drift_ppm()).at(now), ours: Relay::moment(net) };
        let reader = Reader { submit, shift, rules, program, permit };
        let mut is_for_replicas = false;
        for item @ (_, id, message) in reader.messages() {
            let is_new = !served.relay.has_seen(id, reader.given(message), shift.ours);
            let to = ActorId { shard, slot: message.target };
            let Some(arrival) = (is_new || submit.is_late()).then(|| reader.read(to, item)).flatten() else {
                continue;
            };
            if to.slot >= FIRST_SPAWNED_SLOT {
                // It has no gateway, and only the replicas know its type.
                is_for_replicas |= submit.is_late();
                continue;
            }
            // Nothing here says who is in a dynamic set, so a key that names one allows only its broadcasts.
            let has_right =
                reader.has_right((to, net.cluster.actor(to).map(|it| it.actor_type)), &arrival, |_| false);
            let Some(owed) = reader.owed(&net.cluster, &arrival, has_right) else { continue };
            self.untold.entry(shard).or_default().add(now, owed);
            self.wake = now;
            let may_join = |set| {
                net.cluster.dynamic_sets.get(&set).is_some_and(|it| it.candidates.binary_search(&to).is_ok())
            };
            let is_meant = match arrival.listed_in {
                _ if !has_right || !is_new => false,
                Some((set, listing)) if !may_join(set) || listing == Listing::Witness => false,
                // Only the replicas know who has joined, and whether a resume has ended a late stop. So they are the judges
                // unless this node cannot reach them either.
                listed_in if submit.is_late() || matches!(listed_in, Some((_, Listing::Unknown))) => {
                    let counts_for = if submit.is_late() { PING_COUNTS_FOR * 10 } else { PING_COUNTS_FOR };
                    let is_alone = served.finds_replicas_silent(net, shard, counts_for);
                    is_for_replicas |= !is_alone;
                    is_alone && arrival.is_unanswered
                }
                _ => true,
            };
            let endpoints =
                rules.trips().tripped_by(to, arrival.trip.stop.kind).map(|it| (it.endpoint, None));
            if is_meant
                && served.relay.handle_stop((net, &served.answers), TripCopy::First, &arrival.trip, endpoints)
            {
                tell_braked(net, shard, &arrival.trip, now);
            }
        }
        is_for_replicas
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
                untold.tell(net, shard, me, false);
            }
            self.wake = self.wake.min(untold.due_at());
        }
        let written = |(&shard, untold): (_, &mut Untold)| Some((shard, untold.for_disk(net, boot, true)?));
        let shards = wants_write.then(|| self.untold.iter_mut().filter_map(written).collect())?;
        let note: Note = (boot?.id, Vec::new(), shards);
        Some(codec::exactly(&note))
    }
}

impl Served {
    fn new(shard: ShardId, now: Instant) -> Self {
        let (answers, epochs) = Default::default();
        Self { relay: Relay::new(shard, now), answers, epochs, pinged_at: Instant::LONG_AGO }
    }

    /// Pings them unless it has done so lately. The sender's next repeat then finds the result.
    fn finds_replicas_silent(&mut self, net: &mut Net, shard: ShardId, counts_for: Span) -> bool {
        if net.now() - self.pinged_at > counts_for {
            self.pinged_at = net.now();
            net.send_to_replicas(shard, net.step.at_once(Lane::Prompt), &Frame::Ping);
        }
        let waited = net.now() - self.pinged_at;
        waited >= PING_ANSWERED_WITHIN && net.are_replicas_silent(shard, waited)
    }
}
