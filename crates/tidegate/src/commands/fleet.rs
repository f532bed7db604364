//! `actors` and `tap`.

use std::fmt;

use miette::{IntoDiagnostic, ensure};

use super::{
    Access,
    copying::Copier,
    history::{connect, event_line, local_time},
    say,
};
use crate::{
    ReadError,
    observe::{Watcher, printable_json},
};

#[derive(Debug, clap::Args)]
#[command(after_help = "Exits with 1 if the leader of a shard did not answer, after printing what is known.")]
pub struct Actors {
    #[command(flatten)]
    access: Access,
    /// Only those that are stopped
    #[arg(long)]
    stopped: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Actors {
    pub(super) fn run(self) -> miette::Result<()> {
        let (layout, key) = self.access.load()?;
        ensure!(key.grant().may_read(), ReadError::Forbidden);
        let mut fleet = Watcher::start(&layout, key)?.fleet()?;
        fleet.actors.retain(|actor| actor.is_stopped || !self.stopped);
        if self.json {
            say!("{}", printable_json(&serde_json::to_string_pretty(&fleet).into_diagnostic()?));
        } else {
            say!("{}", fmt::from_fn(|f| fleet.write(f, local_time)));
        }
        ensure!(fleet.is_complete(), "the leaders of some shards did not answer");
        Ok(())
    }
}

#[derive(Debug, clap::Args)]
#[command(
    after_help = "A command is printed once its outcome is known. A GAP stands for any that may be missing."
)]
pub struct Tap {
    /// Such as hoist/3, or an actor that has one, such as crane/3
    endpoint: String,
    #[command(flatten)]
    access: Access,
    /// Print each command as a line of JSON
    #[arg(long)]
    json: bool,
}

impl Tap {
    pub(super) fn run(self) -> miette::Result<()> {
        let client = connect(&self.access, false)?;
        let (tap, (copier, _)) = (client.tap(&self.endpoint)?, Copier::open(None, None)?);
        copier.run(&client, tap.0, None, |event| event_line(event, self.json))
    }
}
