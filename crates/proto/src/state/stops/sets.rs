//! The stops of each set, by holder.

use serde::{Deserialize, Serialize};

use crate::state::{
    State,
    stops::former::{FormerResume, FormerStop},
};
use crate::{
    Moment, SetId,
    sets::{Holder, KeptStop, SetStop},
};

/// So many resumes are remembered. To forget one can only leave something stopped.
const RESUMES_MAX: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SetStops {
    pub stops: Vec<SetStop>,
    /// Each holder's latest, since news of a stop can come after that of its resume.
    pub resumes: Vec<(Holder, Moment)>,
    /// A stop found no room in the list, so nobody can say when the last has ended.
    pub is_full: bool,
}

/// Which of a shard's lists of a set's stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum StopList {
    /// In the set's primary owner: those that stand.
    Standing(SetId),
    /// Those of which the primary owner has yet to hear.
    Untold(SetId),
    /// Those under which members have left a fixed set.
    Left(SetId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum HolderChange {
    /// These three are only in the logs of 0.8.0.
    FormerStop(u32, FormerStop),
    FormerResume {
        slot: u32,
        /// By holder and set.
        ended: Vec<(u64, Option<SetId>)>,
        resume: Option<FormerResume>,
        is_partly_resumed: bool,
        is_barred: bool,
    },
    FormerLeave(u32, SetId),
    /// It takes the place of its holder's earlier one, and keeps the time of that.
    StopSet(StopList, SetStop),
    EndSetStop(StopList, Holder),
    ResumeSet(SetId, Holder, Moment),
    SetFull(StopList, bool),
}

impl HolderChange {
    /// No less than its encoded size.
    pub(crate) fn bytes(&self) -> usize {
        64 + match self {
            Self::FormerStop(_, FormerStop { stop, .. }) | Self::StopSet(_, SetStop { stop, .. }) => {
                stop.bytes()
            }
            Self::FormerResume { ended, .. } => 16 * ended.len(),
            _ => 0,
        }
    }
}

impl State {
    pub(crate) fn set_stops(&self, list: StopList) -> &[SetStop] {
        self.added.set_stops.get(&list).map_or(&[], |it| &it.stops)
    }

    pub(crate) fn is_full(&self, list: StopList) -> bool {
        self.added.set_stops.get(&list).is_some_and(|it| it.is_full)
    }

    pub(in crate::state) fn apply_holder_change(&mut self, index: u64, change: &HolderChange) {
        match *change {
            HolderChange::FormerStop(slot, _)
            | HolderChange::FormerResume { slot, .. }
            | HolderChange::FormerLeave(slot, _) => self.apply_former_change(index, slot, change),
            HolderChange::StopSet(list, ref new) => self.edit_set_stops(index, list, |all| {
                let at = all.stops.iter().position(|it| it.holder == new.holder);
                let later = |own: Moment, old: Moment| if old.lower > own.lower { old } else { own };
                let old = at.map_or(new, |at| &all.stops[at]);
                let (sent, came) = (later(new.sent, old.sent), later(new.came, old.came));
                all.is_full |=
                    !put(&mut all.stops, at, SetStop { sent, came, ..new.clone() }, |it| &mut it.stop);
            }),
            HolderChange::EndSetStop(list, holder) => {
                self.edit_set_stops(index, list, |all| all.stops.retain(|it| it.holder != holder))
            }
            HolderChange::ResumeSet(set, holder, sent) => {
                self.edit_set_stops(index, StopList::Standing(set), |all| {
                    all.resumes.retain(|it| it.0 != holder);
                    push_within(&mut all.resumes, (holder, sent), RESUMES_MAX);
                })
            }
            HolderChange::SetFull(list, is_full) => {
                self.edit_set_stops(index, list, |all| all.is_full = is_full)
            }
        }
    }

    fn edit_set_stops(&mut self, index: u64, list: StopList, edit: impl FnOnce(&mut SetStops)) {
        let mut all = self.added.set_stops.get(&list).cloned().unwrap_or_default();
        edit(&mut all);
        let is_kept = !all.stops.is_empty() || !all.resumes.is_empty() || all.is_full;
        self.added.set_stops.set(index, list, is_kept.then_some(all));
    }
}

/// Adds a stop, or puts it in the place `at` of its holder's earlier one. False if a new holder finds no room.
pub(super) fn put<T>(
    all: &mut Vec<T>,
    at: Option<usize>,
    mut new: T,
    stop: fn(&mut T) -> &mut KeptStop,
) -> bool {
    let others = all.iter_mut().enumerate().filter(|(its, _)| Some(*its) != at).map(|(_, it)| &*stop(it));
    let room = KeptStop::room_beside(others).unwrap_or(0);
    let fits = stop(&mut new).bytes() <= room;
    match at {
        Some(at) => {
            let merged = stop(&mut all[at]).merged(stop(&mut new), room);
            *stop(&mut new) = merged;
            all[at] = new;
        }
        None if fits => all.push(new),
        None => return false,
    }
    true
}

pub(super) fn push_within<T>(all: &mut Vec<T>, new: T, most: usize) {
    all.push(new);
    all.drain(..all.len().saturating_sub(most));
}
