//! Runs [packed](crate::wire::Packed) messages where they lie in their frames.
//!
//! A turn that only changes its actor leaves no record. One that has effects gets the record of any other turn.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
};

use super::{Batch, Cause, NO_TURN, PlannedTurn, SCRATCH_BYTES, TurnEnd, guarded};
use crate::{
    Blob, Clock, Input, Instant, Kind, Moment, Part, Span, Turn, UpperTime,
    cache::{fetch, fetch_pointees},
    state::Op,
    stream::{Inbound, MESSAGE_OVERHEAD, Message, MessageId, Status, StreamKey},
    timer_lists::list_timers,
};

/// A run's turns are numbered from here, above all arrivals and below plain messages.
const NUMBERS: Range<u64> = 1 << 61..1 << 62;
/// A turn that ends late would undo the whole run, so none starts with less time left than this.
pub(crate) const MARGIN: Span = Span::micros(200);
const TURNS_AHEAD: usize = 4;
const SAVES_AHEAD: usize = 2;

/// The place of a turn in its run, if it is in one.
#[inline]
pub(crate) fn place_of(number: u64) -> Option<usize> {
    NUMBERS.contains(&number).then(|| (number - NUMBERS.start) as usize)
}

/// The turns of a run, in order. Its leader keeps a share of it.
#[derive(Debug, Default)]
pub(crate) struct RunPlan {
    pub frames: Vec<RunFrame>,
    pub turns: Vec<RunTurn>,
}

#[derive(Debug)]
pub(crate) struct RunFrame {
    /// Of its first record.
    pub first: MessageId,
    pub bytes: Blob,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct RunTurn {
    /// On the shard's timeline.
    pub sent: Moment,
    pub deadline: Span,
    pub sender: u32,
    pub kind: Kind,
    /// Where its payload ends in its frame, and how long that is.
    pub end: u32,
    pub length: u16,
    pub frame: u16,
    /// Among its frame's records.
    pub place: u16,
    pub batch_actor: u16,
    /// Its place in [`Run::took`].
    pub handler: u16,
}

pub(crate) struct Run {
    pub plan: Arc<RunPlan>,
    /// What it may log, and what each actor that runs is expected to add to that.
    pub bytes_max: usize,
    pub actor_bytes: usize,
    /// How many of its first turns have run well.
    pub ran: usize,
    /// The next one did not, and may have left its actor half changed.
    pub has_failed: bool,
    pub began: Instant,
    pub ended: Instant,
    /// When all its actors had been saved.
    pub saved: Instant,
    /// By handler, its turns' time and number.
    pub took: Vec<(Span, u32)>,
}

impl RunTurn {
    #[inline]
    pub(crate) fn expires(&self) -> UpperTime {
        self.sent.upper + self.deadline
    }
}

impl RunPlan {
    #[inline]
    pub(crate) fn stream_of(&self, turn: &RunTurn) -> StreamKey {
        self.frames[usize::from(turn.frame)].first.stream
    }

    pub(crate) fn id_of(&self, turn: &RunTurn) -> MessageId {
        let first = self.frames[usize::from(turn.frame)].first;
        MessageId { seq: first.seq + u64::from(turn.place), ..first }
    }

    #[inline]
    fn payload_of(&self, turn: &RunTurn) -> &[u8] {
        let end = turn.end as usize;
        &self.frames[usize::from(turn.frame)].bytes[end - usize::from(turn.length)..end]
    }
}

impl Batch {
    /// Ends before the first turn that cannot run now, or after the first that fails.
    pub(super) fn run_packed(&mut self, run: &mut Run, clock: &dyn Clock, note: impl Fn(u64)) {
        let (plan, mut now, mut bytes) = (&*run.plan, clock.now(), 0);
        // They all share one outcome.
        let (cut_off, mut moment) = (now + Status::SHARED_WITHIN, self.timeline.at(now));
        (run.began, run.ended) = (now, now);
        for (at, planned) in plan.turns.iter().enumerate() {
            if let Some(ahead) = plan.turns.get(at + TURNS_AHEAD) {
                self.actors[usize::from(ahead.batch_actor)].live.as_deref().into_iter().for_each(fetch);
            }
            let Self { program, timeline, actors, effects, slot_allocator, cancelled, .. } = self;
            let (actor, first_effect) = (&mut actors[usize::from(planned.batch_actor)], effects.len());
            if now > cut_off || bytes > run.bytes_max || actor.closed || cancelled.load(Ordering::Relaxed) {
                break;
            }
            note(NUMBERS.start + at as u64);
            if actor.live.is_none() {
                actor.live =
                    guarded(|| program.load(actor.actor, actor.actor_type, Part::Body, &actor.saved)).ok();
                now = clock.now();
                moment = timeline.at(now);
            }
            let Some(live) = &mut actor.live else {
                run.has_failed = true;
                break;
            };
            if moment.upper + MARGIN >= planned.expires() {
                break;
            }
            let from = plan.stream_of(planned).party.address(planned.sender);
            let input = Input::Message { from, kind: planned.kind, payload: plan.payload_of(planned) };
            let mut turn = Turn {
                actor: actor.actor,
                now: moment,
                limit: UpperTime::NEVER,
                is_replay: false,
                started: now,
                latch: &actor.latch,
                clock,
                next_ticket: &mut actor.tickets,
                slot_allocator,
                effects,
            };
            let has_returned = guarded(|| live.run(input, &mut turn)).is_ok();
            // One reading ends this turn and begins the next.
            let started = std::mem::replace(&mut now, clock.now());
            moment = timeline.at(now);
            bytes += if std::mem::replace(&mut actor.ran, true) { 0 } else { run.actor_bytes };
            let took = &mut run.took[usize::from(planned.handler)];
            *took = (took.0 + (now - started), took.1 + 1);
            actor.spoiled = !has_returned
                || moment.upper > planned.expires()
                || super::large_turns::check_size(&effects[first_effect..]).is_err();
            if !actor.spoiled && effects.len() > first_effect {
                bytes += self.record_turn((plan, at), (started, first_effect), clock, &mut now, &note);
                moment = self.timeline.at(now);
            }
            let actor = &self.actors[usize::from(planned.batch_actor)];
            if actor.spoiled {
                run.has_failed = true;
                break;
            }
            (run.ran, run.ended) = (at + 1, now);
            if actor.sends_stop {
                break;
            }
        }
        note(NO_TURN);
        let mut scratch = Vec::with_capacity(SCRATCH_BYTES);
        for at in 0..self.actors.len() {
            if let Some(ahead) = self.actors.get(at + SAVES_AHEAD).filter(|it| it.ran) {
                fetch(&*ahead.saved);
                // A turn touches little of its actor, and a save all.
                ahead.live.as_deref().into_iter().for_each(fetch_pointees);
            }
            self.actors[at].spoiled |= run.has_failed && self.actors[at].ran;
            // An actor that cannot be saved does not count.
            _ = self.actors[at].save(Part::Body, &mut scratch);
        }
        run.saved = clock.now();
    }

    /// For the turn that has just ended, whose effects are the last. Gives about what those will log.
    #[inline(never)]
    fn record_turn(
        &mut self,
        (plan, at): (&RunPlan, usize),
        (started, first_effect): (Instant, usize),
        clock: &dyn Clock,
        now: &mut Instant,
        note: impl Fn(u64),
    ) -> usize {
        let planned @ &RunTurn { sent, deadline, sender, kind, .. } = &plan.turns[at];
        let (batch_actor, stream) = (usize::from(planned.batch_actor), plan.stream_of(planned));
        let actor = &mut self.actors[batch_actor];
        actor.closed |= list_timers(&mut self.effects, first_effect, &*self.program, actor.actor_type);
        actor.note_effects(&self.effects[first_effect..]);
        let (target, payload) = (actor.actor.slot, plan.payload_of(planned).into());
        let message = Message { sender, target, kind, payload, sent, deadline, ..Message::tombstone() };
        let arrival = (self.timeline.at(started).lower, false);
        let inbound = Arc::new(Inbound::new((stream.party, message), stream.track.priority(), true, arrival));
        self.turns.push(PlannedTurn {
            item: NUMBERS.start + at as u64,
            batch_actor,
            cause: Cause::Message { from: stream.party.address(sender), inbound },
            until: planned.expires(),
            limit: UpperTime::NEVER,
            end: TurnEnd::Ran { started, ended: *now, effects: first_effect..self.effects.len() },
            shedding: Span::ZERO,
        });
        if self.send_budget.is_some() {
            note(NO_TURN);
            self.shed_sends(self.turns.len() - 1, clock, now, started + Status::SHARED_WITHIN);
        }
        self.effects[first_effect..].iter().map(|it| it.bytes() + MESSAGE_OVERHEAD + Op::OVERHEAD).sum()
    }
}
