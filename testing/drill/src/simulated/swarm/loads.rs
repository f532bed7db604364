//! Random workloads with no fault, from idle to ten times what one shard's workers can do.
//!
//! They judge admission both ways. The checker finds what was accepted and missed. This file finds what was refused
//! although it, and all that is as urgent, would take under half of a worker.

use std::fmt::Write;

use tidegate_sim::Rng;

use super::wide::between;
use crate::report::Report;

/// Seeds from here on are such workloads.
pub const LOADS_FROM: u64 = 2_000_000_000;

const PRIORITIES: [&str; 3] = ["control", "normal", "bulk"];
/// A priority's messages have senders of their own, so that none waits behind a less urgent one.
const SENDERS: [&str; 3] = ["client", "carrier", "crane"];
const RATE_MAX: i64 = 4_000;
/// A flow's window must be this many times the longest turn, and as many milliseconds, to be sure of its place.
const TURNS_IN_WINDOW_MIN: i64 = 10;
const WINDOW_MS_MIN: i64 = 25;
/// A flood is not refused before its first messages have been, so the first second is not judged for refusals.
const HEAD: &str = "warmup = \"1s\"\nduration = \"1500ms\"\n";

#[derive(Debug)]
struct Flow {
    priority: usize,
    rate: i64,
    work_us: i64,
    release_ms: i64,
    window_ms: i64,
    burst: i64,
    bytes: i64,
    zipf: f64,
}

#[derive(Debug)]
pub(super) struct Load {
    flows: Vec<Flow>,
    workers: u32,
    planners: u32,
}

impl Flow {
    fn draw(rng: &mut Rng, thousandths: i64, work_us_max: i64) -> Self {
        let (work_us, priority) = (between(rng, 20, work_us_max), rng.usize(..PRIORITIES.len()));
        let burst = if rng.u32(..5) == 0 { between(rng, 2, 200) } else { 1 };
        Self {
            priority,
            rate: (thousandths * 1000 / work_us).clamp(1, RATE_MAX),
            work_us,
            release_ms: if rng.u32(..3) == 0 { between(rng, 5, 800) } else { 0 },
            window_ms: between(rng, 3, 1_500) + work_us / 1000,
            burst,
            bytes: if rng.u32(..4) == 0 { between(rng, 64, 2_000) } else { 64 },
            zipf: [0.0, 1.0, 3.0][rng.usize(..3)],
        }
    }

    /// Of one worker.
    fn thousandths(&self) -> i64 {
        self.rate * self.work_us / 1000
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
        Self { flows, workers: [1, 1, 2, 4][rng.usize(..4)], planners: 3 * between(rng, 1, 40) as u32 }
    }

    pub(super) fn scenario(&self, seed: u64) -> String {
        let Self { workers, planners, .. } = self;
        let mut text = format!(
            "name = \"load-{seed}\"\nseed = {seed}\n{HEAD}\n[cluster]\nnodes = 3\nplanning_workers = {workers}\n\n\
             [terminal]\nzones = 1\ncarriers = 6\ncranes = 6\nplanners = {planners}\n\n\
             [network]\ndelay = \"250us\"\njitter = \"250us\"\n\n[clocks]\noffset = \"5ms\"\ndrift_ppm = 50\n"
        );
        for (at, flow) in self.flows.iter().enumerate() {
            let &Flow { priority, rate, work_us, release_ms, window_ms, burst, bytes, zipf } = flow;
            let _ = write!(
                text,
                "\n[[traffic]]\nname = \"flow-{at}\"\nkind = \"message\"\nfrom = \"{}\"\nto = \"planner\"\ntarget_node = 0\n\
                 priority = \"{}\"\nrate = {rate}\nwork = \"{work_us}us\"\nrelease = \"{release_ms}ms\"\n\
                 deadline = \"{}ms\"\nbytes = {bytes}\nzipf = {zipf:?}\n",
                SENDERS[priority],
                PRIORITIES[priority],
                release_ms + window_ms,
            );
            if burst > 1 {
                let _ = writeln!(text, "arrival = \"burst\"\nburst = {burst}");
            }
        }
        text
    }

    /// Whether under 1% of a flow may be refused.
    fn has_its_place(&self, flow: &Flow) -> bool {
        let as_urgent = || self.flows.iter().filter(|other| other.priority <= flow.priority);
        let longest_us = self.flows.iter().map(|other| other.work_us).max().unwrap_or(0);
        let has_room = |it: &Flow| it.window_ms >= WINDOW_MS_MIN.max(longest_us * TURNS_IN_WINDOW_MIN / 1000);
        // Send order keeps a message behind one of the same sender that is released later.
        let holds_up = |other: &Flow| other.priority == flow.priority && other.release_ms > flow.release_ms;
        as_urgent().map(Flow::thousandths).sum::<i64>() < 500
            && as_urgent().all(|it| it.burst == 1 && has_room(it) && !holds_up(it))
    }

    pub(super) fn needless_refusals(&self, report: &Report) -> impl Iterator<Item = String> {
        let judged = self.flows.iter().enumerate().filter(|(_, flow)| self.has_its_place(flow));
        judged.filter_map(|(at, _)| {
            let traffic = report.verdict.traffic.get(&format!("flow-{at}"))?;
            let (on_time, valid, reasons) = (traffic.on_time, traffic.valid, &traffic.reasons);
            (valid - on_time > valid.div_ceil(100)).then(|| {
                format!("needless refusals: flow-{at} had {on_time} of {valid} on time; {reasons:?}")
            })
        })
    }
}
