//! Small text files in which a node notes what its data was written under. Each ends with a line that has
//! the CRC-32 of its name and text, so that damage is never taken for a change that an operator made.

use std::{path::Path, sync::Arc};

use crate::{
    DiskError, OpenError,
    disk::{Directory, RealDisk},
};

const CHECKSUM: &str = "checksum: ";
const SEAL_BYTES: usize = CHECKSUM.len() + 9;

/// One such file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub name: &'static str,
    /// Empty if the file is not there yet.
    pub text: String,
    /// False if a release before 0.4.0 wrote it, so that damage cannot be ruled out.
    pub is_verified: bool,
}

impl Record {
    pub fn new(name: &'static str, text: String) -> Self {
        Self { name, text, is_verified: true }
    }

    /// For the process whose store has the directory open.
    pub fn rewrite(&self, path: &Path) -> Result<(), DiskError> {
        self.write(&Directory::new(Arc::new(RealDisk), path.into()))
    }

    /// Reads without the directory's lock, so its node may run. A record is only ever replaced whole.
    pub fn peek(path: &Path, name: &'static str) -> Result<Self, OpenError> {
        let record = Self::read(&Directory::new(Arc::new(RealDisk), path.into()), path, name, true)?;
        Ok(record.unwrap_or_else(|| Self::new(name, String::new())))
    }

    pub(crate) fn read(
        directory: &Directory,
        path: &Path,
        name: &'static str,
        may_lack_checksum: bool,
    ) -> Result<Option<Self>, OpenError> {
        let Some(bytes) = directory.read(name)? else { return Ok(None) };
        let damaged = || OpenError::DamagedRecord(path.join(name));
        let mut text = String::from_utf8(bytes).map_err(|_| damaged())?;
        match text.split_at_checked(text.len().saturating_sub(SEAL_BYTES)) {
            Some((body, end)) if end == seal(name, body) => {
                text.truncate(body.len());
                Ok(Some(Self::new(name, text)))
            }
            _ if may_lack_checksum => Ok(Some(Self { name, text, is_verified: false })),
            _ => Err(damaged()),
        }
    }

    pub(crate) fn write(&self, directory: &Directory) -> Result<(), DiskError> {
        directory.replace(self.name, self.text.as_bytes(), seal(self.name, &self.text).as_bytes())
    }
}

fn seal(name: &str, text: &str) -> String {
    format!("{CHECKSUM}{:08x}\n", crc32fast::hash([name, text].concat().as_bytes()))
}
