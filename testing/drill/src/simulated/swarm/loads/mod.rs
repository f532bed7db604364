//! Random workloads with no fault, from idle to ten times what one shard's workers can do.
//!
//! They judge admission both ways. The checker finds what was accepted and missed, and [`judge`] what was refused or
//! left without a promise although there was room for it.

mod judge;

use std::fmt::Write;

use tidegate_sim::Rng;

use super::wide::between;

/// Seeds from here on are such workloads.
pub const LOADS_FROM: u64 = 2_000_000_000;
/// The first have small single messages only. From here on there are also groups, timers, stops and large payloads.
pub const MIXED_FROM: u64 = LOADS_FROM + 100_000;

const PRIORITIES: [&str; 3] = ["control", "normal", "bulk"];
/// A priority's messages have senders of their own, so that none waits behind a less urgent one.
const SENDERS: [&str; 3] = ["client", "carrier", "crane"];
const RATE_MAX: i64 = 4_000;
/// These keep a seed cheap.
const BYTES_PER_S_MAX: i64 = 6 << 20;
const GROUPS_PER_S_MAX: i64 = 500;
/// An actor hears nothing during its own turn, so one that outlasted the bound on reports would make its own late.
const TIMER_US_MAX: i64 = 40_000;
/// A flood is not refused before its first messages have been, so the first second is not judged for refusals.
const HEAD: &str = "warmup = \"1s\"\nduration = \"1500ms\"\n";

#[derive(Debug)]
struct Flow {
    priority: usize,
    from: &'static str,
    rate: i64,
    work_us: i64,
    /// Of the timer's turn that sends it, which only counts if the sender is an actor.
    timer_us: i64,
    release_ms: i64,
    window_ms: i64,
    burst: i64,
    bytes: i64,
    zipf: f64,
    /// Its kind of group, and how many members that has.
    group: Option<(&'static str, i64)>,
    /// It begins at full rate, half a second after the warm-up.
    is_sudden: bool,
}

#[derive(Debug)]
pub(super) struct Load {
    flows: Vec<Flow>,
    /// The kind of actor that they go to, and how many there are on three nodes.
    to: &'static str,
    targets: u32,
    workers: u32,
    has_stops: bool,
}

impl Flow {
    fn draw(rng: &mut Rng, thousandths: i64, work_us_max: i64) -> Self {
        let (work_us, priority) = (between(rng, 20, work_us_max), rng.usize(..PRIORITIES.len()));
        let burst = if rng.u32(..5) == 0 { between(rng, 2, 200) } else { 1 };
        Self {
            priority,
            from: SENDERS[priority],
            rate: (thousandths * 1000 / work_us).clamp(1, RATE_MAX),
            work_us,
            timer_us: 0,
            release_ms: if rng.u32(..3) == 0 { between(rng, 5, 800) } else { 0 },
            window_ms: between(rng, 3, 1_500) + work_us / 1000,
            burst,
            bytes: if rng.u32(..4) == 0 { between(rng, 64, 2_000) } else { 64 },
            zipf: [0.0, 1.0, 3.0][rng.usize(..3)],
            group: None,
            is_sudden: false,
        }
    }

    fn vary(&mut self, rng: &mut Rng, to: &'static str, targets: u32) {
        match rng.u32(..10) {
            0 | 1 => (self.from, self.timer_us) = (to, between(rng, 1, (self.work_us * 2).min(TIMER_US_MAX))),
            2 | 3 => {
                let members = between(rng, 2, 8).min(targets.into());
                self.group = Some((["group", "sequence"][rng.usize(..2)], members));
                self.rate = (self.rate * 3 / members).clamp(1, GROUPS_PER_S_MAX);
                self.burst = self.burst.min(20);
            }
            4 => self.bytes = between(rng, 2_000, 40_000),
            5 => self.bytes = between(rng, 40_000, 2 << 20),
            _ => {}
        }
        self.rate = self.rate.min(BYTES_PER_S_MAX / self.bytes);
        self.burst = self.burst.min(BYTES_PER_S_MAX / self.bytes);
        self.is_sudden = rng.u32(..8) == 0;
    }
}

impl Load {
    pub(super) fn draw(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(seed).fork();
        let (count, work_us_max) = (rng.i64(1..=5), [200, 1_900, 1_900, 60_000][rng.usize(..4)]);
        let most = [500, 500, 2_000, 10_000][rng.usize(..4)];
        let mut flow = |_| {
            let thousandths = between(rng, 10, most / count);
            Flow::draw(rng, thousandths, work_us_max)
        };
        let flows = (0..count).map(&mut flow).collect();
        let (workers, targets) = ([1, 1, 2, 4][rng.usize(..4)], 3 * between(rng, 1, 40) as u32);
        let mut load = Self { flows, to: "planner", targets, workers, has_stops: false };
        if seed >= MIXED_FROM {
            if rng.u32(..3) == 0 {
                (load.to, load.workers) = ("carrier", 1);
            }
            load.flows.iter_mut().for_each(|flow| flow.vary(rng, load.to, targets));
            load.has_stops = rng.bool();
        }
        load
    }

    pub(super) fn scenario(&self, seed: u64) -> String {
        let &Self { to, workers, targets, .. } = self;
        let (carriers, planners) = if to == "planner" { (6, targets) } else { (targets, 0) };
        let mut text = format!(
            "name = \"load-{seed}\"\nseed = {seed}\n{HEAD}\n[cluster]\nnodes = 3\nplanning_workers = {workers}\n\n\
             [terminal]\nzones = 1\ncarriers = {carriers}\ncranes = 6\nplanners = {planners}\n\n\
             [network]\ndelay = \"250us\"\njitter = \"250us\"\n\n[clocks]\noffset = \"5ms\"\ndrift_ppm = 50\n"
        );
        for (at, flow) in self.flows.iter().enumerate() {
            let &Flow {
                priority,
                from,
                rate,
                work_us,
                timer_us,
                release_ms,
                window_ms,
                burst,
                bytes,
                zipf,
                ..
            } = flow;
            let _ = write!(
                text,
                "\n[[traffic]]\nname = \"flow-{at}\"\nfrom = \"{from}\"\nto = \"{to}\"\npriority = \"{}\"\nrate = {rate}\n\
                 work = \"{work_us}us\"\nrelease = \"{release_ms}ms\"\ndeadline = \"{}ms\"\nbytes = {bytes}\nzipf = {zipf:?}\n",
                PRIORITIES[priority],
                release_ms + window_ms,
            );
            let _ = match flow.group {
                Some((kind, members)) => writeln!(text, "kind = \"{kind}\"\nmembers = {members}"),
                None => writeln!(text, "kind = \"message\"\ntarget_node = 0"),
            };
            if burst > 1 {
                let _ = writeln!(text, "arrival = \"burst\"\nburst = {burst}");
            }
            if timer_us > 0 {
                let _ = writeln!(text, "timer_work = \"{timer_us}us\"");
            }
            if flow.is_sudden {
                text += "start = \"500ms\"\n";
            }
        }
        if self.has_stops {
            text += "\n[[traffic]]\nname = \"stop\"\nkind = \"stop\"\nfrom = \"client\"\npriority = \"safety\"\nrate = 10\n\
                     deadline = \"20ms\"\n";
        }
        text
    }
}
