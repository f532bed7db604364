//! What a wide seed adds: any allowed settings, far deadlines, clients that come and go, and a long quiet spell.
//! At its end every client leaves, and all that the nodes hold must return to where it was.

use std::{fmt::Write, time::Duration};

use tidegate_proto::{
    ActorId, Address, Footprint, Kind, Letter, Peer, Priority, Settings, ShardId, Span, Terms, Together,
};
use tidegate_sim::{Rng, up_to};

use super::draw::STORM;
use crate::simulated::stage::Stage;

/// Seeds from here on are wide. Lower ones stay as they were, since tests name some that once failed.
pub const WIDE_FROM: u64 = 1_000_000_000;

/// The longest deadline of a visitor's messages.
const VISIT_DEADLINE_MAX: Span = Span::secs(30);
/// For sessions to end, and for sweeps to find what nobody will ask about.
const FORGOTTEN_AFTER: Span = Span::secs(130);
const COMMAND_LIFE: Duration = Duration::from_secs(10);
/// No handler has it, so its messages leave nothing but their outcomes.
const UNHANDLED: Kind = Kind(1);

#[derive(Debug)]
pub(super) struct Wide {
    pub settings: Settings,
    /// Between the storm and the calm.
    quiet: Duration,
    visitors: u32,
    has_far: bool,
    rng: Rng,
}

/// From `least` to `most`, evenly on a logarithmic scale, and often one of them.
pub(super) fn between(rng: &mut Rng, least: i64, most: i64) -> i64 {
    match rng.u32(..6) {
        0 => least,
        1 => most,
        _ => (least as f64 * (most as f64 / least as f64).powf(rng.f64())) as i64,
    }
}

impl Wide {
    pub(super) fn draw(seed: u64) -> Option<Self> {
        let mut rng = Rng::with_seed(!seed).fork();
        // Most stay as they are, since one odd setting can hide what another does.
        let mut setting =
            |usual: i64, least, most| if rng.u32(..3) == 0 { between(&mut rng, least, most) } else { usual };
        let (usual, ms) = (Settings::default(), Span::millis(1).0);
        // The checker holds reports to the usual bound.
        let report_bound = Span(setting(usual.report_bound.0, 20 * ms, usual.report_bound.0));
        let settings = Settings {
            report_bound,
            settle_within: Span(setting(usual.settle_within.0, report_bound.0 + 1_000 * ms, 3_600_000 * ms)),
            tick: Span(setting(usual.tick.0, ms / 10, 100 * ms)),
            takeover_delay: Span(setting(usual.takeover_delay.0, ms / 10, 10_000 * ms)),
            // The scenario's own clocks need the usual budget.
            drift_ppm: setting(usual.drift_ppm.into(), usual.drift_ppm.into(), 10_000) as u32,
            shard_memory: (setting(256, 16, 4096) as usize) << 20,
            ..usual
        };
        let can_wait = settings.tick >= usual.tick / 5;
        let quiet = if can_wait && rng.u32(..4) == 0 { between(&mut rng, 5_000, 200_000) } else { 0 };
        let visitors = [0, 5, 40][rng.usize(..3)];
        (seed >= WIDE_FROM).then(|| Self {
            settings,
            quiet: Duration::from_millis(quiet as u64),
            visitors,
            has_far: rng.bool(),
            rng,
        })
    }

    /// The checker allows a report the usual budget for drift, which a larger one passes over a far deadline.
    pub(super) fn fit(&mut self, scenario: &str) {
        if scenario.contains("name = \"far-") || scenario.contains("name = \"distant") {
            self.settings.drift_ppm = Settings::default().drift_ppm;
        }
    }

    /// A new gateway waits until its predecessor's commands have expired, and those of far stops live for long.
    pub(super) fn quiet(&self, has_gateways: bool) -> Duration {
        self.quiet.max(if has_gateways && self.has_far { COMMAND_LIFE } else { Duration::ZERO })
    }

    pub(super) fn adjust(&self, settings: &mut Settings) {
        let Settings { planning_workers, replace_after, .. } = *settings;
        *settings = Settings { planning_workers, replace_after, ..self.settings };
    }

    /// Longer ticks and doubts cost time, so the calm's deadlines may be too short for them.
    pub(super) fn keeps_pace(&self) -> bool {
        let usual = Settings::default();
        self.settings.tick <= usual.tick && self.settings.drift_ppm <= usual.drift_ppm
    }

    /// Further tables for the scenario. Cranes send nothing else, so nothing in the calm waits behind what they hold.
    pub(super) fn traffic(&mut self) -> String {
        let (rng, mut text) = (&mut self.rng, String::new());
        let held = format!("kind = \"message\"\nrelease = \"{}ms\"", between(rng, 1_500, 10_000));
        let tables = [
            ("far-held", 5, "crane", "planner", "normal", held.as_str()),
            (
                "far-flow",
                400,
                "carrier",
                "planner",
                "normal",
                "kind = \"message\"\nbytes = [64, 2000]\nzipf = 1.0",
            ),
            ("far-order", 200, "client", "equipment", "control", "kind = \"message\""),
            ("far-stop", 30, "client", "equipment", "safety", "kind = \"stop\""),
            ("far-alarm", 30, "carrier", "carrier", "safety", "kind = \"message\"\nzipf = 1.0"),
        ];
        let has_far = self.has_far;
        for (name, rate, from, to, priority, rest) in tables.into_iter().filter(|_| has_far) {
            if rng.u32(..3) > 0 {
                let _ = write!(
                    text,
                    "\n[[traffic]]\nname = \"{name}\"\nrate = {rate}\nstop = \"{}ms\"\nfrom = \"{from}\"\nto = \"{to}\"\n\
                     priority = \"{priority}\"\ndeadline = \"{}ms\"\n{rest}\n",
                    STORM.as_millis(),
                    rng.u32(10_500..14_000),
                );
            }
        }
        text
    }

    /// Starts clients that each send a burst during the storm and are killed soon after.
    pub(super) fn invite(&mut self, stage: &mut Stage) {
        let (rng, start) = (&mut self.rng, stage.world.now());
        for _ in 0..self.visitors {
            let (client, at) = (stage.add_visitor(), start + up_to(rng, STORM.into()));
            let shards = stage.world.cluster().shards.len() as u32;
            let to = |_| Address::Actor(ActorId { shard: ShardId(rng.u32(..shards)), slot: 0 });
            let letters: Vec<_> =
                (0..40).map(to).map(|to| Letter { to, kind: UNHANDLED, payload: [0][..].into() }).collect();
            let terms = Terms {
                priority: Priority::ALL[rng.usize(1..4)],
                deadline: Span(between(rng, Span::millis(50).0, VISIT_DEADLINE_MAX.0)),
                release: Span::ZERO,
                backdate: Span::ZERO,
                report_success: false,
                decided_before: Span::ZERO,
                unbatched: false,
            };
            stage.world.at(at, move |world| _ = world.send(client, letters, Together::Independent, terms));
            stage.world.at(at + up_to(rng, Span::millis(300)), move |world| world.kill(Peer::Client(client)));
        }
    }

    /// What has not come back, once all clients have gone. Nothing if the wait would take too long to simulate.
    pub(super) fn leak(&self, stage: &mut Stage, before: &Footprint) -> Option<String> {
        let wait = FORGOTTEN_AFTER + self.settings.settle_within * 9 / 8;
        if wait.0 / self.settings.tick.0 > 50_000 {
            return None;
        }
        stage.kill_clients();
        let world = &mut stage.world;
        let limit = world.now() + wait;
        loop {
            world.run_for(Span::secs(10));
            let grown = world.footprint().growth_since(before);
            if grown.is_empty() || world.now() >= limit {
                return (!grown.is_empty()).then(|| format!("memory has not returned: {grown:?}"));
            }
        }
    }
}
