//! A transfer's work on whole snapshots, which is too long for the node's own thread.

pub(crate) mod assembly;
pub(crate) mod blocks;

use self::assembly::Assembly;
use crate::{
    Rope,
    state::{State, Unreadable},
    wire::Edition,
};

pub(crate) enum Chore {
    Index(Edition, Rope),
    Reuse { edition: Edition, assembly: Assembly, index: Vec<u8>, earlier: Vec<u8> },
    Decode(Edition, Vec<u8>),
}

pub(crate) enum ChoreDone {
    Indexed(Edition, Rope),
    Reused(Edition, Assembly),
    Decoded(Edition, Vec<u8>, Result<Box<State>, Unreadable>),
}

impl Chore {
    pub(crate) fn run(self) -> ChoreDone {
        match self {
            Self::Index(edition, snapshot) => ChoreDone::Indexed(edition, blocks::index(&snapshot).into()),
            Self::Reuse { edition, mut assembly, index, earlier } => {
                blocks::reuse(&mut assembly, &index, &earlier);
                ChoreDone::Reused(edition, assembly)
            }
            Self::Decode(edition, bytes) => {
                let state = State::decode(&bytes).map(Box::new);
                ChoreDone::Decoded(edition, bytes, state)
            }
        }
    }
}
