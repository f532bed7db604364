//! What a shard knows of the ids that senders have given their messages.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Event, Events, KeptId, State, Unreadable};
use crate::{
    ClientId, KeptAnswer, Kind, LowerTime, SendId,
    stream::{Inbound, MessageId, Slot, Status, StreamKey},
    wire::IdHash,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum IdChange {
    /// One of a turn's changes, so it counts exactly if the turn does.
    Keep(KeptId),
    /// Drops so many of the oldest.
    Forget(u32),
    /// What 0.8.0 logged for [`Follow`](Self::Follow). A stream's next message has this status meanwhile.
    Repeat { stream: StreamKey, first: MessageId, status: Status },
    /// Follows the [`Keep`](Self::Keep) of a question.
    Answer(IdHash, KeptAnswer),
    /// A repeat, whose placeholder this entry admits, shares the outcome of a message that waits.
    Follow { repeat: MessageId, first: MessageId },
    /// All of one actor's.
    Fences(u32, Vec<IdFence>),
}

/// A client's safety message has reached an actor. No earlier message with an id from its key's other runs may start there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct IdFence {
    pub key: Arc<str>,
    pub client: ClientId,
    /// It holds for that client too, but for this sender.
    pub sender: Option<u32>,
    pub at: LowerTime,
}

impl IdFence {
    /// Whether it lets through this sender's messages, or with `None` all of this client's.
    pub(crate) fn spares(&self, client: ClientId, sender: Option<u32>) -> bool {
        self.client == client && (self.sender.is_none() || self.sender == sender)
    }
}

impl State {
    pub(super) fn apply_id_change(
        &mut self,
        index: u64,
        change: &IdChange,
        events: &mut super::Events<'_>,
    ) -> Result<(), Unreadable> {
        match *change {
            IdChange::Keep(ref row) => self.added.kept_ids.push(index, row),
            IdChange::Answer(name, ref answer) => self.set_answer(index, name, Some(answer.clone())),
            IdChange::Forget(count) => {
                let going =
                    self.added.kept_ids.iter().take(if self.answer_bytes() > 0 { count as usize } else { 0 });
                for row in Vec::from_iter(going.filter(|row| row.id.is_of_question())) {
                    self.set_answer(index, row.id.name, None);
                }
                self.added.kept_ids.forget(index, count as usize)
            }
            IdChange::Repeat { stream, first, ref status } => {
                self.add_repeat(index, MessageId { stream, seq: self.inbox.end(stream) }, first);
                self.answer(index, stream, 1, status)?;
            }
            IdChange::Follow { repeat, first } => self.add_repeat(index, repeat, first),
            IdChange::Fences(slot, ref all) => {
                self.added.id_fences.set(index, slot, (!all.is_empty()).then(|| all.clone()));
                if self.added.waiting_ids.len() > 0 {
                    events.emit(|| super::Event::Fenced { slot })
                }
            }
        }
        Ok(())
    }

    fn add_repeat(&mut self, index: u64, repeat: MessageId, first: MessageId) {
        self.added.repeats.set(index, first, Some([self.repeats_of(first), &[repeat]].concat()));
    }

    fn set_answer(&mut self, index: u64, name: IdHash, answer: Option<KeptAnswer>) {
        let [old, new] =
            [self.added.kept_answers.get(&name), answer.as_ref()].map(|it| it.map_or(0, KeptAnswer::bytes));
        let bytes = self.answer_bytes().saturating_add(new).saturating_sub(old);
        self.added.answer_bytes.set(index, (), (bytes > 0).then_some(bytes));
        self.added.kept_answers.set(index, name, answer);
    }

    pub(crate) fn answer_bytes(&self) -> usize {
        self.added.answer_bytes.get(&()).copied().unwrap_or(0)
    }

    /// To the question that this key has put to this actor under this id.
    pub(crate) fn kept_answer(
        &self,
        key: &str,
        slot: u32,
        kind: Kind,
        mut id: SendId,
    ) -> Option<&KeptAnswer> {
        id.scope(key, slot);
        self.added.kept_ids.get(&id.name).filter(|kept| id.repeats(&kept.id, kind))?;
        self.added.kept_answers.get(&id.name)
    }

    /// The message with this id that waits in the inbox.
    pub(crate) fn waiting_with(&self, name: &IdHash) -> Option<(MessageId, &Inbound)> {
        let id = *self.added.waiting_ids.get(name)?;
        let Slot::Pending { inbound, .. } = self.inbox.item(id.stream, id.seq)? else { return None };
        Some((id, inbound))
    }

    pub(crate) fn repeats_of(&self, first: MessageId) -> &[MessageId] {
        self.added.repeats.get(&first).map_or(&[], Vec::as_slice)
    }

    /// Gives a message's repeats its outcome.
    pub(super) fn decide_repeats(
        &mut self,
        index: u64,
        first: MessageId,
        status: &Status,
        events: &mut Events<'_>,
    ) {
        let Some(repeats) = self.added.repeats.get(&first).cloned() else { return };
        self.added.repeats.set(index, first, None);
        for id in repeats {
            let arrival = match self.inbox.item(id.stream, id.seq) {
                Some(&Slot::Pending { arrival: number, .. }) => Some(number),
                Some(Slot::Done { status: Status::Accepted | Status::BestEffort, .. }) => None,
                // Its placeholder has lost its time in a full outage, or its actor.
                _ => continue,
            };
            let done = |_, _: &Slot| Some(Slot::Done { status: status.clone(), index });
            self.inbox.edit(index, id.stream).replace(id.seq..id.seq + 1, done);
            events.emit(|| Event::RepeatDecided { id, arrival });
        }
    }
}
