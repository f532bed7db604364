//! Turns a message into a claim on the workers' time, and what the schedule says of that into a reason.

use std::sync::Arc;

use super::{
    Leading,
    admission::VERDICT_WAIT,
    log::UNIT_BYTES_MAX,
    schedule::{Claim, Cost, Item, LogSpeed, Place, Queue, Schedule, Unfit, Work},
};
use crate::{
    Kind, Part, Peer, Pool, Priority, Reason, Span, UpperTime,
    stream::{Inbound, Message, MessageId},
    time::parting,
};

/// What a commit takes beyond its packets' round trip: a sync, and a wake-up for each step.
const COMMIT_TAKES: Span = Span::millis(1);
/// No log is taken to be faster than this.
const KIB_TAKES_MIN: Span = Span::micros(2);

fn part_of(priority: Priority) -> Part {
    if priority == Priority::Safety { Part::Latch } else { Part::Body }
}

impl Leading<'_> {
    pub(super) fn begin_schedule(&mut self) {
        if self.leader.pool == Pool::Planning {
            self.leader.agenda =
                Schedule::new(self.host.net.cluster.settings.planning_workers.max(1) as usize);
        }
        self.tend_schedule();
    }

    pub(super) fn tend_schedule(&mut self) {
        let (net, pool) = (&self.host.net, self.leader.pool);
        self.leader.agenda.fade(self.now.upper, || {
            let round_trip = self.replica.others().filter_map(|node| net.width(Peer::Node(node))).min();
            let commit = round_trip.unwrap_or_default() + COMMIT_TAKES;
            let [streamed, in_pieces] = if pool == Pool::Equipment { [256, 64] } else { [4096, 256] };
            LogSpeed {
                streamed: (commit / streamed).max(KIB_TAKES_MIN),
                in_pieces: commit / in_pieces,
                unit_bytes: UNIT_BYTES_MAX as u32,
            }
        });
    }

    /// The part that handles this kind, if any does, and the cost to plan with.
    pub(super) fn cost_of(&mut self, slot: u32, kind: Kind) -> (Option<Part>, Cost) {
        self.leader.costs.plan(&*self.host.program, self.state.actor_type(slot), kind)
    }

    /// Likewise, with the handler's time alone.
    pub(super) fn plan(&mut self, slot: u32, kind: Kind) -> (Option<Part>, Span) {
        let (part, cost) = self.cost_of(slot, kind);
        (part, cost.time)
    }

    #[inline]
    fn claim_of(&self, id: MessageId, message: &Message, priority: Priority, cost: Cost) -> Claim {
        let (party, sender, slot) = (id.stream.party, message.sender, message.target);
        Claim {
            queue: Queue::Channel { party, sender, slot, part: part_of(priority) },
            priority,
            opens: self.opens(message),
            due: message.expires(),
            window: message.deadline - message.release,
            cost,
            is_promised: priority == Priority::Safety || !self.is_close_call(message),
            // A member is booked behind its sender's earlier ones.
            group_wait: if !self.leader.participant.has_groups(slot)
                || priority == Priority::Safety
                || message.group.is_some()
            {
                Span::ZERO
            } else {
                self.host.net.step.tick + VERDICT_WAIT
            },
        }
    }

    /// Where there is time for a message, if there is also memory and log for it beside all that has been accepted.
    #[inline]
    pub(super) fn reserve(
        &mut self,
        id: MessageId,
        message: &Message,
        priority: Priority,
        cost: Cost,
    ) -> Result<Place, Reason> {
        let has_room = priority <= self.host.net.strain.affordable()
            && self.host.room.admits(self.leader.shard, priority)
            && !self.is_lost_on(priority, message.bytes())
            && self.has_memory_for(id.stream.party, message, priority);
        let claim = self.claim_of(id, message, priority, cost);
        let placed = match has_room {
            true => self.leader.agenda.place(self.now.upper, self.host.net.step, &claim),
            false => Err(Unfit::Overloaded),
        };
        placed.map_err(|unfit| match unfit {
            Unfit::TooShort(short_by) => self.too_narrow(message, short_by),
            Unfit::Hurried => self.too_short(message),
            Unfit::Overloaded => {
                Reason::Overloaded { retry_after: self.host.net.cluster.settings.retry_after() }
            }
        })
    }

    /// For the message that is logged next.
    #[inline]
    pub(super) fn schedule_arrival(
        &mut self,
        id: MessageId,
        inbound: Arc<Inbound>,
        cost: Cost,
        place: Place,
    ) {
        self.insert_message(self.state.next_arrival(), id, inbound, cost, place);
    }

    /// For one that an earlier leader accepted.
    pub(super) fn schedule_message(&mut self, id: MessageId, inbound: Arc<Inbound>, arrival: u64) {
        let cost = self.cost_of(inbound.message.target, inbound.message.kind).1;
        let claim = Claim {
            is_promised: inbound.is_promised(),
            ..self.claim_of(id, &inbound.message, inbound.priority, cost)
        };
        let place = self.leader.agenda.place_anyway(self.now.upper, self.host.net.step, &claim);
        self.insert_message(arrival, id, inbound.clone(), cost, place);
        self.on_scheduled(id, &inbound, arrival);
    }

    #[inline(always)]
    fn insert_message(
        &mut self,
        number: u64,
        id: MessageId,
        inbound: Arc<Inbound>,
        cost: Cost,
        place: Place,
    ) {
        let (slot, part, expires) =
            (inbound.message.target, part_of(inbound.priority), inbound.message.expires());
        let item = Item::new(slot, part, Work::Message { id, inbound }, cost, expires);
        self.leader.agenda.insert(self.now.upper, number, item, place);
    }

    /// The latest that a message's release can come on the clock that judges its deadline.
    #[inline]
    pub(super) fn opens(&self, message: &Message) -> UpperTime {
        match message.opens() - self.now.lower {
            wait if wait > Span::ZERO => self.now.upper + wait + parting(wait, self.host.net.drift_ppm()),
            _ => self.now.upper,
        }
    }

    /// The refusal of a message that would miss by this much on an idle shard.
    fn too_narrow(&self, message: &Message, short_by: Span) -> Reason {
        let drift = parting(message.opens() - self.now.lower, self.host.net.drift_ppm());
        let width = self.now.since(message.sent).width() + drift;
        if short_by <= width && width > (message.deadline - message.release) / 4 {
            return Reason::ClockTooUncertain { width };
        }
        // Rounded up, so that neighbours share one refusal.
        let shortest = self.host.net.step.with_batching(message.deadline + short_by).rounded_up();
        Reason::DeadlineTooShort { shortest }
    }
}
