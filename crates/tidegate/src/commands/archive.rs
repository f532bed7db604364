//! The file of `history --append` and `subscribe --append`.

use std::{
    collections::{BTreeMap, HashSet},
    fs::{self, File},
    io::{BufRead, BufReader, Seek, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use miette::{IntoDiagnostic, ensure, miette};
use tidegate_node::FileLock;

use crate::history::Cursor;

pub(super) struct Archive {
    path: PathBuf,
    lock: FileLock,
    repeats: Repeats,
}

#[derive(serde::Deserialize)]
struct Line<'a> {
    id: &'a str,
    #[serde(default)]
    event: &'a str,
}

impl<'a> Line<'a> {
    fn read(line: &'a [u8]) -> Option<Self> {
        serde_json::from_slice(text_of(line)).ok()
    }
}

fn text_of(line: &[u8]) -> &[u8] {
    line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line).trim_ascii()
}

type ShardRing = (u32, u8);

/// A shard that cannot tell what its history shares with a reader goes back further, and gives events again. They
/// follow its `rewritten` gap at once. Records of topics must come again, since that gap tells their reader to undo them.
#[derive(Default)]
struct Repeats {
    /// By shard and ring, where no new event has followed such a gap: its number, and the file's later ids once they are read.
    after_gaps: BTreeMap<ShardRing, (u64, Option<HashSet<String>>)>,
}

impl Repeats {
    fn note(&mut self, line: &Line<'_>) {
        let Some((ring, number)) = place_in_history(line.id) else { return };
        if line.event != "gap" {
            self.after_gaps.remove(&ring);
        } else if line.id.split('~').skip(1).any(|part| !part.starts_with('@')) {
            self.after_gaps.insert(ring, (number, None));
        }
    }

    fn has(&mut self, mut file: &File, line: &Line<'_>) -> std::io::Result<bool> {
        let ring = place_in_history(line.id).map(|(ring, _)| ring);
        let Some((gap, ids)) = ring.and_then(|ring| self.after_gaps.get_mut(&ring)) else { return Ok(false) };
        if ids.is_none() {
            let is_later = |id: &str| {
                place_in_history(id).is_some_and(|(own, number)| Some(own) == ring && number > *gap)
            };
            let mut later = HashSet::new();
            file.rewind()?;
            for text in BufReader::new(file).split(b'\n') {
                later.extend(
                    Line::read(&text?)
                        .filter(|it| it.event != "gap" && is_later(it.id))
                        .map(|it| it.id.to_owned()),
                );
            }
            *ids = Some(later);
        }
        Ok(line.event != "gap" && ids.as_ref().is_some_and(|ids| ids.contains(line.id)))
    }
}

/// The shard and ring of an event, and its number there.
fn place_in_history(id: &str) -> Option<(ShardRing, u64)> {
    let mut parts = id.split('.');
    let ring = (parts.next()?.parse().ok()?, parts.next()?.parse().ok().filter(|&ring| ring < 2)?);
    Some((ring, parts.next()?.parse().ok()?))
}

impl Archive {
    /// Moves the cursor past the file's events.
    pub(super) fn open(path: &Path, cursor: &mut Cursor) -> miette::Result<Self> {
        let mut repeats = Repeats::default();
        Ok(Self { path: path.into(), lock: open(path, cursor, &mut repeats)?, repeats })
    }

    /// Returns once the lines are on disk, in the file that the path then names. A file that is rotated during the
    /// write may have been copied without them, so its successor gets them too.
    pub(super) fn append(&mut self, lines: &[u8]) -> miette::Result<()> {
        let mut new = Vec::with_capacity(lines.len());
        for text in lines.split_inclusive(|&byte| byte == b'\n') {
            if let Some(line) = Line::read(text) {
                if self.repeats.has(self.lock.file(), &line).into_diagnostic()? {
                    continue;
                }
                self.repeats.note(&line);
            }
            new.extend(text);
        }
        loop {
            if self.is_rotated() {
                self.lock = open(&self.path, &mut Cursor::default(), &mut Repeats::default())?;
            }
            let mut file = self.lock.file();
            file.write_all(&new).and_then(|()| file.sync_data()).into_diagnostic()?;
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
fn open(path: &Path, cursor: &mut Cursor, repeats: &mut Repeats) -> miette::Result<FileLock> {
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
        let (text, read) = (text_of(&line), Line::read(&line));
        read.iter().for_each(|line| repeats.note(line));
        if is_last && read.is_none() && is_torn(text) {
            break;
        }
        ensure!(
            text.is_empty()
                || read.is_some_and(|Line { id, .. }| cursor.pass_towards(id, &mut saved).is_ok()),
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
    fn events_that_come_again_after_a_gap_are_written_once_and_records_again() {
        for (ring, is_reopened) in [(0, false), (0, true), (2, false)] {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("events");
            let line = |place, event| format!("{{\"id\":\"4.{ring}.{place}\",\"event\":\"{event}\"}}\n");
            let [first, kept, lost, new] =
                ["1.10", "2.20~@1.5", "3.30~@2.25", "3.40~@2.35"].map(|it| line(it, "message"));
            let gap = line("1.10~3.30", "gap");
            let open = || Archive::open(&path, &mut Cursor::default()).unwrap();
            let mut archive = open();
            for line in [&first, &kept, &lost, &gap, &kept, &new] {
                archive.append(line.as_bytes()).unwrap();
                if is_reopened {
                    drop(archive);
                    archive = open();
                }
            }
            let again = if ring == 2 { &*kept } else { "" };
            assert_eq!(
                fs::read_to_string(&path).unwrap(),
                [&*first, &kept, &lost, &gap, again, &new].concat()
            );
        }
    }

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
