//! The programs around the cluster. Each runs as a process of its own, with a key of its own.

mod feed;
mod gateway;
mod reader;

use std::path::PathBuf;

use clap::{Parser, Subcommand};
use postgres::NoTls;
use tidegate::Client;

#[derive(Parser)]
struct Arguments {
    /// The cluster file, or seeds
    cluster: PathBuf,
    key: PathBuf,
    #[command(subcommand)]
    role: Role,
}

#[derive(Subcommand)]
enum Role {
    /// Hand the jobs in PostgreSQL to the cranes
    Feed { database: postgres::Config },
    /// Store each finished move in PostgreSQL
    Reader { database: postgres::Config },
    /// Drive simulated machines, such as crane/0, and print what they do
    Gateway { machines: Vec<String> },
}

fn main() -> anyhow::Result<()> {
    let Arguments { cluster, key, role } = Arguments::parse();
    let client = Client::open_when_up(cluster, key, || true)?;
    match role {
        Role::Feed { database } => feed::run(&client, connect(database)?),
        Role::Reader { database } => reader::run(&client, connect(database)?),
        Role::Gateway { machines } => gateway::run(&client, &machines),
    }
}

/// The connection fails within half a minute if the database's host is gone, so that a supervisor can start another run.
fn connect(mut database: postgres::Config) -> Result<postgres::Client, postgres::Error> {
    database.keepalives_idle(tidegate::secs(10)).tcp_user_timeout(tidegate::secs(20)).connect(NoTls)
}
