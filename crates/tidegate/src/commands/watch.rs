//! `watch`: an endpoint's commands as JSON.

use std::{
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use humantime_serde::re::humantime::parse_duration;
use miette::IntoDiagnostic;
use serde::Serialize;

use super::{Access, ClusterOption};
use crate::{Attachment, Client, Error, Signal, observe::printable_json, plain::PlainCommand};

#[derive(Debug, clap::Args)]
pub struct Watch {
    #[command(flatten)]
    cluster: ClusterOption,
    /// The endpoint. Its commands come here and no longer reach its gateway, stops included
    #[arg(long = "as", value_name = "ENDPOINT")]
    endpoint: String,
    // No default: the operator's key would let a slip take the stops away from any machine.
    /// A key that may attach as this endpoint
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Print a `silence` event when no command has come for this long, such as 200ms
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    silence_after: Option<Duration>,
    /// Exit after this many commands
    #[arg(long)]
    count: Option<u64>,
}

#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Event<'a> {
    Attached,
    Command(PlainCommand<'a>),
    Trip { age_ms: Option<f64> },
    GoSafe { stands_for: Option<PlainCommand<'a>> },
    Silence,
}

impl Watch {
    pub(super) fn run(self) -> miette::Result<()> {
        let leaver = super::ending::obey_signals().into_diagnostic()?;
        let (layout, key) = Access { cluster: self.cluster, key: Some(self.key) }.load()?;
        let endpoint = layout.directory().endpoint(&self.endpoint).map_err(Error::from)?;
        let client = Client::blocking_connect(&layout, key)?;
        let attachment = client.attach(endpoint);
        leaver.set(Some((client.clone(), attachment.service().clone())));
        attachment.blocking_attached().into_diagnostic()?;
        let mut attachment = match self.silence_after {
            Some(quiet) => attachment.silence_after(quiet),
            None => attachment,
        };
        let relayed =
            leaver.watch_reader(|| relay(&client, &mut attachment, self.count)).into_diagnostic()?;
        // The program that reads the signals is the real gateway, and may have died while it acted on one.
        if !matches!(relayed, Ok(Ok(()))) {
            attachment.service().fail();
        }
        attachment.leave();
        match relayed? {
            // As under `| head`.
            Err(why) if why.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            printed => printed.into_diagnostic(),
        }
    }
}

/// Prints signals until `count` commands have come. The inner error is that of the output.
fn relay(client: &Client, attachment: &mut Attachment, count: Option<u64>) -> miette::Result<io::Result<()>> {
    let (mut printed, mut commands) = (print(&Event::Attached), 0);
    while printed.is_ok() && count != Some(commands) {
        printed = match attachment.blocking_next().into_diagnostic()? {
            Signal::Command(command) => {
                commands += 1;
                print(&Event::Command(PlainCommand::new(&command, client).into_diagnostic()?))
            }
            Signal::Trip(trip) => print(&Event::Trip { age_ms: trip.age.map(|age| age.as_secs_f64() * 1e3) }),
            Signal::GoSafe(go_safe) => {
                let stands_for = go_safe.stands_for().and_then(|it| PlainCommand::new(it, client).ok());
                print(&Event::GoSafe { stands_for })
            }
            Signal::Silence => print(&Event::Silence),
        };
    }
    Ok(printed)
}

fn print(event: &Event<'_>) -> io::Result<()> {
    let line = printable_json(&serde_json::to_string(event)?) + "\n";
    io::stdout().write_all(line.as_bytes())
}
