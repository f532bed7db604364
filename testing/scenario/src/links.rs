//! Links that fade, and links that can carry only so much. Real and virtual drills share both.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Draw, Link, Party, Scenario};

/// What a gateway's links have in place of `[network]`, each way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Radio {
    pub delay: Duration,
    pub jitter: Duration,
    /// The share of the time in which everything is lost.
    pub loss: f64,
    /// How long each such spell is. With zero, each packet is drawn alone.
    pub fade: Duration,
}

/// One gateway's radio link over time.
#[derive(Clone, Copy, Debug)]
pub struct Reception {
    radio: Radio,
    seed: u64,
}

impl Scenario {
    /// An empty queue for one of this process's nodes, clients or gateways, if its link has a limit.
    pub fn queue_of(&self, party: Party) -> Option<Queue> {
        self.capacity.queue().filter(|_| self.radio.is_none() || !matches!(party, Party::Gateways { .. }))
    }

    /// The link of the gateway of this carrier or crane, if that is a radio.
    pub fn reception(&self, machine: u32) -> Option<Reception> {
        Some(Reception { radio: self.radio?, seed: self.rng(Draw::Fades, machine.into()).u64(..) })
    }
}

impl Reception {
    /// Both directions fade together. `now_ns` is a reading of any steady clock.
    pub fn at(&self, now_ns: i64) -> Link {
        let Radio { delay, jitter, mut loss, fade } = self.radio;
        // Each gateway's spells begin at moments of their own.
        let shifted = (now_ns as u64).wrapping_add(self.seed >> 32);
        if let Some(spell) = shifted.checked_div(fade.as_nanos() as u64) {
            loss = f64::from(fastrand::Rng::with_seed(self.seed ^ spell).fork().f64() < loss);
        }
        Link { delay, jitter, loss, duplicate: 0.0 }
    }
}

/// What one node or client can send. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Capacity {
    pub packets_per_s: Option<f64>,
    pub mbit_per_s: Option<f64>,
}

impl Capacity {
    fn queue(self) -> Option<Queue> {
        (self != Self::default()).then_some(Queue { capacity: self, empty_at_ns: i64::MIN })
    }
}

/// The one first-in-first-out queue through which a process sends.
#[derive(Clone, Debug)]
pub struct Queue {
    capacity: Capacity,
    empty_at_ns: i64,
}

impl Queue {
    const LONGEST_WAIT_NS: i64 = 100_000_000;
    /// Of IPv4 and UDP.
    const HEADER_BYTES: usize = 28;

    /// Offers a datagram. Gives the nanoseconds until it has left, or `None` if the queue is full.
    pub fn offer(&mut self, now_ns: i64, bytes: usize) -> Option<i64> {
        let starts = self.empty_at_ns.max(now_ns);
        if starts - now_ns > Self::LONGEST_WAIT_NS {
            return None;
        }
        let bits = 8.0 * (bytes + Self::HEADER_BYTES) as f64;
        let by_packets = self.capacity.packets_per_s.map_or(0.0, |rate| 1e9 / rate);
        let by_bits = self.capacity.mbit_per_s.map_or(0.0, |rate| 1e3 * bits / rate);
        self.empty_at_ns = starts + by_packets.max(by_bits) as i64;
        Some(self.empty_at_ns - now_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: i64 = 1_000_000;

    #[test]
    fn a_queue_keeps_to_the_tighter_limit_and_holds_a_tenth_of_a_second() {
        let queue = || Capacity { packets_per_s: Some(1000.0), mbit_per_s: Some(4.0) }.queue().unwrap();
        let burst = |bytes| {
            let mut queue = queue();
            (0..500).filter_map(|_| queue.offer(0, bytes)).collect::<Vec<_>>()
        };
        assert_eq!(burst(72), (1..=101).map(|count| count * MS).collect::<Vec<_>>());
        assert_eq!(burst(972), (1..=51).map(|count| 2 * count * MS).collect::<Vec<_>>());
        let mut idle = queue();
        assert_eq!([idle.offer(0, 72), idle.offer(9 * MS, 72)], [Some(MS); 2]);
    }

    #[test]
    fn each_radio_fades_in_spells_of_its_own_for_the_stated_share_of_the_time() {
        let radio = Radio { loss: 0.1, fade: Duration::from_millis(2), ..Radio::default() };
        let faded = |seed| -> Vec<bool> {
            (0..200_000).map(|tenth| Reception { radio, seed }.at(tenth * MS / 10).loss == 1.0).collect()
        };
        let (one, other) = (faded(0x1234_5678_9abc_def0), faded(0x0fed_cba9_8765_4321));
        assert!((18_000..22_000).contains(&one.iter().filter(|&&it| it).count()));
        assert!((1_500..2_500).contains(&one.iter().zip(&other).filter(|(a, b)| **a && **b).count()));
        let spells: Vec<_> = one.chunk_by(|a, b| a == b).collect();
        assert!(spells[1..spells.len() - 1].iter().all(|spell| spell.len() % 20 == 0));
    }
}
