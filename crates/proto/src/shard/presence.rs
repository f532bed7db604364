//! Which gateways live, and which have braked. The log says only which have attached, and one that has died stays attached there.
//!
//! Each gateway calls every replica once a second. Nothing waits for such a call.

use std::collections::BTreeSet;

use rustc_hash::{FxHashMap, FxHashSet};

use super::Shard;
use crate::{
    EndpointId, Instant, Span,
    brake::{AttachmentEpoch, Line},
    host::Host,
    observe::{Contact, ShardGateways},
    state::{Progress, Told},
    timeouts::GATEWAY_SILENT_AFTER,
    wire::{
        Status,
        gateway::{HandOver, Intake},
        line::CommandId,
    },
};

/// Every stop opens a trip for a moment. One that is open for this long has had no turn.
const TRIPPED_AFTER: Span = Span::millis(500);

#[derive(Debug)]
struct Call {
    epoch: AttachmentEpoch,
    at: Instant,
    is_deaf: bool,
    intake: Intake,
    tripped_since: Option<Instant>,
    /// Its program has taken a trip since this call.
    has_news: bool,
}

#[derive(Debug, Default)]
pub(super) struct Presence {
    /// The last call of each endpoint's latest gateway.
    calls: FxHashMap<EndpointId, Call>,
    /// The latest command of each line that a program is known to have taken.
    handed: FxHashMap<Line, CommandId>,
}

impl Presence {
    pub(super) fn note_call(
        &mut self,
        now: Instant,
        (endpoint, epoch): (EndpointId, AttachmentEpoch),
        is_deaf: bool,
        intake: Intake,
    ) {
        let earlier =
            self.calls.get(&endpoint).filter(|call| call.epoch == epoch).and_then(|call| call.tripped_since);
        let tripped_since = intake.is_tripped.then_some(earlier.unwrap_or(now));
        self.calls.insert(endpoint, Call { epoch, at: now, is_deaf, intake, tripped_since, has_news: false });
    }

    /// A gateway's program has taken a trip.
    pub(super) fn note_trip(&mut self, endpoint: EndpointId) {
        self.calls.entry(endpoint).and_modify(|call| call.has_news = true);
    }

    /// A receipt tells of a hand-over up to a second before the next call does.
    pub(super) fn note_outcomes(&mut self, line: Line, outcomes: &[HandOver]) {
        if let Some(&HandOver { ref run, ended: Some(ended) }) = outcomes.last()
            && matches!(run.status, Status::Delivered { .. })
        {
            self.handed.insert(line, CommandId { number: run.first, ended });
        }
    }
}

impl Shard {
    pub(crate) fn gateways(&self, host: &Host) -> ShardGateways {
        let (now, cluster) = (host.net.now(), &host.net.cluster);
        let mut all = ShardGateways { shard: self.id, ..ShardGateways::default() };
        for (&endpoint, (_, gateway)) in self.state.added.gateways.iter() {
            // A follower can hear of a gateway before its log does.
            let call = self
                .last_call(endpoint)
                .filter(|call| call.epoch >= gateway.epoch && now - call.at < GATEWAY_SILENT_AFTER);
            let contact = match call {
                Some(call) if call.is_deaf => Contact::Deaf,
                Some(call) if call.intake.is_hung => Contact::Hung,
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
        all.parked = self.state.parked().collect();
        all.parked.sort_unstable();
        let stopped = FxHashSet::from_iter(self.state.stopped_actors());
        if stopped.is_empty() {
            return all;
        }
        let own = (0..).map(EndpointId).zip(&cluster.endpoints).filter_map(|(endpoint, spec)| {
            Some(Line { endpoint, slot: spec.actor.filter(|actor| actor.shard == self.id)?.slot })
        });
        let lines = self.state.added.commands.keys().copied().chain(own);
        for line in BTreeSet::from_iter(lines.filter(|line| stopped.contains(&line.slot))) {
            if all.parks(cluster, line.endpoint) {
                continue;
            }
            let list = match self.is_braked(now, line) {
                Some(true) => &mut all.braked,
                Some(false) => &mut all.unbraked,
                None => &mut all.unsure,
            };
            list.push((line.endpoint, line.slot));
        }
        all
    }

    /// Of the endpoint's latest gateway, even if that has left.
    fn last_call(&self, endpoint: EndpointId) -> Option<&Call> {
        let (_, gateway) = self.state.gateway(endpoint)?;
        let epoch = gateway.epoch - u64::from(gateway.client.is_none());
        self.presence.calls.get(&endpoint).filter(|call| call.epoch >= epoch)
    }

    /// Whether a gateway's program has taken a stopped actor's last command, or something in its place. None if
    /// this replica cannot tell.
    fn is_braked(&self, now: Instant, line: Line) -> Option<bool> {
        let (added, (number, last)) = (&self.state.added, self.state.last_issued(line)?);
        // A stop from before 0.8.0 need not have sent a command, nor need a `stop` that the rules do not count as one.
        let is_of_stop = last.command.stop.is_some()
            // Then every command but a stop's becomes "go safe".
            || self.state.stop_rows(line.slot).iter().any(|it| it.progress == Progress::PassedOver)
            || added.stop_entries.get(&line.slot).is_some_and(|&entry| entry <= last.index);
        let (ended, call) = (last.command.ended.upper, self.last_call(line.endpoint));
        let intake = call.map(|call| call.intake).unwrap_or_default();
        let fresh = call.filter(|call| now - call.at < GATEWAY_SILENT_AFTER);
        // A gateway that has attached since began with "go safe".
        let is_successor = |epoch| match last.epoch {
            Some(its) => epoch > its,
            None => self.state.attached(line.endpoint).is_some(),
        };
        let is_replaced = self.state.attached(line.endpoint).is_some_and(|(_, epoch)| is_successor(epoch));
        let is_received = added.open_lines.get(&line).is_none_or(|&received| received >= number);
        let is_taken = |until| call.is_some_and(|it| is_successor(it.epoch)) || is_received && ended <= until;
        if fresh.is_some() && intake.is_tripped {
            Some(true)
        } else if !is_of_stop {
            None
        } else if self.presence.handed.get(&line) == Some(&CommandId { number, ended })
            || intake.taken_until.is_some_and(is_taken)
        {
            Some(true)
        } else {
            let is_lost =
                !is_replaced && (last.epoch.is_none() || !is_received && last.told != Told::Nothing);
            ((is_lost || intake.is_hung) && !fresh.is_some_and(|call| call.has_news)).then_some(false)
        }
    }
}
