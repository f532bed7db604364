//! What a world is made from.

use std::sync::Arc;

use tidegate_proto::{Cluster, Program, Span, rules::Rules};

use crate::{Conditions, Processors, TrueClock};

pub struct Setup {
    pub seed: u64,
    pub cluster: Arc<Cluster>,
    pub rules: Arc<Rules>,
    pub program: Arc<dyn Program>,
    /// Of every link, each way.
    pub network: Conditions,
    pub hardware: Hardware,
    /// The shards that each node saw [appended](tidegate_proto::Node::note_appended).
    pub appended: Vec<(tidegate_proto::NodeId, tidegate_proto::ShardId)>,
    /// Whether the world checks that replicas agree, which takes time.
    pub compares_replicas: bool,
    /// Whether the components' invariants are checked after every step.
    pub checks_invariants: bool,
    /// Lets shards rest sooner than real ones do. `SIM_RESTS_AFTER_MS` sets it for every world.
    pub rests_after: Option<Span>,
    /// Whether nodes [audit their steps](tidegate_proto::Node::audit_steps). `SIM_AUDITS_STEPS` turns that on everywhere.
    ///
    /// It finds a replica that a step left out although it had urgent work. It is off since it runs those very replicas,
    /// so that timers fire sooner than on a real node, and the searches would no longer test the steps that users get.
    /// Turn it on after a change to what stirs a replica, or to its `next_wake`. See `journal/needed-wake-ups.md`.
    pub audits_steps: bool,
    /// The world sets it. Give a clone to whatever needs true time, such as handlers that keep a record.
    pub true_clock: TrueClock,
    /// Give a clone to handlers that are to crash.
    pub crash_switch: crate::CrashSwitch,
}

impl Setup {
    /// A healthy local network, fast disks and no rules.
    pub fn new(seed: u64, cluster: Arc<Cluster>, program: Arc<dyn Program>) -> Self {
        Self {
            seed,
            cluster,
            rules: Arc::default(),
            program,
            network: Conditions {
                delay: Span::micros(250),
                jitter: Span::micros(250),
                ..Conditions::PERFECT
            },
            hardware: Hardware::default(),
            appended: Vec::new(),
            compares_replicas: true,
            checks_invariants: true,
            rests_after: std::env::var("SIM_RESTS_AFTER_MS")
                .ok()
                .map(|millis| Span::millis(millis.parse().expect("SIM_RESTS_AFTER_MS is a number"))),
            audits_steps: std::env::var_os("SIM_AUDITS_STEPS").is_some(),
            true_clock: TrueClock::default(),
            crash_switch: Default::default(),
        }
    }
}

/// The machines. Each latency is drawn between the given value and twice that.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// Each clock's offset is drawn within plus or minus this.
    pub clock_offset: Span,
    /// Each clock's drift is drawn within plus or minus this.
    pub drift_ppm: u32,
    pub sync_latency: Span,
    /// For a sleeping thread to run.
    pub wake_latency: Span,
    /// With `None`, every thread has a core and the runtime's own work takes no time.
    pub processors: Option<Processors>,
}

impl Default for Hardware {
    fn default() -> Self {
        Self {
            clock_offset: Span::millis(5),
            drift_ppm: 50,
            sync_latency: Span::micros(250),
            wake_latency: Span::micros(20),
            processors: None,
        }
    }
}
