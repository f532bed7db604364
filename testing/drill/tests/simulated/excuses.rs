//! What a drill excuses, and that it says so.

use tidegate_check::{Excused, Violation};
use tidegate_drill::{
    report::{Conclusion, Report},
    simulated,
};
use tidegate_scenario::Scenario;

const TERMINAL: &str = r#"
name = "excuses"
warmup = "500ms"
duration = "3s"
cluster = { nodes = 3 }
terminal = { zones = 1, carriers = 3, planners = 3 }
network = { delay = "250us", jitter = "250us" }
"#;

fn drill(rest: &str) -> Report {
    let report =
        simulated::run(&Scenario::parse("test", &format!("{TERMINAL}{rest}")).unwrap(), None).unwrap();
    assert_eq!(report.conclusion(), Conclusion::PromisesKept, "{report}");
    report
}

fn kinds(report: &Report) -> Vec<Excused> {
    report.verdict.excused.iter().filter(|&(_, &count)| count > 0).map(|(&kind, _)| kind).collect()
}

#[test]
fn a_verdict_says_what_it_excused_even_if_that_is_nothing() {
    let traffic = r#"traffic = [{ name = "near", kind = "message", from = "client", to = "planner", rate = 2000, priority = "control", release = "50ms", deadline = "100ms" }]"#;
    let calm = drill(traffic).to_string();
    for line in
        ["Excused misses: 0 by faults, 0 by stalls", "Excused late reports: 0", "Excused late brakes: 0"]
    {
        assert!(calm.contains(line), "{calm}");
    }
    let paused =
        drill(&format!("{traffic}\nfault = [{{ at = '1s', do = 'pause', nodes = 'all', lasts = '300ms' }}]"));
    assert_eq!(kinds(&paused), [Excused::MissByFault], "{paused}");
    let count = paused.verdict.excused[&Excused::MissByFault];
    assert!(paused.to_string().contains(&format!("Excused misses: {count} by faults")), "{paused}");
}

/// The swarm's timers are all shorter than the bound on reports.
#[test]
fn behind_a_timer_that_outlasts_the_bound_only_its_own_actor_s_reports_wait() {
    let report = drill(
        r#"traffic = [
            { name = "slow", kind = "message", from = "planner", to = "carrier", rate = 6, priority = "control", deadline = "5ms", timer_work = "150ms" },
            { name = "quick", kind = "message", from = "carrier", to = "planner", rate = 200, priority = "control", deadline = "20ms" },
        ]"#,
    );
    assert_eq!(kinds(&report), [Excused::ReportByOwnTurn], "{report}");
}

/// See journal/bugs/checks-2.md.
#[test]
fn on_two_cores_accepted_groups_miss_only_for_the_time_that_was_lost() {
    let trial = simulated::swarm::trial(22_000_900_215);
    let report = trial.report.unwrap();
    assert_eq!(report.verdict.violations[&Violation::BrokenAdmission], 0, "checks-2: {report}");
}
