//! Reads `trips`: stops that also go straight to the equipment.

use std::collections::BTreeSet;

use crate::engine::{Form, Role};
use tidegate_base::{
    ActorType, Address, EndpointId, Kind, Part, SAFETY_BYTES_MAX, SetId, TripSpec, Trips, name_hash,
};

use crate::{
    Error, KindInfo, PlainWords,
    forms::Draft,
    names::{Names, Selection},
    source::Table,
};

pub(crate) struct Declared {
    pub specs: Vec<TripSpec>,
    pub stop: Kind,
    pub resume: Kind,
    pub default: tidegate_base::Blob,
    /// The types in its scope of which a turn may make more.
    pub spawnable: Vec<ActorType>,
    pub words: PlainWords,
}

pub(crate) fn combine(trips: &[Declared]) -> Result<Trips, Error> {
    // A spawned actor has no trip of its own to say which way a message goes, so the whole file must agree.
    let is_crossed = |own: &Declared| trips.iter().any(|it| it.stop == own.resume || it.resume == own.stop);
    if let Some(trip) = trips.iter().find(|it| !it.spawnable.is_empty() && is_crossed(it)) {
        return Err(Error::new(
            trip.words.line,
            "this trip covers spawned actors, and another has its stop as a resume, or its resume as a stop",
            "use other messages, or name a set or single actors from the cluster file in its scope",
        ));
    }
    let of_types = trips.iter().flat_map(|trip| trip.spawnable.iter().map(move |&it| (it, trip)));
    let spawned = of_types.map(|(it, trip)| ((it, trip.stop), (trip.resume, trip.default.clone()))).collect();
    Ok(Trips::from_iter(trips.iter().flat_map(|it| it.specs.clone())).with_spawned(spawned))
}

pub(crate) fn read(
    names: &Names<'_>,
    name: &str,
    scope: &Selection,
    table: Table<'_>,
) -> Result<Declared, Error> {
    table.allow(&[&["message", "default", "resume", "endpoint"]])?;
    let stop = safety_kind(names, scope, table, "message", "\"stop\"")?;
    let resume = safety_kind(names, scope, table, "resume", "\"resume\"")?;
    if stop.name == resume.name {
        return Err(table.error("a trip cannot be its own resume", "name the message that ends the stop"));
    }
    let fields = table.get("default").map(|value| value.decode("a table of fields")).transpose()?;
    let default = stop.make(fields.unwrap_or_default()).map_err(|why| {
        let fix = format!("give its fields in `default = {{ .. }}`: {}", stop.fields.join(", "));
        table.error(format!("a default {} cannot be made: {why}", stop.name), fix)
    })?;
    if default.len() > SAFETY_BYTES_MAX {
        return Err(
            table.error("the default stop is too large", format!("keep it to {SAFETY_BYTES_MAX} bytes"))
        );
    }
    let family = table.get("endpoint").map(|value| value.text()).transpose()?;
    let is_named = |name: &str| {
        family.is_none_or(|family| {
            name.strip_prefix(family).is_some_and(|it| it.is_empty() || it.starts_with('/'))
        })
    };
    let endpoints = (0..).map(EndpointId).zip(&names.cluster.endpoints).filter(|(_, it)| is_named(&it.name));
    let owned = endpoints.filter_map(|(endpoint, spec)| Some((endpoint, spec.actor?)));
    let (kinds, default) =
        ([stop, resume].map(|kind| Kind(name_hash(&kind.name))), tidegate_base::Blob::from(default));
    let fixed = Vec::from_iter(scope.written.iter().filter_map(|it| names.cluster.sets.get_key_value(it)));
    let specs: Vec<_> = (owned.filter(|(_, actor)| scope.actors.contains(actor)))
        .map(|(endpoint, actor)| TripSpec {
            actor,
            endpoint,
            stop: kinds[0],
            default: default.clone(),
            has_default: table.get("default").is_some(),
            resume: kinds[1],
            sets: scope.roaming.get(&actor).into_iter().flatten().copied().collect(),
            fixed_sets: (fixed.iter().filter(|(_, members)| members.binary_search(&actor).is_ok()))
                .map(|(name, _)| SetId(name_hash(name)))
                .collect(),
        })
        .collect();
    let covered: BTreeSet<_> = specs.iter().map(|spec| spec.actor).collect();
    if let Some(&actor) = scope.actors.difference(&covered).next() {
        let problem = format!("`{}` has no such endpoint that only it commands", names.spec(actor).name);
        return Err(table.error(
            problem,
            "an `[[endpoint]]` with `each` covers only the actors above it in the cluster file, so add or \
             repeat one below this actor; or leave the actor out of the scope",
        ));
    }
    let spawnable = Vec::from_iter(scope.types.iter().copied().filter(|&it| names.is_spawnable(it)));
    let (stop, resume) = (&stop.name, &resume.name);
    let of_listed = (!specs.is_empty() || spawnable.is_empty()).then(|| {
        format!(
            "A {stop} for {} also goes straight to its gateway, and nothing moves there until its turn counts. \
             A {resume} is missed unless it was sent after the latest one's turn.",
            scope.written.join(", "),
        )
    });
    let of_spawned = spawnable.iter().map(|&it| {
        format!(
            "A spawned {} has no gateway of its own, so only its handler for {stop} brakes. \
             That supersedes any earlier {resume}.",
            names.type_name(it),
        )
    });
    let text = Vec::from_iter(of_listed.into_iter().chain(of_spawned)).join(" ");
    let words = PlainWords { rule: name.into(), line: table.line, text };
    Ok(Declared { specs, stop: kinds[0], resume: kinds[1], default, spawnable, words })
}

/// An endpoint with a trip takes commands from its own actor alone, and an alarm leaves in the name of its cell's actor.
pub(crate) fn allow_alarm(trips: &[Declared], rule: &Draft<'_>, names: &Names<'_>) -> Result<(), Error> {
    let Form::Demand { otherwise, .. } = &rule.form else { return Ok(()) };
    let senders = if rule.shared { rule.owners.iter().copied().collect() } else { rule.actors(Role::Starts) };
    let specs = trips.iter().flat_map(|trip| &trip.specs);
    for trip in specs.filter(|trip| otherwise.to.contains(&Address::Endpoint(trip.endpoint))) {
        if let Some(&other) = senders.iter().find(|&&sender| sender != trip.actor) {
            let endpoint = &names.cluster.endpoints[trip.endpoint.0 as usize].name;
            let problem =
                format!("`{}` may not send to `{endpoint}`, which has a trip", names.spec(other).name);
            let fix = format!("send the alarm to `{}`, which commands it", names.spec(trip.actor).name);
            return Err(Error::new(rule.line, problem, fix));
        }
    }
    Ok(())
}

fn safety_kind<'a>(
    names: &Names<'a>,
    scope: &Selection,
    table: Table<'_>,
    key: &'static str,
    example: &str,
) -> Result<&'a KindInfo, Error> {
    let value = table.need(key, example)?;
    let kind = names.kind(value)?;
    if names.types_in(scope).any(|actor_type| names.handler(actor_type, &kind.name) != Some(Part::Latch)) {
        let problem = format!("not every actor in the scope takes `{}` as a safety message", kind.name);
        return Err(value.error(problem, "give them a safety handler for it, or narrow the scope"));
    }
    Ok(kind)
}
