//! `status`, `explain` and `live`.

use std::thread;

use futures_lite::future::block_on;
use miette::{IntoDiagnostic, ensure, miette};
use tidegate_node::link::Refusal;
use tidegate_proto::{Address, Kind, Priority, Reason, name_hash};

use super::{Access, say};
use crate::{
    App, Error,
    observe::{Filter, LiveOptions, Watcher, printable_json},
};

fn watch(access: &Access) -> Result<Watcher, Error> {
    let (layout, key) = access.load_even_unagreed()?;
    Watcher::start(&layout, key)
}

#[derive(Debug, clap::Args)]
#[command(
    after_help = "Exits with 0 if every node is ready, every shard has its three replicas and no trouble stands, else with 1."
)]
pub struct Status {
    #[command(flatten)]
    access: Access,
    /// Print JSON, with every shard
    #[arg(long)]
    json: bool,
}

impl Status {
    pub(super) fn run(self) -> miette::Result<()> {
        let watcher = watch(&self.access)?;
        // Somebody who has edited the file needs to see what the nodes make of that.
        let (overview, is_refused) = match watcher.overview() {
            Err(_) if watcher.client.refusal() == Some(Refusal::Cluster) => {
                let (own, key) = self.access.load()?;
                (Watcher::start(&block_on(own.fetch_running(&key))?, key)?.overview()?, true)
            }
            overview => (overview?, false),
        };
        if self.json {
            say!("{}", serde_json::to_string_pretty(&overview).into_diagnostic()?);
        } else {
            say!("{}", overview.to_string().trim_end());
        }
        ensure!(
            !is_refused,
            help = "only `apply` changes the layout, and `layout` prints the file that is in force. After `--full-stop`, \
                    restart the nodes",
            "the nodes run a different cluster file, and refuse clients that have this one"
        );
        ensure!(overview.healthy, "the cluster is not healthy");
        Ok(())
    }
}

#[derive(Debug, clap::Args)]
pub struct Explain {
    /// Only messages to or from this actor or endpoint, such as crane/0
    name: Option<String>,
    #[command(flatten)]
    access: Access,
    /// Only this kind of message
    #[arg(long)]
    kind: Option<String>,
    /// Only safety, control, normal or bulk
    #[arg(long, value_parser = crate::plain::priority)]
    priority: Option<Priority>,
    /// Only this reason
    #[arg(long, value_parser = clap::builder::PossibleValuesParser::new(Reason::NAMES))]
    reason: Option<String>,
    /// How many of the latest to show
    #[arg(short = 'n', long, default_value_t = 10, value_name = "N")]
    last: usize,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Explain {
    pub(super) fn run(self, app: &App) -> miette::Result<()> {
        let watcher = watch(&self.access)?;
        let party = |name: &str| {
            let directory = watcher.client.directory();
            let found =
                directory.actor(name).map(Address::Actor).or(directory.endpoint(name).map(Address::from));
            found.map_err(|_| miette!("the cluster has no actor or endpoint named {name:?}"))
        };
        let filter = Filter {
            party: self.name.as_deref().map(party).transpose()?,
            kind: self.kind.as_deref().map(|kind| Kind(name_hash(kind))),
            priority: self.priority,
            reason: self.reason,
        };
        let mut findings = watcher.explain(&filter, app.catalogue())?;
        findings.failures.truncate(self.last);
        if self.json {
            say!("{}", printable_json(&serde_json::to_string_pretty(&findings).into_diagnostic()?));
            return Ok(());
        }
        findings.failures.iter().for_each(|failure| say!("{failure}"));
        if findings.failures.is_empty() {
            say!("No node remembers such a failure. What a client refuses itself never reaches them.");
        }
        if !findings.silent.is_empty() {
            say!("No answer from {}.", findings.silent.join(", "));
        }
        Ok(())
    }
}

#[derive(Debug, clap::Args)]
pub struct Live {
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    page: LiveOptions,
}

impl Live {
    pub(super) fn run(self) -> miette::Result<()> {
        let _server = self.page.serve(watch(&self.access)?)?;
        loop {
            thread::park();
        }
    }
}
