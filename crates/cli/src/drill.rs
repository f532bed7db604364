//! `drill`, `drill-host` and `drill-merge`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use tidegate_drill::{
    hosts::{self, Seat},
    real::{self, Places},
    simulated,
};
use tidegate_scenario::Scenario;

use crate::{
    live::Live,
    output::{Output, ensure_writable, say},
};

#[derive(clap::Args)]
struct Setup {
    /// The scenario
    file: PathBuf,
    /// Use this seed instead of the scenario's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Keep the records and the processes' logs in this new directory
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
    /// Put the nodes' data inside this directory while the drill runs [default: /var/tmp]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
}

impl Setup {
    fn scenario(&self) -> Result<Scenario> {
        let scenario = Scenario::load(&self.file)?;
        Ok(Scenario { seed: self.seed.unwrap_or(scenario.seed), ..scenario })
    }

    fn places(&self) -> Places<'_> {
        Places { data: self.data.as_deref(), record: self.record.as_deref() }
    }
}

#[derive(clap::Args)]
#[command(after_help = "Exits with 0 if no promise was broken, 1 if one was, and 2 if it could not run.")]
pub(crate) struct Drill {
    #[command(flatten)]
    setup: Setup,
    /// Run in the seeded simulator, in virtual time, instead of on real processes
    #[arg(long = "virtual", conflicts_with_all = ["live", "open", "watched"])]
    is_virtual: bool,
    #[command(flatten)]
    live: Live,
    #[command(flatten)]
    output: Output,
}

impl Drill {
    pub(crate) fn run(self) -> Result<ExitCode> {
        let scenario = self.setup.scenario()?;
        self.output.ensure_writable()?;
        let report = match self.is_virtual {
            true => simulated::run(&scenario, self.setup.record.as_deref())?,
            false => real::run(&scenario, self.setup.places(), self.live.options())?,
        };
        self.output.publish(&report, &report)
    }
}

#[derive(clap::Args)]
#[command(after_help = "Give every host the same options, except --index and the paths. \
    After a crash or a power cut, run the same command again.")]
pub(crate) struct Host {
    #[command(flatten)]
    setup: Setup,
    /// Names or addresses, such as 'a,b,c' or 'edge{0..199}', or a file of them
    #[arg(long, value_name = "LIST")]
    hosts: String,
    /// This host's place in the list, from 0
    #[arg(long, value_name = "N")]
    index: u32,
    /// The cluster key file that `tidegate init` writes
    #[arg(long, value_name = "FILE")]
    keys: PathBuf,
    /// When the warm-up starts, in seconds since 1970. Start every host at least 10 s before that
    #[arg(long, value_name = "TIME")]
    start: u32,
    /// Where to write this host's result, for `drill-merge`
    #[arg(long, value_name = "FILE")]
    result: PathBuf,
    /// The first UDP port. A host takes one, and three for each of its nodes
    #[arg(long, default_value_t = 7100)]
    port: u16,
    /// Leave out the scenario's [network]: the real one has its own delay and loss
    #[arg(long)]
    real_network: bool,
}

impl Host {
    pub(crate) fn run(self) -> Result<ExitCode> {
        let mut scenario = self.setup.scenario()?;
        if self.real_network {
            (scenario.network, scenario.capacity) = Default::default();
        }
        ensure_writable(&self.result)?;
        let Self { index, port, start, .. } = self;
        let seat = Seat { hosts: &self.hosts, index, port, keys: &self.keys, start };
        hosts::run(&scenario, seat, self.setup.places(), &self.result)?;
        say(format_args!(
            "Host {index} has played its part. Give {} to `drill-merge`.",
            self.result.display()
        ));
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(clap::Args)]
pub(crate) struct Merge {
    /// The hosts' results
    #[arg(required = true)]
    results: Vec<PathBuf>,
    /// A file of [[fault]] tables that says what was done to the hosts from outside
    #[arg(long, value_name = "FILE")]
    outside: Option<PathBuf>,
    /// Also write every stop, turn, signal and stall into this folder, as CSV files
    #[arg(long, value_name = "DIR")]
    timeline: Option<PathBuf>,
    #[command(flatten)]
    output: Output,
}

impl Merge {
    pub(crate) fn run(self) -> Result<ExitCode> {
        self.timeline.iter().try_for_each(|dir| hosts::write_timeline(&self.results, dir))?;
        let report = hosts::merge(&self.results, self.outside.as_deref())?;
        self.output.publish(&report, &report)
    }
}
