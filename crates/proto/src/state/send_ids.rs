//! What a shard knows of the ids that senders have given their messages.

use serde::{Deserialize, Serialize};

use super::{Event, Events, KeptId, State, Unreadable};
use crate::{
    stream::{Inbound, MessageId, Slot, Status, StreamKey},
    wire::IdHash,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum IdChange {
    /// One of a turn's changes, so it counts exactly if the turn does.
    Keep(KeptId),
    /// Drops so many of the oldest.
    Forget(u32),
    /// A stream's next message repeats one that waits. It has this status until it shares that one's outcome.
    Repeat { stream: StreamKey, first: MessageId, status: Status },
}

impl State {
    pub(super) fn apply_id_change(&mut self, index: u64, change: &IdChange) -> Result<(), Unreadable> {
        match *change {
            IdChange::Keep(ref row) => self.added.kept_ids.push(index, row),
            IdChange::Forget(count) => self.added.kept_ids.forget(index, count as usize),
            IdChange::Repeat { stream, first, ref status } => {
                let mut repeats = self.repeats_of(first).to_vec();
                repeats.push(MessageId { stream, seq: self.inbox.end(stream) });
                self.added.repeats.set(index, first, Some(repeats));
                self.answer(index, stream, 1, status)?;
            }
        }
        Ok(())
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
            let done = |_, _: &Slot| Some(Slot::Done { status: status.clone(), index });
            self.inbox.edit(index, id.stream).replace(id.seq..id.seq + 1, done);
            events.emit(|| Event::RepeatDecided { id });
        }
    }
}
