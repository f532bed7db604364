//! Shows [`Failover`] what this replica knows, and does what it asks.

use super::{
    Shard,
    failover::{Action, Failover, View},
};
use crate::{
    Lane, NodeId, Peer, Position, Span, Term,
    brake::DEFAULT_STOP,
    host::Host,
    net::frame::{Frame, Note, Replicate, StreamId, Submit},
    stream::Party,
};

impl Shard {
    /// Takes a frame that was meant for the leader.
    pub(super) fn watch(&mut self, host: &mut Host, submit: Submit) {
        self.catch_up();
        self.ask_failover(host, |failover, view| failover.watch(view, submit));
    }

    pub(super) fn watch_leader(&mut self, host: &mut Host) {
        if self.failover.begin_step(host.net.step, host.net.load.late(), self.replica.role()) {
            if self.failover.is_watching() {
                self.catch_up();
            }
            self.ask_failover(host, Failover::advance);
        }
    }

    /// Keeps a node's latest campaign until all that has arrived is read. After a stall, the leader's entry may lie
    /// behind it.
    pub(super) fn hold_campaign(&mut self, from: NodeId, campaign: Replicate) {
        self.campaigns.retain(|(node, _)| *node != from);
        self.campaigns.push((from, campaign));
    }

    pub(super) fn answer_campaigns(&mut self, host: &mut Host) {
        for (from, mut campaign) in std::mem::take(&mut self.campaigns) {
            self.handle_replicate(host, from, &mut campaign);
        }
    }

    pub(super) fn agrees_to_takeover(
        &mut self,
        host: &mut Host,
        candidate: NodeId,
        campaign: (Term, Position),
        cause: Note,
    ) -> bool {
        self.catch_up();
        if self.leader.is_some() {
            self.reassure(host, candidate, matches!(cause, Note::Waiting { .. }));
        }
        self.ask_failover(host, |failover, view| {
            failover.agrees_to_takeover(view, candidate, campaign, cause)
        })
    }

    /// To the nearer of the other two: a slow link to one of them is a reason to act, not to wait.
    pub(super) fn round_trip(&self, host: &Host) -> Span {
        self.replica.others().filter_map(|node| host.net.width(Peer::Node(node))).min().unwrap_or_default()
            + host.net.lag()
            + host.net.link_queue() * 2
    }

    /// The follower that trips first, and campaigns first. The order goes round, so a leader that has just failed comes
    /// last.
    pub(super) fn first_follower(&self, leader: NodeId) -> Option<NodeId> {
        let seats = self.replica.seats();
        seats.seated().skip_while(|&node| node != leader).chain(seats.seated()).find(|&node| node != leader)
    }

    fn ask_failover<T>(&mut self, host: &mut Host, ask: impl FnOnce(&mut Failover, &View) -> T) -> T {
        let may_run = self.is_fit(host);
        let first = self.first_follower(self.replica.term_owner());
        let view = View {
            replica: &self.replica,
            state: &self.state,
            net: &host.net,
            permits: host.permits(),
            timeline: self.timeline,
            leader: self.leadership(),
            round_trip: self.round_trip(host),
            is_sound: host.is_fit_to_lead(),
            may_run,
            is_second: first.is_some_and(|first| first != host.id() && !self.is_barred(host, first)),
        };
        let answer = ask(&mut self.failover, &view);
        while let Some(action) = self.failover.poll() {
            match action {
                Action::Redirect(sender) => {
                    host.net.peer_of(sender).into_iter().for_each(|to| self.redirect(host, to))
                }
                Action::Forward(submit) => self.pass_on(host, submit),
                Action::Confirm(receipt) => {
                    let send_by = host.net.step.at_once(lane_of(receipt.stream));
                    host.net.send_to(receipt.stream.from, send_by, Frame::Receipt(receipt));
                }
                // It has seen no record of a stop only because it is behind, and each vote would bring all that it lacks.
                Action::Campaign if self.snapshots.transfers.is_catching_up(host.net.now()) => {}
                Action::Campaign => self.replica.campaign(),
                Action::Probe => {
                    self.ask_for_marks(host);
                    self.replica.probe()
                }
            }
        }
        answer
    }

    fn pass_on(&self, host: &mut Host, submit: Submit) {
        let lane = lane_of(submit.stream);
        // Its sender is told of the leader, and has a window of its own for sending it again.
        if submit.stream.track.priority() > crate::Priority::Control && host.net.window.is_short() {
            return;
        }
        // A leader that ignored a client that it has never met would be deposed for it. A gateway's default stop needs
        // no grant.
        if let Party::Client(client) = submit.stream.from
            && (host.permits().is_safety(host.net.now(), submit.stream.at_receiver())
                || submit.items.iter().any(|item| item.message.kind == DEFAULT_STOP))
            && let Some(introduction) = host.introduction(client)
        {
            self.forward(host, host.net.step.at_once(lane), introduction);
        }
        self.forward(host, host.net.step.at_once(lane), Frame::Submit(submit));
    }
}

fn lane_of(stream: StreamId) -> Lane {
    if stream.track.is_safety() { Lane::Safety } else { Lane::Prompt }
}
