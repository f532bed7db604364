//! Fills each actor's table with the stops that a release up to 0.8.0 has left standing.
//!
//! # Why it is safe
//!
//! Those releases kept a stop in up to three places: a list of the paired ones, the cells of the interlock that paired it,
//! and the history's note of the first since a resume. Each gives a row, and the history's records give its sender and
//! fields. Nothing says whether a key could resume, so each locks the others out until it [shows](meet_keys) that it
//! cannot. No turn runs before the last table is logged, so a leader that falls in between leaves the next one the same work.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    leavers, news,
    primary_owner::note_fact,
    table::{change, holders, new_row, sender_with, unknown_stop, wall_time},
};
use crate::{
    Kind, Part, SetId,
    history::{Contents, Ending, Happened, RESUME, Ring, STOP, Source, WallTime},
    leader::context::{Context, View},
    rules::{Mark, Occupant},
    sets::{KeptStop, Stopper},
    state::{Fact, Paired, Presence, Progress, Scope, StopChange, StopRow, StopSort},
};

/// A safety turn, as the history has it.
struct Record {
    message: KeptStop,
    has_fields: bool,
}

pub(in crate::leader) fn adopt(cx: &mut Context) {
    if cx.state().has_adopted_stops() {
        return;
    }
    let (view, history) = (cx.view(), &cx.state().added.history);
    let (mut records, mut firsts) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for (_, row) in history.ring(Ring::Safety).rows_from(0) {
        if let Some((slot, record)) =
            row.slot.and_then(|slot| Some((slot, read(view, slot, row.at, row.what)?)))
        {
            records.entry(slot).or_default().push(record);
        }
    }
    for (slot, resume, at, what) in history.former_stops() {
        let unknown =
            || Record { message: KeptStop { since: at, ..unknown_stop(view, STOP) }, has_fields: false };
        firsts.entry(slot).or_default().push((resume, read(view, slot, at, what).unwrap_or_else(unknown)));
    }
    let has_had_any = view
        .state
        .actors
        .iter()
        .filter(|&(&slot, it)| it.latch_version > 0 || !view.state.stop_dates(slot).is_empty());
    let (mut tables, mut undated) = (Vec::new(), Vec::new());
    for slot in BTreeSet::from_iter(has_had_any.map(|(&slot, _)| slot)) {
        let (records, firsts) =
            (records.remove(&slot).unwrap_or_default(), firsts.remove(&slot).unwrap_or_default());
        let mut table = Table { view, slot, records, firsts, rows: Vec::new() };
        table.add_listed();
        table.add_holders_of_cells();
        table.add_recorded();
        undated.extend(table.may_lack_some().then_some(slot));
        tables.push((slot, table.rows));
    }
    for (slot, rows) in tables {
        rows.into_iter().for_each(|row| cx.log.record(change(StopChange::Adopt(slot, row))));
    }
    for slot in undated {
        note_fact(cx, Fact::UndatedStop(cx.view().actor(slot)), Some(cx.now));
    }
    cx.log.record(change(StopChange::Adopted));
}

/// Learns from the keys that have connected since whether their stops from before the upgrade are lock-outs. Call it on a tick.
pub(in crate::leader) fn meet_keys(cx: &mut Context) {
    let (view, mut ops) = (cx.view(), Vec::new());
    let clients = view.host.permits.clients().take_while(|_| !view.state.added.unmet_keys.is_empty());
    let mut met = BTreeMap::<_, Vec<_>>::new();
    for permit in clients.filter_map(|it| view.host.permit(it)) {
        if view.state.added.unmet_keys.contains_key(&permit.name) {
            met.entry(permit.name.clone()).or_default().push(permit);
        }
    }
    for (name, permits) in met {
        let unmet = Stopper::UnmetKey(name.clone());
        for slot in view.state.stopped_actors() {
            for row in view.state.stop_rows(slot).iter().filter(|it| it.stop.from == unmet) {
                let resumes = holders(view).resumes_of(slot, row.stop.kind).unwrap_or(vec![row.resume]);
                // Several keys may have that name.
                let senders = permits.iter().map(|it| sender_with(view, slot, it, &resumes));
                let from = senders.max_by_key(Stopper::locks_out).expect("one has connected");
                let row = StopRow { stop: KeptStop { from, ..row.stop.clone() }, ..*row };
                ops.push(change(StopChange::Replace(slot, row.id, vec![row])));
            }
        }
        ops.push(change(StopChange::Met(name)));
    }
    ops.into_iter().for_each(|op| cx.log.record(op));
}

fn read(view: View, slot: u32, since: WallTime, what: &[u8]) -> Option<Record> {
    let Ok(Happened::Message {
        from, letter: Contents { kind, payload, .. }, ending: Ending::Delivered, ..
    }) = postcard::from_bytes(what)
    else {
        return None;
    };
    let from = match if let Source::Replay(holder) = from { *holder } else { from } {
        Source::Key(name) => Stopper::UnmetKey(name.into()),
        Source::Actor(actor) => Stopper::Actor(actor),
        Source::Timer => Stopper::Actor(view.actor(slot)),
        Source::Alarm(actor) => Stopper::Alarm(actor),
        _ => Stopper::Nobody,
    };
    let has_fields = payload.is_some();
    Some(Record { message: KeptStop::new(kind, from, payload.unwrap_or_default(), since), has_fields })
}

struct Table<'a> {
    view: View<'a>,
    slot: u32,
    /// The oldest come first.
    records: Vec<Record>,
    /// The first stop since each resume, which the ring may have dropped.
    firsts: Vec<(Kind, Record)>,
    rows: Vec<StopRow>,
}

impl Table<'_> {
    /// Whether no resume has run since a stop of this kind, as far as the history knows.
    fn awaited_resume(&self, kind: Kind) -> Option<Kind> {
        self.firsts.iter().find(|it| it.1.message.kind == kind).map(|it| it.0)
    }

    fn row(&self, stop: &KeptStop, set: Option<SetId>) -> StopRow {
        let resumes = || holders(self.view).resumes_of(self.slot, stop.kind);
        let resume = self.awaited_resume(stop.kind).or_else(|| Some(resumes()?[0])).unwrap_or(RESUME);
        let row = new_row(self.view, (self.slot, set), stop, resume);
        let is_partly_resumed =
            self.view.state.added.former_stops.get(&self.slot).is_some_and(|it| it.is_partly_resumed);
        let was_resumed = is_partly_resumed || self.awaited_resume(stop.kind).is_none();
        let progress =
            if row.paired != Paired::No && was_resumed { Progress::PassedOver } else { Progress::Latched };
        // A stop that is sent to the actor alone from now on has a row of its own.
        let (id, scope) = set.map_or((!row.id, Scope::Unknown), |_| (row.id, row.scope));
        StopRow { id, scope, progress, ..row }
    }

    fn add_listed(&mut self) {
        let (view, slot) = (self.view, self.slot);
        let Some(list) = view.state.added.former_stops.get(&slot) else { return };
        let mut places = view.state.places.get(&slot).into_iter().flatten();
        let has_left = places.any(|it| matches!(it.standing, Presence::Left { .. }));
        for old in &list.stops {
            let marks = holders(view).pairing_marks(slot, &old.stop);
            let is_awaited = self.awaited_resume(old.stop.kind).is_some();
            if !is_awaited && old.set.is_none() && marks.iter().all(|it| !it.is_closed(&view.state.cells)) {
                continue;
            }
            // The list has an alarm under its actor's name.
            let is_same =
                |it: &&KeptStop| (it.kind, it.from.address()) == (old.stop.kind, old.stop.from.address());
            let from =
                self.all_records().map(|it| &it.message).filter(is_same).last().map(|it| it.from.clone());
            let mut row = self
                .row(&KeptStop { from: from.unwrap_or(old.stop.from.clone()), ..old.stop.clone() }, old.set);
            row.speaks_for_set &= !old.is_early;
            if row.paired == Paired::No && has_left && is_awaited && !marks.is_empty() {
                row.paired = Paired::Wholly;
            }
            self.rows.push(row);
        }
        if let Some(last) = self.rows.last().filter(|_| list.is_full) {
            self.rows.push(last.as_overflow());
        }
    }

    fn all_records(&self) -> impl Iterator<Item = &Record> {
        self.firsts.iter().map(|it| &it.1).chain(&self.records)
    }

    /// Releases before 0.8.0 kept no list, and that one listed only a trip's stops and the usual one.
    fn add_holders_of_cells(&mut self) {
        let (view, slot, holders) = (self.view, self.slot, holders(self.view));
        let closes =
            |stop: &KeptStop, mark| holders.pairing_marks(slot, stop).iter().any(|it| it.is_same(mark));
        let kinds = view.host.rules.named_stops().filter(|&it| holders.resumes_of(slot, it).is_some());
        let closed =
            kinds.flat_map(|kind| holders.whole_marks(slot, kind).into_iter().map(move |it| (kind, it)));
        for (kind, mark) in &Vec::from_iter(closed) {
            if !mark.binds || self.rows.iter().any(|it| closes(&it.stop, mark)) {
                continue;
            }
            let records = self.all_records().filter(|it| it.has_fields).map(|it| &it.message);
            let recorded = records.filter(|it| closes(it, mark)).last().cloned();
            let set = news::stopped_in(view, slot, *kind).first().copied();
            let row = match recorded.or_else(|| self.stop_of_sender(*kind, mark)) {
                Some(stop) => self.row(&stop, None),
                None => StopRow { paired: Paired::Wholly, ..self.row(&unknown_stop(view, *kind), set) }
                    .as_overflow(),
            };
            let progress =
                if self.awaited_resume(*kind).is_some() { row.progress } else { Progress::PassedOver };
            self.rows.push(StopRow { progress, ..row });
        }
    }

    /// For a holder of which the history has no record any more.
    fn stop_of_sender(&self, kind: Kind, mark: &Mark) -> Option<KeptStop> {
        let from = match Occupant::parse(mark.holder()).filter(|_| mark.is_by_sender)? {
            Occupant::Key(name) => Stopper::UnmetKey(name.into()),
            Occupant::Actor(actor) => Stopper::Actor(actor),
        };
        let (view, actor) = (self.view, self.view.actor(self.slot));
        let trip = view.host.rules.trips().in_set((actor, None), kind, |_| false);
        let age = mark.closed_at(&view.state.cells).map_or(0, |at| view.now.since(at).least.0 / 1000);
        let payload = trip.map(|it| it.default.clone()).unwrap_or_default();
        Some(KeptStop::new(kind, from, payload, wall_time(view) - age))
    }

    /// The unpaired stops, each under its own sender.
    fn add_recorded(&mut self) {
        let (view, slot) = (self.view, self.slot);
        let unresumed =
            (0..self.records.len()).filter(|&at| self.is_unresumed(at)).map(|at| &self.records[at]);
        let mut rows = Vec::<StopRow>::new();
        for Record { message, has_fields } in self.firsts.iter().map(|it| &it.1).chain(unresumed) {
            let known = || self.rows.iter().chain(&rows).filter(|it| it.stop.kind == message.kind);
            // Rules cannot pair it without its fields.
            let is_unreadable = !has_fields && view.host.rules.has_holders(message.kind);
            if known().any(|it| is_unreadable || it.stop.from.address() == message.from.address()) {
                continue;
            }
            let from = if is_unreadable { Stopper::Unknown } else { message.from.clone() };
            let set = news::stopped_in(view, slot, message.kind).first().copied();
            rows.push(self.row(&KeptStop { from, ..message.clone() }, set));
        }
        self.rows.append(&mut rows);
    }

    /// Whether that record is of a stop, and the history would show a resume of it if there had been one.
    fn is_unresumed(&self, at: usize) -> bool {
        let (view, kind) = (self.view, self.records[at].message.kind);
        let Some(resumes) = holders(view).resumes_of(self.slot, kind) else { return false };
        let is_safety = |&it: &Kind| {
            view.host
                .program
                .handler(view.state.actor_type(self.slot), it)
                .is_some_and(|it| it.part == Part::Latch)
        };
        let may_stand = match leavers::is_trip_or_usual(view, self.slot, kind) {
            true => self.awaited_resume(kind).is_some(),
            false => resumes.iter().all(is_safety),
        };
        may_stand && self.records[at..].iter().all(|it| !resumes.contains(&it.message.kind))
    }

    /// Whether it has had a stop of which nothing shows whether it stands.
    fn may_lack_some(&self) -> bool {
        let (view, slot) = (self.view, self.slot);
        let dated = view.state.stop_dates(slot).iter().filter(|it| it.sort != StopSort::Undeclared);
        let mut kinds = dated.map(|it| it.kind).filter(|&kind| !leavers::is_trip_or_usual(view, slot, kind));
        kinds.any(|kind| {
            holders(view).resumes_of(slot, kind).is_some_and(|resumes| {
                self.rows.iter().all(|it| it.stop.kind != kind)
                    && self.records.iter().all(|it| !resumes.contains(&it.message.kind))
            })
        })
    }
}
