//! One attempt to have the nodes agree on the next version: a round of Paxos, led by a command or by a node.
//!
//! # Why it is safe
//!
//! The voters on a version are its parent's nodes that are not retired. Any two majorities of them share a node, so
//! whoever has a majority's promises learns of any version that a majority has accepted, and proposes that instead.
//!
//! A node's disk may be old or empty, and then it has forgotten its votes. Two rules allow for one such disk at a time:
//! - A majority must still share a node with every other if any one voter that is not [sure](crate::Stance::is_sure)
//!   is left out.
//! - A vote counts only once the same run of its node has repeated it in a later round. So there was a moment at which
//!   the whole majority held it, and a node that forgets it afterwards hears of it before it is sure again.
//!
//! Nodes that are lost for good can leave too few voters. So on an operator's word that they are gone, a version that
//! retires them also passes with the vote of every node that it leaves in service.

use std::collections::{BTreeMap, BTreeSet};

use tidegate_link::Digest;
use tidegate_proto::{Instant, NodeId, Peer, Span};

use crate::{
    Extent, Head, Mail, Stance, Version, VersionId, Word,
    download::{Download, Fetched},
    handout::sources,
    words::{Ballot, Request},
};

const ASK_AGAIN: Span = Span::millis(200);

/// How many of `voters` nodes share one with every majority.
pub(crate) fn blocking(voters: usize) -> usize {
    voters - voters / 2
}

/// Whether these voters, of so many in all, may decide.
fn is_majority(votes: impl Iterator<Item = Stance>, voters: usize) -> bool {
    let (all, sure) = votes.fold((0, 0), |(all, sure), it| (all + 1, sure + usize::from(it.is_sure)));
    all > voters / 2 && (sure >= blocking(voters) || all > blocking(voters) || all == voters)
}

/// Whether nodes that stand so are enough to agree on the version after this one.
pub fn can_agree(parent: &Head, stances: &BTreeMap<NodeId, Stance>) -> bool {
    is_majority(
        parent.in_service().filter_map(|node| stances.get(&node).copied()),
        parent.in_service().count(),
    )
}

enum Phase {
    /// Nothing is written until enough nodes are seen to answer.
    Polling,
    Promising,
    /// An earlier proposal may have passed.
    Fetching(Download),
    Accepting(Version),
}

pub(crate) enum Verdict {
    /// It need not be the version that was proposed.
    Agreed(Version),
    /// Another proposer is at work, or has been.
    Overtaken,
}

struct Reply {
    stance: Stance,
    /// Its vote was in before this round began.
    first: u64,
    /// The latest round that it has answered.
    last: u64,
}

pub(crate) struct Proposal {
    parent: Option<Version>,
    own: Version,
    /// What each voter has to fetch of that.
    bytes: usize,
    voters: BTreeSet<NodeId>,
    /// A node's files become the first version only if enough nodes' files have the same.
    intent: Option<Digest>,
    /// The voters that are left, if the others are said to be gone.
    left: BTreeSet<NodeId>,
    ballot: Ballot,
    phase: Phase,
    round: u64,
    /// The round with which this phase began.
    since: u64,
    replies: BTreeMap<NodeId, Reply>,
    /// Enough have replied, and are being asked again.
    is_confirming: bool,
    is_overtaken: bool,
    ask_at: Instant,
}

impl Proposal {
    /// `nonce` is random.
    pub(crate) fn new(now: Instant, nonce: u64, parent: Option<Version>, own: Version) -> Self {
        // No answer to another proposal, or to a plain question, can pass for one to this.
        let round = (nonce >> 1).max(1);
        let known = parent.iter().flat_map(|it| [Some(it.clone()), it.next_step()]).flatten();
        Self {
            bytes: known.map(|it| own.bytes_beyond(&it)).min().unwrap_or(0),
            voters: parent.as_ref().unwrap_or(&own).head().in_service().collect(),
            intent: None,
            left: BTreeSet::new(),
            parent,
            own,
            ballot: Ballot { count: 1, nonce },
            phase: Phase::Polling,
            round,
            since: round,
            replies: BTreeMap::new(),
            is_confirming: false,
            is_overtaken: false,
            ask_at: now,
        }
    }

    /// For a node's own files, which nobody has accepted yet.
    pub(crate) fn of_files(self) -> Self {
        Self { intent: Some(self.own.head().intent()), ..self }
    }

    pub(crate) fn go_without_retired(&mut self) {
        self.left = self.own.head().in_service().filter(|node| self.voters.contains(node)).collect();
    }

    /// What nodes are being asked to accept. Until there is one, the attempt can be dropped with no effect.
    pub(crate) fn offered(&self) -> Option<&Version> {
        if let Phase::Accepting(version) = &self.phase { Some(version) } else { None }
    }

    pub(crate) fn is_polling(&self) -> bool {
        matches!(self.phase, Phase::Polling)
    }

    pub(crate) fn unheard(&self) -> Vec<NodeId> {
        self.voters.iter().copied().filter(|node| !self.replies.contains_key(node)).collect()
    }

    fn parent_id(&self) -> Option<VersionId> {
        self.parent.as_ref().map(Version::id)
    }

    pub(crate) fn hear(&mut self, now: Instant, from: NodeId, word: &Word) {
        if let Phase::Fetching(download) = &mut self.phase {
            return download.hear(now, Peer::Node(from), word);
        }
        let &Word::Answer { round, stance } = word else { return };
        self.is_overtaken |= stance.agreed > self.parent_id();
        let is_current = (self.since..=self.round).contains(&round) && stance.agreed == self.parent_id();
        let Some(vote) = stance.vote.filter(|_| is_current) else { return };
        let is_for = match &self.phase {
            Phase::Polling => {
                self.ballot.count = self.ballot.count.max(vote.promised.count.saturating_add(1));
                true
            }
            Phase::Accepting(_) => vote.accepted.is_some_and(|(ballot, _)| ballot == self.ballot),
            _ => vote.promised == self.ballot,
        };
        self.is_overtaken |= vote.promised > self.ballot;
        match self.replies.get_mut(&from) {
            _ if !is_for => {}
            Some(reply) if reply.stance.run == stance.run => {
                if reply.last <= round {
                    (reply.stance, reply.last) = (stance, round);
                }
            }
            _ => _ = self.replies.insert(from, Reply { stance, first: self.round + 1, last: round }),
        }
    }

    fn is_quorum(&self, counts: impl Fn(&Reply) -> bool) -> bool {
        let stance = |node| self.replies.get(node).filter(|reply| counts(reply)).map(|reply| reply.stance);
        let concurs = |it: &Stance| !self.is_polling() || self.intent.is_none_or(|own| it.first == Some(own));
        is_majority(self.voters.iter().filter_map(stance).filter(concurs), self.voters.len())
            || !self.left.is_empty() && self.left.iter().all(|node| stance(node).is_some())
    }

    /// Whether a quorum held its votes at the moment at which some round began.
    fn is_confirmed(&self) -> bool {
        let rounds = BTreeSet::from_iter(self.replies.values().map(|reply| reply.first));
        rounds.into_iter().any(|round| self.is_quorum(|reply| (reply.first..=reply.last).contains(&round)))
    }

    fn begin(&mut self, now: Instant, phase: Phase) {
        (self.phase, self.since, self.ask_at, self.is_confirming) = (phase, self.round + 1, now, false);
        self.replies.clear();
    }

    pub(crate) fn advance(&mut self, now: Instant, mail: &mut Mail) -> Option<Verdict> {
        let (has_quorum, is_confirmed) =
            (self.is_quorum(|_| true), self.is_confirming && self.is_confirmed());
        match &self.phase {
            Phase::Accepting(version) if is_confirmed => return Some(Verdict::Agreed(version.clone())),
            _ if self.is_overtaken => return Some(Verdict::Overtaken),
            Phase::Polling if has_quorum => self.begin(now, Phase::Promising),
            Phase::Promising if is_confirmed => self.begin(now, self.after_promises(now)),
            _ if has_quorum && !self.is_confirming => (self.is_confirming, self.ask_at) = (true, now),
            _ => {}
        }
        if let Phase::Fetching(download) = &mut self.phase {
            match download.advance(now, mail) {
                Fetched::NotYet => return None,
                Fetched::Never => return Some(Verdict::Overtaken),
                Fetched::Whole(version) => self.begin(now, Phase::Accepting(version)),
            }
        }
        if self.ask_at <= now {
            self.ask(now, mail);
        }
        None
    }

    fn after_promises(&self, now: Instant) -> Phase {
        let own = &self.own;
        let accepted = self.replies.iter().filter_map(|(&node, it)| Some((it.stance.vote?.accepted?, node)));
        match accepted.max() {
            Some(((_, version), node)) => {
                Phase::Fetching(Download::new(now, Peer::Node(node), version, Extent::Whole, Some(own)))
            }
            None => Phase::Accepting(own.clone()),
        }
    }

    fn ask(&mut self, now: Instant, mail: &mut Mail) {
        (self.round, self.ask_at) = (self.round + 1, now + ASK_AGAIN);
        let (parent, ballot) = (self.parent_id(), self.ballot);
        let ask = |node, request| (Peer::Node(node), Word::Ask { round: self.round, request });
        let request = match &self.phase {
            Phase::Polling => Request::Learn(parent),
            Phase::Accepting(version) => {
                let holders = || self.voters.iter().copied().filter(|node| self.replies.contains_key(node));
                let fetching = sources(self.unheard(), holders(), self.bytes, self.round);
                let asked = BTreeMap::from_iter(fetching.chain(holders().map(|node| (node, None))));
                let accept =
                    |source| Request::Accept { parent, ballot, version: version.id().digest, source };
                // The others must hear that the proposer is alive.
                let request =
                    |node| asked.get(node).map_or(Request::Promise { parent, ballot }, |&it| accept(it));
                return mail.extend(self.voters.iter().map(|node| ask(*node, request(node))));
            }
            _ => Request::Promise { parent, ballot },
        };
        mail.extend(self.voters.iter().map(|&node| ask(node, request)));
    }

    pub(crate) fn next_wake(&self) -> Instant {
        if let Phase::Fetching(download) = &self.phase { download.next_wake() } else { self.ask_at }
    }
}
