//! What a message carries if its sender has given it an id.

use serde::{Deserialize, Serialize};

use crate::{Blob, Kind};

/// Hashes of an id and of its message. They are part of the disk and wire formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SendId {
    /// From its admission on, it also covers the name of the sender's key, and the target.
    pub name: IdHash,
    /// Its lowest bit says that the message is a question.
    pub content: [u8; 8],
}

pub type IdHash = [u8; 16];

/// Why a text cannot be an id.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum BadId {
    #[error("an id cannot be empty or blank")]
    Blank,
    #[error("an id can have {most} bytes at most, and this one has {0}", most = SendId::BYTES_MAX)]
    TooLong(usize),
}

impl SendId {
    pub const BYTES_MAX: usize = 256;
    /// What a safety message carries once its client has sent any id, since it can have none of its own. It cancels the messages
    /// with ids that its key's other runs have sent to its actor.
    pub const OF_OTHER_RUNS: Self = Self { name: [0; 16], content: [0; 8] };
    /// In place of that, if its sender has repeated another sender's message. It cancels the other senders' too.
    pub const OF_OTHER_SENDERS: Self = Self { name: [0; 16], content: [1; 8] };
    /// The contents that clients give for the JSON messages `{}` and `null`.
    const NO_FIELDS: [&[u8]; 2] = [b"{},", b"null,"];

    /// Two messages are the same if their kinds and their `content` are.
    pub fn new(id: &str, kind: Kind, content: &[u8]) -> Result<Self, BadId> {
        if id.trim().is_empty() {
            return Err(BadId::Blank);
        } else if id.len() > Self::BYTES_MAX {
            return Err(BadId::TooLong(id.len()));
        }
        Ok(Self { name: hash([id.as_bytes()]), content: hash_content(kind, content, false) })
    }

    /// Whether this id, of a message of this kind, has the same content as `first`. JSON has two ways to give no fields.
    pub fn repeats(&self, first: &Self, kind: Kind) -> bool {
        let has_no_fields = |id: &Self| {
            Self::NO_FIELDS.iter().any(|text| id.content == hash_content(kind, text, self.is_of_question()))
        };
        self.content == first.content || has_no_fields(self) && has_no_fields(first)
    }

    /// The shard then keeps the turn's answer with the id.
    pub fn of_question(mut self) -> Self {
        self.content[0] |= 1;
        self
    }

    pub fn is_of_question(&self) -> bool {
        self.content[0] & 1 != 0
    }

    /// Keeps it apart from the same id of another key, or at another actor.
    pub fn scope(&mut self, key: &str, slot: u32) {
        self.name = hash([&self.name, &slot.to_le_bytes(), key.as_bytes()]);
    }
}

fn hash_content(kind: Kind, content: &[u8], is_question: bool) -> [u8; 8] {
    let mut content: [u8; 8] = hash([content, &kind.0.to_le_bytes()]);
    content[0] = content[0] & !1 | u8::from(is_question);
    content
}

/// All parts but one must have a fixed length.
fn hash<const PARTS: usize, const BYTES: usize>(parts: [&[u8]; PARTS]) -> [u8; BYTES] {
    let mut hasher = blake3::Hasher::new();
    parts.into_iter().for_each(|part| _ = hasher.update(part));
    *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// What the turn of a question with an id has answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptAnswer {
    pub kind: Kind,
    pub payload: Blob,
}

impl KeptAnswer {
    /// With its row.
    pub fn bytes(&self) -> usize {
        self.payload.len() + 96
    }
}
