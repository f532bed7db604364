//! Reads the counters of simulated processes into the usage of a report.

use std::{collections::BTreeMap, ops::Range};

use tidegate_proto::Peer;
use tidegate_scenario::Party;
use tidegate_sim::World;

use crate::report::{Counts, Reading, Usage};

#[derive(Default)]
pub(super) struct Meters {
    pub(super) usage: BTreeMap<Party, Usage>,
    /// The true times in which all are ready and no traffic runs.
    pub(super) idle: Range<i64>,
    latest: BTreeMap<Party, Reading>,
    /// Messages delivered a nanosecond, between the last two readings.
    pace: BTreeMap<Party, f64>,
}

impl Meters {
    /// A new run of the party counts from zero.
    pub(super) fn restart(&mut self, world: &World, party: Party) {
        self.latest.insert(party, Reading { at: world.now().0, ..Reading::default() });
    }

    pub(super) fn read(&mut self, world: &World, party: Party, peers: &[Peer], window: &Range<i64>) {
        let Some(datagrams) = peers.iter().map(|&peer| world.datagrams_of(peer)).sum::<Option<u64>>() else {
            self.pace.remove(&party);
            return;
        };
        let counters = match *peers {
            [Peer::Node(node)] => world.status(node).unwrap_or_default().counters,
            _ => Default::default(),
        };
        let cpu_s =
            peers.iter().filter_map(|&peer| world.processor_time_of(peer)).map(|it| it.0 as f64 / 1e9).sum();
        let reading = Reading {
            at: world.now().0,
            counts: Counts { cpu_s, datagrams: datagrams as f64, ..Counts::of_node(&counters) },
            peak_backlog: counters.peak_backlog,
            ..Reading::default()
        };
        let before = self.latest.entry(party).or_default();
        if reading.at > before.at {
            let delivered = reading.counts.delivered - before.counts.delivered;
            self.pace.insert(party, delivered / (reading.at - before.at) as f64);
            let usage = self.usage.entry(party).or_default();
            usage.add(before, &reading, window);
            usage.add_idle(before, &reading, &self.idle);
            *before = reading;
        }
    }

    pub(super) fn busiest(&self) -> u32 {
        match self
            .pace
            .iter()
            .filter(|(party, _)| !matches!(party, Party::Gateways { .. }))
            .max_by(|a, b| a.1.total_cmp(b.1))
        {
            Some((&Party::Node(node), _)) => node,
            _ => 0,
        }
    }
}
