//! What an applying seed adds: two changes of the layout, of which the storm meets the second at any of its steps.

use tidegate_proto::Span;
use tidegate_scenario::Effect;
use tidegate_sim::Rng;

use super::short::SHORT_FROM;
use crate::simulated::stage::Stage;

/// Seeds from here to the short ones apply changes.
pub const APPLYING_FROM: u64 = 400_000_000;

pub(super) fn applies(seed: u64) -> bool {
    (APPLYING_FROM..SHORT_FROM).contains(&seed)
}

/// The first change needs a longer warm-up. The fault that is listed only makes the terminal ready for such changes.
pub(super) fn adapt(scenario: &str) -> String {
    scenario.replacen("warmup = \"100ms\"", "warmup = \"6s\"", 1)
        + "\n[[fault]]\nat = \"0s\"\ndo = \"apply\"\nnodes = [0]\n"
}

/// Runs until the second change has begun, which is before the storm's `start`.
pub(super) fn begin(stage: &mut Stage, rng: &mut Rng, start: Span, log: &mut Vec<String>) {
    for (number, lead_ms) in [(1, 5_900), (0, rng.i64(0..4_000))] {
        stage.world.run_to(start - Span::millis(lead_ms));
        let count = rng.usize(1..=3);
        let nodes = rng.choose_multiple(0..stage.scenario().cluster.nodes, count);
        log.push(format!("-{lead_ms} ms: Apply {nodes:?}"));
        // The storm numbers its strikes from zero.
        stage.begin(usize::MAX - number, Effect::Apply, nodes);
    }
}
