//! Keeps other shards' commands from a machine whose own shard holds it for an operator.
//!
//! # Why it is safe
//!
//! Any sign that an equipment shard may hold a shared endpoint bars the others: the start of an attachment, a hold's
//! "go safe", a safety command that was lost and may have been that, and a loss of touch. Only that shard's leader lifts
//! the bar, by a committed answer to a question that was asked since the last sign.

use std::collections::BTreeMap;

use crate::{
    ActorId, ClientId, EndpointId, Instant, Lane, Moment, ShardId, Span,
    brake::{Addressed, Commands, FromGateway, gate::Gate},
    net::{
        Net,
        frame::{Frame, Stamp},
    },
    wire::line::begins_hold,
};

/// So other shards' commands pass at most this long after a release, plus a round trip.
const ASK_EVERY: Span = Span::millis(100);

/// The shards that may hold one attachment's machine.
#[derive(Debug, Default)]
pub(super) struct Holds(BTreeMap<ShardId, Doubt>);

#[derive(Debug)]
struct Doubt {
    last_sign: Instant,
    ask_at: Instant,
}

impl Holds {
    pub(super) fn suspect(&mut self, net: &Net, gate: &mut Gate, (endpoint, shard): (EndpointId, ShardId)) {
        if net.cluster.may_hold(shard, endpoint) {
            let now = net.now();
            self.0.entry(shard).or_insert(Doubt { last_sign: now, ask_at: now }).last_sign = now;
            gate.set_held(shard, true);
        }
    }

    /// The shard held nothing at some time after `asked`.
    pub(super) fn clear(&mut self, gate: &mut Gate, shard: ShardId, asked: Instant) {
        if self.0.get(&shard).is_some_and(|doubt| doubt.last_sign <= asked) {
            self.0.remove(&shard);
            gate.set_held(shard, false);
        }
    }

    /// Asks the shards that have welcomed the gateway. Gives the time of the next question.
    pub(super) fn ask(
        &mut self,
        net: &mut Net,
        gate: &Gate,
        client: ClientId,
        endpoint: EndpointId,
    ) -> Instant {
        let (now, mut next) = (net.now(), Instant::NEVER);
        for (&shard, doubt) in self.0.iter_mut().filter(|(shard, _)| gate.epoch(**shard).is_some()) {
            if doubt.ask_at <= now {
                doubt.ask_at = now + ASK_EVERY;
                let (stamp, word) =
                    (Stamp { at: now, moment: Moment::default() }, FromGateway::IsHeld { asked: now });
                let said = Addressed { shard, client, endpoint, stamp, is_repeat: false, word };
                net.send_to_replicas(
                    shard,
                    net.step.at_once(Lane::Prompt),
                    &Frame::FromGateway(Box::new(said)),
                );
            }
            next = next.min(doubt.ask_at);
        }
        next
    }
}

/// Whether these commands bring a hold's "go safe", or skip a command that may have been one. A number that
/// the gateway has had counts too, since a shard that has gone back uses it again.
pub(super) fn may_begin_hold(gate: &Gate, shard: ShardId, word: &Commands) -> bool {
    let next = gate.received(ActorId { shard, slot: word.slot }) + 1;
    word.first > next && word.commands.first().is_none_or(|it| !it.opens_epoch)
        || word.commands.iter().any(|it| begins_hold(it.kind, &it.payload))
}
