//! Whether a directory is the one that its node last ran on.
//!
//! Nothing inside a directory can show that, since all of it may have been put back. So each start draws a random
//! *token*, and writes it both into the directory and to a file outside. Only a match is proof.
//!
//! # Why a crash costs no proof
//!
//! The directory takes the new token first, and lists the old one beside it until the file outside has the new one.

use std::{fs, path::Path, time::UNIX_EPOCH};

use crate::{DiskError, LayoutFile, checkpoint::random, disk::Directory};

/// The tokens that the file outside may have, one on each line.
const TOKENS_FILE: &str = "token.txt";
/// Stands for the token of a node that has none yet.
const NO_TOKEN: &str = "none";
/// An empty file that each start makes anew.
const STARTED_FILE: &str = "started";
/// Notes when the file system made that file. No program that copies files can keep that time, so this shows a copy
/// even if the file outside was put back with it.
const CREATED_FILE: &str = "created.txt";

/// Where a node keeps its token outside its directory.
#[derive(Clone, Debug)]
pub struct Anchor {
    pub token: LayoutFile,
    /// How many shards the cluster has at this start. That is noted with the token.
    pub shards: usize,
}

/// What a start has found out about its directory's past.
pub(crate) struct Continuity {
    /// With the token that it has.
    anchor: Option<(Anchor, String)>,
    pub(crate) doubt: Option<Doubt>,
}

/// The directory may lack what its node has confirmed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Doubt {
    /// The shards with lower numbers may have run, whatever the directory says.
    pub(crate) shards: usize,
}

impl Continuity {
    /// Changes nothing in the directory. With no anchor, it knows a copy only by its creation time.
    pub(crate) fn read(
        directory: &Directory,
        path: &Path,
        anchor: Option<Anchor>,
    ) -> Result<Self, DiskError> {
        let doubt = |shards, why: &str| {
            tracing::warn!("{}: {why}", path.display());
            Some(Doubt { shards })
        };
        let stale_note = directory.read(CREATED_FILE)?.filter(|it| it != creation_time(path).as_bytes());
        let is_copy = stale_note.is_some();
        let is_marked = stale_note.is_some_and(|it| !it.trim_ascii().iter().all(u8::is_ascii_digit));
        let Some(anchor) = anchor else {
            return Ok(Self { anchor: None, doubt: is_copy.then_some(Doubt { shards: 0 }) });
        };
        let outside = anchor.token.read()?;
        let trial =
            outside.as_ref().map_or_else(|| anchor.token.probe(), |bytes| anchor.token.overwrite(bytes));
        let outside = text_or_no_token(outside);
        let mut lines = outside.lines();
        let token = lines.next().unwrap_or_default();
        let shards_then =
            lines.next().and_then(|it| it.parse().ok()).unwrap_or(anchor.shards).min(anchor.shards);
        let is_matched = text_or_no_token(directory.read(TOKENS_FILE)?).lines().any(|it| it == token);
        let doubt = if let Err(why) = trial {
            // Earlier starts may have failed to write there too, so neither a match nor a lack means anything.
            let advice = "let the node write there, or start it with `--layouts`";
            doubt(anchor.shards, &format!("this directory counts as a copy at each start: {why}; {advice}"))
        } else if is_marked {
            // The token may have gone back with the directory, and so may its count of shards.
            doubt(anchor.shards, "this directory is a copy")
        } else if !is_matched {
            doubt(shards_then, "this directory is a copy or is empty, though its node has run")
        } else if is_copy {
            doubt(shards_then, "this directory is a copy")
        } else {
            None
        };
        Ok(Self { anchor: Some((anchor, token.into())), doubt })
    }

    /// Makes this the directory that the node last ran on. Call it once the shards have any doubt on disk.
    pub(crate) fn renew(&self, directory: &Directory, path: &Path) -> Result<(), DiskError> {
        // After a crash, the old note must not stand beside the new file.
        if directory.read(CREATED_FILE)?.is_some() {
            directory.remove(CREATED_FILE)?;
        }
        directory.replace(STARTED_FILE, &[], &[])?;
        directory.replace(CREATED_FILE, creation_time(path).as_bytes(), &[])?;
        let Some((anchor, old)) = &self.anchor else { return Ok(()) };
        let new = format!("{:016x}\n", random());
        directory.replace(TOKENS_FILE, format!("{new}{old}\n").as_bytes(), &[])?;
        // A node that cannot write there still serves. Its next start finds no match.
        if let Err(why) = anchor.token.overwrite(format!("{new}{}\n", anchor.shards).as_bytes()) {
            tracing::warn!("{}: the next start will take this directory for a copy: {why}", path.display());
        }
        directory.replace(TOKENS_FILE, new.as_bytes(), &[])
    }
}

fn text_or_no_token(bytes: Option<Vec<u8>>) -> String {
    bytes.map_or_else(|| NO_TOKEN.into(), |bytes| String::from_utf8_lossy(&bytes).into())
}

/// In nanoseconds since 1970. Empty where the file system keeps no such time.
fn creation_time(path: &Path) -> String {
    let created = fs::metadata(path.join(STARTED_FILE)).and_then(|it| it.created());
    let since = created.ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    since.map_or_else(String::new, |since| format!("{}\n", since.as_nanos()))
}
