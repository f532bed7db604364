//! The file of `history --append` and `subscribe --append`.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use miette::{IntoDiagnostic, ensure, miette};
use tidegate_node::FileLock;

use crate::history::Cursor;

pub(super) struct Archive {
    path: PathBuf,
    lock: FileLock,
}

impl Archive {
    /// Moves the cursor past the file's events.
    pub(super) fn open(path: &Path, cursor: &mut Cursor) -> miette::Result<Self> {
        Ok(Self { path: path.into(), lock: open(path, cursor)? })
    }

    /// Returns once the lines are on disk, in the file that the path then names. A file that is rotated during the
    /// write may have been copied without them, so its successor gets them too.
    pub(super) fn append(&mut self, lines: &[u8]) -> miette::Result<()> {
        loop {
            if self.is_rotated() {
                self.lock = open(&self.path, &mut Cursor::default())?;
            }
            let mut file = self.lock.file();
            file.write_all(lines).and_then(|()| file.sync_data()).into_diagnostic()?;
            if !self.is_rotated() {
                return Ok(());
            }
        }
    }

    fn is_rotated(&self) -> bool {
        let identity = |file: fs::Metadata| (file.dev(), file.ino());
        fs::metadata(&self.path).ok().map(identity) != self.lock.file().metadata().ok().map(identity)
    }
}

/// Cuts off a last line that was written in part.
fn open(path: &Path, cursor: &mut Cursor) -> miette::Result<FileLock> {
    const START: &[u8] = br#"{"id":""#;
    #[derive(serde::Deserialize)]
    struct Line<'a> {
        id: &'a str,
    }
    let file = File::options().read(true).append(true).create(true).open(path).into_diagnostic()?;
    ensure!(file.metadata().into_diagnostic()?.is_file(), "it is not a plain file; use --json and --cursor");
    let lock =
        FileLock::try_take(file).map_err(|_| miette!("another `history` or `subscribe` is writing to it"))?;
    let file = lock.file();
    let (mut reader, mut line, mut whole) = (BufReader::new(file), Vec::new(), 0);
    let mut saved = cursor.clone();
    for number in 1.. {
        line.clear();
        reader.read_until(b'\n', &mut line).into_diagnostic()?;
        if !line.ends_with(b"\n") && (line.starts_with(START) || START.starts_with(&line)) {
            break;
        }
        if line.ends_with(b"\n") && line.trim_ascii().is_empty() {
            whole += line.len() as u64;
            continue;
        }
        let read = serde_json::from_slice(&line).ok().filter(|_| line.ends_with(b"\n"));
        let passed = read.and_then(|Line { id }| cursor.pass_towards(id, &mut saved).ok());
        ensure!(
            passed.is_some(),
            "line {number} is not an event that `history` wrote, nor a record of `subscribe`"
        );
        whole += line.len() as u64;
    }
    file.set_len(whole).into_diagnostic()?;
    // A new file's name must be on disk before a cursor is saved past its events.
    let folder = std::path::absolute(path).into_diagnostic()?.with_file_name(".");
    File::open(folder).and_then(|folder| folder.sync_all()).into_diagnostic()?;
    Ok(lock)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_archive_opens_again_while_a_starting_program_shares_its_descriptor() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Archive::open(&folder.path().join("events"), &mut Cursor::default());
        let first = open().unwrap();
        let _shared = first.lock.file().try_clone().unwrap();
        assert!(open().is_err());
        drop(first);
        open().unwrap();
    }
}
