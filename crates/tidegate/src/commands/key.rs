//! `key`: who may join the cluster, and what they may do.

use std::{
    fs::File,
    path::{Path, PathBuf},
    thread,
    time::Instant,
};

use futures_lite::future::block_on;
use miette::{IntoDiagnostic, WrapErr, ensure, miette};
use tidegate_node::{FileLock, layout::Revocation, link::NodeKeys};
use tidegate_proto::{Grant, Kind, Kinds, Priority, READ_LEASE, name_hash};

use super::{
    Access, ClusterOption,
    amending::{Amender, names, reason_of},
    rotation::Rotate,
    say,
};
use crate::{
    App, Client, ClientKey, ClusterFile, Deployment, Directory, Error, Layout, Unknown, directory::actors_of,
    layout::seeds_in, plain, secs,
};

const RESUME: &str = "resume";

#[derive(Debug, clap::Args)]
pub struct Key {
    #[command(flatten)]
    cluster: ClusterOption,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Make a key for a client
    Issue(Issue),
    /// Shut out every key that was issued under a name, and wait until every node has done so
    Revoke(Revoke),
    /// Replace the cluster's secret while it runs, in three steps
    Rotate(Rotate),
}

#[derive(Debug, clap::Args)]
struct Revoke {
    /// The name that the key was issued under
    name: String,
    /// An operator's key to act with [default: the nodes' key file, which then notes the name too]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// How long to wait for the nodes
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    timeout: u64,
}

#[derive(Debug, clap::Args)]
struct Issue {
    /// Names the client in logs, and the key when it is revoked
    name: String,
    /// The most urgent priority that it may use: safety, control, normal or bulk [default: normal; an operator's: safety]
    #[arg(long, value_parser = plain::priority)]
    priority: Option<Priority>,
    /// A set, actor or actor type that it may send to; repeat for more [default: none; an operator's: all]
    #[arg(long = "target", value_name = "NAME")]
    targets: Vec<String>,
    /// Let it send to every actor
    #[arg(long, conflicts_with = "targets")]
    any_target: bool,
    /// A kind of message that it may send; repeat for more [default: all but resumes; a safety key's: only stops; an operator's: all]
    #[arg(long = "kind", value_name = "NAME")]
    kinds: Vec<String>,
    /// Let it send every kind of message, resumes too
    #[arg(long, conflicts_with = "kinds")]
    any_kind: bool,
    /// An endpoint that it may attach as; repeat for more [default: none; an operator's: all]
    #[arg(long = "endpoint", value_name = "NAME")]
    endpoints: Vec<String>,
    /// Let it read every actor's state, the history and every topic
    #[arg(long)]
    read: bool,
    /// Topics that it may read, by a name in which `*` is any text; repeat for more [default: none]
    #[arg(long = "topic", value_name = "PATTERN", value_parser = super::subscribe::pattern)]
    topics: Vec<String>,
    /// Let it change the cluster, read, and stop and resume every machine
    #[arg(long)]
    operator: bool,
    /// Where to write it [default: NAME.key, beside the cluster's key]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

impl Key {
    pub(super) fn run(self, app: &App) -> miette::Result<()> {
        match self.action {
            Action::Issue(issue) => {
                let file = self.cluster.load()?;
                issue.run(&file, &NodeKeys::load(&file.keys).map_err(Error::from)?, app)
            }
            Action::Revoke(revoke) => revoke.run(self.cluster),
            Action::Rotate(rotate) => rotate.run(&self.cluster),
        }
    }
}

/// A command takes a client's key, or the cluster's.
pub(super) fn load(path: &Path) -> Result<ClientKey, Error> {
    Ok(ClientKey::load_or_derive(path, "a command")?)
}

pub(super) fn change_keys<T>(
    cluster: &ClusterOption,
    change: impl FnOnce(&mut NodeKeys) -> miette::Result<T>,
) -> miette::Result<(ClusterFile, T)> {
    let file = cluster.load()?;
    // Of two changes at once, one would be lost.
    let _lock = File::open(&cluster.path).and_then(FileLock::take).into_diagnostic()?;
    let mut keys = NodeKeys::load(&file.keys).map_err(Error::from)?;
    let result = change(&mut keys)?;
    keys.save(&file.keys).map_err(Error::from)?;
    Ok((file, result))
}

impl Revoke {
    fn run(self, cluster: ClusterOption) -> miette::Result<()> {
        let (name, is_remote) = (&self.name, self.key.is_some() || seeds_in(&cluster.path).is_some());
        crate::layout::check_plain_name("name", name)
            .map_err(|why| miette!(help = "give the name that `key issue` was given", "{}", why.problem))?;
        if is_remote {
            let (layout, key) = Access { cluster, key: self.key.clone() }.load()?;
            ensure!(
                key.grant().operator && key.name() != name,
                help = "give `--key` another that was issued with `--operator`",
                "this key cannot revoke {name}"
            );
            say!("note: nodes keep no list of keys, so a misspelt name passes too");
            return self.spread(&layout, key);
        }
        let (file, key) = change_keys(&cluster, |keys| {
            let key = keys.own_client_key("key revoke").map_err(Error::from)?;
            keys.revoked.insert(name.clone());
            Ok(key)
        })?;
        if !default_path(&file, name).exists() {
            say!("note: there is no {}; check the name", default_path(&file, name).display());
        }
        say!("Changed {}.", file.keys.display());
        self.spread(&file.layout, key)
            .wrap_err(format!("{name} may still work; a node also takes the changed key file, with a SIGHUP"))
    }

    fn spread(&self, layout: &Layout, key: ClientKey) -> miette::Result<()> {
        // An edit of the cluster file that is not in force must not keep a key alive.
        let running = block_on(layout.fetch_running(&key))?;
        let fits = layout.network().cluster == running.network().cluster;
        let client = Client::start(if fits { layout } else { &running }, key)?;
        let amender = Amender::new(&client, secs(self.timeout));
        loop {
            // That needs no vote, for which too few nodes may run. Those would not give a client key the version either.
            let tell =
                |nodes| client.run_errand(&mut Revocation { name: self.name.clone(), nodes }, |_| true);
            tell(amender.promptly_answering());
            let newest = amender.newest();
            tell(
                newest
                    .as_ref()
                    .map_or_else(|_| client.nodes_in_service(), |it| it.0.head().in_service().collect()),
            );
            let unagreed = |why| {
                miette!(
                    help = "they pass that on to the others. Run the command again to see that",
                    "the nodes that run were told to shut {} out, but no version says so yet: {}",
                    self.name,
                    reason_of(&why)
                )
            };
            let (parent, _) = newest.map_err(unagreed)?;
            let is_known = parent.head().revoked.contains(&self.name);
            let version = if is_known { parent.clone() } else { parent.revoking(&self.name) };
            let Some(lacking) = amender.amend(&parent, &version, |_| true).map_err(unagreed)? else {
                continue;
            };
            ensure!(
                lacking.is_empty(),
                help = "each does as soon as it hears another. Run the command again to see that",
                "these nodes have not said that they shut {} out: {}. {}",
                self.name,
                names(version.head(), &lacking),
                self.outlast_leases(amender.agreed_at.get().unwrap_or_else(Instant::now))
            );
            say!("All {} nodes have shut {} out.", version.head().in_service().count(), self.name);
            let sender = format!("key {}", self.name);
            let stops =
                client.blocking_stops().map(|all| all.stops.iter().filter(|it| it.from == sender).count());
            if let Ok(count @ 1..) = stops {
                say!(
                    "{count} of its stops still stand. `tidegate stops` lists them, and an operator's resume ends them."
                );
            }
            return Ok(());
        }
    }

    /// A node that lacks the revocation lets the key read until its lease is over. This waits for that if the timeout is
    /// as long, and says how it stands.
    fn outlast_leases(&self, agreed_at: Instant) -> String {
        let lease = READ_LEASE.to_duration();
        let left = lease.saturating_sub(agreed_at.elapsed());
        if secs(self.timeout) < lease && !left.is_zero() {
            return format!("It may read from them for {} s more", left.as_secs() + 1);
        }
        thread::sleep(left);
        format!("{} s have passed, so it can read from none of them", lease.as_secs())
    }
}

fn default_path(file: &ClusterFile, name: &str) -> PathBuf {
    file.keys.with_file_name(format!("{name}.key"))
}

impl Issue {
    fn run(self, file: &ClusterFile, keys: &NodeKeys, app: &App) -> miette::Result<()> {
        crate::layout::check_plain_name("name", &self.name).map_err(Error::from)?;
        ensure!(
            self.any_target
                || self.operator
                || self.read
                || !self.topics.is_empty()
                || !self.targets.is_empty()
                || !self.endpoints.is_empty(),
            help = "add --target, --any-target, --endpoint, --topic or --read",
            "this key would allow nothing"
        );
        let path = self.out.clone().unwrap_or_else(|| default_path(file, &self.name));
        let help = "delete it first, or use --out";
        ensure!(path.symlink_metadata().is_err(), help = help, "{} already exists", path.display());
        let kinds = self.kinds(file, app)?;
        // Keys are also issued while no node runs, so the nodes are asked only for names that the file lacks.
        let grant = self.grant(file.layout.directory(), app, kinds.clone()).or_else(|unknown| {
            let key = keys.own_client_key("key issue")?;
            let running = block_on(file.layout.fetch_running_within(&key, secs(1))).map_err(|_| unknown)?;
            self.grant(running.directory(), app, kinds).map_err(Error::from)
        })?;
        keys.issue(&self.name, grant.clone()).and_then(|key| key.save(&path)).map_err(Error::from)?;
        say!("Wrote {}. Nodes accept it at once, unless `layout` lists its name as revoked.", path.display());
        match grant.kinds {
            Kinds::AllBut(_) => say!("It may send no resume; --kind or --any-kind would allow that."),
            Kinds::Only(stops) if self.kinds.is_empty() => {
                say!("It may send only {}; --kind or --any-kind would allow more.", stops.join(" and "));
            }
            Kinds::Only(_) | Kinds::All => {}
        }
        Ok(())
    }

    fn priority(&self) -> Priority {
        self.priority.unwrap_or(if self.operator { Priority::Safety } else { Priority::Normal })
    }

    /// Only an operator's key may undo a stop without naming the kind, and a safety key may otherwise only stop.
    fn kinds(&self, file: &ClusterFile, app: &App) -> miette::Result<Kinds> {
        if !self.kinds.is_empty() {
            // Keys can also be issued with a binary that has other actors.
            if app.program(&file.layout).is_ok() {
                self.kinds.iter().try_for_each(|name| self.check_kind(name, app))?;
            }
            return Ok(Kinds::Only(self.kinds.clone()));
        }
        if self.any_kind || self.operator || !self.any_target && self.targets.is_empty() {
            return Ok(Kinds::All);
        }
        if self.priority() != Priority::Safety {
            return Ok(Kinds::AllBut(vec![RESUME.into()]));
        }
        let help = "name what the key may send with --kind, or give --any-kind";
        let deployment = Deployment::from_file(file, app)
            .map_err(|why| miette!(help = help, "this binary cannot tell which messages are stops: {why}"))?;
        let names = app.catalogue().kinds.iter().map(|kind| kind.name.clone());
        let stops = Vec::from_iter(names.filter(|name| deployment.rules().is_stop(Kind(name_hash(name)))));
        ensure!(!stops.is_empty(), help = help, "the rules call no message a stop");
        Ok(Kinds::Only(stops))
    }

    /// Refuses a kind that the key could never send.
    fn check_kind(&self, name: &str, app: &App) -> miette::Result<()> {
        let catalogue = app.catalogue();
        if catalogue.kinds.iter().all(|kind| kind.name != name) {
            return Err(Error::from(Unknown::new("kind of message", name)).into());
        }
        let handlers = || catalogue.actors.iter().flat_map(|it| &it.handlers).filter(|it| it.kind == name);
        ensure!(
            self.priority() == Priority::Safety || handlers().count() == 0 || handlers().any(|it| !it.safety),
            help = "add --priority safety",
            "{name} is a safety message, so this key could not send it"
        );
        Ok(())
    }

    fn grant(&self, directory: &Directory, app: &App, kinds: Kinds) -> Result<Grant, Unknown> {
        for target in &self.targets {
            let is_type = || {
                app.catalogue().actors.iter().any(|it| it.name == *target)
                    || actors_of(directory.cluster())
                        .any(|(_, actor)| crate::directory::type_in(&actor.name) == target)
            };
            if directory.actor(target).is_err() && directory.set(target).is_err() && !is_type() {
                return Err(Unknown::new("set, actor or actor type", target));
            }
        }
        self.endpoints.iter().try_for_each(|name| directory.endpoint(name).map(drop))?;
        let has_every_target = self.any_target || self.operator && self.targets.is_empty();
        let has_every_endpoint = self.operator && self.endpoints.is_empty();
        Ok(Grant {
            priority: self.priority(),
            targets: (!has_every_target).then(|| self.targets.clone()),
            endpoints: (!has_every_endpoint).then(Vec::new),
            endpoint_names: self.endpoints.clone(),
            operator: self.operator,
            kinds,
            reads: self.read,
            topics: self.topics.clone(),
        })
    }
}
