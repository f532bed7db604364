//! What is certain about the time between two stamps. Doubt always counts for the runtime.

use crate::clock::Stamp;
use std::collections::HashMap;

/// The drift of the hosts' oscillators, in parts per million.
const DRIFT_PPM: i64 = 100;

#[derive(Default)]
pub(super) struct Clocks {
    /// For a pair of clocks, readings of the first that came before readings of the second.
    beacons: HashMap<(u32, u32), Vec<(i64, i64)>>,
}

impl Clocks {
    pub(super) fn add(&mut self, sent: Stamp, heard: Stamp) {
        self.beacons.entry((sent.clock, heard.clock)).or_default().push((sent.ns, heard.ns));
    }

    /// The least time that can have passed from one stamp to another.
    pub(super) fn least(&self, from: Stamp, to: Stamp) -> Option<i64> {
        if from.clock == to.clock {
            return Some(to.ns - from.ns);
        }
        let through = |&(sent, heard): &(i64, i64)| {
            let (first, second) = (sent - from.ns, to.ns - heard);
            first + second - (first.abs() + second.abs()) * DRIFT_PPM / 1_000_000 - 1
        };
        self.beacons.get(&(from.clock, to.clock))?.iter().map(through).max()
    }

    /// Whether `earlier` certainly came before `later`.
    pub(super) fn before(&self, earlier: Stamp, later: Stamp) -> bool {
        self.least(earlier, later).is_some_and(|least| least > 0)
    }

    /// The median width of the bounds between two clocks, at the times when beacons arrived.
    pub(super) fn doubt(&self) -> Option<i64> {
        let width = |from: Stamp, to: Stamp| Some(-self.least(from, to)? - self.least(to, from)?);
        let mut widths = Vec::new();
        for (&(a, b), beacons) in &self.beacons {
            let stamps = beacons
                .iter()
                .map(|&(sent, heard)| (Stamp { clock: a, ns: sent }, Stamp { clock: b, ns: heard }));
            widths.extend(stamps.filter_map(|(sent, heard)| width(sent, heard)));
        }
        widths.sort_unstable();
        widths.get(widths.len() / 2).copied()
    }
}
