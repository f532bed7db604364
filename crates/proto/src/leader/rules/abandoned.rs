//! A place in an interlock is *abandoned* once its actor has retired or its key is revoked. No `until` can free it then.
//!
//! # Why it is safe
//!
//! A carrier that has retired may still stand in its lane, so only an operator's order frees the place. That order frees
//! only those that the operator was shown. A stop's place is left to the resume that ends its row.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

use super::{RuleGate, raise};
use crate::{
    ActorId, Address, Instant, LowerTime, Span,
    history::RESUME,
    leader::{
        context::{Context, View},
        schedule::Item,
        stops,
    },
    rules::{CellKey, Occupant, Role, Scan, Touch, free_places},
    sets::Stopper,
};

/// The pause between two looks at all the cells.
const LOOK_EVERY: Span = Span::secs(2);
/// Other shards are asked after their actors at every so many of those.
const ASK_EVERY: u32 = 4;

#[derive(Default)]
pub(super) struct Abandoned {
    /// By cell and holder, with when each was found.
    places: BTreeMap<(CellKey, Box<str>), LowerTime>,
    scan: Option<Scan>,
    look_at: Instant,
    looks: u32,
    /// The actors that hold something here, by the look before and by the present one.
    holders: [BTreeSet<ActorId>; 2],
}

impl RuleGate {
    /// Looks at a slice of the cells. Call it on a tick.
    pub(in crate::leader) fn find_abandoned_places(&mut self, cx: &mut Context) {
        let (Self { abandoned, in_force, .. }, view) = (self, cx.view());
        let cells = &view.state.cells;
        if abandoned.scan.is_none() && abandoned.look_at <= view.host.net.now() && in_force.has_occupants() {
            let is_taken = |key: &CellKey, name: &str| {
                cells.get(key).is_some_and(|cell| in_force.occupants(key, cell).any(|it| it.0 == name))
            };
            abandoned.places.retain(|(key, name), _| is_taken(key, name));
            abandoned.holders =
                [std::mem::take(&mut abandoned.holders[1]), stops::stopping_actors(view).collect()];
            abandoned.scan = Some(cells.scan());
        }
        let Some(scan) = &mut abandoned.scan else { return };
        let Some(keys) = cells.next_keys(scan) else { return abandoned.end_look(cx) };
        for (key, cell) in keys.filter_map(|key| Some((key, cells.get(key)?))) {
            for (name, occupant) in in_force.occupants(key, cell) {
                if let Occupant::Actor(actor) = occupant {
                    abandoned.holders[1].insert(actor);
                }
                if is_abandoned(view, (key, in_force.is_shared(key.rule)), occupant) {
                    abandoned.places.entry((key.clone(), name.into())).or_insert(view.now.lower);
                }
            }
        }
    }

    /// Has an operator's resume also open the places of those who are gone. After an edit, no row may be left to end those.
    pub(super) fn stand_in_for_the_gone(&self, view: View, item: &Item, touches: &mut Cow<'_, [Touch]>) {
        let Some((Address::Client { client, .. }, message)) = item.work.seen() else { return };
        if !touches.iter().any(|it| it.role() == Role::Ends)
            || !view.host.permit(client).is_some_and(|it| it.grant.operator)
            || message.kind != RESUME && !self.resumes(view.actor(item.slot), message.kind)
        {
            return;
        }
        let decided = super::decided(view, item).earliest;
        let all = touches.iter().flat_map(|it| self.openings_for_others(it, &view.state.cells));
        let gone = all.filter(|(occupant, _)| stops::was_gone(view, &(*occupant).into(), decided));
        let (gone, touches) = (Vec::from_iter(gone.map(|it| it.1)), touches.to_mut());
        touches.extend(gone);
        touches.sort_unstable();
        touches.dedup();
    }

    /// When the latest was found, if there is any.
    pub(in crate::leader) fn abandoned_at(&self) -> Option<LowerTime> {
        self.abandoned.places.values().copied().max()
    }

    /// Takes an operator's word that those places are empty.
    pub(in crate::leader) fn release_places(&mut self, cx: &mut Context) {
        for (key, holder) in std::mem::take(&mut self.abandoned.places).into_keys() {
            let ops = raise::compile_changes(cx.view(), free_places(&cx.state().cells, &key, &holder).into());
            cx.log.append_together(ops, 0);
        }
        self.stir_owner();
    }
}

impl Abandoned {
    fn end_look(&mut self, cx: &mut Context) {
        (self.scan, self.look_at, self.looks) =
            (None, cx.host.net.now() + LOOK_EVERY, self.looks.wrapping_add(1));
        if self.looks.is_multiple_of(ASK_EVERY) {
            let [earlier, present] = &self.holders;
            stops::ask_after(cx, present, &(earlier & present));
        }
    }
}

fn is_abandoned(view: View, (key, is_shared): (&CellKey, bool), occupant: Occupant) -> bool {
    let holder = Stopper::from(occupant);
    let is_stop =
        || view.state.stop_rows(key.slot).iter().any(|it| it.stop.from.address() == holder.address());
    stops::was_gone(view, &holder, view.now.upper)
        && (is_shared || view.state.actors.contains_key(&key.slot) && !is_stop())
}
