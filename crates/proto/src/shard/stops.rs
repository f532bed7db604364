//! Reads which stops stand, for every inquiry that shows them.

use std::collections::{BTreeMap, BTreeSet};

use super::inspector::Inspector;
use crate::{
    ActorId, Kind, Moment, Priority, SetId, Shown, Span,
    history::{Contents, Ending, Happened, Source, Told, WallTime},
    inquiry::Standing,
    rules::{BY_SENDER, Cell, CellKey, Mark, Occupant, Rule},
    sets::{KeptStop, SetStop, Stopper},
    state::{Fact, Holders, StopList, StopRow},
};

impl Inspector {
    fn holders(&self) -> Holders<'_> {
        Holders { shard: self.shard, state: &self.state, rules: &self.file, program: &*self.program }
    }

    /// The stops that stand at one actor, or at all. The oldest come first.
    pub(crate) fn actor_stops(&self, of: Option<u32>) -> Vec<Standing> {
        let slots = self.state.stopped_actors().filter(|&slot| of.is_none_or(|of| of == slot));
        let rows =
            slots.flat_map(|slot| self.state.stop_rows(slot).iter().map(move |row| self.of_row(slot, row)));
        let mut all = Vec::from_iter(rows);
        all.sort_by_key(|it| (it.stop.at, it.stop.slot));
        all
    }

    fn of_row(&self, slot: u32, row: &StopRow) -> Standing {
        let marks = self.holders().pairing(slot, row);
        let is_open_to_keys = !self.holders().is_resume(slot, row.resume);
        let fields =
            if marks.is_empty() { Vec::new() } else { self.holders().paired_fields(slot, &row.stop) };
        self.standing(
            (Some(slot), row.scope.set()),
            &row.stop,
            (fields, is_open_to_keys || marks.iter().any(|it| it.names_holder)),
        )
    }

    /// `fields` are what rules pair the stop by. It `has_no_lock_outs` under a `paired_by`, or if no resume ends it.
    fn standing(
        &self,
        (slot, set): (Option<u32>, Option<SetId>),
        stop: &KeptStop,
        (mut fields, has_no_lock_outs): (Vec<(String, String)>, bool),
    ) -> Standing {
        let is_lock_out = stop.from.locks_out() && !has_no_lock_outs;
        fields.retain(|it| it.0 != BY_SENDER || !matches!(stop.from, Stopper::Alarm(_)));
        let is_gone = self.is_gone(&stop.from);
        let operator_may_end = is_lock_out || is_gone && fields.iter().any(|it| it.0 == BY_SENDER);
        let key = stop.from.key_name().filter(|_| is_lock_out);
        fields.extend(key.map(|name| (BY_SENDER.into(), format!("client {name}"))));
        Standing { operator_may_end, ..Standing::new(set, fields, self.told(slot, stop)) }
    }

    fn is_gone(&self, holder: &Stopper) -> bool {
        match holder {
            Stopper::Actor(actor) => {
                self.cluster.retirements.actors.contains(actor)
                    || self.state.added.set_facts.contains_key(&Fact::Gone(*actor))
                    || actor.shard == self.shard && self.state.has_retired(actor.slot)
            }
            from => from.key_name().is_some_and(|name| self.revoked.contains(&**name)),
        }
    }

    /// What holds each actor by an interlock and by no row. The stop that closed it may have been resumed while the rule
    /// was out of the file, or the rule still is.
    pub(crate) fn closed_interlocks(&self) -> Vec<Standing> {
        let is_former = |rule: &Rule| rule.is_interlock() && !self.file.has(rule.id);
        let has_former = self.state.added.rulebook.pages().values().any(|page| is_former(&page.rule));
        let (mut closed, mut all) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        if !has_former && !self.file.has_any_holders() {
            return all;
        }
        for (key, cell) in self.state.cells.iter().filter(|(_, cell)| cell.is_closed()) {
            closed.entry((key.slot, key.rule)).or_default().push((key, cell));
        }
        let has_closed = BTreeSet::from_iter(closed.keys().map(|it| it.0));
        for (&slot, actor) in self.state.actors.iter().filter(|it| has_former || has_closed.contains(it.0)) {
            let id = ActorId { shard: self.shard, slot };
            for rule in self.rules.concerning(id, actor.actor_type, &self.state) {
                let cells = closed.get(&(slot, rule.id)).map_or(&[][..], Vec::as_slice);
                let places = match (is_former(&rule), rule.is_shared()) {
                    // It binds its members until its owner has found it open.
                    (true, true) => [Vec::new()].into(),
                    (true, false) => self.places(cells, &[]),
                    (false, false) if !cells.is_empty() => self.places_without_rows(slot, &rule, cells),
                    (false, _) => continue,
                };
                all.extend(places.into_iter().filter_map(|holder| {
                    let (kind, at) = self.rules.last_closing(rule.id, slot, &self.state.cells)?;
                    let stop =
                        self.unknown(Some(slot), kind, at.map_or(self.wall_time, |it| self.wall_time_of(it)));
                    let sender =
                        holder.iter().find(|it| it.0 == BY_SENDER).and_then(|it| Occupant::parse(&it.1));
                    let operator_may_end = sender.is_some_and(|it| self.is_gone(&it.into()));
                    let former_rule = is_former(&rule).then(|| rule.name.clone());
                    Some(Standing { set: None, holder, operator_may_end, stop, former_rule })
                }));
            }
        }
        all
    }

    fn places(&self, cells: &[(&CellKey, &Cell)], stops: &[Mark]) -> BTreeSet<Vec<(String, String)>> {
        cells.iter().flat_map(|(key, cell)| self.rules.taken_places(key, cell, stops)).collect()
    }

    /// Of a rule in the file. Only a stop's place ever has a row, and an overflow row may stand for any.
    fn places_without_rows(
        &self,
        slot: u32,
        rule: &Rule,
        cells: &[(&CellKey, &Cell)],
    ) -> BTreeSet<Vec<(String, String)>> {
        let (rows, holders) = (self.state.stop_rows(slot), self.holders());
        let is_stop = |kind| holders.resumes_of(slot, kind).is_some();
        if !self.file.is_held_only_by(rule.id, is_stop)
            || rows.iter().any(|it| it.stop.from == Stopper::Unknown)
        {
            return BTreeSet::new();
        }
        let stops = rows.iter().flat_map(|row| row.stop.copies());
        let mut places =
            self.places(cells, &Vec::from_iter(stops.flat_map(|it| holders.closing_marks(slot, &it))));
        places.remove(&Vec::new());
        places
    }

    /// Those of the dynamic sets that this shard is the primary owner of.
    pub(crate) fn set_stops(&self) -> Vec<Standing> {
        let mut all = Vec::new();
        for (&set, _) in self.cluster.dynamic_sets.iter().filter(|(_, it)| it.primary_owner() == self.shard) {
            let listed = self.state.set_stops(StopList::Standing(set));
            all.extend(listed.iter().map(|it| self.of_set(set, it)));
            for (&fact, &at) in self.state.added.set_facts.iter() {
                if let Fact::Open(of, kind, _) = fact
                    && of == set
                    && listed.iter().all(|it| it.stop.kind != kind)
                {
                    let stop = self.unknown(None, kind, self.wall_time_of(at));
                    all.push(Standing::new(Some(set), Vec::new(), stop));
                }
            }
        }
        all
    }

    fn of_set(&self, set: SetId, SetStop { holder, stop, .. }: &SetStop) -> Standing {
        if holder.name.is_none() {
            return Standing::new(Some(set), Vec::new(), self.unknown(None, stop.kind, stop.since));
        }
        let (pair, message) = ((holder.stop, holder.resume), (stop.kind, &stop.from, &stop.payload[..]));
        let fields = self.holders().holder_in_set(&self.cluster, set, pair, message).unwrap_or_default();
        self.standing(
            (None, Some(set)),
            stop,
            (fields, self.holders().names_holder_in_set(&self.cluster, set, pair)),
        )
    }

    fn told(&self, slot: Option<u32>, KeptStop { kind, from, payload, since, .. }: &KeptStop) -> Told {
        let letter = Contents { kind: *kind, priority: Priority::Safety, payload: None };
        let what =
            Happened::Message { from: from.source(), letter, ending: Ending::Delivered, took: Span::ZERO };
        Told {
            at: *since,
            slot,
            what: Some(what),
            shown: Some(Shown::of(&*self.program, *kind, (*from != Stopper::Unknown).then_some(payload))),
        }
    }

    /// A stop of which only the kind is known.
    fn unknown(&self, slot: Option<u32>, kind: Kind, at: WallTime) -> Told {
        let letter = Contents { kind, priority: Priority::Safety, payload: None };
        let what =
            Happened::Message { from: Source::Unknown, letter, ending: Ending::Delivered, took: Span::ZERO };
        Told { at, slot, what: Some(what), shown: Some(Shown::of(&*self.program, kind, None)) }
    }

    /// The latest that it can have been, since a full outage hides how long ago.
    fn wall_time_of(&self, moment: Moment) -> WallTime {
        self.wall_time - self.now.since(moment).least.0 / 1000
    }
}
