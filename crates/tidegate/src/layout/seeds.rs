//! Learns a layout from the nodes themselves.

use std::{
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use tidegate_node::{
    ClientHandle, ClientSetup,
    layout::{Extent, Lookup, Version, VersionId, Wanted},
    link::{ClientKey, Digest, MTU_DEFAULT, Network},
};
use tidegate_proto::{self as proto, Cluster, NodeId, NodeSpec};

use super::{
    ClusterFile, Layout,
    address::{Location, resolve},
};
use crate::{Client, Directory, Error, client::run_errand, secs};

const SCHEME: &str = "tidegate://";
/// Without a further answer.
pub(crate) const PATIENCE: Duration = secs(5);
const PATIENCE_FOR_FILES: Duration = secs(2);
const PATIENCE_WHEN_REFUSED: Duration = secs(1);

type Visitor = ClientHandle<fn(&mut proto::Client, proto::Instant) -> proto::Instant>;

/// What a seed has answered.
pub(crate) struct Fetched {
    pub layout: Layout,
    pub version: Version,
    /// The newest version that any seed has been heard to know as agreed.
    pub agreed: Option<VersionId>,
}

impl Fetched {
    /// Of the agreed version, or else of the one that the seed runs.
    pub(crate) fn newest(&self) -> VersionId {
        self.agreed.unwrap_or(self.version.id())
    }

    /// All of the [newest](Self::newest) version, with whether it is agreed. Only a client that has a node's actors may
    /// read its files.
    pub(crate) fn complete(self, key: &ClientKey) -> Result<(Version, bool), Error> {
        let (client, began) = (Client::start(&self.layout, key.clone())?, Instant::now());
        let (nodes, wanted) = (self.version.head().in_service().collect(), Wanted::Exactly(self.newest()));
        let mut lookup = Lookup::new(nodes, wanted, Extent::Whole, Some(self.version));
        client.run_errand(&mut lookup, |it| {
            it.found().is_some() || !it.is_fetching() && began.elapsed() > PATIENCE_FOR_FILES
        });
        let (version, is_agreed) =
            lookup.found().cloned().ok_or_else(|| Error::unreachable(client.refusal()))?;
        Ok((version, is_agreed || self.agreed.is_some()))
    }
}

impl Layout {
    /// Reads a cluster file, or given `tidegate://HOST:PORT,HOST:PORT` [fetches](Self::fetch) the layout from there.
    pub async fn open(cluster: impl AsRef<Path>, key: &ClientKey) -> Result<Self, Error> {
        match seeds_in(cluster.as_ref()) {
            Some(seeds) => Self::fetch(&split(seeds), key).await,
            None => Ok(ClusterFile::load(cluster)?.layout),
        }
    }

    /// Asks any one of these nodes, each given as its `address` in the cluster file. Any key of the cluster will do.
    /// It fails if none has answered with a layout that the nodes have agreed on within five seconds. Looking host names
    /// up blocks.
    pub async fn fetch(seeds: &[&str], key: &ClientKey) -> Result<Self, Error> {
        Ok(Self::ask_seeds(seeds, key, Wanted::Agreed, PATIENCE).await?.layout)
    }

    /// What one of these nodes runs. One that has no agreed layout is taken only if no other answers.
    #[cfg(feature = "cli")]
    pub(crate) async fn fetch_even_unagreed(
        seeds: &[&str],
        key: &ClientKey,
        patience: Duration,
    ) -> Result<Fetched, Error> {
        match Self::ask_seeds(seeds, key, Wanted::Serving, patience).await {
            Err(why) if why.is_lack_of_agreement() => {
                Self::ask_seeds(seeds, key, Wanted::Running, patience).await
            }
            found => found,
        }
    }

    /// Only [`Wanted::Agreed`] gives what a client may go by. Anything else serves to talk to the node that runs it.
    pub(crate) async fn ask_seeds(
        seeds: &[&str],
        key: &ClientKey,
        wanted: Wanted,
        patience: Duration,
    ) -> Result<Fetched, Error> {
        let places = parse(seeds)?;
        let visitor = visit(&places, key)?;
        let nodes = (0..places.len() as u32).map(NodeId).collect();
        let (mut lookup, mut answered) = (Lookup::new(nodes, wanted, Extent::Actors, None), Instant::now());
        run_errand(&visitor, &mut lookup, |lookup| {
            if lookup.is_fetching() {
                answered = Instant::now();
            }
            let is_refused = visitor.refusal().is_some() && answered.elapsed() >= PATIENCE_WHEN_REFUSED;
            lookup.found().is_some() || is_refused || answered.elapsed() >= patience
        })
        .await;
        let (version, _) = lookup.found().ok_or_else(|| match visitor.refusal() {
            None if wanted != Wanted::Running && !lookup.stances().is_empty() => Error::lack_of_agreement(),
            refusal => Error::unreachable(refusal),
        })?;
        let source = Some(format!("{SCHEME}{}", seeds.join(",")).into());
        let agreed = lookup.stances().values().filter_map(|stance| stance.agreed).max();
        Ok(Fetched { layout: Self { source, ..Self::of(version)? }, version: version.clone(), agreed })
    }

    /// What the nodes at this layout's addresses run, however that differs from it. Those that answer at an address
    /// which only this layout has are given that.
    #[cfg(feature = "cli")]
    pub(crate) async fn fetch_running(&self, key: &ClientKey) -> Result<Self, Error> {
        self.fetch_running_within(key, PATIENCE).await
    }

    /// For a command that can do without the nodes.
    #[cfg(feature = "cli")]
    pub(crate) async fn fetch_running_within(
        &self,
        key: &ClientKey,
        patience: Duration,
    ) -> Result<Self, Error> {
        let places = self.places_in_service();
        let seeds = Vec::from_iter(places.iter().map(String::as_str));
        let Fetched { layout: mut running, version, .. } =
            Self::fetch_even_unagreed(&seeds, key, patience).await?;
        let own = self.following(version.head(), running.cluster().clone());
        let differs = |&node: &NodeId| {
            let [own, agreed] = [&own, &running].map(|it| it.addresses[node.0 as usize]);
            own != agreed && !own.ip().is_unspecified()
        };
        let others = Vec::from_iter(version.head().in_service().filter(differs));
        let mut addresses = running.addresses.to_vec();
        for node in own.answering(&others, key).await? {
            addresses[node.0 as usize] = own.addresses[node.0 as usize];
            running.host_names.remove(&node);
            running.host_names.extend(own.host_names.get(&node).map(|name| (node, name.clone())));
        }
        Ok(Self { addresses: addresses.into(), mtu: running.mtu.min(self.mtu), ..running })
    }

    /// Those of these nodes at whose addresses some node answers.
    #[cfg(feature = "cli")]
    async fn answering(&self, nodes: &[NodeId], key: &ClientKey) -> Result<Vec<NodeId>, Error> {
        if nodes.is_empty() {
            return Ok(Vec::new());
        }
        let places = Vec::from_iter(nodes.iter().map(|node| Location::Ip(self.addresses[node.0 as usize])));
        let (visitor, began) = (visit(&places, key)?, Instant::now());
        let mut lookup =
            Lookup::new((0..nodes.len() as u32).map(NodeId).collect(), Wanted::Nothing, Extent::Head, None);
        run_errand(&visitor, &mut lookup, |it| {
            it.stances().len() == nodes.len() || began.elapsed() > secs(1)
        })
        .await;
        Ok(lookup.stances().keys().map(|at| nodes[at.0 as usize]).collect())
    }

    /// What they have agreed on, and its version.
    pub(crate) async fn fetch_standing(&self, key: &ClientKey) -> Result<(Self, Version), Error> {
        let places = self.places_in_service();
        let seeds = Vec::from_iter(places.iter().map(String::as_str));
        Self::ask_seeds(&seeds, key, Wanted::Agreed, PATIENCE).await.map(|it| (it.layout, it.version))
    }

    pub(crate) fn places_in_service(&self) -> Vec<String> {
        let nodes = (0..)
            .map(NodeId)
            .zip(self.addresses())
            .filter(|(node, _)| !self.cluster().retired.contains(node));
        nodes.map(|(node, address)| self.host_name(node).map_or(address.to_string(), String::from)).collect()
    }

    /// The restore of the nodes that answer at this layout's addresses. It waits up to a second, unless that is `expected`.
    #[cfg(feature = "cli")]
    pub(crate) fn running_restore(
        &self,
        expected: Option<tidegate_node::link::RestoreId>,
        key: &ClientKey,
    ) -> Result<Option<tidegate_node::link::RestoreId>, Error> {
        let found = self.addresses().iter().filter(|address| !address.ip().is_unspecified());
        let places = Vec::from_iter(found.map(|&address| Location::Ip(address)));
        if places.is_empty() {
            return Ok(None);
        }
        let (visitor, began) = (visit(&places, key)?, Instant::now());
        let nodes = (0..places.len() as u32).map(NodeId).collect();
        let mut lookup = Lookup::new(nodes, Wanted::Running, Extent::Head, None);
        let is_over =
            |_: &Lookup| expected.is_some() && visitor.restore() == expected || began.elapsed() > secs(1);
        futures_lite::future::block_on(run_errand(&visitor, &mut lookup, is_over));
        Ok(visitor.restore())
    }

    /// Looking host names up blocks.
    pub(crate) fn of(version: &Version) -> Result<Self, Error> {
        let Network { nodes: mut addresses, host_names, mtu, .. } = version.head().network();
        // A name may lead elsewhere from here, or now.
        let own_view = |(node, &address): (u32, _)| {
            host_names.get(&NodeId(node)).and_then(|name| name.parse().ok()).unwrap_or(Location::Ip(address))
        };
        let places: Vec<_> = (0..).zip(&addresses).map(own_view).collect();
        for (address, found) in addresses.iter_mut().zip(resolve(&places.iter().collect::<Vec<_>>())) {
            if !found.ip().is_unspecified() && found.is_ipv4() == address.is_ipv4() {
                *address = found;
            }
        }
        let directory = Arc::new(Directory::new(version.cluster().ok_or_else(Error::unreadable_layout)?));
        let name = version.head().name.clone();
        Ok(Self { directory, addresses: addresses.into(), host_names, mtu, name, source: None })
    }
}

pub(crate) fn parse(seeds: &[&str]) -> Result<Vec<Location>, Error> {
    let places = seeds.iter().map(|seed| seed.parse()).collect::<Result<_, _>>();
    places.map_err(|why| Error::Unreachable(format!("{why}; write {SCHEME}HOST:PORT,HOST:PORT")))
}

pub(crate) fn split(seeds: &str) -> Vec<&str> {
    seeds.trim_end_matches('/').split(',').map(str::trim).collect()
}

pub(crate) fn seeds_in(cluster: &Path) -> Option<&str> {
    cluster.to_str()?.strip_prefix(SCHEME)
}

/// A client of a made-up cluster of just these nodes. They let it do nothing but ask.
pub(super) fn visit(seeds: &[Location], key: &ClientKey) -> Result<Visitor, Error> {
    let spec = NodeSpec { name: String::new(), zone: String::new(), domain: None };
    let names =
        (0..).map(NodeId).zip(seeds).filter_map(|(node, seed)| Some((node, seed.host_name()?.clone())));
    let network = Network {
        nodes: resolve(&seeds.iter().collect::<Vec<_>>()),
        host_names: names.collect(),
        mtu: MTU_DEFAULT,
        cluster: Digest::UNKNOWN,
    };
    if !seeds.is_empty() && network.nodes.iter().all(|node| node.ip().is_unspecified()) {
        return Err(Error::unfound_hosts());
    }
    crate::client::start_timers()?;
    let cluster = Arc::new(Cluster { nodes: vec![spec; seeds.len()], ..Cluster::default() });
    let idle: fn(&mut proto::Client, proto::Instant) -> proto::Instant = |_, _| proto::Instant::NEVER;
    Ok(tidegate_node::run_client(ClientSetup { cluster, network, key: key.clone(), faults: None }, idle)?)
}
