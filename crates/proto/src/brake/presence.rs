//! What gateways have told one replica of themselves. The log says only which have attached, and one that has died stays
//! attached there.
//!
//! Each gateway calls every replica once a second, so a new leader knows as much as the last one did.

use rustc_hash::FxHashMap;

use super::{AttachmentEpoch, CommandId, Line};
use crate::{
    EndpointId, Instant, Span,
    observe::Contact,
    state::Gateway,
    timeouts::GATEWAY_SILENT_AFTER,
    wire::{
        Status,
        gateway::{Bars, HandOver, Intake, Unheard},
    },
};

/// Every stop opens a trip for a moment. One that is open for this long has had no turn.
const TRIPPED_AFTER: Span = Span::millis(500);

#[derive(Debug)]
pub(crate) struct Call {
    pub epoch: AttachmentEpoch,
    pub at: Instant,
    pub unheard: Unheard,
    pub intake: Intake,
    tripped_since: Option<Instant>,
    /// Its program has taken a trip since this call.
    pub has_news: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Presence {
    /// The last call of each endpoint's latest gateway.
    calls: FxHashMap<EndpointId, Call>,
    /// The latest command of each line that a program is known to have taken.
    handed: FxHashMap<Line, CommandId>,
}

impl Presence {
    pub(crate) fn note_call(
        &mut self,
        now: Instant,
        (endpoint, epoch): (EndpointId, AttachmentEpoch),
        unheard: Unheard,
        intake: Intake,
    ) {
        let earlier =
            self.calls.get(&endpoint).filter(|call| call.epoch == epoch).and_then(|call| call.tripped_since);
        let tripped_since = intake.is_tripped.then_some(earlier.unwrap_or(now));
        self.calls.insert(endpoint, Call { epoch, at: now, unheard, intake, tripped_since, has_news: false });
    }

    /// A gateway's program has taken a trip.
    pub(crate) fn note_trip(&mut self, endpoint: EndpointId) {
        self.calls.entry(endpoint).and_modify(|call| call.has_news = true);
    }

    /// A receipt tells of a hand-over up to a second before the next call does.
    pub(crate) fn note_outcomes(&mut self, line: Line, outcomes: &[HandOver]) {
        if let Some(&HandOver { ref run, ended: Some(ended) }) = outcomes.last()
            && matches!(run.status, Status::Delivered { .. })
        {
            self.handed.insert(line, CommandId { number: run.first, ended });
        }
    }

    pub(crate) fn has_handed(&self, line: Line, command: CommandId) -> bool {
        self.handed.get(&line) == Some(&command)
    }

    /// Of the endpoint's latest gateway, even if that has left. A follower can hear of a gateway before its log does.
    pub(crate) fn last_call(&self, endpoint: EndpointId, gateway: Gateway) -> Option<&Call> {
        let epoch = gateway.epoch - u64::from(gateway.client.is_none());
        self.calls.get(&endpoint).filter(|call| call.epoch >= epoch)
    }

    /// Whether the gateway is attached, and has lately said that nothing keeps a command from its program.
    pub(crate) fn takes_commands(&self, now: Instant, endpoint: EndpointId, gateway: Gateway) -> bool {
        let call = self.last_call(endpoint, gateway).filter(|_| gateway.client.is_some());
        call.is_some_and(|call| {
            let is_taking = match call.contact(now) {
                Contact::Heard => true,
                // It stays hung until it takes a command, and only groups may send it any.
                Contact::Hung => call.intake.is_waiting_again,
                _ => false,
            };
            is_taking && call.intake.bars == Bars::default() && !call.is_tripped()
        })
    }
}

impl Call {
    pub(crate) fn contact(&self, now: Instant) -> Contact {
        match self {
            _ if now - self.at >= GATEWAY_SILENT_AFTER => Contact::Silent,
            Self { unheard: Unheard { all_replicas: true, .. }, .. } => Contact::Deaf,
            Self { intake: Intake { is_hung: true, .. }, .. } => Contact::Hung,
            _ => Contact::Heard,
        }
    }

    pub(crate) fn is_tripped(&self) -> bool {
        self.tripped_since.is_some_and(|since| self.at - since >= TRIPPED_AFTER)
    }
}
