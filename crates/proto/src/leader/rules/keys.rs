//! Has a worker read the keys of a large message, since that means decoding all of it.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::RuleGate;
use crate::{
    Address, Job, Kind, Lane, Span,
    job::Task,
    leader::{context::Context, schedule::Schedule},
    rules::{Fields, READ_AT_ONCE_MAX},
    stream::Message,
};

/// About what decoding takes, for the simulator.
const NANOS_PER_BYTE: i64 = 5;

/// By the place of the payload in memory. A reading holds its payload, so no other can come to lie there.
#[derive(Default)]
pub(super) struct Readings(FxHashMap<(usize, Kind), Reading>);

struct Reading {
    fields: Option<Box<Fields>>,
    /// Those that have asked for it. The letters of a broadcast share their payload.
    items: Vec<u64>,
}

fn place(payload: &[u8], kind: Kind) -> (usize, Kind) {
    (payload.as_ptr().addr(), kind)
}

impl Readings {
    pub(super) fn of(&self, message: &Message) -> Option<&Fields> {
        let is_large = message.payload.len() > READ_AT_ONCE_MAX;
        is_large.then(|| self.0.get(&place(&message.payload, message.kind))?.fields.as_deref())?
    }
}

impl RuleGate {
    pub(in crate::leader) fn is_reading_keys(&self) -> bool {
        self.readings.0.values().any(|reading| reading.fields.is_none())
    }

    /// Whether the rules can be asked about this item's message now. Otherwise it is woken when they can.
    pub(super) fn has_keys(
        &mut self,
        cx: &mut Context,
        schedule: &Schedule,
        number: u64,
        from: Address,
        message: &Message,
    ) -> bool {
        if message.payload.len() <= READ_AT_ONCE_MAX {
            return true;
        }
        let names = self.in_force.keys_of(message.kind).map_or(&[][..], |keys| &keys.fields);
        if names.is_empty() {
            return true;
        }
        let start = || {
            let fields = Box::new(Fields::unread(message.kind, message.payload.clone(), names));
            let task = Task::ReadKeys(cx.leadership.term, Arc::clone(cx.host.program), fields);
            let cost = Span(message.payload.len() as i64 * NANOS_PER_BYTE);
            cx.host.jobs.push_back(Job { shard: cx.shard, lane: Lane::Prompt, cost, background: true, task });
            Reading { fields: None, items: Vec::new() }
        };
        let reading = self.readings.0.entry(place(&message.payload, message.kind)).or_insert_with(start);
        if !reading.items.contains(&number) {
            reading.items.push(number);
        }
        if reading.fields.is_none() {
            return false;
        }
        let Some(reason) =
            self.in_force.lacks_key(&**cx.host.program, &self.subject_from(cx.view(), from, message))
        else {
            return true;
        };
        // A timer or an alarm is left to the gate, which holds it.
        let is_message = schedule.get(number).is_some_and(|item| item.message().is_some());
        if is_message {
            cx.miss(schedule, number, reason);
        }
        !is_message
    }

    pub(in crate::leader) fn handle_keys(
        &mut self,
        cx: &mut Context,
        schedule: &mut Schedule,
        fields: Box<Fields>,
    ) {
        let Some(reading) = self.readings.0.get_mut(&place(&fields.payload, fields.kind)) else {
            return;
        };
        reading.fields = Some(fields);
        reading.items.iter().for_each(|&number| schedule.wake(number));
        cx.urgency.hurry();
    }

    pub(super) fn forget_keys(&mut self, schedule: &Schedule) {
        let is_waiting = |&number: &u64| schedule.get(number).is_some();
        self.readings.0.retain(|_, reading| reading.fields.is_none() || reading.items.iter().any(is_waiting));
    }
}
