//! The types that a program keeps in a shard's log, and the shard's record of them.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Part, codec};

/// One type of a program, as it is stored.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Form {
    /// Of the actor type or the message.
    pub name: Box<str>,
    pub purpose: Purpose,
    pub fingerprint: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Purpose {
    State { part: Part, version: u32 },
    Message,
}

/// What a program writes and reads.
#[derive(Clone, Debug)]
pub struct Manifest {
    /// Equal for programs that can stand in for each other.
    digest: u64,
    former_digest: u64,
    current: Vec<Form>,
    migrated: Vec<Form>,
}

impl Manifest {
    /// For a program that promises nothing about its bytes.
    pub const NONE: &Self = &Self { digest: 0, former_digest: 0, current: Vec::new(), migrated: Vec::new() };

    /// `current` has the states that it saves and the messages that it takes, and `migrated` the other states
    /// that it can read. `handlers` names each actor type with each message that it takes, and the part that takes it.
    /// `spawnable` names the types that a turn may spawn.
    pub fn new(
        mut current: Vec<Form>,
        mut migrated: Vec<Form>,
        mut handlers: Vec<(&str, &str, Part)>,
        mut spawnable: Vec<&str>,
    ) -> Self {
        current.sort();
        current.dedup();
        migrated.sort();
        handlers.sort_unstable_by_key(|&(actor, kind, _)| (actor, kind));
        spawnable.sort_unstable();
        let bytes = codec::exactly(&(&current, &migrated, &handlers, &spawnable));
        let mix = |hash: u64, &byte: &u8| (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3);
        let names = Vec::from_iter(handlers.iter().map(|&(actor, kind, _)| (actor, kind)));
        let [digest, former_digest] = [bytes, codec::exactly(&(&current, &migrated, &names))]
            .map(|bytes| bytes.iter().fold(0xcbf2_9ce4_8422_2325, mix));
        Self { digest, former_digest, current, migrated }
    }

    /// What releases up to 0.6.0 recorded for this program.
    pub fn former_digest(&self) -> u64 {
        self.former_digest
    }

    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn forms(&self) -> impl Iterator<Item = &Form> {
        self.current.iter().chain(&self.migrated)
    }

    /// Whether a shard's record of it fits in one entry, with room for the states of earlier programs.
    pub fn is_small_enough(&self) -> bool {
        codec::exactly(&(&self.current, &self.migrated)).len() <= 32 << 10
    }

    fn fingerprint_of(&self, form: &Form) -> Option<u32> {
        [&self.current, &self.migrated].into_iter().find_map(|forms| {
            let at = forms.binary_search_by_key(&(&form.name, form.purpose), |own| (&own.name, own.purpose));
            Some(forms[at.ok()?].fingerprint)
        })
    }
}

/// Why a program must not run on a shard's data.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Misfit {
    #[error("{0} has another type in this program; raise its version, and add a migration from the old type")]
    StateChanged(Form),
    #[error("this program cannot read {0}; add a migration from that version")]
    StateUnknown(Form),
    #[error(
        "{0} has another type in this program; give the new type a new name, and keep a handler for the old"
    )]
    MessageChanged(Form),
    #[error("{actor} cannot load what it has saved: {why}")]
    StateRejected { actor: String, why: Box<str> },
    #[error("{actor} has a timer for {message}, which this program does not take; keep a handler for it")]
    TimerUnknown { actor: String, message: String },
}

/// The program that runs a shard's turns, and the forms that the shard's data may have.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Adopted {
    pub digest: u64,
    pub forms: Vec<Form>,
}

impl Adopted {
    pub fn misfit(&self, program: &Manifest) -> Option<Misfit> {
        self.forms.iter().find_map(|form| {
            match (program.fingerprint_of(form).map(|own| own == form.fingerprint), form.purpose) {
                // A message that finds no handler is reported to its sender.
                (Some(true), _) | (None, Purpose::Message) => None,
                (Some(false), Purpose::Message) => Some(Misfit::MessageChanged(form.clone())),
                (Some(false), Purpose::State { .. }) => Some(Misfit::StateChanged(form.clone())),
                (None, Purpose::State { .. }) => Some(Misfit::StateUnknown(form.clone())),
            }
        })
    }

    /// The record once `program` takes over. An actor that has had no turn since keeps its old form, so states
    /// stay on record. Data from before there were records may have any form that the program reads.
    pub fn succeeded_by(&self, program: &Manifest, has_unrecorded_data: bool) -> Self {
        let earlier = self.forms.iter().filter(|form| form.purpose != Purpose::Message);
        let unrecorded = program.migrated.iter().filter(|_| has_unrecorded_data);
        let mut forms: Vec<_> = earlier.chain(unrecorded).chain(&program.current).cloned().collect();
        forms.sort();
        forms.dedup();
        Self { digest: program.digest, forms }
    }
}

impl fmt::Display for Form {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.purpose {
            Purpose::State { part, version } => {
                let part = if part == Part::Latch { "latch" } else { "state" };
                write!(f, "version {version} of the {part} of a {}", self.name)
            }
            Purpose::Message => write!(f, "the message {:?}", self.name),
        }
    }
}
