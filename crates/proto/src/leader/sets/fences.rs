//! No sender that has missed a change of a set is told that its broadcast has reached that set.
//!
//! # Why it is safe
//!
//! Such a sender still reaches the set's old shards. A while after those know of the change, each logs a *fence*, which
//! every process that has heard of it [announces](crate::net) ahead of its frames. A sender that is short of a fence takes
//! no success of a broadcast for one. A set is *fenced* once no word of success can come without that announcement:
//!
//! - An outcome needs a commit, so it is enough that every shard of the set has logged the fence.
//! - Word that the set has braked needs only one node, which may have been cut off since long before. But no node passes
//!   on the word of a gateway whose fence it lacks. So a shard answers once its gateways in the set have the fence, or
//!   all nodes that pass on its trips have, or every lease from before the fence is over.

use std::collections::BTreeSet;

use super::{REPEAT, growth::grown, lists, say};
use crate::{
    ActorId, Cluster, Instant, Lane, Peer, Reason, SetId, ShardId,
    leader::{
        context::{Context, View},
        group::wide_sends::Settled,
    },
    net::frame::Frame,
    sets::SetWord,
    state::{Gateway, Outgoing, Reports},
    stream::{MessageId, Party, Status},
    timeouts::GATEWAY_LEASE_OVER,
};

/// Finds out when some sets are fenced.
#[derive(Debug, Default)]
pub(super) struct Fencing {
    fence: u32,
    sets: Box<[SetId]>,
    /// The shards that have yet to answer.
    unheard: BTreeSet<ShardId>,
    ask_at: Instant,
}

impl Fencing {
    /// It waits for the `others` as for the sets' own shards.
    pub(super) fn new(cluster: &Cluster, fence: u32, sets: Box<[SetId]>, others: BTreeSet<ShardId>) -> Self {
        let unheard = sets.iter().flat_map(|&set| cluster.shards_of(set)).chain(others).collect();
        Self { fence, sets, unheard, ask_at: Instant::LONG_AGO }
    }

    pub(super) fn is_done(&self) -> bool {
        self.unheard.is_empty()
    }

    /// Call it while this shard has the fence.
    pub(super) fn ask(&mut self, cx: &mut Context) {
        if self.ask_at <= cx.host.net.now() {
            self.ask_at = cx.host.net.now() + REPEAT;
            for &to in &self.unheard {
                say(cx, to, SetWord::HasFence { fence: self.fence, from: cx.shard, sets: self.sets.clone() });
            }
        }
    }

    pub(super) fn hear(&mut self, fence: u32, from: ShardId) {
        if fence == self.fence {
            self.unheard.remove(&from);
        }
    }
}

/// `since` is from when this leader has announced the shard's fence.
pub(super) fn answer(cx: &mut Context, since: Instant, fence: u32, sets: &[SetId], to: ShardId) {
    if grown(cx.view()).is_none_or(|it| it.fence < fence) {
        return;
    }
    let mut lacking = BTreeSet::new();
    if cx.host.net.now() - since < GATEWAY_LEASE_OVER
        && sets.iter().any(|&set| may_confirm_unfenced(cx.view(), set, fence))
    {
        lacking = cx.host.net.relays(cx.shard);
    }
    let net = &mut *cx.host.net;
    lacking.retain(|&it| Peer::Node(it) != net.me && !net.keeps_fence(Peer::Node(it), fence));
    lacking.iter().for_each(|&it| net.send(Peer::Node(it), net.step.at_once(Lane::Prompt), Frame::Ping));
    if lacking.is_empty() {
        say(cx, to, SetWord::Fenced { fence, from: cx.shard });
    }
}

/// Whether a gateway of this shard may lack the fence, and confirm a trip of this set under some sender's layout.
fn may_confirm_unfenced(view: View, set: SetId, fence: u32) -> bool {
    let cluster = &view.host.net.cluster;
    // A later gateway hears of the fence before it is welcomed. One that has been replaced may not.
    let may_lack = |it: Gateway| {
        it.may_owe() || it.client.is_some_and(|it| view.host.net.fence_of(Peer::Client(it)) < fence)
    };
    let (listed, has_left) = (lists::members(cluster, set).1, cluster.growth.has_left(view.shard, set));
    let gateways = view.state.added.gateways.iter().filter(|(_, (_, gateway))| may_lack(*gateway));
    let mut owners = gateways.filter_map(|(endpoint, _)| cluster.endpoints.get(endpoint.0 as usize)?.actor);
    owners.any(|actor| {
        (has_left || listed.binary_search(&actor).is_ok())
            && view.host.rules.trips().of(actor).next().is_some()
    })
}

/// Whether any sender's broadcast reaches one whom it is for, or else is doubted.
///
/// An old sender may know no present member of a fixed set, unless one has always been in it, and only a fence tells it so.
/// A dynamic set's owners hear of the stop in any case.
pub(super) fn reaches_some(view: View, set: SetId) -> bool {
    let (cluster, is_sure) = (&view.host.net.cluster, !lists::is_fixed(view, set) || has_fence(view));
    let is_old =
        |it: ActorId| cluster.is_founded(it) && cluster.growth.joined_after(it.shard, 0).all(|of| of != set);
    cluster.recipients(set).any(|it| is_sure || is_old(it))
}

/// Whether the shard has logged the fence for its leader's layout.
pub(in crate::leader) fn has_fence(view: View) -> bool {
    grown(view).is_none_or(|it| it.fence >= it.reach)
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
