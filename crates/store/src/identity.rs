//! Whose data a directory holds, and in which format.

use std::{fmt, path::Path, sync::Arc};

use serde::{Deserialize, Serialize};
use tidegate_base::{STATE_VERSION, ShardId};

use crate::{
    DiskError, OpenError,
    disk::{Directories, Directory, RealDisk},
    files,
    store::POOLS,
};

/// Version of the files and their framing. [`STATE_VERSION`] covers what entries and snapshots hold.
pub const FORMAT_VERSION: u32 = 6;
/// Format 5 had no volumes. Format 3 had no rosters or witnesses, and format 2 no stretches. In format 1, too, each shard's records were all in its own pool's segments.
pub(crate) const OLDEST_FORMAT_VERSION: u32 = 1;
/// Later versions have only appended to what this one could write, so its data needs no conversion.
pub(crate) const OLDEST_STATE_VERSION: u32 = 1;
pub(crate) const FILE: &str = "identity.toml";

/// A store opens only for the identity that created it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub cluster: String,
    pub node: String,
    /// Marks of the cluster's secrets, which tell it from another of the same name. One in common is enough.
    #[serde(default)]
    pub keys: Vec<String>,
}

impl Identity {
    /// For the process whose store has the directory open.
    pub fn rewrite(&self, path: &Path) -> Result<(), DiskError> {
        claim(&Directory::new(Arc::new(RealDisk), path.into()), self)
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node {:?} of cluster {:?}", self.node, self.cluster)
    }
}

/// Read on its own, since another version may describe an identity differently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Versions {
    format: u32,
    state: u32,
}

const VERSIONS: Versions = Versions { format: FORMAT_VERSION, state: STATE_VERSION as u32 };

/// The first state version whose directories have checksums in their records.
pub(crate) const CHECKSUMS_SINCE: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Vintage {
    Unused,
    Used(Versions),
}

impl Vintage {
    /// Whether it has what came with this state version.
    pub(crate) fn has(self, state: u32) -> bool {
        matches!(self, Self::Used(versions) if versions.state >= state)
    }

    pub(crate) fn is_current(self) -> bool {
        self == Self::Used(VERSIONS)
    }
}

/// Whether this build may open the directory as this node.
pub(crate) fn check(
    directory: &Directory,
    pools: &Directories,
    path: &Path,
    wanted: &Identity,
) -> Result<Vintage, OpenError> {
    let unidentified = || OpenError::Unidentified(path.join(FILE));
    let Some(bytes) = directory.read(FILE)? else {
        // A first start writes nothing else there before this file.
        let is_data = |name: &String| files::owner(name) != Some(ShardId::REGISTER);
        let [equipment, planning] = POOLS.map(|pool| pools.of(pool).list_if_there());
        let has_data = equipment?.iter().chain(&planning?).any(is_data);
        return if has_data { Err(unidentified()) } else { Ok(Vintage::Unused) };
    };
    let versions: Versions = toml::from_slice(&bytes).map_err(|_| unidentified())?;
    let Versions { format, state } = versions;
    if !(OLDEST_FORMAT_VERSION..=VERSIONS.format).contains(&format)
        || !(OLDEST_STATE_VERSION..=VERSIONS.state).contains(&state)
    {
        return Err(OpenError::Version { directory: path.into(), format, state });
    }
    let found: Identity = toml::from_slice(&bytes).map_err(|_| unidentified())?;
    if (&found.cluster, &found.node) != (&wanted.cluster, &wanted.node) {
        return Err(OpenError::Foreign {
            directory: path.into(),
            found: found.into(),
            wanted: wanted.clone().into(),
        });
    } else if !found.keys.is_empty() && !found.keys.iter().any(|mark| wanted.keys.contains(mark)) {
        return Err(OpenError::OtherKeys(path.join(FILE)));
    }
    Ok(Vintage::Used(versions))
}

/// Marks the directory as this node's, in this build's versions.
pub(crate) fn claim(directory: &Directory, identity: &Identity) -> Result<(), DiskError> {
    let text =
        toml::to_string(&VERSIONS).expect("plain data") + &toml::to_string(identity).expect("plain data");
    if directory.read(FILE)?.is_some_and(|bytes| bytes == text.as_bytes()) {
        // A run that was killed just after it wrote the file may not have synced its name.
        return directory.sync();
    }
    directory.replace(FILE, text.as_bytes(), &[])
}
