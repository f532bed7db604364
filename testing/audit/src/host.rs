//! One machine's part of an audit on many: a node and a load. Faults come from outside.

use crate::clock::{Stamp, now};
use crate::process::{Pace, Process, Role};
use crate::site::{NODES_A_ZONE, Site};
use anyhow::{Context, ensure};
use std::fs::{self, Permissions};
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// Keeps a host's record to a few megabytes, however long the run.
const SCRIPTS_A_HOST: f64 = 2_000.0;
/// How long a node goes on after its own load, for the loads that started later.
const LINGER: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub(crate) struct Host {
    /// Every host's name or address, in the same order on each
    #[arg(long, value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    /// This host's place in that list, from 0
    #[arg(long)]
    index: u32,
    /// The file that `keygen` wrote
    #[arg(long)]
    key: PathBuf,
    /// Where the node keeps its files. Its disk is the directory `data` in there
    #[arg(long)]
    work: PathBuf,
    /// Where the record goes. It must outlast every fault
    #[arg(long)]
    record: PathBuf,
    /// How long to send
    #[arg(long, default_value_t = 90, value_parser = clap::value_parser!(i64).range(1..))]
    seconds: i64,
    /// The first of four UDP ports
    #[arg(long, default_value_t = 7100, value_parser = clap::value_parser!(u16).range(1..65_000))]
    port: u16,
    /// The most messages in one flood
    #[arg(long, default_value_t = 2_000)]
    flood: u32,
    /// Seconds after which a node that is away is replaced
    #[arg(long, default_value_t = 30)]
    replace_after: u32,
}

impl Host {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        let site = Site { nodes: self.hosts.len() as u32 };
        ensure!(
            site.nodes >= 3 && self.index < site.nodes,
            "give three hosts or more, and an index among them"
        );
        fs::create_dir_all(&self.work)?;
        fs::create_dir_all(&self.record)?;
        let key = self.work.join("cluster.key");
        fs::copy(&self.key, &key).with_context(|| self.key.display().to_string())?;
        fs::set_permissions(&key, Permissions::from_mode(0o600))?;
        let cluster = site.write(&self.work, "cluster", &self.addresses(self.port)?, self.replace_after)?;
        let pace = Pace {
            began: self.began()?,
            seconds: self.seconds,
            rate: SCRIPTS_A_HOST / self.seconds as f64,
            flood: self.flood,
            orderly: None,
            loads: site.nodes,
            beacons: self.addresses(self.port + 3)?,
        };
        let mut node = Process::new(Role::Node(self.index), cluster.clone(), &self.record, self.index);
        let mut visitor =
            Process::new(Role::Visitor(pace.clone()), cluster.clone(), &self.record, self.index);
        let mut load = Process::new(Role::Load(self.index, pace), cluster, &self.record, self.index);
        load.run()?;
        if self.index.is_multiple_of(NODES_A_ZONE) {
            visitor.run()?;
        }
        let mut last_load = Instant::now();
        while last_load.elapsed() < LINGER {
            if !node.is_running()? {
                node.run()?;
            }
            std::thread::sleep(Duration::from_millis(500));
            if load.is_running()? | visitor.is_running()? {
                last_load = Instant::now();
            }
        }
        Ok(())
    }

    fn addresses(&self, port: u16) -> anyhow::Result<Vec<SocketAddr>> {
        let resolve = |host: &String| {
            let mut found = (host.as_str(), port).to_socket_addrs().with_context(|| host.clone())?;
            found.next().with_context(|| format!("{host} has no address"))
        };
        self.hosts.iter().map(resolve).collect()
    }

    /// When this host first started, so that it ends with the others however often it is restarted.
    fn began(&self) -> anyhow::Result<Stamp> {
        let path = self.record.join(format!("began-{}", now().clock));
        if !path.exists() {
            fs::write(&path, postcard::to_stdvec(&now())?)?;
        }
        Ok(postcard::from_bytes(&fs::read(path)?)?)
    }
}
