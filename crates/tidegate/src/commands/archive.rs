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

/// Whether it is what a write leaves that was cut short. After a power cut, the file may go on with zeros.
fn is_torn(line: &[u8]) -> bool {
    const START: &[u8] = br#"{"id":""#;
    let written = &line[..line.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)];
    written.starts_with(START) || START.starts_with(written)
}

/// Cuts off a last line that was written in part, and ends one that lacks only its newline.
fn open(path: &Path, cursor: &mut Cursor) -> miette::Result<FileLock> {
    const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
    #[derive(serde::Deserialize)]
    struct Line<'a> {
        id: &'a str,
    }
    let file = File::options().read(true).append(true).create(true).open(path).into_diagnostic()?;
    ensure!(file.metadata().into_diagnostic()?.is_file(), "it is not a plain file; use --json and --cursor");
    let lock =
        FileLock::try_take(file).map_err(|_| miette!("another `history` or `subscribe` is writing to it"))?;
    let mut file = lock.file();
    let (mut reader, mut line, mut whole) = (BufReader::new(file), Vec::new(), 0);
    let mut saved = cursor.clone();
    for number in 1.. {
        line.clear();
        reader.read_until(b'\n', &mut line).into_diagnostic()?;
        let is_last = !line.ends_with(b"\n");
        let text = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&line).trim_ascii();
        let read = serde_json::from_slice(text).ok();
        if is_last && read.is_none() && is_torn(text) {
            break;
        }
        ensure!(
            text.is_empty() || read.is_some_and(|Line { id }| cursor.pass_towards(id, &mut saved).is_ok()),
            "line {number} is not an event that `history` wrote, nor a record of `subscribe`"
        );
        whole += line.len() as u64;
        if is_last {
            file.write_all(b"\n").into_diagnostic()?;
            whole += 1;
            break;
        }
    }
    // An earlier run may have been killed before its sync, and the cursor is about to pass its lines.
    file.set_len(whole).and_then(|()| file.sync_data()).into_diagnostic()?;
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
