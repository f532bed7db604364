//! `restore`: fills the directories of stopped nodes from a backup, as those of a cluster with a new identity.
//!
//! The file is read twice. The first reading checks all of it. The second writes one shard at a time beside the old
//! data, and only when every directory has its draft is any of that data moved.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    time::{Instant, SystemTime},
};

use futures_lite::future::block_on;
use miette::{IntoDiagnostic, WrapErr, bail, ensure};
use tidegate_node::{
    Identity, LayoutFile, OutsideFiles, Replacement,
    layout::{Stored, Version, VersionId, Wanted},
    link::{ClientKey, NodeKeys, RestoreId},
    marks_of, note_parkings, noted_parkings, read_stored_layout, restore_of, restore_record,
};
use tidegate_proto::{ActorId, NodeId, Notary, Obstacle, Rope, backup::ShardCut};

use super::file::Summary;
use crate::{
    App, ClusterFile, Deployment, Error, Layout,
    commands::{
        ClusterOption, amending::names, check::not_in_force, node::default_layouts, remark,
        revocations::Revocations, say,
    },
    layout::{DATA, KEYS, check_plain_name, seeds, seeds_in},
};

/// An id is a time, so that a later restore has a greater one even on machines that never saw the last.
const ID_AGE_SECONDS_MAX: u64 = 7 * 24 * 3600;
/// The start of the name of each directory that a node's old data is moved to.
const ASIDE: &str = "before-restore-";

#[derive(Debug, clap::Args)]
pub struct Restore {
    /// What `backup` wrote
    file: PathBuf,
    #[command(flatten)]
    cluster: ClusterOption,
    /// A node of this machine; repeat it for more [default: all, as for `up`]
    #[arg(long = "node", value_name = "NAME")]
    nodes: Vec<String>,
    /// Names this restore: the time in seconds since 1970. With --node, give every machine the same
    #[arg(long, value_name = "NUMBER")]
    id: Option<u64>,
    /// The data directory of the one --node [default: NAME, under the cluster file's `data`, or else under data]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The nodes' key file [default: the cluster file's `keys`, or else keys/cluster.key]
    #[arg(long, value_name = "FILE")]
    keys: Option<PathBuf>,
    /// What the nodes are given as --layouts, if they are
    #[arg(long, value_name = "DIR")]
    layouts: Option<PathBuf>,
    /// Take a backup that was made under another cluster key, as when that key was lost and made anew
    #[arg(long)]
    other_key: bool,
}

/// What this machine has, whatever is restored.
struct Site {
    file: Option<ClusterFile>,
    key_file: PathBuf,
    keys: NodeKeys,
}

impl Site {
    fn files(&self) -> Result<Option<Version>, Error> {
        self.file.as_ref().map(|file| Ok(file.draft()?)).transpose()
    }

    fn deployment_of(&self, version: &Version, app: &App) -> Result<Deployment, Error> {
        match &self.file {
            Some(file) => Deployment::from_own_file(file, app, Some(version)),
            None => Deployment::of_agreed(&Layout::of(version)?, app, version, None),
        }
    }
}

/// A node that is being restored.
struct Target {
    id: NodeId,
    name: String,
    directory: Replacement,
    /// The layout that it is to keep.
    stored: Stored,
    /// The machines that it has noted as parked, unless that note is lost.
    parked: Option<BTreeSet<ActorId>>,
}

impl Restore {
    pub(in crate::commands) fn run(self, app: &App) -> miette::Result<()> {
        ensure!(self.data.is_none() || self.nodes.len() == 1, "--data needs exactly one --node");
        ensure!(
            self.nodes.is_empty() || self.id.is_some(),
            help = format!("give every machine the same, such as `--id {}`", now()),
            "--node needs an --id, since every node of the cluster must have the same restore"
        );
        let began = Instant::now();
        let (site, backup) = (self.site()?, Summary::verify(&self.file)?);
        let (deployment, targets, restore) =
            self.draft(&site, &backup, app).wrap_err("nothing was restored")?;
        let unfinished = "the restore is unfinished; mend that, and run it again";
        targets.iter().try_for_each(|it| it.directory.bar_starts()).into_diagnostic().wrap_err(unfinished)?;
        let aside = format!("{ASIDE}{}", restore.number);
        for Target { name, directory, parked, .. } in &targets {
            if let Some(parked) = parked {
                note_parkings(directory.path(), parked).into_diagnostic().wrap_err(unfinished)?;
            }
            Revocations::inherit(directory.path(), &backup.rotated_out)
                .into_diagnostic()
                .wrap_err(unfinished)?;
            let earlier = set_aside_in(directory.path()).into_diagnostic().wrap_err(unfinished)?;
            match directory.install(&aside).into_diagnostic().wrap_err(unfinished)? {
                Some(old) => {
                    say!("{name} is restored. What it had is in {}, until you delete that.", old.display())
                }
                None => say!("{name} is restored."),
            }
            // After an interrupted try, the node's real data is there, and this try has moved only that try's files.
            for path in earlier {
                say!("What {name} had before an earlier restore or try is in {}.", path.display());
            }
        }
        say!("Restore {} has {backup}. It took {:.1} s.", restore.number, began.elapsed().as_secs_f64());
        tell_of_parkings(deployment.layout(), &targets);
        if let Some(note) = site.files()?.and_then(|files| not_in_force(&deployment.version(), &files)) {
            remark(format_args!("note: {note}"));
        }
        advise(&deployment, &backup);
        Ok(())
    }

    fn site(&self) -> Result<Site, Error> {
        let path = &self.cluster.path;
        // Nodes that start from seeds have no cluster file.
        let has_file = seeds_in(path).is_none() && (path.exists() || path != Path::new("cluster.toml"));
        let file = has_file.then(|| self.cluster.load()).transpose()?;
        let key_file = self.keys.clone().or(file.as_ref().map(|it| it.keys.clone())).unwrap_or(KEYS.into());
        Ok(Site { keys: NodeKeys::load(&key_file)?, key_file, file })
    }

    /// Checks everything, and writes each directory's new data beside the old.
    fn draft(
        &self,
        site: &Site,
        backup: &Summary,
        app: &App,
    ) -> miette::Result<(Deployment, Vec<Target>, RestoreId)> {
        self.check_origin(site, backup)?;
        let mut deployment = self.deployment(site, backup, app)?;
        let key = site.keys.own_client_key("a restore").map_err(Error::from)?;
        let named = self.id.map(|number| RestoreId { number, backup: backup.header.tag });
        let running = deployment.layout().running_restore(named, &key)?;
        let agreed =
            running.filter(|_| running == named).and_then(|it| agreed_since(it, deployment.layout(), &key));
        if let Some(agreed) = &agreed {
            deployment = site.deployment_of(agreed, app)?;
        }
        check_placement(site, backup, &deployment.version(), agreed.is_some())?;
        let targets = self.lock(site, backup, deployment.layout())?;
        let restore = self.identify(&targets, backup)?;
        check_stopped(running, restore)?;
        for Target { name, directory, stored, .. } in &targets {
            let (cluster, keys) = (deployment.layout().name().into(), marks_of(&site.keys));
            directory.begin_draft(&Identity { cluster, node: name.clone(), keys }).into_diagnostic()?;
            let mut stored = stored.clone().inherited_by(restore, site.files()?.as_ref());
            if let Some(agreed) = &agreed {
                stored = stored.overruled_by(agreed.clone());
            }
            let records = deployment.records_of_backup(&backup.version, &stored, &self.file)?;
            for record in records.iter().chain([&restore_record(restore)]) {
                directory.add_record(record).into_diagnostic()?;
            }
            LayoutFile::inside(directory.draft()).write(&stored.encode()).into_diagnostic()?;
        }
        backup.read_shards(
            &self.file,
            |cut| targets.iter().any(|it| cut.is_member(it.id)),
            |cut, state| self.add_shard(&deployment, &targets, cut, &state),
            |cut, file, rows| {
                let mut members = targets.iter().filter(|it| cut.is_member(it.id));
                members
                    .try_for_each(|it| it.directory.add_topic_file(cut.shard, file, rows))
                    .into_diagnostic()
            },
        )?;
        Ok((deployment, targets, restore))
    }

    fn check_origin(&self, site: &Site, backup: &Summary) -> miette::Result<()> {
        let name = &backup.version.head().name;
        if let Some(own) = site.file.as_ref().map(|it| it.layout.name()).filter(|own| own != name) {
            bail!(
                help = format!("to restore it on these machines, give the file `name = {name:?}`"),
                "it is a backup of another cluster, {name:?}, and the cluster file is for {own:?}"
            );
        }
        ensure!(
            self.other_key || site.keys.accepts(backup.cut, backup.proof),
            help = "only if this cluster's key was lost and made anew since, add --other-key",
            "it is a backup of another cluster than that of {}",
            site.key_file.display()
        );
        ensure!(
            site.keys.secrets.iter().any(|it| !backup.rotated_out.contains(&it.fingerprint())),
            help = "use the newest key file. If that is lost, make a new key, and add --other-key",
            "the secret in {} was rotated out before the backup, and would let its client keys back in",
            site.key_file.display()
        );
        Ok(())
    }

    /// What the nodes will run: the newest layout that this machine or the backup has.
    fn deployment(&self, site: &Site, backup: &Summary, app: &App) -> miette::Result<Deployment> {
        let listed = site.file.iter().flat_map(|it| &it.layout.cluster().nodes).map(|it| &it.name);
        let listed = listed.chain(backup.version.head().nodes.iter().map(|it| &it.spec.name));
        let own =
            if self.nodes.is_empty() { BTreeSet::from_iter(listed) } else { self.nodes.iter().collect() };
        let mut newest = Stored::default();
        for name in own {
            check_plain_name("name", name).map_err(Error::from)?;
            newest = newest.or_newer(self.stored(site, backup, name)?);
        }
        let newest = newest.inherited_by(RestoreId::default(), site.files()?.as_ref());
        Ok(site.deployment_of(newest.agreed.as_ref().unwrap_or(&backup.version), app)?)
    }

    /// The layout that a node is to keep.
    fn stored(&self, site: &Site, backup: &Summary, name: &str) -> Result<Stored, Error> {
        let mut inside = read_stored_layout(&self.directory_of(site, name))?;
        // Another cluster's directory is refused once it is locked.
        inside.agreed.take_if(|it| it.head().name != backup.version.head().name);
        let copies = self.outside(site, backup, name)?.into_iter().map(|it| it.read_copy());
        let copies = copies.collect::<Result<Vec<_>, _>>()?;
        Ok(Stored::restored_with([inside].into_iter().chain(copies), &backup.version))
    }

    /// What the node has in `layouts/`. A key that is made anew gets another place there.
    fn outside(&self, site: &Site, backup: &Summary, name: &str) -> Result<Vec<OutsideFiles>, Error> {
        let data = self.directory_of(site, name);
        let usual_key_file = site.file.as_ref().map_or(Path::new(KEYS), |it| &it.keys);
        let cluster_file = site.file.as_ref().map(|_| &*self.cluster.path);
        let usual = || default_layouts(&site.key_file, usual_key_file, cluster_file, &data);
        let layouts = self.layouts.clone().unwrap_or_else(usual);
        let own =
            OutsideFiles::new(&layouts, &backup.version.head().name, &site.keys.current()?.mark(), name);
        let is_of_this_cluster = |files: &OutsideFiles| {
            let copy = files.read_copy().ok().and_then(|it| it.agreed);
            self.other_key && copy.is_some_and(|it| it.head().shares_a_place_with(backup.version.head()))
        };
        Ok(own.under_other_keys().filter(is_of_this_cluster).chain([own.clone()]).collect())
    }

    fn directory_of(&self, site: &Site, name: &str) -> PathBuf {
        self.data.clone().unwrap_or(site.file.as_ref().map_or(Path::new(DATA), |it| &it.data).join(name))
    }

    /// Fails if a directory is in use, or is another node's.
    fn lock(&self, site: &Site, backup: &Summary, layout: &Layout) -> miette::Result<Vec<Target>> {
        let (cluster, named) = (layout.cluster(), self.nodes.iter().map(|name| layout.node(name)));
        let mut nodes: BTreeSet<_> = named.collect::<Result<_, _>>().map_err(Error::from)?;
        if nodes.is_empty() {
            let all = (0..cluster.nodes.len() as u32).map(NodeId);
            nodes = all.filter(|it| !cluster.retired.contains(it) || backup.members().contains(it)).collect();
        }
        let lock = |id: NodeId| {
            let name = cluster.nodes[id.0 as usize].name.clone();
            let directory = Replacement::lock(&self.directory_of(site, &name))
                .map_err(|why| miette::miette!(help = "stop every node first", "{why}"))?;
            if let Some(part) = directory.immovable_part() {
                bail!(
                    help = "unmount or unlink it, and keep that volume until you no longer need the old data",
                    "{} is a link or a volume of its own, and a restore moves the data within one file system",
                    part.display()
                );
            }
            if let Some(found) = directory.identity() {
                let path = directory.path().display();
                ensure!(
                    (&*found.cluster, &found.node) == (layout.name(), &name),
                    "{path} holds the data of {found}"
                );
                ensure!(
                    self.other_key
                        || found.keys.is_empty()
                        || marks_of(&site.keys).iter().any(|it| found.keys.contains(it)),
                    help = "only if this cluster's key was lost and made anew since, add --other-key",
                    "{path} was written under another cluster key"
                );
            }
            let notes = self
                .outside(site, backup, &name)?
                .into_iter()
                .filter_map(|it| noted_parkings(directory.path(), &it));
            let parked = notes.reduce(|one, other| &one | &other);
            Ok(Target { id, stored: self.stored(site, backup, &name)?, name, directory, parked })
        };
        nodes.into_iter().map(lock).collect()
    }

    /// The restore's identity, which is later than any that a node here has run under.
    fn identify(&self, targets: &[Target], backup: &Summary) -> miette::Result<RestoreId> {
        // A damaged record must not keep its directory from being replaced.
        let last = |target: &Target| restore_of(target.directory.path()).unwrap_or_default();
        let fresh = targets.iter().map(|it| last(it).number.saturating_add(1)).fold(now(), u64::max);
        let restore = RestoreId { number: self.id.unwrap_or(fresh), backup: backup.header.tag };
        let is_new =
            |it: &Target| last(it).number < restore.number || last(it) == restore && !it.directory.has_run();
        ensure!(
            targets.iter().all(is_new) && restore.number.abs_diff(fresh) <= ID_AGE_SECONDS_MAX,
            help = format!("for a new restore, give every machine `--id {fresh}`"),
            "--id must be a time of the last seven days, and later than that of the last restore here"
        );
        Ok(restore)
    }

    fn add_shard(
        &self,
        deployment: &Deployment,
        targets: &[Target],
        cut: &ShardCut,
        state: &Rope,
    ) -> miette::Result<()> {
        let (cluster, mut is_examined) = (deployment.layout().cluster(), false);
        for target in targets {
            let Some((spec, stored)) = cluster.shard(cut.shard).zip(cut.stored_on(target.id, cluster, state))
            else {
                continue;
            };
            if stored.snapshot.is_some()
                && !std::mem::replace(&mut is_examined, true)
                && let Some(misfit) = deployment.examine(target.id, stored.clone(), &self.file)?
            {
                remark(format_args!("As before the backup, {misfit}."));
            }
            target.directory.add_shard(spec.pool, stored).into_diagnostic()?;
        }
        Ok(())
    }
}

/// Where restores have put a node's old data, oldest first.
fn set_aside_in(directory: &Path) -> io::Result<BTreeSet<PathBuf>> {
    let entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
    let aside = entries.iter().filter(|it| it.file_name().to_string_lossy().starts_with(ASIDE));
    Ok(aside.map(|it| it.path()).collect())
}

/// The layout of the running nodes, if they have agreed on one since this restore. It overrules any that a host has kept.
fn agreed_since(restore: RestoreId, layout: &Layout, key: &ClientKey) -> Option<Version> {
    let is_since = |id: VersionId| id.line.restore == restore && !id.line.is_inherited();
    let places = layout.places_in_service();
    let seeds = Vec::from_iter(places.iter().map(String::as_str));
    let fetched = block_on(Layout::ask_seeds(&seeds, key, Wanted::Serving, seeds::PATIENCE)).ok()?;
    Some(Some(fetched).filter(|it| is_since(it.newest()))?.complete(key).ok()?.0)
}

/// Fails if the cluster file numbers the actors otherwise than the version that the nodes are to run.
fn check_placement(site: &Site, backup: &Summary, version: &Version, is_running: bool) -> miette::Result<()> {
    let Some(files) = site.files()? else { return Ok(()) };
    let contradicts = |version: &Version| {
        let is_old = version.head().has_actors_of(files.head()) || version.head().has_replaced(files.head());
        !is_old && files.obstacle_after(version) == Some(Obstacle::Renumbers)
    };
    let (whose, help) = match () {
        () if !contradicts(version) => return Ok(()),
        () if is_running => ("the restored nodes that run do", "give it the file that `layout` prints"),
        () if contradicts(&backup.version) => (
            "the backup does",
            "give it the file that the cluster had, with at most other addresses and further entries at its end",
        ),
        () => (
            "the newer layout that this host has kept does",
            "if the restored cluster has this file, start that first. Otherwise give it the file that `layout --data` prints",
        ),
    };
    bail!(help = help, "the cluster file places the actors otherwise than {whose}")
}

/// Fails if the nodes that answer are from before this restore.
fn check_stopped(running: Option<RestoreId>, restore: RestoreId) -> miette::Result<()> {
    ensure!(
        running.is_none_or(|it| it == restore),
        help = "stop every node first. A node or a zone that has lost its data needs no backup: start it empty, and \
                `status` says if it needs `go-on-without`",
        "nodes of the cluster are running. A backup is restored whole or not at all: beside shards that have gone on, \
         restored ones would lose their messages, tear their groups and forget who holds their interlocks"
    );
    Ok(())
}

fn tell_of_parkings(layout: &Layout, targets: &[Target]) {
    let noted = BTreeSet::from_iter(targets.iter().flat_map(|it| it.parked.iter().flatten()));
    let parked = Vec::from_iter(noted.into_iter().filter_map(|&it| Some(&*layout.cluster().actor(it)?.name)));
    if !parked.is_empty() {
        say!("These machines stay parked: {}.", parked.join(", "));
    }
    let lost = Vec::from_iter(targets.iter().filter(|it| it.parked.is_none()).map(|it| &*it.name));
    if !lost.is_empty() {
        say!(
            "There is no note of parked machines for {}. Before any release, check `actors --stopped` for those that \
             were parked after the backup, and `park` any that it lacks.",
            lost.join(", ")
        );
    }
}

/// Says what is left to do.
fn advise(deployment: &Deployment, backup: &Summary) {
    let cluster = deployment.layout().cluster();
    let layout = deployment.version();
    let pairs = layout.head().nodes.iter().zip(&backup.version.head().nodes);
    let moved = pairs.filter(|(new, old)| !new.is_retired && new.place() != old.place());
    let moved = Vec::from_iter(moved.map(|(new, _)| format!("{} at {}", new.spec.name, new.place())));
    if !moved.is_empty() {
        say!("These nodes have other addresses than in the backup: {}.", moved.join(", "));
    }
    let retired = Vec::from_iter(backup.members().intersection(&cluster.retired).copied());
    if !retired.is_empty() {
        let retired = names(backup.version.head(), &retired);
        say!(
            "The backup has shards on nodes that are now retired: {retired}. Take them back, or `go-on-without` them."
        );
    }
    if cluster.shards.len() > backup.shards.len() {
        say!("The shards that were added since the backup have no data, and wait for `go-on-without`.");
    }
    say!(
        "Start the nodes, and then the clients and gateways. No machine moves until you release and resume it."
    );
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
