//! Whose data a directory holds, and in which format.

use std::{fmt, path::Path};

use serde::{Deserialize, Serialize};
use tidegate_proto::STATE_VERSION;

use crate::{
    DiskError, OpenError,
    disk::Directory,
    store::{POOLS, name_of},
};

/// Version of the files and their framing. [`STATE_VERSION`] covers what entries and snapshots hold.
pub const FORMAT_VERSION: u32 = 4;
/// Format 2 had no stretches. In format 1, too, each shard's records were all in its own pool's segments.
pub(crate) const OLDEST_FORMAT_VERSION: u32 = 1;
/// Later versions have only appended to what this one could write, so its data needs no conversion.
pub(crate) const OLDEST_STATE_VERSION: u32 = 1;
pub(crate) const FILE: &str = "identity.toml";

/// A store opens only for the identity that created it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub cluster: String,
    pub node: String,
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node {:?} of cluster {:?}", self.node, self.cluster)
    }
}

/// Read on its own, since another version may describe an identity differently.
#[derive(PartialEq, Serialize, Deserialize)]
struct Versions {
    format: u32,
    state: u32,
}

const VERSIONS: Versions = Versions { format: FORMAT_VERSION, state: STATE_VERSION as u32 };

/// The first state version whose directories have checksums in their records.
const CHECKSUMS_SINCE: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Vintage {
    Unused,
    /// From before records had checksums.
    Unsealed,
    Sealed {
        is_current: bool,
    },
}

/// Whether this build may open the directory as this node.
pub(crate) fn check(directory: &Directory, path: &Path, wanted: &Identity) -> Result<Vintage, OpenError> {
    let unidentified = || OpenError::Unidentified(path.join(FILE));
    let Some(bytes) = directory.read(FILE)? else {
        let names = directory.list()?;
        let has_data = POOLS.into_iter().any(|pool| names.iter().any(|name| name == name_of(pool)));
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
    if found != *wanted {
        return Err(OpenError::Foreign { directory: path.into(), found, wanted: wanted.clone() });
    }
    Ok(if state < CHECKSUMS_SINCE {
        Vintage::Unsealed
    } else {
        Vintage::Sealed { is_current: versions == VERSIONS }
    })
}

/// Marks the directory as this node's, in this build's versions.
pub(crate) fn claim(directory: &Directory, identity: &Identity, vintage: Vintage) -> Result<(), DiskError> {
    if vintage == (Vintage::Sealed { is_current: true }) {
        // A run that was killed just after it wrote the file may not have synced its name.
        return directory.sync();
    }
    let text =
        toml::to_string(&VERSIONS).expect("plain data") + &toml::to_string(identity).expect("plain data");
    directory.replace(FILE, text.as_bytes(), &[])
}
