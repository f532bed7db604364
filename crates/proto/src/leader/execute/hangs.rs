//! Keeps handlers that hang from taking ever more threads, without giving up on their actors.
//!
//! A paused actor takes no message that must run during the pause. Those that it has taken already still run, unless
//! their sender's last one of that kind hung.

use super::Executor;
use crate::{
    Address, Instant, Kind, Part, Span, UpperTime,
    leader::{
        context::{Context, View},
        schedule::{Item, Schedule},
    },
    observe::Trouble,
};

/// From this many threads stuck in one part of an actor on, each further one pauses it.
pub(super) const HUNG_MAX: usize = 3;
/// With this many, a pause holds up even the messages that were accepted before it.
const HUNG_IN_PAUSE_MAX: usize = 2 * HUNG_MAX;
/// By [`Part`]. It doubles each time, so even a sender that never gives up costs few threads.
const FIRST_PAUSE: [Span; 2] = [Span::secs(1), Span::millis(250)];
const DOUBLINGS_MAX: usize = 12;

const HANDLER_HUNG: Trouble = Trouble::event(
    "handler_hung",
    "a handler does not return, so turns wait; `tidegate explain` names it, and a restart of this node frees its threads",
);

/// A job of one turn that was written off, and has not returned.
#[derive(Clone, Copy, Debug)]
pub(super) struct Hung {
    pub job: u64,
    pub part: Part,
    pub kind: Option<Kind>,
    pub from: Option<Address>,
}

#[derive(Debug, Default)]
pub(super) struct Hangs {
    paused: Vec<(u32, Part)>,
    /// Items for which the node has no thread, and how many had come back by then.
    threadless: Vec<u64>,
    returns: u64,
    report_at: Instant,
}

impl Executor {
    /// A job of one turn has been written off.
    pub(super) fn note_hang(&mut self, now: Instant, slot: u32, hung: Hung) {
        let (actor, part) = (self.occupancy(slot), hung.part);
        actor.hung.push(hung);
        if let Some(more) = actor.hung_in(part).checked_sub(HUNG_MAX) {
            let until = now + FIRST_PAUSE[part as usize] * (1 << more.min(DOUBLINGS_MAX));
            if actor.paused_until[part as usize].replace(until).is_none() {
                self.hangs.paused.push((slot, part));
            }
            self.hangs.report_at = now;
        }
    }

    /// Until when this actor's ordinary turns are paused.
    #[inline]
    pub(in crate::leader) fn paused_until(&self, slot: u32) -> Option<Instant> {
        self.hangs.paused.first()?;
        self.actors.get(&slot)?.paused_until[Part::Body as usize]
    }

    /// Whether an item of a paused actor runs all the same.
    #[cold]
    pub(in crate::leader) fn passes_pause(&self, view: View, item: &Item) -> bool {
        let (Some(actor), Some((id, inbound))) = (self.actors.get(&item.slot), item.message()) else {
            return false;
        };
        let own = (Some(inbound.message.kind), Some(id.stream.party.address(inbound.message.sender)));
        self.paused_until(item.slot).is_some_and(|until| falls_in_pause(view, until, item.due, item.cost))
            && actor.hung_in(Part::Body) < HUNG_IN_PAUSE_MAX
            && actor.hung.iter().all(|hung| (hung.kind, hung.from) != own)
    }

    pub(super) fn await_thread(&mut self, number: u64) {
        self.hangs.threadless.push(number);
    }

    /// Call it on each tick.
    pub(in crate::leader) fn tend_hangs(&mut self, cx: &mut Context, schedule: &mut Schedule) {
        let (now, returns, shard) = (cx.host.net.now(), cx.host.blocked.returns(), cx.shard.0);
        for (slot, part) in std::mem::take(&mut self.hangs.paused) {
            let actor = self.occupancy(slot);
            let is_stuck = actor.hung_in(part) >= HUNG_MAX;
            if actor.paused_until[part as usize].take_if(|until| *until <= now || !is_stuck).is_some() {
                self.unpark(cx, schedule, slot);
            } else if actor.paused_until[part as usize].is_some() {
                self.hangs.paused.push((slot, part));
            }
        }
        let hangs = &mut self.hangs;
        if hangs.report_at <= now {
            hangs.report_at = now + Span::secs(1);
            hangs.threadless.retain(|&number| schedule.get(number).is_some());
            if let Some((slot, _)) = hangs.paused.last() {
                cx.host.report_trouble(HANDLER_HUNG, format_args!("actor {shard}.{slot} is paused"));
            } else if !hangs.threadless.is_empty() {
                cx.host
                    .report_trouble(HANDLER_HUNG, format_args!("turns of shard {shard} wait for a thread"));
            }
        }
        if std::mem::replace(&mut hangs.returns, returns) != returns && !hangs.threadless.is_empty() {
            hangs.threadless.drain(..).for_each(|number| schedule.wake(number));
            cx.urgency.hurry();
        }
    }
}

/// Whether a turn of this cost that is `due` then cannot wait for a pause that lasts `until` then.
pub(in crate::leader) fn falls_in_pause(view: View, until: Instant, due: UpperTime, cost: Span) -> bool {
    due <= view.timeline.at(until + view.host.net.step.tick).upper + cost
}
