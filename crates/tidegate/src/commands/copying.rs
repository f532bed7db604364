//! Copies events or records to standard output or a file, and keeps a cursor file up to date.

use std::{
    collections::VecDeque,
    fs,
    io::{self, Write},
    path::Path,
    time::{Duration, Instant},
};

use futures_lite::{FutureExt, future::block_on};
use miette::{IntoDiagnostic, WrapErr, ensure, miette};
use tidegate_node::link::Refusal;

use super::{archive::Archive, reader::Reader, remark};
use crate::{
    Client, Error,
    history::{
        Cursor,
        pages::{Pages, Source},
    },
    millis,
    observe::printable_json,
};

/// A cursor that has only passed what is not wanted is saved this often. Shards that cannot be reached are named as often.
const SAVE_EVERY: Duration = millis(250);
/// A long backlog is written in pieces of this size.
const WRITE_BYTES: usize = 1 << 20;

pub(super) fn json_line(item: &impl serde::Serialize) -> miette::Result<String> {
    Ok(printable_json(&serde_json::to_string(item).into_diagnostic()?))
}

pub(super) struct Copier<'a> {
    cursor_file: Option<&'a Path>,
    /// What that file has, and since when.
    saved: Option<(Cursor, Instant)>,
    archive: Option<Archive>,
    unwritten: Vec<u8>,
}

impl<'a> Copier<'a> {
    /// Also gives the place after all that these files have had.
    pub(super) fn open(
        cursor_file: Option<&'a Path>,
        append: Option<&Path>,
    ) -> miette::Result<(Self, Cursor)> {
        let mut cursor = cursor_file.map(load_cursor).transpose()?.unwrap_or_default();
        let archive =
            append.map(|path| Archive::open(path, &mut cursor).wrap_err_with(|| cannot("use", path)));
        Ok((Self { cursor_file, saved: None, archive: archive.transpose()?, unwritten: Vec::new() }, cursor))
    }

    /// With `last`, it copies only so many at the end.
    pub(super) fn run<S: Source>(
        mut self,
        client: &Client,
        mut pages: Pages<S>,
        last: Option<usize>,
        line: impl Fn(&S::Item) -> miette::Result<String>,
    ) -> miette::Result<()> {
        match self.copy(client, &mut pages, last, line) {
            // As under `| head`. With a cursor it is a feed whose reader has failed.
            Err(why) if why.downcast_ref::<ReaderGone>().is_some() && self.cursor_file.is_none() => {
                return Ok(());
            }
            copied => copied?,
        }
        let unreached = pages.unreached();
        ensure!(unreached.is_empty() || client.nodes_connected() > 0, Error::unreachable(client.refusal()));
        ensure!(unreached.is_empty(), "{}", lacking(&unreached));
        Ok(())
    }

    fn copy<S: Source>(
        &mut self,
        client: &Client,
        pages: &mut Pages<S>,
        last: Option<usize>,
        line: impl Fn(&S::Item) -> miette::Result<String>,
    ) -> miette::Result<()> {
        let (mut latest, mut warned) = (VecDeque::new(), Vec::new());
        // The archive may have been ahead of the saved cursor, and may be rotated before the next event.
        self.write(&pages.cursor, false)?;
        loop {
            let quiet = async {
                async_io::Timer::after(SAVE_EVERY).await;
                None
            };
            let next = block_on(async { Some(pages.next().await) }.or(quiet)).transpose()?;
            let has_ended = matches!(next, Some(None));
            latest.extend(next.flatten());
            match last {
                Some(last) if !has_ended => drop(latest.drain(..latest.len().saturating_sub(last))),
                _ => latest
                    .drain(..)
                    .try_for_each(|it| writeln!(self.unwritten, "{}", line(&it)?).map_err(write_error))?,
            }
            if has_ended || self.unwritten.len() >= WRITE_BYTES || !pages.is_ready() {
                self.write(&pages.cursor, has_ended)?;
            }
            if has_ended {
                return Ok(());
            } else if !warned.is_empty() && client.refusal() == Some(Refusal::Revoked) {
                return Err(Error::unreachable(client.refusal()).into());
            } else if pages.follows() && pages.unreached() != warned {
                warned = pages.unreached();
                match client.refusal().filter(|_| client.nodes_connected() == 0) {
                    Some(refusal) => return Err(Error::unreachable(Some(refusal)).into()),
                    None if warned.is_empty() => remark("Every shard answers again."),
                    None => remark(lacking(&warned)),
                }
            }
        }
    }

    fn write(&mut self, cursor: &Cursor, is_last: bool) -> miette::Result<()> {
        match &mut self.archive {
            _ if self.unwritten.is_empty() => {}
            Some(archive) => archive.append(&self.unwritten).wrap_err("cannot write the events")?,
            None => {
                io::stdout().write_all(&self.unwritten).map_err(write_error)?;
                // Lines that lie in a pipe are lost with its reader, so the cursor must not pass them.
                let has_read = || Reader::of_stdout().and_then(Reader::await_keeping).map_err(write_error);
                ensure!(self.cursor_file.is_none() || has_read()?, ReaderGone);
            }
        }
        let is_urgent = is_last || !self.unwritten.is_empty();
        self.unwritten.clear();
        let is_due =
            |(saved, at): &(Cursor, Instant)| saved != cursor && (is_urgent || at.elapsed() >= SAVE_EVERY);
        if let Some(path) = self.cursor_file.filter(|_| self.saved.as_ref().is_none_or(is_due)) {
            save_cursor(path, cursor)?;
            self.saved = Some((cursor.clone(), Instant::now()));
        }
        Ok(())
    }
}

#[derive(Debug, thiserror::Error, miette::Diagnostic)]
#[error("its reader has gone")]
struct ReaderGone;

fn write_error(why: io::Error) -> miette::Report {
    if why.kind() == io::ErrorKind::BrokenPipe {
        ReaderGone.into()
    } else {
        miette!("cannot write the events: {why}")
    }
}

fn lacking(shards: &[u32]) -> String {
    let shards: Vec<_> = shards.iter().map(ToString::to_string).collect();
    format!(
        "the latest events may be missing for these shards, whose leaders did not answer: {}",
        shards.join(" ")
    )
}

fn cannot(what: &str, path: &Path) -> String {
    format!("cannot {what} {}", path.display())
}

fn load_cursor(path: &Path) -> miette::Result<Cursor> {
    match fs::read_to_string(path) {
        // Better to fail now than after printing.
        Err(why) if why.kind() == io::ErrorKind::NotFound => {
            beside(path).map(|_| Cursor::default()).into_diagnostic()
        }
        read => read.into_diagnostic().and_then(|text| Ok(text.parse()?)),
    }
    .wrap_err_with(|| cannot("use", path))
}

fn beside(path: &Path) -> io::Result<tempfile::NamedTempFile> {
    tempfile::NamedTempFile::new_in(std::path::absolute(path)?.parent().ok_or(io::ErrorKind::IsADirectory)?)
}

fn save_cursor(path: &Path, cursor: &Cursor) -> miette::Result<()> {
    let save = || {
        let mut file = beside(path)?;
        file.write_all(format!("{cursor}\n").as_bytes())?;
        file.as_file().sync_data()?;
        io::Result::Ok(file.persist(path)?)
    };
    save().map(drop).into_diagnostic().wrap_err_with(|| cannot("write", path))
}
