//! The turns of groups' members that wait for a verdict.
//!
//! An actor has one such turn, or two if a narrow group's has gone ahead of a wide group's. Both of those begin from
//! the actor's own state. The narrow one carries the wide one's next run, which begins from its result, and which takes
//! the place of the first run if the narrow one counts. So either may vanish at any time, but the wide one may count
//! only when it is alone.

use std::sync::Arc;

use super::{Event, Events, Op, Provisional, State, Unreadable};
use crate::stream::MessageId;

impl Provisional {
    fn actor(&self) -> Option<u32> {
        self.ops.iter().find_map(|op| if let Op::State { slot, .. } = *op { Some(slot) } else { None })
    }

    /// The wide group's turn that was run again after this one.
    pub(crate) fn redone(&self) -> Option<&Self> {
        if let Some(Op::Provisional { turn, .. }) = self.ops.last() { Some(turn) } else { None }
    }

    /// With those of the turn that was run again after it.
    pub(super) fn all_ops(&self) -> impl Iterator<Item = &Op> {
        self.ops.iter().chain(self.redone().into_iter().flat_map(|it| &it.ops))
    }
}

impl State {
    pub(super) fn add_provisional(
        &mut self,
        index: u64,
        id: MessageId,
        turn: &Arc<Provisional>,
        events: &mut Events<'_>,
    ) {
        let is_ahead =
            |&(&other, it): &(&MessageId, &Arc<Provisional>)| other != id && it.actor() == turn.actor();
        let ahead = self.provisionals.contains_key(&id).then(|| self.provisionals.iter().find(is_ahead));
        if let Some((&ahead, first)) = ahead.flatten() {
            let ops = first.ops.iter().cloned().chain([Op::Provisional { id, turn: turn.clone() }]).collect();
            let both = Arc::new(Provisional { ops, ..**first });
            self.provisionals.set(index, ahead, Some(both));
        } else {
            self.provisionals.set(index, id, Some(turn.clone()));
            events.emit(|| Event::Provisional { id });
        }
    }

    pub(super) fn resolve(
        &mut self,
        index: u64,
        id: MessageId,
        counts: bool,
        events: &mut Events<'_>,
    ) -> Result<(), Unreadable> {
        let turn = self.provisionals.get(&id).cloned();
        self.provisionals.set(index, id, None);
        for op in turn.iter().filter(|_| counts).flat_map(|turn| &turn.ops) {
            match op {
                // Its group has lost its round meanwhile.
                Op::Provisional { id, .. } if !self.provisionals.contains_key(id) => {}
                op => self.apply(index, op, events)?,
            }
        }
        Ok(())
    }
}
