//! No sender that has missed a change of a set is told that its broadcast has reached that set.
//!
//! # Why it is safe
//!
//! Such a sender still reaches the set's old shards. A while after those know of the change, each logs a *fence*, which
//! every process that has heard of it [announces](crate::net) ahead of its frames. A sender that is short of a fence takes
//! no success of a broadcast for one. A set is *fenced* once no word of success can come without that announcement:
//!
//! - An outcome needs a commit, so it is enough that every shard of the set has logged the fence.
//! - Word that the set has braked needs only one node, which may have been cut off since long before. But it needs the
//!   gateways of every old member, and no node passes on the word of a gateway whose fence it lacks. So it is enough that
//!   one member's gateways have the fence, or else that all nodes have.

use std::collections::{BTreeMap, BTreeSet};

use super::{REPEAT, additions, growth::grown, lists, say};
use crate::{
    Cluster, Instant, Lane, NodeId, Peer, Reason, SetId, ShardId,
    leader::{
        context::{Context, View},
        group::wide_sends::Settled,
    },
    net::frame::Frame,
    sets::SetWord,
    state::{Outgoing, Reports},
    stream::{MessageId, Party, Status},
};

/// Finds out when some sets are fenced.
#[derive(Debug, Default)]
pub(super) struct Fencing {
    fence: u32,
    sets: Box<[SetId]>,
    /// The shards that may lack the fence.
    unheard: BTreeSet<ShardId>,
    /// The sets of which a node that lacks the fence could still say that they have braked, with the shards to ask again.
    unguarded: BTreeMap<SetId, BTreeSet<ShardId>>,
    guarded: BTreeSet<SetId>,
    ask_at: Instant,
}

impl Fencing {
    /// It waits for the `others` as for the sets' own shards.
    pub(super) fn new(cluster: &Cluster, fence: u32, sets: Box<[SetId]>, others: BTreeSet<ShardId>) -> Self {
        let unheard = sets.iter().flat_map(|&set| cluster.shards_of(set)).chain(others).collect();
        Self { fence, sets, unheard, ask_at: Instant::LONG_AGO, ..Self::default() }
    }

    pub(super) fn is_done(&self) -> bool {
        self.unheard.is_empty() && self.unguarded.is_empty()
    }

    /// Call it while this shard has the fence.
    pub(super) fn ask(&mut self, cx: &mut Context) {
        let net = &mut *cx.host.net;
        if net.now() < self.ask_at {
            return;
        }
        self.ask_at = net.now() + REPEAT;
        if self.unheard.is_empty() {
            let nodes = (0..net.cluster.nodes.len() as u32).map(NodeId);
            let others = nodes.filter(|it| !net.cluster.retired.contains(it)).map(Peer::Node);
            let lacking =
                Vec::from_iter(others.filter(|&it| it != net.me && !net.keeps_fence(it, self.fence)));
            if lacking.is_empty() {
                self.unguarded.clear();
            }
            lacking.into_iter().for_each(|node| net.send(node, net.step.at_once(Lane::Prompt), Frame::Ping));
        }
        for &to in BTreeSet::from_iter(self.unguarded.values().flatten().chain(&self.unheard)) {
            say(cx, to, SetWord::HasFence { fence: self.fence, from: cx.shard, sets: self.sets.clone() });
        }
    }

    pub(super) fn hear(&mut self, fence: u32, from: ShardId, guards: &[(SetId, bool)]) {
        let is_asked =
            |it: &Self| it.unheard.contains(&from) || it.unguarded.values().any(|it| it.contains(&from));
        if fence != self.fence || !is_asked(self) {
            return;
        }
        self.unheard.remove(&from);
        for &(set, is_guarded) in guards {
            if is_guarded {
                self.guarded.insert(set);
                self.unguarded.remove(&set);
            } else if !self.guarded.contains(&set) {
                self.unguarded.entry(set).or_default().insert(from);
            }
        }
    }
}

pub(super) fn answer(cx: &mut Context, fence: u32, sets: &[SetId], to: ShardId) {
    let view = cx.view();
    if grown(view).is_none_or(|it| it.fence < fence) {
        return;
    }
    // A later gateway hears of the fence before it is welcomed.
    let has_fence = |endpoint| {
        view.state.attached(endpoint).is_none_or(|(it, _)| view.host.net.fence_of(Peer::Client(it)) >= fence)
    };
    let guard = |&set: &SetId| {
        let (cluster, trips) = (&view.host.net.cluster, view.host.rules.trips());
        let old = additions::born(view, set, lists::members(cluster, set).1);
        let is_guard = |&slot: &u32| trips.of(view.actor(slot)).all(|trip| has_fence(trip.endpoint));
        (!old.is_empty() || cluster.growth.has_left(view.shard, set)).then(|| (set, old.iter().any(is_guard)))
    };
    let guards = sets.iter().filter_map(guard).collect();
    say(cx, to, SetWord::Fenced { fence, from: cx.shard, guards });
}

/// Takes the successes out of what actors are to be told of sends that may have passed a member by. Those are broadcasts,
/// and safety messages, which a turn may send to each member by itself.
#[inline]
pub(in crate::leader) fn doubt_stale(view: View, settled: Vec<Settled>) -> Vec<Settled> {
    if view.host.net.fence() == 0 || settled.iter().all(|it| !is_stale(view, it)) {
        return settled;
    }
    let mut all = Vec::with_capacity(settled.len());
    for run in settled {
        if !is_stale(view, &run) {
            all.push(run);
            continue;
        }
        let (first, count, status) = run;
        let is_doubted = |seq| {
            let is_copy = |it: &Outgoing| matches!(it.reports, Reports::OfCopy { .. });
            first.stream.track.is_safety() || outgoing(view, MessageId { seq, ..first }).is_some_and(is_copy)
        };
        let (doubts, mut seq) =
            (Vec::from_iter((first.seq..).take(count as usize).map(is_doubted)), first.seq);
        for alike in doubts.chunk_by(|a, b| a == b) {
            let status = if alike[0] { Status::Unconfirmed { last: true } } else { status.clone() };
            all.push((MessageId { seq, ..first }, alike.len() as u32, status));
            seq += alike.len() as u64;
        }
    }
    all
}

fn outgoing(view: View<'_>, id: MessageId) -> Option<&Outgoing> {
    Some(&view.state.outbox.item(id.stream, id.seq)?.as_ref()?.outgoing)
}

/// Whether these are successes, of which the first was sent with less reach than a fence.
fn is_stale(view: View, &(first, count, ref status): &Settled) -> bool {
    let is_success = match status {
        Status::Refused(why) => **why == Reason::NotAMember,
        other => matches!(other, Status::Delivered { .. }),
    };
    let mut all =
        (first.seq..).take(count as usize).filter_map(|seq| outgoing(view, MessageId { seq, ..first }));
    let reach = |it: &Outgoing| grown(view).map_or(0, |grown| grown.reach_at(it.message.sent));
    is_success
        && matches!(first.stream.party, Party::Shard(_))
        && all.next().is_some_and(|it| reach(it) < view.host.net.fence())
}
