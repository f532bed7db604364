//! Apps, their catalogue and their saved state.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidegate::{
    ClusterFile, Deployment, Error, Layout, Pool,
    prelude::*,
    proto::{ActorType, Part, Program, name_hash},
};

use crate::{cluster_file::nodes, terminal::*};

fn layout(entries: &str) -> Layout {
    ClusterFile::parse("cluster.toml", &(nodes(0..3, "main") + entries)).unwrap().layout
}

fn mistake(app: App, entries: &str) -> String {
    app.program(&layout(entries)).err().expect("a mistake").to_string()
}

#[test]
fn names_that_clash_are_rejected() {
    #[derive(Serialize, Deserialize)]
    struct First;
    #[derive(Serialize, Deserialize)]
    struct Second;
    #[derive(Serialize, Deserialize)]
    struct Impostor;
    // A known collision of FNV-1a.
    messages!(First = "costarring", Second = "liquid", Impostor = "lift");

    assert!(mistake(App::new().command::<First>().command::<Second>(), "").contains("same hash"));
    assert!(mistake(app().command::<Impostor>(), "").contains("two messages are named \"lift\""));
    assert!(mistake(app().actor(ActorDef::<Crane>::default()), "").contains("two actor types"));
    let twice = ActorDef::<Crane>::default().handles::<Lift>().handles::<Lift>();
    assert!(mistake(App::new().actor(twice), "").contains("two handlers"));
}

#[test]
fn an_app_must_fit_its_cluster() {
    assert!(mistake(app(), "[[actors]]\ntype = 'crain'\ncount = 1").contains("it has: crane, planner"));
    assert!(mistake(app(), "[[actors]]\ntype = 'crane'\ncount = 1").contains("equipment = true"));
}

#[test]
fn a_rule_may_name_only_fields_that_exist() {
    let rules = RULES.replace("\"container\"", "\"box\"");
    let Err(Error::File(error)) = Deployment::new(layout(ENTRIES), &app(), &rules) else {
        panic!("accepted")
    };
    assert_eq!(error.line(), Some(8), "{error}");
}

#[test]
fn the_catalogue_converts_json_both_ways() {
    let app = app();
    let catalogue = app.catalogue();
    assert_eq!(
        catalogue.actors.iter().map(|actor| actor.pool).collect::<Vec<_>>(),
        [Pool::Equipment, Pool::Planning]
    );
    let info = catalogue.kind(lift("").kind()).unwrap();
    assert_eq!(info.fields, ["container", "tonnes"]);
    let payload = info.parse_json(r#"{"tonnes": 7, "container": "Ü \"1\""}"#).unwrap();
    assert_eq!(info.to_json(&payload).unwrap(), r#"{"container":"Ü \"1\"","tonnes":7}"#);
    assert!(info.parse_json(r#"{"container": "A"}"#).unwrap_err().to_string().contains("tonnes"));
    assert!(catalogue.kind(Stop.kind()).unwrap().parse_json("{ }").is_ok());

    let program = app.program(&layout(ENTRIES)).unwrap();
    let field = |name, payload: &[u8]| program.field(info.kind(), name, payload);
    assert_eq!(field("container", &payload).as_deref(), Some("Ü \"1\""));
    assert_eq!(field("tonnes", &payload).as_deref(), Some("7"));
    assert_eq!(field("colour", &payload), None);
    for junk in [&[][..], &[9], b"{", &payload[..payload.len() - 1], &[&payload[..], &[0]].concat()] {
        assert_eq!(field("container", junk), None);
    }
}

macro_rules! yard {
    ($name:ident, $version:literal, { $($field:ident),* }) => {
        #[derive(Default, Serialize, Deserialize)]
        struct $name { $($field: u32),* }
        impl Actor for $name {
            const NAME: &str = "yard";
            const VERSION: u32 = $version;
            type Latch = ();
        }
    };
}
yard!(Old, 1, { free, used });
yard!(Swapped, 1, { used, free });
yard!(New, 2, { size });

/// Loads `saved` and saves it again.
fn resave<A: Actor>(def: ActorDef<A>, saved: &[u8]) -> Result<Vec<u8>, String> {
    let layout = layout("[[actors]]\ntype = 'yard'\ncount = 1");
    let program: Arc<dyn Program> = App::new().actor(def).program(&layout).unwrap();
    let yard = layout.directory().actor("yard/0").unwrap();
    let mut out = Vec::new();
    program.load(yard, ActorType(name_hash("yard")), Part::Body, saved)?.save(&mut out)?;
    Ok(out)
}

#[test]
fn saved_state_is_migrated_or_refused_but_never_guessed() {
    let saved = resave(ActorDef::new(|_| Old { free: 3, used: 4 }), &[]).unwrap();
    assert_eq!(resave(ActorDef::<Old>::default(), &saved), Ok(saved.clone()));

    let migrating = ActorDef::default().migrate(1, |old: Old| New { size: old.free + old.used });
    let newer = resave(migrating, &saved).unwrap();
    assert_eq!(Ok(newer.clone()), resave(ActorDef::new(|_| New { size: 7 }), &[]));

    assert!(resave(ActorDef::<New>::default(), &saved).unwrap_err().contains("no migration from 1"));
    assert!(resave(ActorDef::<Old>::default(), &newer).unwrap_err().contains("saved as version 2"));
    assert!(resave(ActorDef::<Swapped>::default(), &saved).unwrap_err().contains("raise its version"));
    for cut in 1..saved.len() {
        assert!(resave(ActorDef::<Old>::default(), &saved[..cut]).is_err());
    }
    assert!(resave(ActorDef::<Old>::default(), &[&saved[..], &[0]].concat()).is_err());
}
