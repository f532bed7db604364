//! What holds each actor, and what waits for it.

use smallvec::SmallVec;

use super::{Draft, Executor, hangs::Hung};
use crate::{
    Instant, Kind, Live, Part,
    leader::{
        context::Context,
        schedule::{Awaited, Schedule},
    },
};

/// What the leader knows of one actor beyond its state. Arrays of two are by [`Part`].
#[derive(Default)]
pub(super) struct Occupancy {
    /// The job that has it.
    pub job: [Option<u64>; 2],
    /// Its actor in the batch that is being filled, if that has it.
    pub batch_actor: usize,
    /// Its deserialized state, and the version that this stands for.
    pub live: [Option<(u64, Box<dyn Live>)>; 2],
    /// Items to wake when anything about it changes.
    pub parked: Vec<u64>,
    /// Its safety messages. A new leader takes them on party by party, so they are in no order.
    pub stops: Vec<u64>,
    /// When a safety turn was first dispatched beside the ordinary job that has it.
    pub stopped_at: Option<Instant>,

    /// The member for whose verdict it waits.
    pub provisional: Option<u64>,
    /// If other turns may go ahead of that member's, the era in which it first ran.
    pub redoable_in: Option<u64>,
    /// The same two of a wide group's member, while the turn of `provisional` has gone ahead of it.
    pub passed: Option<(u64, Option<u64>)>,
    /// A narrow group's member that has been told to go, and may go ahead.
    pub passer: Option<u64>,
    /// This many more turns run one to a job, to find one that hangs.
    pub suspect_turns: [u32; 2],
    /// For this many more turns, a job saves it before each, since one has failed.
    pub wary_turns: u32,
    /// Its reports each need a turn that can fail alone.
    pub fails_reports: bool,
    /// The kinds of its timers and alarms, and with none its reports, whose last turn returned in this term.
    pub proven: SmallVec<[Option<Kind>; 2]>,
    /// Its jobs that were written off and have not returned.
    pub hung: Vec<Hung>,
    /// While too many are.
    pub paused_until: [Option<Instant>; 2],
}

impl Occupancy {
    pub(super) fn hung_in(&self, part: Part) -> usize {
        self.hung.iter().filter(|hung| hung.part == part).count()
    }

    pub(super) fn is_stuck(&self) -> bool {
        self.paused_until[Part::Body as usize].is_some()
    }

    /// Whether no job or group has it, and none of its turns is under suspicion.
    #[inline]
    pub(super) fn is_at_rest(&self) -> bool {
        self.job == [None; 2]
            && self.provisional.is_none()
            && !self.is_stuck()
            && self.suspect_turns[Part::Body as usize] == 0
    }

    /// A safety handler that hangs pauses only its own kind, so that stops get through.
    pub(super) fn is_stuck_for_safety(&self, kind: Option<Kind>) -> bool {
        self.paused_until[Part::Latch as usize].is_some()
            && self.hung.iter().any(|hung| (hung.part, hung.kind) == (Part::Latch, kind))
    }
}

/// Why an item cannot have its actor.
pub(in crate::leader) struct Obstacles {
    /// Another job has that part of it.
    pub is_taken: bool,
    /// A provisional turn has it.
    pub is_held: bool,
    /// Too many threads are stuck in it.
    pub is_stuck: bool,
    /// A safety turn is out.
    pub is_stopping: bool,
    /// Its oldest safety message.
    pub first_stop: Option<u64>,
}

impl Executor {
    pub(super) fn occupancy(&mut self, slot: u32) -> &mut Occupancy {
        self.actors.get_or_insert_with(slot, Occupancy::default)
    }

    #[inline]
    pub(in crate::leader) fn obstacles(&mut self, slot: u32, part: Part, draft: &Draft) -> Obstacles {
        let actor = self.occupancy(slot);
        Obstacles {
            is_taken: actor.job[part as usize].is_some_and(|other| other != draft.job()),
            is_held: part == Part::Body && actor.provisional.is_some(),
            is_stuck: part == Part::Body && actor.is_stuck(),
            is_stopping: actor.job[Part::Latch as usize].is_some(),
            first_stop: actor.stops.iter().min().copied(),
        }
    }

    fn has(&self, slot: u32, test: impl FnOnce(&Occupancy) -> bool) -> bool {
        self.actors.get(&slot).is_some_and(test)
    }

    pub(in crate::leader) fn is_in_job(&self, slot: u32, part: Part) -> bool {
        self.has(slot, |actor| actor.job[part as usize].is_some())
    }

    /// Whether its next ordinary turn will find its state deserialized.
    pub(in crate::leader) fn is_loaded(&self, slot: u32) -> bool {
        self.has(slot, |actor| actor.live[Part::Body as usize].is_some()) || self.is_in_job(slot, Part::Body)
    }

    /// Whether an ordinary turn of it has begun, and may yet count.
    pub(in crate::leader) fn has_open_turn(&self, slot: u32) -> bool {
        self.has(slot, |actor| actor.job[Part::Body as usize].is_some() || actor.provisional.is_some())
    }

    /// The items of its ordinary job, which may be other actors' too, and of its provisional turn.
    pub(in crate::leader) fn open_items(&self, slot: u32) -> impl Iterator<Item = u64> {
        self.actors.get(&slot).into_iter().flat_map(|actor| {
            let job = self.jobs.iter().filter(|job| Some(job.number) == actor.job[Part::Body as usize]);
            job.flat_map(|job| job.items.iter().copied())
                .chain(actor.provisional)
                .chain(actor.passed.map(|it| it.0))
        })
    }

    /// Whether a job or a group has it.
    pub(in crate::leader) fn is_busy(&self, slot: u32) -> bool {
        self.has(slot, |actor| actor.job.iter().any(Option::is_some) || actor.provisional.is_some())
    }

    /// Whether its ordinary turns wait for more than a worker.
    pub(in crate::leader) fn is_held(&self, slot: u32) -> bool {
        self.has(slot, |actor| actor.provisional.is_some() || actor.is_stuck())
    }

    pub(in crate::leader) fn has_stops(&self, slot: u32) -> bool {
        self.has(slot, |actor| !actor.stops.is_empty())
    }

    pub(in crate::leader) fn add_stop(&mut self, slot: u32, number: u64) {
        self.occupancy(slot).stops.push(number);
    }

    pub(in crate::leader) fn remove_stop(&mut self, slot: u32, number: u64) {
        self.occupancy(slot).stops.retain(|&stop| stop != number);
    }

    /// The member whose provisional turn holds it, and the era in which others may go ahead of that.
    pub(in crate::leader) fn holder(&self, slot: u32) -> Option<(u64, Option<u64>)> {
        self.actors.get(&slot).and_then(|actor| Some((actor.provisional?, actor.redoable_in)))
    }

    /// The same, but of the wide group's member if a narrow group's has gone ahead of that.
    pub(in crate::leader) fn lowest_holder(&self, slot: u32) -> Option<(u64, Option<u64>)> {
        self.actors.get(&slot)?.passed.or_else(|| self.holder(slot))
    }

    /// A new leader can learn of an actor's two provisional turns in either order.
    pub(in crate::leader) fn add_holder(
        &mut self,
        slot: u32,
        member: u64,
        is_wide: bool,
        redoable_in: Option<u64>,
    ) {
        let (other, new) = (self.holder(slot), (member, redoable_in));
        let (top, passed) = match other {
            Some(other) if is_wide => (other, Some(new)),
            other => (new, other),
        };
        let actor = self.occupancy(slot);
        assert!(actor.passed.is_none(), "an actor has three provisional turns");
        (actor.provisional, actor.redoable_in, actor.passed) = (Some(top.0), top.1, passed);
    }

    pub(in crate::leader) fn remove_holder(&mut self, slot: u32, member: u64) {
        let actor = self.occupancy(slot);
        let passed = actor.passed.take();
        if actor.provisional == Some(member) {
            (actor.provisional, actor.redoable_in) = (passed.map(|it| it.0), passed.and_then(|it| it.1));
        }
    }

    /// Lets other turns go ahead of this member's in a later era, unless they could not in the earlier one.
    pub(in crate::leader) fn renew_holder(&mut self, slot: u32, member: u64, era: u64) {
        let actor = self.occupancy(slot);
        let redoable_in = match &mut actor.passed {
            Some((passed, redoable_in)) if *passed == member => redoable_in,
            _ if actor.provisional == Some(member) => &mut actor.redoable_in,
            _ => return,
        };
        *redoable_in = redoable_in.map(|old| old.max(era));
    }

    pub(in crate::leader) fn let_member_pass(&mut self, slot: u32, member: u64) {
        self.occupancy(slot).passer = Some(member);
    }

    /// The item is woken when anything about the actor changes.
    pub(in crate::leader) fn park(&mut self, slot: u32, number: u64) {
        self.occupancy(slot).parked.push(number);
    }

    pub(in crate::leader) fn parked(&self, slot: u32) -> impl Iterator<Item = u64> {
        self.actors.get(&slot).into_iter().flat_map(|actor| &actor.parked).copied()
    }

    /// Its last turn will not be logged after all.
    pub(in crate::leader) fn drop_live(&mut self, slot: u32) {
        self.occupancy(slot).live[Part::Body as usize] = None;
    }

    pub(in crate::leader) fn forget_actor(&mut self, slot: u32) {
        self.actors.remove(&slot);
    }

    pub(in crate::leader) fn forget_ended(&mut self, schedule: &Schedule) {
        self.actors
            .values_mut()
            .for_each(|actor| actor.parked.retain(|&number| schedule.get(number).is_some()));
    }
}

impl Executor {
    /// No job has this part of the actor any more.
    pub(in crate::leader) fn vacate(
        &mut self,
        cx: &mut Context,
        schedule: &mut Schedule,
        slot: u32,
        part: Part,
    ) {
        let actor = self.occupancy(slot);
        actor.job[part as usize] = None;
        if !actor.parked.is_empty() {
            self.unpark(cx, schedule, slot);
        }
        if part == Part::Body {
            cx.urgency.hurry_if(schedule.open_line(Awaited::Actor(slot)));
        }
    }

    pub(in crate::leader) fn unpark(&mut self, cx: &mut Context, schedule: &mut Schedule, slot: u32) {
        for number in std::mem::take(&mut self.occupancy(slot).parked) {
            schedule.wake(number);
            cx.urgency.hurry();
        }
    }
}
