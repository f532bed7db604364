//! A safety message and its sender's earlier ordinary messages to the same actor.
//!
//! Send order holds across priorities, so those go first, on the safety message's deadline. If they
//! cannot be quick, they are superseded: the one case in which later traffic displaces accepted traffic.

use super::{
    Leading,
    schedule::{Item, Queue, Stage},
};
use crate::{
    HORIZON, Job, Lane, Part, Reason, Span, UpperTime,
    state::{Channel, Fence, Op},
    stream::{Message, MessageId, SHORT_DEADLINE_MAX},
};

/// A safety message waits for its predecessors until this share of its deadline has gone, in percent.
const WAIT_SHARE: i64 = 40;
const WAIT_MAX: Span = Span::millis(50);

impl Leading<'_> {
    pub(super) fn on_safety_admitted(&mut self, number: u64) {
        let Some((slot, queue, give_up)) = self.behind(number) else { return };
        self.occupancy(slot).stops.push(number);
        if self.leader.owed.holds(slot) {
            // Its sender's resume may be waiting for an alarm.
            self.unpark(slot);
        }
        let last = self.leader.agenda.backwards(queue).next().map(|(number, _)| number);
        if last.is_some() {
            self.leader.agenda.lend(self.now.upper, last, give_up);
            self.leader.eager = true;
        } else if self.occupancy(slot).job[Part::Body as usize].is_some() {
            // Any turn of this actor that begins from now on would be undone, with its earlier ones.
            self.cut_short(Job::BRIEF);
        }
    }

    pub(super) fn on_safety_decided(&mut self, slot: u32, number: u64) {
        self.seal_by(self.host.net.step.at_once(Lane::Safety));
        self.occupancy(slot).stops.retain(|&stop| stop != number);
        self.unpark(slot);
    }

    /// True once the safety message may run. Otherwise an alarm is set for the end of its patience.
    pub(super) fn make_way_for(&mut self, number: u64) -> bool {
        let Some((slot, queue, give_up)) = self.behind(number) else { return true };
        let ahead = || self.leader.agenda.backwards(queue).filter(|(earlier, _)| *earlier < number);
        if ahead().next().is_none() {
            return true;
        }
        let is_free = |item: &Item| {
            (item.held_by.is_none() || item.stage != Stage::Blocked)
                && item.message().is_some_and(|(_, inbound)| {
                    inbound.message.opens() <= self.now.lower && inbound.message.group.is_none()
                })
        };
        let work = ahead().fold(
            (self.leader.agenda.busy_until(slot) - self.now.upper).max(Span::ZERO),
            |sum, (_, item)| sum + item.cost,
        );
        let undecided = self.leader.actors.get(&slot).is_some_and(|actor| actor.provisional.is_some());
        if !undecided && self.now.upper + work < give_up && ahead().all(|(_, item)| is_free(item)) {
            self.leader.agenda.set_alarm(number, self.leader.timeline.when_upper(give_up), true);
            return false;
        }
        let passed = |(earlier, item): (u64, &Item)| {
            item.message().map(|(id, inbound)| (earlier, item.is_waiting(), id, inbound.clone()))
        };
        for (earlier, waiting, id, inbound) in ahead().filter_map(passed).collect::<Vec<_>>() {
            if waiting {
                self.miss(earlier, Reason::Superseded);
            } else {
                // A turn that has begun may count, but if it is undone it must not run again.
                self.make_room(128);
                self.fence(id, &inbound.message);
            }
        }
        true
    }

    /// Keeps message `id`, and those before it between the same sender and target, from starting.
    pub(super) fn fence(&mut self, id: MessageId, between: &Message) {
        if !self.is_fenced(id, between) {
            let life = if id.stream.track.is_long() { HORIZON } else { SHORT_DEADLINE_MAX };
            let fence = Fence { below: id.seq.saturating_add(1), keep: self.now.lower + life };
            self.log(Op::Fence { channel: channel(id, between), fence: Some(fence) });
        }
    }

    pub(super) fn is_fenced(&self, id: MessageId, message: &Message) -> bool {
        self.state.fences.get(&channel(id, message)).is_some_and(|fence| id.seq < fence.below)
    }

    /// A safety message's actor, the queue of ordinary messages that it is behind, and until when it waits.
    fn behind(&self, number: u64) -> Option<(u32, Queue, UpperTime)> {
        let (id, inbound) = self.leader.agenda.get(number)?.message()?;
        let Message { sender, target: slot, sent, deadline, .. } = inbound.message;
        let patience = (deadline * WAIT_SHARE / 100).min(WAIT_MAX);
        Some((
            slot,
            Queue::Channel { party: id.stream.party, sender, slot, part: Part::Body },
            sent.upper + patience,
        ))
    }
}

fn channel(id: MessageId, message: &Message) -> Channel {
    Channel { stream: id.stream, sender: message.sender, target: message.target }
}
