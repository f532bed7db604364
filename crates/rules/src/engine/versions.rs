//! Compares two versions of one interlock, separation or demand, and says how the earlier one goes on.
//!
//! The cells of the earlier version hold what happened before the edit. The version in the file, its *heir*, reads them
//! under its own patterns and limits, and actors that the heir no longer names stay under the earlier patterns.
//!
//! That is unsafe if the edit also *splits* the rule: it lets the heir allow more, and has another rule forbid it instead.
//! That *rival* starts empty, so the earlier version then keeps its own triggers, and takes only what is stricter.
//! So it does if the heir would [miscount](Versions::miscounts) its places.

use super::{Form, Pattern, Role, Rule, Target, digest};
use tidegate_base::{ActorId, Cluster, Span};

type Patterns = [(Role, Pattern)];

/// The cluster says which listed actors a type stands for.
#[derive(Clone, Copy)]
pub(super) struct Versions<'a> {
    pub old: &'a Rule,
    pub heir: &'a Rule,
    pub cluster: &'a Cluster,
}

impl Versions<'_> {
    /// The earlier version as it goes on.
    pub(super) fn continued(self, is_split: bool) -> Rule {
        let Self { old, heir, cluster } = self;
        if !is_split {
            let patterns = [heir.patterns.clone(), self.left_out()].concat();
            return Rule {
                id: old.id,
                patterns,
                sees_safety: old.sees_safety || heir.sees_safety,
                ..heir.clone()
            };
        }
        let patterns = [old.patterns.clone(), held_only_by(cluster, heir, old)].concat();
        Rule { patterns, form: stricter(&old.form, &heir.form), ..old.clone() }
    }

    /// The messages that an interlock no longer holds, and the triggers at actors where the heir has none.
    pub(super) fn left_out(self) -> Vec<(Role, Pattern)> {
        let Self { old, heir, cluster } = self;
        let mut left = without(cluster, &old.patterns, &heir.patterns, |_, (role, _)| *role != Role::Gated);
        // An actor that can still free a place must also take one. Any other might take places that nobody frees.
        let can_end = left.iter().any(|(role, _)| *role == Role::Ends);
        left.retain(|(role, _)| *role != Role::Gated && can_end);
        if old.is_interlock() {
            left.extend(held_only_by(cluster, old, heir));
        }
        left
    }

    /// Whether `at_most` comes or goes together with an `until`. Of the places that were taken under both files, that
    /// would free all where its own file frees one.
    pub(super) fn miscounts(self) -> bool {
        let Self { old, heir, cluster } = self;
        let (counted, other) = if old.counts() { (old, heir) } else { (heir, old) };
        let own = unmatched(cluster, &counted.patterns, &other.patterns);
        old.counts() != heir.counts()
            && own.iter().any(|(role, _)| *role == Role::Ends)
            && meet(cluster, (Role::Starts, &old.patterns), (Role::Starts, &heir.patterns))
    }

    /// Whether the earlier version, read under its heir, could allow what both it and this `rival` forbid.
    pub(super) fn is_split_by(self, rival: &Rule) -> bool {
        let Self { old, heir, cluster } = self;
        let merged = self.continued(false);
        let mut new_ends = unmatched(cluster, &heir.patterns, &old.patterns);
        // An `until` that the rival has too is harmless, unless it frees only one place there.
        if heir.counts() || !rival.counts() {
            new_ends = unmatched(cluster, &new_ends, &rival.patterns);
        }
        let lost = unmatched(cluster, &old.patterns, &merged.patterns);
        new_ends.iter().any(|(role, _)| *role == Role::Ends)
            || [Role::Gated, Role::Starts]
                .into_iter()
                .any(|role| meet(cluster, (role, &lost), (role, &rival.patterns)))
            || stricter(&old.form, &heir.form) != heir.form
            || old.counts() != heir.counts()
    }
}

impl Rule {
    /// Whether its cells hold messages back or owe alarms. Those of other rules permit.
    pub(super) fn is_binding(&self) -> bool {
        matches!(self.form, Form::Interlock { .. } | Form::Separation { .. } | Form::Demand { .. })
    }

    pub(super) fn counts(&self) -> bool {
        matches!(self.form, Form::Interlock { at_most: Some(_), .. })
    }

    /// Whether it is another rule than `old`, and one turn can make both hold the same message or owe an alarm.
    pub(super) fn overlaps(&self, old: &Self, cluster: &Cluster) -> bool {
        let meets = |own, its| meet(cluster, (own, &self.patterns), (its, &old.patterns));
        let follows = |its| meets(Role::Starts, its);
        let has_same_cause = match (&self.form, &old.form) {
            _ if !self.is_binding() || self.family == old.family => return false,
            (Form::Demand { .. }, Form::Demand { .. }) => return follows(Role::Starts),
            (Form::Interlock { .. }, Form::Requires(_)) => follows(Role::Ends),
            (Form::Separation { .. }, Form::Requires(limits)) => {
                follows(Role::Ends) || limits.at_least > Span::ZERO && follows(Role::Starts)
            }
            (Form::Separation { .. }, Form::Recurring(_)) => follows(Role::Starts),
            _ => old.is_binding() && follows(Role::Starts),
        };
        has_same_cause && meets(Role::Gated, Role::Gated)
    }

    /// A digest of all that decides what it remembers. An interlock counts the same places under any `at_most`.
    pub(super) fn memory_digest(&self) -> u64 {
        let limit = match self.form {
            Form::Separation { at_least: limit } | Form::Demand { within: limit, .. } => Some(limit),
            _ => None,
        };
        digest(&(self.family, &self.patterns, limit, self.counts()))
    }
}

/// The old form with the stricter of the two limits.
fn stricter(old: &Form, new: &Form) -> Form {
    let mut form = old.clone();
    match (&mut form, new) {
        (Form::Separation { at_least }, Form::Separation { at_least: new }) => {
            *at_least = (*at_least).max(*new)
        }
        (Form::Demand { within, .. }, Form::Demand { within: new, .. }) => *within = (*within).min(*new),
        (Form::Interlock { at_most: Some(places), .. }, Form::Interlock { at_most: new, .. }) => {
            *places = new.unwrap_or(1).min(*places);
        }
        _ => {}
    }
    form
}

/// What `rule` holds and `other` does not. What opens `other` is left out, or it could never open.
fn held_only_by(cluster: &Cluster, rule: &Rule, other: &Rule) -> Vec<(Role, Pattern)> {
    let mut held = unmatched(cluster, &rule.patterns, &other.patterns);
    held.retain(|(role, _)| *role == Role::Gated);
    without(cluster, &held, &other.patterns, |(_, own), (role, its)| {
        *role == Role::Ends && own.kind == its.kind
    })
}

/// What these patterns match, and the `others` do not match in the same role.
pub(super) fn unmatched(cluster: &Cluster, patterns: &Patterns, others: &Patterns) -> Vec<(Role, Pattern)> {
    without(cluster, patterns, others, |(role, own), (its_role, its)| {
        (role, own.kind, &own.key) == (its_role, its.kind, &its.key)
            && (its.from.is_none() || its.from == own.from)
    })
}

/// Takes from each pattern the targets of those `others` that `count` against it.
fn without(
    cluster: &Cluster,
    patterns: &Patterns,
    others: &Patterns,
    count: impl Fn(&(Role, Pattern), &(Role, Pattern)) -> bool,
) -> Vec<(Role, Pattern)> {
    let rest = |own: &(Role, Pattern)| {
        let others = Vec::from_iter(others.iter().filter(|other| count(own, other)));
        let is_left = |&target: &Target| !others.iter().any(|(_, other)| other.covers(target, cluster));
        let to = Vec::from_iter(own.1.to.iter().copied().filter(is_left));
        (!to.is_empty()).then(|| (own.0, Pattern { to, ..own.1.clone() }))
    };
    patterns.iter().filter_map(rest).collect()
}

/// Whether some message can play each role under its list.
fn meet(
    cluster: &Cluster,
    (role, patterns): (Role, &Patterns),
    (other_role, others): (Role, &Patterns),
) -> bool {
    let reaches = |one: &Pattern, other: &Pattern| {
        one.to.iter().any(|&target| other.covers(target, cluster) || other.names_in_a_set(target.widest()))
    };
    patterns.iter().filter(|(its, _)| *its == role).any(|(_, one)| {
        let mut others = others.iter().filter(|(its, other)| *its == other_role && other.kind == one.kind);
        others.any(|(_, other)| reaches(one, other) || reaches(other, one))
    })
}

impl Pattern {
    /// Whether it names all that the target stands for.
    fn covers(&self, target: Target, cluster: &Cluster) -> bool {
        let spec = |actor: ActorId| cluster.shard(actor.shard)?.actors.get(actor.slot as usize);
        let its_type = target.actor().and_then(spec).map(|spec| Target::Type(spec.actor_type));
        [target, target.widest()].into_iter().chain(its_type).any(|name| self.to.binary_search(&name).is_ok())
    }

    /// Whether it names this actor as a member of any dynamic set.
    pub(super) fn names_in_a_set(&self, actor: Target) -> bool {
        let roaming = &self.to[self.to.partition_point(|it| it.widest() == *it)..];
        roaming.binary_search_by_key(&actor, |target| target.widest()).is_ok()
    }
}

impl Target {
    pub(super) fn actor(self) -> Option<ActorId> {
        if let Self::Actor(actor) = self.widest() { Some(actor) } else { None }
    }
}
