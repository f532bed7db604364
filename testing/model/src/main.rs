//! Runs a suite of checks, or one check with bounds from the command line.

use std::{process::ExitCode, time::Instant};

use clap::Parser;
use tidegate_model::{
    Counterexample,
    suite::{Check, DEEP, QUICK},
};

/// Checks Tidegate's protocols in every state within bounds
#[derive(Parser)]
enum Command {
    /// The checks that the tests run
    Quick,
    /// Larger checks, which take over a quarter of an hour on six cores
    Deep,
    #[command(flatten)]
    One(Check),
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Quick => run_suite(QUICK),
        Command::Deep => run_suite(DEEP),
        Command::One(check) => run(&check),
    };
    let Err(counterexample) = result else { return ExitCode::SUCCESS };
    println!("{counterexample:?}");
    ExitCode::FAILURE
}

fn run_suite(suite: &[&str]) -> Result<(), Counterexample> {
    suite.iter().try_for_each(|arguments| {
        println!("{arguments}");
        run(&Check::from_arguments(arguments))
    })
}

fn run(check: &Check) -> Result<(), Counterexample> {
    let start = Instant::now();
    let coverage = check.run()?;
    println!(
        "    no violation in {} states, depth {}, {:.1?}",
        coverage.states,
        coverage.depth,
        start.elapsed()
    );
    Ok(())
}
