//! The rules' cells, and forgetting what can no longer matter.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
};

use super::{Leading, quotas::Usage};
use crate::{
    Fast, HORIZON, Instant, Letter, Span, Terms, Ticket,
    program::Effect,
    rules::{Cell, CellKey, Change},
    state::{Author, Op},
    stream::{Party, SHORT_DEADLINE_MAX, Slot},
};

/// The ticket under which an actor hears that a rule's message has failed. Its own sends never get this far.
const ALARM: Ticket = Ticket(u64::MAX);
const FADE_EVERY: Span = Span::millis(250);
pub(super) const SWEEP_EVERY: Span = Span::secs(5);
/// Cells reviewed in one tick.
const CELLS_SLICE: usize = 512;
/// Streams to clients that one sweep forgets.
const OUTBOXES_SLICE: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct Upkeep {
    /// An entry is stale unless its cell is due then. It is made at a tick, so that a takeover does not wait for it.
    cells_by_due: Option<BinaryHeap<Reverse<(Fast, CellKey)>>>,
    /// When this leader had its first tick, and when it will next sweep.
    sweeps: Option<(Instant, Instant)>,
    fade_at: Instant,
    pub usage: Option<Usage>,
}

impl Leading<'_> {
    pub(super) fn on_cell_changed(&mut self, key: CellKey) {
        for number in std::mem::take(&mut self.occupancy(key.slot).gated) {
            self.leader.agenda.wake(number);
            self.leader.eager = true;
        }
        if let (Some(heap), Some(cell)) = (&mut self.leader.upkeep.cells_by_due, self.state.cells.get(&key)) {
            heap.extend(by_due((&key, cell)));
        }
    }

    fn review_cells(&mut self) {
        let (cells, heap) = (&self.state.cells, &mut self.leader.upkeep.cells_by_due);
        if heap.as_ref().is_none_or(|heap| heap.len() > 4 * cells.len() + CELLS_SLICE) {
            *heap = Some(cells.iter().filter_map(by_due).collect());
        }
        for _ in 0..CELLS_SLICE {
            let first = self.leader.upkeep.cells_by_due.as_mut().and_then(BinaryHeap::peek_mut);
            let Some(Reverse((due, key))) =
                first.filter(|first| first.0.0 <= self.now.fast).map(PeekMut::pop)
            else {
                return;
            };
            if let Some(cell) =
                self.state.cells.get(&key).filter(|cell| cell.due() == due && !self.is_orphan(&key))
            {
                let changes = self.host.rules.due(&key, cell, self.now);
                self.make_room(changes.iter().map(Change::bytes).sum());
                self.apply_rule_changes(changes);
            }
        }
    }

    /// They go in the entry of whatever caused them.
    pub(super) fn apply_rule_changes(&mut self, changes: Vec<Change>) {
        let mut ops = Vec::new();
        for change in changes {
            match change {
                Change::Set(key, cell) => ops.push(Op::Cell { key, cell }),
                Change::Send { slot, to, kind, payload, priority, deadline } => {
                    let terms = Terms {
                        priority,
                        deadline,
                        release: Span::ZERO,
                        backdate: Span::ZERO,
                        report_success: false,
                    };
                    let send = Effect::Send { ticket: ALARM, letter: Letter { to, kind, payload }, terms };
                    self.compile_effect(&send, slot, Author::Rule, self.now, Fast::NEVER, &mut ops);
                }
            }
            ops.drain(..).for_each(|op| self.log(op));
        }
    }

    pub(super) fn upkeep(&mut self) {
        self.review_cells();
        let now = self.host.net.now();
        if self.leader.upkeep.fade_at <= now {
            self.leader.upkeep.fade_at = now + FADE_EVERY;
            self.leader.costs.fade();
            self.leader.tempo.fade();
        }
        let (first, next) = self.leader.upkeep.sweeps.get_or_insert((now, now + SWEEP_EVERY));
        if *next <= now {
            *next = now + SWEEP_EVERY;
            let first = *first;
            self.sweep(first);
        }
    }

    fn sweep(&mut self, leading_since: Instant) {
        let (now, settle_within) = (self.host.net.now(), self.host.net.cluster.settings.settle_within);
        let passed = self.state.fences.iter().filter(|(_, fence)| fence.keep <= self.now.slow);
        let mut ops: Vec<_> = passed.map(|(&channel, _)| Op::Fence { channel, fence: None }).collect();
        for (&stream, inbox) in
            self.state.inbox.iter().filter(|(stream, _)| matches!(stream.party, Party::Client(_)))
        {
            // By then every message has expired, and the client has stopped asking about it.
            let life = if stream.track.is_long() { HORIZON } else { SHORT_DEADLINE_MAX } + settle_within;
            let heard = self.leader.intake.flow(stream).map_or(leading_since, |flow| flow.heard);
            if now - heard > life + life / 8 && inbox.items.iter().all(Slot::is_done) {
                self.leader.intake.forget(stream);
                ops.push(Op::Forget { stream });
            }
        }
        let is_gone =
            |party| matches!(party, Party::Client(client) if !self.host.permits.contains_key(&client));
        let unused = self
            .state
            .outbox
            .iter()
            .filter(|(stream, outbox)| is_gone(stream.party) && outbox.items.is_empty());
        for (&stream, _) in unused.take(OUTBOXES_SLICE) {
            self.leader.outbound.forget(stream);
            ops.push(Op::ForgetOutbox { stream });
        }
        ops.into_iter().for_each(|op| self.record(op));
        self.leader.upkeep.usage = None;
        self.leader.intake.forget_silent(now - settle_within, |stream| self.state.inbox.contains_key(stream));
        for actor in self.leader.actors.values_mut() {
            for waiting in [&mut actor.gated, &mut actor.parked] {
                waiting.retain(|&number| self.leader.agenda.get(number).is_some());
            }
        }
    }
}

fn by_due((key, cell): (&CellKey, &Cell)) -> Option<Reverse<(Fast, CellKey)>> {
    (cell.due() != Fast::NEVER).then(|| Reverse((cell.due(), key.clone())))
}
