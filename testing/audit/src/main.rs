//! Checks Tidegate's promises from outside, on its public API alone. See `docs/internals/audit.md`.

mod actors;
mod ballast;
mod clock;
mod host;
mod judge;
mod load;
mod local;
mod mix;
mod order;
mod process;
mod record;
mod show;
mod site;
mod stalls;

use anyhow::Context;
use clap::Parser;
use std::path::PathBuf;
use std::process::ExitCode;

/// Exits with 0 if every promise was kept, 1 if one was broken, and 2 if it cannot tell.
#[derive(Parser)]
enum Command {
    /// Run nodes, loads and faults on this machine, and judge the record
    Run(local::Local),
    /// Write the key that all hosts of one audit share
    Keygen { file: PathBuf },
    /// Run one machine's node and load, for an audit on many
    Host(host::Host),
    /// Check the records under these directories against the promises
    Judge {
        #[arg(required = true)]
        directories: Vec<PathBuf>,
    },
    /// Print the runs of one winch's handlers and the signals of its gateways, in order
    Show(show::Show),
    /// Run one load, as `run` and `host` do
    Load(load::Load),
    #[command(flatten)]
    Standard(tidegate::commands::Standard),
}

fn judge(directories: &[PathBuf]) -> anyhow::Result<ExitCode> {
    let verdict = judge::judge(&record::read_all(directories)?);
    print!("{verdict}");
    Ok(verdict.exit_code())
}

fn run(local: &local::Local) -> anyhow::Result<ExitCode> {
    let records = match &local.record {
        Some(path) => {
            std::fs::create_dir(path).map(|()| path.clone()).context("--record needs a new directory")?
        }
        None => tempfile::Builder::new().prefix("audit-").tempdir()?.keep(),
    };
    println!("the record is in {}", records.display());
    local.run(&records)?;
    let code = judge(std::slice::from_ref(&records))?;
    if code == ExitCode::SUCCESS && local.record.is_none() {
        std::fs::remove_dir_all(records)?;
    }
    Ok(code)
}

fn main() -> ExitCode {
    let done = |()| ExitCode::SUCCESS;
    let result = match Command::parse() {
        Command::Run(local) => run(&local),
        Command::Keygen { file } => tidegate::NodeKeys::generate().save(&file).map(done).map_err(Into::into),
        Command::Host(host) => host.run().map(done),
        Command::Judge { directories } => judge(&directories),
        Command::Show(show) => show.run().map(done),
        Command::Load(load) => process::end_with_parent().and_then(|()| load.run()).map(done),
        Command::Standard(standard) => {
            if let Some(node) = std::env::var(stalls::WATCHED).ok().and_then(|node| node.parse().ok()) {
                stalls::watch_node(node).expect("a thread can be started");
            }
            process::end_with_parent().map(|()| standard.run(&actors::app()))
        }
    };
    result.unwrap_or_else(|error| {
        eprintln!("{error:#}");
        ExitCode::from(2)
    })
}
