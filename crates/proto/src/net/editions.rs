//! Tells peers which layout a node has, and carries what they say about it. The protocol does not read those words.
//!
//! A node's edition goes ahead of the frames in each of its envelopes, until that peer has noted it. So nobody acts on
//! a frame without knowing that its sender has a newer layout or other rules, and a layout that does not change costs
//! no byte. So does the highest fence that any node has told it of, which a client that has one announces too.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use super::{
    Net, Route,
    frame::{Announcement, Frame},
};
use crate::{Blob, Cluster, Edition, Instant, Lane, NodeId, Peer, RuleFiles, Span};

const NEWS_MAX: usize = 2048;
/// Only those who may change the layout have anything longer to say.
const SHORT_WORD_BYTES: usize = 256;
const TELL_OF_NEWER_EVERY: Span = Span::millis(50);

/// What a peer may do with the layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rights {
    /// Read all that a client needs.
    Follow,
    /// Read its files too.
    Read,
    Change,
    /// It holds the cluster key, which cannot be revoked. So it may read even from a node that is cut off.
    All,
}

/// For whoever keeps a process's layout.
#[derive(Debug)]
pub enum LayoutNews {
    /// This node has a newer one. That is said again for as long as it is heard.
    Newer(NodeId),
    /// A session has begun with another run of this node than the last, which need not be a later one.
    OtherRun(NodeId),
    Word {
        from: Peer,
        rights: Rights,
        bytes: Blob,
    },
    /// A shard waits for any version after this one, since the command that drained a node or pinned an actor for it may
    /// have died.
    Abandoned(u32),
    /// A client reads, and the time for which the node may let it is over or will soon be.
    Read,
}

#[derive(Default)]
pub(super) struct Editions {
    own: Announcement,
    /// Nodes that have no rules file in common with this one.
    pub(super) dissenters: BTreeSet<Peer>,
    /// Nodes whose last word was of a newer one. Their links may have ended since.
    ahead: BTreeSet<NodeId>,
    /// When word of a newer one was last passed on.
    newer_told_at: Option<Instant>,
    news: VecDeque<LayoutNews>,
    /// A client has had a fence to announce.
    has_spoken: bool,
    /// That of the cluster, once it has been replaced.
    reach: Option<u32>,
}

/// Nodes take nothing from each other's edits until those are agreed. A client must reach whichever node a shard is on.
impl Net {
    pub(crate) fn edition(&self) -> Edition {
        self.editions.own.edition
    }

    /// Fences compare only within one branch, so another branch ends those of the last. True if it is another.
    pub(crate) fn set_edition(&mut self, edition: Edition) -> bool {
        let (mut fence, is_other) = (self.fence(), edition.branch != self.edition().branch);
        if is_other {
            let of_nodes = self.links.iter().filter(|(peer, _)| matches!(peer, Peer::Node(_)));
            let announced = of_nodes.filter_map(|(_, link)| link.announced.as_ref());
            fence = announced
                .filter(|it| it.edition.branch == edition.branch)
                .map(|it| it.fence)
                .max()
                .unwrap_or(0);
        }
        self.announce(Announcement { edition, fence, ..self.editions.own });
        is_other
    }

    /// Gives the one before, of which the new one has every shard.
    pub(crate) fn set_cluster(&mut self, cluster: Arc<Cluster>) -> Arc<Cluster> {
        let known = self.routes.len();
        self.routes.extend(cluster.shards.iter().skip(known).map(|shard| Route::first(shard.members)));
        self.editions.reach = Some(cluster.reach());
        std::mem::replace(&mut self.cluster, cluster)
    }

    #[inline]
    pub(crate) fn fence(&self) -> u32 {
        self.editions.own.fence
    }

    pub(crate) fn raise_fence(&mut self, fence: u32) {
        self.announce(Announcement { fence: fence.max(self.fence()), ..self.editions.own });
    }

    /// As that peer has announced it. A client's word raises no other process's fence, since any key could say it.
    #[inline]
    pub(crate) fn fence_of(&self, peer: Peer) -> u32 {
        self.links.get(&peer).and_then(|link| link.announced.as_ref()).map_or(0, |it| it.fence)
    }

    /// Whether this node lacks a fence that the gateway has announced, or the layout that a fence is for.
    #[inline]
    pub(crate) fn is_behind(&self, gateway: Peer) -> bool {
        let reach = || self.editions.reach.unwrap_or_else(|| self.cluster.reach());
        self.fence_of(gateway) > self.fence() || self.fence() > 0 && self.fence() > reach()
    }

    /// Whether that node has this fence, and the version from which it would have it again after a restart.
    pub(crate) fn keeps_fence(&self, node: Peer, fence: u32) -> bool {
        let theirs = self.links.get(&node).and_then(|link| link.announced.as_ref());
        theirs.is_some_and(|it| it.fence >= fence && it.edition.number >= self.cluster.growth.step)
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
            self.editions.has_spoken |= own.fence > 0;
            let unnoted = self.edition_to_tell();
            self.links.values_mut().for_each(|link| link.unnoted = unnoted.clone());
            Vec::from_iter(self.links.keys().copied())
                .into_iter()
                .for_each(|peer| self.compare_editions(peer));
        }
    }

    pub(super) fn edition_to_tell(&self) -> Option<Box<Announcement>> {
        let own = self.editions.own;
        let has_news = match self.me {
            Peer::Node(_) => own.edition != Edition::default(),
            Peer::Client(_) => self.editions.has_spoken,
        };
        has_news.then(|| own.into())
    }

    fn compare_editions(&mut self, peer: Peer) {
        let (Some(link), own) = (self.links.get_mut(&peer), self.editions.own) else { return };
        let (Some(theirs), Peer::Node(node)) = (&link.announced, peer) else { return };
        link.has_newer_layout = theirs.edition.rank() > own.edition.rank();
        if link.has_newer_layout {
            self.editions.ahead.insert(node);
        } else {
            self.editions.ahead.remove(&node);
        }
        if matches!(self.me, Peer::Node(_)) && theirs.rules.shared_with(own.rules).is_none() {
            self.editions.dissenters.insert(peer);
        } else {
            self.editions.dissenters.remove(&peer);
        }
    }

    pub(super) fn hear_edition(&mut self, from: Peer, theirs: Announcement) {
        let own = self.edition();
        // A node that returns may have started on an addition that the cluster has lost.
        let is_left_behind = theirs.edition.branch != own.branch && theirs.edition.rank() < own.rank();
        if matches!(from, Peer::Node(_)) && !is_left_behind {
            self.raise_fence(theirs.fence);
        }
        if let Some(link) = self.links.get_mut(&from)
            && link.announced.as_ref().is_none_or(|known| known.serial < theirs.serial)
        {
            link.announced = Some(theirs.into());
            self.compare_editions(from);
        }
        self.send(from, self.step.at_once(Lane::Lazy), Frame::EditionNoted(theirs.serial));
        self.tell_of_newer(from);
    }

    pub(super) fn hear_noted(&mut self, from: Peer, serial: u32) {
        self.links.get_mut(&from).and_then(|link| link.unnoted.take_if(|unnoted| unnoted.serial == serial));
    }

    #[inline]
    pub(crate) fn has_other_rules(&self, peer: Peer) -> bool {
        self.editions.dissenters.contains(&peer)
    }

    pub(super) fn tell_of_newer(&mut self, from: Peer) {
        let now = self.now();
        if let Peer::Node(node) = from
            && self.has_newer_layout(from)
            && self.editions.newer_told_at.is_none_or(|at| now - at >= TELL_OF_NEWER_EVERY)
        {
            self.editions.newer_told_at = Some(now);
            self.add_news(LayoutNews::Newer(node));
        }
    }

    /// Those of these nodes that have announced an older layout than another of them.
    pub(crate) fn laggards(&self, nodes: &[NodeId]) -> impl Iterator<Item = NodeId> {
        let version = |node| Some(self.links.get(&Peer::Node(node))?.announced.as_ref()?.edition.rank());
        let newest = nodes.iter().filter_map(|&node| version(node)).max();
        nodes.iter().copied().filter(move |&node| version(node) < newest)
    }

    pub(crate) fn has_newer_layout(&self, peer: Peer) -> bool {
        self.links.get(&peer).is_some_and(|link| link.has_newer_layout)
    }

    /// Whether this node has only its files, and is about to fetch that peer's version.
    #[inline]
    pub(crate) fn lacks_first_version(&self, peer: Peer) -> bool {
        self.edition().number == 0 && self.edition().nodes > 0 && self.has_newer_layout(peer)
    }

    pub(crate) fn lacks_layout(&self) -> bool {
        self.editions.ahead.iter().any(|&it| self.has_newer_layout(Peer::Node(it)) && self.is_warm(it))
    }

    pub(crate) fn hear_layout_word(&mut self, from: Peer, rights: Rights, bytes: Blob) {
        if rights >= Rights::Change || bytes.len() <= SHORT_WORD_BYTES {
            self.add_news(LayoutNews::Word { from, rights, bytes });
        }
    }

    pub(crate) fn add_news(&mut self, news: LayoutNews) {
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
