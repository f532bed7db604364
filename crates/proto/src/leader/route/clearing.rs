//! Clears away what retired actors have left: their items, then their cells, and then the record that they are leaving.
//!
//! Each part is done in slices. A new leader begins again, with all that are still leaving.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;

use super::Router;
use crate::{
    Instant, Span,
    leader::{context::Context, schedule::ActorKey},
    meter::{self, CHANGE, Slice},
    rules::Scan,
    state::{Life, Op},
};

/// Their timers and cells are found only by looking at all of the shard's, so that is done for many actors at once.
const CLEAR_EVERY: Span = Span::millis(50);

#[derive(Debug, Default)]
pub(super) struct Clearing {
    begin_at: Option<Instant>,
    /// All of those below.
    begun: FxHashSet<u32>,
    /// Those that may have items, and the last item of the first of them that has been looked at.
    with_items: VecDeque<u32>,
    dismissed: Option<ActorKey>,
    /// Those that wait for the next scan of the cells, and those that the present one began after.
    with_cells: Vec<u32>,
    scan: Option<(Scan, Vec<u32>)>,
    /// Those that have nothing left here, but may have cells at owners.
    parting: VecDeque<u32>,
    cleared: VecDeque<u32>,
}

impl Router {
    pub(super) fn clear_retired(&mut self, cx: &mut Context) {
        if cx.state().leaving.is_empty() || !cx.has_log_room() {
            return;
        }
        let (step, clearing) = (cx.host.net.step, &mut self.clearing);
        if step.on_tick
            && clearing.begin_at.is_none_or(|at| at <= step.now)
            && clearing.begun.len() < cx.state().leaving.len()
        {
            clearing.begin_at = Some(step.now + CLEAR_EVERY);
            let known = clearing.with_items.len();
            clearing
                .with_items
                .extend(cx.state().leaving.keys().filter(|&&slot| clearing.begun.insert(slot)));
            clearing.with_items.range(known..).for_each(|&slot| self.rules.begin_farewell(cx.view(), slot));
            self.owed.reread();
        }
        self.dismiss_slice(cx);
        if step.on_tick {
            self.scan_cells(cx);
            self.rules.tend_farewells(cx, &mut self.schedule);
            let Clearing { parting, cleared, .. } = &mut self.clearing;
            for slot in Vec::from_iter(parting.drain(..parting.len().min(Slice::begin().room(2)))) {
                if self.rules.awaits_farewell(slot) {
                    parting.push_back(slot)
                } else {
                    cleared.push_back(slot)
                }
            }
        }
        let slice = Slice::begin();
        while !self.clearing.cleared.is_empty() && slice.takes(2 * CHANGE) {
            let Some(slot) = self.clearing.cleared.pop_front() else { break };
            self.clearing.begun.remove(&slot);
            self.record(cx, Op::Life { slot, life: Life::Cleared });
            self.executor.unpark(cx, &mut self.schedule, slot);
            self.executor.forget_actor(slot);
        }
        cx.urgency.again_if(!self.clearing.with_items.is_empty() || !self.clearing.cleared.is_empty());
    }

    fn dismiss_slice(&mut self, cx: &mut Context) {
        let slice = Slice::begin();
        while let Some(&slot) = self.clearing.with_items.front().filter(|_| slice.takes(CHANGE)) {
            self.clearing.dismissed = self.schedule.of_actor(slot, self.clearing.dismissed).next();
            match self.clearing.dismissed {
                Some((.., number)) => self.dismiss(cx, number),
                None => self.clearing.with_cells.extend(self.clearing.with_items.pop_front()),
            }
        }
    }

    fn scan_cells(&mut self, cx: &mut Context) {
        let Clearing { scan, with_cells, parting, .. } = &mut self.clearing;
        if scan.is_none() && !with_cells.is_empty() {
            *scan = Some((cx.state().cells.scan(), std::mem::take(with_cells)));
        }
        let (mut orphans, slice) = (Vec::new(), Slice::begin());
        while let Some((at, slots)) = scan.as_mut().filter(|_| slice.takes(1)) {
            let Some(keys) = cx.state().cells.next_keys(at) else {
                parting.extend(slots.drain(..));
                *scan = None;
                break;
            };
            let found = keys.inspect(|_| meter::add(1)).filter(|key| self.rules.is_orphan(cx.view(), key));
            orphans.extend(found.inspect(|_| meter::add(2 * CHANGE)).cloned());
        }
        for key in orphans {
            if cx.state().cells.get(&key).is_some() {
                self.record(cx, Op::Cell { key, cell: None });
            }
        }
    }
}
