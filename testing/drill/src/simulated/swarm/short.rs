//! What a short seed adds: links or processors that can do far less than is asked during the storm, and have room again after it.

use std::time::Duration;

use tidegate_proto::Span;
use tidegate_scenario::{Capacity, Effect};
use tidegate_sim::{Processors, Rng, Spells};

use super::{
    draw::STORM,
    wide::{WIDE_FROM, between},
};
use crate::simulated::stage::Stage;

/// Seeds from here to the wide ones are short.
pub const SHORT_FROM: u64 = 500_000_000;
/// The first are short of links, and those from here on of processors.
pub const STARVED_FROM: u64 = 750_000_000;

/// Everything must be on time this long after the queues have emptied.
const RECOVERY: Duration = Duration::from_secs(2);
/// Before and after the storm, no thread has to wait.
const AMPLE_CORES: u32 = 64;

#[derive(Clone, Copy, Debug)]
pub(super) enum Shortage {
    Links(Capacity),
    Processors(Processors),
}

fn narrow_links(rng: &mut Rng) -> Capacity {
    let (nodes_per_link, is_by_packets) = ([None, None, Some(2), Some(3)][rng.usize(..4)], rng.bool());
    let nodes = f64::from(nodes_per_link.unwrap_or(1));
    Capacity {
        packets_per_s: is_by_packets.then(|| between(rng, 300, 5_000) as f64 * nodes),
        mbit_per_s: (!is_by_packets).then(|| between(rng, 1, 50) as f64 * nodes),
        queue: Some(Duration::from_millis(between(rng, 10, 2_000) as u64)),
        nodes_per_link,
    }
}

fn few_processors(rng: &mut Rng) -> Processors {
    let every = Span::millis(between(rng, 100, 2_000));
    let spells =
        Spells { every, lasts: every * rng.i64(1..=8) / 8, late_by: Span::millis(between(rng, 1, 60)) };
    Processors {
        cores: between(rng, 1, 4) as u32,
        shared: true,
        busy_loops: if rng.bool() { between(rng, 1, 30) as u32 } else { 0 },
        slowdown: between(rng, 2, 30) as f64,
        spells: (rng.u32(..3) == 0).then_some(spells),
        steal: None,
        real_time: rng.bool(),
    }
}

impl Shortage {
    pub(super) fn draw(seed: u64) -> Option<Self> {
        let rng = &mut Rng::with_seed(!seed).fork();
        match seed {
            SHORT_FROM..STARVED_FROM => Some(Self::Links(narrow_links(rng))),
            STARVED_FROM..WIDE_FROM => Some(Self::Processors(few_processors(rng))),
            _ => None,
        }
    }

    /// Before and after the storm.
    pub(super) fn ample_processors(self) -> Option<Processors> {
        let Self::Processors(Processors { real_time, .. }) = self else { return None };
        Some(Processors { real_time, ..Processors::shared(AMPLE_CORES) })
    }

    /// How long after the storm a packet or a thread can still be held up.
    fn lingers(self) -> Duration {
        match self {
            Self::Links(capacity) => capacity.queue.unwrap_or_default(),
            Self::Processors(few) => few.spells.map_or(Duration::ZERO, |it| (it.late_by * 2).to_duration()),
        }
    }

    /// From the end of the storm to the calm.
    pub(super) fn rest(self) -> Duration {
        self.lingers() + RECOVERY
    }

    /// Called as the storm begins. The checker excuses lateness meanwhile, and nothing else.
    pub(super) fn begin(self, stage: &mut Stage) {
        let effect = match self {
            Self::Links(capacity) => {
                stage.limit_links(capacity);
                // A full queue can lose any packet.
                Effect::SlowLink { delay: Duration::ZERO, jitter: self.lingers(), loss: 1.0, one_way: false }
            }
            Self::Processors(few) => {
                stage.world.set_processors(few);
                Effect::Pause
            }
        };
        stage.note(effect, (0..stage.scenario().cluster.nodes).collect(), (STORM + self.lingers()).into());
    }

    pub(super) fn end(self, stage: &mut Stage) {
        match self.ample_processors() {
            Some(ample) => stage.world.set_processors(ample),
            None => stage.limit_links(Capacity::default()),
        }
    }
}
