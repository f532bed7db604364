//! Keeps handlers that hang from taking ever more threads, without giving up on their actors.

use super::Executor;
use crate::{
    Instant, Kind, Part, Span,
    leader::{context::Context, schedule::Schedule},
    observe::Trouble,
};

/// From this many threads stuck in one part of an actor on, each further one pauses it.
pub(super) const HUNG_MAX: usize = 3;
/// By [`Part`]. It doubles each time, so even a sender that never gives up costs few threads.
const FIRST_PAUSE: [Span; 2] = [Span::secs(1), Span::millis(250)];
const DOUBLINGS_MAX: usize = 12;

const HANDLER_HUNG: Trouble = Trouble::event(
    "handler_hung",
    "a handler does not return, so turns wait; `tidegate explain` names it, and a restart of this node frees its threads",
);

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
    pub(super) fn note_hang(
        &mut self,
        now: Instant,
        (slot, part): (u32, Part),
        job: u64,
        kind: Option<Kind>,
    ) {
        let actor = self.occupancy(slot);
        actor.hung.push((job, part, kind));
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
