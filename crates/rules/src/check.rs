//! Rejects a rule that is wrong taken alone.

use crate::engine::{Form, Key, Role};
use tidegate_base::Priority;

use crate::{Error, forms::Draft, names::Names, pattern::Matcher};

pub(crate) fn check(rule: &Draft<'_>, names: &Names<'_>) -> Result<(), Error> {
    rule.matchers.iter().try_for_each(|matcher| spares_safety(rule, matcher))?;
    keyed_throughout(rule)?;
    crate::keys::check(rule)?;
    has_owners(rule)?;
    if matches!(rule.form, Form::Atomic { .. }) {
        return members_distinct(rule);
    }
    same_actors_throughout(rule, names)?;
    can_open(rule)
}

fn spares_safety(rule: &Draft<'_>, matcher: &Matcher<'_>) -> Result<(), Error> {
    let kind = &matcher.kind.name;
    let (problem, fix) = match (&rule.form, matcher.role) {
        (Form::Terms(terms), _) if terms.release.is_none() => {
            if terms.priority.is_none_or(|priority| (priority == Priority::Safety) == matcher.safety) {
                return Ok(());
            }
            (format!("a rule cannot change whether {kind} is a safety message"), "remove `priority`")
        }
        _ if !matcher.safety => return Ok(()),
        (_, Role::Gated | Role::Member(_)) => {
            (format!("this could delay {kind}, a safety message"), "hold back the ordinary messages instead")
        }
        _ if rule.shared => (
            format!("{kind} is a safety message, so it cannot trigger a rule on another actor"),
            "send it to every actor concerned, and remove `shared`",
        ),
        (Form::Interlock { at_most: Some(_), .. }, _) => (
            format!("{kind} is a safety message, which can overtake the turns that it would be counted with"),
            "remove `at_most`",
        ),
        _ => return Ok(()),
    };
    Err(matcher.error(problem, fix))
}

/// A rule across actors keeps its keys with actors that the cluster file lists.
fn has_owners(rule: &Draft<'_>) -> Result<(), Error> {
    let Some(first) = rule.matchers.first().filter(|_| rule.shared && rule.owners.is_empty()) else {
        return Ok(());
    };
    Err(first.error(
        "this rule across actors has only spawned actors, or a set that starts empty, to keep it",
        "name a listed actor in `kept_by`",
    ))
}

fn keyed_throughout(rule: &Draft<'_>) -> Result<(), Error> {
    let (bare, keyed): (Vec<_>, Vec<_>) =
        rule.matchers.iter().partition(|matcher| matcher.pattern.key == Key::Constant);
    match (bare.first(), keyed.first()) {
        (_, Some(keyed)) if matches!(rule.form, Form::Terms(_)) => {
            Err(keyed.error("this rule matches no messages with each other", "remove `key`"))
        }
        (Some(bare), Some(keyed)) => Err(bare.error(
            format!("{} has no key, so it can never match {}, which has one", bare.words, keyed.words),
            "give every pattern a key, or put one `key` on the rule",
        )),
        _ => Ok(()),
    }
}

/// A rule that is not shared sees one actor at a time, so each actor must take every part of it.
fn same_actors_throughout(rule: &Draft<'_>, names: &Names<'_>) -> Result<(), Error> {
    let (roles, fix): (&[Role], _) = match rule.form {
        _ if !rule.shared => (
            &[Role::Gated, Role::Starts, Role::Ends],
            "add `shared = true` if the rule is across actors, or else narrow `scope`",
        ),
        Form::Interlock { paired_by: Key::Target, .. } => {
            (&[Role::Starts, Role::Ends], "add `paired_by = \"@anyone\"` if another actor may open it")
        }
        _ => return Ok(()),
    };
    let all = || rule.matchers.iter().filter(|matcher| roles.contains(&matcher.role));
    for &role in roles {
        let Some(lacking) = rule.with_role(role).next() else { continue };
        let actors = rule.actors(role);
        for other in all() {
            if let Some(&actor) = other.to.actors.difference(&actors).next() {
                let actor = &names.spec(actor).name;
                let problem = format!("`{actor}` takes {} but never {}", other.words, lacking.words);
                return Err(lacking.error(problem, fix));
            }
        }
    }
    Ok(())
}

fn can_open(rule: &Draft<'_>) -> Result<(), Error> {
    let also = |matcher: &Matcher<'_>, role| {
        rule.with_role(role).any(|other| other.covers(matcher) && other.pattern.key == matcher.pattern.key)
    };
    if matches!(rule.form, Form::Requires(_) | Form::Interlock { .. })
        && let Some(both) = rule.with_role(Role::Ends).find(|ends| also(ends, Role::Starts))
    {
        return Err(both
            .error(format!("{} would both open and close this rule", both.words), "remove one of the two"));
    }
    if matches!(rule.form, Form::Interlock { .. })
        && let Some(held) = rule.with_role(Role::Ends).find(|ends| also(ends, Role::Gated))
    {
        let problem = format!("{} is held by the interlock that it should open", held.words);
        return Err(held.error(problem, "remove it from `message`"));
    }
    Ok(())
}

/// Members are filled as their messages come, which is only right if no choice can be regretted.
fn members_distinct(rule: &Draft<'_>) -> Result<(), Error> {
    let members = &rule.matchers;
    for member in members {
        let alike = members.iter().filter(|other| other.pattern == member.pattern).count();
        if alike > member.to.actors.len() {
            let problem = format!("this group needs {alike} different actors that take {}", member.words);
            return Err(member.error(problem, "widen `scope` or `to`"));
        }
        let clashes = |other: &&Matcher<'_>| {
            other.pattern != member.pattern && !other.to.actors.is_disjoint(&member.to.actors)
        };
        if let Some(other) = members.iter().find(clashes) {
            let problem = format!("one actor could be both the member {} and {}", member.words, other.words);
            return Err(
                other.error(problem, "use `to`, so that members are alike or have no actor in common")
            );
        }
    }
    Ok(())
}
