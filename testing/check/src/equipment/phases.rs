//! Times how each phase of a stop spreads over its machines, and finds which machines end it.

use std::collections::BTreeMap;

use crate::{
    Nanos, Phase, PhaseFigures,
    tally::{micros, percentiles},
};

/// How long after a stop was due one machine reached each phase. `None` if it never did.
pub(super) struct Progress {
    pub(super) home: u32,
    pub(super) took: [Option<Nanos>; Phase::ALL.len()],
}

/// One phase of one stop. Times are in microseconds, as [`micros`] gives them.
struct Spread {
    half: u32,
    most: u32,
    all: u32,
    last_home: u32,
}

#[derive(Default)]
pub(super) struct Phases([Vec<Spread>; Phase::ALL.len()]);

impl Phases {
    pub(super) fn add_stop(&mut self, machines: &[Progress]) {
        for (phase, spreads) in self.0.iter_mut().enumerate() {
            let mut times: Vec<_> = machines.iter().map(|it| (micros(it.took[phase]), it.home)).collect();
            times.sort_unstable();
            let Some(&(all, last_home)) = times.last() else { return };
            let [half, most] = [50, 90].map(|percent| times[(times.len() * percent).div_ceil(100) - 1].0);
            spreads.push(Spread { half, most, all, last_home });
        }
    }

    pub(super) fn figures(self) -> BTreeMap<Phase, PhaseFigures> {
        Phase::ALL.into_iter().zip(self.0.map(figures_of)).collect()
    }
}

fn figures_of(mut spreads: Vec<Spread>) -> PhaseFigures {
    spreads.sort_unstable_by_key(|it| std::cmp::Reverse((it.all, it.last_home)));
    let mut last_in_slowest = BTreeMap::new();
    for slow in &spreads[..spreads.len().div_ceil(100)] {
        *last_in_slowest.entry(slow.last_home).or_default() += 1;
    }
    let over_stops =
        |time: &dyn Fn(&Spread) -> u32| percentiles(&mut Vec::from_iter(spreads.iter().map(time)));
    let never = micros(None);
    PhaseFigures {
        half: over_stops(&|it| it.half),
        most: over_stops(&|it| it.most),
        all: over_stops(&|it| it.all),
        tail: over_stops(&|it| if it.all == never { never } else { it.all - it.most }),
        last_in_slowest,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MILLISECOND;

    /// Machine `n` of twenty reaches every phase after `n + 1` ms, but for a straggler.
    fn stop(straggler: Option<(u32, Option<Nanos>)>) -> Vec<Progress> {
        let took = |home| match straggler {
            Some((slow, took)) if slow == home => took,
            _ => Some(Nanos::from(home + 1) * MILLISECOND),
        };
        (0..20).map(|home| Progress { home, took: [took(home); 3] }).collect()
    }

    #[test]
    fn the_slowest_stops_name_the_nodes_that_ended_them() {
        let mut phases = Phases::default();
        (0..197).for_each(|_| phases.add_stop(&stop(None)));
        phases.add_stop(&stop(Some((19, Some(30 * MILLISECOND)))));
        phases.add_stop(&stop(Some((4, Some(50 * MILLISECOND)))));
        phases.add_stop(&stop(Some((7, None))));
        phases.add_stop(&[]);
        let brake = &phases.figures()[&Phase::Brake];
        let typical = [brake.half, brake.most, brake.all, brake.tail].map(|it| it.p50_ms);
        assert_eq!(typical, [10.0, 18.0, 20.0, 2.0].map(Some));
        assert_eq!((brake.all.p99_ms, brake.tail.p99_ms, brake.all.max_ms), (Some(30.0), Some(12.0), None));
        assert_eq!(brake.last_in_slowest, BTreeMap::from([(4, 1), (7, 1)]));
    }
}
