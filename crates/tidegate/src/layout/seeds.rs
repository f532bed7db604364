//! Learns a layout from the nodes themselves.

use std::{
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use tidegate_node::{
    ClientHandle, ClientSetup, Published,
    link::{ClientKey, Digest, MTU_DEFAULT, Network},
};
use tidegate_proto::{
    self as proto, Cluster, Lane, NodeId, NodeSpec,
    observe::{Answer, Question},
};

use super::{
    ClusterFile, Layout,
    address::{Location, resolve},
};
use crate::{Directory, Error, millis, secs};

const SCHEME: &str = "tidegate://";
/// Without a further answer.
const PATIENCE: Duration = secs(5);
const PATIENCE_WITH_ONE: Duration = secs(1);
const ASK_AGAIN: Duration = millis(50);
/// While it waits for its turn.
const ASK_AGAIN_IN_QUEUE: Duration = millis(250);

type Visitor = ClientHandle<fn(&mut proto::Client, proto::Instant) -> proto::Instant>;

impl Layout {
    /// Reads a cluster file, or given `tidegate://HOST:PORT,HOST:PORT` [fetches](Self::fetch) the layout from there.
    pub async fn open(cluster: impl AsRef<Path>, key: &ClientKey) -> Result<Self, Error> {
        match seeds_in(cluster.as_ref()) {
            Some(seeds) => {
                Self::fetch(&seeds.trim_end_matches('/').split(',').map(str::trim).collect::<Vec<_>>(), key)
                    .await
            }
            None => Ok(ClusterFile::load(cluster)?.layout),
        }
    }

    /// Asks any one of these nodes, each given as its `address` in the cluster file. Any key of the cluster will do.
    /// It fails if none answers within five seconds. Looking host names up blocks.
    pub async fn fetch(seeds: &[&str], key: &ClientKey) -> Result<Self, Error> {
        let places = seeds.iter().map(|seed| seed.parse()).collect::<Result<Vec<Location>, _>>();
        let places =
            places.map_err(|why| Error::Unreachable(format!("{why}; write {SCHEME}HOST:PORT,HOST:PORT")))?;
        let visitor = visit(&places, key)?;
        let bytes = download(&visitor, places.len() as u32)
            .await
            .ok_or_else(|| Error::unreachable(visitor.refusal()))?;
        let Published { name, mut cluster, retired, mut addresses, host_names, mtu } =
            postcard::from_bytes(&bytes)
                .map_err(|_| Error::Unreachable("its layout cannot be read".into()))?;
        cluster.retired = retired;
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
        let directory = Arc::new(Directory::new(Arc::new(cluster)));
        let source = Some(format!("{SCHEME}{}", seeds.join(",")).into());
        Ok(Self { directory, addresses: addresses.into(), host_names, mtu, name, source })
    }
}

pub(crate) fn seeds_in(cluster: &Path) -> Option<&str> {
    cluster.to_str()?.strip_prefix(SCHEME)
}

/// A client of a made-up cluster of just these nodes. They let it do nothing but ask.
fn visit(seeds: &[Location], key: &ClientKey) -> Result<Visitor, Error> {
    let spec = NodeSpec { name: String::new(), zone: String::new(), domain: None };
    let names =
        (0..).map(NodeId).zip(seeds).filter_map(|(node, seed)| Some((node, seed.host_name()?.clone())));
    let network = Network {
        nodes: resolve(&seeds.iter().collect::<Vec<_>>()),
        host_names: names.collect(),
        mtu: MTU_DEFAULT,
        cluster: Digest::UNKNOWN,
        rules: Default::default(),
    };
    if !seeds.is_empty() && network.nodes.iter().all(|node| node.ip().is_unspecified()) {
        return Err(Error::Unreachable("none of those hosts can be found".into()));
    }
    let cluster = Arc::new(Cluster { nodes: vec![spec; seeds.len()], ..Cluster::default() });
    let idle: fn(&mut proto::Client, proto::Instant) -> proto::Instant = |_, _| proto::Instant::NEVER;
    Ok(tidegate_node::run_client(ClientSetup { cluster, network, key: key.clone(), faults: None }, idle)?)
}

/// It stays with one node while that answers. Another may have a newer file, and then it starts again.
async fn download(visitor: &Visitor, seeds: u32) -> Option<Vec<u8>> {
    let (mut layout, mut digest, mut asked) = (Vec::new(), 0, None);
    let (mut answered, mut ask_at) = (Instant::now(), Instant::now());
    while answered.elapsed() < PATIENCE
        && (visitor.refusal().is_none() || asked.is_some() || answered.elapsed() < PATIENCE_WITH_ONE)
    {
        let is_whole = visitor.with(Lane::Lazy, |_, client, now| {
            while let Some((from, answer)) = client.poll_answer() {
                match answer {
                    _ if asked.is_some_and(|asked| asked != from) => continue,
                    Answer::LayoutQueued => ask_at = Instant::now() + ASK_AGAIN_IN_QUEUE,
                    Answer::Layout { digest: theirs, .. } if theirs != digest && !layout.is_empty() => {
                        layout.clear()
                    }
                    Answer::Layout { digest: theirs, offset, total, bytes } if offset == layout.len() => {
                        layout.extend_from_slice(&bytes);
                        (digest, ask_at) = (theirs, Instant::now());
                        if layout.len() >= total {
                            return true;
                        }
                    }
                    _ => continue,
                }
                (asked, answered) = (Some(from), Instant::now());
            }
            asked.take_if(|_| answered.elapsed() > PATIENCE_WITH_ONE);
            let reached = (0..seeds).map(NodeId).filter(|&node| client.has_reached(node)).collect::<Vec<_>>();
            if let Some(node) =
                asked.or_else(|| fastrand::choice(reached)).filter(|_| ask_at <= Instant::now())
            {
                client.ask(now, node, Question::Layout { offset: layout.len() });
                ask_at = Instant::now() + ASK_AGAIN;
            }
            false
        });
        if is_whole {
            return Some(layout);
        }
        async_io::Timer::after(millis(2)).await;
    }
    None
}
