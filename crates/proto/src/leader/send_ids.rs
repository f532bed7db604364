//! Tells a repeat from the first message with its id. It keeps no state.
//!
//! # Why it is safe
//!
//! From its arrival to its outcome a message is in one of three places: with the leader alone, in the inbox, or among
//! the kept ids. Each arrival with an id is looked for in all three, so no two messages with one id are in them at once.
//!
//! What only the leader has cannot have counted, so a next leader may take a repeat in its place. The inbox and the
//! kept ids are replicated, and an id is kept by one of its turn's own changes. A repeat's answer is logged after those,
//! so it is told only once they are committed. A message that is refused or missed leaves nothing, and frees its id.
//!
//! An id is forgotten only by the lower clock, which never overstates the time that has passed.

use super::context::{Context, View};
use crate::{
    KeptAnswer, Letter, Reason, SendId, Span,
    program::Effect,
    state::{IdChange, KeptId, KeptIds, Op},
    stream::{Inbound, Message, MessageId, Party, Status},
};

/// The most repeats that wait for one message.
const REPEATS_MAX: usize = 16;
/// Ids are kept up to this much longer, so that one change forgets many.
const FORGET_EVERY: Span = Span::secs(1);
/// The most that one tick forgets.
const FORGET_SLICE: usize = 4096;

/// What an arrival with an id is, unless it is refused.
pub(super) enum Sighting {
    First,
    Delivered(Status),
    /// With the first.
    Waiting(MessageId, Box<Inbound>),
}

/// Makes an arrival's id its key's and its target's own.
pub(super) fn scope(view: View, from: Party, message: &mut Message) -> Result<SendId, Reason> {
    let (Party::Client(client), Some(id)) = (from, &mut message.send_id) else {
        return Err(Reason::Forbidden);
    };
    id.scope(&view.host.permit(client).ok_or(Reason::Forbidden)?.name, message.target);
    Ok(**id)
}

/// `unlogged` are the messages that are on their way into the log. `plain` more have ids, and none this one.
pub(super) fn look_up<'a>(
    view: View,
    (id, message): (SendId, &Message),
    unlogged: impl Iterator<Item = &'a Message>,
    plain: usize,
) -> Result<Sighting, Reason> {
    let (added, settings) = (&view.state.added, &view.host.net.cluster.settings);
    let same = |first: &SendId| if *first == id { Ok(()) } else { Err(Reason::IdReused) };
    if let Some(KeptId { id: first, from, until }) = added.kept_ids.get(&id.name) {
        return same(&first).map(|()| Sighting::Delivered(Status::Delivered { from, until }));
    }
    if let Some((first, inbound)) = view.state.waiting_with(&id.name) {
        inbound.message.send_id.as_deref().map_or(Ok(()), same)?;
        // Its sender would report `Unconfirmed`, which says that no turn can start any more.
        let outlasts_by = inbound.message.expired() - message.expired();
        if outlasts_by > settings.ask_after() || view.state.repeats_of(first).len() == REPEATS_MAX {
            return Err(Reason::IdPending { retry_after: settings.retry_after() });
        }
        return Ok(Sighting::Waiting(first, Box::new(inbound.clone())));
    }
    let mut count = added.kept_ids.len() + added.waiting_ids.len() + plain;
    for other in unlogged.filter_map(|it| it.send_id.as_deref()) {
        if other.name == id.name {
            return same(other).and(Err(Reason::IdPending { retry_after: settings.retry_after() }));
        }
        count += 1;
    }
    if count
        < (settings.shard_memory.saturating_sub(view.state.answer_bytes()) / KeptIds::BYTES_EACH)
            .min(KeptIds::COUNT_MAX)
    {
        return Ok(Sighting::First);
    }
    let oldest = added.kept_ids.iter().next().map_or(view.now.lower, |row| row.until);
    let wait = oldest + settings.keep_ids_for + FORGET_EVERY - view.now.lower;
    // Rounded up, so that neighbours share one refusal.
    Err(Reason::IdsFull { retry_after: (wait.max(Span::ZERO) + settings.retry_after()).rounded_up() })
}

/// The change by which a turn for this message keeps its id.
#[inline]
pub(super) fn keeping(message: &Message, status: &Status) -> Option<Op> {
    let (id, &Status::Delivered { from, until }) = (**message.send_id.as_ref()?, status) else { return None };
    Some(Op::Id(IdChange::Keep(KeptId { id, from, until })))
}

/// The change by which a turn for a question with an id keeps its answer.
#[inline]
pub(super) fn keeping_answer(view: View, id: MessageId, message: &Message, effects: &[Effect]) -> Option<Op> {
    let name = message.send_id.as_ref().filter(|it| it.is_of_question())?.name;
    let asker = id.stream.party.address(message.sender);
    effects.iter().find_map(|effect| match effect {
        Effect::Send { letter: Letter { to, kind, payload }, .. }
            if *to == asker && view.host.program.is_answer(payload) =>
        {
            Some(Op::Id(IdChange::Answer(name, KeptAnswer { kind: *kind, payload: payload.clone() })))
        }
        _ => None,
    })
}

/// Call it on each tick.
pub(super) fn forget_old(cx: &mut Context) {
    let (kept, before) =
        (&cx.state().added.kept_ids, cx.now.lower - cx.host.net.cluster.settings.keep_ids_for);
    if kept.iter().next().is_some_and(|oldest| oldest.until + FORGET_EVERY <= before) && cx.has_log_room() {
        let count = kept.iter().take(FORGET_SLICE).take_while(|row| row.until <= before).count();
        cx.log.record(Op::Id(IdChange::Forget(count as u32)));
    }
}
