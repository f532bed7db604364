//! Tells peers which layout a node has, and carries what they say about it. The protocol does not read those words.
//!
//! A node's edition goes ahead of the frames in each of its envelopes, until that peer has noted it. So nobody acts on
//! a frame without knowing that its sender has a newer layout or other rules, and a layout that does not change costs
//! no byte.
//!
//! No node is ever taken off the list, and each keeps its layout outside its data. So one that lists fewer than it did has
//! been set up anew from an old file, and may be running a second copy of its shards. A client takes nothing from it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use super::{
    Net,
    frame::{Announcement, Frame},
};
use crate::{Blob, Cluster, Edition, Instant, Lane, NodeId, Peer, RuleFiles, Span};

const NEWS_MAX: usize = 2048;
/// Only those who may change the layout have anything longer to say.
const SHORT_WORD_BYTES: usize = 256;
const TELL_OF_NEWER_EVERY: Span = Span::millis(50);

/// What a peer may do with the layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rights {
    /// Read all that a client needs.
    Follow,
    /// Read its files too.
    Read,
    Change,
}

/// For whoever keeps a process's layout.
#[derive(Debug)]
pub enum LayoutNews {
    /// This node has a newer one. That is said again for as long as it is heard.
    Newer(NodeId),
    Word {
        from: Peer,
        rights: Rights,
        bytes: Blob,
    },
}

#[derive(Default)]
pub(super) struct Editions {
    own: Announcement,
    /// When the cluster got to its step, unless the process began there.
    stepped_at: Option<Instant>,
    /// Nodes that are no kin of this one, or have no rules file in common with it. For a client, those set up anew.
    pub(super) dissenters: BTreeSet<Peer>,
    /// In a client: the most nodes that each has listed in an agreed version, in any of its runs.
    most_listed: BTreeMap<NodeId, u32>,
    /// The last node that was heard to have a newer one, and when that was last passed on.
    newer: Option<(NodeId, Instant)>,
    news: VecDeque<LayoutNews>,
}

impl Net {
    pub(crate) fn edition(&self) -> Edition {
        self.editions.own.edition
    }

    pub(crate) fn set_edition(&mut self, edition: Edition) {
        self.announce(Announcement { edition, ..self.editions.own });
    }

    /// Gives the one before, which the new one must extend.
    pub(crate) fn set_cluster(&mut self, cluster: Arc<Cluster>) -> Arc<Cluster> {
        self.routes.extend(cluster.shards.iter().skip(self.routes.len()).map(super::seats::first_route));
        if cluster.step != self.cluster.step {
            self.editions.stepped_at = Some(self.now());
        }
        std::mem::replace(&mut self.cluster, cluster)
    }

    pub(crate) fn stepped_at(&self) -> Instant {
        self.editions.stepped_at.unwrap_or(Instant::LONG_AGO)
    }

    pub(crate) fn announce_kinship(&mut self, kinship: u64) {
        self.announce(Announcement { kinship, ..self.editions.own });
    }

    pub(crate) fn announce_nodes(&mut self, nodes: u32) {
        self.announce(Announcement { nodes, ..self.editions.own });
    }

    pub(crate) fn announced_rules(&self) -> RuleFiles {
        self.editions.own.rules
    }

    pub(crate) fn announce_rules(&mut self, rules: RuleFiles) {
        self.announce(Announcement { rules, ..self.editions.own });
    }

    fn announce(&mut self, own: Announcement) {
        if own != self.editions.own {
            self.editions.own = Announcement { serial: own.serial + 1, ..own };
            let unnoted = self.edition_to_tell();
            self.links.values_mut().for_each(|link| link.unnoted = unnoted.clone());
            Vec::from_iter(self.links.keys().copied())
                .into_iter()
                .for_each(|peer| self.compare_editions(peer));
        }
    }

    pub(super) fn edition_to_tell(&self) -> Option<Box<Announcement>> {
        let own = self.editions.own;
        let keeps_layout = own.edition != Edition::default() || own.kinship != 0;
        (matches!(self.me, Peer::Node(_)) && keeps_layout).then(|| own.into())
    }

    fn compare_editions(&mut self, peer: Peer) {
        let (Some(link), own) = (self.links.get_mut(&peer), self.editions.own) else { return };
        let Some(theirs) = &link.announced else { return };
        link.has_newer_layout = theirs.edition > own.edition;
        let differs = if let (Peer::Client(_), Peer::Node(node)) = (self.me, peer) {
            let most = self.editions.most_listed.entry(node).or_default();
            if theirs.edition != Edition::default() {
                *most = theirs.nodes.max(*most);
            }
            let is_retired = theirs.edition < own.edition && self.cluster.retired.contains(&node);
            theirs.nodes < if is_retired { self.cluster.nodes.len() as u32 } else { *most }
        } else {
            theirs.kinship != own.kinship || theirs.rules.shared_with(own.rules).is_none()
        };
        if differs {
            self.editions.dissenters.insert(peer);
        } else {
            self.editions.dissenters.remove(&peer);
        }
    }

    pub(super) fn hear_edition(&mut self, from: Peer, theirs: Announcement) {
        if let Some(link) = self.links.get_mut(&from)
            && link.announced.as_ref().is_none_or(|known| known.serial < theirs.serial)
        {
            link.announced = Some(theirs.into());
            self.compare_editions(from);
        }
        self.send(from, self.step.at_once(Lane::Lazy), Frame::EditionNoted(theirs.serial));
        self.tell_of_newer(from);
    }

    /// Whether this node's layout lacks one of those. It then knows nothing of a shard that they have come to hold.
    pub(crate) fn lacks_any(&self, peer: Peer, nodes: [NodeId; 3]) -> bool {
        let theirs = self.links.get(&peer).and_then(|link| link.announced.as_ref());
        theirs.is_some_and(|theirs| nodes.iter().any(|node| node.0 >= theirs.nodes))
    }

    /// A restore brings back the backup's list of nodes.
    pub(crate) fn forget_lists(&mut self) {
        self.editions.most_listed.clear();
        self.editions.dissenters.clear();
        self.links.values_mut().for_each(|link| link.announced = None);
    }

    pub(super) fn hear_noted(&mut self, from: Peer, serial: u32) {
        self.links.get_mut(&from).and_then(|link| link.unnoted.take_if(|unnoted| unnoted.serial == serial));
    }

    #[inline]
    pub(crate) fn is_dissenter(&self, peer: Peer) -> bool {
        self.editions.dissenters.contains(&peer)
    }

    pub(super) fn tell_of_newer(&mut self, from: Peer) {
        let now = self.now();
        if let Peer::Node(node) = from
            && self.has_newer_layout(from)
            && self.editions.newer.is_none_or(|(_, at)| now - at >= TELL_OF_NEWER_EVERY)
        {
            self.editions.newer = Some((node, now));
            self.add_news(LayoutNews::Newer(node));
        }
    }

    pub(crate) fn has_newer_layout(&self, peer: Peer) -> bool {
        self.links.get(&peer).is_some_and(|link| link.has_newer_layout)
    }

    pub(crate) fn has_older_layout(&self, node: NodeId) -> bool {
        let theirs = self.links.get(&Peer::Node(node)).and_then(|link| link.announced.as_ref());
        theirs.is_some_and(|it| it.edition < self.edition())
    }

    pub(crate) fn lacks_layout(&self) -> bool {
        self.editions
            .newer
            .is_some_and(|(node, _)| self.has_newer_layout(Peer::Node(node)) && self.is_warm(node))
    }

    pub(crate) fn hear_layout_word(&mut self, from: Peer, rights: Rights, bytes: Blob) {
        if rights == Rights::Change || bytes.len() <= SHORT_WORD_BYTES {
            self.add_news(LayoutNews::Word { from, rights, bytes });
        }
    }

    fn add_news(&mut self, news: LayoutNews) {
        if self.editions.news.len() < NEWS_MAX {
            self.editions.news.push_back(news);
        }
    }

    pub(crate) fn poll_layout_news(&mut self) -> Option<LayoutNews> {
        self.editions.news.pop_front()
    }

    pub(crate) fn send_layout_word(&mut self, now: Instant, to: Peer, bytes: Blob) {
        self.set_now(now);
        let lane = if bytes.len() <= SHORT_WORD_BYTES { Lane::Prompt } else { Lane::Lazy };
        self.send(to, self.step.at_once(lane), Frame::Layout(bytes));
    }
}
