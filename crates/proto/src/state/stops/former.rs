//! The lists in which 0.8.0 kept each actor's paired stops. Its logs still fill them, until the first leader of a later
//! release has made [tables](super::table) of them.

use serde::{Deserialize, Serialize};

use crate::state::{HolderChange, State, stops::sets::put};
use crate::{Moment, SetId, sets::KeptStop};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FormerStop {
    /// A digest of what it closed.
    pub holder: u64,
    /// The set whose stop it is, while the actor stays in that.
    pub set: Option<SetId>,
    /// It came while the actor was entering that set.
    pub is_early: bool,
    pub stop: KeptStop,
}

/// Its holder, its set and its time.
pub(crate) type FormerResume = (u64, Option<SetId>, Moment);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FormerStops {
    pub stops: Vec<FormerStop>,
    resumes: Vec<FormerResume>,
    /// Its last resume left another holder's stop standing.
    pub is_partly_resumed: bool,
    /// A stop found no room in the list.
    pub is_full: bool,
}

impl State {
    pub(in crate::state) fn apply_former_change(&mut self, index: u64, slot: u32, change: &HolderChange) {
        let mut all = self.added.former_stops.get(&slot).cloned().unwrap_or_default();
        match *change {
            HolderChange::FormerStop(_, ref new) => {
                let at = all.stops.iter().position(|it| (it.holder, it.set) == (new.holder, new.set));
                let is_early = new.is_early && at.is_none_or(|at| all.stops[at].is_early);
                let new = FormerStop { is_early, ..new.clone() };
                all.is_full |= !put(&mut all.stops, at, new, |it| &mut it.stop);
            }
            HolderChange::FormerResume { ref ended, is_partly_resumed, .. } => {
                all.stops.retain(|it| !ended.contains(&(it.holder, it.set)));
                all.is_partly_resumed = is_partly_resumed;
                all.is_full &= is_partly_resumed || !all.stops.is_empty();
            }
            HolderChange::FormerLeave(_, set) => {
                for left in Vec::from_iter(all.stops.extract_if(.., |it| it.set == Some(set))) {
                    if all.stops.iter().all(|it| it.holder != left.holder) {
                        all.stops.push(FormerStop { set: None, is_early: false, ..left });
                    }
                }
            }
            _ => return,
        }
        let is_kept = !all.stops.is_empty() || all.is_partly_resumed;
        self.added.former_stops.set(index, slot, is_kept.then_some(all));
    }
}
