//! Offers the work of `scenarios/plain.toml` to another system, and prints what it cost.

mod load;
mod nats;
mod ours;
mod servers;
mod valkey;

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::Result;
use clap::{Parser, ValueEnum};

use crate::{
    load::{Load, Work},
    servers::Servers,
};

#[global_allocator]
static ALLOCATOR: tidegate::Heap = tidegate::Heap;

const ON_TIME_WANTED: f64 = 0.999;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Peer {
    /// A primary and two replicas, no disk; each batch waits for one replica
    Valkey,
    /// JetStream, three replicas in memory
    NatsMemory,
    /// JetStream, three replicas on disk, synced at every write
    NatsFile,
    /// Three nodes, on disk. It needs --readers
    Tidegate,
}

/// Tries each rate in turn on fresh servers, until 99.9% of the messages are handled in time.
#[derive(Parser)]
struct Arguments {
    peer: Peer,
    /// Messages a second, the highest first
    #[arg(required = true, value_parser = clap::value_parser!(u32).range(100..))]
    rates: Vec<u32>,
    /// How long to measure, after a warm-up of 2 s
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    #[command(flatten)]
    work: Work,
    /// Where the servers keep their files
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    data: PathBuf,
    /// The first of nine ports on 127.0.0.1
    #[arg(long, default_value_t = 23400, value_parser = clap::value_parser!(u16).range(1024..65000))]
    port: u16,
}

fn main() -> Result<()> {
    ours::serve_if_node();
    let Arguments { peer, rates, seconds, work, data, port } = Arguments::parse();
    anyhow::ensure!(!matches!(peer, Peer::Valkey) || work.readers.is_none(), "Valkey takes no --readers");
    for rate in rates {
        let mut servers = Servers::new(&data, port)?;
        let load = Arc::new(Load::new(rate, Duration::from_secs(seconds), work));
        let (server_cores, client_cores) = match peer {
            Peer::Valkey => valkey::run(&mut servers, &load)?,
            Peer::NatsMemory => nats::run(&mut servers, &load, false)?,
            Peer::NatsFile => nats::run(&mut servers, &load, true)?,
            Peer::Tidegate => ours::run(&mut servers, &load)?,
        };
        let share = load.share_on_time();
        println!(
            "{peer:?} at {rate}/s: {:.3}% on time, p99 {}, {server_cores:.2} + {client_cores:.2} cores, {:.0} a core",
            share * 100.0,
            load.wait_of(0.99).map_or("never".into(), |wait| format!("{wait:.1?}")),
            share * f64::from(rate) / (server_cores + client_cores),
        );
        if share >= ON_TIME_WANTED {
            break;
        }
    }
    Ok(())
}
