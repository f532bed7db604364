//! The `tidegate` command.

mod demo;
mod drill;
mod live;
mod output;

use std::process::ExitCode;

use clap::Parser;
use tidegate_drill::real;

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

/// A drill exits with 0 if no promise was broken, 1 if one was, and this if it could not run.
const COULD_NOT_RUN: u8 = 2;

/// Actors on many machines, where every message meets its deadline or says that it cannot.
#[derive(Parser)]
#[command(name = "tidegate", version)]
enum Command {
    /// Run a small container terminal for a few seconds, while one node is killed and one paused
    Demo(demo::Demo),
    /// Run a scenario on this machine, and check every promise
    Drill(drill::Drill),
    /// Run this host's part of a scenario that spans several hosts
    DrillHost(drill::Host),
    /// Make one report from the results of `drill-host`
    DrillMerge(drill::Merge),
    #[command(flatten)]
    Standard(tidegate::commands::Standard),
    #[command(name = real::PARTY_SUBCOMMAND, hide = true)]
    DrillParty,
}

fn main() -> ExitCode {
    let command = Command::parse();
    match &command {
        Command::Standard(command) => command.prepare_process(),
        _ => tidegate::commands::prepare_process(),
    }
    let result = match command {
        Command::Demo(command) => demo::run(command),
        Command::Drill(command) => command.run(),
        Command::DrillHost(command) => command.run(),
        Command::DrillMerge(command) => command.run(),
        Command::Standard(command) => Ok(command.run(&keelhaven::equipment::app())),
        Command::DrillParty => real::serve().map(|()| ExitCode::SUCCESS),
    };
    result.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        COULD_NOT_RUN.into()
    })
}
