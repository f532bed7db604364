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
//! The run before may also live on. So nodes count as sure together only if they know the same *tickets*, by which the
//! [registrar](crate::Registrar) tells a node's latest run from the others.
//!
//! Nodes that are lost for good can leave too few voters. So an operator can have a version that retires them pass with
//! the votes of all the others, if none of those nodes answers. That rests on the operator's word that they are gone.

use std::collections::{BTreeMap, BTreeSet};

use tidegate_link::Digest;
use tidegate_proto::{Instant, NodeId, Peer, Span};

use crate::{
    Extent, Head, Mail, Stance, Version, VersionId, Word,
    download::{Download, Fetched},
    words::{Ballot, Request},
};

const ASK_AGAIN: Span = Span::millis(200);
/// A node that has answered none of so many rounds of a poll counts as silent.
const SILENT_ROUNDS: u64 = 3;

/// How many times as long as usual a proposal's steps are given. For a first version the proposer has yet to call every
/// node, while all are starting.
pub(crate) fn slowness(parent: Option<&Version>, own: &Version) -> i64 {
    1 + if parent.is_none() { own.head().nodes.len() as i64 / 100 } else { 0 }
}

/// How many of `voters` nodes share one with every majority.
pub(crate) fn blocking(voters: usize) -> usize {
    voters - voters / 2
}

/// Whether these voters, of so many in all, may decide.
fn is_majority(votes: impl Iterator<Item = Stance>, voters: usize) -> bool {
    let (mut all, mut sure_by_tickets) = (0, BTreeMap::<_, usize>::new());
    for stance in votes {
        all += 1;
        *sure_by_tickets.entry(stance.tickets).or_default() += usize::from(stance.is_sure);
    }
    let sure = sure_by_tickets.into_values().max().unwrap_or(0);
    all > voters / 2 && (sure >= blocking(voters) || all > blocking(voters) || all == voters)
}

/// Whether nodes that stand so are enough to agree on the version after this one.
pub fn can_agree(parent: &Head, stances: &BTreeMap<NodeId, Stance>) -> bool {
    is_majority(
        parent.in_service().filter_map(|node| stances.get(&node).copied()),
        parent.in_service().count(),
    )
}

/// What must hold before a version is put to the vote.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Motion {
    Plain,
    /// Enough nodes have files with this [intent](Head::intent).
    Founding(Digest),
    /// The voters that it retires are silent, and all the others answer.
    Loss,
    /// The nodes have taken up both rules files, but for at most one in each zone that is silent.
    SecondStep,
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
    motion: Motion,
    voters: BTreeSet<NodeId>,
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
    pub(crate) fn new(
        now: Instant,
        nonce: u64,
        parent: Option<Version>,
        own: Version,
        motion: Motion,
    ) -> Self {
        // No answer to another proposal, or to a plain question, can pass for one to this.
        let round = (nonce >> 1).max(1);
        Self {
            voters: parent.as_ref().unwrap_or(&own).head().in_service().collect(),
            motion,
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

    /// Call it before any input.
    pub(crate) fn accept_loss(&mut self) {
        self.motion = Motion::Loss;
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
        let is_willing = |it: &Stance| match self.motion {
            Motion::Founding(intent) if self.is_polling() => it.founding == Some(intent),
            _ => true,
        };
        let is_unanimous = || {
            let stays =
                |node: &&NodeId| self.own.head().nodes.get(node.0 as usize).is_some_and(|it| !it.is_retired);
            let (left, lost): (Vec<&NodeId>, Vec<&NodeId>) = self.voters.iter().partition(stays);
            let are_gone = || self.has_heard_all() && !lost.iter().any(|it| self.replies.contains_key(it));
            !left.is_empty()
                && left.into_iter().all(|it| stance(it).is_some())
                && (!self.is_polling() || are_gone())
        };
        is_majority(self.voters.iter().filter_map(stance).filter(is_willing), self.voters.len())
            || self.motion == Motion::Loss && is_unanimous()
    }

    /// Whether every voter that runs has had the time to answer in this phase.
    fn has_heard_all(&self) -> bool {
        self.round > self.since + SILENT_ROUNDS || self.unheard().is_empty()
    }

    fn is_ripe(&self) -> bool {
        let mut zones = BTreeSet::new();
        let is_alone = |node: NodeId| zones.insert(&self.own.head().nodes[node.0 as usize].spec.zone);
        self.motion != Motion::SecondStep
            || self.has_heard_all()
                && self.replies.values().all(|reply| reply.stance.has_taken_rules)
                && self.unheard().into_iter().all(is_alone)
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
            Phase::Polling if has_quorum && self.is_ripe() => self.begin(now, Phase::Promising),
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
        (self.round, self.ask_at) =
            (self.round + 1, now + ASK_AGAIN * slowness(self.parent.as_ref(), &self.own));
        let (parent, ballot) = (self.parent_id(), self.ballot);
        let request = match &self.phase {
            Phase::Polling => Request::Learn(parent),
            Phase::Accepting(version) => Request::Accept { parent, ballot, version: version.id().digest },
            _ => Request::Promise { parent, ballot },
        };
        let ask = |&node| (Peer::Node(node), Word::Ask { round: self.round, request });
        mail.extend(self.voters.iter().map(ask));
    }

    pub(crate) fn next_wake(&self) -> Instant {
        if let Phase::Fetching(download) = &self.phase { download.next_wake() } else { self.ask_at }
    }
}
