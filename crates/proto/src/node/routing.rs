//! Takes each frame to the replica, or the part of the node, that it is for.

use super::Node;
use crate::{
    Peer, Term,
    group::GroupMessage,
    net::frame::{Download, Frame, Replicate},
    operations::Operation,
    replication::Message,
    screen,
    sets::StopWord,
    shard::Shard,
    stream::Party,
};

impl Node {
    pub(super) fn deliver_own_frames(&mut self) {
        while let Some(mut frame) = self.host.net.poll_to_self() {
            self.route(Peer::Node(self.host.id()), &mut frame);
        }
        while let Some(rerouted) = self.host.net.poll_rerouted() {
            self.shards.iter_mut().for_each(|shard| shard.reroute(&self.host, rerouted));
        }
    }

    pub(super) fn route(&mut self, from: Peer, frame: &mut Frame) {
        if !screen::allows(from, frame, &self.host.net.cluster) {
            self.host.counters.malformed_envelopes += 1;
            return;
        }
        let now = self.host.net.now();
        self.host.net.rest.note_frame(now, frame);
        match &*frame {
            Frame::Detour(_) | Frame::Trunked(_) | Frame::Fan(_) => match frame.take() {
                Frame::Trunked(trunked) => {
                    let arrived = self.host.net.handle_trunked(from, trunked);
                    return arrived.into_iter().for_each(|(from, mut frame)| self.route(from, &mut frame));
                }
                Frame::Detour(detour) => {
                    let arrived = self.host.handle_detour(from, detour);
                    return arrived.into_iter().for_each(|(from, mut frame)| self.route(from, &mut frame));
                }
                Frame::Fan(fan) => match self.host.handle_fan(from, *fan) {
                    Some(arrived) => *frame = arrived,
                    None => return,
                },
                _ => unreachable!("it is one of those"),
            },
            Frame::Submit(submit) => self.host.net.note_unfanned(from, submit.stream),
            Frame::ForFallback(submit) => return self.host.pass_stops_to(&mut self.fallback, submit),
            Frame::FromGateway(said) if self.fallback.is_from_replaced(now, said) => return,
            Frame::FromGateway(said) if self.fallback.serves(said) => {
                let replica = self.shards.iter().find(|shard| shard.id == said.shard);
                self.host.pass_gateway_to(&mut self.fallback, from, said, replica.map(|it| it.untold()));
                // A node that has become a replica since may be both.
                if replica.is_none() {
                    return;
                }
            }
            _ => {}
        }
        if matches!(frame, Frame::Operation { what, .. } if matches!(&**what, Operation::Inquiry(it) if it.query.is_read()))
            && !self.admits_read(from)
        {
            return;
        }
        let net = &mut self.host.net;
        let is_unread = |party| self.unread.iter().any(|shard| Party::Shard(shard.id) == party);
        let to = match &*frame {
            Frame::Submit(submit) => {
                net.learn_leader(submit.stream.from, submit.leader);
                submit.stream.to
            }
            Frame::Receipt(receipt) => {
                net.learn_leader(receipt.stream.to, receipt.leader);
                receipt.stream.from
            }
            &Frame::Route { shard, leader, seats, is_firsthand } => {
                net.exchange_routes(from, shard, leader, seats, is_firsthand);
                if leader.term > Term(0) && net.cluster.shard(shard).is_some() {
                    self.host.register_mut().note_run(shard);
                    if is_firsthand || from == Peer::Node(leader.node) {
                        self.whereabouts.hear_leader(shard);
                    }
                }
                Party::Shard(shard)
            }
            Frame::Operation { shard, what }
                if matches!(**what, Operation::Invite { .. }) && !is_unread(Party::Shard(*shard)) =>
            {
                return self.host.answer_invitation(from, *shard, what);
            }
            Frame::Operation { shard, what } if let Operation::ParkingsSettled(slots) = &**what => {
                return self.parkings.hear_leader(&self.shards, *shard, slots);
            }
            Frame::WhenSent { stream, .. } | Frame::Noted { stream, .. } => stream.from,
            Frame::SendTimes(answer) => answer.stream.to,
            Frame::Fetch { what: Download::Payload { stream, .. }, .. } => stream.from,
            Frame::Chunk { what: Download::Payload { stream, .. }, .. } => stream.to,
            Frame::Group { to, message: GroupMessage::Vote { vote, leader, .. }, .. } => {
                net.learn_leader(Party::Shard(vote.shard), Some(*leader));
                Party::Shard(*to)
            }
            Frame::Group { to, message: GroupMessage::SetStop(StopWord::Noted(noted)), .. } => {
                self.fallback.hear_noted(net, *to, noted);
                Party::Shard(*to)
            }
            &Frame::Replicate(Replicate { shard, message: Message::StartupCheck { round }, .. }) => {
                // One that is unread would say that it has no log.
                if is_unread(Party::Shard(shard)) || !self.founding.answers(shard, round) {
                    return;
                }
                let own = self.shards.iter().find(|own| own.id == shard);
                return self.host.answer_startup_check(from, shard, own.map(Shard::replica), round);
            }
            // A shard may have moved to a node that only the newer layout has, and a startup check must ask that one too.
            Frame::Replicate(Replicate { message: Message::Present { .. }, .. })
                if net.has_newer_layout(from) =>
            {
                return;
            }
            // Its file does not say which of the shard's actors were added while it ran, and so come with the log.
            Frame::Replicate(_) | Frame::Transfer { .. } if net.lacks_first_version(from) => return,
            Frame::Replicate(replicate) => {
                if matches!(from, Peer::Node(node) if !self.briefings.admits(&mut self.host, node, replicate))
                {
                    return;
                }
                self.founding.hear(from, replicate);
                Party::Shard(replicate.shard)
            }
            Frame::Operation { shard, what } => {
                self.founding.obey(&self.host, from, *shard, what);
                Party::Shard(*shard)
            }
            Frame::Transfer { shard, .. }
            | Frame::Mark { shard, .. }
            | Frame::Group { to: shard, .. }
            | Frame::AskRoll { shard, .. } => Party::Shard(*shard),
            Frame::OldMark(answer) => Party::Shard(answer.shard),
            Frame::FromGateway(said) => Party::Shard(said.shard),
            Frame::ToGateway(said) => return (**said).clone().send(net),
            &Frame::Where(shard) => return net.redirect(from, shard),
            Frame::Question(question) => return self.host.observer.take_question(from, (**question).clone()),
            Frame::Layout(bytes) => return self.host.hear_layout_word(from, bytes.clone()),
            Frame::Introduce { client, name, grant } => {
                net.note_introduction(*client, from);
                let (now, cluster) = (net.now(), net.cluster.clone());
                return self.host.permits_mut().introduce(
                    now,
                    *client,
                    name.clone(),
                    (**grant).clone(),
                    &cluster,
                );
            }
            Frame::Briefing(briefing) => {
                let Peer::Node(node) = from else { return };
                self.briefings.hear(&mut self.host, &self.shards, node, briefing);
                // A first start could come before the next tick.
                self.shards.iter_mut().for_each(|shard| shard.share_run(self.host.register_mut()));
                let held = self.briefings.take_held().into_iter();
                return held
                    .for_each(|(node, held)| self.route(Peer::Node(node), &mut Frame::Replicate(held)));
            }
            &Frame::Saved { bytes } => return net.note_saved(from, bytes),
            Frame::Edition(_)
            | Frame::EditionNoted(_)
            | Frame::Slice(_)
            | Frame::TryLanes(_)
            | Frame::Ping
            | Frame::Pong
            | Frame::Detour(_)
            | Frame::Trunked(_)
            | Frame::Fan(_)
            | Frame::ForFallback(_)
            | Frame::Seek(_)
            | Frame::Found(_)
            | Frame::Braked { .. }
            | Frame::Roll { .. }
            | Frame::Answer(_) => return,
        };
        if let Party::Shard(id) = to
            && let Some(shard) = self.shards.find_mut(id)
        {
            shard.handle_frame(&mut self.host, from, frame);
        } else if let Frame::Replicate(Replicate { shard, .. }) = *frame
            && !is_unread(to)
            && let Some(at) = self.add_empty_replica(shard)
        {
            // Its members take this node for one of them. An empty replica finds out whether it is.
            self.shards[at].handle_frame(&mut self.host, from, frame);
        } else if let Party::Shard(shard) = to
            && !matches!(frame, Frame::Route { .. })
        {
            self.host.net.redirect(from, shard);
        }
    }
}
