//! A program's actor types, message kinds and fields, by name.

use std::{any::TypeId, time::Duration};

use serde::Serialize;
use tidegate_proto::{Blob, Kind, Pool, name_hash};

use crate::{
    CodecError, Json, Message,
    actor::Edition,
    aliases,
    keys::{self, Positions},
    payload::{self, Format},
    reflect,
    shape::{self, Shape},
};

/// What an [`App`](crate::App) knows, for tools that do not have its Rust types.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Catalogue {
    /// In the order in which they were added.
    pub actors: Vec<ActorInfo>,
    /// Every kind that an actor handles or that was added as a command.
    pub kinds: Vec<KindInfo>,
}

/// One actor type.
#[derive(Clone, Debug, Serialize)]
pub struct ActorInfo {
    /// Its [`Actor::NAME`](crate::Actor::NAME).
    pub name: &'static str,
    /// `Equipment` if it has a safety handler.
    pub pool: Pool,
    /// Whether the cluster file may list its actors.
    pub declarable: bool,
    /// Whether a turn may spawn them.
    pub spawnable: bool,
    /// What it takes.
    pub handlers: Vec<HandlerInfo>,
    /// For its state and its latch, each type that it can read. The first is the one that it writes.
    #[serde(skip)]
    pub(crate) editions: [Vec<Edition>; 2],
}

/// How an actor type takes one kind of message.
#[derive(Clone, Debug, Serialize)]
pub struct HandlerInfo {
    /// The kind's name.
    pub kind: String,
    /// Whether the handler works on the latch.
    pub safety: bool,
    /// The time that it declares.
    pub budget: Duration,
    /// The bytes that it declares.
    pub bytes: usize,
}

/// One kind of message.
#[derive(Clone, Debug, Serialize)]
pub struct KindInfo {
    /// Its [`Message::NAME`].
    pub name: String,
    /// Its top-level fields, which rules can use as keys.
    pub fields: &'static [&'static str],
    #[serde(skip)]
    pub(crate) rust_type: TypeId,
    /// The name that its type has of itself.
    #[serde(skip)]
    pub(crate) type_name: &'static str,
    /// Of its whole type. Programs exchange a typed message only if they agree on this.
    pub fingerprint: u32,
    #[serde(skip)]
    read_key: fn(&[u8], &str, &Positions) -> Option<String>,
    #[serde(skip)]
    positions: Positions,
    #[serde(skip)]
    pub(crate) key_type: fn(&str) -> tidegate_rules::KeyType,
    /// What [`Message::kind`] says of a payload.
    #[serde(skip)]
    pub(crate) own_kind: fn(&[u8]) -> Option<Kind>,
    #[serde(skip)]
    pub(crate) encode_table: fn(toml::Table) -> Result<Vec<u8>, String>,
    #[serde(skip)]
    convert: fn(&[u8], Format) -> Result<Blob, CodecError>,
}

impl Catalogue {
    /// The entry for a kind.
    pub fn kind(&self, kind: Kind) -> Option<&KindInfo> {
        self.kinds.iter().find(|info| info.kind() == kind)
    }
}

impl KindInfo {
    pub(crate) fn of<M: Message>(name: &str) -> Self {
        aliases::register(name);
        Self {
            name: name.into(),
            fields: reflect::field_names::<M>(),
            rust_type: TypeId::of::<M>(),
            type_name: M::NAME,
            fingerprint: Shape::cached::<M>().fingerprint,
            read_key: keys::read::<M>,
            positions: Positions::of::<M>(),
            key_type: keys::key_type::<M>,
            own_kind: |payload| Some(payload::decode::<M>(payload).ok()?.0.kind()),
            encode_table: encode_table::<M>,
            convert: |payload, format| payload::encode(&payload::decode::<M>(payload)?.0, format, None),
        }
    }

    pub(crate) fn key(&self, payload: &[u8], field: &str) -> Option<String> {
        (self.read_key)(payload, field, &self.positions)
    }

    /// The number under which it travels.
    pub fn kind(&self) -> Kind {
        Kind(name_hash(&self.name))
    }

    /// A payload of this kind, in either format, as JSON text.
    pub fn to_json(&self, payload: &[u8]) -> Result<String, CodecError> {
        let converted = (self.convert)(payload, Format::Json)?;
        payload::json(&converted)
            .map(|(_, text)| text.get().into())
            .ok_or_else(|| CodecError::new("not JSON"))
    }

    /// Checks JSON text against the message's type, and gives the compact payload.
    pub fn parse_json(&self, text: &str) -> Result<Blob, CodecError> {
        (self.convert)(&payload::encode_json(Json { kind: &self.name, text }, None)?, Format::Postcard)
    }
}

/// The payload of a message that a rule sends. It is JSON, since it may go to an endpoint.
fn encode_table<M: Message>(fields: toml::Table) -> Result<Vec<u8>, String> {
    let encode = || {
        let text = shape::to_json(&fields).map_err(CodecError::new)?;
        let (message, _) =
            payload::decode::<M>(&payload::encode_json(Json { kind: M::NAME, text: &text }, None)?)?;
        payload::encode(&message, Format::Json, None)
    };
    encode().map(|payload| payload.to_vec()).map_err(|why| why.to_string())
}
