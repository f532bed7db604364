//! What a shard does when its seats change, and how senders come to know.

use super::{Failover, Feed, Following, Marks, Shard, Snapshots, snapshots::Sizes};
use crate::{
    Lane, Peer,
    host::Host,
    net::frame::{Frame, Leadership, Path, Submit},
    operations::Operation,
    replication::Seats,
};

impl Shard {
    pub(crate) fn is_seated(&self) -> bool {
        self.replica.is_seated()
    }

    /// Whether it has a seat, or is out and waits to return.
    pub(crate) fn is_member(&self, host: &Host) -> bool {
        self.replica.members().contains(&host.id())
    }

    /// A member that is out has nothing else to say, and the others' silence would pass for the network's.
    pub(super) fn try_lanes(&self, host: &mut Host) {
        if self.is_member(host) {
            self.replica.members().into_iter().for_each(|node| host.net.try_lanes(node));
        }
    }

    /// Learns its zone, and lets the other shards on this node find this one.
    pub(crate) fn join(&mut self, host: &mut Host) {
        let near = host.net.cluster.nodes_near(self.id);
        let outsiders = host.net.cluster.outsiders(self.id, host.id());
        self.replica.set_outsiders(outsiders.difference(&near).copied().collect());
        self.replica.set_zone(near.into_iter().collect());
        host.net.learn_seats(self.id, self.replica.seats());
        host.net.eras.recall(self.state.era());
        self.redeclare(&host.net.cluster);
        if host.has_run(self.id) {
            self.replica.note_run();
        }
    }

    /// A peer that has just started knows only the cluster file's seats, and perhaps not that the shard has run.
    pub(crate) fn greet(&self, host: &mut Host, peer: Peer) {
        let seats = self.replica.seats();
        let is_news = match peer {
            Peer::Node(_) => self.leader.is_some(),
            // It may not know the leader's node to be one of the shard's.
            Peer::Client(_) => seats.version() > 0 && self.is_seated(),
        };
        if is_news {
            host.net.send_route(peer, self.id);
        }
        if self.leader.is_some() && seats.out().map(Peer::Node) == Some(peer) {
            host.send_operation(peer, self.id, Operation::Invite { new_bytes: None });
        }
    }

    /// The cluster file's seats are of [retired nodes](crate::founding).
    pub(crate) fn start_on(&mut self, seats: Seats) {
        self.replica.start_on(seats);
    }

    pub(super) fn note_logged_seats(&mut self) {
        self.replica.note_logged_seats(self.state.seats.get(&()).copied());
    }

    pub(super) fn reseat(&mut self, host: &mut Host, emptied: bool) {
        if let Some(last) = self.replica.take_ran_beside() {
            host.note_second_copy(self.id, last);
        }
        let now = host.net.now();
        let has_moved = self.membership.reseat(now, self.replica.members());
        if emptied {
            self.replay.is_void = false;
            self.discard_after(0);
            let old = (
                self.replace_state(Default::default()),
                std::mem::replace(&mut self.snapshots, Snapshots::new(Sizes::default(), Vec::new())),
            );
            host.net.cluster.shard_as_founded(self.id).iter().for_each(|spec| self.state.declare(spec));
            self.discard(host, old);
            self.reserve_room(host);
            self.timeline = None;
            self.marks = Marks::default();
        }
        // The log may be of another history, whose commands must not leave.
        self.timeline.take_if(|_| self.replica.is_outdated());
        if emptied || !self.replica.is_seated() {
            (self.feed, self.failover) = (Feed::default(), Failover::new(now));
        }
        self.following = Following::after(&self.following);
        host.net.learn_seats(self.id, self.replica.seats());
        // The shard cannot afford a death until its newcomer counts, so nothing on the way there waits for a tick.
        host.writes.hurry(now);
        if has_moved && self.replica.seats().is_newcomer(host.id()) {
            self.replica.probe();
            self.failover.probe_soon(now);
        }
        if self.leader.is_none() {
            // An acknowledgement on its way was made under the old seats.
            return self.send_ack(host, Lane::Safety, false);
        }
        self.feed.forget(self.replica.seats().newest_rank(), self.replica.log().last().index);
        if has_moved {
            self.announce(host, Leadership { term: self.replica.term(), node: host.id() });
        }
    }

    /// This node has no seat any more, and a sender has not heard.
    pub(super) fn turn_away(&mut self, host: &mut Host, from: Peer, frame: Frame) {
        // One that is only out still passes trips.
        if let Frame::FromGateway(said) = &frame
            && self.replica.members().contains(&host.id())
        {
            return self.handle_gateway(host, from, (**said).clone());
        }
        let Frame::Submit(submit) = frame else { return host.net.send_route(from, self.id) };
        if let Some(sender) = host.net.peer_of(submit.stream.from) {
            host.net.redirect(sender, self.id);
        }
        if submit.path != Path::Forwarded {
            let lane = if submit.stream.track.is_safety() { Lane::Safety } else { Lane::Prompt };
            let (to, send_by) = (submit.stream.to, host.net.step.at_once(lane));
            host.net.send_to(to, send_by, Frame::Submit(Submit { path: Path::Forwarded, ..submit }));
        }
    }
}
