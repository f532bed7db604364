//! Tells peers which layout a node has, and carries what they say about it. The protocol does not read those words.
//!
//! A node's edition goes ahead of the frames in each of its envelopes, until that peer has noted it. So nobody acts on
//! a frame without knowing that its sender has a newer layout, and a layout that does not change costs no byte.

use std::collections::VecDeque;

use super::{Net, frame::Frame};
use crate::{Blob, Edition, Instant, Lane, NodeId, Peer, Span};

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
    own: Edition,
    /// The last node that was heard to have a newer one, and when that was last passed on.
    newer: Option<(NodeId, Instant)>,
    news: VecDeque<LayoutNews>,
}

/// Nodes take nothing from each other's edits until those are agreed. A client must reach whichever node a shard is on.
fn is_newer(me: Peer, theirs: Edition, own: Edition) -> bool {
    theirs.number > own.number || matches!(me, Peer::Client(_)) && theirs.nodes > own.nodes
}

impl Net {
    pub(crate) fn edition(&self) -> Edition {
        self.editions.own
    }

    pub(crate) fn set_edition(&mut self, edition: Edition) {
        if std::mem::replace(&mut self.editions.own, edition) != edition {
            let (unnoted, me) = (self.edition_to_tell(), self.me);
            for link in self.links.values_mut() {
                link.unnoted = unnoted;
                link.newer.take_if(|theirs| !is_newer(me, *theirs, edition));
            }
        }
    }

    pub(super) fn edition_to_tell(&self) -> Option<Edition> {
        Some(self.editions.own).filter(|own| matches!(self.me, Peer::Node(_)) && *own != Edition::default())
    }

    pub(super) fn hear_edition(&mut self, from: Peer, theirs: Edition) {
        if let Some(link) = self.links.get_mut(&from).filter(|_| is_newer(self.me, theirs, self.editions.own))
        {
            link.newer = link.newer.max(Some(theirs));
        }
        self.send(from, self.step.at_once(Lane::Lazy), Frame::EditionNoted(theirs));
        self.tell_of_newer(from);
    }

    pub(super) fn hear_noted(&mut self, from: Peer, noted: Edition) {
        self.links.get_mut(&from).and_then(|link| link.unnoted.take_if(|unnoted| *unnoted == noted));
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
        self.links.get(&peer).is_some_and(|link| link.newer.is_some())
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
