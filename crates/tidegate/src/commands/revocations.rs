//! A node remembers every revocation and rotation that it has read, so that an older key file undoes none.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidegate_node::{
    OutsideFiles,
    link::{Digest, KeyError, NodeKeys, Secret},
};

const INHERITED: &str = "rotated-out.json";

pub(super) struct Revocations {
    names: Kept<BTreeSet<String>>,
    rotations: Kept<Vec<Rotation>>,
    /// The fingerprints of further secrets that were rotated out, from backups that were restored here.
    inherited: BTreeSet<u64>,
    /// Where `layouts`, which outlives the data, has the rotations too. The layout's own copy there has the names.
    outside: PathBuf,
}

/// Two secrets that one key file had together. A secret that is merely missing may be of a newer file, or the right one.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Rotation {
    old: Digest,
    new: Digest,
    /// A later file had only the new one.
    is_over: bool,
}

impl Revocations {
    /// The key file says which cluster's files in `layouts` are this node's.
    pub(super) fn read(data: &Path, layouts: &Path, node: &str, key_file: &Path) -> Result<Self, KeyError> {
        let mark = NodeKeys::load(key_file)?.current()?.mark();
        let outside: Kept<Vec<Rotation>> = Kept::read(OutsideFiles::rotations_in(layouts, &mark, node))?;
        let mut rotations: Kept<Vec<Rotation>> = Kept::read(data.join("rotations.json"))?;
        for rotation in &outside.value {
            match rotations.value.iter_mut().find(|it| (it.old, it.new) == (rotation.old, rotation.new)) {
                Some(known) => known.is_over |= rotation.is_over,
                None => rotations.value.push(rotation.clone()),
            }
        }
        let inherited = Kept::read(data.join(INHERITED))?.value;
        Ok(Self {
            names: Kept::read(data.join("revoked.json"))?,
            rotations,
            inherited,
            outside: outside.path,
        })
    }

    /// Has the node of this directory keep these secrets out too.
    pub(super) fn inherit(data: &Path, rotated_out: &BTreeSet<u64>) -> Result<(), KeyError> {
        let mut inherited = Kept::<BTreeSet<u64>>::read(data.join(INHERITED))?;
        inherited.value.extend(rotated_out);
        inherited.save()
    }

    /// The file's keys, with every name that was ever revoked, and no secret that was rotated out.
    pub(super) fn load_keys(&mut self, file: &Path) -> Result<NodeKeys, KeyError> {
        let NodeKeys { mut secrets, revoked, .. } = NodeKeys::load(file)?;
        let names = &mut self.names.value;
        for name in names.difference(&revoked) {
            tracing::warn!(name, "the key file lacks an earlier revocation, which still holds");
        }
        names.extend(revoked);
        let rotations = &mut self.rotations.value;
        note_rotation(rotations, &secrets);
        let over = rotations.iter().filter(|it| it.is_over).map(|it| it.old.brief());
        let rotated_out = BTreeSet::from_iter(over.chain(self.inherited.iter().copied()));
        if secrets.extract_if(.., |it| rotated_out.contains(&it.fingerprint())).count() > 0 {
            tracing::warn!("the key file has a secret that was rotated out, which stays out");
        }
        if secrets.is_empty() {
            let [inside, outside] = [&self.rotations.path, &self.outside].map(|it| it.display());
            let why = format!(
                "its secret was rotated out; use the newest file, or stop the node, delete {inside} and {outside}, and any \
                 {INHERITED} beside the first, and start it"
            );
            return Err(KeyError::Invalid { path: file.into(), why });
        }
        Ok(NodeKeys { secrets, revoked: self.names.value.clone(), rotated_out })
    }

    /// Only once the node has taken the directory as its own.
    pub(super) fn save(&mut self, outside: &OutsideFiles) -> Result<(), KeyError> {
        let saved = self.names.save().and(self.rotations.save());
        if !self.rotations.value.is_empty() {
            let bytes = serde_json::to_vec(&self.rotations.value).expect("rotations are plain data");
            outside.keep(&self.outside, &bytes);
        }
        saved
    }
}

/// While `key rotate` is under way, a file ends with the old secret and the new.
fn note_rotation(rotations: &mut Vec<Rotation>, secrets: &[Secret]) {
    let secrets: Vec<_> = secrets.iter().map(Digest::of).collect();
    if let [.., old, new] = secrets[..]
        && !rotations.iter().any(|it| (it.old, it.new) == (old, new))
    {
        rotations.push(Rotation { old, new, is_over: false });
    }
    rotations.iter_mut().for_each(|it| it.is_over |= secrets.contains(&it.new) && !secrets.contains(&it.old));
}

/// A value in a file, which is there only once it has something.
struct Kept<T> {
    path: PathBuf,
    value: T,
    saved: T,
}

impl<T: Clone + Default + PartialEq + Serialize + DeserializeOwned> Kept<T> {
    fn read(path: PathBuf) -> Result<Self, KeyError> {
        let value: T = match fs::read(&path) {
            Ok(bytes) => serde_json::from_slice(&bytes).map_err(|why| KeyError::Invalid {
                path: path.clone(),
                why: format!("{why}; copy it from another node"),
            })?,
            // The node says by itself what is wrong with a directory that it cannot use.
            Err(_) if !path.exists() => T::default(),
            Err(cause) => return Err(KeyError::Io { path, cause }),
        };
        Ok(Self { path, saved: value.clone(), value })
    }

    fn save(&mut self) -> Result<(), KeyError> {
        let write = || {
            let data = self.path.parent().ok_or(io::ErrorKind::NotFound)?;
            let mut file = tempfile::NamedTempFile::new_in(data)?;
            file.write_all(&serde_json::to_vec(&self.value)?)?;
            file.as_file().sync_all()?;
            file.persist(&self.path)?;
            File::open(data)?.sync_all()
        };
        if self.saved != self.value {
            write().map_err(|cause| KeyError::Io { path: self.path.clone(), cause })?;
            self.saved = self.value.clone();
        }
        Ok(())
    }
}
