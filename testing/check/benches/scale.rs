//! How long the checker takes on a flawless run of a scenario, how much memory it needs, and how
//! large a digest is.
//!
//! `cargo bench -p tidegate-check -- "$PWD/scenarios/peak-faults.toml"`

#[path = "../tests/check/ideal.rs"]
mod ideal;

use std::{env, error::Error, fs, hint::black_box, time::Instant};

use tidegate_check::{Author, Chain, Event, FileSink, Packed, Plan, Run, Schedule, Sink, check, digest};
use tidegate_scenario::Scenario;

fn main() -> Result<(), Box<dyn Error>> {
    let usual = || concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/two-zones.toml").into();
    let path = env::args().skip(1).find(|it| !it.starts_with('-')).unwrap_or_else(usual);
    let plan = Plan::new(&Scenario::load(path.as_ref())?)?;
    cost_of_the_load(&plan)?;
    let records = ideal::seal(&plan, ideal::drafts(&plan));
    let run = Run { epoch: ideal::EPOCH, faults: Vec::new() };
    // Forgets the peak of making the records up.
    fs::write("/proc/self/clear_refs", "5")?;

    let started = Instant::now();
    let verdict = check(&plan, &run, &[&records]);
    println!("{} messages, {} records: {:.2?}", verdict.offered_messages, records.len(), started.elapsed());
    let status = fs::read_to_string("/proc/self/status")?;
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default());
    println!("{:?}", verdict.violations);

    // The first zone's nodes and its client, as if they shared a host.
    let is_here = |record: &Packed| match record.unpack().map(|record| record.author) {
        Some(Author::Actor(actor, _)) => plan.roster.zone(actor) == 0,
        Some(Author::ClientSender(sender)) => plan.as_client(sender).is_some_and(|(zone, _)| zone == 0),
        author => author == Some(Author::Client(0)),
    };
    let records: Vec<_> = records.into_iter().filter(is_here).collect();
    let started = Instant::now();
    let bytes = postcard::to_stdvec(&digest(&plan, &run, &[], &[&records]))?.len();
    println!("one zone's digest: {bytes} bytes, {:.2?}", started.elapsed());
    Ok(())
}

/// What a drill adds to each message: planning it, and one record in a file in the temporary directory.
fn cost_of_the_load(plan: &Plan) -> Result<(), Box<dyn Error>> {
    const MESSAGES: usize = 2_000_000;
    let (mut targets, started) = (Vec::new(), Instant::now());
    let operations = plan.senders().step_by(10).flat_map(|sender| Schedule::new(plan, sender).all());
    let planned = operations.take(MESSAGES).map(|operation| {
        plan.targets(operation.id, &mut targets);
        black_box((&targets, plan.bytes(operation.id)));
    });
    let count = planned.count().max(1) as u32;
    println!("planning an operation: {:?}", started.elapsed() / count);

    let dir = tempfile::tempdir()?;
    let (sink, mut chain, started) = (FileSink::create(dir.path())?, Chain::default(), Instant::now());
    (0..MESSAGES).for_each(|at| {
        sink.append(chain.append(
            Author::Client(0),
            at as i64,
            Event::Stall { since: 0, lost: 0, is_outside: true },
        ))
    });
    println!("writing a record: {:?}", started.elapsed() / MESSAGES as u32);
    Ok(())
}
