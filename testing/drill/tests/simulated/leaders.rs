//! Where leaders stay when hosts stall.

use tidegate_drill::simulated;
use tidegate_scenario::Scenario;

/// The takeovers and hand-overs in a zone of six nodes with this fault, and how many stops failed.
fn changes_with(fault: &str) -> (u64, u64, u64) {
    let text = format!(
        "name = 'leaders'
        warmup = '500ms'
        duration = '6s'
        cluster = {{ nodes = 6 }}
        terminal = {{ zones = 1, carriers = 12, planners = 12 }}
        network = {{ delay = '500us', jitter = '500us' }}
        traffic = [
            {{ name = 'work', kind = 'message', from = 'carrier', to = 'planner', rate = 600, \
               priority = 'control', deadline = '200ms' }},
            {{ name = 'stop', kind = 'stop', from = 'client', rate = 40, priority = 'safety', deadline = '20ms' }},
        ]
        fault = [{{ nodes = [2], {fault} }}]"
    );
    let report = simulated::run(&Scenario::parse("test", &text).unwrap(), None).unwrap();
    let count = |name: &str| report.counters.get(name).copied().unwrap_or(0);
    let stops = &report.verdict.traffic["stop"];
    (count("takeovers"), count("hand_overs"), stops.offered - stops.on_time)
}

#[test]
fn a_shard_does_not_go_back_to_a_host_that_keeps_stalling() {
    for fault in [
        "at = '10ms', do = 'pause', lasts = '60ms', every = '330ms'",
        "at = '10ms', do = 'slow-link', delay = '30ms', lasts = '80ms', every = '230ms'",
    ] {
        assert_eq!(changes_with(fault), (2, 0, 0), "{fault}");
    }
}

#[test]
fn it_does_go_back_after_one_pause_and_after_a_long_spell_has_ended() {
    for fault in [
        "at = '1s', do = 'pause', lasts = '300ms'",
        "at = '1s', do = 'slow-link', delay = '30ms', lasts = '2s'",
    ] {
        assert_eq!(changes_with(fault), (2, 2, 0), "{fault}");
    }
}
