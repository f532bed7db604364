//! A node remembers every revocation that it has read, so that an older key file undoes none.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use tidegate_node::link::{KeyError, NodeKeys};

const FILE: &str = "revoked.json";

pub(super) struct Revocations {
    data: PathBuf,
    names: BTreeSet<String>,
    saved: usize,
}

impl Revocations {
    pub(super) fn read(data: &Path) -> Result<Self, KeyError> {
        let path = data.join(FILE);
        let names: BTreeSet<_> = match fs::read(&path) {
            Ok(bytes) => serde_json::from_slice(&bytes).map_err(|why| KeyError::Invalid {
                path,
                why: format!("{why}; copy it from another node"),
            })?,
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => BTreeSet::new(),
            Err(cause) => return Err(KeyError::Io { path, cause }),
        };
        Ok(Self { data: data.into(), saved: names.len(), names })
    }

    /// The file's keys, with every name that was ever revoked.
    pub(super) fn load_keys(&mut self, file: &Path) -> Result<NodeKeys, KeyError> {
        let keys = NodeKeys::load(file)?;
        for name in self.names.difference(&keys.revoked) {
            tracing::warn!(name, "the key file lacks an earlier revocation, which still holds");
        }
        self.names.extend(keys.revoked);
        Ok(NodeKeys { revoked: self.names.clone(), ..keys })
    }

    /// Only once the node has taken the directory as its own.
    pub(super) fn save(&mut self) -> Result<(), KeyError> {
        let path = self.data.join(FILE);
        let write = || {
            let mut file = tempfile::NamedTempFile::new_in(&self.data)?;
            file.write_all(&serde_json::to_vec(&self.names)?)?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            File::open(&self.data)?.sync_all()
        };
        if self.saved < self.names.len() {
            write().map_err(|cause| KeyError::Io { path, cause })?;
            self.saved = self.names.len();
        }
        Ok(())
    }
}
