//! Offers the work of `scenarios/plain.toml` to another system, and prints what it cost.

mod jobs;
mod load;
mod nats;
mod servers;
mod valkey;

use std::{path::PathBuf, process::ExitCode, sync::Arc, time::Duration};

use anyhow::Result;
use async_nats::jetstream::{consumer::AckPolicy, stream::StorageType};
use clap::{Parser, ValueEnum};

use crate::{load::Load, servers::Servers};

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

const ON_TIME_WANTED: f64 = 0.999;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Peer {
    /// A primary and two replicas, no disk; each batch waits for one replica
    Valkey,
    /// JetStream, three replicas in memory
    NatsMemory,
    /// JetStream, three replicas on disk, synced at every write
    NatsFile,
    /// The same, but its readers keep their own place and acknowledge nothing, as those of topics do
    NatsJobs,
    /// Tidegate: each message has an id and 2 s, and its turn publishes it to a topic that one reader follows
    TidegateJobs,
    /// The same, sent `unbatched`
    TidegateJobsUnbatched,
}

/// Tries each rate in turn on fresh servers, until 99.9% of the messages are handled within 20 ms.
#[derive(Parser)]
struct Arguments {
    peer: Peer,
    /// Messages a second, the highest first
    #[arg(required = true, value_parser = clap::value_parser!(u32).range(100..))]
    rates: Vec<u32>,
    /// How long to measure, after a warm-up of 2 s
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// Go on to the further rates, even if one is met
    #[arg(long)]
    every_rate: bool,
    /// Where the servers keep their files
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    data: PathBuf,
    /// The first of nine ports on 127.0.0.1
    #[arg(long, default_value_t = 23400, value_parser = clap::value_parser!(u16).range(1024..65000))]
    port: u16,
}

fn main() -> Result<ExitCode> {
    if std::env::var_os(jobs::IS_NODE).is_some() {
        return Ok(tidegate::main(jobs::app()));
    }
    let Arguments { peer, rates, seconds, every_rate, data, port } = Arguments::parse();
    for rate in rates {
        let mut servers = Servers::new(&data, port)?;
        let load = Arc::new(Load::new(rate, Duration::from_secs(seconds)));
        let (server_cores, client_cores) = match peer {
            Peer::Valkey => valkey::run(&mut servers, &load)?,
            Peer::NatsMemory => nats::run(&mut servers, &load, StorageType::Memory, AckPolicy::Explicit)?,
            Peer::NatsFile => nats::run(&mut servers, &load, StorageType::File, AckPolicy::Explicit)?,
            Peer::NatsJobs => nats::run(&mut servers, &load, StorageType::File, AckPolicy::None)?,
            Peer::TidegateJobs => jobs::run(&mut servers, &load, jobs::terms())?,
            Peer::TidegateJobsUnbatched => jobs::run(&mut servers, &load, jobs::terms().unbatched())?,
        };
        let results = load.results();
        let (share, never) = (results.share_on_time(), results.never_handled());
        println!(
            "{peer:?} at {rate}/s: {:.3}% on time, {server_cores:.2} + {client_cores:.2} cores, {:.0} a core",
            share * 100.0,
            share * f64::from(rate) / (server_cores + client_cores),
        );
        let [median, p99, p999] = [0.5, 0.99, 0.999].map(|share| results.milliseconds(share));
        println!(
            "  median {median:.2} ms, p99 {p99:.2}, p99.9 {p999:.2}; {never} never handled, {} twice",
            results.repeats
        );
        if share >= ON_TIME_WANTED && !every_rate {
            break;
        }
    }
    Ok(ExitCode::SUCCESS)
}
