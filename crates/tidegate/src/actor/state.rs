//! Saved state: a version, a fingerprint of the field names, then the value in postcard.

use serde::{Serialize, de::DeserializeOwned};
use tidegate_proto::{append_postcard, name_hash};

use crate::{payload, reflect};

type Migration<T> = Box<dyn Fn(&[u8]) -> Result<T, String> + Send + Sync>;

/// Saves a `T`, and reads every shape that it has had.
pub(super) struct Shapes<T> {
    what: String,
    version: u32,
    /// Catches the commonest change of shape that is made without a new version.
    fingerprint: [u8; 4],
    migrations: Vec<(u32, [u8; 4], Migration<T>)>,
}

impl<T: Serialize + DeserializeOwned> Shapes<T> {
    pub(super) fn new(what: String, version: u32) -> Self {
        Self { what, version, fingerprint: fingerprint::<T>(), migrations: Vec::new() }
    }

    pub(super) fn add_migration<Old: DeserializeOwned>(
        &mut self,
        version: u32,
        migrate: impl Fn(Old) -> T + Send + Sync + 'static,
    ) {
        let old = fingerprint::<Old>();
        self.migrations.push((version, old, Box::new(move |saved| read(saved, old).map(&migrate))));
    }

    /// Names each shape that it can read, starting with the one that it writes.
    pub(super) fn readable(&self) -> Vec<String> {
        let older = self.migrations.iter().map(|&(version, fingerprint, _)| (version, fingerprint));
        let name = |(version, fields)| {
            format!("{}: version {version}, fields {:08x}", self.what, u32::from_le_bytes(fields))
        };
        std::iter::once((self.version, self.fingerprint)).chain(older).map(name).collect()
    }

    pub(super) fn save(&self, value: &T, out: &mut Vec<u8>) -> Result<(), String> {
        append_postcard(&(self.version, self.fingerprint, value), out)
            .map_err(|why| format!("cannot save {}: {why}", self.what))
    }

    pub(super) fn load(&self, saved: &[u8]) -> Result<T, String> {
        let what = &self.what;
        let (version, rest) =
            postcard::take_from_bytes::<u32>(saved).map_err(|why| format!("cannot read {what}: {why}"))?;
        if version == self.version {
            return read(rest, self.fingerprint).map_err(|why| {
                format!("cannot read {what}: {why}; if its shape has changed, raise its version and add a migration")
            });
        }
        let Some((.., migrate)) = self.migrations.iter().find(|(from, ..)| *from == version) else {
            let current = self.version;
            return Err(format!(
                "{what} was saved as version {version}, but this program has version {current} and no \
                 migration from {version}; add one, or run the program that saved it"
            ));
        };
        migrate(rest).map_err(|why| format!("cannot migrate {what} from version {version}: {why}"))
    }
}

fn fingerprint<T: DeserializeOwned>() -> [u8; 4] {
    name_hash(&reflect::field_names::<T>().join(",")).to_le_bytes()
}

fn read<T: DeserializeOwned>(saved: &[u8], fingerprint: [u8; 4]) -> Result<T, String> {
    payload::read_whole(saved.strip_prefix(&fingerprint).ok_or("it was saved with other fields")?)
}
