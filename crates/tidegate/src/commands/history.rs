//! `history`, `inspect`, `actors` and `stops`.

use std::{path::PathBuf, time::SystemTime};

use humantime_serde::re::humantime::parse_duration;
use jiff::{Timestamp, ToSpan, ZonedDateTime, civil, tz::TimeZone};
use miette::{IntoDiagnostic, ensure};

use super::{
    Access,
    copying::{Copier, json_line},
    say,
};
use crate::{
    Client, Error, ReadError,
    history::Filter,
    observe::{Watcher, printable_json},
};

fn connect(access: &Access, actor: Option<&str>) -> miette::Result<Client> {
    let (layout, key) = access.load()?;
    ensure!(key.grant().may_read(), ReadError::Forbidden);
    let client = Client::start_reader(&layout, key)?;
    actor
        .map(|name| futures_lite::future::block_on(client.look_up(|it| it.any_actor(name))))
        .transpose()
        .into_diagnostic()?;
    Ok(client)
}

/// One shard is not to blame if no node at all has let the client in.
fn blame(client: &Client, why: ReadError) -> miette::Report {
    match why {
        ReadError::Silent(_) if client.nodes_connected() == 0 => Error::unreachable(client.refusal()).into(),
        why => why.into(),
    }
}

fn local_time(time: SystemTime) -> String {
    let time = Timestamp::try_from(time).unwrap_or(Timestamp::MAX);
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
            say!("{}", inspection.text(|stop| local_time(stop.time)));
        }
        ensure!(inspection.is_current, "no leader of shard {} answered", inspection.shard);
        if let Some(owner) = inspection.rules.iter().flat_map(|rule| &rule.unreached).next() {
            miette::bail!("no leader of shard {owner} answered");
        }
        Ok(())
    }
}

#[derive(Debug, clap::Args)]
#[command(after_help = "Exits with 1 if the leader of a shard did not answer.")]
pub struct Actors {
    #[command(flatten)]
    access: Access,
    /// Only the members of this set
    #[arg(long, value_name = "NAME")]
    set: Option<String>,
    /// Only those that something holds, or may hold
    #[arg(long)]
    stopped: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Actors {
    pub(super) fn run(self) -> miette::Result<()> {
        let watcher = Watcher { client: connect(&self.access, None)? };
        let mut fleet = watcher.fleet(&watcher.overview()?)?;
        if let Some(name) = &self.set {
            let names = watcher.client.directory();
            let candidates = names.members(names.set(name).into_diagnostic()?);
            let may_be_in = |actor| names.actor(actor).is_ok_and(|it| candidates.contains(&it));
            fleet.actors = Vec::from_iter(
                fleet
                    .actors
                    .iter()
                    .filter(|it| it.sets.contains(name) || !it.is_current && may_be_in(&it.actor))
                    .cloned(),
            );
        }
        fleet.actors.retain(|it| !self.stopped || !it.held_by.is_empty() || !it.is_current);
        if self.json {
            say!("{}", printable_json(&serde_json::to_string_pretty(&fleet).into_diagnostic()?));
        } else {
            say!("{}", fleet.to_string().trim_end());
        }
        require_all(&fleet.unreached)
    }
}

fn require_all(unreached: &[u32]) -> miette::Result<()> {
    let unreached = Vec::from_iter(unreached.iter().map(u32::to_string));
    ensure!(unreached.is_empty(), "no leader answered for these shards: {}", unreached.join(", "));
    Ok(())
}

#[derive(Debug, clap::Args)]
#[command(after_help = "Exits with 1 if the leader of a shard did not answer.")]
pub struct Stops {
    #[command(flatten)]
    access: Access,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Stops {
    pub(super) fn run(self) -> miette::Result<()> {
        let client = connect(&self.access, None)?;
        let stops = client.blocking_stops().map_err(|why| blame(&client, why))?;
        if self.json {
            say!("{}", printable_json(&serde_json::to_string_pretty(&stops).into_diagnostic()?));
        } else {
            say!("{}", stops.text(local_time));
        }
        require_all(&stops.unreached)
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

pub(super) fn parse_time(text: &str) -> Result<SystemTime, String> {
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
        let (copier, cursor) = Copier::open(self.cursor.as_deref(), self.append.as_deref())?;
        let filter = Filter { actor: self.actor.clone(), since: self.since, until: self.until };
        let history = client.history(&filter, cursor)?;
        let history = if self.follow { history.follow() } else { history };
        copier.run(&client, history.0, self.last, |event| match self.json || self.append.is_some() {
            true => json_line(event),
            false => Ok(format!("{}  {}", local_time(event.time), event.line())),
        })
    }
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
