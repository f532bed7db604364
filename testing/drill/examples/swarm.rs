//! Searches simulated seeds for a broken promise: `cargo run --profile checks --example swarm -- 0 10000`.
//! With one number it runs that seed alone, and prints its records, scenario, faults and report.
//! Seeds from 2000000000 are random workloads with no fault, which judge admission.
//! With `--gateways` it searches only the seeds whose terminals have gateways.

use std::{
    process::ExitCode,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Instant,
};

use tidegate_drill::simulated::swarm;

fn main() -> ExitCode {
    let (flags, numbers): (Vec<_>, Vec<_>) = std::env::args().skip(1).partition(|it| it == "--gateways");
    let numbers: Result<Vec<u64>, _> = numbers.iter().map(|number| number.parse()).collect();
    let passed = match numbers.as_deref() {
        Ok(&[seed]) => explain(seed),
        Ok(&[first, end]) if first < end => {
            search((first..end).filter(|&seed| flags.is_empty() || swarm::has_gateways(seed)))
        }
        _ => {
            eprintln!(
                "usage: swarm SEED, or swarm [--gateways] FIRST END for the seeds from FIRST to before END"
            );
            return ExitCode::from(2);
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn explain(seed: u64) -> bool {
    let trial = swarm::trial(seed);
    for record in trial.records.iter().filter_map(|record| record.unpack()) {
        println!("{:.6} s {:?} {:?}", record.at as f64 / 1e9, record.author, record.event);
    }
    println!("{}\n{}\n", trial.scenario, trial.faults.join("\n"));
    trial.report.iter().for_each(|report| println!("{report}"));
    print!("{trial}");
    trial.problems.is_empty()
}

fn search(seeds: impl Iterator<Item = u64> + Send + Clone) -> bool {
    let (started, faults, messages) = (Instant::now(), AtomicU64::new(0), AtomicU64::new(0));
    let (plain, in_runs) = (AtomicU64::new(0), AtomicU64::new(0));
    let failed = swarm::search(seeds.clone(), |trial| {
        faults.fetch_add(trial.faults.len() as u64, Relaxed);
        messages.fetch_add(trial.report.as_ref().map_or(0, |it| it.verdict.offered_messages), Relaxed);
        for (sum, name) in [(&plain, "ran_at_once"), (&in_runs, "ran_in_runs")] {
            sum.fetch_add(trial.report.iter().filter_map(|it| it.counters.get(name)).sum(), Relaxed);
        }
        if !trial.problems.is_empty() {
            print!("{trial}");
        }
    });
    let (seeds, took) = (seeds.count(), started.elapsed());
    println!(
        "{} of {seeds} seeds failed, with {faults:?} faults and {messages:?} messages ({plain:?} plain, {in_runs:?} in runs), in {took:.0?}",
        failed.len()
    );
    failed.is_empty()
}
