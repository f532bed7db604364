//! Commands that a rule has permitted, for as long as they may not have left.
//!
//! A turn can count long after it ran, when its group's verdict comes, and its commands can wait for a commit, a
//! window or a new leader. If a rule that permitted the turn closes meanwhile, they are *withdrawn*: one that is not
//! in an outbox yet never gets there, and of one that is, no further copy can be handed over.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Event, Events, Op, Outgoing, State};
use crate::{
    LowerTime, Reason, ShardId, Span, Ticket, UpperTime,
    stream::{MessageId, Party, Status},
};

/// The sender's slot, the ticket and when it was sent. A turn that is undone leaves its tickets to the next.
pub(crate) type Guarded = (u32, Ticket, UpperTime);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Guard {
    /// Their fingerprints.
    pub cells: Vec<u64>,
    pub expires: UpperTime,
    pub posted: Option<MessageId>,
    pub is_withdrawn: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum GuardChange {
    Set {
        command: Guarded,
        cells: Vec<u64>,
        expires: UpperTime,
    },
    /// This cell of the actor has closed.
    Withdraw {
        slot: u32,
        cell: u64,
    },
    /// It has expired without being sent.
    Forget(Guarded),
    /// A keeper's row of [`Permitted`](crate::rules::across::Permitted).
    Permitted {
        cell: u64,
        shards: Vec<(ShardId, LowerTime)>,
    },
}

impl Guard {
    fn rests_on(&self, cell: u64) -> bool {
        !self.is_withdrawn && self.cells.contains(&cell)
    }
}

impl Outgoing {
    pub(crate) fn guarded(&self) -> Guarded {
        (self.message.sender, self.ticket, self.message.sent.upper)
    }
}

impl State {
    pub(super) fn apply_guard(&mut self, index: u64, change: &GuardChange, events: &mut Events<'_>) {
        let guards = &mut self.added.guards;
        match *change {
            GuardChange::Set { command, ref cells, expires } => {
                let guard = Guard { cells: cells.clone(), expires, posted: None, is_withdrawn: false };
                guards.set(index, command, Some(guard));
            }
            GuardChange::Withdraw { slot, cell } => {
                let hit = guards.iter().filter(|(command, guard)| command.0 == slot && guard.rests_on(cell));
                for (command, guard) in
                    hit.map(|(&command, guard)| (command, guard.clone())).collect::<Vec<_>>()
                {
                    if let Some(id) = guard.posted {
                        events.emit(|| Event::Withdrawn { id });
                    }
                    guards.set(index, command, Some(Guard { is_withdrawn: true, ..guard }));
                }
            }
            GuardChange::Forget(command) => guards.set(index, command, None),
            GuardChange::Permitted { cell, ref shards } => {
                self.added.permitted.set(index, cell, (!shards.is_empty()).then(|| shards.clone()));
            }
        }
    }

    /// The changes that withdraw what rests on this cell.
    pub(crate) fn withdrawals(&self, cell: u64) -> impl Iterator<Item = Op> + use<> {
        let resting = self.added.guards.iter().filter(|(_, guard)| guard.rests_on(cell));
        let slots: BTreeSet<_> = resting.map(|(command, _)| command.0).collect();
        slots.into_iter().map(move |slot| Op::Guard(GuardChange::Withdraw { slot, cell }))
    }

    /// Whether a command that was sent after this time rests on the cell.
    pub(crate) fn has_permitted_since(&self, cell: u64, time: UpperTime) -> bool {
        self.added.guards.iter().any(|(command, guard)| command.2 > time && guard.rests_on(cell))
    }

    /// For how long a command that was sent by then can still leave.
    pub(crate) fn commands_last(&self, sent_by: UpperTime, now: UpperTime) -> Span {
        let standing =
            self.added.guards.iter().filter(|(command, it)| command.2 <= sent_by && !it.is_withdrawn);
        standing.map(|(_, guard)| guard.expires - now).fold(Span::ZERO, Span::max)
    }

    pub(super) fn is_withdrawn(&self, outgoing: &Outgoing) -> bool {
        self.added.guards.get(&outgoing.guarded()).is_some_and(|guard| guard.is_withdrawn)
    }

    /// Drops the guards of these messages if that is their final outcome. One that was withdrawn looked expired to
    /// its receiver, and is settled here as what it was.
    pub(super) fn settle_withdrawn(
        &mut self,
        index: u64,
        first: MessageId,
        count: u32,
        status: &Status,
        events: &mut Events<'_>,
    ) {
        if !matches!(first.stream.party, Party::Client(_))
            || self.added.guards.is_empty()
            || !status.is_final()
        {
            return;
        }
        let is_expired =
            matches!(status, Status::Refused(why) | Status::Missed(why) if **why == Reason::Expired);
        for seq in first.seq..first.seq.saturating_add(count.into()) {
            let Some(Some(sent)) = self.outbox.item(first.stream, seq) else { continue };
            let (command, is_withdrawn) = (sent.outgoing.guarded(), self.is_withdrawn(&sent.outgoing));
            self.follow_guard(index, command, None);
            if is_withdrawn && is_expired {
                self.settle(
                    index,
                    MessageId { seq, ..first },
                    1,
                    &Status::missed(Reason::Superseded),
                    events,
                );
            }
        }
    }

    /// A message is now in an outbox, or with no `id` has settled.
    pub(super) fn follow_guard(&mut self, index: u64, command: Guarded, id: Option<MessageId>) {
        if let Some(guard) = self.added.guards.get(&command) {
            let guard = id.map(|id| Guard { posted: Some(id), ..guard.clone() });
            self.added.guards.set(index, command, guard);
        }
    }
}
