//! What every replica does for the gateways of its endpoints, whatever its role.

use super::{Shard, trips::logged};
use crate::{
    EndpointId, Lane, Peer, Span,
    brake::{
        Addressed, FromGateway, Line, ToGateway,
        command_sender::{CommandSender, KnownLog, View},
        relay::Logged,
    },
    host::Host,
    net::{SendBy, frame::Frame},
    state::State,
};

/// A gateway that still runs has had a round, and time for a handshake, by then.
const CALLS_WITHIN: Span = Span::millis(1500);

impl Shard {
    /// The endpoints whose gateways have yet to call this new replica, which can pass them no stop until they do.
    pub(crate) fn awaited_gateways<'a>(&'a self, host: &'a Host) -> impl Iterator<Item = EndpointId> + 'a {
        let is_new = host.net.now() - self.opened.0 < CALLS_WITHIN;
        let gateways = is_new.then(|| self.state.added.gateways.iter()).into_iter().flatten();
        let is_awaited = |client| host.net.width(Peer::Client(client)).is_none();
        gateways.filter_map(move |(&endpoint, (_, it))| it.client.is_some_and(is_awaited).then_some(endpoint))
    }

    /// `from` is the gateway itself, or a replica that has checked its key.
    pub(super) fn handle_gateway(&mut self, host: &mut Host, from: Peer, said: Addressed<FromGateway>) {
        let Addressed { client, endpoint, .. } = said;
        let is_direct = from == Peer::Client(client);
        if is_direct && !host.permit(client).is_some_and(|permit| permit.may_attach(endpoint)) {
            return said.answer(&host.net, ToGateway::Detached { epoch: None }).send(&mut host.net);
        }
        if !matches!(said.word, FromGateway::Waiting | FromGateway::IsHeld { .. }) {
            self.answers.note_link(endpoint, said.is_repeat);
        }
        let (now, known) = (host.net.now(), self.state.gateway(endpoint));
        let is_over = |epoch| {
            // A replica that has not recovered may hold another history.
            self.replica.role() != crate::Role::Recovering
                && known.is_some_and(|(index, gateway)| {
                    index <= self.replica.committed() && gateway.epoch > epoch
                })
        };
        let is_attached = |epoch| self.state.attached(endpoint) == Some((client, epoch));
        let concerns_leader = match said.word {
            FromGateway::Here { epoch, .. } if is_over(epoch) => {
                let word = said.answer(&host.net, ToGateway::Detached { epoch: Some(epoch) });
                return reply(host, is_direct, word);
            }
            FromGateway::Here { epoch, asked, wants_proof, unheard, intake } => {
                if is_direct {
                    self.presence.note_call(now, (endpoint, epoch), unheard, intake);
                    self.relay.listen(endpoint, client);
                    let is_current = self.has_followed_lately(now) || self.has_led_lately(host);
                    let quorum = (is_current && host.net.serves(self.id)).then(|| self.replica.members());
                    let word = ToGateway::Heard { asked, quorum };
                    said.answer(&host.net, word).send(&mut host.net);
                }
                let has_succeeded = known.is_some_and(|(_, it)| it.has_paid(intake.bars));
                wants_proof || has_succeeded || !is_attached(epoch)
            }
            FromGateway::Tripped { ref handed, ref spent, epoch } => {
                if !handed.is_empty() {
                    self.presence.note_trip(endpoint);
                }
                // The entry that says that it has left can overtake its last word.
                let last = known.map(|(_, it)| it.epoch - u64::from(it.client.is_none()));
                let mut at = now;
                if epoch.is_some() && last <= epoch {
                    let commanded =
                        |&id: &_| logged(&self.state, self.replica.committed(), id) == Logged::Commanded;
                    at = self.relay.handle_tripped(
                        &mut host.net,
                        (client, endpoint),
                        [handed, spent],
                        handed.iter().all(commanded),
                    );
                }
                if let Some((router, ref mut cx)) = self.lead(host) {
                    router.note_trips(cx, endpoint, handed);
                }
                // The leader tells the stop's sender too, in case this word is lost.
                if is_direct && !said.is_repeat {
                    self.forward(host, SendBy { lane: Lane::Prompt, at }, Frame::FromGateway(Box::new(said)));
                }
                return;
            }
            FromGateway::Received { slot, epoch, last, ref outcomes } => {
                let line = Line { endpoint, slot };
                if is_attached(epoch) && !self.state.lacks_issued(line, last) {
                    self.command_sender.handle_received(now, &mut self.answers, line, last.number);
                    self.presence.note_outcomes(line, outcomes);
                }
                true
            }
            // A copy that another replica has passed on can come after the gateway's next word.
            FromGateway::Leave { .. } if is_direct => {
                self.relay.unlisten(endpoint, client);
                true
            }
            FromGateway::Attach { .. } if is_direct => {
                self.relay.listen(endpoint, client);
                true
            }
            FromGateway::StandBy { .. } => false,
            FromGateway::Attach { .. }
            | FromGateway::Leave { .. }
            | FromGateway::Waiting
            | FromGateway::IsHeld { .. } => true,
        };
        if !concerns_leader {
        } else if let Some((router, ref mut cx)) = self.lead(host) {
            router.handle_gateway(cx, said);
        } else if is_direct {
            let lane = if said.is_repeat { said.word.lane() } else { Lane::Prompt };
            self.forward(host, host.net.step.at_once(lane), Frame::FromGateway(Box::new(said)));
        }
    }

    /// Gives back the old state. That may be of another history, so what gateways had received of it means nothing.
    pub(super) fn replace_state(&mut self, state: State) -> State {
        self.command_sender = CommandSender::default();
        self.filing.doubt();
        std::mem::replace(&mut self.state, state)
    }

    /// Sends the safety commands that are due.
    pub(super) fn send_commands(&mut self, host: &mut Host) {
        let step = host.net.step;
        if step.on_tick && self.command_sender.next_wake() < step.now + step.tick && self.leader.is_none() {
            // The entries that wait here have usually closed the lines, which saves a wake-up for each stop.
            self.catch_up();
            self.command_sender.forget_closed(&self.state);
        }
        let mut standing = KnownLog {
            applied: self.applied(),
            committed: self.replica.committed(),
            vouched: self.replica.vouched().map(|index| (self.replica.term(), index)),
            leads: self.leader.is_some(),
        };
        if !self.command_sender.is_due(host.net.now(), &self.state, standing) {
            return;
        }
        if self.command_sender.next_wake() <= host.net.now() {
            self.catch_up();
            standing.applied = self.applied();
        }
        let leader_heard = match self.leadership() {
            Some(leader) => host.net.heard(leader.node),
            None => crate::Instant::LONG_AGO,
        };
        let (shard, state, timeline, round_trip) =
            (self.id, &self.state, self.timeline, self.round_trip(host));
        let rules = host.rules().clone();
        let view = View {
            shard,
            state,
            rules: &rules,
            timeline,
            standing,
            round_trip,
            leader_heard,
            answers: &self.answers,
            relay: &self.relay,
        };
        self.command_sender.advance(&mut host.net, &view);
    }
}

fn reply(host: &mut Host, is_direct: bool, word: Addressed<ToGateway>) {
    if is_direct { word.send(&mut host.net) } else { word.send_by_all(&mut host.net, Lane::Prompt) }
}
