//! A client's part: it fetches the head of each newer version from the node whose envelopes told of it.
//!
//! If the cluster has grown, it fetches the actors too. It takes nothing from a version that is not agreed, since it could
//! not take that back.

use std::sync::Arc;

use tidegate_link::{Digest, Lineage, Network};
use tidegate_proto::{Client, Cluster, Edition, Instant, LayoutNews, NodeId, NodeSpec, Peer, Span};

use crate::{
    Extent, Head, Line, Mail, Version, Word,
    download::{self, Download},
};

const ASK_AGAIN: Span = Span::millis(100);

#[derive(Default)]
pub struct Follower {
    heads: Heads,
    is_visitor: bool,
    /// It has read a layout by itself since it fetched the agreed one, which must then be fetched again.
    is_in_doubt: bool,
    asked_at: Option<Instant>,
    agreed: Option<Download>,
    /// Whether the node from which it last began to fetch a version runs that.
    is_fetching_served: bool,
    /// The same of the version that it goes by.
    is_served: bool,
    /// Of the last version that it took from a node that runs it.
    branch: u32,
    /// A version with further actors, until it is [taken](Self::take_grown).
    grown: Option<Version>,
    /// From then until the client has [grown](Self::grow).
    is_growing: bool,
    has_met_loss: bool,
    /// Its actors are those of a layout that it has read by itself, and no longer those of the agreed head.
    is_reread_grown: bool,
}

/// What a client has taken beyond the layout that it started with.
#[derive(Clone, Default)]
pub struct Heads {
    pub agreed: Option<Arc<Head>>,
    /// The last that gave it further nodes when it read its file or its seeds again.
    pub reread: Option<Arc<Head>>,
}

/// A layout that a client has read by itself.
pub struct Reread {
    pub head: Arc<Head>,
    /// If it adds to the client's actors: its cluster, and the [digest](crate::handshake_digest) of that.
    pub grown: Option<(Arc<Cluster>, Digest)>,
}

/// What the client's link must take, before any further transmit.
pub struct Update {
    head: Arc<Head>,
    known: Vec<NodeSpec>,
    lineage: Lineage,
}

impl Update {
    pub fn readdress(&self, network: &mut Network) {
        self.head.readdress(&self.known, network);
    }

    /// For the link, if the cluster has grown.
    pub fn lineage(&self) -> Option<Lineage> {
        Some(self.lineage.clone()).filter(|lineage| !lineage.clusters.is_empty())
    }
}

impl Follower {
    /// For a client that knows only some seeds. It numbers them as it was given them, so it must take no layout's word
    /// on where those numbers are, or on which are retired.
    pub fn of_visitor() -> Self {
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
                LayoutNews::Word { .. }
                | LayoutNews::OtherRun(_)
                | LayoutNews::Abandoned(_)
                | LayoutNews::Read => {}
            }
        }
        while let Some(from) = self.agreed.as_ref().map(|download| download.from)
            && let Some(version) = download::finish(&mut self.agreed, now, &mut mail)
        {
            let growth = version.head().growth();
            let has_lost = |own: &Arc<Head>| version.head().has_lost_growth_of(own);
            if self.heads.agreed.as_ref().is_some_and(has_lost) && !self.is_reread_grown {
                // A node that takes the client again has its actors, and that node's version is then fetched.
                (self.has_met_loss, self.is_in_doubt) = (true, true);
                self.set_layout(client, client.cluster().clone());
            } else if !growth.has_grown() || self.has_taken(client, version.head()) {
                updates.push(self.install_agreed(client, version.head(), client.cluster().clone()));
            } else if version.parts().len() >= Extent::Actors as usize {
                (self.grown, self.is_growing) = (Some(version), true);
            } else {
                let known = version.with_actors_of(client.cluster()).unwrap_or(version);
                self.agreed = Some(Download::new(now, from, known.id().digest, Extent::Actors, Some(&known)));
            }
        }
        crate::post(now, client, &mail);
    }

    /// Whether the client has this head's last step of growth. A restore uses steps' numbers again.
    fn has_taken(&self, client: &Client, head: &Head) -> bool {
        let own = &client.cluster().growth;
        match self.heads.agreed.as_ref().is_none_or(|it| it.line() == head.line()) {
            true => head.growth().step <= own.step,
            false => head.growth() == own,
        }
    }

    /// Whether a node has lacked the client's additions since the last call. Its link must then
    /// [insist](tidegate_link::Link::insist_on_own_cluster) on them.
    pub fn take_loss(&mut self) -> bool {
        std::mem::take(&mut self.has_met_loss)
    }

    /// A version whose actors are to be decoded, which may take long. [`grow`](Self::grow) must follow.
    pub fn take_grown(&mut self) -> Option<Version> {
        self.grown.take()
    }

    /// Takes that version's head and cluster. With `None`, it is fetched again.
    pub fn grow(&mut self, client: &mut Client, grown: Option<(Arc<Head>, Arc<Cluster>)>) -> Option<Update> {
        self.is_growing = false;
        let (head, mut cluster) = grown?;
        // Its own file may have further nodes.
        if client.cluster().nodes.len() > cluster.nodes.len() {
            Arc::make_mut(&mut cluster).nodes.clone_from(&client.cluster().nodes);
        }
        Some(self.install_agreed(client, &head, cluster))
    }

    fn install_agreed(&mut self, client: &mut Client, head: &Arc<Head>, cluster: Arc<Cluster>) -> Update {
        (self.heads.agreed, self.is_in_doubt, self.is_reread_grown) = (Some(head.clone()), false, false);
        self.is_served = self.is_fetching_served;
        if self.is_served {
            self.branch = head.branch();
        }
        self.install(client, head, head.renew(&cluster))
    }

    pub fn heads(&self) -> &Heads {
        &self.heads
    }

    /// Of the agreed version that it goes by.
    fn rank(&self) -> Option<(Line, u32, bool)> {
        let head = self.heads.agreed.as_ref().filter(|_| !self.is_in_doubt)?;
        Some((head.line(), head.number, self.is_served))
    }

    /// The client has turned to the nodes of another restore. That may be an earlier one, if a restore was undone.
    pub fn meet_other_restore(&mut self, client: &mut Client) {
        self.is_in_doubt = true;
        self.set_layout(client, client.cluster().clone());
    }

    fn is_idle(&self) -> bool {
        self.agreed.is_none() && !self.is_growing
    }

    fn hear(&mut self, now: Instant, node: NodeId, word: &Word) {
        let from = Peer::Node(node);
        self.agreed.iter_mut().for_each(|it| it.hear(now, from, word));
        if let Word::Answer { stance, .. } = word
            && self.asked_at.take().is_some()
        {
            self.is_fetching_served = stance.runs_agreed();
            let newer =
                stance.agreed.filter(|it| Some((it.line, it.number, stance.runs_agreed())) > self.rank());
            self.agreed = newer.map(|newer| Download::new(now, from, newer.digest, Extent::Head, None));
        }
    }

    /// For a client that hears no node, and has read its layout anew. It takes every address.
    pub fn start_over(&mut self, client: &mut Client, Reread { head, grown }: Reread) -> Update {
        if head.nodes.len() > client.cluster().nodes.len() {
            self.heads.reread = Some(head.clone());
        }
        self.is_in_doubt = true;
        let (cluster, handshake) = grown.unzip();
        let update = self.install(client, &head, head.renew(cluster.as_ref().unwrap_or(client.cluster())));
        if cluster.is_some() {
            self.is_reread_grown = true;
            client.doubt_earlier_broadcasts();
        }
        let lineage = Lineage { clusters: handshake.into_iter().collect(), ..Lineage::default() };
        Update { known: Vec::new(), lineage, ..update }
    }

    fn install(&self, client: &mut Client, head: &Arc<Head>, cluster: Arc<Cluster>) -> Update {
        let known = client.cluster().nodes.clone();
        self.set_layout(client, cluster);
        Update { head: head.clone(), known, lineage: head.lineage() }
    }

    fn set_layout(&self, client: &mut Client, cluster: Arc<Cluster>) {
        let (line, number, is_served) = self.rank().map_or((0, 0, false), |it| (it.0.brief(), it.1, it.2));
        let (nodes, branch) = (cluster.nodes.len() as u32, self.branch);
        client.set_layout(cluster, Edition { line, number, nodes, step: 0, is_served, branch });
    }

    pub fn next_wake(&self) -> Instant {
        self.agreed.as_ref().map_or(Instant::NEVER, Download::next_wake)
    }
}
