//! Refuses, in the job, the sends that would expire while their turn is being logged, and fails a turn that is too large.
//!
//! A turn of megabytes is logged in pieces, and until the last of them none of its sends can leave and its actor
//! can hear no report. A send that cannot outlast that is refused straight after the turn, and never logged.

use super::{Batch, Cause, PlannedTurn};
use crate::{Clock, Instant, Letter, Part, Priority, Reason, Span, program::Effect, state::ALIKE_FROM};

/// A turn that takes longer than this to log shares no job with its actor's messages that have less than that left.
const LOGGED_IN_COMPANY: Span = Span::millis(2);
const URGENT_WITHIN: Span = Span::millis(500);

/// Every replica copies a turn's records, and decodes all else of it, in one step. With several times as much, leader
/// after leader would be deposed during that step, and each would run the turn again.
const PUBLISHED_BYTES_MAX: usize = 4 << 20;
const TURN_BYTES_MAX: usize = 32 << 20;

/// Why a turn with these effects must fail, if it must.
#[inline]
pub(super) fn check_size(effects: &[Effect]) -> Result<(), Box<str>> {
    match effects.iter().map(Effect::bytes).sum() {
        ..=PUBLISHED_BYTES_MAX => Ok(()),
        _ => check_large(effects),
    }
}

#[cold]
fn check_large(effects: &[Effect]) -> Result<(), Box<str>> {
    let published: usize =
        effects.iter().filter(|it| matches!(it, Effect::Publish(_))).map(Effect::bytes).sum();
    let are_copies = |a: &Effect, b: &Effect| match (a, b) {
        (Effect::Send { letter: a, terms, .. }, Effect::Send { letter: b, terms: others, .. }) => {
            (a.kind, terms, &a.payload) == (b.kind, others, &b.payload)
        }
        _ => false,
    };
    let logged = |run: &[Effect]| run[0].bytes() * if run.len() < ALIKE_FROM { run.len() } else { 1 };
    let all: usize = effects.chunk_by(are_copies).map(logged).sum();
    let (what, bytes, limit) = if published > PUBLISHED_BYTES_MAX {
        ("records", published, PUBLISHED_BYTES_MAX)
    } else if all > TURN_BYTES_MAX {
        ("messages, timers, records and new actors", all, TURN_BYTES_MAX)
    } else {
        return Ok(());
    };
    Err(format!(
        "its {what} take {bytes} bytes, past the limit of {limit} for one turn; leave some to a later turn"
    )
    .into())
}

/// How long a shard's log takes over large turns, as a batch starts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PiecePace {
    /// A turn with more than this is logged in pieces.
    pub unit_bytes: usize,
    pub per_kib: Span,
    /// Of the turns that are ahead.
    pub queued_bytes: usize,
    /// Set if those have long been waiting. Large sends of low priority are then refused, with this advice.
    pub retry_after: Option<Span>,
}

impl PiecePace {
    /// Refuses nothing of a turn that is logged within this long.
    pub(crate) fn bearing(self, wait: Span) -> Self {
        let logged = (wait.0 / self.per_kib.0.max(1)) as usize * 1024;
        Self { unit_bytes: self.unit_bytes.max(logged.saturating_sub(self.queued_bytes)), ..self }
    }

    fn takes(self, bytes: usize) -> Span {
        if bytes > self.unit_bytes {
            self.per_kib * ((self.queued_bytes + bytes) / 1024) as i64
        } else {
            Span::ZERO
        }
    }
}

impl Batch {
    /// A turn that is long in the logging may have to give way, which it could not if that undid urgent
    /// messages too.
    /// True if this one has sent so much since its actor had sent `before`.
    pub(super) fn spoil_if_large(&mut self, at: usize, before: usize, now: Instant) -> bool {
        let (actor, turns) = (self.turns[at].batch_actor, &self.turns[..at]);
        let is_urgent = |turn: &PlannedTurn| {
            turn.batch_actor == actor
                && matches!(turn.cause, Cause::Message { .. })
                && turn.until < self.timeline.at(now).upper + URGENT_WITHIN
        };
        let batch_actor = &mut self.actors[actor];
        let takes = PiecePace { queued_bytes: 0, ..self.piece_pace }.takes(batch_actor.sent_bytes - before);
        let is_large = self.part == Part::Body && takes > LOGGED_IN_COMPANY && turns.iter().any(is_urgent);
        batch_actor.spoiled |= is_large;
        is_large
    }

    /// For the turn whose effects are the last, once its actor is known to have this much to log. True if it refused any.
    #[cold]
    pub(crate) fn refuse_outlasted(
        &mut self,
        at: usize,
        mut bytes: usize,
        clock: &dyn Clock,
        now: &mut Instant,
    ) -> bool {
        let Some(own) = self.turns[at].end.effects_mut().cloned() else { return false };
        let mut sends: Vec<_> = own.map(|sent| (self.effects[sent].bytes(), sent)).collect();
        // Without the largest, the rest may have time.
        sends.sort_unstable_by_key(|&(size, sent)| (std::cmp::Reverse(size), sent));
        let mut refused = Vec::new();
        for (size, sent) in sends {
            let takes = self.piece_pace.takes(bytes);
            let Effect::Send { letter, terms, .. } = &self.effects[sent] else { continue };
            let is_reply = self.turns[at].cause.sender() == Some(letter.to);
            let reason = match self.piece_pace.retry_after {
                _ if terms.priority == Priority::Safety || self.is_kept_answer(at, letter) => continue,
                _ if terms.deadline - terms.backdate < takes => {
                    Reason::DeadlineTooShort { shortest: (takes + terms.backdate).rounded_up() }
                }
                Some(retry_after)
                    if takes > Span::ZERO && terms.priority > Priority::Control && !is_reply =>
                {
                    Reason::Overloaded { retry_after }
                }
                _ => continue,
            };
            refused.push((sent, reason));
            bytes -= size;
        }
        refused.sort_unstable_by_key(|&(sent, _)| sent);
        if !refused.is_empty() {
            // Saving a large state takes time too.
            *now = clock.now();
        }
        for (sent, reason) in &refused {
            self.refuse_in_job(at, *sent, reason.clone(), clock, now);
        }
        !refused.is_empty()
    }

    /// Whether this send answers a question with an id. The shard keeps it for repeats, however late it is.
    fn is_kept_answer(&self, at: usize, letter: &Letter) -> bool {
        let Cause::Message { from, ref inbound } = self.turns[at].cause else { return false };
        inbound.message.send_id.as_ref().is_some_and(|id| id.is_of_question())
            && letter.to == from
            && self.program.is_answer(&letter.payload)
    }
}
