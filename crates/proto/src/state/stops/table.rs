//! One table for each actor says which stops stand. The bar on its commands, the listings and a set's new members read
//! only that.
//!
//! Every stop's turn writes a row for its kind, scope and holder, and a later copy only raises that row's date. Only a
//! resume's turn [ends](crate::leader) a row. No leave and no edit does.

use serde::{Deserialize, Serialize};

use crate::state::{State, stops::sets::push_within};
use crate::{
    FIRST_SPAWNED_SLOT, Kind, Moment, SetId, UpperTime,
    rules::digest,
    sets::{KeptStop, Stopper},
};

/// So many resumes are remembered. To forget one can only stop a machine again.
const RESUMES_MAX: usize = 16;

/// To whom a stop was sent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Scope {
    Actor,
    /// It stays so after the actor has left that set.
    Set(SetId),
    /// The resume of any set fits it. It is a default stop, or is from a release that kept no scope.
    Unknown,
}

impl Scope {
    pub(crate) fn set(self) -> Option<SetId> {
        if let Self::Set(set) = self { Some(set) } else { None }
    }
}

/// How the rules that bound the actor then have paired a stop. That lasts when the actor leaves their set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Paired {
    No,
    /// Only by rules with a `key`, so it holds only the messages with its own.
    ByKey,
    Wholly,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Progress {
    /// The actor has had no turn for it. It is owed one, or has had a default stop or a hold in its place.
    Inherited,
    /// Its handler has set the latch.
    Latched,
    /// A resume has run since and has left it standing. That may have cleared the latch, so the row bars commands.
    PassedOver,
}

/// How recent a row's latest copy is.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RowDate {
    /// When its last turn ended, or else when it was written.
    pub ran: Moment,
    /// When a later copy was given, which has had no turn.
    pub late: Option<Moment>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StopRow {
    /// Copies of one kind, scope and holder have the same one.
    pub id: u64,
    pub stop: KeptStop,
    pub scope: Scope,
    pub paired: Paired,
    /// A resume that ended such stops when it came. It still does if an edit names another.
    pub resume: Kind,
    /// The set's resume cannot pass the actor by, so the row shows that the set is stopped.
    pub speaks_for_set: bool,
    /// It stands for all those of its kind that found no room.
    pub is_overflow: bool,
    pub progress: Progress,
    pub date: RowDate,
}

impl StopRow {
    pub(crate) fn speaks_for(&self, set: SetId) -> bool {
        self.speaks_for_set && self.scope == Scope::Set(set)
    }

    pub(crate) fn as_overflow(&self) -> Self {
        let stop = KeptStop::new(self.stop.kind, Stopper::Unknown, Default::default(), self.stop.since);
        Self { id: digest(&stop.kind), stop, scope: Scope::Unknown, is_overflow: true, ..*self }
    }
}

/// A resume that has had its turn.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeptResume {
    /// It has its fields if they are short, or rules pair by them.
    pub message: KeptStop,
    /// `None` if it was sent to the actor alone.
    pub set: Option<SetId>,
    /// It is no older than this.
    pub decided: UpperTime,
    /// Its key reaches the actor only because a stop of that key stood there, so it ends no other.
    pub is_for_own_stops: bool,
    /// The rows of sets that it has ended, each with the end of its last turn.
    pub ended: Vec<(u64, Moment)>,
    /// The sets that the actor has joined since. It says nothing of their stops, unless it was sent to them.
    pub joined: Vec<SetId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StopTable {
    rows: Vec<StopRow>,
    /// The latest of each sort, so that a stop which comes late does not undo them.
    resumes: Vec<KeptResume>,
}

impl StopTable {
    fn add(&mut self, new: &StopRow) {
        let others = self.rows.iter().filter(|it| it.id != new.id).map(|it| &it.stop);
        let room = KeptStop::room_beside(others).unwrap_or(0);
        // Only so many keys can be issued, and no rule knows of an unpaired one's stop.
        let is_exempt = new.is_overflow || new.paired == Paired::No && new.stop.from.key_name().is_some();
        let room = if is_exempt { room.max(new.stop.bytes()) } else { room };
        let fits = new.stop.bytes() <= room;
        match self.rows.iter_mut().find(|it| it.id == new.id) {
            Some(old) => {
                old.stop = old.stop.merged(&new.stop, room);
                old.paired = old.paired.max(new.paired);
                old.speaks_for_set |= new.speaks_for_set;
                // A further turn sets the latch again, but only the row's end lifts its bar.
                if old.progress == Progress::Inherited || new.progress == Progress::PassedOver {
                    old.progress = new.progress;
                }
                old.date = if old.date.ran.upper <= new.date.ran.upper { new.date } else { old.date };
            }
            None if fits => self.rows.push(new.clone()),
            None => self.add(&new.as_overflow()),
        }
    }

    fn resume(&mut self, ResumeTurn { ended, passed_over, resume, .. }: &ResumeTurn) {
        self.rows.retain(|row| !ended.contains(&(row.id, row.date)));
        for row in self.rows.iter_mut().filter(|row| passed_over.contains(&row.id)) {
            row.progress = Progress::PassedOver;
        }
        if let Some(new) = resume {
            let sort = |it: &KeptResume| (it.message.kind, it.set, it.is_for_own_stops);
            self.resumes.retain(|old| {
                (sort(old), &old.message.from, &old.message.payload)
                    != (sort(new), &new.message.from, &new.message.payload)
                    || old.decided > new.decided
            });
            push_within(&mut self.resumes, new.clone(), RESUMES_MAX);
        }
    }
}

/// What a resume's turn does to its actor's table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ResumeTurn {
    /// Each with the date that it had. A group's turn may count only after a later copy has come.
    pub ended: Vec<(u64, RowDate)>,
    pub passed_over: Vec<u64>,
    /// It leaves a stop of the whole actor standing, so its own commands are refused.
    pub moves_nothing: bool,
    /// To be remembered.
    pub resume: Option<KeptResume>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StopChange {
    Add(u32, StopRow),
    Resume(u32, ResumeTurn),
    Join(u32, SetId),
    Leave(u32, SetId),
    /// A stop that an earlier release has left standing.
    Adopt(u32, StopRow),
    /// Every actor has those, and the earlier release's lists go.
    Adopted,
    /// These take the place of the row with that id.
    Replace(u32, u64, Vec<StopRow>),
    /// No row is from this [key](Stopper::UnmetKey) any more.
    Met(std::sync::Arc<str>),
}

impl StopChange {
    /// No less than its encoded size.
    pub(crate) fn bytes(&self) -> usize {
        16 + match self {
            Self::Add(_, row) | Self::Adopt(_, row) => 64 + row.stop.bytes(),
            Self::Resume(_, ResumeTurn { ended, passed_over, resume, .. }) => {
                let kept = resume.as_ref().map_or(0, |it| 32 + it.message.bytes() + 30 * it.ended.len());
                52 * ended.len() + 10 * passed_over.len() + kept
            }
            Self::Replace(.., rows) => rows.iter().map(|it| 80 + it.stop.bytes()).sum(),
            Self::Met(name) => name.len(),
            Self::Join(..) | Self::Leave(..) | Self::Adopted => 0,
        }
    }
}

impl State {
    #[inline]
    pub(crate) fn stop_rows(&self, slot: u32) -> &[StopRow] {
        self.added.stop_tables.get(&slot).map_or(&[], |it| &it.rows)
    }

    pub(crate) fn kept_resumes(&self, slot: u32) -> &[KeptResume] {
        self.added.stop_tables.get(&slot).map_or(&[], |it| &it.resumes)
    }

    /// The living actors at which some stop stands.
    pub(crate) fn stopped_actors(&self) -> impl Iterator<Item = u32> {
        let stopped = self.added.stop_tables.iter().filter(|(_, table)| !table.rows.is_empty());
        stopped.map(|(&slot, _)| slot).filter(|slot| self.actors.contains_key(slot))
    }

    /// Until then, the stops of an earlier release are in no table.
    pub(crate) fn has_adopted_stops(&self) -> bool {
        self.added.has_adopted_stops.contains_key(&())
    }

    pub(in crate::state) fn apply_stop_change(&mut self, index: u64, change: &StopChange) {
        if let StopChange::Add(_, row) | StopChange::Adopt(_, row) = change
            && let Stopper::UnmetKey(name) = &row.stop.from
        {
            self.added.unmet_keys.set(index, name.clone(), Some(()));
        }
        match *change {
            StopChange::Add(slot, ref new) => {
                if self.stop_rows(slot).iter().all(|it| it.progress != Progress::Latched) {
                    self.note_stop_entry(index, slot, index);
                }
                self.edit_stop_table(index, slot, |table| table.add(new));
            }
            StopChange::Resume(slot, ref turn) => {
                // A resume's command must not pass for that of a stop in the same entry.
                self.note_stop_entry(index, slot, index + 1);
                self.edit_stop_table(index, slot, |table| table.resume(turn));
            }
            StopChange::Join(slot, set) => self.edit_stop_table(index, slot, |table| {
                let lacking = table.resumes.iter_mut().filter(|it| !it.joined.contains(&set));
                lacking.for_each(|it| it.joined.push(set));
            }),
            StopChange::Leave(slot, set) => self.edit_stop_table(index, slot, |table| {
                table.rows.iter_mut().for_each(|it| it.speaks_for_set &= it.scope != Scope::Set(set));
            }),
            StopChange::Adopt(slot, ref row) => self.edit_stop_table(index, slot, |table| table.add(row)),
            StopChange::Replace(slot, id, ref rows) => self.edit_stop_table(index, slot, |table| {
                table.rows.retain(|it| it.id != id);
                rows.iter().for_each(|it| table.add(it));
            }),
            StopChange::Met(ref name) => self.added.unmet_keys.set(index, name.clone(), None),
            StopChange::Adopted => {
                for slot in Vec::from_iter(self.added.former_stops.keys().copied()) {
                    self.added.former_stops.set(index, slot, None);
                }
                self.added.history.forget_former_stops(index);
                self.added.has_adopted_stops.set(index, (), Some(true));
            }
        }
    }

    fn note_stop_entry(&mut self, index: u64, slot: u32, first: u64) {
        if slot < FIRST_SPAWNED_SLOT && self.added.stop_entries.get(&slot) < Some(&first) {
            self.added.stop_entries.set(index, slot, Some(first));
        }
    }

    fn edit_stop_table(&mut self, index: u64, slot: u32, edit: impl FnOnce(&mut StopTable)) {
        let mut table = self.added.stop_tables.get(&slot).cloned().unwrap_or_default();
        edit(&mut table);
        let is_kept = self.actors.contains_key(&slot) && !(table.rows.is_empty() && table.resumes.is_empty());
        self.added.stop_tables.set(index, slot, is_kept.then_some(table));
    }
}
