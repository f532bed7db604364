//! Misses and late reports, planted beside faults and stalls that cannot have caused them, and beside some that can.

use tidegate_check::{Violation::*, Why};

use super::*;

/// Two cells of three nodes in each zone.
fn wide() -> Drill {
    Drill::of(&SCENARIO.replace("nodes = 6", "nodes = 12").replace("planners = 8", "planners = 12"))
}

/// An operation that was accepted and missed. Times are milliseconds from when it was due.
struct Planted {
    drill: Drill,
    id: MessageId,
    due: Nanos,
    /// Of its first target.
    home: u32,
}

impl Planted {
    fn miss(traffic: &str) -> Self {
        let mut drill = wide();
        let ((id, due), mut targets) = (drill.last(traffic), Vec::new());
        drill.fail(id, Outcome::Missed(Why::Expired), due + 30 * MS);
        drill.plan.targets(id, &mut targets);
        let home = drill.plan.roster.home(targets[0]);
        Self { drill, id, due, home }
    }

    fn stall(mut self, node: u32, from: Nanos, until: Nanos, lost: Nanos) -> Self {
        self.drill.stall(Author::Node(node), self.due + from * MS..self.due + until * MS, lost * MS);
        self
    }

    fn fault(mut self, effect: Effect, nodes: &[u32], from: Nanos, until: Nanos) -> Self {
        self.drill.fault(effect, nodes, self.due + from * MS, self.due + until * MS);
        self
    }

    /// On one host and from digests alike.
    #[track_caller]
    fn is(&self, excused: Option<Excused>) {
        for verdict in [self.drill.verdict(), hosts::merged(&self.drill)] {
            assert_found(&verdict, &[(BrokenAdmission, 1)][..usize::from(excused.is_none())]);
            for kind in [Excused::MissByFault, Excused::MissByStall] {
                assert_eq!(verdict.excused[&kind], u64::from(excused == Some(kind)), "{kind:?}");
            }
            assert_eq!(verdict.misses_in_stalls, verdict.excused[&Excused::MissByStall]);
        }
    }
}

/// It has 90 ms from its release.
fn order() -> (impl Fn() -> Planted, u32) {
    (|| Planted::miss("order"), Planted::miss("order").home)
}

/// The same place in the zone's other cell.
fn other_cell(node: u32) -> u32 {
    node / 6 * 6 + (node + 3) % 6
}

/// Another node of its cell.
fn fellow(node: u32) -> u32 {
    node / 3 * 3 + (node + 1) % 3
}

#[test]
fn a_miss_beside_a_short_stall_is_caught() {
    let (miss, home) = order();
    miss().stall(home, 0, 100, 11).is(None);
    miss().stall(home, 0, 100, 12).is(Some(Excused::MissByStall));
    miss().stall(fellow(home), 0, 100, 12).is(Some(Excused::MissByStall));
    miss().stall(home, 10, 30, 6).stall(home, 50, 70, 6).is(Some(Excused::MissByStall));
    // Only what lies in its window counts, and no moment counts twice.
    miss().stall(home, -500, 10, 500).is(None);
    miss().stall(home, 90, 600, 500).is(None);
    miss().stall(home, 50, 60, 10).stall(home, 50, 60, 10).stall(fellow(home), 50, 60, 10).is(None);
}

#[test]
fn a_miss_beside_a_stall_or_a_fault_off_its_path_is_caught() {
    let (miss, home) = order();
    miss().fault(Effect::Kill, &[home], 0, 5000).is(Some(Excused::MissByFault));
    miss().fault(Effect::Kill, &[other_cell(home)], 0, 5000).is(None);
    miss().stall(other_cell(home), 0, 100, 100).is(None);
    let (step, drift) = (Effect::ClockStep { by_ns: 1 << 40 }, Effect::ClockDrift { ppm: 50.0 });
    for harmless in [step, drift, Effect::KillGateway, Effect::PauseGateway] {
        miss().fault(harmless, &[home], 0, 5000).is(None);
    }
}

#[test]
fn a_miss_beside_a_fault_that_is_over_or_too_slight_is_caught() {
    let (miss, home) = order();
    let slow = |ms| Effect::SlowLink {
        delay: Duration::from_millis(ms),
        jitter: Duration::ZERO,
        loss: 0.0,
        one_way: false,
    };
    miss().fault(Effect::Kill, &[home], -400, 5000).is(None);
    miss().fault(Effect::Kill, &[home], 150, 5000).is(None);
    miss().fault(Effect::Kill, &[home], -3000, -1000).is(None);
    miss().fault(slow(1), &[home], -2000, 5000).is(None);
    miss().fault(slow(2), &[home], -2000, 5000).is(Some(Excused::MissByFault));
    // Without a quorum, nothing runs for as long as that lasts.
    miss().fault(Effect::Kill, &[home, fellow(home)], -2000, 5000).is(Some(Excused::MissByFault));
    miss().fault(Effect::Kill, &[home, other_cell(home)], -2000, 5000).is(None);
}

#[test]
fn a_node_that_restarts_while_a_fellow_is_down_leaves_no_quorum() {
    let (miss, home) = order();
    let alone = || miss().fault(Effect::Kill, &[home], -9000, 5000);
    alone().fault(Effect::Kill, &[fellow(home)], -3000, -2900).is(Some(Excused::MissByFault));
    alone().fault(Effect::Pause, &[fellow(home)], -3000, -2900).is(None);
}

#[test]
fn only_a_shard_that_had_no_quorum_can_lose_the_time() {
    let (miss, home) = order();
    let timeless = |nodes: &[u32]| {
        let mut miss = miss().fault(Effect::PowerLoss, nodes, 99, 100);
        miss.drill.fail(miss.id, Outcome::Missed(Why::TimeLost), miss.due + 110 * MS);
        miss
    };
    timeless(&[home]).is(None);
    timeless(&[home, fellow(home)]).is(Some(Excused::MissByFault));
}

#[test]
fn a_blackout_after_the_deadline_gives_a_miss_its_reason_but_no_excuse() {
    let (miss, home) = order();
    let timeless = |dark: &[u32]| {
        let mut miss = miss().fault(Effect::PowerLoss, dark, 300, 310);
        miss.drill.fail(miss.id, Outcome::Missed(Why::TimeLost), miss.due + 110 * MS);
        miss
    };
    let both = [home, fellow(home)];
    timeless(&both).is(None);
    timeless(&both).fault(Effect::Pause, &[home], 10, 200).is(Some(Excused::MissByFault));
    timeless(&[home]).fault(Effect::Pause, &[home], 10, 200).is(None);
}

#[test]
fn a_shard_that_may_have_moved_has_its_whole_zone_on_its_path() {
    let (miss, home) = order();
    let stalled = || miss().stall(other_cell(home), 0, 100, 100);
    stalled().fault(Effect::Drain, &[home], -3000, 5000).is(Some(Excused::MissByStall));
    stalled().fault(Effect::Kill, &[home], -3000, 5000).is(None);
    stalled().fault(Effect::Kill, &[home], -31_000, 5000).is(Some(Excused::MissByStall));
}

#[test]
fn a_stop_that_missed_needs_an_excuse_at_each_recipient_that_missed_it() {
    let home = Planted::miss("stop").home;
    let stalled = |lost| Planted::miss("stop").stall(home, 0, 20, lost);
    stalled(10).is(None);
    stalled(10).stall(other_cell(home), 0, 20, 10).is(Some(Excused::MissByStall));
    stalled(9).stall(other_cell(home), 0, 20, 9).is(None);
}

#[test]
fn only_a_group_needs_its_sender_after_it_is_accepted() {
    for (traffic, excused) in [("order", None), ("sequence", Some(Excused::MissByStall))] {
        let mut miss = Planted::miss(traffic);
        let (zone, _) = miss.drill.plan.as_client(miss.drill.plan.sender(miss.id).unwrap()).unwrap();
        miss.drill.stall(Author::Client(zone), miss.due..miss.due + 100 * MS, 100 * MS);
        miss.is(excused);
    }
}

#[test]
fn a_stall_that_the_drill_may_have_caused_settles_nothing() {
    let (miss, home) = order();
    let mut late = wide();
    let (id, due) = violations::quiet_position(&late);
    late.fail(id, Outcome::Refused(Why::Overloaded), due + 250 * MS);
    let sender = Author::Node(late.plan.roster.home(late.plan.sender(id).unwrap()));
    late.stall(sender, due + 165 * MS..due + 250 * MS, 60 * MS);
    for (mut drill, kind) in
        [(miss().stall(home, 0, 100, 12).drill, Excused::MissByLoad), (late, Excused::ReportByLoad)]
    {
        assert_eq!(drill.verdict().unsettled(), 0);
        for draft in &mut drill.drafts {
            if let Event::Stall { is_outside, .. } = &mut draft.event {
                *is_outside = false;
            }
        }
        let verdict = drill.verdict();
        assert_eq!((verdict.unsettled(), verdict.excused[&kind]), (1, 1));
        let by_load = |verdict: tidegate_check::Verdict| verdict.excused[&Excused::MissByLoad];
        assert_eq!(by_load(hosts::merged(&drill)), by_load(verdict));
    }
}

#[test]
fn a_late_report_beside_a_short_stall_or_one_off_its_path_is_caught() {
    // It is taken 250 ms after its message was due. It is promised by 150 ms, and expected by 170.
    let late_with = |on_path: bool, from: Nanos, until: Nanos, lost: Nanos| {
        let mut drill = wide();
        let (id, due) = violations::quiet_position(&drill);
        drill.fail(id, Outcome::Refused(Why::Overloaded), due + 250 * MS);
        let home = drill.plan.roster.home(drill.plan.sender(id).unwrap());
        let node = Author::Node(if on_path { home } else { other_cell(home) });
        drill.stall(node, due + from * MS..due + until * MS, lost * MS);
        let verdict = drill.verdict();
        (verdict.violations[&LateReport], verdict.excused[&Excused::ReportByStall])
    };
    assert_eq!(late_with(true, 165, 250, 60), (0, 1));
    assert_eq!(late_with(true, 165, 250, 55), (1, 0), "too short");
    assert_eq!(late_with(false, 165, 250, 85), (1, 0), "another cell");
    assert_eq!(late_with(true, 175, 275, 100), (1, 0), "it was late before the stall");
    assert_eq!(late_with(true, 0, 130, 130), (1, 0), "a stall before the bound earns no time");
}

/// A known issue: an eighth of a window excuses a miss, however much its worker had to spare.
#[test]
#[should_panic(expected = "checks-1")]
fn a_miss_is_caught_if_an_idle_worker_had_most_of_the_window_after_a_stall() {
    let (miss, home) = order();
    let verdict = miss().stall(home, 10, 22, 12).drill.verdict();
    assert_eq!(verdict.violations[&BrokenAdmission], 1, "checks-1");
}
