//! An app's types, as shards record them.

use tidegate_proto::{Cluster, Form, Manifest, Part, Purpose, name_hash};

use crate::{Catalogue, directory::actors_of};

/// Only of the actor types that can live in this cluster, so that others can be added and removed freely.
pub(crate) fn manifest(app: &Catalogue, cluster: &Cluster) -> Manifest {
    let (mut current, mut migrated, mut handlers) = (Vec::new(), Vec::new(), Vec::new());
    let is_listed = |name| actors_of(cluster).any(|(_, actor)| actor.actor_type.0 == name_hash(name));
    for actor in app.actors.iter().filter(|actor| actor.spawnable || is_listed(actor.name)) {
        for (part, editions) in [Part::Body, Part::Latch].into_iter().zip(&actor.editions) {
            let mut forms = editions.iter().map(|edition| Form {
                name: actor.name.into(),
                purpose: Purpose::State { part, version: edition.version },
                fingerprint: edition.fingerprint,
            });
            current.extend(forms.next());
            migrated.extend(forms);
        }
        for kind in &app.kinds {
            let Some(handler) = actor.handlers.iter().find(|it| it.kind == kind.name) else { continue };
            let (name, fingerprint) = (kind.name.as_str(), kind.fingerprint);
            current.push(Form { name: name.into(), purpose: Purpose::Message, fingerprint });
            handlers.push((actor.name, name, if handler.safety { Part::Latch } else { Part::Body }));
        }
    }
    let spawnable = app.actors.iter().filter(|actor| actor.spawnable).map(|actor| actor.name);
    Manifest::new(current, migrated, handlers, spawnable.collect())
}
