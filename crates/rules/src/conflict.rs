//! Rejects rules that cannot all be met.

use std::collections::{BTreeMap, BTreeSet};

use crate::engine::{Form, Key, Recurring, Role, Target};
use tidegate_base::{Kind, Span};

use crate::{Error, forms::Draft, names::Names, pattern::Matcher, words::time};

pub(crate) fn check(rules: &[Draft<'_>], names: &Names<'_>) -> Result<(), Error> {
    for (at, later) in rules.iter().enumerate() {
        for earlier in &rules[..at] {
            if earlier.name == later.name {
                let problem = format!("the rule on line {} is also called {}", earlier.line, later.name);
                return Err(Error::new(later.line, problem, "give each its own `name`"));
            }
            if let Some(why) = contradiction(earlier, later).or_else(|| contradiction(later, earlier)) {
                let problem =
                    format!("{} contradicts {} on line {}: {why}", later.name, earlier.name, earlier.line);
                return Err(Error::new(later.line, problem, "change one of the two"));
            }
        }
    }
    no_circle(rules, names)
}

/// Why `holder` leaves no way to do what `needer` asks for.
fn contradiction(holder: &Draft<'_>, needer: &Draft<'_>) -> Option<String> {
    let covers = |role, needed| {
        let covered = |wanted: &Matcher<'_>| {
            holder.with_role(role).any(|held| {
                held.covers(wanted) && [&wanted.pattern.key, &Key::Constant].contains(&&held.pattern.key)
            })
        };
        needer.with_role(needed).next().is_some() && needer.with_role(needed).all(covered)
    };
    let follows = |needed| {
        (holder.shared || !needer.shared) && covers(Role::Starts, Role::Starts) && covers(Role::Gated, needed)
    };
    let overlap = || holder.matchers.iter().any(|a| needer.matchers.iter().any(|b| a.overlaps(b)));
    let too_long = |wait: Span, limit: Span| {
        (wait >= limit)
            .then(|| format!("the message must wait {}, yet come within {}", time(wait), time(limit)))
    };
    match (&holder.form, &needer.form) {
        (Form::Terms(held), Form::Terms(needed)) => {
            too_long(held.release?, needed.deadline?).filter(|_| overlap())
        }
        (Form::Separation { at_least }, Form::Requires(limits)) if follows(Role::Gated) => {
            too_long(*at_least, limits.within.into_iter().chain(limits.sent_within).min()?)
        }
        (Form::Separation { at_least }, Form::Demand { within, .. }) if follows(Role::Ends) => {
            too_long(*at_least, *within)
        }
        (Form::Requires(limits), Form::Demand { within, .. }) if follows(Role::Ends) => {
            too_long(limits.at_least, *within)
        }
        (Form::Recurring(cycle), Form::Demand { within, .. }) if follows(Role::Ends) => {
            too_long(cycle.offset, *within)
        }
        (Form::Recurring(a), Form::Recurring(b)) if follows(Role::Gated) && never_open_together(a, b) => {
            Some("their windows are never open together".into())
        }
        (Form::Interlock { at_most: None | Some(1), .. }, Form::Requires(_))
            if follows(Role::Gated)
                && holder.with_role(Role::Ends).all(|opens| {
                    needer.with_role(Role::Ends).any(|revokes| revokes.pattern == opens.pattern)
                }) =>
        {
            Some("the message is held whenever it is permitted".into())
        }
        (Form::Atomic { .. }, _) if needer.shared && overlap() => {
            Some("a member of a group can have no other rule across actors".into())
        }
        _ => None,
    }
}

fn never_open_together(a: &Recurring, b: &Recurring) -> bool {
    let (mut period, mut rest) = (a.every.0, b.every.0);
    while rest != 0 {
        (period, rest) = (rest, period % rest);
    }
    let shift = (b.offset - a.offset).0.rem_euclid(period);
    shift >= a.open_for.0 && period - shift >= b.open_for.0
}

/// Starts from every message that needs another, and frees those whose needs can be met.
fn no_circle(rules: &[Draft<'_>], names: &Names<'_>) -> Result<(), Error> {
    let mut waiting: BTreeMap<(Kind, Target), BTreeSet<usize>> = BTreeMap::new();
    for (at, rule) in rules.iter().enumerate() {
        let needs = matches!(rule.form, Form::Requires(_) | Form::Recurring(_));
        for gated in rule.with_role(Role::Gated).filter(|gated| needs && gated.pattern.from.is_none()) {
            for actor in targets(gated, names) {
                waiting.entry((gated.pattern.kind, actor)).or_default().insert(at);
            }
        }
    }
    loop {
        let can_start = |rule: &Draft<'_>, actor: Target| {
            rule.with_role(Role::Starts).any(|after| {
                let free = |actor: Target| !waiting.contains_key(&(after.pattern.kind, actor));
                if rule.shared {
                    targets(after, names).any(free)
                } else {
                    is_among(actor, after) && free(actor)
                }
            })
        };
        let stuck_on =
            |actor, needs: &BTreeSet<usize>| needs.iter().copied().find(|&at| !can_start(&rules[at], actor));
        let freed: Vec<_> = waiting
            .iter()
            .filter(|&(&(_, actor), needs)| stuck_on(actor, needs).is_none())
            .map(|(&key, _)| key)
            .collect();
        if freed.is_empty() {
            let Some(at) = waiting.iter().find_map(|(&(_, actor), needs)| stuck_on(actor, needs)) else {
                return Ok(());
            };
            let problem = format!(
                "{} can never be met: it waits for {}, and the rules that hold that back wait in a circle",
                rules[at].name,
                rules[at].waits_for()
            );
            return Err(Error::new(rules[at].line, problem, "let one message of the circle come first"));
        }
        for key in freed {
            waiting.remove(&key);
        }
    }
}

fn is_among(target: Target, matcher: &Matcher<'_>) -> bool {
    match target {
        Target::Type(it) => matcher.to.types.contains(&it),
        Target::Actor(actor) | Target::While { actor, .. } => matcher.to.actors.contains(&actor),
    }
}

/// A type stands for those of its actors that are yet to be spawned.
fn targets<'a>(matcher: &'a Matcher<'_>, names: &'a Names<'_>) -> impl Iterator<Item = Target> + 'a {
    let spawned = matcher.to.types.iter().filter(|&&it| names.is_spawnable(it)).map(|&it| Target::Type(it));
    matcher.to.actors.iter().map(|&it| Target::Actor(it)).chain(spawned)
}
