//! A leader keeps its shard on three good nodes, and where its operator wants it.
//!
//! It changes one seat at a time, and only while the other follower is up to date. A newcomer first copies the
//! shard as a [learner](super::learner). A leader never gives away its own seat: it hands over first.
//!
//! Only the follower that stays can commit a change, and none can be withdrawn. So a leader hails that follower, and
//! logs the change as the answer arrives.

use std::collections::BTreeSet;

use super::{
    Shard,
    absence::{Absence, OUT_AFTER},
    afar::Afar,
};
use crate::{
    Instant, Lane, NodeId, Peer, Span, Wishes,
    host::{Host, steadiness::NODE_UNSTEADY},
    net::frame::{Frame, Pace},
    operations::Operation,
    replication::Seats,
    state::Op,
};

const REVIEW_EVERY: Span = Span::millis(100);
/// A node that has not answered an invitation for this long must start again.
const WILLING_FOR: Span = Span::millis(450);
/// The best node for a seat has this long to answer, before another is chosen.
const CHOICE_AFTER: Span = Span::millis(250);
/// A node that is told to stop waits this long for a change of seats that may need it.
const RESEATING_FOR: Span = Span::millis(200);
/// A good replica makes way only for a node that has answered for this long.
const STEADY_AFTER: Span = Span::secs(2);
pub(super) const TELL_ZONE_EVERY: Span = Span::secs(1);
/// How long the zone is told of a shard that has started or is back where the cluster file has it.
const TELL_ZONE_FOR: Span = Span::secs(10);

#[derive(Debug)]
pub(super) struct Membership {
    /// The cluster file's.
    places: [NodeId; 3],
    seated_at: Instant,
    /// When the shard last changed its members, or this replica started.
    moved_at: Instant,
    members: [NodeId; 3],
    reviewed_at: Instant,
    told_at: Instant,
    pub afar: Afar,
    pub drains_told_at: Instant,
    /// When a command last gave [`Order::Vacate`](crate::Order::Vacate).
    pub vacate_ordered_at: Instant,
    /// When each member was last heard while it had room for the shard, by rank.
    heard: [Instant; 3],
    /// The commit at the last review, or the last order's entry. A follower that has synced it is up to date.
    committed: u64,
    willing: Vec<Willing>,
    pub absence: Absence,
    /// Since when it has wanted a change, and whether that is urgent.
    wanted_since: Option<(Instant, bool)>,
    /// When the invitations began.
    inviting_since: Option<Instant>,
    /// When it last answered a hail, or its seats changed.
    needed_at: Instant,
    /// The changes for which the last review hailed. By the answer, a slower follower would be behind again.
    hailed_for: Vec<Swap>,
}

#[derive(Debug)]
struct Willing {
    node: NodeId,
    since: Instant,
    last: Instant,
    is_calm: bool,
}

#[derive(Clone, Debug)]
struct Swap {
    leaving: NodeId,
    joining: NodeId,
    /// The one that leaves is away or drained, so any node of the zone will do.
    urgent: bool,
    /// The one that leaves is out, and has until `replace_after` to return.
    is_early: bool,
}

impl Membership {
    pub(super) fn new(now: Instant, places: [NodeId; 3], members: [NodeId; 3]) -> Self {
        Self {
            places,
            seated_at: now,
            moved_at: now,
            members,
            reviewed_at: now - REVIEW_EVERY,
            told_at: Instant::LONG_AGO,
            afar: Afar::new(now),
            drains_told_at: now,
            vacate_ordered_at: now,
            heard: [now; 3],
            committed: 0,
            willing: Vec::new(),
            absence: Absence::new(),
            wanted_since: None,
            inviting_since: None,
            needed_at: Instant::LONG_AGO,
            hailed_for: Vec::new(),
        }
    }

    /// Starts afresh. True if the members have changed, and not only who is out.
    pub(super) fn reseat(&mut self, now: Instant, members: [NodeId; 3]) -> bool {
        let has_moved = members != self.members;
        let moved_at = if has_moved { now } else { self.moved_at };
        let (willing, inviting_since) =
            (std::mem::take(&mut self.willing), self.inviting_since.filter(|_| !has_moved));
        *self = Self {
            moved_at,
            afar: if has_moved { Afar::after_move(now) } else { self.afar.clone() },
            willing,
            inviting_since,
            needed_at: now,
            ..Self::new(now, self.places, members)
        };
        has_moved
    }

    fn note_willing(&mut self, now: Instant, node: NodeId, is_calm: bool) {
        match self.willing.iter_mut().find(|willing| willing.node == node) {
            Some(willing) => (willing.last, willing.is_calm) = (now, is_calm),
            None => self.willing.push(Willing { node, since: now, last: now, is_calm }),
        }
    }

    fn has_answered_for(&self, node: NodeId, span: Span) -> bool {
        self.willing.iter().any(|willing| willing.node == node && willing.last - willing.since >= span)
    }
}

impl Shard {
    /// The member that leads whenever it can.
    pub(super) fn home(&self) -> NodeId {
        let members = self.replica.members();
        let (places, drained) = match self.state.wishes.get(&()) {
            Some(wishes) => (wishes.places, &wishes.drained[..]),
            None => (self.membership.places, &[][..]),
        };
        let fit = |node: &NodeId| members.contains(node) && !drained.contains(node);
        places.into_iter().chain(members).find(fit).unwrap_or(members[0])
    }

    /// A leader that must give up its seat cannot wait for a home whose program may not lead.
    pub(super) fn able_home(&self, host: &Host) -> NodeId {
        let home = self.home();
        if host.steadiness.excludes(home) {
            // A leader that is to leave has only the third member to hand over to.
            let third = self.replica.others().find(|&node| node != home && self.wishes().wants(node));
            return third.filter(|_| !self.wishes().wants(host.id())).unwrap_or(host.id());
        }
        if !self.is_barred(host, home) || self.wishes().wants(host.id()) {
            return home;
        }
        let is_able = |&node: &NodeId| self.wishes().wants(node) && !self.is_barred(host, node);
        let is_drained = |node: &NodeId| self.wishes().drained.contains(node);
        let stand_in =
            || self.replica.others().find(|&node| !is_drained(&node) && !self.is_barred(host, node));
        let stand_in = || stand_in().filter(|_| is_drained(&host.id()));
        self.replica.others().find(is_able).or_else(stand_in).unwrap_or(home)
    }

    pub(super) fn tend_seats(&mut self, host: &mut Host) {
        let (now, membership) = (host.net.now(), &mut self.membership);
        if now - membership.reviewed_at < REVIEW_EVERY {
            return;
        }
        // After a pause, it was this node that was away.
        let paused = now - membership.reviewed_at > REVIEW_EVERY * 10;
        for (heard, node) in membership.heard.iter_mut().zip(self.replica.members()) {
            if paused || node == host.id() {
                *heard = now;
            } else if !self.snapshots.transfers.lacks_room(now, node) {
                *heard = host.net.heard(node).max(*heard);
            }
        }
        membership.reviewed_at = now;
        membership.hailed_for.clear();
        membership.willing.retain(|willing| now - willing.last < WILLING_FOR);
        let (wanted_since, inviting_since) =
            (membership.wanted_since.take(), membership.inviting_since.take());
        self.replica.others().for_each(|node| host.tell_drag(Peer::Node(node), self.id));
        if self.leader.is_some() {
            self.report_excluded(host);
            // A stand-in that has lost its disk does not know whom to call.
            self.replica
                .others()
                .filter(|node| !self.membership.places.contains(node) && self.feed.pace() != Pace::Resting)
                .for_each(|node| host.net.doubt(node));
            self.tell_zone(host);
            self.membership.afar.tell(&mut host.net, self.id, self.replica.members());
            self.review_vacated(host);
            self.tell_drains(host);
            self.look_for_absence(host);
            if self.able_home(host) != host.id() || self.has_long_lacked_files(now) {
                self.ask_whole(host);
            }
            self.review_learner(now, REVIEW_EVERY);
            self.review_seats(host, wanted_since, inviting_since);
        }
        self.membership.committed =
            self.membership.committed.min(self.replica.log().last().index).max(self.replica.committed());
    }

    fn report_excluded(&self, host: &mut Host) {
        let wishes = self.wishes();
        for node in wishes.places.into_iter().filter(|&node| wishes.wants(node)) {
            if let Some(failing) = host.steadiness.failing_of(node)
                && let Some(name) = host.net.cluster.nodes.get(node.0 as usize).map(|it| it.name.clone())
            {
                host.report_trouble(
                    NODE_UNSTEADY,
                    format_args!("{name} {failing}, so spares take its seats"),
                );
            }
        }
    }

    /// A member that is out returns at once, since the pair cannot afford to lose either of its own.
    pub(super) fn handle_willing(&mut self, host: &mut Host, node: NodeId, is_calm: bool) {
        self.membership.note_willing(host.net.now(), node, is_calm);
        if self.replica.seats().out() == Some(node)
            && !self.wishes().drained.contains(&node)
            && self.in_step(host).len() == 2
            && !self.replica.is_changing_seats()
            && let Some(seats) = self.replica.seats().swap(node, node)
        {
            self.record(host, Op::Seats(seats));
        }
    }

    pub(super) fn wishes(&self) -> Wishes {
        let first = || Wishes { places: self.membership.places, drained: Vec::new() };
        self.state.wishes.get(&()).cloned().unwrap_or_else(first)
    }

    pub(super) fn record(&mut self, host: &mut Host, op: Op) {
        if let Some((router, ref mut cx)) = self.lead(host) {
            router.record_now(cx, op);
            self.note_logged_seats();
            self.membership.committed = self.replica.log().last().index;
            self.membership.hailed_for.clear();
        }
    }

    /// The members that this leader knows to be healthy and up to date.
    pub(super) fn in_step(&self, host: &Host) -> Vec<NodeId> {
        let in_step = |&(rank, node): &(usize, NodeId)| {
            let synced = self.replica.progress(node).and_then(|progress| progress.synced);
            node == host.id() && self.leader.is_some()
                || synced.is_some_and(|synced| synced >= self.membership.committed)
                    && self.feed.is_listening(host.net.now(), rank)
        };
        self.replica.members().into_iter().enumerate().filter(in_step).map(|(_, node)| node).collect()
    }

    fn review_seats(
        &mut self,
        host: &mut Host,
        wanted_since: Option<(Instant, bool)>,
        inviting_since: Option<Instant>,
    ) {
        let (now, mut swaps) = (host.net.now(), self.wanted_swaps(host));
        if !swaps.iter().any(|swap| Some(swap.joining) == self.replica.learner()) {
            self.replica.set_learner(None);
        }
        if swaps.is_empty() {
            return self.learning.forgive();
        }
        let urgent = swaps[0].urgent;
        let wanted_since = wanted_since.filter(|&(_, was)| was == urgent).map_or(now, |(at, _)| at);
        (self.membership.wanted_since, self.membership.inviting_since) =
            (Some((wanted_since, urgent)), inviting_since);
        let (members, in_step, learner) =
            (self.replica.members(), self.in_step(host), self.replica.learner());
        self.ask_whole(host);
        swaps.retain(|swap| {
            // A member that works may have the last copies of files that the others have yet to fetch.
            let can_stay = |node| {
                in_step.contains(node) && (self.is_whole(now, *node) || !in_step.contains(&swap.leaving))
            };
            members.iter().all(|node| *node == swap.leaving || can_stay(node))
                && learner.is_none_or(|node| node == swap.joining || swap.joining == swap.leaving)
        });
        if swaps.is_empty() || self.replica.is_changing_seats() || host.has_resigned() {
            return;
        }
        for node in swaps.iter().map(|swap| swap.joining).collect::<BTreeSet<_>>() {
            let is_new = !members.contains(&node) && learner != Some(node);
            let new_bytes = is_new.then_some(self.state_bytes() as u64);
            host.send_operation(Peer::Node(node), self.id, Operation::Invite { new_bytes });
            host.net.doubt(node);
        }
        let inviting_for = now - *self.membership.inviting_since.get_or_insert(now);
        if learner.is_none() {
            return self.choose_newcomer(host, swaps, inviting_for, now - wanted_since);
        }
        let Some(seats) = self.due_seats(host, &swaps) else { return };
        if self.replica.seats().out().is_some() {
            // A pair needs both of its own in any case.
            return self.seat_learner(host, seats);
        }
        self.membership.hailed_for = swaps;
        self.replica
            .others()
            .filter(|&node| seats.rank(node).is_some())
            .for_each(|node| self.hail(host, node));
    }

    fn choose_newcomer(&mut self, host: &mut Host, swaps: Vec<Swap>, inviting_for: Span, wanted_for: Span) {
        let Some(&Swap { leaving, joining, urgent, .. }) = self.best_answered(host, swaps.iter()) else {
            return;
        };
        if joining == leaving {
            // A drained member that is out returns only if no other node wants its seat.
            if let Some(seats) =
                self.replica.seats().swap(leaving, joining).filter(|_| inviting_for >= WILLING_FOR)
            {
                self.record(host, Op::Seats(seats));
            }
            return;
        }
        let first = swaps.iter().find(|swap| swap.joining != swap.leaving);
        if inviting_for >= CHOICE_AFTER
            || first.is_some_and(|swap| swap.joining == joining) && self.keeps_a_pair(host, leaving, joining)
        {
            let is_calm = self.membership.willing.iter().any(|it| it.node == joining && it.is_calm);
            let is_for_absence = urgent && !self.wishes().drained.contains(&leaving);
            self.begin_copy(host, joining, is_calm, is_for_absence, wanted_for);
        }
    }

    /// Until this answer has led to a change and that is over, the shard cannot afford to lose this node.
    pub(super) fn answer_hail(&mut self, host: &mut Host, from: Peer) {
        let has_resigned = host.has_resigned();
        if !has_resigned {
            self.membership.needed_at = host.net.now();
        }
        let here = Frame::Operation { shard: self.id, what: Box::new(Operation::Here { has_resigned }) };
        host.net.send(from, host.net.step.at_once(Lane::Prompt), here);
    }

    pub(super) fn is_to_spread(&self, cluster: &crate::Cluster) -> bool {
        let wishes = self.wishes();
        let is_usable = |node: &NodeId| !wishes.drained.contains(node) && !cluster.retired.contains(node);
        cluster.fatal_domain(self.replica.members()).is_some()
            && cluster.fatal_domain(wishes.places).is_none()
            && wishes.places.iter().all(is_usable)
    }

    pub(super) fn is_reseating(&self, now: Instant) -> bool {
        now - self.membership.needed_at < RESEATING_FOR
    }

    pub(super) fn handle_here(&mut self, host: &mut Host, node: NodeId, has_resigned: bool) {
        self.hear_member(host.net.now(), node);
        if !has_resigned
            && !host.has_resigned()
            && !self.replica.is_changing_seats()
            && self.replica.rank(node).is_some()
            && let Some(seats) = self.due_seats(host, &self.membership.hailed_for)
            && seats.rank(node).is_some()
        {
            self.seat_learner(host, seats);
        }
    }

    fn seat_learner(&mut self, host: &mut Host, seats: Seats) {
        self.replica.learner().into_iter().for_each(|node| self.snapshots.transfers.promote(node));
        self.membership.needed_at = host.net.now();
        self.record(host, Op::Seats(seats));
    }

    /// The best of these changes that seats a learner which is in step.
    fn due_seats(&self, host: &Host, swaps: &[Swap]) -> Option<Seats> {
        let due = swaps.iter().filter(|swap| !swap.is_early && self.has_learned(swap.joining));
        self.best_answered(host, due).and_then(|swap| self.replica.seats().swap(swap.leaving, swap.joining))
    }

    /// The first of these changes whose newcomer has answered for long enough.
    fn best_answered<'a>(
        &self,
        host: &Host,
        swaps: impl Iterator<Item = &'a Swap> + Clone,
    ) -> Option<&'a Swap> {
        let mut answered = swaps.filter(|swap| {
            // A learner was steady when it was chosen.
            let is_chosen = swap.urgent || self.replica.learner() == Some(swap.joining);
            self.membership.has_answered_for(swap.joining, if is_chosen { Span::ZERO } else { STEADY_AFTER })
        });
        // A seat that nobody fills is better given to a node that can only follow.
        let able = answered.clone().find(|swap| self.keeps_a_pair(host, swap.leaving, swap.joining));
        able.or_else(|| answered.find(|swap| !self.in_step(host).contains(&swap.leaving)))
    }

    /// The changes that would improve the shard, best first.
    fn wanted_swaps(&self, host: &Host) -> Vec<Swap> {
        let (cluster, wishes, members) = (&host.net.cluster, self.wishes(), self.replica.members());
        let is_beside = |leaving, joining| {
            members.iter().any(|&node| node != leaving && cluster.shared_domain([node, joining]).is_some())
        };
        let mut swaps = Vec::new();
        for (leaving, heard) in members.into_iter().zip(self.membership.heard) {
            let is_out = self.replica.seats().out() == Some(leaving);
            let heard = if is_out { self.membership.seated_at - OUT_AFTER } else { heard };
            let is_gone = host.net.now() - heard >= cluster.settings.replace_after;
            let away = is_gone || host.steadiness.excludes(leaving);
            if leaving == host.id() || wishes.wants(leaving) && !away && !is_out {
                continue;
            }
            let is_early = is_out && !away && wishes.wants(leaving);
            let urgent = away || is_out || wishes.drained.contains(&leaving);
            let is_further_apart = |&node: &NodeId| is_beside(leaving, leaving) && !is_beside(leaving, node);
            let mut stand_ins: Vec<_> =
                cluster.zone_of(wishes.places[0]).filter(|node| urgent || is_further_apart(node)).collect();
            stand_ins.retain(|node| !members.contains(node));
            // Each shard starts elsewhere, so that one node's shards spread over the zone.
            let first = self.id.0 as usize % stand_ins.len().max(1);
            stand_ins.rotate_left(first);
            // A node that is excluded is still better than none.
            let takes_any = is_gone || is_out || wishes.drained.contains(&leaving);
            let free = |node: &NodeId| {
                !members.contains(node)
                    && !wishes.drained.contains(node)
                    && (takes_any || !host.steadiness.excludes(*node))
            };
            let places = wishes.places.into_iter().filter(|node| !cluster.retired.contains(node));
            let candidates = places.chain(stand_ins).filter(free);
            swaps.extend(candidates.map(|joining| Swap { leaving, joining, urgent, is_early }));
            swaps.extend(is_out.then_some(Swap { leaving, joining: leaving, urgent: true, is_early: false }));
        }
        swaps.sort_by_key(|&Swap { leaving, joining, urgent, .. }| {
            let failed = (self.learning.place_in_line(joining), host.steadiness.excludes(joining));
            (
                !urgent,
                wishes.drained.contains(&joining),
                failed,
                !wishes.wants(joining),
                is_beside(leaving, joining),
            )
        });
        swaps
    }

    /// Repeats that the shard runs, and where. A sender with an old route can reach the zone, and the zone must
    /// not take the shard for a new one.
    fn tell_zone(&mut self, host: &mut Host) {
        let (now, membership, seats) = (host.net.now(), &mut self.membership, self.replica.seats());
        let is_news = seats.members != membership.places || now - membership.moved_at < TELL_ZONE_FOR;
        if !is_news || now - membership.told_at < TELL_ZONE_EVERY {
            return;
        }
        membership.told_at = now;
        let zone = host.net.cluster.nodes_near(self.id).into_iter().map(Peer::Node);
        let clients = host.permits().clients().filter(|_| seats.version() > 0).map(Peer::Client);
        let peers: Vec<_> = zone.chain(clients).collect();
        peers.into_iter().for_each(|peer| host.net.send_route(peer, self.id));
    }
}
