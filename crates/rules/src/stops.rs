//! Says which messages are stops and which are resumes, and refuses a file that leaves it open.

use std::collections::BTreeSet;

use crate::engine::{Form, Role, Target};
use tidegate_base::{Address, Kind, Priority, name_hash};

use crate::{
    Error, PlainWords, forms::Draft, names::Names, pattern::Matcher, source::Source, trips::Declared,
};

/// Which way each message goes.
pub(crate) struct Directions {
    /// They are never dropped for being old.
    pub stops: BTreeSet<Kind>,
    /// Safety messages that undo a stop, and so are dropped if they were decided before it.
    pub resumes: BTreeSet<Kind>,
    /// The stops that the file does not call so.
    pub implied: Vec<Kind>,
    pub words: Vec<PlainWords>,
}

pub(crate) fn read(
    source: &Source<'_>,
    names: &Names<'_>,
    drafts: &[Draft<'_>],
    trips: &[Declared],
) -> Result<Directions, Error> {
    let trips = || trips.iter().filter(|trip| !trip.specs.is_empty() || !trip.spawnable.is_empty());
    let mut resumes: BTreeSet<_> = trips().map(|trip| trip.resume).collect();
    let (mut stops, mut words) = (trips().map(|trip| trip.stop).collect::<BTreeSet<_>>(), Vec::new());
    for key in ["stops", "resumes"] {
        for item in source.root().items(key)? {
            let name = &names.kind(item)?.name;
            let (own, other, text) = match key {
                "stops" => (&mut stops, &resumes, "is a stop, and is never dropped for being old"),
                _ => (&mut resumes, &stops, "may move a machine, so a later stop supersedes it"),
            };
            let kind = Kind(name_hash(name));
            if own.insert(kind) && other.contains(&kind) {
                let problem = format!("{name} cannot be both a stop and a resume");
                return Err(item.error(problem, format!("take it out of `{key}`")));
            }
            words.push(PlainWords { rule: key.into(), line: item.line(), text: format!("{name} {text}.") });
        }
    }
    stops.extend(named("stop").filter(|kind| !resumes.contains(kind)));
    resumes.extend(named("resume").filter(|kind| !stops.contains(kind)));
    let rules: Vec<_> = drafts.iter().filter_map(sides).collect();
    let has_stop = |side: &[&Matcher<'_>]| side.iter().any(|it| stops.contains(&it.pattern.kind));
    let openers = rules.iter().filter(|(closers, _)| has_stop(closers)).flat_map(|(_, openers)| openers);
    resumes.extend(openers.filter(|it| it.safety).map(|it| it.pattern.kind).filter(|it| !stops.contains(it)));

    let is_unsaid = |it: &&&Matcher<'_>| {
        it.safety && !stops.contains(&it.pattern.kind) && !resumes.contains(&it.pattern.kind)
    };
    let mut implied = Vec::new();
    for (closers, openers) in rules.iter().filter(|(_, openers)| !has_stop(openers)) {
        for closer in closers.iter().filter(is_unsaid) {
            if let Some(opener) = openers.iter().find(is_unsaid) {
                let (closes, opens) = (&closer.kind.name, &opener.kind.name);
                let (first, second) =
                    (declaration(source, "stops", closes), declaration(source, "stops", opens));
                return Err(closer.error(
                    format!(
                        "{closes} and {opens} are both safety messages, and nothing says which is the stop"
                    ),
                    format!(
                        "at the top of the file, write {first} if {closes} brakes, and {second} if {opens} does"
                    ),
                ));
            }
            implied.push(closer.pattern.kind);
        }
    }
    stops.extend(&implied);
    for draft in drafts {
        if let Form::Demand { otherwise: alarm, .. } = &draft.form
            && alarm.priority == Priority::Safety
            && alarm.to.iter().any(|to| matches!(to, Address::Endpoint(_)))
            && !stops.contains(&alarm.kind)
            && !resumes.contains(&alarm.kind)
        {
            let name = &draft.alarm_kind;
            let [stop, resume] = ["stops", "resumes"].map(|key| declaration(source, key, name));
            return Err(Error::new(
                draft.line,
                format!(
                    "{name} goes to an endpoint as a safety command, and nothing says whether it is a stop"
                ),
                format!(
                    "at the top of the file, write {stop} if it never moves a machine, and {resume} if it may"
                ),
            ));
        }
    }
    Ok(Directions { stops, resumes, implied, words })
}

/// The kinds of this name, with or without a capital.
fn named(name: &str) -> impl Iterator<Item = Kind> {
    let capital = name[..1].to_uppercase() + &name[1..];
    [name_hash(name), name_hash(&capital)].into_iter().map(Kind)
}

/// One of the file's lists, with this name added.
fn declaration(source: &Source<'_>, key: &'static str, name: &str) -> String {
    let listed = source.root().items(key).unwrap_or_default();
    let all: Vec<_> = listed.iter().filter_map(|item| item.text().ok()).chain([name]).collect();
    format!("{key} = {all:?}")
}

/// The messages that close a rule, and those that open it.
fn sides<'a, 'n>(rule: &'a Draft<'n>) -> Option<(Vec<&'a Matcher<'n>>, Vec<&'a Matcher<'n>>)> {
    let side = |role| rule.with_role(role).collect();
    match rule.form {
        Form::Interlock { .. } => Some((side(Role::Starts), side(Role::Ends))),
        Form::Requires(_) => Some((side(Role::Ends), side(Role::Starts))),
        _ => None,
    }
}

/// Whether a rule counts places, and the file has its `until` wait for its `after`, as in a bounded buffer. Such an
/// `until` is meant to be sent before the place is taken.
pub(crate) fn awaits_its_closing(rule: &Draft<'_>, drafts: &[Draft<'_>], names: &Names<'_>) -> bool {
    let has_all = |wider: &Matcher<'_>, own: &Matcher<'_>| {
        let is_named = |&target: &Target| {
            let wholes = match target {
                Target::Type(_) => [target; 2],
                Target::Actor(actor) | Target::While { actor, .. } => {
                    [Target::Actor(actor), Target::Type(names.spec(actor).actor_type)]
                }
            };
            wider.named.iter().any(|it| *it == target || wholes.contains(it))
        };
        (wider.pattern.kind, &wider.pattern.key) == (own.pattern.kind, &own.pattern.key)
            && (wider.pattern.from.is_none() || wider.pattern.from == own.pattern.from)
            && (wider.named == own.named || own.named.iter().all(is_named))
    };
    let shares = |other: &Draft<'_>, its: Role, own: Role| {
        rule.with_role(own).all(|a| other.with_role(its).any(|b| has_all(b, a)))
    };
    // Any other permit would let the `until` run without having waited for this place.
    let has_no_other_permit = |other: &Draft<'_>| {
        let closes = |it: &Matcher<'_>| {
            let is_same = |own: &Matcher<'_>| {
                own.pattern.kind == it.pattern.kind && own.pattern.from == it.pattern.from
            };
            rule.with_role(Role::Starts).any(is_same)
        };
        (rule.shared || !other.shared) && other.with_role(Role::Starts).all(closes)
    };
    matches!(rule.form, Form::Interlock { at_most: Some(_), .. })
        && drafts.iter().any(|other| {
            matches!(other.form, Form::Requires(_))
                && shares(other, Role::Gated, Role::Ends)
                && shares(other, Role::Starts, Role::Starts)
                && has_no_other_permit(other)
        })
}
