//! When a client's messages join their stream's [tail](crate::stream::outflow::Tail), and when they must leave it.

use super::{LINGERING_MAX, Outbound};
use crate::{
    Instant, Settings, Ticket,
    net::{Net, Step},
    stream::{Message, Party, Record, StreamKey, outflow::Outflow},
    wire::{Packer, wanted_alone_by},
};

/// Whether it is busy, and nothing is wrong with it.
#[inline]
fn is_flowing(step: Step, flow: &Outflow) -> bool {
    step.now < flow.busy_until && flow.sent == flow.end() && flow.tries == 0 && flow.backed_up.is_none()
}

impl Outbound {
    /// Takes on and publishes a client's message, if its stream is busy and nothing is wrong there.
    #[inline]
    pub(crate) fn append(
        &mut self,
        step: Step,
        (stream, message): (StreamKey, &Message),
        ticket: Ticket,
        settings: &Settings,
    ) -> bool {
        Packer::takes(message)
            && self.flows.get(&stream).is_some_and(|flow| is_flowing(step, flow))
            && self.append_record(step, (stream, &Record::of(message)), ticket, settings)
    }

    /// Likewise for one that has yet to be [posted](crate::stream::Poster), if nothing could refuse or divert it. That
    /// is a busy stream's usual case, and spares it an allocation. Its payload must be inline.
    #[inline]
    pub(crate) fn append_unposted(
        &mut self,
        step: Step,
        (stream, message): (StreamKey, &Record),
        ticket: Ticket,
        settings: &Settings,
    ) -> bool {
        let priority = stream.track.priority();
        let is_open = |flow: &Outflow| {
            is_flowing(step, flow)
                && flow.is_free_but_sliced(stream.track, self.me)
                && !flow.outruns_thread(step.now, message.deadline)
        };
        self.flows.get(&stream).is_some_and(is_open)
            && !self.embargo.refuses(priority, message.kind)
            && self.room.admits_any(settings.shard_memory, message.bytes())
            && self.needs_no_detour(stream, message.sender)
            && self.append_record(step, (stream, message), ticket, settings)
    }

    #[inline(always)]
    fn append_record(
        &mut self,
        step: Step,
        (stream, message): (StreamKey, &Record),
        ticket: Ticket,
        settings: &Settings,
    ) -> bool {
        if stream.track.is_safety()
            || !self.room.take_uncharged(settings.shard_memory, stream.track.priority(), message.bytes())
        {
            return false;
        }
        let after = self.predecessors(stream, (message.sender, message.target));
        let wanted_by = wanted_alone_by(message.sent, message.deadline, step.period);
        let flow = self.flows.get_mut(&stream).expect("it is flowing");
        if flow.tail.is_none() {
            self.tailed.push(stream);
        }
        let unsent = flow.append((message, wanted_by), &after, ticket);
        // In a burst most are wanted no sooner than those that already wait.
        if wanted_by < flow.wanted_by || unsent == LINGERING_MAX + 1 || !self.urged.is_empty() {
            self.list_published(step, stream, (wanted_by, message.sent.upper + message.deadline));
        }
        true
    }

    /// Makes flights of a stream's messages below `end`.
    #[inline]
    pub(crate) fn spill(&mut self, stream: StreamKey, end: u64, settings: &Settings) {
        if let Some(flow) = self.flows.get_mut(&stream).filter(|it| it.end() < end.min(it.next())) {
            flow.spill(end, settings);
            self.schedule_check(stream, settings);
        }
    }

    /// Likewise of all messages to these parties.
    pub(crate) fn spill_all(&mut self, settings: &Settings, is_meant: impl Fn(Party) -> bool) {
        for stream in self.tailed.clone().into_iter().filter(|stream| is_meant(stream.party)) {
            self.spill(stream, u64::MAX, settings);
        }
    }

    pub(crate) fn has_tails(&self) -> bool {
        !self.tailed.is_empty()
    }

    /// Call it once in each tick. No tail keeps a message that would need looking at before the next.
    pub(super) fn tend_tails(&mut self, net: &Net) {
        let (settings, until): (_, Instant) = (&net.cluster.settings, net.now() + net.step.tick);
        for stream in std::mem::take(&mut self.tailed) {
            let expired_by =
                self.timeline.at(until).lower + self.head_start(stream, settings) - settings.ask_after();
            let tail = self.flows.get(&stream).and_then(|flow| flow.tail.as_ref());
            if tail.is_some_and(|tail| tail.is_due(until, expired_by)) {
                self.spill(stream, u64::MAX, settings);
            }
            let Some(flow) = self.flows.get_mut(&stream) else { continue };
            if flow.next() == flow.end() && flow.busy_until <= net.now() {
                flow.tail = None;
            } else {
                self.tailed.push(stream);
            }
        }
    }
}
