//! The keys of nodes and clients, and their files.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Read, Write},
    os::unix::fs::{MetadataExt, fchown},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidegate_base::{CLUSTER_KEY_PREFIX, Grant, Kinds};

use crate::{
    crypto::{Key, Purpose},
    early_keys,
};

const FILE_VERSION: u32 = 1;
const GRANT_VERSION: u8 = 2;
const READS: u8 = 3;
const ENDPOINT_NAMES: u8 = 4;
const TOPICS: u8 = 5;
const EXPLICIT: u8 = 6;
/// A client's name and grant travel in its Hello.
const CLAIM_BYTES_MAX: usize = 1024;

#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error("key file {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("key file {file} is open to other users; run: chmod 600 {file}", file = path.display())]
    NotPrivate { path: PathBuf },
    #[error("key file {} is not valid: {why}", path.display())]
    Invalid { path: PathBuf, why: String },
    #[error(
        "key file {} is from an early release, and does not record {lacks}. Where the cluster's key is, issue it again: \
         {command}", path.display()
    )]
    Outdated { path: PathBuf, lacks: &'static str, command: String },
    #[error("there is no cluster secret")]
    NoSecret,
    #[error("the name {0:?} is revoked; choose another")]
    Revoked(String),
    #[error(
        "a key's name and grant may take {CLAIM_BYTES_MAX} bytes, not {0}; name a set instead of its actors"
    )]
    GrantTooLarge(usize),
}

/// Whoever holds it is a node of the cluster, and can issue any client key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(Key);

impl Secret {
    pub fn generate() -> Self {
        Self(Key::generate_tagged())
    }

    /// Whether its cluster may have run under a release before 0.7.0, whose nodes left no sign outside their data.
    pub fn predates_tokens(&self) -> bool {
        !self.0.is_tagged()
    }

    /// A secret to rotate to, which has this one's [`mark`](Self::mark).
    pub fn successor(&self) -> Self {
        Self(self.0.successor())
    }

    /// Tells this cluster's data from another's. It need not be kept secret.
    pub fn mark(&self) -> String {
        format!("{:016x}", self.0.family(Purpose::Family, &[]))
    }

    /// Tells it from its successors. It need not be kept secret.
    pub fn fingerprint(&self) -> u64 {
        crate::Digest::of(self).brief()
    }

    /// It outlasts a rotation, as a client that holds it does.
    pub(crate) fn prove_cut(&self, cut: u32) -> u64 {
        self.0.family(Purpose::Cut, &cut.to_le_bytes())
    }

    pub(crate) fn node_key(&self) -> Key {
        self.0.derive(Purpose::NodeKey, &[])
    }

    pub(crate) fn client_key(&self, claim: &KeyClaim) -> Key {
        self.0.derive(Purpose::ClientKey, &claim.encode())
    }
}

/// Who a client says that it is. Its key is derived from this, so any other claim needs another key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct KeyClaim {
    pub(crate) name: String,
    pub(crate) grant: Grant,
    /// Every key since release 0.8.0 has this mark, which says that each part of its grant was chosen.
    #[serde(default, rename = "explicit")]
    pub(crate) is_explicit: bool,
}

impl KeyClaim {
    /// What the key is derived from. The first version of a grant ended before `kinds`. A later part is
    /// there only if it is not the default, so old keys stay valid, and no part can be put on or taken off.
    fn encode(&self) -> Vec<u8> {
        let Grant { priority, targets, endpoints, operator, kinds, reads, endpoint_names, topics } =
            &self.grant;
        let first = (&self.name, priority, targets, endpoints, operator);
        let mut bytes = match kinds {
            Kinds::All => postcard::to_stdvec(&first),
            _ => postcard::to_stdvec(&(first, GRANT_VERSION, kinds)),
        }
        .expect("a claim is plain data");
        bytes.extend(reads.then_some(READS));
        if !endpoint_names.is_empty() {
            bytes =
                postcard::to_extend(&(ENDPOINT_NAMES, endpoint_names), bytes).expect("names are plain data");
        }
        if !topics.is_empty() {
            bytes = postcard::to_extend(&(TOPICS, topics), bytes).expect("names are plain data");
        }
        bytes.extend(self.is_explicit.then_some(EXPLICIT));
        bytes
    }
}

/// What a node needs to open sessions and to judge those of others.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeKeys {
    /// All are accepted. The first opens sessions and issues client keys.
    pub secrets: Vec<Secret>,
    /// Names of client keys that are no longer accepted. A file must have the list even if it is empty,
    /// so that one which is cut short cannot be read.
    pub revoked: BTreeSet<String>,
    /// The [fingerprints](Secret::fingerprint) of the secrets that the node has seen rotated out. No key file has them.
    #[serde(skip)]
    pub rotated_out: BTreeSet<u64>,
}

impl NodeKeys {
    pub fn generate() -> Self {
        Self { secrets: vec![Secret::generate()], revoked: BTreeSet::new(), rotated_out: BTreeSet::new() }
    }

    pub fn issue(&self, name: &str, grant: Grant) -> Result<ClientKey, KeyError> {
        let claim = KeyClaim { name: name.into(), grant, is_explicit: true };
        let bytes = claim.encode().len();
        if bytes > CLAIM_BYTES_MAX {
            return Err(KeyError::GrantTooLarge(bytes));
        }
        if self.revoked.contains(name) {
            return Err(KeyError::Revoked(name.into()));
        }
        Ok(ClientKey { key: self.current()?.client_key(&claim), claim })
    }

    /// A key for the holder of these keys, to use and not to keep. It allows everything, and reads even from a node that
    /// is cut off. `purpose` names it in logs.
    pub fn own_client_key(&self, purpose: &str) -> Result<ClientKey, KeyError> {
        self.issue(&format!("{CLUSTER_KEY_PREFIX}{purpose}"), Grant::everything())
    }

    pub fn load(path: &Path) -> Result<Self, KeyError> {
        let keys: Self = decode(read(path)?, path)?;
        keys.current().map_err(|error| KeyError::Invalid { path: path.into(), why: error.to_string() })?;
        Ok(keys)
    }

    /// Replaces the file in one step. Only its owner can read it.
    pub fn save(&self, path: &Path) -> Result<(), KeyError> {
        self.current()?;
        save(self, path)
    }

    /// Whether any of the secrets [does](Secret::predates_tokens).
    pub fn predate_tokens(&self) -> bool {
        self.secrets.iter().any(Secret::predates_tokens)
    }

    /// The secret that opens sessions and issues client keys.
    pub fn current(&self) -> Result<&Secret, KeyError> {
        self.secrets.first().ok_or(KeyError::NoSecret)
    }
}

/// Lets a program connect under one name, with one grant.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientKey {
    pub(crate) key: Key,
    #[serde(rename = "client")]
    pub(crate) claim: KeyClaim,
}

impl ClientKey {
    pub fn name(&self) -> &str {
        &self.claim.name
    }

    pub fn grant(&self) -> &Grant {
        &self.claim.grant
    }

    /// Stands in the address of a page that shows what this key may read. It gives nothing of the key away.
    pub fn page_token(&self) -> String {
        hex::encode(&self.key.derive(Purpose::PageToken, &[]).0[..16])
    }

    /// Refuses a file from an early release that does not record what its key may do.
    pub fn load(path: &Path) -> Result<Self, KeyError> {
        Self::of_file(read(path)?, path)
    }

    /// Likewise, but the cluster's key file gives [a key for this purpose](NodeKeys::own_client_key). The file is read
    /// once, since it may be a pipe.
    pub fn load_or_derive(path: &Path, purpose: &str) -> Result<Self, KeyError> {
        match read(path)? {
            file if file.contains_key("secrets") => decode::<NodeKeys>(file, path)?.own_client_key(purpose),
            file => Self::of_file(file, path),
        }
    }

    fn of_file(file: toml::Table, path: &Path) -> Result<Self, KeyError> {
        let has = |part| file.get("client").and_then(|it| it.get("grant")?.get(part)).is_some();
        let (has_kinds, has_names) = (has("kinds"), has("endpoint_names"));
        let key: Self = decode(file, path)?;
        let lacks = if !has_kinds && early_keys::may_resume_by_default(key.grant()) {
            "whether it may resume"
        } else if !has_names && early_keys::has_only_endpoint_numbers(key.grant()) {
            "the names of its endpoints"
        } else {
            return Ok(key);
        };
        Err(KeyError::Outdated { path: path.into(), lacks, command: early_keys::reissue_command(&key.claim) })
    }

    /// Replaces the file in one step. Only its owner can read it.
    pub fn save(&self, path: &Path) -> Result<(), KeyError> {
        save(self, path)
    }
}

fn read(path: &Path) -> Result<toml::Table, KeyError> {
    let unreadable = |cause| KeyError::Io { path: path.into(), cause };
    let invalid = |why: &str| KeyError::Invalid { path: path.into(), why: why.trim().into() };
    let mut file = File::open(path).map_err(unreadable)?;
    let mut text = String::new();
    file.read_to_string(&mut text).map_err(unreadable)?;
    if !crate::private::is_private(&file).map_err(unreadable)? {
        return Err(KeyError::NotPrivate { path: path.into() });
    }
    // Only the parser's message is shown: its full error quotes the line, which may hold a secret.
    let mut table: toml::Table = toml::from_str(&text).map_err(|error| invalid(error.message()))?;
    if table.remove("version") != Some(FILE_VERSION.into()) {
        return Err(invalid(&format!("this program reads only version = {FILE_VERSION}")));
    }
    Ok(table)
}

fn decode<T: DeserializeOwned>(file: toml::Table, path: &Path) -> Result<T, KeyError> {
    T::deserialize(file)
        .map_err(|error| KeyError::Invalid { path: path.into(), why: without_quotations(error.message()) })
}

/// A value of the wrong type is quoted in the message too.
fn without_quotations(message: &str) -> String {
    message.split('"').step_by(2).collect::<Vec<_>>().join("...")
}

fn save(keys: &impl Serialize, path: &Path) -> Result<(), KeyError> {
    let text = format!("version = {FILE_VERSION}\n{}", toml::to_string(keys).expect("keys are plain data"));
    let write = || {
        // Nodes must go on reading the file: so it stays behind its link, and keeps its owner.
        let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
        let dir = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        // A temporary file is created with mode 0600.
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        if let Ok(old) = fs::metadata(&path)
            && old.uid() != file.as_file().metadata()?.uid()
        {
            fchown(&file, Some(old.uid()), Some(old.gid()))?;
        }
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(dir)?.sync_all()
    };
    write().map_err(|cause| KeyError::Io { path: path.into(), cause })
}
