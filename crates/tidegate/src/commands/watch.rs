//! `watch`: an endpoint's commands as JSON.

use std::{
    convert::Infallible,
    io::{self, Write},
    panic,
    path::PathBuf,
    sync::{Arc, Once, OnceLock},
    thread,
    time::{Duration, Instant},
};

use async_io::Timer;
use futures_lite::{FutureExt, future::block_on};
use humantime_serde::re::humantime::parse_duration;
use miette::{IntoDiagnostic, WrapErr, miette};
use serde::Serialize;
use signal_hook::consts::SIGINT;

use super::{
    Access, ClusterOption,
    reader::{Reader, State},
};
use crate::{
    Attachment, Client, Error, Leaver, Priority, Signal, client::when_up, observe::printable_json,
    plain::PlainCommand,
};

/// A reader that leaves a line unread for this long is stuck. It gets no further line, and a signal ends its gateway as a crash.
const READS_WITHIN: Duration = Duration::from_millis(500);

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
        let reader = Reader::of_stdout().into_diagnostic()?;
        let gateway = Arc::<OnceLock<(Client, Leaver)>>::default();
        let ending = super::ending::obey_signals({
            let gateway = gateway.clone();
            move |signal| {
                let Some((client, leaver)) = gateway.get() else { return };
                // Ctrl-C ends the reader too. One that had gone before has ended the attachment already.
                match (reader.state_within(READS_WITHIN), signal) {
                    (State::Ready, _) | (State::Gone, SIGINT) => leaver.leave(),
                    _ => return,
                }
                _ = client.disconnect();
            }
        })
        .into_diagnostic()?;
        let (access, told) = (Access { cluster: self.cluster, key: Some(self.key) }, Once::new());
        let connect = || {
            let (layout, key) = access.load()?;
            // The cluster may have gained the endpoint since the file was written.
            let listed = layout.directory().endpoint(&self.endpoint);
            Client::blocking_connect(&layout, key).map_err(|why| listed.err().map_or(why, Error::from))
        };
        let client = when_up(connect, || {
            let words =
                "no node answers yet; waiting. Check that they run, and that the key is this cluster's";
            told.call_once(|| _ = writeln!(io::stderr(), "{words}"));
            !matches!(reader.state(), State::Gone)
        })?;
        let endpoint =
            block_on(client.look_up(|names| names.endpoint(&self.endpoint))).map_err(Error::from)?;
        // An attachment would displace the successor that was started for the reader that has gone.
        if reader.state() == State::Gone {
            return Err(miette!("the program that reads the output has gone, so the endpoint is left alone"));
        }
        let mut attachment = client.attach(endpoint);
        if let Some(quiet) = self.silence_after {
            attachment = attachment.silence_after(quiet);
        }
        gateway.get_or_init(|| (client.clone(), attachment.leaver()));
        let relayed = beside_reader(reader, |gone| {
            block_on(relay(&client, &mut attachment, reader, self.count).or(async {
                _ = gone.recv().await;
                Err(reader_gone())
            }))
        });
        ending.yield_to_signal();
        relayed?;
        attachment.leave();
        Ok(client.disconnect()?)
    }
}

/// Runs `work` on another thread, with a channel that is closed as soon as the reader has gone.
///
/// The main thread must call this. Linux hands it a signal, so it knows of a Ctrl-C before it sees the reader's end.
fn beside_reader(
    reader: Reader,
    work: impl FnOnce(async_channel::Receiver<Infallible>) -> miette::Result<()> + Send,
) -> miette::Result<()> {
    let ((ended, working), (present, gone)) = (io::pipe().into_diagnostic()?, async_channel::bounded(1));
    thread::scope(|scope| {
        let worker = thread::Builder::new().spawn_scoped(scope, move || {
            let _working = working;
            work(gone)
        });
        let worker = worker.into_diagnostic()?;
        reader.await_end(&ended);
        drop(present);
        worker.join().unwrap_or_else(|why| panic::resume_unwind(why))
    })
}

/// Prints signals until `count` commands have come.
///
/// It waits for the reader after a trip, a safety command or a `GoSafe`, which is confirmed only once it is read. After
/// any other line it goes on, since a control loop reads many lines in each cycle. But the output must be empty once in
/// every [`READS_WITHIN`]. That bounds the moves ahead of a stop, and makes `status` call a stuck reader's gateway hung.
async fn relay(
    client: &Client,
    attachment: &mut Attachment,
    reader: Reader,
    count: Option<u64>,
) -> miette::Result<()> {
    attachment.attached().await.into_diagnostic()?;
    attachment.begin_passing_on();
    print(&Event::Attached)?;
    block_on(attachment.passed_on());
    let (mut commands, mut read_by) = (0, Some(Instant::now() + READS_WITHIN));
    while count != Some(commands) {
        let overdue = async {
            read_by.map_or_else(Timer::never, Timer::at).await;
            None
        };
        let next = overdue.or(async { Some(attachment.next_to_pass_on().await) }).await;
        if reader.has_read_all() {
            read_by = None;
        }
        let must_be_read = match next.transpose().into_diagnostic()? {
            Some(signal) => {
                print_signal(client, reader, &signal)?;
                commands += u64::from(matches!(signal, Signal::Command(_)));
                is_confirmed_by_reading(&signal) || count == Some(commands)
            }
            None if read_by.is_none() => continue,
            None => {
                attachment.begin_passing_on();
                true
            }
        };
        if must_be_read {
            reader.await_reading().into_diagnostic()?.then_some(()).ok_or_else(reader_gone)?;
            read_by = None;
        } else {
            read_by.get_or_insert(Instant::now() + READS_WITHIN);
        }
        // An `await` would let a reader that ends with the last line count as a crash.
        block_on(attachment.passed_on());
    }
    Ok(())
}

fn is_confirmed_by_reading(signal: &Signal) -> bool {
    match signal {
        Signal::Command(command) => command.priority == Priority::Safety,
        Signal::Trip(_) | Signal::GoSafe(_) => true,
        Signal::Silence => false,
    }
}

fn print_signal(client: &Client, reader: Reader, signal: &Signal) -> miette::Result<()> {
    // The first write to a TCP peer that has closed succeeds.
    if reader.state() == State::Gone {
        return Err(reader_gone());
    }
    print(&match signal {
        Signal::Command(command) => Event::Command(PlainCommand::new(command, client).into_diagnostic()?),
        Signal::Trip(trip) => Event::Trip { age_ms: trip.age.map(|age| age.as_secs_f64() * 1e3) },
        Signal::GoSafe(go_safe) => {
            let stands_for = go_safe.stands_for().and_then(|it| PlainCommand::new(it, client).ok());
            Event::GoSafe { stands_for }
        }
        Signal::Silence => Event::Silence,
    })
}

fn print(event: &Event<'_>) -> miette::Result<()> {
    let line = printable_json(&serde_json::to_string(event).into_diagnostic()?) + "\n";
    let written = super::reader::print(&line);
    written.into_diagnostic().wrap_err("cannot write the output, so this gateway counts as crashed")
}

fn reader_gone() -> miette::Report {
    miette!("the program that reads the output has gone, so this gateway counts as crashed")
}
