//! `history` and `inspect`.

use std::{
    collections::VecDeque,
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use futures_lite::{FutureExt, future::block_on};
use humantime_serde::re::humantime::parse_duration;
use jiff::{Timestamp, ToSpan, ZonedDateTime, civil, tz::TimeZone};
use miette::{IntoDiagnostic, WrapErr, ensure, miette};

use super::{Access, archive::Archive, remark, say};
use crate::{
    Client, Error, ReadError,
    history::{self, Cursor, Event, Filter},
    millis,
    observe::printable_json,
};

/// While it follows, it looks this often whether its place has changed, or the shards that it cannot reach.
const LOOK_EVERY: Duration = millis(250);
/// A long backlog is written and its cursor saved after this many events.
const SAVE_EVERY: usize = 10_000;

fn connect(access: &Access, actor: Option<&str>) -> miette::Result<Client> {
    let (layout, key) = access.load()?;
    actor.map(|name| layout.directory().any_actor(name)).transpose().into_diagnostic()?;
    ensure!(key.grant().may_read(), ReadError::Forbidden);
    Ok(Client::start(&layout, key)?)
}

/// One shard is not to blame if no node at all has let the client in.
fn blame(client: &Client, why: ReadError) -> miette::Report {
    match why {
        ReadError::Silent(_) if client.nodes_connected() == 0 => Error::unreachable(client.refusal()).into(),
        why => why.into(),
    }
}

fn local_time(event: &Event) -> String {
    let time = Timestamp::try_from(event.time).unwrap_or(Timestamp::MAX);
    time.to_zoned_datetime(TimeZone::system()).strftime("%F %T%.3f").to_string()
}

#[derive(Debug, clap::Args)]
pub struct Inspect {
    /// Such as carrier/7, or @SHARD.SLOT for one that was spawned
    actor: String,
    #[command(flatten)]
    access: Access,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Inspect {
    pub(super) fn run(self) -> miette::Result<()> {
        let client = connect(&self.access, Some(&self.actor))?;
        let inspection = client.blocking_inspect(&self.actor).map_err(|why| blame(&client, why))?;
        if self.json {
            say!("{}", printable_json(&serde_json::to_string_pretty(&inspection).into_diagnostic()?));
        } else {
            say!("{}", inspection.text(local_time));
        }
        ensure!(inspection.is_current, "no leader of shard {} answered", inspection.shard);
        if let Some(keeper) = inspection.rules.iter().flat_map(|rule| &rule.unreached).next() {
            miette::bail!("no leader of shard {keeper} answered");
        }
        Ok(())
    }
}

#[derive(Debug, clap::Args)]
#[command(
    after_help = "A TIME is 14:02, \"2027-01-06 14:02\" or 2027-01-06T14:02:00+01:00, or how long ago, such as 10m. \
                        Exits with 1 if the leader of a shard did not answer."
)]
pub struct History {
    #[command(flatten)]
    access: Access,
    /// Only what happened at this actor and its endpoints, such as crane/0
    #[arg(long, value_name = "NAME")]
    actor: Option<String>,
    /// From this time on
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<SystemTime>,
    /// Before this time
    #[arg(long, value_name = "TIME", value_parser = parse_time, conflicts_with = "follow")]
    until: Option<SystemTime>,
    /// Only the latest N
    #[arg(short = 'n', long, value_name = "N", conflicts_with_all = ["follow", "cursor", "append"])]
    last: Option<usize>,
    /// Go on printing events as they happen, until Ctrl-C
    #[arg(short, long)]
    follow: bool,
    /// Print each event as a line of JSON
    #[arg(long)]
    json: bool,
    /// Start after the place in this file, and keep it up to date. If killed, the next run may repeat the last events
    #[arg(long, value_name = "FILE", conflicts_with = "until")]
    cursor: Option<PathBuf>,
    /// Add JSON lines to this file, starting after those that it has. It gets each event once, even if killed
    #[arg(long, value_name = "FILE", conflicts_with = "until")]
    append: Option<PathBuf>,
}

fn parse_time(text: &str) -> Result<SystemTime, String> {
    time_at(text.trim(), &ZonedDateTime::now())
        .and_then(|time| time.try_into().ok())
        .ok_or_else(|| "write 14:02, \"2027-01-06 14:02\", or how long ago, such as 10m".into())
}

/// A time of day is the last such. One that comes twice as the clocks go back is the earlier.
fn time_at(text: &str, now: &ZonedDateTime) -> Option<Timestamp> {
    let local =
        |time: civil::DateTime| Some(time.to_zoned_datetime(now.time_zone().clone()).ok()?.timestamp());
    let of_day = || {
        // A bare number could be an hour or a count of minutes.
        let padded = format!("{}{text}", if text.find(':')? == 1 { "0" } else { "" });
        let today = now.date().to_datetime(padded.parse().ok().filter(|_| !text.contains(['+', '-']))?);
        local(today)
            .filter(|time| *time <= now.timestamp())
            .or_else(|| local(today.checked_sub(1.day()).ok()?))
    };
    let ago = || now.timestamp().checked_sub(parse_duration(text.trim_end_matches("ago").trim()).ok()?).ok();
    text.parse().ok().or_else(|| local(text.parse().ok()?)).or_else(of_day).or_else(ago)
}

impl History {
    pub(super) fn run(self) -> miette::Result<()> {
        ensure!(
            self.since.zip(self.until).is_none_or(|(since, until)| since < until),
            "--since is not before --until"
        );
        let client = connect(&self.access, self.actor.as_deref())?;
        let mut cursor = self.cursor.as_deref().map(load_cursor).transpose()?.unwrap_or_default();
        let archive = self
            .append
            .as_deref()
            .map(|path| Archive::open(path, &mut cursor).wrap_err_with(|| cannot("use", path)));
        let archive = archive.transpose()?;
        let filter = Filter { actor: self.actor.clone(), since: self.since, until: self.until };
        let history = client.history(&filter, cursor)?;
        let mut history = if self.follow { history.follow() } else { history };
        match self.copy(&client, &mut history, archive) {
            // As under `| head`.
            Err(why) if why.downcast_ref::<ReaderGone>().is_some() => return Ok(()),
            copied => copied?,
        }
        let unreached = history.unreached();
        ensure!(unreached.is_empty() || client.nodes_connected() > 0, Error::unreachable(client.refusal()));
        ensure!(unreached.is_empty(), "{}", lacking(&unreached));
        Ok(())
    }

    fn copy(
        &self,
        client: &Client,
        history: &mut history::History,
        mut archive: Option<Archive>,
    ) -> miette::Result<()> {
        let mut out = Vec::new();
        let (mut latest, mut unsaved, mut warned) = (VecDeque::new(), 0, Vec::new());
        // The archive may have been ahead of the saved cursor, and may be rotated before the next event.
        let mut saved = history.cursor().clone();
        self.cursor.iter().try_for_each(|path| save_cursor(path, &saved))?;
        loop {
            let quiet = async {
                async_io::Timer::after(LOOK_EVERY).await;
                None
            };
            let next = block_on(async { Some(history.next().await) }.or(quiet)).transpose()?;
            let has_ended = matches!(next, Some(None));
            latest.extend(next.flatten());
            match self.last {
                Some(last) if !has_ended => drop(latest.drain(..latest.len().saturating_sub(last))),
                _ => {
                    unsaved += latest
                        .drain(..)
                        .map(|event| self.print(&mut out, &event))
                        .sum::<miette::Result<usize>>()?
                }
            }
            if has_ended || unsaved >= SAVE_EVERY || unsaved > 0 && !history.is_ready() {
                match &mut archive {
                    Some(archive) => archive.append(&out).wrap_err("cannot write the events")?,
                    None => io::stdout().write_all(&out).map_err(write_error)?,
                }
                out.clear();
                unsaved = 0;
            }
            // It also moves past what the filter leaves out.
            if unsaved == 0 && self.cursor.is_some() && *history.cursor() != saved {
                saved = history.cursor().clone();
                self.cursor.iter().try_for_each(|path| save_cursor(path, &saved))?;
            }
            if has_ended {
                return Ok(());
            } else if self.follow && history.unreached() != warned {
                warned = history.unreached();
                match client.refusal().filter(|_| client.nodes_connected() == 0) {
                    Some(refusal) => return Err(Error::unreachable(Some(refusal)).into()),
                    None if warned.is_empty() => remark("Every shard answers again."),
                    None => remark(lacking(&warned)),
                }
            }
        }
    }

    /// Gives the number of lines.
    fn print(&self, out: &mut impl Write, event: &Event) -> miette::Result<usize> {
        let line = match self.json || self.append.is_some() {
            true => printable_json(&serde_json::to_string(event).into_diagnostic()?),
            false => format!("{}  {}", local_time(event), event.line()),
        };
        writeln!(out, "{line}").map(|()| 1).map_err(write_error)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_read_as_people_write_them_or_not_at_all() {
        let now: ZonedDateTime = "2027-01-06T14:10:00+01:00[+01:00]".parse().unwrap();
        let read = |text| time_at(text, &now).map(|time| time.to_string());
        for text in ["14:02", "14:02:00", "8m", "8min ago", "2027-01-06 14:02", "2027-01-06T13:02:00Z"] {
            assert_eq!(read(text).as_deref(), Some("2027-01-06T13:02:00Z"), "{text}");
        }
        assert_eq!(read("23:50").as_deref(), Some("2027-01-05T22:50:00Z"));
        assert_eq!(read("9:05").as_deref(), Some("2027-01-06T08:05:00Z"));
        assert_eq!(read("2027-01-05").as_deref(), Some("2027-01-04T23:00:00Z"));
        for text in ["", "14", "1402", "14.02", "25:00", "2:02 pm", "14:02+05:00", "01/02/2027", "yesterday"]
        {
            assert_eq!(read(text), None, "{text}");
        }
    }
}
