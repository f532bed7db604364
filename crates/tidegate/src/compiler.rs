//! Fits each version of the layout to a node's app.

use std::{collections::BTreeSet, sync::Arc};

use tidegate_node::{
    layout::{Findings, Keepers, Version, in_order},
    link::Digest,
};
use tidegate_proto::{ActorId, Cluster, Phase, Pool, Program, rules::Rules};
use tidegate_rules::{self as rules, Compiled};

use crate::{ActorInfo, App, Catalogue, Directory, Error, file_error::Source, layout::meaning_of};

pub(crate) struct Compiler(pub App);

impl Compiler {
    pub(crate) fn file(
        &self,
        source: Source<'_>,
        cluster: &Cluster,
        keepers: &Keepers,
    ) -> Result<Compiled, Error> {
        let Compiled { rules, plain_words } =
            rules::compile_keeping(source.text, cluster, &for_rules(self.0.catalogue()), keepers)
                .map_err(|why| source.error(Some(source.span_of_line(why.line)), why.problem, why.fix))?;
        let file = digest(source.text, &rules);
        Ok(Compiled { rules: rules.of_file(file), plain_words })
    }

    /// The rules that hold at the version's step, and those that are left once its change has ended.
    fn rules(&self, version: &Version) -> Result<[Rules; 2], Error> {
        let (texts, target) = version.texts().zip(version.target()).ok_or_else(Error::unreadable_layout)?;
        let compile = |text: Option<&Arc<str>>, cluster: &Cluster| {
            let source = Source { name: "rules", text: text.ok_or_else(Error::unreadable_layout)? };
            Ok::<_, Error>(self.file(source, cluster, &texts.keepers)?.rules)
        };
        let new = compile(texts.rules.last(), &target)?;
        let present =
            match version.former().map(|former| compile(texts.rules.first(), &former)).transpose()? {
                None => new.clone(),
                Some(old) if version.head().phase() == Phase::Activate => new.clone().braking_like(&old),
                Some(old) => old.alongside(&new)?,
            };
        Ok([present, new])
    }

    fn program(&self, version: &Version) -> Result<Arc<dyn Program>, Error> {
        Ok(self.0.bind(&Directory::new(version.cluster().ok_or_else(Error::unreadable_layout)?).into())?)
    }
}

impl tidegate_node::Compiler for Compiler {
    fn vet(&self, version: &Version) -> Result<Findings, String> {
        let [both, rules] = self.program(version).and_then(|_| self.rules(version)).map_err(with_help)?;
        let (texts, target) = version.texts().zip(version.target()).unwrap_or_default();
        let keepers = Keepers::from_iter(rules.keepers().map(|(rule, actors)| (rule.into(), actors.into())));
        for (rule, actors) in &keepers {
            if texts.keepers.get(rule).is_some_and(|before| before != actors) {
                return Err(format!(
                    "with other keepers, the shared rule {rule} would forget all that it remembers; leave its `kept_by` \
                     out, or rename it to let it start empty"
                ));
            } else if actors.iter().any(|actor| target.is_shard_retired(actor.shard)) {
                return Err(format!(
                    "the shared rule {rule} is kept in a zone that would be retired; first rename it, with a `kept_by` \
                     in other zones"
                ));
            }
        }
        Ok(Findings::new(notes(version.head().step, &target, [&both, &rules]), keepers))
    }

    fn compile(&self, version: &Version) -> Result<(Arc<Rules>, Arc<dyn Program>), String> {
        let ([rules, _], program) =
            (self.rules(version).map_err(with_help)?, self.program(version).map_err(with_help)?);
        Ok((rules.into(), program))
    }
}

/// What the change that is at this step will do to machines, given the rules of `both` files and the new ones.
fn notes(step: u32, target: &Cluster, [both, rules]: [&Rules; 2]) -> Vec<String> {
    let (changes, activation) = (&target.changes, Phase::Activate.step_near(step));
    let joined = changes.joined.iter().map(|((actor, _), step)| (actor, step));
    let new = BTreeSet::from_iter(
        changes.added.iter().chain(joined).filter(|it| *it.1 == activation).map(|it| *it.0),
    );
    let is_machine = |it: &ActorId| target.shard(it.shard).is_some_and(|it| it.pool == Pool::Equipment);
    let machines = new.into_iter().filter(is_machine);
    let (stopped, others): (_, Vec<_>) =
        machines.partition(|&actor| rules.trips().of(actor).next().is_some());
    let owners = BTreeSet::from_iter(target.endpoints.iter().filter_map(|it| it.actor));
    let (mut barred, unstoppable): (Vec<_>, _) = others.into_iter().partition(|actor| owners.contains(actor));
    for (&endpoint, _) in changes.owned.iter().filter(|it| *it.1 == step) {
        let lacks_trip = |&owner: &ActorId| rules.trips().of(owner).all(|trip| trip.endpoint != endpoint);
        barred.extend(target.endpoints[endpoint.0 as usize].actor.filter(is_machine).filter(lacks_trip));
    }
    let retired = changes.retired.iter().filter(|(_, gone)| **gone > step).map(|it| *it.0).collect();
    let loses_trips =
        |&actor: &ActorId| !target.is_retired(actor) && rules.trips().of(actor).next().is_none();
    let unbraked = both.trips().iter().map(|trip| trip.actor).filter(loses_trips).collect();
    let say = |(actors, words): (Vec<ActorId>, _)| {
        let names = Vec::from_iter(actors.into_iter().filter_map(|it| Some(&target.actor(it)?.name)));
        (!names.is_empty()).then(|| format!("{words}: {}.", in_order(names)))
    };
    let notes = [
        (stopped, "These will stop, and need a resume"),
        (barred, "These have endpoints with no trip, which get no command until a `resume`"),
        (unstoppable, "These have no endpoint of their own, so nothing can stop them when they join"),
        (unbraked, "These will have no trip any more, so a stop will brake them only through their actors"),
        (retired, "These will lose their state for good"),
    ];
    notes.into_iter().filter_map(say).collect()
}

fn with_help(why: Error) -> String {
    miette::Diagnostic::help(&why).map_or_else(|| why.to_string(), |help| format!("{why}; {help}"))
}

/// What two nodes must agree on: all that the file says but `history`, however it is laid out. The compiled rules
/// follow the program's handlers, which differ during an upgrade, so only the shared rules' identities count.
fn digest(text: &str, rules: &Rules) -> u64 {
    Digest::of(&(meaning_of(text, Some("history")), rules.shared_ids().collect::<Vec<_>>())).brief()
}

fn for_rules(catalogue: &Catalogue) -> rules::Catalogue {
    let handled = |actor: &ActorInfo, safety| {
        actor
            .handlers
            .iter()
            .filter(|handler| handler.safety == safety)
            .map(|handler| handler.kind.clone())
            .collect()
    };
    let actor_types = catalogue.actors.iter().map(|actor| rules::ActorTypeInfo {
        spawnable: actor.spawnable,
        name: actor.name.into(),
        ordinary: handled(actor, false),
        safety: handled(actor, true),
    });
    let kinds = catalogue.kinds.iter().map(|kind| rules::KindInfo {
        name: kind.name.clone(),
        fields: kind.fields.iter().map(|&field| field.into()).collect(),
        encode: kind.encode_table,
        own_kind: kind.own_kind,
        nameless: (!catalogue
            .kinds
            .iter()
            .any(|it| it.rust_type == kind.rust_type && it.name == kind.type_name))
        .then(|| crate::Kind(tidegate_proto::name_hash(kind.type_name))),
        key_type: kind.key_type,
    });
    rules::Catalogue { actor_types: actor_types.collect(), kinds: kinds.collect() }
}
