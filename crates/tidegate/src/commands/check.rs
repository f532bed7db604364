//! `check`: reads everything that a node would, and says what it means.

use std::{
    collections::BTreeSet,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use miette::{IntoDiagnostic, WrapErr, ensure};
use tidegate_node::{
    layout::{Version, in_brief},
    read_stored_layout,
};
use tidegate_proto::{Cluster, NodeId, ShardSpec};

use super::{ClusterOption, kept::LayoutsOption, say};
use crate::{App, ClusterFile, Deployment, Error, Layout};

#[derive(Debug, clap::Args)]
pub struct Check {
    #[command(flatten)]
    cluster: ClusterOption,
    /// Also list each shard's nodes and actors
    #[arg(long)]
    shards: bool,
    /// Say which shards would halt if these nodes failed together, while every shard is where the file puts it
    #[arg(long, value_name = "NODES", num_args = 1.., value_delimiter = ',')]
    lose: Vec<String>,
    /// Likewise for every node of this failure domain
    #[arg(long, value_name = "NAME", num_args = 1.., value_delimiter = ',')]
    lose_domain: Vec<String>,
    /// The node's data directory to compare the files with [default: those under the cluster file's `data` that
    /// are on this machine]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    #[command(flatten)]
    layouts: LayoutsOption,
}

impl Check {
    pub(super) fn run(self, app: &App) -> miette::Result<()> {
        let file = self.cluster.load()?;
        let deployment = Deployment::from_file(&file, app)?;
        deployment.check_as_new()?;
        let cluster = deployment.layout().cluster();
        let lost = self.lost_nodes(deployment.layout())?;
        let directories: Vec<_> = match self.data.clone() {
            Some(directory) => {
                fs::read_dir(&directory)
                    .into_diagnostic()
                    .wrap_err_with(|| format!("cannot read {}", directory.display()))?;
                vec![directory]
            }
            None => {
                let in_service = (0..)
                    .map(crate::NodeId)
                    .zip(&cluster.nodes)
                    .filter(|(id, _)| !cluster.retired.contains(id));
                in_service.map(|(_, node)| file.data.join(&node.name)).collect()
            }
        };
        let (readable, unread): (Vec<_>, Vec<_>) =
            directories.iter().partition(|it| !it.exists() || fs::read_dir(it).is_ok());
        let agreed = readable.iter().find_map(|it| read_stored_layout(it).ok()?.agreed);
        file.layout.check_zone_spelling(agreed.as_ref().map(|it| &**it.head())).map_err(Error::from)?;
        let compared = readable.into_iter().map(|directory| self.compare(&file, &deployment, directory));
        let old = compared.collect::<miette::Result<Vec<_>>>()?;
        let unread = unread.iter().map(|it| {
            format!("{} cannot be read, so the files are not compared with its data", it.display())
        });
        let zones: BTreeSet<_> = (0..).map_while(|node| cluster.zone_name(NodeId(node))).collect();
        let actors: usize = cluster.shards.iter().map(|shard| shard.actors.len()).sum();
        say!(
            "nodes: {}, zones: {}, actors: {actors}, sets: {}, endpoints: {}, rules: {}",
            cluster.nodes.len(),
            zones.len(),
            cluster.sets.len() + cluster.dynamic_sets.len(),
            cluster.endpoints.len(),
            deployment.plain_words().len()
        );
        for (id, shard) in cluster.shards.iter().enumerate().filter(|_| self.shards) {
            let nodes = shard.members.map(|node| cluster.nodes[node.0 as usize].name.as_str()).join(", ");
            let actors = shard.actors.iter().map(|actor| actor.name.as_str()).collect::<Vec<_>>().join(" ");
            say!("shard {id} ({:?}) on {nodes}: {actors}", shard.pool);
        }
        for rule in deployment.plain_words() {
            say!("\n{} (line {}): {}", rule.rule, rule.line, rule.text);
        }
        let layout = deployment.layout();
        let unfound = (0..).zip(layout.addresses()).filter(|(_, address)| address.ip().is_unspecified());
        let unfound = unfound.filter_map(|(node, _)| layout.host_name(crate::NodeId(node)));
        let unfound =
            unfound.map(|host| format!("{host} cannot be found from here, so its node counts as down"));
        let empty = cluster.sets.iter().filter(|(_, members)| members.is_empty());
        let empty =
            empty.map(|(name, _)| format!("set {name} is empty, so a broadcast to it reaches nobody"));
        for note in cluster
            .shards
            .iter()
            .filter_map(|shard| weakness(cluster, shard))
            .chain(zones_without_a_spare(cluster))
            .chain(empty)
            .chain(unfound)
            .chain(unread)
            .chain(old.into_iter().flatten())
            .chain(address_notes(deployment.layout().addresses()))
            .collect::<BTreeSet<_>>()
        {
            say!("note: {note}");
        }
        if !lost.is_empty() {
            tell_of_loss(cluster, &lost);
        }
        Ok(())
    }

    /// Fails unless the node with this data would start, and would also start on these files once they are applied. Old files
    /// fail only for a rule that is no longer enforced. Gives a note on what is not in force.
    fn compare(&self, file: &ClusterFile, files: &Deployment, data: &Path) -> miette::Result<Option<String>> {
        // Only the node's own user may be able to read its copy.
        let stored = match self
            .layouts
            .outside_of(data, &self.cluster.path, Some(file))
            .filter(|it| it.read_copy().is_ok())
        {
            Some(outside) => outside.read_layout(data, files.version().head()),
            None => read_stored_layout(data),
        };
        let stored = stored.map_err(Error::from)?;
        if stored.agreed.is_none() && !data.exists() {
            return Ok(None);
        }
        files.brought_up_to(&stored)?.check_data(data, None)?;
        let (Some(agreed), version) = (stored.agreed, files.version()) else { return Ok(None) };
        if agreed.head().intent() == version.head().intent() {
            return Ok(None);
        } else if !agreed.head().has_replaced(version.head()) {
            files.check_data(data, Some(&agreed))?;
            return Ok(not_in_force(&agreed, &version));
        }
        let ignored = version.synchronizers_missing_from(&agreed);
        ensure!(
            ignored.is_empty(),
            help = "`layout --rules` prints the rules that are in force. To bring these back, run `apply`",
            "a node would start, but would not enforce {} as these files have it: a later version has replaced that",
            in_brief(&ignored)
        );
        let changes = in_brief(&agreed.changes_to(&version));
        Ok(Some(format!("these files are old, and a node that starts on them does not {changes}")))
    }

    fn lost_nodes(&self, layout: &Layout) -> miette::Result<BTreeSet<NodeId>> {
        let named = self.lose.iter().map(|name| layout.node(name));
        let mut lost = named.collect::<Result<BTreeSet<_>, _>>().into_diagnostic()?;
        let nodes = || (0..).map(NodeId).zip(&layout.cluster().nodes);
        let domains = BTreeSet::from_iter(nodes().filter_map(|(_, spec)| spec.domain.as_deref()));
        for name in &self.lose_domain {
            ensure!(
                domains.contains(&**name),
                help = match domains.is_empty() {
                    true => "give each [[node]] a `domain`".into(),
                    false => format!("the file has {}", Vec::from_iter(domains).join(", ")),
                },
                "no node is in a failure domain named {name:?}"
            );
            lost.extend(nodes().filter(|(_, spec)| spec.domain.as_ref() == Some(name)).map(|(id, _)| id));
        }
        Ok(lost)
    }
}

/// For files that a node with the `agreed` version would be started with.
pub(super) fn not_in_force(agreed: &Version, files: &Version) -> Option<String> {
    let changes = (agreed.head().intent() != files.head().intent()).then(|| agreed.changes_to(files))?;
    Some(format!("these files are not in force, and only `apply` would {}", in_brief(&changes)))
}

fn tell_of_loss(cluster: &Cluster, lost: &BTreeSet<NodeId>) {
    let name = |node: &NodeId| cluster.nodes[node.0 as usize].name.as_str();
    let count = |shard: &ShardSpec, nodes: &dyn Fn(&NodeId) -> bool| {
        shard.members.iter().filter(|it| nodes(it)).count()
    };
    let is_retired = |node: &NodeId| cluster.retired.contains(node);
    let is_lost = |node: &NodeId| lost.contains(node) && !is_retired(node);
    let halted = Vec::from_iter(cluster.shards.iter().enumerate().filter(|(_, it)| count(it, &is_lost) >= 2));
    let names = Vec::from_iter(lost.iter().map(name)).join(", ");
    say!("\nLosing {names} would halt {} of {} shards", halted.len(), cluster.shards.len());
    for (id, shard) in halted {
        let nodes = shard.members.each_ref().map(name).join(", ");
        let actors = Vec::from_iter(shard.actors.iter().map(|actor| actor.name.as_str())).join(" ");
        let left = if count(shard, &is_lost) == 3 { "no replica" } else { "one replica" };
        say!("shard {id} on {nodes} would have {left}: {actors}");
    }
    let unknown = cluster.shards.iter().filter(|it| count(it, &is_retired) > 0).count();
    if unknown > 0 {
        say!("note: {unknown} shards have left retired nodes. `status --json` says where they are");
    }
}

/// What works on some machines only.
fn address_notes(addresses: &[SocketAddr]) -> impl Iterator<Item = String> {
    let on_loopback = addresses.iter().filter(|address| address.ip().is_loopback()).count();
    let notes = [
        (
            (1..addresses.len()).contains(&on_loopback),
            "some nodes are on loopback, which no other machine can reach",
        ),
        (
            addresses.iter().any(|address| address.port() < 1024),
            "a port below 1024 needs CAP_NET_BIND_SERVICE",
        ),
    ];
    notes.into_iter().filter(|(holds, _)| *holds).map(|(_, note)| note.into())
}

/// A pair that has voted its third member out needs both of its nodes until a spare has that seat.
fn zones_without_a_spare(cluster: &Cluster) -> impl Iterator<Item = String> {
    let in_service = (0..).map(NodeId).zip(&cluster.nodes).filter(|(id, _)| !cluster.retired.contains(id));
    let zones = Vec::from_iter(in_service.filter_map(|(id, _)| cluster.zone_name(id)));
    let homes = cluster.shards.iter().filter_map(|shard| cluster.zone_name(shard.members[0]));
    homes.filter(move |home| zones.iter().filter(|zone| *zone == home).count() == 3).map(|zone| {
        format!(
            "zone {zone} has no spare node. If one of its three is away for over a second and another fails \
             before it is back, its actors wait for the one that failed, or for `go-on-without`. A fourth node ends that"
        )
    })
}

fn weakness(cluster: &Cluster, shard: &ShardSpec) -> Option<String> {
    let [home, second, third] = shard.members.map(|node| &cluster.nodes[node.0 as usize]);
    let zone = &home.zone;
    if second.zone != *zone || third.zone != *zone {
        return Some(format!(
            "zone {zone} has under three nodes, so its actors also depend on nodes outside it"
        ));
    }
    let shared = cluster.fatal_domain(shard.members)?;
    Some(format!("zone {zone} has under three failure domains, so some of its actors stop if {shared} fails"))
}
