//! The names under which [`ActorDef::handles_as`](crate::ActorDef::handles_as) has registered types.

use std::{collections::BTreeMap, sync::RwLock};

use tidegate_proto::{Kind, name_hash};

use crate::Message;

/// A kind is the hash of its name in any app, and a message is encoded without one at hand.
static NAMES: RwLock<BTreeMap<Kind, &'static str>> = RwLock::new(BTreeMap::new());

pub(crate) fn register(name: &str) {
    let mut names = NAMES.write().expect("nothing panics with it");
    names.entry(Kind(name_hash(name))).or_insert_with(|| String::from(name).leak());
}

/// The name of the kind under which this value is sent.
pub(crate) fn name_of<M: Message>(message: &M) -> &'static str {
    match message.kind() {
        kind if kind == const { Kind(name_hash(M::NAME)) } => M::NAME,
        kind => NAMES.read().expect("nothing panics with it").get(&kind).copied().unwrap_or(M::NAME),
    }
}
