//! Turns a message or a timer into a claim on the workers' time, and keeps dispatch to what was planned.
//!
//! [`super::reserves`] has the test itself, and why it holds.

use super::{
    Leading,
    admission::VERDICT_WAIT,
    agenda::{Item, Queue},
    lines::Awaited,
    reserves::{Booked, Claim, padded, timer_due},
    rigid::Stretch,
    workers::LONG_TURN,
};
use crate::{
    Part, Priority, Reason, Span, UpperTime,
    net::Step,
    stream::{Message, MessageId},
    time::parting,
};

/// From admission to the start of a turn, with nothing in the way.
const START_UP: Span = Span::micros(300);
/// A batch this brief goes on even if a held message is about to need its worker.
const BATCH_MIN: Span = Span::micros(500);
/// From an exact alarm to the start of a turn, behind the longest batch that may have begun before it.
pub(super) const WAKE_UP: Span = Span(BATCH_MIN.0 + LONG_TURN.0);
/// A channel is modest if it has no more than this many messages waiting, and an eighth of the shard's.
const MODEST_MESSAGES_MAX: usize = 16;
/// A long turn does not pass more rigid bookings than this, whatever they are.
const PASSED_MAX: usize = 256;

/// Of an item that is held or long, or waits behind one that is.
#[derive(Clone, Copy, Debug)]
pub(super) struct Rigidity {
    opens: UpperTime,
    /// If it must be woken then and was promised its turn, the rhythm of the alarm.
    alarm: Option<Step>,
    /// It, or one before it in its queue, is long.
    is_long: bool,
    pub workers: i64,
}

impl Rigidity {
    /// By when it is sure to have been woken and to have found a worker between batches, if it must start by then.
    fn surely_starts(&self, latest: UpperTime) -> UpperTime {
        let Some(step) = self.alarm else { return self.opens };
        let is_lazy = !step.strained && step.is_lazy(latest - self.opens);
        self.opens + WAKE_UP + if is_lazy { step.tick } else { Span::ZERO }
    }

    /// A successor that was promised nothing may have lent a deadline that leaves no time for that.
    pub(super) fn stretch(&self, due: UpperTime, cost: Span, workers: i64) -> Stretch {
        let latest = due - padded(cost);
        Stretch::of(self.surely_starts(latest).min(latest), due, padded(cost), workers)
    }
}

impl Leading<'_> {
    /// Whether there is time and memory for a message, beside all that has been accepted.
    pub(super) fn reserve(
        &mut self,
        id: MessageId,
        message: &Message,
        priority: Priority,
    ) -> Result<Priority, Reason> {
        let part = if priority == Priority::Safety { Part::Latch } else { Part::Body };
        let (slot, now, expires) = (message.target, self.now, message.expires());
        let cost = self.plan(slot, message.kind).1;
        let clears = |earlier: &Message| {
            self.opens(earlier)
                + if earlier.group.is_some() { self.host.net.step.tick + VERDICT_WAIT } else { Span::ZERO }
        };
        // Its predecessors run first, so they must be released, and fit, within its deadline too.
        let queue = Queue::Channel { party: id.stream.party, sender: message.sender, slot, part };
        let (mut start, mut ahead, mut rigid_ahead, mut last) =
            (self.opens(message), Span::ZERO, Span::ZERO, None);
        for (_, item) in self.leader.agenda.backwards(queue) {
            last.get_or_insert(item);
            if item.due <= expires || now.upper + ahead > expires {
                break;
            }
            start = item.message().map_or(start, |(_, inbound)| start.max(clears(&inbound.message)));
            ahead += item.cost;
            rigid_ahead += item.rigidity.as_ref().map_or(Span::ZERO, |_| item.cost);
        }
        let rigidity = self.rigidity_behind(last, message, part, cost);
        // One that is promised nothing needs no allowance for a late start.
        let woken = rigidity
            .filter(|_| !self.is_close_call(message))
            .map(|it| it.surely_starts(expires - padded(cost)));
        let short_by = woken.map_or(start + START_UP, |woken| woken.max(start + START_UP)) + cost - expires;
        if short_by > Span::ZERO {
            return Err(self.too_narrow(message, short_by));
        }
        let (agenda, workers) = (&self.leader.agenda, self.workers(part) as i64);
        let claim = Claim {
            slot,
            priority,
            free: now.upper + self.in_the_way(slot, part, cost) + START_UP,
            expires,
            window: message.deadline - message.release,
            cost,
            ahead,
            rigid: rigidity.map(|_| (woken.map_or(start, |woken| woken.max(start)), rigid_ahead)),
            is_modest: last.is_none()
                || agenda.length(queue) <= (agenda.messages as usize / 8).min(MODEST_MESSAGES_MAX),
        };
        let (demand, own) = (&agenda.demand[part as usize], agenda.plan_of(slot).filter(|_| workers > 1));
        let booked = Booked { demand, own, rigid: &agenda.rigid, tempo: &self.leader.tempo, workers };
        let fits = priority <= self.host.net.strain.affordable()
            && self.host.room.admits(self.leader.shard, priority)
            && !self.is_lost_on(priority, message.bytes())
            && self.has_memory_for(id.stream.party, message, priority)
            && self.leader.reserves.admits(now.upper, &claim, &booked);
        if fits {
            Ok(priority)
        } else {
            Err(Reason::Overloaded { retry_after: self.host.net.cluster.settings.retry_after() })
        }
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

    /// For a message's item that is about to join the agenda.
    #[inline]
    pub(super) fn rigidity(&self, item: &Item) -> Option<Box<Rigidity>> {
        let (agenda, (_, inbound)) = (&self.leader.agenda, item.message()?);
        if agenda.rigid.is_empty() && item.cost <= LONG_TURN && inbound.message.opens() <= self.now.lower {
            return None;
        }
        let last = agenda.backwards(item.queue()?).next();
        let rigidity =
            self.rigidity_behind(last.map(|(_, last)| last), &inbound.message, item.part, item.cost)?;
        Some(Box::new(Rigidity { alarm: rigidity.alarm.filter(|_| !inbound.waitlisted), ..rigidity }))
    }

    #[inline(always)]
    fn rigidity_behind(
        &self,
        last: Option<&Item>,
        message: &Message,
        part: Part,
        cost: Span,
    ) -> Option<Rigidity> {
        let inherited = last.and_then(|last| last.rigidity.as_deref().filter(|_| last.is_waiting()));
        let inherited = inherited.filter(|it| it.is_long || it.opens > self.now.upper);
        let (is_held, is_long) = (message.opens() > self.now.lower, cost > LONG_TURN);
        if !is_held && !is_long && inherited.is_none() || part == Part::Latch {
            return None;
        }
        let opens = inherited.map_or(UpperTime::LONG_AGO, |it| it.opens).max(self.opens(message));
        Some(Rigidity {
            opens,
            alarm: (opens > self.now.upper).then_some(self.host.net.step),
            is_long: is_long || inherited.is_some_and(|it| it.is_long),
            workers: self.workers(part) as i64,
        })
    }

    /// For a timer's item that is about to join the agenda, and rings then.
    pub(super) fn book_timer(&self, item: &mut Item, rings: UpperTime) {
        if item.part == Part::Latch {
            return;
        }
        let (agenda, workers) = (&self.leader.agenda, self.workers(Part::Body));
        let (demand, tempo) = (&agenda.demand[Part::Body as usize], &self.leader.tempo);
        let booked = Booked {
            demand,
            own: agenda.plan_of(item.slot),
            rigid: &agenda.rigid,
            tempo,
            workers: workers as i64,
        };
        item.due = timer_due(self.now.upper, item.due, item.cost, &booked);
        if item.cost > LONG_TURN {
            item.due =
                agenda.rigid.first_gap(self.now.upper, rings, item.due, padded(item.cost), workers as i64);
            item.rigidity = Some(Box::new(Rigidity {
                opens: rings,
                alarm: None,
                is_long: true,
                workers: workers as i64,
            }));
        }
    }

    /// Whether one more turn in a batch of this cost could keep a rigid booking from its worker for too long, or
    /// would be too late here when another worker may have time for it.
    #[inline]
    pub(super) fn must_make_way(&self, cost: Span) -> bool {
        let (agenda, ends) = (&self.leader.agenda, self.now.upper + cost + LONG_TURN);
        cost >= BATCH_MIN
            && (ends > agenda.rigid.all().latest_start
                || self.workers(Part::Body) > 1
                    && agenda.first_due(Part::Body).is_some_and(|due| ends + LONG_TURN > due))
    }

    /// Leaves a long turn waiting if it would make a rigid booking late that is due sooner, and needs its actor or
    /// its worker. That one may be stuck, so the wait ends when the long turn must start for its own sake or a later one's.
    pub(super) fn yields_to_rigid(&mut self, number: u64) -> bool {
        let agenda = &self.leader.agenda;
        let Some(item) = agenda.get(number) else { return false };
        let plans = || std::iter::once(&agenda.rigid).chain(agenda.plan_of(item.slot).map(|own| &own.rigid));
        let (key, mut passed) = ((item.due, number), 0);
        let must_start =
            plans().map(|it| it.latest_start_from(key)).fold(item.due - padded(item.cost), UpperTime::min);
        let mut is_in_the_way = |other| {
            passed += 1;
            let clashes = |other: &Item| {
                let is_promised =
                    other.held_by.is_none() && other.message().is_none_or(|(_, it)| !it.waitlisted);
                is_promised && (other.slot == item.slot || other.cost > LONG_TURN)
            };
            passed > PASSED_MAX || agenda.get(other).is_some_and(clashes)
        };
        let ends = self.now.upper + START_UP + item.cost;
        let yields =
            self.now.upper < must_start && plans().any(|it| it.would_delay(key, ends, &mut is_in_the_way));
        if yields {
            self.leader.agenda.set_alarm(number, self.leader.timeline.when_upper(must_start), true);
            self.leader.agenda.wait_in_line(Awaited::Rigid, number);
        }
        yields
    }
}
