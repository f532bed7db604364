//! A set's stop is ended only by a resume that was its own when it was sent.

use crate::yard::*;

fn trips(rigs: &str, resume: &str) -> String {
    let both = format!(
        "{{ message = 'stop', resume = '{resume}' }}, {{ message = 'brake', resume = 'proceed', default = {{ on = true }} }}"
    );
    synchronizer(rigs, &format!("trips = [{both}]"))
}

#[test]
fn another_trips_resume_from_before_an_edit_does_not_end_a_sets_stop() {
    let only_brake = trips("'rig'", "resume").replace("{ message = 'stop', resume = 'resume' }, ", "");
    let split = trips("'rig/0', 'rig/3'", "resume") + &trips("'rig/1', 'rig/2'", "proceed");
    for edited in [trips("'rig'", "proceed"), only_brake, split] {
        let mut port = Port::new(EMPTY_YARD, &trips("'rig'", "resume"));
        port.broadcast("yard", &Stop::default(), urgent());
        port.broadcast("yard", &Proceed, urgent());
        port.edit_rules(EMPTY_YARD, &edited);
        assert!(!port.enter(1).is_empty(), "{edited}");
        port.broadcast("yard", &Proceed, urgent());
        assert!(port.enter(2).is_empty(), "{edited}");
    }
}

#[test]
fn a_new_candidate_undoes_no_resume() {
    let split = trips("'rig/0', 'rig/3'", "resume") + &trips("'rig/1', 'rig/2'", "proceed");
    let fewer = EMPTY_YARD.replace("['rig']", "['rig/0', 'rig/1']");
    assert_ne!(fewer, EMPTY_YARD);
    let mut port = Port::new(&fewer, &split);
    port.broadcast("yard", &Stop::default(), urgent());
    port.broadcast("yard", &Proceed, urgent());
    port.edit_rules(EMPTY_YARD, &split);
    assert!(port.enter(1).is_empty());
}

#[test]
fn nor_does_one_that_comes_with_an_edit_of_another_rule() {
    let split = trips("'rig/0', 'rig/3'", "resume") + &trips("'rig/1', 'rig/2'", "proceed");
    let mut port = Port::new(&EMPTY_YARD.replace("['rig']", "['rig/0', 'rig/1']"), &split);
    port.broadcast("yard", &Stop::default(), urgent());
    port.broadcast("yard", &Proceed, urgent());
    port.edit(
        EMPTY_YARD,
        &(split + &synchronizer("'rig'", "requires = { message = 'load', after = 'beat' }")),
    );
    assert!(port.enter(1).is_empty());
}

#[test]
fn an_edit_of_a_set_in_a_trips_scope_does_not_end_a_sets_stop_either() {
    let sets = |a, b| {
        let yard = EMPTY_YARD.replace("['rig']", "['rig/0', 'rig/2']");
        format!("{yard} }}, {{ name = 'a', members = [{a}] }}, {{ name = 'b', members = [{b}]")
    };
    let rules = synchronizer("'a'", "trips = [{ message = 'stop', resume = 'resume' }]")
        + &synchronizer("'b'", "trips = [{ message = 'stop', resume = 'proceed' }]")
        + &synchronizer(
            "'rig'",
            "trips = [{ message = 'brake', resume = 'proceed', default = { on = true } }]",
        );
    for b in ["'rig/1', 'rig/2'", "'rig/1'"] {
        let mut port = Port::new(&sets("'rig/0', 'rig/2'", "'rig/1'"), &rules);
        port.broadcast("yard", &Stop::default(), urgent());
        port.broadcast("yard", &Proceed, urgent());
        port.edit(&sets("'rig/0'", b), &rules);
        assert!(!port.enter(2).is_empty(), "{b}");
    }
}
