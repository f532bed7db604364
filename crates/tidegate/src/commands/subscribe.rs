//! `subscribe`: records out, as JSON.

use std::{path::PathBuf, time::SystemTime};

use miette::{IntoDiagnostic, ensure};
use tidegate_proto::topics::{BadTopic, check_pattern};

use super::{
    Access,
    copying::{Copier, json_line},
    history::parse_time,
};
use crate::{Client, ReadError, topics::Selection};

const EXAMPLES: &str = "Examples:
  subscribe jobs --cursor jobs.cursor
  subscribe 'positions/*' --latest
  subscribe '*' --since 10m --no-follow

A line whose \"event\" is \"gap\" stands for records that cannot be given.";

#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Subscribe {
    /// Names of topics, in which `*` is any text
    #[arg(required = true, value_name = "PATTERN", value_parser = pattern)]
    patterns: Vec<String>,
    #[command(flatten)]
    access: Access,
    /// Only each actor's latest record of each topic, and then those that replace them
    #[arg(long)]
    latest: bool,
    /// Only the records of this actor, such as crane/0
    #[arg(long, value_name = "NAME")]
    actor: Option<String>,
    /// From this time on: 14:02, "2027-01-06 14:02", or how long ago, such as 10m or 0s
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<SystemTime>,
    /// End at the present. Exits with 1 if the leader of a shard did not answer
    #[arg(long)]
    no_follow: bool,
    /// Start after the place in this file, and keep it up to date. If killed, the next run may repeat the last records
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Add the lines to this file, starting after those that it has. It gets each record once, even if killed
    #[arg(long, value_name = "FILE")]
    append: Option<PathBuf>,
}

pub(super) fn pattern(text: &str) -> Result<String, BadTopic> {
    check_pattern(text).map(|()| text.into())
}

impl Subscribe {
    pub(super) fn run(self) -> miette::Result<()> {
        let selection = Selection::of(&self.patterns).latest(self.latest).follow(!self.no_follow);
        selection.check()?;
        let (layout, key) = self.access.load()?;
        ensure!(self.patterns.iter().all(|it| key.grant().may_subscribe(it)), ReadError::TopicForbidden);
        let (copier, cursor) = Copier::open(self.cursor.as_deref(), self.append.as_deref())?;
        let client = Client::start_reader(&layout, key)?;
        self.actor
            .as_deref()
            .map(|name| futures_lite::future::block_on(client.look_up(|it| it.any_actor(name))))
            .transpose()
            .into_diagnostic()?;
        let subscription =
            client.subscribe(&selection.actor(self.actor.as_deref()).since(self.since), cursor)?;
        copier.run(&client, subscription.0, None, json_line)
    }
}
