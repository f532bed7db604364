//! What a program offers for rules to name.

use tidegate_base::{Kind, name_hash};

/// A program's actor types and message kinds. Ids are the `name_hash` of these names.
#[derive(Clone, Debug, Default)]
pub struct Catalogue {
    pub actor_types: Vec<ActorTypeInfo>,
    /// Every kind that an actor handles or that a rule may send to an endpoint.
    pub kinds: Vec<KindInfo>,
}

#[derive(Clone, Debug)]
pub struct ActorTypeInfo {
    pub name: String,
    /// Names of the kinds that its ordinary handlers take.
    pub ordinary: Vec<String>,
    /// Names of the kinds that its latch takes.
    pub safety: Vec<String>,
    /// Whether there can be more of them than the cluster file lists.
    pub spawnable: bool,
}

#[derive(Clone, Debug)]
pub struct KindInfo {
    pub name: String,
    /// The fields that `Program::field` can read.
    pub fields: Vec<String>,
    /// Of one of those fields.
    pub key_type: fn(&str) -> KeyType,
    /// Makes the payload of a message that a rule sends, from the fields that the file gives it.
    pub encode: fn(toml::Table) -> Result<Vec<u8>, String>,
    /// The kind that such a payload says it is, where one type has several names.
    pub own_kind: fn(&[u8]) -> Option<Kind>,
    /// What that is for a type that does not choose among its names.
    pub nameless: Option<Kind>,
}

impl KindInfo {
    /// The payload of a message that a rule sends under this name. Under another than its own it would fail every turn.
    pub(crate) fn make(&self, fields: toml::Table) -> Result<Vec<u8>, String> {
        let payload = (self.encode)(fields)?;
        match (self.own_kind)(&payload) {
            Some(own) if own != Kind(name_hash(&self.name)) && Some(own) != self.nameless => {
                Err("these fields make it a message of another name".into())
            }
            _ => Ok(payload),
        }
    }
}

/// The values that a field can have, as far as keys tell them apart. An option or a newtype is like what it holds.
#[derive(Clone, Debug, PartialEq)]
pub enum KeyType {
    Text,
    /// An enum, which can equal text or another enum.
    Variants(&'static [&'static str]),
    /// It holds a collection whose equal values can be written differently.
    Unordered,
    /// In words. It can equal only a type with the same words.
    Other(String),
}
