//! A client's part: it fetches each newer version from the node whose envelopes told of it. The head will do, unless the
//! version is at another step.

use std::sync::Arc;

use tidegate_link::Network;
use tidegate_proto::{Client, Cluster, Edition, Instant, LayoutNews, NodeId, NodeSpec, Peer, Span};

use crate::{
    Extent, Head, Mail, Version, Word,
    download::{self, Download},
};

const ASK_AGAIN: Span = Span::millis(100);

#[derive(Default)]
pub struct Follower {
    /// The last that the client has taken.
    head: Option<Arc<Head>>,
    /// No version up to this one is worth fetching.
    number: u32,
    is_visitor: bool,
    asked_at: Option<Instant>,
    download: Option<Download>,
    /// The last version whose actors it has fetched. The steps of one change share them.
    known: Option<Version>,
    /// How far that one is from being installed.
    decoding: Option<Decoding>,
}

#[derive(Clone, Copy, PartialEq)]
enum Decoding {
    Due,
    UnderWay,
}

/// What the client's link must take, before any further transmit.
pub struct Update {
    head: Arc<Head>,
    known: Vec<NodeSpec>,
}

impl Update {
    pub fn readdress(&self, network: &mut Network) {
        self.head.readdress(&self.known, network);
    }
}

impl Follower {
    /// For a client of a made-up cluster of seeds. It takes no version, whose nodes would displace those.
    pub fn for_visitor() -> Self {
        Self { is_visitor: true, ..Self::default() }
    }

    /// Call it in each of the client's cycles. `overhear` is given every word.
    pub fn step(
        &mut self,
        now: Instant,
        client: &mut Client,
        updates: &mut Vec<Update>,
        mut overhear: impl FnMut(NodeId, Word),
    ) {
        let mut mail = Mail::new();
        while let Some(news) = client.poll_layout_news() {
            match news {
                LayoutNews::Newer(_) if self.is_visitor => {}
                LayoutNews::Newer(node) => {
                    if self.is_idle() && self.asked_at.is_none_or(|at| now - at >= ASK_AGAIN) {
                        self.asked_at = Some(now);
                        mail.push((Peer::Node(node), Word::tell(None)));
                    }
                }
                LayoutNews::Word { from: Peer::Node(node), bytes, .. } => {
                    let Some(word) = Word::decode(&bytes) else { continue };
                    self.hear(now, node, &word);
                    overhear(node, word);
                }
                LayoutNews::Word { .. } => {}
            }
        }
        if let Some(from) = self.download.as_ref().map(|download| download.from)
            && let Some(version) = download::finish(&mut self.download, now, &mut mail)
        {
            let head = version.head().clone();
            if head.step < client.cluster().step {
                // The client's seed was further on than this node is.
                self.number = head.number;
                client.set_layout(client.cluster().clone(), Edition { number: self.number });
            } else if head.step == client.cluster().step {
                let cluster = head.renew(client.cluster());
                self.number = head.number;
                updates.push(self.install(client, head, cluster));
            } else if version.parts().len() < Extent::Actors as usize {
                self.download =
                    Some(Download::new(now, from, version.id().digest, Extent::Actors, Some(&version)));
            } else {
                (self.known, self.decoding) = (Some(version), Some(Decoding::Due));
            }
        }
        crate::post(now, client, &mail);
    }

    /// A version whose [cluster](Version::cluster) must now be given to [`take_decoded`](Self::take_decoded). That can
    /// take milliseconds, for which no stop should wait.
    pub fn poll_undecoded(&mut self) -> Option<Version> {
        self.decoding.take_if(|it| *it == Decoding::Due)?;
        self.decoding = Some(Decoding::UnderWay);
        self.known.clone()
    }

    /// With `None`, the version is fetched again.
    pub fn take_decoded(&mut self, client: &mut Client, cluster: Option<Arc<Cluster>>) -> Option<Update> {
        self.decoding = None;
        let (cluster, head) = (cluster?, self.known.as_ref()?.head().clone());
        self.number = head.number;
        Some(self.install(client, head, cluster))
    }

    /// `None` while the client has only the layout that it started with.
    pub fn head(&self) -> Option<&Arc<Head>> {
        self.head.as_ref()
    }

    fn is_idle(&self) -> bool {
        self.download.is_none() && self.decoding.is_none()
    }

    fn hear(&mut self, now: Instant, node: NodeId, word: &Word) {
        let from = Peer::Node(node);
        self.download.iter_mut().for_each(|it| it.hear(now, from, word));
        if let Word::Answer { stance, .. } = word
            && self.asked_at.take().is_some()
        {
            let newer = stance.agreed.filter(|agreed| agreed.number > self.number);
            let extent = if self.known.is_some() { Extent::Actors } else { Extent::Head };
            self.download =
                newer.map(|newer| Download::new(now, from, newer.digest, extent, self.known.as_ref()));
        }
    }

    /// For a client that hears no node, and has asked its seeds. It takes every address, and then the agreed version anew.
    pub fn start_over(&mut self, client: &mut Client, head: &Arc<Head>) -> Update {
        self.number = 0;
        Update { known: Vec::new(), ..self.install(client, head.clone(), head.renew(client.cluster())) }
    }

    /// For a client that has turned to a restored cluster, whose versions may have lower numbers.
    pub fn forget_versions(&mut self, client: &mut Client) {
        *self = Self { is_visitor: self.is_visitor, head: self.head.take(), ..Self::default() };
        client.forget_versions();
    }

    fn install(&mut self, client: &mut Client, head: Arc<Head>, cluster: Arc<Cluster>) -> Update {
        let known = client.cluster().nodes.clone();
        client.set_layout(cluster, Edition { number: self.number });
        Update { head: self.head.insert(head).clone(), known }
    }

    pub fn next_wake(&self) -> Instant {
        self.download.as_ref().map_or(Instant::NEVER, Download::next_wake)
    }
}
