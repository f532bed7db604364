//! Reads which stops stand, for every inquiry that shows them.

use std::collections::BTreeSet;

use super::{history, inspector::Inspector};
use crate::{
    ActorId, Kind, Moment, Priority, SetId, Shown, Span,
    history::{Contents, Ending, Happened, Source, Told, WallTime},
    inquiry::Standing,
    rules::Rule,
    sets::{KeptStop, SetStop},
    state::{Fact, Holders, StopList},
};

impl Inspector {
    fn holders(&self) -> Holders<'_> {
        Holders { shard: self.shard, state: &self.state, rules: &self.file, program: &*self.program }
    }

    /// The stops of one actor, or of all, that have had no resume of their own. The oldest come first.
    pub(crate) fn actor_stops(&self, of: Option<u32>) -> Vec<Standing> {
        let (holders, mut all) = (self.holders(), Vec::new());
        for slot in holders.candidates().filter(|&slot| of.is_none_or(|of| of == slot)) {
            for (own, _) in holders.standing(slot) {
                let message = (own.stop.kind, &own.stop.from, &own.stop.payload[..]);
                let holder =
                    holders.with_subject(slot, message, |it| self.file.paired_fields(&*self.program, it));
                all.push(Standing::new(own.set, holder, self.told(Some(slot), &own.stop)));
            }
            for (kind, mark) in holders.unlisted(slot) {
                let at = mark.closed_at(&self.state.cells).map_or(self.wall_time, |it| self.wall_time_of(it));
                let holder = vec![(mark.paired_by(&self.file).into(), mark.holder().into())];
                all.push(Standing::new(None, holder, self.unknown(Some(slot), kind, at)));
            }
        }
        let listed = all.len();
        for stop in history::stops(&self.state.added.history, &*self.program, of) {
            if !all[..listed].iter().any(|it| is_same(&it.stop, &stop)) {
                all.push(Standing::new(self.set_of(&stop), Vec::new(), stop));
            }
        }
        // The history keeps the stop of a listed actor that has retired, which no resume can reach.
        all.retain(|it| it.stop.slot.is_some_and(|slot| self.state.actors.contains_key(&slot)));
        all.sort_by_key(|it| (it.stop.at, it.stop.slot));
        all
    }

    /// What holds each actor by an interlock that has left the rules file. The stop that closed it may have been resumed.
    pub(crate) fn former_interlocks(&self) -> Vec<Standing> {
        let (cells, mut all) = (&self.state.cells, Vec::new());
        let is_former = |rule: &Rule| rule.is_interlock() && !self.file.has(rule.id);
        if !self.state.added.rulebook.pages().values().any(|page| is_former(&page.rule)) {
            return all;
        }
        let closed = cells.iter().filter(|(_, cell)| cell.is_closed());
        let closed = BTreeSet::from_iter(closed.map(|(key, _)| (key.rule, key.slot)));
        for (&slot, actor) in self.state.actors.iter() {
            let own =
                self.rules.concerning(ActorId { shard: self.shard, slot }, actor.actor_type, &self.state);
            // A shared one binds its members until its owner has found it open.
            for rule in own.filter(|it| is_former(it) && (it.is_shared() || closed.contains(&(it.id, slot))))
            {
                let Some((kind, at)) = self.rules.last_closing(rule.id, slot, cells) else { continue };
                let stop =
                    self.unknown(Some(slot), kind, at.map_or(self.wall_time, |it| self.wall_time_of(it)));
                all.push(Standing { former_rule: Some(rule.name), ..Standing::new(None, Vec::new(), stop) });
            }
        }
        all
    }

    /// A dynamic set under whose stop of this kind the actor is.
    fn set_of(&self, stop: &Told) -> Option<SetId> {
        let (slot, kind) = (stop.slot?, stop.what.as_ref()?.contents()?.kind);
        let is_under = |&set: &SetId| {
            self.state.added.set_holds.get(&(slot, set, kind)).is_some_and(|it| it.1.stopped.is_some())
        };
        self.cluster.dynamic_sets.keys().copied().find(is_under)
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
        let holder = self.holders().holder_in_set(&self.cluster, set, pair, message).unwrap_or_default();
        Standing::new(Some(set), holder, self.told(None, stop))
    }

    fn told(&self, slot: Option<u32>, KeptStop { kind, from, payload, since }: &KeptStop) -> Told {
        let letter = Contents { kind: *kind, priority: Priority::Safety, payload: None };
        let what =
            Happened::Message { from: from.source(), letter, ending: Ending::Delivered, took: Span::ZERO };
        Told {
            at: *since,
            slot,
            what: Some(what),
            shown: Some(Shown::of(&*self.program, *kind, Some(payload))),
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

/// Whether the history's record of an actor's first stop since its last resume tells of a stop that is listed.
fn is_same(listed: &Told, recorded: &Told) -> bool {
    let [
        Some(Happened::Message { from: own, letter, .. }),
        Some(Happened::Message { from, letter: its, .. }),
    ] = [&listed.what, &recorded.what]
    else {
        return false;
    };
    let is_same_sender = match (own, from) {
        (Source::Unknown, _) | (Source::Default, Source::DefaultStop(_) | Source::StoppedSet) => true,
        (Source::Actor(_), Source::Timer) => true,
        (Source::Actor(own), Source::Alarm(raiser)) => own == raiser,
        (_, Source::Replay(holder)) => own == &**holder,
        _ => own == from,
    };
    is_same_sender && (listed.slot, letter.kind) == (recorded.slot, its.kind)
}
