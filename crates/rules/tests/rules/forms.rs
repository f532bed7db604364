use tidegate_base::*;
use tidegate_rules::engine::*;

use crate::yard::*;

const TWISTLOCK: &str =
    "requires = { message = 'Lift', after = 'Locked', key = 'container', within = '150ms'";
const WATCHDOG: &str = "demand = { after = 'Beat', expect = 'Beat', within = '100ms', cancelled_by = 'Lower', \
                        otherwise = { send = 'Stop', deadline = '20ms' } }";

#[test]
fn a_permit_is_for_one_key_and_one_actor_and_runs_from_the_start_of_its_turn() {
    let mut shard = Shard::new(&format!("{TWISTLOCK} }}"));
    shard.turn("Locked", "A", 10, 12);
    assert_eq!(shard.open("Lift", "A", 12), Some(160));
    assert_eq!(shard.open("Lift", "A", 160), None);
    assert_eq!(shard.open("Lift", "B", 12), None);
    let elsewhere = Subject { to: crane(1), ..message("Lift", "A") };
    let Gate::Closed { reason, .. } = shard.gate(elsewhere, at(12)) else { panic!("open") };
    assert_eq!(
        reason.to_string(),
        "rule quay/requires was not met: Locked delivered at most 150ms earlier (key A)"
    );
}

#[test]
fn a_single_use_permit_is_spent_and_age_counts_from_sending() {
    let mut shard = Shard::new(&format!("{TWISTLOCK}, once = true, sent_within = '100ms' }}"));
    shard.turn("Locked", "A", 10, 11);
    shard.turn("Locked", "A", 20, 21);
    for now in [30, 40] {
        assert_eq!(shard.open("Lift", "A", now), Some(100));
        shard.turn("Lift", "A", now, now + 1);
    }
    assert_eq!(shard.open("Lift", "A", 50), None);
    assert!(shard.cells.is_empty());
}

#[test]
fn untimed_permits_are_counted_exactly() {
    let mut shard = Shard::new("requires = { message = 'Lower', after = 'Lift', once = true }");
    (0..1000).for_each(|ms| shard.turn("Lift", "", ms, ms));
    for ms in 1000..2000 {
        assert!(shard.open("Lower", "", ms).is_some());
        shard.turn("Lower", "", ms, ms);
    }
    assert_eq!(shard.open("Lower", "", 2000), None);
}

#[test]
fn a_full_outage_makes_permits_stale_and_does_not_count_as_waiting() {
    let mut shard = Shard::new(&format!(
        "{TWISTLOCK} }}\nseparation = {{ message = 'Lower', after = 'Locked', at_least = '50ms' }}"
    ));
    shard.turn("Locked", "A", 0, 1);
    let after = Moment { upper: at(86_400_000).upper, lower: at(2).lower };
    assert!(matches!(shard.gate(message("Lift", "A"), after), Gate::Closed { retry: LowerTime::NEVER, .. }));
    shard.tick(after);
    assert!(
        matches!(shard.gate(message("Lower", "A"), after), Gate::Closed { retry, .. } if retry == at(51).lower)
    );
    shard.tick(after + Span::millis(60));
    assert!(shard.cells.is_empty());
}

#[test]
fn a_message_whose_key_cannot_be_read_is_held() {
    let shard =
        Shard::new("interlock = { message = 'Lift', after = 'Lower', until = 'Unlock', key = 'container' }");
    assert!(shard.open("Lift", "A", 0).is_some());
    assert!(matches!(
        shard.gate(Subject { payload: &[0xff], ..message("Lower", "") }, at(0)),
        Gate::Closed { .. }
    ));
}

#[test]
fn a_pattern_with_a_sender_ignores_other_senders() {
    let mut shard =
        Shard::new("requires = { message = 'Lift', after = { kind = 'Locked', from = 'Carrier' } }");
    shard.turn("Locked", "", 0, 1);
    assert_eq!(shard.open("Lift", "", 2), None);
    shard.deliver(Subject { from: Address::Actor(crane(2)), ..message("Locked", "") }, 2, 3);
    assert!(shard.open("Lift", "", 4).is_some());
}

#[test]
fn a_watchdog_barks_once_for_each_silence_unless_cancelled() {
    let mut shard = Shard::new(WATCHDOG);
    for ms in [0, 90, 180] {
        shard.tick(at(ms));
        shard.turn("Beat", "", ms, ms + 1);
    }
    shard.tick(at(279));
    assert_eq!(shard.sent, []);
    shard.tick(at(280));
    shard.tick(at(900));
    assert_eq!(shard.sent, [(Address::Actor(crane(0)), Kind(name_hash("Stop")))]);
    shard.turn("Beat", "", 1000, 1001);
    shard.turn("Lower", "", 1010, 1011);
    shard.tick(at(2000));
    assert_eq!((shard.sent.len(), shard.cells.len()), (1, 0));
}

#[test]
fn a_late_answer_raises_the_alarm_even_if_it_is_logged_before_the_timer() {
    let mut shard = Shard::new(WATCHDOG);
    shard.turn("Beat", "", 0, 1);
    shard.turn("Beat", "", 99, 101);
    assert_eq!(shard.sent.len(), 1);
}

#[test]
fn an_answer_that_is_logged_before_its_demand_meets_it() {
    let mut shard = Shard::new(
        "demand = { after = 'Lift', expect = 'Stop', within = '100ms', \
         otherwise = { send = 'Beat', with = { container = 'A' }, to = 'siren', deadline = '1s' } }",
    );
    shard.turn("Stop", "", 5, 6);
    shard.turn("Lift", "", 0, 1);
    shard.tick(at(200));
    assert_eq!(shard.sent, []);
    shard.turn("Lift", "", 300, 301);
    shard.tick(at(400));
    assert_eq!(shard.sent, [(Address::Endpoint(EndpointId(0)), Kind(name_hash("Beat")))]);
}

#[test]
fn only_who_took_a_place_can_free_it() {
    let mut shard = Shard::new(
        "interlock = { message = 'Lift', after = 'Lift', until = 'Lower', at_most = 2, paired_by = 'container' }",
    );
    shard.turn("Lift", "A", 0, 1);
    assert!(shard.open("Lift", "B", 1).is_some());
    shard.turn("Lift", "B", 1, 2);
    shard.turn("Lower", "C", 2, 3);
    assert_eq!(shard.open("Lift", "C", 3), None);
    shard.turn("Lower", "A", 3, 4);
    assert!(shard.open("Lift", "C", 4).is_some());
}

#[test]
fn recurring_windows_count_from_their_anchor_and_narrow_with_doubt() {
    let mut shard = Shard::new(
        "window = { message = 'Lift', after = 'Beat', offset = '10ms', every = '100ms', open_for = '30ms' }",
    );
    assert_eq!(shard.open("Lift", "", 0), None);
    shard.turn("Beat", "", 0, 2);
    let opens = [11, 12, 39, 40, 111, 312].map(|ms| shard.open("Lift", "", ms));
    assert_eq!(opens, [None, Some(40), Some(40), None, None, Some(340)]);
    shard.tick(Moment { upper: at(70_030).upper, lower: at(70_000).lower });
    assert!(shard.cells.is_empty());
}

#[test]
fn the_strictest_terms_of_all_synchronizers_hold() {
    let shard = Shard::new(
        "deadline = { message = 'Lift', within = '80ms', priority = 'control' }\n\
         window = { message = 'Lift', not_before = '5ms' }\n\
         [[synchronizer]]\nname = 'one'\nscope = 'quay'\ndeadline = { message = 'Lift', within = '30ms' }",
    );
    let terms = |ms| Tightened {
        deadline: Some(Span::millis(ms)),
        release: Some(Span::millis(5)),
        priority: Some(Priority::Control),
    };
    assert_eq!(shard.rules.tighten(&message("Lift", "")), terms(30));
    assert_eq!(shard.rules.tighten(&Subject { to: crane(1), ..message("Lift", "") }), terms(80));
    assert!(!shard.rules.watches(Kind(name_hash("Lift"))));
}

#[test]
fn an_edited_rule_keeps_a_latched_stop_but_not_a_permit_that_means_something_else() {
    let rules = |until, after| {
        format!(
            "interlock = {{ message = 'Lower', after = 'Stop', until = {until} }}\n\
             requires = {{ message = 'Lift', after = '{after}' }}"
        )
    };
    let mut shard = Shard::new(&rules("'Resume'", "Locked"));
    shard.turn("Stop", "", 0, 1);
    shard.turn("Locked", "", 1, 2);
    shard.rules = Shard::new(&rules("['Resume', 'Unlock']", "Locked")).rules;
    assert_eq!((shard.open("Lower", "", 3), shard.open("Lift", "", 3).is_some()), (None, true));
    shard.rules = Shard::new(&rules("'Resume'", "Beat")).rules;
    assert_eq!(shard.open("Lift", "", 3), None);
}

#[test]
fn rules_survive_encoding() {
    let rules =
        Shard::new(&format!("{TWISTLOCK} }}\n{WATCHDOG}")).rules.with_directions(vec![], vec![], vec![]);
    assert_eq!(postcard::from_bytes::<Rules>(&postcard::to_stdvec(&rules).unwrap()).unwrap(), rules);
}

#[test]
fn one_permit_lends_its_life_to_one_turn() {
    let mut shard =
        Shard::new("requires = { message = 'Lift', after = 'Locked', within = '150ms', once = true }");
    [0, 100].into_iter().for_each(|ms| shard.turn("Locked", "A", ms, ms));
    let mut limits = [110, 120].map(|ms| {
        let limit = shard.open("Lift", "A", ms);
        shard.turn("Lift", "A", ms, ms);
        limit
    });
    limits.sort();
    assert_eq!(limits, [Some(150), Some(250)]);
}

#[test]
fn a_new_file_may_not_gather_a_stop_with_another_kind_but_a_stored_one_still_compiles() {
    for form in ["atomic", "ordered"] {
        let rule = file(&format!(
            "{form} = {{ members = [{{ kind = 'Lift', to = 'crane-0' }}, {{ kind = 'Lower', to = 'crane-1' }}], within = '200ms' }}"
        ));
        let objection = |stops: &str| compile(&format!("stops = [{stops}]\n{rule}")).unwrap().objection;
        assert!(objection("'Lower'").unwrap().problem.contains("Lower to crane-1 is a stop"));
        assert_eq!([objection("'Stop'"), objection("'Lift', 'Lower'")], [None, None]);
    }
}

#[test]
fn a_stop_alarm_is_said_to_reach_an_endpoint_at_safety_priority() {
    let rule = file(
        "demand = { after = 'Beat', expect = 'Beat', within = '100ms', otherwise = { send = 'Stop', to = 'siren', \
         priority = 'control', deadline = '20ms' } }",
    );
    let words = compile(&format!("stops = ['Stop']\n{rule}")).unwrap().plain_words;
    assert!(words.iter().any(|it| it.text.contains("at safety priority")), "{words:?}");
}
