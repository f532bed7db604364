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
//! A client's safety message cancels its earlier messages. One of those may be a repeat that the shard has yet to see, or
//! has refused. So it also [fences off](fence) whatever has an id and came from another run of that key. If its sender
//! has repeated a message of another of the client's senders, that holds for those too.
//!
//! An id is forgotten only by the lower clock, which never overstates the time that has passed.

use super::context::{Context, View};
use crate::{
    HORIZON, KeptAnswer, Letter, LowerTime, Reason, SendId, Span,
    program::Effect,
    state::{IdChange, IdFence, KeptId, KeptIds, Op},
    stream::{Inbound, Message, MessageId, Party, Status},
};

/// The most repeats that wait for one message.
const REPEATS_MAX: usize = 16;
/// Unless `keep_ids_for` is set, a younger id is not forgotten to make room.
const KEEP_MIN: Span = Span::secs(3600);
/// A full table is cleared by this much at a time, so that one change serves many arrivals.
const CLEARED_BYTES: usize = 64 * KeptIds::BYTES_EACH;
/// Ids are kept up to this much longer, so that one change forgets many.
const FORGET_EVERY: Span = Span::secs(1);
/// The most that one change forgets.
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
    let same = |first: &SendId| if id.repeats(first, message.kind) { Ok(()) } else { Err(Reason::IdReused) };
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
    if excess(view, count + 1) == 0 {
        return Ok(Sighting::First);
    }
    let oldest = added.kept_ids.iter().next().map_or(view.now.lower, |row| row.until);
    let wait = oldest + settings.keep_ids_for.unwrap_or(KEEP_MIN) + FORGET_EVERY - view.now.lower;
    // Rounded up, so that neighbours share one refusal.
    Err(Reason::IdsFull { retry_after: (wait.max(Span::ZERO) + settings.retry_after()).rounded_up() })
}

/// The bytes by which this many ids, and the kept answers, would overfill their room.
fn excess(view: View, count: usize) -> usize {
    let room = view.host.net.cluster.settings.shard_memory.min(KeptIds::COUNT_MAX * KeptIds::BYTES_EACH);
    (count * KeptIds::BYTES_EACH + view.state.answer_bytes()).saturating_sub(room)
}

/// For a safety message to this actor, from a client that has sent ids. With a `sender`, it spares only that.
pub(super) fn fence(cx: &mut Context, (from, sender): (Party, Option<u32>), slot: u32) {
    let Party::Client(client) = from else { return };
    let Some(key) = cx.state().added.rulebook.names.get(&client).cloned() else { return };
    add_fence(cx, slot, IdFence { key, client, sender, at: cx.now.lower });
}

pub(super) fn add_fence(cx: &mut Context, slot: u32, new: IdFence) {
    let mut all = cx.state().added.id_fences.get(&slot).cloned().unwrap_or_default();
    if all
        .iter()
        .any(|it| (it.client, it.sender) == (new.client, new.sender) && it.key == new.key && it.at >= new.at)
    {
        return;
    }
    let mut own = Vec::from_iter(all.extract_if(.., |it| it.key == new.key));
    own.push(new);
    own.sort_by_key(|it| it.at);
    let latest = own.pop().expect("it has the new one");
    // An older fence stays only if it holds for messages that all later ones spare.
    let mut spared = Some(latest.sender);
    for older in own.into_iter().rev() {
        let Some(sender) = spared else { break };
        if !older.spares(latest.client, sender) {
            spared = (older.client == latest.client && sender.is_none()).then_some(older.sender);
            all.push(older);
        }
    }
    all.push(latest);
    cx.log.record(Op::Id(IdChange::Fences(slot, all)));
}

/// Whether this message has an id, and was sent before a safety message of another run of its key.
#[inline]
pub(super) fn is_fenced(view: View, id: MessageId, message: &Message) -> bool {
    let (Some(_), Party::Client(client)) = (&message.send_id, id.stream.party) else { return false };
    let added = &view.state.added;
    let key = || view.host.permit(client).map(|it| &it.name).or(added.rulebook.names.get(&client));
    let mut fences = added.id_fences.get(&message.target).into_iter().flatten();
    fences.any(|it| {
        !it.spares(client, Some(message.sender)) && message.sent.lower <= it.at && key() == Some(&it.key)
    })
}

/// The changes that drop the fences behind which no message can wait any more.
pub(super) fn passed_fences(view: View<'_>) -> impl Iterator<Item = Op> {
    let passed = view.state.added.id_fences.iter().filter(move |(slot, all)| {
        !view.state.actors.contains_key(slot) || all.iter().all(|it| it.at + HORIZON <= view.now.lower)
    });
    passed.map(|(&slot, _)| Op::Id(IdChange::Fences(slot, Vec::new())))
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
    let kept = &cx.state().added.kept_ids;
    let Some(oldest) = kept.iter().next() else { return };
    match cx.host.net.cluster.settings.keep_ids_for {
        Some(_) if oldest.until + FORGET_EVERY <= old_until(cx) => _ = forget(cx, usize::MAX),
        // The room has been made smaller, or answers have overfilled it.
        None if excess(cx.view(), kept.len()) > 0 => _ = make_room(cx),
        _ => {}
    }
}

/// For a table that is full. True if any id was old enough to go.
pub(super) fn make_room(cx: &mut Context) -> bool {
    let added = &cx.state().added;
    forget(cx, excess(cx.view(), added.kept_ids.len() + added.waiting_ids.len()) + CLEARED_BYTES)
}

/// The ids of turns that had ended by then may be forgotten.
fn old_until(cx: &Context) -> LowerTime {
    cx.now.lower - cx.host.net.cluster.settings.keep_ids_for.unwrap_or(KEEP_MIN)
}

/// Forgets the oldest ids that have had their time, until they have freed this much. True if there were any.
fn forget(cx: &mut Context, bytes: usize) -> bool {
    let (added, mut freed) = (&cx.state().added, 0);
    let before = old_until(cx);
    let goes = |row: &KeptId| {
        let is_needed = freed < bytes;
        freed += KeptIds::BYTES_EACH + added.kept_answers.get(&row.id.name).map_or(0, KeptAnswer::bytes);
        is_needed && row.until <= before
    };
    let count = added.kept_ids.iter().take(FORGET_SLICE).take_while(goes).count();
    let forgets = count > 0 && cx.has_log_room();
    if forgets {
        cx.log.record(Op::Id(IdChange::Forget(count as u32)));
    }
    forgets
}
