//! Replacing the rules on a running cluster.
//!
//! Every node first adds the new rules to the old, and only then do nodes drop the old. Nodes serve
//! together only if they have a file in common, so the old rules hold until the new ones do.

use super::{CellKey, Form, Rule, Rules, Target};
use crate::{ActorId, ActorType};

/// Two rules that cannot be in force together, even while one replaces the other.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("the old rule {old} and the new rule {new} could both claim a member of a gathered group")]
pub struct Incompatible {
    pub old: String,
    pub new: String,
}

impl Rules {
    /// The rules of both files. One that is in both, perhaps with other limits, is taken from `next`.
    pub fn alongside(&self, next: &Self) -> Result<Self, Incompatible> {
        let leaving = || self.rules.iter().filter(|old| next.rule(old.id).is_none());
        for old in leaving() {
            if let Some(new) = next.rules.iter().find(|new| old.competes_with(new)) {
                return Err(Incompatible { old: old.name.clone(), new: new.name.clone() });
            }
        }
        let trips = self.trips.iter().chain(next.trips.iter()).cloned().collect();
        Ok(Self::from(leaving().chain(&next.rules).cloned().collect::<Vec<_>>()).with_trips(trips))
    }

    /// The rules across actors that remember something, and where. With other keepers, one starts empty.
    pub fn keepers(&self) -> impl Iterator<Item = (&str, &[ActorId])> {
        let remembers = |rule: &&Rule| rule.is_shared() && !matches!(rule.form, Form::Atomic { .. });
        self.rules.iter().filter(remembers).map(|rule| (rule.name.as_str(), rule.keepers.as_slice()))
    }

    /// A new leader drops the cells that it would not keep up to date, or a later one could trust them.
    pub(crate) fn maintains(&self, cell: &CellKey, actor_type: ActorType) -> bool {
        let targets = [Target::Type(actor_type), Target::Actor(cell.actor())];
        let covers = |to: &[Target]| {
            let (always, roaming) = to.split_at(to.partition_point(|target| target.widest() == *target));
            targets.iter().any(|target| always.binary_search(target).is_ok())
                || roaming.binary_search_by_key(&targets[1], |target| target.widest()).is_ok()
        };
        self.rule(cell.rule).is_some_and(|rule| {
            rule.is_shared() || rule.patterns.iter().any(|(_, pattern)| covers(&pattern.to))
        })
    }
}

impl Rule {
    fn competes_with(&self, other: &Self) -> bool {
        let gathers = |rule: &Self| matches!(rule.form, Form::Atomic { .. });
        let same_kind =
            self.patterns.iter().any(|(_, a)| other.patterns.iter().any(|(_, b)| a.kind == b.kind));
        (gathers(self) || gathers(other)) && self.is_shared() && other.is_shared() && same_kind
    }
}
