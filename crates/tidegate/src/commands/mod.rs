//! The standard commands of a node binary.

mod amending;
mod archive;
mod backup;
mod check;
mod code;
mod copying;
mod ending;
mod history;
mod init;
mod joining;
mod kept;
mod key;
mod layout;
mod node;
mod observe;
mod operate;
mod output;
mod own_files;
mod reader;
mod revocations;
mod rotation;
mod seen;
mod send;
mod subscribe;
mod up;
mod watch;

use std::{path::PathBuf, process::ExitCode};

use clap::{Args, Parser, Subcommand};

use self::output::{remark, say};
use crate::{App, ClientKey, ClusterFile, Error, FileError, Layout};

/// Runs the command line of a node binary, with the [`Standard`] commands.
///
/// ```no_run
/// fn main() -> std::process::ExitCode {
///     tidegate::main(tidegate::App::new())
/// }
/// ```
pub fn main(app: App) -> ExitCode {
    /// Runs and manages a Tidegate cluster.
    #[derive(Parser)]
    struct Cli {
        #[command(subcommand)]
        command: Standard,
    }
    let command = Cli::parse().command;
    command.prepare_process();
    command.run(&app)
}

/// Maps the program's code in huge pages, refuses those that the kernel would give unasked, and sets up
/// [`Heap`](crate::Heap) if that is its allocator. [`main`] does this.
///
/// A binary with a command line of its own calls it once, before it starts any thread. That may read its code from the
/// disk again, so a process that sends a stop as it starts calls [`Standard::prepare_process`] or nothing.
pub fn prepare_process() {
    prepare(true);
}

fn prepare(may_read: bool) {
    code::map_in_huge_pages(may_read);
    crate::heap::keep_free_pages();
    tidegate_node::refuse_unasked_huge_pages();
}

/// The standard commands, for a binary with more of its own. Flatten them into its top-level subcommands,
/// since `up` runs the same binary with `node`.
#[derive(Debug, Subcommand)]
pub enum Standard {
    /// Write a cluster file, a rules file and keys
    Init(init::Init),
    /// Check the cluster file and the rules, and say each rule back in plain words
    Check(check::Check),
    /// Run every node of the cluster on this machine, until Ctrl-C
    Up(up::Up),
    /// Run one node. SIGTERM hands its actors over first; SIGHUP reloads its keys and files
    Node(node::Node),
    /// Tell the nodes of a new cluster to begin
    Found(operate::Found),
    /// Change the running cluster to what the cluster file says
    Apply(operate::Apply),
    /// Print the cluster file that is in force
    Layout(layout::Print),
    /// Write one consistent copy of the serving cluster to a file
    Backup(backup::Backup),
    /// Fill the directories of stopped nodes from a backup
    Restore(backup::Restore),
    /// Issue, revoke and rotate keys
    Key(key::Key),
    /// Ask every node how it is, and say what any shard is waiting for
    Status(observe::Status),
    /// Say where the time of failed messages went, and which rule or budget decided
    Explain(observe::Explain),
    /// Show an actor's state, latch, timers and sets, and the rules that hold it
    Inspect(history::Inspect),
    /// List the actors, with where each is and what holds it
    Actors(history::Actors),
    /// List the stops that stand: who holds which sets and actors, and since when
    Stops(history::Stops),
    /// Print who stopped what, what was withheld and why, and what operators did
    History(history::History),
    /// Print what actors publish to some topics, as JSON, until Ctrl-C
    Subscribe(subscribe::Subscribe),
    /// Serve a page that shows the cluster as it runs, until Ctrl-C
    Live(observe::Live),
    /// The commands that move shards
    #[command(flatten)]
    Operate(operate::Operate),
    /// Send JSON messages, and print what became of each as JSON
    Send(send::Send),
    /// Stand in for an endpoint, in place of its gateway, and print its commands as JSON
    Watch(watch::Watch),
}

impl Standard {
    /// Like [`prepare_process`], but only a command that runs nodes waits for the disk.
    pub fn prepare_process(&self) {
        prepare(matches!(self, Self::Node(_) | Self::Up(_)));
    }

    /// Runs the command. On failure it prints why, and returns exit code 1.
    pub fn run(self, app: &App) -> ExitCode {
        if ending::is_first_process() && !matches!(self, Self::Up(_) | Self::Node(_) | Self::Watch(_)) {
            ending::obey_signals(|_| ()).expect("a process that has just started can take signals");
        }
        let result = match self {
            Self::Init(command) => command.run(app),
            Self::Check(command) => command.run(app),
            Self::Up(command) => command.run(app),
            Self::Node(command) => command.run(app),
            Self::Found(command) => command.run(),
            Self::Apply(command) => command.run(),
            Self::Layout(command) => command.run(),
            Self::Backup(command) => command.run(),
            Self::Restore(command) => command.run(app),
            Self::Key(command) => command.run(app),
            Self::Status(command) => command.run(),
            Self::Explain(command) => command.run(app),
            Self::Inspect(command) => command.run(),
            Self::Actors(command) => command.run(),
            Self::Stops(command) => command.run(),
            Self::History(command) => command.run(),
            Self::Subscribe(command) => command.run(),
            Self::Live(command) => command.run(),
            Self::Operate(command) => command.run(),
            Self::Send(command) => command.run(),
            Self::Watch(command) => command.run(),
        };
        output::conclude(result)
    }
}

/// The `--cluster` option.
#[derive(Clone, Debug, Args)]
pub struct ClusterOption {
    /// The cluster file. A client may give some nodes instead: tidegate://HOST:PORT,HOST:PORT
    #[arg(short = 'c', long = "cluster", value_name = "FILE", default_value = "cluster.toml", global = true)]
    pub path: PathBuf,
}

impl ClusterOption {
    /// Reads the file.
    pub fn load(&self) -> Result<ClusterFile, FileError> {
        ClusterFile::load(&self.path)
    }
}

/// The options of a command that acts as a client.
#[derive(Debug, Args)]
struct Access {
    #[command(flatten)]
    cluster: ClusterOption,
    /// A client's key, or the cluster's [default: operator.key, beside the nodes' key file or in keys/]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
}

impl Access {
    fn load(&self) -> Result<(Layout, ClientKey), Error> {
        if crate::layout::seeds_in(&self.cluster.path).is_some() {
            let key = self.key_for_seeds()?;
            return Ok((futures_lite::future::block_on(Layout::open(&self.cluster.path, &key))?, key));
        }
        let file = self.cluster.load()?;
        let key = self.key_for(&file)?;
        Ok((file.layout, key))
    }

    /// For a command that must also reach nodes which have not agreed on a layout.
    fn load_even_unagreed(&self) -> Result<(Layout, ClientKey), Error> {
        use crate::layout::seeds;
        let Some(places) = seeds::seeds_in(&self.cluster.path).map(seeds::split) else { return self.load() };
        let key = self.key_for_seeds()?;
        Ok((
            futures_lite::future::block_on(Layout::fetch_even_unagreed(&places, &key, seeds::PATIENCE))?
                .layout,
            key,
        ))
    }

    fn key_for_seeds(&self) -> Result<ClientKey, Error> {
        key::load(self.key.as_deref().unwrap_or("keys/operator.key".as_ref()))
    }

    fn key_for(&self, file: &ClusterFile) -> Result<ClientKey, Error> {
        key::load(&self.key.clone().unwrap_or_else(|| file.keys.with_file_name("operator.key")))
    }
}
