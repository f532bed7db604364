//! The small scenario that a seed stands for: a storm of faults, a rest, and then a calm.

use std::{fmt::Write, time::Duration};

use tidegate_sim::Rng;

/// Traffic whose name starts with this runs in the calm, and must all be on time.
pub(super) const CALM: &str = "calm-";

pub(super) const STORM: Duration = Duration::from_millis(2_000);
const CALM_LASTS_MS: u128 = 400;
const PULSES_PER_S: u32 = 5;
/// Enough for other turns to go ahead of the group.
const WIDE_MEMBERS: u32 = 16;

/// How a terminal with gateways uses them.
#[derive(Clone, Copy)]
pub(super) struct Equipment {
    trips: bool,
    /// Short waits cross their own stop's turn, and long ones the next stop.
    resume_after_us: Option<u32>,
    radio_delay_us: Option<u32>,
}

impl Equipment {
    pub(super) fn draw(rng: &mut Rng) -> Self {
        Self {
            trips: rng.u32(..4) > 0,
            resume_after_us: [None, Some(rng.u32(..4_000)), Some(rng.u32(..60_000))][rng.usize(..3)],
            radio_delay_us: (rng.u32(..4) == 0).then(|| rng.u32(..2_000)),
        }
    }

    /// More keys of `[terminal]`, and the tables that follow it.
    fn tables(self) -> String {
        let radio = self
            .radio_delay_us
            .map(|us| format!("\n[radio]\ndelay = \"{us}us\"\njitter = \"{}us\"\n", 2 * us));
        format!("gateways = true\ntrips = {}\n{}", self.trips, radio.unwrap_or_default())
    }
}

/// What follows `name`, `rate` and the phase in a traffic table.
fn kinds(rng: &mut Rng, in_storm: bool) -> Vec<(&'static str, u32, String)> {
    let mut sender = |actor: &str| if rng.bool() { "client".to_owned() } else { actor.to_owned() };
    let [stopper, lifter, grouper, sequencer, holder] =
        ["client", "planner", "planner", "carrier", "planner"].map(&mut sender);
    let table = |kind: &str, from: &str, to: &str, priority: &str, deadline_ms: u32, rest: &str| {
        format!(
            "kind = \"{kind}\"\nfrom = \"{from}\"\nto = \"{to}\"\npriority = \"{priority}\"\n\
             deadline = \"{deadline_ms}ms\"\n{}",
            rest.replace("; ", "\n")
        )
    };
    // In the storm, deadlines and handlers are such that turns come close to the edges of their windows.
    let mut tight = |calm: u32, least: u32| if in_storm && rng.bool() { rng.u32(least..=calm) } else { calm };
    let (near, lift, group, sequence, held) =
        (tight(50, 8), tight(100, 30), tight(150, 50), tight(200, 50), tight(150, 62));
    let work = if in_storm { [2, 50, 500][rng.usize(..3)] } else { 5 };
    let work = format!("work = \"{work}us\"");
    // Send order makes a valid lift wait behind an invalid one, so the calm has none of those.
    let lifts = match in_storm {
        true => "gap = [\"-10ms\", \"180ms\"]; unconfirmed = 0.05",
        false => "gap = [\"-10ms\", \"100ms\"]",
    };
    // For the same reason, a sender's group can leave no room for its next short message or lift.
    let sequencer = if in_storm { sequencer } else { holder.clone() };
    let grouper = if in_storm || lifter == "client" { grouper } else { "client".into() };
    let mut kinds = vec![
        ("stop", 100, table("stop", &stopper, "equipment", "safety", 20, "work = \"2us\"; local = 0.5")),
        (
            "near",
            150,
            table(
                "message",
                "carrier",
                "carrier",
                "control",
                near,
                &format!("{work}; local = 0.7; zipf = 1.0"),
            ),
        ),
        ("route", 100, table("message", "planner", "equipment", "normal", 200, "bytes = [64, 256]")),
        (
            "order",
            100,
            table("message", "client", "equipment", "control", near, &format!("{work}; zipf = 1.0")),
        ),
        ("held", 50, table("message", &holder, "planner", "normal", held, "release = \"60ms\"")),
        (
            "plan",
            150,
            table("message", "planner", "planner", "bulk", 400, &format!("{work}; bytes = [64, 4096]")),
        ),
        ("lift", 30, table("lift", &lifter, "crane", "control", lift, &format!("{work}; {lifts}"))),
        (
            "group",
            15,
            table(
                "group",
                &grouper,
                "equipment",
                "control",
                group,
                &format!("{work}; members = 4; release = \"40ms\""),
            ),
        ),
        (
            "sequence",
            10,
            table(
                "sequence",
                &sequencer,
                "carrier",
                "control",
                sequence,
                &format!("{work}; members = 3; release = \"40ms\""),
            ),
        ),
    ];
    if in_storm {
        // Each run leaves some kinds out, so that others are not always crowded by them.
        kinds.retain(|_| rng.u32(..5) > 0);
        // Enough bytes through one shard that logs are compacted, and that laggards need snapshots.
        let heavy = "bytes = [8000, 30000]; release = \"10ms\"; target_node = 1";
        let rare = [
            ("heavy", 400, table("message", "client", "equipment", "normal", 300, heavy)),
            ("heavy-plan", 400, table("message", "planner", "planner", "bulk", 300, heavy)),
            ("distant", 30, table("message", "client", "equipment", "bulk", 11_000, "release = \"700ms\"")),
            (
                "large-group",
                5,
                table("group", "planner", "planner", "normal", 300, "members = 3; bytes = 60000"),
            ),
            ("alarm", 30, table("message", "carrier", "carrier", "safety", 20, "zipf = 1.0")),
            ("alert", 15, table("stop", "planner", "equipment", "safety", 30, "local = 0.5")),
            (
                "prompt-group",
                60,
                table("group", "client", "planner", "normal", 100, "members = 3; zipf = 1.0"),
            ),
            (
                "gathered",
                30,
                table("group", "planner", "carrier", "control", 150, "members = 3; gathered = true"),
            ),
            ("large", 4, table("message", "planner", "planner", "bulk", 400, "bytes = [20000, 600000]")),
            (
                "flood",
                1_500,
                table("message", "client", "planner", "bulk", 300, "work = \"1ms\"; target_node = 0"),
            ),
            (
                "burst",
                300,
                table("message", "client", "carrier", "normal", 150, "arrival = \"burst\"; burst = 100"),
            ),
        ];
        kinds.extend(rare.into_iter().filter(|_| rng.u32(..4) == 0));
    }
    kinds
}

/// The text of a scenario file, in which the calm begins `rest` after the storm.
pub(super) fn scenario(
    seed: u64,
    rng: &mut Rng,
    rest: Duration,
    restarts: bool,
    equipment: Option<Equipment>,
) -> String {
    let nodes = rng.u32(3..=9);
    let zones = rng.u32(1..=nodes / 3);
    let (carriers, planners) = (rng.u32(nodes + 3..=2 * nodes + 3), rng.u32(nodes + 1..=2 * nodes));
    let calm_ms = (STORM + rest).as_millis();
    let mut text = format!(
        "name = \"swarm-{seed}\"\nseed = {seed}\nwarmup = \"100ms\"\nduration = \"{}ms\"\n\n\
         [cluster]\nnodes = {nodes}\nplanning_workers = {}\nplacement = \"{}\"\n\n\
         [terminal]\nzones = {zones}\ncarriers = {carriers}\ncranes = {}\nplanners = {planners}\nplanner_state_bytes = {}\n{}\n\
         [network]\ndelay = \"{}us\"\njitter = \"{}us\"\nduplicate = {:?}\n\n\
         [clocks]\noffset = \"{}ms\"\ndrift_ppm = {}\n",
        calm_ms + CALM_LASTS_MS,
        rng.u32(1..=3),
        ["triples", "ring"][rng.usize(..2)],
        rng.u32(zones..=2 * zones),
        [256, 256, 256, 20_000][rng.usize(..4)],
        equipment.map(Equipment::tables).unwrap_or_default(),
        rng.u32(20..=500),
        rng.u32(0..=400),
        [0.0, 0.0, 0.05][rng.usize(..3)],
        [0, 5, 100_000][rng.usize(..3)],
        [0, 50, 100, 1_000][rng.usize(..4)],
    );
    let phases =
        [("", format!("stop = \"{}ms\"", STORM.as_millis())), (CALM, format!("start = \"{calm_ms}ms\""))];
    for (prefix, phase) in phases {
        for (name, rate, rest) in kinds(rng, prefix.is_empty()) {
            let _ =
                write!(text, "\n[[traffic]]\nname = \"{prefix}{name}\"\nrate = {rate}\n{phase}\n{rest}\n");
            // A resume supersedes lifts and excuses none, so the calm has no resumes.
            if let Some(us) = equipment.and_then(|it| it.resume_after_us)
                && prefix.is_empty()
                && rest.starts_with("kind = \"stop\"")
            {
                let _ = writeln!(text, "resume_after = \"{us}us\"");
            }
        }
    }
    if carriers >= WIDE_MEMBERS {
        let from = if seed.is_multiple_of(4) { "planner" } else { "client" };
        let _ = write!(
            text,
            "\n[[traffic]]\nname = \"wide-group\"\nrate = 10\nstop = \"{}ms\"\nkind = \"group\"\nfrom = \"{from}\"\n\
             to = \"carrier\"\npriority = \"normal\"\ndeadline = \"250ms\"\nmembers = {WIDE_MEMBERS}\n",
            STORM.as_millis()
        );
    }
    // Enough small messages that a batch has many, of several priorities, from senders that also send stops and groups.
    let chatter = [("carrier", "normal", 150), ("planner", "bulk", 300), ("planner", "control", 40)];
    for (from, priority, deadline_ms) in chatter.into_iter().filter(|_| seed % 5 == 1) {
        let _ = write!(
            text,
            "\n[[traffic]]\nname = \"{priority}-chatter\"\nrate = 1500\nstop = \"{}ms\"\nkind = \"message\"\n\
             from = \"{from}\"\nto = \"carrier\"\npriority = \"{priority}\"\ndeadline = \"{deadline_ms}ms\"\n\
             work = \"20us\"\nzipf = 1.0\n",
            STORM.as_millis()
        );
    }
    // A timer is never early, so it is late by however long a blackout lasted. A sender that slept from
    // the storm until the calm would oversleep, through no fault of the runtime. Where no node restarts
    // there is no blackout, and the calm starts on idle shards.
    for (from, senders) in [("carrier", carriers), ("planner", planners)].into_iter().filter(|_| restarts) {
        let _ = write!(
            text,
            "\n[[traffic]]\nname = \"{from}-pulse\"\nrate = {}\narrival = \"periodic\"\nkind = \"message\"\n\
             from = \"{from}\"\nto = \"{from}\"\npriority = \"normal\"\ndeadline = \"200ms\"\n",
            senders * PULSES_PER_S
        );
    }
    text
}
