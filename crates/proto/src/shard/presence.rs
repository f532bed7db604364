//! Which gateways live, and which have braked, for operators.

use std::collections::BTreeSet;

use rustc_hash::FxHashSet;

use super::Shard;
use crate::{
    EndpointId, Instant,
    brake::{CommandId, Line, presence::Call},
    host::Host,
    observe::{Contact, ShardGateways},
    state::{Progress, Told},
    timeouts::GATEWAY_SILENT_AFTER,
};

impl Shard {
    pub(crate) fn gateways(&self, host: &Host) -> ShardGateways {
        let (now, cluster) = (host.net.now(), &host.net.cluster);
        let mut all = ShardGateways { shard: self.id, ..ShardGateways::default() };
        for (&endpoint, (_, gateway)) in self.state.added.gateways.iter() {
            let call = self.last_call(endpoint).filter(|call| call.epoch >= gateway.epoch);
            let contact = call.map_or(Contact::Silent, |call| call.contact(now));
            if contact == Contact::Silent && gateway.client.is_none() {
                continue;
            }
            all.contacts.push((endpoint, contact));
            if contact != Contact::Silent && call.is_some_and(Call::is_tripped) {
                all.tripped.push(endpoint);
            }
            if contact != Contact::Silent && call.is_some_and(|it| it.unheard.all_fallbacks) {
                all.without_fallbacks.push(endpoint);
            }
        }
        all.parked = self.state.parked().collect();
        all.parked.sort_unstable();
        let stopped = FxHashSet::from_iter(self.state.stopped_actors());
        if stopped.is_empty() {
            return all;
        }
        let own = (0..).map(EndpointId).zip(&cluster.endpoints).filter_map(|(endpoint, spec)| {
            Some(Line { endpoint, slot: spec.actor.filter(|actor| actor.shard == self.id)?.slot })
        });
        let lines = self.state.added.commands.keys().copied().chain(own);
        for line in BTreeSet::from_iter(lines.filter(|line| stopped.contains(&line.slot))) {
            if all.parks(cluster, line.endpoint) {
                continue;
            }
            let list = match self.is_braked(now, line) {
                Some(true) => &mut all.braked,
                Some(false) => &mut all.unbraked,
                None => &mut all.unsure,
            };
            list.push((line.endpoint, line.slot));
        }
        all
    }

    fn last_call(&self, endpoint: EndpointId) -> Option<&Call> {
        self.presence.last_call(endpoint, self.state.gateway(endpoint)?.1)
    }

    /// Whether a gateway's program has taken a stopped actor's last command, or something in its place. None if
    /// this replica cannot tell.
    fn is_braked(&self, now: Instant, line: Line) -> Option<bool> {
        let (added, (number, last)) = (&self.state.added, self.state.last_issued(line)?);
        // A stop from before 0.8.0 need not have sent a command, nor need a `stop` that the rules do not count as one.
        let is_of_stop = last.command.stop.is_some()
            // Then every command but a stop's becomes "go safe".
            || self.state.stop_rows(line.slot).iter().any(|it| it.progress == Progress::PassedOver)
            || added.stop_entries.get(&line.slot).is_some_and(|&entry| entry <= last.index);
        let (ended, call) = (last.command.ended.upper, self.last_call(line.endpoint));
        let intake = call.map(|call| call.intake).unwrap_or_default();
        let fresh = call.filter(|call| now - call.at < GATEWAY_SILENT_AFTER);
        // A gateway that has attached since began with "go safe".
        let is_successor = |epoch| match last.epoch {
            Some(its) => epoch > its,
            None => self.state.attached(line.endpoint).is_some(),
        };
        let is_replaced = self.state.attached(line.endpoint).is_some_and(|(_, epoch)| is_successor(epoch));
        let is_received = added.open_lines.get(&line).is_none_or(|&received| received >= number);
        let is_taken = |until| call.is_some_and(|it| is_successor(it.epoch)) || is_received && ended <= until;
        if fresh.is_some() && intake.is_tripped {
            Some(true)
        } else if !is_of_stop || self.state.awaits_first_gateway(line) {
            None
        } else if self.presence.has_handed(line, CommandId { number, ended })
            || intake.taken_until.is_some_and(is_taken)
        {
            Some(true)
        } else {
            let is_lost =
                !is_replaced && (last.epoch.is_none() || !is_received && last.told != Told::Nothing);
            ((is_lost || intake.is_hung) && !fresh.is_some_and(|call| call.has_news)).then_some(false)
        }
    }
}
