//! Which gateways live. The log says only which have attached, and one that has died stays attached there.
//!
//! Each gateway calls every replica once a second. Nothing waits for such a call.

use rustc_hash::{FxHashMap, FxHashSet};

use super::Shard;
use crate::{
    EndpointId, Instant, Span,
    brake::{AttachmentEpoch, Line},
    observe::{Contact, ShardGateways},
    state::Told,
    timeouts::GATEWAY_SILENT_AFTER,
};

/// Every stop opens a trip for a moment. One that is open for this long has had no turn.
const TRIPPED_AFTER: Span = Span::millis(500);

#[derive(Debug)]
struct Call {
    epoch: AttachmentEpoch,
    at: Instant,
    is_deaf: bool,
    tripped_since: Option<Instant>,
}

#[derive(Debug, Default)]
pub(super) struct Presence {
    /// The last call of each endpoint's latest gateway.
    calls: FxHashMap<EndpointId, Call>,
    /// When a gateway last asked to attach as each.
    requests: FxHashMap<EndpointId, Instant>,
}

impl Presence {
    pub(super) fn note_request(&mut self, now: Instant, endpoint: EndpointId) {
        self.requests.insert(endpoint, now);
    }

    /// Whether a gateway may be asking to attach as this endpoint.
    pub(super) fn is_asked_for(&self, now: Instant, endpoint: EndpointId) -> bool {
        self.requests.get(&endpoint).is_some_and(|&asked| {
            now - asked < GATEWAY_SILENT_AFTER && self.calls.get(&endpoint).is_none_or(|call| call.at < asked)
        })
    }

    pub(super) fn note_call(
        &mut self,
        now: Instant,
        (endpoint, epoch): (EndpointId, AttachmentEpoch),
        is_deaf: bool,
        is_tripped: bool,
    ) {
        let earlier =
            self.calls.get(&endpoint).filter(|call| call.epoch == epoch).and_then(|call| call.tripped_since);
        let tripped_since = is_tripped.then_some(earlier.unwrap_or(now));
        self.calls.insert(endpoint, Call { epoch, at: now, is_deaf, tripped_since });
    }
}

impl Shard {
    pub(crate) fn gateways(&self, now: Instant) -> ShardGateways {
        let mut all = ShardGateways { shard: self.id, ..ShardGateways::default() };
        for (&endpoint, (_, gateway)) in self.state.added.gateways.iter() {
            // A follower can hear of a gateway before its log does.
            let call = self.presence.calls.get(&endpoint).filter(|call| call.epoch >= gateway.epoch);
            let contact = match call.filter(|call| now - call.at < GATEWAY_SILENT_AFTER) {
                Some(call) if call.is_deaf => Contact::Deaf,
                Some(_) => Contact::Heard,
                None if gateway.client.is_some() => Contact::Silent,
                None => continue,
            };
            all.contacts.push((endpoint, contact));
            if call
                .is_some_and(|call| call.tripped_since.is_some_and(|since| call.at - since >= TRIPPED_AFTER))
            {
                all.tripped.push(endpoint);
            }
        }
        let stopped: FxHashSet<_> = self.state.added.history.stops().map(|(slot, ..)| slot).collect();
        let lines = self.state.added.commands.keys().filter(|line| stopped.contains(&line.slot));
        all.unbraked =
            lines.filter(|&&line| self.lacks_command(line)).map(|it| (it.endpoint, it.slot)).collect();
        all
    }

    /// Whether the time for a line's last command is over, and no gateway has had it.
    fn lacks_command(&self, line: Line) -> bool {
        let Some((number, last)) = self.state.last_issued(line) else { return false };
        // A gateway that has attached since was told to go safe, and one that has left since was running.
        let is_replaced = self.state.gateway(line.endpoint).is_some_and(|(index, it)| match last.epoch {
            Some(epoch) => it.epoch > epoch,
            None => it.client.is_some() || index > last.index,
        });
        let is_awaited = self.state.added.open_lines.get(&line).is_some_and(|&received| received < number);
        !is_replaced && (last.epoch.is_none() || is_awaited && last.told != Told::Nothing)
    }
}
