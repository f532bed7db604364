//! `restore`: fills the directories of stopped nodes from a backup, as those of a cluster with a new identity.
//!
//! Everything is checked first, and then written beside the old data. Only then is any of that moved.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::SystemTime,
};

use miette::{IntoDiagnostic, WrapErr, bail, ensure, miette};
use tidegate_node::{
    Identity, LayoutCopy, LayoutFile, Replacing,
    layout::{Stored, Version, in_brief},
    link::{NodeKeys, RestoreId},
    marks_of, name_before, read_stored_layout, record_of, restore_of, was_left_behind,
};
use tidegate_proto::{Grant, NodeId, backup::ShardCut};

use super::{describe, file::Contents};
use crate::{
    App, ClusterFile, Deployment, Error, Layout,
    commands::{ClusterOption, say},
    layout::{DATA, KEYS, seeds_in},
};

/// Numbers are times, so that a later restore has a greater one even on machines that never saw the last.
const ID_AGE_SECONDS_MAX: u64 = 7 * 24 * 3600;

#[derive(Debug, clap::Args)]
pub struct Restore {
    /// What `backup` wrote
    #[arg(required_unless_present = "in_place")]
    file: Option<PathBuf>,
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
    /// Take a backup that was made under another cluster key, as after a rotation or the loss of the key
    #[arg(long)]
    other_key: bool,
    /// Take no file, but the copies or snapshots that have been put back in the directories
    #[arg(long, conflicts_with_all = ["file", "other_key"])]
    in_place: bool,
}

/// A node that is being restored.
struct Target {
    id: NodeId,
    name: String,
    path: PathBuf,
    directory: Replacing,
}

/// What the machine has, whatever is restored.
struct Site {
    file: Option<ClusterFile>,
    key_file: PathBuf,
    keys: NodeKeys,
}

impl Restore {
    pub(in crate::commands) fn run(self, app: &App) -> miette::Result<()> {
        ensure!(self.data.is_none() || self.nodes.len() == 1, "--data needs exactly one --node");
        ensure!(
            self.nodes.is_empty() || self.id.is_some(),
            help = format!("give every machine the same, such as `--id {}`", now()),
            "--node needs an --id, since every node of the cluster must have the same restore"
        );
        let path = &self.cluster.path;
        let has_file = seeds_in(path).is_none() && (path.exists() || path != Path::new("cluster.toml"));
        let file = has_file.then(|| self.cluster.load()).transpose()?;
        let key_file = self.keys.clone().or(file.as_ref().map(|it| it.keys.clone())).unwrap_or(KEYS.into());
        let site = Site { keys: NodeKeys::load(&key_file).map_err(Error::from)?, key_file, file };
        match &self.file {
            Some(path) => self.fill(&site, path, app)?,
            None => self.mark(&site)?,
        }
        say!(
            "Start the nodes, and then the clients and gateways. Every machine stays stopped until it is resumed."
        );
        Ok(())
    }

    fn fill(&self, site: &Site, path: &Path, app: &App) -> miette::Result<()> {
        let is_wanted = |version: &Version, cut: &ShardCut| {
            let mut seated =
                version.head().entries().filter(|&(node, _)| cut.seats.seated().any(|it| it == node));
            self.nodes.is_empty() || seated.any(|(_, entry)| self.nodes.contains(&entry.spec.name))
        };
        let contents = Contents::read(path, is_wanted)?;
        let (targets, restore) = self.draft(site, &contents, app).wrap_err("nothing was restored")?;
        targets.iter().try_for_each(|it| it.directory.begin()).into_diagnostic()?;
        say!("Restored {}.", describe(&contents));
        for Target { name, directory, .. } in &targets {
            match directory.install(&name_before(restore)).into_diagnostic()? {
                Some(aside) => {
                    say!("{name} is restored. What it had is in {}, until you delete that.", aside.display())
                }
                None => say!("{name} is restored."),
            }
        }
        Ok(())
    }

    fn draft(&self, site: &Site, contents: &Contents, app: &App) -> miette::Result<(Vec<Target>, RestoreId)> {
        let Contents { header, version, shards } = contents;
        let name = &version.head().name;
        let files =
            site.file.as_ref().map(|file| file.texts().map(|it| file.layout.draft(&it))).transpose()?;
        if let Some(own) = files.as_ref().map(|it| &it.head().name).filter(|&own| own != name) {
            bail!(
                help = format!("to restore it on these machines, give the file `name = {name:?}`"),
                "it is a backup of another cluster, {name:?}, and the cluster file is for {own:?}"
            );
        }
        ensure!(
            self.other_key || header.proof.is_from(&site.keys),
            help = "if this cluster's key has been rotated or made anew since, add --other-key",
            "it is a backup of another cluster than that of {}",
            site.key_file.display()
        );
        let mut version =
            files.as_ref().and_then(|it| version.moved_to(it.head())).unwrap_or(version.clone());
        version.head().network().check().into_diagnostic()?;
        let deployment = Deployment::of_version(app, &version, true)?;
        let (targets, restore) = self.lock(site, deployment.layout(), header.tag)?;
        // No key comes back to life.
        let mut revoked = BTreeSet::new();
        for target in &targets {
            let copy = LayoutCopy::beside(&site.key_file, &target.name);
            let known = read_stored_layout(&target.path, Some(&copy.file)).ok().and_then(|it| it.agreed);
            revoked.extend(known.iter().flat_map(|it| &it.head().revoked - &version.head().revoked));
        }
        version = revoked.iter().fold(version, |version, name| version.revoking(name));
        let stored = Stored::restored(version.clone()).encode();
        for target in &targets {
            let cluster = deployment.layout().cluster();
            let own = shards.iter().filter_map(|(cut, state)| {
                Some((cluster.shard(cut.shard)?.pool, cut.stored_on(target.id, cluster, state)?))
            });
            let own = Vec::from_iter(own);
            let mut records = deployment.records_for(
                target.id,
                self.file.as_deref().unwrap_or(&target.path),
                own.iter().map(|it| it.1.clone()).collect(),
            )?;
            records.push(record_of(restore));
            let identity =
                Identity { cluster: name.clone(), node: target.name.clone(), keys: marks_of(&site.keys) };
            let draft = target.directory.draft(&identity, &records, own).into_diagnostic()?;
            LayoutFile::inside(draft).write(&stored).into_diagnostic()?;
        }
        if let Some(changes) = files.map(|it| version.changes_to(&it)).filter(|it| !it.is_empty()) {
            say!("The backup's layout is in force. To {}, `apply` the cluster file.", in_brief(&changes));
        }
        Ok((targets, restore))
    }

    fn mark(&self, site: &Site) -> miette::Result<()> {
        let stored = |name| Ok::<_, Error>(read_stored_layout(&self.directory_of(site, name), None)?.agreed);
        let layout = match (&site.file, self.nodes.first().map(|name| stored(name)).transpose()?.flatten()) {
            (Some(file), _) => file.layout.clone(),
            (None, Some(version)) => Layout::of(&version)?,
            (None, None) => {
                bail!(help = "give the cluster file with -c", "the cluster's nodes are not known")
            }
        };
        let (targets, restore) = self.lock(site, &layout, 0).wrap_err("nothing was restored")?;
        for Target { name, path, directory, .. } in targets {
            // The copy of the layout belongs to the last restore.
            let copy = LayoutCopy::beside(&site.key_file, &name);
            LayoutFile::inside(&path)
                .write(&read_stored_layout(&path, Some(&copy.file)).map_err(Error::from)?.encode())
                .into_diagnostic()?;
            directory.mark_copy().and_then(|()| record_of(restore).rewrite(&path)).into_diagnostic()?;
            say!("{name} is marked as restored.");
        }
        Ok(())
    }

    fn directory_of(&self, site: &Site, name: &str) -> PathBuf {
        self.data.clone().unwrap_or(site.file.as_ref().map_or(Path::new(DATA), |it| &it.data).join(name))
    }

    /// Fails unless the directories are those nodes' own, and no node from before this restore answers.
    fn lock(&self, site: &Site, layout: &Layout, backup: u32) -> miette::Result<(Vec<Target>, RestoreId)> {
        let cluster = layout.cluster();
        let mut nodes: BTreeSet<_> =
            self.nodes.iter().map(|name| layout.node(name)).collect::<Result<_, _>>().map_err(|why| {
                miette!(
                    help =
                        "a node that was added after the backup is added again: `apply`, and start it empty",
                    "{why}"
                )
            })?;
        if nodes.is_empty() {
            nodes = &(0..cluster.nodes.len() as u32).map(NodeId).collect() - &cluster.retired;
        }
        let name = |node: NodeId| &cluster.nodes[node.0 as usize].name;
        let earlier = nodes.iter().filter_map(|&node| restore_of(&self.directory_of(site, name(node))).ok());
        let last = earlier.map(|it| it.number).max().unwrap_or(0);
        let fresh = now().max(last.saturating_add(1));
        // Machines may have different files, but they have the same backup.
        let numbering = if self.in_place { 0 } else { RestoreId::numbering_of(cluster) };
        let restore = RestoreId { number: self.id.unwrap_or(fresh), backup, numbering };
        let is_new = nodes.iter().map(|&node| self.directory_of(site, name(node))).all(|path| {
            let own = restore_of(&path).unwrap_or_default();
            own.number < restore.number || own == restore && was_left_behind(&path)
        });
        ensure!(
            is_new && restore.number.abs_diff(fresh) <= ID_AGE_SECONDS_MAX,
            help = format!("for a new restore, give every machine `--id {fresh}`"),
            "--id must be a recent time, and later than that of the last restore here"
        );
        let key = site.keys.issue("a restore", Grant::everything()).map_err(Error::from)?;
        ensure!(
            layout.restore_of_running(&key)?.is_none_or(|theirs| theirs == restore),
            help = "stop every node first. If only one zone has lost its data and the others are to keep theirs, \
                    `go-on-without` starts that zone empty",
            "nodes of the cluster are running. A backup is restored whole or not at all: beside shards that have gone \
             on, a restored zone would lose their messages, tear their groups and forget who holds their interlocks"
        );
        let lock = |id| {
            let (name, path) = (name(id).clone(), self.directory_of(site, name(id)));
            let directory = Replacing::lock(&path).into_diagnostic()?;
            if let Some(found) =
                directory.identity().filter(|it| (&*it.cluster, &it.node) != (layout.name(), &name))
            {
                bail!("{} holds the data of {found}", path.display());
            }
            Ok(Target { id, name, path, directory })
        };
        Ok((nodes.into_iter().map(lock).collect::<miette::Result<_>>()?, restore))
    }
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
